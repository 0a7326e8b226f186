//! Errors, as RFC 9457 has them.

use std::{fmt::Display, sync::Arc, time::Duration};

use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use futures_util::future::Either;
use kedge_client::Error;
use kedge_ledger::HoldFault;
use kedge_service::{Cursor, Naming, Refusal};
use kedge_teller::{Effect, Failure, InvalidPayment, Transfer, Unrefundable};
use serde::{Serialize, Serializer};

use super::{Reason, respond, views::TransferView, writes::Names};
use crate::{Action, TokenError, directory::Currencies};

/// The most characters of an explanation. A parser's may quote the request.
const MAX_DETAIL_CHARACTERS: usize = 512;
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Problem {
    pub(super) status: StatusCode,
    pub(super) reason: Reason,
    /// The position of the leg that is at fault.
    leg: Option<u8>,
    /// The position of an entry's step that is at fault.
    step: Option<u8>,
    detail: String,
    extra: Option<Box<Extra>>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "it is always boxed")]
enum Extra {
    /// The outcome so far.
    Transfer(Transfer, Arc<Currencies>),
    /// Where what is left of a statement begins.
    Kept(Cursor),
    /// The payee that cannot be paid.
    Payee(Naming),
    /// Why a leg cannot be refunded.
    Condition(Unrefundable),
    /// What an entry's route finds the step by.
    Cause(Failure),
    /// What the key's request did, or `None` if a restore has lost it.
    Effect(Option<Effect>),
}

impl Problem {
    pub(super) fn new(reason: Reason, detail: impl Display) -> Self {
        let detail = format!("{:.MAX_DETAIL_CHARACTERS$}", detail.to_string());
        Self { status: reason.status(), reason, leg: None, step: None, detail, extra: None }
    }

    pub(super) fn malformed(detail: impl Display) -> Self {
        Self::new(Reason::Malformed, detail)
    }

    pub(super) fn lacks(action: Action) -> Self {
        Self::new(Reason::Forbidden, format!("the token does not allow the action `{action}`"))
    }

    /// It does not say which account, since that may be more than the caller knows.
    pub(super) fn uncovered() -> Self {
        Self::new(Reason::Forbidden, "the token does not cover the account that this call needs")
    }

    /// It is no success, because a caller that asked to wait takes a success to mean that it has.
    pub(super) fn unfinished(transfer: Transfer, currencies: Arc<Currencies>) -> Self {
        let detail = "the key has an outcome, but the wait did not end in time; send the same \
                      request with the same key to go on waiting";
        Self::new(Reason::WaitTimedOut, detail).with_transfer(transfer, currencies)
    }

    /// Adds as much as is known of the key's outcome.
    pub(super) fn with_transfer(self, transfer: Transfer, currencies: Arc<Currencies>) -> Self {
        Self { extra: Some(Box::new(Extra::Transfer(transfer, currencies))), ..self }
    }

    /// Adds all that is left of the key's outcome.
    pub(super) fn with_effect(self, effect: Effect) -> Self {
        Self { extra: Some(Box::new(Extra::Effect(Some(effect)))), ..self }
    }

    /// The request works out its amounts, and only its caller knows whether it is a lost one.
    pub(super) fn perhaps_lost(new_prefix: &str) -> Self {
        let detail = format!(
            "a payment like this was lost in the restore, and is still owed. If this is that \
             request, send what it paid as fixed amounts, with the same key. If it is a new one, \
             begin its key with {new_prefix}"
        );
        let extra = Some(Box::new(Extra::Effect(None)));
        Self { extra, ..Self::new(Reason::RestoredLedger, detail) }
    }

    pub(super) fn unknown_payee(name: Naming) -> Self {
        Self::about_payee(name, "no account has the payee's name")
    }

    fn about_payee(payee: Naming, detail: impl Display) -> Self {
        let extra = Some(Box::new(Extra::Payee(payee)));
        Self { extra, ..Self::new(Reason::NoSuchPayee, detail) }
    }

    /// Says which leg it is about, if it is about one of several `payees`.
    pub(super) fn among_payees(self, names: &Names, payees: &[Naming]) -> Self {
        let (Some(&Extra::Payee(payee)), [_, _, ..]) = (self.extra.as_deref(), payees) else {
            return self;
        };
        let is_meant =
            |&it: &Naming| it == payee || names.payee(it).is_ok_and(|it| payee == it.into());
        match payees.iter().position(is_meant) {
            Some(position) => self.in_leg(position),
            None => self,
        }
    }

    /// Says which leg it is about, counting from 0.
    pub(super) fn in_leg(self, position: usize) -> Self {
        if self.leg.or(self.step).is_some() || self.reason.is_transient() {
            return self;
        }
        let detail = format!("in leg {position}: {}", self.detail);
        Self { leg: position.try_into().ok(), detail, ..self }
    }

    /// Says which step of an entry it is about, counting from 0. That takes the place of a leg.
    pub(super) fn in_step(self, position: usize) -> Self {
        if self.step.is_some() || self.reason.is_transient() {
            return self;
        }
        let own =
            self.leg.and_then(|_| self.detail.split_once(": ")).map_or(&*self.detail, |it| it.1);
        let detail = format!("in step {position}: {own}");
        Self { step: position.try_into().ok(), leg: None, detail, ..self }
    }

    /// The payee that it is about, or else the failure that it came from.
    pub(super) fn culprit(&self) -> Option<Either<Naming, Failure>> {
        match *self.extra.as_deref()? {
            Extra::Payee(payee) => Some(Either::Left(payee)),
            Extra::Cause(failure) => Some(Either::Right(failure)),
            _ => None,
        }
    }

    pub(super) fn unknown_name(&self) -> Option<Naming> {
        let &Extra::Payee(name) = self.extra.as_deref()? else { return None };
        name.alias().map(|_| name)
    }

    /// It is no success, because the key's `transfer` may be another request's.
    pub(super) fn uncompared(transfer: Transfer, currencies: Arc<Currencies>) -> Self {
        let detail = "the key has an outcome, but a payee's name could not be read, so it may be \
                      another request's; send the same request with the same key to find out";
        Self { detail: detail.into(), ..Self::unfinished(transfer, currencies) }
    }

    /// Says which transfer of a batch it is about.
    pub(super) fn at(self, index: usize) -> Self {
        Self { detail: format!("in transfers[{index}]: {}", self.detail), ..self }
    }

    pub(super) fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }
}

impl From<TokenError> for Problem {
    fn from(error: TokenError) -> Self {
        let reason = match error {
            TokenError::Missing => Reason::TokenMissing,
            TokenError::Invalid => Reason::TokenInvalid,
            TokenError::Expired => Reason::TokenExpired,
            TokenError::Revoked => Reason::TokenRevoked,
        };
        Self::new(reason, error)
    }
}

impl From<InvalidPayment> for Problem {
    fn from(why: InvalidPayment) -> Self {
        Self::malformed(why)
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let reason = match failure {
            Failure::KeyReused | Failure::KeyShared => Reason::KeyReused,
            Failure::Hold(_, HoldFault::Unknown)
            | Failure::NotFound
            | Failure::NoSuchHold
            | Failure::NoSuchLeg => Reason::NotFound,
            Failure::NoSuchAccount(_) | Failure::NoSuchName => Reason::NoSuchAccount,
            Failure::NoSuchPayee(payee) => return Self::about_payee(payee.into(), failure),
            Failure::NoPayeeInStep(step, payee) => {
                return Self::about_payee(payee.into(), failure).in_step(step.into());
            }
            Failure::NotOwner(_)
            | Failure::KeyLeftFree(_)
            | Failure::NotAllowed(_)
            | Failure::NoOfficer => Reason::NotOwner,
            Failure::WhichLeg | Failure::CurrencyNeeded => Reason::Malformed,
            Failure::NoCredit(_) => Reason::NoCredit,
            Failure::FundedLine(_) => Reason::FundedLine,
            Failure::NameTaken => Reason::NameTaken,
            Failure::Hold(_, HoldFault::Changed) => Reason::Unavailable,
            Failure::Hold(..) | Failure::ExceedsHold(_) => Reason::ExceedsHold,
            Failure::ExceedsRefundable(_) => Reason::ExceedsRefundable,
            Failure::NotCredited => Reason::NotCredited,
            Failure::NotRefundable(why) => {
                let extra = Some(Box::new(Extra::Condition(why)));
                return Self { extra, ..Self::new(Reason::NotRefundable, why) };
            }
            Failure::CannotFund(_) | Failure::NoLender => Reason::CannotFund,
            Failure::Unavailable(Some(refusal @ Refusal::NeedsOperator)) => {
                return Error::Refused(refusal).into();
            }
            Failure::DestinationBusy => Reason::DestinationBusy,
            Failure::Full(_) | Failure::Unavailable(Some(Refusal::Overloaded { .. })) => {
                Reason::Overloaded
            }
            Failure::Restored => Reason::RestoredLedger,
            Failure::OldKey(effect) => {
                return Self::new(Reason::RestoredLedger, failure).with_effect(effect);
            }
            Failure::Forgotten(effect) => {
                return Self::new(Reason::NotKept, failure).with_effect(effect);
            }
            Failure::LostAmounts => {
                let extra = Some(Box::new(Extra::Effect(None)));
                return Self { extra, ..Self::new(Reason::RestoredLedger, failure) };
            }
            Failure::Refused(refusal) => return Error::Refused(refusal).into(),
            Failure::BadLane(_) | Failure::LoanChanged | Failure::Unavailable(_) => {
                Reason::Unavailable
            }
            Failure::Unknown | Failure::Overtaken => Reason::Unknown,
        };
        let has_a_step = matches!(reason, Reason::NoSuchAccount | Reason::NotOwner)
            || matches!(failure, Failure::Hold(..) | Failure::NoCredit(_) | Failure::FundedLine(_));
        let extra = has_a_step.then(|| Box::new(Extra::Cause(failure)));
        Self { extra, ..Self::new(reason, failure) }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let reason = match error {
            Error::Refused(Refusal::NoSuchAccount(_)) => Reason::NoSuchAccount,
            Error::Refused(Refusal::Pruned(kept)) if kept != Cursor::default() => {
                let extra = Some(Box::new(Extra::Kept(kept)));
                return Self { extra, ..Self::new(Reason::NotKept, error) };
            }
            Error::Refused(Refusal::NotKept | Refusal::Pruned(_)) => Reason::NotKept,
            Error::Refused(Refusal::NeedsOperator) => Reason::NeedsOperator,
            Error::Refused(Refusal::TooLarge) => Reason::TooLarge,
            Error::Refused(Refusal::Overloaded { .. }) => Reason::Overloaded,
            Error::Malformed(_) | Error::OtherLedger => Reason::Malformed,
            Error::Token(_) | Error::Forbidden(_) => {
                return Self::new(Reason::Unavailable, "the nodes refuse this teller's own token");
            }
            _ => Reason::Unavailable,
        };
        Self::new(reason, error)
    }
}

impl Serialize for Problem {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct View<'a> {
            r#type: String,
            title: String,
            status: u16,
            detail: &'a str,
            reason: &'a str,
            outcome: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            retry_after_ms: Option<u128>,
            #[serde(skip_serializing_if = "Option::is_none")]
            leg: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")]
            step: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")]
            transfer: Option<TransferView<'a>>,
            #[serde(skip_serializing_if = "Option::is_none")]
            from: Option<String>,
            #[serde(skip_serializing_if = "Option::is_none")]
            condition: Option<&'static str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            effect: Option<&'static str>,
        }

        let reason: &str = self.reason.into();
        let (transfer, from) = match self.extra.as_deref() {
            Some(Extra::Transfer(it, known)) => (Some(TransferView::new(it, known)), None),
            Some(Extra::Kept(cursor)) => (None, Some(cursor.to_string())),
            Some(Extra::Payee(_) | Extra::Cause(_) | Extra::Condition(_) | Extra::Effect(_))
            | None => (None, None),
        };
        let effect = match self.extra.as_deref() {
            Some(Extra::Effect(effect)) => Some(effect.map_or("lost", Into::into)),
            _ => None,
        };
        let view = View {
            r#type: format!("urn:kedge:problem:{reason}"),
            title: reason.replace('_', " "),
            status: self.status.as_u16(),
            detail: &self.detail,
            reason,
            outcome: match self.reason {
                Reason::Unknown => "unknown",
                Reason::WaitTimedOut | Reason::PartlyReturned => "acknowledged",
                Reason::NotKept if effect.is_some() => "acknowledged",
                _ => "refused",
            },
            retry_after_ms: self.reason.is_transient().then_some(RETRY_AFTER.as_millis()),
            leg: self.leg,
            step: self.step,
            transfer,
            from,
            effect,
            condition: match self.extra.as_deref() {
                Some(Extra::Condition(why)) => Some(why.into()),
                _ => None,
            },
        };
        view.serialize(serializer)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = respond(self.status, &self, 512);
        let mut set =
            |name, text| response.headers_mut().insert(name, HeaderValue::from_static(text));
        set(header::CONTENT_TYPE, "application/problem+json");
        if self.reason.is_transient() {
            set(header::RETRY_AFTER, "1");
        }
        if self.reason == Reason::UnsupportedEncoding {
            set(header::ACCEPT_ENCODING, "identity");
        }
        if self.status == StatusCode::UNAUTHORIZED {
            set(header::WWW_AUTHENTICATE, "Bearer");
        }
        response
    }
}
