use super::{Verdict::*, *};
use crate::steps::STEPS;

const EXAMPLE: &[Step] = &[
    Step::new("slow", |shell| shell.run("sleep 0.2")),
    Step::new("broken", |shell| shell.run("false")),
    Step::new("missing", |shell| shell.run("./no-such-tool")),
    Step::new("panics", |_| panic!("on purpose")),
    Step::new("second", |_| Ok(())).after("slow"),
    Step::new("third", |_| Ok(())).after("second"),
    Step::new("stranded", |_| Ok(())).after("broken"),
];

fn play(names: &[&str], budget: usize) -> Vec<Outcome> {
    let names = Vec::from_iter(names.iter().map(ToString::to_string));
    run(&choose(EXAMPLE, &names), budget, tempfile::tempdir().unwrap().path())
}

#[test]
fn a_failure_fails_the_run_and_stops_only_the_steps_that_need_it() {
    for budget in [1, 8] {
        let outcomes = play(&[], budget);
        let verdicts = EXAMPLE.iter().map(|step| verdict_of(step.name, &outcomes).unwrap());
        let expected = [Passed, Failed, Failed, Failed, Passed, Passed, Skipped];
        assert_eq!(Vec::from_iter(verdicts), expected);
        assert!(summarise(&outcomes).is_err());
    }
}

#[test]
fn a_step_brings_in_what_it_needs_and_waits_for_that() {
    let outcomes = play(&["third"], 8);
    let names = Vec::from_iter(outcomes.iter().map(|outcome| outcome.name));
    assert_eq!(names, ["slow", "second", "third"]);
    assert!(outcomes.is_sorted_by(|earlier, later| earlier.ended <= later.began));
    assert!(summarise(&outcomes).is_ok());
}

#[test]
fn every_step_of_ci_has_its_own_name_and_comes_after_what_it_needs() {
    for (index, step) in STEPS.iter().enumerate() {
        let is_earlier = |name| STEPS[..index].iter().any(|earlier| earlier.name == name);
        assert!(!is_earlier(step.name) && step.needs.is_none_or(is_earlier), "{}", step.name);
    }
}

#[test]
fn steps_take_turns_from_one_budget_and_a_small_one_does_not_pass_a_large_one() {
    let steps = [("first", 3), ("huge", 9), ("small", 1)]
        .map(|(name, cores)| Step::new(name, |shell| shell.run("true")).on(cores));
    let outcomes = run(&choose(&steps, &[]), 4, tempfile::tempdir().unwrap().path());
    let names = Vec::from_iter(outcomes.iter().map(|outcome| outcome.name));
    assert_eq!(names, ["first", "huge", "small"]);
    assert!(outcomes.is_sorted_by(|earlier, later| earlier.ended <= later.began));
}
