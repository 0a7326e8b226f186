//! The reads that come with payments. They are an open loop too, and are not sent again: one that
//! fails counts as infinitely late.

use std::{
    str::FromStr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kedge_client::Client;
use kedge_ledger::{AccountId, BucketMap, Nonce, OrderId};
use kedge_service::Selection;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    task::{JoinHandle, spawn_blocking},
    time::{sleep_until, timeout_at},
};

use super::{Plan, clock::Clock, driver::LAST_WORDS, plan::Payments};
use crate::{FileError, Payment, report::ReadWaits};

/// A page of a statement is asked for so many of the newest lines.
pub(super) const PAGE_LINES: u32 = 20;
/// How long after a payment was due its status is checked.
const STATUS_DELAY_US: u64 = 1_000_000;
/// The most reads that are unanswered. Any more are not sent, and count as infinitely late.
const MAX_OPEN: u32 = 1 << 20;
/// The most reads of one kind for each payment.
const MAX_SHARE: f64 = 1000.0;
/// The generator looks for reads that have fallen due no more often than this.
const TICK: Duration = Duration::from_micros(500);

/// How many balance reads, status checks and statement pages come with each payment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reads([f64; 3]);

/// Text that is not of the form `B,S,P`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("give three numbers from 0 to {MAX_SHARE}, such as 1,1,0.01")]
pub struct BadReads;

impl Reads {
    /// How many more of the runtime's threads they need.
    pub fn workers(self, plan: &Plan) -> usize {
        const WORKER_READS_PER_S: f64 = 15_000.0;
        let rate = plan.recipe().map_or(0.0, |recipe| recipe.rate) * self.0.iter().sum::<f64>();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        cores.min((rate / WORKER_READS_PER_S).ceil() as usize)
    }
}

impl FromStr for Reads {
    type Err = BadReads;

    fn from_str(text: &str) -> Result<Self, BadReads> {
        let share = |it: &str| it.trim().parse().ok().filter(|it| (0.0..=MAX_SHARE).contains(it));
        let shares: Option<Vec<f64>> = text.split(',').map(share).collect();
        shares.and_then(|shares| shares.try_into().ok()).map(Self).ok_or(BadReads)
    }
}

/// A question about a payer. `N` is what its payment is known by: a nonce, or a key.
#[derive(Clone, Copy)]
pub(super) enum Read<N> {
    Balance,
    Status(N),
    Statement,
}

/// When the reads of a run are due.
pub(super) struct Schedule {
    pub(super) reads: Reads,
    pub(super) payments: Payments,
    pub(super) map: BucketMap,
    pub(super) clock: Clock,
    pub(super) deadline: Instant,
}

/// Reads that are being sent. They stop when this is dropped.
pub(super) struct Reading {
    pacer: JoinHandle<Result<(), FileError>>,
    open: Arc<Semaphore>,
    waits: Arc<Mutex<Vec<ReadWaits>>>,
}

impl Schedule {
    /// Reads through the ledger's own client. `nonces` has each payer's next, by account number.
    pub(super) fn start_by_nonce(self, client: Client, mut nonces: Vec<u64>) -> Reading {
        let name = move |payment: &Payment| {
            let next = &mut nonces[payment.payer.index()];
            Nonce(std::mem::replace(next, *next + 1))
        };
        self.start(name, move |payer, read| {
            let client = client.clone();
            async move {
                match read {
                    Read::Balance => client.account(payer).await.is_ok(),
                    Read::Status(nonce) => {
                        Box::pin(client.payment(OrderId { payer, nonce })).await.is_ok()
                    }
                    Read::Statement => {
                        let newest = Selection { newest_first: true, ..Selection::default() };
                        let page =
                            client.selected_statement(payer, newest, newest.start(), PAGE_LINES);
                        Box::pin(page).await.is_ok()
                    }
                }
            }
        })
    }

    /// `name` is shown every payment in order. `send` tells whether a read was answered.
    pub(super) fn start<N: Copy, F: Future<Output = bool> + Send + 'static>(
        self,
        mut name: impl FnMut(&Payment) -> N + Send + 'static,
        mut send: impl FnMut(AccountId, Read<N>) -> F + Send + 'static,
    ) -> Reading {
        let Self { reads: Reads(shares), payments, map, clock, deadline } = self;
        let waits = Arc::new(Mutex::new(vec![ReadWaits::default(); map.shards()]));
        let open = Arc::new(Semaphore::new(MAX_OPEN as usize));
        let (all_waits, room) = (waits.clone(), open.clone());
        let pace = move || {
            let mut sent = [0_u64; 3];
            for (count, payment) in (1_u64..).zip(payments).take_while(|_| !room.is_closed()) {
                let payment = payment?;
                let due = clock.instant(payment.due_us);
                while let Some(wait) = due.checked_duration_since(Instant::now())
                    && !room.is_closed()
                {
                    thread::sleep(wait.clamp(TICK, LAST_WORDS));
                }
                let (status, shard) = (Read::Status(name(&payment)), map.shard_of(payment.payer));
                let kinds = [(Read::Balance, 0), (status, STATUS_DELAY_US), (Read::Statement, 0)];
                for (kind, (read, delay_us)) in kinds.into_iter().enumerate() {
                    while sent[kind] < (count as f64 * shares[kind]).round() as u64 {
                        sent[kind] += 1;
                        let (due_us, waits) = (payment.due_us + delay_us, all_waits.clone());
                        let record =
                            move |wait_us| waits.lock()[shard.index()][kind].record(wait_us);
                        let Ok(place) = room.clone().try_acquire_owned() else {
                            record(None);
                            continue;
                        };
                        let call = send(payment.payer, read);
                        tokio::spawn(async move {
                            record(time(call, clock, due_us, deadline).await);
                            drop(place);
                        });
                    }
                }
            }
            Ok(())
        };
        Reading { pacer: spawn_blocking(pace), open, waits }
    }
}

/// Makes `call` when it is due, and gives how long after that it was answered.
async fn time(
    call: impl Future<Output = bool>,
    clock: Clock,
    due_us: u64,
    deadline: Instant,
) -> Option<u64> {
    let due = clock.instant(due_us);
    if due > Instant::now() {
        sleep_until(due.into()).await;
    }
    let answer = timeout_at(deadline.max(due + LAST_WORDS).into(), call).await;
    (answer == Ok(true)).then(|| clock.now_us().saturating_sub(due_us))
}

impl Reading {
    /// Waits for the last answers, and gives the waits by the payer's shard.
    pub(super) async fn finish(mut self) -> Result<Vec<ReadWaits>, FileError> {
        (&mut self.pacer).await.expect("the pacer does not panic")?;
        drop(self.open.acquire_many(MAX_OPEN).await);
        Ok(std::mem::take(&mut self.waits.lock()))
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.open.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_three_shares() {
        assert_eq!("1, 2,0.01".parse(), Ok(Reads([1.0, 2.0, 0.01])));
        for text in ["", "1,1", "1,1,1,1", "1,-1,0", "1,NaN,0", "inf,0,0", "1001,0,0", "1,,1"] {
            assert_eq!(text.parse::<Reads>(), Err(BadReads), "{text}");
        }
    }
}
