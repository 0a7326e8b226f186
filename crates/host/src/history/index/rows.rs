//! The rows that a final block gives.
//!
//! | group | a row for each | value |
//! |---|---|---|
//! | an account | line of its statement | [`LineRow`] |
//! | the unowned | arrival that is in no statement | [`LineRow`] |
//! | a source shard | arrival from there | [`ArrivalRow`] |
//! | a bucket, and also the whole map | change to a line of the map | `Shift` |
//! | the blocks | block with records | its earliest time |
//! | the times | record that begins a piece | its time |

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    AccountId, BucketId, Change, Record, Sequence, ShardId, Stamp, Standing, Timestamp,
};
use kedge_locality::{HashIndex, WINDOW, prefetch, spread};
use kedge_shard::AnchoredBlock;
use kedge_store::runs::Batch;

pub(super) use super::line::LineRow;
use super::packing::pack;

/// Raising it has every member build its index again.
pub(super) const VERSION: u8 = 2;

/// A line of a payment with no reference takes a little less.
const USUAL_ROW_BYTES: usize = 48;

/// Whose rows lie together.
#[derive(Clone, Copy)]
pub(super) enum Group {
    Account(AccountId),
    Unowned,
    Source(ShardId),
    Bucket(BucketId),
    Map,
    Blocks,
    Times,
}

impl Group {
    /// An account's number has 44 bits, so the top byte is free for the kind.
    pub(super) fn number(self) -> u64 {
        let (kind, number): (u64, _) = match self {
            Self::Account(account) => (0, account.get()),
            Self::Unowned => (1, 0),
            Self::Source(shard) => (2, shard.get()),
            Self::Bucket(bucket) => (3, bucket.get()),
            Self::Map => (4, 0),
            Self::Blocks => (5, 0),
            Self::Times => (6, 0),
        };
        kind << 56 | number
    }
}

/// Points to the line at the same place, in the statement of `account` or among the unowned.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ArrivalRow {
    pub(super) sequence: Sequence,
    pub(super) account: Option<AccountId>,
}

/// A block's rows in the table of lines.
pub(super) fn lines(AnchoredBlock { anchor, block }: &AnchoredBlock) -> Batch {
    let (mut batch, buffer) = (Batch::new(block.header.height().0), &mut [0; 256]);
    batch.reserve(
        block.records.len().saturating_mul(2).saturating_add(block.stamps.len()),
        USUAL_ROW_BYTES,
    );
    for shift in &block.shifts {
        for group in [Group::Map, Group::Bucket(shift.bucket)] {
            batch.push(group.number(), 0, pack(shift, buffer));
        }
    }
    if let Some(earliest) = timed(&block.stamps, block.records.len()).map(|it| it.time).min() {
        batch.set_earliest(earliest.0);
        batch.push(Group::Blocks.number(), 0, pack(&earliest, buffer));
    }
    let (mut stamps, mut time) =
        (timed(&block.stamps, block.records.len()).peekable(), Timestamp(0));
    let (mut standings, anchored) = (Standings::before(&block.changes), anchor.main_height());
    for (index, &record) in (0..).zip(&block.records) {
        if let Some(stamp) = stamps.next_if(|it| it.first == index) {
            time = stamp.time;
            batch.push(Group::Times.number(), index, pack(&time, buffer));
        }
        if (index as usize).is_multiple_of(WINDOW) {
            standings.prefetch(&block.records[index as usize..]);
        }
        let line = |before| LineRow { before, time, anchored, record };
        let mut owner = None;
        record.accounts().for_each(|account| {
            let standing = standings.get_mut(account);
            let before = standing.replace(record.leaves(account, standing.unwrap_or_default()));
            batch.push(Group::Account(account).number(), index, pack(&line(before), buffer));
            owner = Some(account);
        });
        if let Some(ticket) = record.arrival() {
            let row = ArrivalRow { sequence: ticket.sequence, account: owner };
            batch.push(Group::Source(ticket.source).number(), index, pack(&row, buffer));
            if owner.is_none() {
                batch.push(Group::Unowned.number(), index, pack(&line(None), buffer));
            }
        }
    }
    debug_assert!(
        block.changes.iter().all(|it| *standings.get_mut(it.id) == Some(it.after))
            || !block.matches_past(),
        "a balance or a nonce changed, and no line of a statement shows it"
    );
    batch
}

/// How each account stands at some point within a block.
struct Standings {
    all: Vec<(AccountId, Option<Standing>)>,
    /// These accounts exist, so no stranger chose their numbers.
    index: HashIndex,
}

impl Standings {
    fn before(changes: &[Change]) -> Self {
        let all = Vec::from_iter(changes.iter().map(|it| (it.id, it.before)));
        let mut index = HashIndex::default();
        index.reserve(all.len());
        index.extend(all.iter().map(|(id, _)| spread(id.get())).zip(0..));
        Self { all, index }
    }

    /// Starts to bring into the cache what the first window of `records` needs.
    fn prefetch(&self, records: &[Record]) {
        let mut hashes = Vec::with_capacity(2 * WINDOW);
        for record in records.iter().take(WINDOW) {
            record.accounts().for_each(|id| hashes.push(spread(id.get())));
        }
        hashes.iter().for_each(|&hash| self.index.prefetch(hash));
        for place in hashes.into_iter().filter_map(|hash| self.index.find(hash, |_| true)) {
            prefetch(&self.all[place as usize]);
        }
        records.get(WINDOW..2 * WINDOW).map(prefetch);
    }

    #[inline]
    fn get_mut(&mut self, id: AccountId) -> &mut Option<Standing> {
        let hash = spread(id.get());
        let place = self.index.find(hash, |place| self.all[place as usize].0 == id);
        let place = place.unwrap_or_else(|| {
            let place = self.all.len() as u32;
            self.all.push((id, None));
            self.index.insert(hash, place);
            place
        });
        &mut self.all[place as usize].1
    }
}

/// The stamps that give any of a block's `records` its time.
pub(in crate::history) fn timed(
    stamps: &[Stamp],
    records: usize,
) -> impl DoubleEndedIterator<Item = Stamp> {
    let last_of_each = stamps.chunk_by(|one, next| one.first == next.first).filter_map(<[_]>::last);
    last_of_each.copied().filter(move |stamp| (stamp.first as usize) < records)
}
