//! How long each seat has been out, which decides when a spare may take it.
//!
//! A seat is out while the log excuses it. A machine that speaks is called within a commit, so that is
//! a silence on which a majority agrees. Every member keeps the time, so a new leader need not start over.

use std::time::Duration;

use kedge_committee::{Moment, Seating};
use kedge_ledger::{Edition, NodeId, Roster, SEATS, Seat};

use crate::HealSettings;

pub(super) struct Absences {
    after: Duration,
    out_since: [Option<Moment>; SEATS],
    /// The edition whose new machines have been given their time.
    edition: Edition,
}

impl Absences {
    pub(super) fn new(settings: HealSettings) -> Self {
        let (out_since, edition) = Default::default();
        Self { after: Duration::from_millis(settings.after_ms), out_since, edition }
    }

    /// A seat that gets a new machine stays vacant until that has started, so its time begins again.
    pub(super) fn advance(&mut self, now: Moment, own: NodeId, seating: Seating, roster: &Roster) {
        let news = roster.since(std::mem::replace(&mut self.edition, roster.edition()));
        for seat in news.iter().filter_map(|it| own.seat_of(it.clause.new_key()?.0)) {
            self.hear(seat);
        }
        for (seat, since) in Seat::ALL.into_iter().zip(&mut self.out_since) {
            *since = seating.excuses(seat).then(|| since.unwrap_or(now));
        }
    }

    /// The seat's machine is alive, though it takes no part in Raft yet.
    pub(super) fn hear(&mut self, seat: Seat) {
        self.out_since[seat.index()] = None;
    }

    pub(super) fn is_overdue(&self, now: Moment, seat: Seat) -> bool {
        self.out_since[seat.index()].is_some_and(|since| now.since(since) >= self.after)
    }
}
