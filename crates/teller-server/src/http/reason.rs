//! Why a call fails. The comment on each reason becomes its row in `docs/reference/errors.md`.

use axum::http::StatusCode;

#[derive(Clone, Copy, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Reason {
    /// 400: The body, path, query or key does not parse or breaks a limit, or a field is unknown. A leg
    /// pays nothing or pays its own payer. A refund of a split names no `leg`. A transfer or sweep
    /// names no `currency`, and its payer does not hold the first. An entry visits over 8 buckets, or
    /// visits two and does more than pay and check. A call that does not exist gets this reason with 404 or 405.
    Malformed,
    /// 413: The body is over 4 MiB, or the request would not fit in one of this ledger's blocks.
    TooLarge,
    /// 401: The call has no header `Authorization: Bearer`.
    TokenMissing,
    /// 401: The token does not parse, or was not made with this teller's secret for this ledger.
    TokenInvalid,
    /// 401: The token's time has passed.
    TokenExpired,
    /// 401: The token's id is in the teller's `revoked_tokens`.
    TokenRevoked,
    /// 403: The token lacks the call's action, or does not cover an account that the call needs. A
    /// token for some accounts also gets this where another answer would tell what exists beyond them.
    Forbidden,
    /// 403: The teller does not hold the account's signing key, or its lanes lack the right that the
    /// call needs. The account may also be a lane or a hold, or be frozen against a new owner. Or it
    /// would have both a `max` and an overdraft that another account funds.
    NotOwner,
    /// 404: There is no such key, transfer, leg or hold so far. An attempt that is on its way may yet
    /// use the key.
    NotFound,
    /// 404: The payer, or the account that the call reads or changes, does not exist, or is where a
    /// hold is kept.
    NoSuchAccount,
    /// 404: No account has a payee's name. Or a payee of a split, an entry, a hold or an exchange does
    /// not exist, is closed, or has another currency. Or a closed account would be lent money.
    NoSuchPayee,
    /// 409: This account has used the key for a call with other content, which may have been paid. Or a
    /// read or a cancellation could mean several calls, of which one is by a hold's payee.
    KeyReused,
    /// 409: The answer needs history that has been pruned or lost. For a statement, `from` is where
    /// what is left begins.
    NotKept,
    /// 409: The ledger was restored from a backup. The key was or may have been used before that, the
    /// id or cursor is the old ledger's, or the operator has yet to run `kedge teller accept-restore`.
    RestoredLedger,
    /// 429: The teller or the shard has reached a limit: on open calls, on one payer's or one shard's
    /// backlog, on reads, on readers of events, or on a bucket's holds.
    Overloaded,
    /// 429: Too many payments are already waiting for a payee's shard.
    DestinationBusy,
    /// 503: A shard or the object store did not answer in time, or the teller cannot use the nodes or
    /// is stopping. This call had no effect. A body that takes over 10 s to arrive gets this reason
    /// with 408.
    Unavailable,
    /// 504: The time ran out while the write may have been executed, or may yet be. Or its key is used,
    /// and the outcome cannot be read just now.
    Unknown,
    /// 504: The key has an outcome, but it did not get as far as `wait_for` in time, or could not be
    /// compared with this call. `transfer` has the outcome so far. A closing that still waits for
    /// exchanges has none.
    WaitTimedOut,
    /// 503: The shard is stopped until an operator runs the command in `detail`. This call had no
    /// effect.
    NeedsOperator,
    /// 409: An account with another currency or owner has the name.
    NameTaken,
    /// 409: The key was cancelled before this write could use it, so nothing was done.
    KeyCancelled,
    /// 409: A capture's amount, or the sum of its legs, is more than the hold. Or a payee would make its
    /// hold larger or longer. Or the hold has changed 1,000 times, and can only be ended.
    ExceedsHold,
    /// 409: A refund is for more than is left of its leg, or nothing is left.
    ExceedsRefundable,
    /// 409: The leg that is to be refunded is still between shards.
    NotCredited,
    /// 409: The leg can never be refunded. `condition` is `leg_not_paid`, `leg_returned`,
    /// `leg_is_refund`, `leg_in_exchange` (the other side was paid too), `leg_is_internal` (a hold's,
    /// till's or credit line's own payment), or `too_many_refunds` (it has 1,000).
    NotRefundable,
    /// 409: An exchange's dealer or an overdraft's lender is short of money, frozen, closed, or in
    /// another currency. Or there is no account `@float:CODE` to lend.
    CannotFund,
    /// 409: Some legs have come back to the payer, and all else that the call did stands: other legs, or
    /// a change of a hold or an account. `transfer.legs` says which.
    PartlyReturned,
    /// 415: The body has a `Content-Encoding` or `Transfer-Encoding` such as `gzip`.
    UnsupportedEncoding,
    /// 409: A new `limit` would repay a credit line whose lender the kept history does not show, and
    /// the call names no `lender`.
    LenderUnknown,
    /// 409: History shows that another account than `lender` lent the money of this credit line.
    WrongLender,
    /// 403: A `min`, a conversion or `force` needs the ledger to lend, and so does a new `limit` once debts
    /// are allowed. But they are not, or the teller's lanes lack the right `credit`, or the account is not
    /// the custodian's.
    NoCredit,
    /// 409: The ledger would lend to an account whose credit line another account has funded, so convert
    /// that first. Or a conversion's `lent` is not what the account has been lent.
    FundedLine,
}

impl Reason {
    pub(super) fn status(self) -> StatusCode {
        match self {
            Self::Malformed => StatusCode::BAD_REQUEST,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedEncoding => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::TokenMissing | Self::TokenInvalid | Self::TokenExpired | Self::TokenRevoked => {
                StatusCode::UNAUTHORIZED
            }
            Self::Forbidden | Self::NotOwner | Self::NoCredit => StatusCode::FORBIDDEN,
            Self::NotFound | Self::NoSuchAccount | Self::NoSuchPayee => StatusCode::NOT_FOUND,
            Self::KeyReused
            | Self::NotKept
            | Self::RestoredLedger
            | Self::NameTaken
            | Self::KeyCancelled
            | Self::ExceedsHold
            | Self::ExceedsRefundable
            | Self::NotCredited
            | Self::NotRefundable
            | Self::LenderUnknown
            | Self::WrongLender
            | Self::FundedLine
            | Self::CannotFund
            | Self::PartlyReturned => StatusCode::CONFLICT,
            Self::Overloaded | Self::DestinationBusy => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable | Self::NeedsOperator => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unknown | Self::WaitTimedOut => StatusCode::GATEWAY_TIMEOUT,
        }
    }

    pub(super) fn is_transient(self) -> bool {
        self.status() == StatusCode::TOO_MANY_REQUESTS || self.status().is_server_error()
    }
}

#[cfg(test)]
mod tests {
    use strum::VariantArray;

    use super::*;

    #[test]
    fn the_openapi_document_lists_every_reason() {
        let document: serde_json::Value = serde_json::from_str(crate::http::OPENAPI).unwrap();
        let listed = &document["components"]["schemas"]["ProblemReason"]["enum"];
        let names = Vec::from_iter(Reason::VARIANTS.iter().map(<&str>::from));
        assert_eq!(*listed, serde_json::json!(names));
    }

    #[test]
    fn the_manual_gives_every_reason_its_status_and_a_condition() {
        let page = include_str!("../../../../docs/reference/errors.md");
        for reason in Reason::VARIANTS {
            let start = format!("| `{}` | {} | ", <&str>::from(reason), reason.status().as_u16());
            let row = page.lines().find(|line| line.starts_with(&start));
            assert!(row.is_some_and(|it| it.ends_with(". |")), "{start}: run `cargo xtask docs`");
        }
    }
}
