//! Cancelling a key without using up what is another owner's.
//!
//! A teller can freeze an account that is not its custodian's, and must be able to call that off. So
//! each change of an account also uses the custodian's [twin](kedge_ledger::Key::twin_for) of its key,
//! and in another's account it is only the twin that is cancelled.

use kedge_ledger::ScopedKey;

use super::desk::{Desk, Halt};
use crate::{Answer, Failure, Status, Task};

impl Task {
    /// Like [`cancel`](Self::cancel). But if the teller lacks the key of the scope's owner, that owner
    /// can still use the key, so this fails with [`Failure::KeyLeftFree`].
    pub fn cancel_as_owner(id: ScopedKey) -> Self {
        Self::procedure(id, cancel)
    }
}

async fn cancel(desk: Desk, id: ScopedKey) -> Result<Answer, Halt> {
    // Below level 4, a shard lets any officer use up any account's keys.
    let may_try = desk.is_strict || desk.signs_for(&desk.account(id.scope).await?).await;
    let Task(first) = if may_try { Task::cancel(id) } else { Task::read_key(id, true) };
    let outcome = match desk.transfer(first).await {
        Err(Halt::Failed(Failure::NotFound | Failure::NotOwner(_))) => {
            let twin = desk.twin_of(id).ok_or(Failure::NotOwner(id.scope))?;
            match desk.transfer(Task::cancel(twin).0).await {
                Ok(unused) if unused.status == Status::Cancelled => {
                    Err(Failure::KeyLeftFree(id.scope).into())
                }
                // The twin's cancellation is not the key's outcome, also while it is not final.
                Err(Halt::Unfinished(it)) if it.status == Status::Cancelled => {
                    Err(Failure::Unknown.into())
                }
                change => change,
            }
        }
        outcome => outcome,
    };
    outcome.map(Answer::Transfer)
}

impl Desk {
    /// The custodian's twin of a key, if there is a custodian.
    pub(super) fn twin_of(&self, id: ScopedKey) -> Option<ScopedKey> {
        Some(ScopedKey { key: id.key.twin_for(self.custodian().ok()?), ..id })
    }
}
