//! A ledger doubles under steady load, by the operator's own commands. Clients are told nothing.

use std::collections::BTreeSet;

use anyhow::Result;
use kedge_ledger::{BUCKETS, BucketId};
use kedge_load::{Outcome, Row};

use super::{Calm, Flags, Load, Payments, Report, Run, Series, Size, failover::SAME};

const WARM_UP: f64 = 5.0;
/// How long the payment of an account that moves may wait to be acknowledged.
const MOVING_MS: f64 = 4000.0;

/// `--seconds` is how long the load goes on after the growing has begun.
pub(super) async fn play(flags: &Flags) -> Result<Report> {
    let full = Size { shards: 2, rate: 2500.0, ..Size::peak(45.0) };
    let size = flags.size(full, Size { rate: 500.0, ..Size::small(25.0) });
    let load = Load::peak(&size, WARM_UP + size.seconds)?;
    let calm = Calm::new(flags, &size, &load).await?;
    let (mut admitted, mut even, mut map) = (f64::INFINITY, f64::INFINITY, size.map());
    let run = Run::new("growing", &size, &load, async |stage| {
        stage.at(WARM_UP).await;
        stage.mark("prepare");
        stage.ledger.add_committees(size.shards).await?;
        admitted = stage.mark("rebalance");
        stage.ledger.operate(&["rebalance", "--cluster", "cluster.toml"]).await?;
        even = stage.mark("even");
        map = stage.ledger.client.refresh_map().await;
        Ok(())
    })
    .await?;

    let before = size.map();
    let moved: BTreeSet<_> =
        BucketId::first(BUCKETS).filter(|&it| map.home(it) != before.home(it)).collect();
    let payer_moves = |row: &Row| moved.contains(&row.payment.payer.bucket());
    let stays = |row: &Row| !payer_moves(row) && !moved.contains(&row.payment.payee.bucket());
    let (all, mut report) = (run.payments(), Report::new("grow", &size));
    let failed = all.count() - all.ended(Outcome::Credited);
    report.at_most(format!("of {} payments, not credited", all.count()), failed, 0.0, "");
    report.at_most("from the first command until even", even - WARM_UP, size.seconds, "s");
    let moving = all.only(payer_moves);
    report.at_most(
        "a moving account's slowest acknowledgement",
        moving.ack().max(),
        MOVING_MS,
        "ms",
    );
    let [others, usual] = [&all, &calm.payments()].map(|it| it.due(WARM_UP..even).only(stays));
    report.at_most("the others' ack p99", others.ack().p99(), SAME * usual.ack().p99(), "ms");
    report.at_most(
        "the others' credit p99",
        others.credit().p99(),
        SAME * usual.credit().p99(),
        "ms",
    );
    report.note(format!(
        "admitting took {:.2} s, and {} buckets moved",
        admitted - WARM_UP,
        moved.len()
    ));
    report.note(format!("others: {others}\nthe same, calm: {usual}"));

    let slowest = |it: &Payments| it.ack().max();
    let lines = [
        Series::by_due("moving: slowest ack", &moving, slowest),
        Series::by_due("the others' credit", &all.only(stays), |it| it.credit().p99()),
    ];
    Ok(report.comparing(run, &calm).with_waits(lines))
}
