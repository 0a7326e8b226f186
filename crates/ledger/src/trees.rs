//! The half of a shard's state that sealing needs: the hashes, with no accounts.

use kedge_merkle::Tree;

use crate::{
    Account, Amount, BUCKETS, BucketId, BucketSummary, BucketWitness, Change, Closed, Genesis,
    HandOver, Header, Snapshot, Summary, Touched, Witness, hand_overs,
};

/// The trees as of the last block that was hashed.
#[derive(Clone, derive_more::Debug)]
pub struct Trees {
    summary: Summary,
    /// By bucket: the tree of its accounts, and the sum of their balances.
    #[debug(skip)]
    held: Vec<Option<(Tree, BucketSummary)>>,
    #[debug(skip)]
    buckets: Tree,
}

/// What hashing adds to a closed block.
#[derive(Debug)]
pub struct Commitment {
    pub(crate) header: Header,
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
    /// straight off them first.
    pub fn commit(&mut self, genesis: &Genesis, closed: &Closed) -> Commitment {
        let Closed { block, prior, adopted, .. } = closed;
        assert_eq!(prior.height, self.summary.height, "blocks are hashed in order");
        let touched = block.touched();
        let groups = || touched.chunk_by(|left, right| left.id.bucket() == right.id.bucket());
        let ids = groups().map(|group| group[0].id.bucket());
        let prior_buckets: Vec<_> = ids.map(|id| (id, self.summary_of(id))).collect();
        for staged in adopted {
            let HandOver { bucket, summary, .. } = staged.hand_over;
            self.held[bucket.index()] = summary.occupied().map(|it| (staged.tree.clone(), it));
        }
        let mut witness = Witness {
            books: prior.clone(),
            accounts: touched.iter().map(|account| (account.id, account.before)).collect(),
            buckets: Vec::new(),
            proof: self.buckets.multiproof(prior_buckets.iter().map(|(id, _)| id.position())),
        };

        // A bucket is changed while its tree is still in the processor's cache.
        for group in groups() {
            witness.buckets.push(self.witness_bucket(group));
            self.update_bucket(group);
        }
        for (hand_over, _) in hand_overs(block.records()) {
            self.held[hand_over.bucket.index()] = None;
        }
        let changed = prior_buckets.iter().filter(|&&(id, before)| self.summary_of(id) != before);
        let buckets: Vec<_> = changed.map(|&(id, _)| (id, self.summary_of(id))).collect();
        let leaf =
            |&(id, summary): &(BucketId, _)| (id.position(), BucketSummary::leaf_of(summary));
        self.buckets.update(buckets.iter().map(leaf));
        let header = block.header(genesis, self.summary.root(), self.buckets.root());
        self.summary = header.state;
        let changes = touched.iter().filter_map(change).collect();
        Commitment { header, witness, changes, prior_buckets, buckets }
    }

    fn summary_of(&self, id: BucketId) -> Option<BucketSummary> {
        self.held[id.index()].as_ref().map(|held| held.1)
    }

    fn witness_bucket(&self, group: &[Touched]) -> BucketWitness {
        let slots = group.iter().map(|account| account.id.slot());
        match &self.held[group[0].id.bucket().index()] {
            Some((tree, it)) => BucketWitness { total: it.total, proof: tree.multiproof(slots) },
            None => BucketWitness { total: Amount::ZERO, proof: Tree::default().multiproof(slots) },
        }
    }

    /// Hashes the changed accounts of one bucket.
    fn update_bucket(&mut self, group: &[Touched]) {
        let changed = || group.iter().filter(|account| account.before != account.after);
        let Some(first) = changed().next() else { return };
        let held = &mut self.held[first.id.bucket().index()];
        let (mut tree, total) = held.take().map(|(tree, it)| (tree, it.total)).unwrap_or_default();
        tree.update(changed().map(|it| (it.id.slot(), Account::leaf_of(it.after))));
        let total = Touched::total_after(total, group).expect("a total covers its accounts");
        let summary = BucketSummary { root: tree.root(), total };
        *held = Some((tree, summary));
    }
}

fn change(touched: &Touched) -> Option<Change> {
    let before = touched.before.map(|account| account.standing());
    Some(Change { id: touched.id, before, after: touched.after?.standing() })
}
