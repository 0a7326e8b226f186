//! Fetching a colleague's checkpoint, when the leader's log no longer reaches back far enough.
//!
//! As many bytes may be on their way as in a window of appends. So a link that can carry the log
//! carries a checkpoint at least as fast, and the log grows by less than its leader keeps meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::{LogIndex, MAX_BYTES_IN_FLIGHT, Moment, Patience, Position};
use kedge_ledger::Seat;
use kedge_store::Checkpoints;
use kedge_wire::CatchUp;
use parking_lot::Mutex;

use super::{
    checkpointer::KEPT,
    lineage::LineageNote,
    loader::{Intake, Loader},
    outcome::CheckpointOutcome,
};
use crate::{Lane, effect::Outlet};

/// How long a colleague gets for each chunk at first, and how often one is asked for.
const PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS: usize = 3;
/// Patience doubles when a chunk comes too late, up to this.
const MAX_PATIENCE: Duration = Duration::from_secs(8);
/// How long it gets for the whole checkpoint. If that was too short, the next gets twice as long.
const FIRST_TURN: Duration = Duration::from_secs(30);
/// What a colleague sends is held in memory until it has been checked, so its size must be bounded.
const FIRST_BYTES: usize = 256 << 20;
const MAX_DOUBLINGS: u32 = 6;
/// Chunks are parsed while more are coming, at least so many at a time.
const BATCH_CHUNKS: u64 = 8;
/// What a chunk counts for in a window beside its content, so that tiny ones are bounded too.
const CHUNK_OVERHEAD_BYTES: u64 = 1024;
/// The most chunks that are ever awaited at once.
pub(crate) const MAX_WINDOW: u64 = MAX_BYTES_IN_FLIGHT / CHUNK_OVERHEAD_BYTES;

/// How much one colleague may send. It grows when two have needed more, so no one liar raises it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    doublings: u32,
    exceeded_by: Option<(Seat, usize)>,
}

impl Allowance {
    pub(crate) fn admits(&mut self, from: Seat, bytes: usize) -> bool {
        let fits = bytes <= FIRST_BYTES << self.doublings;
        if !fits
            && let Some((other, others_bytes)) = self.exceeded_by.replace((from, bytes))
            && other != from
        {
            let is_enough = |doublings: &u32| bytes.min(others_bytes) <= FIRST_BYTES << doublings;
            let doublings = (0..MAX_DOUBLINGS).find(is_enough).unwrap_or(MAX_DOUBLINGS);
            *self = Self { doublings, exceeded_by: None };
        }
        fits
    }
}

/// Each limit grows when it proves too small, and is remembered for the next fetch. To learn it
/// again could take longer than the leader keeps its log.
pub(crate) struct Fetch {
    loader: Loader,
    checkpoints: Arc<Checkpoints>,
    layer_accounts: u64,
    stage: Stage,
    /// Whether a job is parsing chunks. There is at most one, however many transfers have failed.
    is_parsing: bool,
    patience: Patience,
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
    /// How many chunks have come without a gap.
    chunks: u64,
    /// How many of those have been given to `intake`, and the content of the others.
    parsed: u64,
    bytes: Vec<u8>,
    /// Only jobs touch it, and the first of them makes it.
    intake: Arc<Mutex<Option<Intake>>>,
    /// The chunks that have come from beyond a gap.
    early: BTreeMap<u64, Received>,
    /// How much all the chunks have held.
    received_bytes: usize,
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
    /// The size of the whole checkpoint, on the sender's word.
    pub(crate) size_bytes: u64,
    pub(crate) index: u64,
    pub(crate) bytes: Bytes,
    pub(crate) last: bool,
}

impl Fetch {
    pub(crate) fn new(loader: Loader, checkpoints: Arc<Checkpoints>, layer_accounts: u64) -> Self {
        Self {
            loader,
            checkpoints,
            layer_accounts,
            stage: Stage::Idle,
            is_parsing: false,
            patience: Patience::between(PATIENCE, MAX_PATIENCE),
            turn: FIRST_TURN,
            allowance: Allowance::default(),
            most_bytes: 0,
        }
    }

    /// One that is idle, and has learnt nothing.
    pub(super) fn another(&self) -> Self {
        Self::new(self.loader.clone(), self.checkpoints.clone(), self.layer_accounts)
    }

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
            parsed: 0,
            intake: Arc::default(),
            received_bytes: 0,
            asked: 0,
            window: 1,
            attempts: 0,
            repeated: None,
            until: outlet.now.moment,
            began: outlet.now.moment,
        };
        transfer.ask(outlet, self.patience.timeout());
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
        note: Option<LineageNote>,
        from: Seat,
        chunk: Received,
    ) {
        let Received { position, index, .. } = chunk;
        if self.was_given_up_on(from, index) {
            self.patience.handle_late_answer();
        }
        let Stage::Receiving(transfer) = &mut self.stage else { return };
        let is_first = index == 0 && position.index >= transfer.at_least;
        if from != transfer.source || !transfer.position.map_or(is_first, |it| it == position) {
            return;
        }
        // Even a chunk that has come before shows that the link is busy, and not broken.
        (transfer.position, transfer.until) =
            (Some(position), outlet.now.moment + self.patience.timeout());
        if !transfer.lacks(index) {
            return;
        }
        transfer.received_bytes += chunk.bytes.len();
        // One that will prove too large is given up at its first chunk.
        let claimed_bytes = usize::try_from(chunk.size_bytes).unwrap_or(usize::MAX);
        if !self.allowance.admits(from, transfer.received_bytes.max(claimed_bytes)) {
            return self.finish(false);
        }
        self.most_bytes = self.most_bytes.max(transfer.received_bytes);
        if !transfer.take(chunk) {
            if !self.is_parsing && transfer.chunks.abs_diff(transfer.parsed) >= BATCH_CHUNKS {
                self.is_parsing = true;
                let parse = transfer.parse(self.loader.clone());
                outlet.run(Lane::Checkpoint, move |_| {
                    parse();
                    CheckpointOutcome::Parsed.into()
                });
            }
            return transfer.fill_window(outlet);
        }
        let (parse, intake) = (transfer.parse(self.loader.clone()), transfer.intake.clone());
        let (loader, checkpoints) = (self.loader.clone(), self.checkpoints.clone());
        let layer_accounts = self.layer_accounts;
        let install = move || {
            parse();
            let intake = intake.lock().take().expect("parsing has made it");
            let prepare = || note.iter().try_for_each(LineageNote::write);
            let installed =
                loader.install((intake, position), (&checkpoints, layer_accounts), prepare)?;
            if installed.is_some() {
                checkpoints.keep_newest(KEPT)?;
            }
            Ok(installed)
        };
        outlet.run(Lane::Checkpoint, move |_| CheckpointOutcome::Installed(install()).into());
        self.stage = Stage::Installing(from, outlet.now.moment.since(transfer.began));
    }

    pub(crate) fn handle_parsed(&mut self) {
        self.is_parsing = false;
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
        self.patience.handle_timeout();
        if transfer.chunks == 0 || transfer.attempts >= ATTEMPTS {
            return self.finish(false);
        }
        transfer.ask(outlet, self.patience.timeout());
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
    /// The work of parsing the chunks that have come since this was last called.
    fn parse(&mut self, loader: Loader) -> impl FnOnce() + use<> {
        self.parsed = self.chunks;
        let (bytes, intake) = (std::mem::take(&mut self.bytes), self.intake.clone());
        move || intake.lock().get_or_insert_with(|| loader.begin()).push(&bytes)
    }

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
        self.early.insert(chunk.index, chunk);
        while let Some(Received { bytes, last, .. }) = self.early.remove(&self.chunks) {
            self.bytes.extend_from_slice(&bytes);
            self.chunks = self.chunks.saturating_add(1);
            if last {
                return true;
            }
        }
        false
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

    #[test]
    fn an_allowance_grows_in_one_step_to_the_smaller_of_two_needs() {
        let (mut allowance, [liar, honest, ..]) = (Allowance::default(), Seat::ALL);
        assert!(!allowance.admits(liar, usize::MAX) && !allowance.admits(honest, 900 << 20));
        assert!(allowance.admits(honest, 1 << 30) && !allowance.admits(liar, (1 << 30) + 1));
    }
}
