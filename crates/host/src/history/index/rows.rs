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
    AccountId, BucketId, MainHeight, Record, Sequence, ShardId, Stamp, Standing, Timestamp,
};
use kedge_locality::{WINDOW, prefetch};
use kedge_shard::AnchoredBlock;
use kedge_store::runs::Batch;

pub(super) use super::line::LineRow;
use super::{packing::pack, standings::Standings};

/// Raising it has every member build its index again.
pub(super) const VERSION: u8 = 2;

/// A line of a payment with no reference takes a little less.
const USUAL_ROW_BYTES: usize = 40;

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
    let rows = block.records.len().saturating_add(block.records.len() / 4);
    let mut lines = Lines {
        batch: Batch::with_capacity(block.header.height().0, rows, USUAL_ROW_BYTES),
        standings: Standings::before(&block.changes),
        time: Timestamp(0),
        anchored: anchor.main_height(),
    };
    for shift in &block.shifts {
        lines.push(Group::Map, 0, shift);
        lines.push(Group::Bucket(shift.bucket), 0, shift);
    }
    if let Some(earliest) = timed(&block.stamps, block.records.len()).map(|it| it.time).min() {
        lines.batch.set_earliest(earliest.0);
        lines.push(Group::Blocks, 0, &earliest);
    }
    let mut stamps = timed(&block.stamps, block.records.len()).peekable();
    for (index, record) in (0..).zip(&block.records) {
        if let Some(stamp) = stamps.next_if(|it| it.first == index) {
            lines.time = stamp.time;
            lines.push(Group::Times, index, &stamp.time);
        }
        lines.look_ahead(&block.records[index as usize..]);
        lines.add(index, record);
    }
    debug_assert!(
        block.changes.iter().all(|it| *lines.standings.get_mut(it.id) == Some(it.after))
            || !block.matches_past(),
        "a balance or a nonce changed, and no line of a statement shows it"
    );
    lines.batch
}

/// The rows of a block's records up to some point.
struct Lines {
    batch: Batch,
    standings: Standings,
    time: Timestamp,
    anchored: MainHeight,
}

impl Lines {
    #[inline(always)]
    fn add(&mut self, index: u32, record: &Record) {
        // The first two cases only spare the commonest records the questions of the third.
        match *record {
            Record::Requested(_) => {}
            Record::Paid(it) if it.payer != it.payee => {
                self.add_line(it.payer, index, record);
                self.add_line(it.payee, index, record);
            }
            _ => self.add_any(index, record),
        }
    }

    fn add_any(&mut self, index: u32, record: &Record) {
        let mut owner = None;
        for account in record.accounts() {
            self.add_line(account, index, record);
            owner = Some(account);
        }
        if let Some(ticket) = record.arrival() {
            let row = ArrivalRow { sequence: ticket.sequence, account: owner };
            self.push(Group::Source(ticket.source), index, &row);
            if owner.is_none() {
                self.push_line(Group::Unowned, index, (None, record));
            }
        }
    }

    #[inline(always)]
    fn add_line(&mut self, account: AccountId, index: u32, record: &Record) {
        let standing = self.standings.get_mut(account);
        let before = standing.replace(record.leaves(account, standing.unwrap_or_default()));
        self.push_line(Group::Account(account), index, (before, record));
    }

    #[inline(always)]
    fn push_line(&mut self, group: Group, index: u32, line: (Option<Standing>, &Record)) {
        let when = (self.time, self.anchored);
        self.batch.push_with(
            group.number(),
            index,
            #[inline(always)]
            |room| LineRow::pack(line, when, room),
        );
    }

    fn push(&mut self, group: Group, index: u32, row: &impl BorshSerialize) {
        self.batch.push_with(group.number(), index, |room| pack(row, room));
    }

    /// Starts to bring into the cache what some of the `coming` records need.
    #[inline(always)]
    fn look_ahead(&self, coming: &[Record]) {
        coming.get(WINDOW).map(prefetch);
        match coming.get(WINDOW / 2) {
            None | Some(Record::Requested(_)) => {}
            Some(Record::Paid(it)) => {
                self.standings.prefetch(it.payer);
                self.standings.prefetch(it.payee);
            }
            Some(record) => record.accounts().for_each(|id| self.standings.prefetch(id)),
        }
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
