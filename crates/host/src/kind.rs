//! The two kinds of thing that a replica can keep: a shard's, and the main shard's.

use std::sync::Arc;

use borsh::BorshDeserialize;
use kedge_anchor::ArchivedRound;
use kedge_committee::{Position, Seating};
use kedge_ledger::{Anchor, Format, Genesis, MainBlock, MainHeight, ShardId};
use kedge_shard::AnchoredBlock;

/// Whose disk this is.
#[derive(Clone)]
pub(crate) struct Kind {
    pub(crate) genesis: Arc<Genesis>,
    /// `None` for the main shard.
    pub(crate) shard: Option<ShardId>,
}

/// A checkpoint on its way to the disk.
pub(crate) enum Checkpoint {
    Shard(Box<kedge_shard::Checkpoint>),
    Main(Box<kedge_anchor::Checkpoint>),
}

/// A checkpoint that has been read, and checked against the main shard's signatures.
pub(crate) enum Loaded {
    Shard(Box<kedge_shard::Chain>),
    Main(Box<kedge_anchor::Chain>),
}

/// A record on its way to the archive.
#[derive(Clone)]
pub(crate) enum Record {
    Shard(AnchoredBlock),
    Main(Box<ArchivedRound>),
}

/// The archive's slots count from 1, as a shard's blocks do. Main blocks count from 0.
pub(crate) fn slot_of(height: MainHeight) -> u64 {
    height.0.saturating_add(1)
}

impl Kind {
    /// Whether `part` begins the record for `slot` in this archive, and not in that of another
    /// ledger or shard. It looks no further than the first field.
    pub(crate) fn owns(&self, slot: u64, part: &[u8]) -> bool {
        let (ledger, mut fields) = (self.genesis.id(), part.get(1..).unwrap_or_default());
        match self.shard {
            Some(shard) => Anchor::deserialize(&mut fields).is_ok_and(|it| {
                (it.header.ledger, it.header.shard(), it.header.height().0) == (ledger, shard, slot)
            }),
            None => MainBlock::deserialize(&mut fields)
                .is_ok_and(|it| (it.ledger, slot_of(it.height)) == (ledger, slot)),
        }
    }

    /// Whether `anchor` is the one that made this shard's block at `height` final. A later main block
    /// may list the same header, and would give it a false anchored height.
    pub(crate) fn is_anchor_of(&self, height: u64, anchor: &Anchor) -> bool {
        (Some(anchor.header.shard()), anchor.header.height().0) == (self.shard, height)
            && anchor.has_dispatch()
            && anchor.check(&self.genesis).is_ok()
    }

    /// Whether a record of the main shard has all its signatures. Its headers take a cut to check.
    pub(crate) fn is_signed(&self, round: &ArchivedRound) -> bool {
        round.main.check(&self.genesis).is_ok()
            && round.amendment.iter().all(|it| it.check_signer(&self.genesis).is_ok())
    }
}

impl Checkpoint {
    pub(crate) fn position(&self) -> Position {
        match self {
            Self::Shard(checkpoint) => checkpoint.position(),
            Self::Main(checkpoint) => checkpoint.position(),
        }
    }

    /// The checkpoint that it shares files with.
    pub(crate) fn parent(&self) -> Option<Position> {
        match self {
            Self::Shard(checkpoint) => checkpoint.parent().map(|(position, _)| position),
            Self::Main(_) => None,
        }
    }

    /// The last slot that replaying from here will not write again.
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(checkpoint) => checkpoint.height().0,
            Self::Main(checkpoint) => slot_of(checkpoint.height()),
        }
    }
}

impl Loaded {
    pub(crate) fn position(&self) -> Position {
        match self {
            Self::Shard(chain) => chain.applied(),
            Self::Main(chain) => chain.applied(),
        }
    }

    pub(crate) fn seating(&self) -> Seating {
        match self {
            Self::Shard(chain) => chain.seating(),
            Self::Main(chain) => chain.seating(),
        }
    }

    /// The last slot that replaying from here will not write again.
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(chain) => chain.archived().0,
            Self::Main(chain) => chain.certified().map_or(0, slot_of),
        }
    }
}

impl Record {
    /// As the archive has it.
    pub(crate) fn parts(&self) -> Vec<Vec<u8>> {
        match self {
            Self::Shard(anchored) => anchored.parts().collect(),
            Self::Main(round) => vec![round.encode()],
        }
    }

    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(anchored) => anchored.block.header.height().0,
            Self::Main(round) => slot_of(round.main.block.height),
        }
    }
}
