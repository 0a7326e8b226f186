//! What a replica says of itself in its node's status.

use std::time::Duration;

use kedge_committee::{Duty, Standing};
use kedge_ledger::Seat;
use kedge_service::{Counter, Readiness, Status};

use super::Replica;
use crate::leadership::STALLED_AFTER;

/// What a member waits for if the best log of its roll call names another generation than its own.
const UNSEATED: &str = "a leader to give this machine the seat; if there is none, stop this machine, \
                        and name it with `kedge switched-off`";

/// It is longer than for the log, since a block waits its turn behind upkeep and mending.
const ARCHIVE_STALLED_AFTER: Duration = Duration::from_secs(10);

/// Neither an election nor a start of the whole ledger takes this long.
const STOPPED_AFTER: Duration = Duration::from_secs(30);

impl Replica {
    pub(crate) fn report(&self, status: &mut Status) {
        let committee = self.committee.status();
        (status.leader, status.term) = (committee.leader, committee.term.number());
        (status.readiness, status.waiting_for) = self.readiness(&committee);
        let with =
            |duty| Seat::ALL.into_iter().filter(move |it| committee.seating.duty(*it) == duty);
        status.excused =
            Seat::ALL.into_iter().filter(|it| committee.seating.excuses(*it)).collect();
        status.called = with(Duty::Called).collect();
        (status.awaited, status.damaged) = (committee.awaited, committee.is_known_damaged);
        status.needs_operator = self.committee.needs_operator();
        status.last_entry = (committee.last.term.number(), committee.last.index.0);
        status.seated_generations = committee.seating.generations().into();
        self.rollback.report(&self.roster, status);
        self.replay.report(committee.last.index, status);
        self.leadership.report(status);
        let pruned = self.history.pruned().0;
        if pruned == 0 || self.archivist.others_keep_at_most(self.leadership.assured_blocks(pruned))
        {
            status.counters.count(Counter::KeepsLongest);
        }
        self.report_stalls(status);
        self.report_vacancies(status);
        if committee.standing == Standing::Empty {
            status.alarms.push(self.alarm_for_empty_disks());
        }
        if committee.has_lost_majority {
            let alarm = "three disks are empty, and may have held the only copies of a payment. Look \
                         for the true disks, and see docs/operating/outages.md#a-lost-majority";
            status.alarms.push(alarm.to_owned());
        }
        if committee.is_contradicted {
            let alarm = "its leader's log lacks entries that have committed, so three disks are old \
                         or a leader has lied. Stop all five members, and keep this disk";
            status.alarms.push(alarm.to_owned());
        }
        if committee.is_withholding_vote {
            let alarm = "it refuses its vote to a log that lacks entries that have committed. Start the \
                         members that are down, and keep this disk";
            status.alarms.push(alarm.to_owned());
        }
        for seat in committee.twins {
            status.alarms.push(format!("two processes hold seat {seat}; stop the old one at once"));
        }
        if self.committee.is_short_of_disk() {
            status.alarms.push("the disk is nearly full".to_owned());
        }
        if self.writer.is_unreadable {
            let advice = "see docs/operating/disks.md#a-disk-that-fails-reads";
            status
                .alarms
                .push(format!("it cannot read its log back, or mend a small file; {advice}"));
        }
        self.archivist.report(status);
        self.report_keeper(status);
        self.report_stop(status);
        if let Some(free_bytes) = self.free_bytes {
            // The reserve is the part of the free space that is spoken for.
            status.gauges.set("disk.reserve_bytes", self.room.reserve_bytes, free_bytes);
        }

        Self::report_counters(committee.counters, status);
    }

    fn report_counters(counters: kedge_committee::Counters, status: &mut Status) {
        for (name, count) in [
            (Counter::BarrierExits, counters.barrier_exits),
            (Counter::RollCallExits, counters.roll_call_exits),
            (Counter::SwitchedOffExits, counters.switched_off_exits),
            (Counter::ForcedExits, counters.forced_exits),
            (Counter::CheckpointsInstalled, counters.restores),
            (Counter::Seatings, counters.seatings),
            (Counter::Campaigns, counters.campaigns),
            (Counter::Elections, counters.elections),
            (Counter::StepDowns, counters.step_downs),
            (Counter::MessagesNonsense, counters.nonsense),
        ] {
            status.counters.add(name, count);
        }
    }

    /// Whether keys could still be looked up without this member.
    pub(crate) fn is_spare_for_keys(&self) -> bool {
        self.leadership.is_spare_for_keys(self.now)
    }

    /// Whether its archive stands still, though the disk seems to have room.
    pub(super) fn cannot_archive(&self) -> bool {
        self.archivist.stalled_for(self.now) >= ARCHIVE_STALLED_AFTER
            && !self.committee.is_short_of_disk()
    }

    /// Answers to heartbeats need no disk, so nothing else would show that the log stands still.
    fn report_stalls(&self, status: &mut Status) {
        let (commit, sync) = (self.committee.stalled_for(), self.writer.busy_for(self.now));
        if commit >= STALLED_AFTER {
            let why = format!("it has committed nothing for {} s", commit.as_secs());
            status.alarms.push(format!("{why}; look at its committee's disks and links"));
            status.refusing = Some(why);
        }
        if self.cannot_archive() {
            let seconds = self.archivist.stalled_for(self.now).as_secs();
            status.alarms.push(format!(
                "its archive has taken no block for {seconds} s; look at its disk and its quota"
            ));
        }
        if sync >= STALLED_AFTER {
            let seconds = sync.as_secs();
            status
                .alarms
                .push(format!("a write to its log has hung for {seconds} s; look at its disk"));
        }
    }

    /// Names what keeps this member, or its whole committee, from taking work.
    fn report_stop(&self, status: &mut Status) {
        if self.committee.lacks_disk(self.now) && !self.committee.is_short_of_disk() {
            let alarm = "it takes no new work, since it reaches fewer than two colleagues that have \
                         room; look at their disks and links";
            status.alarms.push(alarm.to_owned());
        }
        let out_for = self.leadership.out_since.map_or(Duration::ZERO, |at| self.now.since(at));
        let has_own_alarm = self.rollback.is_halted() || status.readiness == Readiness::Empty;
        let is_being_served = status.leader.is_some()
            && status.readiness != Readiness::Waiting
            && status.awaited_committees.is_empty();
        if out_for < STOPPED_AFTER || has_own_alarm || is_being_served {
            return;
        }
        let cause = match &status.waiting_for {
            Some(awaited) if status.readiness <= Readiness::CatchingUp => awaited.clone(),
            _ => {
                let counts =
                    |it: &Seat| !status.excused.contains(it) && !status.called.contains(it);
                let seats = Seat::ALL.into_iter().filter(counts).map(|it| it.to_string());
                format!("a leader, which takes three of seats {}", Vec::from_iter(seats).join(", "))
            }
        };
        status.alarms.push(format!(
            "it has been out of service for over {} s, and waits for {cause}; see \
             docs/operating/outages.md#alarms-of-a-stop",
            STOPPED_AFTER.as_secs()
        ));
    }

    fn readiness(&self, committee: &kedge_committee::Status) -> (Readiness, Option<String>) {
        let (readiness, waiting_for) = match (&committee.standing, self.checkpointing.source()) {
            (Standing::Silent { unanswered }, _) if unanswered.contains(&self.seat) => {
                (Readiness::Waiting, UNSEATED.to_owned())
            }
            (Standing::Silent { .. }, _) if committee.has_lost_majority => {
                (Readiness::Waiting, "a true disk, because three are empty".to_owned())
            }
            (Standing::Silent { unanswered }, _) => {
                let seats: Vec<_> = unanswered.iter().map(Seat::to_string).collect();
                (Readiness::Waiting, format!("a leader, or else seats {}", seats.join(", ")))
            }
            (Standing::Empty, _) => {
                (Readiness::Empty, format!("`{}`, or a disk with its history", self.starter()))
            }
            (_, Some(seat)) => (Readiness::CatchingUp, format!("a checkpoint from seat {seat}")),
            (Standing::CatchingUp { floor }, None) => {
                let (has, needs) = (committee.last.index, floor.index);
                (Readiness::CatchingUp, format!("the log: it has {has} entries of {needs}"))
            }
            (Standing::Ready, None) => match self.archivist.waiting_for() {
                Some(awaited) => (Readiness::FillingHistory, awaited),
                None if self.writer.is_unreadable => {
                    (Readiness::FillingHistory, "its log to be readable".to_owned())
                }
                None => return (Readiness::Healthy, None),
            },
        };
        (readiness, Some(waiting_for))
    }

    fn alarm_for_empty_disks(&self) -> String {
        let advice = "see docs/operating/disasters.md#a-committee-has-gone-back-in-time";
        match self.rollback.outstanding() {
            Some(landmark) => {
                format!("all five disks are empty, yet {landmark} is final; {advice}")
            }
            None => format!(
                "all five disks are empty. If the committee is new, run `{}`; if it has run \
                 before, do not, and {advice}",
                self.starter()
            ),
        }
    }

    /// The command that starts this committee for the first time.
    fn starter(&self) -> &'static str {
        let is_added =
            self.kind.shard.is_some_and(|it| it.index() >= self.kind.genesis.origins.len());
        if is_added { "kedge admit" } else { "kedge bootstrap" }
    }
}
