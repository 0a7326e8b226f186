//! Putting the operator's moves in the log, and telling other shards what is coming.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{BucketId, Checked, Epoch, Move, MoveOrder, ShardId};
use kedge_service::{Failure, Overload, Refusal, Reply, RequestId};
use kedge_wire::Moving;

use super::{Log, channels::Channels, copies::Copies, room::Room};
use crate::{Chain, chain::MAX_MOVED, context::Context, settings::millis};

/// The most moves that wait for a block to begin. More are refused.
const MAX_WAITING: usize = 8;
/// How often a hand-over is offered until it is anchored.
const OFFER_INTERVAL: Duration = millis(200);

#[derive(Default)]
pub(crate) struct Departures {
    waiting: VecDeque<(RequestId, Arc<MoveOrder>, Checked)>,
    proposed: Option<(RequestId, Arc<MoveOrder>, LogIndex)>,
    pub(crate) copies: Copies,
    offer_at: Moment,
    /// Whether moves must wait for [lost credits](super::arrears).
    pub(super) is_in_arrears: bool,
}

impl Departures {
    /// No overload but a full disk stands in a move's way, because a move is how an overload ends.
    pub(crate) fn submit(
        &mut self,
        context: &mut Context,
        (chain, channels): (&Chain, &Channels),
        id: RequestId,
        order: Arc<MoveOrder>,
        input: Checked,
    ) {
        // Were it to wait, it could become due past the checks below, which need its buckets.
        let has_work = match due(chain, &order.signed.body) {
            Ok(buckets) => !buckets.is_empty(),
            Err(refusal) => return context.fail(id, refusal),
        };
        if !input.as_ref().size().fits(super::room::share(context)) {
            context.fail(id, Refusal::TooLarge);
        } else if has_work && channels.lacks_disk(context, order.signed.body.destination) {
            context.fail(id, overloaded(context, Overload::Disk));
        } else if has_work
            && (self.is_in_arrears
                || channels.is_yet_to_hear(context, order.signed.body.destination)
                || channels.checks_rumour(context, order.signed.body.destination))
        {
            context.fail(id, Refusal::Moving);
        } else if self.is_copying(context, chain, &order.signed.body) {
            context.tell_shard(order.signed.body.destination, &Moving::Order(order.clone()));
            context.fail(id, Refusal::Moving);
        } else if self.waiting.len() >= MAX_WAITING {
            context.fail(id, overloaded(context, Overload::Queue));
        } else {
            self.waiting.push_back((id, order, input));
        }
    }

    /// Proposes the next move that has anything to do. Nothing may be in the open block, or on its
    /// way there.
    pub(crate) fn begin_block(
        &mut self,
        context: &mut Context,
        (chain, channels): (&Chain, &Channels),
        room: &mut Room,
        log: &mut Log,
    ) {
        while self.proposed.is_none()
            && let Some((id, order, input)) = self.waiting.pop_front()
        {
            let size = input.as_ref().size();
            // The accounts that leave are written to the archive, so a move needs disk at both ends.
            let lacks_disk =
                room.lacks_disk() || channels.lacks_disk(context, order.signed.body.destination);
            match due(chain, &order.signed.body) {
                Err(refusal) => context.fail(id, refusal),
                Ok(buckets) if buckets.is_empty() => context.reply(id, Reply::Done),
                Ok(_) if lacks_disk => context.fail(id, overloaded(context, Overload::Disk)),
                Ok(_) if channels.checks_rumour(context, order.signed.body.destination) => {
                    context.fail(id, Refusal::Moving);
                }
                Ok(_) => match log.propose_piece(Vec::new(), vec![input]) {
                    Ok(index) => {
                        room.add_credits(size);
                        self.proposed = Some((id, order, index));
                    }
                    Err(_) => context.fail(id, Refusal::NoMajority),
                },
            }
        }
    }

    /// The move that is in the log, and not yet applied.
    pub(crate) fn proposed(&self) -> Option<&Move> {
        self.proposed.as_ref().map(|(_, order, _)| &order.signed.body)
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain, channels: &Channels) {
        if let Some((id, order, _)) = self.proposed.take_if(|it| it.2 <= chain.applied().index) {
            self.offer_at = context.now;
            match due(chain, &order.signed.body) {
                Ok(buckets) if buckets.is_empty() => context.reply(id, Reply::Done),
                _ => context.fail(id, Failure::Unknown),
            }
        }
        if context.now >= self.offer_at {
            self.offer_at = context.now + OFFER_INTERVAL;
            if self.waiting.is_empty() && self.proposed.is_none() {
                self.copies.expire(context, chain);
            }
            self.offer(context, chain, channels);
        }
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        self.proposed.into_iter().for_each(|(id, ..)| context.fail(id, Failure::Unknown));
        self.waiting.into_iter().for_each(|(id, ..)| context.fail(id, refusal));
    }

    /// Whether the order has more accounts than can be fetched during a proof, and they have yet to
    /// be copied ahead. The copying goes on for as long as the order is repeated.
    fn is_copying(&mut self, context: &Context, chain: &Chain, order: &Move) -> bool {
        let buckets = due(chain, order).unwrap_or_default();
        let lacks = |it: &&_| !self.copies.has_sent(context, chain, **it, order.destination);
        accounts(chain, &buckets) > context.settings.limits.uncopied_accounts
            && buckets.iter().filter(lacks).count() > 0
    }

    /// Proving a hand-over takes a second, in which its destination can fetch the accounts. One that
    /// is short of disk is told for longer, since it pulls only from sources that have a bucket for it.
    fn offer(&self, context: &mut Context, chain: &Chain, channels: &Channels) {
        let departed = chain.departed().hand_overs().filter_map(|(hand_over, ticket)| {
            let destination = ticket.destination;
            let is_anchored = ticket.sequence < chain.outbox().end(destination);
            (!is_anchored || channels.lacks_disk(context, destination))
                .then_some((destination, hand_over))
        });
        let mut offers = BTreeMap::<ShardId, Vec<_>>::new();
        for (destination, hand_over) in departed.chain(self.copies.offers(chain)) {
            offers.entry(destination).or_default().push(hand_over);
        }
        for (destination, hand_overs) in offers {
            context.tell_shard(destination, &Moving::Offer(hand_overs));
        }
    }
}

fn overloaded(context: &Context, cause: Overload) -> Refusal {
    Refusal::Overloaded { cause, retry_after: millis(context.settings.block.interval_ms) }
}

/// Those of the order's buckets that have yet to go.
fn due(chain: &Chain, order: &Move) -> Result<Vec<(BucketId, Epoch)>, Refusal> {
    let (own, mut due) = (chain.books().shard, Vec::new());
    for &(bucket, epoch) in &order.buckets {
        let home = chain.map().home(bucket);
        if home.epoch < epoch {
            return Err(Refusal::Moving);
        }
        if home.epoch == epoch && home.shard != own {
            return Err(Refusal::Elsewhere(home));
        }
        if home.epoch == epoch && order.destination != own {
            // The receipts that follow a bucket take a proof for each hop. It takes two, so they gain.
            if chain.anchored_map().map_or(Epoch(0), |it| it.home(bucket).epoch) < epoch {
                return Err(Refusal::Moving);
            }
            due.push((bucket, epoch));
        }
    }
    let capacity: u64 = due.iter().map(|&(bucket, _)| chain.capacity(bucket)).sum();
    if capacity > MAX_MOVED { Err(Refusal::TooLarge) } else { Ok(due) }
}

fn accounts(chain: &Chain, buckets: &[(BucketId, Epoch)]) -> u64 {
    buckets.iter().map(|&(bucket, _)| u64::from(chain.population(bucket))).sum()
}
