//! Resends to a name that no longer gives the number that it gave the first attempt.
//!
//! The name's shard may be down, or may have lost the name's opening. A key's request has its payees'
//! numbers, and notes how its caller spelled them. A call that is spelled alike takes those numbers.

use std::{slice, time::Duration};

use kedge_ledger::{AccountId, ScopedKey};
use kedge_service::Naming;
use kedge_teller::{Answer, Call, Content, Failure, Kind, Task, WaitFor};
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    writes::{Names, currencies_of, transfer_in},
};

/// How long a refusal waits for a main shard that may be down, before it reads its key's request instead.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);

impl Caller {
    /// Makes the write that `make` builds with the `names` of its `parties`. Those are its payees, and
    /// then an exchange's dealer.
    pub(super) async fn write_to(
        &self,
        id: ScopedKey,
        (names, parties): (&Names, &[Naming]),
        make: impl Fn(&Names) -> Result<Task, Problem>,
    ) -> Result<Answer, Problem> {
        let recalled = self.recalled_numbers(id, (names, parties)).await;
        let task = make(recalled.as_ref().unwrap_or(names)).map(|task| task.spelling(parties));
        let result = self.write(id, task).await;
        if !is_reuse(&result) || !has_name(parties) || !self.may_have_lost_blocks().await {
            return result.map_err(|problem| problem.among_payees(names, parties));
        }
        Box::pin(self.reconsider_reuse(id, (names, parties), make)).await
    }

    /// Whether any shard ever may have. Only a roster that has just been read shows that none has.
    pub(super) async fn may_have_lost_blocks(&self) -> bool {
        let read = Box::pin(self.app.directory.currencies(|it| !it.rebuilds.is_empty()));
        let known = timeout(ROSTER_PATIENCE.min(self.time_left()), read).await;
        !matches!(known, Ok(Ok(it)) if it.rebuilds.is_empty())
    }

    /// Answers a write that differs from its key's request, which may have had lost numbers for its names.
    pub(super) async fn reconsider_reuse(
        &self,
        id: ScopedKey,
        (names, parties): (&Names, &[Naming]),
        make: impl Fn(&Names) -> Result<Task, Problem>,
    ) -> Result<Answer, Problem> {
        let former = self.former_numbers(id, (names, parties)).await?.ok_or(Failure::KeyReused)?;
        let reuse =
            |it: Problem| if it.reason.is_transient() { it } else { Failure::KeyReused.into() };
        let transfer = transfer_in(self.run(make(&former).map_err(reuse)?).await?);
        self.known_for(currencies_of(&transfer), slice::from_ref(&transfer)).await?;
        Ok(Answer::Transfer(transfer))
    }

    /// The `names` with the numbers that they had when the key was used, if any cannot be read now.
    pub(super) async fn recalled_numbers(
        &self,
        id: ScopedKey,
        (names, parties): (&Names, &[Naming]),
    ) -> Option<Names> {
        let is_unread = |&it: &Naming| names.payee(it).is_err_and(|it| it.reason.is_transient());
        if !parties.iter().any(is_unread) {
            return None;
        }
        Box::pin(self.former_numbers(id, (names, parties))).await.ok()?
    }

    /// The `names` as the key's request had them, if its caller spelled its `parties` in the same way.
    async fn former_numbers(
        &self,
        id: ScopedKey,
        (names, parties): (&Names, &[Naming]),
    ) -> Result<Option<Names>, Failure> {
        if !has_name(parties) {
            return Ok(None);
        }
        let content = transfer_in(self.at_once(Task::recall_content(id)).await?).content;
        let Some(content) = content.filter(|it| it.has_spelling(id.key, parties)) else {
            return Ok(None);
        };
        let dealer = self.dealer_of(&content).await?;
        let mut names = names.clone();
        for (&party, number) in parties.iter().zip(content.payees().chain(dealer)) {
            names.set(party, Ok(number));
        }
        Ok(Some(names))
    }

    async fn dealer_of(&self, content: &Content) -> Result<Option<AccountId>, Failure> {
        let bought = content.legs().nth(1).filter(|_| content.kind() == Some(Kind::Exchange));
        let Some(bought) = bought else { return Ok(None) };
        let Answer::Account(till) = self.at_once(Task::read_account(bought.payer)).await? else {
            unreachable!("an account was asked for")
        };
        Ok(Some(till.account.till().map_or(bought.payer, |till| till.source)))
    }

    async fn at_once(&self, task: Task) -> Result<Answer, Failure> {
        let (tasks, timeout) = (vec![task], self.time_left() / 2);
        let call = Call { tasks, wait_for: WaitFor::Acknowledged, timeout };
        match self.app.teller.call(call).await.next().expect("it has one task") {
            Answer::Failed(failure) => Err(failure),
            Answer::Unfinished(transfer) => Ok(Answer::Transfer(transfer)),
            answer => Ok(answer),
        }
    }
}

fn has_name(parties: &[Naming]) -> bool {
    parties.iter().any(|it| !matches!(it, Naming::Number(_)))
}

pub(super) fn is_reuse(result: &Result<Answer, Problem>) -> bool {
    result.as_ref().is_err_and(|it| it.reason == Reason::KeyReused)
}
