//! Sorting a backup's keys into the file by which a restored ledger's tellers refuse them.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, BufWriter, Read, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result};
use kedge_files::{PUBLIC, draft_in, sync};
use kedge_ledger::{Genesis, ScopedKey, ShardId};
use kedge_service::Usage;
use kedge_teller_server::{OldKey, OldKeys};

use super::{folder::Folder, keys::KeyList, lost_with_keys, notes::Notes, uses};

/// The keys of the entries that a backup caught between shards.
pub(super) struct Entries {
    /// The restore gives back all that these have debited, so a resend may run them again.
    undone: BTreeSet<OldKey>,
    /// A partial backup may have some of their debits and lack their keys.
    split: Vec<OldKey>,
}

impl Entries {
    pub(super) fn of(undecided: &BTreeSet<ScopedKey>, notes: &Notes) -> Self {
        let departure = |id| OldKey::new(id, Usage::SetOut);
        let split =
            notes.unsent_entries().filter(|it| it.debits_more && !undecided.contains(&it.id));
        Self {
            undone: undecided.iter().copied().map(departure).collect(),
            split: split.map(|it| departure(it.id)).collect(),
        }
    }
}

/// The sorted keys, in a temporary file.
pub(super) struct Sorted {
    file: File,
    pub(super) count: u64,
    /// What the genesis says of the file, unless that is empty.
    pub(super) mark: Option<[u8; 6]>,
}

impl Sorted {
    /// `inherited` are the keys that the old ledger had from a restore of its own. Unless they are all
    /// the keys that were used, the file says so. A 256th of all keys is in memory at once.
    pub(super) fn of<'a>(
        lists: impl Iterator<Item = (&'a Folder, ShardId, KeyList)>,
        (inherited, entries): (Option<OldKeys>, Entries),
        are_all: bool,
    ) -> Result<Self> {
        let piles = (0..=u8::MAX).map(|_| tempfile::tempfile().map(BufWriter::new));
        let mut piles = piles.collect::<io::Result<Vec<_>>>()?;
        let mut deal = |key: OldKey| piles[usize::from(key.0[0])].write_all(&key.0);
        for (folder, shard, list) in lists {
            list.read((folder, shard), |_, key| {
                if entries.undone.contains(&key) { Ok(()) } else { deal(key) }
            })?;
        }
        entries.split.into_iter().try_for_each(&mut deal)?;
        for page in inherited.iter().flat_map(OldKeys::pages) {
            page?.into_iter().filter(|it| *it != OldKey::UNLISTED).try_for_each(&mut deal)?;
        }
        if !are_all {
            deal(OldKey::UNLISTED)?;
        }

        let (mut file, mut hasher, mut count) = (tempfile::tempfile()?, blake3::Hasher::new(), 0);
        for pile in piles {
            let (mut pile, mut bytes) = (pile.into_inner()?, Vec::new());
            pile.rewind()?;
            pile.read_to_end(&mut bytes)?;
            let keys = bytes.as_chunks_mut().0;
            keys.sort_unstable();
            let by_key = keys.chunk_by(|left, right| OldKey(*left).hash() == OldKey(*right).hash());
            let distinct = Vec::from_iter(by_key.filter_map(uses::sum).map(|it| it.0));
            file.write_all(distinct.as_flattened())?;
            hasher.update(distinct.as_flattened());
            count += distinct.len() as u64;
        }
        let mark = hasher.finalize().as_bytes().first_chunk().copied().filter(|_| count > 0);
        Ok(Self { file, count, mark })
    }

    pub(super) fn save_in(&self, folder: &Path) -> Result<()> {
        if self.mark.is_some() { save(&self.file, folder, OldKeys::NAME) } else { Ok(()) }
    }
}

/// Gives a teller's `folder` what the ledger of `cluster_file` knows of its old keys and their payments.
pub(crate) fn hand_out(genesis: &Genesis, cluster_file: &Path, folder: &Path) -> Result<()> {
    lost_with_keys::hand_out(cluster_file, folder)?;
    let path = OldKeys::path_for(cluster_file)?;
    if OldKeys::open(genesis, &path)?.is_some() {
        save(&File::open(path)?, folder, OldKeys::NAME)
    } else {
        Ok(())
    }
}

/// Copies a file that may be large, durably and whole.
pub(super) fn save(mut source: &File, folder: &Path, name: &str) -> Result<()> {
    let path = folder.join(name);
    let mut write = || {
        let mut draft = draft_in(folder, PUBLIC)?;
        source.rewind()?;
        io::copy(&mut source, &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        sync(folder)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
