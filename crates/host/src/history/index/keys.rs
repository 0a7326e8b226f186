//! The table of keys: a row for each use of an idempotency key, one for each adoption of a bucket, and
//! one for each second key under its series. The last finds a resent refund's key once its
//! leg cannot be read.
//!
//! A row names its key by its [`Fingerprint`].

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    CallKind, Debit, Digest, Height, KeyUse, Nonce, Outcome, Piece, Place, Record, ScopedKey,
    Sequence, ShardId, Tag,
};
use kedge_locality::{WINDOW, prefetch, spread};
use kedge_service::{Fingerprint, KeyListing, KeyPage, KeySeries, ListedKey, MAX_PAGE};
use kedge_shard::{Adoption, AnchoredBlock};
use kedge_store::runs::Batch;

use super::{Index, Miss, lookups::read, packing::pack};

/// No key's group has the top bit.
const ADOPTIONS: u64 = 1 << 63;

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
}

impl KeyRow {
    fn new(check: u64, KeyUse { digest, outcome, first, place: _ }: KeyUse) -> Self {
        let nonce = first.map(|it| it.nonce).unwrap_or_default();
        let (digest, full) = match digest {
            Digest::Short(bytes) => (bytes, None),
            Digest::Full(kind, hash) => {
                let (halves, _) = hash.as_chunks();
                (halves[0], Some((kind, halves[1])))
            }
        };
        Self { check, digest, nonce, outcome, first: first.map(|it| it.sent), full }
    }

    fn at(self, place: Place) -> KeyUse {
        let Self { digest, nonce, outcome, first, full, check: _ } = self;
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
    let (mut batch, buffer) = (Batch::new(height.0), &mut [0; 256]);
    for record in &block.records {
        if let Record::Adopted(hand_over, ticket) = record {
            let adoption: Adoption = (hand_over.bucket, hand_over.epoch, ticket.source);
            batch.push(ADOPTIONS, 0, pack(&adoption, buffer));
        }
    }
    let (mut all, mut window) = (KeyUse::all(height, &block.records), Vec::new());
    let batches = block.pieces.iter().flat_map(Piece::batches);
    batch.reserve(batches.map(|it| it.screened.len()).sum(), USUAL_ROW_BYTES);
    let mut last_with_series = None;
    loop {
        window.clear();
        window.extend(all.by_ref().take(WINDOW));
        let Some((_, last)) = window.last() else { break };
        block.records[last.place.index as usize..].chunks(2 * WINDOW).next().map(prefetch);
        for ((group, check), (_, used)) in fingerprints(window.iter().map(|it| it.0)).zip(&window) {
            batch.push(group, used.place.index, pack(&KeyRow::new(check, *used), buffer));
            // A request with two keys comes here twice.
            if let Some(series) = KeySeries::used_by(&block.records[used.place.index as usize])
                && last_with_series.replace(used.place) != Some(used.place)
            {
                batch.push(group_of(series), used.place.index, pack(&series, buffer));
            }
        }
    }
    batch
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
            if row.check == checks[nth] {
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
            if row.check == checks[nth] && found[nth].is_none_or(|first| place < first) {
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
                Some((Place { height, .. }, KeyRow { check, outcome, .. })) => {
                    keys.push(ListedKey {
                        position: spread(group),
                        fingerprint: Fingerprint { group, check },
                        height,
                        was_done: matches!(outcome, Outcome::Done { records: 1.. }),
                    })
                }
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
