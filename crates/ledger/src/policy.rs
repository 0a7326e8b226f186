//! The settings that every node of a ledger must share, and that are therefore in its roster.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

/// What no machine may decide for itself, because one wrong setting would lose or repeat a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// The object store that has a copy of every final block, unless the operator has waived that.
    pub store: Option<StoreId>,
    /// How long an idempotency key is honoured.
    pub key_window_hours: u32,
    /// The lowest number that leaders deal to a new account or hold.
    pub first_dealt: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self { store: None, key_window_hours: 7 * 24, first_dealt: 10_000_000_000 }
    }
}

/// Names one object store of a ledger. It is random, and the store holds it too.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[display("{}", hex::encode(_0))]
#[debug("{self}")]
pub struct StoreId(pub [u8; 16]);
