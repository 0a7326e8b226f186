//! Scenarios: a real ledger on this machine, one kind of trouble, and targets to measure it by.
//!
//! A scenario chooses a [`Size`], and makes a [`Run`] or two. Each starts a fresh [`Ledger`], sends
//! it a [`Load`] while a script makes trouble on the [`Stage`], and then checks every balance and
//! audits. From the runs' [`Payments`] and samples the scenario fills in a [`Report`].
//!
//! A target that is missed is reported as missed, and no more, since it may be the machine's fault.
//! Only a wrong answer or a payment that never ended makes a scenario fail.

mod calm;
mod drill;
mod failover;
mod grow;
mod healing;
mod hot;
mod lag;
mod ledger;
mod load;
mod outage;
mod payments;
mod plot;
mod power_cut;
mod quiet;
mod record;
mod report;
mod run;
mod samples;
mod size;
mod storm;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, bail};

pub(crate) use self::plot::PLOT;
pub use self::{
    calm::Calm,
    ledger::{Fault, Ledger},
    load::Load,
    payments::{Payments, Waits},
    plot::{Mark, Panel, Plot, Series},
    report::{Report, Target},
    run::{Check, Run, Stage},
    samples::{Sample, Samples, Usage},
    size::{Flags, Size},
};

/// Which scenario to run, and how large.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    flags: Flags,
    /// The folder in which to add the raw record to NAME.jsonl, and to draw NAME.svg.
    #[arg(long, global = true, value_name = "DIR", default_value = "target/scenarios")]
    out: PathBuf,
}

#[derive(Debug, clap::Subcommand)]
enum Scenario {
    /// One follower of every committee is killed, and then a second.
    FollowerDeath,
    /// Ten shard leaders are killed, one after another.
    LeaderKilled,
    /// Ten shard leaders are paused, one after another.
    LeaderPaused,
    /// Ten shard leaders are cut off from the other nodes, one after another.
    LeaderCutOff,
    /// A leader, a prover, a verifier and the main leader are each killed, and each paused.
    MachineDeath,
    /// Three members of one shard are killed, and started again.
    ShardDown,
    /// Every node is killed, and all but some are started again. Nobody gives any command.
    PowerCut {
        /// The nodes that stay down.
        #[arg(long, value_delimiter = ',', default_value = "shard-1-3,shard-1-4")]
        dead: Vec<kedge_ledger::NodeId>,
    },
    /// Two members of a shard die, and so does a healer. Once spares have their seats, two more die.
    Heal,
    /// A zone is cut off, while healers run. No spare should be used.
    HealPartition,
    /// A seat is vacated, its machine returns, and two others are paused before the amendment is made.
    LateReplacement,
    /// Ten minutes of load, in which nobody should be elected.
    Steady,
    /// Proofs become four times dearer for two minutes.
    DearProofs,
    /// For two minutes, provers can do only half of the load.
    DearTransfers,
    /// The main shard is paused for a minute.
    MainStopped,
    /// Every shard pays one account, while leaders are killed.
    HotMerchant,
    /// One account is paid more than its shard can credit.
    FloodedMerchant,
    /// One account pays everybody, through a failover.
    HotPayer,
    /// Four times the capacity, from clients that resend at once and poll. `--rate` gives the
    /// capacity, which is otherwise measured first.
    Storm,
    /// One token floods a shard with bad signatures, far-ahead nonces and reads. `--rate` is as above.
    Floods,
    /// Lone payments between idle shards, and what idle nodes cost.
    Quiet,
    /// The shards are doubled, and the buckets evened out, under steady load.
    Grow,
    /// A slow machine, a lost or distant zone, or restarts, in a ledger of three zones.
    Drill {
        /// Which trouble.
        drill: drill::Drill,
    },
}

impl Scenario {
    async fn play(&self, flags: &Flags) -> Result<Report> {
        match self {
            Self::FollowerDeath => failover::followers(flags).await,
            Self::LeaderKilled => failover::leaders(flags, Fault::Killed).await,
            Self::LeaderPaused => failover::leaders(flags, Fault::Paused).await,
            Self::LeaderCutOff => failover::leaders(flags, Fault::CutOff).await,
            Self::MachineDeath => failover::machines(flags).await,
            Self::ShardDown => outage::play(flags).await,
            Self::PowerCut { dead } => power_cut::play(flags, dead).await,
            Self::Heal => healing::heal(flags).await,
            Self::HealPartition => healing::partition(flags).await,
            Self::LateReplacement => healing::late(flags).await,
            Self::Steady => failover::steady(flags).await,
            Self::DearProofs => lag::play(flags, lag::Cause::DearProofs).await,
            Self::DearTransfers => lag::play(flags, lag::Cause::DearTransfers).await,
            Self::MainStopped => lag::play(flags, lag::Cause::MainStopped).await,
            Self::HotMerchant => hot::merchant(flags).await,
            Self::FloodedMerchant => hot::flooded(flags).await,
            Self::HotPayer => hot::payer(flags).await,
            Self::Storm => storm::play(flags).await,
            Self::Floods => storm::floods(flags).await,
            Self::Quiet => quiet::play(flags).await,
            Self::Grow => grow::play(flags).await,
            Self::Drill { drill } => drill.play(flags).await,
        }
    }
}

/// Runs a scenario, and writes its figures and its plot.
pub fn run(options: &Options) -> Result<Report> {
    let Options { scenario, flags, out } = options;
    if matches!(scenario, Scenario::Drill { drill } if drill.needs_namespace()) {
        crate::local::kernel::enter_namespace()?;
    }
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let build = record::Build::find()?;
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            report = scenario.play(flags) => report,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })?;
    let path = out.join(report.name);
    record::append(&path.with_extension("jsonl"), &build, &report)?;
    PLOT.write(&path.with_extension("svg"), report.plot.to_svg(report.name)?)?;
    eprintln!("Wrote {0}.jsonl and {0}.svg", path.display());
    Ok(report)
}
