//! What a restored ledger says of a request before anything else: whether its key was used in the old one.
//!
//! A caller who is refused for another reason, such as an old id, pays in another way. So a route asks here
//! as soon as it knows its key's scope.

use kedge_ledger::ScopedKey;
use kedge_teller::{Failure, Task};

use super::{Caller, Problem};

impl Caller {
    /// Fails if the backup that this ledger began from has the key `id`.
    pub(super) fn ensure_new(&self, id: ScopedKey) -> Result<(), Problem> {
        let refusal = self.app.teller.old_keys.as_ref().and_then(|it| it.refusal(id));
        refusal.map_or(Ok(()), |it| Err(it.into()))
    }

    /// Fails if the key of a write is old, whether or not a `task` could be made of it. It also fails if that
    /// works out its amounts, and may be a lost request, which met other balances.
    ///
    /// A lost shard's keys are not known. But a payer makes its lost payments before any other, so a leg like
    /// one of those is taken for it until the payer has passed that payment's nonce.
    pub(super) async fn heed_restore(
        &self,
        id: ScopedKey,
        task: Option<&Task>,
    ) -> Result<(), Problem> {
        let Some(task) = task else { return self.ensure_new(id) };
        let legs = task.reckonings();
        // The teller's loop looks up the keys of any other task.
        let Some(old_keys) = self.app.teller.old_keys.as_ref().filter(|_| !legs.is_empty()) else {
            return Ok(());
        };
        self.ensure_new(id)?;
        if old_keys.has_lost_request(id)? {
            return Err(Failure::LostAmounts.into());
        }
        for terms @ (payer, ..) in legs {
            let Some(lost) = old_keys.last_lost(terms)? else { continue };
            match self.holder(payer).await {
                Ok(holder) if holder.account.nonce <= lost => {
                    return Err(Failure::LostAmounts.into());
                }
                Err(problem) if problem.reason.is_transient() => return Err(problem),
                Ok(_) | Err(_) => {}
            }
        }
        Ok(())
    }
}
