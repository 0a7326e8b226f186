//! What the drills do to a ledger. A fault that can fail to take hold is checked, and is an error if
//! it did not.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kedge_host::DiskSettings;
use kedge_ledger::{NodeId, ShardId};
use kedge_service::{Counter, Readiness, Status};
use tokio::time::{Instant, sleep, timeout};

use super::{WARM_UP, wide::WideLinks};
use crate::{
    local::{
        fleet::zone,
        kernel::{SlowSyncs, packets::PacketLoss},
        network::{Condition, Dialler},
    },
    scenario::{Fault, Report, Size, Stage},
};

/// A trouble outlasts the load by so many seconds, so that the last payments feel all of it.
const OVERHANG: f64 = 4.0;
/// What a sync took on a disk that was capped at 100 operations a second.
const SYNC_DELAY: Duration = Duration::from_millis(90);
const PACKET_DELAY: Duration = Duration::from_millis(100);
const PACKET_LOSS: f64 = 0.05;
/// A starved process runs and is stopped in turn, as one is that has used up a quota.
const RUNS_FOR: Duration = Duration::from_millis(25);
/// For how many seconds a lost region is away, and after how many a survivor crashes.
pub(super) const AWAY: u32 = 25;
const SECOND_FAULT: f64 = 10.0;
/// The round trips between zones. The clients are in the first.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 30, 40], [30, 0, 60], [40, 60, 0]];
const CUT_OFF: f64 = 8.0;
/// The seconds between deaths. They are no multiple of a block, so that each meets a proof elsewhere.
const DEATH_PERIOD: f64 = 5.04;
const DEAD_FOR: f64 = 3.0;
const RESTART_PERIOD: f64 = 10.0;
/// A checkpoint waits for an anchor and then for the disk, while the log grows by up to this factor.
const REPLAY_SLACK: f64 = 1.25;
const MIB: f64 = (1 << 20) as f64;
const HEALTH_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) enum Trouble {
    None,
    Slow(Part, Slowness),
    ZoneLost,
    ZoneLostRestart,
    Distance,
    Regions(Loss),
    FollowerRestarts,
    RollingRestart,
    CutOffFromMain,
    SilentDeaths,
    RepeatedRestarts,
    CommitteeRestart,
}

/// What a ledger in three regions loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    None,
    Leaders,
    AndSurvivor,
    Links(WideLinks),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Part {
    Leader,
    Prover,
    Verifier,
    MainLeader,
    /// All five members of a shard.
    Committee,
}

#[derive(Clone, Copy, Debug, derive_more::Display)]
pub(super) enum Slowness {
    #[display("slow disk")]
    Disk,
    #[display("delayed packets")]
    Delay,
    #[display("lost packets")]
    Loss,
    #[display("starved of CPU")]
    Cpu,
    #[display("throttled")]
    Throttled,
}

pub(super) struct Script<'a> {
    pub(super) stage: &'a Stage,
    pub(super) size: &'a Size,
    /// The shard to strike, where only one is.
    pub(super) shard: ShardId,
    /// When the load ends.
    pub(super) end: f64,
    /// For what only the script can see.
    pub(super) report: &'a mut Report,
}

impl Trouble {
    pub(super) fn needs_relays(self) -> bool {
        matches!(
            self,
            Self::Slow(_, Slowness::Delay | Slowness::Loss)
                | Self::Regions(Loss::Links(_))
                | Self::Distance
                | Self::CutOffFromMain
        )
    }
}

impl Script<'_> {
    /// Gives the time at which the shard was started again or mended, if that happens once.
    pub(super) async fn play(mut self, trouble: Trouble) -> Result<Option<f64>> {
        // Zones are as far apart in the warm-up as later.
        if !matches!(trouble, Trouble::Distance) {
            self.stage.at(WARM_UP).await;
        }
        match trouble {
            Trouble::None | Trouble::Regions(Loss::None) => {}
            Trouble::Regions(Loss::Links(how)) => how.afflict(self.end + OVERHANG, self).await?,
            Trouble::Regions(loss) => return self.lose_region(loss).await,
            Trouble::FollowerRestarts => self.follower_restarts().await?,
            Trouble::Slow(part, slowness) => self.slow(part, slowness).await?,
            Trouble::Distance => self.stage.ledger.shape_links(distance)?,
            Trouble::RollingRestart => self.restart_in_turn(self.stage.ledger.nodes()).await?,
            Trouble::SilentDeaths => self.silent_deaths().await?,
            Trouble::RepeatedRestarts => self.repeated_restarts().await?,
            Trouble::ZoneLost => return self.lose_zone(false).await,
            Trouble::ZoneLostRestart => return self.lose_zone(true).await,
            Trouble::CutOffFromMain => return self.cut_off_from_main().await.map(Some),
            Trouble::CommitteeRestart => return self.restart_committee().await.map(Some),
        }
        Ok(None)
    }

    async fn slow(&mut self, part: Part, slowness: Slowness) -> Result<()> {
        let (stage, shard, until) = (self.stage, Some(self.shard), self.end + OVERHANG);
        let nodes = match part {
            Part::Leader => vec![stage.leader(shard).await?],
            Part::Prover => vec![stage.follower(shard).await?],
            Part::Verifier => vec![stage.follower(None).await?],
            Part::MainLeader => vec![stage.leader(None).await?],
            Part::Committee => Stage::members(shard).to_vec(),
        };
        let afflict = async |node| {
            stage.mark(format!("{node}: {slowness}"));
            let (count, what) = match slowness {
                Slowness::Disk => (slow_disk(stage, node, until).await?, "syncs were held up"),
                Slowness::Delay => (delay(stage, node, until).await?, "ms went on one answer"),
                Slowness::Loss => (lose(stage, node, until).await?, "packets were dropped"),
                Slowness::Cpu => (starve(stage, node, 3, until).await?, "times it was stopped"),
                Slowness::Throttled => {
                    (starve(stage, node, 5, until).await?, "times it was stopped")
                }
            };
            ensure!(count > 0, "the fault did not take hold at {node}: no {what}");
            Ok(format!("{node}: {count} {what}"))
        };
        let evidence = futures_util::future::try_join_all(nodes.into_iter().map(afflict)).await?;
        self.report.note(evidence.join("; "));
        Ok(())
    }

    /// The zone's processes are frozen, since a machine that loses power closes no connection.
    async fn lose_zone(&mut self, restarts_survivor: bool) -> Result<Option<f64>> {
        let (stage, ledger) = (self.stage, &self.stage.ledger);
        let is_lost = |node: &NodeId| node.seat().is_some_and(|seat| zone(seat) == 0);
        let mut leaders = Vec::new();
        for committee in self.size.shards().map(Some).chain([None]) {
            leaders.push(stage.leader(committee).await?);
        }
        leaders.retain(is_lost);
        let leaders = Vec::from_iter(leaders.iter().map(NodeId::to_string)).join(", ");
        self.report.note(format!("leaders in the lost zone: {leaders}"));
        let lost = Vec::from_iter(ledger.nodes().into_iter().filter(is_lost));
        stage.mark("zone lost");
        lost.iter().try_for_each(|&node| ledger.strike(Fault::Paused, node))?;

        let mut started_s = None;
        if restarts_survivor {
            stage.at(WARM_UP.midpoint(self.end)).await;
            let survivor = stage.leader(Some(self.shard)).await?;
            stage.mark(format!("{survivor} asked to stop"));
            ledger.stop(survivor)?;
            started_s = Some(stage.mark("started"));
            ledger.revive(survivor)?;
        }
        // The audit is of the survivors alone, and need not wait for the others to time out.
        stage.at(self.end + OVERHANG).await;
        lost.iter().try_for_each(|&node| ledger.strike(Fault::Killed, node))?;
        Ok(started_s)
    }

    async fn lose_region(&mut self, loss: Loss) -> Result<Option<f64>> {
        let (stage, ledger) = (self.stage, &self.stage.ledger);
        let is_lost = |node: &NodeId| node.seat().is_some_and(|seat| zone(seat) == 0);
        let lost = Vec::from_iter(ledger.nodes().into_iter().filter(is_lost));
        stage.mark("region lost");
        lost.iter().try_for_each(|&node| ledger.strike(Fault::Paused, node))?;
        let mut started_s = None;
        if loss == Loss::AndSurvivor {
            stage.at(WARM_UP + SECOND_FAULT - 1.0).await;
            let leader = stage.leader(Some(self.shard)).await?;
            let mut members = Stage::members(Some(self.shard)).into_iter();
            let node = members.find(|it| !is_lost(it) && *it != leader).context("none survives")?;
            stage.at(WARM_UP + SECOND_FAULT).await;
            ledger.strike(Fault::Killed, node)?;
            started_s = Some(stage.mark(format!("{node} killed and started")));
            ledger.revive(node)?;
        }
        stage.at(WARM_UP + f64::from(AWAY)).await;
        stage.mark("region back");
        lost.iter().try_for_each(|&node| ledger.revive(node)).map(|()| started_s)
    }

    async fn follower_restarts(&mut self) -> Result<()> {
        let (stage, mut followers) = (self.stage, Vec::new());
        for shard in self.size.shards().map(Some) {
            let leader = stage.leader(shard).await?;
            followers.extend(Stage::members(shard).into_iter().filter(|&it| it != leader));
        }
        self.restart_in_turn(followers).await
    }

    /// The restarts are spread over the load, and each waits until the one before is healthy.
    async fn restart_in_turn(&mut self, nodes: Vec<NodeId>) -> Result<()> {
        let stage = self.stage;
        let (period, mut in_time) = (self.size.seconds / nodes.len() as f64, 0.0);
        for (nth, &node) in nodes.iter().enumerate() {
            stage.at(WARM_UP + nth as f64 * period).await;
            in_time += f64::from(stage.mark(format!("{node} restarted")) < self.end);
            stage.ledger.stop(node)?;
            stage.ledger.revive(node)?;
            once_healthy(stage, node).await?;
        }
        self.report.at_least("nodes restarted under load", in_time, nodes.len() as f64, "");
        Ok(())
    }

    async fn cut_off_from_main(&self) -> Result<f64> {
        let (stage, members) = (self.stage, Stage::members(Some(self.shard)));
        let parts = |one, other| members.contains(&one) && !matches!(other, NodeId::Shard(..));
        let cut_s = stage.mark("cut off from the main shard");
        stage.ledger.shape_links(|from, to| match from {
            Dialler::Node(from) if parts(from, to) || parts(to, from) => Condition::Silent,
            _ => Condition::Whole,
        })?;
        stage.at(cut_s + CUT_OFF).await;
        let healed_s = stage.mark("healed");
        stage.ledger.shape_links(|_, _| Condition::Whole).map(|()| healed_s)
    }

    /// Each is frozen, and comes back as a new process, as after a loss of power.
    async fn silent_deaths(&self) -> Result<()> {
        let (stage, ledger) = (self.stage, &self.stage.ledger);
        for (round, at_s) in self.times(DEATH_PERIOD).enumerate() {
            stage.at(at_s).await;
            let mut dead = Vec::new();
            for shard in self.size.shards().map(Some) {
                let leader = stage.leader(shard).await?;
                let followers = Stage::members(shard).into_iter().filter(|&it| it != leader);
                dead.extend(followers.cycle().nth(round));
            }
            stage.mark("a follower of each shard dies");
            dead.iter().try_for_each(|&node| ledger.strike(Fault::Paused, node))?;
            stage.at(at_s + DEAD_FOR).await;
            dead.iter().try_for_each(|&node| ledger.strike(Fault::Killed, node))?;
            dead.iter().try_for_each(|&node| ledger.revive(node))?;
        }
        Ok(())
    }

    async fn repeated_restarts(&mut self) -> Result<()> {
        let stage = self.stage;
        let node = stage.follower(Some(self.shard)).await?;
        let (mut replayed_mib, mut took_ms, mut behind) = (Vec::new(), Vec::new(), 0);
        for at_s in self.times(RESTART_PERIOD) {
            stage.at(at_s).await;
            let before = once_healthy(stage, node).await?;
            let killed_s = stage.mark(format!("{node} killed and started"));
            stage.ledger.strike(Fault::Killed, node)?;
            stage.ledger.revive(node)?;
            let after = once_healthy(stage, node).await?;
            took_ms.push(1e3 * (stage.now() - killed_s));
            replayed_mib.push(after.counters.get(Counter::LogBytesReplayed) as f64 / MIB);
            behind = behind.max(before.sealed.0.saturating_sub(after.sealed.0));
        }
        let most = replayed_mib.iter().copied().fold(f64::NAN, f64::max);
        let bound = REPLAY_SLACK * DiskSettings::default().checkpoint_log_bytes as f64 / MIB;
        self.report.at_most("longest replay", most, bound, "MiB");
        // The last block may still be being hashed.
        self.report.at_most("blocks yet to replay when it says healthy", behind as f64, 1.0, "");
        self.report.note(format!("each replay: {replayed_mib:.1?} MiB, in {took_ms:.0?} ms"));
        Ok(())
    }

    async fn restart_committee(&self) -> Result<f64> {
        let (stage, members) = (self.stage, Stage::members(Some(self.shard)));
        members.iter().try_for_each(|&node| stage.ledger.strike(Fault::Killed, node))?;
        let started_s = stage.mark("all five killed and started");
        members.iter().try_for_each(|&node| stage.ledger.revive(node)).map(|()| started_s)
    }

    /// Every `period` seconds from the warm-up to the end of the load.
    fn times(&self, period: f64) -> impl Iterator<Item = f64> + use<> {
        let end = self.end;
        (0..).map(move |nth| WARM_UP + f64::from(nth) * period).take_while(move |&it| it < end)
    }
}

async fn slow_disk(stage: &Stage, node: NodeId, until: f64) -> Result<u64> {
    let syncs = SlowSyncs::begin(stage.ledger.pid(node).context("it has ended")?, SYNC_DELAY)?;
    stage.at(until).await;
    syncs.end()
}

async fn lose(stage: &Stage, node: NodeId, until: f64) -> Result<u64> {
    let loss = PacketLoss::random(&stage.ledger.packets_of(node)?, PACKET_LOSS)?;
    stage.at(until).await;
    loss.end()
}

/// Tells how many milliseconds the node's answer to a client takes meanwhile.
async fn delay(stage: &Stage, node: NodeId, until: f64) -> Result<u64> {
    let late_if = |is_late| if is_late { PACKET_DELAY } else { Duration::ZERO };
    let client = kedge_client::Client::connect(&stage.ledger.cluster)?;
    client.node(node).status().await?;
    stage.ledger.shape_links(|from, to| Condition::Delayed {
        out: late_if(from == Dialler::Node(node)),
        back: late_if(to == node),
    })?;
    let asked = Instant::now();
    client.node(node).status().await?;
    let took = asked.elapsed();
    ensure!(took >= PACKET_DELAY, "the delay did not take hold: {node} answered in {took:?}");
    stage.at(until).await;
    stage.ledger.shape_links(|_, _| Condition::Whole).map(|()| took.as_millis() as u64)
}

/// It is stopped for `rests` times as long as it runs.
async fn starve(stage: &Stage, node: NodeId, rests: u32, until: f64) -> Result<u64> {
    let mut stops = 0;
    while stage.now() < until {
        stage.ledger.strike(Fault::Paused, node)?;
        sleep(rests * RUNS_FOR).await;
        stage.ledger.revive(node)?;
        sleep(RUNS_FOR).await;
        stops += 1;
    }
    Ok(stops)
}

/// Clients, and verifiers that have no seat, are in the first zone.
fn distance(from: Dialler, to: NodeId) -> Condition {
    let zone_of = |node: NodeId| node.seat().map_or(0, zone);
    let from = if let Dialler::Node(node) = from { zone_of(node) } else { 0 };
    let one_way = Duration::from_millis(ROUND_TRIPS_MS[from][zone_of(to)] / 2);
    Condition::Delayed { out: one_way, back: one_way }
}

/// The first status in which a node says that it is healthy.
async fn once_healthy(stage: &Stage, node: NodeId) -> Result<Status> {
    let poll = async {
        loop {
            match stage.ledger.client.node(node).status().await {
                Ok(status) if status.readiness == Readiness::Healthy => return status,
                _ => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(HEALTH_PATIENCE, poll).await.with_context(|| format!("{node} stays unhealthy"))
}
