//! The two copies that are made though nothing is late. Both use only idle threads.

use std::time::Duration;

use kedge_ledger::{Height, MAJORITY};
use kedge_service::Counter;

use super::{SLOW_PERCENT, Turns, cut::Thread, turn::Role};
use crate::{Chain, context::Context, settings::millis};

/// How long a member goes without a task before it gets a trial.
const TRIAL_AFTER: Duration = millis(10_000);
/// It gets one only if its record is this many times worse than those of the block's provers.
const MIN_DEFICIT: f64 = 1.05;
/// A backup begins within this time of its block's seal.
const BACKUP_WINDOW: Duration = millis(300);
/// Backups may stretch the time between two seals to this many hundredths of an interval.
const MAX_STRETCH_PERCENT: u32 = 130;

impl Turns {
    /// A member that was slow without saying why can show only by a proof that it has mended. No
    /// block should wait for that, so it gets a copy.
    pub(super) fn add_trial(&mut self, context: &mut Context, height: Height) {
        let (now, turn) = (context.now, &self.unproved[&height]);
        let Some(&part) = turn.parts.last() else { return };
        let records = turn.awaited().map(|it| self.records[it.prover.index()].unexplained);
        let bar = records.fold(1.0, f64::max) * MIN_DEFICIT;
        let is_due = |thread: &Thread| {
            let record = &self.records[thread.seat.index()];
            let is_stranded = !turn.is_cut() && now < record.stranded_until;
            thread.busy_for.is_zero()
                && now.since(record.dealt_at) >= TRIAL_AFTER.max(10 * part.cost)
                && now >= record.barred_until
                && (record.unexplained > bar || is_stranded)
        };
        if let Some(thread) = self.threads(context).into_iter().find(is_due) {
            context.counters.count(Counter::ProversAuditioned);
            self.give(context, height, part, thread.seat, Role::Trial);
        }
    }

    /// A whole proof that is lost takes too long to make again. So for a while after a prover has
    /// fallen silent, a follower makes a backup of each, unless the next block would have to wait.
    pub(super) fn add_backup(&mut self, context: &mut Context, chain: &Chain) {
        let (now, settings) = (context.now, &context.settings);
        let is_wanted = now < self.backups_until && settings.proof.segments == 1;
        let Some(turn) = self.unproved.values().last().filter(|_| is_wanted) else { return };
        let [first] = turn.attempts[..] else { return };
        // Followers that check heavy blocks have no time for backups, and are easily taken for silent.
        let is_light =
            chain.unanchored().last().is_some_and(|it| it.load() < settings.limits.starved_orders);
        if !is_light || first.is_proved || now.since(turn.sealed_at) >= BACKUP_WINDOW {
            return;
        }
        let mut threads = self.threads(context);
        threads.retain(|it| it.slowness * 100.0 < SLOW_PERCENT.into());
        if self.provers(context).len() <= MAJORITY {
            return;
        }
        let is_idle = |it: &&Thread| {
            it.busy_for.is_zero() && ![first.prover, context.seat].contains(&it.seat)
        };
        let Some(idle) = threads.iter().filter(is_idle).min_by_key(|it| it.rank(turn.cost)) else {
            return;
        };
        let next_seal =
            turn.sealed_at + millis(settings.block.interval_ms) * MAX_STRETCH_PERCENT / 100;
        if threads.iter().any(|it| it.seat != idle.seat && now + it.busy_for <= next_seal) {
            context.counters.count(Counter::ProofsHedged);
            self.give(context, turn.height, first.part, idle.seat, Role::Awaited);
        }
    }
}
