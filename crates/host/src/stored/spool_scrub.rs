//! Reading a main member's deposits back, so that damage is found while colleagues still have them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_service::Counter;
use kedge_store::{Spool, SpoolPlace};

use super::{chore::PAUSE, depot::DepotOutcome};
use crate::{Lane, effect::Outlet};

/// One job reads so much at most.
const STEP_BYTES: u64 = 4 << 20;

pub(super) struct SpoolScrub {
    spool: Arc<Spool>,
    /// How long one pass over the spool takes.
    pass: Duration,
    next: SpoolPlace,
    /// How many bytes the pace lets it read. That is negative after an object that was larger.
    credit_bytes: f64,
    credited_at: Option<Moment>,
    read_at: Moment,
    is_busy: bool,
    /// Where each stretch of damage begins and ends, for as long as its file is kept.
    damage: BTreeSet<(SpoolPlace, SpoolPlace)>,
}

/// What one job has read.
pub(crate) struct Scrubbed {
    covered_bytes: u64,
    damage: Option<(SpoolPlace, SpoolPlace)>,
    next: SpoolPlace,
    oldest_file: u64,
}

impl SpoolScrub {
    pub(super) fn new(spool: Arc<Spool>, pass: Duration) -> Self {
        let (next, credit_bytes, credited_at, read_at, is_busy, damage) = Default::default();
        Self { spool, pass, next, credit_bytes, credited_at, read_at, is_busy, damage }
    }

    /// Whether the spool still has a file in which damage was found.
    pub(super) fn has_found_damage(&self) -> bool {
        !self.damage.is_empty()
    }

    pub(super) fn advance(&mut self, outlet: &mut Outlet) {
        let (now, size_bytes) = (outlet.now.moment, self.spool.size_bytes() as f64);
        let elapsed = now.since(self.credited_at.replace(now).unwrap_or(now));
        if size_bytes == 0.0 {
            self.credit_bytes = 0.0;
            return self.damage.clear();
        }
        let earned_bytes = size_bytes * elapsed.div_duration_f64(self.pass);
        self.credit_bytes = size_bytes.min(self.credit_bytes + earned_bytes);
        if self.is_busy || self.credit_bytes < 1.0 || now < self.read_at {
            return;
        }
        self.is_busy = true;
        let (spool, place) = (self.spool.clone(), self.next);
        let most_bytes = STEP_BYTES.min(self.credit_bytes as u64);
        outlet.run(Lane::Serve, move |_| {
            DepotOutcome::Scrubbed(read(&spool, place, most_bytes).ok()).into()
        });
    }

    /// Tells whether the job has found damage that was not known.
    pub(super) fn handle_scrubbed(&mut self, outlet: &mut Outlet, read: Option<Scrubbed>) -> bool {
        self.is_busy = false;
        let Some(Scrubbed { covered_bytes, damage, next, oldest_file }) = read else {
            self.read_at = outlet.now.moment + PAUSE;
            return false;
        };
        self.credit_bytes -= covered_bytes as f64;
        self.next = next;
        if self.credit_bytes < 1.0 || covered_bytes == 0 {
            self.read_at = outlet.now.moment + PAUSE.min(self.pass / 4);
        }
        let is_new = damage.is_some_and(|it| self.damage.insert(it));
        self.damage.retain(|&((file, _), _)| file >= oldest_file);
        if is_new {
            tracing::warn!(?damage, "deposits are damaged, and will be copied from colleagues");
            outlet.counters.count(Counter::DepositsDamaged);
        }
        is_new
    }
}

fn read(spool: &Spool, place: SpoolPlace, most_bytes: u64) -> kedge_store::Result<Scrubbed> {
    let found = spool.read_from(place, usize::MAX, most_bytes)?;
    Ok(Scrubbed {
        covered_bytes: found.as_ref().map_or(0, |it| it.covered_bytes),
        damage: found.as_ref().and_then(|it| Some((it.damage?, it.next))),
        next: found.filter(|it| !it.is_last).map(|it| it.next).unwrap_or_default(),
        oldest_file: spool.oldest().0,
    })
}
