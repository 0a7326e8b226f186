//! The state at a point within a block, from the block's own witness.

use kedge_ledger::{
    Account, AccountId, Accounts, Books, BucketId, BucketSummary, BucketWitness, Format, Hash,
    PriorState, Threads, Touched, Witness, runs_of_buckets,
};
use kedge_locality::WINDOW;
use kedge_merkle::{Multiproof, Narrowing};

use crate::directory::{Directory, by_bucket};

const SOUND: &str = "this member made the block's witness itself";

/// Every account that a block looks at, as it stands at some point within the block.
pub(crate) struct Replayed<'a> {
    whole: &'a Witness,
    directory: Directory,
    /// One for each of the witness's accounts.
    accounts: Vec<Touched>,
}

/// Some whole buckets, which are hashed side by side.
struct Run<'a> {
    accounts: &'a [Touched],
    buckets: &'a [BucketWitness],
    wanted: &'a [(AccountId, Option<Account>)],
}

/// A bucket as it stands, and its part of the narrow witness if it has wanted accounts.
type Narrowed = (BucketId, BucketSummary, Option<BucketWitness>);

impl<'a> Replayed<'a> {
    pub(crate) fn before(whole: &'a Witness) -> Self {
        let accounts = whole.accounts.iter().map(|&(id, it)| Touched::new(id, it)).collect();
        Self { whole, directory: Directory::of(whole), accounts }
    }

    pub(crate) fn apply(&mut self, changes: Vec<Touched>) {
        for window in changes.chunks(WINDOW) {
            self.prefetch(&Vec::from_iter(window.iter().map(|it| it.id)));
            for change in window {
                let index = self.index_of(change.id);
                self.accounts[index].set(change.after());
            }
        }
    }

    /// The witness of just the `wanted` accounts as they stand, and the state root that it hashes to.
    pub(crate) fn narrow(
        &self,
        threads: &dyn Threads,
        books: Books,
        wanted: &[Touched],
    ) -> (Witness, Hash) {
        let accounts = self.select(wanted);
        let narrowed = threads.map(self.accounts.len(), self.runs(&accounts), &Run::narrow);
        let all = || narrowed.iter().flatten();
        let leaves = BucketSummary::leaves(all().map(|(_, summary, _)| summary.occupied()));
        let leaves = Vec::from_iter(all().map(|(id, ..)| id.position()).zip(leaves));
        let positions = all().filter(|(.., own)| own.is_some()).map(|(id, ..)| id.position());
        let (proof, buckets_root) = self.whole.proof.narrow(&leaves, positions).expect(SOUND);
        let root = books.summary(buckets_root).root();
        let buckets = narrowed.into_iter().flatten().filter_map(|(.., own)| own).collect();
        (Witness { books, accounts, buckets, proof }, root)
    }

    /// The `wanted` accounts as they stand, in tree order.
    fn select(&self, wanted: &[Touched]) -> Vec<(AccountId, Option<Account>)> {
        let mut is_wanted = vec![false; self.accounts.len()];
        let count = wanted.len();
        wanted.iter().for_each(|account| is_wanted[self.index_of(account.id)] = true);
        let mut selected = Vec::with_capacity(count);
        let chosen = self.accounts.iter().zip(is_wanted).filter(|&(_, is_wanted)| is_wanted);
        selected.extend(chosen.map(|(account, _)| (account.id, account.after())));
        selected
    }

    fn runs(&'a self, mut wanted: &'a [(AccountId, Option<Account>)]) -> Vec<Run<'a>> {
        let mut buckets = &self.whole.buckets[..];
        let run = |accounts: &'a [Touched]| {
            let last = accounts[accounts.len() - 1].id.bucket();
            let own = wanted.iter().take_while(|(id, _)| id.bucket() <= last).count();
            Run {
                accounts,
                buckets: buckets.split_off(..Touched::by_bucket(accounts).count()).expect(SOUND),
                wanted: wanted.split_off(..own).expect("they were counted"),
            }
        };
        runs_of_buckets(&self.accounts, |it| it.id.bucket()).into_iter().map(run).collect()
    }

    #[inline]
    fn index_of(&self, id: AccountId) -> usize {
        self.directory.find(id).expect("a witness has every account that its block looks at")
    }
}

impl Run<'_> {
    fn narrow(self) -> Vec<Narrowed> {
        let leaves = Account::leaves_at(self.accounts.iter().map(|it| (it.id.slot(), it.after())));
        let slots = Vec::from_iter(self.wanted.iter().map(|(id, _)| id.slot()));
        let (mut leaves, mut slots) = (&leaves[..], &slots[..]);
        let mut wanted = by_bucket(self.wanted).peekable();
        let groups = || Touched::by_bucket(self.accounts).zip(self.buckets);
        let trees = Vec::from_iter(groups().map(|(group, bucket)| {
            let own = wanted.next_if(|it| it[0].0.bucket() == group[0].id.bucket());
            Narrowing {
                proof: &bucket.proof,
                leaves: leaves.split_off(..group.len()).expect("one for each account"),
                wanted: slots.split_off(..own.map_or(0, <[_]>::len)).expect("one for each wanted"),
            }
        }));
        let narrowed = Multiproof::narrow_each(&trees).expect(SOUND);
        let mut buckets = Vec::with_capacity(trees.len());
        for (((group, bucket), tree), (proof, root)) in groups().zip(&trees).zip(narrowed) {
            let total = Touched::total_after(bucket.total, group).expect(SOUND);
            let own = (!tree.wanted.is_empty()).then_some(BucketWitness { total, proof });
            buckets.push((group[0].id.bucket(), BucketSummary { root, total }, own));
        }
        buckets
    }
}

impl Accounts for Replayed<'_> {
    #[inline]
    fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts[self.index_of(id)].after()
    }
}

impl PriorState for Replayed<'_> {
    fn prefetch(&self, ids: &[AccountId]) {
        self.directory.prefetch(ids, &self.accounts);
    }

    fn bucket(&self, _: BucketId) -> BucketSummary {
        unreachable!("only a move asks for a bucket, and a block with one is proved whole")
    }
}
