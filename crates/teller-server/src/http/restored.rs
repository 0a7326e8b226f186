//! What a restored ledger says of a request before anything else: whether its key was used in the old one.
//!
//! A caller who is refused for another reason, such as an old id, pays in another way. So a route asks here
//! as soon as it knows its key's scope.

use kedge_client::Error;
use kedge_ledger::{Key, Order, ScopedKey};
use kedge_service::{Refusal, Selection};
use kedge_teller::{Failure, LegId, Reckoning, Task};

use super::{Caller, Problem};
use crate::{OldKeys, old_keys::LostPayments};

/// The size of the pages of a payer's statement that are searched for payments which were made again.
const PAGE_LINES: u32 = 1024;
/// A token that covers up to so many accounts, and not all, is told what came of an old refund of theirs.
const FEW_ACCOUNTS: usize = 1024;

impl Caller {
    /// Fails if the backup that this ledger began from has the key `id`.
    pub(super) fn ensure_new(&self, id: ScopedKey) -> Result<(), Problem> {
        let refusal = self.app.teller.old_keys.as_ref().and_then(|it| it.refusal(id));
        refusal.map_or(Ok(()), |it| Err(it.into()))
    }

    /// Fails if that backup has a refund with this `key` of the leg that is `named` so, by an account that
    /// the token covers. A backup knows a leg only by its own id, which the first shares with its transfer.
    pub(super) fn ensure_new_refund(&self, named: LegId, key: Key) -> Result<(), Problem> {
        let Some(old_keys) = &self.app.teller.old_keys else { return Ok(()) };
        let leg = LegId { position: named.position.filter(|&it| it > 0), ..named }.own();
        let Some(refusal) = leg.and_then(|it| old_keys.refusal_of_refund(it, key)) else {
            return Ok(());
        };
        let has_used_it = |scope| old_keys.refusal(ScopedKey { scope, key }).is_some();
        let is_own = self.permit.covers_all()
            || self.permit.few_accounts(FEW_ACCOUNTS).into_iter().flatten().any(has_used_it);
        if is_own { Err(refusal.into()) } else { Ok(()) }
    }

    /// Fails if the key of a write is old, whether or not a `task` could be made of it. It also fails if that
    /// works out its amounts, and may be a lost request, which met other balances.
    ///
    /// A lost shard's keys are not known. But a payer makes its lost payments before any other, so a leg like
    /// one of those is taken for it while that is still owed, unless its key is known to be new.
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
        let prefix = OldKeys::new_prefix(self.app.client.genesis());
        let key = self.head.headers.get("idempotency-key");
        if self.app.teller.takes_unlisted
            || key.is_some_and(|it| it.as_bytes().starts_with(prefix.as_bytes()))
        {
            return Ok(());
        }
        for terms in legs {
            if let Some(lost) = old_keys.lost_payments(terms)?
                && self.are_owed(terms, lost).await?
            {
                return Err(Problem::perhaps_lost(&prefix));
            }
        }
        Ok(())
    }

    /// Whether their payer has neither made as many payments with those `terms`, nor passed the last one's nonce.
    async fn are_owed(&self, terms: Reckoning, lost: LostPayments) -> Result<bool, Problem> {
        match self.holder(terms.0).await {
            Ok(holder) if holder.account.nonce <= lost.last_nonce => {}
            Err(problem) if problem.reason.is_transient() => return Err(problem),
            Ok(_) | Err(_) => return Ok(false),
        }
        let selection = Selection::default();
        let (mut from, mut count) = (selection.start(), 0);
        loop {
            if self.time_left().is_zero() {
                return Err(Failure::Unavailable(None).into());
            }
            let client = self.app.client.with_timeout(self.time_left());
            let page = match client.selected_statement(terms.0, selection, from, PAGE_LINES).await {
                // The ledger has pruned what came just after the restore, so resends are long over.
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(false),
                page => page?,
            };
            let orders = page.items.iter().filter_map(|line| line.recorded.record.order());
            let is_alike = |order: &Order| matches!(order, Order::Pay(it) if (it.payer, it.payee, it.reference) == terms);
            count += orders.filter(is_alike).count() as u64;
            if count >= lost.count || !page.more {
                return Ok(count < lost.count);
            }
            from = page.next;
        }
    }
}
