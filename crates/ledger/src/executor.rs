//! The half of a shard's state that executing needs: the accounts, with no hashes.

use crate::{
    Account, AccountId, Accounts, Block, BlockFull, Books, Checked, Commitment, Genesis, OpenBlock,
    Piece, Sealed, Snapshot, Void,
};

/// The accounts as of the last block that was closed, and the open block on top.
#[derive(Clone, Debug)]
pub struct Executor {
    closed: Snapshot,
    open: OpenBlock,
}

/// A block that takes no more pieces, and has yet to be [hashed](crate::Trees::commit).
#[derive(Debug)]
pub struct Closed {
    pub(crate) block: OpenBlock,
    pub(crate) prior: Books,
}

impl Closed {
    /// What it holds.
    pub fn block(&self) -> &OpenBlock {
        &self.block
    }
}

impl Executor {
    pub(crate) fn new(closed: Snapshot) -> Self {
        Self { open: OpenBlock::after(&closed.books), closed }
    }

    /// Whether the open block must be closed before `piece` can execute.
    pub fn overflows(&self, genesis: &Genesis, piece: &Piece<Checked>) -> bool {
        let (size, limit) = (piece.size(), genesis.limits.block());
        size.fits(limit) && !(self.open.size() + size).fits(limit)
    }

    /// Executes `piece` in the open block.
    pub fn execute(
        &mut self,
        genesis: &Genesis,
        piece: Piece<Checked>,
    ) -> Result<Vec<Void>, BlockFull> {
        self.open.execute(genesis, &self.closed, piece)
    }

    /// Closes the open block, unless it is empty, and opens the next.
    pub fn close(&mut self) -> Option<Closed> {
        if self.open.pieces.is_empty() {
            return None;
        }
        let next = OpenBlock::after(&self.open.books);
        let block = std::mem::replace(&mut self.open, next);
        for account in block.overlay.touched.iter().filter(|it| it.before != it.after) {
            let bucket = self.closed.bucket_mut(account.id.bucket());
            bucket.accounts.set(account.id.slot(), account.after);
        }
        let prior = std::mem::replace(&mut self.closed.books, block.books.clone());
        Some(Closed { block, prior })
    }

    /// Joins the block that was last closed with its hashes.
    pub fn finish(&mut self, Closed { block, prior }: Closed, commitment: Commitment) -> Sealed {
        let Commitment { header, witness, changes, prior_buckets, buckets } = commitment;
        for (id, summary) in buckets {
            self.closed.bucket_mut(id).summary = Some(summary);
        }
        let block = Block {
            header,
            pieces: block.pieces,
            records: block.records,
            stamps: block.stamps,
            changes,
            prior_buckets,
            prior_channels: prior.channels,
            prior_balances: prior.balances,
        };
        Sealed { block, witness }
    }

    /// The state after the last block that was closed. Its accounts and books are right at once,
    /// but its hashes only when that block is [finished](Self::finish).
    pub fn closed(&self) -> &Snapshot {
        &self.closed
    }

    /// The block that is growing.
    pub fn open(&self) -> &OpenBlock {
        &self.open
    }
}

/// Accounts as they stand now, with the open block.
impl Accounts for Executor {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.open.overlay.get(id).map_or_else(|| self.closed.account(id), |touched| touched.after)
    }
}
