//! HTTP and JSON, on the same port as gRPC.
//!
//! A call here is turned into a call of the `Ledger` service, so the two cannot differ in their
//! rules, scopes or limits. What is added is a bound on the size and the time of each request.

mod calls;
mod console;
mod json;
mod lookups;
mod metrics;
mod overview;
mod parameters;
mod problem;
mod records;
mod spares;
mod statements;
mod verdict;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::{Query, Request, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    middleware::{Next, from_fn, from_fn_with_state, map_response},
    response::Response,
    routing::get,
};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use kedge_api::{Error, LEVEL_HEADER, Malformed, TokenError, proto::question::Feed};
use kedge_service::Refusal;
use tokio::time::timeout;
use tonic::Status;
use utoipa::{
    OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::problem::Problem;
use crate::{
    Gateway, ledger,
    meter::OpenCall,
    sight::Sight,
    tokens::{Caller, Reach, Tokens},
};

/// The largest body that is read. The largest submission takes three quarters of it.
pub(crate) const MAX_BODY_BYTES: usize = 1 << 20;
/// A byte of JSON is paid for as this many bytes of gRPC.
const JSON_COST: usize = 3;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Kedge",
        description = "A sharded payments ledger. Any node answers for the whole of it. \
            docs/integrating/api.md is the guide, and \
            docs/integrating/paying-by-nonce.md#signing gives the bytes that are signed."
    ),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct Document;

/// Everything that is not gRPC. The routes above the guard need a token.
pub(crate) fn routes(gateway: Arc<Gateway>, tokens: Tokens) -> Router {
    Router::from(calls::routes())
        .route("/metrics", get(metrics::scrape))
        .route("/console/overview", get(overview::get).with_state(Arc::default()))
        .merge(lookups::routes())
        .route_layer(from_fn_with_state(Arc::new((gateway.clone(), tokens)), guard))
        .merge(console::routes())
        .route("/livez", get("alive\n"))
        .route("/readyz", get(async move |check| metrics::readiness(&gateway, check)))
        .route(
            "/v1/openapi.json",
            get(async || ([(CONTENT_TYPE, "application/json")], DOCUMENT.as_str())),
        )
        .layer(from_fn(parameters::refuse_unknown))
        // A wrong method is told so, whatever its parameters.
        .method_not_allowed_fallback(async || StatusCode::METHOD_NOT_ALLOWED)
        .layer(map_response(problem::explain))
}

/// Anybody may ask for it, so it is written only once.
static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    let routes = OpenApiRouter::with_openapi(Document::openapi()).merge(calls::routes());
    let mut document = routes.into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document.to_json().expect("the document has only strings as keys")
});

/// The holder of a good token, at this gateway.
#[derive(Clone)]
struct Guest {
    gateway: Arc<Gateway>,
    caller: Arc<Caller>,
    call: Arc<OpenCall>,
    sight: Sight,
}

/// Reads no body before the token is known to be good, and makes the token pay for large ones.
async fn guard(
    State(door): State<Arc<(Arc<Gateway>, Tokens)>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (mut head, body) = request.into_parts();
    let (gateway, tokens) = &*door;
    let caller = tokens.identify(&head.headers).map_err(Error::from)?;
    caller.ensure_admitted(Reach::Ledger)?;
    let call = head.extensions.remove().ok_or(Error::from(TokenError::Missing))?;
    let level =
        Query::<json::Level>::try_from_uri(&head.uri).map_err(|it| Malformed(it.body_text()))?;
    let guest = Guest { gateway: gateway.clone(), caller, call, sight: Sight::at(level.0.level) };
    let body = guest.read(body).await?;
    head.extensions.insert(guest.clone());
    let is_read = guest.caller.is_reader() || head.method == Method::GET;
    let response = next.run(Request::from_parts(head, body.into())).await;
    let paid = guest.pay_for_reply(response.body().size_hint().lower() as usize).await;
    // A payment may have been made by now, so a want of pages is then no refusal.
    paid.map_err(|error| if is_read { error } else { Error::Unknown })?;
    Ok(response)
}

impl Guest {
    fn ledger(&self) -> ledger::Service {
        ledger::Service(self.gateway.clone())
    }

    /// `message`, as it would have come by gRPC.
    fn sends<M>(&self, message: impl Into<M>) -> tonic::Request<M> {
        let mut request = tonic::Request::new(message.into());
        request.extensions_mut().insert(self.caller.clone());
        request.extensions_mut().insert(self.call.clone());
        if self.sight == Sight::Whole {
            request.metadata_mut().insert(LEVEL_HEADER, Feed::WHOLE.into());
        }
        request
    }

    async fn read(&self, body: Body) -> Result<Bytes, Problem> {
        if body.is_end_stream() {
            return Ok(Bytes::new());
        }
        let (_, body, _lease) = self.ledger().admit(self.sends::<Body>(body)).await?;
        let patience = Duration::from_millis(self.caller.limits.settings.unsent_ms.into());
        let (error, status) = match timeout(patience, Limited::new(body, MAX_BODY_BYTES).collect())
            .await
        {
            Ok(Ok(body)) => {
                let body = body.to_bytes();
                self.pay_for(body.len()).await;
                return Ok(body);
            }
            Ok(Err(error)) if error.is::<LengthLimitError>() => {
                (Error::from(Refusal::TooLarge), StatusCode::PAYLOAD_TOO_LARGE)
            }
            // The meter may have had no room for it, which is no fault of the request's.
            Ok(Err(error)) => match Error::in_status(&Status::from_error(error)) {
                Some(full) => return Err(full.into()),
                None => (Malformed("the body broke off".into()).into(), StatusCode::BAD_REQUEST),
            },
            Err(_) => {
                let late = Malformed(format!("the body did not arrive within {patience:?}"));
                (late.into(), StatusCode::REQUEST_TIMEOUT)
            }
        };
        Err(Problem::from(error).with_status(status))
    }

    /// A reply is charged for its memory while it waits for its turn.
    async fn pay_for_reply(&self, length_bytes: usize) -> Result<(), Error> {
        let _pages = self.caller.charge(length_bytes)?;
        self.pay_for(length_bytes).await;
        Ok(())
    }

    /// JSON is read and written on the thread that carries payments, so it is paced like reads.
    async fn pay_for(&self, length_bytes: usize) {
        self.caller.limits.pay_for_reply(&self.caller.usage, JSON_COST * length_bytes).await;
    }
}
