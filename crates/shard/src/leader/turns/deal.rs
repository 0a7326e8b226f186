//! The rule: deal by expected finish, and copy what is late. The oldest block comes first.

use std::time::Duration;

use kedge_ledger::{Block, Height, Level, Piece, SEATS, Seat, Size};
use kedge_proof::{Span, is_divisible};
use kedge_service::Counter;

use super::{
    Turns,
    cut::{Thread, Work},
    outlook::LAST_RESORT,
    turn::{Part, Role, Turn},
};
use crate::{
    Chain,
    context::Context,
    distances::{grains, in_grains},
    leader::room,
    prover::Prover,
    settings::millis,
};

/// A copy must end first though it took this many hundredths of the time that it should, and this
/// much more. Less would not be worth proving anything twice.
const COPY_MARGIN: (u32, Duration) = (105, millis(30));
/// A member that is this many times slow may be sharing its processors with the one that is late. So it
/// gets a copy only if that would end so many times sooner.
const SHORT_OF_CPU: (f64, u32) = (1.5, 3);
/// How long a second copy waits, for a member that has not shown its speed.
const BLIND_COPY_AFTER: Duration = millis(3000);
/// A seal waits while its block's segments would queue for longer than this.
const MAX_QUEUEING: Duration = millis(100);
/// Blocks that cannot grow are cut only so far that they take this part of the provers' time.
const MAX_UTILISATION: f64 = 0.9;
/// Verifiers lag once they have so many of a shard's proofs. With fewer, one may just be a straggler.
const VERIFIERS_BEHIND: usize = 3;
/// What counts as added to the time of a member that has failed this very block.
const FAILED: Duration = millis(5000);
/// What a gatherer's slowness counts for: the time that it would take for this much CPU.
const GATHERING: Duration = millis(100);

impl Turns {
    /// Whether a block of this cost that was sealed now could be proved almost at once.
    pub(crate) fn has_room(&self, context: &Context, chain: &Chain, cost: Duration) -> bool {
        if self.unproved.contains_key(&chain.closed().next()) {
            return true;
        }
        let (threads, fixed) = (self.threads(context), context.settings.proof.fixed());
        let most = self.most_segments(context, chain, &threads, cost);
        let ends_in = |threads| Work::sealed(fixed, cost - fixed).plan(threads, most).ends_in;
        let rested = threads.iter().map(|&it| Thread { busy_for: Duration::ZERO, ..it }).collect();
        self.unproved.values().all(Turn::is_all_dealt)
            && ends_in(threads) <= ends_in(rested) + MAX_QUEUEING
    }

    /// How long after a block of this cost the next may be sealed. Were dear blocks sealed whenever a
    /// prover is free, all would start together, and the block after them wait for a whole proof.
    /// One member's time is left for copies.
    pub(crate) fn pace(&self, context: &Context, cost: Duration) -> Duration {
        let provers = self.provers(context).len().min(SEATS - 1) as u32;
        millis(context.settings.block.interval_ms).max(cost / provers)
    }

    pub(super) fn deal(&mut self, context: &mut Context, chain: &Chain, prover: &Prover) {
        let ready = self.unproved.values().filter(|turn| turn.claim_by.is_none());
        for height in Vec::from_iter(ready.map(|turn| turn.height)) {
            let turn = &self.unproved[&height];
            let is_new = turn.whole.is_some() && !turn.is_all_dealt();
            if is_new {
                let block = &chain.provable(height).expect("it is unanchored").block;
                self.cut(context, chain, block);
            }
            for part in self.unproved[&height].parts.clone() {
                self.copy_if_late(context, prover, height, part);
            }
            self.find_gatherer(context, height);
            if is_new {
                self.add_trial(context, height);
            }
        }
    }

    /// How many segments a new block of this cost may have.
    pub(super) fn most_segments(
        &self,
        context: &Context,
        chain: &Chain,
        threads: &[Thread],
        cost: Duration,
    ) -> usize {
        let settings = &context.settings;
        // A proof in segments is longer, which verifiers that lag have no time for.
        let with_verifiers = self.unproved.values().filter(|it| it.submitted_at().is_some());
        if !self.backoff.is_over(context.now) || with_verifiers.count() >= VERIFIERS_BEHIND {
            return 1;
        }
        // Blocks that come less often carry as much as before, unless they are full.
        let newest = chain.unanchored().last().map(|it| &it.block.pieces[..]).unwrap_or_default();
        let size: Size = newest.iter().map(Piece::size).sum();
        let most = usize::from(settings.proof.segments);
        if room::could_double(context, size) {
            return most;
        }
        let cores: f64 = threads.iter().map(|thread| 1.0 / thread.slowness).sum();
        let budget = millis(settings.block.interval_ms).mul_f64(cores * MAX_UTILISATION);
        let fits = |&extra: &u32| cost + settings.proof.fixed() * extra <= budget;
        1 + (1..most as u32).take_while(fits).count()
    }

    /// Deals what is left of a sealed block.
    fn cut(&mut self, context: &mut Context, chain: &Chain, block: &Block) {
        let (height, fixed) = (block.header.height(), context.settings.proof.fixed());
        let (turn, threads) = (&self.unproved[&height], self.threads(context));
        let most = if !turn.may_cut || !is_divisible(&block.pieces) {
            1
        } else if turn.parts.is_empty() {
            self.most_segments(context, chain, &threads, turn.cost)
        } else {
            usize::from(context.settings.proof.segments).saturating_sub(turn.parts.len()).max(1)
        };
        let (owed, _) = turn.owed(turn.operations);
        let plan = Work::sealed(fixed, owed.of(turn.cost - fixed)).plan(threads, most);
        let pieces = &block.pieces[turn.dealt() as usize..];
        let operations = Vec::from_iter(pieces.iter().map(Piece::operations));
        for (seat, span) in plan.spans(turn.dealt(), &operations) {
            let turn = self.turn_mut(height);
            let part = turn.part(context, block, span);
            turn.parts.push(part);
            // A whole block's prover is its gatherer too, and is chosen as for a copy.
            if span != Span::whole(block) {
                self.give(context, height, part, seat, Role::Awaited);
            }
        }
        if self.unproved[&height].is_cut() {
            context.counters.count(Counter::BlocksCut);
        }
    }

    /// Gives `part` to one more member, if that would finish it before all who have it. Only a part
    /// that nobody has may wait for a thread, so copies use nothing but idle time.
    fn copy_if_late(&mut self, context: &mut Context, prover: &Prover, height: Height, part: Part) {
        let turn = &self.unproved[&height];
        if turn.is_done(part.span) {
            return;
        }
        let left = turn.rivals(part.span).map(|it| self.time_left(context, it)).min();
        let is_late = |takes: Duration| {
            left.is_none_or(|left| takes * COPY_MARGIN.0 / 100 + COPY_MARGIN.1 < left)
        };
        if !is_late(part.cost) || (left.is_some() && context.machine.is_waking(context.now)) {
            return;
        }
        let has_it = |seat| turn.awaited().any(|it| (it.prover, it.part.span) == (seat, part.span));
        let may_copy = |it: &Thread| self.may_copy(context, turn, part.span, it);
        let threads = self.threads(context).into_iter();
        let threads = threads.filter(|it| !has_it(it.seat) && (left.is_none() || may_copy(it)));
        let detour = |it: &Thread| self.detour(context, turn, it.seat);
        let Some(best) = threads.min_by_key(|it| it.rank(part.cost) + detour(it)) else { return };
        let has_failed = turn.failed[best.seat.index()];
        let takes = best.rank(part.cost) + if has_failed { FAILED } else { Duration::ZERO };
        let is_short_of_cpu = best.slowness > SHORT_OF_CPU.0;
        if !is_late(if is_short_of_cpu { takes * SHORT_OF_CPU.1 } else { takes }) {
            return;
        }
        let second = self.second_opinion(context, prover, turn).filter(|_| has_failed);
        let have_all_failed = self.provers(context).iter().all(|it| turn.failed[it.index()]);
        // A cut block remembers its failure, so that the next has it proved whole. A sole prover would
        // otherwise be given the same segment for ever, and it delivers that only once.
        let is_round_over = have_all_failed && !turn.is_cut();
        let failed = &mut self.turn_mut(height).failed;
        match second {
            // Each has one try in a round, or one that is silent would be asked again and again.
            Some(seat) => failed[seat.index()] = true,
            None if is_round_over => *failed = [false; SEATS],
            None => {}
        }
        if let Some(left) = left {
            tracing::debug!(%height, span = ?part.span, ?left, ?best, "copying");
            context.counters.count(Counter::ProofsCopied);
        }
        self.give(context, height, part, second.unwrap_or(best.seat), Role::Awaited);
    }

    /// When two are late with one part, the cause may be the load, which would slow any other member
    /// too. So a further copy needs one that has finished a task meanwhile, or else a long wait.
    fn may_copy(&self, context: &Context, turn: &Turn, span: Span, thread: &Thread) -> bool {
        let dealt_at = || turn.rivals(span).map(|it| it.dealt_at);
        let proved_at = self.records[thread.seat.index()].proved_at;
        let is_trusted = dealt_at().count() < 2
            || dealt_at().any(|at| at < proved_at)
            || dealt_at().all(|at| context.now.since(at) >= BLIND_COPY_AFTER);
        is_trusted && thread.busy_for <= context.distances.to(thread.seat)
    }

    /// What counts against `seat` as a prover of this block, besides when it would finish.
    fn detour(&self, context: &Context, turn: &Turn, seat: Seat) -> Duration {
        let failure =
            if turn.failed[seat.index()] { FAILED + 2 * turn.cost } else { Duration::ZERO };
        if turn.is_cut() { failure } else { failure + self.way_to_verifiers(context, seat) }
    }

    /// Beside the main leader, each segment crosses a wide link at most once, and the proof never.
    fn way_to_verifiers(&self, context: &Context, seat: Seat) -> Duration {
        let way = in_grains(context.distances.to_main_leader[seat.index()]);
        let is_stranded = context.now < self.records[seat.index()].stranded_until;
        if is_stranded { way + LAST_RESORT } else { way }
    }

    /// Names a gatherer for a block that is cut and has none. Preloading needs one, so an open block gets
    /// it as soon as one of its provers is as good as any that may join them.
    pub(super) fn find_gatherer(&mut self, context: &Context, height: Height) {
        let turn = &self.unproved[&height];
        let preloads =
            context.settings.proof.preloaded && context.roster.level() >= Level::EXPLICIT;
        let is_due = turn.is_all_dealt() || preloads;
        if turn.gatherer.is_some() || !turn.is_cut() || !is_due {
            return;
        }
        let rank = |&seat: &Seat| {
            let delay = self.way_to_verifiers(context, seat)
                + self.penalty(context, &self.records[seat.index()])
                + GATHERING.mul_f64(
                    self.slowness(context, seat) + self.records[seat.index()].risk(context.now)
                        - 1.0,
                );
            let rota = (height.0 as usize).wrapping_add(seat.index()) % SEATS;
            (turn.failed[seat.index()], grains(delay), seat == context.seat, rota)
        };
        let gatherer = turn.awaited().filter(|it| !it.is_lost).map(|it| it.prover).min_by_key(rank);
        let delay = |seat: Seat| rank(&seat).1;
        let least = self.provers(context).into_iter().map(delay).min();
        if turn.is_all_dealt() || gatherer.map(delay) <= least {
            self.turn_mut(height).set_gatherer(context.now, gatherer);
        }
    }
}
