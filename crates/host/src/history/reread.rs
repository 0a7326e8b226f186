//! The blocks that a flood of resends is asking about. Each question covers only part of a block, and
//! decoding the block again for each would cost more than its payments did.

use std::collections::VecDeque;

use kedge_ledger::Height;
use kedge_shard::SealedBlock;
use parking_lot::Mutex;

/// A question about so many of a block's records is taken to be one of several.
pub(super) const MANY_RECORDS: usize = 32;
const MOST_BLOCKS: usize = 3;

/// The one that was read last comes first. All are final.
#[derive(Default)]
pub(super) struct Reread(Mutex<VecDeque<SealedBlock>>);

impl Reread {
    pub(super) fn get_or_read<E>(
        &self,
        height: Height,
        read: impl FnOnce() -> Result<SealedBlock, E>,
    ) -> Result<SealedBlock, E> {
        let kept = self.0.lock().iter().find(|it| it.block.header.height() == height).cloned();
        if let Some(sealed) = kept {
            return Ok(sealed);
        }
        let sealed = read()?;
        let mut blocks = self.0.lock();
        blocks.push_front(sealed.clone());
        blocks.truncate(MOST_BLOCKS);
        Ok(sealed)
    }

    /// It is called for each new block, so the memory comes back soon after a flood.
    pub(super) fn forget_oldest(&self) {
        let _oldest = self.0.lock().pop_back();
    }
}
