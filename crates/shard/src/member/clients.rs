//! What a member does with its clients' submissions, and their questions about orders and receipts.

use kedge_committee::Committee;
use kedge_ledger::{Checked, Epoch, Height, Home, OrderId, Ticket};
use kedge_service::{Refusal, Reply, RequestId};

use super::{Member, not_leading};
use crate::{Action, Recall, chain::Lookup, leader::answer_confirmed, watches::Awaited};

impl Member {
    /// Takes orders, openings or a move from a client.
    pub fn submit(&mut self, committee: &Committee, id: RequestId, input: Checked) {
        match &mut self.leader {
            Some(leader) => leader.submit(&mut self.context, &self.chain, id, input),
            None => self.context.fail(id, not_leading(committee, self.context.seat)),
        }
    }

    /// Answers when the receipt has arrived, or after some seconds.
    pub fn await_delivery(&mut self, committee: &Committee, id: RequestId, ticket: Ticket) {
        let awaited = ticket.destination == self.context.shard
            && matches!(self.chain.delivery(ticket), Lookup::NotYet);
        match &mut self.leader {
            _ if !awaited => self.read_delivery(id, ticket),
            Some(leader) => leader.deliveries.wait(&mut self.context, id, ticket),
            None => self.context.fail(id, not_leading(committee, self.context.seat)),
        }
    }

    /// Answers when `height` is final or one of the receipts has arrived, or after a short wait.
    pub fn watch(
        &mut self,
        committee: &Committee,
        id: RequestId,
        height: Option<Height>,
        tickets: Vec<Ticket>,
    ) {
        self.hold(committee, id, Awaited::progress(height, tickets));
    }

    /// Answers when a receipt has arrived after version `since`, or after a short wait.
    pub fn watch_credits(&mut self, committee: &Committee, id: RequestId, since: u64) {
        self.hold(committee, id, Awaited::Credits(since));
    }

    fn hold(&mut self, committee: &Committee, id: RequestId, awaited: Awaited) {
        match &mut self.leader {
            Some(it) => it.watches.wait(&mut self.context, &self.chain, id, awaited),
            None => self.context.fail(id, not_leading(committee, self.context.seat)),
        }
    }

    /// Answers once no exchange can run whose key was looked up before now.
    pub fn fence_exchanges(&mut self, committee: &Committee, id: RequestId) {
        match &mut self.leader {
            Some(leader) => leader.fence.ask(&mut self.context, id),
            None => self.context.fail(id, not_leading(committee, self.context.seat)),
        }
    }

    /// Has the shard's time catch up with the clocks. The reader that needs this gets the refusal, and asks again.
    pub fn close_periods(&mut self, committee: &Committee) -> Refusal {
        let Some(leader) = &mut self.leader else {
            return not_leading(committee, self.context.seat);
        };
        leader.dating.close_periods();
        Refusal::NotYet
    }

    /// Takes the shard's time back to the clocks', if it is ahead. It is refused until that is done.
    pub fn accept_clocks(&mut self, committee: &Committee) -> Result<(), Refusal> {
        let leader = self.leader.as_mut().ok_or(not_leading(committee, self.context.seat))?;
        leader.dating.accept_clocks(&self.chain)
    }

    /// Answers with what took a nonce. The caller sees to it that the read is linearizable.
    pub fn read_order(&mut self, id: RequestId, order: OrderId) {
        let payer = self.chain.account(order.payer);
        let has_moved = self.chain.map().home(order.payer.bucket()).epoch > Epoch(0);
        let recall = if has_moved { Recall::MovedOrder(order) } else { Recall::Order(order) };
        match payer.and_then(|payer| payer.ok_or(Refusal::NoSuchAccount(order.payer))) {
            Ok(payer) => self.answer(id, self.chain.order(order, &payer), recall),
            Err(refusal) => self.context.fail(id, refusal),
        }
    }

    /// Answers with what became of a receipt. The caller sees to it that the read is linearizable.
    pub fn read_delivery(&mut self, id: RequestId, ticket: Ticket) {
        if ticket.destination != self.context.shard {
            let home = Home { shard: ticket.destination, epoch: Epoch(0) };
            self.context.fail(id, Refusal::Elsewhere(home));
        } else if self.chain.is_unsure(ticket) {
            self.context.fail(id, Refusal::NotYet);
        } else {
            self.answer(id, self.chain.delivery(ticket), Recall::Delivery(ticket));
        }
    }

    /// Answers an [`Action::Confirm`]. The caller sees to it that the read is linearizable.
    pub fn read_confirmed(&mut self, id: RequestId, input: &Checked) {
        self.context.act(answer_confirmed(&self.chain, id, input.as_ref()));
    }

    fn answer(&mut self, id: RequestId, lookup: Lookup, recall: Recall) {
        match lookup {
            Lookup::NotYet => self.context.reply(id, Reply::Record(None)),
            Lookup::Found(recorded) => self.context.reply(id, Reply::Record(Some(recorded))),
            Lookup::Archived => self.context.act(Action::Recall(id, recall)),
        }
    }
}
