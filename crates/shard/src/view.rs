//! What a member hands to other threads: blocks for the archive, and its state for queries.

use std::{iter, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Anchor, Batch, Block, BucketId, BucketMap, Format, Height, MainHeight, Record, Residents,
    SaltedBatch, Snapshot, Stamp, formats,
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
    /// The open block's records.
    pub open_records: Vec<Record>,
    /// The open block's times.
    pub open_stamps: Vec<Stamp>,
    /// The open block's salted batches.
    pub open_salted: Vec<SaltedBatch>,
    /// The open block's batches of keyed requests.
    pub open_batches: Vec<Batch>,
    /// The map, with the open block.
    pub open_map: BucketMap,
    /// The buckets that the open block has adopted, as they came.
    pub adopted: Vec<(BucketId, Residents)>,
}
