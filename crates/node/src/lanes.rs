//! The threads that run the host's jobs: one for each lane, started when first needed.

use std::{
    hint::black_box,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc::{Sender, channel},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use kedge_gateway::Strain;
use kedge_host::{Done, Job, Lane};
use kedge_ledger::{Checked, Genesis, Piece, Threads};
use kedge_proof::Cpu;

use crate::{
    checkers::Checkers,
    claims::Claimant,
    elbow::Elbow,
    inbox::Inbox,
    process,
    spare_core::{SpareCore, Waits},
    thrift::Thrift,
};

/// Steps of busywork between looks at the clock: a few microseconds' worth.
const BURN_STEPS: u64 = 4096;

/// The lanes of one host.
pub(crate) struct Lanes {
    inbox: Arc<Inbox>,
    strain: Arc<Strain>,
    burner: Burner,
    /// How many jobs the log has been given. The lanes of queries watch it grow.
    log_jobs: Arc<AtomicU64>,
    workers: Vec<Worker>,
    waits: Waits,
    spare_core: SpareCore,
}

struct Worker {
    lane: Lane,
    jobs: Sender<Job>,
    thread: JoinHandle<()>,
}

impl Lanes {
    /// `shared` is how many processors the provers of all the nodes on this machine may claim.
    pub(crate) fn new(
        inbox: Arc<Inbox>,
        strain: Arc<Strain>,
        checkers: Arc<Checkers>,
        shared: Option<usize>,
    ) -> Self {
        let waits = Waits::default();
        Self {
            inbox,
            strain,
            burner: Burner::new(checkers, shared),
            log_jobs: Arc::default(),
            workers: Vec::new(),
            spare_core: SpareCore::new(waits.clone()),
            waits,
        }
    }

    /// Queues `job`. The host bounds how many it has outstanding.
    pub(crate) fn push(&mut self, job: Job) -> io::Result<()> {
        let lane = job.lane();
        if lane == Lane::Log {
            self.log_jobs.fetch_add(1, Ordering::Relaxed);
        }
        let index = match self.workers.iter().position(|worker| worker.lane == lane) {
            Some(index) => index,
            None => {
                self.workers.push(self.start(lane)?);
                self.workers.len() - 1
            }
        };
        self.workers[index].jobs.send(job).expect("a lane ends only when it is told to");
        Ok(())
    }

    /// Runs a [brief](Job::is_brief) job on this thread.
    pub(crate) fn run_here(&mut self, job: Job) -> Done {
        self.strain.watch(|| job.run(&mut self.burner))
    }

    /// The CPU time that proofs have burnt, including those that were given up.
    pub(crate) fn burnt(&self) -> Duration {
        Duration::from_nanos(self.burner.burnt_ns.load(Ordering::Relaxed))
    }

    /// Whether a second proof at once would get one of the node's `processors` to itself.
    pub(crate) fn has_spare_core(&mut self, processors: f64) -> bool {
        let used = (process::cpu_time(), self.burnt());
        self.spare_core.judge(Instant::now(), processors, used)
    }

    /// Gives up all proofs, and waits for the other jobs.
    pub(crate) fn finish(self) {
        self.burner.unwanted.store(true, Ordering::Relaxed);
        for Worker { jobs, thread, .. } in self.workers {
            drop(jobs);
            thread.join().expect("a panic ends the process");
        }
    }

    fn start(&self, lane: Lane) -> io::Result<Worker> {
        let (jobs, queue) = channel::<Job>();
        let (inbox, mut burner) = (self.inbox.clone(), self.burner.clone());
        let (log_jobs, strain) = (self.log_jobs.clone(), self.strain.clone());
        let waits = self.waits.clone();
        if lane == Lane::SecondProve && matches!(burner.ground, Ground::Own(_)) {
            burner.ground = Ground::Any;
        }
        let thread = thread::Builder::new().name(process::thread_name(lane)).spawn(move || {
            if lane.is_for_proofs() {
                process::give_way();
            }
            let mut thrift = matches!(lane, Lane::Query | Lane::ReaderQuery | Lane::StoreQuery)
                .then(|| Thrift::new(Instant::now()));
            let mut log_jobs_seen = 0;
            for job in queue {
                let run = || job.run(&mut burner);
                let done = match lane {
                    Lane::Check => strain.watch(run),
                    Lane::Prove | Lane::SecondProve => waits.watch(run),
                    _ => run(),
                };
                burner.ground.release();
                inbox.push_done(done);
                if let Some(thrift) = &mut thrift {
                    let log_jobs = log_jobs.load(Ordering::Relaxed);
                    let has_written = mem::replace(&mut log_jobs_seen, log_jobs) < log_jobs;
                    thread::sleep(thrift.rest(
                        Instant::now(),
                        process::thread_cpu_time(),
                        has_written,
                    ));
                }
            }
        })?;
        Ok(Worker { lane, jobs, thread })
    }
}

/// Burns time by its thread's CPU clock, so a prover that is kept waiting takes that much longer.
#[derive(Clone)]
struct Burner {
    checkers: Arc<Checkers>,
    burnt_ns: Arc<AtomicU64>,
    unwanted: Arc<AtomicBool>,
    ground: Ground,
}

impl Burner {
    fn new(checkers: Arc<Checkers>, shared: Option<usize>) -> Self {
        let ground = match shared.filter(|&count| count > 0) {
            Some(count) => Ground::Shared(Claimant::new(count)),
            None => Ground::Own(Elbow::new(process::processors().get())),
        };
        Self { checkers, burnt_ns: Arc::default(), unwanted: Arc::default(), ground }
    }
}

impl Threads for Burner {
    fn join(&self, left: &mut (dyn FnMut() + Send), right: &mut (dyn FnMut() + Send)) {
        self.checkers.join(left, right);
    }
}

impl Cpu for Burner {
    fn check_pieces(&self, genesis: &Genesis, pieces: Vec<Piece>) -> Vec<Piece<Checked>> {
        self.checkers.check_pieces(genesis, pieces)
    }

    fn burn(&mut self, time: Duration) -> bool {
        self.ground.keep();
        let began = process::thread_cpu_time();
        let mut burnt = Duration::ZERO;
        while burnt < time && !self.unwanted.load(Ordering::Relaxed) {
            (0..BURN_STEPS).fold(1, |state: u64, step| black_box(state.wrapping_mul(31) ^ step));
            burnt = process::thread_cpu_time() - began;
        }
        self.burnt_ns.fetch_add(burnt.as_nanos() as u64, Ordering::Relaxed);
        burnt >= time
    }
}

/// How the prover gets a processor to itself, by whose machine it is.
#[derive(Clone)]
enum Ground {
    Own(Elbow),
    Shared(Claimant),
    /// The second prover of a node with its own machine keeps nobody off. It runs only beside idle processors.
    Any,
}

impl Ground {
    fn keep(&mut self) {
        match self {
            Self::Own(elbow) => elbow.keep(),
            Self::Shared(claimant) => claimant.keep(),
            Self::Any => {}
        }
    }

    fn release(&mut self) {
        match self {
            Self::Own(elbow) => elbow.release(),
            Self::Shared(claimant) => claimant.release(),
            Self::Any => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burn_costs_cpu_time_and_counts_no_more_than_it_cost() {
        let (mut burner, time) =
            (Burner::new(Arc::new(Checkers::new(1)), None), Duration::from_millis(20));
        let before = process::thread_cpu_time();
        assert!(burner.burn(time));
        let cost = process::thread_cpu_time() - before;
        let counted = Duration::from_nanos(burner.burnt_ns.load(Ordering::Relaxed));
        assert!((time..=cost).contains(&counted), "counted {counted:?} of {cost:?}");
    }

    #[test]
    fn an_unwanted_proof_is_given_up() {
        let mut burner = Burner::new(Arc::new(Checkers::new(1)), None);
        burner.unwanted.store(true, Ordering::Relaxed);
        assert!(!burner.burn(Duration::MAX));
    }
}
