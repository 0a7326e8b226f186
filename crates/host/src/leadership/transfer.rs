//! The leadership transfers that begin at once.
//!
//! A leader that is about to stop transfers too, as does one that is [slow or out of
//! place](super::succession). Its role does that, because a shard's leader first has to finish
//! answering its clients.

use std::time::Duration;

use kedge_committee::{Committee, Headroom, Moment};
use kedge_ledger::Seat;
use kedge_service::Counter;

use crate::{DiskSettings, effect::Outlet};

/// A transfer that fails blocks the log for an election timeout. So a leader that is short of disk
/// waits this long before it tries again, and finishes what is acknowledged meanwhile.
const RETRY: Duration = Duration::from_secs(2);
/// The first pause between two transfers to followers that are short too.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
/// The time that a follower is given to tell its leader what it found on its disk.
const REPORT_TIME: Duration = Duration::from_millis(300);

/// Why another member would lead better.
#[derive(Clone, Copy, Debug)]
pub(super) enum Reason {
    /// An operator has asked for the transfer.
    Operator,
    /// The leader is short of disk, and a follower has more room.
    FullDisk,
    /// A follower reaches more of the ledger, or of the committee, than the leader does.
    LostLinks,
}

/// Begins a leadership transfer, if this member leads and has a successor. It prefers `heirs`.
pub(super) fn begin(
    outlet: &mut Outlet,
    committee: &mut Committee,
    reason: Reason,
    heirs: &[Seat],
) {
    match reason {
        Reason::Operator => {}
        Reason::FullDisk => outlet.counters.count(Counter::LeadsPassedForDisk),
        Reason::LostLinks => outlet.counters.count(Counter::LeadsPassedForLinks),
    }
    let now = outlet.now.moment;
    let has_successor = committee.successors(now).any(|it| heirs.contains(&it));
    match (reason, heirs) {
        // The followers with room have been passed over, since they hear no main member.
        (Reason::FullDisk, &[heir, ..]) if !has_successor => committee.hand_over_to(now, heir),
        _ => committee.hand_over_among(now, heirs),
    }
}

/// Decides when a leader that is short of disk transfers. The lead goes only to a member with
/// more [`Headroom`], so it stays where it is when all are equally short.
pub(super) struct FullDiskTimer {
    /// Members write the same data, so their disks tend to fill together. A member waits this long
    /// after it has become shorter, so that each colleague has looked at its own disk and reported.
    delay: Duration,
    /// What it had at the last look.
    headroom: Headroom,
    /// The earliest time for a transfer.
    due_at: Moment,
    /// The same, for one to a follower that is short too, and the pause after that. The pause doubles
    /// while the shortage lasts: the lead may come back for better links, or disks may hover at the line.
    makeshift_at: Moment,
    pause: Duration,
}

impl FullDiskTimer {
    pub(super) fn new(settings: &DiskSettings) -> Self {
        let delay = Duration::from_millis(settings.upkeep_ms.into()) + REPORT_TIME;
        let (due_at, makeshift_at) = Default::default();
        Self { delay, headroom: Headroom::Ample, due_at, makeshift_at, pause: FIRST_PAUSE }
    }

    /// If it is to transfer now, the followers with room that `vet` allows or, failing those, some with half of their reserve.
    /// Such a leader admits nothing new, so it can wait for its last entries to commit, and no client
    /// is left with an unknown outcome.
    pub(super) fn due(
        &mut self,
        now: Moment,
        committee: &Committee,
        is_willing: impl Fn(&Seat) -> bool,
        vet: impl FnOnce(Vec<Seat>) -> Vec<Seat>,
    ) -> Option<Vec<Seat>> {
        if std::mem::replace(&mut self.headroom, committee.headroom()) < self.headroom {
            self.due_at = now + self.delay;
        }
        if !committee.is_short_of_disk() {
            (self.makeshift_at, self.pause) = (now, FIRST_PAUSE);
            return None;
        }
        let is_ready = now >= self.due_at
            && committee.committed_as_leader() == Some(committee.last())
            && !committee.is_handing_over();
        if !is_ready {
            return None;
        }
        let roomy = Vec::from_iter(committee.followers_with_room(now));
        let mut heirs = roomy.clone();
        if now >= self.makeshift_at && committee.alone_lacks_reserve(now) {
            // One that is drained would pass the lead on to one with room, though that is cut off.
            let will_do = |it: &Seat| roomy.is_empty() || (!roomy.contains(it) && is_willing(it));
            heirs.extend(committee.followers_with_reserve(now).filter(will_do));
        }
        if !roomy.is_empty() {
            heirs = vet(heirs);
        }
        if heirs.is_empty() {
            return None;
        }
        if heirs.iter().any(|it| roomy.contains(it)) {
            heirs.retain(|it| roomy.contains(it));
        } else {
            (self.makeshift_at, self.pause) = (now + self.pause, self.pause * 2);
        }
        self.due_at = now + RETRY;
        Some(heirs)
    }
}
