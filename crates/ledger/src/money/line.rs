//! A record as a line of an account's statement.

use crate::{AccountId, Amount, Nonce, Posting, Record, Side, Standing};

impl Record {
    /// The accounts whose statements have this record, each once.
    #[inline]
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let subject = self.subject();
        let others = self.postings().map(|it| it.account).filter(move |&it| Some(it) != subject);
        subject.into_iter().chain(others)
    }

    /// Whether this is a line of `account`'s statement.
    #[inline]
    pub fn concerns(&self, account: AccountId) -> bool {
        self.subject() == Some(account) || self.postings().any(|it| it.account == account)
    }

    /// The account whose line this is even if no money moved.
    #[inline]
    fn subject(&self) -> Option<AccountId> {
        match *self {
            Self::Opened(opening) | Self::OpenedIn(opening, _) => Some(opening.account),
            Self::Lent(loan) => Some(loan.account),
            Self::Cancelled(id) => Some(id.payer),
            Self::Declined(it, _) | Self::Paid(it) | Self::Sent(it, _) | Self::Debited(it, _) => {
                Some(it.payer)
            }
            Self::Changed(id) | Self::Issued(id, _) => Some(id),
            Self::Received(..)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Resolved(..)
            | Self::Stayed(_)
            | Self::Noted(_) => None,
        }
    }

    /// What it added to `account`'s balance. A debit is negative.
    #[inline(always)]
    pub fn change_to(&self, account: AccountId) -> i128 {
        let signed = |posting: Posting| match posting.side {
            Side::Credit => i128::from(posting.amount.0),
            Side::Debit => i128::from(posting.amount.0).saturating_neg(),
        };
        self.postings().filter(|it| it.account == account).map(signed).sum()
    }

    /// How it left `account`, which stood as `before`.
    #[inline(always)]
    pub fn leaves(&self, account: AccountId, before: Standing) -> Standing {
        let own_order = self.order().map(|order| order.id()).filter(|id| id.payer == account);
        Standing {
            balance: Amount(before.balance.0.wrapping_add(self.change_to(account) as u64)),
            nonce: own_order.map_or(before.nonce, |id| Nonce(id.nonce.0.saturating_add(1))),
        }
    }
}
