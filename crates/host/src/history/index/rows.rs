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

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    AccountId, BucketId, MainHeight, Record, Sequence, ShardId, Stamp, Standing, Timestamp,
};
use kedge_shard::AnchoredBlock;
use kedge_store::runs::Batch;
use rustc_hash::FxHashMap;

use super::packing::{MAX_PLAIN_BYTES, pack};

/// Raising it has every member build its index again.
pub(super) const VERSION: u8 = 1;

/// A line of a payment with no reference takes a little less.
const USUAL_ROW_BYTES: usize = 56;
/// The standings of so many records are looked up in a run, so that their cache misses overlap.
const LOOKUP_RECORDS: usize = 256;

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

/// A whole line of a statement, so that no block need be read.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LineRow {
    /// How the account stood just before, if it was open.
    pub(super) before: Option<Standing>,
    pub(super) time: Timestamp,
    pub(super) anchored: MainHeight,
    pub(super) record: Record,
}

const _: () = assert!(size_of::<LineRow>() <= MAX_PLAIN_BYTES, "a record must fit in a row");

/// Points to the line at the same place, in the statement of `account` or among the unowned.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ArrivalRow {
    pub(super) sequence: Sequence,
    pub(super) account: Option<AccountId>,
}

/// A block's rows in the table of lines.
pub(super) fn lines(AnchoredBlock { anchor, block }: &AnchoredBlock) -> Batch {
    let (mut batch, buffer) = (Batch::new(block.header.height().0), &mut [0; 256]);
    batch.reserve(block.records.len().saturating_mul(2), USUAL_ROW_BYTES);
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
    let mut standings = FxHashMap::from_iter(block.changes.iter().map(|it| (it.id, it.before)));
    let anchored = anchor.main_height();
    let mut looked_up = VecDeque::new();
    for (index, &record) in (0..).zip(&block.records) {
        if let Some(stamp) = stamps.next_if(|it| it.first == index) {
            time = stamp.time;
            batch.push(Group::Times.number(), index, pack(&time, buffer));
        }
        if (index as usize).is_multiple_of(LOOKUP_RECORDS) {
            for (at, record) in (index..).zip(&block.records[index as usize..]).take(LOOKUP_RECORDS)
            {
                record.accounts().for_each(|account| {
                    let standing = standings.entry(account).or_default();
                    let after = record.leaves(account, standing.unwrap_or_default());
                    looked_up.push_back((at, account, standing.replace(after)));
                });
            }
        }
        let line = |before| LineRow { before, time, anchored, record };
        let mut owner = None;
        while let Some((_, account, before)) = looked_up.pop_front_if(|(at, ..)| *at == index) {
            batch.push(Group::Account(account).number(), index, pack(&line(before), buffer));
            owner = Some(account);
        }
        if let Some(ticket) = record.arrival() {
            let row = ArrivalRow { sequence: ticket.sequence, account: owner };
            batch.push(Group::Source(ticket.source).number(), index, pack(&row, buffer));
            if owner.is_none() {
                batch.push(Group::Unowned.number(), index, pack(&line(None), buffer));
            }
        }
    }
    debug_assert!(
        block.changes.iter().all(|it| standings[&it.id] == Some(it.after)) || !block.matches_past(),
        "a balance or a nonce changed, and no line of a statement shows it"
    );
    batch
}

/// The stamps that give any of a block's `records` its time.
pub(in crate::history) fn timed(
    stamps: &[Stamp],
    records: usize,
) -> impl DoubleEndedIterator<Item = Stamp> {
    let last_of_each = stamps.chunk_by(|one, next| one.first == next.first).filter_map(<[_]>::last);
    last_of_each.copied().filter(move |stamp| (stamp.first as usize) < records)
}
