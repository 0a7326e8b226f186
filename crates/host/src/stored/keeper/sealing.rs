//! The leader's storing of blocks that are not yet final.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{Block, Format, Hash};
use kedge_shard::Chain;
use kedge_store::objects::Result;

use super::{Keeper, StoreOutcome};
use crate::{Lane, effect::Outlet};

/// The most sealed blocks that are stored at once.
const MAX_BODIES: usize = 8;
/// Once in so many blocks, the store is shown which receipts have arrived.
const SETTLED_BLOCKS: u64 = 16;
/// The main shard keeps only the newest anchors. So one that the uploads have fallen so many blocks
/// behind with is stored beside the next sealed blocks.
const ANCHOR_LAG_BLOCKS: u64 = 4;

impl Keeper {
    /// Stores the unanchored blocks, if this member leads, and lets their candidates go.
    pub(crate) fn advance_sealed(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        if is_leading {
            self.gate.handle_told(0);
        }
        self.advance_gate(outlet, chain, is_leading);
        // A new ledger's store gets its id within moments, and its first blocks should not wait for that.
        let now = outlet.now.moment;
        let is_foreign = self.unmarked_since.is_some_and(|since| self.is_old(now, since));
        if !is_leading || is_foreign || !self.sealing.is_due(now) {
            return;
        }
        let is_new = |block: &&Arc<Block>| !self.bodies.contains_key(&block.header.height().0);
        let blocks =
            Vec::from_iter(chain.unanchored_blocks().filter(is_new).take(MAX_BODIES).cloned());
        if blocks.is_empty() {
            return;
        }
        self.sealing.is_busy = true;
        let is_round = |it: &Arc<Block>| it.header.height().0.is_multiple_of(SETTLED_BLOCKS);
        let (shelf, settled) =
            (self.shelf.clone(), blocks.iter().any(is_round).then(|| chain.settlements()));
        let (history, late) = (self.history.clone(), self.take_late_anchors());
        // Where the roster names a store, main members look for the blocks instead.
        let keys = self.store_id.is_none().then_some(self.keys);
        outlet.run(Lane::StoreSealed, move |_| {
            let anchors =
                late.into_iter().filter_map(|(height, it)| history.anchor_with(height, it));
            let settled = settled.map(|it| shelf.settlements(&it));
            let objects = blocks.iter().map(|it| shelf.body(it)).chain(settled);
            let put =
                shelf.objects.put_all(objects.chain(anchors.map(|it| shelf.anchor(&it))).collect());
            let headers = blocks.iter().map(|it| (it.header.height().0, it.header.hash()));
            let names = headers.clone().map(|(height, hash)| shelf.body_name_at(height, hash));
            let put = put.and_then(|()| keys.map_or(Ok(()), |it| shelf.confirm_shared(names, it)));
            StoreOutcome::Sealed(put.map(|()| (headers.collect(), keys.is_some()))).into()
        });
    }

    pub(super) fn handle_sealed(
        &mut self,
        outlet: &mut Outlet,
        result: Result<(Vec<(u64, Hash)>, bool)>,
    ) {
        self.sealing.finish(outlet, result.as_ref().err().cloned(), Duration::ZERO);
        let (headers, is_beside_words) = result.unwrap_or_default();
        for (height, header) in headers {
            self.bodies.insert(height, header);
            if self.store_id.is_some() {
                self.witnesses.ask(outlet, height, header);
            } else if is_beside_words && self.sharing.last_shared().is_none() {
                self.count_as_stored(height);
            }
        }
    }

    pub(super) fn count_as_stored(&mut self, height: u64) {
        self.last_body = self.last_body.max(height);
        self.gate.handle_stored(height);
    }

    /// The final blocks whose anchors cannot wait for an upload, each with its header's hash.
    fn take_late_anchors(&mut self) -> Vec<(u64, Hash)> {
        let unsent =
            self.bodies.range(self.late_anchor.saturating_add(1)..).map(|(&at, &it)| (at, it));
        let late = unsent.take_while(|it| it.0 <= self.top.saturating_sub(ANCHOR_LAG_BLOCKS));
        let late = Vec::from_iter(late.take(2 * MAX_BODIES));
        self.late_anchor = late.last().map_or(self.late_anchor, |it| it.0);
        late
    }
}
