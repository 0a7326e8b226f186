use kedge_ledger::{
    Amount, BucketMap,
    testing::{account, shard},
};

use super::*;
use crate::{Outcome, Payment, Row};

fn measure<'a>(part: &str, rows: impl IntoIterator<Item = &'a Row>) -> Measurements {
    let run = Run {
        ledger: "test".into(),
        shards: 2,
        nodes: 15,
        accounts: 10,
        recipe: None,
        give_up_ms: None,
        start_unix_ms: 0,
        step_ms: 1000,
    };
    let mut measurements = Measurements::new(run, part.parse().unwrap());
    let map = BucketMap::dealt(2);
    for row in rows {
        let [from, to] = [row.payment.payer, row.payment.payee].map(|it| map.shard_of(it));
        measurements.record(row, from, from != to);
    }
    measurements
}

/// Even accounts are on shard 0. Waits are in milliseconds after due, and 0 is never.
fn row(due_ms: u64, (payer, payee): (u64, u64), outcome: Outcome, waits: [u64; 3]) -> Row {
    let (payer, payee) = (account(payer), account(payee));
    let payment = Payment { due_us: due_ms * 1000, payer, payee, amount: Amount(1) };
    let [acked_us, final_us, credited_us] =
        waits.map(|wait| (wait > 0).then_some((due_ms + wait) * 1000));
    Row { payment, outcome, acked_us, final_us, credited_us }
}

#[test]
fn quantiles_are_by_nearest_rank_and_never_too_low() {
    let rows: Vec<_> = (1..=1000).map(|ms| row(0, (0, 1), Outcome::Credited, [ms; 3])).collect();
    let found = measure("1/1", &rows).report().credit_ms;
    assert_eq!((found.count, found.min, found.max), (1000, Some(1.0), Some(1000.0)));
    for (found, exact) in [(found.p50, 500.0), (found.p99, 990.0), (found.p999, 999.0)] {
        assert!((exact..=exact * 1.001).contains(&found.unwrap()), "{found:?} for {exact}");
    }
}

#[test]
fn a_payment_that_never_completes_is_infinitely_late() {
    for (outcome, acked) in [(Outcome::Busy, 1), (Outcome::Refused, 0), (Outcome::Unknown, 1)] {
        let mut rows = vec![row(0, (0, 1), Outcome::Credited, [1, 2, 2]); 198];
        rows.extend([row(0, (1, 0), outcome, [acked, 0, 0]); 2]);
        let found = measure("1/1", &rows).report().credit_ms;
        assert_eq!((found.p99, found.p999, found.max), (Some(2.0), None, None));
        assert_eq!(found.worst_shard_p99, None);
    }
}

#[test]
fn each_figure_covers_the_payments_that_it_should() {
    let rows = [
        row(1000, (0, 1), Outcome::Credited, [1, 1500, 1600]),
        row(1000, (0, 2), Outcome::Credited, [2, 2000, 2]),
        row(1000, (0, 1), Outcome::Declined, [1, 9000, 0]),
        row(1000, (0, 3), Outcome::Returned, [1, 1500, 0]),
    ];
    let report = measure("1/1", &rows).report();
    assert_eq!((report.ack_ms.count, report.final_ms.count, report.credit_ms.count), (4, 4, 1));
    assert_eq!((report.credit_ms.max, report.ack_to_credit_ms.max), (Some(1600.0), Some(1599.0)));
    assert_eq!((report.cross_shard_share, report.admitted_share), (0.75, 1.0));
    assert_eq!(report.final_per_s, 1.5);
    let rates = |point: &Point| (point.offered_per_s, point.final_per_s, point.credited_per_s);
    let timeline: Vec<_> = report.timeline.iter().map(rates).collect();
    assert_eq!(timeline, [(0.0, 0.0, 0.0), (4.0, 0.0, 1.0), (0.0, 2.0, 1.0), (0.0, 1.0, 0.0)]);
}

#[test]
fn a_gap_in_acknowledgements_counts_even_if_it_never_ends() {
    let mut measurements = measure("1/1", []);
    for (number, at_ms) in [(0, 10), (1, 10), (0, 20), (0, 320), (0, 330)] {
        measurements.note_ack(shard(number), at_ms * 1000);
    }
    measurements.record(&row(5010, (1, 0), Outcome::Refused, [0; 3]), shard(1), true);
    assert_eq!(measurements.report().longest_ack_gap_ms, [300.0, 5000.0]);
}

#[test]
fn the_parts_of_a_run_merge_through_their_files_into_the_report_of_the_whole() {
    let rows: Vec<_> = (0..3000)
        .map(|at| match at % 7 {
            0 => row(at, (at, at / 2), Outcome::Busy, [3, 900 + at, 0]),
            _ => row(at, (at, at / 2), Outcome::Credited, [1 + at % 9, 1000 + at, 1100 + at * 3]),
        })
        .collect();
    let part = |name, parity| {
        let own = rows.iter().filter(|row| row.payment.payer.get() % 2 == parity);
        serde_json::from_str(&serde_json::to_string(&measure(name, own)).unwrap()).unwrap()
    };
    let merged = Measurements::merge(vec![part("2/2", 1), part("1/2", 0)]).unwrap();
    assert_eq!(merged.report(), measure("1/1", &rows).report());
}

#[test]
fn parts_that_are_missing_repeated_or_of_another_run_do_not_merge() {
    let merge =
        |names: &[&str]| Measurements::merge(names.iter().map(|it| measure(it, [])).collect());
    for names in [&[][..], &["2/2"], &["1/2", "1/2"], &["1/2", "2/3"], &["1/2", "2/2", "2/2"]] {
        assert_eq!(merge(names), Err(MergeError::Parts));
    }
    let mut later = measure("2/2", []);
    later.run.start_unix_ms += 1;
    let part = later.part;
    assert_eq!(
        Measurements::merge(vec![measure("1/2", []), later]),
        Err(MergeError::OtherRun(part))
    );
}

#[test]
fn what_the_nodes_said_is_the_mean_over_the_parts_that_watched_any() {
    let parts = [("1/3", Some(1.0)), ("2/3", Some(2.0)), ("3/3", None)].map(|(part, blocks)| {
        let mut part = measure(part, []);
        part.observed.blocks_per_shard_per_s = blocks;
        part
    });
    let whole = Measurements::merge(parts.into()).unwrap();
    let expected = Observed { blocks_per_shard_per_s: Some(1.5), proof_cpu_ms_per_block: None };
    assert_eq!(whole.observed, expected);
}
