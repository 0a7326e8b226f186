//! Checksums that go with entries from their proposal to their use.
//!
//! Links and disks have checks of their own, but each is made afresh from whatever is in memory. An
//! entry's checksum is made once, by the leader, and is passed on unchanged. So an entry that faulty
//! memory spoils on its way is neither acknowledged nor handed out. Only a member that starts makes
//! new ones, for entries that have just passed its disk's checks.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The CRC of a payload. An empty payload's is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checksum(u32);

impl Checksum {
    pub(crate) fn of(payload: &[u8]) -> Self {
        Self(crc32fast::hash(payload))
    }

    /// As `raft` carries it, in an entry's context. Its own empty entries have none.
    pub(crate) fn from_context(context: &[u8]) -> Self {
        Self(context.try_into().map_or(0, u32::from_le_bytes))
    }

    pub(crate) fn to_context(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    pub(crate) fn matches(self, payload: &[u8]) -> bool {
        self == Self::of(payload)
    }

    /// For an entry that has passed once. A new process reads it from the disk, or from a colleague.
    pub(crate) fn assert_matches(self, payload: &[u8]) {
        assert!(
            self.matches(payload),
            "an entry of the log has changed in memory; test this machine's memory, or replace it"
        );
    }
}
