//! A transfer as callers see it.

use kedge_ledger::{AccountId, Amount, Decline};
use kedge_teller::{LegStatus, Status, Transfer};
use serde::{Serialize, Serializer};
use serde_json::Value;

use super::fields::{MarkedId, Text, decode_metadata};

/// Room for a transfer with one leg, a key and a reference.
pub(super) const TRANSFER_BYTES: usize = 256;

#[derive(Serialize)]
pub(super) struct TransferView<'a> {
    /// Only in a batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    id: Text<MarkedId>,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg: Option<u8>,
    is_final: bool,
    replayed: bool,
    from: Text<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    legs: Option<Legs<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<Value>,
}

struct Legs<'a>(&'a Transfer);

#[derive(Serialize)]
struct LegView {
    to: Text<AccountId>,
    amount: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    status: &'static str,
}

impl<'a> TransferView<'a> {
    pub(super) fn with_key(self, key: &'a str) -> Self {
        Self { key: Some(key), ..self }
    }

    pub(super) fn new(transfer: &'a Transfer) -> Self {
        let &Transfer { id, mark, status, is_final, replayed, ref content, .. } = transfer;
        let (leg, reason) = match status {
            Status::Declined { leg, reason } => (Some(leg), Some(decline_word(reason))),
            _ => (None, None),
        };
        Self {
            key: None,
            id: Text(MarkedId(id, mark)),
            status: status_word(status),
            reason,
            leg,
            is_final,
            replayed,
            from: Text(id.payer()),
            legs: content.is_some().then_some(Legs(transfer)),
            metadata: content.as_ref().and_then(|content| decode_metadata(&content.metadata)),
        }
    }
}

impl Serialize for Legs<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let legs = self.0.content.iter().flat_map(|content| content.legs()).enumerate();
        serializer.collect_seq(legs.map(|(index, leg)| LegView {
            to: Text(leg.payee),
            amount: Text(leg.amount),
            reference: leg.reference.note(),
            status: match self.0.legs.get(index) {
                Some(LegStatus::Credited) => "credited",
                Some(LegStatus::InFlight) => "in_flight",
                Some(LegStatus::Returned) => "returned",
                None => "declined",
            },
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
    }
}
