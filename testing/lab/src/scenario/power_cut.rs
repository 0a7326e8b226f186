//! All machines lose power, and some stay dead. That must stop their own shards, and no others.

use anyhow::{Result, ensure};
use kedge_ledger::{NodeId, ShardId};
use kedge_load::Row;

use super::{Flags, Load, Plot, Report, Run, Size, payments::to_seconds};

const WARM_UP: f64 = 4.0;
const AFTERWARDS: f64 = 3.0;
const PAYING_S: f64 = 20.0;

/// `--seconds` is how long the `dead` stay so. They then return, so that every balance can be checked.
pub(super) async fn play(flags: &Flags, dead: &[NodeId]) -> Result<Report> {
    let size = flags.size(Size::peak(25.0), Size { shards: 3, ..Size::small(15.0) });
    let back = WARM_UP + size.seconds;
    let load = Load::peak(&size, back + AFTERWARDS)?;
    let (mut restarted, mut verdict) = (f64::INFINITY, String::new());
    let run = Run::new("power cut", &size, &load, async |stage| {
        let nodes = stage.ledger.nodes();
        ensure!(
            dead.iter().all(|it| nodes.contains(it)),
            "--dead names a node that does not exist"
        );
        stage.at(WARM_UP).await;
        stage.ledger.cut_power()?;
        restarted = stage.mark("power cut");
        nodes.iter().filter(|it| !dead.contains(it)).try_for_each(|&it| stage.ledger.revive(it))?;
        stage.at(back).await;
        let status = stage.ledger.operate(&["status", "--cluster", "cluster.toml"]).await;
        verdict =
            status.map_or_else(|error| error.to_string(), |()| "`kedge status` succeeded".into());
        stage.mark("the dead return");
        dead.iter().try_for_each(|&node| stage.ledger.revive(node))
    })
    .await?;

    let is_sound =
        |shard: ShardId| !dead.iter().any(|it| matches!(it, NodeId::Shard(of, _) if *of == shard));
    let since = run.payments().due(restarted..back);
    let until_all = |stage: fn(&Row) -> Option<u64>| {
        let first = |payer| {
            let own = since.between(|from, to| from == payer && to != payer && is_sound(to));
            own.rows().filter_map(stage).min().map_or(f64::INFINITY, to_seconds)
        };
        size.shards().filter(|&it| is_sound(it)).map(first).fold(0.0, f64::max) - restarted
    };
    let mut report = Report::new("power-cut", &size);
    let bound = PAYING_S.min(size.seconds);
    report.at_most(
        "until every sound shard acknowledges",
        until_all(|row| row.acked_us),
        bound,
        "s",
    );
    report.at_most("until each has paid another", until_all(|row| row.credited_us), bound, "s");
    report.note(verdict.trim());
    report.plot = Plot::of(&run, None);
    report.runs.push(run);
    Ok(report)
}
