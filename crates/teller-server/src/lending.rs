//! Choosing the account that a change of limit borrows from or repays.
//!
//! No account records its lender. So a line is repaid only to an account that history shows to be owed
//! that much, or to the one that the caller names, as far as history shows nobody else to be owed it.

use kedge_client::{Client, Error};
use kedge_ledger::{Account, AccountId, Amount, LoanShare};
use kedge_service::{Holder, Refusal};

/// How often history is searched while the loans in the borrower's bucket keep changing.
const MAX_SEARCHES: usize = 16;

/// Who is on the other side of a change of limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lender {
    /// The currency's float. Nothing is repaid to it.
    Float,
    Account(AccountId),
}

/// Why a line cannot be repaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unpayable {
    #[error(
        "the kept history shows no one account that has lent what this limit would repay; give the \
         account to repay as `lender`"
    )]
    LenderUnknown,
    #[error(
        "the history shows that another account than `lender` has lent some of this; leave `lender` \
         out, and if several accounts have lent, lower the limit by one loan at a time"
    )]
    WrongLender,
}

/// The lender for setting the limit of `borrower`, given the one that the caller has `named`, and the
/// part of the loan that it may be repaid.
pub(crate) async fn choose_lender(
    client: &Client,
    borrower: &Holder,
    limit: Amount,
    named: Option<AccountId>,
) -> Result<Result<(Lender, LoanShare), Unpayable>, Error> {
    let no_repayment = Ok((named.map_or(Lender::Float, Lender::Account), LoanShare::default()));
    let due_from = |account: &Account| account.terms.role.lent().saturating_sub(limit);
    let id = borrower.id;
    if due_from(&borrower.account) == Amount::ZERO {
        return Ok(no_repayment);
    }
    // Every loan and repayment changes a till. So if none changes while the loan and its history are
    // read, those are of one moment, and a later repayment voids the share.
    let mut tills = client.lending_tills(id).await?;
    for _ in 0..MAX_SEARCHES {
        let account = client.account(id).await?.ok_or(Refusal::NoSuchAccount(id))?;
        let due = due_from(&account);
        if due == Amount::ZERO {
            return Ok(no_repayment);
        }
        let debts = client.lenders_of(id, due).await?;
        let earlier = std::mem::replace(&mut tills, client.lending_tills(id).await?);
        if earlier == tills {
            return Ok(choose_among(&debts, &tills, (&account, due), named));
        }
    }
    Err(Error::Unknown)
}

fn choose_among(
    debts: &[(AccountId, Amount)],
    tills: &[(AccountId, Account)],
    (account, due): (&Account, Amount),
    named: Option<AccountId>,
) -> Result<(Lender, LoanShare), Unpayable> {
    let lent = account.terms.role.lent();
    let repay = |lender, owed| {
        let is_used = |(source, till): &&(AccountId, Account)| {
            (*source, till.owner, till.terms.currency)
                == (lender, account.owner, account.terms.currency)
        };
        let till = tills.iter().find(is_used).map(|(_, till)| (till.nonce, till.balance));
        let (rest, till) = (lent.saturating_sub(owed), till.unwrap_or_default());
        Ok((Lender::Account(lender), LoanShare { lent, rest, till }))
    };
    let owed_all = Vec::from_iter(debts.iter().filter(|it| it.1 >= due).map(|it| it.0));
    match (named, owed_all.first()) {
        (Some(named), Some(_)) if !owed_all.contains(&named) => Err(Unpayable::WrongLender),
        (Some(lender), Some(_)) | (None, Some(&lender)) => repay(lender, due),
        (None, None) => Err(Unpayable::LenderUnknown),
        // The caller's word counts for whatever history does not show to be another's.
        (Some(named), None) => {
            let others = debts.iter().filter(|it| it.0 != named);
            let owed = others.fold(lent, |left, it| left.saturating_sub(it.1));
            let is_owed = owed >= due.min(account.balance);
            if is_owed { repay(named, owed) } else { Err(Unpayable::WrongLender) }
        }
    }
}
