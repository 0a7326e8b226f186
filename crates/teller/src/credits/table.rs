//! One member's word on the receipts that its shard has credited.

use std::time::Duration;

use kedge_ledger::{ShardId, Ticket};
use kedge_service::{Arrival, CreditReport, CreditedRange};
use rustc_hash::FxHashMap;

use crate::{CallId, Time};

/// A table is asked for afresh when it is this old, and is dropped at twice that. So what a liar has
/// said does not outlast it.
const RENEWAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Table {
    /// When it was last told whole. It is `None` while nothing is known.
    began: Option<Time>,
    rebuilds: u32,
    version: u64,
    /// It shows every credit that was made before this call began.
    newest_call: Option<CallId>,
    ranges: FxHashMap<ShardId, CreditedRange>,
}

impl Table {
    pub(super) fn is_usable(&self, now: Time) -> bool {
        self.began.is_some_and(|began| now < began + 2 * RENEWAL)
    }

    pub(super) fn is_as_new_as(&self, call: CallId) -> bool {
        Some(call) <= self.newest_call
    }

    /// See [`CreditedRange::arrival`].
    pub(super) fn arrival(&self, ticket: Ticket) -> Option<Arrival> {
        self.ranges
            .get(&ticket.source)
            .map_or(Some(Arrival::Pending), |it| it.arrival(ticket.sequence))
    }

    /// The version to ask for changes since.
    pub(super) fn cursor(&self, now: Time) -> u64 {
        if self.began.is_some_and(|began| now < began + RENEWAL) { self.version } else { 0 }
    }

    /// A rebuilt shard may have lost credits, which it has yet to make again.
    pub(super) fn forget_unless_of(&mut self, rebuilds: u32) {
        if self.rebuilds != rebuilds {
            *self = Self { rebuilds, ..Self::default() };
        }
    }

    /// Takes the changes `since` a version. A linearizable report has the newest call when it was asked for.
    /// Reports may come in any order.
    pub(super) fn update(
        &mut self,
        now: Time,
        since: u64,
        report: CreditReport,
        newest_call: Option<CallId>,
    ) {
        self.forget_unless_of(report.rebuilds);
        if since == 0 {
            *self = Self { began: Some(now), rebuilds: report.rebuilds, ..Self::default() };
        } else if self.began.is_none() || since > self.version {
            return;
        }
        if report.version >= self.version {
            self.version = report.version;
            self.ranges.extend(report.ranges.into_iter().map(|range| (range.source, range)));
        }
        self.newest_call = self.newest_call.max(newest_call);
    }
}
