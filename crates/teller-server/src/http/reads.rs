//! Reading what came of a key or a transfer.

use std::{pin::pin, slice};

use axum::response::Response;
use futures_util::future::{Either, select};
use kedge_ledger::ScopedKey;
use kedge_teller::{Answer, Call, Content, Failure, FullId, Marked, Task, TransferId, WaitFor};
use tokio::time::timeout;

use super::{
    Caller, Problem,
    fields::Text,
    writes::{currencies_of, transfer_in},
};

pub(super) async fn key(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.scoped_key().await?;
    let patience = caller.time_left() / 2;
    let answer = {
        let mut read = pin!(caller.run(Task::read_key(id, false)));
        match timeout(patience, &mut read).await {
            Ok(read) => read?,
            Err(_) => Box::pin(with_debit(&caller, id, read)).await?,
        }
    };
    caller.show(answer).await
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
            claim.into_iter().for_each(Content::deny_refund);
            let known = caller.known_for(currencies_of(&debit), slice::from_ref(&debit)).await?;
            Err(problem.with_transfer(debit, known))
        }
        (_, read) => read,
    }
}

pub(super) async fn transfer(mut caller: Caller) -> Result<Response, Problem> {
    let Text(id) = caller.path::<Text<Marked<FullId>>>().await?;
    let is_covered = caller.permit.covers(id.0.id.payer());
    let read = async {
        let id = id.on(caller.app.mark())?;
        let order = match id.id {
            TransferId::Key(key) => return caller.run(Task::read_key(key, true)).await,
            TransferId::Nonce(order) => order,
        };
        let recorded =
            caller.app.client.corroborating().order(order).await?.ok_or(Failure::NotFound)?;
        let mut transfer = transfer_in(caller.run(Task::read_record(recorded)).await?);
        caller.ensure_names(id, &recorded).await?;
        // A record does not tell the loop which committee showed it.
        transfer.block.rebuilds = id.rebuild.map_or(0, |edition| edition.0 as u32);
        Ok(Answer::Transfer(transfer))
    };
    // The id of a line from a hold or a till begins with that account, and not with the payer's.
    match read.await {
        Ok(Answer::Transfer(it)) if !caller.permit.covers(it.id.payer()) => {
            Err(Problem::uncovered())
        }
        Ok(answer) => caller.show(answer).await,
        Err(problem) if is_covered => Err(problem),
        Err(problem) => Err(caller.conceal(problem)),
    }
}
