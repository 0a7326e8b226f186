//! The pace of the keeper's jobs, and what they have met.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_service::Counter;
use kedge_store::objects::ObjectError;

use crate::effect::Outlet;

/// The pause after a call has failed, or a round has found nothing to do.
pub(super) const PAUSE: Duration = Duration::from_millis(500);

/// How often a job's size can be halved.
const MAX_HALVINGS: u32 = 6;

/// One kind of job, of which one runs at a time.
#[derive(Default)]
pub(super) struct Chore {
    pub(super) is_busy: bool,
    at: Moment,
    /// What its last job met, and since when all have failed.
    pub(super) trouble: Option<(Moment, ObjectError)>,
    /// It rises with each failure, and falls with each success.
    halvings: u32,
}

impl Chore {
    pub(super) fn is_due(&self, now: Moment) -> bool {
        !self.is_busy && now >= self.at
    }

    /// How much the next job takes, of the `most` that any does. A job that has failed may have been
    /// too large for the link to the store, so the next is smaller.
    pub(super) fn share_of(&self, most: usize) -> usize {
        (most >> self.halvings).max(1)
    }

    pub(super) fn hurry(&mut self) {
        self.at = Moment::default();
    }

    /// Ends a job that has asked nothing of the store.
    pub(super) fn rest(&mut self, outlet: &Outlet, pause: Duration) {
        (self.is_busy, self.at) = (false, outlet.now.moment + pause);
    }

    pub(super) fn finish(
        &mut self,
        outlet: &mut Outlet,
        error: Option<ObjectError>,
        pause: Duration,
    ) {
        let now = outlet.now.moment;
        if let Some(error) = error.as_ref().filter(|_| self.trouble.is_none()) {
            tracing::warn!(%error, "the object store has failed");
        }
        outlet.counters.add(Counter::StoreFailures, error.is_some().into());
        let since = self.trouble.take().map_or(now, |(since, _)| since);
        (self.is_busy, self.at) = (false, now + if error.is_some() { PAUSE } else { pause });
        self.halvings = match error {
            Some(_) => MAX_HALVINGS.min(self.halvings.saturating_add(1)),
            None => self.halvings.saturating_sub(1),
        };
        self.trouble = error.map(|error| (since, error));
    }
}
