//! Whether a key is used. This is the half of exactly-once that the teller answers for.
//!
//! A request is signed only once three members have given the same answer, at the payer's present home
//! and at every earlier one within the window. It is signed with the lowest of the heights that
//! the present home searched, and the members screen it against everything after that.
//! A request with a second key has that looked up next, in the same way.

use kedge_ledger::{Epoch, Height, Seat, Seen};
use kedge_service::{KeyReport, KeyStatus};
use rand::RngExt;

use crate::{
    Event, Failure, Teller, Time,
    calls::ItemId,
    inquiry::{Entry, Topic, repeated},
    kind::renews,
    task::Work,
};

/// The part of an [`Entry`] that is about its request's second key.
pub(crate) const SECOND_KEY: u8 = 1;
/// A member that is this many blocks behind another is no longer asked first.
pub(crate) const MAX_LAG_BLOCKS: u64 = 2;
/// Members differ for a moment whenever one is ahead. After so many tries, one of the two is changed.
const USUAL_DISAGREEMENTS: u8 = 3;

/// Members' word that a key is unused at its bucket's home.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clearance {
    pub(crate) seen: Seen,
    pub(crate) epoch: Epoch,
    /// The member whose height that is.
    pub(crate) seat: Seat,
    pub(crate) at: Time,
}

impl Teller {
    /// Refuses a write, unless a linearizable read finds its key used. The members that called the key
    /// unused may have been behind, and what an earlier attempt did may be the very reason to refuse.
    pub(crate) fn refuse_unless_used(&mut self, id: ItemId, failure: Failure) {
        let Some(item) = self.calls.get(id).filter(|item| item.refusal.is_none()) else { return };
        item.refusal = Some(Box::new(failure));
        self.enqueue(Topic::KeyRead, id.into());
    }

    /// Takes members' reports on the keys of `entries`, from the one that has searched least on.
    pub(crate) fn handle_reports(
        &mut self,
        topic: Topic,
        entries: Vec<Entry>,
        reports: Vec<(Seat, &KeyReport)>,
    ) {
        let ((seat, lowest), (_, highest)) = (reports[0], reports[reports.len() - 1]);
        let seen = lowest.seen;
        let are_comparable = seen.rebuilds == highest.seen.rebuilds;
        let is_behind = |own: Seen| {
            own.rebuilds < highest.seen.rebuilds
                || highest.seen.height.since(own.height) > MAX_LAG_BLOCKS
        };
        for &(laggard, _) in reports.iter().filter(|(_, it)| is_behind(it.seen)) {
            self.shard(seen.shard).ranking.demote(laggard);
        }
        if are_comparable && reports.len() > 1 {
            *self.inquiries.rebuilds.of(seen.shard) = seen.rebuilds;
        }
        // A block is final if two say so.
        let mut heights = Vec::from_iter(reports.iter().map(|(_, it)| it.finality.height));
        heights.sort_unstable();
        let final_height = heights[heights.len().saturating_sub(2)];
        let (mut is_stuck, mut statuses) = (false, Vec::new());
        for (index, entry) in entries.into_iter().enumerate() {
            let Some(item) = self.calls.get(entry.item) else { continue };
            statuses.clear();
            statuses.extend(reports.iter().map(|(_, report)| report.keys[index]));
            if let Some(status) = common_status(&statuses).filter(|_| are_comparable) {
                self.handle_status(topic, entry, status, (seen, seat), final_height);
            } else {
                is_stuck |= item.retries >= USUAL_DISAGREEMENTS;
                self.counters.count(Event::Disagreements);
                self.retry(topic, entry);
            }
        }
        if is_stuck {
            let (suspect, _) = reports[self.random.random_range(..reports.len())];
            self.shard(seen.shard).ranking.demote(suspect);
        }
    }

    fn handle_status(
        &mut self,
        topic: Topic,
        entry: Entry,
        status: KeyStatus,
        (seen, seat): (Seen, Seat),
        final_height: Height,
    ) {
        let (id, is_second) = (entry.item, entry.leg == SECOND_KEY);
        let Some(item) = self.calls.get(id) else { return };
        // A renewal passes over the one use that it replaces. Its own key has shown the epoch.
        let status = match (status, item.work.request(), item.clearance) {
            (KeyStatus::Used(row), Some(request), clearance)
                if is_second && renews(request, (seen.shard, row.place.height)) =>
            {
                let Some(Clearance { epoch, .. }) = clearance else {
                    return self.retry(Topic::Lookup, id.into());
                };
                KeyStatus::Unused { epoch, earlier: None }
            }
            _ => status,
        };
        match status {
            KeyStatus::Used(_) if is_second => self.calls.fail(id, Failure::Overtaken),
            KeyStatus::Used(row) => {
                let is_final = row.place.height <= final_height;
                self.handle_used_key(id, seen, row, is_final);
            }
            KeyStatus::Unused { epoch, earlier } => {
                if topic == Topic::Lookup {
                    let found = Clearance { seen, epoch, seat, at: self.now };
                    item.clearance =
                        if is_second { found.and(item.clearance) } else { Some(found) };
                    if item.clearance.is_none() {
                        return self.retry(Topic::Lookup, id.into());
                    }
                }
                // A stay that has ended uses no more keys, so its home is asked only once.
                let retraced = &mut item.retraced[usize::from(is_second)];
                item.earlier = earlier.filter(|home| home.epoch >= *retraced);
                if item.earlier.is_some() {
                    self.counters.count(Event::Retraced);
                    let is_deep = matches!(item.work, Work::ReadOldKey { .. });
                    self.enqueue(if is_deep { Topic::OldRetrace } else { Topic::Retrace }, entry);
                    return;
                }
                if let Some(&failure) = item.refusal.as_deref() {
                    return self.calls.fail(id, failure);
                }
                *retraced = item.clearance.map(|it| it.epoch).unwrap_or_default();
                match item.work.request() {
                    Some(request) if request.second_key.is_some() && !is_second => {
                        self.enqueue(Topic::Lookup, Entry { item: id, leg: SECOND_KEY });
                    }
                    Some(_) => self.check_payees(id),
                    None => self.calls.fail(id, Failure::NotFound),
                }
            }
            KeyStatus::Elsewhere(home) => {
                let scope = item.work.key().expect("its key was looked up").scope;
                self.set_home(scope.bucket(), home.shard);
                self.retry(topic, entry);
            }
            KeyStatus::NotYet => self.retry(topic, entry),
        }
    }
}

/// Two members show that a key is used. Anything else takes the word of all that have answered.
fn common_status(statuses: &[KeyStatus]) -> Option<KeyStatus> {
    if statuses.iter().all(|it| *it == statuses[0]) {
        return Some(statuses[0]).filter(|it| *it != KeyStatus::NotYet);
    }
    repeated(statuses).filter(|it| matches!(it, KeyStatus::Used(_)))
}

impl Clearance {
    /// The one that holds for both keys, if they were looked up in one life of one home.
    fn and(self, first: Option<Self>) -> Option<Self> {
        let stay = |it: &Self| (it.seen.shard, it.seen.rebuilds, it.epoch);
        let first = first.filter(|first| stay(first) == stay(&self))?;
        let lower = if self.seen.height < first.seen.height { self } else { first };
        Some(Self { at: first.at, ..lower })
    }
}
