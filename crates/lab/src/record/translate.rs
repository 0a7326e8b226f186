//! From the ledger's types to the history's, field by field.

use kedge_client::{Cut, Error};
use kedge_ledger::{self as ledger, Format, NodeId, Receipt, Record, ShardId, Snapshot};
use kedge_service::{self as service, Recorded};

use crate::history::{
    self, Account, Answer, Decline, Delivery, Entry, Fact, Failure, Header, Node, Order, OrderId,
    Owner, Page, Place, Shard, Standing, Ticket, Transfer,
};

pub(super) fn node(node: NodeId) -> Node {
    match node {
        NodeId::Main(seat) => Node::Main(seat.get() as u8),
        NodeId::Shard(id, seat) => Node::Shard(shard(id), seat.get() as u8),
        NodeId::Verifier(verifier) => Node::Verifier(verifier.get() as u16),
    }
}

pub(super) fn shard(shard: ShardId) -> Shard {
    shard.get() as Shard
}

pub(super) fn id(ledger::OrderId { payer, nonce }: ledger::OrderId) -> OrderId {
    OrderId { payer: payer.get(), nonce: nonce.0 }
}

pub(super) fn transfer(it: ledger::Transfer) -> Transfer {
    let reference = u128::from_le_bytes(it.reference.0);
    Transfer { id: id(it.id()), payee: it.payee.get(), amount: it.amount.0, reference }
}

pub(super) fn order(order: ledger::Order) -> Order {
    match order {
        ledger::Order::Pay(it) => Order::Pay(transfer(it)),
        ledger::Order::Cancel(it) => Order::Cancel(id(it)),
    }
}

pub(super) fn ticket(ledger::Ticket { source, destination, sequence }: ledger::Ticket) -> Ticket {
    Ticket { source: shard(source), destination: shard(destination), sequence: sequence.0 }
}

pub(super) fn place(ledger::Place { height, index }: ledger::Place) -> Place {
    Place { height: height.0, index }
}

pub(super) fn standing(ledger::Standing { balance, nonce }: ledger::Standing) -> Standing {
    Standing { nonce: nonce.0, balance: balance.0 }
}

pub(super) fn accounts(snapshot: &Snapshot) -> Vec<(Account, Owner, Standing)> {
    snapshot.accounts().map(|(id, it)| (id.get(), it.owner.0, standing(it.standing()))).collect()
}

pub(super) fn entry(it: Recorded) -> Entry {
    let anchored = it.anchored.map(|height| height.0);
    Entry { place: place(it.place), fact: fact(it.record), time: it.time.0, anchored }
}

pub(super) fn fact(record: Record) -> Fact {
    match record {
        Record::Opened(it) => Fact::Opened(it.account.get(), it.owner.0),
        Record::Cancelled(it) => Fact::Cancelled(id(it)),
        Record::Declined(it, why) => Fact::Declined(transfer(it), decline(why)),
        Record::Paid(it) => Fact::Paid(transfer(it)),
        Record::Sent(it, by) => Fact::Sent(transfer(it), ticket(by)),
        Record::HandedOver(it, by) | Record::Adopted(it, by) => Fact::Moved {
            bucket: it.bucket.get(),
            epoch: it.epoch.0,
            total: it.summary.total.0,
            ticket: ticket(by),
            is_adoption: matches!(record, Record::Adopted(..)),
        },
        Record::Received(receipt, by, end) => Fact::Received {
            transfer: transfer(*receipt.transfer()),
            is_return: matches!(receipt, Receipt::Return(_)),
            ticket: ticket(by),
            delivery: delivery(end),
        },
    }
}

pub(super) fn answer(answer: &Result<service::Answer, Error>) -> Answer {
    match answer {
        Ok(service::Answer::Recorded(it)) => Answer::Recorded(entry(*it)),
        Ok(service::Answer::Conflict(it)) => Answer::Conflict(entry(*it)),
        Ok(service::Answer::Used) => Answer::Used,
        Ok(service::Answer::Elsewhere(home)) => {
            Answer::Failed(failure(&service::Refusal::Elsewhere(*home).into()))
        }
        Err(error) => Answer::Failed(failure(error)),
    }
}

pub(super) fn failure(error: &Error) -> Failure {
    match error {
        Error::Unknown => Failure::Unknown,
        Error::BadReply(why) => Failure::Garbled(why.clone()),
        // The height was the newest when it was asked for, and a pause has aged it.
        Error::Refused(service::Refusal::TooOld) => Failure::Refused(error.to_string()),
        _ if error.retry_after().is_some() => Failure::Refused(error.to_string()),
        _ => Failure::Rejected(error.to_string()),
    }
}

pub(super) fn page<T: Copy, U>(
    (from, limit): (ledger::Place, u32),
    page: &service::Page<T>,
    item: impl Fn(T) -> U,
) -> Page<U> {
    let items = page.items.iter().copied().map(item).collect();
    Page { from: place(from), limit, items, next: place(page.next), more: page.more }
}

pub(super) fn cut(cut: &Cut) -> history::Cut {
    let header = |anchor: &ledger::Anchor| {
        let ledger::Summary { height, balances, sent, received, .. } = anchor.header.state;
        Header { height: height.0, balances: balances.into(), sent, received }
    };
    let hash = cut.anchors[0].main.block.hash().0;
    history::Cut { height: cut.height.0, hash, headers: cut.anchors.iter().map(header).collect() }
}

fn decline(decline: ledger::Decline) -> Decline {
    match decline {
        ledger::Decline::InsufficientFunds => Decline::InsufficientFunds,
        ledger::Decline::NoSuchPayee => Decline::NoSuchPayee,
        ledger::Decline::DestinationBusy => Decline::DestinationBusy,
    }
}

fn delivery(delivery: ledger::Delivery) -> Delivery {
    match delivery {
        ledger::Delivery::Credited => Delivery::Credited,
        ledger::Delivery::Returned(onward) => Delivery::Returned(ticket(onward)),
        ledger::Delivery::Refunded => Delivery::Refunded,
        ledger::Delivery::Forwarded(onward) => Delivery::Forwarded(ticket(onward)),
    }
}
