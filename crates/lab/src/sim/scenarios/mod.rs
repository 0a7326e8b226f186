//! The simulator's tests.

use indicatif::ProgressBar;

use super::{Options, run, run_seed};

#[test]
fn every_promise_holds_in_a_few_dozen_storms() {
    let options = Options { seeds: 0..36, trace: false, threads: None };
    let report = run(&options, &ProgressBar::hidden());
    assert_eq!((report.seeds, &report.failed[..]), (36, &[][..]), "{report}");
}

#[test]
fn a_seed_replays_exactly() {
    let outcomes = [100, 101, 102, 103].map(|seed| run_seed(seed, false));
    assert_eq!(outcomes, [100, 101, 102, 103].map(|seed| run_seed(seed, false)));
    assert_ne!(outcomes[0].digest, outcomes[1].digest);
}
