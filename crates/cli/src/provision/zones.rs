//! Zones: groups of machines that may fail together. They decide where seats and leaders belong.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use kedge_ledger::{MAJORITY, NodeId, SEATS};

use super::{Address, Topology};

/// The priority of the zone where leaders belong. The second choice has one less, and the rest none.
const HOME_PRIORITY: u8 = 2;

impl Topology {
    /// Checks that each committee would keep a majority without any one zone or host, leaving out
    /// the first `skip`, of which the main shard's is first. Without zones, nothing is checked.
    pub(crate) fn check_spread(&self, skip: usize) -> Result<()> {
        let all_zones = self.zones();
        if all_zones.is_empty() {
            return Ok(());
        }
        for (index, seats) in self.committees().enumerate().skip(skip) {
            let name =
                index.checked_sub(1).map_or("the main shard".into(), |it| format!("shard {it}"));
            if let Some(address) = seats.iter().find(|it| it.zone.is_none()) {
                bail!("{name} has a seat at {address}, in no zone; write {address}@ZONE");
            }
            for zone in seats.iter().flat_map(|it| &it.zone) {
                if let Some(other) = all_zones.iter().find(|other| are_lookalikes(zone, other)) {
                    bail!(
                        "{name} has a seat in zone {zone}, which is also written {other}, and \
                         would count as two zones; spell it one way"
                    );
                }
            }
            let zones = seats.iter().flat_map(|it| &it.zone).map(|zone| format!("in zone {zone}"));
            let hosts = seats.iter().map(|it| format!("on host {}", it.machine()));
            let mut counts = BTreeMap::<String, usize>::new();
            zones.chain(hosts).for_each(|place| *counts.entry(place).or_default() += 1);
            for (place, count) in counts {
                ensure!(
                    SEATS - count >= MAJORITY,
                    "{name} has {count} seats {place}, and would stop if that were lost"
                );
            }
        }
        Ok(())
    }

    /// As [`check_spread`](Self::check_spread), for a command that takes `--force`.
    pub(crate) fn require_spread(&self, skip: usize, is_forced: bool) -> Result<()> {
        match self.check_spread(skip).and_then(|()| self.check_spares_zones()) {
            Err(error) if !is_forced => bail!("{error}. Add --force to go ahead regardless"),
            _ => Ok(()),
        }
    }

    /// Only a new ledger must pass this. One that is running may lose that zone, and get it back.
    pub(crate) fn check_preferred_zone(&self) -> Result<()> {
        let unknown = self.preferred_zone.as_ref().filter(|it| !self.zones().contains(it.as_str()));
        unknown.map_or(Ok(()), |zone| bail!("no member is in the preferred zone, {zone}"))
    }

    /// A member's priority as a leader, if it has a zone. All committees rank the zones alike, so that
    /// their leaders are together, and move together when that zone is lost. The preferred zone comes
    /// first, and then by name those that have two seats as a rule, and so need one other for a majority.
    pub(super) fn priority(&self, node: NodeId) -> Option<u8> {
        let (index, seat) = match node {
            NodeId::Main(seat) => (0, seat),
            NodeId::Shard(shard, seat) => (1 + shard.index(), seat),
            NodeId::Verifier(_) => return None,
        };
        let seats = self.committees().nth(index)?;
        Some(self.priority_in(seats, seats[seat.index()].zone.as_deref()?))
    }

    /// That of a member in the zone `own`, among these `seats`.
    pub(super) fn priority_in<'a>(&self, seats: &'a [Address; SEATS], own: &'a str) -> u8 {
        let is_small = |zone| {
            let seats = self.committees().flatten().filter(|it| it.zone.as_deref() == Some(zone));
            2 * seats.count() < 3 * self.committees().count()
        };
        let rank = |zone| (self.preferred_zone.as_deref() != Some(zone), is_small(zone), zone);
        let zones = BTreeSet::from_iter(seats.iter().filter_map(|it| it.zone.as_deref()));
        let better = zones.into_iter().filter(|&zone| rank(zone) < rank(own)).count();
        HOME_PRIORITY.saturating_sub(better as u8)
    }

    fn committees(&self) -> impl Iterator<Item = &[Address; SEATS]> {
        [&self.main].into_iter().chain(&self.shards)
    }

    fn zones(&self) -> BTreeSet<&str> {
        self.committees().flatten().filter_map(|it| it.zone.as_deref()).collect()
    }
}

/// Whether two names differ, but only in letter case or in what separates their words.
fn are_lookalikes(first: &str, second: &str) -> bool {
    let bare = |name: &str| name.replace(['-', '_', '.'], "");
    first != second && bare(first).eq_ignore_ascii_case(&bare(second))
}
