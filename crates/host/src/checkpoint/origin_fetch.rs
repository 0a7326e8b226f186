//! Copying a colleague's starting accounts into the data folder, a piece at a time.
//!
//! Any one colleague can serve them, with no leader and no majority. The genesis vouches for them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Genesis, Seat, ShardId};
use kedge_store::Disk;
use kedge_wire::CatchUp;

use super::{
    CheckpointOutcome, StateSource,
    source::{COPY, PIECE_BYTES},
};
use crate::{Lane, effect::Outlet};

const DRAFT: &str = "origin.fetched";
/// How long a colleague gets for a piece. That doubles after each that stopped halfway.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_PATIENCE: Duration = Duration::from_secs(32);

pub(crate) struct OriginFetch {
    shard: (Arc<Genesis>, ShardId),
    disk: Arc<dyn Disk>,
    source: StateSource,
    colleague: Seat,
    /// How much of that colleague's has been written.
    offset: u64,
    is_writing: bool,
    patience: Duration,
    until: Moment,
}

/// What came of writing a piece.
pub(crate) enum Copied {
    Part,
    /// The copy has passed its check, and is durable.
    All,
    Failed,
}

impl OriginFetch {
    pub(crate) fn new(
        shard: (Arc<Genesis>, ShardId),
        seat: Seat,
        disk: Arc<dyn Disk>,
        source: StateSource,
    ) -> Self {
        // If there is a copy, it is what has failed.
        drop(disk.remove(COPY));
        let (offset, is_writing, until) = Default::default();
        Self { shard, disk, source, colleague: seat, offset, is_writing, patience: PATIENCE, until }
    }

    /// Begins again with the next colleague, if this one has been silent.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet) {
        if self.is_writing || outlet.now.moment < self.until {
            return;
        }
        if std::mem::take(&mut self.offset) > 0 {
            self.patience = self.patience.saturating_mul(2).min(MAX_PATIENCE);
        }
        let next = self.colleague.others().find(|&it| Some(it) != outlet.node.seat());
        self.colleague = next.unwrap_or(self.colleague);
        self.ask(outlet);
    }

    pub(crate) fn handle_piece(
        &mut self,
        outlet: &mut Outlet,
        from: Seat,
        (offset, size_bytes): (u64, u64),
        bytes: Bytes,
    ) {
        let is_last = offset.saturating_add(bytes.len() as u64) >= size_bytes;
        if from != self.colleague {
            // It has come too late, so the link may be slow.
            self.patience = self.patience.saturating_mul(2).min(MAX_PATIENCE);
            return;
        }
        if self.is_writing || offset != self.offset || !(is_last || bytes.len() == PIECE_BYTES) {
            return;
        }
        self.is_writing = true;
        let (disk, source, (genesis, shard)) =
            (self.disk.clone(), self.source.clone(), self.shard.clone());
        let write = move || -> std::io::Result<Copied> {
            if offset == 0 {
                drop(disk.remove(DRAFT));
                disk.create(DRAFT)?;
            }
            let file = disk.open(DRAFT)?;
            file.write_at(offset, &bytes)?;
            if !is_last {
                return Ok(Copied::Part);
            }
            source
                .reading(&*disk, DRAFT)?
                .first_chain(&genesis, shard)
                .map_err(std::io::Error::other)?;
            file.sync()?;
            disk.rename(DRAFT, COPY)?;
            disk.sync_folder().map(|()| Copied::All)
        };
        let disk = self.disk.clone();
        outlet.run(Lane::Checkpoint, move |_| {
            let copied = write().unwrap_or_else(|error| {
                tracing::error!(%from, %error, "cannot copy a colleague's starting accounts");
                drop(disk.remove(DRAFT));
                Copied::Failed
            });
            CheckpointOutcome::Copied(copied).into()
        });
    }

    pub(crate) fn handle_copied(&mut self, outlet: &mut Outlet, copied: &Copied) {
        self.is_writing = false;
        if let Copied::Part = copied {
            self.offset = self.offset.saturating_add(PIECE_BYTES as u64);
            self.ask(outlet);
        }
    }

    /// Removes a copy that is no longer needed, and was never finished.
    pub(crate) fn abandon(&self) {
        drop(self.disk.remove(DRAFT));
    }

    fn ask(&mut self, outlet: &mut Outlet) {
        self.until = outlet.now.moment + self.patience;
        outlet.tell(self.colleague, CatchUp::WantOrigin(self.offset));
    }
}
