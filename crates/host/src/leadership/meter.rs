//! Measuring what this member would cost its committee as the leader.
//!
//! Every member measures the same four things, whether it leads or not, so that they compare:
//!
//! - **The round trip to a majority.** Probes share the consensus links and the main loop with the
//!   log, so a starved processor shows as well as a slow network.
//! - **The time that it loses.** A process that is stopped and run in turns has its replies before it is
//!   stopped again, so timers that fire late count too. Those miss short stalls, which the kernel
//!   counts if a hypervisor is their cause.
//! - **The time that its log takes to sync.**
//! - **The share of its packets that are lost.** On a busy connection TCP repairs a loss within a
//!   round trip, so probes hardly notice what costs a quiet client's connection a timeout.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{MAJORITY, SEATS, Seat};

use crate::{Segments, Vitals};

/// Times are averaged over this long. A mean sees the tail, which a median would not.
const WINDOW: Duration = Duration::from_millis(500);
/// Losses are rare events, and are counted over longer.
const LOSS_WINDOW: Duration = Duration::from_secs(1);
/// A disk is slow beyond doubt after this many slow syncs in a row, or one that takes this long.
const SLOW_SYNCS: usize = 4;
const STALL: Duration = Duration::from_secs(1);
/// So is one with this many slow syncs in this time, between which a rate limiter lets fast ones by.
const STUTTERS: usize = 10;
const STUTTER_WINDOW: Duration = Duration::from_millis(1500);
/// What losing every packet would count as, in proportion. So 5% counts as 100 ms, which is about
/// what it adds to the slowest acknowledgements.
const LOSS_COST: Duration = Duration::from_secs(2);
/// A link that costs so much, beside two that lose far less, does not owe that to chance.
const HEAVY_LOSS: Duration = Duration::from_millis(150);
/// A timer that is no later than this is on time.
const TIMER_SLACK: Duration = Duration::from_millis(5);
/// A host that steals time in bursts leaves long calm stretches between them, so its stalls are
/// counted over this long. A credit meets its leaders' stalls at so many steps.
const THEFT_WINDOW: Duration = Duration::from_secs(3);
const THEFT_WEIGHT: u32 = 5;
/// What a hypervisor that took all of its time would count as. Work queues up, so that goes
/// by the square of the share: a tenth counts as 4 ms, and half as 100.
const STOLEN_COST: Duration = Duration::from_millis(400);
/// A link is lost once this many probes in a row have gone unanswered, for at least this long.
const LOST_AFTER: (u32, Duration) = (4, Duration::from_millis(700));
/// The most samples in a window. Older ones are dropped.
const MAX_SAMPLES: usize = 64;

/// A log that has stood still for this long, on the disk or in the committee, raises an alarm.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(5);

/// Times the syncs of the log.
pub(crate) trait SyncTimer {
    /// How long syncs have taken since the last call.
    fn take_sync_time(&mut self, now: Moment) -> Duration;
    /// Syncs for the sake of timing it, if no sync has been timed lately or the answer is urgent.
    fn probe(&mut self, now: Moment, is_urgent: bool);
}

/// What a member would add to an acknowledgement, as the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Cost {
    pub(super) round_trip: Duration,
    /// For late timers, which its own work can cause too.
    pub(super) stalls: Duration,
    /// For the time that a hypervisor has taken.
    pub(super) stolen: Duration,
    pub(super) sync: Duration,
    pub(super) loss: Duration,
}

impl Cost {
    pub(super) fn total(self) -> Duration {
        self.without_disk().saturating_add(self.sync)
    }

    pub(super) fn without_disk(self) -> Duration {
        self.round_trip.saturating_add(self.lost_time()).saturating_add(self.loss)
    }

    pub(super) fn lost_time(self) -> Duration {
        self.stalls.saturating_add(self.stolen)
    }

    /// What is left if the round trips and stalls are put down to a queue in the main loop. A sync is
    /// timed by that loop too, which is late both to start it and to see it end.
    pub(super) fn without_queueing(self) -> Self {
        let sync = self.sync.saturating_sub(2 * (self.round_trip + self.stalls));
        Self { round_trip: Duration::ZERO, stalls: Duration::ZERO, sync, ..self }
    }
}

/// A member's recent measurements.
#[derive(Default)]
pub(super) struct Meter {
    links: [Link; SEATS],
    /// How long syncs were taking at each round.
    disk_waits: Window<Duration>,
    /// How late its timers have been.
    stalls: Window<Duration>,
    last_syncs: [Duration; SLOW_SYNCS],
    /// The recent ones, slowest first.
    slowest_syncs: Vec<(Moment, Duration)>,
    vitals: Window<Vitals>,
}

#[derive(Default)]
struct Link {
    round_trips: Window<Duration>,
    /// When the first probe was sent that no reply of any kind has followed.
    unanswered_since: Option<Moment>,
    /// The number of probes since then.
    unanswered: u32,
    is_up: bool,
}

/// Recent samples. The newest is kept however old it is.
#[derive(Default)]
struct Window<T>(VecDeque<(Moment, T)>);

impl Meter {
    pub(super) fn note_probe(&mut self, now: Moment, seat: Seat) {
        let link = &mut self.links[seat.index()];
        let silence = now.since(*link.unanswered_since.get_or_insert(now));
        link.is_up &= link.unanswered < LOST_AFTER.0 || silence < LOST_AFTER.1;
        link.unanswered = link.unanswered.saturating_add(1);
    }

    /// Whether `seat` answers probes, which shows that the link works both ways.
    pub(super) fn is_linked(&self, seat: Seat) -> bool {
        self.links[seat.index()].is_up
    }

    /// The shortest recent round trip to `seat`, which leaves out queues and lost packets.
    pub(super) fn distance(&self, seat: Seat) -> Duration {
        self.links[seat.index()].round_trips.0.iter().map(|it| it.1).min().unwrap_or_default()
    }

    /// Whether a link that still counts as working has left its last probe unanswered.
    pub(super) fn doubts_a_link(&self) -> bool {
        self.links.iter().any(|link| link.is_up && link.unanswered > 0)
    }

    pub(super) fn note_reply(&mut self, now: Moment, seat: Seat, sent_at: Moment) {
        // A reply from the future was meant for an earlier process, which had another clock.
        if sent_at <= now {
            let link = &mut self.links[seat.index()];
            link.round_trips.push(now, now.since(sent_at), WINDOW);
            (link.unanswered_since, link.unanswered, link.is_up) = (None, 0, true);
        }
    }

    pub(super) fn note_stall(&mut self, now: Moment, length: Duration) {
        if length > TIMER_SLACK {
            self.stalls.push(now, length.min(WINDOW), THEFT_WINDOW);
        }
    }

    /// They may have come from the work of leading, which has ended.
    pub(super) fn forget_stalls(&mut self) {
        self.stalls.0.clear();
    }

    pub(super) fn note_disk_wait(&mut self, now: Moment, time: Duration) {
        self.disk_waits.push(now, time, WINDOW);
    }

    pub(super) fn note_sync(&mut self, now: Moment, took: Duration) {
        self.last_syncs.rotate_right(1);
        self.last_syncs[0] = took;
        self.slowest_syncs.retain(|(at, _)| now.since(*at) <= STUTTER_WINDOW);
        let place = self.slowest_syncs.partition_point(|(_, other)| *other > took);
        self.slowest_syncs.insert(place, (now, took));
        self.slowest_syncs.truncate(MAX_SAMPLES);
    }

    /// How slow the disk is beyond doubt. A few slow syncs among fast ones are only hiccups.
    pub(super) fn sustained_sync(&self, now: Moment) -> Duration {
        let stall = self.disk_waits.0.back().map(|(_, wait)| *wait).filter(|wait| *wait >= STALL);
        let mut recent =
            self.slowest_syncs.iter().filter(|(at, _)| now.since(*at) <= STUTTER_WINDOW);
        let stutter = recent.nth(STUTTERS - 1).map(|(_, took)| *took);
        stall.max(stutter).max(self.last_syncs.into_iter().min()).unwrap_or_default()
    }

    pub(super) fn note_vitals(&mut self, now: Moment, vitals: Vitals) {
        self.vitals.push(now, vitals, LOSS_WINDOW);
    }

    /// Whether the node's own work has lately used up its processors.
    pub(super) fn is_saturated(&self) -> bool {
        self.vitals.0.iter().any(|(_, vitals)| vitals.is_saturated)
    }

    /// There is none until a majority has answered a probe.
    pub(super) fn cost(&self, now: Moment) -> Option<Cost> {
        self.cost_by(now, Window::mean)
    }

    /// The cost with only the newest round trips, since their mean outlasts a delay that has ended.
    pub(super) fn latest_cost(&self, now: Moment) -> Option<Cost> {
        self.cost_by(now, |window| window.0.back().map(|&(_, sample)| sample))
    }

    fn cost_by(
        &self,
        now: Moment,
        read: fn(&Window<Duration>) -> Option<Duration>,
    ) -> Option<Cost> {
        let round_trip = |link: &Link| {
            let waited = link.unanswered_since.map(|since| now.since(since));
            Some(read(&link.round_trips)?.max(waited.unwrap_or_default()))
        };
        let mut round_trips: Vec<_> = self.links.iter().filter_map(round_trip).collect();
        round_trips.sort();
        // The member itself is one of the majority.
        let round_trip = self.stall_cost(now).max(*round_trips.get(MAJORITY - 2)?);
        Some(Cost {
            round_trip,
            stalls: self.theft_cost(now),
            stolen: STOLEN_COST.mul_f64(self.stolen_share().unwrap_or_default().powi(2)),
            sync: self.disk_waits.mean()?,
            loss: self.loss().unwrap_or_default(),
        })
    }

    /// A message meets a stall in proportion to its length, and waits for half of it. An
    /// acknowledgement takes two messages.
    fn stall_cost(&self, now: Moment) -> Duration {
        let recent = self.stalls.0.iter().filter(|(at, _)| now.since(*at) <= WINDOW);
        recent.map(|(_, length)| length.mul_f64(length.div_duration_f64(WINDOW))).sum()
    }

    /// The same for stalls that keep coming. The two longest are left out, as hiccups.
    fn theft_cost(&self, now: Moment) -> Duration {
        let recent = self.stalls.0.iter().filter(|(at, _)| now.since(*at) <= THEFT_WINDOW);
        let mut lengths = Vec::from_iter(recent.map(|(_, length)| *length));
        lengths.sort();
        let cost = |length: &Duration| length.mul_f64(length.div_duration_f64(THEFT_WINDOW));
        lengths.iter().rev().skip(2).map(cost).sum::<Duration>() * THEFT_WEIGHT
    }

    /// The window is shorter than a leader must be slow for, so one stall moves nothing.
    fn stolen_share(&self) -> Option<f64> {
        let ((then, first), (now, last)) = (self.vitals.0.front()?, self.vitals.0.back()?);
        let stolen = last.stolen.checked_sub(first.stolen)?;
        Some(stolen.div_duration_f64(now.since(*then).max(LOSS_WINDOW / 2)).min(1.0))
    }

    /// The worst link is left out, so that one colleague's trouble is not taken for this
    /// member's. Losses are too few to go by the best links alone, as round trips do.
    fn loss(&self) -> Option<Duration> {
        let (first, last) = (&self.vitals.0.front()?.1, &self.vitals.0.back()?.1);
        let cost = |(first, last): (&Segments, &Segments)| {
            let lost = last.lost.saturating_sub(first.lost);
            LOSS_COST.saturating_mul(lost).checked_div(last.sent.checked_sub(first.sent)?)
        };
        let mut costs: Vec<_> = first.links.iter().zip(&last.links).filter_map(cost).collect();
        costs.sort();
        costs.pop();
        // The trouble may be that of a region with two seats.
        if let [_, second, third] = costs[..]
            && third >= HEAVY_LOSS.max(4 * second)
        {
            costs.pop();
        }
        costs.iter().sum::<Duration>().checked_div(costs.len() as u32)
    }
}

impl<T> Window<T> {
    fn push(&mut self, now: Moment, sample: T, length: Duration) {
        self.0.retain(|(at, _)| now.since(*at) <= length);
        if self.0.len() == MAX_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back((now, sample));
    }
}

impl Window<Duration> {
    fn mean(&self) -> Option<Duration> {
        self.0.iter().map(|(_, sample)| *sample).sum::<Duration>().checked_div(self.0.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cost of losing so many of a hundred segments on the link to each colleague.
    fn loss_ms(lost: [u32; SEATS - 1]) -> u128 {
        let (mut meter, mut vitals) = (Meter::default(), Vitals::default());
        meter.note_vitals(Moment::default(), vitals);
        vitals.links[1..].copy_from_slice(&lost.map(|lost| Segments { sent: 100, lost }));
        meter.note_vitals(Moment::default(), vitals);
        meter.loss().unwrap().as_millis()
    }

    #[test]
    fn a_regions_lost_packets_count_against_its_own_members_and_no_others() {
        let (inside, outside, lone) = ([0, 20, 20, 20], [20, 20, 0, 0], [5, 3, 7, 9]);
        assert_eq!([inside, outside, lone].map(loss_ms), [266, 0, 100]);
    }
}
