//! Cancelling a key, which is for its account's owner alone.

use kedge_ledger::ScopedKey;

use super::desk::{Desk, Halt};
use crate::{Answer, Failure, Task};

impl Task {
    /// Like [`cancel`](Self::cancel), but only if the teller has the key of the scope's owner. Below
    /// level 4, a shard lets any officer use up any account's keys.
    pub fn cancel_as_owner(id: ScopedKey) -> Self {
        Self::procedure(id, cancel)
    }
}

async fn cancel(desk: Desk, id: ScopedKey) -> Result<Answer, Halt> {
    let may = desk.is_strict || desk.signs_for(&desk.account(id.scope).await?).await;
    let Task(work) = if may { Task::cancel(id) } else { Task::read_key(id, true) };
    match desk.transfer(work).await {
        Err(Halt::Failed(Failure::NotFound)) => Err(Failure::NotOwner(id.scope).into()),
        outcome => outcome.map(Answer::Transfer),
    }
}
