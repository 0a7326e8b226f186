//! The idempotency keys in a backup: those of each shard's window, so that none is paid again after
//! a restore. After the magic, a shard's file has each key with its block.

use std::{
    fs::File,
    io::{self, BufRead, BufWriter},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::{Client, Error};
use kedge_ledger::{Height, NodeId, Outcome, Place, Record, ShardId};
use kedge_service::{Counter, Readiness, Refusal, Status};
use kedge_teller_server::OldKey;
use tokio::task::block_in_place;

use super::{
    feed::Feed,
    folder::{BUFFER_BYTES, Folder, MAGIC, Part},
    statuses,
};

/// What is known of one shard's file.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct KeyList {
    /// The window's first block, if the file has every key from there on.
    pub(super) whole_from: Option<Height>,
    checksum: [u8; 32],
}

impl KeyList {
    /// Gives `take` each key. It fails at the end if the file is not the one that was written.
    pub(super) fn read(
        &self,
        (folder, shard): (&Folder, ShardId),
        mut take: impl FnMut(Height, OldKey) -> io::Result<()>,
    ) -> Result<()> {
        let mut hasher = blake3::Hasher::new();
        folder.read_with(Part::Keys(shard), |file| {
            while !file.fill_buf()?.is_empty() {
                let entry = <(Height, OldKey)>::deserialize_reader(file)?;
                entry.serialize(&mut hasher)?;
                take(entry.0, entry.1)?;
            }
            Ok(())
        })?;
        let part = Part::Keys(shard);
        ensure!(hasher.finalize() == self.checksum, "the backup is damaged: {part} has changed");
        Ok(())
    }
}

pub(super) struct KeysWriter {
    file: BufWriter<File>,
    path: PathBuf,
    hasher: blake3::Hasher,
    /// Whether the last record opened an account.
    follows_opening: bool,
}

impl KeysWriter {
    pub(super) fn create(folder: &Folder, shard: ShardId) -> Result<Self> {
        let path = folder.path(Part::Keys(shard));
        let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()));
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file?);
        MAGIC.serialize(&mut file)?;
        Ok(Self { file, path, hasher: blake3::Hasher::new(), follows_opening: false })
    }

    /// Takes a shard's records in order. An opening's key is left out: the account's name keeps it
    /// from being made twice, and its resend must still give the account.
    pub(super) fn take(&mut self, height: Height, record: &Record) -> io::Result<()> {
        let follows_opening =
            std::mem::replace(&mut self.follows_opening, record.opening().is_some());
        let Some(requested) = record.requested() else { return Ok(()) };
        let was_done = match requested.outcome {
            Outcome::Done { records: 1 } if follows_opening => return Ok(()),
            Outcome::Done { records } => records > 0,
            Outcome::Declined { .. } => false,
        };
        self.push(height, OldKey::new(requested.id, was_done))
    }

    pub(super) fn push(&mut self, height: Height, key: OldKey) -> io::Result<()> {
        (height, key).serialize(&mut self.hasher)?;
        (height, key).serialize(&mut self.file)
    }

    /// Takes the blocks `first` to `last` from a shard's members, and tells whether it got them all.
    pub(super) async fn download(
        &mut self,
        (client, shard): (&Client, ShardId),
        (first, last): (Height, Height),
    ) -> Result<bool> {
        let (mut from, mut is_whole) = (Place { height: first, index: 0 }, true);
        let mut feed = Feed::new(client, shard);
        while from.height <= last {
            let next = match feed.read(from).await {
                // The window may have moved on since it was asked for. A gap within it is lost history.
                Err(Error::Refused(Refusal::Pruned(kept))) => {
                    is_whole &= kept.place.height <= window_start(&statuses(client).await, shard);
                    kept.place
                }
                page => {
                    let page = page?;
                    for it in page.items.iter().filter(|it| it.place.height <= last) {
                        self.take(it.place.height, &it.record)?;
                    }
                    if !page.more {
                        break;
                    }
                    page.next
                }
            };
            ensure!(next > from, "the feed of shard {shard} does not go on from {from}");
            from = next;
        }
        Ok(is_whole)
    }

    pub(super) fn finish(self, whole_from: Option<Height>) -> Result<KeyList> {
        block_in_place(|| self.file.into_inner()?.sync_all())
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(KeyList { whole_from, checksum: self.hasher.finalize().into() })
    }
}

/// The first block in which some member of `shard` would look for a key. One member's word is not enough.
pub(super) fn window_start(statuses: &[Status], shard: ShardId) -> Height {
    let serves = |it: &&Status| {
        matches!(it.node, NodeId::Shard(of, _) if of == shard)
            && it.readiness >= Readiness::FillingHistory
    };
    let starts = statuses.iter().filter(serves).map(|it| it.counters.get(Counter::FirstKeyBlock));
    Height(starts.clone().min().filter(|_| starts.count() > 1).unwrap_or(0).max(1))
}
