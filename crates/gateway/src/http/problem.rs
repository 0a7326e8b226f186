//! Errors, as RFC 9457 has them.

use std::collections::BTreeMap;

use axum::{
    Json,
    body::to_bytes,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use kedge_api::{
    Error, Malformed,
    proto::{self, failure::Reason},
};
use kedge_service::Refusal;
use serde::Serialize;
use tonic::{Code, Status};
use utoipa::{
    IntoResponses, ToSchema,
    openapi::{self, Content, Ref, RefOr, ResponseBuilder},
};

use super::{
    records::{Payment, word},
    verdict::Shortfall,
};

const MEDIA_TYPE: &str = "application/problem+json";
/// The longest explanation that is passed on from the parser. It may quote the request.
const MAX_DETAIL_BYTES: usize = 1024;
/// A wait can end at once, if too many calls wait for one shard.
const RESEND_AFTER_MS: u64 = 100;

/// Each status that an error can have, and the gRPC codes that it stands for.
const STATUSES: &[(u16, &[Code], &str)] = &[
    (400, &[Code::InvalidArgument], "Malformed, badly signed, or for another ledger."),
    (401, &[Code::Unauthenticated], "The token is missing or no good."),
    (402, &[], "`not_paid`: each order is declined or returned, so no payee has any of the money."),
    (
        403,
        &[Code::PermissionDenied],
        "The token's scope is too narrow, or the signer is not the owner.",
    ),
    (404, &[Code::NotFound], "There is no such account or record."),
    (408, &[], "The body came too slowly."),
    (
        409,
        &[Code::FailedPrecondition, Code::OutOfRange],
        "It does not fit the ledger as it stands: a nonce or a height has not been reached or is no longer kept. Or `not_all_paid`: some order did not do what it asked.",
    ),
    (413, &[], "The body is over 1 MiB."),
    (415, &[], "The body is not `application/json`."),
    (429, &[Code::ResourceExhausted], "A limit has been reached. `Retry-After` says for how long."),
    (502, &[Code::Internal], "Another node's reply did not pass its checks."),
    (
        503,
        &[Code::Unavailable],
        "The shard has no majority, or cannot be reached. `Retry-After` says when to try again.",
    ),
    (
        504,
        &[Code::Unknown],
        "The outcome is unknown, or with `wait_timed_out` has not got as far as `wait_for`. Send the same orders again, or cancel them.",
    ),
];

/// Why a call failed. Go by `outcome`, and not by the status, which a proxy could have made.
#[derive(Serialize, ToSchema)]
pub(crate) struct Problem {
    /// `urn:kedge:problem:` and then the reason.
    r#type: String,
    /// The reason, in words.
    title: String,
    /// The HTTP status.
    status: u16,
    /// What went wrong, for people.
    detail: String,
    #[schema(inline)]
    outcome: Outcome,
    /// A `Failure.Reason` of the gRPC schema, in lower case. With `payments` it is `not_paid`,
    /// `not_all_paid` or `wait_timed_out`. More may be added.
    #[schema(examples("nonce_gap", "queue_full", "bad_signature"))]
    reason: String,
    /// How long to wait before sending the same again. It is absent if that will not help.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u64>,
    /// With `nonce_gap`: the nonce that must come first.
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<u64>,
    /// With `pruned`: the cursor that a statement or a feed can go on from.
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<String>,
    /// The account, shard or scope that the reason speaks of, if it speaks of one.
    subject: u64,
    /// What is known of each order, if the call got that far.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    payments: Vec<Payment>,
}

/// `refused`: this call had no effect, and never will. `unknown`: its orders may yet take effect.
/// `acknowledged`: each order's outcome is in `payments`.
#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Refused,
    Unknown,
    Acknowledged,
}

impl Problem {
    /// The answer to a call whose orders came to these `payments`.
    pub(super) fn short(shortfall: Shortfall, payments: Vec<Payment>) -> Self {
        let (status, reason, detail) = shortfall.describe();
        let is_over = shortfall != Shortfall::Unfinished;
        Self {
            r#type: format!("urn:kedge:problem:{reason}"),
            title: reason.replace('_', " "),
            status: status.as_u16(),
            detail: detail.into(),
            outcome: if is_over { Outcome::Acknowledged } else { Outcome::Unknown },
            reason: reason.into(),
            retry_after_ms: (!is_over).then_some(RESEND_AFTER_MS),
            nonce: None,
            from: None,
            subject: 0,
            payments,
        }
    }

    pub(super) fn with_status(self, status: StatusCode) -> Self {
        Self { status: status.as_u16(), ..self }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let found = STATUSES.iter().find(|(_, codes, _)| codes.contains(&error.code()));
        let from = if let Error::Refused(Refusal::Pruned(it)) = error {
            Some(it.to_string())
        } else {
            None
        };
        let failure = proto::Failure::from(error);
        let reason = failure.reason();
        let name = word(reason.as_str_name());
        Self {
            r#type: format!("urn:kedge:problem:{name}"),
            title: name.replace('_', " "),
            status: found.map_or(500, |&(status, ..)| status),
            detail: failure.message,
            outcome: if reason == Reason::Unknown { Outcome::Unknown } else { Outcome::Refused },
            reason: name,
            retry_after_ms: failure.retry_after_us.map(|wait| wait.div_ceil(1000)),
            nonce: (reason == Reason::NonceGap).then_some(failure.nonce),
            from,
            subject: failure.subject,
            payments: Vec::new(),
        }
    }
}

/// A status that gives no reason promises nothing.
impl From<Status> for Problem {
    fn from(status: Status) -> Self {
        Error::in_status(&status).unwrap_or(Error::Unknown).into()
    }
}

impl From<Malformed> for Problem {
    fn from(malformed: Malformed) -> Self {
        Error::from(malformed).into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("the statuses are listed here");
        let seconds = self.retry_after_ms.map(|wait| wait.div_ceil(1000).to_string());
        let retry = seconds.map(|seconds| [(header::RETRY_AFTER, seconds)]);
        let challenge = (self.status == 401).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], retry, challenge, Json(self)).into_response()
    }
}

impl IntoResponses for Problem {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let describe = |&(status, _, meaning): &(u16, _, &str)| {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new().description(meaning).content(MEDIA_TYPE, content);
            (status.to_string(), response.into())
        };
        STATUSES.iter().map(describe).collect()
    }
}

/// Makes a problem of what the router or a parser turned away, which no handler has seen.
pub(super) async fn explain(response: Response) -> Response {
    let (status, media_type) = (response.status(), response.headers().get(header::CONTENT_TYPE));
    if !status.is_client_error() || media_type.is_some_and(|it| it == MEDIA_TYPE) {
        return response;
    }
    let text = to_bytes(response.into_body(), MAX_DETAIL_BYTES).await.unwrap_or_default();
    let detail = match String::from_utf8_lossy(&text) {
        text if text.is_empty() => format!("{status}; /v1/openapi.json describes every call"),
        text => text.into_owned(),
    };
    let status =
        if status == StatusCode::UNPROCESSABLE_ENTITY { StatusCode::BAD_REQUEST } else { status };
    Problem::from(Malformed(detail)).with_status(status).into_response()
}
