//! Sorting a backup's keys into the file by which a restored ledger's tellers refuse them.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result};
use kedge_files::{PUBLIC, draft_in, sync};
use kedge_ledger::{Genesis, ShardId};
use kedge_teller_server::{OldKey, OldKeys};

use super::{folder::Folder, notes::Notes};

/// The sorted keys, in a temporary file.
pub(super) struct Sorted {
    file: File,
    pub(super) count: u64,
    /// What the genesis says of the file, unless that is empty.
    pub(super) mark: Option<[u8; 6]>,
}

impl Sorted {
    /// `inherited` are the keys that the old ledger had from a restore of its own. A 256th of all
    /// keys is in memory at once.
    pub(super) fn of(backup: &Folder, notes: &Notes, inherited: Option<OldKeys>) -> Result<Self> {
        let piles = (0..=u8::MAX).map(|_| tempfile::tempfile().map(BufWriter::new));
        let mut piles = piles.collect::<io::Result<Vec<_>>>()?;
        let mut deal = |key: OldKey| piles[usize::from(key.0[0])].write_all(&key.0);
        for (shard, list) in ShardId::first(notes.keys.len()).zip(&notes.keys) {
            list.read((backup, shard), |_, key| deal(key))?;
        }
        for page in inherited.iter().flat_map(OldKeys::pages) {
            page?.into_iter().try_for_each(&mut deal)?;
        }

        let (mut file, mut hasher, mut count) = (tempfile::tempfile()?, blake3::Hasher::new(), 0);
        for pile in piles {
            let (mut pile, mut bytes) = (pile.into_inner()?, Vec::new());
            pile.rewind()?;
            pile.read_to_end(&mut bytes)?;
            let keys = bytes.as_chunks_mut().0;
            keys.sort_unstable();
            // Of two uses of one key, one that was carried out comes last.
            let uses = keys.chunk_by(|left, right| OldKey(*left).hash() == OldKey(*right).hash());
            let distinct = Vec::from_iter(uses.filter_map(|it| it.last().copied()));
            file.write_all(distinct.as_flattened())?;
            hasher.update(distinct.as_flattened());
            count += distinct.len() as u64;
        }
        let mark = hasher.finalize().as_bytes().first_chunk().copied().filter(|_| count > 0);
        Ok(Self { file, count, mark })
    }

    pub(super) fn save_in(&self, folder: &Path) -> Result<()> {
        if self.mark.is_some() { save(&self.file, folder) } else { Ok(()) }
    }
}

/// Gives a teller's `folder` the old keys of the ledger of `cluster_file`, if that has any.
pub(crate) fn hand_out(genesis: &Genesis, cluster_file: &Path, folder: &Path) -> Result<()> {
    let path = OldKeys::path_for(cluster_file)?;
    if OldKeys::open(genesis, &path)?.is_some() { save(&File::open(path)?, folder) } else { Ok(()) }
}

fn save(mut keys: &File, folder: &Path) -> Result<()> {
    let path = folder.join(OldKeys::NAME);
    let mut write = || {
        let mut draft = draft_in(folder, PUBLIC)?;
        keys.rewind()?;
        io::copy(&mut keys, &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        sync(folder)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
