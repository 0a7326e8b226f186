//! Messages about blocks that main members keep until the object store has them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{Hash, Height, at_most};

use crate::limits::MAX_ITEMS;

/// None is sent below level 4. A block is named by its height and its header's hash.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Deposit {
    /// From a shard's member to a main member: the object that the store should have for a block.
    Keep(Height, Hash, Bytes),
    /// The main member has that on its disk.
    Kept(Height, Hash),
    /// It has no room for it, or no store to pass it on to.
    Refused(Height, Hash),
    /// From a main member with a new disk to a colleague: asks for what that keeps, from a file and
    /// an offset of its spool on.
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
}
