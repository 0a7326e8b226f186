//! Reading a transfer by its id.

use axum::response::Response;
use kedge_ledger::{OrderId, Record};
use kedge_service::Recorded;
use kedge_teller::{Answer, Failure, FullId, Marked, Task, Transfer, TransferId};

use super::{Caller, Problem, Reason, fields::Text, writes::transfer_in};

pub(super) async fn transfer(caller: Caller) -> Result<Response, Problem> {
    let Text(id) = caller.id_in_path::<Text<Marked<FullId>>>()?;
    let payer = id.0.id.payer();

    let read = async {
        let id = id.on(caller.app.mark())?;
        let order = match id.id {
            TransferId::Key(key) => return caller.run(Task::read_key(key, true)).await,
            TransferId::Entry(entry) => {
                return Ok(Answer::Transfer(caller.entry(Task::trace_named_entry(entry)).await?));
            }
            TransferId::Nonce(order) => order,
        };
        let (recorded, mut transfer) = caller.transfer_of(order).await?;
        caller.ensure_names(id, &recorded).await?;
        // A record does not tell the loop which committee showed it.
        if (transfer.block.shard, transfer.block.height) == recorded.block() {
            transfer.block.rebuilds = id.rebuild.map_or(0, |edition| edition.0 as u32);
        }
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

impl Caller {
    /// The record that took a nonce, and the transfer that it is a leg of.
    async fn transfer_of(&self, order: OrderId) -> Result<(Recorded, Transfer), Problem> {
        match self.run(Task::trace_transfer(order)).await {
            Ok(Answer::Traced(mut found)) => {
                self.name_dealer(&mut found.1).await?;
                return Ok(*found);
            }
            Err(problem) if problem.reason != Reason::NotFound => return Err(problem),
            _ => {}
        }
        let client = self.app.client.corroborating();
        let recorded = Box::pin(client.order(order)).await?.ok_or(Failure::NotFound)?;
        let transfer = match recorded.record {
            Record::Debited(_, entry) => self.entry(Task::trace_entry(entry)).await?,
            _ => transfer_in(self.run(Task::read_record(recorded)).await?),
        };
        Ok((recorded, transfer))
    }

    /// The travelling entry that `trace` reads, with the committee whose endings its first legs' ids have.
    async fn entry(&self, trace: Task) -> Result<Transfer, Problem> {
        let Answer::Traced(found) = self.run(trace).await? else {
            unreachable!("it traces an entry")
        };
        let (first, mut entry) = *found;
        let rebuild =
            self.known_as_of(&first).await?.rebuilds.behind(first.block(), entry.id.payer());
        entry.block.rebuilds = rebuild.map_or(0, |edition| edition.0 as u32);
        Ok(entry)
    }
}
