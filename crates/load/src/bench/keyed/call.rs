//! One group of payments, from its first call to its last answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use serde::Deserialize;

use super::connections::{Lost, Tellers};
use crate::{Outcome, Payment, Row, bench::clock::Clock};

/// The rest before the first retry. Each later one is twice the last, up to a limit.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// How long a call may take. A teller that runs answers within 10 s.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);

pub(super) struct Caller {
    tellers: Tellers,
    wait_for: String,
    clock: Clock,
    deadline: Instant,
    give_up: Option<Duration>,
    calls: AtomicUsize,
    pub(super) refusals: AtomicU64,
}

/// A payment that has no outcome yet.
struct Open {
    row: usize,
    key: [u8; 32],
}

#[derive(Deserialize)]
struct BatchResponse<'a> {
    #[serde(borrow)]
    transfers: Vec<Answer<'a>>,
}

#[derive(Clone, Copy, Deserialize)]
struct Answer<'a> {
    status: &'a str,
    #[serde(default)]
    is_final: bool,
    #[serde(borrow)]
    error: Option<Problem<'a>>,
}

#[derive(Clone, Copy, Deserialize)]
struct Problem<'a> {
    outcome: &'a str,
    retry_after_ms: Option<u64>,
}

impl Caller {
    pub(super) fn new(
        tellers: Tellers,
        wait_for: String,
        clock: Clock,
        deadline: Instant,
        give_up: Option<Duration>,
    ) -> Self {
        let (calls, refusals) = Default::default();
        Self { tellers, wait_for, clock, deadline, give_up, calls, refusals }
    }

    pub(super) async fn pay(self: Arc<Self>, payments: Vec<Payment>) -> Vec<Row> {
        let mut rows = Vec::from_iter(payments.into_iter().map(Row::unsent));
        let mut open = Vec::from_iter((0..rows.len()).map(Open::new));
        let (mut turn, mut backoff) = (self.calls.fetch_add(1, Ordering::Relaxed), BACKOFF.0);
        while Instant::now() < self.deadline {
            let end = self.deadline.min(Instant::now() + CALL_TIMEOUT);
            let key = if let [only] = &open[..] { Some(only.key()) } else { None };
            let response = self.tellers.post(turn, key, self.body(&open, &rows), end).await;
            let mut answers =
                read(response.as_deref().map_err(|lost| *lost), open.len()).into_iter();
            let at_us = self.clock.now_us();
            open.retain(|it| {
                answers.next().is_none_or(|answer| self.hear(&mut rows[it.row], answer, at_us))
            });
            if open.is_empty() {
                break;
            }
            self.refusals.fetch_add(open.len() as u64, Ordering::Relaxed);
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.5))).await;
            (turn, backoff) = (turn + 1, BACKOFF.1.min(2 * backoff));
        }
        rows
    }

    /// It is written by hand, since the generator shares its cores with what it measures.
    fn body(&self, open: &[Open], rows: &[Row]) -> String {
        let (mut body, is_batch) = (String::with_capacity(64 + 96 * open.len()), open.len() > 1);
        let mut digits = itoa::Buffer::new();
        body.extend([r#"{"wait_for":""#, &self.wait_for, r#"","#]);
        for (position, it) in open.iter().enumerate() {
            let Payment { payer, payee, amount, .. } = rows[it.row].payment;
            if is_batch {
                let opening = if position == 0 { r#""transfers":[{"# } else { "},{" };
                body.extend([opening, r#""key":""#, it.key(), r#"","#]);
            }
            body.extend([r#""from":""#, digits.format(payer.get())]);
            body.extend([r#"","to":""#, digits.format(payee.get())]);
            body.extend([r#"","amount":""#, digits.format(amount.0), "\""]);
        }
        body + if is_batch { "}]}" } else { "}" }
    }

    /// Notes an answer, and gives whether to send the payment again.
    fn hear(&self, row: &mut Row, answer: Answer, at_us: u64) -> bool {
        if let Some(Problem { outcome, retry_after_ms }) = answer.error {
            if outcome != "refused" {
                row.outcome = Outcome::Unknown;
            }
            let waited = Duration::from_micros(at_us.saturating_sub(row.payment.due_us));
            let gives_up =
                row.outcome == Outcome::Refused && self.give_up.is_some_and(|it| waited >= it);
            return retry_after_ms.is_some() && !gives_up;
        }
        row.outcome = match answer.status {
            "credited" => Outcome::Credited,
            "returned" => Outcome::Returned,
            "declined" => Outcome::Declined,
            _ => Outcome::Unknown,
        };
        row.acked_us = Some(at_us);
        row.final_us = answer.is_final.then_some(at_us);
        row.credited_us = (row.outcome == Outcome::Credited).then_some(at_us);
        false
    }
}

impl Open {
    fn new(row: usize) -> Self {
        let mut key = [0; 32];
        hex::encode_to_slice(rand::random::<u128>().to_le_bytes(), &mut key).expect("it fits");
        Self { row, key }
    }

    fn key(&self) -> &str {
        str::from_utf8(&self.key).expect("it is hexadecimal")
    }
}

/// One answer for each of `count` payments.
fn read(response: Result<&[u8], Lost>, count: usize) -> Vec<Answer<'_>> {
    let for_all =
        |problem| vec![Answer { status: "error", is_final: false, error: Some(problem) }; count];
    let lost = |outcome| Problem { outcome, retry_after_ms: Some(0) };
    let text = match response.map(str::from_utf8) {
        Ok(Ok(text)) => text,
        Err(Lost::Unsent) => return for_all(lost("refused")),
        Err(Lost::Unanswered) | Ok(Err(_)) => return for_all(lost("unknown")),
    };
    let answers = match count {
        1 => serde_json::from_str(text).map(|answer| vec![answer]),
        _ => serde_json::from_str(text).map(|batch: BatchResponse| batch.transfers),
    };
    let answers = answers.ok().filter(|answers| answers.len() == count);
    answers.unwrap_or_else(|| for_all(serde_json::from_str(text).unwrap_or(lost("unknown"))))
}
