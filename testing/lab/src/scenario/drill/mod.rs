//! Slow machines, lost zones and restarts: a table of troubles, and the targets of each.
//!
//! Every drill warms up, begins its [`Trouble`], and keeps that up until the last payment has had time
//! to end. So the seconds that are judged run on to the end of the load. Those before them are
//! reported too, without a target.

mod goal;
mod trouble;
mod wide;

use anyhow::Result;
use kedge_ledger::ShardId;
use kedge_load::Workload;

use self::{
    goal::{Goal, Measured},
    trouble::{AWAY, Loss, Part, Script, Slowness, Trouble},
    wide::WideLinks,
};
use super::{Calm, Flags, Load, Plot, Report, Run, Size};

/// The seconds before the trouble, in which each lead goes to its home zone.
const WARM_UP: f64 = 10.0;
/// A fault also delays payments that fell due so many seconds before it, whose blocks are being proved.
const IN_FLIGHT: f64 = 2.0;

/// A row of the table.
#[derive(Clone, Copy, Debug, clap::ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Drill {
    /// Nothing goes wrong.
    Calm,
    /// Each sync of a shard's leader takes 90 ms longer. It needs `strace` and a user namespace.
    LeaderDisk,
    /// The same at all five members, so that the lead should stay.
    AllDisks,
    /// All that a shard's leader sends is 100 ms late.
    LeaderDelay,
    /// A shard's leader loses 5% of its packets. It needs `tc` and a user namespace.
    LeaderLoss,
    /// All that the main leader sends is 100 ms late.
    MainLeaderDelay,
    /// A shard's leader runs for only 25 ms in every 100.
    LeaderCpu,
    /// A shard's leader runs for only a sixth of the time.
    LeaderThrottled,
    /// A follower, which proves, runs for only 25 ms in every 100.
    ProverCpu,
    /// The same for a main follower, which verifies.
    VerifierCpu,
    /// Two seats of every committee fall silent for good.
    ZoneLost,
    /// The same, and then a survivor is restarted cleanly.
    ZoneLostRestart,
    /// The round trips between the zones are 30, 40 and 60 ms.
    DistantZones,
    /// Three regions with round trips of 20, 60 and 70 ms, and 4,700 payments a second on each shard.
    Regions,
    /// The same, and the leaders' region is frozen for 25 s.
    RegionLost,
    /// The same, and a survivor is killed and started after 10 s of that.
    RegionSecondFault,
    /// As `regions`, and the leaders' region loses a fifth of its packets each way. It needs `tc` and a user namespace.
    RegionLossy,
    /// As `regions`, and the two regions of two seats cannot reach each other.
    RegionsApart,
    /// As `regions`, and each link between two carries only 100 bytes a payment. It needs `tc` and a user namespace.
    RegionsCongested,
    /// The followers of every shard are restarted cleanly, one after another.
    FollowerRestarts,
    /// Every node is restarted cleanly, one after another.
    RollingRestart,
    /// A shard is cut off from the main shard for 8 s.
    CutOffFromMain,
    /// A follower of each shard dies in silence every 5 s.
    SilentDeaths,
    /// One follower is killed and started every 10 s, at 8,000 payments a second on one shard.
    RepeatedRestarts,
    /// All five members of a shard are killed and started at once, under the same load.
    CommitteeRestart,
}

struct Row {
    trouble: Trouble,
    /// How long the load goes on after the warm-up.
    seconds: f64,
    /// The ledger has so many seconds to get over the trouble before waits are judged.
    grace: f64,
    goals: &'static [Goal],
}

impl Drill {
    fn row(self) -> Row {
        use Goal::*;
        let row = |trouble, seconds, grace, goals| Row { trouble, seconds, grace, goals };
        let slow = |part, how| {
            let goals = &[AckNearCalm(25), CreditNearCalm(5), Elections(1)];
            row(Trouble::Slow(part, how), 20.0, 3.0, goals)
        };
        let wide = |how, goals| row(Trouble::Regions(Loss::Links(how)), 25.0, 10.0, goals);
        let settles = &[ElectionsInEach(2), LongestCredit(10_000)];
        match self {
            Self::Calm => row(Trouble::None, 300.0, 0.0, &[CreditTail(5), Elections(0)]),
            Self::LeaderDisk => slow(Part::Leader, Slowness::Disk),
            Self::AllDisks => {
                row(Trouble::Slow(Part::Committee, Slowness::Disk), 20.0, 0.0, &[Elections(0)])
            }
            Self::LeaderDelay => slow(Part::Leader, Slowness::Delay),
            Self::LeaderLoss => slow(Part::Leader, Slowness::Loss),
            Self::MainLeaderDelay => slow(Part::MainLeader, Slowness::Delay),
            Self::LeaderCpu => slow(Part::Leader, Slowness::Cpu),
            Self::LeaderThrottled => {
                row(Trouble::Slow(Part::Leader, Slowness::Throttled), 20.0, 4.0, &[AckNearCalm(25)])
            }
            Self::ProverCpu => slow(Part::Prover, Slowness::Cpu),
            Self::VerifierCpu => slow(Part::Verifier, Slowness::Cpu),
            Self::ZoneLost => {
                row(Trouble::ZoneLost, 30.0, 5.0, &[LongestCredit(3000), CreditNearCalm(10)])
            }
            Self::ZoneLostRestart => {
                row(Trouble::ZoneLostRestart, 20.0, 5.0, &[WritesResume(1000)])
            }
            Self::DistantZones => {
                let goals = &[Credit { whole_ms: 1750, segments_ms: 1750 }, Elections(0)];
                row(Trouble::Distance, 30.0, 0.0, goals)
            }
            Self::Regions => {
                let goals = &[Ack(50), CreditDuring(0, 20, 1200), WorstShard(1300), Elections(0)];
                row(Trouble::Regions(Loss::None), 20.0, 0.0, goals)
            }
            Self::RegionLost => {
                let goals = &[
                    LongestCredit(5000),
                    CreditDuring(10, AWAY, 1700),
                    CreditDuring(AWAY, 2 * AWAY, 1700),
                ];
                row(Trouble::Regions(Loss::Leaders), f64::from(2 * AWAY), 10.0, goals)
            }
            Self::RegionSecondFault => {
                row(Trouble::Regions(Loss::AndSurvivor), AWAY.into(), 10.0, &[WritesResume(2000)])
            }
            Self::RegionLossy => wide(WideLinks::Lossy, settles),
            Self::RegionsApart => wide(WideLinks::Cut, settles),
            Self::RegionsCongested => wide(WideLinks::Congested, &[ElectionsInEach(2)]),
            Self::FollowerRestarts => {
                row(Trouble::FollowerRestarts, 32.0, -IN_FLIGHT, &[CreditNearCalm(5)])
            }
            Self::RollingRestart => {
                row(Trouble::RollingRestart, 75.0, -IN_FLIGHT, &[CreditNearCalm(5)])
            }
            Self::CutOffFromMain => {
                row(Trouble::CutOffFromMain, 20.0, -IN_FLIGHT, &[BacklogFinal(1000)])
            }
            Self::SilentDeaths => {
                let goals = &[Credit { whole_ms: 2000, segments_ms: 1600 }];
                row(Trouble::SilentDeaths, 60.0, -IN_FLIGHT, goals)
            }
            Self::RepeatedRestarts => row(Trouble::RepeatedRestarts, 60.0, 0.0, &[Elections(0)]),
            Self::CommitteeRestart => {
                row(Trouble::CommitteeRestart, 20.0, 0.0, &[WritesResume(1000)])
            }
        }
    }

    pub(super) fn needs_namespace(self) -> bool {
        matches!(
            self.row().trouble,
            Trouble::Slow(_, Slowness::Disk | Slowness::Loss)
                | Trouble::Regions(Loss::Links(WideLinks::Lossy | WideLinks::Congested))
        )
    }

    pub(super) async fn play(self, flags: &Flags) -> Result<Report> {
        let row = self.row();
        let size = row.size(flags);
        let end = WARM_UP + size.seconds;
        let is_wide = matches!(row.trouble, Trouble::Regions(_));
        let workload = if is_wide { Workload::Scatter } else { Workload::Peak };
        let load = Load::workload(&size, workload, size.rate, None, 0.0..end)?;
        let calm = match row.goals.iter().any(|goal| goal.needs_calm()) {
            true => Some(Calm::new(flags, &size, &load).await?),
            false => None,
        };
        let shard = ShardId::first(1).next().expect("one was asked for");
        let (mut report, mut recovery_s) = (Report::new(self.into(), &size), None);
        let run = Run::new("drill", &size, &load, async |stage| {
            let script = Script { stage, size: &size, shard, end, report: &mut report };
            recovery_s = script.play(row.trouble).await?;
            Ok(())
        })
        .await?;

        let judged = (WARM_UP + row.grace).min(end)..end;
        let measured =
            Measured { run: &run, calm: calm.as_ref(), size: &size, judged, shard, recovery_s };
        row.goals.iter().for_each(|goal| goal.judge(&measured, &mut report));
        measured.describe(&mut report);
        if let Some(calm) = calm {
            return Ok(report.comparing(run, &calm));
        }
        report.plot = Plot::of(&run, None);
        report.runs.push(run);
        Ok(report)
    }
}

impl Row {
    fn size(&self, flags: &Flags) -> Size {
        let relayed = self.trouble.needs_relays();
        let fit = |size| Size { zoned: true, relayed, clients_relayed: relayed, ..size };
        let (mut full, mut quick) = (Size::peak(self.seconds), Size::small(self.seconds.min(30.0)));
        if matches!(self.trouble, Trouble::RepeatedRestarts | Trouble::CommitteeRestart) {
            // What there is to replay follows from the load on one shard.
            (full.shards, full.accounts, full.rate) = (1, full.accounts / 4, 8000.0);
        }
        if matches!(self.trouble, Trouble::Regions(_)) {
            full.rate = 4700.0 * f64::from(full.shards);
            quick.seconds = self.seconds;
            for size in [&mut full, &mut quick] {
                size.clients_relayed = false;
                size.settings.push("links.added_round_trips_ms=[20,60,70]".into());
            }
        }
        flags.size(fit(full), fit(quick))
    }
}
