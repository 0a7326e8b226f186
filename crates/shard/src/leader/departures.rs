//! Putting the operator's moves in the log, and telling other shards what is coming.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Checked, Move, MoveOrder, ShardId};
use kedge_service::{Failure, Overload, Refusal, Reply, RequestId};
use kedge_wire::Moving;

use super::{Log, room::Room};
use crate::{Chain, context::Context, settings::millis};

/// The most accounts that one block hands over. The archive keeps them in that block's record.
const MAX_ACCOUNTS: u64 = 1 << 21;
/// The most moves that wait for a block to begin. More are refused.
const MAX_WAITING: usize = 8;
/// How often a hand-over is offered until it is anchored.
const OFFER_INTERVAL: Duration = millis(200);

#[derive(Default)]
pub(crate) struct Departures {
    waiting: VecDeque<(RequestId, Arc<MoveOrder>, Checked)>,
    proposed: Option<(RequestId, Arc<MoveOrder>, LogIndex)>,
    offer_at: Moment,
}

impl Departures {
    /// No overload stands in a move's way, because a move is how an overload ends.
    pub(crate) fn submit(
        &mut self,
        context: &mut Context,
        id: RequestId,
        order: Arc<MoveOrder>,
        input: Checked,
    ) {
        if !input.as_ref().size().fits(super::room::share(context)) {
            context.fail(id, Refusal::TooLarge);
        } else if self.waiting.len() >= MAX_WAITING {
            let retry_after = millis(context.settings.block.interval_ms);
            context.fail(id, Refusal::Overloaded { cause: Overload::Queue, retry_after });
        } else {
            self.waiting.push_back((id, order, input));
        }
    }

    /// Proposes the next move that has anything to do. Nothing may be in the open block, or on its
    /// way there.
    pub(crate) fn begin_block(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        room: &mut Room,
        log: &mut Log,
    ) {
        while self.proposed.is_none()
            && let Some((id, order, input)) = self.waiting.pop_front()
        {
            let size = input.as_ref().size();
            match is_due(chain, &order.signed.body) {
                Err(refusal) => context.fail(id, refusal),
                Ok(false) => context.reply(id, Reply::Done),
                Ok(true) => match log.propose_piece(Vec::new(), vec![input]) {
                    Ok(index) => {
                        room.add_credits(size);
                        self.proposed = Some((id, order, index));
                    }
                    Err(_) => context.fail(id, Refusal::NoMajority),
                },
            }
        }
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        if let Some((id, order, _)) = self.proposed.take_if(|it| it.2 <= chain.applied().index) {
            self.offer_at = context.now;
            match is_due(chain, &order.signed.body) {
                Ok(false) => context.reply(id, Reply::Done),
                _ => context.fail(id, Failure::Unknown),
            }
        }
        if context.now >= self.offer_at {
            self.offer_at = context.now + OFFER_INTERVAL;
            offer(context, chain);
        }
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        self.proposed.into_iter().for_each(|(id, ..)| context.fail(id, Failure::Unknown));
        self.waiting.into_iter().for_each(|(id, ..)| context.fail(id, refusal));
    }
}

/// Whether any of the buckets has yet to go.
fn is_due(chain: &Chain, Move { destination, buckets }: &Move) -> Result<bool, Refusal> {
    let (own, mut accounts, mut is_due) = (chain.books().shard, 0, false);
    for &(bucket, epoch) in buckets {
        let home = chain.map().home(bucket);
        if home.epoch < epoch {
            return Err(Refusal::Moving);
        }
        if home.epoch == epoch && home.shard != own {
            return Err(Refusal::Elsewhere(home));
        }
        if home.epoch == epoch && *destination != own {
            (accounts, is_due) = (accounts + u64::from(chain.population(bucket)), true);
        }
    }
    if accounts > MAX_ACCOUNTS { Err(Refusal::TooLarge) } else { Ok(is_due) }
}

/// Proving a hand-over takes a second, in which its destination can fetch the accounts.
fn offer(context: &mut Context, chain: &Chain) {
    let mut offers = BTreeMap::<ShardId, Vec<_>>::new();
    for (hand_over, ticket) in chain.departed().hand_overs() {
        if ticket.sequence >= chain.outbox().end(ticket.destination) {
            offers.entry(ticket.destination).or_default().push(hand_over);
        }
    }
    for (destination, hand_overs) in offers {
        context.tell_shard(destination, &Moving::Offer(hand_overs));
    }
}
