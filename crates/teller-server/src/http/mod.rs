//! The routes, and what every call passes through: its token, and the limits on its body.

mod accounts;
mod bodies;
mod bounded;
pub(crate) mod direct;
mod entries;
mod events;
mod fields;
mod flaws;
mod health;
mod holds;
mod ids;
mod keys;
mod limits;
mod lost_names;
mod parents;
mod places;
mod placings;
mod privacy;
mod problem;
mod reads;
mod reason;
mod refund_claims;
mod refunds;
mod restored;
mod statements;
mod timing;
mod transfers;
mod verdict;
mod views;
mod writes;

use std::{
    borrow::Cow,
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::{FromRequestParts, Path, Query, Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, Uri, header, request::Parts},
    response::{IntoResponse, Response},
    routing::{MethodFilter, MethodRouter, get, on},
};
use futures_util::FutureExt;
use kedge_client::Client;
use kedge_service::Mark;
pub(crate) use kedge_teller::limits::MAX_TIMEOUT;
use kedge_teller::{Failure, TransferId, WaitFor, limits::Limit};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, value},
};

pub use self::transfers::MAX_BATCH_TRANSFERS;
use self::{
    bodies::{Bodies, discard},
    problem::Problem,
    reason::Reason,
    timing::{SERVER_TIMING, Timing, Trace},
};
pub(crate) use self::{events::Events, timing::Unread};
use crate::{
    Action, Handle, Permit, TokenError, TokenSecret, credentials::Credentials,
    custodians::Custodians, directory::Directory, handover::WAITS, metrics::Metrics,
};

/// How long a call waits, unless it says otherwise.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The operations that take query parameters.
const WITH_QUERY: [&str; 6] =
    ["listAccounts", "getStatement", "listHolds", "listRefunds", "listEvents", "streamEvents"];

const JSON: HeaderValue = HeaderValue::from_static("application/json");
const OPENAPI: &str = include_str!("../../openapi.json");

pub(crate) struct App {
    pub(crate) client: Client,
    pub(crate) directory: Directory,
    pub(crate) custodians: Arc<Custodians>,
    pub(crate) teller: Handle,
    pub(crate) events: Events,
    pub(crate) metrics: Metrics,
    token_secret: TokenSecret,
    pub(crate) credentials: Arc<Credentials>,
    bodies: Bodies,
}

/// A request whose token allows its route's action.
struct Caller {
    app: Arc<App>,
    permit: Permit,
    head: Box<Parts>,
    /// A body is not `Sync`.
    body: Mutex<Body>,
    wait_for: WaitFor,
    /// What its write is refused for, unless that is a resend.
    flaw: Option<flaws::Flaw>,
    /// How long its answer may take, from when it `began`, which is once its body has arrived.
    timeout: Duration,
    began: Instant,
}

pub(crate) fn routes(app: Arc<App>) -> Router {
    use Action::{Cancel, Freeze, Hold, Lend, Metrics, Open, Pay, Read, Refund, Rekey};
    let changes = [Freeze, Rekey, Lend];
    let update = guarded_by_any("updateAccount", (MethodFilter::PATCH, changes), accounts::update);
    let read_key = guarded_by_any("getKeyByBody", (MethodFilter::POST, [Read]), keys::read_by_body);
    let key_in_path = guarded("getKey", Read, keys::read_by_path)
        .merge(guarded("cancelKey", Cancel, keys::cancel_by_path))
        .fallback(async |uri| keys::wrong_method(&uri));
    Router::new()
        .route("/v1/transfers", guarded("createTransfer", Pay, transfers::create))
        .route("/v1/transfers/batch", guarded("createTransfers", Pay, transfers::create_many))
        .route("/v1/transfers/{id}", guarded("getTransfer", Read, reads::transfer))
        .route("/v1/transfers/{id}/refunds", guarded("createRefund", Refund, refunds::create))
        .route("/v1/transfers/{id}/refunds", guarded("listRefunds", Read, refunds::list))
        .route(
            "/v1/entries",
            guarded_by_any("createEntry", (MethodFilter::POST, entries::ACTIONS), entries::create),
        )
        .route("/v1/sweeps", guarded("createSweep", Pay, transfers::sweep))
        .route("/v1/exchanges", guarded("createExchange", Pay, transfers::exchange))
        .route("/v1/holds", guarded("createHold", Hold, holds::create))
        .route("/v1/holds/{id}", guarded("getHold", Read, holds::read))
        .route("/v1/holds/{id}/adjust", guarded("adjustHold", Hold, holds::adjust))
        .route("/v1/holds/{id}/capture", guarded("captureHold", Hold, holds::capture))
        .route("/v1/holds/{id}/release", guarded("releaseHold", Hold, holds::release))
        .route("/v1/currencies", guarded("listCurrencies", Read, accounts::currencies))
        .route("/v1/accounts", guarded("createAccount", Open, accounts::open))
        .route("/v1/accounts", guarded("listAccounts", Read, accounts::list))
        .route("/v1/accounts/{id}", guarded("getAccount", Read, accounts::read).merge(update))
        .route(
            "/v1/accounts/{id}/metadata",
            guarded("getAccountMetadata", Read, accounts::metadata),
        )
        .route("/v1/accounts/{id}/holds", guarded("listHolds", Read, holds::list))
        .route("/v1/accounts/{id}/statement", guarded("getStatement", Read, statements::read))
        .route("/v1/accounts/{id}/keys/{*key}", key_in_path)
        .route("/v1/keys/read", read_key)
        .route("/v1/keys/cancel", guarded("cancelKeyByBody", Cancel, keys::cancel_by_body))
        .route("/v1/events", guarded("listEvents", Action::Events, events::page))
        .route("/v1/events/stream", guarded("streamEvents", Action::Events, events::follow))
        .route("/metrics", guarded("metrics", Metrics, scrape))
        .route("/v1/openapi.json", get(([(header::CONTENT_TYPE, JSON)], OPENAPI)))
        .route("/livez", get("alive\n"))
        .route("/readyz", get(health::readiness))
        .fallback(async || no_such_route(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(async || no_such_route(StatusCode::METHOD_NOT_ALLOWED))
        .with_state(app)
}

/// A route that needs `action`. No body is kept before the token is known to be good.
fn guarded<F: Future<Output = Result<Response, Problem>> + Send + 'static>(
    operation: &'static str,
    action: Action,
    handler: fn(Caller) -> F,
) -> MethodRouter<Arc<App>> {
    use Action::{Cancel, Hold, Open, Pay, Refund};
    let method = match action {
        Pay | Cancel | Open | Hold | Refund => MethodFilter::POST,
        _ => MethodFilter::GET,
    };
    guarded_by_any(operation, (method, [action]), handler)
}

/// A route that needs one of `actions`. Its handler checks which.
fn guarded_by_any<
    const N: usize,
    F: Future<Output = Result<Response, Problem>> + Send + 'static,
>(
    operation: &'static str,
    (method, actions): (MethodFilter, [Action; N]),
    handler: fn(Caller) -> F,
) -> MethodRouter<Arc<App>> {
    on(method, move |State(app), request| answer(app, (operation, actions), handler, request))
}

/// What every call with a token passes through, whether the router has found its handler or not.
fn answer<const N: usize, F: Future<Output = Result<Response, Problem>>>(
    app: Arc<App>,
    (operation, actions): (&'static str, [Action; N]),
    handler: fn(Caller) -> F,
    request: Request,
) -> impl Future<Output = Response> {
    let (began, (head, body)) = (Instant::now(), request.into_parts());
    let (trace, Unread { waited: unread, refuses_reads }) =
        (Trace::of(&head.headers), head.extensions.get().copied().unwrap_or_default());
    let is_shed = refuses_reads && actions[..] == [Action::Read];
    let shed = |permit| if is_shed { Err(Failure::Full(Limit::Reads).into()) } else { Ok(permit) };
    let handling = match app.admit(operation, &actions, &head).and_then(shed) {
        Ok(permit) => {
            let (app, wait_for, timeout) = (app.clone(), WaitFor::default(), DEFAULT_TIMEOUT);
            let (head, body, flaw) = (Box::new(head), Mutex::new(body), None);
            handler(Caller { app, permit, head, body, wait_for, flaw, timeout, began })
                .left_future()
        }
        Err(problem) => Box::pin(discard(body)).map(|()| Err(problem)).right_future(),
    };
    let finish = move |result: Result<Response, Problem>| {
        let mut response = result.map_err(|problem| app.explain(problem)).into_response();
        let timing = Timing { unread, waits: WAITS.get().get(), served: began.elapsed() };
        app.metrics.note_call(operation, response.status().as_u16(), unread + timing.served);
        // A reader of events waits for them on purpose.
        if actions[0] != Action::Events {
            timing.log_if_slow((operation, actions[0] == Action::Read), response.status(), &trace);
        }
        response.headers_mut().insert(SERVER_TIMING, timing.header());
        response
    };
    WAITS.scope(Cell::default(), handling.map(finish))
}

/// Whether a call asks how the teller is doing, and so is answered however far it is behind.
pub(crate) fn is_probe(uri: &Uri) -> bool {
    matches!(uri.path(), "/livez" | "/readyz" | "/metrics")
}

/// The answer to a call that has lain unread for too long.
pub(crate) async fn turn_away(body: Body) -> Response {
    discard(body).await;
    Problem::new(Reason::Overloaded, "this teller is behind, and has not read the call")
        .into_response()
}

/// It is not `not_found`, which a caller would take to mean that a key is unused.
fn no_such_route(status: StatusCode) -> Problem {
    Problem::malformed("there is no such call; /v1/openapi.json lists them").with_status(status)
}

async fn scrape(caller: Caller) -> Result<Response, Problem> {
    let media_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")];
    Ok((media_type, caller.app.metrics.text()).into_response())
}

impl App {
    pub(crate) fn new(
        client: Client,
        teller: Handle,
        events: Events,
        custodians: Arc<Custodians>,
        token_secret: TokenSecret,
        credentials: Arc<Credentials>,
    ) -> Self {
        let metrics = Metrics::new(teller.vitals.clone());
        let directory = Directory::new(&client);
        Self {
            client,
            directory,
            custodians,
            teller,
            events,
            metrics,
            token_secret,
            credentials,
            bodies: Bodies::default(),
        }
    }

    pub(crate) fn permit(&self, headers: &HeaderMap) -> Result<Permit, TokenError> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let (scheme, token) = value.and_then(|it| it.split_once(' ')).ok_or(TokenError::Missing)?;
        if !scheme.eq_ignore_ascii_case("bearer") {
            return Err(TokenError::Missing);
        }
        let permit = self.token_secret.check(token.trim(), jiff::Timestamp::now().as_second())?;
        if self.credentials.is_revoked(permit.id) {
            return Err(TokenError::Revoked);
        }
        Ok(permit)
    }

    /// What the ids of this ledger's transfers and holds end with.
    fn mark(&self) -> Option<Mark> {
        TransferId::mark_on(self.client.genesis())
    }

    fn admit(&self, operation: &str, actions: &[Action], head: &Parts) -> Result<Permit, Problem> {
        let permit = self.permit(&head.headers)?;
        if !actions.iter().any(|action| permit.actions.contains(action)) {
            return Err(Problem::lacks(actions[0]));
        }
        // One that was ignored would get the answer to another question than the caller asked.
        if !WITH_QUERY.contains(&operation) && head.uri.query().is_some_and(|it| !it.is_empty()) {
            return Err(Problem::malformed("this call takes no query parameters"));
        }
        Ok(permit)
    }
}

impl Caller {
    fn query<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        let query = Query::try_from_uri(&self.head.uri);
        query.map(|Query(it)| it).map_err(|rejection| Problem::malformed(rejection.body_text()))
    }

    /// The headers and the path hold on to the connection's buffer, and a wait can be long.
    fn forget_head(&mut self) {
        (self.head.headers, self.head.uri) = Default::default();
    }

    /// The `{id}` of a path that begins `/v1/KIND/{id}`.
    fn id_in_path<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        let id = decode(self.head.uri.path().split('/').nth(3).unwrap_or_default())?;
        T::deserialize(value::StrDeserializer::<value::Error>::new(&id))
            .map_err(|error| Problem::malformed(format!("Invalid URL: {error}")))
    }

    /// The parameters that the router has found. A [direct] call has none.
    async fn path<T: DeserializeOwned + Send>(&mut self) -> Result<T, Problem> {
        let path = Path::from_request_parts(&mut self.head, &()).await;
        path.map(|Path(it)| it).map_err(|rejection| Problem::malformed(rejection.body_text()))
    }

    async fn body(&mut self) -> Result<Bytes, Problem> {
        let body = std::mem::take(self.body.get_mut());
        let body = self.app.bodies.read(self.permit.id, body).await?;
        if !body.is_empty() {
            bodies::check_encoding(&self.head.headers)?;
        }
        self.began = Instant::now();
        Ok(body)
    }
}

fn decode(part_of_path: &str) -> Result<Cow<'_, str>, Problem> {
    let text = percent_decode_str(part_of_path).decode_utf8();
    text.map_err(|_| Problem::malformed("a path must be UTF-8"))
}

/// Serde would also fill a struct from an array, by position.
fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Problem> {
    let text = str::from_utf8(body).map_err(|_| Problem::malformed("the body must be UTF-8"))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    if !text.trim_start().starts_with('{') {
        return Err(Problem::malformed("the body must be a JSON object"));
    }
    serde_json::from_str(text).map_err(Problem::malformed)
}

fn respond(status: StatusCode, value: &impl Serialize, usual_bytes: usize) -> Response {
    let mut body = Vec::with_capacity(usual_bytes);
    serde_json::to_writer(&mut body, value).expect("every view has only strings as keys");
    body.push(b'\n');
    (status, [(header::CONTENT_TYPE, JSON)], Body::from(body)).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A call holds its handler's whole future while it waits, so a large one is written to cold memory.
    #[test]
    fn the_usual_calls_do_not_carry_the_futures_of_rare_questions() {
        fn bytes<F>(_handler: fn(Caller) -> F) -> usize {
            size_of::<F>()
        }
        let sizes = [bytes(transfers::create), bytes(accounts::read), bytes(keys::read_by_path)];
        assert!(
            sizes.iter().all(|&it| it < 1536),
            "{sizes:?}: box what comes before or after the wait"
        );
    }
}
