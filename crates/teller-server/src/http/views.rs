//! A transfer as callers see it.

use kedge_events::decode_metadata;
use kedge_ledger::{AccountId, Amount, Decline, OrderId};
use kedge_teller::{
    Content, FullId, HoldId, Kind, LegStatus, Marked, Status, Transfer, TransferId,
};
use serde::{Serialize, Serializer};
use serde_json::Value;

use super::{fields::Text, verdict::Verdict};
use crate::directory::Currencies;

/// Room for a transfer with one leg, a key and a reference.
pub(super) const TRANSFER_BYTES: usize = 256;

#[derive(Serialize)]
pub(super) struct TransferView<'a> {
    /// Only in a batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    /// Only in a batch, and only if it is no success.
    #[serde(skip_serializing_if = "Option::is_none")]
    http_status: Option<u16>,
    id: Text<Marked<FullId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<&'static str>,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<u8>,
    is_final: bool,
    replayed: bool,
    from: Text<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<Text<Marked<HoldId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund_of: Option<Text<Marked<FullId>>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    refund_unknown: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    legs: Option<Legs<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<Value>,
}

struct Legs<'a> {
    transfer: &'a Transfer,
    known: &'a Currencies,
    is_mixed: bool,
    /// The id of the first leg, if later ones follow it with the next nonces.
    first: Option<FullId>,
}

#[derive(Serialize)]
struct LegView<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_id: Option<Text<Marked<FullId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<Text<Marked<HoldId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<Text<AccountId>>,
    to: Text<AccountId>,
    amount: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    status: &'static str,
}

impl<'a> TransferView<'a> {
    pub(super) fn in_batch(self, key: &'a str, verdict: Verdict) -> Self {
        let http_status = (verdict != Verdict::Success).then(|| verdict.http_status().as_u16());
        Self { key: Some(key), http_status, ..self }
    }

    pub(super) fn new(transfer: &'a Transfer, known: &'a Currencies) -> Self {
        let &Transfer { id, mark, block, status, is_final, replayed, ref content, .. } = transfer;
        let (leg, reason) = match status {
            Status::Declined { leg, reason } => (Some(leg), Some(decline_word(reason))),
            _ => (None, None),
        };
        let content = content.as_ref();
        let kind = content.and_then(Content::kind);
        let (holder, is_entry) = (content.and_then(Content::holder), kind == Some(Kind::Entry));
        let payer = holder.filter(|_| !is_entry).unwrap_or(id.payer());
        let (leg, step) = if is_entry { (None, leg) } else { (leg, None) };
        // Such legs, like those of an exchange, each show their own payer and currency.
        let is_mixed = is_entry
            || content.is_some_and(|content| {
                let common = (payer, content.currency());
                content.legs().any(|leg| (leg.payer, Some(leg.currency)) != common)
            });
        let currency = content.and_then(Content::currency).filter(|_| !is_mixed);
        let refunded = content.and_then(Content::refund_of).zip(transfer.refunded_block);
        let refund_of = refunded.map(|(leg, block)| {
            FullId::new(TransferId::Nonce(leg), known.rebuilds.behind(block, leg.payer))
        });
        let id = FullId::new(id, known.rebuilds.behind_seen(block, id.payer()));
        let is_split = !is_mixed && kind != Some(Kind::Update) && transfer.legs.len() > 1;
        let first = is_split.then_some(id);
        Self {
            key: None,
            http_status: None,
            id: Text(Marked(id, mark)),
            kind: kind.map(Into::into),
            status: status_word(status),
            reason,
            leg,
            step,
            is_final,
            replayed,
            from: Text(payer),
            currency: currency.and_then(|it| known.code(it)),
            hold: content
                .and_then(Content::hold)
                .map(|hold| Text(Marked(HoldId { payer: holder.unwrap_or(payer), hold }, mark))),
            refund_of: refund_of.map(|it| Text(Marked(it, mark))),
            refund_unknown: content.is_some_and(|it| it.is_refund_unknown),
            legs: content.is_some().then_some(Legs { transfer, known, is_mixed, first }),
            metadata: content.and_then(|content| decode_metadata(&content.metadata)),
        }
    }
}

impl Serialize for Legs<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { transfer, known, is_mixed, first } = *self;
        let entry = transfer.content.as_ref().filter(|it| it.kind() == Some(Kind::Entry));
        let mut steps = entry.into_iter().flat_map(Content::steps_of_legs);
        let mut own_ids = entry.into_iter().flat_map(Content::ids_of_legs);
        let mut leg_id = |index: usize| {
            if let Some(order) = own_ids.next() {
                let rebuild = match entry.and_then(|it| it.stay_of_leg(index)) {
                    Some(stay) => known.rebuilds.behind(stay.block(), order.payer),
                    None => known.rebuilds.behind_seen(transfer.block, order.payer),
                };
                let id = FullId::new(TransferId::Nonce(order), rebuild);
                return Some(Text(Marked(id, transfer.mark)));
            }
            let first = first?;
            let TransferId::Nonce(order) = first.id else { return None };
            let id = TransferId::Nonce(OrderId { nonce: order.nonce.plus(index as u64), ..order });
            Some(Text(Marked(FullId { id, ..first }, transfer.mark)))
        };
        // Refunds name a leg by its position, so none is shown at a position that may change.
        let travelling = entry.filter(|_| transfer.status == Status::InFlight);
        let shown = travelling.map_or(usize::MAX, Content::placed_legs);
        let legs = transfer.content.iter().flat_map(|content| content.legs()).take(shown);
        serializer.collect_seq(legs.enumerate().map(|(index, leg)| {
            LegView {
                step: steps.next(),
                leg_id: leg_id(index),
                hold: (entry.and_then(|it| it.hold_of_leg(index)))
                    .map(|hold| Text(Marked(HoldId { payer: leg.payer, hold }, transfer.mark))),
                from: is_mixed.then_some(Text(leg.payer)),
                to: Text(leg.payee),
                amount: Text(leg.amount),
                currency: is_mixed.then(|| known.code(leg.currency)).flatten(),
                reference: leg.reference.note(),
                status: match transfer.legs.get(index) {
                    Some(LegStatus::Credited) => "credited",
                    Some(LegStatus::InFlight) => "in_flight",
                    Some(LegStatus::Returned) => "returned",
                    None if transfer.status == Status::InFlight => "in_flight",
                    None => "declined",
                },
            }
        }))
    }
}

pub(super) fn status_word(status: Status) -> &'static str {
    match status {
        Status::Credited => "credited",
        Status::InFlight => "in_flight",
        Status::Returned => "returned",
        Status::PartlyReturned => "partly_returned",
        Status::Cancelled => "cancelled",
        Status::Done => "done",
        Status::Declined { .. } => "declined",
    }
}

fn decline_word(decline: Decline) -> &'static str {
    match decline {
        Decline::InsufficientFunds => "insufficient_funds",
        Decline::NoSuchPayee => "no_such_payee",
        Decline::DestinationBusy => "destination_busy",
        Decline::Expired => "expired",
        Decline::WrongCurrency => "wrong_currency",
        Decline::Frozen => "frozen",
        Decline::NoSuchHold => "no_such_hold",
        Decline::CheckFailed => "check_failed",
        Decline::AmountTooLarge => "amount_too_large",
        Decline::AboveMax => "above_max",
        Decline::NoSuchAccount => "no_such_account",
        Decline::NotOwner => "not_owner",
        Decline::NoRemoteDebits => "no_remote_debits",
    }
}
