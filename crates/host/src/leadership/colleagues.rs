//! What a member's colleagues have lately reported.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{SEATS, Seat};
use kedge_wire::Report;

use super::speed::{Costs, cost_in};

/// A colleague that has not reported for this long is left out of comparisons.
const REPORT_LIFE: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Colleagues {
    direct: [Option<(Moment, Report)>; SEATS],
    relayed: [Option<(Moment, Report)>; SEATS],
    has_news: bool,
}

impl Colleagues {
    pub(super) fn hear(
        &mut self,
        now: Moment,
        from: Seat,
        report: Report,
        relayed: &[(Seat, Report)],
    ) {
        self.direct[from.index()] = Some((now, report));
        for &(seat, report) in relayed {
            self.relayed[seat.index()] = Some((now, report));
        }
        self.has_news = true;
    }

    /// Whether any report has come since the last call.
    pub(super) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// What `seat` has itself told this member.
    pub(super) fn report(&self, now: Moment, seat: Seat) -> Option<&Report> {
        recent(now, &self.direct[seat.index()])
    }

    /// Each colleague's report, at second hand if need be.
    pub(super) fn all(&self, now: Moment) -> [Option<Report>; SEATS] {
        let relayed = |seat: Seat| recent(now, &self.relayed[seat.index()]);
        Seat::ALL.map(|seat| self.report(now, seat).or(relayed(seat)).copied())
    }

    pub(super) fn costs(&self, now: Moment) -> Costs {
        Seat::ALL.map(|seat| self.report(now, seat).map(cost_in))
    }

    /// The reports of working members to which `addressee` says that it has no link.
    pub(super) fn unheard_by(&self, now: Moment, addressee: Seat) -> Vec<(Seat, Report)> {
        let Some(theirs) = self.report(now, addressee) else { return Vec::new() };
        let unheard = addressee.others().filter(|seat| theirs.links[seat.index()].is_none());
        let reports = unheard.filter_map(|seat| Some((seat, *self.report(now, seat)?)));
        reports.filter(|(_, it)| it.condition.stores_entries).collect()
    }
}

fn recent(now: Moment, heard: &Option<(Moment, Report)>) -> Option<&Report> {
    heard.as_ref().filter(|(at, _)| now.since(*at) <= REPORT_LIFE).map(|(_, report)| report)
}
