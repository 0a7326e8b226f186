//! From the ledger's types to plain facts, field by field.

#![allow(missing_docs, reason = "each function is named for what it gives")]

use kedge_ledger::{self as ledger, Currency, Receipt, Record, ShardId};
use kedge_service::Recorded;

use crate::facts::{
    Account, Decline, Delivery, End, Entry, Fact, HandOver, Order, OrderId, Owner, Passport, Place,
    Progress, Shard, Standing, Ticket, Transfer,
};
use crate::terms::{Leg, Request, Rights, Role, State, Step, Terms};
use crate::{BUCKETS, bucket};

pub fn shard(shard: ShardId) -> Shard {
    shard.get() as Shard
}

pub fn id(ledger::OrderId { payer, nonce }: ledger::OrderId) -> OrderId {
    OrderId { payer: payer.get(), nonce: nonce.0 }
}

pub fn transfer(it: ledger::Transfer) -> Transfer {
    let reference = u128::from_le_bytes(it.reference.0);
    Transfer {
        id: id(it.id()),
        payee: it.payee.get(),
        amount: it.amount.0,
        reference,
        currency: it.currency.0,
        is_binding: it.is_binding,
        is_carried: it.is_carried,
    }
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
        Record::Opened(it) | Record::OpenedIn(it, _) => Fact::Opened(it.account.get(), it.owner.0),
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
        Record::Changed(account) => Fact::Changed(account.get()),
        Record::Noted(ledger::Note::Expired(hold)) => Fact::Expired(id(hold)),
        Record::Noted(ledger::Note::PaidNothing) => Fact::PaidNothing,
        Record::Noted(ledger::Note::Step(state)) => Fact::Step(progress(state)),
        Record::Noted(ledger::Note::Passport(ledger::Passport {
            signer,
            deadline,
            is_binding,
        })) => {
            let deadline = deadline.map(|time| time.0);
            Fact::Passport(Passport { signer: signer.0, deadline, is_binding })
        }
        Record::Lent(ledger::Loan { account, currency, before, after }) => Fact::Lent {
            account: account.get(),
            currency: currency.0,
            before: before.0,
            after: after.0,
        },
        Record::Debited(it, id) => Fact::Debited(transfer(it), key(id.key)),
        Record::Resolved(it, end) => Fact::Resolved(transfer(it), delivery(end)),
        Record::Stayed(ledger::Stay { id, arrival, end, records }) => {
            let end = match end {
                ledger::StayEnd::Onward(by) => End::Onward(ticket(by)),
                ledger::StayEnd::Done => End::Done,
                ledger::StayEnd::Declined { step, why } => End::Declined(step, decline(why)),
            };
            Fact::Stayed { key: key(id.key), arrival: arrival.map(ticket), end, records }
        }
        Record::Issued(account, currency) => Fact::Issued(account.get(), currency.0),
        Record::Received(receipt, by, end) => Fact::Received {
            transfer: transfer(*receipt.transfer()),
            is_return: matches!(receipt, Receipt::Return(_)),
            ticket: ticket(by),
            delivery: delivery(end),
        },
    }
}

pub fn request(
    signer: ledger::PublicKey,
    it: &ledger::KeyedRequest,
    outcome: ledger::Outcome,
) -> Request {
    Request {
        signer: signer.0,
        scope: it.id.scope.get(),
        deadline: it.deadline.map(|time| time.0),
        steps: it.steps.iter().copied().map(step).collect(),
        key: key(it.id).1,
        may_travel: matches!(
            it.remarks.assumes,
            ledger::Assumption::Travel | ledger::Assumption::Payees
        ),
        assumes_payees: it.remarks.assumes == ledger::Assumption::Payees,
        ends_credit: it.remarks.assumes == ledger::Assumption::ClosingEndsCredit,
        ran_at: None,
        has_signers_keys: it.keys().all(|id| id.key.0[..8] == signer.0[..8]),
        declined: match outcome {
            ledger::Outcome::Done { .. } => None,
            ledger::Outcome::Declined { step, why } => Some((step, decline(why))),
        },
    }
}

pub fn new_terms(
    currency: Currency,
    name: Option<ledger::AccountName>,
    rights: ledger::Rights,
) -> Terms {
    let ledger::Rights { open, freeze, recover, credit } = rights;
    let is_officer = open || freeze || recover || credit;
    let role = if is_officer {
        Role::Officer(Rights { open, freeze, recover, credit })
    } else {
        Role::Plain
    };
    let name = name.map(|name| u128::from_le_bytes(name.0));
    Terms { currency: currency.0, role, name, ..Terms::default() }
}

/// The one translation that goes the other way, so that answers can be compared with the model.
pub fn ledger_account(State { owner, terms, standing }: State) -> ledger::Account {
    let number = |it| ledger::AccountId::new(it).expect("it came from the ledger");
    let role = match terms.role {
        Role::Plain => ledger::Role::Plain,
        Role::Officer(Rights { open, freeze, recover, credit }) => {
            ledger::Role::Officer(ledger::Rights { open, freeze, recover, credit })
        }
        Role::Hold { payer, payee, expires, changes } => ledger::Role::Hold {
            payer_slot: number(payer).slot(),
            payee: number(payee),
            expires: ledger::Timestamp(expires),
            changes,
        },
        Role::Borrower { lent, limit } => {
            ledger::Role::Borrower { lent: ledger::Amount(lent), limit: ledger::Amount(limit) }
        }
        Role::Debtor { lent, limit, max } => ledger::Role::Debtor {
            lent: ledger::Amount(lent),
            limit: ledger::ShortAmount::new(ledger::Amount(limit)).expect("it was lent"),
            max: max.map_or(ledger::Role::NO_MAX, ledger::Amount),
        },
        Role::Capped(max) => ledger::Role::Capped { max: ledger::Amount(max) },
    };
    let Terms { currency, is_frozen, is_closed, remote_debits, name, parent, .. } = terms;
    let name = match parent {
        Some((parent, label)) => {
            let label = borsh::from_slice(&label).expect("it came from the ledger");
            ledger::Name::child(number(parent), label)
        }
        None => name.map(|name| ledger::AccountName(name.to_le_bytes())).into(),
    };
    ledger::Account {
        owner: ledger::PublicKey(owner),
        balance: ledger::Amount(standing.balance),
        nonce: ledger::Nonce(standing.nonce),
        terms: ledger::Terms {
            currency: Currency(currency),
            is_frozen,
            is_closed,
            remote_debits,
            role,
            name,
        },
    }
}

fn step(step: ledger::Step) -> Step {
    let leg = |ledger::Leg { payer, payee, currency, amount, reference }| Leg {
        payer: payer.get(),
        payee: payee.get(),
        currency: currency.0,
        amount: amount.0,
        reference: u128::from_le_bytes(reference.0),
    };
    let beside = |hold: ledger::OrderId, slot| u64::from(slot) * BUCKETS + bucket(hold.payer.get());
    match step {
        ledger::Step::Pay(it) => Step::Pay(leg(it)),
        ledger::Step::Sweep { payer, payee, currency, reference } => {
            let amount = ledger::Amount::ZERO;
            Step::Sweep(leg(ledger::Leg { payer, payee, currency, amount, reference }))
        }
        ledger::Step::Hold { leg: it, expires } => Step::Hold(leg(it), expires.0),
        ledger::Step::Release(hold) => Step::Release(id(hold)),
        ledger::Step::Limit { account, till, limit } => {
            Step::Limit { account: account.get(), till: till.get(), limit: limit.0 }
        }
        ledger::Step::Rekey(account, owner) => Step::Rekey(account.get(), owner.0),
        ledger::Step::Open { owner, currency, name } => {
            Step::Open(owner.0, new_terms(currency, name, ledger::Rights::default()))
        }
        ledger::Step::Freeze(account, is_so) => Step::Freeze(account.get(), is_so),
        ledger::Step::Close(account, is_so) => Step::Close(account.get(), is_so),
        ledger::Step::Min(account, limit) => Step::Min(account.get(), limit.0),
        ledger::Step::Convert { account, lender, lent } => {
            Step::Convert { account: account.get(), lender: lender.get(), lent: lent.0 }
        }
        ledger::Step::Compute { leg: it, measure: ledger::Measure::Forced, less } => {
            Step::Force { leg: leg(it), less: less.0 }
        }
        ledger::Step::Compute { leg: it, measure, less } => Step::Compute {
            leg: leg(it),
            amount: (measure != ledger::Measure::All).then_some(it.amount.0),
            is_up_to: measure != ledger::Measure::Exactly,
            less: less.0,
        },
        ledger::Step::Check { account, at_least, at_most } => {
            Step::Check { account: account.get(), at_least, at_most }
        }
        ledger::Step::OpenChild { parent, label, currency } => {
            let label = borsh::to_vec(&label).ok().and_then(|it| it.try_into().ok());
            let parent = Some((parent.get(), label.expect("a label has twelve bytes")));
            Step::Open(Owner::default(), Terms { currency: currency.0, parent, ..Terms::default() })
        }
        ledger::Step::Adjust { hold, payer_slot, amount, expires, may_grow } => Step::Adjust {
            hold: id(hold),
            payer: beside(hold, payer_slot),
            amount: amount.map(|it| it.0),
            expires: expires.map(|it| it.0),
            may_grow,
        },
        ledger::Step::Capture { hold, payer_slot, to, amount, reference, keep } => Step::Capture {
            hold: id(hold),
            payer: beside(hold, payer_slot),
            to: to.map(|it| it.get()),
            amount: amount.map(|it| it.get()),
            reference: u128::from_le_bytes(reference.0),
            keep,
        },
        ledger::Step::RemoteDebits(id, is_on) => Step::RemoteDebits(id.map(|it| it.get()), is_on),
        ledger::Step::Max(account, max) => Step::Max(account.get(), max.map(|it| it.0)),
    }
}

fn key(id: ledger::ScopedKey) -> (Account, u128) {
    (id.scope.get(), u128::from_le_bytes(id.key.0))
}

fn progress(state: ledger::StepState) -> Progress {
    match state {
        ledger::StepState::Pending(it) => Progress::Pending(step(it)),
        ledger::StepState::Debited(it) => Progress::Debited(transfer(it)),
        ledger::StepState::PaidNothing => Progress::PaidNothing,
        ledger::StepState::Checked { balance, lent } => {
            Progress::Found(i128::from(balance.0) - i128::from(lent.0))
        }
    }
}

fn decline(decline: ledger::Decline) -> Decline {
    match decline {
        ledger::Decline::InsufficientFunds => Decline::InsufficientFunds,
        ledger::Decline::NoSuchPayee => Decline::NoSuchPayee,
        ledger::Decline::DestinationBusy => Decline::DestinationBusy,
        ledger::Decline::Expired => Decline::Expired,
        ledger::Decline::WrongCurrency => Decline::WrongCurrency,
        ledger::Decline::Frozen => Decline::Frozen,
        ledger::Decline::NoSuchHold => Decline::NoSuchHold,
        ledger::Decline::CheckFailed => Decline::CheckFailed,
        ledger::Decline::AmountTooLarge => Decline::AmountTooLarge,
        ledger::Decline::AboveMax => Decline::AboveMax,
        ledger::Decline::NoSuchAccount => Decline::NoSuchAccount,
        ledger::Decline::NotOwner => Decline::NotOwner,
        ledger::Decline::NoRemoteDebits => Decline::NoRemoteDebits,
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
    use kedge_ledger::{Outcome, testing::key};

    use super::*;

    #[test]
    fn a_request_gives_its_key_and_the_number_of_its_legs() {
        let request = kedge_ledger::testing::request(key(7, "rent"), []);
        let key = u128::from_le_bytes(request.id.key.0);
        let expired = Outcome::Declined { step: 0, why: ledger::Decline::Expired };
        for (outcome, legs) in [(Outcome::Done { records: 2 }, 2), (expired, 0)] {
            let record = Record::Requested(request.ended(outcome));
            assert_eq!(fact(record), Fact::Requested { scope: 7, key, legs });
        }
    }
}
