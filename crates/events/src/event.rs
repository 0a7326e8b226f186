//! Events, and which of them a reader wants.
//!
//! Each event is about one account. So a filter by account or bucket gives each event to exactly
//! one reader, and a payment looks the same whether or not it crossed shards.

use std::{ops::RangeInclusive, str::FromStr, sync::Arc};

use kedge_ledger::{AccountId, Amount, BUCKETS, Currency, Height, ShardId, Timestamp, Transfer};
use kedge_service::{Alteration, Cause, Entry, Fact};

use crate::Position;

/// Something final that happened to one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Its id, and the cursor that comes after it.
    pub position: Position,
    /// When it happened, by the clock of its shard's leader.
    pub time: Timestamp,
    /// The account that it is about.
    pub account: AccountId,
    /// What its record did.
    pub fact: Fact,
    /// Whether it is the payee's side of a record that has both sides.
    pub is_second: bool,
    /// The keyed request behind it, on whichever shard that ran.
    pub cause: Option<Arc<Cause>>,
    /// Which of that request's legs it is.
    pub leg: u8,
    /// The blocks that its ids go by.
    pub(crate) blocks: Blocks,
}

/// Where a transfer was debited, and where the leg that it refunds was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Blocks {
    pub(crate) debit: (ShardId, Height),
    pub(crate) refunded: Refunded,
}

/// What history shows of a payment's claim to be a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refunded {
    /// It makes none, or a false one.
    Nothing,
    /// It refunds a leg of this block.
    Leg(ShardId, Height),
    /// The leg, or one of its earlier refunds, is pruned.
    Unknown,
}

/// An event's `type`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
pub enum Kind {
    /// The account paid.
    #[strum(serialize = "transfer.debited")]
    Debited,
    /// The account was paid.
    #[strum(serialize = "transfer.credited")]
    Credited,
    /// The account has a payment's money again, because the payee did not take it.
    #[strum(serialize = "transfer.returned")]
    Returned,
    /// A key or a nonce of the account was used, and nothing was done. What an entry had debited comes back.
    #[strum(serialize = "transfer.declined")]
    Declined,
    /// A key or a nonce of the account was cancelled.
    #[strum(serialize = "transfer.cancelled")]
    Cancelled,
    /// Money of the account was set aside.
    #[strum(serialize = "hold.placed")]
    Held,
    /// A hold ended, and the account has all its money again. A capture's debit comes next.
    #[strum(serialize = "hold.released")]
    Released,
    /// The account paid, because a credit line changed.
    #[strum(serialize = "credit_line.debited")]
    CreditLineDebited,
    /// The account was paid, because a credit line changed.
    #[strum(serialize = "credit_line.credited")]
    CreditLineCredited,
    /// The account was opened.
    #[strum(serialize = "account.opened")]
    Opened,
    /// The account was frozen.
    #[strum(serialize = "account.frozen")]
    Frozen,
    /// The account was thawed.
    #[strum(serialize = "account.unfrozen")]
    Unfrozen,
    /// The account was closed.
    #[strum(serialize = "account.closed")]
    Closed,
    /// The account was reopened.
    #[strum(serialize = "account.reopened")]
    Reopened,
    /// The account has a new owner's key.
    #[strum(serialize = "account.rekeyed")]
    Rekeyed,
    /// The account's overdraft limit was set.
    #[strum(serialize = "account.limited")]
    Limited,
    /// The account has lost an officer's rights.
    #[strum(serialize = "account.dismissed")]
    Dismissed,
    /// The account was given the whole supply of a new currency.
    #[strum(serialize = "currency.issued")]
    Issued,
    /// A hold was adjusted, or captured in part, and goes on. A capture's debit comes next.
    #[strum(serialize = "hold.adjusted")]
    Adjusted,
    /// The account's ceiling was set, or whether entries from other buckets may debit it.
    #[strum(serialize = "account.configured")]
    Configured,
}

impl Event {
    pub(crate) fn new(
        position: Position,
        account: AccountId,
        is_second: bool,
        entry: &Entry,
        blocks: Blocks,
    ) -> Self {
        let Entry { time, fact, cause, leg, .. } = entry.clone();
        Self { position, time, account, fact, is_second, cause, leg, blocks }
    }

    /// The account of each event that a record makes, and whether that is its second.
    pub(crate) fn accounts_of(fact: &Fact) -> impl Iterator<Item = (AccountId, bool)> + use<> {
        let (first, second) = match *fact {
            Fact::SetOut => return [None, None].into_iter().flatten(),
            Fact::Paid(it) | Fact::Lent(it) => (it.payer, Some(it.payee)),
            Fact::Sent(it) | Fact::Returned(it) | Fact::Declined(it, _) => (it.payer, None),
            Fact::Credited(it) | Fact::Released(it) => (it.payee, None),
            Fact::Loan(loan) => (loan.account, None),
            Fact::Cancelled(id) => (id.payer, None),
            Fact::Held(ref held) => (held.leg.payer, None),
            Fact::Adjusted(ref it) => (it.0.payer, None),
            Fact::Opened(opening, _) => (opening.account, None),
            Fact::RequestDeclined(account, ..)
            | Fact::KeyCancelled(account)
            | Fact::Changed(account, _)
            | Fact::Issued(account, _) => (account, None),
        };
        [Some((first, false)), second.map(|account| (account, true))].into_iter().flatten()
    }

    /// The transfer whose money came from another shard, if that is what happened.
    pub(crate) fn arrival(&self) -> Option<&Transfer> {
        if let Fact::Credited(it) | Fact::Returned(it) = &self.fact { Some(it) } else { None }
    }

    /// What happened.
    pub fn kind(&self) -> Kind {
        match self.fact {
            Fact::Paid(_) if self.is_second => Kind::Credited,
            Fact::Lent(_) if self.is_second => Kind::CreditLineCredited,
            Fact::Paid(_) | Fact::Sent(_) => Kind::Debited,
            Fact::Loan(loan) if loan.after > loan.before => Kind::CreditLineCredited,
            Fact::Lent(_) | Fact::Loan(_) => Kind::CreditLineDebited,
            Fact::Credited(_) => Kind::Credited,
            Fact::Returned(_) => Kind::Returned,
            Fact::Declined(..) | Fact::RequestDeclined(..) => Kind::Declined,
            Fact::Cancelled(_) | Fact::KeyCancelled(_) => Kind::Cancelled,
            Fact::Held(_) => Kind::Held,
            Fact::Adjusted(_) => Kind::Adjusted,
            Fact::Released(_) => Kind::Released,
            Fact::Opened(..) => Kind::Opened,
            Fact::Changed(_, Alteration::Frozen(true)) => Kind::Frozen,
            Fact::Changed(_, Alteration::Frozen(false)) => Kind::Unfrozen,
            Fact::Changed(_, Alteration::Closed(true)) => Kind::Closed,
            Fact::Changed(_, Alteration::Closed(false)) => Kind::Reopened,
            Fact::Changed(_, Alteration::Owner(_)) => Kind::Rekeyed,
            Fact::Changed(_, Alteration::Limit(_)) => Kind::Limited,
            Fact::Changed(_, Alteration::Dismissed) => Kind::Dismissed,
            Fact::Changed(_, Alteration::RemoteDebits(_) | Alteration::Max(_)) => Kind::Configured,
            Fact::Issued(..) => Kind::Issued,
            Fact::SetOut => unreachable!("it makes no event"),
        }
    }

    /// What it added to the money that the account can spend, if it moved any. A debit is negative.
    pub fn change(&self) -> Option<i128> {
        let (amount, is_credit) = match self.fact {
            Fact::Paid(it) | Fact::Lent(it) | Fact::Sent(it) => (it.amount, self.is_second),
            Fact::Credited(it) | Fact::Returned(it) | Fact::Released(it) => (it.amount, true),
            Fact::Held(ref held) => (held.leg.amount, false),
            Fact::Adjusted(ref it) => {
                (Amount(it.0.before.0.abs_diff(it.0.after.0)), it.0.after < it.0.before)
            }
            Fact::Loan(it) => (it.growth().max(it.repayment()), it.after > it.before),
            Fact::Issued(..) => (Currency::SUPPLY, true),
            Fact::Declined(..)
            | Fact::Cancelled(_)
            | Fact::RequestDeclined(..)
            | Fact::KeyCancelled(_)
            | Fact::Opened(..)
            | Fact::SetOut
            | Fact::Changed(..) => return None,
        };
        Some(if is_credit { i128::from(amount.0) } else { -i128::from(amount.0) })
    }
}

/// Whose events a reader gets. The default is everybody's.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Only accounts in these buckets.
    pub buckets: Option<Buckets>,
    /// Only accounts in these ranges.
    pub accounts: Option<Vec<RangeInclusive<AccountId>>>,
    /// Whether an account also passes if one in those ranges shares its bucket, as its parent would. A
    /// [sieve](crate::Sieve) must then take out the others.
    pub with_neighbours: bool,
}

impl Filter {
    /// Whether the reader gets this account's events.
    pub fn passes(&self, account: AccountId) -> bool {
        let is_listed = |ranges: &Vec<RangeInclusive<_>>| {
            ranges.iter().any(|it| {
                it.contains(&account) || (self.with_neighbours && meets_bucket_of(it, account))
            })
        };
        self.buckets.as_ref().is_none_or(|it| it.0.contains(&account.bucket().index()))
            && self.accounts.as_ref().is_none_or(is_listed)
    }
}

/// Whether `range` has any number of the bucket that `account` is in.
pub fn meets_bucket_of(range: &RangeInclusive<AccountId>, account: AccountId) -> bool {
    let (first, row) = (range.start().get(), BUCKETS as u64);
    first + (account.bucket().get() + row - first % row) % row <= range.end().get()
}

/// A range of buckets, which is written `FIRST-LAST`, or as one number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Buckets(RangeInclusive<usize>);

impl FromStr for Buckets {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first), Ok(last)) if first <= last && last < BUCKETS => Ok(Self(first..=last)),
            _ => Err("buckets are a range within 0-4095, such as 0-1023"),
        }
    }
}
