//! The part of the transition function that moves buckets.
//!
//! A map only ever goes to higher epochs, and names a home only once that home is sure to have
//! adopted the bucket by the time that a receipt gets there: because the receipt follows the
//! hand-over in one channel, or because the adoption is anchored. So each forwarding leads to a later
//! home, and a receipt neither loops nor overtakes its bucket.

use super::{Execution, PriorState, Void};
use crate::{BucketId, Epoch, Evidence, HandOver, Home, MapPage, Record, ShardId, Ticket};

impl<A: PriorState> Execution<'_, A> {
    /// A hand-over names the bucket's root, which is known only at a block's start.
    pub(super) fn hand_over(
        &mut self,
        (bucket, epoch): (BucketId, Epoch),
        destination: ShardId,
    ) -> Result<(), Void> {
        let source = self.block.books.shard;
        if self.block.books.map.home(bucket) != (Home { shard: source, epoch })
            || destination == source
            || epoch == Epoch(u64::MAX)
        {
            return Err(Void::StaleMove);
        }
        if self.block.records.last().is_some_and(|last| !matches!(last, Record::HandedOver(..))) {
            return Err(Void::LateMove);
        }

        self.witness(bucket);
        let hand_over =
            HandOver { bucket, epoch: epoch.next(), summary: self.prior.bucket(bucket) };
        let (books, total) = (&mut self.block.books, hand_over.summary.total);
        books.map.learn(bucket, Home { shard: destination, epoch: hand_over.epoch });
        books.balances = books.balances.checked_sub(total).expect("the balances cover a bucket");
        let sequence = books.channel_mut(destination).sent.add(total);
        let ticket = Ticket { source, destination, sequence };
        self.block.records.push(Record::HandedOver(hand_over, ticket));
        Ok(())
    }

    /// Takes the hand-overs of a bundle that is next in its channel, and within the supply.
    pub(super) fn adopt(&mut self, source: ShardId, hand_overs: &[HandOver]) -> Result<(), Void> {
        let destination = self.block.books.shard;
        let can_come = |it: &HandOver| {
            let homes =
                [&self.block.prior_map, &self.block.books.map].map(|map| map.home(it.bucket));
            homes.iter().all(|home| home.shard != destination && home.epoch < it.epoch)
        };
        let mut buckets: Vec<_> = hand_overs.iter().map(|it| it.bucket).collect();
        buckets.sort_unstable();
        if !hand_overs.iter().all(can_come) || !buckets.is_sorted_by(|left, right| left < right) {
            return Err(Void::Impossible);
        }
        if let Some(it) = hand_overs.iter().find(|it| self.prior.bucket(it.bucket) != it.summary) {
            return Err(Void::OtherAccounts(it.bucket));
        }

        for &hand_over in hand_overs {
            self.witness(hand_over.bucket);
            let (books, total) = (&mut self.block.books, hand_over.summary.total);
            books.map.learn(hand_over.bucket, Home { shard: destination, epoch: hand_over.epoch });
            books.balances = books.balances.checked_add(total).expect("it is within the supply");
            let sequence = books.channel_mut(source).received.add(total);
            let ticket = Ticket { source, destination, sequence };
            self.block.records.push(Record::Adopted(hand_over, ticket));
        }
        Ok(())
    }

    /// Has receipts go straight to the shard whose anchored map shows that it holds their bucket.
    pub(super) fn hear(&mut self, evidence: &Evidence<MapPage>) -> Result<(), Void> {
        let (books, holder) = (&mut self.block.books, evidence.anchor.header.shard());
        let news = Vec::from_iter(evidence.claim.news(evidence.path.position, holder, &books.map));
        if news.is_empty() {
            return Err(Void::OldNews);
        }
        if holder == books.shard || news.iter().any(|&(bucket, _)| books.holds(bucket)) {
            return Err(Void::Impossible);
        }
        news.into_iter().for_each(|(bucket, home)| _ = books.map.learn(bucket, home));
        Ok(())
    }

    /// Puts the bucket's root and total in the witness, by looking at one of its slots.
    fn witness(&mut self, bucket: BucketId) {
        self.slot(bucket.account(0).expect("every bucket has a first slot"));
    }
}
