//! Repeats the tests of real processes on a busy machine, and names each one that ever fails.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    hint,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::{Context, Result, ensure};

use crate::{
    schedule::{self, Step},
    shell::Shell,
    steps::STEPS,
};

const LOGS: &str = "target/repeat";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// These steps of CI. The default is all that start ledgers.
    #[arg(value_parser = crate::step_names())]
    steps: Vec<String>,
    /// How many rounds to run.
    #[arg(long, default_value_t = 5)]
    times: usize,
    /// How many threads burn CPU meanwhile. The default is one for every two cores.
    #[arg(long)]
    busy: Option<usize>,
    /// A command to repeat in place of steps, such as `cargo test --workspace --test cli payouts::`.
    #[arg(last = true, conflicts_with = "steps")]
    command: Vec<String>,
}

/// Fails if any test has failed in any round.
pub(crate) fn run(args: &Args, cores: usize) -> Result<()> {
    let mut failures: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    beside_load(args.busy.unwrap_or(cores / 2), || {
        (1..=args.times).try_for_each(|round| {
            let failed = play(args, cores, &Path::new(LOGS).join(round.to_string()))?;
            println!("==> round {round} of {} had {} failures", args.times, failed.len());
            failed.into_iter().for_each(|test| failures.entry(test).or_default().push(round));
            anyhow::Ok(())
        })
    })?;
    for (test, rounds) in &failures {
        println!("{test} failed in rounds {rounds:?}");
    }
    ensure!(failures.is_empty(), "each round's logs are in {LOGS}");
    Ok(())
}

/// Runs one round, and gives what failed in it.
fn play(args: &Args, cores: usize, logs: &Path) -> Result<Vec<String>> {
    fs::create_dir_all(logs)?;
    if let Some((program, arguments)) = args.command.split_first() {
        let log = logs.join("command.log");
        let result = Shell::to_log(File::create(&log)?, cores).run_with(program, arguments);
        return if result.is_ok() { Ok(Vec::new()) } else { failed_in(&log, program) };
    }
    let live = STEPS.iter().filter(|step| step.is_live()).map(|step| step.name.to_owned());
    let names = if args.steps.is_empty() { live.collect() } else { args.steps.clone() };
    let chosen: Vec<&Step> = schedule::choose(STEPS, &names);
    let mut failed = Vec::new();
    for step in schedule::failed(&schedule::run(&chosen, cores, logs)) {
        failed.extend(failed_in(&schedule::log_of(step, logs), step)?);
    }
    Ok(failed)
}

/// The tests that a failed run's log names, or else `whole`. A step that was skipped has no log.
fn failed_in(log: &Path, whole: &str) -> Result<Vec<String>> {
    let printed = if log.exists() { fs::read(log) } else { Ok(Vec::new()) };
    let printed = printed.with_context(|| format!("reading {}", log.display()))?;
    let printed = String::from_utf8_lossy(&printed);
    let tests = Vec::from_iter(printed.lines().filter_map(failed_test).map(str::to_owned));
    Ok(if tests.is_empty() { vec![whole.to_owned()] } else { tests })
}

/// The test that this line of Rust's harness, of pytest or of `testing.open_bugs` reports as failed.
fn failed_test(line: &str) -> Option<&str> {
    let rust = || line.strip_prefix("test ")?.strip_suffix(" ... FAILED")?.split(' ').next();
    let python = || {
        let test = line.strip_prefix("FAILED ").or_else(|| line.strip_prefix("ERROR "))?;
        test.split(" - ").next().filter(|it| it.contains(".py"))
    };
    let open_bug = || line.strip_suffix(": NOT AS EXPECTED")?.rsplit(' ').next();
    rust().or_else(python).or_else(open_bug)
}

fn beside_load<T>(threads: usize, work: impl FnOnce() -> T) -> T {
    /// Ends the load, also if the work panics.
    struct Load<'a>(&'a AtomicBool);
    impl Drop for Load<'_> {
        fn drop(&mut self) {
            self.0.store(false, Ordering::Relaxed);
        }
    }
    let is_on = AtomicBool::new(true);
    thread::scope(|scope| {
        let _load = Load(&is_on);
        for _ in 0..threads {
            scope.spawn(|| while hint::black_box(is_on.load(Ordering::Relaxed)) {});
        }
        work()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_named_whichever_harness_reports_it() {
        let lines = [
            ("test readers::a_search ... FAILED", Some("readers::a_search")),
            ("test bugs::k21 - should panic ... FAILED", Some("bugs::k21")),
            (
                "FAILED web/test_a.py::test_b[c d] - KeyError: 'id'",
                Some("web/test_a.py::test_b[c d]"),
            ),
            ("ERROR web/test_a.py::test_b", Some("web/test_a.py::test_b")),
            ("  12 s  test_a.py::test_b: NOT AS EXPECTED", Some("test_a.py::test_b")),
            ("test readers::a_search ... ok", None),
            ("test result: FAILED. 89 passed; 1 failed", None),
            ("ERROR the store fails", None),
        ];
        for (line, test) in lines {
            assert_eq!(failed_test(line), test, "{line}");
        }
    }
}
