//! Choosing the account that a change of limit borrows from or repays.
//!
//! No account records its lender. So a line is repaid only to an account that history shows to be owed
//! that much, or to the one that the caller names where history shows none.

use kedge_client::{Client, Error};
use kedge_ledger::{Account, AccountId, Amount};
use kedge_service::{Holder, Refusal};

/// How often history is searched while the borrower's account keeps changing.
const MAX_SEARCHES: usize = 8;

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
        "the history shows that another account than `lender` has lent this; leave `lender` out"
    )]
    WrongLender,
}

/// The lender for setting the limit of `borrower`, given the one that the caller has `named`.
pub(crate) async fn choose_lender(
    client: &Client,
    borrower: &Holder,
    limit: Amount,
    named: Option<AccountId>,
) -> Result<Result<Lender, Unpayable>, Error> {
    let mut account = borrower.account;
    let mut choice = choose_for(client, (borrower.id, &account), limit, named).await?;
    for _ in 1..MAX_SEARCHES {
        if choice.is_ok() {
            break;
        }
        // A racing change may have repaid the line since the account was read. That takes a nonce.
        let now = client.account(borrower.id).await?.ok_or(Refusal::NoSuchAccount(borrower.id))?;
        if (now.nonce, now.terms) == (account.nonce, account.terms) {
            break;
        }
        account = now;
        choice = choose_for(client, (borrower.id, &account), limit, named).await?;
    }
    Ok(choice)
}

async fn choose_for(
    client: &Client,
    (borrower, account): (AccountId, &Account),
    limit: Amount,
    named: Option<AccountId>,
) -> Result<Result<Lender, Unpayable>, Error> {
    let repayment = account.terms.role.lent().saturating_sub(limit);
    if repayment == Amount::ZERO {
        return Ok(Ok(named.map_or(Lender::Float, Lender::Account)));
    }
    let shown = client.lenders_of(borrower, repayment).await?;
    Ok(match (named, shown.first()) {
        (Some(named), Some(_)) if !shown.contains(&named) => Err(Unpayable::WrongLender),
        (Some(lender), _) | (None, Some(&lender)) => Ok(Lender::Account(lender)),
        (None, None) => Err(Unpayable::LenderUnknown),
    })
}
