//! A bench's report, for people.

use kedge_load::{Counts, Part, Quantiles, Recipe, Report};

use crate::output::{grouped, table};

pub(super) fn of(report: &Report) -> String {
    [title(report), outcomes(report), waits(report), rates(report)].join("\n\n")
}

fn title(report: &Report) -> String {
    let plan = report.run.recipe.map_or("a trace".into(), |recipe| {
        let Recipe { workload, rate, seconds, seed, .. } = recipe;
        format!("{workload} at {rate} a second for {seconds} s, seed {seed}")
    });
    let part = if report.part == Part::WHOLE { "" } else { &format!(", part {}", report.part) };
    let cross = percent(report.cross_shard_share);
    format!("{plan}{part}; shards: {}, cross-shard: {cross}", report.run.shards)
}

fn outcomes(Report { counts: it, .. }: &Report) -> String {
    let counts =
        [it.offered, it.credited, it.declined, it.busy, it.returned, it.refused, it.unknown];
    let names =
        [">offered", ">credited", ">declined", ">busy", ">returned", ">refused", ">unknown"];
    table(names, [counts.map(grouped)])
}

fn waits(report: &Report) -> String {
    let row = |(name, it): (&str, Quantiles)| {
        let none = if it.count == 0 { "-" } else { "never" };
        let [min, p50, p99, p999, max, worst] =
            [it.min, it.p50, it.p99, it.p999, it.max, it.worst_shard_p99]
                .map(|wait| wait.map_or(none.into(), |ms| format!("{ms:.1}")));
        [name.to_owned(), min, p50, p99, p999, max, worst]
    };
    let stages = [
        ("due to acknowledged", report.ack_ms),
        ("due to final", report.final_ms),
        ("due to credited, cross-shard", report.credit_ms),
        ("acknowledged to credited", report.ack_to_credit_ms),
    ];
    let reads = [
        ("a balance read", report.balance_ms),
        ("a status check", report.status_ms),
        ("a statement page", report.statement_ms),
    ];
    let reads = reads.into_iter().filter_map(|(name, waits)| Some((name, waits?)));
    let stages = stages.into_iter().chain(reads);
    table(["ms", ">min", ">p50", ">p99", ">p99.9", ">max", ">worst shard's p99"], stages.map(row))
}

fn rates(report: &Report) -> String {
    let known = |number: Option<f64>| number.map_or("-".into(), |it| format!("{it:.2}"));
    let longest_gap = report.longest_ack_gap_ms.iter().copied().reduce(f64::max);
    let lines = [
        ("final transfers a second", grouped(report.final_per_s.round() as u64)),
        ("admitted", percent(report.admitted_share)),
        ("answers that asked for a retry", grouped(report.counts.refusals)),
        ("a shard's longest silence, ms", known(longest_gap)),
        ("blocks a second a shard", known(report.observed.blocks_per_shard_per_s)),
        ("proof CPU a block, ms", known(report.observed.proof_cpu_ms_per_block)),
        ("the generator's own p99 lag, ms", known(report.generator.lag_p99_ms)),
    ];
    let Counts { resent, diverted, .. } = report.counts;
    let routed = [("late calls sent twice", resent), ("calls kept from a slow teller", diverted)];
    let routed = routed.into_iter().filter(|it| it.1 > 0).map(|(name, it)| (name, grouped(it)));
    let lines =
        lines.into_iter().chain(routed).map(|(name, value)| format!("{name:<32}{value:>10}"));
    Vec::from_iter(lines).join("\n")
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}
