//! Messages about blocks that main members keep until the object store has them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{Hash, Height};

/// None is sent below level 4. A block is named by its height and its header's hash.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Deposit {
    /// From a shard's member to a main member: the object that the store should have for a block.
    Keep(Height, Hash, Bytes),
    /// The main member has that on its disk.
    Kept(Height, Hash),
    /// It has no room for it, or no store to pass it on to.
    Refused(Height, Hash),
}
