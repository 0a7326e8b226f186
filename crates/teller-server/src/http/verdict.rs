//! Which HTTP status a write's outcome gets. Every write goes by this, alone or in a batch.

use axum::http::StatusCode;
use kedge_teller::Status;

use super::Reason;

/// What a caller who looks only at the HTTP status is told of an outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The money has got as far as the caller asked.
    Success,
    /// Nothing of it stands, so it is safe to pay again under a new key.
    Unpaid,
    /// It is neither, for this reason.
    Conflict(Reason, &'static str),
}

impl Verdict {
    /// For an outcome whose wait has ended. Only a short wait ends with money in flight.
    pub(super) fn of(status: Status) -> Self {
        match status {
            Status::Credited | Status::InFlight | Status::Done => Self::Success,
            Status::Declined { .. } | Status::Returned => Self::Unpaid,
            Status::Cancelled => {
                Self::Conflict(Reason::KeyCancelled, "this key was cancelled, so nothing was done")
            }
            Status::PartlyReturned => Self::Conflict(
                Reason::PartlyReturned,
                "some legs have come back, and all else that the call did stands; `transfer.legs` says which",
            ),
        }
    }

    pub(super) fn http_status(self) -> StatusCode {
        match self {
            Self::Success => StatusCode::OK,
            Self::Unpaid => StatusCode::PAYMENT_REQUIRED,
            Self::Conflict(reason, _) => reason.status(),
        }
    }
}
