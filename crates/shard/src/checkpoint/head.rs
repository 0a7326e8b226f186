//! What a checkpoint holds, and how its head is written.

use std::{io, sync::Arc};

use borsh::BorshSerialize;
use kedge_committee::{Position, Seating};
use kedge_ledger::{
    Anchor, BUCKETS, Hash, Height, Residents, Signature, Staging, StagingSnapshot, Tag, Timestamp,
};

use super::layer::{Image, Layer};
use crate::{RecentKeys, outbox::Outbox};

pub(super) const VERSION: u8 = 5;
/// The same, with the recent keys just after the version. It is written only if there are any.
pub(super) const VERSION_WITH_KEYS: u8 = 6;
/// The same, with the operator's signature before the keys. Only a rebuild makes one.
pub(super) const VERSION_RESUMED: u8 = 7;
/// The shard's time, the operator's signature if there is one, and the keys come first.
pub(super) const VERSION_WITH_TIME: u8 = 8;

/// What a block's members agree on at its seal, besides the state. Its header commits to this.
#[derive(Clone, Debug, BorshSerialize)]
pub(crate) struct Seal {
    /// The last entry that was applied before the next block began.
    pub(crate) position: Position,
    /// The last seating at or before that entry.
    pub(crate) seating: Seating,
    /// The last block whose anchor the log had by then.
    pub(crate) logged: Height,
    /// The bytes of each block after that one, up to the one that it seals.
    pub(crate) unlogged: Vec<u64>,
    pub(crate) staging: StagingSnapshot,
    #[borsh(skip)]
    pub(crate) keys: RecentKeys,
    /// The [shard's time](crate::Chain::time).
    #[borsh(skip)]
    pub(crate) time: Option<Timestamp>,
    /// The operator's word for a seal that a rebuild has made up, and that no header has.
    #[borsh(skip)]
    pub(crate) resumption: Option<Signature>,
}

impl Seal {
    pub(crate) fn new(position: Position, seating: Seating, staging: &Staging) -> Self {
        Self {
            position,
            seating,
            logged: Height(0),
            unlogged: Vec::new(),
            staging: staging.snapshot(),
            keys: RecentKeys::default(),
            time: None,
            resumption: None,
        }
    }

    pub(crate) fn hash(&self) -> Hash {
        let bytes = borsh::to_vec(&(self.position, self.logged, &self.unlogged, self.staging.hash));
        let mut bytes = bytes.expect("writing to memory cannot fail");
        bytes.extend(self.seating.commitment());
        bytes.extend(self.keys.hash().iter().flat_map(|hash| hash.0));
        match self.time {
            None => const { Tag::new("kedge/seal") }.hash(&bytes),
            Some(time) => const { Tag::new("kedge/dated-seal") }.hash_encoding(&(time, bytes)),
        }
    }
}

/// A checkpoint that is ready to be written, on any thread.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) seal: Seal,
    pub(crate) anchor: Arc<Anchor>,
    pub(crate) outbox: Outbox,
    /// The accounts for each hand-over in the outbox.
    pub(crate) departed: Vec<Residents>,
    pub(crate) image: Image,
}

impl Checkpoint {
    /// The last entry that it includes.
    pub fn position(&self) -> Position {
        self.seal.position
    }

    /// The last block that it includes.
    pub fn height(&self) -> Height {
        self.anchor.header.height()
    }

    /// The checkpoint that it shares layers with, and how far those must have [swept](Layer::swept).
    pub fn parent(&self) -> Option<(Position, u64)> {
        self.image.parent
    }

    /// Whether its stream must have the parent's layer that had [swept](Layer::swept) so far.
    pub fn needs_layer(&self, swept: u64) -> bool {
        self.layers().last().is_some_and(|new| swept.saturating_add(BUCKETS as u64) > new.swept())
    }

    /// The layers that follow the parent's.
    pub fn layers(&self) -> &[Layer] {
        &self.image.layers
    }

    /// Takes out its own layers, and leaves the head.
    pub fn take_layers(&mut self) -> Vec<Layer> {
        std::mem::take(&mut self.image.layers)
    }

    /// Writes the end of its stream.
    pub fn write_head(&self, mut writer: &mut dyn io::Write) -> io::Result<()> {
        let Self { seal, anchor, outbox, departed, image } = self;
        match (seal.time, seal.resumption, seal.keys.hash()) {
            (Some(time), it, _) => {
                (VERSION_WITH_TIME, time, it, &seal.keys).serialize(&mut writer)?
            }
            (None, Some(it), _) => (VERSION_RESUMED, it, &seal.keys).serialize(&mut writer)?,
            (None, None, Some(_)) => (VERSION_WITH_KEYS, &seal.keys).serialize(&mut writer)?,
            (None, None, None) => VERSION.serialize(&mut writer)?,
        }
        (seal, anchor, outbox, departed, &image.head).serialize(&mut writer)
    }
}
