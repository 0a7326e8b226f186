//! The one place that transfers the lead, and the only timers between the [policy](super::policy) and that.

use std::time::Duration;

use kedge_committee::{Committee, Moment};
use kedge_service::Counter;
use kedge_wire::CommitteeId;

use super::{
    policy::{Move, Reason},
    reach::SURVEY_TIME,
};
use crate::{Settings, effect::Outlet};

/// Members learn of the same fault at different times. This is more than the widest such gap for
/// a link, and the time that a report takes.
const LINK_HOLD: Duration = Duration::from_millis(1300);
/// Links that lose packets take each follower out of step for a moment, and seldom for this long.
const MAKESHIFT_HOLD: Duration = Duration::from_millis(1500);
/// The time that a follower is given to tell its leader what it found on its disk.
const REPORT_TIME: Duration = Duration::from_millis(300);
/// A lost link between two leaders costs little, and the one that has lost more should move first.
const NODES_HOLD: Duration = Duration::from_secs(15);
/// When a region returns, the main shard's lead goes home first, and the shards' follow this far
/// apart, in this many turns. Each new leader has to meet every other.
const HOMEWARD_GAP: Duration = Duration::from_millis(250);
const HOMEWARD_TURNS: u32 = 64;
/// How long a leader waits for its last orders to be acknowledged before it transfers regardless.
/// With only two followers they wait for its own disk, which may have stalled for good.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// A transfer that fails has held up the log, so the next one waits this long.
const RETRY: Duration = Duration::from_secs(3);
/// The same for a slow leader, which holds it up anyway. Its links may lose several transfers in a row.
const SLOW_RETRY: Duration = Duration::from_secs(1);

/// How long the policy must have wanted a move before it is made.
#[derive(Clone, Copy)]
pub(super) struct Holds {
    disk: Duration,
    priority: Duration,
    heartbeat: Duration,
}

impl Holds {
    pub(super) fn new(id: CommitteeId, settings: &Settings) -> Self {
        let turn = id.map_or(0, |shard| (shard.get() as u32 % HOMEWARD_TURNS).saturating_add(1));
        Self {
            // Members write the same data, so their disks tend to fill together.
            disk: LINK_HOLD
                .max(Duration::from_millis(settings.disk.upkeep_ms.into()) + REPORT_TIME),
            priority: Duration::from_millis(settings.leadership.return_after_ms.into())
                + HOMEWARD_GAP * turn,
            heartbeat: settings.committee.heartbeat(),
        }
    }

    fn before(&self, reason: Reason) -> Duration {
        match reason {
            // A leader reports that it is slow only once that has lasted.
            Reason::Unfit | Reason::Drain | Reason::Named | Reason::Speed => Duration::ZERO,
            Reason::Makeshift => MAKESHIFT_HOLD,
            Reason::Majority => LINK_HOLD,
            Reason::MainShard | Reason::Committees => LINK_HOLD + SURVEY_TIME,
            Reason::Disk => self.disk,
            Reason::Priority => self.priority,
            Reason::Nodes => NODES_HOLD,
        }
    }

    /// An unfit leader serves nobody, so it opens its log only long enough for a barrier to get in.
    fn after_failure(&self, reason: Reason) -> Duration {
        match reason {
            Reason::Unfit => self.heartbeat,
            Reason::Speed => SLOW_RETRY,
            _ => RETRY,
        }
    }
}

/// A leader's progress towards a transfer. None of it outlives the term.
#[derive(Default)]
pub(super) struct Handover {
    wanted: Option<Move>,
    /// Since when a move has been wanted for each reason, or for a weightier one.
    wanted_since: [Option<Moment>; Reason::COUNT],
    stage: Stage,
    last_begun: Option<Reason>,
    failed_at: Option<Moment>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Leading,
    /// The role has been finishing what it proposed since then.
    Draining(Moment),
    Transferring,
}

impl Handover {
    /// Takes the policy's latest word.
    pub(super) fn want(&mut self, now: Moment, wanted: Option<Move>) {
        self.wanted = wanted;
        for (index, since) in self.wanted_since.iter_mut().enumerate() {
            let is_wanted = wanted.is_some_and(|it| it.reason as usize <= index);
            *since = is_wanted.then(|| since.unwrap_or(now));
        }
    }

    pub(super) fn reason(&self) -> Option<Reason> {
        self.wanted.map(|it| it.reason)
    }

    /// Whether the leader has been shown to miss a committee that its heir hears. The heir may yet miss
    /// more of the rest, so the whole ledger is surveyed before the lead moves.
    pub(super) fn needs_wide_survey(&self, now: Moment) -> bool {
        let reason =
            self.reason().filter(|it| matches!(it, Reason::MainShard | Reason::Committees));
        reason
            .and_then(|it| self.wanted_since[it as usize])
            .is_some_and(|it| now.since(it) >= LINK_HOLD)
    }

    /// Whether the role should propose nothing more.
    pub(super) fn is_under_way(&self) -> bool {
        self.stage != Stage::Leading
    }

    /// Whether its last transfer was for a fault of this member. One that was given up may yet succeed.
    pub(super) fn is_for_fault(&self) -> bool {
        self.last_begun
            .is_some_and(|it| !matches!(it, Reason::Drain | Reason::Named | Reason::Priority))
    }

    /// A role that `is_drained` has nothing proposed that a client is waiting for.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        holds: &Holds,
        is_drained: bool,
    ) {
        let now = outlet.now.moment;
        let due = self.due(now, holds, committee.is_handing_over(), is_drained);
        let Some(Move { heir, reason }) = due else { return };
        committee.hand_over_to(now, heir);
        if committee.is_handing_over() {
            (self.stage, self.last_begun) = (Stage::Transferring, Some(reason));
            tracing::info!(?reason, %heir, "transferring leadership");
            counter_for(reason).into_iter().for_each(|it| outlet.counters.count(it));
        }
    }

    fn due(
        &mut self,
        now: Moment,
        holds: &Holds,
        is_transferring: bool,
        is_drained: bool,
    ) -> Option<Move> {
        if is_transferring {
            return None;
        }
        let drains_since = match std::mem::take(&mut self.stage) {
            Stage::Leading => now,
            Stage::Draining(since) => since,
            Stage::Transferring => *self.failed_at.insert(now),
        };
        let wanted @ Move { reason, .. } = self.wanted?;
        if now.since(self.wanted_since[reason as usize]?) < holds.before(reason)
            || self.failed_at.is_some_and(|at| now.since(at) < holds.after_failure(reason))
        {
            return None;
        }
        self.stage = Stage::Draining(drains_since);
        (is_drained || now.since(drains_since) >= DRAIN_TIMEOUT).then_some(wanted)
    }
}

fn counter_for(reason: Reason) -> Option<Counter> {
    match reason {
        Reason::Unfit => None,
        Reason::Majority | Reason::MainShard | Reason::Committees | Reason::Nodes => {
            Some(Counter::LeadsPassedForLinks)
        }
        Reason::Disk => Some(Counter::LeadsPassedForDisk),
        Reason::Speed | Reason::Makeshift => Some(Counter::LeadsPassedForSpeed),
        Reason::Drain | Reason::Named | Reason::Priority => Some(Counter::LeadsPassedForPlacement),
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Seat;

    use super::*;

    /// The times at which transfers begin in 20 s, if each fails after 500 ms.
    fn attempts_ms(is_drained: bool, reason_at: impl Fn(u64) -> Option<Reason>) -> Vec<u64> {
        let (holds, mut handover) = (Holds::new(None, &Settings::default()), Handover::default());
        let mut attempts = Vec::new();
        for ms in (0..20_000).step_by(50) {
            let now = Moment(Duration::from_millis(ms));
            handover.want(now, reason_at(ms).map(|reason| Move { heir: Seat::ALL[1], reason }));
            let is_transferring = attempts.last().is_some_and(|at| ms < at + 500);
            if handover.due(now, &holds, is_transferring, is_drained).is_some() {
                handover.stage = Stage::Transferring;
                attempts.push(ms);
            }
        }
        attempts
    }

    #[test]
    fn a_leader_that_is_halted_hands_over_again_when_a_try_is_lost_and_opens_its_log_between() {
        assert_eq!(attempts_ms(true, |_| Some(Reason::Unfit))[..4], [0, 600, 1200, 1800]);
    }

    #[test]
    fn a_leader_that_can_serve_rests_after_a_transfer_has_failed() {
        assert_eq!(attempts_ms(true, |_| Some(Reason::Drain))[..3], [0, 3500, 7000]);
        assert_eq!(attempts_ms(true, |_| Some(Reason::Speed))[..3], [0, 1500, 3000]);
    }

    #[test]
    fn a_role_that_never_finishes_is_waited_for_only_a_second() {
        assert_eq!(attempts_ms(false, |_| Some(Reason::Speed))[0], 1000);
    }

    #[test]
    fn a_slow_leader_gives_its_best_heir_time_to_get_in_step() {
        assert_eq!(attempts_ms(true, |_| Some(Reason::Makeshift))[0], 1500);
    }

    #[test]
    fn a_fault_that_keeps_ending_within_its_hold_moves_nothing() {
        assert_eq!(attempts_ms(true, |ms| (ms % 1300 > 0).then_some(Reason::MainShard)), [0; 0]);
    }

    #[test]
    fn a_weightier_reason_neither_restarts_a_hold_nor_borrows_from_it() {
        let flickers =
            |ms| Some(if ms % 1000 < 500 { Reason::Priority } else { Reason::MainShard });
        assert_eq!(attempts_ms(true, flickers)[0], 5000);
    }
}
