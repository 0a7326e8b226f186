//! Taking in the receipts that other shards push, and putting them in the log.
//!
//! Whatever is lost or repeated on the way, the transition function takes only the next bundle of a
//! channel.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Checked, Input, NodeId, Seat, Sequence, ShardId, Size, check_inputs};
use kedge_wire::{Receipts, Reception, ToShard};

use super::{Log, room::Room};
use crate::{Chain, context::Context, settings::millis};

/// How often a source is shown what it may forget.
const SETTLE_INTERVAL: Duration = millis(2000);
/// The size at which a piece of credits is full.
const PIECE_BYTES: u64 = 512 << 10;

struct Source {
    shard: ShardId,
    /// Bundles that wait for room in a block, with good evidence and in order.
    fetched: VecDeque<Checked>,
    /// The first receipt that has not been fetched.
    next: Sequence,
    /// The member that pushed last.
    seat: Option<Seat>,
    is_owed_answer: bool,
    has_gap: bool,
    /// How many credits it has been told of.
    told: Sequence,
    /// How many receipts the source knows to be final here.
    settled: Sequence,
    settle_at: Moment,
}

pub(crate) struct Inbox {
    /// Every other shard, in order.
    sources: Vec<Source>,
    /// The source that is served next. It moves on with every bundle, so none can be starved.
    turn: usize,
}

impl Inbox {
    pub(crate) fn new(context: &Context, chain: &Chain) -> Self {
        let source = |shard| Source {
            shard,
            fetched: VecDeque::new(),
            next: chain.books().channel(shard).received.count,
            seat: None,
            is_owed_answer: false,
            has_gap: false,
            told: Sequence(0),
            settled: Sequence(0),
            settle_at: context.now + SETTLE_INTERVAL,
        };
        let others = context.genesis.registry.shards().filter(|&shard| shard != context.shard);
        Self { sources: others.map(source).collect(), turn: 0 }
    }

    pub(crate) fn handle_receipts(
        &mut self,
        context: &mut Context,
        (shard, seat): (ShardId, Seat),
        Receipts { from, bundles, settled }: Receipts,
    ) {
        let Some(source) = self.source(shard) else { return };
        let fresh = bundles.into_iter().skip_while(|it| it.claim.first < source.next);
        let checked = check_inputs(&context.genesis, fresh.map(Input::Bundle));
        source.has_gap |= from.is_none_or(|from| from > source.next);
        if !checked.into_iter().all(|bundle| source.take(context, bundle)) {
            context.counters.count("bundles_refused");
            source.has_gap = true;
        }
        (source.seat, source.is_owed_answer, source.settled) = (Some(seat), true, settled);
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        room: &mut Room,
        drafted: Size,
        log: &mut Log,
    ) {
        while let Some((bundles, size)) = self.next_piece(context, room, drafted) {
            if log.propose_piece(Vec::new(), bundles).is_err() {
                // Leadership is being handed over. Should it stay, they are fetched again.
                return self.refetch(chain);
            }
            room.add_credits(size);
        }
        self.sources.iter_mut().for_each(|source| source.answer(context, chain));
    }

    /// The most receipts from one source that are fetched and not credited.
    pub(crate) fn fullest(&self, chain: &Chain) -> u64 {
        let credited = |source: &Source| chain.books().channel(source.shard).received.count;
        self.sources.iter().map(|it| it.next.0.saturating_sub(credited(it).0)).max().unwrap_or(0)
    }

    /// Takes a bundle from each source in turn, until one does not fit or none is left.
    fn next_piece(
        &mut self,
        context: &Context,
        room: &Room,
        drafted: Size,
    ) -> Option<(Vec<Checked>, Size)> {
        let (mut bundles, mut size, mut idle) = (Vec::new(), Size::default(), 0);
        while idle < self.sources.len() && size.bytes < PIECE_BYTES {
            let fetched = &mut self.sources[self.turn].fetched;
            if let Some(next) = fetched.front() {
                let with_next = size + next.as_ref().size();
                if !room.admits_credits(context, drafted, with_next) {
                    break;
                }
                bundles.extend(fetched.pop_front());
                (size, idle) = (with_next, 0);
            } else {
                idle += 1;
            }
            self.turn = (self.turn + 1) % self.sources.len();
        }
        (!bundles.is_empty()).then_some((bundles, size))
    }

    fn refetch(&mut self, chain: &Chain) {
        for source in &mut self.sources {
            source.fetched.clear();
            source.next = chain.books().channel(source.shard).received.count;
        }
    }

    fn source(&mut self, shard: ShardId) -> Option<&mut Source> {
        let index = self.sources.binary_search_by_key(&shard, |source| source.shard).ok()?;
        Some(&mut self.sources[index])
    }
}

impl Source {
    /// Keeps `bundle` if it is the next of this channel.
    fn take(&mut self, context: &Context, bundle: Checked) -> bool {
        let Ok(Input::Bundle(evidence)) = bundle.sound() else { return false };
        let (source, claim) = (evidence.anchor.header.shard(), &evidence.claim);
        if (source, claim.destination, claim.first) != (self.shard, context.shard, self.next) {
            return false;
        }
        self.next = claim.end();
        self.fetched.push_back(bundle);
        true
    }

    fn answer(&mut self, context: &mut Context, chain: &Chain) {
        let credited = chain.books().channel(self.shard).received.count;
        let Some(seat) = self.seat.filter(|_| self.is_owed_answer || credited > self.told) else {
            return;
        };
        let mut settled = None;
        if credited > self.settled && context.now >= self.settle_at {
            self.settle_at = context.now + SETTLE_INTERVAL;
            settled = chain.anchored_channel(self.shard).map(Box::new);
        }
        let (next, has_gap, leader) = (Some(self.next), self.has_gap, Some(context.seat));
        let reception = Reception { next, has_gap, leader, credited, settled };
        context.send(NodeId::Shard(self.shard, seat), ToShard::Reception(reception));
        (self.is_owed_answer, self.has_gap, self.told) = (false, false, credited);
    }
}
