//! Clients that wait for a receipt to arrive.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Height, Sequence, ShardId, Ticket};
use kedge_service::{Overload, Refusal, Reply, RequestId};

use crate::{Action, Chain, Recall, chain::Lookup, context::Context, settings::millis};

/// After this, the client is told that the receipt has not come, and may ask again.
const PATIENCE: Duration = millis(5000);
/// When to try again if too many are waiting.
const RETRY: Duration = millis(250);

#[derive(Default)]
pub(crate) struct Deliveries {
    by_source: BTreeMap<ShardId, BTreeSet<(Sequence, RequestId)>>,
    /// Those whose receipts have arrived, and whose ends are kept back. They hold up no later receipt.
    unsure: BTreeMap<RequestId, Ticket>,
    /// In order of arrival. Those who have been answered stay until their time is up.
    by_time: VecDeque<(Moment, Ticket, RequestId)>,
    looked_at: LogIndex,
    final_height: Height,
}

impl Deliveries {
    pub(crate) fn wait(&mut self, context: &mut Context, id: RequestId, ticket: Ticket) {
        if self.count() >= context.settings.limits.awaited_deliveries {
            return context
                .fail(id, Refusal::Overloaded { cause: Overload::Queue, retry_after: RETRY });
        }
        self.by_source.entry(ticket.source).or_default().insert((ticket.sequence, id));
        self.by_time.push_back((context.now + PATIENCE, ticket, id));
    }

    pub(crate) fn count(&self) -> u64 {
        self.by_time.len() as u64
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        let final_height = chain.finality().height;
        if std::mem::replace(&mut self.final_height, final_height) != final_height {
            self.unsure.retain(|&id, &mut ticket| !answer(context, chain, id, ticket));
        }
        if std::mem::replace(&mut self.looked_at, chain.applied().index) != chain.applied().index {
            self.answer_arrived(context, chain);
        }
        while let Some(&(until, ticket, id)) = self.by_time.front() {
            let waiting = self.by_source.entry(ticket.source).or_default();
            let waits = waiting.contains(&(ticket.sequence, id)) || self.unsure.contains_key(&id);
            if waits && until > context.now {
                break;
            }
            if waits {
                waiting.remove(&(ticket.sequence, id));
                self.unsure.remove(&id);
                context.reply(id, Reply::Record(None));
            }
            self.by_time.pop_front();
        }
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        let waiting = self.by_source.into_values().flatten().map(|(_, id)| id);
        waiting.chain(self.unsure.into_keys()).for_each(|id| context.fail(id, refusal));
    }

    fn answer_arrived(&mut self, context: &mut Context, chain: &Chain) {
        for (&source, waiting) in &mut self.by_source {
            while let Some(&(sequence, id)) = waiting.first() {
                let ticket = Ticket { source, destination: context.shard, sequence };
                if chain.is_unsure(ticket) {
                    self.unsure.insert(id, ticket);
                } else if !answer(context, chain, id, ticket) {
                    break;
                }
                waiting.pop_first();
            }
        }
    }
}

/// Gives whether the receipt's end could be told.
fn answer(context: &mut Context, chain: &Chain, id: RequestId, ticket: Ticket) -> bool {
    match chain.delivery(ticket) {
        Lookup::NotYet => return false,
        Lookup::Found(recorded) => context.reply(id, Reply::Record(Some(recorded))),
        Lookup::Archived => context.act(Action::Recall(id, Recall::Delivery(ticket))),
    }
    true
}

#[cfg(test)]
#[path = "deliveries_tests.rs"]
mod tests;
