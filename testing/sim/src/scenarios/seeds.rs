//! The simulator itself.

use indicatif::ProgressBar;
use kedge_service::Request;
use strum::VariantArray;

use super::{Check, Plan, Run, committee};
use crate::{
    Options,
    agenda::{Time, seconds},
    coverage::Path,
    hostile, play_harsh, play_hostile, play_mixed, play_storm, run,
};

#[test]
fn every_promise_holds_in_a_few_dozen_storms() {
    let options = Options {
        seeds: 0..36,
        trace: false,
        hostile: false,
        harsh: false,
        regions: false,
        mixed: false,
        threads: None,
    };
    let report = run(&options, &ProgressBar::hidden());
    assert_eq!((report.seeds, &report.failed[..]), (36, &[][..]), "{report}");
    assert!(report.paths.contains_key("leads_passed_for_placement"), "{report}");
    assert!(report.paths.contains_key("switched_off_exits"), "{report}");
}

/// The storm that first showed K92. `stored.rs` has its story.
#[test]
fn a_read_of_evicted_history_is_answered_in_time_while_the_store_is_slow() {
    assert_eq!(play_mixed(168, false).failure, None);
}

/// The storm that first showed TS1. `keys.rs` has its story.
#[test]
fn every_lookup_of_keys_is_answered_in_a_mixed_storm() {
    assert_eq!(play_mixed(135, false).failure, None);
}

/// Four members are drained, and the segment that the fifth sent to its gatherer was lost.
#[test]
fn a_block_is_proved_though_its_only_prover_has_lost_a_segment() {
    assert_eq!(play_storm(1_022_298, false).failure, None);
}

#[test]
fn the_audit_waits_for_an_entry_that_is_still_travelling() {
    assert_eq!(play_storm(200_831, false).failure, None);
}

#[test]
fn tills_can_be_read_once_a_full_shard_has_had_its_pause() {
    assert_eq!(play_mixed(150_177, false).failure, None);
}

#[test]
fn tellers_pay_each_key_once_in_a_dozen_storms() {
    let play = |seed| Run::new(Plan::draw(seed).with_tellers(100), false).play();
    let outcomes = Vec::from_iter((0..12).map(play));
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert_eq!(outcome.failure, None, "seed {seed}");
    }
    for path in [
        Path::KeysCancelled,
        Path::KeysExpired,
        Path::KeysPaid,
        Path::KeysReused,
        Path::SplitsPaid,
        Path::SplitsUndone,
        Path::TellerBatchesUnknown,
        Path::TellerCallsLost,
        Path::TellerKeysRetraced,
        Path::TellerLanesLost,
        Path::TellerReplays,
        Path::TellerRequestsSkipped,
    ] {
        assert!(outcomes.iter().any(|it| it.paths.get(path) > 0), "nothing leads to {path}");
    }
    assert_eq!(outcomes[0], play(0));
}

/// The clocks stand still, so resends alone must empty the tills.
#[test]
fn a_marketplaces_calls_each_happen_once_in_a_dozen_storms() {
    let play = |seed| {
        let mut run = Run::new(Plan::draw(seed).with_market(100), false);
        run.tellers.are_clocks_still = true;
        run.play()
    };
    let outcomes = Vec::from_iter((0..12).map(play));
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert_eq!(outcome.failure, None, "seed {seed}");
    }
    let deals = ["payment", "sweep", "exchange", "hold", "ending", "refund", "update", "limit"];
    let others = [Path::HoldsExpired, Path::HoldsNotEndedTwice, Path::RefundsCapped];
    for path in deals.map(Path::Deal).into_iter().chain(others) {
        assert!(outcomes.iter().any(|it| it.paths.get(path) > 0), "nothing leads to {path}");
    }
}

#[test]
fn every_step_of_a_request_keeps_the_rules_in_a_dozen_storms() {
    let play = |seed| Run::new(Plan::draw(seed).with_bank(100), false).play();
    let outcomes = Vec::from_iter((0..12).map(play));
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert_eq!(outcome.failure, None, "seed {seed}");
    }
    let steps = ["pay", "sweep", "hold", "release", "limit", "rekey", "open", "freeze", "close"];
    let of_entries =
        ["compute", "check", "open_child", "adjust", "capture", "remote_debits", "max"];
    let travel = ["set_out", "went_on", "done", "declined", "credited", "refunded", "returned"];
    let steps = steps.into_iter().chain(of_entries).map(Path::Step);
    for path in steps.chain(travel.map(Path::Entry)).chain([
        Path::RecordsExpired,
        Path::RecordsLent,
        Path::RecordsOfNothingPaid,
        Path::HoldSlotsUsedAgain,
        Path::HoldsNotEndedTwice,
        Path::NamesRefused,
        Path::RecordsAgainstTerms,
        Path::RecordsIssued,
        Path::StepsNotAllowed,
    ]) {
        assert!(outcomes.iter().any(|it| it.paths.get(path) > 0), "nothing leads to {path}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let outcomes = [100, 101, 102, 103].map(|seed| play_storm(seed, false));
    assert_eq!(outcomes, [100, 101, 102, 103].map(|seed| play_storm(seed, false)));
    assert_ne!(outcomes[0].digest, outcomes[1].digest);
}

#[test]
fn every_promise_holds_in_a_dozen_harsh_storms() {
    let options = Options {
        seeds: 0..12,
        trace: false,
        hostile: false,
        harsh: true,
        regions: false,
        mixed: false,
        threads: None,
    };
    let report = run(&options, &ProgressBar::hidden());
    assert_eq!((report.seeds, &report.failed[..]), (12, &[][..]), "{report}");
    assert!(report.faults.keys().any(|it| it.starts_with("decay_")), "{report}");
    assert_eq!(play_harsh(100, false), play_harsh(100, false));
}

/// The storm that first showed ST41. `retention/copies.rs` has its story.
#[test]
fn a_member_finds_all_of_its_history_after_a_harsh_storm() {
    assert_eq!(play_harsh(63391, false).failure, None);
}

/// The storm that first showed SI15: a clock jumps, and its member reads back a log with a flipped bit.
#[test]
fn no_member_stops_on_a_disk_that_a_harsh_storm_counts_as_good() {
    assert_eq!(play_harsh(62440, false).failure, None);
}

#[test]
fn a_stopped_shard_stops_no_other_after_a_storm_that_repeats_old_messages() {
    assert_eq!(play_harsh(72408, false).failure, None);
}

#[test]
fn no_hostile_request_breaks_anything_in_a_few_dozen_scripts() {
    let options = Options {
        seeds: 0..36,
        trace: false,
        hostile: true,
        harsh: false,
        regions: false,
        mixed: false,
        threads: None,
    };
    let report = run(&options, &ProgressBar::hidden());
    assert_eq!((report.seeds, &report.failed[..]), (36, &[][..]), "{report}");
    let requests = hostile::NAMES.split_whitespace().map(|it| format!("hostile_{it}"));
    let messages = hostile::Kind::VARIANTS.iter().map(|it| format!("traitor_{it}"));
    for request in requests.chain(messages) {
        assert!(report.faults.contains_key(&request), "there is no {request}:\n{report}");
    }
    // Requests that were all refused would show nothing.
    let records = ["paid", "credited", "returned", "no_funds", "cancelled", "opened", "adopted"];
    for path in records.map(|it| format!("records_{it}")) {
        assert!(report.paths.contains_key(&path), "nothing leads to {path}:\n{report}");
    }
}

#[test]
fn a_hostile_script_replays_exactly() {
    assert_eq!(play_hostile(100, false), play_hostile(100, false));
}

/// One dead and two empty disks are outside the fault model, and the last resort then loses a payment.
#[test]
fn the_oracle_notices_an_acknowledgement_that_is_rolled_back() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [first, second, lagging @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.network.cut(&[leader], &lagging, Time::MAX);
    run.pay(0, 1)?;
    run.cut_power(&[leader])?;
    for node in [first, second] {
        run.restart_empty(node)?;
    }
    run.run_for(seconds(2))?;
    for node in [first, second] {
        run.call(node, Request::ForceStart(Vec::from_iter(leader.seat())))?;
    }
    let verdict = run.run_loaded(seconds(2)).and_then(|()| run.finish());
    assert_eq!(verdict.expect_err("the payment was lost").promise, "P3");
    Ok(())
}
