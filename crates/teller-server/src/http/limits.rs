//! Overdraft limits: who lends one, and having the ledger take over one that an account has funded.

use kedge_ledger::{AccountId, Amount, LoanShare, Role, ScopedKey};
use kedge_service::Holder;
use kedge_teller::{Answer, Change, CreditLine, Failure, Keyed, Task};
use tokio::time::timeout;

use super::{Caller, Problem, Reason, fields::Field};
use crate::lending::{Lender, Unpayable, choose_lender};

/// How often one call chooses a lender while racing calls keep changing the loan.
const MAX_CHOICES: usize = 16;
const NO_FLOATS: &str =
    "this ledger allows debts, so no account lends any more; leave `lender` out";
const OTHER_LENDER: &str = "the history shows that another account than `lender` has lent some of this; \
                            lower the limit until one lender is left, and name that";

/// A `min`, as how far it is below zero.
#[derive(Clone, Copy)]
pub(super) struct Floor(pub(super) Amount);

impl Field for Floor {
    const EXPECTED: &str = "zero or a negative number of minor units as a string, such as \"-250\"";

    fn parse(text: &str) -> Option<Self> {
        Amount::parse(text.strip_prefix('-').or((text == "0").then_some(text))?).map(Self)
    }
}

/// Who lends a limit, or is repaid.
enum Source {
    Ledger,
    /// That account if it exists, and its share of the loan.
    Account(Option<(AccountId, LoanShare)>),
}

/// Whether another account has lent to it.
pub(super) fn is_funded(holder: &Holder) -> bool {
    matches!(holder.account.terms.role, Role::Borrower { .. })
}

fn is_about_lender(problem: &Problem) -> bool {
    matches!(problem.reason, Reason::LenderUnknown | Reason::WrongLender)
}

impl Caller {
    /// Makes `change`, and sets a limit with it. The lender is chosen anew if the loan changes meanwhile.
    pub(super) async fn set_limit(
        &self,
        id: ScopedKey,
        (amount, named): (Amount, Option<AccountId>),
        change: Change,
        keyed: Keyed,
    ) -> Result<Answer, Problem> {
        let mut choices = 1;
        loop {
            let choice = Box::pin(self.source_for(id.scope, amount, named));
            let choice = timeout(self.time_left() * 3 / 4, choice).await;
            // A resend needs no lender, so the key's outcome comes before the reason why there is none.
            let (source, setback) = match choice.unwrap_or(Err(Failure::Unavailable(None).into())) {
                Err(problem) if problem.reason.is_transient() || is_about_lender(&problem) => {
                    (Source::Account(None), Some(problem))
                }
                found => (found?, None),
            };
            let change = match source {
                Source::Ledger => Change { debt_limit: Some(amount), ..change },
                Source::Account(chosen) => {
                    let (lender, share) = chosen.unzip();
                    Change { limit: Some(CreditLine { amount, lender, named, share }), ..change }
                }
            };
            let task = Task::update(id.scope, change, keyed.clone())?;
            let result = self.write(id, Ok(task)).await;
            let may_choose_again = choices < MAX_CHOICES && !self.time_left().is_zero();
            match result {
                Err(it) if it.reason == Reason::CannotFund => return Err(setback.unwrap_or(it)),
                Err(it) if it.reason == Reason::Unavailable && may_choose_again => choices += 1,
                result => return result,
            }
        }
    }

    /// Makes `change`, and with it has the ledger take over a funded line of so much from `lender`.
    pub(super) async fn convert(
        &self,
        id: ScopedKey,
        (lender, lent): (AccountId, Amount),
        change: Change,
        keyed: Keyed,
    ) -> Result<Answer, Problem> {
        let borrower = self.holder(id.scope).await?;
        if is_funded(&borrower) {
            let owed = self.app.client.lenders_of(id.scope, borrower.account.terms.role.lent());
            if self.in_time(owed).await?.iter().any(|&(other, _)| other != lender) {
                return Err(Problem::new(Reason::WrongLender, OTHER_LENDER));
            }
        }
        let change = Change { conversion: Some((lender, lent)), ..change };
        self.write(id, Ok(Task::update(id.scope, change, keyed)?)).await
    }

    /// Once debts are allowed, accounts lend no more, and are only repaid.
    async fn source_for(
        &self,
        borrower: AccountId,
        limit: Amount,
        named: Option<AccountId>,
    ) -> Result<Source, Problem> {
        let borrower = self.holder(borrower).await?;
        let role = borrower.account.terms.role;
        let has_debts = || {
            self.app.client.known_roster().debts_allowed().is_some()
                || matches!(role, Role::Debtor { .. })
        };
        // The operator may just have allowed them, and every shard then knows.
        if limit > role.lent() && !has_debts() {
            self.in_time(Box::pin(self.app.client.learn_roster_of_any_shard())).await?;
        }
        match named {
            _ if !has_debts() || (is_funded(&borrower) && limit <= role.lent()) => {
                self.lender_for(&borrower, limit, named).await.map(Source::Account)
            }
            None => Ok(Source::Ledger),
            Some(_) => Err(Problem::new(Reason::WrongLender, NO_FLOATS)),
        }
    }

    /// The account that lends or is repaid when `borrower` gets this `limit`, if it exists, and its
    /// share of the loan. The token must cover it.
    async fn lender_for(
        &self,
        borrower: &Holder,
        limit: Amount,
        named: Option<AccountId>,
    ) -> Result<Option<(AccountId, LoanShare)>, Problem> {
        let chosen = choose_lender(&self.app.client, borrower, limit, named).await;
        let (lender, share) = match chosen.or(Err(Failure::Unavailable(None)))? {
            Ok((Lender::Account(id), share)) => (id.into(), share),
            Ok((Lender::Float, share)) => {
                // A teller that has yet to hear the currency's code would name another float.
                let currency = borrower.account.terms.currency;
                let known = self.app.directory.currencies(|it| it.has_code_of(currency)).await?;
                (known.lender(currency).ok_or(Failure::Unavailable(None))?.into(), share)
            }
            Err(why @ Unpayable::LenderUnknown) => {
                return Err(Problem::new(Reason::LenderUnknown, why));
            }
            Err(why @ Unpayable::WrongLender) => {
                return Err(Problem::new(Reason::WrongLender, why));
            }
        };
        match self.subject(lender).await {
            Err(problem) if problem.reason == Reason::NoSuchAccount => Ok(None),
            lender => Ok(Some((lender?, share))),
        }
    }
}
