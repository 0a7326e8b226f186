//! The archivist's part in fetching missing records: taking colleagues' answers, and storing what passes.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Format, Seat};
use kedge_store::{Result, Spot};

use super::{ArchiveOutcome, Archivist};
use crate::{
    Lane,
    archive::{
        checker::Checker,
        offers::{self, Offers},
        refill::RETRY,
    },
    effect::Outlet,
    history::History,
};

impl Archivist {
    pub(super) fn handle_parts(
        &mut self,
        now: Moment,
        from: Seat,
        spot: Spot,
        parts: Vec<(Bytes, bool)>,
    ) {
        if !parts.is_empty() {
            self.shortage.handle_supply(spot.height);
        }
        if !self.has_fetched()
            && let Some((first, records)) =
                self.refill.handle_parts(now, self.wanted(), (from, spot), parts)
        {
            let mut offers = Vec::new();
            if self.kind.shard.is_none() {
                offers = self.offers.note(from, first, &records);
                self.refill.hurry(now);
            }
            self.fetched = Some(((first, records), offers));
        }
    }

    pub(super) fn handle_pruned(&mut self, now: Moment, from: Seat, through: u64) {
        self.pruned_by[from.index()] = through;
        self.handle_lack(now, from, 1..=through);
    }

    pub(crate) fn handle_arriving(&mut self, now: Moment, from: Seat) {
        self.refill.handle_arriving(now, from);
    }

    /// Those records are not lost, and only the store can show that they need no fetching.
    pub(super) fn handle_evicted(&mut self, now: Moment, from: Seat, through: u64) {
        self.evicted_by[from.index()] = through;
        self.refill.handle_lack(now, from);
        if self.wanted().is_some_and(|it| *it.start() <= through) {
            self.resume_at = through.saturating_add(1);
        }
    }

    pub(super) fn handle_lack(&mut self, now: Moment, from: Seat, slots: RangeInclusive<u64>) {
        self.refill.handle_lack(now, from);
        if let Some(wanted) = self.wanted().filter(|it| slots.contains(it.start()))
            && let Some(missing) = self.shortage.handle_lack(now, wanted, (from, *slots.end()))
        {
            self.resume_at = missing.slots.end().saturating_add(1);
            if missing.are_lost {
                self.history.note_lost(missing.slots);
            }
        }
    }

    pub(super) fn handle_mended(&mut self, outlet: &mut Outlet, progressed: bool) {
        self.is_busy = false;
        let (now, was_storing) = (outlet.now.moment, std::mem::take(&mut self.is_storing));
        if !progressed {
            self.paused_until = now + RETRY;
        } else if was_storing {
            self.offers = Offers::default();
            if let Some((to, request)) = self.refill.handle_stored(now, self.wanted()) {
                outlet.tell(to, request);
            }
        }
    }

    /// Stores what a colleague sent, as far as it is genuine.
    pub(super) fn start_mending(&mut self, outlet: &mut Outlet) {
        (self.is_busy, self.is_storing) = (true, self.fetched.is_some());
        let ((first, records), offers) = self.fetched.take().unwrap_or_default();
        let (kind, history, top) = (self.kind.clone(), self.history.clone(), self.top);
        let mend = move || -> Result<u64> {
            let mut checker = Checker::new(&kind, &history);
            let mut mended = store(&history, &mut checker, first..=top, records, false)?;
            if mended == 0 && checker.is_blind() && !checker.has_discarded {
                let offers =
                    Vec::from_iter(offers.iter().map(|it| checker.signed_rounds(first, it)));
                let chosen = offers::choose(&history, &offers);
                let records = chosen.iter().map(|it| vec![it.encode().into()]).collect();
                mended = store(&history, &mut checker, first..=top, records, true)?;
            }
            history.sync()?;
            if checker.has_discarded {
                // A colleague whose records count as progress would be asked again.
                return Ok(0);
            }
            Ok(mended)
        };
        outlet.run(Lane::Archive, move |_| ArchiveOutcome::Mended(mend()).into());
    }

    pub(super) fn wanted(&self) -> Option<RangeInclusive<u64>> {
        self.history.gap_from(self.resume_at, self.top)
    }
}

/// Stores `records` as far as they pass, and tells how many did.
fn store(
    history: &History,
    checker: &mut Checker,
    slots: RangeInclusive<u64>,
    records: Vec<Vec<Bytes>>,
    may_be_blind: bool,
) -> Result<u64> {
    let mut stored: u64 = 0;
    for (slot, parts) in slots.zip(records) {
        let Some(record) = checker.check(slot, parts) else {
            tracing::error!(slot, "a colleague sent a record that is not the anchored one");
            break;
        };
        if checker.is_blind() && !may_be_blind {
            break;
        }
        history.put(&record)?;
        stored = stored.saturating_add(1);
    }
    Ok(stored)
}
