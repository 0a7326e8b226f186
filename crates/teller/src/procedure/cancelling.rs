//! Cancelling a key without using up what is another owner's.
//!
//! A teller can freeze an account that is not its custodian's, and must be able to call that off. So
//! each change of an account also uses the custodian's [twin](kedge_ledger::Key::twin_for) of its key,
//! and in another's account it is only the twin that is cancelled.

use kedge_ledger::ScopedKey;

use super::{
    desk::{Desk, Halt},
    payee_keys::cancel_noticed,
};
use crate::{Answer, Failure, Status, Task, Transfer, WaitFor};

impl Task {
    /// Like [`cancel`](Self::cancel). But if the teller lacks the key of the scope's owner, that owner
    /// can still use the key, so this fails with [`Failure::KeyLeftFree`]. It also calls off what a hold's
    /// payee has asked for with the key, or else gives the outcome of that.
    pub fn cancel_as_owner(id: ScopedKey) -> Self {
        Self::procedure(
            id,
            |desk, id| async move { cancel_all(&desk, id).await.map(Answer::Transfer) },
        )
    }

    /// The same for that very key alone, whoever else has used one like it.
    pub fn cancel_only(id: ScopedKey) -> Self {
        Self::procedure(id, |desk, id| async move { cancel(&desk, id).await.map(Answer::Transfer) })
    }
}

async fn cancel_all(desk: &Desk, id: ScopedKey) -> Result<Transfer, Halt> {
    let first = match cancel(&desk.until(WaitFor::Acknowledged), id).await {
        // That also says that a change is called off, which must come as far as the caller asked.
        Err(Halt::Failed(Failure::KeyLeftFree(_))) => return cancel(desk, id).await,
        first => first?,
    };
    if first.status == Status::Cancelled {
        cancel_noticed(desk, id).await?;
    }
    if desk.wait_for == WaitFor::Acknowledged {
        return Ok(first);
    }
    // If a rebuild has lost the first, what was seen after it does not count.
    let as_first = |it: Transfer| match it.block == first.block {
        true => Ok(Transfer { replayed: first.replayed, ..it }),
        false => Err(Failure::Unknown),
    };
    match cancel(desk, id).await {
        Ok(it) => Ok(as_first(it)?),
        Err(Halt::Unfinished(it)) => Err(Halt::Unfinished(as_first(*it)?.into())),
        Err(halt) => Err(halt),
    }
}

async fn cancel(desk: &Desk, id: ScopedKey) -> Result<Transfer, Halt> {
    match desk.transfer(Task::cancel(id).0).await {
        Err(Halt::Failed(Failure::NotOwner(_))) => {
            let twin = desk.twin_of(id).ok_or(Failure::NotOwner(id.scope))?;
            outcome_by_twin(id, desk.transfer(Task::cancel(twin).0).await)
        }
        outcome => outcome,
    }
}

/// What the caller of key `id` is told of its twin's outcome. A change has used both keys, but the
/// twin's cancellation is never the key's own, even while it is not final.
pub(super) fn outcome_by_twin(
    id: ScopedKey,
    twins: Result<Transfer, Halt>,
) -> Result<Transfer, Halt> {
    match twins {
        Ok(it) if it.status == Status::Cancelled => Err(Failure::KeyLeftFree(id.scope).into()),
        Err(Halt::Unfinished(it)) if it.status == Status::Cancelled => Err(Failure::Unknown.into()),
        change => change,
    }
}

impl Desk {
    /// The custodian's twin of a key, if there is a custodian.
    pub(super) fn twin_of(&self, id: ScopedKey) -> Option<ScopedKey> {
        Some(ScopedKey { key: id.key.twin_for(self.custodian().ok()?), ..id })
    }
}
