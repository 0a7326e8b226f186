//! Keeps a named leader or candidate from counting what a damaged seat has forgotten (rule 10).
//!
//! A roll call on the operator's word does not hear the named seat, which may be running after all.
//! That seat may hold a vote or an acknowledgement which the caller has forgotten. To use it, it needs
//! one more, from a seat that answered the call. So whoever answers begins a new epoch, every message
//! shows its sender's boot and epoch, and nothing from before a change counts with anything after it.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{SEATS, Seat};

use crate::message::BootId;
use crate::term::Term;

/// Counts from zero in each boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Epoch(pub(crate) u64);

#[derive(Default)]
pub(crate) struct Epochs {
    own: Epoch,
    heard: [Epoch; SEATS],
    /// The same, but only from the machine that holds each seat.
    counted: [Option<(BootId, Epoch)>; SEATS],
    /// Our term when that last changed.
    changed_in: [Term; SEATS],
}

impl Epochs {
    pub(crate) fn own(&self) -> Epoch {
        self.own
    }

    pub(crate) fn advance(&mut self) {
        self.own.0 += 1;
    }

    pub(crate) fn hear(&mut self, seat: Seat, epoch: Epoch) {
        self.heard[seat.index()] = epoch;
    }

    /// The epoch that was last heard from `seat`.
    pub(crate) fn of(&self, seat: Seat) -> Epoch {
        self.heard[seat.index()]
    }

    /// Goes by what `boot` has just said, in our `term`. Returns whether that is a change, as the first is.
    pub(crate) fn count(&mut self, seat: Seat, boot: BootId, term: Term) -> bool {
        let voice = (boot, self.of(seat));
        let has_changed = self.counted[seat.index()].replace(voice) != Some(voice);
        if has_changed {
            self.changed_in[seat.index()] = term;
        }
        has_changed
    }

    pub(crate) fn has_changed_in(&self, seat: Seat, term: Term) -> bool {
        self.changed_in[seat.index()] == term
    }
}
