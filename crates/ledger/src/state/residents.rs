//! The accounts of one bucket, and how they get from one shard to another.
//!
//! They are no input of any block: a verifier needs only the root and the total in the hand-over.
//! The adopting shard gathers them beforehand, parcel by parcel, and hashes them as they come.
//!
//! A large bucket is copied while it is still in use. The parcels of its hand-over are then laid over
//! that copy, and need hold only what has changed: no account is ever deleted, and the root tells
//! whether the result is right.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Paged, Tag, Tree};

use crate::{
    Account, AccountId, Amount, BUCKETS, BucketId, BucketSummary, Format, HandOver, PublicKey,
    Standing, Terms, at_most,
};

/// The accounts of one bucket, by slot. Copies share memory until one of them changes.
#[derive(Clone, Default, derive_more::Debug)]
#[debug("{count} accounts")]
pub struct Residents {
    slots: Paged<Basics>,
    /// Apart, so that they take no memory for a plain account.
    terms: Paged<Terms>,
    count: u32,
}

type Basics = (PublicKey, Standing);

impl Residents {
    /// How many there are.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// How many accounts memory is set aside for. One that is far from any other counts as 128.
    pub fn capacity(&self) -> u64 {
        self.slots.capacity()
    }

    /// The one at `slot`.
    #[inline]
    pub fn get(&self, slot: u32) -> Option<Account> {
        Some(self.whole((slot, self.slots.get(slot)?)).1)
    }

    #[inline]
    fn whole(&self, (slot, basics): (u32, &Basics)) -> (u32, Account) {
        let (owner, Standing { balance, nonce }) = *basics;
        let terms = self.terms.get(slot).copied().unwrap_or_default();
        (slot, Account { owner, balance, nonce, terms })
    }

    /// Those from the slot `first` on, in order.
    pub fn from(&self, first: u32) -> impl Iterator<Item = (u32, Account)> {
        self.slots.iter_from(first).map(|entry| self.whole(entry))
    }

    /// Those that are not plain, in order. It takes no time for the others.
    pub fn with_terms(&self) -> impl Iterator<Item = (u32, Account)> {
        self.terms.iter_from(0).filter_map(|(slot, _)| Some((slot, self.get(slot)?)))
    }

    /// All of them with their ids, given their bucket.
    pub fn of(&self, bucket: BucketId) -> impl Iterator<Item = (AccountId, Account)> {
        self.from(0).filter_map(move |(slot, account)| Some((bucket.account(slot).ok()?, account)))
    }

    /// Whether they hash and add up to `summary`.
    pub fn make(&self, summary: BucketSummary) -> bool {
        self.total() == Some(summary.total) && self.tree().root() == summary.root
    }

    /// Up to `most` of them, from the slot `first` on.
    pub fn parcel(&self, hand_over: HandOver, first: u32, most: usize) -> Parcel {
        let mut rest = self.from(first);
        let accounts = rest.by_ref().take(most.min(Parcel::MAX)).collect();
        Parcel { hand_over, first, accounts, is_last: rest.next().is_none() }
    }

    /// The same, of those that differ from an `earlier` copy. So that a few changes in a large
    /// bucket cost no long search, a parcel ends early once it has looked at many that do not.
    pub fn changes(&self, earlier: &Self, hand_over: HandOver, first: u32, most: usize) -> Parcel {
        let written = self.slots.written_since(&earlier.slots, first);
        let mut rest = written.map(|entry| self.whole(entry));
        let (most, mut accounts) = (most.min(Parcel::MAX), Vec::new());
        for (left, (slot, account)) in (0..Parcel::MAX_COMPARED).rev().zip(rest.by_ref()) {
            // The last one is sent in any case, to mark where the next parcel begins.
            if left == 0 || earlier.get(slot) != Some(account) {
                accounts.push((slot, account));
            }
            if accounts.len() >= most {
                break;
            }
        }
        Parcel { hand_over, first, accounts, is_last: rest.next().is_none() }
    }

    /// Puts an account at `slot`, or takes away the one that is there.
    #[expect(clippy::arithmetic_side_effects, reason = "it counts slots, which have 28 bits")]
    pub fn set(&mut self, slot: u32, account: Option<Account>) {
        let before = match account {
            Some(it) => self.slots.insert(slot, (it.owner, it.standing())),
            None => self.slots.remove(slot),
        };
        match account.filter(|it| !it.terms.is_plain()) {
            Some(it) => self.terms.insert(slot, it.terms),
            None => self.terms.remove(slot),
        };
        self.count = self.count + u32::from(account.is_some()) - u32::from(before.is_some());
    }

    #[inline]
    pub(crate) fn prefetch_pages(&self, slot: u32) {
        self.slots.prefetch_page(slot);
        self.terms.prefetch_page(slot);
    }

    #[inline]
    pub(crate) fn prefetch(&self, slot: u32) {
        self.slots.prefetch(slot);
        self.terms.prefetch(slot);
    }

    #[inline]
    pub(crate) fn prefetch_sharers(&self, slot: u32) {
        self.slots.prefetch_sharers(slot);
    }

    /// Changes the balance and nonce of the account at `slot`, if there is one.
    #[inline]
    pub fn set_standing(&mut self, slot: u32, standing: Standing) {
        if let Some((_, place)) = self.slots.get_mut(slot) {
            *place = standing;
        }
    }

    pub(crate) fn total(&self) -> Option<Amount> {
        self.from(0).try_fold(Amount::ZERO, |sum, (_, account)| sum.checked_add(account.total()))
    }

    pub(crate) fn tree(&self) -> Tree {
        let leaves = Account::leaves(self.from(0).map(|(_, account)| Some(account)));
        // Without a gap, no slot is as high as their count.
        if self.slots.iter_from(self.count).next().is_none() {
            return leaves.into_iter().collect();
        }
        let mut tree = Tree::default();
        tree.update(self.slots.iter_from(0).map(|(slot, _)| slot).zip(leaves));
        tree
    }
}

impl FromIterator<(u32, Account)> for Residents {
    fn from_iter<I: IntoIterator<Item = (u32, Account)>>(accounts: I) -> Self {
        let mut residents = Self::default();
        accounts.into_iter().for_each(|(slot, account)| residents.set(slot, Some(account)));
        residents
    }
}

impl PartialEq for Residents {
    fn eq(&self, other: &Self) -> bool {
        self.from(0).eq(other.from(0))
    }
}

impl Eq for Residents {}

/// How many, and then each with its slot.
impl BorshSerialize for Residents {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        self.from(0).try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for Residents {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut residents, mut next) = (Self::default(), 0);
        for _ in 0..u32::deserialize_reader(reader)? {
            let (slot, account) = <(u32, Account)>::deserialize_reader(reader)?;
            if !(next..BucketId::SLOTS).contains(&slot) {
                return Err(io::Error::other("a slot is out of order, or out of range"));
            }
            residents.set(slot, Some(account));
            next = slot.saturating_add(1);
        }
        Ok(residents)
    }
}

/// Some accounts of a bucket that has been handed over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    /// What all of them together must match.
    pub hand_over: HandOver,
    /// The slot after the last one in the parcel before. The first parcel has 0.
    pub first: u32,
    /// The next accounts, by slot.
    #[borsh(deserialize_with = "at_most::<{ Parcel::MAX }, _>")]
    pub accounts: Vec<(u32, Account)>,
    /// Whether there are no more.
    pub is_last: bool,
}

impl Parcel {
    /// The most accounts in one. Hashing so many takes about a millisecond.
    pub const MAX: usize = 4096;
    /// The most that one can add to the [capacity](Residents::capacity) of its bucket.
    pub const MAX_CAPACITY: u64 = Self::MAX as u64 * Self::ACCOUNT_CAPACITY;
    /// The most that one of its accounts can add.
    pub const ACCOUNT_CAPACITY: u64 = 128;
    /// The most that are compared with an earlier copy to fill one, which takes about as long.
    pub const MAX_COMPARED: usize = 16 * Self::MAX;
}

/// The next parcel that a shard needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    /// Whose accounts.
    pub hand_over: HandOver,
    /// The slot that it must start from.
    pub first: u32,
    /// The root of an earlier copy of the bucket, if it will be laid over one.
    pub base: Option<Hash>,
}

/// The accounts were not the ones that were handed over. All that had come is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the accounts of bucket {0} do not match its hand-over")]
pub struct Spoiled(pub BucketId);

/// The buckets whose accounts have come, or are coming, ahead of their adoption.
#[derive(Clone, Debug, Default)]
pub struct Staging(BTreeMap<BucketId, Arc<Staged>>);

/// What was staged at one instant, cheap to keep. It has no trees: were they shared, the next parcel
/// would have to copy its bucket's whole.
#[derive(Clone, Debug, BorshSerialize)]
pub struct StagingSnapshot {
    buckets: Vec<(HandOver, Residents, u32, Option<Hash>)>,
    /// The [hash](Staging::hash) of it all, which is not written.
    #[borsh(skip)]
    pub hash: Hash,
}

#[derive(Clone, derive_more::Debug)]
pub(crate) struct Staged {
    pub(crate) hand_over: HandOver,
    pub(crate) residents: Residents,
    #[debug(skip)]
    pub(crate) tree: Tree,
    total: u128,
    next: u32,
    /// The root of the copy that the slots from `next` on are still as in.
    base: Option<Hash>,
    /// The root vouches for every account and every empty slot, so nothing else need be checked.
    is_whole: bool,
}

impl Staged {
    fn new(hand_over: HandOver) -> Self {
        let (residents, tree) = Default::default();
        Self { hand_over, residents, tree, total: 0, next: 0, base: None, is_whole: false }
    }

    /// What is left of it once the parcels of `hand_over` begin to come.
    fn beneath(self, hand_over: HandOver) -> Self {
        match self.base_for(&hand_over) {
            _ if self.hand_over == hand_over => self,
            None => Self::new(hand_over),
            base => Self { hand_over, next: 0, base, is_whole: false, ..self },
        }
    }

    fn base_for(&self, hand_over: &HandOver) -> Option<Hash> {
        (self.is_whole && self.hand_over.epoch == hand_over.epoch)
            .then_some(self.hand_over.summary.root)
    }

    /// Gives whether the slots were in order.
    #[expect(clippy::arithmetic_side_effects, reason = "`total` is a sum of at most 2^28 amounts")]
    fn add(&mut self, accounts: &[(u32, Account)]) -> bool {
        for &(slot, account) in accounts {
            if !(self.next..BucketId::SLOTS).contains(&slot) {
                return false;
            }
            self.total -= self.residents.get(slot).map_or(0, |it| u128::from(it.total()));
            self.residents.set(slot, Some(account));
            self.total += u128::from(account.total());
            self.next = slot + 1;
        }
        self.tree.update(accounts.iter().map(|(slot, account)| (*slot, account.leaf())));
        let BucketSummary { root, total } = self.hand_over.summary;
        self.is_whole = self.tree.root() == root && self.total == total.into();
        true
    }
}

impl Staging {
    /// The next parcel of `hand_over`, unless its accounts are whole.
    pub fn wanted(&self, &hand_over: &HandOver) -> Option<Wanted> {
        let (first, base) = match self.get(hand_over.bucket) {
            Some(it) if it.hand_over == hand_over => {
                (!it.is_whole).then_some((it.next, it.base))?
            }
            other => (0, other.and_then(|it| it.base_for(&hand_over))),
        };
        Some(Wanted { hand_over, first, base })
    }

    /// Whether it has no bucket.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The [capacity](Residents::capacity) of the buckets whose hand-overs pass `counts`.
    pub fn capacity(&self, counts: impl Fn(&HandOver) -> bool) -> u64 {
        self.0.values().filter(|it| counts(&it.hand_over)).map(|it| it.residents.capacity()).sum()
    }

    /// Commits to all of it. Whether a piece executes depends on what is staged, so the members must
    /// agree on that as they do on the state.
    pub fn hash(&self) -> Hash {
        let all = self.0.values().map(|it| (it.hand_over, it.tree.root(), it.next, it.base));
        let bytes = borsh::to_vec(&Vec::from_iter(all)).expect("writing to memory cannot fail");
        const { Tag::new("kedge/staging") }.hash(&bytes)
    }

    /// A copy to write out, which reads back as a `Staging`.
    pub fn snapshot(&self) -> StagingSnapshot {
        let each = self.0.values().map(|it| (it.hand_over, it.residents.clone(), it.next, it.base));
        StagingSnapshot { buckets: each.collect(), hash: self.hash() }
    }

    /// Takes the parcel if it is the one that is wanted. Any other has no effect.
    pub(crate) fn add(&mut self, parcel: &Parcel) -> Result<(), Spoiled> {
        let Parcel { hand_over, first, ref accounts, is_last } = *parcel;
        if self.wanted(&hand_over).is_none_or(|wanted| wanted.first != first) {
            return Ok(());
        }
        let earlier = self.0.remove(&hand_over.bucket).map(Arc::unwrap_or_clone);
        let mut staged = earlier.map_or_else(|| Staged::new(hand_over), |it| it.beneath(hand_over));
        if !staged.add(accounts) || (is_last && !staged.is_whole) {
            return Err(Spoiled(hand_over.bucket));
        }
        self.0.insert(hand_over.bucket, Arc::new(staged));
        Ok(())
    }

    pub(crate) fn get(&self, bucket: BucketId) -> Option<&Staged> {
        self.0.get(&bucket).map(Arc::as_ref)
    }

    pub(crate) fn take(&mut self, bucket: BucketId) -> Option<Arc<Staged>> {
        self.0.remove(&bucket)
    }

    pub(crate) fn retain(&mut self, is_kept: impl Fn(BucketId) -> bool) {
        self.0.retain(|&bucket, _| is_kept(bucket));
    }
}

/// Every hash is computed afresh, so what is read back counts as whole only if it is.
impl BorshSerialize for Staging {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.snapshot().serialize(writer)
    }
}

impl BorshDeserialize for Staging {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let all = at_most::<BUCKETS, (HandOver, Residents, u32, Option<Hash>)>(reader)?;
        if !all.is_sorted_by(|left, right| left.0.bucket < right.0.bucket) {
            return Err(io::Error::other("the staged buckets are not in order"));
        }
        let stage = |(hand_over, residents, next, base): (HandOver, Residents, _, _)| {
            let mut staged = Staged::new(hand_over);
            staged.add(&Vec::from_iter(residents.from(0)));
            (hand_over.bucket, Arc::new(Staged { next, base, ..staged }))
        };
        Ok(Self(all.into_iter().map(stage).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Nonce, PublicKey};

    fn hand_over(accounts: &Residents) -> HandOver {
        let summary =
            BucketSummary { root: accounts.tree().root(), total: accounts.total().unwrap() };
        HandOver { bucket: AccountId::TREASURY.bucket(), epoch: Epoch(1), summary }
    }

    #[test]
    fn changes_are_bounded_and_go_on_from_a_checkpoint_and_from_a_member_with_no_copy() {
        const COUNT: u32 = 150_000;
        let account = Account::new(PublicKey([1; 32]), Amount(5));
        let copy = Residents::from_iter((0..COUNT).map(|slot| (slot, account)));
        let mut last = copy.clone();
        for slot in (0..COUNT + 1000).step_by(100) {
            last.set(slot, Some(Account { nonce: Nonce(1), balance: Amount(2), ..account }));
        }
        let (mut staging, rehearsal, real) =
            (Staging::default(), hand_over(&copy), hand_over(&last));
        while let Some(Wanted { first, .. }) = staging.wanted(&rehearsal) {
            staging.add(&copy.parcel(rehearsal, first, Parcel::MAX)).unwrap();
        }

        let mut sizes = Vec::new();
        while let Some(Wanted { first, base, .. }) = staging.wanted(&real) {
            assert_eq!(base, Some(rehearsal.summary.root));
            let parcel = match sizes.len() {
                1 => last.parcel(real, first, Parcel::MAX),
                _ => last.changes(&copy, real, first, Parcel::MAX),
            };
            sizes.push(parcel.accounts.len());
            staging.add(&parcel).unwrap();
            let hash = staging.hash();
            staging = borsh::from_slice(&borsh::to_vec(&staging).unwrap()).unwrap();
            assert_eq!(staging.hash(), hash);
        }
        assert_eq!(sizes, [656 + 1, 4096, 655 + 1, 158]);
        assert_eq!(staging.get(real.bucket).unwrap().residents, last);
    }
}
