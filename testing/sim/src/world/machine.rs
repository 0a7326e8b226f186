//! One machine: a disk and a clock, which outlast the process that may be running on them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_committee::{LogIndex, Moment};
use kedge_host::{Done, Event, Host, Job, Lane, Now};
use kedge_ledger::{Edition, Generation, RosterEvidence, SpareId, Threads, Timestamp};
use kedge_proof::Cpu;
use kedge_service::Readiness;
use kedge_store::{Disk, MemoryDisk};

use super::tap::Tap;
use crate::{
    agenda::{Slot, Time, millis},
    dice::Dice,
};

/// Some time in 2023, so that a wall clock has room to go back.
const EPOCH_US: u64 = 1_700_000_000_000_000;

pub(crate) struct Machine {
    pub(crate) generation: Generation,
    /// The edition that brought its key.
    pub(crate) key_edition: Edition,
    pub(crate) disk: MemoryDisk,
    pub(crate) clock: Clock,
    pub(crate) soundness: Soundness,
    /// How far it had applied, when it last asked for a checkpoint over a false entry.
    pub(super) diverged_at: Option<LogIndex>,
    /// Whether a write may fail. Otherwise a node has no excuse for stopping.
    pub(crate) is_disk_failing: bool,
    /// Whether reads have been made to fail, which excuses only a stop that gives that error.
    pub(crate) has_failing_reads: bool,
    /// Whether a bit of its log has been flipped since its last start, which repairs the log. That
    /// excuses only a stop over a damaged log.
    pub(super) has_flipped_log: bool,
    /// How much longer than usual its disk's jobs may take.
    pub(crate) disk_delay: Duration,
    /// How long each job on its archive waits before it begins.
    pub(crate) archive_delay: Duration,
    /// Whether its log's disk works only at the start of every 100 ms, as a rate limiter has it.
    pub(crate) is_disk_throttled: bool,
    /// Until when its log makes no progress, though the rest of its disk does.
    pub(crate) log_stalled_until: Time,
    /// The same for other lanes.
    pub(crate) stalled_until: BTreeMap<Lane, Time>,
    /// How many times longer a proof takes.
    pub(crate) processor_slowness: u32,
    /// How long a proof takes even so, in hundredths of its cost.
    pub(crate) proof_percent: u32,
    /// What it takes to check one operation, and to verify one.
    pub(crate) operation_times: (Duration, Duration),
    /// How long its core thread may have to wait for a processor, after each time that it has run.
    pub(crate) scheduling_delay: Duration,
    /// Whether its own work is the reason for that.
    pub(crate) is_saturated: bool,
    /// What its kernel has counted as stolen, with all of any theft that is under way.
    pub(crate) stolen: Duration,
    /// Whether it can make two proofs at once.
    pub(crate) has_spare_core: bool,
    /// Its priority as a leader, from its next start.
    pub(crate) priority: u8,
    /// The edition that gave it its address. Nothing arrives from a node that knows none so late.
    pub(crate) relocated_in: Edition,
    /// The edition that its own file of addresses is as of.
    pub(super) listed: Edition,
    /// The earliest time at which the operator tries again to bootstrap it.
    pub(super) bootstrap_at: Time,
    /// Whether it has ever been ready. Until then its disk is empty.
    pub(super) has_joined: bool,
    /// Whether its file of starting accounts is gone, from its next start.
    pub(crate) lacks_origin: bool,
    /// Whether it cannot be started.
    pub(crate) is_lost: bool,
    /// Which spare it was, if it was one, and the roster that seated it.
    pub(super) spare: Option<(SpareId, Arc<RosterEvidence>)>,
    pub(super) has_power: bool,
    pub(super) process: Option<Process>,
    pub(super) tap: Tap,
    disk_time: Duration,
}

/// Whether a member can be relied on to remember what it has said. All but the first count against
/// the two damaged seats that a committee tolerates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Soundness {
    Sound,
    /// Its disk has been damaged under a process that may not have noticed.
    Rotting,
    /// It was given a false entry, and has yet to stop over it.
    Misled,
    /// It has not been healthy since its disk was damaged.
    Recovering,
}

pub(super) struct Process {
    pub(super) host: Host,
    pub(super) inbox: Vec<Event>,
    pub(super) wake: Option<Slot>,
    /// When the latest proof in each lane began, and when it ends.
    pub(super) proofs: BTreeMap<Lane, (Time, Slot)>,
    pub(super) paused_until: Time,
    pub(super) next_vitals: Time,
    pub(super) spins: u32,
    /// As of its last step, until it first became ready.
    pub(super) readiness: Readiness,
    pub(super) edition: Edition,
    pub(super) has_fetched: bool,
    pub(super) is_installing: bool,
    /// The jobs that have not run yet, of each lane that is busy.
    lanes: BTreeMap<Lane, VecDeque<Job>>,
}

/// Both of a machine's clocks.
pub(crate) struct Clock {
    /// A true time, and what the monotonic clock read then.
    origin: (Time, Duration),
    rate_percent: u32,
    wall_offset_us: u64,
}

/// A processor on which burning costs nothing but simulated time.
struct Burnt(Duration);

impl Machine {
    pub(super) fn new(disk_time: Duration, dice: &mut Dice) -> Self {
        let origin = (Time::ZERO, dice.millis(0..100_000));
        Self {
            generation: Generation(0),
            key_edition: Edition(0),
            disk: MemoryDisk::with_sector_bytes(dice.pick(&[64, 512])),
            clock: Clock { origin, rate_percent: 100, wall_offset_us: EPOCH_US },
            soundness: Soundness::Sound,
            diverged_at: None,
            lacks_origin: false,
            is_lost: false,
            spare: None,
            is_disk_failing: false,
            has_failing_reads: false,
            has_flipped_log: false,
            disk_delay: Duration::ZERO,
            archive_delay: Duration::ZERO,
            is_disk_throttled: false,
            log_stalled_until: Time::ZERO,
            stalled_until: BTreeMap::new(),
            processor_slowness: 1,
            proof_percent: 100,
            operation_times: Default::default(),
            scheduling_delay: Duration::ZERO,
            is_saturated: false,
            stolen: Duration::ZERO,
            has_spare_core: false,
            priority: 0,
            relocated_in: Edition(0),
            listed: Edition(0),
            bootstrap_at: Time::ZERO,
            has_joined: false,
            has_power: false,
            process: None,
            tap: Tap::default(),
            disk_time,
        }
    }

    /// Fills the disk, but for so many bytes.
    pub(crate) fn leave_free(&mut self, bytes: u64) {
        self.disk.set_capacity(Some(self.disk.used_bytes() + bytes));
        self.is_disk_failing = true;
    }

    /// Removes the files of its index.
    pub(crate) fn lose_index(&self) {
        let names = self.disk.list().unwrap_or_default();
        for name in names.iter().filter(|name| name.starts_with("index-")) {
            drop(self.disk.remove(name));
        }
    }

    /// Notes that a bit of this file has been flipped.
    pub(crate) fn note_flip(&mut self, file: &str) {
        self.has_flipped_log |= file.starts_with("log-");
    }

    /// Whether `error` is that of a running member that has read its log back, and found a flipped bit.
    pub(super) fn has_found_flip(&self, error: &impl ToString) -> bool {
        self.has_flipped_log && error.to_string().starts_with("the log is damaged")
    }

    /// Whether what was done to its disk explains a stop, or a failed start, with `error`.
    pub(super) fn excuses(&self, error: &impl ToString) -> bool {
        let failed_read = std::io::Error::from(rustix::io::Errno::IO).to_string();
        self.is_disk_failing || (self.has_failing_reads && error.to_string().contains(&failed_read))
    }

    pub(super) fn running(&mut self) -> &mut Process {
        self.process.as_mut().expect("only a running node has effects and jobs")
    }

    /// Tells whether the lane was idle.
    pub(super) fn queue_job(&mut self, job: Job) -> bool {
        let lanes = &mut self.running().lanes;
        let was_idle = !lanes.contains_key(&job.lane());
        lanes.entry(job.lane()).or_default().push_back(job);
        was_idle
    }

    /// Runs the lane's first job, and tells how much CPU time that burnt.
    pub(super) fn run_job(&mut self, lane: Lane) -> (Done, Duration) {
        let job = self.running().lanes.get_mut(&lane).and_then(VecDeque::pop_front);
        let mut cpu = Burnt(Duration::ZERO);
        let done = job.expect("work is due only where a job waits").run(&mut cpu);
        (done, cpu.0)
    }

    /// Tells whether the lane has more to do.
    pub(super) fn finish_job(&mut self, lane: Lane) -> bool {
        let lanes = &mut self.running().lanes;
        let has_more = !lanes[&lane].is_empty();
        if !has_more {
            lanes.remove(&lane);
        }
        has_more
    }

    /// The earliest time at which a job that is handed out `now` can begin.
    pub(super) fn job_start(&self, now: Time, lane: Lane) -> Time {
        if lane != Lane::Log {
            let start = now + self.archive_delay * u32::from(lane == Lane::Archive);
            return self.stalled_until.get(&lane).map_or(start, |&until| start.max(until));
        }
        let phase = now.as_millis() as u64 % 100;
        let must_wait = self.is_disk_throttled && phase >= 30;
        self.log_stalled_until.max(now + millis(100 - phase) * u32::from(must_wait))
    }

    /// The longest that a job takes before it has its effect.
    pub(super) fn job_time(&self, lane: Lane) -> Duration {
        match lane {
            Lane::Check | Lane::Prove | Lane::SecondProve => {
                millis(1) * self.processor_slowness.pow(2)
            }
            Lane::Seal | Lane::Verify(_) => millis(10) * self.processor_slowness.pow(2),
            Lane::Checkpoint => self.disk_time * 5 + self.disk_delay,
            Lane::Log
            | Lane::Archive
            | Lane::Index
            | Lane::Serve
            | Lane::Query
            | Lane::ReaderQuery
            | Lane::Spool
            | Lane::StoreSealed
            | Lane::Look(_)
            | Lane::StoreFinal
            | Lane::Offload
            | Lane::StoreQuery
            | Lane::Keys => self.disk_time + self.disk_delay,
        }
    }
}

impl Process {
    pub(super) fn new(host: Host) -> Self {
        Self {
            host,
            inbox: Vec::new(),
            wake: None,
            proofs: BTreeMap::new(),
            paused_until: Time::ZERO,
            next_vitals: Time::ZERO,
            spins: 0,
            readiness: Readiness::Waiting,
            edition: Edition(0),
            has_fetched: false,
            is_installing: false,
            lanes: BTreeMap::new(),
        }
    }

    /// A member that is ready also reports itself as catching up while it fetches a checkpoint.
    pub(super) fn may_answer(&self) -> bool {
        self.readiness > Readiness::CatchingUp
            || (self.readiness == Readiness::CatchingUp && self.has_fetched)
    }

    /// Ends it. Each job that was under way gets some way through its calls to the disk.
    pub(super) fn die(self, disk: &MemoryDisk, dice: &mut Dice) {
        for (lane, mut jobs) in self.lanes {
            let writes = matches!(lane, Lane::Log | Lane::Archive | Lane::Index | Lane::Checkpoint);
            if let Some(job) = jobs.pop_front().filter(|_| writes) {
                let most = dice.pick(&[3, 10, 60]);
                disk.fail_after(dice.within(0..most));
                job.run(&mut Burnt(Duration::ZERO));
            }
        }
        disk.crash();
    }
}

impl Clock {
    pub(crate) fn jump(&mut self, forward: Duration) {
        self.origin.1 += forward;
    }

    pub(crate) fn set_rate(&mut self, now: Time, rate_percent: u32) {
        (self.origin, self.rate_percent) = ((now, self.read(now).moment.0), rate_percent);
    }

    pub(crate) fn set_wall(&mut self, dice: &mut Dice) {
        self.wall_offset_us = dice.within(0..2 * EPOCH_US);
    }

    #[cfg(test)]
    pub(crate) fn advance_wall(&mut self, forward: Duration) {
        self.wall_offset_us += forward.as_micros() as u64;
    }

    #[cfg(test)]
    pub(crate) fn turn_wall_back(&mut self, back: Duration) {
        self.wall_offset_us -= back.as_micros() as u64;
    }

    pub(crate) fn read(&self, now: Time) -> Now {
        let moment = Moment(self.origin.1 + (now - self.origin.0) * self.rate_percent / 100);
        Now { moment, wall: Timestamp(self.wall_offset_us + now.as_micros() as u64) }
    }

    pub(super) fn true_length(&self, apparent: Duration) -> Duration {
        apparent * 100 / self.rate_percent
    }
}

impl Threads for Burnt {}

#[cfg(test)]
impl super::World {
    /// As [`reaction`](Self::reaction), with what follows once the jobs in it have been done.
    pub(crate) fn reaction_after_jobs(
        &mut self,
        node: kedge_ledger::NodeId,
        event: Event,
    ) -> Vec<kedge_host::Effect> {
        let effects = self.reaction(node, event).into_iter();
        let settle = |effect| match effect {
            kedge_host::Effect::Job(job) => {
                self.reaction(node, Event::Done(job.run(&mut Burnt(Duration::ZERO))))
            }
            other => vec![other],
        };
        effects.flat_map(settle).collect()
    }
}

impl Cpu for Burnt {
    fn burn(&mut self, time: Duration) -> bool {
        self.0 += time;
        true
    }
}
