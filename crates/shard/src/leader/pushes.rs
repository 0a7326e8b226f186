//! Pushing anchored receipts to each destination's leader, until it says that it has credited them.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{NodeId, SEATS, Seat, Sequence, ShardId};
use kedge_wire::{Receipts, Reception, ToShard};

use crate::{Chain, context::Context, settings::millis};

/// A destination that owes an answer is asked for one this often.
const PROBE_INTERVAL: Duration = millis(100);
/// A member that has been silent for this long is given up on.
const PATIENCE: Duration = millis(300);
/// How long its colleagues' word that it leads is then ignored.
const AVOIDED: Duration = millis(1000);
/// The pause before trying the next member.
const RETRY: Duration = millis(20);
/// The most bundles in one message.
const MAX_BUNDLES: usize = 64;

struct Destination {
    seat: Seat,
    /// The first receipt that has not been sent to that member, once it has said where it stands.
    sent: Option<Sequence>,
    credited: Sequence,
    probe_at: Moment,
    silent_since: Option<Moment>,
    avoided_until: [Moment; SEATS],
}

#[derive(Default)]
pub(crate) struct Pushes(BTreeMap<ShardId, Destination>);

impl Pushes {
    pub(crate) fn handle_reception(
        &mut self,
        context: &Context,
        (shard, seat): (ShardId, Seat),
        reception: &Reception,
    ) {
        let Some(it) = self.0.get_mut(&shard) else { return };
        it.credited = it.credited.max(reception.credited);
        match reception.next {
            Some(next) => {
                let resumes = it.seat != seat || reception.has_gap;
                it.sent = it.sent.filter(|_| !resumes).max(Some(next));
                (it.seat, it.silent_since) = (seat, None);
                it.probe_at = context.now + PROBE_INTERVAL;
            }
            None if it.seat != seat => {}
            None => match reception.leader {
                Some(leader)
                    if leader != seat && it.avoided_until[leader.index()] <= context.now =>
                {
                    it.turn_to(leader, context.now);
                }
                _ => it.turn_to(seat, context.now + RETRY),
            },
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, (shard, seat): (ShardId, Seat)) {
        if let Some(it) = self.0.get_mut(&shard).filter(|it| it.seat == seat) {
            it.give_up(context.now);
        }
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        let (now, outbox) = (context.now, chain.outbox());
        for (shard, end) in outbox.ends() {
            let it = self.0.entry(shard).or_insert_with(|| Destination {
                seat: context.seat,
                sent: None,
                credited: outbox.settled(shard),
                probe_at: now,
                silent_since: None,
                avoided_until: Default::default(),
            });
            if it.silent_since.is_some_and(|since| now.since(since) >= PATIENCE) {
                it.give_up(now);
            }
            let limit = it.credited.0 + u64::from(context.settings.limits.window_receipts.max(1));
            let ready = it.sent.into_iter().flat_map(|sent| outbox.bundles_from(shard, sent));
            let ready = ready.take(MAX_BUNDLES).take_while(|bundle| bundle.claim.first.0 < limit);
            let bundles: Vec<_> = ready.cloned().collect();
            if bundles.is_empty() && (outbox.settled(shard) == end || now < it.probe_at) {
                continue;
            }
            let from = it.sent;
            it.sent = bundles.last().map(|last| last.claim.end()).or(from);
            it.probe_at = now + PROBE_INTERVAL;
            it.silent_since.get_or_insert(now);
            let receipts = Receipts { from, bundles, settled: outbox.settled(shard) };
            context.send(NodeId::Shard(shard, it.seat), ToShard::Receipts(receipts));
        }
    }

    pub(crate) fn deadlines(&self) -> impl Iterator<Item = Moment> {
        self.0.values().map(|it| it.probe_at)
    }
}

impl Destination {
    fn turn_to(&mut self, seat: Seat, at: Moment) {
        (self.seat, self.sent, self.silent_since, self.probe_at) = (seat, None, None, at);
    }

    fn give_up(&mut self, now: Moment) {
        self.avoided_until[self.seat.index()] = now + AVOIDED;
        self.turn_to(self.seat.next(), now + RETRY);
    }
}
