//! Having main members find, in their own store, what this member has written to its store.
//!
//! A copy of the store has the ledger's id and every old object, so nothing that a member reads can
//! tell it from the store. What was written a moment ago can. Only one store is that of three main
//! members, and so that one is the ledger's.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{Hash, Height, MAJORITY, NodeId, Seat};
use kedge_wire::{Deposit, Sought};

use crate::effect::Outlet;

/// Main members that are silent are asked again after this time, and then ever less often.
const FIRST_REPEAT: Duration = Duration::from_millis(200);
const LONGEST_REPEAT: Duration = Duration::from_secs(4);

/// The question about one object, and the answers so far.
pub(super) struct Inquiry {
    sought: Sought,
    since: Moment,
    ask_at: Moment,
    seen_by: BTreeSet<Seat>,
    missed_by: BTreeSet<Seat>,
}

/// The blocks that a shard's leader has written, until main members have seen them.
#[derive(Default)]
pub(super) struct Witnesses {
    inquiries: BTreeMap<u64, Inquiry>,
    is_disowned: bool,
}

impl Inquiry {
    /// A main member that asks counts as having seen its own object.
    pub(super) fn new(outlet: &Outlet, sought: Sought) -> Self {
        let own = if let NodeId::Main(seat) = outlet.node { Some(seat) } else { None };
        let (now, seen_by) = (outlet.now.moment, BTreeSet::from_iter(own));
        Self { sought, since: now, ask_at: now, seen_by, missed_by: BTreeSet::new() }
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.seen_by.len() >= MAJORITY
    }

    pub(super) fn age(&self, now: Moment) -> Duration {
        now.since(self.since)
    }

    pub(super) fn advance(&mut self, outlet: &mut Outlet) {
        let now = outlet.now.moment;
        if now < self.ask_at || self.is_confirmed() {
            return;
        }
        self.ask_at = now + self.age(now).clamp(FIRST_REPEAT, LONGEST_REPEAT);
        for seat in Seat::ALL {
            if !self.seen_by.contains(&seat) && !self.missed_by.contains(&seat) {
                outlet.send(NodeId::Main(seat), Deposit::Look(self.sought));
            }
        }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        match (from, answer) {
            (NodeId::Main(seat), Deposit::Seen(it)) if *it == self.sought => {
                self.seen_by.insert(seat);
            }
            (NodeId::Main(seat), Deposit::Unseen(it)) if *it == self.sought => {
                self.missed_by.insert(seat);
            }
            _ => {}
        }
    }
}

impl Witnesses {
    /// Whether three main members have missed the last block that they looked for.
    pub(super) fn is_disowned(&self) -> bool {
        self.is_disowned
    }

    pub(super) fn ask(&mut self, outlet: &Outlet, height: u64, header: Hash) {
        self.inquiries.insert(height, Inquiry::new(outlet, Sought::Block(Height(height), header)));
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        for inquiry in self.inquiries.values_mut() {
            inquiry.handle_answer(from, answer);
            self.is_disowned |= inquiry.missed_by.len() >= MAJORITY;
        }
    }

    /// Gives the newest block that three main members have seen, once all before it are seen or `safe`.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, safe: u64) -> Option<u64> {
        let mut seen = None;
        while let Some((&height, inquiry)) = self.inquiries.first_key_value() {
            if inquiry.is_confirmed() {
                (seen, self.is_disowned) = (Some(height), false);
            } else if height > safe || self.inquiries.len() == 1 {
                // The last stays even if it is deposited, or the store would never count as caught up.
                break;
            }
            self.inquiries.remove(&height);
        }
        self.inquiries.values_mut().for_each(|it| it.advance(outlet));
        seen
    }
}
