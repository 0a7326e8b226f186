//! Telling when a record that is older than this member's retention may be pruned.
//!
//! No member prunes on its own setting alone. The operator must have signed a retention, and the
//! longer of the two holds.
//!
//! A colleague may keep records for longer, and this member's copy may be one of the three that the
//! record has. So it goes only once three members' retentions have passed it, or three colleagues
//! that still keep it have synced it, or it is lost already.
//!
//! A member asks only about records that it has given up, and from then on never says that it keeps
//! them. So two members cannot each prune on the strength of the other's copy.

use std::ops::RangeInclusive;

use kedge_committee::BootId;
use kedge_ledger::{MAJORITY, SEATS, Seat};
use kedge_wire::{CatchUp, Kept};

use crate::history::History;

pub(super) struct Retention {
    seat: Seat,
    boot: BootId,
    /// This member has given up the slots up to here. It never goes back.
    expired: u64,
    /// Those up to here may be pruned.
    cleared: u64,
    /// What each colleague last said.
    answers: [Kept; SEATS],
}

impl Retention {
    pub(super) fn new(seat: Seat, boot: BootId) -> Self {
        Self { seat, boot, expired: 0, cleared: 0, answers: Default::default() }
    }

    pub(super) fn expired(&self) -> u64 {
        self.expired
    }

    /// Gives up the slots up to `through`, and tells what to ask the colleagues, if anything.
    pub(super) fn expire(&mut self, history: &History, through: u64) -> Option<CatchUp> {
        self.expired = self.expired.max(through);
        let (first, last) = (self.cleared(history).saturating_add(1), self.expired);
        (first <= last).then_some(self.question(first..=last))
    }

    /// Asks what a colleague does with `slots`, which this member must have given up.
    pub(super) fn question(&self, slots: RangeInclusive<u64>) -> CatchUp {
        CatchUp::WantKept { asker: self.boot, first: *slots.start(), last: *slots.end() }
    }

    /// An answer to an earlier process does not count: this one may have said since that it keeps them.
    pub(super) fn handle_kept(&mut self, from: Seat, asker: BootId, kept: Kept) {
        if asker == self.boot && from != self.seat {
            self.answers[from.index()] = kept;
        }
    }

    /// The last slot that may be pruned.
    pub(super) fn cleared(&mut self, history: &History) -> u64 {
        self.cleared = self.cleared.max(history.pruned().0);
        while self.cleared < self.expired {
            let next = self.cleared.saturating_add(1);
            let through = self.spared_from(next).max(history.lost_through(next).unwrap_or(0));
            if through < next {
                break;
            }
            self.cleared = through.min(self.expired);
        }
        self.cleared
    }

    /// How far, from `slot` on, the committee can do without this member's copies.
    fn spared_from(&self, slot: u64) -> u64 {
        let mut expired = self.answers.map(|it| it.expired);
        expired[self.seat.index()] = self.expired;
        let synced = self.answers.map(|it| if it.expired < slot { it.synced } else { 0 });
        reached_by_three(expired).max(reached_by_three(synced))
    }
}

/// What a member that has given up the slots up to `expired` says of the `slots` that it is asked about.
pub(super) fn kept(history: &History, expired: u64, slots: RangeInclusive<u64>) -> Option<Kept> {
    let (first, last) = slots.into_inner();
    let expired = expired.max(history.pruned().0).min(last);
    if expired == last {
        return Some(Kept { expired, synced: last });
    }
    let from = first.max(expired.saturating_add(1));
    let gap = history.gap_from(from, last).filter(|gap| *gap.start() >= from);
    let synced = gap.map_or(last, |gap| gap.start().saturating_sub(1));
    history.sync().ok()?;
    // Pruning makes no gap, so what was pruned meanwhile must not pass for synced.
    Some(Kept { expired: expired.max(history.pruned().0).min(last), synced })
}

fn reached_by_three(mut slots: [u64; SEATS]) -> u64 {
    slots.sort_unstable();
    slots[SEATS - MAJORITY]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far seat 0, which has given up 40 slots, can prune from `slot` on.
    fn spared(slot: u64, asker: BootId, answers: &[(u64, u64)]) -> u64 {
        let mut retention = Retention { expired: 40, ..Retention::new(Seat::ALL[0], BootId(2)) };
        for (seat, &(expired, synced)) in Seat::ALL.into_iter().skip(1).zip(answers) {
            retention.handle_kept(seat, asker, Kept { expired, synced });
        }
        retention.spared_from(slot)
    }

    #[test]
    fn the_copy_of_a_colleague_that_has_given_it_up_too_does_not_count() {
        let answers = [(0, 40), (0, 40), (20, 40), (0, 8)];
        assert_eq!([1, 9, 21].map(|slot| spared(slot, BootId(2), &answers)), [8, 8, 40]);
        assert_eq!(spared(1, BootId(2), &[(20, 40), (32, 40)]), 20);
    }

    #[test]
    fn answers_to_an_earlier_process_do_not_count() {
        assert_eq!([1, 2].map(|it| spared(1, BootId(it), &[(0, 40); 3])), [0, 40]);
    }
}
