//! Keeps three old disks from holding an election again that they have forgotten (rule 14).
//!
//! Raft names an entry by its term and index. With two leaders in one term, a member with a true
//! disk could not tell their entries apart, and rule 12 would not protect it.

use kedge_ledger::{MAJORITY, SEATS, Seat};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::log::Term;
use crate::message::BootId;

/// The most terms that a campaign skips. It is well within the reach of rule 11.
const MAX_SKIP: u64 = 1 << 16;

pub(crate) struct Skip {
    random: ChaCha8Rng,
    /// The seats that have called the roll since this member last had a leader.
    callers: [bool; SEATS],
    /// Present once three have. Any term after this one may have been used, and forgotten.
    last_known: Option<Term>,
}

impl Skip {
    pub(crate) fn new(seat: Seat, boot: BootId) -> Skip {
        let mut seed = [u8::MAX; 32];
        seed[..16].copy_from_slice(&boot.0.to_le_bytes());
        let callers = Seat::ALL.map(|it| it == seat);
        Skip { random: ChaCha8Rng::from_seed(seed), callers, last_known: None }
    }

    pub(crate) fn heard_roll_call(&mut self, from: Seat, own_term: Term) {
        self.callers[from.index()] = true;
        if self.callers.iter().filter(|has_called| **has_called).count() >= MAJORITY {
            self.last_known = Some(own_term);
        }
    }

    pub(crate) fn took_floor(&mut self, own_term: Term) {
        self.last_known = self.last_known.map(|_| own_term);
    }

    /// A leader from before the restarts has skipped nothing, so its successor still must.
    pub(crate) fn had_leader(&mut self, term: Term) {
        self.callers = Default::default();
        self.last_known.take_if(|last_known| *last_known < term);
    }

    /// How many terms the campaign that has just begun is to skip.
    pub(crate) fn take(&mut self) -> u64 {
        self.last_known.take().map_or(0, |_| self.random.random_range(1..=MAX_SKIP))
    }
}
