//! Copies of the blocks from which a shard has adopted buckets.
//!
//! A block names the accounts that it adopts only by their hash, so replaying it takes the source's
//! block too. The source deletes by its own retention. So the adopter keeps a copy beside its own
//! block, and the two are deleted together.

use std::collections::BTreeSet;

use kedge_ledger::{Anchor, Block, Format, HandOver, Height, Home, ShardId};
use kedge_shard::AnchoredBlock;
use kedge_store::objects::{ObjectError, Result, pack};

use super::{Shelf, progress::absent_if_lost, shelf::anchored};
use crate::kind::Kind;

/// A shard, and its block that handed buckets over.
pub(super) type Source = (ShardId, Height);

impl Shelf {
    /// Copies the sources of `block` that have no sound copy, and tells whether all now have one.
    pub(super) fn copy_sources(&self, block: &Block) -> Result<bool> {
        let height = block.header.height();
        for source in self.sources_of(block) {
            if absent_if_lost(self.copy_of(height, source))?.is_some() {
                continue;
            }
            let Some(original) = absent_if_lost(self.original(source))? else { return Ok(false) };
            let name = self.copy_name(height, source);
            let heads = [original.anchor.encode(), original.block.encode()];
            let bytes = pack(&name, heads.into_iter().chain(original.block.parts()));
            self.objects.put(name, bytes)?;
            self.copy_of(height, source)?;
        }
        Ok(true)
    }

    /// The block `source`, from which this shard's block at `height` adopts.
    pub(super) fn source_block(&self, height: Height, source: Source) -> Result<AnchoredBlock> {
        absent_if_lost(self.copy_of(height, source))?.map_or_else(|| self.original(source), Ok)
    }

    fn sources_of(&self, block: &Block) -> BTreeSet<Source> {
        let is_adopted = |hand_over: &HandOver| {
            let home = self.kind.shard.map(|shard| Home { shard, epoch: hand_over.epoch });
            block.shifts.iter().any(|it| it.bucket == hand_over.bucket && Some(it.after) == home)
        };
        let shipments =
            block.pieces.iter().flat_map(|it| &it.inputs).filter_map(|it| it.shipment());
        let adopted = shipments.filter(|it| it.claim.hand_overs.iter().any(is_adopted));
        adopted.map(|it| (it.source, it.height)).collect()
    }

    fn original(&self, (shard, height): Source) -> Result<AnchoredBlock> {
        let theirs = self.of(shard);
        theirs.blocks(theirs.anchors(&[height.0])).remove(0)
    }

    fn copy_of(&self, height: Height, source: Source) -> Result<AnchoredBlock> {
        let name = self.copy_name(height, source);
        let parts = self.fetch_one(name.clone())?;
        let decode = || {
            let (anchor, body) = parts.split_first()?;
            let is_genuine = |it: &Anchor| self.kind_of(source.0).is_anchor_of(source.1.0, it);
            anchored(Anchor::decode(anchor).ok().filter(is_genuine)?, body)
        };
        decode().ok_or(ObjectError::Corrupt(name))
    }

    fn copy_name(&self, height: Height, (shard, theirs): Source) -> String {
        format!("{}-from-{shard}-{theirs}", self.head_name(height.0))
    }

    fn kind_of(&self, shard: ShardId) -> Kind {
        Kind { shard: Some(shard), ..self.kind.clone() }
    }
}
