//! Reads of single accounts, gathered into one question for each shard.
//!
//! A question costs a member a call, and its committee a round of messages. So reads that overlap
//! share questions: one is out to a shard at a time, and those who come meanwhile share the next.
//! A read never shares a question that was put before it came, so it is as linearizable as any.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use kedge_api::Error;
use kedge_ledger::{Account, AccountId, ShardId};
use kedge_service::{Bulk, BulkReply, MAX_BULK, Reply, Request};
use parking_lot::Mutex;
use tokio::{
    sync::{self, oneshot},
    time::{Instant, sleep_until, timeout},
};

use crate::{access::Access, boxed, network::Committee};

/// How long a read waits for a shared question before it goes alone. It allows for one silent member.
const PATIENCE: Duration = Duration::from_millis(500);
/// Each read that a question had puts the next question off by this much. So questions grow once
/// there are thousands of reads a second, and a few callers who wait for each answer are not slowed.
const GAP_PER_READ: Duration = Duration::from_micros(250);
/// Timers cannot keep a shorter gap than the first, and reads do not wait longer than the second.
const GAPS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(2));

/// The reads of one client and its clones.
#[derive(Clone, Debug, Default)]
pub(crate) struct AccountReads(Queues<AccountId, Option<Account>>);

/// One for each shard, which a client shares with its clones.
pub(crate) type Queues<K, V> = Arc<Mutex<HashMap<ShardId, Arc<Queue<K, V>>>>>;

/// Reads of a `K` that give a `V`, and wait for one shard's next question.
#[derive(Debug)]
pub(crate) struct Queue<K, V> {
    most_reads: usize,
    /// See [`GAP_PER_READ`].
    gap_per_read: Duration,
    waiting: Mutex<Vec<(K, oneshot::Sender<V>)>>,
    /// Whoever holds this puts the next question, and not before the time in it.
    turn: sync::Mutex<Option<Instant>>,
}

impl AccountReads {
    /// An account as it stands, if it exists.
    #[boxed]
    pub(crate) async fn read(
        &self,
        access: &Access,
        id: AccountId,
    ) -> Result<Option<Account>, Error> {
        let (shard, remaining) = (access.network.home(id.bucket()).shard, access.countdown());
        let new = || Arc::new(Queue::new(MAX_BULK, GAP_PER_READ));
        let queue = self.0.lock().entry(shard).or_insert_with(new).clone();
        // The map holds the queue, and so does each read until it ends.
        let has_company = Arc::strong_count(&queue) > 2;
        if has_company && !access.is_wary && !access.corroborates {
            let _pass = access.gate.as_ref().map(|gate| gate(Some(shard))).transpose()?;
            // Few reads put a question, so the others do not carry its large future.
            let ask = |ids: Vec<_>| {
                let count = ids.len();
                let accept = move |reply| match reply {
                    Reply::Bulk(BulkReply::Accounts(found)) if found.len() == count => Some(found),
                    _ => None,
                };
                let request = Request::Bulk(Bulk::Accounts(ids));
                Box::pin(access.read(Committee::Shard(shard), request, accept))
            };
            let patience = PATIENCE.min(access.timeout / 2);
            if let Ok(Some(found)) = timeout(patience, queue.read(id, ask)).await {
                return Ok(found);
            }
        }
        // Alone, it follows an account that has moved, and finds its own reason for a failure.
        let accept = |reply| if let Reply::Account(it) = reply { Some(it) } else { None };
        Box::pin(remaining().read_at_home(id.bucket(), Request::Account(id), accept)).await
    }
}

impl<K, V> Queue<K, V> {
    pub(crate) fn new(most_reads: usize, gap_per_read: Duration) -> Self {
        Self { most_reads, gap_per_read, waiting: Mutex::default(), turn: None.into() }
    }

    /// Gives nothing if the question failed, was abandoned, or had no answer for `id`.
    pub(crate) async fn read<E, F>(&self, id: K, ask: impl FnOnce(Vec<K>) -> F) -> Option<V>
    where
        F: Future<Output = Result<Vec<Result<V, E>>, Error>>,
    {
        let (sender, mut answer) = oneshot::channel();
        self.waiting.lock().push((id, sender));
        let mut next_at = tokio::select! {
            biased;
            answer = &mut answer => return answer.ok(),
            turn = self.turn.lock() => turn,
        };
        if let Some(at) = next_at.filter(|&at| at > Instant::now()) {
            sleep_until(at).await;
        }
        let waiting = mem::take(&mut *self.waiting.lock()).into_iter();
        let (ids, senders): (Vec<_>, Vec<_>) =
            waiting.filter(|(_, sender)| !sender.is_closed()).take(self.most_reads).unzip();
        let gap = self.gap_per_read.saturating_mul(ids.len() as u32).min(GAPS.1);
        *next_at = (gap >= GAPS.0).then(|| Instant::now() + gap);
        for (sender, found) in senders.into_iter().zip(ask(ids).await.unwrap_or_default()) {
            if let Ok(found) = found {
                // A caller that has gone needs no answer.
                let _ = sender.send(found);
            }
        }
        answer.try_recv().ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use kedge_ledger::{Amount, PublicKey, testing::account};
    use tokio::time::sleep;

    use super::*;

    const ELSEWHERE: u64 = 99;

    /// A shard that takes 10 ms. Each balance is the account's number and the time of the question.
    struct Shard {
        queue: Queue<AccountId, Option<Account>>,
        start: Instant,
        questions: Mutex<Vec<usize>>,
    }

    impl Shard {
        fn new() -> Self {
            Self {
                queue: Queue::new(MAX_BULK, GAP_PER_READ),
                start: Instant::now(),
                questions: Mutex::default(),
            }
        }

        async fn read_at(&self, at_ms: u64, number: u64) -> Option<(u64, u64)> {
            sleep(Duration::from_millis(at_ms)).await;
            let ask = async |ids: Vec<AccountId>| {
                self.questions.lock().push(ids.len());
                let now_ms = self.start.elapsed().as_millis() as u64;
                sleep(Duration::from_millis(10)).await;
                let find = |id: AccountId| match id.get() {
                    ELSEWHERE => Err(()),
                    id => Ok(Some(Account::new(PublicKey([0; 32]), Amount(1000 * id + now_ms)))),
                };
                Ok(ids.into_iter().map(find).collect())
            };
            let Amount(balance) = self.queue.read(account(number), ask).await??.balance;
            Some((balance / 1000, balance % 1000))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_share_a_question_but_never_one_that_was_put_before_they_came() {
        let shard = Shard::new();
        let reads = [(0, 1), (1, 2), (5, ELSEWHERE), (9, 3), (11, 1)];
        let found = join_all(reads.map(|(at_ms, number)| shard.read_at(at_ms, number))).await;
        assert_eq!(found, [Some((1, 0)), Some((2, 10)), None, Some((3, 10)), Some((1, 20))]);
        assert_eq!(*shard.questions.lock(), [1, 3, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_hangs_up_during_its_question_leaves_nobody_waiting() {
        let shard = Shard::new();
        let hangs_up = timeout(Duration::from_millis(15), shard.read_at(1, 2));
        let (_, _, sharer, later) =
            tokio::join!(shard.read_at(0, 1), hangs_up, shard.read_at(2, 3), shard.read_at(12, 4));
        assert_eq!((sharer, later), (None, Some((4, 15))));
    }
}
