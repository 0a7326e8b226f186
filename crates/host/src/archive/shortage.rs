//! Telling when no colleague can supply the record that is wanted, so that it holds up no other.

use std::{ops::RangeInclusive, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{MAJORITY, SEATS, Seat};

/// How long colleagues that are silent are waited for, once two others lack a record.
const PATIENCE: Duration = Duration::from_secs(10);

/// What the colleagues have said of one record.
#[derive(Default)]
pub(super) struct Shortage {
    slot: u64,
    since: Moment,
    /// How far each lacks the records from that one on, if it has said so.
    lacks_through: [Option<u64>; SEATS],
}

/// Records that are to be passed over for now.
pub(super) struct Missing {
    pub(super) slots: RangeInclusive<u64>,
    /// Whether all four colleagues lack them. Otherwise one that is silent may have them.
    pub(super) are_lost: bool,
}

impl Shortage {
    /// A colleague lacks the records from the first that is `wanted` up to `last`.
    pub(super) fn handle_lack(
        &mut self,
        now: Moment,
        wanted: RangeInclusive<u64>,
        (from, last): (Seat, u64),
    ) -> Option<Missing> {
        let slot = *wanted.start();
        if self.slot != slot {
            *self = Self { slot, since: now, ..Self::default() };
        }
        self.lacks_through[from.index()] = Some(last.max(slot));
        let lacking = self.lacks_through.iter().flatten().copied();
        let (count, last) = (lacking.clone().count(), lacking.fold(*wanted.end(), u64::min));
        let are_lost = count == SEATS - 1;
        if !are_lost && (count + 1 < MAJORITY || now.since(self.since) < PATIENCE) {
            return None;
        }
        *self = Self::default();
        Some(Missing { slots: slot..=last, are_lost })
    }

    /// A colleague has sent some of the record in `slot`.
    pub(super) fn handle_supply(&mut self, slot: u64) {
        if self.slot == slot {
            *self = Self::default();
        }
    }
}
