//! The half of a shard's state that sealing needs: the hashes, with no accounts.

use kedge_merkle::{Hash, Tree};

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
}

/// The tree of a bucket's accounts and the sum of their balances, if it has any here.
type Held = Option<(Tree, BucketSummary)>;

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
    ) -> Result<(Snapshot, Self), StateError> {
        let count = accounts.iter().map(|it| it.count() as usize).sum();
        let occupied = BucketId::first(BUCKETS).zip(accounts).filter(|(_, it)| it.count() > 0);
        let hash = |(id, it): (BucketId, Residents)| (id, it.total(), it.tree(), it);
        let mut snapshot = Snapshot::empty(Books { balances: Amount::ZERO, ..books });
        let mut held = vec![None; BUCKETS];
        for (id, total, tree, accounts) in threads.map(count, occupied.collect(), &hash) {
            let books = &mut snapshot.books;
            if let Some((stray, _)) = accounts.of(id).next().filter(|_| !books.holds(id)) {
                return Err(StateError::Elsewhere(stray));
            }
            let total = total.ok_or(StateError::Balances)?;
            books.balances = books.balances.checked_add(total).ok_or(StateError::Balances)?;
            let summary = BucketSummary { root: tree.root(), total };
            *snapshot.bucket_mut(id) = Bucket { accounts, summary: Some(summary) };
            held[id.index()] = Some((tree, summary));
        }
        let buckets = snapshot.bucket_tree();
        let summary = snapshot.books.summary(buckets.root());
        Ok((snapshot, Self { summary, held, buckets }))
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
        let mut held = [self.held[group[0].id.bucket().index()].clone()];
        update_run(&mut held, group);
        held[0].as_ref().map(|held| held.1)
    }

    fn update(&mut self, threads: &dyn Threads, closed: &Closed) -> Update {
        let Closed { block, prior, adopted, .. } = closed;
        let touched = block.touched();
        let ids = Touched::by_bucket(&touched).map(|group| group[0].id.bucket());
        let prior_buckets: Vec<_> = ids.map(|id| (id, self.summary_of(id))).collect();
        for staged in adopted {
            let HandOver { bucket, summary, .. } = staged.hand_over;
            self.held[bucket.index()] = summary.occupied().map(|it| (staged.tree.clone(), it));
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
            self.held[hand_over.bucket.index()] = None;
        }
        let changed = prior_buckets.iter().filter(|&&(id, before)| self.summary_of(id) != before);
        let buckets: Vec<_> = changed.map(|&(id, _)| (id, self.summary_of(id))).collect();
        let leaves = BucketSummary::leaves(buckets.iter().map(|&(_, summary)| summary));
        self.buckets.update(buckets.iter().map(|(id, _)| id.position()).zip(leaves));
        let witness = Witness { books: prior.clone(), accounts, buckets: witnesses, proof };
        Update { witness, changes, prior_buckets, buckets }
    }

    /// Each run of buckets is witnessed, and then changed while it is still in the processor's cache.
    fn update_buckets(&mut self, threads: &dyn Threads, touched: &[Touched]) -> Vec<BucketWitness> {
        let index = |group: &[Touched]| group[0].id.bucket().index();
        let take = |run| {
            let held = Touched::by_bucket(run).map(|group| self.held[index(group)].take());
            (Vec::from_iter(held), run)
        };
        let runs = runs_of_buckets(touched, |it| it.id.bucket()).into_iter().map(take).collect();
        let done = threads.map(touched.len(), runs, &|(mut held, run): (Vec<Held>, _)| {
            let groups = held.iter().zip(Touched::by_bucket(run));
            let witnesses = Vec::from_iter(groups.map(|(held, group)| witness_bucket(held, group)));
            update_run(&mut held, run);
            held.into_iter().zip(witnesses)
        });
        let put_back = |(group, (held, witness))| {
            self.held[index(group)] = held;
            witness
        };
        Touched::by_bucket(touched).zip(done.into_iter().flatten()).map(put_back).collect()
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

/// Hashes the changed accounts of some buckets. `held` has each of those buckets in turn.
fn update_run(held: &mut [Held], run: &[Touched]) {
    let is_changed = |account: &&Touched| account.is_changed();
    let leaves =
        Account::leaves_at(run.iter().filter(is_changed).map(|it| (it.id.slot(), it.after())));
    let (mut rest, mut changed) = (&leaves[..], Vec::new());
    for (held, group) in held.iter_mut().zip(Touched::by_bucket(run)) {
        let own = rest.split_off(..group.iter().filter(is_changed).count());
        if let Some(own) = own.filter(|own| !own.is_empty()) {
            let (tree, summary) =
                held.get_or_insert_with(|| (Tree::default(), BucketSummary::empty()));
            summary.total =
                Touched::total_after(summary.total, group).expect("a total covers its accounts");
            changed.push((tree, summary, own));
        }
    }
    Tree::update_each(changed.iter_mut().map(|(tree, _, own)| (&mut **tree, own.iter().copied())));
    changed.into_iter().for_each(|(tree, summary, _)| summary.root = tree.root());
}
