//! Where each shard took up the rules of level 4. No feed shows that, but the proofs of its blocks do.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{Clause, Height, Input, Level, OrderId, ShardId, Timestamp};
use kedge_proof::Proof;
use kedge_service::Recorded;

#[derive(Default)]
pub(super) struct Levels {
    /// Each block that has the amendment. Only a shard's first has any effect.
    switches: BTreeMap<(ShardId, Height), Switch>,
}

/// The batches on either side of the amendment, each by its lane and the time of its piece.
#[derive(Default)]
struct Switch {
    before: BTreeSet<(OrderId, Timestamp)>,
    after: BTreeSet<(OrderId, Timestamp)>,
}

impl Levels {
    pub(super) fn proved(&mut self, Proof { header, segments, .. }: &Proof) {
        let (mut switch, mut has_switched) = (Switch::default(), false);
        for piece in segments.iter().flat_map(|it| &it.pieces) {
            for input in &piece.inputs {
                if let Input::Requests(batch) = input {
                    let side = if has_switched { &mut switch.after } else { &mut switch.before };
                    side.insert((batch.signed.body.lane, piece.time));
                }
                if let Input::Amended(evidence) = input {
                    has_switched |= evidence.amendment.clause == Clause::Level(Level::STRICT);
                }
            }
        }
        if has_switched {
            self.switches.insert((header.shard(), header.height()), switch);
        }
    }

    /// `shard` has lost its blocks after `last`.
    #[cfg(test)]
    pub(super) fn forget_after(&mut self, shard: ShardId, last: Height) {
        self.switches.retain(|&(of, height), _| of != shard || height <= last);
    }

    /// Whether the batch of `lane` that left `recorded` ran by the strict rules. There are two answers
    /// only if pieces of the same microsecond have that lane on both sides of the amendment.
    pub(super) fn strictness(&self, lane: OrderId, recorded: &Recorded) -> Vec<bool> {
        match self.switches.iter().find(|((shard, _), _)| *shard == recorded.shard) {
            None => vec![false],
            Some((&(_, height), Switch { before, after })) if height == recorded.place.height => {
                let sides = [(false, before), (true, after)].into_iter();
                sides.filter(|it| it.1.contains(&(lane, recorded.time))).map(|it| it.0).collect()
            }
            Some((&(_, height), _)) => vec![height < recorded.place.height],
        }
    }

    /// How many shards have taken the rules up.
    pub(super) fn strict_shards(&self) -> u64 {
        BTreeSet::from_iter(self.switches.keys().map(|it| it.0)).len() as u64
    }
}
