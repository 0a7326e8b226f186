//! Runs steps side by side, each once what it needs has passed, and prints each log in one piece.

use std::{
    fs::{self, File},
    panic,
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};

use crate::shell::Shell;

/// One check of CI.
pub(crate) struct Step {
    pub(crate) name: &'static str,
    /// An earlier step that must have passed.
    pub(crate) needs: Option<&'static str>,
    pub(crate) check: Check,
}

impl Step {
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

/// Runs up to `width` steps at once, earlier ones first, and keeps their logs in the folder `logs`.
pub(crate) fn run(steps: &[&Step], width: usize, logs: &Path) -> Vec<Outcome> {
    let start = Instant::now();
    let (sender, endings) = mpsc::channel();
    let mut waiting = steps.to_vec();
    let mut outcomes = Vec::new();
    thread::scope(|scope| {
        while outcomes.len() < steps.len() {
            let running = steps.len() - waiting.len() - outcomes.len();
            let has_ended = |name| verdict_of(name, &outcomes).is_some();
            let next = waiting.iter().position(|step| step.needs.is_none_or(has_ended));
            let Some(next) = next.filter(|_| running < width) else {
                assert!(running > 0, "a step needs one that does not come before it");
                outcomes.push(endings.recv().expect("this thread holds a sender"));
                continue;
            };
            let step = waiting.remove(next);
            let has_passed = |name| verdict_of(name, &outcomes) == Some(Verdict::Passed);
            let can_run = step.needs.is_none_or(has_passed);
            let sender = &sender;
            scope.spawn(move || {
                let began = start.elapsed();
                let verdict = if can_run { attempt(step, logs) } else { Verdict::Skipped };
                sender.send(Outcome { name: step.name, verdict, began, ended: start.elapsed() })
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
    let failed = outcomes.iter().filter(|outcome| outcome.verdict != Verdict::Passed);
    let failed: Vec<_> = failed.map(|outcome| outcome.name).collect();
    ensure!(failed.is_empty(), "to repeat what failed: cargo xtask ci {}", failed.join(" "));
    Ok(())
}

fn verdict_of(name: &str, outcomes: &[Outcome]) -> Option<Verdict> {
    outcomes.iter().find(|outcome| outcome.name == name).map(|outcome| outcome.verdict)
}

fn attempt(&Step { name, check, .. }: &Step, logs: &Path) -> Verdict {
    let log = logs.join(format!("{name}.log"));
    println!("==> {name} began, and writes to {}", log.display());
    let began = Instant::now();
    let result = panic::catch_unwind(|| {
        fs::create_dir_all(logs)?;
        check(&Shell::Log(File::create(&log)?))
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
