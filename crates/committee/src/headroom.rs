//! How much of its disk a member has left.

use borsh::{BorshDeserialize, BorshSerialize};

/// From the most room to the least.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Headroom {
    /// It can take new work.
    #[default]
    Ample,
    /// It is short of disk, and has half of its reserve or more.
    Short,
    /// It has less than that.
    Critical,
}
