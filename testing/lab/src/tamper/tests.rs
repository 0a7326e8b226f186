use std::num::NonZeroUsize;

use indicatif::ProgressBar;

use super::*;
use crate::Findings;

fn report(cases: u64, threads: usize) -> Report {
    run(&Options { cases, seed: 1, threads: NonZeroUsize::new(threads) }, &ProgressBar::hidden())
}

#[test]
fn no_tampered_block_is_accepted_and_no_honest_one_rejected() {
    let report = report(3000, 2);
    assert!(report.passed(), "{report}");
    assert_eq!((report.cases, report.kinds.len()), (3000, kind::all().len()));
    assert_eq!(report.honest_records.len(), 9, "every sort of record: {:?}", report.honest_records);
    assert!(report.controls > report.honest / 2);
    for (in_segments, all) in [
        (report.cases_in_segments, report.cases),
        (report.honest_in_segments, report.honest),
        (report.controls_in_segments, report.controls),
    ] {
        assert!((all / 4..all * 3 / 4).contains(&in_segments), "{in_segments} of {all} are cut");
    }
}

#[test]
fn a_borrowed_segment_that_joins_up_is_no_false_alarm() {
    let options = Options { cases: 2000, seed: 1_799_139_971, threads: NonZeroUsize::new(2) };
    let mut report = run(&options, &ProgressBar::hidden());

    // A change to the forger makes a seed draw other cases. This one is rare, so the search for it
    // begins at the batch where it was last found.
    let name = "segments/of another block";
    let kinds = Vec::from_iter(kind::all().into_iter().filter(|kind| kind.name == name));
    let has_joined_up = (194..4000).any(|number| {
        let mut batch = Batch::new(options.seed, number, &mut report);
        (0..20).for_each(|case| batch.run_case(&kinds, case));
        report.outcomes[name].reasons.contains_key("Mismatch(Inputs)")
    });
    assert!(has_joined_up && report.passed(), "{report}");
}

#[test]
fn the_findings_do_not_depend_on_the_threads() {
    assert_eq!(report(BATCH_CASES + 100, 1), report(BATCH_CASES + 100, 3));
}

#[test]
fn the_forger_takes_no_bundle_for_lawful_that_the_rules_would_refuse() {
    let (mut random, mut offered) = (Random::seed_from_u64(1), 0);
    let history = History::new(&mut random);
    let genesis = &history.ledger.genesis;
    for scene in &history.scenes {
        for is_full in [false, true] {
            let mut forger = Forger::new(&history, scene, &mut random);
            if is_full {
                forger.vault.books.balances = genesis.supply;
            } else {
                forger.vault.accounts.clear();
            }
            let Some(evidence) = forger.due_bundle() else { continue };
            let executed = forger.vault.execute(genesis, history.ledger.piece([evidence.into()]));
            assert_ne!(executed.unwrap().0, []);
            offered += 1;
        }
    }
    assert_ne!(offered, 0);
}

fn report_on(attack: Attack) -> Report {
    let mut report = Report::default();
    Batch::new(1, 0, &mut report).run_case(&[Kind { name: "trial", attack }], 0);
    assert!(!report.passed());
    assert_eq!(report.outcomes["trial"].first_failure, Some(0));
    report
}

#[test]
fn an_accepted_case_fails_the_run() {
    assert_eq!(report_on(Attack::Invalid(|it| it.keep_the_rules(), kind::ANY_REASON)).accepted, 1);
}

#[test]
fn a_case_that_only_the_signatures_catch_fails_the_run() {
    let attack = Attack::Signatures(|it| it.keep_the_rules(), kind::rejected!(Mismatch(_)));
    assert_eq!(report_on(attack).unexpected, 1);
}

#[test]
fn an_attack_that_changes_nothing_is_no_case_and_fails_the_run() {
    let report = report_on(Attack::Invalid(|it| it.seal(), kind::ANY_REASON));
    assert_eq!((report.cases, report.unexpected), (0, 1));
}
