//! The half of a shard's state that sealing needs: the hashes, with no accounts.

mod prefix;

use kedge_merkle::{Hash, Tree};

pub use self::prefix::Prefix;
use crate::{
    Account, AccountTable, Amount, BUCKETS, Books, Bucket, BucketId, BucketSummary, BucketWitness,
    Change, Closed, Format, Genesis, HandOver, Header, Residents, Snapshot, StateError, Summary,
    Threads, Touched, Witness, block::Past, hand_overs, runs_of_buckets,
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
    /// The accounts, while the buckets' own trees are [shed](Self::shed).
    shed: Option<Snapshot>,
}

/// The tree of a bucket's accounts, and their summary if it has any here.
#[derive(Clone, Default)]
struct Held {
    tree: Tree,
    summary: Option<BucketSummary>,
}

/// What becomes of the buckets' trees once a whole state has been hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hashes {
    /// They stay, ready for the next block.
    Kept,
    /// Each is [shed](Trees::shed) as soon as its root is known.
    Shed,
}

/// What hashing adds to a closed block.
#[derive(Debug)]
pub struct Commitment {
    pub(crate) header: Header,
    pub(crate) state: Update,
}

impl Commitment {
    /// Has the header commit to the rest of `closed` too, as
    /// [`Block::matches_past`](crate::Block::matches_past) asks.
    pub fn with_past(self, Closed { block, prior, .. }: &Closed) -> Self {
        let header = self.header.with_past(&Past {
            stamps: &block.stamps,
            changes: &self.state.changes,
            prior_buckets: &self.state.prior_buckets,
            prior_channels: &prior.channels,
            prior_balances: prior.balances,
            shifts: &prior.map.shifts(&block.books.map),
        });
        Self { header, ..self }
    }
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
    /// Hashes every account. The snapshot has `books`, but for the sum of the balances, which is the
    /// accounts' own.
    pub(crate) fn build(
        books: Books,
        AccountTable(accounts): AccountTable,
        threads: &dyn Threads,
        hashes: Hashes,
    ) -> Result<(Snapshot, Self), StateError> {
        let count = accounts.iter().map(|it| it.count() as usize).sum();
        let occupied = BucketId::first(BUCKETS).zip(accounts).filter(|(_, it)| it.count() > 0);
        let hash = |(id, accounts): (BucketId, Residents)| {
            let tree = accounts.tree();
            let summary = accounts.total().map(|total| BucketSummary { root: tree.root(), total });
            (id, summary, if hashes == Hashes::Kept { tree } else { Tree::default() }, accounts)
        };
        let mut snapshot = Snapshot::empty(Books { balances: Amount::ZERO, ..books });
        let mut held = vec![Held::default(); BUCKETS];
        for (id, summary, tree, accounts) in threads.map(count, occupied.collect(), &hash) {
            let books = &mut snapshot.books;
            if let Some((stray, _)) = accounts.of(id).next().filter(|_| !books.holds(id)) {
                return Err(StateError::Elsewhere(stray));
            }
            let summary = summary.ok_or(StateError::Balances)?;
            books.balances =
                books.balances.checked_add(summary.total).ok_or(StateError::Balances)?;
            *snapshot.bucket_mut(id) = Bucket { accounts, summary: Some(summary) };
            held[id.index()] = Held { tree, summary: Some(summary) };
        }
        let buckets = snapshot.bucket_tree();
        let summary = snapshot.books.summary(buckets.root());
        let shed = (hashes == Hashes::Shed).then(|| snapshot.clone());
        Ok((snapshot, Self { summary, held, buckets, shed }))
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
        if let Some(accounts) = self.shed.take() {
            let built =
                Self::build(accounts.books.clone(), accounts.table(), threads, Hashes::Kept);
            (_, *self) = built.expect("they were a state before");
        }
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
        let id = group[0].id.bucket();
        let mut held = self.held[id.index()].clone();
        if let Some(accounts) = &self.shed {
            held.tree = accounts.residents(id).tree();
        }
        update_run(vec![&mut held], group);
        held.summary
    }

    /// Frees over half of a state's memory, for a member that expects to replace it. If another block
    /// comes after all, the trees are first built again from `accounts`, which must be those that
    /// they are of.
    pub fn shed(&mut self, accounts: &Snapshot) {
        assert_eq!(accounts.books.height, self.summary.height, "they are of one block");
        if self.shed.replace(accounts.clone()).is_none() {
            self.held.iter_mut().for_each(|held| held.tree = Tree::default());
        }
    }

    fn update(&mut self, threads: &dyn Threads, closed: &Closed) -> Update {
        let Closed { block, prior, adopted, .. } = closed;
        let touched = block.touched();
        let ids = Touched::by_bucket(&touched).map(|group| group[0].id.bucket());
        let prior_buckets: Vec<_> = ids.map(|id| (id, self.summary_of(id))).collect();
        for staged in adopted {
            let HandOver { bucket, summary, .. } = staged.hand_over;
            self.held[bucket.index()] =
                Held { tree: staged.tree.clone(), summary: summary.occupied() };
        }
        let proof = self.buckets.multiproof(prior_buckets.iter().map(|(id, _)| id.position()));
        let (witnesses, (accounts, changes)) = threads.both(
            touched.len(),
            || self.update_buckets(threads, &touched),
            || {
                let accounts = touched.iter().map(|it| (it.id, it.before())).collect();
                (accounts, touched.iter().filter_map(Touched::change).collect())
            },
        );
        for (hand_over, _) in hand_overs(block.records()) {
            self.held[hand_over.bucket.index()] = Held::default();
        }
        let changed = prior_buckets.iter().filter(|&&(id, before)| self.summary_of(id) != before);
        let buckets: Vec<_> = changed.map(|&(id, _)| (id, self.summary_of(id))).collect();
        let leaves = BucketSummary::leaves(buckets.iter().map(|&(_, summary)| summary));
        self.buckets.update(buckets.iter().map(|(id, _)| id.position()).zip(leaves));
        let witness = Witness { books: prior.clone(), accounts, buckets: witnesses, proof };
        Update { witness, changes, prior_buckets, buckets }
    }

    /// Witnesses and changes the buckets a run at a time, so that their trees stay in the cache.
    fn update_buckets(&mut self, threads: &dyn Threads, touched: &[Touched]) -> Vec<BucketWitness> {
        let mut all = BucketId::first(BUCKETS).zip(&mut self.held);
        let mut with_held = |group: &'_ [Touched]| {
            all.find(|(id, _)| *id == group[0].id.bucket()).expect("the buckets ascend").1
        };
        let runs = runs_of_buckets(touched, |it| it.id.bucket()).into_iter();
        let runs = runs.map(|run| (Touched::by_bucket(run).map(&mut with_held).collect(), run));
        let done = threads.map(touched.len(), runs.collect(), &|(held, run)| update_run(held, run));
        done.into_iter().flatten().collect()
    }

    fn summary_of(&self, id: BucketId) -> Option<BucketSummary> {
        self.held[id.index()].summary
    }
}

/// Witnesses the accounts of some buckets, and hashes those that have changed. `held` has each of
/// those buckets in turn.
fn update_run(mut held: Vec<&mut Held>, run: &[Touched]) -> Vec<BucketWitness> {
    let mut leaves =
        Account::leaves(run.iter().filter(|it| it.is_changed()).map(Touched::after)).into_iter();
    let leaf = |it: &Touched| (it.id.slot(), it.is_changed().then(|| leaves.next()).flatten());
    let leaves = Vec::from_iter(run.iter().map(leaf));
    let mut rest = &leaves[..];
    let updates = held.iter_mut().zip(Touched::by_bucket(run)).map(|(held, group)| {
        (&mut held.tree, rest.split_off(..group.len()).expect("each account has its entry"))
    });
    let proofs = Tree::prove_and_update_each(updates);
    let summarize = |((held, group), proof): ((&mut Held, &[Touched]), _)| {
        let before = held.summary.map_or(Amount::ZERO, |summary| summary.total);
        if group.iter().any(Touched::is_changed) {
            let total = Touched::total_after(before, group).expect("a total covers its accounts");
            held.summary = Some(BucketSummary { root: held.tree.root(), total });
        }
        BucketWitness { total: before, proof }
    };
    held.into_iter().zip(Touched::by_bucket(run)).zip(proofs).map(summarize).collect()
}
