//! What no estimate can show: provers that have gone, segments that never arrive, and proofs that
//! get no verdicts, or bad ones. Each guard only takes work away, and the deal then finds it a prover.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Height, Seat};
use kedge_service::Counter;

use super::{
    Turns,
    cut::Thread,
    turn::{Attempt, Role, Turn},
};
use crate::{context::Context, prover::Prover, settings::millis};

/// A prover that has said nothing of its task for this long is not waited for. That outlasts one TCP
/// retransmission. If the log's connection to it has fallen silent too, half as long is enough.
const SILENCE: Duration = millis(300);
/// For how long whole proofs then have backups. Machines tend to fail one after another.
const BACKUPS_FOR: Duration = millis(60_000);
/// How long proved segments may take to reach their gatherer.
const GATHER_TIMEOUT: Duration = millis(400);
/// A proof is stranded once a later one has its verdicts, and it has waited so many times as long as
/// that did, and at least as long as a prover takes to try two more verifiers.
const STRANDED: (u32, Duration) = (4, millis(500));
/// It is stranded in any case once it has waited this much longer than two proofs would take, and
/// twice as long as each of the last few blocks did. If they all waited, another proof would wait too.
const DAWDLING: Duration = millis(3000);
/// For how long its gatherer is then passed over, unless a proof of its own gets verdicts.
const PASSED_OVER: Duration = millis(300_000);
/// For how long blocks are proved whole after a rejection. It doubles if another soon follows.
const MIN_BACKOFF: Duration = millis(4000);
const MAX_BACKOFF: Duration = millis(64_000);

/// Keeps blocks whole for a while after a rejection.
#[derive(Default)]
pub(super) struct Backoff {
    until: Moment,
    length: Duration,
}

impl Turns {
    /// `seat` has its verdicts, which also shows what the verifiers can do for earlier proofs.
    pub(crate) fn handle_proved(&mut self, context: &Context, seat: Seat, height: Height) {
        let Some(turn) = self.unproved.get(&height).filter(|it| !it.failed[seat.index()]) else {
            return;
        };
        // A gatherer may have succeeded only because the colleague that it cannot hear was replaced.
        if !turn.is_cut() {
            self.records[seat.index()].stranded_until = Moment::default();
        }
        let Some(submitted_at) = turn.submitted_by(seat) else { return };
        self.verdict_waits.rotate_left(1);
        self.verdict_waits[2] = context.now.since(submitted_at);
        let patience = (STRANDED.0 * context.now.since(submitted_at)).max(STRANDED.1);
        for turn in self.unproved.values_mut().filter(|turn| !turn.is_gatherer(seat)) {
            if let Some(at) = turn.submitted_at().filter(|&at| at < submitted_at) {
                turn.stranded_at.get_or_insert(at + patience);
            }
        }
    }

    /// Nobody can tell which segment was bad, so each prover answers for whole blocks for a while.
    /// A liar that skips the burn would win every race, so the sender is kept out for as long.
    pub(crate) fn handle_rejection(&mut self, now: Moment, height: Height, gatherer: Seat) {
        self.backoff.note_rejection(now);
        self.records[gatherer.index()].barred_until = self.backoff.until;
        self.review_at = now;
        if let Some(turn) = self.unproved.get_mut(&height) {
            turn.failed[gatherer.index()] = true;
            if turn.gatherer == Some(gatherer) {
                turn.start_over();
            } else if turn.is_gatherer(gatherer) {
                turn.dismiss(gatherer);
            }
        }
    }

    pub(super) fn guard(&mut self, context: &mut Context) {
        let now = context.now;
        for height in Vec::from_iter(self.unproved.keys().copied()) {
            self.note_silence(context, height);
            let turn = self.turn_mut(height);
            let is_complete =
                turn.is_all_dealt() && turn.parts.iter().all(|part| turn.is_done(part.span));
            turn.complete_at = is_complete.then(|| turn.complete_at.unwrap_or(now));
            self.check_delivery(context, height);
        }
        self.check_verdicts(context);
    }

    /// Verifiers read a long proof only once two members have sent it. So when the provers have
    /// failed with one, a follower that declines turns is asked.
    pub(super) fn second_opinion(
        &self,
        context: &Context,
        prover: &Prover,
        turn: &Turn,
    ) -> Option<Seat> {
        let can = |seat: &Seat| {
            let record = &self.records[seat.index()];
            record.declines(context.now)
                && record.executed >= turn.height
                && !turn.failed[seat.index()]
        };
        self.followers.iter().copied().find(can).filter(|_| prover.has_long_proof(turn.height))
    }

    /// A silent prover keeps its task, since it may only have stalled. It loses the gathering.
    fn note_silence(&mut self, context: &mut Context, height: Height) {
        let (now, turn) = (context.now, &self.unproved[&height]);
        let is_newly_lost = |attempt: &&Attempt| {
            let seat = attempt.prover;
            let is_needed = turn.gatherer == Some(seat) || !turn.is_gathered(attempt.part.span);
            let is_heard = seat == context.seat || self.followers.contains(&seat);
            let patience = if is_heard { SILENCE } else { SILENCE / 2 };
            !attempt.is_lost && is_needed && attempt.silence(context) >= patience
        };
        for lost in Vec::from_iter(turn.awaited().filter(is_newly_lost).copied()) {
            context.counters.count(Counter::ProversSilent);
            self.backups_until = now + BACKUPS_FOR;
            let turn = self.turn_mut(height);
            if turn.is_gatherer(lost.prover) {
                turn.set_gatherer(now, None);
            }
            turn.attempt_mut(lost.prover, lost.part.span).into_iter().for_each(|it| it.lose(now));
        }
        let is_gone = |it: &Attempt| it.role != Role::Awaited && it.silence(context) >= SILENCE;
        self.turn_mut(height).attempts.retain(|it| !is_gone(it));
    }

    /// Either end of a link may be at fault. The gatherer is blamed, unless one segment alone is missing.
    fn check_delivery(&mut self, context: &mut Context, height: Height) {
        let (now, turn) = (context.now, &self.unproved[&height]);
        let (Some(gatherer), Some(complete_at)) = (turn.gatherer, turn.complete_at) else { return };
        if turn.submitted_at().is_some() || now.since(complete_at) < GATHER_TIMEOUT {
            return;
        }
        context.counters.count(Counter::GatherTimeouts);
        self.records[gatherer.index()].stranded_until = now + PASSED_OVER;
        let is_missing = |it: &&Attempt| {
            it.is_proved && it.prover != gatherer && !turn.is_gathered(it.part.span)
        };
        let missing = Vec::from_iter(turn.awaited().filter(is_missing).copied());
        let suspect = match missing[..] {
            [first, ..] if missing.iter().all(|it| it.prover == first.prover) => {
                self.records[first.prover.index()].note_unfinished(context, &first);
                first.prover
            }
            _ => gatherer,
        };
        self.blame(height, suspect);
    }

    /// A prover's word that it has finished shows nothing. Only the oldest block is looked at, and only
    /// while a thread is free, since all may be waiting for verifiers that are down.
    fn check_verdicts(&mut self, context: &mut Context) {
        let now = context.now;
        let Some(turn) = self.unproved.values().next() else { return };
        let Some(complete_at) = turn.complete_at else { return };
        let usual = self.verdict_waits.into_iter().min().unwrap_or_default();
        let is_stranded = turn.stranded_at.is_some_and(|at| now >= at)
            || now.since(complete_at) >= (2 * turn.cost + DAWDLING).max(2 * usual);
        if !is_stranded || !self.threads(context).iter().any(Thread::is_free) {
            return;
        }
        context.counters.count(Counter::ProversSlow);
        let claimants = turn.awaited().filter(|it| it.is_proved).map(|it| it.prover);
        let suspect = turn.gatherer.or(claimants.min());
        if let Some(seat) = suspect {
            self.records[seat.index()].stranded_until = now + PASSED_OVER;
            self.blame(turn.height, seat);
        }
    }

    /// A cut block that fails twice is proved whole.
    fn blame(&mut self, height: Height, seat: Seat) {
        let turn = self.turn_mut(height);
        if turn.is_cut() && turn.failed.contains(&true) {
            turn.start_over();
        }
        turn.failed[seat.index()] = true;
        turn.complete_at = None;
        turn.dismiss(seat);
    }
}

impl Backoff {
    pub(super) fn is_over(&self, now: Moment) -> bool {
        now >= self.until
    }

    /// One while blocks are whole only prolongs the wait, since cutting did not cause it.
    fn note_rejection(&mut self, now: Moment) {
        if self.is_over(now) {
            let has_recurred = now < self.until + self.length;
            self.length = if has_recurred { MAX_BACKOFF.min(2 * self.length) } else { MIN_BACKOFF };
        }
        self.until = now + self.length;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backoff_doubles_only_when_rejections_come_back_with_the_segments() {
        let (mut backoff, at) =
            (Backoff::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let ends = [10, 12, 17, 26, 100].map(|second| {
            backoff.note_rejection(at(second));
            backoff.until
        });
        assert_eq!(ends, [14, 16, 25, 42, 104].map(at));
    }
}
