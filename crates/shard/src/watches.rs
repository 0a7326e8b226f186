//! Clients that wait for a block to be final, or for receipts to arrive.

use std::collections::{BTreeMap, VecDeque};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Height, Sequence, ShardId, Ticket};
use kedge_service::{Arrival, BulkReply, Overload, Refusal, Reply, RequestId, WATCH_TIMEOUT};

use crate::{Chain, chain::Lookup, context::Context};

/// What a watch counts as against `limits.awaited_deliveries`, besides its tickets.
const WATCH_WEIGHT: usize = 16;

#[derive(Default)]
pub(crate) struct Watches {
    /// Oldest first.
    waiting: VecDeque<Watch>,
    weight: usize,
    looked_at: (LogIndex, Height),
}

struct Watch {
    id: RequestId,
    until: Moment,
    awaited: Awaited,
}

pub(crate) enum Awaited {
    Progress {
        height: Option<Height>,
        tickets: Vec<Ticket>,
        /// A channel delivers in order, so there is no news before some source's first ticket has arrived.
        firsts: BTreeMap<ShardId, Sequence>,
    },
    /// Any receipt after this version.
    Credits(u64),
}

impl Awaited {
    pub(crate) fn progress(height: Option<Height>, tickets: Vec<Ticket>) -> Self {
        let mut firsts = BTreeMap::new();
        for ticket in &tickets {
            let first = firsts.entry(ticket.source).or_insert(ticket.sequence);
            *first = ticket.sequence.min(*first);
        }
        Self::Progress { height, tickets, firsts }
    }

    fn has_news(&self, chain: &Chain) -> bool {
        let has_arrived = |(&source, &first)| first < chain.books().channel(source).received.count;
        let is_told = |&ticket| !matches!(chain.delivery(ticket), Lookup::NotYet);
        match self {
            Self::Progress { height, tickets, firsts } => {
                height.is_some_and(|height| height <= chain.finality().height)
                    || firsts.iter().any(has_arrived) && tickets.iter().any(is_told)
            }
            Self::Credits(since) => chain.credited.has_changed_since(*since),
        }
    }

    fn reply(&self, chain: &Chain) -> Reply {
        match self {
            Self::Progress { tickets, .. } => chain.progress_with(tickets, Arrival::Pending),
            Self::Credits(since) => Reply::Bulk(BulkReply::Credits(chain.credit_report(*since))),
        }
    }

    fn weight(&self) -> usize {
        match self {
            Self::Progress { tickets, .. } => WATCH_WEIGHT + tickets.len(),
            Self::Credits(_) => WATCH_WEIGHT,
        }
    }
}

impl Watches {
    pub(crate) fn wait(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        id: RequestId,
        awaited: Awaited,
    ) {
        if awaited.has_news(chain) {
            return context.reply(id, awaited.reply(chain));
        }
        if self.weight as u64 >= context.settings.limits.awaited_deliveries.max(1) {
            let full = Refusal::Overloaded { cause: Overload::Queue, retry_after: WATCH_TIMEOUT };
            return context.fail(id, full);
        }
        self.weight += awaited.weight();
        self.waiting.push_back(Watch { id, until: context.now + WATCH_TIMEOUT, awaited });
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        let position = (chain.applied().index, chain.finality().height);
        let has_moved = std::mem::replace(&mut self.looked_at, position) != position;
        if !has_moved && self.deadline().is_none_or(|deadline| deadline > context.now) {
            return;
        }
        self.waiting.retain(|watch| {
            let is_over = watch.until <= context.now || watch.awaited.has_news(chain);
            if is_over {
                self.weight -= watch.awaited.weight();
                context.reply(watch.id, watch.awaited.reply(chain));
            }
            !is_over
        });
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|watch| watch.until)
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        self.waiting.into_iter().for_each(|watch| context.fail(watch.id, refusal));
    }
}

impl Chain {
    /// Whose chain it is.
    pub fn shard(&self) -> ShardId {
        self.books().shard
    }

    /// How far the shard is final, and what became of each of these receipts.
    pub fn progress(&self, tickets: &[Ticket]) -> Reply {
        self.progress_with(tickets, Arrival::Archived)
    }

    /// A watch may lag. A read must own that an `unsure` receipt has arrived, and keeps only its end back.
    fn progress_with(&self, tickets: &[Ticket], unsure: Arrival) -> Reply {
        let arrival = |&ticket: &Ticket| match self.delivery(ticket) {
            Lookup::NotYet if self.is_unsure(ticket) => unsure,
            Lookup::NotYet => Arrival::Pending,
            Lookup::Found(found) => Arrival::of(&found.record).unwrap_or(Arrival::Archived),
            Lookup::Archived if self.credited.contains(ticket) => Arrival::Credited,
            Lookup::Archived => Arrival::Archived,
        };
        let arrivals = tickets.iter().map(arrival).collect();
        let kedge_service::Finality { height: final_height, rebuilds, .. } = self.finality();
        Reply::Bulk(BulkReply::Progress { final_height, rebuilds, arrivals })
    }
}
