//! The idempotency keys in a backup: those of each shard's window and [reach](Reach), so that none is
//! paid again after a restore. After the magic, a shard's file has each [`Row`] with its block.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufWriter},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::{Client, Error};
use kedge_ledger::{Height, Level, NodeId, Place, Record, ShardId, Stamp, Timestamp};
use kedge_service::{Counter, MAX_LISTED_BLOCKS, Readiness, Refusal, Status};
use kedge_shard::{AnchoredBlock, BlockSettings, Settings};
use kedge_teller_server::OldKey;
use tokio::task::block_in_place;

use super::{
    feed::Feed,
    folder::{BUFFER_BYTES, Folder, MAGIC, Part},
    reach::Reach,
    remade::LostTerms,
    rows::{Note, Row, Tracer},
    statuses,
};

/// After so many missing blocks, all earlier ones are taken to be gone.
const LONGEST_GAP_BLOCKS: u32 = 16;

/// What is known of one shard's file.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct KeyList {
    /// The window's first block, if the file has every key from there on.
    pub(super) whole_from: Option<Height>,
    checksum: [u8; 32],
}

impl KeyList {
    /// Gives `take` each row. It fails at the end if the file is not the one that was written.
    pub(super) fn read(
        &self,
        (folder, shard): (&Folder, ShardId),
        mut take: impl FnMut(Height, Row) -> io::Result<()>,
    ) -> Result<()> {
        let mut hasher = blake3::Hasher::new();
        folder.read_with(Part::Keys(shard), |file| {
            while !file.fill_buf()?.is_empty() {
                let entry = <(Height, Row)>::deserialize_reader(file)?;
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
    /// That of the ledger, which says which rows its backups may have.
    level: Level,
    tracer: Tracer,
    lost_terms: LostTerms,
    /// Those of the last record.
    rows: Vec<Row>,
    /// The blocks whose keys have come from another list.
    listed: HashSet<Height>,
}

impl KeysWriter {
    pub(super) fn create(folder: &Folder, shard: ShardId, level: Level) -> Result<Self> {
        let path = folder.path(Part::Keys(shard));
        let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()));
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file?);
        MAGIC.serialize(&mut file)?;
        Ok(Self {
            file,
            path,
            hasher: blake3::Hasher::new(),
            level,
            tracer: Tracer::default(),
            lost_terms: LostTerms::default(),
            rows: Vec::new(),
            listed: HashSet::new(),
        })
    }

    /// It will also note each payment with those terms.
    pub(super) fn noting(self, lost_terms: &LostTerms) -> Self {
        Self { lost_terms: lost_terms.clone(), ..self }
    }

    /// Takes a shard's records, each block's in order.
    pub(super) fn take(&mut self, height: Height, record: (&Record, Timestamp)) -> io::Result<()> {
        let mut rows = std::mem::take(&mut self.rows);
        rows.extend(self.lost_terms.note_of(record.0).map(Row::Note));
        self.tracer.take(record, &mut rows);
        rows.drain(..).try_for_each(|row| self.push(height, row))?;
        self.rows = rows;
        Ok(())
    }

    pub(super) fn push(&mut self, height: Height, row: Row) -> io::Result<()> {
        let Some(row) = row.at(self.level) else { return Ok(()) };
        (height, row).serialize(&mut self.hasher)?;
        (height, row).serialize(&mut self.file)
    }

    /// Takes a list that was made of whole blocks. A window then skips those.
    pub(super) fn take_list(&mut self, list: KeyList, place: (&Folder, ShardId)) -> Result<()> {
        list.read(place, |height, row| {
            self.listed.insert(height);
            self.push(height, row)
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.hasher.count() == 0
    }

    /// Takes the window that ends at `last`, by both its count of blocks and its hours, from `blocks`
    /// that come newest first, and goes on to the end of `reach`. Gives the first block that it has
    /// taken, unless one is lacking.
    pub(super) fn take_window(
        &mut self,
        blocks: impl Iterator<Item = Result<Option<AnchoredBlock>>>,
        (last, reach): (Height, Reach),
        block: BlockSettings,
    ) -> Result<Option<Height>> {
        let count = Settings { block, ..Settings::default() }.key_window_blocks();
        let hours = jiff::SignedDuration::from_hours(block.key_window_hours.into());
        let start = jiff::Timestamp::now().saturating_sub(hours)?.as_microsecond();
        // A ledger with no key window refuses payments by key, so callers have none to send again.
        let reach = if block.key_window_hours > 0 { reach } else { Reach::default() };
        let (mut is_whole, mut lacking_in_a_row) = (true, 0);
        for anchored in blocks {
            let Some(AnchoredBlock { block, .. }) = anchored? else {
                (is_whole, lacking_in_a_row) = (false, lacking_in_a_row + 1);
                if lacking_in_a_row > LONGEST_GAP_BLOCKS {
                    break;
                }
                continue;
            };
            lacking_in_a_row = 0;
            let height = block.header.height();
            if last.since(height) >= count
                && !reach.has(&block)
                && block.stamps.last().is_some_and(|it| i128::from(it.time.0) < start.into())
            {
                return Ok(is_whole.then_some(height.next()));
            }
            if !self.listed.contains(&height) {
                for (record, index) in block.records.iter().zip(0..) {
                    self.take(height, (record, Stamp::time_of(&block.stamps, index)))?;
                }
            }
        }
        Ok(is_whole.then_some(Height(1)))
    }

    /// Takes the blocks `first` to `last` from a shard's members, and tells whether it got them all.
    /// It does without those that leave the window meanwhile, if they are before `needed`.
    pub(super) async fn download(
        &mut self,
        (client, shard): (&Client, ShardId),
        (mut first, last): (Height, Height),
        (evicted, needed): (Height, Option<Height>),
    ) -> Result<bool> {
        let present_start = async || {
            let start = window_start(&statuses(client).await, shard);
            needed.map_or(start, |needed| needed.min(start))
        };
        // The store may be down, so the keys of evicted blocks come from the members' indexes.
        while first <= evicted.min(last) {
            if self.take_indexed((client, shard), (first, evicted.min(last))).await? {
                first = evicted.next();
            }
            match present_start().await {
                moved_on if moved_on > first => first = moved_on,
                _ => break,
            }
        }
        let (mut from, mut is_whole) = (Place { height: first, index: 0 }, true);
        let mut feed = Feed::new(client, shard);
        while from.height <= last {
            let next = match feed.read(from).await {
                // The window may have moved on since it was asked for. A gap within it is lost history.
                Err(Error::Refused(Refusal::Pruned(kept))) => {
                    let start = from.height.max(present_start().await);
                    let end = last.min(Height(kept.place.height.0.saturating_sub(1)));
                    is_whole &= self.take_indexed((client, shard), (start, end)).await?;
                    kept.place
                }
                page => {
                    let page = page?;
                    for it in page.items.iter().filter(|it| it.place.height <= last) {
                        self.take(it.place.height, (&it.record, it.time))?;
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

    /// Takes the keys of those blocks from the members' indexes, and tells whether it got them all.
    async fn take_indexed(
        &mut self,
        (client, shard): (&Client, ShardId),
        (mut first, last): (Height, Height),
    ) -> io::Result<bool> {
        let mut feed = Feed::new(client, shard);
        while first <= last {
            // By default, an index's files end at those multiples too.
            let end = last.min(Height(first.0.next_multiple_of(MAX_LISTED_BLOCKS)));
            self.push(end, Row::Note(Note::Unread))?;
            let mut next = Some(0);
            while let Some(from) = next {
                let Ok(page) = feed.read_keys((first, end), from).await else { return Ok(false) };
                for key in page.keys {
                    self.push(
                        key.height,
                        Row::of(OldKey::from_index(key.fingerprint, key.usage), key.usage),
                    )?;
                }
                next = page.next;
            }
            first = end.next();
        }
        Ok(true)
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

/// The last block of `shard` that two members have left to the object store.
pub(super) fn last_evicted(statuses: &[Status], shard: ShardId) -> Height {
    let members =
        statuses.iter().filter(|it| matches!(it.node, NodeId::Shard(of, _) if of == shard));
    let mut heights = Vec::from_iter(members.map(|it| it.counters.get(Counter::BlocksEvicted)));
    heights.sort_unstable();
    Height(heights.into_iter().nth_back(1).unwrap_or(0))
}
