//! What is said of one order, as news of it comes.

use std::time::Instant;

use kedge_client::{Error, EventKind, Outcome};
use kedge_ledger::{AccountId, Nonce, Order, OrderId};
use kedge_service::{Recorded, Refusal};
use serde::{Serialize, Serializer};

use super::{goal::Goal, loss::Doubt};
use crate::{output::Unpaid, record::RecordView};

const OTHER_TERMS: &str = "the payment that has the nonce was sent with this salt, so it is your own, \
    with another payee, amount or reference; do not pay anew. Its own terms tell how it ended";
pub(super) const UNSALTED_REPLAY: &str = "cannot tell: an identical payment already had the nonce, and \
    without --salt it may be yours or another caller's. `kedge payment PAYER NONCE` tells how it ended. \
    Give the salt that the first run printed; with a nonce of your own, give your own from the first run on";
const NO_SALT: &str = "refused: the order has had no effect, and never will. But if its first run printed \
    a salt, give --salt too before you pay anew, which tells whether the other order is your own";
const NAMED_NONCE: &str = "unknown: the payment may yet be made; run the same command again, or \
    `kedge cancel PAYER NONCE`";

/// One order. Its times are milliseconds since it was submitted.
#[derive(Serialize)]
pub(super) struct Followed {
    /// The line of stdin that it came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) line: Option<u64>,
    payer: AccountId,
    nonce: Nonce,
    #[serde(serialize_with = "in_hexadecimal")]
    pub(super) salt: Option<[u8; 16]>,
    pub(super) outcome: String,
    /// Whether the ledger had the same order already. A payment for which this command picked the
    /// nonce is always its own.
    replayed: bool,
    acknowledged_ms: Option<f64>,
    final_ms: Option<f64>,
    credited_ms: Option<f64>,
    #[serde(skip)]
    pub(super) order: Order,
    #[serde(skip)]
    pub(super) since: Instant,
    /// Whether this command picked the nonce.
    #[serde(skip)]
    is_new: bool,
    /// Whether nothing that is still to come can change the exit code.
    #[serde(skip)]
    pub(super) is_decided: bool,
    /// Whether its money has left the payer's shard.
    #[serde(skip)]
    pub(super) has_left: bool,
    /// Whether it has reached its stage, and waits only for word that its payee takes it.
    #[serde(skip)]
    pub(super) awaits_payee: bool,
    /// What to say in the end, if the usual words for its exit code would mislead.
    #[serde(skip)]
    pub(super) advice: Option<&'static str>,
}

/// The name of an event, what more there is to say, and whether it is a failure.
pub(super) type Told = (&'static str, String, Option<Unpaid>);

impl Followed {
    pub(super) fn new(
        order: Order,
        salt: Option<[u8; 16]>,
        line: Option<u64>,
        is_new: bool,
    ) -> Self {
        let OrderId { payer, nonce } = order.id();
        Self {
            line,
            payer,
            nonce,
            salt,
            outcome: "unknown".into(),
            replayed: false,
            acknowledged_ms: None,
            final_ms: None,
            credited_ms: None,
            order,
            since: Instant::now(),
            is_new,
            is_decided: false,
            has_left: false,
            awaits_payee: false,
            advice: None,
        }
    }

    /// How to send the same again, if this command has made it up.
    pub(super) fn way_to_resend(&self) -> Option<String> {
        let (id, salt) = (self.order.id(), hex::encode(self.salt.filter(|_| self.is_new)?));
        let line = self.line.map(|line| format!("line {line}: ")).unwrap_or_default();
        Some(format!(
            "{line}sending {id}; to send it again, add --nonce {} --salt {salt}",
            id.nonce
        ))
    }

    pub(super) fn advance(&mut self, event: &EventKind, waited_ms: f64, until: Goal) -> Told {
        let (stage, detail, unpaid) = match event {
            EventKind::Acknowledged { recorded, replayed } => {
                self.replayed = *replayed && !self.is_new;
                return self.acknowledged(recorded, waited_ms, until);
            }
            EventKind::Final => {
                self.final_ms = Some(waited_ms);
                return ("final", "its block is proved and anchored".into(), None);
            }
            EventKind::Expired if self.is_decided => return ("not final yet", String::new(), None),
            EventKind::Expired if self.awaits_payee => {
                let detail = "it may be returned, as no shard has said that the payee takes it";
                return ("timed out", detail.into(), Some(Unpaid::Pending));
            }
            EventKind::Expired if self.credited_ms.is_some() => {
                return (
                    "timed out",
                    "it is credited, and not final yet".into(),
                    Some(Unpaid::Pending),
                );
            }
            EventKind::Expired => return ("timed out", String::new(), Some(Unpaid::Pending)),
            EventKind::InDoubt => return ("in doubt", "still trying".into(), None),
            EventKind::Credited(_) => {
                self.credited_ms = Some(waited_ms);
                ("credited", "the payee can spend it".into(), None)
            }
            EventKind::Returned(_) => ("returned", "no such payee".into(), Some(Unpaid::Declined)),
            // Even a first run cannot tell a rival from its own resend, sent meanwhile with no salt.
            EventKind::Lookalike(winner) => {
                let winner = RecordView::from(&winner.record);
                let detail = format!("an identical payment with no salt has the nonce: {winner}");
                ("cannot tell", detail, Some(Unpaid::Lookalike))
            }
            EventKind::Conflict(winner) => self.lost_to(winner),
            EventKind::Refused(error) => self.refused(error),
            EventKind::NotKept => ("not kept", String::new(), Some(Unpaid::NotKept)),
            EventKind::Unknown => ("unknown", String::new(), Some(Unpaid::Unknown)),
        };
        self.advice = match (unpaid, self.order) {
            (Some(Unpaid::Refused), Order::Pay(_)) if self.salt.is_none() => Some(NO_SALT),
            (Some(Unpaid::Unknown), Order::Pay(_)) if !self.is_new => Some(NAMED_NONCE),
            _ => None,
        };
        self.outcome = if unpaid.is_some() && !detail.is_empty() {
            format!("{stage}: {detail}")
        } else {
            stage.into()
        };
        (stage, detail, unpaid)
    }

    /// Ends a payment that has lost its nonce to `winner`, and still cannot be called unpaid.
    pub(super) fn doubt(&mut self, winner: &Recorded, doubt: Doubt) -> Told {
        let (stage, why, unpaid, advice) = match doubt {
            Doubt::OtherTerms => {
                ("cannot tell", "has this salt", Unpaid::Lookalike, Some(OTHER_TERMS))
            }
            Doubt::NotKept => ("not kept", "may have this salt", Unpaid::NotKept, None),
            Doubt::Unanswered => ("unknown", "may have this salt", Unpaid::Unknown, None),
        };
        let winner = RecordView::from(&winner.record);
        let detail = format!("the order that has the nonce {why}: {winner}");
        (self.outcome, self.advice) = (format!("{stage}: {detail}"), advice);
        (stage, detail, Some(unpaid))
    }

    fn acknowledged(&mut self, recorded: &Recorded, waited_ms: f64, until: Goal) -> Told {
        let outcome = Outcome::after(&recorded.record);
        let unpaid = matches!(outcome, Outcome::Declined(_)).then_some(Unpaid::Declined);
        self.acknowledged_ms = Some(waited_ms);
        self.credited_ms = (outcome == Outcome::Credited).then_some(waited_ms);
        self.outcome = outcome.to_string();
        self.has_left = recorded.record.departure().is_some();
        self.is_decided =
            unpaid.is_some() || outcome == Outcome::Credited && !until.needs_finality();
        let replay = match outcome {
            _ if !self.replayed => "",
            Outcome::Declined(_) => "; it had already been declined",
            Outcome::Cancelled => "; it had already been cancelled",
            _ => "; it had already been made",
        };
        ("acknowledged", format!("{outcome}; in block {}{replay}", recorded.place.height), unpaid)
    }

    /// Whether what was acknowledged could be another caller's identical payment.
    pub(super) fn is_unsalted_replay(&self) -> bool {
        self.replayed && self.salt.is_none() && matches!(self.order, Order::Pay(_))
    }

    fn lost_to(&self, winner: &Recorded) -> Told {
        let is_identical = !self.is_new && winner.record.order() == Some(self.order);
        let caution = if is_identical { "; it was sent with another salt" } else { "" };
        let unpaid = match self.order {
            Order::Pay(_) => Unpaid::Refused,
            Order::Cancel(_) => Unpaid::TooLate,
        };
        let winner = RecordView::from(&winner.record);
        ("conflict", format!("another order has the nonce: {winner}{caution}"), Some(unpaid))
    }

    /// A refusal speaks only for this run's attempts, and any nonce that is known may have had others.
    fn refused(&self, error: &Error) -> Told {
        let reason = match error {
            Error::Refused(Refusal::NotOwner(_)) => format!("{error}; give its key with --key"),
            Error::Refused(Refusal::NonceGap(OrderId { payer, nonce })) if !self.is_new => {
                format!("{error}; send that one, or `kedge cancel {payer} {nonce}`")
            }
            _ => error.to_string(),
        };
        let others = if self.is_new { "a resend" } else { "an earlier one" };
        let detail = format!("this attempt was refused, but {others} may count: {reason}");
        ("unknown", detail, Some(Unpaid::Unknown))
    }
}

/// As `--salt` takes it.
fn in_hexadecimal<S: Serializer>(salt: &Option<[u8; 16]>, to: S) -> Result<S::Ok, S::Error> {
    salt.map(hex::encode).serialize(to)
}
