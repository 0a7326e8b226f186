//! Sorting a backup's keys into the file by which a restored ledger's tellers refuse them.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_files::{PUBLIC, draft_in, sync};
use kedge_ledger::{EntryId, Genesis, Height, OrderId, ShardId, Timestamp, Transfer};
use kedge_service::Usage;
use kedge_teller_server::{OldKey, OldKeys};

use super::{
    effects::{Judge, Returns},
    folder::Folder,
    keys::KeyList,
    lost_with_keys,
    notes::Notes,
    reach::listed_since,
    reckoned::Reckoned,
    remade::Remade,
    rows::{Note, Row},
    settling::Settlement,
    uses::{self, Journey, Stage},
};

/// What a restore changes of the keys in its backup's lists.
pub(super) struct Changes {
    /// The restore gives back all that these entries have debited, so a resend may run them again.
    undone: BTreeSet<OldKey>,
    /// The payments that it has not left with their payees.
    unpaid: BTreeSet<OrderId>,
    added: Vec<OldKey>,
    /// What the lists may not say of the entries that the backup caught between shards.
    journeys: Vec<Journey>,
    /// The backup's time.
    whole_until: Option<Timestamp>,
}

impl Changes {
    pub(super) fn of(
        (undone, notes): (&BTreeSet<EntryId>, &Notes),
        settlement: &Settlement,
        reckoned: &Reckoned,
    ) -> Self {
        let departure = |id: EntryId| OldKey::new(id.key, Usage::SetOut);
        // A partial backup may have some debits of an entry that it could not follow, and lack its key.
        let split = notes.unsent_entries().filter(|it| it.debits_more && !undone.contains(&it.id));
        let lost_requests = undone.iter().map(|&id| OldKey::of_lost_request(id.key, false));
        let lost_payments = OldKey::of_lost_payments(settlement.lost(notes));
        let lost = lost_requests.chain(lost_payments).chain(reckoned.rows());
        Self {
            undone: undone.iter().copied().map(departure).collect(),
            unpaid: settlement.unpaid().collect(),
            added: lost.collect(),
            journeys: (split.map(|it| Journey::of(it.id, Stage::SetOut)))
                .chain(undone.iter().map(|&id| Journey::of(id, Stage::Undone)))
                .collect(),
            whole_until: notes.whole_until,
        }
    }
}

/// The rows whose hashes begin with one byte, in a temporary file.
struct Pile(BufWriter<File>);

#[derive(BorshSerialize, BorshDeserialize)]
enum Piled {
    Key(OldKey),
    Journey(Journey),
}

impl Pile {
    /// One row for each key, in order.
    fn sum(self) -> Result<Vec<[u8; 16]>> {
        let mut file = self.0.into_inner()?;
        file.rewind()?;
        let (mut file, mut keys, mut journeys) = (BufReader::new(file), Vec::new(), Vec::new());
        while !file.fill_buf()?.is_empty() {
            match Piled::deserialize_reader(&mut file)? {
                Piled::Key(key) => keys.push(key.0),
                Piled::Journey(journey) => journeys.push(journey),
            }
        }
        journeys.sort_unstable();
        let by_key = journeys.chunk_by(|left, right| left.key == right.key);
        keys.extend(by_key.filter_map(uses::sum_of_entries).map(|it| it.0));
        keys.sort_unstable();
        let by_key = keys.chunk_by(|left, right| OldKey(*left).hash() == OldKey(*right).hash());
        Ok(by_key.filter_map(uses::sum).map(|it| it.0).collect())
    }
}

/// The sorted keys, in a temporary file.
pub(super) struct Sorted {
    file: File,
    pub(super) count: u64,
    /// What the genesis says of the file, unless that is empty.
    pub(super) mark: Option<[u8; 6]>,
    /// The legs that had come back by the backup, of requests that otherwise stand.
    pub(super) came_back: Vec<Transfer>,
}

impl Sorted {
    /// `inherited` are the keys that the old ledger had from a restore of its own. Unless they are all
    /// the keys that were used, the file says so. A 256th of all keys is in memory at once.
    pub(super) fn of(
        lists: &[(&Folder, ShardId, KeyList)],
        (inherited, mut remade, changes): (Option<OldKeys>, Remade, Changes),
        are_all: bool,
    ) -> Result<Self> {
        let piles = (0..=u8::MAX).map(|_| tempfile::tempfile().map(BufWriter::new).map(Pile));
        let mut piles = piles.collect::<io::Result<Vec<_>>>()?;
        let mut deal = |row: Piled| {
            let (Piled::Key(key) | Piled::Journey(Journey { key, .. })) = row;
            row.serialize(&mut piles[usize::from(key.0[0])].0)
        };
        let returns = read_notes(lists, changes.whole_until, &mut remade)?;
        let mut judge = Judge::new(returns, changes.unpaid);
        let is_kept = |key: &OldKey| !changes.undone.contains(&key.with(Usage::SetOut));
        for &(folder, shard, list) in lists {
            list.read((folder, shard), |height, row| {
                let Some(key) = judge.take((shard, height), row) else { return Ok(()) };
                match Journey::in_row((shard, height), row, key) {
                    Some(journey) => deal(Piled::Journey(journey)),
                    None if is_kept(&key) => deal(Piled::Key(key)),
                    None => Ok(()),
                }
            })?;
        }
        changes.added.into_iter().map(Piled::Key).try_for_each(&mut deal)?;
        changes.journeys.into_iter().map(Piled::Journey).try_for_each(&mut deal)?;
        for page in inherited.iter().flat_map(OldKeys::pages) {
            page?
                .into_iter()
                .filter(|it| *it != OldKey::UNLISTED)
                .filter_map(|it| remade.left_of(it))
                .map(Piled::Key)
                .try_for_each(&mut deal)?;
        }
        if !are_all {
            deal(Piled::Key(OldKey::UNLISTED))?;
        }

        let (mut file, mut hasher, mut count) = (tempfile::tempfile()?, blake3::Hasher::new(), 0);
        for pile in piles {
            let distinct = pile.sum()?;
            file.write_all(distinct.as_flattened())?;
            hasher.update(distinct.as_flattened());
            count += distinct.iter().filter_map(|&it| OldKey(it).effect()).count() as u64;
        }
        let mark =
            hasher.finalize().as_bytes().first_chunk().copied().filter(|_| hasher.count() > 0);
        Ok(Self { file, count, mark, came_back: judge.owed.into_values().collect() })
    }

    pub(super) fn save_in(&self, folder: &Path) -> Result<()> {
        if self.mark.is_some() { save(&self.file, folder, OldKeys::NAME) } else { Ok(()) }
    }
}

fn read_notes(
    lists: &[(&Folder, ShardId, KeyList)],
    whole_until: Option<Timestamp>,
    remade: &mut Remade,
) -> Result<Returns> {
    let has_all_blocks =
        lists.iter().all(|(.., it)| it.whole_from.is_none_or(|it| it == Height(1)));
    let since = if has_all_blocks { Some(Timestamp(0)) } else { whole_until.map(listed_since) };
    let mut returns = Returns::new(since);
    for &(folder, shard, list) in lists {
        if lists.iter().all(|(_, of, it)| *of != shard || it.whole_from.is_none()) {
            returns.take((shard, Height(u64::MAX)), Note::Unread);
        }
        list.read((folder, shard), |height, row| {
            if let Row::Note(note) = row {
                returns.take((shard, height), note);
                remade.take(note);
            }
            Ok(())
        })?;
    }
    Ok(returns)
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
