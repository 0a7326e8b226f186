//! The pace of the keeper's jobs, and what they have met.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_service::Counter;
use kedge_store::objects::ObjectError;

use crate::effect::Outlet;

/// The pause after a call has failed, or a round has found nothing to do.
pub(super) const PAUSE: Duration = Duration::from_millis(500);

/// One kind of job, of which one runs at a time.
#[derive(Default)]
pub(super) struct Chore {
    pub(super) is_busy: bool,
    at: Moment,
    /// What its last job met, and since when all have failed.
    pub(super) trouble: Option<(Moment, ObjectError)>,
}

impl Chore {
    pub(super) fn is_due(&self, now: Moment) -> bool {
        !self.is_busy && now >= self.at
    }

    pub(super) fn hurry(&mut self) {
        self.at = Moment::default();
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
        self.trouble = error.map(|error| (since, error));
    }
}
