//! `kedge dev`: a whole ledger on one machine, each node in its own process.
//!
//! Its folder is one that `kedge init` could have made, with `data/`, `objects/`, `logs/`, `pids/`
//! and `nodes.json` added. The nodes are ordinary ones: nothing is short-circuited.

mod fleet;
pub(crate) mod grow;
mod healer;
mod ports;
mod regions;
mod share;
mod teller;
pub(crate) mod tether;
mod welcome;

use std::{
    array,
    convert::Infallible,
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{Client, Cluster};
use kedge_ledger::{Amount, Edition, Limits, MAX_SHARDS, Registry, SEATS};
use kedge_node::{Assignment, Config, Migration, StopSignals, file};
use kedge_service::Readiness;
use tokio::signal::unix::{SignalKind, signal};

use self::{fleet::Fleet, ports::Claim, regions::RoundTrips, share::Sharing, teller::Teller};
use crate::{
    bootstrap, migrate, output,
    provision::{Address, Committee, Ledger, Topology, TrialAccounts},
    upgrade, wait,
};

const DEFAULT_FOLDER: &str = ".kedge/dev";
/// Here every node shares one machine's cores and disk with the provers, and each round of the log
/// wakes some twenty threads. So rounds are eight times as long as a node's own default.
const SHARED_GROUP_COMMIT_US: u32 = 8000;
const DEFAULT_SHARDS: u16 = 2;
const DEFAULT_TRIAL: TrialAccounts =
    TrialAccounts { accounts: 10_000, balance: Amount(1_000_000), custodial: false };
/// Marks a folder as that of `kedge dev`, and keeps a second one out of it.
const PID_FILE: &str = "dev.pid";
pub(crate) const DATA: &str = "data";
/// The object store that all the nodes share.
const OBJECTS: &str = "objects";
const NODES_JSON: &str = "nodes.json";
/// How much of a failed node's log is shown.
const LOG_LINES: usize = 5;
/// How long the main shard, once it is up, has to give its roster or to amend it.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(600);
/// How long the nodes of the genesis are waited for, between looks for shards that hold them up.
const GLANCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The ledger's folder. If it holds a ledger, that is resumed [default: .kedge/dev]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    /// CPU time that each block's proof burns, in milliseconds [default: 1000]
    #[arg(long, value_name = "P")]
    proof_ms: Option<u32>,
    /// More CPU time for each transfer in the block, in microseconds [default: 0]
    // Off by default, because it only adds cost. Set it to imitate a prover whose cost grows with
    // the block. `Cost::cpu_us_per_transfer` has the figures, and see journal/decisions/011-backpressure.md.
    #[arg(long, value_name = "U")]
    proof_us_per_transfer: Option<u32>,
    /// The most segments that a block is proved in; 1 proves blocks whole [default: 4 if there are
    /// five cores for each shard, or else 1]
    // Four segments took credit p99 from about 1,590 ms to 950, and the CPU a block from 1,016 ms
    // to 1,448 (journal/runs/performance.md). That CPU is why they are off on a small machine. Turn them on
    // there only if cores are idle. See journal/decisions/041-segments.md.
    #[arg(long, value_name = "N")]
    proof_segments: Option<u32>,
    /// Change a setting of every node, for this run and later ones
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
    /// Start no teller, open no lanes for one, and add no currency
    #[arg(long)]
    no_teller: bool,
    /// Allow debts for good, and let the teller lend: overdrafts with no float, and forced payments
    // Off by default, because the teller can then make money. Turn it on to try `min` and `force`. See
    // journal/decisions/681-debts-through-a-teller.md.
    #[arg(long, conflicts_with = "no_teller")]
    credit: bool,
}

/// What is fixed when a ledger is made.
#[derive(Default, PartialEq, clap::Args)]
struct Shape {
    /// How many shards, of five nodes each [default: 2]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u16).range(1..=MAX_SHARDS as i64))]
    shards: Option<u16>,
    /// Open accounts 1 to N [default: 10000]
    #[arg(long, value_name = "N")]
    accounts: Option<u64>,
    /// What each of them holds [default: 1000000]
    #[arg(long, value_name = "B")]
    balance: Option<Amount>,
    /// How many verifiers to add to the main shard's five [default: 0]
    // None by default, because the main members alone met the target at 64 shards. A gain on one
    // machine was not measured. Add some to try a ledger that has them.
    // journal/decisions/013-where-verification-runs.md has the gain on separate machines.
    #[arg(long, value_name = "V")]
    verifiers: Option<u16>,
    /// Start so many spares, and a healer that gives them the seats of shards' members which have been
    /// out for the setting heal.after_ms [default: 0]
    // None by default, because a member that a script has stopped could not return. Add some to see a
    // ledger heal. See journal/decisions/591-spares.md.
    #[arg(long, value_name = "N")]
    spares: Option<u16>,
    /// Give all the accounts one owner, who can sign for many at once
    // Off by default, because one key then spends from every trial account. Turn it on to run
    // `bulk`. `TrialAccounts::custodial` has the gain, and journal/decisions/019-indexing-blocks.md covers
    // that workload.
    #[arg(long)]
    custodial: bool,
    /// Put the seats in zones a, a, b, b and c, and delay the messages between them by these round
    /// trips in milliseconds: from a to b, a to c, and b to c [default: 20,60,70]
    // Off by default, because it only adds delay. Turn it on to see how a ledger in three regions
    // behaves. See journal/decisions/062-regions.md.
    #[arg(long, value_name = "AB,AC,BC", num_args = 0..=1, default_missing_value = "20,60,70")]
    regions: Option<RoundTrips>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let folder = std::path::absolute(args.dir.as_deref().unwrap_or(Path::new(DEFAULT_FOLDER)))?;
    let (ledger, mut ports, mut fleet) = if Ledger::is_complete(&folder) {
        resume(&args, &folder)?
    } else {
        create(&args, &folder)?
    };
    // The payment would surprise anyone who asked for particular balances.
    let with_payment = args.dir.is_none()
        && args.shape == Shape::default()
        && (ledger.topology.trial, ledger.topology.shards.len())
            == (DEFAULT_TRIAL, DEFAULT_SHARDS.into());

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut signals = StopSignals::listen()?;
        tokio::select! {
            () = signals.received() => Ok(()),
            hangup = tether::hangup() => hangup,
            Err(error) = supervise(&folder, &mut ports, &mut fleet, with_payment, (!args.no_teller, args.credit)) => Err(error),
        }
    })
}

fn create(args: &Args, folder: &Path) -> Result<(Ledger, Claim, Fleet)> {
    let mut topology = args.shape.topology();
    args.apply_settings(&mut topology);
    let ports = claim_all(&mut topology)?;
    topology.check()?;
    ensure!(
        !folder.join(DATA).exists(),
        "{} holds data, but no ledger; choose another folder",
        folder.display()
    );
    take_folder(folder)?;
    Ledger::discard_incomplete(folder);

    output::remark!("Making a ledger in {}", folder.display());
    fs::create_dir_all(folder.join(OBJECTS)).context("cannot create the object store")?;
    let ledger = Ledger::create(folder, topology, true)?;
    let fleet = Fleet::new(folder, &ledger);
    Ok((ledger, ports, fleet))
}

fn resume(args: &Args, folder: &Path) -> Result<(Ledger, Claim, Fleet)> {
    let mut ledger = Ledger::open(folder)?;
    args.shape.check(&ledger).with_context(|| {
        format!("cannot resume {}; drop that flag, or choose another --dir", folder.display())
    })?;
    let mut changed = ledger.topology.clone();
    args.apply_settings(&mut changed);
    changed.check()?;
    take_folder(folder)?;

    output::remark!("Resuming the ledger in {}", folder.display());
    let fleet = Fleet::new(folder, &ledger);
    ledger.follow_own_spares()?;
    let before = ledger.topology.clone();
    args.apply_settings(&mut ledger.topology);
    let ports = ports::reclaim(&before).map_or_else(|| claim_all(&mut ledger.topology), Ok)?;
    if ledger.topology != before {
        ledger.topology.nodes().try_for_each(|(node, _)| ledger.update_settings(node, &before))?;
        ledger.topology.all_spares().try_for_each(|(id, _)| ledger.write_spare_settings(id))?;
        ledger.write_addresses()?;
    }
    ledger.end_moves()?;
    migrate_data(folder, &ledger)?;
    Ok((ledger, ports, fleet))
}

/// Does what `kedge migrate` would for each node whose data is from below level 4.
fn migrate_data(folder: &Path, ledger: &Ledger) -> Result<()> {
    let mut configs = Vec::new();
    for (node, _) in ledger.topology.nodes() {
        // A node says best by itself what else is wrong with its settings or its folder.
        if let Ok(mut config) = Config::load(&ledger.node_folder(node).join(file::SETTINGS), &[]) {
            config.data = folder.join(DATA).join(node.to_string());
            configs.extend(Migration::is_due(&config).unwrap_or(false).then_some(config));
        }
    }
    if !configs.is_empty() {
        output::remark!(
            "Migrating {} data folders, which the earlier build will refuse",
            configs.len()
        );
    }
    migrate::all(configs)
}

fn claim_all(topology: &mut Topology) -> Result<Claim> {
    let claim = ports::claim(topology.addresses_mut())?;
    regions::name_zones(topology);
    Ok(claim)
}

fn take_folder(folder: &Path) -> Result<()> {
    let (pid_file, shown) = (folder.join(PID_FILE), folder.display());
    let is_used = Ledger::is_begun(folder) || folder.join(NODES_JSON).exists();
    let is_foreign = is_used && !pid_file.exists();
    ensure!(!is_foreign, "{shown} holds files that `kedge dev` did not make; choose another --dir");
    fs::create_dir_all(folder).with_context(|| format!("cannot create {shown}"))?;
    tether::claim(&pid_file)
        .context("`kedge dev` may be running there already, and --dir starts another")
}

/// Starts the nodes. Once they are ready, one that dies is reported and left dead. At SIGUSR1, any
/// that have been prepared since are started too.
async fn supervise(
    folder: &Path,
    ports: &mut Claim,
    fleet: &mut Fleet,
    with_payment: bool,
    (with_teller, credit): (bool, bool),
) -> Result<Infallible> {
    let (mut deaths, mut growth) =
        (signal(SignalKind::child())?, signal(SignalKind::user_defined1())?);
    let ledger = Ledger::open(folder)?;
    // An earlier run may have left one.
    _ = fs::remove_file(teller::listing_file(folder));
    let is_first_start = ledger.bootstrapped()?.is_empty();
    let is_new = is_first_start && !ledger.genesis.is_restored();
    fleet.start(&ledger)?;
    let cluster = Cluster::load(&ledger.cluster_file())?;
    let client = Client::connect(&cluster)?;
    let first_death = async {
        loop {
            deaths.recv().await;
            if let Some(death) = fleet.reap().pop() {
                return death;
            }
        }
    };
    tokio::select! {
        ready = bring_up(&ledger, &client) => ready?,
        (node, status) = first_death => {
            let log = fs::read_to_string(fleet.log_file(&node)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_LINES)..].join("\n");
            bail!("{node} did not start ({status}); its log ends:\n{tail}");
        }
    }
    let patient = client.with_timeout(ROSTER_TIMEOUT);
    upgrade::switch_own(&cluster, &patient, ROSTER_TIMEOUT).await?;
    crate::policy::follow_settings(&cluster, &patient, &ledger.topology.settings, ROSTER_TIMEOUT)
        .await?;
    ledger.inherit(&client, ROSTER_TIMEOUT).await?;
    ledger.keep_roster(&*patient.roster().await?)?;
    crate::retention::sign_first(&cluster, &patient, &ledger.topology.settings).await?;
    healer::start(folder, &ledger, (&cluster, &patient), fleet).await?;
    let proofs = Sharing::choose(&ledger.topology)?.explanation;
    let mut teller = None;
    if with_teller {
        match Teller::start(folder, &ledger, &client, fleet, (is_new, credit)).await {
            Ok(started) => teller = Some(started),
            Err(error) => output::remark!("warning: the ledger runs without a teller: {error:#}"),
        }
    }
    let file = ledger.cluster_file();
    tokio::spawn(welcome::greet(client, cluster, file, proofs, teller, with_payment));
    loop {
        tokio::select! {
            _ = deaths.recv() => {}
            _ = growth.recv() => {
                let started = Ledger::open(folder).and_then(|ledger| {
                    ports.extend(&ledger.topology);
                    fleet.start(&ledger)
                });
                started.unwrap_or_else(|error| output::remark!("cannot start the new nodes: {error:#}"));
            }
        }
        if let Some(death) = fleet.reap_teller() {
            output::remark!("{death}");
        }
        for (node, status) in fleet.reap() {
            output::remark!("{node} has ended ({status}); see {}", fleet.log_file(&node).display());
        }
    }
}

/// Waits for the nodes of the genesis, and then for those that they know to have been admitted. Once
/// all have caught up, a script can kill any two members of each committee.
async fn bring_up(ledger: &Ledger, client: &Client) -> Result<()> {
    // Only this command and `dev-grow` start these committees, and both note it in this folder.
    let start = async |registry: &Registry| {
        bootstrap::start(ledger, client, Committee::all(registry).collect(), true, Duration::MAX)
            .await
    };
    let wait = async |registry: &Registry, patience| {
        let nodes = Vec::from_iter(registry.nodes());
        wait::until(client, &nodes, Readiness::FillingHistory, patience).await
    };
    start(&ledger.genesis.registry).await?;
    let mut reported = Instant::now();
    // The main shard waits for a shard that an interrupted `dev-grow` admitted and did not start.
    while let Err(obstacle) = wait(&ledger.genesis.registry, GLANCE).await {
        bootstrap::ensure_none_wiped(ledger, &client.status().await).context(
            "cannot resume; for a new ledger, delete its whole folder or choose another --dir",
        )?;
        // A glance is too short to say so itself.
        if reported.elapsed() >= wait::REPORT_INTERVAL {
            output::remark!("Still waiting: {obstacle}");
            reported = Instant::now();
        }
        start(&client.known_roster()).await?;
    }
    let roster = client.with_timeout(ROSTER_TIMEOUT).roster().await?.roster.clone();
    start(&roster).await?;
    wait(&roster, Duration::MAX).await
}

impl Args {
    fn apply_settings(&self, topology: &mut Topology) {
        let costs = [
            ("proof.cpu_ms", self.proof_ms),
            ("proof.cpu_us_per_transfer", self.proof_us_per_transfer),
            ("proof.segments", self.proof_segments),
        ];
        let costs = costs.into_iter().filter_map(|(key, value)| Some(Assignment::new(key, value?)));
        costs.chain(self.set.iter().cloned()).for_each(|it| it.apply(&mut topology.settings));
    }
}

impl Shape {
    /// A topology whose nodes have yet to be given ports.
    fn topology(&self) -> Topology {
        let committee = || array::from_fn(|_| Address::loopback(0));
        let mut settings = toml::Table::new();
        Assignment::new("block.group_commit_us", SHARED_GROUP_COMMIT_US).apply(&mut settings);
        Assignment::new("gateway.batch_wait_us", SHARED_GROUP_COMMIT_US).apply(&mut settings);
        Assignment::new("gateway.plain_on_loopback", true).apply(&mut settings);
        // Dialling over loopback takes no time, and 64 shards would need 100,000 connections.
        Assignment::new("links.standby_shards", 0).apply(&mut settings);
        Assignment::new("objects.url", format!("../../{OBJECTS}")).apply(&mut settings);
        self.regions.iter().for_each(|it| it.setting().apply(&mut settings));
        Topology {
            edition: Edition(0),
            retired: Default::default(),
            main: committee(),
            shards: vec![committee(); self.shards.unwrap_or(DEFAULT_SHARDS).into()],
            verifiers: vec![Address::loopback(0); self.verifiers.unwrap_or(0).into()],
            spares: vec![Address::loopback(0); self.spares.unwrap_or(0).into()],
            used_spares: Default::default(),
            preferred_zone: None,
            treasury: None,
            trial: TrialAccounts {
                accounts: self.accounts.unwrap_or(DEFAULT_TRIAL.accounts),
                balance: self.balance.unwrap_or(DEFAULT_TRIAL.balance),
                custodial: self.custodial,
            },
            limits: Limits::default(),
            settings,
        }
    }

    /// Checks that each flag that was given agrees with the ledger.
    fn check(&self, Ledger { topology, genesis, .. }: &Ledger) -> Result<()> {
        fn agree<T: PartialEq + Display>(flag: &str, given: Option<T>, made: T) -> Result<()> {
            ensure!(given.is_none_or(|given| given == made), "it was made with --{flag} {made}");
            Ok(())
        }
        // A ledger that has grown answers to both its first size and its present one.
        let unless = |given: Option<u16>, now| given.map(usize::from).filter(|&it| it != now);
        agree("shards", unless(self.shards, topology.shards.len()), genesis.origins.len())?;
        agree("accounts", self.accounts, topology.trial.accounts)?;
        agree("balance", self.balance, topology.trial.balance)?;
        let verifiers = genesis.registry.verifiers.len() - SEATS;
        agree("verifiers", unless(self.verifiers, topology.verifiers.len()), verifiers)?;
        agree("spares", self.spares.map(usize::from), topology.spares.len())?;
        let is_as_wide = self.regions.is_none() || self.regions == RoundTrips::of(topology);
        ensure!(is_as_wide, "it was not made with these --regions");
        ensure!(!self.custodial || topology.trial.custodial, "it was made without --custodial");
        Ok(())
    }
}
