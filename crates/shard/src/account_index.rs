//! Finding accounts by name, and holds by payer and by expiry.
//!
//! It is derived from the accounts and is never written down. So it is as right after a restart, a
//! fetched checkpoint, a move or a restore as the accounts are.

#![allow(clippy::arithmetic_side_effects, reason = "it counts slots, and parts of one supply")]

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, Range},
};

use hashbrown::HashTable;
use kedge_ledger::{
    Account, AccountId, Accounts, Amount, BUCKETS, BucketId, Currency, Label, Name, Residents,
    Snapshot, Terms, Timestamp,
};
use kedge_service::{Hold, Till};

/// The most that a name takes here, just after its table has grown.
const NAME_BYTES: u64 = 21;
/// The most that a sub-account takes in its tree, whose nodes can be half empty.
const CHILD_BYTES: u64 = 48;
/// The most that a hold takes in its four trees, whose nodes can be half empty.
const HOLD_BYTES: u64 = 192;
/// An account's terms, and the copy that a checkpoint holds.
const TERMS_BYTES: u64 = 2 * size_of::<Terms>() as u64;

type Slot = u32;

#[derive(Debug, Default)]
pub(crate) struct AccountIndex {
    /// Only those with a name or a hold.
    buckets: BTreeMap<BucketId, Bucket>,
    by_expiry: BTreeSet<(Timestamp, AccountId)>,
    tills: BTreeSet<AccountId>,
    credit_tills: BTreeSet<(BucketId, Slot)>,
    officers: BTreeSet<(BucketId, Slot)>,
    /// Each sub-account's parent and label. Its name leads to it.
    children: BTreeSet<(BucketId, Slot, Option<Label>)>,
    /// Officers choose names, so the hash function has a secret seed. Only speed depends on it.
    hasher: ahash::RandomState,
}

#[derive(Debug, Default)]
struct Bucket {
    /// A fingerprint of each name, with its account. The name itself is in the account's terms.
    names: HashTable<(u32, Slot)>,
    live: BTreeMap<Slot, Live>,
    /// A payer's slot, and then its hold's.
    by_payer: BTreeSet<(Slot, Slot)>,
    /// The sum and the count of each payer's.
    held: BTreeMap<Slot, (Amount, u64)>,
    ended: BTreeSet<(Currency, Slot)>,
}

#[derive(Clone, Copy, Debug)]
struct Live {
    payer: Slot,
    amount: Amount,
    expires: Timestamp,
}

impl AccountIndex {
    pub(crate) fn of(state: &Snapshot) -> Self {
        let mut index = Self::default();
        BucketId::first(BUCKETS).for_each(|id| index.add_bucket(id, &state.residents(id)));
        index
    }

    /// Builds the trees from whole lists, which is several times quicker than a line at a time.
    pub(crate) fn add_bucket(&mut self, id: BucketId, accounts: &Residents) {
        let (mut names, mut live, mut ended) = (Vec::new(), Vec::new(), Vec::new());
        for (slot, account) in accounts.with_terms() {
            names.extend(self.name_line(at(id, slot), &account));
            self.note_purpose(at(id, slot), &account);
            match Live::kept_by(at(id, slot), &account) {
                Some(hold) => live.push((slot, hold)),
                None if account.terms.role.is_hold() => ended.push((account.terms.currency, slot)),
                None => {}
            }
        }
        if names.is_empty() && live.is_empty() && ended.is_empty() {
            return;
        }
        let mut table = HashTable::with_capacity(names.len());
        names
            .into_iter()
            .for_each(|line| _ = table.insert_unique(spread(line.0), line, |it| spread(it.0)));
        let mut expiries =
            Vec::from_iter(live.iter().map(|&(slot, it)| (it.expires, at(id, slot))));
        expiries.sort_unstable();
        self.by_expiry.extend(expiries);

        let mut lines = Vec::from_iter(live.iter().map(|&(slot, it)| (it.payer, slot, it.amount)));
        lines.sort_unstable();
        let sum = |own: &[(Slot, Slot, Amount)]| {
            let sum = Amount(own.iter().fold(0, |sum, it| it.2.0.saturating_add(sum)));
            (own[0].0, (sum, own.len() as u64))
        };
        let bucket = Bucket {
            names: table,
            live: live.into_iter().collect(),
            by_payer: lines.iter().map(|&(payer, slot, _)| (payer, slot)).collect(),
            held: lines.chunk_by(|left, right| left.0 == right.0).map(sum).collect(),
            ended: ended.into_iter().collect(),
        };
        self.buckets.insert(id, bucket);
    }

    pub(crate) fn remove_bucket(&mut self, id: BucketId) {
        self.tills.retain(|till| till.bucket() != id);
        self.credit_tills.extract_if((id, 0)..=(id, Slot::MAX), |_| true).for_each(drop);
        self.officers.extract_if((id, 0)..=(id, Slot::MAX), |_| true).for_each(drop);
        self.children.extract_if((id, 0, None)..(id, Slot::MAX, None), |_| true).for_each(drop);
        for (slot, hold) in self.buckets.remove(&id).unwrap_or_default().live {
            self.by_expiry.remove(&(hold.expires, at(id, slot)));
        }
    }

    /// Takes in an account as it is now. A name never changes, and a hold's account stays one.
    pub(crate) fn update(&mut self, id: AccountId, account: &Account) {
        let slot = id.slot();
        self.note_purpose(id, account);
        if let Some(line) = self.name_line(id, account) {
            let names = &mut self.buckets.entry(id.bucket()).or_default().names;
            names.entry(spread(line.0), |it| *it == line, |it| spread(it.0)).or_insert(line);
        }
        if !account.terms.role.is_hold() {
            return;
        }
        let bucket = self.buckets.entry(id.bucket()).or_default();
        if let Some(before) = bucket.remove_hold(slot) {
            self.by_expiry.remove(&(before.expires, id));
        }
        let ended = (account.terms.currency, slot);
        if let Some(hold) = Live::kept_by(id, account) {
            bucket.ended.remove(&ended);
            bucket.add_hold(slot, hold);
            self.by_expiry.insert((hold.expires, id));
        } else {
            bucket.ended.insert(ended);
        }
    }

    /// Should an operator and a lying leader give two accounts one name, every member finds the same.
    pub(crate) fn named(
        &self,
        (bucket, name): (BucketId, Name),
        accounts: &impl Accounts,
    ) -> Option<AccountId> {
        let (names, fingerprint) = (&self.buckets.get(&bucket)?.names, self.fingerprint(name));
        let alike = names.iter_hash(spread(fingerprint)).filter(|it| it.0 == fingerprint);
        let has_it = |&id: &_| accounts.account(id).is_some_and(|it| it.terms.name == name);
        alike.map(|it| at(bucket, it.1)).filter(has_it).min()
    }

    /// The sum of a payer's live holds.
    pub(crate) fn held(&self, payer: AccountId) -> Amount {
        self.sum_and_count(payer).0
    }

    pub(crate) fn live_holds_of(&self, payer: AccountId) -> u64 {
        self.sum_and_count(payer).1
    }

    fn sum_and_count(&self, payer: AccountId) -> (Amount, u64) {
        let bucket = self.buckets.get(&payer.bucket());
        bucket.and_then(|it| it.held.get(&payer.slot())).copied().unwrap_or_default()
    }

    /// The accounts of a payer's live holds, in order.
    pub(crate) fn holds_of(
        &self,
        payer: AccountId,
        after: Option<AccountId>,
    ) -> impl Iterator<Item = AccountId> {
        let range = (payer.slot(), after.map_or(0, |it| it.slot() + 1))..(payer.slot() + 1, 0);
        let bucket = self.buckets.get(&payer.bucket()).into_iter();
        let lines = bucket.flat_map(move |it| it.by_payer.range(range.clone()));
        lines.map(move |&(_, hold)| at(payer.bucket(), hold))
    }

    /// The accounts of the live holds that expire before `now`, oldest first.
    pub(crate) fn due(
        &self,
        now: Timestamp,
        after: Option<(Timestamp, AccountId)>,
    ) -> impl Iterator<Item = AccountId> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let lines = self.by_expiry.range((start, Bound::Unbounded));
        lines.take_while(move |(expires, _)| *expires < now).map(|&(_, id)| id)
    }

    /// The labels of an account's sub-accounts, in order.
    pub(crate) fn labels(
        &self,
        parent: AccountId,
        after: Option<Label>,
    ) -> impl Iterator<Item = Label> {
        let (bucket, slot) = (parent.bucket(), parent.slot());
        let range = ((bucket, slot, after), (bucket, slot + 1, None));
        self.children
            .range((Bound::Excluded(range.0), Bound::Excluded(range.1)))
            .flat_map(|it| it.2)
    }

    /// The lanes of a bucket that may freeze. Some may have been dismissed since.
    pub(crate) fn officers(&self, bucket: BucketId) -> impl Iterator<Item = AccountId> {
        self.officers.range((bucket, 0)..=(bucket, Slot::MAX)).map(|&(id, slot)| at(id, slot))
    }

    /// The tills of a bucket that lend to overdrafts.
    pub(crate) fn credit_tills(&self, bucket: BucketId) -> impl Iterator<Item = AccountId> {
        self.credit_tills.range((bucket, 0)..=(bucket, Slot::MAX)).map(|&(id, slot)| at(id, slot))
    }

    /// The tills, in order.
    pub(crate) fn tills(&self, after: Option<AccountId>) -> impl Iterator<Item = AccountId> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.tills.range((start, Bound::Unbounded)).copied()
    }

    /// The first slot of an ended hold in `currency` from `slot` on, going round `within` some.
    pub(crate) fn ended_hold(
        &self,
        bucket: BucketId,
        currency: Currency,
        slot: Slot,
        within: Range<Slot>,
    ) -> Option<Slot> {
        let ended = &self.buckets.get(&bucket)?.ended;
        let from = |slot| ended.range((currency, slot)..(currency, within.end)).next();
        from(slot).or_else(|| from(within.start)).map(|&(_, slot)| slot)
    }

    pub(crate) fn live_holds(&self) -> u64 {
        self.by_expiry.len() as u64
    }

    /// The most memory that names and holds take, beyond what a plain account does.
    pub(crate) fn bytes(&self) -> u64 {
        let of = |it: &Bucket| {
            let holds = (it.live.len() + it.ended.len()) as u64;
            it.names.len() as u64 * (NAME_BYTES + TERMS_BYTES) + holds * (HOLD_BYTES + TERMS_BYTES)
        };
        self.buckets.values().map(of).sum::<u64>() + self.children.len() as u64 * CHILD_BYTES
    }

    fn note_purpose(&mut self, id: AccountId, account: &Account) {
        if let Some(Till { is_for_credit, .. }) = account.till() {
            self.tills.insert(id);
            self.credit_tills.extend(is_for_credit.then_some((id.bucket(), id.slot())));
        }
        if let Name::Child { parent_slot, label } = account.terms.name {
            self.children.insert((id.bucket(), u32::from_le_bytes(parent_slot), Some(label)));
        }
        if account.terms.role.rights().freeze {
            self.officers.insert((id.bucket(), id.slot()));
        }
    }

    fn name_line(&self, id: AccountId, account: &Account) -> Option<(u32, Slot)> {
        let can_be_found = match account.terms.name {
            Name::None => false,
            Name::Hashed(name) => name.bucket() == id.bucket(),
            Name::Child { .. } => true,
        };
        can_be_found.then(|| (self.fingerprint(account.terms.name), id.slot()))
    }

    fn fingerprint(&self, name: Name) -> u32 {
        self.hasher.hash_one(name) as u32
    }
}

impl Live {
    fn kept_by(id: AccountId, account: &Account) -> Option<Self> {
        let Hold { payer, amount, expires, .. } = Hold::kept_by(id, account)?;
        Some(Self { payer: payer.slot(), amount, expires })
    }
}

impl Bucket {
    fn add_hold(&mut self, slot: Slot, hold: Live) {
        self.live.insert(slot, hold);
        self.by_payer.insert((hold.payer, slot));
        let (Amount(sum), count) = self.held.entry(hold.payer).or_default();
        (*sum, *count) = (sum.saturating_add(hold.amount.0), count.saturating_add(1));
    }

    fn remove_hold(&mut self, slot: Slot) -> Option<Live> {
        let hold = self.live.remove(&slot)?;
        self.by_payer.remove(&(hold.payer, slot));
        if let Some((sum, count @ 2..)) = self.held.remove(&hold.payer) {
            self.held
                .insert(hold.payer, (sum.saturating_sub(hold.amount), count.saturating_sub(1)));
        }
        Some(hold)
    }
}

/// The table takes a position from a hash's low bits, and a tag from its high ones.
fn spread(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

fn at(bucket: BucketId, slot: Slot) -> AccountId {
    bucket.account(slot).expect("an account has that slot")
}
