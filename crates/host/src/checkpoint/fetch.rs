//! Fetching a colleague's checkpoint, when the leader's log no longer reaches back far enough.
//!
//! As many bytes may be on their way as in a window of appends. So a link that can carry the log
//! carries a checkpoint at least as fast, and the log grows by less than its leader keeps meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::{LogIndex, MAX_BYTES_IN_FLIGHT, Moment, Position};
use kedge_ledger::Seat;
use kedge_store::{Checkpoints, Result};
use kedge_wire::CatchUp;

use super::{checkpointer::KEPT, lineage::LineageNote, outcome::CheckpointOutcome};
use crate::{
    Lane,
    effect::Outlet,
    kind::{Kind, Loaded},
};

/// How long a colleague gets for each chunk at first, and how often one is asked for.
const PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS: usize = 3;
/// Patience doubles with each chunk that comes too late, up to this. Silence does not raise it,
/// since that is also how a colleague says that it has no checkpoint yet.
const MAX_PATIENCE: Duration = Duration::from_secs(8);
/// How long it gets for the whole checkpoint. If that was too short, the next gets twice as long.
const FIRST_TURN: Duration = Duration::from_secs(30);
/// What a colleague sends is held in memory until it has been checked, so its size must be bounded.
const FIRST_BYTES: usize = 256 << 20;
const MAX_DOUBLINGS: u32 = 6;
/// What a chunk counts for in a window beside its content, so that tiny ones are bounded too.
const CHUNK_OVERHEAD_BYTES: u64 = 1024;
/// The most chunks that are ever awaited at once.
pub(crate) const MAX_WINDOW: u64 = MAX_BYTES_IN_FLIGHT / CHUNK_OVERHEAD_BYTES;

/// How much one colleague may send. It doubles when two have needed more, so no one liar raises it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    doublings: u32,
    exceeded_by: Option<Seat>,
}

impl Allowance {
    pub(crate) fn admits(&mut self, from: Seat, bytes: usize) -> bool {
        let fits = bytes <= FIRST_BYTES << self.doublings;
        if !fits && self.exceeded_by.replace(from).is_some_and(|other| other != from) {
            let doublings = MAX_DOUBLINGS.min(self.doublings.saturating_add(1));
            *self = Self { doublings, exceeded_by: None };
        }
        fits
    }
}

/// Each limit grows when it proves too small, and is remembered for the next fetch. To learn it
/// again could take longer than the leader keeps its log.
pub(crate) struct Fetch {
    stage: Stage,
    patience: Duration,
    turn: Duration,
    allowance: Allowance,
    /// The most of a checkpoint that has been held.
    pub(super) most_bytes: usize,
}

enum Stage {
    Idle,
    /// The last attempt, at this seat, came to nothing.
    Failed(Seat),
    Receiving(Transfer),
    /// With how long the checkpoint took to come.
    Installing(Seat, Duration),
}

struct Transfer {
    source: Seat,
    at_least: LogIndex,
    /// Known from the first chunk.
    position: Option<Position>,
    /// How many chunks have come without a gap, and their content.
    chunks: u64,
    bytes: Vec<u8>,
    /// The chunks that have come from beyond a gap, and how much they hold.
    early: BTreeMap<u64, Received>,
    early_bytes: usize,
    /// The first chunk that has not been asked for.
    asked: u64,
    /// How many chunks may be awaited. It grows with each that comes, and is 1 after a timeout.
    window: u64,
    attempts: usize,
    /// The last chunk that came only after it had been asked for again.
    repeated: Option<u64>,
    until: Moment,
    began: Moment,
}

/// One chunk of a checkpoint, as it came.
pub(crate) struct Received {
    pub(crate) position: Position,
    pub(crate) index: u64,
    pub(crate) bytes: Bytes,
    pub(crate) last: bool,
}

impl Default for Fetch {
    fn default() -> Self {
        let (stage, allowance) = (Stage::Idle, Allowance::default());
        Self { stage, patience: PATIENCE, turn: FIRST_TURN, allowance, most_bytes: 0 }
    }
}

impl Fetch {
    /// The committee repeats its need for as long as it has it, so nothing here need persist.
    pub(crate) fn need(&mut self, outlet: &mut Outlet, leader: Seat, at_least: LogIndex) {
        let source = match self.stage {
            Stage::Idle => leader,
            Stage::Failed(last) => {
                last.others().find(|&seat| Some(seat) != outlet.node.seat()).unwrap_or(leader)
            }
            Stage::Receiving(_) | Stage::Installing(..) => return,
        };
        tracing::info!(%source, %at_least, "fetching a checkpoint");
        let mut transfer = Transfer {
            source,
            at_least,
            position: None,
            chunks: 0,
            bytes: Vec::new(),
            early: BTreeMap::new(),
            early_bytes: 0,
            asked: 0,
            window: 1,
            attempts: 0,
            repeated: None,
            until: outlet.now.moment,
            began: outlet.now.moment,
        };
        transfer.ask(outlet, self.patience);
        self.stage = Stage::Receiving(transfer);
    }

    pub(crate) fn source(&self) -> Option<Seat> {
        match self.stage {
            Stage::Idle | Stage::Failed(_) => None,
            Stage::Receiving(Transfer { source, .. }) | Stage::Installing(source, _) => {
                Some(source)
            }
        }
    }

    pub(crate) fn is_installing(&self) -> bool {
        matches!(self.stage, Stage::Installing(..))
    }

    pub(crate) fn handle_chunk(
        &mut self,
        outlet: &mut Outlet,
        (kind, checkpoints, note): (&Kind, &Arc<Checkpoints>, Option<LineageNote>),
        from: Seat,
        chunk: Received,
    ) {
        let Received { position, index, .. } = chunk;
        if self.was_given_up_on(from, index) {
            self.patience = MAX_PATIENCE.min(2 * self.patience);
        }
        let Stage::Receiving(transfer) = &mut self.stage else { return };
        let is_first = index == 0 && position.index >= transfer.at_least;
        if from != transfer.source || !transfer.position.map_or(is_first, |it| it == position) {
            return;
        }
        // Even a chunk that has come before shows that the link is busy, and not broken.
        (transfer.position, transfer.until) = (Some(position), outlet.now.moment + self.patience);
        if !transfer.lacks(index) {
            return;
        }
        let held_bytes = transfer.bytes.len() + transfer.early_bytes + chunk.bytes.len();
        if !self.allowance.admits(from, held_bytes) {
            return self.finish(false);
        }
        self.most_bytes = self.most_bytes.max(held_bytes);
        if !transfer.take(chunk) {
            return transfer.fill_window(outlet);
        }
        let (bytes, kind, checkpoints) =
            (std::mem::take(&mut transfer.bytes), kind.clone(), checkpoints.clone());
        let install = move || install(&kind, &checkpoints, note, position, &bytes);
        outlet.run(Lane::Checkpoint, move |_| CheckpointOutcome::Installed(install()).into());
        self.stage = Stage::Installing(from, outlet.now.moment.since(transfer.began));
    }

    pub(crate) fn finish(&mut self, succeeded: bool) {
        // A turn that a liar has used up says nothing of how long an honest colleague needs.
        if let Stage::Installing(_, took) = self.stage
            && succeeded
        {
            self.turn = FIRST_TURN.max(2 * took);
        }
        self.stage = self.source().filter(|_| !succeeded).map_or(Stage::Idle, Stage::Failed);
    }

    pub(crate) fn advance(&mut self, outlet: &mut Outlet) {
        let (Stage::Receiving(transfer), now) = (&mut self.stage, outlet.now.moment) else {
            return;
        };
        if now.since(transfer.began) > self.turn {
            self.turn = self.turn.saturating_mul(2);
            return self.finish(false);
        }
        if now < transfer.until {
            return;
        }
        if transfer.chunks == 0 || transfer.attempts >= ATTEMPTS {
            return self.finish(false);
        }
        transfer.ask(outlet, self.patience);
    }

    /// Whether this chunk shows that patience ran out on an answer which was on its way. Each
    /// request that is repeated in vain puts another chunk on a link that is already slow.
    fn was_given_up_on(&mut self, from: Seat, index: u64) -> bool {
        match &mut self.stage {
            Stage::Idle | Stage::Installing(..) => false,
            Stage::Receiving(it) if it.source == from => {
                it.repeated.take_if(|repeated| *repeated == index).is_some()
            }
            Stage::Receiving(_) | Stage::Failed(_) => true,
        }
    }
}

impl Transfer {
    /// Asks for the first chunk that is missing, and takes all other requests to be lost.
    fn ask(&mut self, outlet: &mut Outlet, patience: Duration) {
        (self.attempts, self.until) = (self.attempts + 1, outlet.now.moment + patience);
        (self.asked, self.window) = (self.chunks, 1);
        self.fill_window(outlet);
    }

    fn fill_window(&mut self, outlet: &mut Outlet) {
        let end = self.chunks.saturating_add(self.window);
        for index in (self.asked.max(self.chunks)..end).filter(|&it| self.lacks(it)) {
            let request = match self.position {
                None => CatchUp::WantCheckpoint(self.at_least),
                Some(position) => CatchUp::WantChunk { position, index },
            };
            outlet.tell(self.source, request);
        }
        self.asked = self.asked.max(end);
    }

    /// Whether this chunk has yet to come, and is near enough to have been asked for.
    fn lacks(&self, index: u64) -> bool {
        index.checked_sub(self.chunks).is_some_and(|ahead| ahead < MAX_WINDOW)
            && !self.early.contains_key(&index)
    }

    /// Keeps a chunk that was lacking, and tells whether the checkpoint is now whole.
    fn take(&mut self, chunk: Received) -> bool {
        let cost_bytes = CHUNK_OVERHEAD_BYTES.saturating_add(chunk.bytes.len() as u64);
        let widest = MAX_BYTES_IN_FLIGHT.checked_div(cost_bytes).unwrap_or(0).max(1);
        self.window = self.window.saturating_add(1).min(widest);
        if chunk.index == self.chunks && std::mem::replace(&mut self.attempts, 1) > 1 {
            self.repeated = Some(chunk.index);
        }
        self.early_bytes += chunk.bytes.len();
        self.early.insert(chunk.index, chunk);
        while let Some(Received { bytes, last, .. }) = self.early.remove(&self.chunks) {
            self.bytes.extend_from_slice(&bytes);
            self.early_bytes -= bytes.len();
            self.chunks = self.chunks.saturating_add(1);
            if last {
                return true;
            }
        }
        false
    }
}

/// Nothing reaches the disk until it has been checked against the anchored root.
fn install(
    kind: &Kind,
    checkpoints: &Checkpoints,
    note: Option<LineageNote>,
    position: Position,
    bytes: &[u8],
) -> Result<Option<Loaded>> {
    match kind.load(position, &mut &*bytes) {
        Ok(loaded) => {
            note.iter().try_for_each(LineageNote::write)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allowance_grows_to_any_size_that_two_colleagues_need_and_never_for_one() {
        let (mut allowance, [one, other, ..]) = (Allowance::default(), Seat::ALL);
        for limit in (0..MAX_DOUBLINGS).map(|doublings| FIRST_BYTES << doublings) {
            assert!(allowance.admits(one, limit));
            assert!((0..10).all(|_| !allowance.admits(one, limit + 1)));
            assert!(!allowance.admits(other, limit + 1));
        }
        assert!(allowance.admits(other, 16 << 30));
    }
}
