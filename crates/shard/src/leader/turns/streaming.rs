//! Dealing segments of a block that is still open, so that little is left to prove at its seal.
//!
//! Nobody knows yet how large the block will be. So an early segment pays for its operations as a
//! share of those that are expected, and the later ones make up any shortfall.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Level, Piece, SEATS, Seat};
use kedge_proof::{Share, Span, is_divisible};

use super::{
    Turns,
    cut::{Work, pieces_nearest},
    turn::{Part, Role, Turn},
};
use crate::{Chain, context::Context, settings::millis};

/// So near to the seal, a segment gains too little to pay for a witness of its own.
const MIN_LEAD: Duration = millis(15);
/// How long blocks must have been filling before their rate is believed.
const MIN_SAMPLE: Duration = millis(40);
/// A segment waits for more pieces while it would have less than this part of what it should.
const MIN_FILL: f64 = 0.6;
/// Bundles wait for a seal that is nearer than this part of their cost, and than this.
const PUT_OFF: (f64, Duration) = (0.4, millis(60));

/// How fast blocks fill.
#[derive(Default)]
pub(in crate::leader) struct Flow {
    /// When the open block's seal should be proposed. Only a leader knows.
    pub(in crate::leader) seal_at: Option<Moment>,
    /// The operations that have been proposed for it, some of which are not applied yet.
    pub(in crate::leader) proposed: u64,
    /// Who has just been dealt some of it.
    pub(super) waiting: [bool; SEATS],
    /// When the open block began to fill, and its operations at the last look.
    open: (Moment, u64),
    /// How long the block before it took to fill, and its operations. After a pause there is none.
    last: (Duration, u64),
}

impl Flow {
    /// The members that may not know yet that the pieces of their new tasks are committed.
    pub(in crate::leader) fn take_waiting(&mut self) -> impl Iterator<Item = Seat> + use<> {
        let waiting = std::mem::take(&mut self.waiting);
        Seat::ALL.into_iter().filter(move |seat| waiting[seat.index()])
    }

    pub(super) fn note_seal(&mut self, closed_at: Moment, operations: u64) {
        self.last = (closed_at.since(self.open.0), operations);
        self.open = (closed_at, 0);
    }

    /// A block that has stayed empty for an `interval` begins with its first piece.
    fn note_size(&mut self, now: Moment, interval: Duration, present: u64) {
        let (opened_at, before) = self.open;
        if before == 0 && now.since(opened_at) >= interval {
            (self.open.0, self.last) =
                (if present > 0 { now } else { opened_at }, Default::default());
        }
        self.open.1 = present;
    }

    /// How long the open block has left, and how many more operations should join its `present`
    /// ones.
    fn forecast(&self, context: &Context, present: u64) -> Option<(Duration, u64)> {
        let (now, interval) = (context.now, millis(context.settings.block.interval_ms));
        let ((opened_at, _), (lasted, before), seal_at) = (self.open, self.last, self.seal_at?);
        let age = now.since(opened_at);
        let closes_in = (seal_at + context.distances.to_majority()).since(now);
        let sample = Some(lasted.min(interval) + age).filter(|it| *it >= MIN_SAMPLE)?;
        let rate = before.saturating_add(present) as f64 / sample.as_secs_f64();
        let unproposed = (rate * seal_at.since(now).as_secs_f64()).ceil() as u64;
        let coming = self.proposed.saturating_sub(present).saturating_add(unproposed);
        let is_steady = closes_in >= MIN_LEAD && age + closes_in < 2 * interval;
        is_steady.then_some((closes_in, coming))
    }
}

impl Turns {
    /// Whether bundles with so many `operations` should wait for the next block. A bundle cannot be
    /// cut, so a large one just before the seal would delay the whole proof by more than it waits itself.
    pub(crate) fn puts_off(
        &self,
        context: &Context,
        chain: &Chain,
        operations: impl FnOnce() -> u64,
    ) -> bool {
        let is_streamed = self.unproved.contains_key(&chain.closed().next());
        let left = self.flow.seal_at.map(|at| at.since(context.now));
        let Some(left) = left.filter(|it| is_streamed && !it.is_zero() && *it < PUT_OFF.1) else {
            return false;
        };
        let (price, operations) = (context.settings.proof, operations());
        let share = Share::at_most(operations, self.flow.proposed.saturating_add(operations));
        left < (price.of_share(share) - price.fixed()).mul_f64(PUT_OFF.0)
    }

    /// Deals the next segment of the open block, once that has all the pieces that it should.
    pub(super) fn stream(&mut self, context: &mut Context, chain: &Chain) {
        let (now, height, price) = (context.now, chain.closed().next(), context.settings.proof);
        let interval = millis(context.settings.block.interval_ms);
        let is_due = price.is_streamed(interval)
            && context.level(chain) >= Level::VERSIONED
            && height > self.inherited
            && self.known == chain.closed();
        let present = chain.open_size().operations;
        if self.known == chain.closed() {
            self.flow.note_size(now, interval, present);
        }
        let forecast = self.flow.forecast(context, present).filter(|_| is_due);
        let Some((closes_in, coming)) = forecast else { return };

        let fresh = Turn::new(now, height);
        let turn = self.unproved.get(&height).unwrap_or(&fresh);
        let (owed, left) = turn.owed(present.saturating_add(coming));
        let cost_of = |operations| price.of_share(owed.part(operations, left)) - price.fixed();
        let undealt = left.saturating_sub(coming);
        let work = Work {
            fixed: price.fixed(),
            present: cost_of(undealt),
            coming: cost_of(coming),
            closes_in,
        };
        let threads = self.threads(context);
        // A block's first segment begins before the last block's have ended, and a copy needs one more.
        if threads.len() < usize::from(price.segments) + 2 {
            return;
        }
        let most = self.most_segments(context, chain, &threads, price.of_orders(0));
        let plan = work.plan(threads, most.saturating_sub(turn.parts.len()));
        let [(thread, amount), _, ..] = plan.segments[..] else { return };
        if amount > work.present || !thread.is_free() || !turn.may_cut {
            return;
        }

        // There must be a piece left for a last segment, which pays the rest.
        let (start, pieces) = (turn.dealt(), chain.open_pieces());
        let end = pieces.len().saturating_sub(usize::from(self.flow.proposed <= present));
        let Some(older) = pieces.get(start as usize..end) else { return };
        let wanted = undealt as f64 * amount.div_duration_f64(work.present);
        let count = pieces_nearest(wanted, &Vec::from_iter(older.iter().map(Piece::operations)));
        let span = Span { start, end: start.saturating_add(count as u32) };
        let operations = span.operations(pieces);
        if count == 0 || (operations as f64) < MIN_FILL * wanted || !is_divisible(pieces) {
            return;
        }
        let share = owed.part(operations, left);
        let part = Part { span, operations, share: Some(share), cost: price.of_share(share) };
        self.unproved.entry(height).or_insert(fresh).parts.push(part);
        self.give(context, height, part, thread.seat, Role::Awaited);
        self.find_gatherer(context, height);
    }
}
