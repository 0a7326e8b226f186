//! Telling a slow machine from a hiccup, from the [costs](super::meter) of a member and its colleagues.
//!
//! Nothing is compared with a fixed limit, so nobody is slow when all are, or when all are far apart.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{SEATS, Seat};
use kedge_wire::{Pace, Report};

use super::meter::{Cost, Meter};
use crate::LeadershipSettings;

/// A new leader that has been fast for this long has shown that its predecessor's trouble was not
/// the load.
const PRECEDENT_LIFE: Duration = Duration::from_secs(3);
/// How much further away than its colleagues a member may be, besides the margin.
const MAX_DETOUR: Duration = Duration::from_millis(40);
/// Lost time is what ails a member once it makes one part in so many of its cost.
const TELLING_PART: u32 = 3;
/// How long every round of probes must have found a member's network or processor slow, for it to
/// count as lagging, and how long none must have, for it to count as recovered.
const LAG_ONSET: Duration = Duration::from_millis(700);
const LAG_RECOVERY: Duration = Duration::from_secs(5);

/// Each colleague's cost, if it has reported. One that could not lead now has the highest possible.
pub(super) type Costs = [Option<Duration>; SEATS];

/// How far one cost may be above another.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bars {
    factor: u32,
    margin: Duration,
}

/// A member's judgement of its own speed.
pub(super) struct Speedometer {
    pub(super) bars: Bars,
    slow_for: Duration,
    suspicion: Option<Suspicion>,
    precedent: Option<Precedent>,
    lags_since: Option<Moment>,
    lags_until: Moment,
}

/// A stretch of time throughout which a leader has been slow.
#[derive(Clone, Copy)]
struct Suspicion {
    since: Moment,
    own_lowest: Duration,
    own_lowest_without_disk: Duration,
    highest: Costs,
    /// The least that any follower has cost.
    best: Option<Duration>,
}

/// The last leader that found itself slow. If it recovers as a follower, and its successor is as
/// slow as it was, then the work of leading is to blame, and not the machine.
#[derive(Clone, Copy)]
struct Precedent {
    seat: Seat,
    cost: Duration,
    confirmed_at: Moment,
}

impl Speedometer {
    pub(super) fn new(settings: &LeadershipSettings) -> Self {
        Self {
            bars: Bars::new(settings),
            slow_for: Duration::from_millis(settings.slow_for_ms.into()),
            suspicion: None,
            precedent: None,
            lags_since: None,
            lags_until: Moment::default(),
        }
    }

    pub(super) fn handle_report(&mut self, now: Moment, seat: Seat, report: &Report) {
        if report.pace != Pace::Usual {
            self.precedent = Some(Precedent { seat, cost: cost_in(report), confirmed_at: now });
        }
    }

    /// Takes in one round of probes. A leader is slow if its lowest cost over a while is far above
    /// the highest of most followers, or if it loses time and that is far above the best follower's.
    pub(super) fn judge(&mut self, now: Moment, meter: &Meter, costs: Costs, leads: bool) -> Pace {
        // An overloaded member's probes queue behind its work, as any other's would.
        let own = meter.cost(now);
        let own = own.map(|it| if meter.is_saturated() { it.without_queueing() } else { it });
        // A slow disk is no lag, since proofs do not wait for it.
        let without_disk = own.map_or(Duration::ZERO, Cost::without_disk);
        let is_robbed = own.is_some_and(|it| self.bars.is_robbed(it, without_disk, best(&costs)));
        let lags = self.bars.is_slow(without_disk, without_disk, typical(&costs));
        self.note_lag(now, lags || is_robbed);

        self.suspicion = own.filter(|_| leads).and_then(|own| self.suspect(now, own, costs));
        self.precedent.take_if(|it| now.since(it.confirmed_at) > PRECEDENT_LIFE);
        let Some(suspicion) = self.suspicion else { return Pace::Usual };
        self.precedent.iter_mut().for_each(|it| it.confirmed_at = now);

        let latest = meter.latest_cost(now).map_or(Duration::MAX, Cost::without_disk);
        let without_disk = suspicion.own_lowest_without_disk.min(latest);
        let lowest =
            suspicion.own_lowest.min(without_disk.saturating_add(meter.sustained_sync(now)));
        let is_stolen = own.is_some_and(|it| it.stolen * TELLING_PART >= it.total());
        let is_the_load = self.precedent.is_some_and(|it| {
            !is_stolen
                && self.bars.is_over(it.cost, costs[it.seat.index()])
                && !self.bars.is_over(lowest, Some(it.cost))
        });
        let is_slow = now.since(suspicion.since) >= self.slow_for
            && (self.bars.is_slow(lowest, without_disk, best(&suspicion.highest))
                || own.is_some_and(|it| self.bars.is_robbed(it, without_disk, suspicion.best)));
        if is_slow && !is_the_load { Pace::Slow } else { Pace::Suspect }
    }

    /// Whether its network or processor has lately been much slower than its colleagues'.
    pub(super) fn lags(&self, now: Moment) -> bool {
        now < self.lags_until
    }

    fn note_lag(&mut self, now: Moment, is_slow: bool) {
        self.lags_since = is_slow.then(|| self.lags_since.unwrap_or(now));
        if self.lags_since.is_some_and(|since| now.since(since) >= LAG_ONSET || self.lags(now)) {
            self.lags_until = now + LAG_RECOVERY;
        }
    }

    /// Extends a suspicion by this round, or else begins a new one, if the figures bear it out.
    fn suspect(&self, now: Moment, own: Cost, costs: Costs) -> Option<Suspicion> {
        let fresh = Suspicion {
            since: now,
            own_lowest: own.total(),
            own_lowest_without_disk: own.without_disk(),
            highest: costs,
            best: best(&costs),
        };
        let extended = self.suspicion.map(|it| Suspicion {
            since: it.since,
            own_lowest: it.own_lowest.min(fresh.own_lowest),
            own_lowest_without_disk: it.own_lowest_without_disk.min(fresh.own_lowest_without_disk),
            highest: Seat::ALL.map(|seat| it.highest[seat.index()].max(costs[seat.index()])),
            best: it.best.into_iter().chain(fresh.best).min(),
        });
        let holds = |it: &Suspicion| {
            self.bars.is_slow(it.own_lowest, it.own_lowest_without_disk, typical(&it.highest))
                || self.bars.is_robbed(own, it.own_lowest_without_disk, it.best)
        };
        extended.into_iter().chain([fresh]).find(holds)
    }
}

impl Bars {
    pub(super) fn new(settings: &LeadershipSettings) -> Self {
        let margin = Duration::from_millis(settings.slow_margin_ms.into());
        Self { factor: settings.slow_factor.get().into(), margin }
    }

    /// Half of the margin keeps a successor clear of being found slow.
    pub(super) fn is_fast(&self, cost: Duration, other: Option<Duration>) -> bool {
        other.is_some_and(|other| cost < self.above(other, self.margin / 2))
    }

    pub(super) fn is_far_above(&self, cost: Duration, other: Duration) -> bool {
        self.is_slow(cost, cost, Some(other))
    }

    /// Whether a member that loses time costs far more than the `best` of its colleagues. Their typical
    /// cost is no yardstick for that, since in three regions it is the distance to the third. Nor is
    /// their highest, since their round trips meet its stalls.
    fn is_robbed(&self, own: Cost, cost: Duration, best: Option<Duration>) -> bool {
        own.lost_time() * TELLING_PART >= own.total() && self.is_over(cost, best)
    }

    /// Where regions are far apart, the factor would hide a long delay. Disks are too uneven for that test.
    fn is_slow(&self, cost: Duration, without_disk: Duration, other: Option<Duration>) -> bool {
        let is_far = |other| without_disk.saturating_sub(other) > MAX_DETOUR + self.margin;
        self.is_over(cost, other) || other.is_some_and(is_far)
    }

    fn is_over(&self, cost: Duration, other: Option<Duration>) -> bool {
        other.is_some_and(|other| cost > self.above(other, self.margin))
    }

    fn above(&self, cost: Duration, margin: Duration) -> Duration {
        cost.saturating_mul(self.factor).saturating_add(margin)
    }
}

pub(super) fn cost_in(report: &Report) -> Duration {
    report.cost_us.map_or(Duration::MAX, |cost| Duration::from_micros(cost.into()))
}

fn best(costs: &Costs) -> Option<Duration> {
    costs.iter().flatten().min().copied()
}

/// The cost that more than half of the colleagues match or beat.
pub(super) fn typical(costs: &Costs) -> Option<Duration> {
    let mut costs: Vec<_> = costs.iter().flatten().copied().collect();
    costs.sort();
    costs.get(costs.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_lags_after_more_than_a_hiccup_and_until_it_has_long_been_fast() {
        let mut speedometer = Speedometer::new(&LeadershipSettings::default());
        let mut now = Moment::default();
        let rounds = [(true, 7), (false, 1), (true, 8), (false, 49), (false, 1)];
        let lags = rounds.map(|(is_slow, count)| {
            for _ in 0..count {
                now += Duration::from_millis(100);
                speedometer.note_lag(now, is_slow);
            }
            speedometer.lags(now)
        });
        assert_eq!(lags, [false, false, true, true, false]);
    }
}
