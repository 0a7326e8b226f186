//! The archivist's regular round: pruning, scrubbing, and a look at the disk.

use kedge_ledger::Seat;
use kedge_store::{Checkpoints, Disk, Result};

use super::{ArchiveOutcome, Archivist, Space, Upkeep};
use crate::{Lane, checkpoint::KEPT, effect::Outlet};

impl Archivist {
    pub(super) fn start_upkeep(&mut self, outlet: &mut Outlet) {
        self.is_busy = true;
        let (history, disk, spares) =
            (self.history.clone(), self.disk.clone(), self.spares.clone());
        self.scrub.pace(outlet.now, history.heights());
        let (cursor, due) = (self.scrub.cursor, self.scrub.overdue());
        let (given_up, released) = (self.pruned_everywhere(), self.released);
        let (cleared, reserve_bytes) = (self.retention.cleared(&history), self.reserve_bytes);
        let keys = self.key_copier.poll(outlet, &history, self.top);
        let upkeep = move || -> Result<Upkeep> {
            keys.iter().for_each(|(height, rows)| history.import_keys(*height, rows));
            history.prune(given_up.max(history.file_end_through(cleared)))?;
            history.retry_holes();
            let scrub_cursor = due.map_or(Ok(cursor), |due| history.scrub(cursor, due))?;
            // Without a spare the log is only slower.
            drop(spares.prepare());
            let (space, prunable) = (space_on(&*disk, reserve_bytes), history.prunable(released));
            Ok(Upkeep { space, scrub_cursor, prunable })
        };
        outlet.run(Lane::Archive, move |_| ArchiveOutcome::Upkeep(upkeep()).into());
    }

    pub(super) fn handle_upkeep(&mut self, outlet: &mut Outlet, upkeep: Option<&Upkeep>) {
        self.handle_scrubbed(upkeep.map(|it| it.scrub_cursor));
        let (pruned, prunable) = (self.history.pruned().0, upkeep.map_or(0, |it| it.prunable));
        if let Some(question) = self.retention.expire(&self.history, prunable) {
            for seat in outlet.node.seat().into_iter().flat_map(Seat::others) {
                outlet.tell(seat, question.clone());
            }
        }
        if self.retention_blocks > 0 || pruned > 0 {
            self.keepers.note(outlet);
        }
    }

    /// The first records count as pruned here too, once all five seats have pruned them, or a
    /// majority has and they are nowhere.
    fn pruned_everywhere(&self) -> u64 {
        let lost = self.history.lost_through(self.history.pruned().next().0);
        // A member that is behind may need its own records to apply the log.
        let gone = if self.gone < self.top { self.gone } else { 0 };
        self.pruned_by_majority().min(lost.unwrap_or(0)).max(gone)
    }
}

/// A disk that cannot tell is as good as full. Its files are looked at only if that can matter.
fn space_on(disk: &dyn Disk, reserve_bytes: u64) -> Space {
    let free = || disk.free_bytes().unwrap_or(0);
    let before = free();
    if before >= reserve_bytes {
        return Space { free_bytes: before, passing_bytes: 0 };
    }
    match Checkpoints::passing_bytes(disk, KEPT).unwrap_or(0) {
        // One may have gone just now.
        0 => Space { free_bytes: free(), passing_bytes: 0 },
        passing_bytes => Space { free_bytes: before, passing_bytes },
    }
}
