//! The layout of a shard's index. It points at blocks, never at single records.
//!
//! | key | value |
//! |---|---|
//! | `s`, a span of blocks, the last account in the row | some of that span's [visits] |
//! | `r`, source, the number of the last receipt from there in a block | that block's height |
//! | `m`, bucket, height | how that block changed the bucket's line of the map |
//! | `t` | the height of the last block that is indexed |
//!
//! Numbers in keys are big-endian, so that they sort.

use std::{collections::BTreeMap, fmt::Display};

use borsh::BorshDeserialize;
use kedge_ledger::{
    AccountId, Block, BucketId, Height, OrderId, Record, Sequence, Shift, Standing, Ticket,
};
use kedge_store::{Direction, Index, Result, Rows, StoreError};

use super::visits::{self, Visit, Visits};

const WATERMARK: &[u8] = b"t";

/// Indexes `block`, which must be the next.
pub(super) fn insert(index: &dyn Index, block: &Block) -> Result<()> {
    let height = block.header.height();
    let mut rows = Rows::new();
    visits::add(index, height, &block.changes, &mut rows)?;
    let arrivals = block.records.iter().filter_map(Record::arrival);
    let last: BTreeMap<_, _> = arrivals.map(|ticket| (ticket.source, ticket.sequence)).collect();
    for (source, sequence) in last {
        rows.push(&key(b'r', source.get(), sequence.0), &height.0.to_le_bytes());
    }
    for shift in &block.shifts {
        let value = borsh::to_vec(&(height, shift)).expect("writing to memory cannot fail");
        rows.push(&key(b'm', shift.bucket.get(), height.0), &value);
    }
    rows.push(WATERMARK, &height.0.to_le_bytes());
    index.insert(rows)
}

pub(super) fn indexed(index: &dyn Index) -> Result<u64> {
    index.get(WATERMARK)?.map_or(Ok(0), |value| decode(&value))
}

/// An index that is whole up to `indexed`.
pub(super) struct Lookups<'a> {
    pub(super) index: &'a dyn Index,
    pub(super) indexed: Height,
}

impl Lookups<'_> {
    /// The first `limit` blocks from `first` to `last` that looked at `account`.
    pub(super) fn blocks_of(
        &self,
        account: AccountId,
        (first, last): (Height, Height),
        limit: usize,
    ) -> Result<Vec<Height>> {
        let (visits, mut heights, mut from) = (self.visits(account), Vec::new(), first);
        while heights.len() < limit
            && let Some(visit) = visits.first_from(from, |_| true)?.filter(|it| it.height <= last)
        {
            heights.push(visit.height);
            from = visit.height.next();
        }
        Ok(heights)
    }

    /// The last block up to `height` that looked at `account`, and how it left it.
    pub(super) fn last_of(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Option<(Height, Standing)>> {
        Ok(self.visits(account).last_through(height)?.map(|visit| (visit.height, visit.after)))
    }

    /// The block in which the nonce was taken. Nonces only rise, so it is the first to pass it.
    pub(super) fn block_of_order(&self, order: OrderId) -> Result<Option<Height>> {
        let is_past = |visit: &Visit| visit.after.nonce > order.nonce;
        Ok(self.visits(order.payer).first_from(Height(1), is_past)?.map(|visit| visit.height))
    }

    /// Every change to the lines of the map from bucket `first` to `last`, by bucket and then height.
    pub(super) fn shifts(
        &self,
        (first, last): (BucketId, BucketId),
    ) -> Result<Vec<(Height, Shift)>> {
        let (low, high) = (key(b'm', first.get(), 0), key(b'm', last.get(), u64::MAX));
        let rows = self.index.scan(&low, &high, Direction::Ascending, usize::MAX)?;
        rows.iter().map(|(_, value)| decode(value)).collect()
    }

    /// The block in which the receipt arrived.
    pub(super) fn block_of_arrival(&self, ticket: Ticket) -> Result<Option<Height>> {
        let [low, high] =
            [ticket.sequence, Sequence(u64::MAX)].map(|at| key(b'r', ticket.source.get(), at.0));
        let row = self.index.scan(&low, &high, Direction::Ascending, 1)?.pop();
        row.map(|(_, value)| decode(&value)).transpose()
    }

    fn visits(&self, account: AccountId) -> Visits<'_> {
        Visits { index: self.index, indexed: self.indexed, account }
    }
}

fn key(kind: u8, first: u64, second: u64) -> [u8; 17] {
    let mut key = [kind; 17];
    key[1..9].copy_from_slice(&first.to_be_bytes());
    key[9..].copy_from_slice(&second.to_be_bytes());
    key
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(damaged)
}

pub(super) fn damaged(detail: impl Display) -> StoreError {
    StoreError::Damaged { file: "the index".into(), detail: detail.to_string() }
}
