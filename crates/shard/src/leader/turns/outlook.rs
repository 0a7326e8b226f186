//! When each task should end, and when each prover thread could end another.

use std::time::Duration;

use kedge_ledger::{MAJORITY, Seat};

use super::{
    Turns,
    cut::Thread,
    record::{self, Record},
    turn::Attempt,
};
use crate::{MAX_PROVER_LAG, context::Context, distances::in_grains, pulses, settings::millis};

/// A leader has clients to serve, and a member's two threads stall together. So either is chosen
/// only if it gains this much.
const RELUCTANCE: Duration = millis(25);
/// The same for a member that has just been twice as slow as it is now. That is what a segment would lose.
const RISK_DELAY: Duration = millis(400);
/// What counts as added to the way to a member that loses packets, or has slow links.
const LAG_DELAY: Duration = millis(100);
/// The same for one that has not executed the last block but one, or whose proof was rejected.
pub(super) const LAST_RESORT: Duration = millis(1000);
/// Equal followers take turns: one that has had a task within this time counts as later than it is,
/// by so small a part of what is left of that time.
const REST: (Duration, u32) = (millis(2000), 100);
/// A task that is slower than its prover's usual ones by no more than this part shows nothing new.
const USUAL_SPREAD: f64 = 0.1;
/// Word is overdue this long after it could have come.
const GRACE: Duration = millis(20);

impl Turns {
    /// The members that may be dealt a task. A leader that wants none proves if few others can.
    pub(super) fn provers(&self, context: &Context) -> Vec<Seat> {
        let own = &self.records[context.seat.index()];
        let is_fit = |seat: &Seat| {
            let record = &self.records[seat.index()];
            self.followers.contains(seat)
                && record.executed.plus(MAX_PROVER_LAG) >= own.executed
                && !record.declines(context.now)
        };
        let mut provers = Vec::from_iter(context.seat.others().filter(is_fit));
        if provers.len() < MAJORITY || !(context.stopping || own.declines(context.now)) {
            provers.push(context.seat);
        }
        provers
    }

    /// Every thread of those members.
    pub(super) fn threads(&self, context: &Context) -> Vec<Thread> {
        let mut threads = Vec::new();
        for seat in self.provers(context) {
            let record = &self.records[seat.index()];
            let delay = in_grains(context.distances.to(seat)) + self.penalty(context, record);
            let rested = if seat == context.seat {
                Duration::ZERO
            } else {
                context.now.since(record.dealt_at)
            };
            let (slowness, busy_for) = (self.slowness(context, seat), self.busy_for(context, seat));
            for (index, &busy) in busy_for.iter().enumerate() {
                let is_second = index > 0 || busy_for.get(1).is_some_and(|it| !it.is_zero());
                let reasons = usize::from(seat == context.seat) + usize::from(is_second);
                let reluctance = REST.0.saturating_sub(rested) / REST.1
                    + RELUCTANCE * reasons as u32
                    + RISK_DELAY.mul_f64(record.risk(context.now));
                threads.push(Thread { seat, busy_for: busy, delay, slowness, reluctance });
            }
        }
        threads
    }

    /// How much time `seat` would take for each second of CPU, going by its present tasks too.
    pub(super) fn slowness(&self, context: &Context, seat: Seat) -> f64 {
        let shown = |attempt: &Attempt| {
            let took = context.now.since(attempt.began_at.unwrap_or(context.now));
            let is_timed = !context.machine.is_waking(context.now);
            let so_far = if is_timed { record::slowness(attempt.part.cost, took) } else { 1.0 };
            attempt.forecast.unwrap_or(1.0).max(so_far)
        };
        let running = self.attempts().filter(|it| it.prover == seat && it.is_running());
        running.map(shown).fold(self.records[seat.index()].slowness(), f64::max)
    }

    /// How long an unfinished attempt should still take.
    ///
    /// One that is overdue should take as long again. Silence counts as no progress, and as a sign
    /// that twice as much will follow.
    pub(super) fn time_left(&self, context: &Context, attempt: &Attempt) -> Duration {
        let (now, seat, cost) = (context.now, attempt.prover, attempt.part.cost);
        let Some(began_at) = attempt.began_at else {
            let ahead = self.attempts().filter(|it| it.prover == seat && it.is_running());
            let wait = ahead.map(|it| self.time_left(context, it)).min().unwrap_or_default();
            return wait + cost.mul_f64(self.slowness(context, seat));
        };
        let usual_silence = if attempt.is_confirmed { pulses::INTERVAL + GRACE } else { GRACE };
        let silence = attempt.silence(context).saturating_sub(usual_silence);
        let worked = now.since(began_at).saturating_sub(silence);
        let usual = self.records[seat.index()].slowness();
        let pace = attempt.forecast.unwrap_or(usual);
        let left = match cost.checked_sub(worked.div_f64(pace)) {
            Some(unburnt) => unburnt.mul_f64(pace_ahead(pace, usual)),
            None => worked.saturating_sub(cost.mul_f64(pace)),
        };
        // A forecast could always promise an end just ahead.
        began_at.since(now) + left.max(worked.saturating_sub(2 * cost)) + 2 * silence
    }

    /// How long each thread of `seat` has yet to work, shortest first.
    fn busy_for(&self, context: &Context, seat: Seat) -> Vec<Duration> {
        let own = || self.attempts().filter(|it| it.prover == seat);
        let running = own().filter(|it| it.is_running()).map(|it| self.time_left(context, it));
        let mut threads = Vec::from_iter(running.map(|left| left.max(millis(1))));
        threads.sort_by(|one, other| other.cmp(one));
        threads.resize(self.records[seat.index()].threads(), Duration::ZERO);
        threads.reverse();
        for queued in own().filter(|it| it.is_queued()) {
            threads[0] += queued.part.cost.mul_f64(self.slowness(context, seat));
            threads.sort();
        }
        threads
    }

    pub(super) fn penalty(&self, context: &Context, record: &Record) -> Duration {
        let is_behind = record.executed.next() < self.records[context.seat.index()].executed;
        if is_behind || context.now < record.barred_until {
            LAST_RESORT
        } else if record.capacity.lags {
            LAG_DELAY
        } else {
            Duration::ZERO
        }
    }
}

/// The slowness to expect for the rest of a task, from its `pace` so far and its prover's `usual` one.
/// A pace is a mean since the task began, so one that has turned bad shows only a part of that.
fn pace_ahead(pace: f64, usual: f64) -> f64 {
    pace.max(usual) * (pace / usual - USUAL_SPREAD).max(1.0).powi(2)
}
