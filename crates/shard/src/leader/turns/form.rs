//! How promptly each member has been proving, so that turns can go to the quickest.
//!
//! Three provers keep up with the blocks, and a committee has five. Machines that share their
//! processors can take twice as long as their colleagues, for minutes on end, and every payment in
//! such a prover's block waits for it, and so does every later block. So the slow ones sit out.
//! So does one that proves in time, and then has trouble reaching the verifiers.
//!
//! A prover's own forecast shows within a tenth of a second that it has turned slow. Only bad news
//! is taken from it, since it could be a lie.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Height, SEATS, Seat};
use kedge_wire::{Forecast, ProofTask};

use crate::settings::millis;

/// Members whose lateness differs by less than this part of a proof's cost simply take turns.
const GRAIN: u32 = 20;
/// The leader has payments to acknowledge, so it counts as later than it is, by so many grains.
const LEADER_HANDICAP: u32 = 4;
/// A hearing counts as late by what it takes beyond so many of the quickest colleague's, up to a
/// limit. What all of them wait for is the verifiers' doing.
const UNEVENNESS: u32 = 3;
const MAX_DETOUR: Duration = millis(1000);
/// Among members of one rank, each waits for its next turn so many times as long as it is late.
const TURN_WAIT: u32 = 100;
/// No more of its last hearing counts there, or one bad hearing would keep it waiting for long.
const MAX_HEARING: Duration = millis(50);
/// A cheaper task counts as costing this much, since most of its time goes on messages.
const MIN_COST: Duration = millis(50);
/// No task counts as having overrun its cost by more than so many times.
const MAX_OVERRUN: f64 = 1000.0;
/// No member is expected to overrun by more than this beyond what its latest task did.
const MAX_GRUDGE: f64 = 1.0;
/// How long a member sits out before it is given another's block as well, to show if it has mended.
const AUDITION_AFTER: Duration = millis(10_000);

pub(super) struct Form {
    /// By how much its tasks have lately overrun their cost, as a part of that cost.
    overrun: [f64; SEATS],
    /// What each has said of a task that it has not been seen to finish, and what that task costs.
    forecasts: [Option<(Forecast, Duration)>; SEATS],
    /// When each last showed its speed, in either way.
    shown_at: [Moment; SEATS],
    /// How long its last proof waited for verdicts, and by how much such waits have lately been late.
    hearings: [Option<Duration>; SEATS],
    detours: [Duration; SEATS],
    tried_at: [Moment; SEATS],
    /// The block that each is on trial with, and what its task costs.
    auditions: [Option<(Height, Duration)>; SEATS],
}

impl Form {
    pub(super) fn new(now: Moment) -> Self {
        let (overrun, forecasts, shown_at, hearings, detours) = Default::default();
        Self {
            overrun,
            forecasts,
            shown_at,
            hearings,
            detours,
            tried_at: [now; SEATS],
            auditions: [None; SEATS],
        }
    }

    /// The lower, the better.
    pub(super) fn rank(&self, seat: Seat, leader: Option<Seat>, cost: Duration) -> u32 {
        let grain = (cost / GRAIN).max(millis(50));
        let handicap = if Some(seat) == leader { LEADER_HANDICAP } else { 0 };
        (self.delay(seat, cost).div_duration_f32(grain) as u32).saturating_add(handicap)
    }

    /// Orders members of one rank. Equals take turns, and one that is a little later takes fewer, so
    /// it hardly matters on which side of a grain's edge that one falls.
    pub(super) fn next_turn(&self, seat: Seat, cost: Duration) -> Moment {
        let hearing = self.hearings[seat.index()].unwrap_or_default().min(MAX_HEARING);
        self.tried_at[seat.index()] + (self.delay(seat, cost) + hearing) * TURN_WAIT
    }

    /// How much time it has lately taken for each second of CPU.
    pub(super) fn slowness(&self, seat: Seat) -> f64 {
        1.0 + self.expected_overrun(seat)
    }

    /// The slowness of the quickest member that has shown its speed since `then`.
    pub(super) fn best_since(&self, then: Moment) -> Option<f64> {
        let shown = Seat::ALL.into_iter().filter(|it| self.shown_at[it.index()] > then);
        shown.map(|seat| self.slowness(seat)).reduce(f64::min)
    }

    /// The slowness of each colleague of `seat` that has shown its speed since `then`.
    pub(super) fn shown_beside(&self, seat: Seat, then: Moment) -> impl Iterator<Item = f64> {
        let shown = seat.others().filter(move |it| self.shown_at[it.index()] > then);
        shown.map(|seat| self.slowness(seat))
    }

    pub(super) fn note_turn(&mut self, now: Moment, seat: Seat) {
        self.tried_at[seat.index()] = now;
    }

    /// A task that has been taken from its prover has no `cost` any more, but may still be burning.
    pub(super) fn note_forecast(
        &mut self,
        now: Moment,
        seat: Seat,
        forecast: Forecast,
        cost: Option<Duration>,
    ) {
        let known = &mut self.forecasts[seat.index()];
        let earlier =
            known.filter(|(it, _)| (it.height, it.span) == (forecast.height, forecast.span));
        if let Some(cost) = cost.or(earlier.map(|(_, cost)| cost)) {
            (*known, self.shown_at[seat.index()]) = (Some((forecast, cost)), now);
        }
    }

    pub(super) fn note_proof(&mut self, now: Moment, seat: Seat, cost: Duration, took: Duration) {
        (self.forecasts[seat.index()], self.shown_at[seat.index()]) = (None, now);
        let (latest, known) = (overrun(cost, took), &mut self.overrun[seat.index()]);
        *known = known.midpoint(latest).min(latest + MAX_GRUDGE);
    }

    /// It has taken this long already, and its task was taken from it.
    pub(super) fn note_straggler(&mut self, seat: Seat, cost: Duration, took: Duration) {
        self.overrun[seat.index()] = self.overrun[seat.index()].max(overrun(cost, took));
    }

    pub(super) fn note_hearing(&mut self, seat: Seat, took: Duration) {
        self.hearings[seat.index()] = Some(took);
        let quickest = seat.others().filter_map(|it| self.hearings[it.index()]).min();
        let late = took.saturating_sub(UNEVENNESS * quickest.unwrap_or(took)).min(MAX_DETOUR);
        self.detours[seat.index()] = (self.detours[seat.index()] + late) / 2;
    }

    /// Its proof had no verdicts, and the block was taken from it.
    pub(super) fn note_stranded(&mut self, seat: Seat) {
        self.detours[seat.index()] = MAX_DETOUR;
    }

    /// It had its verdicts before the member whose turn it was.
    pub(super) fn note_overtaking(&mut self, seat: Seat) {
        self.detours[seat.index()] = Duration::ZERO;
    }

    /// Whether `seat` has sat out long enough to be tried on a task of this cost.
    pub(super) fn needs_audition(&self, now: Moment, seat: Seat, cost: Duration) -> bool {
        now.since(self.tried_at[seat.index()]) >= AUDITION_AFTER.max(10 * cost)
            && self.delay(seat, cost) > cost / GRAIN
    }

    pub(super) fn start_audition(
        &mut self,
        now: Moment,
        seat: Seat,
        height: Height,
        cost: Duration,
    ) {
        self.note_turn(now, seat);
        self.auditions[seat.index()] = Some((height, cost));
    }

    /// Whether `seat` is busy with an audition on one of the blocks that are still unproved.
    pub(super) fn is_auditioning(&self, seat: Seat, is_unproved: impl Fn(Height) -> bool) -> bool {
        self.auditions[seat.index()].is_some_and(|(height, _)| is_unproved(height))
    }

    /// A member that is still slow is overtaken and called off, so only good news ever comes.
    pub(super) fn note_audition(&mut self, now: Moment, seat: Seat, proved: &[ProofTask]) {
        let is_over =
            |&mut (height, _): &mut (Height, Duration)| proved.iter().any(|it| it.height == height);
        if let Some((_, cost)) = self.auditions[seat.index()].take_if(is_over) {
            self.forecasts[seat.index()] = None;
            self.overrun[seat.index()] = overrun(cost, now.since(self.tried_at[seat.index()]));
        }
    }

    fn expected_overrun(&self, seat: Seat) -> f64 {
        let forecast =
            self.forecasts[seat.index()].map(|(it, cost)| overrun(cost, millis(it.takes_ms)));
        self.overrun[seat.index()].max(forecast.unwrap_or_default())
    }

    /// How late it would be with a task of this cost.
    fn delay(&self, seat: Seat, cost: Duration) -> Duration {
        cost.max(MIN_COST).mul_f64(self.expected_overrun(seat)) + self.detours[seat.index()]
    }
}

fn overrun(cost: Duration, took: Duration) -> f64 {
    took.saturating_sub(cost).div_duration_f64(cost.max(MIN_COST)).min(MAX_OVERRUN)
}
