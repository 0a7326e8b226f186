//! What a backup knows beyond the anchored roots. A checksum ties it to the backup's cut.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::Cut;
use kedge_ledger::{Anchor, OrderId, Receipt, ShardId, Ticket};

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
    pub(super) partial: Option<Partial>,
}

/// How a partial backup differs from a cut.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Partial {
    /// The shards that were not read from their members, or not up to their last final blocks.
    pub(super) unheard: Vec<ShardId>,
    /// The receipts that have arrived, and that their sources' blocks have yet to send, in order.
    pub(super) unsent: Vec<(Ticket, Receipt)>,
}

impl Partial {
    /// Its blocks, in the form of a cut at the newest height among them.
    pub(super) fn cut(anchors: Vec<Anchor>) -> Cut {
        Cut { height: anchors.iter().map(Anchor::main_height).max().unwrap_or_default(), anchors }
    }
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

    pub(super) fn unsent(&self) -> impl Iterator<Item = &Receipt> {
        self.partial.iter().flat_map(|it| &it.unsent).map(|(_, receipt)| receipt)
    }

    pub(super) fn has_every_key_of(&self, shard: ShardId) -> bool {
        self.keys.get(shard.index()).is_some_and(|it| it.whole_from.is_some())
    }

    fn checksum(&self, anchors: &[Anchor]) -> Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new();
        (self, anchors).serialize(&mut hasher)?;
        Ok(hasher.finalize().into())
    }
}
