//! What a member hands to other threads: blocks for the archive, and its state for queries.

use std::{iter, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Anchor, Batch, Block, BucketId, BucketMap, Format, Height, MainHeight, OpenBlock, Piece,
    Record, Residents, SaltedBatch, Snapshot, Stamp, formats,
};

/// A final block: the first part of a record of the archive. The [others](Block::parts) follow it.
/// All are the same, byte for byte, in every member.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AnchoredBlock {
    /// Shows that it is final.
    pub anchor: Arc<Anchor>,
    /// The block.
    pub block: Arc<Block>,
}

formats!(AnchoredBlock = "anchored-block");

impl AnchoredBlock {
    /// The whole record.
    pub fn parts(&self) -> impl Iterator<Item = Vec<u8>> {
        /// More than a record and its input usually take, and than a change does.
        const ITEM_BYTES: usize = 64;
        let items = self.block.records.len().saturating_add(self.block.changes.len());
        let mut first = Vec::with_capacity(items.saturating_mul(ITEM_BYTES));
        (Self::VERSION, self).serialize(&mut first).expect("writing to memory cannot fail");
        iter::once(first).chain(self.block.parts())
    }

    /// Whether the block is, in all its parts, the one that the anchor names.
    pub fn matches_anchor(&self) -> bool {
        let Self { anchor, block } = self;
        anchor.header == block.header && block.matches_header() && block.matches_past()
    }

    /// Reads a whole record back, unless it is malformed.
    pub fn from_parts(mut parts: impl Iterator<Item: AsRef<[u8]>>) -> Option<Self> {
        let Self { anchor, block } = Self::decode(parts.next()?.as_ref()).ok()?;
        Some(Self { anchor, block: Arc::unwrap_or_clone(block).with_parts(parts)?.into() })
    }
}

/// A block that may not be final yet.
#[derive(Clone, Debug)]
pub struct SealedBlock {
    /// The block.
    pub block: Arc<Block>,
    /// Shows that it is final, if it is.
    pub anchor: Option<Arc<Anchor>>,
}

impl SealedBlock {
    /// The main block that anchored it, if one has.
    pub fn anchored(&self) -> Option<MainHeight> {
        self.anchor.as_ref().map(|anchor| anchor.main_height())
    }
}

impl From<AnchoredBlock> for SealedBlock {
    fn from(AnchoredBlock { anchor, block }: AnchoredBlock) -> Self {
        Self { block, anchor: Some(anchor) }
    }
}

/// All of a shard that is not in the archive, at one instant.
#[derive(Clone, Debug)]
pub struct View {
    /// Blocks up to here are the archive's business.
    pub archived: Height,
    /// The blocks after that, in order.
    pub blocks: Vec<SealedBlock>,
    /// The state after the last of them.
    pub snapshot: Snapshot,
    /// The block that is growing.
    pub open: Arc<OpenCopy>,
    /// The map, with the open block.
    pub open_map: BucketMap,
    /// The buckets that the open block has adopted, as they came.
    pub adopted: Vec<(BucketId, Residents)>,
}

/// What queries need of the open block. That block only grows, so one copy serves view after view.
#[derive(Clone, Debug, Default)]
pub struct OpenCopy {
    /// Its records.
    pub records: Vec<Record>,
    /// Their times.
    pub stamps: Vec<Stamp>,
    /// Its salted batches.
    pub salted: Vec<SaltedBatch>,
    /// Its batches of keyed requests.
    pub batches: Vec<Batch>,
    /// How many of its pieces have been copied.
    pieces: usize,
}

impl OpenCopy {
    /// Adds what `open` has gained. A view that still shares the copy keeps it as it was.
    pub(crate) fn catch_up(self: &mut Arc<Self>, open: &OpenBlock) -> Arc<Self> {
        let new = &open.pieces()[self.pieces..];
        if !new.is_empty() {
            let copy = Arc::make_mut(self);
            copy.records.extend_from_slice(&open.records()[copy.records.len()..]);
            copy.stamps.extend_from_slice(&open.stamps()[copy.stamps.len()..]);
            copy.salted.extend(new.iter().flat_map(Piece::salted_batches));
            copy.batches.extend(new.iter().flat_map(Piece::batches).cloned());
            copy.pieces = open.pieces().len();
        }
        self.clone()
    }
}

#[cfg(test)]
mod tests {
    use crate::chain::rig::Rig;

    #[test]
    fn a_view_has_the_open_block_of_its_own_instant_whatever_views_came_before() {
        let [mut watched, mut unwatched] = [0, 0].map(Rig::new);
        watched.pay("a");
        let held = watched.chain.view().unwrap();
        let first = held.open.records.clone();
        for key in ["b", "c", "d"] {
            watched.pay(key);
            drop(watched.chain.view());
        }
        ["a", "b", "c", "d"].into_iter().for_each(|key| unwatched.pay(key));

        let [grown, whole] = [&watched, &unwatched].map(|it| it.chain.view().unwrap().open);
        assert_eq!((&grown.records, &grown.stamps), (&whole.records, &whole.stamps));
        assert_eq!((&grown.batches, grown.batches.len()), (&whole.batches, 4));
        assert_eq!((&held.open.records, held.open.batches.len()), (&first, 1));

        watched.finish_block();
        assert_eq!(watched.chain.view().unwrap().open.records, []);
        watched.pay("e");
        assert_eq!(watched.chain.view().unwrap().open.records.len(), first.len());
    }
}
