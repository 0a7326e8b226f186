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
use kedge_teller::{Answer, Call, Content, Task, WaitFor};
use serde::Deserialize;
use tokio::time::timeout;

use super::{
    Caller, Problem, decode,
    fields::{self, Text, Timeout, survives_tidying},
    no_such_route, parse,
    writes::currencies_of,
};

const CANCEL: &str = "/cancel";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    account: Text<Naming>,
    key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CancelRequest {
    account: Text<Naming>,
    key: String,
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
    let ReadRequest { account, key } = parse(&Box::pin(caller.body()).await?)?;
    caller.forget_head();
    // It changes nothing, so it fails as any other read does.
    caller.head.method = Method::GET;
    let id = Box::pin(caller.scoped_key(account.0, &key)).await?;
    caller.read_key(id).await
}

pub(super) async fn read_by_path(mut caller: Caller) -> Result<Response, Problem> {
    let id = Box::pin(caller.key_in_path("")).await?;
    caller.forget_head();
    caller.read_key(id).await
}

pub(super) async fn cancel_by_body(mut caller: Caller) -> Result<Response, Problem> {
    let CancelRequest { account, key, wait_for, timeout_ms } = parse(&caller.body().await?)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    let id = caller.scoped_key(account.0, &key).await?;
    caller.cancel_key(id).await
}

pub(super) async fn cancel_by_path(mut caller: Caller) -> Result<Response, Problem> {
    let body = caller.body().await?;
    if !caller.head.uri.path().ends_with(CANCEL) {
        return Ok(wrong_method(&caller.head.uri));
    }
    let wait = if body.is_empty() { Wait::default() } else { parse(&body)? };
    (caller.wait_for, caller.timeout) = (wait.wait_for.0, wait.timeout_ms.0);
    let id = caller.key_in_path(CANCEL).await?;
    caller.cancel_key(id).await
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

    async fn read_key(&self, id: ScopedKey) -> Result<Response, Problem> {
        let patience = self.time_left() / 2;
        let mut read = pin!(self.run(Task::read_key(id, false)));
        let answer = timeout(patience, &mut read).await;
        Box::pin(async move {
            let answer = match answer {
                Ok(read) => read?,
                Err(_) => Box::pin(with_debit(self, id, read)).await?,
            };
            self.show(answer).await
        })
        .await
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
