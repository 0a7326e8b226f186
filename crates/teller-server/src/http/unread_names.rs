//! Resends to a name whose shard is down. The key's request has the name's number, and notes the name.

use kedge_ledger::{AccountId, ScopedKey};
use kedge_service::Naming;
use kedge_teller::{Answer, Call, Content, Kind, Task, Transfer, WaitFor};

use super::{Caller, writes::Names};

impl Caller {
    /// The `names` with the numbers that they had when the key was used, if any of them cannot be read
    /// now. The `parties` are the payees, and then an exchange's dealer.
    pub(super) async fn recalled_numbers(
        &self,
        id: ScopedKey,
        (names, parties): (&Names, &[Naming]),
    ) -> Option<Names> {
        let is_unread = |&it: &Naming| names.payee(it).is_err_and(|it| it.reason.is_transient());
        if !parties.iter().any(is_unread) {
            return None;
        }
        let numbers = Box::pin(self.numbers_behind(id, parties)).await?;
        let mut names = names.clone();
        for (&party, number) in parties.iter().zip(numbers) {
            if let Naming::Name(name) = party {
                names.set(name, number);
            }
        }
        Some(names)
    }

    async fn numbers_behind(&self, id: ScopedKey, parties: &[Naming]) -> Option<Vec<AccountId>> {
        let Answer::Transfer(Transfer { content, .. }) =
            self.at_once(Task::recall_content(id)).await?
        else {
            return None;
        };
        let content = content.filter(|it| it.has_spelling(id.key, parties))?;
        let dealer = self.dealer_of(&content).await;
        Some(content.payees().chain(dealer).collect())
    }

    async fn dealer_of(&self, content: &Content) -> Option<AccountId> {
        let bought = content.legs().nth(1).filter(|_| content.kind() == Some(Kind::Exchange))?;
        let Answer::Account(till) = self.at_once(Task::read_account(bought.payer)).await? else {
            return None;
        };
        Some(till.account.till()?.source)
    }

    async fn at_once(&self, task: Task) -> Option<Answer> {
        let (tasks, timeout) = (vec![task], self.time_left() / 2);
        self.app.teller.call(Call { tasks, wait_for: WaitFor::Acknowledged, timeout }).await.next()
    }
}
