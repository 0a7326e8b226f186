//! The accounts of buckets that have been handed over. Until the adoption is anchored, no other
//! shard can be counted on to have them, so they are replicated state, and in every checkpoint.

use std::collections::BTreeMap;

use kedge_ledger::{BucketId, Epoch, HandOver, Residents, Ticket};

use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub(crate) struct Departed(BTreeMap<(BucketId, Epoch), (HandOver, Ticket, Residents)>);

impl Departed {
    /// Reads back what [`of`](Self::of) gave, unless it is not what the outbox's hand-overs name.
    pub(crate) fn restore(outbox: &Outbox, all: Vec<Residents>) -> Option<Self> {
        let mut departed = Self::default();
        let mut all = all.into_iter();
        for (hand_over, ticket) in outbox.hand_overs() {
            departed.keep(hand_over, ticket, all.next().filter(|it| it.make(hand_over.summary))?);
        }
        all.next().is_none().then_some(departed)
    }

    /// The accounts for each hand-over in `outbox`, in its order.
    pub(crate) fn of(&self, outbox: &Outbox) -> Vec<Residents> {
        outbox.hand_overs().map(|(it, _)| self.0[&(it.bucket, it.epoch)].2.clone()).collect()
    }

    pub(crate) fn keep(&mut self, hand_over: HandOver, ticket: Ticket, accounts: Residents) {
        self.0.insert((hand_over.bucket, hand_over.epoch), (hand_over, ticket, accounts));
    }

    /// Lets go of the buckets whose adoption is final.
    pub(crate) fn settle(&mut self, outbox: &Outbox) {
        self.0.retain(|_, (_, ticket, _)| ticket.sequence >= outbox.settled(ticket.destination));
    }

    pub(crate) fn hand_overs(&self) -> impl ExactSizeIterator<Item = (HandOver, Ticket)> {
        self.0.values().map(|&(hand_over, ticket, _)| (hand_over, ticket))
    }

    /// Whether that bucket has left for that epoch, as whatever.
    pub(crate) fn has(&self, hand_over: &HandOver) -> bool {
        self.0.contains_key(&(hand_over.bucket, hand_over.epoch))
    }

    pub(crate) fn accounts(&self, hand_over: &HandOver) -> Option<&Residents> {
        let kept = self.0.get(&(hand_over.bucket, hand_over.epoch))?;
        (kept.0 == *hand_over).then_some(&kept.2)
    }
}
