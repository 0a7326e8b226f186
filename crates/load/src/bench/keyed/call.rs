//! One group of payments, from its first call to its last answer.

use std::{
    fmt::Display,
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use hyper::body::Bytes;
use kedge_ledger::AccountId;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustc_hash::FxBuildHasher;
use serde::Deserialize;

use super::{
    Market,
    connections::{Lost, Request, Response},
    credited::CreditedKeys,
    router::{Kind, Router},
};
use crate::{
    Counts, Outcome, Payment, Row,
    bench::{
        clock::Clock,
        reads::{PAGE_LINES, Read},
    },
};

/// The rest before the first retry. Each later one is twice the last, up to a limit.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// How long a call may take. A teller that runs answers within 10 s.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);

pub(super) struct Caller {
    pub(super) router: Router,
    /// If it calls accounts by name, which those are.
    pub(super) names: Option<Arc<Market>>,
    wait_for: String,
    clock: Clock,
    deadline: Instant,
    give_up: Option<Duration>,
    calls: AtomicUsize,
    reads: AtomicUsize,
    refusals: AtomicU64,
    wrong_reads: AtomicU64,
    credited: Arc<CreditedKeys>,
}

/// A payment that has no outcome yet.
struct Open {
    row: usize,
    key: Key,
}

/// An idempotency key, in hexadecimal.
#[derive(Clone, Copy)]
pub(super) struct Key([u8; 32]);

/// A run's keys, in the order of its payments. Status checks draw them again from the same seed.
pub(super) struct Keys(StdRng);

#[derive(Deserialize)]
struct BatchResponse<'a> {
    #[serde(borrow)]
    transfers: Vec<Answer<'a>>,
}

#[derive(Clone, Copy, Deserialize)]
struct Answer<'a> {
    /// An account has none.
    #[serde(default)]
    status: &'a str,
    #[serde(default)]
    is_final: bool,
    #[serde(borrow)]
    error: Option<Problem<'a>>,
}

/// What is checked of a read's answer.
#[derive(Deserialize)]
struct Shown<'a> {
    #[serde(default)]
    id: &'a str,
    #[serde(default)]
    status: &'a str,
}

#[derive(Clone, Copy, Deserialize)]
struct Problem<'a> {
    outcome: &'a str,
    retry_after_ms: Option<u64>,
}

impl Caller {
    pub(super) fn new(
        router: Router,
        wait_for: String,
        clock: Clock,
        deadline: Instant,
        give_up: Option<Duration>,
        credited: Arc<CreditedKeys>,
    ) -> Self {
        let (calls, reads, refusals, wrong_reads) = Default::default();
        Self {
            router,
            names: None,
            wait_for,
            clock,
            deadline,
            give_up,
            calls,
            reads,
            refusals,
            wrong_reads,
            credited,
        }
    }

    /// The counts that no payment's row has.
    pub(super) fn counts(&self) -> Counts {
        Counts {
            refusals: self.refusals.load(Ordering::Relaxed),
            wrong_reads: self.wrong_reads.load(Ordering::Relaxed),
            ..self.router.counts()
        }
    }

    /// Tells whether a teller gave an answer that can be true. That it does not know a key yet is one.
    pub(super) async fn read(&self, payer: AccountId, read: Read<Key>, end: Instant) -> bool {
        let name = self.names.as_ref().map(|it| it.spelling(payer));
        let account: &(dyn Display + Sync) = if let Some(name) = &name { name } else { &payer };
        let path = match read {
            Read::Balance => format!("/v1/accounts/{account}"),
            Read::Status(key) => format!("/v1/accounts/{account}/keys/{}", key.as_str()),
            Read::Statement => {
                format!("/v1/accounts/{account}/statement?order=desc&limit={PAGE_LINES}")
            }
        };
        let turn = self.reads.fetch_add(1, Ordering::Relaxed);
        let end = end.min(Instant::now() + CALL_TIMEOUT);
        let was_credited = matches!(read, Read::Status(key) if self.credited.contains(key));
        let (response, _) = self.router.call(Kind::Read, turn, Request::get(&path), end).await;
        let Ok(response @ Response { status: 200 | 404, .. }) = response else { return false };
        let is_right = is_right(payer, read, was_credited, &response);
        self.wrong_reads.fetch_add(u64::from(!is_right), Ordering::Relaxed);
        is_right
    }

    pub(super) async fn pay(&self, payments: Vec<(Payment, Key)>) -> Vec<Row> {
        let begin = |(row, (payment, key))| (Row::unsent(payment), Open { row, key });
        let (mut rows, open): (Vec<_>, Vec<_>) =
            payments.into_iter().enumerate().map(begin).unzip();
        let request = |open: &[Open], rows: &[Row]| {
            let path = if open.len() == 1 { "/v1/transfers" } else { "/v1/transfers/batch" };
            (path, self.body(open, rows))
        };
        self.persist(open, &mut rows, request).await;
        rows
    }

    /// Makes any one write, whose JSON object has these `members`. It notes how that went in `row`,
    /// and gives the last answer.
    pub(super) async fn write(&self, path: &str, key: Key, members: &str, row: &mut Row) -> Bytes {
        let body = format!(r#"{{"wait_for":"{}",{members}}}"#, self.wait_for);
        let open = vec![Open { row: 0, key }];
        self.persist(open, std::slice::from_mut(row), |_, _| (path, body.clone())).await
    }

    /// Waits until a call is due.
    pub(super) async fn sleep_until(&self, due_us: u64) {
        tokio::time::sleep_until(self.clock.instant(due_us).min(self.deadline).into()).await;
    }

    /// Sends what is `open` until nothing is, and gives the last answer. `request` gives the path and the body.
    async fn persist<'a>(
        &self,
        mut open: Vec<Open>,
        rows: &mut [Row],
        request: impl Fn(&[Open], &[Row]) -> (&'a str, String),
    ) -> Bytes {
        let mut last = Bytes::new();
        let (mut turn, mut backoff) = (self.calls.fetch_add(1, Ordering::Relaxed), BACKOFF.0);
        while Instant::now() < self.deadline {
            let end = self.deadline.min(Instant::now() + CALL_TIMEOUT);
            let key = if let [only] = &open[..] { Some(only.key.as_str()) } else { None };
            let (path, body) = request(&open, rows);
            let request = Request { path, key, body: Some(&body) };
            let (response, was_resent) = self.router.call(Kind::Payment, turn, request, end).await;
            let response = response.map(|it| it.body);
            // A refusal by one of two tellers says nothing of the other's attempt.
            open.iter()
                .filter(|_| was_resent)
                .for_each(|it| rows[it.row].outcome = Outcome::Unknown);
            let mut answers =
                read(response.as_deref().map_err(|lost| *lost), open.len()).into_iter();
            let at_us = self.clock.now_us();
            open.retain(|it| {
                let Some(answer) = answers.next() else { return true };
                if answer.status == "credited" && answer.is_final {
                    self.credited.insert(it.key);
                }
                self.hear(&mut rows[it.row], answer, at_us)
            });
            last = response.unwrap_or_default();
            if open.is_empty() {
                break;
            }
            self.refusals.fetch_add(open.len() as u64, Ordering::Relaxed);
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.5))).await;
            (turn, backoff) = (turn + 1, BACKOFF.1.min(2 * backoff));
        }
        last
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
                body.extend([opening, r#""key":""#, it.key.as_str(), r#"","#]);
            }
            if let Some(names) = &self.names {
                body.extend([r#""currency":""#, names.code(), r#"","from":""#]);
                body.extend([&names.spelling(payer), r#"","to":""#, &names.spelling(payee)]);
            } else {
                body.extend([r#""from":""#, digits.format(payer.get())]);
                body.extend([r#"","to":""#, digits.format(payee.get())]);
            }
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
            "credited" | "held" => Outcome::Credited,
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

impl Keys {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self(StdRng::from_seed(seed))
    }

    pub(super) fn draw(&mut self) -> Key {
        let mut key = [0; 32];
        hex::encode_to_slice(self.0.random::<u128>().to_le_bytes(), &mut key).expect("it fits");
        Key(key)
    }
}

impl Key {
    /// It is never 0.
    pub(super) fn fingerprint(self) -> u64 {
        FxBuildHasher.hash_one(self.0).max(1)
    }

    fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is hexadecimal")
    }
}

/// One answer for each of `count` payments.
fn read(response: Result<&[u8], Lost>, count: usize) -> Vec<Answer<'_>> {
    let for_all =
        |problem| vec![Answer { status: "error", is_final: false, error: Some(problem) }; count];
    let lost = |outcome| Problem { outcome, retry_after_ms: Some(0) };
    let text = match response.map(str::from_utf8) {
        Ok(Ok(text)) => text,
        Err(Lost::Unsent | Lost::TurnedAway) => return for_all(lost("refused")),
        Err(Lost::Unanswered) | Ok(Err(_)) => return for_all(lost("unknown")),
    };
    let answers = match count {
        1 => serde_json::from_str(text).map(|answer| vec![answer]),
        _ => serde_json::from_str(text).map(|batch: BatchResponse| batch.transfers),
    };
    let answers = answers.ok().filter(|answers| answers.len() == count);
    answers.unwrap_or_else(|| for_all(serde_json::from_str(text).unwrap_or(lost("unknown"))))
}

/// Whether an answer of 200 or 404 can be true, given whether its payment `was_credited` before the read began.
fn is_right(payer: AccountId, read: Read<Key>, was_credited: bool, response: &Response) -> bool {
    if response.status == 404 {
        return matches!(read, Read::Status(_)) && !was_credited;
    }
    let Ok(Shown { id, status }) = serde_json::from_slice(&response.body) else { return false };
    let is_payers = id.split('-').next() == Some(itoa::Buffer::new().format(payer.get()));
    match read {
        Read::Balance => is_payers,
        Read::Status(_) => is_payers && (status == "credited" || !was_credited),
        Read::Statement => true,
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::account;

    use super::*;

    #[test]
    fn a_read_is_wrong_if_it_is_of_another_account_or_takes_back_a_credit() {
        let check = Read::Status(Keys::new([0; 32]).draw());
        for (read, status, body, before_and_after_credit) in [
            (check, 200, r#"{"id":"17-4","status":"credited"}"#, [true, true]),
            (check, 200, r#"{"id":"17-4","status":"in_flight"}"#, [true, false]),
            (check, 404, "{}", [true, false]),
            (check, 200, r#"{"id":"171-4","status":"credited"}"#, [false, false]),
            (Read::Balance, 200, r#"{"id":"17"}"#, [true, true]),
            (Read::Balance, 200, r#"{"id":"1"}"#, [false, false]),
            (Read::Balance, 404, "{}", [false, false]),
            (Read::Statement, 200, r#"{"lines":["#, [false, false]),
        ] {
            let response = Response { status, body: body.into() };
            let verdicts = [false, true].map(|it| is_right(account(17), read, it, &response));
            assert_eq!(verdicts, before_and_after_credit, "{body}");
        }
    }
}
