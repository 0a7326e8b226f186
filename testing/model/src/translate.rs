//! From the ledger's types to plain facts, field by field.

#![allow(missing_docs, reason = "each function is named for what it gives")]

use kedge_ledger::{self as ledger, Currency, Receipt, Record, ShardId};
use kedge_service::Recorded;

use crate::facts::{
    Account, Decline, Delivery, Entry, Fact, HandOver, Order, OrderId, Owner, Place, Shard,
    Standing, Ticket, Transfer,
};

pub fn shard(shard: ShardId) -> Shard {
    shard.get() as Shard
}

pub fn id(ledger::OrderId { payer, nonce }: ledger::OrderId) -> OrderId {
    OrderId { payer: payer.get(), nonce: nonce.0 }
}

pub fn transfer(it: ledger::Transfer) -> Transfer {
    let reference = u128::from_le_bytes(it.reference.0);
    Transfer { id: id(it.id()), payee: it.payee.get(), amount: it.amount.0, reference }
}

pub fn order(order: ledger::Order) -> Order {
    match order {
        ledger::Order::Pay(it) => Order::Pay(transfer(it)),
        ledger::Order::Cancel(it) => Order::Cancel(id(it)),
    }
}

pub fn ticket(ledger::Ticket { source, destination, sequence }: ledger::Ticket) -> Ticket {
    Ticket { source: shard(source), destination: shard(destination), sequence: sequence.0 }
}

pub fn place(ledger::Place { height, index }: ledger::Place) -> Place {
    Place { height: height.0, index }
}

pub fn standing(ledger::Standing { balance, nonce }: ledger::Standing) -> Standing {
    Standing { nonce: nonce.0, balance: balance.0 }
}

pub fn accounts(
    accounts: impl Iterator<Item = (ledger::AccountId, ledger::Account)>,
) -> Vec<(Account, Owner, Standing)> {
    accounts.map(|(id, it)| (id.get(), it.owner.0, standing(it.standing()))).collect()
}

pub fn hand_over(ledger::HandOver { bucket, epoch, summary }: ledger::HandOver) -> HandOver {
    HandOver { bucket: bucket.get(), epoch: epoch.0, root: summary.root.0, total: summary.total.0 }
}

pub fn entry(it: Recorded) -> Entry {
    let anchored = it.anchored.map(|height| height.0);
    Entry {
        shard: shard(it.shard),
        place: place(it.place),
        fact: fact(it.record),
        time: it.time.0,
        anchored,
    }
}

pub fn fact(record: Record) -> Fact {
    match record {
        Record::Declined(it, _)
        | Record::Paid(it)
        | Record::Sent(it, _)
        | Record::Received(Receipt::Credit(it) | Receipt::Return(it), ..)
            if it.currency != Currency::FIRST =>
        {
            Fact::Forbidden
        }
        Record::Opened(it) => Fact::Opened(it.account.get(), it.owner.0),
        Record::Cancelled(it) => Fact::Cancelled(id(it)),
        Record::Declined(it, why) => {
            decline(why).map_or(Fact::Forbidden, |why| Fact::Declined(transfer(it), why))
        }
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

fn decline(decline: ledger::Decline) -> Option<Decline> {
    match decline {
        ledger::Decline::InsufficientFunds => Some(Decline::InsufficientFunds),
        ledger::Decline::NoSuchPayee => Some(Decline::NoSuchPayee),
        ledger::Decline::DestinationBusy => Some(Decline::DestinationBusy),
        _ => None,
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

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Outcome,
        testing::{key, request},
    };

    use super::*;

    #[test]
    fn a_request_gives_its_key_and_the_number_of_its_legs() {
        let request = request(key(7, "rent"), []);
        let key = u128::from_le_bytes(request.id.key.0);
        let expired = Outcome::Declined { step: 0, why: ledger::Decline::Expired };
        for (outcome, legs) in [(Outcome::Done { records: 2 }, 2), (expired, 0)] {
            let record = Record::Requested(request.ended(outcome));
            assert_eq!(fact(record), Fact::Requested { scope: 7, key, legs });
        }
    }
}
