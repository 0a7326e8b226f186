//! What a backup knows beyond the anchored roots. A checksum ties it to the backup's cut.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Anchor, OrderId};

use super::{
    folder::{Folder, Part},
    keys::KeyList,
};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Notes {
    /// By shard. A backup of the first format has none.
    pub(super) keys: Vec<KeyList>,
    /// The payments in flight that their payees' shards have since sent back, in order.
    pub(super) came_back: Vec<OrderId>,
}

impl Notes {
    pub(super) fn write(&self, folder: &Folder, anchors: &[Anchor]) -> Result<()> {
        folder.write(Part::Notes, &(self, self.checksum(anchors)?))
    }

    pub(super) fn read(folder: &Folder, anchors: &[Anchor]) -> Result<Self> {
        if folder.is_of_first_format()? {
            return Ok(Self::default());
        }
        let (notes, checksum): (Self, [u8; 32]) = folder.read(Part::Notes)?;
        ensure!(
            notes.checksum(anchors)? == checksum,
            "the backup is damaged: {} and {} do not match",
            Part::Notes,
            Part::Cut
        );
        Ok(notes)
    }

    pub(super) fn has_every_key(&self) -> bool {
        !self.keys.is_empty() && self.keys.iter().all(|it| it.whole_from.is_some())
    }

    fn checksum(&self, anchors: &[Anchor]) -> Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new();
        (self, anchors).serialize(&mut hasher)?;
        Ok(hasher.finalize().into())
    }
}
