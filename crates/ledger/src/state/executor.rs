//! The half of a shard's state that executing needs: the accounts, with no hashes.

use std::{collections::BTreeSet, sync::Arc};

use crate::{
    Account, AccountId, Accounts, Block, BlockFull, Books, BucketId, BucketSummary, Checked,
    Commitment, Genesis, HandOver, OpenBlock, Parcel, Piece, PriorState, Residents, Sealed,
    Snapshot, Spoiled, Staged, Staging, Touched, Trees, Update, Void, hand_overs,
};

/// The accounts as of the last block that was closed, and the open block on top.
#[derive(Clone, Debug)]
pub struct Executor {
    closed: Snapshot,
    /// A bucket stays here, unchanged, until the block that adopts it is closed.
    staging: Staging,
    open: OpenBlock,
}

/// Why a piece did not become part of the block. Nothing was done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeftOut {
    /// It does not fit.
    #[error(transparent)]
    Full(#[from] BlockFull),
    /// It may adopt this bucket, whose accounts have not all come.
    #[error("the accounts of bucket {0} are not at hand")]
    NotStaged(BucketId),
}

/// A block that takes no more pieces, and has yet to be [hashed](crate::Trees::commit).
#[derive(Debug)]
pub struct Closed {
    pub(crate) block: OpenBlock,
    pub(crate) prior: Books,
    pub(crate) adopted: Vec<Arc<Staged>>,
    departed: Vec<Residents>,
}

impl Closed {
    /// What it holds.
    pub fn block(&self) -> &OpenBlock {
        &self.block
    }

    /// Each account that it opened or changed, as it was before and as it is now.
    pub fn changed(&self) -> impl Iterator<Item = (AccountId, Option<Account>, Account)> {
        let changed = self.block.overlay.touched.iter().filter(|it| it.is_changed());
        changed.filter_map(|it| Some((it.id, it.before(), it.after()?)))
    }

    /// The buckets that it adopted or handed over.
    pub fn moved(&self) -> Vec<BucketId> {
        let adopted = self.adopted.iter().map(|it| it.hand_over.bucket);
        adopted.chain(hand_overs(&self.block.records).map(|(it, _)| it.bucket)).collect()
    }
}

impl Executor {
    pub(crate) fn new(closed: Snapshot) -> Self {
        Self { open: OpenBlock::after(&closed.books), closed, staging: Staging::default() }
    }

    /// Whether the open block must be closed before `piece` can execute. It never is for a move,
    /// which could not wait for the hashes then.
    pub fn overflows(&self, genesis: &Genesis, piece: &Piece<Checked>) -> bool {
        let (size, limit) = (piece.size(), genesis.limits.block());
        size.fits(limit) && !(self.open.size() + size).fits(limit) && !piece.has_move()
    }

    /// Executes `piece` in the open block. If it [has a move](Piece::has_move), the block before
    /// must be [finished](Self::finish), or the move's buckets [foreseen](Self::foresee).
    pub fn execute(
        &mut self,
        genesis: &Genesis,
        piece: Piece<Checked>,
    ) -> Result<Vec<Void>, LeftOut> {
        if let Some(bucket) = self.lacks(&piece) {
            return Err(LeftOut::NotStaged(bucket));
        }
        let prior = Before { closed: &self.closed, staging: &self.staging };
        Ok(self.open.execute(genesis, &prior, piece)?)
    }

    /// Starts to bring a window's accounts into the cache. They may be of any shard, or of none.
    pub fn prefetch(&self, ids: impl Iterator<Item = AccountId>) {
        self.open.overlay.prefetch(&self.before(), ids);
    }

    /// Takes in some accounts of a bucket that is yet to be adopted.
    pub fn stage(&mut self, parcel: &Parcel) -> Result<(), Spoiled> {
        if self.awaits(&parcel.hand_over) { self.staging.add(parcel) } else { Ok(()) }
    }

    /// Lets go of all that is staged, but for the buckets that the open block has adopted.
    pub fn unstage(&mut self) {
        self.staging.retain(|bucket| self.open.books.holds(bucket));
    }

    /// Lets go of what is staged of one bucket, unless the open block has adopted it.
    pub fn unstage_bucket(&mut self, id: BucketId) {
        self.staging.retain(|bucket| bucket != id || self.open.books.holds(bucket));
    }

    /// Whether `hand_over` could still be adopted here.
    pub fn awaits(&self, hand_over: &HandOver) -> bool {
        let (books, bucket) = (self.open.books(), hand_over.bucket);
        !books.holds(bucket) && books.map.home(bucket).epoch < hand_over.epoch
    }

    /// The accounts that have come ahead of their buckets.
    pub fn staging(&self) -> &Staging {
        &self.staging
    }

    /// Puts back what was staged when the last block was closed.
    pub fn restage(&mut self, staging: Staging) {
        self.staging = staging;
    }

    /// The accounts of a bucket as they were before the open block, or as it adopted them.
    pub fn residents(&self, id: BucketId) -> Residents {
        self.before().residents(id).cloned().unwrap_or_default()
    }

    /// How many those are.
    pub fn population(&self, id: BucketId) -> u32 {
        self.before().residents(id).map_or(0, Residents::count)
    }

    /// Their [capacity](Residents::capacity).
    pub fn capacity(&self, id: BucketId) -> u64 {
        self.before().residents(id).map_or(0, Residents::capacity)
    }

    /// Their root and total, once the block before is [finished](Self::finish).
    pub fn summary(&self, id: BucketId) -> BucketSummary {
        self.before().bucket(id)
    }

    /// Gives the records of the piece that was just executed a later time than the piece's own. No rule
    /// reads a record's time, so a proof needs only the piece's.
    pub fn date_last_piece(&mut self, time: crate::Timestamp) {
        self.open.stamps.last_mut().expect("each piece has a stamp").time = time;
    }

    /// Closes the open block, unless it is empty, and opens the next.
    pub fn close(&mut self) -> Option<Closed> {
        if self.open.pieces.is_empty() {
            return None;
        }
        let mut next = OpenBlock::after(&self.open.books);
        let records = self.open.records.len();
        next.reserve(self.open.overlay.touched.len(), records.saturating_add(records / 8));
        let mut block = std::mem::replace(&mut self.open, next);
        block.overlay.close();
        let mut adopted = Vec::new();
        for shift in self.closed.books.map.shifts(&block.books.map) {
            if block.books.holds(shift.bucket) {
                let staged = self.staging.take(shift.bucket).expect("it was adopted from there");
                self.closed.bucket_mut(shift.bucket).accounts = staged.residents.clone();
                adopted.push(staged);
            }
        }
        let departed = hand_overs(&block.records).map(|(it, _)| self.closed.remove(it.bucket));
        let departed = departed.collect();
        self.closed.store(&block.overlay.touched);
        let prior = std::mem::replace(&mut self.closed.books, block.books.clone());
        Some(Closed { block, prior, adopted, departed })
    }

    /// Hashes some buckets of the block that was last closed ahead of the rest, so that they can be
    /// handed over before it is finished. Gives those that it did: all that the block did not adopt.
    pub fn foresee(
        &mut self,
        (trees, closed): (&Trees, &Closed),
        buckets: impl IntoIterator<Item = BucketId>,
    ) -> BTreeSet<BucketId> {
        let mut buckets = BTreeSet::from_iter(buckets);
        closed.adopted.iter().for_each(|it| _ = buckets.remove(&it.hand_over.bucket));
        let changed = closed.block.overlay.touched.iter().filter(|it| it.is_changed());
        let mut changed =
            Vec::from_iter(changed.filter(|it| buckets.contains(&it.id.bucket())).cloned());
        changed.sort_unstable_by_key(|it| it.id.tree_order());
        for group in Touched::by_bucket(&changed) {
            self.closed.bucket_mut(group[0].id.bucket()).summary = trees.foresee(group);
        }
        buckets
    }

    /// Joins the block that was last closed with its hashes.
    pub fn finish(&mut self, closed: Closed, commitment: Commitment) -> Sealed {
        let Closed { block, prior, departed, .. } = closed;
        let Commitment { header, state: Update { witness, changes, prior_buckets, buckets } } =
            commitment;
        for (id, summary) in buckets {
            self.closed.bucket_mut(id).summary = summary;
        }
        let flaws = block.flaws;
        let block = Block {
            header,
            shifts: prior.map.shifts(&block.books.map),
            departed,
            pieces: block.pieces,
            records: block.records,
            stamps: block.stamps,
            changes,
            prior_buckets,
            prior_channels: prior.channels,
            prior_balances: prior.balances,
        };
        Sealed { block, witness, flaws }
    }

    /// The state after the last block that was closed. Its accounts and books are right at once,
    /// but its hashes only when that block is [finished](Self::finish).
    pub fn closed(&self) -> &Snapshot {
        &self.closed
    }

    /// The block that is growing.
    pub fn open(&self) -> &OpenBlock {
        &self.open
    }

    /// A bucket that `piece` might adopt, and whose accounts are not whole.
    pub(crate) fn lacks(&self, piece: &Piece<Checked>) -> Option<BucketId> {
        let books = self.open.books();
        let shipments = piece.inputs.iter().filter_map(|input| input.sound().ok()?.shipment());
        let due = shipments.filter(|it| {
            it.claim.destination == books.shard
                && it.claim.first >= books.channel(it.source).received.count
        });
        let mut coming = due.flat_map(|it| &it.claim.hand_overs);
        coming.find(|it| self.staging.wanted(it).is_some()).map(|it| it.bucket)
    }

    fn before(&self) -> Before<'_> {
        Before { closed: &self.closed, staging: &self.staging }
    }
}

/// What the open block lies over.
struct Before<'a> {
    closed: &'a Snapshot,
    staging: &'a Staging,
}

impl<'a> Before<'a> {
    #[inline]
    fn residents(&self, id: BucketId) -> Option<&'a Residents> {
        if self.closed.books.holds(id) {
            self.closed.bucket(id).map(|bucket| &bucket.accounts)
        } else {
            self.staging.get(id).map(|staged| &staged.residents)
        }
    }
}

impl Accounts for Before<'_> {
    #[inline]
    fn account(&self, id: AccountId) -> Option<Account> {
        self.residents(id.bucket())?.get(id.slot())
    }
}

impl PriorState for Before<'_> {
    fn prefetch(&self, ids: &[AccountId]) {
        self.closed.prefetch(ids.iter().copied());
    }

    fn bucket(&self, id: BucketId) -> BucketSummary {
        let summary = if self.closed.books.holds(id) {
            self.closed.bucket(id).and_then(|bucket| bucket.summary)
        } else {
            self.staging.get(id).map(|staged| staged.hand_over.summary)
        };
        summary.unwrap_or_else(BucketSummary::empty)
    }
}

/// Accounts as they stand now, with the open block.
impl Accounts for Executor {
    fn account(&self, id: AccountId) -> Option<Account> {
        if !self.open.books.holds(id.bucket()) {
            return None;
        }
        self.open.overlay.get(id).map_or_else(|| self.before().account(id), Touched::after)
    }
}
