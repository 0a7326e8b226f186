//! Spares and healers, with the operator's keys deleted. The load's client keeps its first cluster file.

use std::time::Duration;

use anyhow::{Result, ensure};
use kedge_ledger::{NodeId, SEATS, ShardId, Vacancy};
use kedge_load::Outcome;
use kedge_service::{Readiness, Request, Status};
use tokio::time::sleep;

use super::{Fault, Flags, Load, Plot, Report, Run, Size, Stage};
use crate::local::fleet::zone;

/// The spares are admitted in this time, and the healers see the ledger whole.
const WARM_UP: f64 = 8.0;
const AFTERWARDS: f64 = 10.0;
const SPARES: u16 = 3;
const HEALERS: [&str; 2] = ["healer-0", "healer-1"];
const WHOLE_S: f64 = 60.0;
/// A scenario fails if what it waits for takes this long, however slow the machine.
const PATIENCE_S: f64 = 600.0;
const POLL: Duration = Duration::from_millis(100);
/// Long enough for a leader to excuse a silent seat, if it could.
const PAUSE_S: f64 = 10.0;

/// `--seconds` is how long the load goes on after the first two deaths.
pub(super) async fn heal(flags: &Flags) -> Result<Report> {
    let (size, shard) = (size(flags, 45.0, false), ShardId::new(0)?);
    let load = Load::peak(&size, WARM_UP + size.seconds + AFTERWARDS)?;
    let [mut died, mut seated, mut whole, mut again] = [f64::INFINITY; 4];
    let run = Run::new("healing", &size, &load, async |stage| {
        begin(stage, &size).await?;
        let first = [stage.leader(Some(shard)).await?, stage.follower(Some(shard)).await?];
        died = stage.mark("two die");
        first.iter().try_for_each(|&node| stage.ledger.strike(Fault::Killed, node))?;
        until(stage, shard, "a seat is vacated", |all| {
            all.iter().any(|it| !it.vacancies.is_empty() || it.generation.0 > 0)
        })
        .await?;
        stage.ledger.kill_healer(HEALERS[0])?;
        seated = stage.mark("a healer dies");
        until(stage, shard, "five are healthy", is_whole).await?;
        whole = stage.mark("whole");

        stage.at(WARM_UP + size.seconds).await;
        again = stage.mark("two more die");
        let mut rest =
            Stage::members(Some(shard)).into_iter().filter(|it| !first.contains(it)).take(2);
        rest.try_for_each(|node| stage.ledger.strike(Fault::Killed, node))
    })
    .await?;

    let mut report = Report::new("heal", &size);
    report.at_most("until five are healthy", whole - died, WHOLE_S, "s");
    let touching = run.payments().between(|from, to| from == shard || to == shard);
    let afterwards = touching.due(again..again + AFTERWARDS).ack().max();
    report.at_most("the slowest acknowledgement once two more are dead", afterwards, 5000.0, "ms");
    report.note(format!("the first seat was vacant after {:.1} s", seated - died));
    report.note(format!("its payments before: {}", touching.due(1.0..died - 2.0)));
    report.note(format!("while spares caught up: {}", touching.due(seated..whole)));
    Ok(conclude(report, run))
}

/// `--seconds` is how long the zone is cut off. Healers reach it meanwhile, which misleads them most.
pub(super) async fn partition(flags: &Flags) -> Result<Report> {
    let size = size(flags, 30.0, true);
    let load = Load::peak(&size, WARM_UP + size.seconds + AFTERWARDS)?;
    let run = Run::new("partition", &size, &load, async |stage| {
        begin(stage, &size).await?;
        let mut far = stage.ledger.nodes();
        far.retain(|node| node.seat().map(zone) == Some(2));
        let cut = stage.mark("a zone is cut off");
        far.iter().try_for_each(|&node| stage.ledger.strike(Fault::CutOff, node))?;
        stage.at(cut + size.seconds).await;
        let mended = stage.mark("mended");
        far.iter().try_for_each(|&node| stage.ledger.revive(node))?;
        for shard in size.shards() {
            until(stage, shard, "five are healthy", is_whole).await?;
        }
        stage.at(mended + AFTERWARDS).await;
        let used = stage.ledger.client.roster().await?.roster.refills().count();
        ensure!(used == 0, "the partition has used {used} spares");
        Ok(())
    })
    .await?;
    let mut report = Report::new("heal-partition", &size);
    report.note("no spare was used");
    Ok(conclude(report, run))
}

/// An amendment that revoked one of the last three active seats would stop the shard for good. The
/// script asks for the vacancy itself, as a healer that then stalls, so that the amendment is surely late.
pub(super) async fn late(flags: &Flags) -> Result<Report> {
    let (size, shard) = (size(flags, 45.0, false), ShardId::new(0)?);
    let load = Load::peak(&size, WARM_UP + size.seconds)?;
    let [mut resumed, mut whole] = [f64::INFINITY; 2];
    let run = Run::new("late replacement", &size, &load, async |stage| {
        begin(stage, &size).await?;
        HEALERS.iter().try_for_each(|name| stage.ledger.kill_healer(name))?;
        let node = stage.follower(Some(shard)).await?;
        stage.mark(format!("{node} paused"));
        stage.ledger.strike(Fault::Paused, node)?;
        vacate(stage, shard, node).await?;

        let leader = stage.leader(Some(shard)).await?;
        let others =
            Stage::members(Some(shard)).into_iter().filter(|&it| it != node && it != leader);
        let paused = Vec::from_iter(others.take(2).chain(Stage::members(None)));
        let back = stage.mark("vacant, and back");
        stage.ledger.revive(node)?;
        stage.at(back + 1.0).await;
        paused.iter().try_for_each(|&node| stage.ledger.strike(Fault::Paused, node))?;
        stage.ledger.start_healer(HEALERS[0])?;
        stage.at(back + PAUSE_S).await;
        resumed = stage.mark("all run");
        paused.iter().rev().try_for_each(|&node| stage.ledger.revive(node))?;
        until(stage, shard, "five are healthy", is_whole).await?;
        whole = stage.mark("whole");
        let roster = stage.ledger.client.roster().await?.roster.clone();
        ensure!(roster.refills().map(|(_, it)| it.node).eq([node]), "not just {node} was replaced");
        Ok(())
    })
    .await?;
    let mut report = Report::new("late-replacement", &size);
    report.at_most("from when all run until five are healthy", whole - resumed, WHOLE_S, "s");
    Ok(conclude(report, run))
}

fn size(flags: &Flags, seconds: f64, relayed: bool) -> Size {
    let shape =
        |size| Size { zoned: true, relayed, settings: vec!["heal.after_ms=5000".into()], ..size };
    flags.size(shape(Size::peak(seconds)), shape(Size::small(seconds * 2.0 / 3.0)))
}

async fn begin(stage: &Stage, size: &Size) -> Result<()> {
    stage.ledger.add_spares(SPARES, size).await?;
    HEALERS.iter().try_for_each(|name| stage.ledger.start_healer(name))?;
    stage.at(WARM_UP).await;
    Ok(())
}

async fn vacate(stage: &Stage, shard: ShardId, node: NodeId) -> Result<()> {
    let (client, began) = (&stage.ledger.client, stage.now());
    let request =
        Request::Heal(Vacancy { node, generation: client.known_roster().generation(node) });
    while stage.statuses(Some(shard)).await.iter().all(|it| it.vacancies.is_empty()) {
        let answer = client.node(stage.leader(Some(shard)).await?).ask(request.clone()).await;
        ensure!(stage.now() < began + PATIENCE_S, "{node} is not vacated: {answer:?}");
        sleep(POLL).await;
    }
    Ok(())
}

/// Waits until `is_so` holds for the statuses of the machines that have the seats of `shard` now.
async fn until(
    stage: &Stage,
    shard: ShardId,
    what: &str,
    is_so: impl Fn(&[Status]) -> bool,
) -> Result<()> {
    let (client, began) = (&stage.ledger.client, stage.now());
    loop {
        client.catch_up(client.known_roster().edition()).await;
        let statuses = stage.statuses(Some(shard)).await;
        if is_so(&statuses) {
            return Ok(());
        }
        let states =
            Vec::from_iter(statuses.iter().map(|it| (it.node, &it.waiting_for, &it.alarms)));
        ensure!(stage.now() < began + PATIENCE_S, "gave up waiting until {what}: {states:?}");
        sleep(POLL).await;
    }
}

fn is_whole(statuses: &[Status]) -> bool {
    let is_sound = |it: &Status| {
        it.readiness == Readiness::Healthy && it.excused.is_empty() && it.called.is_empty()
    };
    statuses.len() == SEATS && statuses.iter().all(is_sound)
}

fn conclude(mut report: Report, run: Run) -> Report {
    let all = run.payments();
    let failed = all.count() - all.ended(Outcome::Credited);
    report.at_most(format!("of {} payments, not credited", all.count()), failed, 0.0, "");
    report.plot = Plot::of(&run, None);
    report.runs.push(run);
    report
}
