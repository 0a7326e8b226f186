//! Reading what came of a key or a transfer.

use axum::response::Response;
use kedge_teller::{Answer, Failure, Marked, Task, TransferId};

use super::{Caller, Problem, fields::Text};

pub(super) async fn key(mut caller: Caller) -> Result<Response, Problem> {
    let task = Task::read_key(caller.scoped_key().await?, false);
    caller.show(caller.run(task).await?).await
}

pub(super) async fn transfer(mut caller: Caller) -> Result<Response, Problem> {
    let Text(id) = caller.path::<Text<Marked<TransferId>>>().await?;
    let is_covered = caller.permit.covers(id.0.payer());
    let read = async {
        let task = match id.on(caller.app.mark())? {
            TransferId::Key(key) => Task::read_key(key, true),
            TransferId::Nonce(order) => {
                Task::read_record(caller.app.client.order(order).await?.ok_or(Failure::NotFound)?)
            }
        };
        caller.run(task).await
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
