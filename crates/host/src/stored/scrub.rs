//! Going round the stored packs, so that damage is found while a disk or a replica can still mend it.

use std::{ops::RangeInclusive, time::Duration};

use super::Shelf;

/// The most packs that are read in one turn. A longer history takes longer than it should to go round.
const MAX_TURN_PACKS: u64 = 16;

/// When a turn is taken, and by whom.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// How many turns there have been since 1970, so that restarts do not keep a lap from its end.
    pub(super) turn: u64,
    /// How many turns a lap should take at most.
    lap_turns: u64,
    /// How far round this member is from the first seat, so that no two read the same packs at once.
    share: f64,
}

impl Pace {
    pub(super) fn new(wall: Duration, turn: Duration, lap: Duration, share: f64) -> Self {
        let turns = |time: Duration| time.div_duration_f64(turn) as u64;
        Self { turn: turns(wall), lap_turns: turns(lap).max(1), share }
    }
}

/// The next slot to read, once one has been.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Lap(Option<u64>);

impl Lap {
    /// The last slots of the packs of `slots` whose turn it is.
    pub(super) fn take_turn(
        &mut self,
        shelf: &Shelf,
        slots: RangeInclusive<u64>,
        pace: Pace,
    ) -> Vec<u64> {
        let (first, span) = (*slots.start(), shelf.pack_of(1).count() as u64);
        let packs = slots.end().saturating_add(1).saturating_sub(first).div_ceil(span);
        let count = packs.div_ceil(pace.lap_turns).min(MAX_TURN_PACKS);
        let passed = pace.turn.wrapping_mul(count).wrapping_add((packs as f64 * pace.share) as u64);
        let skipped = passed.checked_rem(packs).unwrap_or(0).saturating_mul(span);
        let next = |_| {
            let slot = self.0.unwrap_or(first.saturating_add(skipped));
            let end = *shelf.pack_of(if slots.contains(&slot) { slot } else { first }).end();
            self.0 = Some(end.saturating_add(1));
            end
        };
        (0..count).map(next).collect()
    }
}
