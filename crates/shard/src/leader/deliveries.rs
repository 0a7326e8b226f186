//! Clients that wait for a receipt to arrive.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Sequence, ShardId, Ticket};
use kedge_service::{Overload, Refusal, Reply, RequestId};

use crate::{Action, Chain, Recall, chain::Lookup, context::Context, settings::millis};

/// After this, the client is told that the receipt has not come, and may ask again.
const PATIENCE: Duration = millis(5000);
/// When to try again if too many are waiting.
const RETRY: Duration = millis(250);

#[derive(Default)]
pub(crate) struct Deliveries {
    by_source: BTreeMap<ShardId, BTreeSet<(Sequence, RequestId)>>,
    /// In order of arrival. Those who have been answered stay until their time is up.
    by_time: VecDeque<(Moment, Ticket, RequestId)>,
    looked_at: LogIndex,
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
        if std::mem::replace(&mut self.looked_at, chain.applied().index) != chain.applied().index {
            self.answer_arrived(context, chain);
        }
        while let Some(&(until, ticket, id)) = self.by_time.front() {
            let waiting = self.by_source.entry(ticket.source).or_default();
            if until > context.now && waiting.contains(&(ticket.sequence, id)) {
                break;
            }
            if waiting.remove(&(ticket.sequence, id)) {
                context.reply(id, Reply::Record(None));
            }
            self.by_time.pop_front();
        }
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        self.by_source.into_values().flatten().for_each(|(_, id)| context.fail(id, refusal));
    }

    fn answer_arrived(&mut self, context: &mut Context, chain: &Chain) {
        for (&source, waiting) in &mut self.by_source {
            while let Some(&(sequence, id)) = waiting.first() {
                let ticket = Ticket { source, destination: context.shard, sequence };
                match chain.delivery(ticket) {
                    Lookup::NotYet => break,
                    Lookup::Found(recorded) => context.reply(id, Reply::Record(Some(recorded))),
                    Lookup::Archived => context.act(Action::Recall(id, Recall::Delivery(ticket))),
                }
                waiting.pop_first();
            }
        }
    }
}
