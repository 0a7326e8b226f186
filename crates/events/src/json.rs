//! An event as JSON. Pages, server-sent events, webhooks and the command all give these bytes.

use std::{collections::BTreeMap, fmt};

use kedge_ledger::{
    AccountId, Amount, Currency, EntryId, Genesis, HoldChange, Issue, LedgerId, Leg, OrderId,
    Origin, Rebuilds, Transfer,
};
use kedge_service::{Alteration, Cause, Fact, Mark};
use kedge_teller::{FullId, HoldId, Marked, TransferId, refunded_leg};
use serde::{Serialize, Serializer};
use serde_json::Value;

use crate::{Event, Position, decode_metadata, event::Refunded};

/// What it takes to write one ledger's events.
#[derive(Clone, Debug)]
pub struct Wording {
    ledger: LedgerId,
    mark: Option<Mark>,
    codes: BTreeMap<Currency, String>,
    rebuilds: Rebuilds,
}

/// The layout that Standard Webhooks recommends, with an id.
#[derive(Serialize)]
struct Envelope<'a> {
    id: String,
    r#type: &'static str,
    timestamp: Text<jiff::Timestamp>,
    data: Data<'a>,
}

#[serde_with::skip_serializing_none]
#[derive(Default, Serialize)]
struct Data<'a> {
    account: Option<Number<u64>>,
    anchored_height: u64,
    change: Option<Number<i128>>,
    currency: Option<&'a str>,
    transfer: Option<Text<Marked<FullId>>>,
    leg: Option<u8>,
    step: Option<u8>,
    leg_id: Option<Text<Marked<FullId>>>,
    from: Option<Number<u64>>,
    to: Option<Number<u64>>,
    amount: Option<Number<u64>>,
    reference: Option<String>,
    reason: Option<String>,
    hold: Option<Text<Marked<HoldId>>>,
    refund_of: Option<Text<Marked<FullId>>>,
    refund_unknown: Option<bool>,
    expires_at: Option<Text<jiff::Timestamp>>,
    owner: Option<String>,
    limit: Option<Number<u64>>,
    max: Option<Option<Number<u64>>>,
    remote_debits: Option<bool>,
    metadata: Option<Value>,
}

/// A value that is a string in JSON.
struct Text<T>(T);

/// A whole number as a string, since JavaScript would round it.
struct Number<T>(T);

impl Wording {
    /// For the ledger that begins with `genesis`, and has these currencies.
    pub fn new<'a>(genesis: &Genesis, currencies: impl IntoIterator<Item = &'a Issue>) -> Self {
        let code = |issue: &Issue| Some((issue.currency, issue.code()?.to_owned()));
        let codes = currencies.into_iter().filter_map(code).collect();
        Self {
            ledger: genesis.id(),
            mark: TransferId::mark_on(genesis),
            codes,
            rebuilds: Rebuilds::default(),
        }
    }

    /// The same, for a ledger that has had these `rebuilds`.
    pub fn after(self, rebuilds: Rebuilds) -> Self {
        Self { rebuilds, ..self }
    }

    /// An event's id, or a cursor.
    pub fn cursor(&self, position: Position) -> String {
        position.text(self.ledger)
    }

    /// Appends an event, with no line break in it or after it.
    pub fn write(&self, event: &Event, out: &mut Vec<u8>) {
        let envelope = Envelope {
            id: self.cursor(event.position),
            r#type: event.kind().into(),
            timestamp: time(event.time),
            data: Data {
                account: Some(Number(event.account.get())),
                anchored_height: event.position.anchored().0,
                change: event.change().map(Number),
                step: event.cause.as_ref().and_then(|it| it.step),
                metadata: event.cause.as_ref().and_then(|it| decode_metadata(&it.metadata)),
                ..self.particulars(event)
            },
        };
        serde_json::to_writer(out, &envelope).expect("every key is a string");
    }

    fn particulars(&self, event: &Event) -> Data<'_> {
        let cause = event.cause.as_deref();
        let id_in = |block, id: TransferId| {
            Text(Marked(FullId::new(id, self.rebuilds.behind(block, id.payer())), self.mark))
        };
        let id = |id| Some(id_in(event.blocks.debit, id));
        let whole =
            cause.map(|it| id_in(it.origin.map_or(event.blocks.debit, Origin::block), id_of(it)));
        let refund_of = |leg| {
            let Refunded::Leg(shard, height) = event.blocks.refunded else { return None };
            Some(id_in((shard, height), TransferId::Nonce(refunded_leg(cause?.second_key?, &leg)?)))
        };
        let refund_unknown = (event.blocks.refunded == Refunded::Unknown).then_some(true);
        let capture = || cause?.captured.and(cause?.first).and_then(|it| id(it.into()));
        let of_hold = |hold, currency, amount| Data {
            transfer: capture(),
            ..self.held(hold, currency, amount)
        };
        let reason = |why: kedge_ledger::Decline| Some(why.to_string().replace(' ', "_"));
        match event.fact {
            Fact::Paid(it) | Fact::Sent(it) | Fact::Credited(it) | Fact::Returned(it) => Data {
                transfer: whole.or_else(|| id(TransferId::Nonce(it.id()))),
                leg: Some(event.leg),
                leg_id: id(TransferId::Nonce(it.id())),
                hold: cause
                    .and_then(|cause| cause.captured)
                    .map(|(payer, it)| self.hold(payer, it)),
                refund_of: refund_of(leg_of(it)),
                refund_unknown,
                ..self.payment(leg_of(it))
            },
            Fact::Declined(it, why) => Data {
                transfer: id(TransferId::Nonce(it.id())),
                leg: Some(0),
                reason: reason(why),
                ..self.payment(leg_of(it))
            },
            Fact::RequestDeclined(_, leg, why) => Data {
                transfer: whole,
                // An entry's steps that came to nothing are not recorded, so no leg has a position.
                leg: Some(event.leg).filter(|_| cause.is_none_or(|it| it.step.is_none())),
                amount: leg.map(|it| it.amount.0).filter(|&it| it > 0).map(Number),
                reason: reason(why),
                refund_of: leg.and_then(refund_of),
                refund_unknown,
                ..leg.map(|leg| self.payment(leg)).unwrap_or_default()
            },
            Fact::Cancelled(it) => Data { transfer: id(it.into()), ..Data::default() },
            Fact::KeyCancelled(_) => Data { transfer: whole, ..Data::default() },
            Fact::Held(ref held) => Data {
                hold: Some(self.hold(held.leg.payer, held.hold)),
                expires_at: Some(time(held.expires)),
                ..self.payment(held.leg)
            },
            Fact::Released(it) => of_hold((it.payee, it.id()), it.currency, it.amount),
            Fact::Adjusted(ref it) => {
                let (HoldChange { hold, payer, currency, after, .. }, expires) = **it;
                Data { expires_at: expires.map(time), ..of_hold((payer, hold), currency, after) }
            }
            Fact::Lent(it) => self.payment(leg_of(it)),
            Fact::Loan(it) => {
                let amount = Some(Number(it.growth().max(it.repayment()).0));
                Data { currency: self.code(it.currency), amount, ..Data::default() }
            }
            Fact::Opened(opening, currency) => {
                let owner = Some(opening.owner.to_string());
                Data { currency: self.code(currency), owner, ..Data::default() }
            }
            Fact::Changed(_, alteration) => altered(alteration),
            Fact::SetOut => unreachable!("it makes no event"),
            Fact::Issued(_, currency) => Data { currency: self.code(currency), ..Data::default() },
        }
    }

    fn held(
        &self,
        (payer, hold): (AccountId, OrderId),
        currency: Currency,
        amount: Amount,
    ) -> Data<'_> {
        Data {
            currency: self.code(currency),
            amount: Some(Number(amount.0)),
            hold: Some(self.hold(payer, hold)),
            ..Data::default()
        }
    }

    fn payment(&self, leg: Leg) -> Data<'_> {
        Data {
            currency: self.code(leg.currency),
            from: Some(Number(leg.payer.get())),
            to: Some(Number(leg.payee.get())),
            amount: Some(Number(leg.amount.0)),
            reference: leg.reference.note(),
            ..Data::default()
        }
    }

    /// Only the first currency can be without a code. A signer can put any number in a request that
    /// is declined, or open an account with it, and that must not pass for the first.
    fn code(&self, currency: Currency) -> Option<&str> {
        let unknown = (currency != Currency::FIRST).then_some("?");
        self.codes.get(&currency).map(String::as_str).or(unknown)
    }

    fn hold(&self, payer: AccountId, hold: OrderId) -> Text<Marked<HoldId>> {
        Text(Marked(HoldId { payer, hold }, self.mark))
    }
}

/// The id of a whole request.
fn id_of(&Cause { key, first, origin, .. }: &Cause) -> TransferId {
    match (first, origin) {
        (Some(first), _) => TransferId::Nonce(first),
        (None, Some(origin)) => TransferId::Entry(EntryId { key, origin }),
        (None, None) => TransferId::Key(key),
    }
}

fn altered(alteration: Alteration) -> Data<'static> {
    match alteration {
        Alteration::Owner(owner) => Data { owner: Some(owner.to_string()), ..Data::default() },
        Alteration::Limit(limit) => Data { limit: Some(Number(limit.0)), ..Data::default() },
        Alteration::Max(max) => Data { max: Some(max.map(|it| Number(it.0))), ..Data::default() },
        Alteration::RemoteDebits(is_on) => Data { remote_debits: Some(is_on), ..Data::default() },
        _ => Data::default(),
    }
}

pub(crate) fn leg_of(Transfer { payer, payee, currency, amount, reference, .. }: Transfer) -> Leg {
    Leg { payer, payee, currency, amount, reference }
}

fn time(time: kedge_ledger::Timestamp) -> Text<jiff::Timestamp> {
    let known = jiff::Timestamp::from_microsecond(time.0.try_into().unwrap_or(i64::MAX));
    Text(known.unwrap_or(jiff::Timestamp::MAX))
}

impl<T: fmt::Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<T: itoa::Integer> Serialize for Number<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}
