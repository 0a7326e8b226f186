//! Runs whole ledgers in one thread from a seed, breaks them, and checks every promise.
//!
//! The nodes are production [`Host`](kedge_host::Host)s over the production stores. Only what lies
//! around them is simulated, and nothing in them knows that.
//!
//! | | |
//! |---|---|
//! | `plan` | what a seed draws: the ledger's shape, its limits, the load, and which faults occur |
//! | `world` | the machines, with their disks, clocks and job lanes, and the network between them |
//! | `clients` | payments, each pursued until it is complete, and every kind of read |
//! | `tellers` | in a second storm on some seeds: real tellers that crash, and callers that retry by key |
//! | `nemesis` | the faults, at random times or at the worst ones |
//! | `liars` | what a dishonest member or verifier makes of the messages that it sends |
//! | `harsh` | on top of those, if asked for: longer faults, the operator's acts, and faults that never heal |
//! | `hostile` | in place of the faults: signed requests, and then a stolen node's messages, with every field at its edges |
//! | `oracle` | the promises, checked as things happen and again over the whole history |
//! | `run` | a storm, then a calm in which everything must complete, then an audit |
//! | `census` | apart from all that: a ledger at full load with no faults, whose traffic is counted |
//! | `drill` | a ledger in three regions, whose payments are timed through one trouble |
//!
//! A seed replays exactly, so `--trace` shows all that led to a failure. Schedules that are too
//! deep for chance are written out in `scenarios`, and judged by the same oracle.

#[cfg(test)]
mod ageing_tests;
mod agenda;
mod audit;
mod bank;
pub mod census;
mod clients;
mod coverage;
mod dice;
pub mod drill;
mod harsh;
mod healing;
mod hostile;
mod liars;
mod nemesis;
mod operator;
mod oracle;
mod plan;
mod report;
mod run;
#[cfg(test)]
mod scenarios;
mod tellers;
mod watch;
mod world;

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;

pub use self::report::{Reach, Report};
use self::{plan::Plan, report::Outcome, run::Run, watch::Watch};

/// Whenever no seed has ended for this long, a sweep looks for one that hangs.
const LULL: Duration = Duration::from_secs(1);

/// What to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The seeds to run: A..B is from A up to, and not including, B. One number is one seed.
    #[arg(long, default_value = "0..2000", value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// Print every event to stderr. It is meant for one seed.
    #[arg(long)]
    pub trace: bool,
    /// Send hostile requests, and then a stolen node's messages, in place of faults.
    // With an old flaw put back, 9 of 100 such scripts failed. Off by default, because it takes the
    // place of the faults. Turn it on for a further run after any change to how nodes behave. See
    // journal/decisions/037-hostile-requests.md.
    #[arg(long)]
    pub hostile: bool,
    /// Add longer faults, an operator's acts, stranger settings, faults that never heal and, in a quarter
    /// of the seeds, three regions.
    // It finds what faults that soon heal do not: about one seed in 150 showed SI1. Off by default,
    // because it changes what each seed plays; its cost in time is not recorded. Turn it on for a
    // further run after any change to how nodes behave. See
    // journal/bugs/si1-a-leader-that-commits-nothing.md.
    #[arg(long, conflicts_with = "hostile")]
    pub harsh: bool,
    /// Put the seats in three distant regions, and have the leaders prefer the first.
    // Off by default, because it changes what each seed plays. Turn it on for a further run after any
    // change to leadership or to timeouts. See journal/decisions/062-regions.md.
    #[arg(long, conflicts_with_all = ["hostile", "harsh"])]
    pub regions: bool,
    /// Put tellers, every kind of request and an object store through harsh storms.
    // Off by default, because a seed takes several times as long. Turn it on for a further run after
    // any change to keys or to the store. See journal/decisions/261-the-last-sweeps.md.
    #[arg(long, conflicts_with_all = ["hostile", "harsh", "regions"])]
    pub mixed: bool,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

/// Runs every seed, each in a thread of its own, and advances `progress` by one for each.
pub fn run(options: &Options, progress: &ProgressBar) -> Report {
    let threads = options.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let threads = if options.trace { 1 } else { threads };
    let is_traced = options.trace;
    let (play, flag): (fn(u64, bool) -> Outcome, _) = match options {
        Options { hostile: true, .. } => (play_hostile, " --hostile"),
        Options { harsh: true, .. } => (play_harsh, " --harsh"),
        Options { regions: true, .. } => (play_in_regions, " --regions"),
        Options { mixed: true, .. } => (play_mixed, " --mixed"),
        _ => (play_storm, ""),
    };
    let (sender, outcomes) = mpsc::channel();
    let (mut seeds, mut running) = (options.seeds.clone(), BTreeMap::new());
    let mut report = Report { flag: flag.into(), ..Report::default() };
    loop {
        for seed in seeds.by_ref().take(threads - running.len()) {
            let sender = sender.clone();
            let work = move || drop(sender.send((seed, run_seed(play, seed, is_traced))));
            running.insert(seed, Watch::spawn(work));
        }
        if running.is_empty() {
            return report;
        }
        let hung = || {
            let now = Instant::now();
            let seed =
                running.iter_mut().find_map(|(&seed, it)| it.is_hung(now).then_some(seed))?;
            Some((seed, Outcome::aborted("livelock: it never ended".into())))
        };
        let Some((seed, outcome)) = outcomes.recv_timeout(LULL).ok().or_else(hung) else {
            continue;
        };
        if running.remove(&seed).is_some() {
            report.add(seed, outcome);
            progress.inc(1);
        }
    }
}

/// Sends a ledger the hostile requests that `script` stands for, and panics if that breaks anything.
/// It is the body of a fuzz target.
pub fn fuzz(script: &[u8]) {
    if let Some(failure) = hostile::play(script, false).failure {
        panic!("{failure}");
    }
}

fn play_storm(seed: u64, is_traced: bool) -> Outcome {
    Run::new(
        Plan::draw(seed).with_tellers(20).with_bank(15).with_market(15).with_healing(10),
        is_traced,
    )
    .play()
}

fn play_in_regions(seed: u64, is_traced: bool) -> Outcome {
    Run::new(Plan::draw(seed).in_regions().with_healing(10), is_traced).play()
}

fn play_harsh(seed: u64, is_traced: bool) -> Outcome {
    Run::new(harsh::plan(seed), is_traced).play()
}

fn play_mixed(seed: u64, is_traced: bool) -> Outcome {
    let mut plan = harsh::plan(seed);
    // A ledger that prunes within seconds takes no keys.
    if plan.keepers == kedge_ledger::SEATS {
        plan = plan.with_tellers(50).with_bank(35).with_market(50);
    }
    if seed.is_multiple_of(2) {
        plan = plan.with_store(seed % 3);
    }
    Run::new(plan, is_traced).play()
}

fn play_hostile(seed: u64, is_traced: bool) -> Outcome {
    /// A traitor's run is a whole storm's worth of load, so only one seed in so many has one.
    const SEEDS_PER_TRAITOR: u64 = 4;
    let mut outcome = hostile::play(&hostile::script(seed), is_traced);
    if !seed.is_multiple_of(SEEDS_PER_TRAITOR) {
        return outcome;
    }
    let own = seed / SEEDS_PER_TRAITOR;
    let second = hostile::betray(own, &hostile::script(own), is_traced);
    outcome.failure =
        outcome.failure.or(second.failure.map(|it| format!("beside a traitor, {it}")));
    outcome.digest ^= second.digest;
    // Its paths are left out, because its honest load would hide requests that achieve nothing.
    outcome.faults.merge(&second.faults);
    outcome
}

fn run_seed(play: fn(u64, bool) -> Outcome, seed: u64, is_traced: bool) -> Outcome {
    let run = AssertUnwindSafe(|| play(seed, is_traced));
    panic::catch_unwind(run).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Outcome::aborted(format!("panic: {text}"))
    })
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.checked_add(1).context("it is too large")?,
    };
    ensure!(!seeds.is_empty(), "that is no seeds at all");
    Ok(seeds)
}
