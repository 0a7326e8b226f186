//! Reading a transfer by its id.

use axum::response::Response;
use kedge_teller::{Answer, Failure, FullId, Marked, Task, TransferId};

use super::{Caller, Problem, fields::Text, writes::transfer_in};

pub(super) async fn transfer(caller: Caller) -> Result<Response, Problem> {
    let Text(id) = caller.id_in_path::<Text<Marked<FullId>>>()?;
    let payer = id.0.id.payer();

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
        Ok(Answer::Transfer(it)) if !caller.may_read(&it).await? => Err(Problem::uncovered()),
        Ok(answer) => {
            if let Answer::Transfer(transfer) = &answer {
                caller.ensure_shows_transfer(transfer).await?;
            }
            caller.show(answer).await
        }
        Err(problem) if caller.covers(payer).await? => Err(caller.censor(payer, problem).await),
        Err(problem) => Err(caller.censor(payer, caller.conceal(problem)).await),
    }
}
