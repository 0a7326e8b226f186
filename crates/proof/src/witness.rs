//! A witness in the role of the prior state.

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Books, BucketId, BucketSummary, BucketWitness, Channel,
    Format, Genesis, Hash, PriorState, Surplus, Tally, Threads, Touched, Witness, runs_of_buckets,
};
use kedge_merkle::{Leaf, Multiproof, ProofError};

use crate::{
    Rejection,
    directory::{Directory, by_bucket},
};

/// No counter gets this far in a million years, and one that is below it cannot overflow in a block.
const COUNTER_END: u64 = 1 << 63;

/// A verifier has cores to spare, and every payment waits for it. So it shares its hashing out among
/// threads as eagerly as a member would for a block of so many times the size.
pub(crate) const EAGERNESS: usize = 8;

/// A witness that is known to be part of the state with the prior root.
pub(crate) struct Prior<'a> {
    witness: &'a Witness,
    directory: Directory,
    /// In order.
    buckets: Vec<(BucketId, BucketSummary)>,
}

impl<'a> Prior<'a> {
    /// Checks the witness. Its accounts are then known to ascend, because each multiproof insists
    /// that its own positions do.
    pub(crate) fn open(
        threads: &dyn Threads,
        genesis: &Genesis,
        prior_root: Hash,
        witness: &'a Witness,
    ) -> Result<Self, Rejection> {
        let groups = || by_bucket(&witness.accounts);
        if groups().count() != witness.buckets.len() {
            return Err(Rejection::BucketCount);
        }
        let before = (|it: &(AccountId, _)| it.0, |it: &(_, Option<Account>)| it.1);
        let roots =
            bucket_roots(threads, &witness.accounts, before, &witness.buckets, Multiproof::roots)?;
        let summary = |((group, bucket), root): ((&[(AccountId, _)], &BucketWitness), _)| {
            (group[0].0.bucket(), BucketSummary { root, total: bucket.total })
        };
        let buckets: Vec<_> = groups().zip(&witness.buckets).zip(roots).map(summary).collect();
        let leaves = bucket_leaves(&witness.books, &buckets);
        if witness.books.summary(witness.proof.root(&leaves)?).root() != prior_root {
            return Err(Rejection::PriorRoot);
        }

        // The prior root is only the sender's word until the main shard has matched it with the
        // anchored one, so the invariants that execution relies on are checked here.
        let covers_accounts = |(group, total): (&[(AccountId, Option<Account>)], Amount)| {
            sum(group.iter().filter_map(|it| Some(it.1?.total()))) <= total.into()
        };
        let totals = || witness.buckets.iter().map(|bucket| bucket.total);
        let held = buckets.iter().filter(|&&(id, _)| witness.books.holds(id));
        let possible = groups().zip(totals()).all(covers_accounts)
            && sum(held.map(|(_, summary)| summary.total)) <= witness.books.balances.into()
            && witness.books.balances <= witness.books.most_money(genesis.supply)
            && witness.books.height.0 < COUNTER_END
            && witness.books.channels.is_sorted_by(|left, right| left.peer < right.peer)
            && witness.books.channels.iter().all(is_possible);

        let directory = Directory::of(witness);
        possible.then_some(Self { witness, directory, buckets }).ok_or(Rejection::ImpossibleState)
    }

    /// The root over the buckets after a segment that has left these `books`, and that must have
    /// `touched` exactly these accounts. What they gained is added to `surplus`.
    pub(crate) fn buckets_after(
        &self,
        threads: &dyn Threads,
        books: &Books,
        touched: Vec<Touched>,
        surplus: &mut Surplus,
    ) -> Result<Hash, Rejection> {
        let touched = Touched::in_tree_order(&touched);
        if !touched.iter().map(|it| it.id).eq(self.witness.accounts.iter().map(|it| it.0)) {
            let missing = touched.iter().find(|account| self.directory.find(account.id).is_none());
            return Err(
                missing.map_or(Rejection::UnusedAccount, |it| Rejection::MissingAccount(it.id))
            );
        }
        touched.iter().for_each(|account| surplus.add_change(account));
        let after = (|it: &Touched| it.id, Touched::after);
        let roots =
            bucket_roots(threads, &touched, after, &self.witness.buckets, Multiproof::roots_after)?;
        let summary = |((group, bucket), root): ((&[Touched], &BucketWitness), _)| {
            let total = Touched::total_after(bucket.total, group).expect("the totals were checked");
            (group[0].id.bucket(), BucketSummary { root, total })
        };
        let buckets =
            Touched::by_bucket(&touched).zip(&self.witness.buckets).zip(roots).map(summary);
        Ok(self.witness.proof.root_after(&bucket_leaves(books, &Vec::from_iter(buckets)))?)
    }
}

/// An account that the witness leaves out reads as absent for now, and is caught by
/// [`Prior::buckets_after`].
impl Accounts for Prior<'_> {
    #[inline]
    fn account(&self, id: AccountId) -> Option<Account> {
        self.witness.accounts[self.directory.find(id)?].1
    }
}

/// So is a bucket that it leaves out.
impl PriorState for Prior<'_> {
    fn prefetch(&self, ids: &[AccountId]) {
        self.directory.prefetch(ids, &self.witness.accounts);
    }

    fn bucket(&self, id: BucketId) -> BucketSummary {
        let index = self.buckets.binary_search_by_key(&id, |bucket| bucket.0);
        index.map_or_else(|_| BucketSummary::empty(), |index| self.buckets[index].1)
    }
}

/// The root of each bucket that has some of `accounts`, as `roots` finds them. There must be one of
/// `buckets` for each.
fn bucket_roots<T: Sync>(
    threads: &dyn Threads,
    accounts: &[T],
    (id, account): (impl Fn(&T) -> AccountId + Sync, impl Fn(&T) -> Option<Account> + Sync),
    mut buckets: &[BucketWitness],
    roots: impl Fn(&[(&Multiproof, &[(u32, Leaf)])]) -> Result<Vec<Hash>, ProofError> + Sync,
) -> Result<Vec<Hash>, ProofError> {
    let is_same_bucket = |left: &T, right: &T| id(left).bucket() == id(right).bucket();
    let by_bucket = |run| <[T]>::chunk_by(run, is_same_bucket);
    let with_buckets = |run| (run, buckets.split_off(..by_bucket(run).count()).expect("one each"));
    let runs = runs_of_buckets(accounts, |it| id(it).bucket()).into_iter().map(with_buckets);
    let roots = threads.map(EAGERNESS * accounts.len(), runs.collect(), &|(run, buckets)| {
        let leaves = Account::leaves_at(run.iter().map(|it| (id(it).slot(), account(it))));
        let mut rest = &leaves[..];
        let own = by_bucket(run).map(|group| rest.split_off(..group.len()).expect("one each"));
        roots(&Vec::from_iter(buckets.iter().map(|bucket| &bucket.proof).zip(own)))
    });
    Ok(roots.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}

/// A bucket that is empty, or lives elsewhere, has no leaf. So the prior root says nothing of the
/// accounts of one that is yet to be adopted: it is the hand-over that they must match.
fn bucket_leaves(books: &Books, buckets: &[(BucketId, BucketSummary)]) -> Vec<(u32, Leaf)> {
    let held = buckets.iter().map(|&(id, summary)| summary.occupied().filter(|_| books.holds(id)));
    buckets.iter().map(|(id, _)| id.position()).zip(BucketSummary::leaves(held)).collect()
}

fn is_possible(channel: &Channel) -> bool {
    let is_possible = |tally: Tally| {
        tally.count.0 < COUNTER_END && tally.amount <= u128::from(tally.count.0) << u64::BITS
    };
    is_possible(channel.sent) && is_possible(channel.received)
}

fn sum(amounts: impl Iterator<Item = Amount>) -> u128 {
    amounts.map(u128::from).sum()
}
