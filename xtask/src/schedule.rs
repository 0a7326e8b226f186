//! Runs steps side by side from one budget of cores, each once what it needs has passed, and prints
//! each log in one piece.

use std::{
    fs::{self, File},
    panic,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};

use crate::{scratch, shell::Shell};

/// One check of CI.
pub(crate) struct Step {
    pub(crate) name: &'static str,
    /// An earlier step that must have passed.
    pub(crate) needs: Option<&'static str>,
    pub(crate) check: Check,
    /// Its share of the budget, or all of a smaller one.
    cores: usize,
    ledgers: Option<Ledgers>,
}

/// Where a step's real ledgers keep their folders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ledgers {
    OnDisk,
    /// In [memory](scratch), where the machine has enough.
    InMemory,
}

impl Step {
    /// A step that needs no other, takes one core and starts no ledger.
    pub(crate) const fn new(name: &'static str, check: Check) -> Self {
        Self { name, needs: None, check, cores: 1, ledgers: None }
    }

    /// This step, with so many cores to itself.
    pub(crate) const fn on(self, cores: usize) -> Self {
        Self { cores, ..self }
    }

    /// This step, as one that runs real ledgers.
    pub(crate) const fn with(self, ledgers: Ledgers) -> Self {
        Self { ledgers: Some(ledgers), ..self }
    }

    /// Whether it runs real ledgers, and so reads real clocks.
    pub(crate) fn is_live(&self) -> bool {
        self.ledgers.is_some()
    }

    /// This step, run only once the step named `needs` has passed.
    pub(crate) const fn after(self, needs: &'static str) -> Self {
        Self { needs: Some(needs), ..self }
    }
}

/// Passes, or says why not.
pub(crate) type Check = fn(&Shell) -> Result<()>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Passed,
    Failed,
    /// The step that it needs did not pass.
    Skipped,
}

/// How a step ended. Times are counted from the start of the run.
pub(crate) struct Outcome {
    name: &'static str,
    verdict: Verdict,
    began: Duration,
    ended: Duration,
}

/// The steps that `names` gives, with all that they need. No names stand for every step.
pub(crate) fn choose<'a>(steps: &'a [Step], names: &[String]) -> Vec<&'a Step> {
    let mut chosen: Vec<&Step> = Vec::new();
    for step in steps.iter().rev() {
        let is_named = names.is_empty() || names.iter().any(|name| name == step.name);
        if is_named || chosen.iter().any(|later| later.needs == Some(step.name)) {
            chosen.insert(0, step);
        }
    }
    chosen
}

/// Runs as many steps at once as `budget` has cores for, and keeps their logs in the folder `logs`.
/// No step passes an earlier one that waits only for cores, so small steps cannot starve a large one.
pub(crate) fn run(steps: &[&Step], budget: usize, logs: &Path) -> Vec<Outcome> {
    let start = Instant::now();
    let (sender, endings) = mpsc::channel();
    let mut waiting = steps.to_vec();
    let mut outcomes = Vec::new();
    let (mut free, share) = (budget, |step: &Step| step.cores.min(budget));
    thread::scope(|scope| {
        while outcomes.len() < steps.len() {
            let has_ended = |name| verdict_of(name, &outcomes).is_some();
            let next = waiting.iter().position(|step| step.needs.is_none_or(has_ended));
            let Some(next) = next.filter(|&next| share(waiting[next]) <= free) else {
                assert!(free < budget, "a step needs one that does not come before it");
                let (outcome, cores) = endings.recv().expect("this thread holds a sender");
                outcomes.push(outcome);
                free += cores;
                continue;
            };
            let step = waiting.remove(next);
            let cores = share(step);
            free -= cores;
            let has_passed = |name| verdict_of(name, &outcomes) == Some(Verdict::Passed);
            let can_run = step.needs.is_none_or(has_passed);
            let sender = &sender;
            scope.spawn(move || {
                let began = start.elapsed();
                let verdict = if can_run { attempt(step, cores, logs) } else { Verdict::Skipped };
                let ended = start.elapsed();
                sender.send((Outcome { name: step.name, verdict, began, ended }, cores))
            });
        }
    });
    outcomes
}

/// Prints each step's time, and fails unless every step passed.
pub(crate) fn summarise(outcomes: &[Outcome]) -> Result<()> {
    println!("\n{:<14}{:>8}{:>8}{:>8}", "step", "began", "ended", "took");
    for &Outcome { name, verdict, began, ended } in outcomes {
        let [began, ended, took] = [began, ended, ended - began].map(minutes_and_seconds);
        println!("{name:<14}{began:>8}{ended:>8}{took:>8}  {verdict:?}");
    }
    let failed = failed(outcomes);
    ensure!(failed.is_empty(), "to repeat what failed: cargo xtask ci {}", failed.join(" "));
    Ok(())
}

/// The steps that have not passed.
pub(crate) fn failed(outcomes: &[Outcome]) -> Vec<&'static str> {
    outcomes.iter().filter(|it| it.verdict != Verdict::Passed).map(|it| it.name).collect()
}

/// Where the step `name` writes, in the folder `logs`.
pub(crate) fn log_of(name: &str, logs: &Path) -> PathBuf {
    logs.join(format!("{name}.log"))
}

fn verdict_of(name: &str, outcomes: &[Outcome]) -> Option<Verdict> {
    outcomes.iter().find(|outcome| outcome.name == name).map(|outcome| outcome.verdict)
}

fn attempt(&Step { name, check, ledgers, .. }: &Step, cores: usize, logs: &Path) -> Verdict {
    let log = log_of(name, logs);
    let scratch = if ledgers == Some(Ledgers::InMemory) { scratch::in_memory(name) } else { None };
    let folder = scratch.as_ref().map(|it| it.path().to_owned());
    println!("==> {name} began, and writes to {}", log.display());
    let began = Instant::now();
    let result = panic::catch_unwind(|| {
        fs::create_dir_all(logs)?;
        let mut shell = Shell::to_log(File::create(&log)?, cores);
        shell.scratch = folder;
        check(&shell)
    });
    let took = minutes_and_seconds(began.elapsed());
    let printed = fs::read(&log).unwrap_or_default();
    let printed = String::from_utf8_lossy(&printed);
    match result.unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
        Ok(()) => {
            println!("{printed}==> {name} passed in {took}");
            Verdict::Passed
        }
        Err(error) => {
            // A test that fails keeps its ledger's logs there.
            drop(scratch.map(tempfile::TempDir::keep));
            println!("{printed}==> {name} FAILED in {took}: {error:#}");
            Verdict::Failed
        }
    }
}

fn minutes_and_seconds(time: Duration) -> String {
    format!("{}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}

#[cfg(test)]
#[path = "schedule_tests.rs"]
mod tests;
