//! Resends to a name whose opening a shard has lost since the first attempt.
//!
//! A key's request has its payees' numbers. Such a name now has another number or none, so the
//! unchanged call would pass for another request.

use std::{slice, time::Duration};

use kedge_ledger::{AccountId, Rebuilds, ScopedKey};
use kedge_service::{Cursor, Naming};
use kedge_teller::{Answer, Call, Failure, Task, WaitFor};
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    writes::{Names, currencies_of, transfer_in},
};

/// How long a refusal waits for a main shard that may be down.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);

impl Caller {
    /// Makes the write that `make` builds with the `names` of its `payees`. An exchange's dealer comes
    /// after those.
    pub(super) async fn write_to(
        &self,
        id: ScopedKey,
        (names, payees): (&Names, &[Naming]),
        make: impl Fn(&Names) -> Result<Task, Problem>,
    ) -> Result<Answer, Problem> {
        let recalled = self.recalled_numbers(id, (names, payees)).await;
        let task = make(recalled.as_ref().unwrap_or(names)).map(|task| task.spelling(payees));
        let result = self.write(id, task).await;
        if !is_reuse(&result) || !has_name(payees) || !self.has_lost_blocks().await {
            return result;
        }
        Box::pin(self.reconsider_reuse(id, (names, payees), make)).await
    }

    /// Whether any shard ever has, by the newest roster that can be had at once.
    pub(super) async fn has_lost_blocks(&self) -> bool {
        let read = Box::pin(self.app.directory.currencies(|it| !it.rebuilds.is_empty()));
        let known = timeout(ROSTER_PATIENCE.min(self.time_left()), read).await;
        matches!(known, Ok(Ok(it)) if !it.rebuilds.is_empty())
    }

    /// Answers a write that differs from its key's request, which may have had lost numbers for its names.
    pub(super) async fn reconsider_reuse(
        &self,
        id: ScopedKey,
        (names, payees): (&Names, &[Naming]),
        make: impl Fn(&Names) -> Result<Task, Problem>,
    ) -> Result<Answer, Problem> {
        let former = self.former_numbers(id, names, payees).await?.ok_or(Failure::KeyReused)?;
        let task =
            make(&former).map_err(|it| if it.reason.is_transient() { it } else { reuse() })?;
        let transfer = transfer_in(self.run(task).await?);
        self.known_for(currencies_of(&transfer), slice::from_ref(&transfer)).await?;
        Ok(Answer::Transfer(transfer))
    }

    /// The `names` as the key's request may have had them, if any differ. Nothing records a lost account's
    /// name, but its number is in the name's bucket, and is nobody's.
    async fn former_numbers(
        &self,
        id: ScopedKey,
        names: &Names,
        payees: &[Naming],
    ) -> Result<Option<Names>, Problem> {
        if !has_name(payees) {
            return Ok(None);
        }
        let content = transfer_in(self.run(Task::read_key(id, true)).await?).content;
        let paid = Vec::from_iter(content.iter().flat_map(|it| it.payees()));
        let mut former = None;
        for (&payee, number) in payees.iter().zip(paid) {
            let Naming::Name(name) = payee else { continue };
            if number.bucket() != name.bucket() || names.payee(payee).is_ok_and(|it| it == number) {
                continue;
            }
            if let Ok(present) = names.payee(payee)
                && self.has_survived(present).await
            {
                return Ok(None);
            }
            let (tasks, timeout) = (vec![Task::read_account(number)], self.time_left());
            let call = Call { tasks, wait_for: WaitFor::Acknowledged, timeout };
            match self.app.teller.call(call).await.next().expect("it has one task") {
                Answer::Failed(Failure::NoSuchAccount(_)) => {
                    former.get_or_insert_with(|| names.clone()).set(name, number);
                }
                Answer::Failed(failure) => return Err(failure.into()),
                _ => return Ok(None),
            }
        }
        Ok(former)
    }

    /// Whether `account` is seen to be older than its shard's losses. Its name then never had another number.
    async fn has_survived(&self, account: AccountId) -> bool {
        let client = self.app.client.with_timeout(self.time_left() / 2);
        let Ok(page) = client.statement(account, Cursor::default(), 1).await else { return false };
        let Some(first) = page.items.first().map(|it| it.recorded) else { return false };
        let losses = Rebuilds::of(&client.known_roster());
        losses.last_of(first.shard).is_some() && losses.behind(first.block(), account).is_none()
    }
}

fn has_name(payees: &[Naming]) -> bool {
    payees.iter().any(|it| matches!(it, Naming::Name(_)))
}

pub(super) fn is_reuse(result: &Result<Answer, Problem>) -> bool {
    result.as_ref().is_err_and(|it| it.reason == Reason::KeyReused)
}

fn reuse() -> Problem {
    Failure::KeyReused.into()
}
