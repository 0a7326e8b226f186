//! Reading and cancelling a key.
//!
//! A proxy may decode, tidy or fold a path, and a key that it changes is another key. So the key and
//! its account can come in the body. In a path, a key is all that follows `/keys/`, since a proxy may
//! have decoded its slashes, and no new write can use a key that [tidying](survives_tidying) changes.

use std::{pin::pin, slice};

use axum::{
    http::{Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use futures_util::future::{Either, select};
use kedge_ledger::ScopedKey;
use kedge_service::Naming;
use kedge_teller::{Answer, Call, Content, Failure, HoldId, Marked, Status, Task, WaitFor};
use serde::Deserialize;
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason, decode,
    fields::{self, Text, Timeout, survives_tidying},
    holds::key_for,
    no_such_route, parse,
    writes::currencies_of,
};

const CANCEL: &str = "/cancel";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    account: Text<Naming>,
    key: String,
    #[serde(default, deserialize_with = "fields::not_null")]
    hold: Option<Text<Marked<HoldId>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CancelRequest {
    account: Text<Naming>,
    key: String,
    #[serde(default, deserialize_with = "fields::not_null")]
    hold: Option<Text<Marked<HoldId>>>,
    #[serde(default)]
    wait_for: Text<WaitFor>,
    #[serde(default)]
    timeout_ms: Timeout,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Wait {
    wait_for: Text<WaitFor>,
    timeout_ms: Timeout,
}

pub(super) async fn read_by_body(mut caller: Caller) -> Result<Response, Problem> {
    let ReadRequest { account, key, hold } = parse(&Box::pin(caller.body()).await?)?;
    caller.forget_head();
    // It changes nothing, so it fails as any other read does.
    caller.head.method = Method::GET;
    let id = Box::pin(caller.scoped_key(account.0, &key)).await?;
    let Some(Text(hold)) = hold else { return caller.read_key(id).await };
    let Some(id) = Box::pin(caller.payees_key(id, hold)).await? else {
        return caller.read_key(id).await;
    };
    Box::pin(async { caller.show(caller.outcome_of(id).await?).await }).await
}

pub(super) async fn read_by_path(mut caller: Caller) -> Result<Response, Problem> {
    let id = Box::pin(caller.key_in_path("")).await?;
    caller.forget_head();
    caller.read_key(id).await
}

pub(super) async fn cancel_by_body(mut caller: Caller) -> Result<Response, Problem> {
    let CancelRequest { account, key, hold, wait_for, timeout_ms } = parse(&caller.body().await?)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    let id = caller.scoped_key(account.0, &key).await?;
    let Some(Text(hold)) = hold else { return caller.cancel_key(id).await };
    let Some(id) = caller.payees_key(id, hold).await? else { return caller.cancel_key(id).await };
    caller.show(caller.write(id, Ok(Task::cancel_only(id))).await?).await
}

pub(super) async fn cancel_by_path(mut caller: Caller) -> Result<Response, Problem> {
    let body = caller.body().await?;
    if !caller.head.uri.path().ends_with(CANCEL) {
        return Ok(wrong_method(&caller.head.uri));
    }
    let wait = if body.is_empty() { Wait::default() } else { parse(&body)? };
    (caller.wait_for, caller.timeout) = (wait.wait_for.0, wait.timeout_ms.0);
    let id = caller.key_in_path(CANCEL).await?;
    ensure_plain(&caller.head.uri)?;
    caller.cancel_key(id).await
}

/// A key that a path must encode looks the same as another that a proxy has decoded. To cancel that other
/// key would tell the caller that its own has paid nobody.
fn ensure_plain(uri: &Uri) -> Result<(), Problem> {
    let key = uri.path().splitn(6, '/').nth(5).and_then(|it| it.strip_suffix(CANCEL));
    let is_unreserved = |it: u8| it.is_ascii_alphanumeric() || b"-._~".contains(&it);
    if key.is_some_and(|it| it.bytes().all(is_unreserved)) {
        return Ok(());
    }
    Err(Problem::malformed(
        "a path cancels only a key of ASCII letters, digits, `-`, `.`, `_` and `~`, since a proxy may \
         decode any other. Send the key in the body of /v1/keys/cancel",
    ))
}

/// The answer to a method that the call in this path does not have.
pub(super) fn wrong_method(uri: &Uri) -> Response {
    let methods = if uri.path().ends_with(CANCEL) { "POST" } else { "GET,HEAD" };
    ([(header::ALLOW, methods)], no_such_route(StatusCode::METHOD_NOT_ALLOWED)).into_response()
}

impl Caller {
    async fn scoped_key(&self, account: Naming, text: &str) -> Result<ScopedKey, Problem> {
        let key = fields::key(text, &self.app.teller)?;
        let scope = self.subject(account).await?;
        self.ensure_shown(scope).await?;
        Ok(ScopedKey { scope, key })
    }

    /// The account and the key in a path that must have this `ending` after them.
    async fn key_in_path(&self, ending: &str) -> Result<ScopedKey, Problem> {
        let (Text(account), as_sent) = (self.id_in_path::<Text<Naming>>()?, self.head.uri.path());
        let rest = decode(as_sent.splitn(6, '/').nth(5).unwrap_or_default())?;
        let text = rest.strip_suffix(ending).ok_or_else(|| no_such_route(StatusCode::NOT_FOUND))?;
        if !survives_tidying(as_sent.strip_prefix('/').unwrap_or(as_sent)) {
            return Err(Problem::malformed(
                "a path can have no empty segment, `.` or `..`; percent-encode the key, or send it \
                 in the body of /v1/keys/read or /v1/keys/cancel",
            ));
        }
        self.scoped_key(account, text).await
    }

    async fn cancel_key(&self, id: ScopedKey) -> Result<Response, Problem> {
        self.show(self.write(id, Ok(Task::cancel_as_owner(id))).await?).await
    }

    /// The key under which a call about `hold` runs, if the account of `id` makes it with that key.
    /// A payer has none: its key is the same with any hold, and a payee may have used one like it.
    async fn payees_key(
        &self,
        id: ScopedKey,
        hold: Marked<HoldId>,
    ) -> Result<Option<ScopedKey>, Problem> {
        self.ensure_new(key_for(
            (hold.0, Some(id.scope).filter(|&it| it != hold.0.payer)),
            id.key,
        ))?;
        let hold = hold.on(self.app.mark())?;
        if id.scope == hold.payer {
            return Ok(None);
        }
        self.ensure_shown(hold.payer).await?;
        let own = key_for((hold, Some(id.scope)), id.key);
        // Nobody but its payee may leave records in the payer's account. A used key needs no proof of that.
        let is_used = matches!(self.peek(Task::recall(own)).await, Answer::Transfer(_));
        if is_used || self.payee_of(hold).await? == id.scope {
            return Ok(Some(own));
        }
        Err(Failure::NoSuchHold.into())
    }

    async fn read_key(&self, id: ScopedKey) -> Result<Response, Problem> {
        let own = self.outcome_of(id).await;
        let is_cancelled = match &own {
            Ok(Answer::Transfer(it)) => (it.status == Status::Cancelled).then_some(true),
            Err(problem) if problem.reason == Reason::NotFound => Some(false),
            _ => None,
        };
        Box::pin(async move {
            if let Some(is_cancelled) = is_cancelled {
                self.run(Task::ensure_unshared(id, is_cancelled)).await?;
            }
            self.show(own?).await
        })
        .await
    }

    async fn outcome_of(&self, id: ScopedKey) -> Result<Answer, Problem> {
        let patience = self.time_left() / 2;
        let mut read = pin!(self.run(Task::read_key(id, false)));
        match timeout(patience, &mut read).await {
            Ok(read) => read,
            Err(_) => Box::pin(with_debit(self, id, read)).await,
        }
    }
}

/// Goes on with a slow `read` of a key. If it fails for a payee's shard, the problem shows the debit.
async fn with_debit(
    caller: &Caller,
    id: ScopedKey,
    read: impl Future<Output = Result<Answer, Problem>> + Unpin,
) -> Result<Answer, Problem> {
    let (tasks, timeout) = (vec![Task::recall(id)], caller.time_left());
    let debit = caller.app.teller.call(Call { tasks, wait_for: WaitFor::Acknowledged, timeout });
    let (mut debit, read) = match select(read, pin!(debit)).await {
        Either::Left((read, _)) => return read,
        Either::Right(unfinished) => unfinished,
    };
    match (debit.next(), read.await) {
        (Some(Answer::Transfer(mut debit)), Err(problem)) if problem.reason.is_transient() => {
            debit.replayed = false;
            // Its claim cannot be checked without that shard.
            let claim = debit.content.as_mut().filter(|it| it.refund_of().is_some());
            claim.into_iter().for_each(Content::doubt_refund);
            caller.name_dealer(&mut debit).await?;
            let known = caller.known_for(currencies_of(&debit), slice::from_ref(&debit)).await?;
            Err(problem.with_transfer(debit, known))
        }
        (_, read) => read,
    }
}
