//! Deciding whether the store has a pack. Storing, evicting and scrubbing all ask here.
//!
//! A write that succeeds proves nothing, and nor does a colleague's word. A pack is stored once it has
//! been read back. And no read counts unless it is from the store that has this member's own word,
//! since an empty mount point takes writes and answers reads as well as the volume does.

use std::sync::Arc;

use kedge_ledger::{Anchor, Block, Format, PublicKey, Seat};
use kedge_shard::AnchoredBlock;
use kedge_store::{
    Part, Spot,
    objects::{ObjectError, Result},
};

use super::{Records, Shelf};
use crate::{history::History, kind::Record};

#[derive(Clone)]
pub(super) struct Inspector {
    pub(super) shelf: Shelf,
    pub(super) history: Arc<History>,
    pub(super) seat: Seat,
    pub(super) key: PublicKey,
    /// How far this member's word in the store says that records are stored. It never goes back there.
    pub(super) claimed: u64,
    /// The block of the newest base. A rebuild replays those after it.
    pub(super) base: u64,
}

/// What the store has of one pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Stored,
    Lacking(ObjectError),
    /// A rebuild could not replay this block, and nobody will supply what it lacks.
    NeedsBase,
}

impl Inspector {
    /// Gives what `work` found, if the store was this member's own both before and after.
    pub(super) fn in_own_store<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.find_own_word()?;
        let found = work()?;
        self.find_own_word().map(|()| found)
    }

    /// Reads the pack of each of `slots`. Those up to `writable` that are wrong or missing are
    /// written from the archive, and are read again.
    pub(super) fn secure(&self, slots: &[u64], writable: u64) -> Result<Vec<Verdict>> {
        self.secure_each(slots, writable)?.into_iter().collect()
    }

    /// The same, but a request that fails costs only the verdicts that needed it.
    pub(super) fn secure_each(&self, slots: &[u64], writable: u64) -> Result<Vec<Result<Verdict>>> {
        self.secure_by(Self::compare, slots, writable)
    }

    /// The same for packs that are about to leave the disk, which are held against their anchors alone.
    pub(super) fn secure_for_good(&self, slots: &[u64]) -> Result<Vec<Verdict>> {
        self.secure_by(Self::inspect, slots, u64::MAX)?.into_iter().collect()
    }

    fn secure_by(
        &self,
        inspect: fn(&Self, &[u64]) -> Vec<Result<Verdict>>,
        slots: &[u64],
        writable: u64,
    ) -> Result<Vec<Result<Verdict>>> {
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        self.in_own_store(|| {
            let mut verdicts = inspect(self, slots);
            let (mut objects, mut written, mut revised) = (Vec::new(), Vec::new(), Vec::new());
            for (&slot, verdict) in slots.iter().zip(&mut verdicts) {
                if matches!(verdict, Ok(Verdict::Lacking(_)))
                    && slot <= writable
                    && let Some(own) = self.history.local_records(self.shelf.pack_of(slot))
                {
                    objects.extend(self.shelf.objects_of(&own));
                    written.push(slot);
                    revised.push(verdict);
                }
            }
            if !objects.is_empty() {
                let found = match self.shelf.objects.put_all(objects) {
                    Ok(()) => inspect(self, &written),
                    Err(error) => vec![Err(error); written.len()],
                };
                revised.into_iter().zip(found).for_each(|(old, new)| *old = new);
            }
            Ok(verdicts)
        })
    }

    /// The slots up to here need not be in the store once they are pruned, or their loss is signed.
    pub(super) fn last_dispensable(&self) -> u64 {
        if self.shelf.kind.shard.is_some() { self.base } else { u64::MAX }
    }

    fn inspect(&self, slots: &[u64]) -> Vec<Result<Verdict>> {
        slots.iter().zip(self.shelf.read(slots)).map(|(&slot, it)| self.judge(slot, it)).collect()
    }

    /// Does what [`inspect`](Self::inspect) does. But a block that has the very bytes of this member's
    /// own is not decoded and hashed again, which would cost as much as executing it did.
    fn compare(&self, slots: &[u64]) -> Vec<Result<Verdict>> {
        if self.shelf.kind.shard.is_none() {
            return self.inspect(slots);
        }
        let judge = |(&slot, found): (&u64, Result<(Anchor, Result<Vec<_>>)>)| match found {
            Ok((anchor, Ok(parts))) if self.is_own(&anchor, &parts) => Ok(Verdict::Stored),
            found => {
                let block = found.and_then(|(anchor, parts)| self.shelf.checked(&anchor, parts));
                self.judge(slot, block.map(|it| vec![Record::Shard(it)]))
            }
        };
        slots.iter().zip(self.shelf.bodies(self.shelf.anchors(slots))).map(judge).collect()
    }

    /// Whether the archive has this anchor and this body, and a rebuild needs nothing else to replay it.
    fn is_own(&self, anchor: &Anchor, body: &[Vec<u8>]) -> bool {
        let ([body], height) = (body, anchor.header.height()) else { return false };
        let Some((&Block::VERSION, block)) = body.split_first() else { return false };
        let head = borsh::to_vec(&(AnchoredBlock::VERSION, anchor)).expect("it is in memory");
        let is_same = |own: Part| own.is_last && own.bytes.strip_prefix(&*head) == Some(block);
        self.history.adopts_nothing(height)
            && self.history.part(Spot::start_of(height.0)).is_some_and(is_same)
    }

    fn judge(&self, slot: u64, found: Result<Records>) -> Result<Verdict> {
        let (records, why) = match found {
            Ok(records) => (records, ObjectError::Corrupt(self.shelf.head_name(slot))),
            Err(error @ ObjectError::Unavailable(_)) => return Err(error),
            Err(error) => (Vec::new(), error),
        };
        let mut wanted = self.history.wanted_of(self.shelf.pack_of(slot));
        if !wanted.all(|slot| records.iter().any(|it| it.slot() == slot)) {
            return Ok(Verdict::Lacking(why));
        }
        let can_be_replayed = match &records[..] {
            _ if slot <= self.last_dispensable() => true,
            [Record::Shard(anchored)] => self.shelf.copy_sources(&anchored.block)?,
            _ => false,
        };
        Ok(if can_be_replayed { Verdict::Stored } else { Verdict::NeedsBase })
    }

    fn find_own_word(&self) -> Result<()> {
        match self.shelf.word_of(self.seat, self.key)? {
            Some(word) if word.stored >= self.claimed => Ok(()),
            _ => Err(ObjectError::Unavailable("it lacks what this member last wrote there".into())),
        }
    }
}
