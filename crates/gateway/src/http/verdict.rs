//! Which HTTP status the outcomes of a call's orders get.

use axum::http::StatusCode;
use kedge_api::{
    Stage,
    proto::{Payment, payment::State},
};

/// Why a call whose orders have answers is no success.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shortfall {
    /// Some order has not reached the stage that was asked for.
    Unfinished,
    /// No payee has any of the money.
    Unpaid,
    /// Some order failed, and the caller cannot take it that nobody was paid.
    Mixed,
}

impl Shortfall {
    /// That of a call which waited for `stage`, unless each of its orders has done what it asked.
    pub(super) fn of(payments: &[Payment], stage: Stage) -> Option<Self> {
        let all = Vec::from_iter(payments.iter().map(|payment| Self::of_one(payment, stage)));
        match all.first() {
            _ if all.contains(&Some(Self::Unfinished)) => Some(Self::Unfinished),
            Some(&first) if all.iter().all(|&it| it == first) => first,
            _ => Some(Self::Mixed),
        }
    }

    fn of_one(payment: &Payment, stage: Stage) -> Option<Self> {
        let once_reached = match payment.state() {
            State::InFlight if stage == Stage::Credited => return Some(Self::Unfinished),
            // Only a cancellation is told `cancelled`. A transfer that loses to one has a conflict.
            State::Credited | State::InFlight | State::Cancelled => None,
            State::Declined | State::Returned => Some(Self::Unpaid),
            State::Conflict | State::Lookalike | State::NotKept | State::Refused => {
                return Some(Self::Mixed);
            }
            _ => return Some(Self::Unfinished),
        };
        let is_early = stage == Stage::Final && !payment.is_final;
        if is_early { Some(Self::Unfinished) } else { once_reached }
    }

    /// Its status, its reason, and what it means.
    pub(super) fn describe(self) -> (StatusCode, &'static str, &'static str) {
        match self {
            Self::Unfinished => (
                StatusCode::GATEWAY_TIMEOUT,
                "wait_timed_out",
                "an order has not got as far as `wait_for`; send the same request to go on waiting",
            ),
            Self::Unpaid => (
                StatusCode::PAYMENT_REQUIRED,
                "not_paid",
                "no payee has any of the money, and each nonce is used",
            ),
            Self::Mixed => (
                StatusCode::CONFLICT,
                "not_all_paid",
                "an order did not do what it asked; `payments` has the state of each",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_money_that_has_got_as_far_as_was_asked_is_a_success() {
        use Shortfall::{Mixed, Unfinished, Unpaid};
        use State::{
            Cancelled, Conflict, Credited, Declined, InFlight, NotKept, Returned, Unknown,
        };
        for (states, stage, expected) in [
            (&[Credited, InFlight, Cancelled][..], Stage::Acknowledged, None),
            (&[Credited, InFlight], Stage::Credited, Some(Unfinished)),
            (&[Credited], Stage::Final, Some(Unfinished)),
            (&[Declined], Stage::Final, Some(Unfinished)),
            (&[Conflict, Unknown], Stage::Acknowledged, Some(Unfinished)),
            (&[Declined, Returned], Stage::Credited, Some(Unpaid)),
            (&[Declined, Credited], Stage::Credited, Some(Mixed)),
            (&[Declined, NotKept], Stage::Credited, Some(Mixed)),
            (&[Conflict], Stage::Credited, Some(Mixed)),
        ] {
            let payments = Vec::from_iter(states.iter().map(|&it| crate::paying::bare(it)));
            assert_eq!(Shortfall::of(&payments, stage), expected, "{states:?} at {stage:?}");
        }
    }
}
