//! Times the payments of a ledger in three regions, in calm, through one trouble, and after it.
//!
//! Time is simulated, so the figures are exact, and show what the protocol costs. A job takes a
//! few milliseconds whatever its size, unless checking and verifying are given a cost. Clients stand beside the
//! leaders, and find a new one within `load::TICK`. The oracle watches, as in any run.

mod load;
mod report;
#[cfg(test)]
mod tests;
mod theft;

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use kedge_ledger::{
    MAX_SHARDS, NodeId,
    testing::{Setup, shard},
};
use kedge_service::Counter;
use serde::Serialize;

use self::{load::Load, report::Stretch, theft::Thieves};
pub use self::{report::Timings, theft::Theft};
pub use crate::world::Region;
use crate::{
    agenda::{Time, millis, seconds},
    oracle::Check,
    plan::Plan,
    run::Run,
    world::{Committee, PRIORITIES, Stop},
};

const WARM_UP: Duration = seconds(4);
/// Payments that fall due this long before a trouble can be held up by it, and count with its onset.
const IN_FLIGHT: Duration = seconds(2);
/// The first part of a trouble, which is timed apart from the rest.
const ONSET: Duration = seconds(10);

/// What to time.
#[derive(Clone, Debug, clap::Parser, Serialize)]
pub struct Options {
    /// What goes wrong.
    #[arg(value_enum, default_value = "none")]
    pub trouble: Trouble,
    /// Where it goes wrong.
    #[arg(long, value_enum, default_value = "a")]
    pub region: Region,
    /// How many shards the ledger has.
    #[arg(long, default_value_t = 6)]
    pub shards: usize,
    /// How many verifiers it has besides the main shard's five.
    #[arg(long, default_value_t = 0)]
    pub verifiers: usize,
    /// Payments a second, for each shard. All go to other shards.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Only shard 0 pays. Its blocks then have no large bundles, as in a ledger of many shards.
    #[arg(long)]
    pub one_way: bool,
    /// Accounts, for each shard. With more, each payment adds more to a proof.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    pub accounts: u32,
    /// How long a proof takes, in hundredths of its cost. The default is that of a quiet machine.
    #[arg(long, default_value_t = 105, value_parser = clap::value_parser!(u32).range(100..))]
    pub proof_percent: u32,
    /// Gives each member a core for a second proof, so that blocks are streamed. The load then comes
    /// after a pause, which takes the shards' seals out of step.
    #[arg(long)]
    pub spare_cores: bool,
    /// Microseconds that a member takes to check an order or a receipt. A high cost makes a light load
    /// stand for a heavy one.
    #[arg(long, default_value_t = 0)]
    pub check_us: u32,
    /// The same for one of a verifier's threads.
    #[arg(long, default_value_t = 0)]
    pub verify_us: u32,
    /// The round trips between a and b, a and c, and b and c.
    #[arg(long, value_delimiter = ',', default_value = "20,60,70")]
    pub round_trips_ms: Vec<u64>,
    /// What passes each way between two regions while they are congested.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub congested_kbit: u32,
    /// What hosts steal.
    #[command(flatten)]
    #[serde(flatten)]
    pub theft: Theft,
    /// How long a member may be silent before it is excused [default: as a node's].
    #[arg(long)]
    pub excuse_silent_ms: Option<u64>,
    /// Simulated seconds of calm, of trouble beyond its first ten, and twice as many after it.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub seconds: u16,
    /// Chooses the keys, and every delay.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// What befalls a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
pub enum Trouble {
    /// Nothing.
    None,
    /// It hears nobody else, and nobody hears it.
    CutOff,
    /// Its machines lose power, and are started again.
    PowerLoss,
    /// A fifth of the packets that enter or leave it are lost.
    Lossy,
    /// The other two reach it, but not each other.
    Between,
    /// Every wide link is narrow.
    Congested,
    /// It is cut off, and ten seconds later a follower of shard 0 elsewhere crashes, and is restarted.
    SecondFault,
    /// It is cut off for ten seconds, and just as it returns, c is.
    InTurn,
    /// Hosts steal processor time in bursts, from the nodes that `--stolen` and its like name.
    Stolen,
}

/// Runs the drill.
pub fn run(options: &Options) -> Result<Timings> {
    ensure!((2..=MAX_SHARDS).contains(&options.shards), "there must be 2 to {MAX_SHARDS} shards");
    let round_trips = <[u64; 3]>::try_from(&options.round_trips_ms[..]);
    let round_trips = round_trips.map_err(|_| anyhow!("give three round trips, as in 20,60,70"))?;
    let mut plan = Plan::quiet(options.shards);
    (plan.round_trips, plan.priorities) = (round_trips.map(millis), PRIORITIES);
    plan.settings = Default::default();
    (plan.settings.disk.reserve_bytes, plan.has_spare_cores) = (0, options.spare_cores);
    let timing = &mut plan.settings.committee;
    timing.excuse_silent_ms = options.excuse_silent_ms.unwrap_or(timing.excuse_silent_ms);
    plan.setup =
        Setup::new(options.shards, vec![1 << 36; options.accounts as usize * options.shards]);
    (plan.setup.seed, plan.setup.extra_verifiers) = (options.seed, options.verifiers);
    let drill =
        Drill { run: Run::new(plan, false), load: Load::new(options), stretches: Vec::new() };
    drill.play(options).map_err(|violation| anyhow!("{violation}"))
}

struct Drill {
    run: Run,
    load: Load,
    stretches: Vec<Stretch>,
}

impl Drill {
    fn play(mut self, options: &Options) -> Check<Timings> {
        for node in self.run.world.nodes() {
            let (machine, micros) =
                (self.run.world.machine(node), |it: u32| Duration::from_micros(it.into()));
            machine.proof_percent = options.proof_percent;
            machine.operation_times = (micros(options.check_us), micros(options.verify_us));
        }
        for committee in self.committees() {
            let is_home =
                |run: &Run| run.world.leader(committee).map(Region::of) == Some(Region::A);
            self.run.wait_for(|run| (!is_home(run)).then(|| "a lead is not at home".into()))?;
        }
        if options.spare_cores {
            self.run.run_for(seconds(1))?;
        }
        self.load.go_on(&mut self.run, WARM_UP)?;
        let length = seconds(options.seconds.into());
        self.time("calm", length)?;
        if options.trouble != Trouble::None {
            self.load.go_on(&mut self.run, IN_FLIGHT)?;
            self.begin(options)?;
            self.time("onset", ONSET)?;
            match options.trouble {
                Trouble::SecondFault => self.restart_a_survivor(options.region)?,
                Trouble::InTurn => {
                    self.run.world.network.heal();
                    self.begin(&Options { region: Region::C, ..options.clone() })?;
                }
                _ => {}
            }
            self.time("trouble", length)?;
            self.run.world.network.heal();
            self.load.thieves = Thieves::default();
            for node in self.run.world.nodes() {
                self.run.world.start(node)?;
            }
            self.time("after", 2 * length)?;
        }
        let payments = self.load.finish(&mut self.run)?;
        Ok(Timings::new(options.clone(), &self.stretches, &payments))
    }

    fn begin(&mut self, options: &Options) -> Check {
        let world = &mut self.run.world;
        let (inside, outside): (Vec<_>, Vec<_>) =
            world.nodes().into_iter().partition(|&it| Region::of(it) == options.region);
        match options.trouble {
            Trouble::None => {}
            Trouble::CutOff | Trouble::SecondFault | Trouble::InTurn => {
                world.network.separate(&inside, &outside, Time::MAX);
            }
            Trouble::PowerLoss => {
                inside.into_iter().try_for_each(|node| world.stop(node, Stop::PowerLoss))?;
            }
            Trouble::Lossy => world.network.wide.loss = Some((options.region, 20)),
            Trouble::Between => {
                let (some, others): (Vec<NodeId>, Vec<_>) =
                    outside.iter().partition(|&&it| Region::of(it) == Region::of(outside[0]));
                world.network.separate(&some, &others, Time::MAX);
            }
            Trouble::Stolen => {
                self.load.thieves = Thieves::new(world, &options.theft, options.seed)
            }
            Trouble::Congested => {
                world.network.wide.rate = Some(u64::from(options.congested_kbit) * 125);
            }
        }
        Ok(())
    }

    fn restart_a_survivor(&mut self, lost: Region) -> Check {
        let (world, committee) = (&mut self.run.world, Committee::Shard(shard(0)));
        let leader = world.leader(committee);
        let follows = |&it: &NodeId| Region::of(it) != lost && Some(it) != leader;
        let node = committee.members().into_iter().find(follows).expect("three members survive");
        world.stop(node, Stop::Crash)?;
        world.start(node)
    }

    fn time(&mut self, name: &'static str, length: Duration) -> Check {
        let start = self.stretches.last().map_or(self.run.world.now, |it| it.span.end);
        let (before, copies) = (self.elections(), self.copies());
        self.run.world.network.wide.crossed.clear();
        self.load.go_on(&mut self.run, length)?;
        let moves = self.elections().into_iter().zip(before).map(|(now, then)| {
            now.into_iter().zip(then).map(|(now, then)| now.saturating_sub(then)).sum()
        });
        self.stretches.push(Stretch {
            name,
            span: start..self.run.world.now,
            most_moves: moves.max().unwrap_or_default(),
            copies: self.copies().saturating_sub(copies),
            crossed: std::mem::take(&mut self.run.world.network.wide.crossed),
        });
        Ok(())
    }

    fn committees(&self) -> Vec<Committee> {
        let shards = self.run.world.shards().into_iter().map(Committee::Shard);
        shards.chain([Committee::Main]).collect()
    }

    fn copies(&self) -> u64 {
        let statuses =
            self.run.world.nodes().into_iter().filter_map(|it| self.run.world.status(it));
        statuses.map(|it| it.counters.get(Counter::ProofsCopied)).sum()
    }

    /// How many elections each running member of each committee has won.
    fn elections(&self) -> Vec<[u64; 5]> {
        let won =
            |node| self.run.world.status(node).map_or(0, |it| it.counters.get(Counter::Elections));
        self.committees().into_iter().map(|it| it.members().map(won)).collect()
    }
}
