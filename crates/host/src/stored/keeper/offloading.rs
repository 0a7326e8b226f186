//! Starting the rounds of slow work, and deciding when a base is due.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::SEATS;
use kedge_shard::Parent;

use super::{Keeper, Sight, StoreOutcome};
use crate::{
    Lane,
    effect::Outlet,
    stored::{
        chore::PAUSE,
        offload::{Offload, Offloaded},
        scrub::Pace,
    },
};

impl Keeper {
    /// Whether a checkpoint must be made now, since the one on the disk is too old for the base that is needed.
    pub(crate) fn wants_checkpoint(&mut self, now: Moment, sight: &Sight) -> bool {
        let is_too_old = self.base_needed().is_some_and(|it| it > sight.checkpoint.height.0);
        let wants = sight.is_leading && is_too_old && now >= self.hurry_at;
        if wants {
            self.hurry_at = now + self.settings.sync();
        }
        wants
    }

    /// The block that a base must reach, if a rebuild could not go on from the newest.
    pub(super) fn base_needed(&self) -> Option<u64> {
        self.shelf.kind.shard.and(self.own_word)?;
        let unreplayable = self.unreplayable.max(self.history.last_signed_loss(self.top));
        let is_spoiled = self.cursors.spoiled_base == Some(self.base);
        (unreplayable > self.base || is_spoiled).then(|| unreplayable.max(self.base))
    }

    pub(super) fn start_offload(&mut self, outlet: &mut Outlet, sight: &Sight) {
        self.offloading.is_busy = true;
        let Parent { position, height, .. } = sight.checkpoint;
        let step = if self.base == 0 { 1 } else { self.settings.base_blocks.max(1) };
        let next = self.base.saturating_add(step).min(self.base_needed().unwrap_or(u64::MAX));
        let is_base_due = sight.is_leading && self.shelf.kind.shard.is_some() && height.0 >= next;
        let wall = Duration::from_micros(outlet.now.wall.0);
        let share = self.seat.index() as f64 / SEATS as f64;
        let round = Offload {
            inspector: self.inspector(),
            words: self.words.clone(),
            are_words_fresh: std::mem::take(&mut self.are_words_fresh),
            horizons: self.horizons.clone(),
            stored: self.shelf.pack_end_through(self.through().min(self.top)),
            pace: Pace::new(wall, self.settings.sync(), self.scrub_pass, share),
            spare_bytes: sight.spare_bytes.unwrap_or(0),
            fillable: if sight.is_short_of_disk { 0 } else { sight.top },
            deletable: self.deletable(outlet.now.moment),
            is_leading: sight.is_leading,
            base: is_base_due.then(|| (self.checkpoints.clone(), position, height.0)),
            cursors: self.cursors,
            unstored: Vec::new(),
        };
        let epoch = self.epoch;
        let run = move || StoreOutcome::Offloaded(epoch, round.run().into());
        outlet.run(Lane::Offload, move |_| run().into());
    }

    pub(super) fn handle_offloaded(
        &mut self,
        outlet: &mut Outlet,
        epoch: u64,
        offloaded: Offloaded,
    ) {
        let Offloaded { cursors, unstored, has_worked, trouble, disk } = offloaded;
        let is_further = outlet.unless_full(disk).is_some() && has_worked;
        self.offloading.finish(outlet, trouble, PAUSE * u32::from(!is_further));
        if epoch == self.epoch {
            (self.cursors, self.base) = (cursors, self.base.max(cursors.base));
            unstored.into_iter().for_each(|end| self.stored.remove(self.slots_of_pack(end)));
        }
    }
}
