use super::{Verdict::*, *};
use crate::steps::STEPS;

const EXAMPLE: &[Step] = &[
    Step { name: "slow", needs: None, check: |shell| shell.run("sleep 0.2") },
    Step { name: "broken", needs: None, check: |shell| shell.run("false") },
    Step { name: "missing", needs: None, check: |shell| shell.run("./no-such-tool") },
    Step { name: "panics", needs: None, check: |_| panic!("on purpose") },
    Step { name: "second", needs: Some("slow"), check: |_| Ok(()) },
    Step { name: "third", needs: Some("second"), check: |_| Ok(()) },
    Step { name: "stranded", needs: Some("broken"), check: |_| Ok(()) },
];

fn play(names: &[&str], width: usize) -> Vec<Outcome> {
    let names = Vec::from_iter(names.iter().map(ToString::to_string));
    run(&choose(EXAMPLE, &names), width, tempfile::tempdir().unwrap().path())
}

#[test]
fn a_failure_fails_the_run_and_stops_only_the_steps_that_need_it() {
    for width in [1, 8] {
        let outcomes = play(&[], width);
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
