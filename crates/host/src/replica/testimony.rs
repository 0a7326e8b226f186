//! What a shard's disks show while its committee cannot answer as one.
//!
//! One dead machine keeps a restarted committee from electing, and so from telling the main shard
//! whether the main disks are old. But a main block proves itself, and one that a shard has logged is
//! on three of its disks. So four members that each show the newest on their own disk miss it only
//! if two of those disks are old as well.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{Certified, Genesis, NodeId, SEATS, Seat, ShardId};
use kedge_shard::Entry;
use kedge_wire::{Inquiry, NewestAnchor};

use super::Applied;
use crate::effect::Outlet;

/// How many of a shard's members must have testified.
const WITNESSES: usize = SEATS - 1;
/// The least time between two searches of a member's log.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// A main member's tally, for one inquiry.
#[derive(Default)]
pub(super) struct Testimonies(BTreeMap<ShardId, [bool; SEATS]>);

impl Testimonies {
    pub(super) fn add(&mut self, shard: ShardId, seat: Seat) {
        self.0.entry(shard).or_default()[seat.index()] = true;
    }

    pub(super) fn has(&self, shard: ShardId, seat: Seat) -> bool {
        self.0.get(&shard).is_some_and(|has_spoken| has_spoken[seat.index()])
    }

    /// Whether enough members of `shard` have testified.
    pub(super) fn speak_for(&self, shard: ShardId) -> bool {
        Seat::ALL.into_iter().filter(|&seat| self.has(shard, seat)).count() >= WITNESSES
    }
}

/// A shard member's part: the main members that wait for its testimony.
#[derive(Default)]
pub(super) struct Witness {
    askers: BTreeMap<NodeId, Inquiry>,
    search_at: Moment,
}

impl Witness {
    pub(super) fn handle_request(&mut self, from: NodeId, inquiry: Inquiry) {
        self.askers.insert(from, inquiry);
    }

    /// A wiped disk stands in for one that may have known more, so it says nothing.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        genesis: &Genesis,
        committee: &Committee,
        applied: &impl Applied,
    ) {
        let now = outlet.now.moment;
        if self.askers.is_empty() || now < self.search_at {
            return;
        }
        self.search_at = now + SEARCH_INTERVAL;
        let askers = std::mem::take(&mut self.askers);
        if !committee.is_empty()
            && let Some(payloads) = committee.payloads_after(applied.index())
        {
            let mut held = Vec::from_iter(payloads.flat_map(Entry::main_blocks_in));
            held.extend(applied.newest_anchor(outlet.node).map(|it| it.main));
            held.extend(applied.newest_edition().map(|it| it.main.clone()));
            held.extend(applied.newest_main_block().cloned());
            let newest = newest_genuine(genesis, held).map(Box::new);
            for (asker, inquiry) in askers {
                outlet.send(asker, NewestAnchor::Testimony(inquiry, newest.clone()));
            }
        }
    }
}

/// A leader may have logged anything, and what has not been applied has not been checked.
fn newest_genuine(genesis: &Genesis, mut blocks: Vec<Certified>) -> Option<Certified> {
    blocks.sort_by_key(|it| it.block.height);
    blocks.into_iter().rfind(|it| it.check(genesis).is_ok())
}
