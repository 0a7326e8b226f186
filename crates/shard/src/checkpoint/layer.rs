//! Which accounts a checkpoint writes, so that it costs about what has changed.
//!
//! A checkpoint adds one *layer* to those of the one before. The layer holds the accounts that have
//! changed since then, and some whole buckets. Those buckets take turns: the *sweep* goes round all
//! of them, and once it has gone round since a layer, that layer is no longer needed. So no
//! checkpoint writes, or keeps a copy of, more than a small part of a large state.

use std::{io, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::{
    Account, AccountId, BUCKETS, BucketId, Closed, Height, Residents, Snapshot, Standing,
};

use super::section::{OVER_ORIGIN, SectionWriter, buckets_from};

/// The sweep goes round within so many checkpoints.
const MAX_LAYERS: u64 = 64;
/// It takes an account for so many changed balances, which together are about two thirds as long.
/// That bounds how much longer than the state itself a checkpoint's layers can be.
const BALANCES_PER_ACCOUNT: usize = 4;

/// A checkpoint on the disk that the next can build on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    /// Its last entry.
    pub position: Position,
    /// Its last block.
    pub height: Height,
    /// How many buckets its sweep has passed. `None` if it has no layers that can be built on.
    pub swept: Option<u64>,
}

impl Parent {
    /// The shard's starting accounts, which stand in for the layers that are yet to be written.
    pub fn origin() -> Self {
        Self { position: Position::default(), height: Height(0), swept: Some(0) }
    }
}

/// What the host wants of the next checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointPlan {
    /// The newest checkpoint that is safe on the disk.
    pub parent: Parent,
    /// The fewest accounts that a layer sweeps. A state with no more than these needs no layers.
    pub layer_accounts: u64,
}

/// What one block did to the accounts. Every value is absolute.
#[derive(Debug)]
pub(crate) struct Delta {
    pub(crate) height: Height,
    balances: Vec<(AccountId, Standing)>,
    /// The accounts that are new, or in which anything else has changed.
    accounts: Vec<(AccountId, Account)>,
    /// The buckets that came or went.
    moved: Vec<BucketId>,
}

impl Delta {
    pub(crate) fn of(closed: &Closed) -> Self {
        let changed = closed.changed();
        let mut balances = Vec::with_capacity(changed.size_hint().1.unwrap_or(0));
        let mut accounts = Vec::new();
        for (id, before, after) in changed {
            balances.push((id, after.standing()));
            if before.is_none_or(|before| before.with(after.standing()) != after) {
                accounts.push((id, after));
            }
        }
        Self { height: closed.block().books().height, balances, accounts, moved: closed.moved() }
    }

    /// How many accounts it has the sweep take.
    fn weight(&self) -> u64 {
        (self.balances.len() / BALANCES_PER_ACCOUNT + self.accounts.len()) as u64
    }
}

/// A file that a checkpoint adds, and that later ones share.
#[derive(Clone, Debug, Default)]
pub struct Layer {
    swept: u64,
    /// The buckets whose turn it is.
    turn: Vec<(BucketId, Residents)>,
    moved: Vec<(BucketId, Residents)>,
    deltas: Vec<Arc<Delta>>,
}

impl Layer {
    /// How many buckets the sweep has passed by the end of this layer.
    pub fn swept(&self) -> u64 {
        self.swept
    }

    /// Writes it out.
    pub fn write(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        // The layer before the sweep's first step stands for the starting accounts.
        if self.swept == 0 {
            return writer.write_all(&[OVER_ORIGIN]);
        }
        let mut sections = SectionWriter::new(writer);
        sections.buckets(&self.turn)?;
        self.moved.chunks(1).try_for_each(|bucket| sections.buckets(bucket))?;
        for (bucket, rows) in self.newest(|delta| &delta.accounts) {
            sections.accounts(bucket, rows.into_iter())?;
        }
        for (bucket, rows) in self.newest(|delta| &delta.balances) {
            sections.balances(bucket, rows.into_iter())?;
        }
        Ok(())
    }

    /// The newest row of each account, by slot, for each bucket that is not written whole.
    fn newest<T: Copy>(
        &self,
        rows_of: impl Fn(&Delta) -> &[(AccountId, T)],
    ) -> impl Iterator<Item = (BucketId, Vec<(u32, T)>)> {
        let mut buckets = vec![Vec::new(); BUCKETS];
        for &(id, row) in self.deltas.iter().rev().flat_map(|delta| rows_of(delta)) {
            buckets[id.bucket().index()].push((id.slot(), row));
        }
        self.turn.iter().chain(&self.moved).for_each(|(id, _)| buckets[id.index()].clear());
        BucketId::first(BUCKETS).zip(buckets).map(|(id, mut rows)| {
            rows.sort_by_key(|&(slot, _)| slot);
            rows.dedup_by_key(|&mut (slot, _)| slot);
            (id, rows)
        })
    }
}

/// All that a checkpoint needs of the state at its seal.
#[derive(Clone, Debug)]
pub(crate) struct Image {
    /// The checkpoint whose layers come first, and how far they must have swept.
    pub(super) parent: Option<(Position, u64)>,
    pub(super) layers: Vec<Layer>,
    /// The books, and the accounts too if there are no layers.
    pub(super) head: Snapshot,
}

impl Image {
    /// `deltas` are those of all blocks after the plan's parent, if that can be built on.
    pub(crate) fn new(state: &Snapshot, plan: CheckpointPlan, deltas: Vec<Arc<Delta>>) -> Self {
        let total = state.total_population();
        let changed: u64 = deltas.iter().map(|delta| delta.weight()).sum();
        let quota = changed.max(total.div_ceil(MAX_LAYERS)).max(plan.layer_accounts);
        if quota >= total {
            return Self { parent: None, layers: Vec::new(), head: state.clone() };
        }
        let head = Snapshot::empty(state.books().clone());
        let Some(swept) = plan.parent.swept else {
            let next = |last: &Layer| {
                let left = BUCKETS - last.swept as usize;
                (left > 0).then(|| sweep(state, last.swept, left, quota))
            };
            let layers = std::iter::successors(next(&Layer::default()), next).collect();
            return Self { parent: None, layers, head };
        };
        let mut moved = Vec::from_iter(deltas.iter().flat_map(|delta| delta.moved.iter().copied()));
        moved.sort_unstable();
        moved.dedup();
        let moved = moved.into_iter().map(|id| (id, state.residents(id))).collect();
        let layer = Layer { moved, deltas, ..sweep(state, swept, BUCKETS, quota) };
        if swept == 0 {
            return Self { parent: None, layers: vec![Layer::default(), layer], head };
        }
        Self { parent: Some((plan.parent.position, swept)), layers: vec![layer], head }
    }

    pub(crate) fn height(&self) -> Height {
        self.head.books().height
    }
}

/// Takes up to `most` buckets from where the sweep is, until it has `quota` accounts.
fn sweep(state: &Snapshot, swept: u64, most: usize, quota: u64) -> Layer {
    let mut taken = 0u64;
    let is_due = |&id: &BucketId| {
        let (before, population) = (taken, state.population(id));
        taken = taken.saturating_add(population.into());
        before < quota || population == 0
    };
    let turn = buckets_from(swept).take(most).take_while(is_due);
    let turn = Vec::from_iter(turn.map(|id| (id, state.residents(id))));
    Layer { swept: swept.saturating_add(turn.len() as u64), turn, ..Layer::default() }
}
