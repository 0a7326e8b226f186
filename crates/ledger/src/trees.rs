//! The half of a shard's state that sealing needs: the hashes, with no accounts.

use kedge_merkle::{Hash, Tree};

use crate::{
    Account, Amount, BUCKETS, BucketId, BucketSummary, BucketWitness, Change, Closed, Genesis,
    HandOver, Header, Snapshot, Summary, Threads, Touched, Witness, hand_overs,
};

/// The trees as of the last block that was hashed.
#[derive(Clone, derive_more::Debug)]
pub struct Trees {
    summary: Summary,
    /// By bucket.
    #[debug(skip)]
    held: Vec<Held>,
    #[debug(skip)]
    buckets: Tree,
}

/// The tree of a bucket's accounts and the sum of their balances, if it has any here.
type Held = Option<(Tree, BucketSummary)>;

/// What hashing adds to a closed block.
#[derive(Debug)]
pub struct Commitment {
    pub(crate) header: Header,
    pub(crate) state: Update,
}

/// What a block did to the trees.
#[derive(Debug)]
pub(crate) struct Update {
    pub(crate) witness: Witness,
    pub(crate) changes: Vec<Change>,
    pub(crate) prior_buckets: Vec<(BucketId, Option<BucketSummary>)>,
    /// The summaries that have changed.
    pub(crate) buckets: Vec<(BucketId, Option<BucketSummary>)>,
}

impl Trees {
    /// Hashes all of `snapshot`, whose balances must not overflow, and gives it its summaries.
    pub(crate) fn build(snapshot: &mut Snapshot) -> Self {
        let mut held = vec![None; BUCKETS];
        for id in snapshot.held().map(|(id, _)| id).collect::<Vec<_>>() {
            let bucket = snapshot.bucket_mut(id);
            let total = bucket.accounts.total().expect("the balances were added up");
            let tree = bucket.accounts.tree();
            let summary = *bucket.summary.insert(BucketSummary { root: tree.root(), total });
            held[id.index()] = Some((tree, summary));
        }
        let buckets = snapshot.bucket_tree();
        Self { summary: snapshot.books.summary(buckets.root()), held, buckets }
    }

    /// The summary of the state.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Takes in the next block. The trees still hold the prior state, so the witness is read
    /// straight off them first. `checkpoint` only goes into the header.
    pub fn commit(
        &mut self,
        threads: &dyn Threads,
        genesis: &Genesis,
        closed: &Closed,
        checkpoint: Hash,
    ) -> Commitment {
        assert_eq!(closed.prior.height, self.summary.height, "blocks are hashed in order");
        let (block, prior_root) = (&closed.block, self.summary.root());
        let (state, lists) = threads.both(
            block.records().len(),
            || self.update(threads, closed),
            || block.header(threads, genesis, prior_root, checkpoint),
        );
        self.summary = block.books().summary(self.buckets.root());
        Commitment { header: Header { state: self.summary, ..lists }, state }
    }

    /// The summary that [`commit`](Self::commit) will give a bucket that was here before the block,
    /// given all that the block changed in it.
    pub(crate) fn foresee(&self, group: &[Touched]) -> Option<BucketSummary> {
        update_bucket(self.held[group[0].id.bucket().index()].clone(), group).map(|held| held.1)
    }

    fn update(&mut self, threads: &dyn Threads, closed: &Closed) -> Update {
        let Closed { block, prior, adopted, .. } = closed;
        let touched = block.touched();
        let groups: Vec<_> = Touched::by_bucket(&touched).collect();
        let ids = groups.iter().map(|group| group[0].id.bucket());
        let prior_buckets: Vec<_> = ids.map(|id| (id, self.summary_of(id))).collect();
        for staged in adopted {
            let HandOver { bucket, summary, .. } = staged.hand_over;
            self.held[bucket.index()] = summary.occupied().map(|it| (staged.tree.clone(), it));
        }
        let proof = self.buckets.multiproof(prior_buckets.iter().map(|(id, _)| id.position()));
        let (witnesses, (accounts, changes)) = threads.both(
            touched.len(),
            || self.update_buckets(threads, touched.len(), groups),
            || {
                let accounts = touched.iter().map(|it| (it.id, it.before)).collect();
                (accounts, touched.iter().filter_map(change).collect())
            },
        );
        for (hand_over, _) in hand_overs(block.records()) {
            self.held[hand_over.bucket.index()] = None;
        }
        let changed = prior_buckets.iter().filter(|&&(id, before)| self.summary_of(id) != before);
        let buckets: Vec<_> = changed.map(|&(id, _)| (id, self.summary_of(id))).collect();
        let leaf =
            |&(id, summary): &(BucketId, _)| (id.position(), BucketSummary::leaf_of(summary));
        self.buckets.update(buckets.iter().map(leaf));
        let witness = Witness { books: prior.clone(), accounts, buckets: witnesses, proof };
        Update { witness, changes, prior_buckets, buckets }
    }

    /// Each bucket is witnessed, and then changed while its tree is still in the processor's cache.
    fn update_buckets(
        &mut self,
        threads: &dyn Threads,
        hashes: usize,
        groups: Vec<&[Touched]>,
    ) -> Vec<BucketWitness> {
        let take = |group: &&[Touched]| self.held[group[0].id.bucket().index()].take();
        let taken: Vec<_> = groups.iter().map(take).collect();
        let done =
            threads.map(hashes, taken.into_iter().zip(groups).collect(), &|(held, group)| {
                (group[0].id.bucket(), witness_bucket(&held, group), update_bucket(held, group))
            });
        let put_back = |(id, witness, held): (BucketId, _, _)| {
            self.held[id.index()] = held;
            witness
        };
        done.into_iter().map(put_back).collect()
    }

    fn summary_of(&self, id: BucketId) -> Option<BucketSummary> {
        self.held[id.index()].as_ref().map(|held| held.1)
    }
}

fn witness_bucket(held: &Held, group: &[Touched]) -> BucketWitness {
    let slots = group.iter().map(|account| account.id.slot());
    match held {
        Some((tree, it)) => BucketWitness { total: it.total, proof: tree.multiproof(slots) },
        None => BucketWitness { total: Amount::ZERO, proof: Tree::default().multiproof(slots) },
    }
}

/// Hashes the changed accounts of one bucket.
fn update_bucket(held: Held, group: &[Touched]) -> Held {
    let changed = || group.iter().filter(|account| account.before != account.after);
    if changed().next().is_none() {
        return held;
    }
    let (mut tree, total) = held.map(|(tree, it)| (tree, it.total)).unwrap_or_default();
    tree.update(Account::leaves_at(changed().map(|it| (it.id.slot(), it.after))));
    let total = Touched::total_after(total, group).expect("a total covers its accounts");
    let summary = BucketSummary { root: tree.root(), total };
    Some((tree, summary))
}

fn change(touched: &Touched) -> Option<Change> {
    let before = touched.before.map(|account| account.standing());
    Some(Change { id: touched.id, before, after: touched.after?.standing() })
}
