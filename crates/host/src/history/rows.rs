//! The layout of a shard's index. It points at blocks, never at single records, so a busy account
//! costs one row a block however often it pays.
//!
//! | key | value |
//! |---|---|
//! | `a`, account, height | its balance and nonce after that block, which looked at it |
//! | `r`, source, the number of the last receipt from there in a block | that block's height |
//! | `w` | the height of the last block that is indexed |
//!
//! Numbers in keys are big-endian, so that they sort. Accounts are in tree order, as a block's
//! changes are, so that its rows go in one after another.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use kedge_ledger::{
    AccountId, Block, Height, OrderId, Record, Sequence, ShardId, Standing, Ticket,
};
use kedge_store::{Direction, Index, Result, Row, Rows, StoreError};

const WATERMARK: &[u8] = b"w";

type Key = [u8; 17];

pub(super) fn of(block: &Block) -> Rows {
    let height = block.header.height();
    let mut rows = Rows::new();
    for change in &block.changes {
        let Standing { balance, nonce } = change.after;
        let value = [balance.0.to_le_bytes(), nonce.0.to_le_bytes()];
        rows.push(&account_key(change.id, height), value.as_flattened());
    }
    let arrivals = block.records.iter().filter_map(Record::arrival);
    let last: BTreeMap<_, _> = arrivals.map(|ticket| (ticket.source, ticket.sequence)).collect();
    for (source, sequence) in last {
        rows.push(&receipt_key(source, sequence), &height.0.to_le_bytes());
    }
    rows.push(WATERMARK, &height.0.to_le_bytes());
    rows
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
        let rows = self.scan(account, (first, last), Direction::Ascending, limit)?;
        Ok(rows.into_iter().map(|(height, _)| height).collect())
    }

    /// The last block up to `height` that looked at `account`, and how it left it.
    pub(super) fn last_of(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Option<(Height, Standing)>> {
        Ok(self.scan(account, (Height(0), height), Direction::Descending, 1)?.pop())
    }

    /// The block in which the nonce was taken. Nonces only rise, so a search by halves finds it.
    pub(super) fn block_of_order(&self, order: OrderId) -> Result<Option<Height>> {
        let (mut low, mut high, mut found) = (1, self.indexed.0, None);
        let mut probe = high;
        while low <= high {
            match self.last_of(order.payer, Height(probe))? {
                Some((height, after)) if after.nonce > order.nonce => {
                    (found, high) = (Some(height), height.0.saturating_sub(1));
                }
                _ => low = probe + 1,
            }
            probe = low.midpoint(high);
        }
        Ok(found)
    }

    /// The block in which the receipt arrived.
    pub(super) fn block_of_arrival(&self, ticket: Ticket) -> Result<Option<Height>> {
        let [low, high] =
            [ticket.sequence, Sequence(u64::MAX)].map(|at| receipt_key(ticket.source, at));
        let row = self.index.scan(&low, &high, Direction::Ascending, 1)?.pop();
        row.map(|(_, value)| decode(&value)).transpose()
    }

    fn scan(
        &self,
        account: AccountId,
        (first, last): (Height, Height),
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Height, Standing)>> {
        if first > last {
            return Ok(Vec::new());
        }
        let (low, high) = (account_key(account, first), account_key(account, last));
        let read = |(key, value): Row| {
            let height = u64::from_be_bytes(decode(key.get(9..).unwrap_or_default())?);
            Ok((Height(height), decode(&value)?))
        };
        self.index.scan(&low, &high, direction, limit)?.into_iter().map(read).collect()
    }
}

fn account_key(account: AccountId, height: Height) -> Key {
    key(b'a', account.tree_order(), height.0)
}

fn receipt_key(source: ShardId, sequence: Sequence) -> Key {
    key(b'r', source.get(), sequence.0)
}

fn key(kind: u8, first: u64, second: u64) -> Key {
    let mut key = [kind; 17];
    key[1..9].copy_from_slice(&first.to_be_bytes());
    key[9..].copy_from_slice(&second.to_be_bytes());
    key
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    let damaged = |error: std::io::Error| StoreError::Damaged {
        file: "the index".into(),
        detail: error.to_string(),
    };
    borsh::from_slice(bytes).map_err(damaged)
}
