//! The accounts that an open block has looked at.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{Account, AccountId, Accounts, Amount};

/// An account that a block has looked at, which its witness must therefore hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touched {
    /// Which account.
    pub id: AccountId,
    /// How it was before the block.
    pub before: Option<Account>,
    /// How it is now.
    pub after: Option<Account>,
}

impl Touched {
    /// Those of each bucket in turn, given all in tree order.
    pub fn by_bucket(all: &[Self]) -> impl Iterator<Item = &[Self]> {
        all.chunk_by(|left, right| left.id.bucket() == right.id.bucket())
    }

    /// A bucket's total once the accounts in `group` have changed, unless that is out of range.
    pub fn total_after(total: Amount, group: &[Self]) -> Option<Amount> {
        let mut before = group.iter().filter_map(|account| account.before);
        let mut after = group.iter().filter_map(|account| account.after);
        let others = before.try_fold(total, |sum, account| sum.checked_sub(account.total()))?;
        after.try_fold(others, |sum, account| sum.checked_add(account.total()))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Overlay {
    /// In the order in which they were first looked at.
    pub(crate) touched: Vec<Touched>,
    /// The operator chose these numbers, so a fast hash will do.
    existing: FxHashMap<AccountId, u32>,
    /// A payer can name any missing payees that it likes, and could make them collide.
    absent: BTreeMap<AccountId, u32>,
}

impl Overlay {
    pub(crate) fn reserve(&mut self, accounts: usize) {
        self.touched.reserve(accounts);
        self.existing.reserve(accounts);
    }

    pub(crate) fn get(&self, id: AccountId) -> Option<&Touched> {
        Some(&self.touched[self.find(id)? as usize])
    }

    /// The account as the block has it, taken from `prior` if this is the first look.
    pub(crate) fn touch(&mut self, prior: &impl Accounts, id: AccountId) -> &mut Option<Account> {
        let index = self.find(id).unwrap_or_else(|| {
            let (index, before) = (self.touched.len() as u32, prior.account(id));
            self.touched.push(Touched { id, before, after: before });
            match before {
                Some(_) => self.existing.insert(id, index),
                None => self.absent.insert(id, index),
            };
            index
        });
        &mut self.touched[index as usize].after
    }

    pub(crate) fn in_tree_order(&self) -> Vec<Touched> {
        let mut order: Vec<_> = self.touched.iter().map(|it| (it.id.tree_order(), it)).collect();
        order.sort_unstable_by_key(|&(key, _)| key);
        order.into_iter().map(|(_, touched)| *touched).collect()
    }

    /// Frees what only finds an account by its number. No account can be looked at afterwards.
    pub(crate) fn close(&mut self) {
        (self.existing, self.absent) = Default::default();
    }

    fn find(&self, id: AccountId) -> Option<u32> {
        self.existing.get(&id).or_else(|| self.absent.get(&id)).copied()
    }
}
