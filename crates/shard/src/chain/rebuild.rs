//! Carrying a shard on from its final blocks alone, once all five of its logs are gone.
//!
//! The blocks give the state and the outbox, but not the seal: that has a position in a log which no
//! longer exists. So the rebuilt committee begins at a seal of its own, and the operator signs that.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::{LogIndex, Position, Seating, Term};
use kedge_ledger::{
    Anchor, Channel, Checked, Edition, Evidence, Format, Generation, Genesis, HandOver, Hash,
    Header, Height, Level, Parcel, Piece, Record, Residents, SEATS, SecretKey, Signature, Snapshot,
    Staging, Summary, Threads, formats,
};

use kedge_service::Usage;

use super::{Chain, Hashing};
use crate::{
    AnchoredBlock, Checkpoint, CheckpointPlan, Parent,
    checkpoint::{Image, Seal},
};

/// Each rebuild begins its log so far beyond the last, so that no old checkpoint can pass for a new one.
const INDEXES_PER_EDITION: u64 = 1 << 40;

/// The operator's word that a committee begins again after a final block, at a seal that no header has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resumption {
    header: Hash,
    seal: Hash,
}

formats!(Resumption = "resumption");

impl Resumption {
    pub(crate) fn of(header: &Header, seal: &Seal) -> Self {
        Self { header: header.hash(), seal: seal.hash() }
    }

    pub(crate) fn is_signed(&self, genesis: &Genesis, signature: Signature) -> bool {
        genesis.operator.signed(genesis.id(), self, signature)
    }
}

/// Why final blocks do not give a state. Each is a bug, or a forgery by the main shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// Executing it does not give its header.
    #[error("block {0} does not follow from the blocks before it")]
    Block(Height),
    /// The receipts that are on their way do not match the books.
    #[error("the receipts on their way do not match the books")]
    Outbox,
}

/// A shard's state, as final blocks are executed on it.
pub struct Replay {
    chain: Chain,
}

impl Replay {
    /// Begins at a checkpoint or the origin. The receipts that `settled` shows to be final at their
    /// destinations are not kept, so that memory does not grow with the number of blocks.
    pub fn new(genesis: &Genesis, mut chain: Chain, settled: Vec<Evidence<Channel>>) -> Self {
        for evidence in settled.into_iter().filter(|it| it.check(genesis).is_ok()) {
            chain.outbox.settle_ahead(chain.shard(), evidence);
        }
        chain.departed.settle(&chain.outbox);
        chain.executor.unstage();
        Self { chain }
    }

    /// The last block that it has.
    pub fn height(&self) -> Height {
        self.chain.closed()
    }

    /// Where the buckets are after that block.
    pub fn map(&self) -> &kedge_ledger::BucketMap {
        self.chain.map()
    }

    /// What the header of the last block says of the state.
    pub fn summary(&self) -> Summary {
        let Hashing::Idle(trees) = &self.chain.hashing else {
            unreachable!("no job has the trees")
        };
        *trees.summary()
    }

    /// The state after the last block.
    pub fn snapshot(&self) -> &Snapshot {
        self.chain.executor.closed()
    }

    /// Whether the next block may need the accounts of `hand_over`.
    pub fn awaits(&self, hand_over: &HandOver) -> bool {
        self.chain.awaits(hand_over)
    }

    /// Executes the next block. It has been checked against its anchor, `pieces` are its own, and
    /// `arriving` has the accounts of the hand-overs in them that are [awaited](Self::awaits).
    pub fn apply(
        &mut self,
        (genesis, threads): (&Genesis, &dyn Threads),
        AnchoredBlock { anchor, block }: AnchoredBlock,
        pieces: Vec<Piece<Checked>>,
        arriving: &[(HandOver, Residents)],
    ) -> Result<(), ReplayError> {
        let (height, chain) = (block.header.height(), &mut self.chain);
        let misfit = ReplayError::Block(height);
        for (hand_over, accounts) in arriving {
            while let Some(wanted) = chain.executor.staging().wanted(hand_over) {
                let parcel = accounts.parcel(*hand_over, wanted.first, Parcel::MAX);
                chain.executor.stage(&parcel).or(Err(misfit))?;
            }
        }
        for piece in pieces {
            chain.executor.execute(genesis, piece).or(Err(misfit))?;
        }
        let closed = chain.executor.close().ok_or(misfit)?;
        let Hashing::Idle(trees) = &mut chain.hashing else { unreachable!("no job has the trees") };
        let commitment = Arc::make_mut(trees).commit(threads, genesis, &closed, Hash::EMPTY);
        let made = chain.executor.finish(closed, commitment).block.header;
        if (Header { checkpoint: block.header.checkpoint, ..made }) != block.header {
            return Err(misfit);
        }
        chain.executor.unstage();
        chain.time = block.stamps.last().map(|it| it.time);

        for bundle in block.prove_bundles(&genesis.limits) {
            if bundle.claim.end() > chain.outbox.settled(bundle.claim.destination) {
                chain.outbox.push(bundle.anchored(Anchor::clone(&anchor)).into());
            }
        }
        block
            .hand_overs()
            .for_each(|(it, ticket, all)| chain.departed.keep(it, ticket, all.clone()));
        chain.departed.settle(&chain.outbox);
        let is_keyed = |it: &Record| it.requested().is_some() || Usage::of_decision(it).is_some();
        if block.records.iter().any(is_keyed) {
            chain.recent_keys.note_keyed(height);
        }
        chain.anchored = Some((anchor, chain.executor.closed().books().clone()));
        Ok(())
    }

    /// The checkpoint that five new machines of these `generations` start from. `anchor` is that of the
    /// last block, and `fence` is the edition that retired the last of the old committee's keys. The
    /// ledger's `level` tells whether the shard keeps its time.
    pub fn finish(
        &self,
        (genesis, operator): (&Genesis, &SecretKey),
        (anchor, fence, level): (Anchor, Edition, Level),
        generations: [Generation; SEATS],
        layer_accounts: u64,
    ) -> Result<Checkpoint, ReplayError> {
        let Chain { executor, outbox, departed, recent_keys, hashing, .. } = &self.chain;
        if !matches!(hashing, Hashing::Idle(trees) if *trees.summary() == anchor.header.state) {
            return Err(ReplayError::Block(anchor.header.height()));
        }
        if !outbox.is_whole(genesis, executor.closed().books()) {
            return Err(ReplayError::Outbox);
        }
        let index = LogIndex(fence.0.saturating_mul(INDEXES_PER_EDITION));
        let mut seal = Seal {
            logged: self.height(),
            time: self.chain.time.filter(|_| level >= Level::VERSIONED),
            keys: recent_keys.rebuilt(u32::try_from(fence.0).expect("a roster is limited")),
            ..Seal::new(
                Position { term: Term(1), index },
                Seating::of(generations),
                &Staging::default(),
            )
        };
        seal.resumption = Some(operator.sign(genesis.id(), &Resumption::of(&anchor.header, &seal)));
        let parent = Parent { swept: None, ..Parent::origin() };
        Ok(Checkpoint {
            seal,
            anchor: Arc::new(anchor),
            outbox: outbox.clone(),
            departed: departed.of(outbox),
            image: Image::new(
                executor.closed(),
                CheckpointPlan { parent, layer_accounts },
                Vec::new(),
            ),
        })
    }
}

impl Chain {
    /// The newest evidence of how many of its receipts each destination has credited.
    pub fn settlements(&self) -> Vec<Arc<Evidence<Channel>>> {
        self.outbox.settlements().cloned().collect()
    }
}
