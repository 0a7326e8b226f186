//! The table of keys: a row for each use of an idempotency key, one for each adoption of a bucket, and
//! one for each second key, and each refund's name for its leg, under its series. Those find a resent refund's
//! key once its leg cannot be read. The decision of an entry that travels has a row under the entry's key, which only
//! a listing shows. A backup learns from it how the entry ended, without the block.
//!
//! A row names its key by its [`Fingerprint`].

use std::{cell::LazyCell, collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Block, CallKind, Debit, Digest, Height, KeyUse, Nonce, Outcome, Piece, Place, Record,
    ScopedKey, Sequence, ShardId, Tag,
};
use kedge_locality::{Room, WINDOW, prefetch, spread};
use kedge_service::{
    Executed, Fingerprint, KeyListing, KeyPage, KeySeries, ListedKey, MAX_PAGE, Usage,
};
use kedge_shard::{Adoption, AnchoredBlock};
use kedge_store::runs::Batch;

use super::{
    Index, Miss,
    lookups::read,
    packing::{pack, pack_pairs, pair_at},
};
use crate::history::{History, annex::requests_in};

/// No key's group has the top bit.
const ADOPTIONS: u64 = 1 << 63;

/// The keys of so many records are hashed together.
const RUN_RECORDS: usize = 4 * WINDOW;

/// No [`KeyRow`] is longer before it is packed. Its first word is its `check`.
const ROW_BYTES: usize = 64;
/// A row with no receipt takes a little less.
const USUAL_ROW_BYTES: usize = 52;

/// A [`KeyUse`] without its place, which the row's id has. The fields are in the order that packs best.
#[derive(BorshSerialize, BorshDeserialize)]
struct KeyRow {
    check: u64,
    /// A short digest, or the first half of a full one's hash.
    digest: [u8; 8],
    nonce: Nonce,
    outcome: Outcome,
    /// If the request made a payment, where that was sent.
    first: Option<Option<(ShardId, Sequence)>>,
    /// The kind and the other half of a full digest. Packing leaves out zeros at the end, so a row with
    /// a short digest takes no room for this.
    full: Option<(CallKind, [u8; 8])>,
    /// What the block did with an entry that travels. It takes no room in the row of any other request.
    travel: Option<Usage>,
}

impl KeyRow {
    #[inline]
    fn new(KeyUse { digest, outcome, first, place: _ }: KeyUse, travel: Option<Usage>) -> Self {
        let nonce = first.map(|it| it.nonce).unwrap_or_default();
        let (digest, full) = match digest {
            Digest::Short(bytes) => (bytes, None),
            Digest::Full(kind, hash) => {
                let (halves, _) = hash.as_chunks();
                (halves[0], Some((kind, halves[1])))
            }
        };
        Self { check: 0, digest, nonce, outcome, first: first.map(|it| it.sent), full, travel }
    }

    fn decision(usage: Usage) -> Self {
        let (check, digest, nonce, first, full) = Default::default();
        let outcome = Outcome::Done { records: 0 };
        Self { check, digest, nonce, outcome, first, full, travel: Some(usage) }
    }

    fn usage(&self) -> Usage {
        self.travel.unwrap_or(Usage::of_outcome(self.outcome))
    }

    /// Whether it is a use of the key with that `check`. A decision is none.
    fn uses(&self, check: u64) -> bool {
        self.check == check && matches!(self.travel, None | Some(Usage::SetOut))
    }

    fn at(self, place: Place) -> KeyUse {
        let Self { digest, nonce, outcome, first, full, .. } = self;
        let digest = full.map_or(Digest::Short(digest), |(kind, rest)| {
            Digest::Full(
                kind,
                [digest, rest].as_flattened().try_into().expect("they are its halves"),
            )
        });
        KeyUse { digest, outcome, place, first: first.map(|sent| Debit { nonce, sent }) }
    }
}

/// For each key, the part of its hash that is its group, and the part that its rows hold.
fn fingerprints(
    keys: impl ExactSizeIterator<Item = ScopedKey>,
) -> impl Iterator<Item = (u64, u64)> {
    Fingerprint::of_each(keys).map(|it| (it.group, it.check))
}

/// It has the top bit, as no key's group has, and the lowest, as that of the adoptions has not.
fn group_of(series: KeySeries) -> u64 {
    let hash = const { Tag::new("kedge/series-row") }.hash(&series.0);
    u64::from_le_bytes(hash.0.as_chunks().0[0]) | ADOPTIONS | 1
}

/// A block's rows in the table of keys.
pub(super) fn rows(AnchoredBlock { block, .. }: &AnchoredBlock) -> Batch {
    let height = block.header.height();
    let batches = block.pieces.iter().flat_map(Piece::batches);
    let requests = batches.map(|it| it.screened.len()).sum();
    let mut batch = Batch::with_capacity(height.0, requests, USUAL_ROW_BYTES);
    // An adoption changes the map.
    for record in block.records.iter().take_while(|_| !block.shifts.is_empty()) {
        if let Record::Adopted(hand_over, ticket) = record {
            let adoption: Adoption = (hand_over.bucket, hand_over.epoch, ticket.source);
            batch.push_with(ADOPTIONS, 0, |room| pack(&adoption, room));
        }
    }
    let (mut keys, mut rows, noted) = (Vec::new(), Vec::new(), LazyCell::new(|| noted_in(block)));
    let runs = block.records.chunks(RUN_RECORDS);
    for (run, first) in runs.zip((0..).step_by(RUN_RECORDS)) {
        keys.clear();
        rows.clear();
        // A row's words are read only once its bytes have long been written, which spares a stall.
        for (index, record) in (first..).zip(run) {
            block.records[index as usize..].get(WINDOW).map(prefetch);
            let mut push = |key, row: &KeyRow| {
                keys.push(key);
                let (_, bytes) = rows.push_mut((index, [0; ROW_BYTES]));
                Room::fill(bytes, |room| row.serialize(room)).expect("no key's row is longer");
            };
            if let Some(requested) = record.requested() {
                let used = KeyUse::at(Place { height, index }, &block.records);
                let sets_out =
                    block.records[..index as usize].last().is_some_and(Usage::is_departure);
                let travel = sets_out.then_some(Usage::SetOut);
                let row = KeyRow::new(used.expect("the record is a request's"), travel);
                requested.keys().for_each(|key| push(key, &row));
            } else if let Some((key, usage)) = Usage::of_decision(record) {
                push(key, &KeyRow::decision(usage));
            }
        }
        let mut last_index = None;
        for ((group, check), &(index, ref bytes)) in fingerprints(keys.iter().copied()).zip(&rows) {
            let mut pairs: [_; ROW_BYTES / 16] = std::array::from_fn(|nth| pair_at(bytes, nth));
            pairs[0][0] = check;
            batch.push_with(group, index, |room| pack_pairs(pairs, room));
            // A request with two keys comes here twice.
            if last_index.replace(index) != Some(index)
                && let Some(series) = KeySeries::used_by(&block.records[index as usize])
            {
                batch.push_with(group_of(series), index, |room| pack(&series, room));
                if let Some(series) = noted.get(&index) {
                    batch.push_with(group_of(*series), index, |room| pack(series, room));
                }
            }
        }
    }
    batch
}

/// The series that refunds have noted, by the positions of their records.
fn noted_in(block: &Block) -> BTreeMap<u32, KeySeries> {
    let refunds = requests_in(block, &KeySeries::may_be_noted(&block.records), None);
    let noted = |it: Executed| Some((it.place.index, KeySeries::noted_by(&it.request)?));
    refunds.into_iter().flatten().filter_map(noted).collect()
}

impl History {
    /// Whether the index shows that the block at `height` has adopted no bucket.
    pub(crate) fn adopts_nothing(&self, height: Height) -> bool {
        self.index().adoptions(height..=height, false).is_ok_and(|all| all.is_empty())
    }
}

impl Index {
    /// The newest use of each of `keys` in those blocks, if all of the blocks are indexed.
    pub(in crate::history) fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
        reaches_store: bool,
    ) -> Result<Vec<Option<KeyUse>>, Miss> {
        let (groups, checks): (Vec<_>, Vec<_>) = fingerprints(keys.iter().copied()).unzip();
        let mut found = vec![None; keys.len()];
        self.visit_keys(&groups, (blocks, reaches_store), |nth, place, row: KeyRow| {
            if row.uses(checks[nth]) {
                found[nth] = Some(row.at(place));
            }
        })?;
        Ok(found)
    }

    /// Where each of `keys` was first used in those blocks, if all of the blocks are indexed.
    pub(in crate::history) fn first_uses(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
        reaches_store: bool,
    ) -> Result<Vec<Option<Place>>, Miss> {
        let (groups, checks): (Vec<_>, Vec<_>) = fingerprints(keys.iter().copied()).unzip();
        let mut found = vec![None; keys.len()];
        self.visit_keys(&groups, (blocks, reaches_store), |nth, place, row: KeyRow| {
            if row.uses(checks[nth]) && found[nth].is_none_or(|first| place < first) {
                found[nth] = Some(place);
            }
        })?;
        Ok(found)
    }

    /// A page of the keys that some blocks have used, if all of the blocks are indexed.
    pub(in crate::history) fn list_keys(
        &self,
        KeyListing { first, last, from, limit }: KeyListing,
        reaches_store: bool,
    ) -> Result<KeyPage, Miss> {
        let (mut keys, mut is_legible) = (Vec::new(), true);
        let (reader, limit) = (self.reader(true, reaches_store, |_| true), limit.min(MAX_PAGE));
        let next = reader.list(first.0..=last.0, (from, limit.into()), |group, row| {
            if group & ADOPTIONS != 0 {
                return;
            }
            match read(row) {
                Some((Place { height, .. }, row @ KeyRow { check, .. })) => keys.push(ListedKey {
                    position: spread(group),
                    fingerprint: Fingerprint { group, check },
                    height,
                    usage: row.usage(),
                }),
                None => is_legible = false,
            }
        });
        let next = next.map_err(|error| self.miss(error))?;
        keys.sort();
        is_legible.then_some(KeyPage { keys, next }).ok_or(Miss::Unreadable)
    }

    /// The adoptions in those blocks, if all of the blocks are indexed.
    pub(in crate::history) fn adoptions(
        &self,
        blocks: RangeInclusive<Height>,
        reaches_store: bool,
    ) -> Result<Vec<(Height, Adoption)>, Miss> {
        let mut adoptions = Vec::new();
        self.visit_keys(&[ADOPTIONS], (blocks, reaches_store), |_, place, adoption| {
            adoptions.push((place.height, adoption))
        })?;
        Ok(adoptions)
    }

    /// Where the newest request in those blocks is whose second key is of `series`.
    pub(in crate::history) fn last_in_series(
        &self,
        series: KeySeries,
        blocks: RangeInclusive<Height>,
    ) -> Result<Option<Place>, Miss> {
        let mut newest = None;
        self.visit_keys(&[group_of(series)], (blocks, false), |_, place, found: KeySeries| {
            newest = newest.max((found == series).then_some(place));
        })?;
        Ok(newest)
    }

    fn visit_keys<T: BorshDeserialize>(
        &self,
        groups: &[u64],
        (blocks, reaches_store): (RangeInclusive<Height>, bool),
        mut visit: impl FnMut(usize, Place, T),
    ) -> Result<(), Miss> {
        let (heights, mut is_legible) = (blocks.start().0..=blocks.end().0, true);
        let visited =
            self.reader(true, reaches_store, |_| true).find_each(groups, heights, |nth, row| {
                match read(row) {
                    Some((place, row)) => visit(nth, place, row),
                    None => is_legible = false,
                }
            });
        visited.map_err(|error| self.miss(error))?;
        is_legible.then_some(()).ok_or(Miss::Unreadable)
    }
}
