//! What callers are told. Each is the message of the same name in the gRPC schema.

use kedge_api::proto::{self, record};
use kedge_client::Figure;
use kedge_ledger::{self as ledger, Currency, Format, Outcome, Receipt, Role};
use serde::Serialize;
use utoipa::ToSchema;

use super::json::{Amount, Hex, Place};

/// A value of one of the schema's enumerations: `STATE_IN_FLIGHT` is `in_flight`.
pub(super) fn word(name: &str) -> String {
    name.split_once('_').map_or(name, |(_, word)| word).to_lowercase()
}

pub(super) fn each<M, T: From<M>>(items: Vec<M>) -> Vec<T> {
    items.into_iter().map(T::from).collect()
}

/// A field that the service always fills.
pub(super) fn given<M: Default, T: From<M>>(field: Option<M>) -> T {
    field.unwrap_or_default().into()
}

fn unless_first(currency: u32) -> Option<u32> {
    (currency != 0).then_some(currency)
}

/// What is known of one nonce.
#[derive(Serialize, ToSchema)]
pub(super) struct Payment {
    /// - `credited`: the payee can spend it.
    /// - `in_flight`: the payer is debited, and the money was sent to another shard. It may have arrived or come
    ///   back since: only reading the payment, and paying with a wait for `credited`, follow it there.
    /// - `declined`, `returned`, `cancelled`: the nonce is used, and the payer has the money.
    /// - `conflict`: a different order took the nonce. The record is that order's.
    /// - `lookalike`: an identical transfer took the nonce. Only one of the two has a salt, or that one was made
    ///   by key. It is your payment if you ever made it so. If not, this is a conflict.
    /// - `unused`: nothing has taken the nonce so far. An order that is on its way still may.
    /// - `not_kept`: the nonce is used, and its outcome is no longer kept. It may have been paid.
    /// - `refused`: a shard refused its part of a batch for good, so this call did nothing with this order.
    /// - `unknown`: it is not known whether this order took the nonce. Send it again.
    #[schema(examples("credited"))]
    state: String,
    /// Whether `record` is final. It does not say that the payee has the money: `state` does.
    is_final: bool,
    /// Whether the ledger had this same order already when it got the attempt that it answered. If
    /// not, this call made the payment. If so, an earlier attempt did: another call's, or one of
    /// this call's own whose answer was lost with a leader. It is false in a read, and in a conflict.
    replayed: bool,
    /// What took the nonce, on the payer's shard.
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<Record>,
    /// Where the money ended up, once it has, if it left the payer's shard.
    #[serde(skip_serializing_if = "Option::is_none")]
    delivery: Option<Record>,
    /// Only in a read, and only if the payer is a hold's account: what was done to that hold. It is also absent
    /// if the block cannot be read just now, which says nothing about the hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_change: Option<HoldChange>,
}

/// A hold's account gives all that it has back to the hold's payer at each change, and at its end.
#[derive(Serialize, ToSchema)]
struct HoldChange {
    /// What the hold has from then on. Zero means that it has ended.
    left: Amount,
    /// The nonces of the payer's payments that were captured from the hold by this change.
    captures: Vec<u64>,
}

impl From<proto::Payment> for Payment {
    fn from(payment: proto::Payment) -> Self {
        Self {
            state: word(payment.state().as_str_name()),
            is_final: payment.is_final,
            replayed: payment.replayed,
            record: payment.record.map(Into::into),
            delivery: payment.delivery.map(Into::into),
            hold_change: (payment.hold_change)
                .map(|it| HoldChange { left: Amount(it.left), captures: it.captures }),
        }
    }
}

/// One thing that happened on a shard. It is acknowledged, and so will never be undone.
#[derive(Serialize, ToSchema)]
pub(super) struct Record {
    /// The shard that the place is in.
    shard: u32,
    place: Place,
    /// Microseconds since 1970, by the leader's clock.
    time_us: u64,
    /// Set if the answering node knows that the record is final.
    #[serde(skip_serializing_if = "Option::is_none")]
    anchored_height: Option<u64>,
    /// The number of the currency of its amount, unless that is the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<u32>,
    #[serde(flatten)]
    event: Option<Event>,
}

impl From<proto::Record> for Record {
    fn from(record: proto::Record) -> Self {
        let proto::Record { shard, place, time_us, anchored_height, kind } = record;
        let (currency, event) = match kind {
            Some(record::Kind::Encoded(bytes)) => match ledger::Record::decode(&bytes) {
                Ok(record) => (unless_first(record.currency().0.into()), Event::of_whole(record)),
                Err(_) => (None, None),
            },
            kind => (None, kind.and_then(Event::of)),
        };
        Self { shard, place: given(place), time_us, anchored_height, currency, event }
    }
}

/// What a record says. Pass over a kind that you do not know.
#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Event {
    /// An account was opened.
    Opened { account: u64, owner: Hex },
    /// A nonce was taken by a cancellation.
    Cancelled { payer: u64, nonce: u64 },
    /// A transfer took its nonce and moved no money.
    Declined {
        transfer: Transfer,
        /// `insufficient_funds`, `no_such_payee`, `destination_busy`, `wrong_currency`, `frozen` or `above_max`.
        reason: String,
    },
    /// A transfer was debited and credited in one step, within one shard.
    Paid { transfer: Transfer },
    /// A transfer was debited, and a receipt is on its way to the payee's shard.
    Sent { transfer: Transfer, ticket: Ticket },
    /// A receipt arrived from another shard.
    Received {
        transfer: Transfer,
        /// Whether the money is owed back to the payer, rather than to the payee.
        is_return: bool,
        ticket: Ticket,
        /// - `credited`: whoever was owed the money can spend it.
        /// - `returned`: the payee does not exist, and the money is on its way back.
        /// - `refunded`: the same, but the payer lives here now, and has it again.
        /// - `forwarded`: the account has moved to another shard, and the money follows it.
        delivery: String,
        /// The receipt that carries the money on, if it was returned or forwarded.
        #[serde(skip_serializing_if = "Option::is_none")]
        onward: Option<Ticket>,
    },
    /// A bucket left, with all its accounts and their money.
    HandedOver(HandOver),
    /// A bucket arrived.
    Adopted(HandOver),
    /// A request used an idempotency key of this account. Only at level 2, as are the kinds below.
    Requested {
        account: u64,
        /// A hash of the key.
        key: Hex,
        /// How many of the records just before this one are the request's.
        records: u8,
        /// Why the request did nothing, if it was declined.
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// An account's owner or terms were changed.
    Changed { account: u64 },
    /// An issuer's account was given the whole supply of its currency.
    Issued { account: u64, amount: Amount },
    /// Something that moves no money itself, such as that a hold has expired.
    Noted {},
    /// The ledger lent an account more or less, and its funds changed by the difference.
    Lent { account: u64, before: Amount, after: Amount },
    /// A leg of an entry across buckets was debited. It is no payment yet: the entry can still be declined.
    Debited {
        transfer: Transfer,
        /// The account that the entry's key belongs to.
        account: u64,
        /// A hash of the key.
        key: Hex,
    },
    /// Such an entry was decided, and this is where the money of one leg went.
    Resolved {
        transfer: Transfer,
        /// - `credited`: the payee can spend it.
        /// - `forwarded`: it is on its way to the payee.
        /// - `refunded`: the payer has it again.
        /// - `returned`: it is on its way back.
        delivery: &'static str,
        /// The receipt that carries the money on, if it was forwarded or returned.
        #[serde(skip_serializing_if = "Option::is_none")]
        onward: Option<Ticket>,
    },
    /// Such an entry set out, went on or was decided. It is done if it has no `onward` and no `reason`.
    Stayed {
        account: u64,
        /// A hash of the key.
        key: Hex,
        /// The receipt that it came as, unless it began here.
        #[serde(skip_serializing_if = "Option::is_none")]
        ticket: Option<Ticket>,
        /// The receipt that it went on as, if it is undecided.
        #[serde(skip_serializing_if = "Option::is_none")]
        onward: Option<Ticket>,
        /// Why it was declined, if it was.
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
}

/// A whole bucket on its way between two shards.
#[derive(Serialize, ToSchema)]
struct HandOver {
    bucket: u32,
    /// The epoch that begins with its adoption.
    epoch: u64,
    /// The root of the tree of its accounts.
    root: Hex,
    /// The sum of their balances.
    total: Amount,
    ticket: Ticket,
}

impl From<record::HandOver> for HandOver {
    fn from(record::HandOver { bucket, epoch, root, total, ticket }: record::HandOver) -> Self {
        Self { bucket, epoch, root: Hex(root), total: Amount(total), ticket: given(ticket) }
    }
}

impl Event {
    /// A record that gRPC has only in the ledger's encoding. Its currency is shown beside it.
    fn of_whole(mut record: ledger::Record) -> Option<Self> {
        use ledger::Record::{
            Changed, Declined, Issued, OpenedIn, Paid, Received, Requested, Sent,
        };
        let of_key = |id: ledger::ScopedKey| (id.scope.get(), Hex(id.key.0.to_vec().into()));
        let of_leg = |leg: ledger::Transfer| proto::Transfer::from(leg).into();
        let of_ticket = |it: ledger::Ticket| proto::Ticket::from(it).into();
        let in_a_word = |why: ledger::Decline| why.to_string().replace(' ', "_");
        match &mut record {
            &mut ledger::Record::Debited(leg, id) => {
                let (account, key) = of_key(id.key);
                return Some(Self::Debited { transfer: of_leg(leg), account, key });
            }
            &mut ledger::Record::Resolved(leg, delivery) => {
                let (delivery, onward) = match delivery {
                    ledger::Delivery::Credited => ("credited", None),
                    ledger::Delivery::Forwarded(it) => ("forwarded", Some(of_ticket(it))),
                    ledger::Delivery::Refunded => ("refunded", None),
                    ledger::Delivery::Returned(it) => ("returned", Some(of_ticket(it))),
                };
                return Some(Self::Resolved { transfer: of_leg(leg), delivery, onward });
            }
            &mut ledger::Record::Stayed(ledger::Stay { id, arrival, end, .. }) => {
                let ((account, key), ticket) = (of_key(id.key), arrival.map(of_ticket));
                let (onward, reason) = match end {
                    ledger::StayEnd::Onward(it) => (Some(of_ticket(it)), None),
                    ledger::StayEnd::Done => (None, None),
                    ledger::StayEnd::Declined { why, .. } => (None, Some(in_a_word(why))),
                };
                return Some(Self::Stayed { account, key, ticket, onward, reason });
            }
            &mut Declined(transfer, why @ ledger::Decline::AboveMax) => {
                return Some(Self::Declined { transfer: of_leg(transfer), reason: in_a_word(why) });
            }
            &mut Requested(ledger::Requested { id, outcome, .. }) => {
                let (records, reason) = match outcome {
                    Outcome::Done { records } => (records, None),
                    Outcome::Declined { why, .. } => (0, Some(in_a_word(why))),
                };
                let (account, key) = of_key(id);
                return Some(Self::Requested { account, key, records, reason });
            }
            &mut OpenedIn(opening, _) => record = ledger::Record::Opened(opening),
            &mut ledger::Record::Lent(ledger::Loan { account, before, after, .. }) => {
                let [before, after] = [before, after].map(|it| Amount(it.0));
                return Some(Self::Lent { account: account.get(), before, after });
            }
            ledger::Record::Noted(_) => return Some(Self::Noted {}),
            Changed(account) => return Some(Self::Changed { account: account.get() }),
            Issued(account, _) => {
                let amount = Amount(Currency::SUPPLY.0);
                return Some(Self::Issued { account: account.get(), amount });
            }
            Declined(transfer, _)
            | Paid(transfer)
            | Sent(transfer, _)
            | Received(Receipt::Credit(transfer) | Receipt::Return(transfer), ..) => {
                transfer.currency = Currency::FIRST;
            }
            _ => {}
        }
        Self::of(record.into())
    }

    fn of(kind: record::Kind) -> Option<Self> {
        use record::Kind;
        Some(match kind {
            Kind::Encoded(_) => return None,
            Kind::Opened(it) => Self::Opened { account: it.account, owner: Hex(it.owner) },
            Kind::Cancelled(it) => Self::Cancelled { payer: it.payer, nonce: it.nonce },
            Kind::Declined(it) => Self::Declined {
                reason: word(it.reason().as_str_name()),
                transfer: given(it.transfer),
            },
            Kind::Paid(transfer) => Self::Paid { transfer: transfer.into() },
            Kind::Sent(it) => Self::Sent { transfer: given(it.transfer), ticket: given(it.ticket) },
            Kind::HandedOver(it) => Self::HandedOver(it.into()),
            Kind::Adopted(it) => Self::Adopted(it.into()),
            Kind::Received(it) => Self::Received {
                delivery: word(it.delivery().as_str_name()),
                transfer: given(it.transfer),
                is_return: it.is_return,
                ticket: given(it.ticket),
                onward: it.onward.map(Into::into),
            },
        })
    }
}

/// An order to move money.
#[derive(Serialize, ToSchema)]
struct Transfer {
    payer: u64,
    nonce: u64,
    payee: u64,
    amount: Amount,
    /// 16 bytes of the payer's own.
    reference: Hex,
}

impl From<proto::Transfer> for Transfer {
    fn from(proto::Transfer { payer, nonce, payee, amount, reference }: proto::Transfer) -> Self {
        let reference = if reference.is_empty() { (&[0; 16][..]).into() } else { reference };
        Self { payer, nonce, payee, amount: Amount(amount), reference: Hex(reference) }
    }
}

/// Names one receipt, which is money on its way between two shards.
#[derive(Serialize, ToSchema)]
struct Ticket {
    source: u32,
    destination: u32,
    sequence: u64,
}

impl From<proto::Ticket> for Ticket {
    fn from(proto::Ticket { source, destination, sequence }: proto::Ticket) -> Self {
        Self { source, destination, sequence }
    }
}

impl From<proto::Place> for Place {
    fn from(place: proto::Place) -> Self {
        Self(place)
    }
}

/// An account as it stands.
#[derive(Serialize, ToSchema)]
pub(super) struct Account {
    owner: Hex,
    /// Its money on hand, if all of that is its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Amount>,
    /// In place of `balance` while it has an overdraft: its money on hand, with what it was lent.
    #[serde(skip_serializing_if = "Option::is_none")]
    funds: Option<Amount>,
    /// The nonce that its next order must have.
    nonce: u64,
    /// Absent if the account is plain.
    #[serde(skip_serializing_if = "Option::is_none")]
    terms: Option<Terms>,
}

impl From<proto::Account> for Account {
    fn from(proto::Account { owner, balance, nonce, encoded, .. }: proto::Account) -> Self {
        let whole = encoded.and_then(|bytes| ledger::Account::decode(&bytes).ok());
        let figure = whole.map_or(Figure::Balance, |it| Figure::with_lent(it.terms.role.lent()));
        let (balance, funds) = figure.split(Some(Amount(whole.map_or(balance, |it| it.balance.0))));
        Self { owner: Hex(owner), balance, funds, nonce, terms: whole.map(|it| it.terms.into()) }
    }
}

/// What sets an account apart from a plain one.
#[derive(Serialize, ToSchema)]
pub(super) struct Terms {
    /// The number of its currency. The first is 0.
    currency: u16,
    frozen: bool,
    closed: bool,
    /// `plain`, `officer`, `hold`, `till`, `borrower` or `debtor`.
    role: &'static str,
    /// The part of its funds that the account was given on credit.
    lent: Amount,
    /// Whether entries from other buckets may debit it.
    remote_debits: bool,
    /// Its ceiling, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<Amount>,
}

impl From<ledger::Terms> for Terms {
    fn from(terms: ledger::Terms) -> Self {
        let ledger::Terms { currency, is_frozen, is_closed, remote_debits, role, name } = terms;
        let name = match role {
            Role::Plain if name.hashed().and_then(ledger::Till::named).is_some() => "till",
            Role::Plain | Role::Capped { .. } => "plain",
            Role::Officer(_) => "officer",
            Role::Hold { .. } => "hold",
            Role::Borrower { .. } => "borrower",
            Role::Debtor { .. } => "debtor",
        };
        let (lent, max) = (Amount(role.lent().0), role.max().map(|it| Amount(it.0)));
        Self {
            currency: currency.0,
            frozen: is_frozen,
            closed: is_closed,
            role: name,
            lent,
            remote_debits,
            max,
        }
    }
}

/// An account at an anchored height.
#[derive(Serialize, ToSchema)]
pub(super) struct Standing {
    /// If not, the rest is zero.
    exists: bool,
    /// Its money on hand, if all of that was its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Amount>,
    /// In place of `balance` if it has had an overdraft: its money on hand, with what it was lent.
    #[serde(skip_serializing_if = "Option::is_none")]
    funds: Option<Amount>,
    nonce: u64,
    /// The number of the account's currency, unless that is the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<u32>,
}

impl From<proto::Standing> for Standing {
    fn from(proto::Standing { exists, balance, nonce, currency, funds }: proto::Standing) -> Self {
        let (balance, funds) = (funds.is_none().then_some(Amount(balance)), funds.map(Amount));
        Self { exists, balance, funds, nonce, currency: unless_first(currency) }
    }
}

/// Part of an account's statement, in the order that was asked for.
#[derive(Serialize, ToSchema)]
pub(super) struct StatementPage {
    /// The balance before the oldest of these lines. It is also given for a whole statement that has
    /// no lines.
    #[serde(skip_serializing_if = "Option::is_none")]
    brought_forward: Option<Amount>,
    /// In place of `brought_forward`, where lines have `funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    funds_brought_forward: Option<Amount>,
    /// Whether this page begins a statement in a restored ledger. Whatever lines came before the
    /// restore are in the old ledger.
    begins_at_restore: bool,
    /// Only with `before`: whether the period is shown to be closed, so that it will never gain a line. If
    /// not, ask again later.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_closed: Option<bool>,
    /// The number of the account's currency, unless that is the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<u32>,
    lines: Vec<Line>,
    /// Where to go on from, now or at any later time.
    next: Place,
    /// Whether there may be more already.
    more: bool,
}

/// A record, and the account's balance just afterwards.
#[derive(Serialize, ToSchema)]
struct Line {
    record: Record,
    /// What it added to the balance, in minor units. A debit is negative.
    #[schema(pattern = "^-?[0-9]{1,20}$", examples("-250"))]
    change: String,
    /// The money on hand, if all of that was the account's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Amount>,
    /// In place of `balance` on a page that reaches back to an overdraft: the money on hand, with what
    /// was lent.
    #[serde(skip_serializing_if = "Option::is_none")]
    funds: Option<Amount>,
}

impl From<proto::StatementPage> for StatementPage {
    fn from(page: proto::StatementPage) -> Self {
        let line = |it: proto::statement_page::Line| Line {
            record: given(it.record),
            change: i128::from(it.credit).saturating_sub(it.debit.into()).to_string(),
            balance: it.funds.is_none().then_some(Amount(it.balance)),
            funds: it.funds.map(Amount),
        };
        Self {
            brought_forward: page
                .brought_forward
                .filter(|_| page.funds_brought_forward.is_none())
                .map(Amount),
            funds_brought_forward: page.funds_brought_forward.map(Amount),
            begins_at_restore: page.begins_at_restore,
            is_closed: page.is_closed,
            currency: unless_first(page.currency),
            lines: page.lines.into_iter().map(line).collect(),
            next: given(page.next),
            more: page.more,
        }
    }
}

/// Part of the list of all of a shard's records, oldest first.
#[derive(Serialize, ToSchema)]
pub(super) struct FeedPage {
    records: Vec<Record>,
    /// Where to go on from, now or at any later time.
    pub(super) next: Place,
    /// Whether there may be more already.
    more: bool,
}

impl From<proto::FeedPage> for FeedPage {
    fn from(proto::FeedPage { records, next, more }: proto::FeedPage) -> Self {
        Self { records: each(records), next: given(next), more }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_has_a_kind_like_every_other_record() {
        let hold =
            ledger::OrderId { payer: ledger::AccountId::new(0).unwrap(), nonce: ledger::Nonce(0) };
        let kind = Some(ledger::Record::Noted(ledger::Note::Expired(hold)).into());
        let record = Record::from(proto::Record { kind, ..Default::default() });
        assert_eq!(serde_json::to_value(record).unwrap()["kind"], "noted");
    }
}
