//! Every account's balance and next nonce, in order of account.

use std::{
    io::{self, Write},
    path::Path,
};

use kedge_ledger::{AccountId, BucketId, BucketSink, BucketSummary, Currency, Residents, Standing};

use crate::{
    BadLine, FileError,
    csv::{Reader, field},
};

const HEADER: &str = "account,balance,nonce";

/// The accounts of a [`Coverage`] at one anchored height, in 24 bytes an account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standings(Vec<(AccountId, Standing)>);

/// Which accounts are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Those of the first currency.
    First,
    /// All. An account keeps its currency for life, so its balance can still be compared with itself.
    Every,
}

/// Gathers accounts for [`Standings::new`].
pub(crate) struct Unsorted(pub(crate) Vec<(AccountId, Standing)>, pub(crate) Coverage);

impl BucketSink for Unsorted {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, _: BucketSummary) {
        let covers = |currency| self.1 == Coverage::Every || currency == Currency::FIRST;
        let covered = accounts.of(bucket).filter(|(_, it)| covers(it.terms.currency));
        self.0.extend(covered.map(|(id, account)| (id, account.standing())));
    }
}

impl Standings {
    /// Sorts `accounts`, none of which may be there twice.
    pub fn new(mut accounts: Vec<(AccountId, Standing)>) -> Self {
        accounts.sort_unstable_by_key(|&(account, _)| account);
        Self(accounts)
    }

    /// Reads what [`write`](Self::write) wrote.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut reader = Reader::open(path, HEADER)?;
        let mut last = None;
        let mut parse = |[account, balance, nonce]: [&str; 3]| {
            let account: AccountId = field("account", account)?;
            if last.replace(account) >= Some(account) {
                return Err(BadLine::Unsorted("account"));
            }
            let (balance, nonce) = (field("balance", balance)?, field("nonce", nonce)?);
            Ok((account, Standing { balance, nonce }))
        };
        std::iter::from_fn(|| reader.next(&mut parse)).collect::<Result<_, _>>().map(Self)
    }

    /// Writes `rows`, which must be in order, as CSV with the header `account,balance,nonce`.
    pub fn write(
        rows: impl Iterator<Item = io::Result<(AccountId, Standing)>>,
        out: &mut impl Write,
    ) -> io::Result<()> {
        writeln!(out, "{HEADER}")?;
        for row in rows {
            let (id, Standing { balance, nonce }) = row?;
            writeln!(out, "{id},{balance},{nonce}")?;
        }
        out.flush()
    }

    /// Every account, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (AccountId, Standing)> {
        self.0.iter().copied()
    }

    /// One account, if it exists.
    pub fn get(&self, account: AccountId) -> Option<Standing> {
        self.position(account).map(|index| self.0[index].1)
    }

    pub(crate) fn get_mut(&mut self, account: AccountId) -> Option<&mut Standing> {
        self.position(account).map(|index| &mut self.0[index].1)
    }

    /// Accounts are handed out in sequence, so most are at their own number.
    fn position(&self, account: AccountId) -> Option<usize> {
        match self.0.get(account.index()) {
            Some(&(found, _)) if found == account => Some(account.index()),
            _ => self.0.binary_search_by_key(&account, |&(id, _)| id).ok(),
        }
    }
}
