//! `kedge dev --regions`: three zones on one machine, with delay between their nodes.

use std::str::FromStr;

use kedge_node::{Assignment, pretended_region};

use crate::provision::Topology;

const ZONES: [&str; 3] = ["a", "b", "c"];

/// In milliseconds, between a and b, a and c, and b and c.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct RoundTrips([u8; 3]);

impl RoundTrips {
    /// Those that the ledger was made with, if it has regions.
    pub(super) fn of(topology: &Topology) -> Option<Self> {
        let value = topology.settings.get("links")?.get("added_round_trips_ms")?;
        value.clone().try_into().ok().map(Self)
    }

    pub(super) fn setting(self) -> Assignment {
        Assignment::new("links.added_round_trips_ms", self.0.to_vec())
    }
}

impl FromStr for RoundTrips {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<u8>> = text.split(',').map(|it| it.trim().parse().ok()).collect();
        let three = numbers.and_then(|it| it.try_into().ok());
        three.map(Self).ok_or("give three round trips of at most 255 ms, as in 20,60,70")
    }
}

/// Puts each node in its zone, if the ledger has regions.
pub(super) fn name_zones(topology: &mut Topology) {
    if RoundTrips::of(topology).is_some() {
        for (node, address) in topology.nodes_mut().filter(|(_, address)| address.zone.is_none()) {
            address.zone = Some(ZONES[pretended_region(node)].into());
        }
        for (address, zone) in topology.spares.iter_mut().zip(ZONES.into_iter().cycle()) {
            address.zone = Some(zone.into());
        }
    }
}
