//! Messages by which a block gets a copy outside its committee, in the store or with main members.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{Hash, Height, Level, StoreId, at_most};

use crate::limits::MAX_ITEMS;

/// A block is named by its height and its header's hash.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Deposit {
    /// From a shard's member to a main member: the object that the store should have for a block.
    Keep(Height, Hash, Bytes),
    /// The main member has that on its disk.
    Kept(Height, Hash),
    /// It has no room for it, or the ledger has no store to pass it on to.
    Refused(Height, Hash),
    /// From a main member to a colleague: asks for what that keeps, from a file and an offset of its
    /// spool on.
    WantCopies((u64, u64)),
    /// Some of what a main member keeps.
    Copies {
        /// The place that was asked for.
        from: (u64, u64),
        /// Where to go on, unless there is no more.
        next: Option<(u64, u64)>,
        /// Each object with its name.
        #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
        objects: Vec<(String, Bytes)>,
    },
    /// As [`Keep`](Self::Keep), for one part of a large block.
    KeepPart(BlockPart, Bytes),
    /// The main member has that part on its disk.
    KeptPart(BlockPart),
    /// It will not keep that part.
    RefusedPart(BlockPart),
    /// Asks a main member to look in its own store for what the sender has written.
    Look(Sought),
    /// It is there.
    Seen(Sought),
    /// The main member's store has the ledger's id, and lacks it.
    Unseen(Sought),
    /// From a main member to a colleague: a store has been given this id, so no other may be.
    Marked(StoreId),
}

/// One of the objects that a block is deposited as. A block that is sent whole is part 0 of 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockPart {
    /// The block's height.
    pub height: Height,
    /// The hash of its header.
    pub header: Hash,
    /// Which part this is, from 0.
    pub index: u32,
    /// How many there are.
    pub count: u32,
}

/// An object that no earlier copy of the store can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sought {
    /// A block of the asker's shard.
    Block(Height, Hash),
    /// The probe that the asker, a main member, has written with this value.
    Probe(Hash),
}

impl BlockPart {
    /// A block that is sent whole.
    pub fn whole(height: Height, header: Hash) -> Self {
        Self { height, header, index: 0, count: 1 }
    }

    /// Whether it is all of its block.
    pub fn is_whole(&self) -> bool {
        self.count == 1
    }

    /// The message that asks a main member to keep it.
    pub fn offer(self, object: Bytes) -> Deposit {
        if self.is_whole() {
            Deposit::Keep(self.height, self.header, object)
        } else {
            Deposit::KeepPart(self, object)
        }
    }

    /// The main member's answer to that.
    pub fn answer(self, is_kept: bool) -> Deposit {
        match (self.is_whole(), is_kept) {
            (true, true) => Deposit::Kept(self.height, self.header),
            (true, false) => Deposit::Refused(self.height, self.header),
            (false, true) => Deposit::KeptPart(self),
            (false, false) => Deposit::RefusedPart(self),
        }
    }
}

impl Deposit {
    /// What it asks a main member to keep, if it is an [offer](BlockPart::offer).
    pub fn offered(&self) -> Option<(BlockPart, &Bytes)> {
        match self {
            Self::Keep(height, header, object) => {
                Some((BlockPart::whole(*height, *header), object))
            }
            Self::KeepPart(part, object) => Some((*part, object)),
            _ => None,
        }
    }

    /// Which part it is about, and whether that is kept, if it is an [answer](BlockPart::answer).
    pub fn answered(&self) -> Option<(BlockPart, bool)> {
        match *self {
            Self::Kept(height, header) => Some((BlockPart::whole(height, header), true)),
            Self::Refused(height, header) => Some((BlockPart::whole(height, header), false)),
            Self::KeptPart(part) => Some((part, true)),
            Self::RefusedPart(part) => Some((part, false)),
            _ => None,
        }
    }

    /// The lowest level at which every peer can read it.
    pub fn level(&self) -> Level {
        match self {
            Self::Keep(..)
            | Self::Kept(..)
            | Self::Refused(..)
            | Self::WantCopies(_)
            | Self::Copies { .. } => Level::STRICT,
            Self::KeepPart(..)
            | Self::KeptPart(_)
            | Self::RefusedPart(_)
            | Self::Look(_)
            | Self::Seen(_)
            | Self::Unseen(_)
            | Self::Marked(_) => Level::VERSIONED,
        }
    }
}
