//! The forger's copy of a shard's state, which it can change as it likes.

use std::collections::BTreeMap;

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Books, BucketId, BucketSummary, BucketWitness, Channel,
    Checked, Format, Genesis, Hash, OpenBlock, Piece, PriorState, Record, ShardId, Snapshot,
    Summary, Witness, hand_overs,
};
use kedge_merkle::Tree;

/// Books and accounts, with no rule to keep them honest.
#[derive(Clone, Debug)]
pub(super) struct Vault {
    pub(super) books: Books,
    pub(super) accounts: BTreeMap<AccountId, Account>,
    /// The accounts of a bucket that is about to be adopted.
    pub(super) arriving: BTreeMap<AccountId, Account>,
}

impl Vault {
    pub(super) fn copy_of(snapshot: &Snapshot) -> Self {
        Self {
            books: snapshot.books().clone(),
            accounts: snapshot.accounts().collect(),
            arriving: BTreeMap::new(),
        }
    }

    /// Executes `piece` by the rules. Gives its records, and the accounts that it looked at.
    pub(super) fn execute(
        &mut self,
        genesis: &Genesis,
        piece: Piece<Checked>,
    ) -> Option<(Vec<Record>, Vec<AccountId>)> {
        let mut block = OpenBlock::after(&self.books);
        block.execute(genesis, self, piece).ok()?;
        self.books = Books { height: self.books.height, ..block.books().clone() };
        let arrived = self.arriving.extract_if(.., |id, _| self.books.holds(id.bucket()));
        self.accounts.extend(arrived);
        self.accounts.extend(block.touched().iter().filter_map(|it| Some((it.id, it.after()?))));
        for (hand_over, _) in hand_overs(block.records()) {
            self.accounts.retain(|id, _| id.bucket() != hand_over.bucket);
        }
        Some((block.records().to_vec(), block.touched().iter().map(|it| it.id).collect()))
    }

    /// The shard where `id` lives, unless that is this one.
    pub(super) fn elsewhere(&self, id: AccountId) -> Option<ShardId> {
        Some(self.books.map.shard_of(id)).filter(|&shard| shard != self.books.shard)
    }

    /// Adds to an account that exists, and to the books.
    pub(super) fn credit(&mut self, id: AccountId, amount: Amount) {
        if let Some(account) = self.accounts.get_mut(&id) {
            account.balance.0 += amount.0;
            self.books.balances.0 += amount.0;
        }
    }

    /// Takes as much of `amount` as the account has.
    pub(super) fn debit(&mut self, id: AccountId, amount: Amount) {
        if let Some(account) = self.accounts.get_mut(&id) {
            let taken = amount.min(account.balance);
            account.balance.0 -= taken.0;
            self.books.balances.0 -= taken.0;
        }
    }

    pub(super) fn channel_mut(&mut self, peer: ShardId) -> &mut Channel {
        let (channel, channels) = (self.books.channel(peer), &mut self.books.channels);
        let index = channels.partition_point(|it| it.peer < peer);
        if channels.get(index) != Some(&channel) {
            channels.insert(index, channel);
        }
        &mut channels[index]
    }

    /// The summary that this state has at the next height.
    pub(super) fn next_summary(&self) -> Summary {
        let summary = self.books.summary(self.trees().1.root());
        Summary { height: summary.height.next(), ..summary }
    }

    /// This state as a later segment starts from it, which is with its block's height.
    pub(super) fn midway(&self) -> Self {
        let books = Books { height: self.books.height.next(), ..self.books.clone() };
        Self { books, ..self.clone() }
    }

    pub(super) fn root(&self) -> Hash {
        self.books.summary(self.trees().1.root()).root()
    }

    /// A true witness of exactly these accounts, which may come in any order and with repeats.
    pub(super) fn witness(&self, ids: impl IntoIterator<Item = AccountId>) -> Witness {
        let mut ids: Vec<_> = ids.into_iter().collect();
        ids.sort_by_key(|id| id.tree_order());
        ids.dedup();
        let (mut buckets, top) = self.trees();
        buckets.extend(bucket_trees(&self.arriving));
        let groups = || ids.chunk_by(|left, right| left.bucket() == right.bucket());
        let bucket_witness = |group: &[AccountId]| {
            let (tree, total) = buckets.remove(&group[0].bucket()).unwrap_or_default();
            BucketWitness { total, proof: tree.multiproof(group.iter().map(|id| id.slot())) }
        };
        Witness {
            books: self.books.clone(),
            accounts: ids.iter().map(|&id| (id, self.account(id))).collect(),
            buckets: groups().map(bucket_witness).collect(),
            proof: top.multiproof(groups().map(|group| group[0].bucket().position())),
        }
    }

    /// Each bucket's tree and total, and the tree over them.
    fn trees(&self) -> (BTreeMap<BucketId, (Tree, Amount)>, Tree) {
        let buckets = bucket_trees(&self.accounts);
        let mut top = Tree::with_depth(BucketId::TREE_DEPTH);
        top.update(buckets.iter().map(|(id, (tree, total))| {
            (id.position(), BucketSummary { root: tree.root(), total: *total }.leaf())
        }));
        (buckets, top)
    }
}

impl Accounts for Vault {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(&id).or(self.arriving.get(&id)).copied()
    }
}

impl PriorState for Vault {
    fn bucket(&self, id: BucketId) -> BucketSummary {
        let accounts = if self.books.holds(id) { &self.accounts } else { &self.arriving };
        let (tree, total) = bucket_trees(accounts).remove(&id).unwrap_or_default();
        BucketSummary { root: tree.root(), total }
    }
}

fn bucket_trees(accounts: &BTreeMap<AccountId, Account>) -> BTreeMap<BucketId, (Tree, Amount)> {
    let mut buckets = BTreeMap::<BucketId, (Tree, Amount)>::new();
    for (id, account) in accounts {
        let (tree, total) = buckets.entry(id.bucket()).or_default();
        tree.update([(id.slot(), account.leaf())]);
        total.0 += account.total().0;
    }
    buckets
}
