use clap::Parser;

use super::{report::Phase, *};

/// The calm, the onset, the rest of the trouble, and the time after it.
fn drill(line: &str) -> [Phase; 4] {
    let line = format!("regions {line}");
    let timings = run(&Options::parse_from(line.split(' '))).unwrap();
    println!("{line}\n{timings}");
    timings.phases.try_into().unwrap()
}

#[test]
fn a_lost_region_costs_under_five_seconds_and_its_return_nothing() {
    for line in ["cut-off --region a", "power-loss --region a", "cut-off --region b"] {
        let [calm, onset, away, after] = drill(&format!("{line} --seconds 6"));
        assert!(calm.credited_p99_ms <= 1200 && calm.worst_shard_p99_ms <= 1300);
        assert!(calm.acknowledged_p99_ms <= 20 + 30);

        assert!(onset.credited_longest_ms <= 5000 && onset.most_moves <= 1);
        assert!(away.credited_p99_ms <= 1700 && away.most_moves == 0);
        assert!(after.credited_p99_ms <= away.credited_p99_ms);
        assert!(after.most_moves == onset.most_moves && after.acknowledged_longest_ms <= 200);
    }
}

/// With four shards a bundle is a sixth of a block, and one of each three comes just before a seal.
#[test]
fn a_large_bundle_just_before_a_seal_delays_no_proof() {
    let line =
        "regions --spare-cores --shards 4 --rate 160 --accounts 64 --proof-percent 102 --seconds 5";
    let timings = run(&Options::parse_from(line.split(' '))).unwrap();
    assert!(timings.phases[0].worst_shard_p99_ms <= 950, "{timings}");
}

/// A few proofs go to distant verifiers by chance, so a calm of seconds is too small a sample.
#[test]
fn proofs_are_verified_at_home() {
    let timings = run(&Options::parse_from("regions none --seconds 40".split(' '))).unwrap();
    let crossed =
        |kind| timings.phases[0].wide_bytes_by_kind.get(kind).copied().unwrap_or_default();
    let proofs = crossed("Proof") + crossed("SegmentPreloaded") + crossed("ProofPreloaded");
    assert!(
        5 * proofs < crossed("Segment") + crossed("SegmentBegun"),
        "proofs are not verified at home"
    );
}

/// The costs are those of 4,700 payments a second. A member that returns then has the log long before
/// it has executed it.
#[test]
fn a_region_that_returns_with_much_to_execute_holds_up_no_proof() {
    let [.., after] = drill("cut-off --shards 4 --seconds 4 --check-us 2600 --verify-us 1400");
    assert!(after.credited_longest_ms <= 1900);
}

#[test]
fn entries_cross_to_a_region_of_two_seats_only_once() {
    let line = "regions --shards 2 --rate 400 --seconds 1";
    let timings = run(&Options::parse_from(line.split(' '))).unwrap();
    let crossed = &timings.phases[0].wide_bytes_by_kind;
    // Two whole copies, and the third follower's appends without their payloads.
    assert!((1..crossed["Committee"] / 3).contains(&crossed["RelayedAppend"]), "{crossed:?}");
    assert!(!crossed.contains_key("RelayedPayloads"), "{crossed:?}");
}

#[test]
fn a_region_that_half_fails_moves_each_lead_at_most_twice() {
    for line in ["lossy", "between --region c", "congested --congested-kbit 2000"] {
        let [_, onset, rest, _] = drill(&format!("{line} --shards 3 --seconds 12"));
        assert!(onset.most_moves + rest.most_moves <= 2);
        let longest_ms = onset.credited_longest_ms.max(rest.credited_longest_ms);
        assert!(longest_ms <= 10_000 || line.starts_with("congested"));
    }
}

#[test]
fn a_survivor_that_restarts_ten_seconds_after_a_region_is_lost_costs_under_two_seconds() {
    for region in ["a", "b"] {
        let [.., rest, _] =
            drill(&format!("second-fault --region {region} --shards 2 --seconds 4"));
        assert!(rest.acknowledged_longest_ms < 2000);
    }
}

/// A drill in which only shard 0 pays, and hosts steal as `flags` say.
fn stolen(flags: &str) -> [Phase; 4] {
    drill(&format!("stolen --shards 2 --one-way --spare-cores --rate 50 --accounts 16 {flags}"))
}

/// The probation is over a minute after the move.
#[test]
fn a_lead_leaves_a_region_whose_members_both_lose_half_their_time_and_comes_back_once() {
    let [calm, onset, rest, after] = stolen("--stolen 50,50 --seconds 24");
    assert_eq!([onset.most_moves, rest.most_moves, after.most_moves], [1, 0, 1]);
    assert!(rest.credited_p99_ms <= calm.credited_p99_ms + 70);
}

/// Timers miss the first kind of stall, and the kernel the second.
#[test]
fn the_main_shards_lead_leaves_such_a_region_too_however_the_time_is_lost() {
    for kind in ["--burst-ms 3", "--uncounted"] {
        let [calm, onset, rest, _] =
            stolen(&format!("--stolen-from-main 50,50 {kind} --seconds 4"));
        assert_eq!([onset.most_moves, rest.most_moves], [1, 0]);
        assert!(rest.credited_p99_ms <= calm.credited_p99_ms + 70);
    }
}

#[test]
fn a_lead_stays_where_it_is_while_all_five_lose_as_much_or_its_region_loses_little() {
    for percents in ["50,50,50,50,50", "12,12"] {
        let phases = stolen(&format!("--stolen {percents} --burst-ms 15 --seconds 8"));
        assert_eq!(phases.map(|it| it.most_moves), [0; 4]);
    }
}

#[test]
fn members_that_lose_time_in_spells_are_dealt_nothing_between_the_spells() {
    let flags = "--stolen 0,65,65 --burst-ms 4 --spell-ms 1500 --seconds 12 --seed 3";
    let [calm, _, rest, _] = stolen(flags);
    assert!(rest.credited_p99_ms <= calm.credited_p99_ms + 100);
}

#[test]
fn a_segment_is_copied_soon_after_its_prover_begins_to_lose_time() {
    let added_ms = (1..=4).map(|seed| {
        let [calm, onset, ..] =
            stolen(&format!("--stolen 0,0,50 --burst-ms 4 --seconds 1 --seed {seed}"));
        onset.credited_longest_ms.saturating_sub(calm.credited_longest_ms)
    });
    let mean_ms = added_ms.sum::<u64>() / 4;
    assert!(mean_ms <= 280, "{mean_ms} ms");
}

/// K61. A proof takes three times its cost, and blocks stay as large.
#[test]
#[should_panic(expected = "a credit took")]
fn a_lost_region_costs_under_five_seconds_while_members_are_short_of_processor_time() {
    let [sound, short] = [105, 300].map(|percent| {
        let flags = format!("--proof-percent {percent} --check-us 2600 --shards 3 --seconds 6");
        let [_, onset, ..] = drill(&format!("power-loss {flags}"));
        onset.credited_longest_ms
    });
    assert!(sound <= 5000);
    assert!(short <= 5000, "a credit took {short} ms");
}
