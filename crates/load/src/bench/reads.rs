//! The reads that come with payments. They are an open loop too, and are not sent again: one that
//! fails counts as infinitely late.

use std::{
    collections::VecDeque,
    iter,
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
    time::timeout_at,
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
    /// How many more of the runtime's threads they need, if they go to the nodes.
    pub fn workers(self, plan: &Plan) -> usize {
        const WORKER_READS_PER_S: f64 = 15_000.0;
        let rate = plan.recipe().map_or(0.0, |recipe| recipe.rate) * self.total();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        cores.min((rate / WORKER_READS_PER_S).ceil() as usize)
    }

    /// How many there are of all kinds for each payment.
    pub(super) fn total(self) -> f64 {
        self.0.iter().sum()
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

/// A read, and when it is due.
#[derive(Clone, Copy)]
pub(super) struct DueRead<N> {
    pub(super) due_us: u64,
    pub(super) payer: AccountId,
    pub(super) read: Read<N>,
}

/// The reads that are unanswered, and the waits of the others.
pub(super) struct Tally {
    map: BucketMap,
    clock: Clock,
    deadline: Instant,
    open: Arc<Semaphore>,
    waits: Mutex<Vec<ReadWaits>>,
}

/// Reads that are being sent. They stop when this is dropped.
pub(super) struct Reading {
    pacer: JoinHandle<Result<(), FileError>>,
    tally: Arc<Tally>,
}

impl Schedule {
    /// Reads through the ledger's own client. `nonces` has each payer's next, by account number.
    pub(super) fn start_by_nonce(self, client: Client, mut nonces: Vec<u64>) -> Reading {
        let (reads, tally) = self.list(move |payment: &Payment| {
            let next = &mut nonces[payment.payer.index()];
            Nonce(std::mem::replace(next, *next + 1))
        });
        let shared = tally.clone();
        let pace = move || {
            for read in reads.take_while(|_| !tally.open.is_closed()) {
                let read = read?;
                let due = tally.clock.instant(read.due_us);
                while let Some(wait) = due.checked_duration_since(Instant::now())
                    && !tally.open.is_closed()
                {
                    thread::sleep(wait.clamp(TICK, LAST_WORDS));
                }
                let client = client.clone();
                let call = async move |end: Instant| {
                    timeout_at(end.into(), read_by_nonce(&client, read)).await == Ok(true)
                };
                tally.time(read, call).map(tokio::spawn);
            }
            Ok(())
        };
        Reading { pacer: spawn_blocking(pace), tally: shared }
    }

    /// All the reads in the order that they are due. `name` is shown every payment in order.
    pub(super) fn list<N: Copy>(
        self,
        mut name: impl FnMut(&Payment) -> N,
    ) -> (impl Iterator<Item = Result<DueRead<N>, FileError>>, Arc<Tally>) {
        let Self { reads: Reads(shares), payments, map, clock, deadline } = self;
        let waits = Mutex::new(vec![ReadWaits::default(); map.shards()]);
        let open = Arc::new(Semaphore::new(MAX_OPEN as usize));
        let (mut payments, mut listed) = ((1_u64..).zip(payments).fuse(), [0_u64; 3]);
        let (mut prompt, mut delayed) = (VecDeque::<DueRead<N>>::new(), VecDeque::new());
        let mut last_due_us = 0;
        let next = move || loop {
            let is_due = |it: &mut DueRead<N>| it.due_us <= last_due_us;
            if let Some(read) = delayed.pop_front_if(is_due).or_else(|| prompt.pop_front()) {
                return Some(Ok(read));
            }
            let (count, payment) = match payments.next() {
                Some((count, Ok(payment))) => (count, payment),
                Some((_, Err(error))) => return Some(Err(error)),
                None => return delayed.pop_front().map(Ok),
            };
            let Payment { due_us, payer, .. } = payment;
            last_due_us = due_us;
            for read in [Read::Balance, Read::Status(name(&payment)), Read::Statement] {
                let (line, due_us) = match read {
                    Read::Status(_) => (&mut delayed, due_us + STATUS_DELAY_US),
                    Read::Balance | Read::Statement => (&mut prompt, due_us),
                };
                while listed[read.kind()] < (count as f64 * shares[read.kind()]).round() as u64 {
                    listed[read.kind()] += 1;
                    line.push_back(DueRead { due_us, payer, read });
                }
            }
        };
        (iter::from_fn(next), Arc::new(Tally { map, clock, deadline, open, waits }))
    }
}

impl<N> Read<N> {
    /// Its place in [`Reads`] and [`ReadWaits`].
    fn kind(&self) -> usize {
        match self {
            Self::Balance => 0,
            Self::Status(_) => 1,
            Self::Statement => 2,
        }
    }
}

async fn read_by_nonce(client: &Client, DueRead { payer, read, .. }: DueRead<Nonce>) -> bool {
    match read {
        Read::Balance => client.account(payer).await.is_ok(),
        Read::Status(nonce) => Box::pin(client.payment(OrderId { payer, nonce })).await.is_ok(),
        Read::Statement => {
            let newest = Selection { newest_first: true, ..Selection::default() };
            let page = client.selected_statement(payer, newest, newest.start(), PAGE_LINES);
            Box::pin(page).await.is_ok()
        }
    }
}

impl Tally {
    /// Gives the task that makes a read and times it, if there is room for one. `call` is given the
    /// time to give up at, and tells whether it was answered.
    pub(super) fn time<N, C: FnOnce(Instant) -> F, F: Future<Output = bool>>(
        self: &Arc<Self>,
        DueRead { due_us, payer, read }: DueRead<N>,
        call: C,
    ) -> Option<impl Future<Output = ()> + use<N, C, F>> {
        let (tally, shard, kind) = (self.clone(), self.map.shard_of(payer), read.kind());
        let Ok(place) = self.open.clone().try_acquire_owned() else {
            self.waits.lock()[shard.index()][kind].record(None);
            return None;
        };
        Some(async move {
            let is_answered =
                call(tally.deadline.max(tally.clock.instant(due_us) + LAST_WORDS)).await;
            let wait_us = is_answered.then(|| tally.clock.now_us().saturating_sub(due_us));
            tally.waits.lock()[shard.index()][kind].record(wait_us);
            drop(place);
        })
    }

    /// Waits for the last answers, and gives the waits by the payer's shard.
    pub(super) async fn finish(&self) -> Vec<ReadWaits> {
        drop(self.open.acquire_many(MAX_OPEN).await);
        std::mem::take(&mut self.waits.lock())
    }
}

impl Reading {
    /// As [`Tally::finish`], once all have been sent.
    pub(super) async fn finish(mut self) -> Result<Vec<ReadWaits>, FileError> {
        (&mut self.pacer).await.expect("the pacer does not panic")?;
        Ok(self.tally.finish().await)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.tally.open.close();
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
