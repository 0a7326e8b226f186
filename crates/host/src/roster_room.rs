//! Alarms for a roster that is filling up. It forgets nothing, so its limits are for good.

use kedge_ledger::Roster;
use kedge_service::Gauges;

const WARNING_PERCENT: f64 = 80.0;
/// Each gauge, and what is refused once it is full.
const LIMITS: [(&str, &str); 2] = [
    ("roster.amendments", "no node can be added or replaced"),
    ("roster.revocations", "no token or machine can be revoked"),
];

pub(crate) fn gauge(roster: &Roster, gauges: &mut Gauges) {
    for ((name, _), revokes) in LIMITS.into_iter().zip([false, true]) {
        let (used, limit) = roster.room(revokes);
        gauges.set(name, used as u64, limit as u64);
    }
}

pub(crate) fn alarms(gauges: &Gauges) -> impl Iterator<Item = String> {
    LIMITS.into_iter().filter_map(|(name, cost)| {
        let gauge = gauges.get(name).filter(|it| it.percent() >= WARNING_PERCENT)?;
        Some(format!(
            "{name} has used {} of {} for good; at the limit, {cost}",
            gauge.used, gauge.limit
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roster_raises_an_alarm_before_it_is_full() {
        for (name, _) in LIMITS {
            for (used, is_raised) in [(799, false), (800, true), (1000, true)] {
                let mut gauges = Gauges::default();
                gauges.set(name, used, 1000);
                assert_eq!(alarms(&gauges).any(|it| it.starts_with(name)), is_raised);
            }
        }
    }
}
