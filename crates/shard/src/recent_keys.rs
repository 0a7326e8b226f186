//! The idempotency keys of a shard's last few blocks, and the screening of requests against them.
//!
//! A signer vouches that its keys are in no block up to the one that it has seen. Screening covers
//! the blocks since. It decides what executes, so it goes only by what is the same in every member:
//! by closed blocks, and never by how far hashing or archiving has got.

use std::{collections::VecDeque, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Checked, Edition, Hash, Height, MAX_RECORDS, Piece, Rules, ScopedKey, Screened, Seen, ShardId,
    Tag, at_most,
};
use kedge_locality::{WINDOW, prefetch};

use crate::block_keys::{BlockKeys, Sought};

/// A lookup can be so many closed blocks behind. It is one of the rules.
pub(crate) const RECENT_BLOCKS: u64 = 8;

/// What screening needs to know about the closed blocks. A clone shares their keys.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecentKeys {
    /// The edition that notes the shard's last loss of blocks, or 0.
    rebuilds: u32,
    /// The first block that used a key or decided an entry. Neither a lookup nor a backup's list of keys
    /// needs an earlier one.
    first_keyed: Option<Height>,
    /// Those of the last [`RECENT_BLOCKS`] that used any key, oldest first.
    #[borsh(deserialize_with = "read_blocks")]
    blocks: VecDeque<KeyedBlock>,
}

#[derive(Clone, Debug)]
struct KeyedBlock {
    height: Height,
    keys: Arc<BlockKeys>,
    hash: Hash,
}

impl RecentKeys {
    /// What a lookup has seen, if it searched `shard` through the block at `height`.
    pub(crate) fn seen(&self, shard: ShardId, height: Height) -> Seen {
        Seen { shard, rebuilds: self.rebuilds, height }
    }

    pub(crate) fn first_keyed(&self) -> Option<Height> {
        self.first_keyed
    }

    /// Decides which requests of `piece` may run in the block after `closed`, which has used the
    /// `open` keys so far.
    pub(crate) fn screen(
        &self,
        closed: Seen,
        open: &BlockKeys,
        rules: Rules,
        piece: &mut Piece<Checked>,
    ) {
        let mut in_piece = BlockKeys::default();
        let batches = piece.inputs.iter().filter_map(|input| input.as_ref().batch());
        in_piece.reserve(batches.map(|batch| batch.screened.len()).sum());
        piece.screen(|batch, verdicts| {
            let seen = batch.seen;
            let is_covered = seen == Seen { height: seen.height, ..closed }
                && seen.height <= closed.height
                && closed.height.since(seen.height) <= RECENT_BLOCKS;
            if !is_covered {
                return verdicts.fill(Screened::Stale);
            }
            let later = self.blocks.iter().filter(|block| block.height > seen.height);
            let unseen = Vec::from_iter(later.map(|block| &*block.keys).chain([open]));
            let mut is_free = |key: &Sought| {
                unseen.iter().all(|keys| keys.get(key).is_none()) && in_piece.insert(key)
            };
            let mut windows =
                batch.requests.chunks(WINDOW).zip(verdicts.chunks_mut(WINDOW)).peekable();
            while let Some((requests, verdicts)) = windows.next() {
                let firsts = Vec::from_iter(requests.iter().map(|it| Sought::from(it.id)));
                unseen.iter().for_each(|keys| firsts.iter().for_each(|key| keys.prefetch(key)));
                windows.peek().inspect(|(next, _)| prefetch(*next));
                for ((request, first), verdict) in requests.iter().zip(&firsts).zip(verdicts) {
                    if *verdict == Screened::Repeated && rules.are_strict() {
                        // The leader has put it off.
                        continue;
                    }
                    if *verdict == Screened::Barred {
                        // An earlier attempt may have run, and this one takes no key.
                        if unseen.iter().any(|keys| keys.get(first).is_some()) {
                            *verdict = Screened::Repeated;
                        }
                        continue;
                    }
                    let second = |key| Sought::from(ScopedKey { key, ..request.id });
                    let are_free =
                        is_free(first) && request.second_key.is_none_or(|it| is_free(&second(it)));
                    *verdict = if are_free { Screened::Passed } else { Screened::Repeated };
                }
            }
        });
    }

    /// Takes in the keys of the block that has just been closed.
    pub(crate) fn close(&mut self, height: Height, keys: &Arc<BlockKeys>) {
        self.blocks.retain(|block| height.since(block.height) < RECENT_BLOCKS);
        if !keys.is_empty() {
            self.first_keyed.get_or_insert(height);
            self.blocks.push_back(KeyedBlock::new(height, keys.clone()));
        }
    }

    /// What a seal must commit to. There is nothing until a shard uses its first key, so the seals
    /// of a ledger that began without keys keep their hashes.
    pub(crate) fn hash(&self) -> Option<Hash> {
        let Self { rebuilds, first_keyed, blocks } = self;
        let hashes = Vec::from_iter(blocks.iter().map(|block| block.hash));
        (*rebuilds > 0 || first_keyed.is_some() || !blocks.is_empty()).then(|| {
            const { Tag::new("kedge/recent-keys") }.hash_encoding(&(rebuilds, first_keyed, hashes))
        })
    }
}

impl RecentKeys {
    pub(crate) fn rebuilds(&self) -> u32 {
        self.rebuilds
    }

    /// Notes that a block has decided an entry, or that one which a rebuild replays has used keys.
    pub(crate) fn note_keyed(&mut self, height: Height) {
        self.first_keyed.get_or_insert(height);
    }

    /// Makes every batch stale that was signed before the loss which this edition notes.
    pub(crate) fn note_loss(&mut self, edition: Edition) {
        self.rebuilds = self.rebuilds.max(u32::try_from(edition.0).unwrap_or(u32::MAX));
    }

    /// Those that a rebuilt committee begins with. It needs no block's keys, since every batch that
    /// was signed before it is stale.
    pub(crate) fn rebuilt(&self, rebuilds: u32) -> Self {
        Self { rebuilds, first_keyed: self.first_keyed, blocks: VecDeque::new() }
    }
}

impl KeyedBlock {
    fn new(height: Height, keys: Arc<BlockKeys>) -> Self {
        let unhashed = Self { height, keys, hash: Hash::EMPTY };
        Self { hash: const { Tag::new("kedge/block-keys") }.hash_encoding(&unhashed), ..unhashed }
    }
}

/// The indexes are left out. A checkpoint's blocks are in the archive, and lookups search them there.
impl BorshSerialize for KeyedBlock {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.height, self.keys.len() as u32).serialize(writer)?;
        self.keys.keys().try_for_each(|key| key.serialize(writer))
    }
}

fn read_blocks(reader: &mut impl io::Read) -> io::Result<VecDeque<KeyedBlock>> {
    #[derive(BorshDeserialize)]
    struct Written(Height, #[borsh(deserialize_with = "at_most::<MAX_RECORDS, _>")] Vec<ScopedKey>);

    let restore = |Written(height, list)| {
        let mut keys = BlockKeys::default();
        keys.reserve(list.len());
        if !list.into_iter().all(|key| keys.insert(&key.into())) {
            return Err(io::Error::other("a block has used a key twice"));
        }
        Ok(KeyedBlock::new(height, Arc::new(keys)))
    };
    at_most::<{ RECENT_BLOCKS as usize }, Written>(reader)?.into_iter().map(restore).collect()
}
