//! What the leader knows of one member as a prover.
//!
//! A member says how much of its time is stolen, and how its tasks are going. That could be a lie,
//! so only bad news is believed. Its record is what its tasks have taken beyond what it admitted to.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::Height;
use kedge_wire::Capacity;

use super::turn::{Attempt, Role};
use crate::{context::Context, prover::MAX_THREADS, settings::millis};

/// A cheaper task counts as costing this much, since most of its time goes on messages.
const MIN_COST: Duration = millis(50);
/// No task counts as having taken more than so many times its cost.
const MAX_SLOWNESS: f64 = 1000.0;
/// No member counts as losing more of its time than this.
const MAX_STOLEN_PERCENT: u8 = 90;
/// No member is expected to be slower by more than this than its latest task was.
const MAX_GRUDGE: f64 = 1.0;
/// Hosts steal in spells. So a member's worst slowness, up to this, fades only with this time constant.
const MAX_WORST: f64 = 2.0;
const WORST_MEMORY: Duration = millis(30_000);
/// Slowness that varies by no more than this is no risk.
const NO_RISK: f64 = 0.15;

pub(super) struct Record {
    /// The last block that it has endorsed in this term, and so has executed.
    pub(super) executed: Height,
    /// Present if its last pulse declined turns.
    pub(super) declines_until: Option<Moment>,
    pub(super) capacity: Capacity,
    /// How much time its tasks have lately taken for each second of CPU, apart from stolen time.
    pub(super) unexplained: f64,
    /// The highest slowness that it has lately admitted to, and when.
    worst: (f64, Moment),
    /// When it was last given a task, and when it last finished one.
    pub(super) dealt_at: Moment,
    pub(super) proved_at: Moment,
    /// Until when others take proofs to the verifiers, because one of its own never got verdicts.
    pub(super) stranded_until: Moment,
    /// Until when it is a last resort, because a proof of its own was rejected.
    pub(super) barred_until: Moment,
}

impl Record {
    pub(super) fn new(now: Moment, executed: Height) -> Self {
        Self {
            executed,
            declines_until: None,
            capacity: Capacity::default(),
            unexplained: 1.0,
            worst: (1.0, now),
            dealt_at: now,
            proved_at: now,
            stranded_until: Moment::default(),
            barred_until: Moment::default(),
        }
    }

    pub(super) fn declines(&self, now: Moment) -> bool {
        self.declines_until.is_some_and(|until| now < until)
    }

    pub(super) fn threads(&self) -> usize {
        if self.capacity.has_spare_core { MAX_THREADS } else { 1 }
    }

    /// How much time it is expected to take for each second of CPU.
    pub(super) fn slowness(&self) -> f64 {
        self.unexplained * self.admitted()
    }

    /// Takes what it last said that it could do.
    pub(super) fn review(&mut self, now: Moment, capacity: Capacity) {
        self.capacity = capacity;
        let slowness = self.admitted().min(MAX_WORST);
        if slowness >= self.worst(now) {
            self.worst = (slowness, now);
        }
    }

    /// How much slower than now theft has lately made it, and so may again in the middle of a task.
    pub(super) fn risk(&self, now: Moment) -> f64 {
        (self.worst(now) - self.admitted() - NO_RISK).max(0.0)
    }

    fn worst(&self, now: Moment) -> f64 {
        let (slowness, at) = self.worst;
        1.0 + (slowness - 1.0) * (-now.since(at).div_duration_f64(WORST_MEMORY)).exp()
    }

    /// Learns from an attempt that has just been said to be proved.
    pub(super) fn note_proof(&mut self, context: &Context, attempt: &Attempt) {
        self.proved_at = context.now;
        let Some(latest) = self.shown_by(context, attempt) else { return };
        self.unexplained = match attempt.role {
            Role::Trial => latest,
            Role::Awaited | Role::Dismissed => {
                self.unexplained.midpoint(latest).min(latest + MAX_GRUDGE)
            }
        };
    }

    /// Learns from an attempt that another has beaten, or whose segment never came. Silence says
    /// nothing of speed.
    pub(super) fn note_unfinished(&mut self, context: &Context, attempt: &Attempt) {
        let Some(so_far) = self.shown_by(context, attempt).filter(|_| !attempt.is_lost) else {
            return;
        };
        let forecast = attempt.forecast.map(|it| self.excuse(it).max(so_far));
        self.unexplained = match forecast {
            // A far member loses its trial however fast it is.
            Some(forecast) if attempt.role == Role::Trial => forecast,
            _ => self.unexplained.max(forecast.unwrap_or(so_far)),
        };
    }

    /// Word that waited for the leader itself shows nothing.
    fn shown_by(&self, context: &Context, attempt: &Attempt) -> Option<f64> {
        let is_timed = !attempt.is_inherited && !context.machine.is_waking(context.now);
        let took = context.now.since(attempt.began_at.filter(|_| is_timed)?);
        Some(self.excuse(slowness(attempt.part.cost, took)))
    }

    /// Stolen time comes in bursts, so one task may meet twice as much as is usual.
    fn excuse(&self, slowness: f64) -> f64 {
        (slowness / self.admitted().powi(2)).max(1.0)
    }

    fn admitted(&self) -> f64 {
        100.0 / (100.0 - f64::from(self.capacity.stolen_percent.min(MAX_STOLEN_PERCENT)))
    }
}

/// The time for each second of CPU, if a task of this `cost` `took` so long.
pub(super) fn slowness(cost: Duration, took: Duration) -> f64 {
    (1.0 + took.saturating_sub(cost).div_duration_f64(cost.max(MIN_COST))).min(MAX_SLOWNESS)
}
