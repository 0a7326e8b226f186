//! From the ledger's types to the history's, field by field.

use kedge_client::{Cut, Error};
use kedge_ledger::{self as ledger, Format, NodeId, Receipt, Record, ShardId};
use kedge_service::{self as service, Cursor, Line, Recorded};

use crate::history::{
    self, Account, Answer, Decline, Delivery, Entry, Epoch, Fact, Failure, HandOver, Header, Node,
    Order, OrderId, Owner, Page, Place, Shard, Standing, Ticket, Transfer,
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

pub(super) fn accounts(
    accounts: impl Iterator<Item = (ledger::AccountId, ledger::Account)>,
) -> Vec<(Account, Owner, Standing)> {
    accounts.map(|(id, it)| (id.get(), it.owner.0, standing(it.standing()))).collect()
}

pub(super) fn hand_over(ledger::HandOver { bucket, epoch, summary }: ledger::HandOver) -> HandOver {
    HandOver { bucket: bucket.get(), epoch: epoch.0, root: summary.root.0, total: summary.total.0 }
}

pub(super) fn entry(it: Recorded) -> Entry {
    let anchored = it.anchored.map(|height| height.0);
    Entry {
        shard: shard(it.shard),
        place: place(it.place),
        fact: fact(it.record),
        time: it.time.0,
        anchored,
    }
}

pub(super) fn fact(record: Record) -> Fact {
    match record {
        Record::Opened(it) => Fact::Opened(it.account.get(), it.owner.0),
        Record::Cancelled(it) => Fact::Cancelled(id(it)),
        Record::Declined(it, why) => Fact::Declined(transfer(it), decline(why)),
        Record::Paid(it) => Fact::Paid(transfer(it)),
        Record::Sent(it, by) => Fact::Sent(transfer(it), ticket(by)),
        Record::HandedOver(it, by) => Fact::HandedOver(hand_over(it), ticket(by)),
        Record::Adopted(it, by) => Fact::Adopted(hand_over(it), ticket(by)),
        Record::Requested(ledger::Requested { id, outcome, .. }) => Fact::Requested {
            scope: id.scope.get(),
            key: u128::from_le_bytes(id.key.0),
            legs: if let ledger::Outcome::Done { records } = outcome { records } else { 0 },
        },
        Record::Changed(_) | Record::Issued(..) => Fact::Forbidden,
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
        Ok(service::Answer::Recorded(it) | service::Answer::Replayed(it)) => {
            Answer::Recorded(entry(*it))
        }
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

pub(super) fn feed(from: ledger::Place, limit: u32, page: &service::Page<Recorded>) -> Page<Entry> {
    let items = page.items.iter().copied().map(entry).collect();
    Page { from: place(from), limit, items, next: place(page.next), more: page.more }
}

pub(super) fn statement(
    from: Cursor,
    limit: u32,
    page: &service::Page<Line, Cursor>,
) -> Page<(Entry, u64), (Epoch, Place)> {
    let items = page.items.iter().map(|it| (entry(it.recorded), it.balance.0)).collect();
    let [from, next] = [from, page.next].map(|it| (it.epoch.0, place(it.place)));
    Page { from, limit, items, next, more: page.more }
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
        other => unreachable!("no order for a plain account is declined as {other}"),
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
