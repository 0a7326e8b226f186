//! Fetching a colleague's checkpoint, when the leader's log no longer reaches back far enough.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::{LogIndex, Moment, Position};
use kedge_ledger::Seat;
use kedge_store::{Checkpoints, Result};
use kedge_wire::CatchUp;

use super::{DiskOutcome, Kind, Loaded, checkpointer::KEPT, tell};
use crate::{Lane, effect::Outlet};

/// How long a colleague gets for each chunk, and how often one is asked for.
const PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS: usize = 3;
/// What a colleague sends is held in memory until it has been checked, so its size must be bounded.
pub(super) const MAX_BYTES: usize = 16 << 30;

#[derive(Default)]
pub(super) enum Fetch {
    #[default]
    Idle,
    /// The last attempt, at this seat, came to nothing.
    Failed(Seat),
    Receiving(Transfer),
    Installing(Seat),
}

pub(super) struct Transfer {
    source: Seat,
    at_least: LogIndex,
    /// Known from the first chunk.
    position: Option<Position>,
    chunks: u64,
    bytes: Vec<u8>,
    attempts: usize,
    until: Moment,
}

/// One chunk of a checkpoint, as it came.
pub(super) struct Received {
    pub(super) position: Position,
    pub(super) index: u64,
    pub(super) bytes: Bytes,
    pub(super) last: bool,
}

impl Fetch {
    /// The committee repeats its need for as long as it has it, so nothing here need persist.
    pub(super) fn need(&mut self, outlet: &mut Outlet, leader: Seat, at_least: LogIndex) {
        let source = match *self {
            Self::Idle => leader,
            Self::Failed(last) => {
                last.others().find(|&seat| Some(seat) != outlet.node.seat()).unwrap_or(leader)
            }
            Self::Receiving(_) | Self::Installing(_) => return,
        };
        tracing::info!(%source, %at_least, "fetching a checkpoint");
        let (bytes, until) = (Vec::new(), outlet.now.moment);
        let mut transfer =
            Transfer { source, at_least, position: None, chunks: 0, bytes, attempts: 0, until };
        transfer.ask(outlet);
        *self = Self::Receiving(transfer);
    }

    pub(super) fn source(&self) -> Option<Seat> {
        match self {
            Self::Idle | Self::Failed(_) => None,
            Self::Receiving(Transfer { source, .. }) | Self::Installing(source) => Some(*source),
        }
    }

    pub(super) fn handle_chunk(
        &mut self,
        outlet: &mut Outlet,
        (kind, checkpoints): (&Kind, &Arc<Checkpoints>),
        from: Seat,
        Received { position, index, bytes, last }: Received,
    ) {
        let Self::Receiving(transfer) = self else { return };
        if (from, index) != (transfer.source, transfer.chunks)
            || position.index < transfer.at_least
            || *transfer.position.get_or_insert(position) != position
            || transfer.bytes.len() + bytes.len() > MAX_BYTES
        {
            return;
        }
        transfer.bytes.extend_from_slice(&bytes);
        (transfer.chunks, transfer.attempts) = (index.saturating_add(1), 0);
        if !last {
            return transfer.ask(outlet);
        }
        let (bytes, kind, checkpoints) =
            (std::mem::take(&mut transfer.bytes), kind.clone(), checkpoints.clone());
        let install = move || install(&kind, &checkpoints, position, &bytes);
        outlet.run(Lane::Checkpoint, move |_| DiskOutcome::Installed(install()).into());
        *self = Self::Installing(from);
    }

    pub(super) fn finish(&mut self, succeeded: bool) {
        *self = self.source().filter(|_| !succeeded).map_or(Self::Idle, Self::Failed);
    }

    pub(super) fn advance(&mut self, outlet: &mut Outlet) {
        match self {
            Self::Receiving(transfer) if outlet.now.moment < transfer.until => {}
            Self::Receiving(it) if it.chunks > 0 && it.attempts < ATTEMPTS => it.ask(outlet),
            Self::Receiving(_) => self.finish(false),
            _ => {}
        }
    }
}

impl Transfer {
    fn ask(&mut self, outlet: &mut Outlet) {
        (self.attempts, self.until) = (self.attempts + 1, outlet.now.moment + PATIENCE);
        let request = match self.position {
            None => CatchUp::WantCheckpoint(self.at_least),
            Some(position) => CatchUp::WantChunk { position, index: self.chunks },
        };
        tell(outlet, self.source, request);
    }
}

/// Nothing reaches the disk until it has been checked against the anchored root.
fn install(
    kind: &Kind,
    checkpoints: &Checkpoints,
    position: Position,
    bytes: &[u8],
) -> Result<Option<Loaded>> {
    match kind.load(position, &mut &*bytes) {
        Ok(loaded) => {
            checkpoints.write(position, |writer| writer.write_all(bytes))?;
            checkpoints.keep_newest(KEPT)?;
            Ok(Some(loaded))
        }
        Err(error) => {
            tracing::error!(%position, %error, "a colleague sent a bad checkpoint");
            Ok(None)
        }
    }
}
