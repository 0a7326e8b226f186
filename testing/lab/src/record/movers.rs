//! The operator, who keeps moving the buckets of the recorder's accounts.
//!
//! Each mover has buckets of its own. It takes some of them on a journey of a few moves, each ordered
//! as soon as the last is adopted, so receipts chase them from home to home, and often back.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use kedge_ledger::{BUCKETS, BucketId, BucketMap, Home, Move, ShardId};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{task::JoinSet, time::sleep};

use super::{
    payers::{BACKOFF, any_account},
    session::{Session, pause},
    translate,
};
use crate::history::Seen;

/// How many buckets are drawn for a journey. Those on another shard, or another's, stay behind.
const DRAWS: [usize; 4] = [1, 30, 30, 500];

/// Starts the movers. Each ends once the session winds down and its last move is adopted.
pub(super) fn spawn(session: &Arc<Session>, tasks: &mut JoinSet<()>) {
    for number in 0..session.load.movers {
        let (session, dice) = (session.clone(), session.dice("mover", number));
        let map = session.office.map();
        tasks.spawn(Mover { session, dice, number, map, done: Vec::new() }.run());
    }
}

struct Mover {
    session: Arc<Session>,
    dice: ChaCha8Rng,
    number: u64,
    /// It is right about this mover's buckets.
    map: BucketMap,
    /// Every order so far, and where it was sent.
    done: Vec<(ShardId, Move)>,
}

impl Mover {
    async fn run(mut self) {
        while !self.session.is_winding_down() {
            pause(2.0, &mut self.dice).await;
            // A shard may have been admitted. If nobody says so now, the next journey asks again.
            let _ = self.session.office.roster().await;
            let buckets = self.draw();
            for _ in 0..self.dice.random_range(1..=4) {
                if !self.session.is_winding_down() {
                    self.travel(&buckets).await;
                }
            }
            // An old order does nothing, though its buckets may be back where it found them.
            if let Some((source, order)) = self.done.choose(&mut self.dice) {
                self.order(*source, order).await;
            }
        }
    }

    /// Buckets of one shard: mostly busy ones, and some where payees do not exist.
    fn draw(&mut self) -> Vec<BucketId> {
        let (mut buckets, mut source) = (BTreeSet::new(), None);
        let mut draws = DRAWS[self.dice.random_range(..DRAWS.len())];
        while draws > 0 || buckets.is_empty() {
            draws = draws.saturating_sub(1);
            let bucket = match self.dice.random_range(0..4) {
                0 => self.session.account(self.dice.random_range(..BUCKETS as u64)).bucket(),
                _ => any_account(&self.session, &mut self.dice).bucket(),
            };
            let shard = self.map.home(bucket).shard;
            let is_own = bucket.get() % self.session.load.movers == self.number;
            if is_own && *source.get_or_insert(shard) == shard {
                buckets.insert(bucket);
            }
        }
        buckets.into_iter().collect()
    }

    /// Moves `buckets` to any other shard, and waits until that has adopted them.
    async fn travel(&mut self, buckets: &[BucketId]) {
        let source = self.map.home(buckets[0]).shard;
        let others: Vec<_> = self.session.shards().filter(|&it| it != source).collect();
        let Some(&destination) = others.choose(&mut self.dice) else { return };
        let buckets = buckets.iter().map(|&it| (it, self.map.home(it).epoch)).collect();
        let order = Move { destination, buckets };
        self.session.latest_move.send_replace(Some([source, destination]));
        while !self.order(source, &order).await {
            sleep(BACKOFF).await;
        }
        for &(bucket, epoch) in &order.buckets {
            self.map.learn(bucket, Home { shard: destination, epoch: epoch.next() });
        }
        let has_all =
            |map: &BucketMap| order.buckets.iter().all(|it| map.home(it.0) == self.map.home(it.0));
        while !self.session.office.holdings(destination).await.is_ok_and(|it| has_all(&it.map)) {
            sleep(BACKOFF).await;
        }
        self.done.push((source, order));
    }

    /// Gives whether it was acknowledged.
    async fn order(&self, source: ShardId, order: &Move) -> bool {
        let (Session { office, operator, .. }, since) = (&*self.session, Instant::now());
        let result = office.hand_over(operator, source, order.clone()).await;
        let seen = Seen::Move {
            buckets: order.buckets.iter().map(|(bucket, epoch)| (bucket.get(), epoch.0)).collect(),
            destination: translate::shard(order.destination),
            failure: result.as_ref().err().map(translate::failure),
        };
        self.session.note(since, seen);
        result.is_ok()
    }
}
