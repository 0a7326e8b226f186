//! How far away the nodes are that a member works with.
//!
//! Regions are known by their round trips, and not by name. So work stays near the main shard's
//! leader, and timeouts allow for the way there and back, with nothing to configure.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{MAJORITY, SEATS, Seat, VerifierId};

use crate::{Outflow, settings::millis};

/// Round trips that differ by less than this count as equal, so that work is spread within a region.
const GRAIN: Duration = millis(10);
/// No two places are further apart. A longer round trip is a stall or a lie, and earns no patience.
const FURTHEST: Duration = millis(400);
/// How much further away than it is a main member counts, when its links are to be kept clear of bulk.
pub(crate) const MAIN_RELUCTANCE: Duration = millis(30);

/// The round trips that a member and its colleagues have measured. One that is unknown is zero.
#[derive(Clone, Debug, Default)]
pub struct Distances {
    /// From this member to each seat.
    pub colleagues: [Duration; SEATS],
    /// From each seat to the main shard's leader.
    pub to_main_leader: [Duration; SEATS],
    /// From this member to the verifiers.
    pub verifiers: BTreeMap<VerifierId, VerifierLink>,
    /// The one that last said that it leads the main shard.
    pub main_leader: Option<VerifierId>,
    /// Which links to verifiers are still carrying what they were given.
    pub outflow: Outflow,
}

/// What pings have shown of one verifier.
#[derive(Clone, Copy, Debug, Default)]
pub struct VerifierLink {
    /// Without queues.
    pub round_trip: Duration,
    /// It has stopped answering.
    pub is_silent: bool,
    /// It says that its machine is slow.
    pub is_spared: bool,
}

impl Distances {
    pub(crate) fn to(&self, seat: Seat) -> Duration {
        self.colleagues[seat.index()].min(FURTHEST)
    }

    /// The round trip within which a majority answers, this member included.
    pub(crate) fn to_majority(&self) -> Duration {
        let mut all = Seat::ALL.map(|seat| self.to(seat));
        all.sort();
        all[MAJORITY - 1]
    }

    /// The round trip to the furthest colleague.
    pub fn to_furthest(&self) -> Duration {
        Seat::ALL.into_iter().map(|seat| self.to(seat)).fold(Duration::ZERO, Duration::max)
    }

    /// How far away a verifier is, to rank by, unless it is silent. Those in one region are equal,
    /// but the main shard's leader counts as further, since every block waits for its links.
    pub fn grains_to(&self, id: VerifierId) -> Option<u32> {
        let link = self.verifier(id);
        let reluctance = MAIN_RELUCTANCE * u32::from(self.main_leader == Some(id));
        (!link.is_silent).then(|| grains(link.round_trip + reluctance))
    }

    pub(crate) fn verifier(&self, id: VerifierId) -> VerifierLink {
        let link = self.verifiers.get(&id).copied().unwrap_or_default();
        VerifierLink { round_trip: link.round_trip.min(FURTHEST), ..link }
    }
}

/// A time without what is left over from whole grains.
pub(crate) fn in_grains(time: Duration) -> Duration {
    GRAIN * grains(time)
}

/// A time in whole grains, to rank by.
pub(crate) fn grains(time: Duration) -> u32 {
    time.div_duration_f32(GRAIN) as u32
}
