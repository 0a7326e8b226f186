//! The accounts that an open block has looked at.

use std::collections::BTreeMap;

use kedge_locality::{HashIndex, WINDOW, ahead, prefetch, spread};

use crate::{
    Account, AccountId, Accounts, Amount, BucketId, Change, Currency, Nonce, PriorState, PublicKey,
    Residents, Standing, Terms,
};

/// An account that a block has looked at, which its witness must therefore hold.
#[derive(Clone, Debug)]
pub struct Touched {
    /// Which account.
    pub id: AccountId,
    versions: Versions,
}

/// An account before the block, and now. Most are only paid from or to, and a block has them by the
/// hundred thousand, so those take no room for a second owner or terms.
#[derive(Clone, Debug)]
enum Versions {
    Absent,
    Plain { owner: PublicKey, standings: [Standing; 2] },
    WithTerms { lasting: Box<(PublicKey, Terms)>, standings: [Standing; 2] },
    Other(Box<[Option<Account>; 2]>),
}

impl Touched {
    /// An account that has not changed yet.
    #[inline]
    pub fn new(id: AccountId, account: Option<Account>) -> Self {
        let versions = match account {
            None => Versions::Absent,
            Some(it) if it.terms.is_plain() => {
                Versions::Plain { owner: it.owner, standings: [it.standing(); 2] }
            }
            Some(it) => Versions::WithTerms {
                lasting: Box::new((it.owner, it.terms)),
                standings: [it.standing(); 2],
            },
        };
        Self { id, versions }
    }

    /// How the account was before the block.
    #[inline]
    pub fn before(&self) -> Option<Account> {
        self.version(0, |account| account.copied())
    }

    /// How the account is now.
    #[inline]
    pub fn after(&self) -> Option<Account> {
        self.read(|account| account.copied())
    }

    /// Whether the block has changed the account.
    #[inline]
    pub fn is_changed(&self) -> bool {
        match &self.versions {
            Versions::Absent => false,
            Versions::Plain { standings, .. } | Versions::WithTerms { standings, .. } => {
                standings[0] != standings[1]
            }
            Versions::Other(both) => both[0] != both[1],
        }
    }

    /// Writes the account into its bucket, which has it as it was before the block.
    #[inline]
    pub(crate) fn store(&self, bucket: &mut Residents) {
        match &self.versions {
            Versions::Plain { standings, .. } | Versions::WithTerms { standings, .. } => {
                bucket.set_standing(self.id.slot(), standings[1])
            }
            Versions::Absent | Versions::Other(_) => bucket.set(self.id.slot(), self.after()),
        }
    }

    /// What the block did to the account, if that exists.
    #[inline]
    pub(crate) fn change(&self) -> Option<Change> {
        match self.versions {
            Versions::Absent => None,
            Versions::Plain { standings, .. } | Versions::WithTerms { standings, .. } => {
                let [before, after] = standings;
                Some(Change { id: self.id, before: Some(before), after, prior: None })
            }
            Versions::Other(ref both) => {
                Some(Change::between(self.id, both[0].as_ref(), both[1].as_ref()?))
            }
        }
    }

    /// Lets `look` see the account as it is now. Once this is inlined, its checks of a plain
    /// account's terms fall away.
    #[inline(always)]
    pub(crate) fn read<T>(&self, look: impl FnOnce(Option<&Account>) -> T) -> T {
        self.version(1, look)
    }

    /// Changes the account, or what is in its place.
    pub fn set(&mut self, account: Option<Account>) {
        match (&mut self.versions, account) {
            (Versions::Absent, None) => {}
            (Versions::Plain { owner, standings }, Some(it))
                if it.owner == *owner && it.terms.is_plain() =>
            {
                standings[1] = it.standing();
            }
            (Versions::WithTerms { lasting, standings }, Some(it))
                if (it.owner, it.terms) == **lasting =>
            {
                standings[1] = it.standing();
            }
            (Versions::Other(both), _) => both[1] = account,
            _ => self.versions = Versions::Other(Box::new([self.before(), account])),
        }
    }

    /// The currency, the balance and the nonce of an account that is known to exist.
    #[inline]
    pub(crate) fn funds(&mut self) -> (Currency, &mut Amount, &mut Nonce) {
        let account = match &mut self.versions {
            Versions::Plain { standings: [_, Standing { balance, nonce }], .. } => {
                return (Currency::FIRST, balance, nonce);
            }
            Versions::WithTerms { lasting, standings: [_, Standing { balance, nonce }] } => {
                return (lasting.1.currency, balance, nonce);
            }
            Versions::Other(both) => both[1].as_mut(),
            Versions::Absent => None,
        };
        let Account { terms, balance, nonce, .. } = account.expect("it was seen to exist");
        (terms.currency, balance, nonce)
    }

    #[inline(always)]
    fn version<T>(&self, index: usize, look: impl FnOnce(Option<&Account>) -> T) -> T {
        match self.versions {
            Versions::Absent => look(None),
            Versions::Plain { owner, standings } => {
                look(Some(&Account::new(owner, Amount::ZERO).with(standings[index])))
            }
            Versions::WithTerms { ref lasting, standings } => {
                let ((owner, terms), Standing { balance, nonce }) = (**lasting, standings[index]);
                look(Some(&Account { owner, balance, nonce, terms }))
            }
            Versions::Other(ref both) => look(both[index].as_ref()),
        }
    }

    /// Copies of a block's accounts, in tree order.
    pub fn in_tree_order(all: &[Self]) -> Vec<Self> {
        /// An account's number has 40 bits, which leaves these for its place.
        const PLACE_BITS: u32 = 24;
        const _: () = assert!(crate::MAX_TOUCHED <= 1 << PLACE_BITS);

        let key = |(it, place): (&Self, u64)| {
            let bucket = it.id.bucket().get() << BucketId::SLOTS.ilog2();
            (bucket | u64::from(it.id.slot())) << PLACE_BITS | place
        };
        let mut keys = Vec::from_iter(all.iter().zip(0..all.len() as u64).map(key));
        keys.sort_unstable();
        let account = |key: &u64| &all[(key & !(u64::MAX << PLACE_BITS)) as usize];
        ahead(&keys, |key| prefetch(account(key))).map(account).cloned().collect()
    }

    /// Those of each bucket in turn, given all in tree order.
    pub fn by_bucket(all: &[Self]) -> impl Iterator<Item = &[Self]> {
        all.chunk_by(|left, right| left.id.bucket() == right.id.bucket())
    }

    /// A bucket's total once the accounts in `group` have changed, unless that is out of range.
    pub fn total_after(total: Amount, group: &[Self]) -> Option<Amount> {
        let share =
            |it: &Self, index| it.version(index, |it| it.map_or(Amount::ZERO, Account::total));
        let others = group.iter().try_fold(total, |sum, it| sum.checked_sub(share(it, 0)))?;
        group.iter().try_fold(others, |sum, it| sum.checked_add(share(it, 1)))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Overlay {
    /// In the order in which they were first looked at.
    pub(crate) touched: Vec<Touched>,
    /// The operator chose these numbers, so a fast hash will do.
    existing: HashIndex,
    /// A payer can name any missing payees that it likes, and could make them collide.
    absent: BTreeMap<AccountId, u32>,
}

impl Overlay {
    pub(crate) fn reserve(&mut self, accounts: usize) {
        self.touched.reserve(accounts.saturating_add(accounts / 8));
        self.existing.reserve(accounts);
    }

    #[inline]
    pub(crate) fn get(&self, id: AccountId) -> Option<&Touched> {
        Some(&self.touched[self.find(id)? as usize])
    }

    /// The account as the block has it, taken from `prior` if this is the first look.
    #[inline(always)]
    pub(crate) fn touch(&mut self, prior: &impl Accounts, id: AccountId) -> &mut Touched {
        let index = self.find(id).unwrap_or_else(|| self.add(prior, id));
        &mut self.touched[index as usize]
    }

    /// Starts to bring a window's accounts into the cache, from here or else from `prior`.
    pub(crate) fn prefetch(&self, prior: &impl PriorState, ids: impl Iterator<Item = AccountId>) {
        let (mut all, mut new) = (Vec::with_capacity(2 * WINDOW), Vec::with_capacity(2 * WINDOW));
        ids.for_each(|id| all.push((id, spread(id.get()))));
        all.iter().for_each(|&(_, hash)| self.existing.prefetch(hash));
        for (id, hash) in all {
            match self.existing.find(hash, |_| true) {
                Some(likely) => prefetch(&self.touched[likely as usize]),
                None => new.push(id),
            }
        }
        prior.prefetch(&new);
    }

    /// Frees what only finds an account by its number. No account can be looked at afterwards.
    pub(crate) fn close(&mut self) {
        (self.existing, self.absent) = Default::default();
    }

    #[inline(always)]
    fn find(&self, id: AccountId) -> Option<u32> {
        let is_it = |index| self.touched[index as usize].id == id;
        self.existing.find(spread(id.get()), is_it).or_else(|| self.find_absent(id))
    }

    #[inline(never)]
    fn find_absent(&self, id: AccountId) -> Option<u32> {
        self.absent.get(&id).copied()
    }

    /// It is kept out of line, so that the usual look at an account is a few instructions.
    #[inline(never)]
    fn add(&mut self, prior: &impl Accounts, id: AccountId) -> u32 {
        let (index, before) = (self.touched.len() as u32, prior.account(id));
        self.touched.push(Touched::new(id, before));
        match before {
            Some(_) => self.existing.insert(spread(id.get()), index),
            None => drop(self.absent.insert(id, index)),
        }
        index
    }
}
