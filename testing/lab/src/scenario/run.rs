//! One run: a fresh ledger, a load, a script of trouble, and the check of every balance.

use std::{
    fmt::{self, Display},
    fs::File,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use kedge_client::{Client, Cluster};
use kedge_ledger::{BucketMap, NodeId, Seat, ShardId};
use kedge_load::{
    Audit, Bench, Expected, Options, Outcome, Part, Plan, Reconciliation, Row, Standings, audit,
    export, quiet_cut,
};
use kedge_service::{Counter, Status};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Fault, Ledger, Load, Mark, Payments, Samples, Size};
use crate::local::load_average;

/// From when all is ready to the first payment, in which time that is signed.
const LEAD: Duration = Duration::from_millis(500);
/// How long after the last payment was due the others may take to end.
const DRAIN: Duration = Duration::from_secs(60);
/// How much longer a run that has missed that is given, so that its balances can still be judged.
const LATE_DRAIN: Duration = Duration::from_secs(300);
/// How long a script waits for a committee to have a leader.
const LEADER_PATIENCE: Duration = Duration::from_secs(30);
/// How long a member may take to say whether it leads.
const STATUS_PATIENCE: Duration = Duration::from_millis(200);

/// All that a run measured.
#[derive(Debug, Serialize)]
pub struct Run {
    /// What it is called in the report.
    pub name: &'static str,
    /// What `kedge bench` would have said.
    pub bench: kedge_load::Report,
    /// What the script did.
    pub marks: Vec<Mark>,
    /// Whether the ledger ended as it should.
    pub check: Check,
    /// The machine's load average as the run ended.
    pub load_average: Option<f64>,
    /// What the nodes said.
    #[serde(skip)]
    pub samples: Samples,
    #[serde(skip)]
    rows: Vec<Row>,
    #[serde(skip)]
    map: BucketMap,
}

/// A ledger's every account against what its clients were told, its audit, and its nodes' logs.
#[derive(Debug, Serialize)]
pub struct Check {
    accounts: Reconciliation,
    /// How many accounts differed only for as long as the run's last blocks were not anchored.
    late: u64,
    audit: Audit,
    troubles: Vec<String>,
}

/// Where a script makes trouble. Times are seconds from when the load starts.
pub struct Stage {
    /// The ledger under load.
    pub ledger: Ledger,
    start: Instant,
    marks: Mutex<Vec<Mark>>,
    rows: Mutex<Vec<Row>>,
}

impl Run {
    /// A run with no trouble, to compare with.
    pub async fn calm(size: &Size, load: &Load) -> Result<Self> {
        Self::new("calm", size, load, async |_| Ok(())).await
    }

    /// Runs `script` while `load` is sent. The script must leave a ledger that can finish.
    pub async fn new(
        name: &'static str,
        size: &Size,
        load: &Load,
        script: impl AsyncFnOnce(&Stage) -> Result<()>,
    ) -> Result<Self> {
        Self::prepared(name, size, load, |_| Ok(()), async |stage, ()| script(stage).await).await
    }

    /// The same, for a script that needs something made for this ledger before the clock starts.
    pub async fn prepared<T>(
        name: &'static str,
        size: &Size,
        load: &Load,
        make: impl FnOnce(&Cluster) -> Result<T>,
        script: impl AsyncFnOnce(&Stage, T) -> Result<()>,
    ) -> Result<Self> {
        eprintln!("Starting the {name} run: {size}");
        let ledger = Ledger::start(size).await?;
        let made = make(&ledger.cluster)?;
        let before = export(&ledger.client, &ledger.client.cut(None).await?).await?;
        let outcomes = ledger.folder().join("outcomes.csv");
        let bench = prepare(&ledger, load).await?.starting_at(SystemTime::now() + LEAD);
        let stage = Stage {
            ledger,
            start: Instant::now() + LEAD,
            marks: Mutex::default(),
            rows: Mutex::default(),
        };

        // The generator has a thread to itself, so that no script can hold it up.
        let (file, runtime) = (File::create(&outcomes)?, tokio::runtime::Handle::current());
        let (done, sent) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || done.send(runtime.block_on(bench.run(file, |_| ()))).is_ok());
        let samples = Mutex::default();
        let (measured, ()) = tokio::select! {
            ended = async { tokio::try_join!(async { Ok(sent.await??) }, script(&stage, made)) } => ended?,
            never = Samples::gather(&samples, &stage.ledger, stage.start) => match never {},
        };
        let load_average = load_average();

        let mut rows = Row::read(&outcomes)?.collect::<Result<Vec<_>, _>>()?;
        rows.append(&mut stage.rows.lock());
        rows.sort_by_key(|row| row.payment.due_us);
        let check = Check::new(&stage.ledger, before, &rows, measured.report().settled).await?;
        let (marks, samples) = (stage.marks.into_inner(), samples.into_inner());
        let bench = measured.report();
        Ok(Self { name, bench, marks, check, load_average, samples, rows, map: size.map() })
    }

    /// All its payments.
    pub fn payments(&self) -> Payments<'_> {
        Payments::new(&self.rows, &self.map)
    }

    /// Whether every payment ended, and the ledger holds exactly what that implies.
    pub fn is_sound(&self) -> bool {
        let is_known = |row: &Row| row.outcome != Outcome::Unknown;
        self.check.is_ok() && self.rows.iter().all(is_known) && self.bench.settled
    }
}

/// The load has a client of its own, as it would in life.
async fn prepare(ledger: &Ledger, load: &Load) -> Result<Bench> {
    let trace = ledger.folder().join("trace.csv");
    load.write_trace(&trace)?;
    let trial = ledger.cluster.trial.context("the ledger has trial accounts")?;
    let (give_up, step) = (load.give_up, Duration::from_secs(1));
    let options =
        Options { part: Part::WHOLE, start_at: None, give_up, drain: DRAIN, step, reads: None };
    let client = Client::connect(&ledger.cluster)?.with_timeout(DRAIN);
    Ok(Bench::prepare(&client, trial, Plan::Trace(trace), options).await?)
}

impl Check {
    async fn new(
        ledger: &Ledger,
        before: Standings,
        rows: &[Row],
        is_settled: bool,
    ) -> Result<Self> {
        let client = &ledger.client;
        let mut expected = Expected::new(before);
        rows.iter().for_each(|row| expected.add(row));
        let mut cut = client.cut(None).await?;
        let mut accounts = expected.compare(&export(client, &cut).await?);
        let at_first = accounts.mismatches;
        // Such a run has failed already. Only a cut with every block can tell late from lost.
        if !is_settled && let Ok(Some(quiet)) = quiet_cut(client, LATE_DRAIN).await {
            cut = quiet;
            accounts = expected.compare(&export(client, &cut).await?);
        }
        let late = at_first.saturating_sub(accounts.mismatches);
        Ok(Self { accounts, late, audit: audit(client, &cut).await?, troubles: ledger.troubles()? })
    }

    fn is_ok(&self) -> bool {
        self.accounts.mismatches == 0 && self.audit.ok && self.troubles.is_empty()
    }
}

impl Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (counts, Check { accounts, late, audit, troubles }) = (self.bench.counts, &self.check);
        write!(out, "{}: {} offered, {} credited", self.name, counts.offered, counts.credited)?;
        let others = [
            (counts.declined, "declined"),
            (counts.busy, "busy"),
            (counts.refused, "refused"),
            (counts.unknown, "UNKNOWN"),
            (*late, "LATE BALANCES"),
            (accounts.mismatches, "WRONG BALANCES"),
            (audit.findings.len() as u64, "AUDIT FINDINGS"),
        ];
        for (count, what) in others.into_iter().filter(|&(count, _)| count > 0) {
            write!(out, ", {count} {what}")?;
        }
        let remarks = [
            (self.is_sound(), "balances and audit exact"),
            (!self.bench.settled, "NOT ALL ANCHORED"),
            (self.bench.generator.fell_behind, "generator late"),
        ];
        remarks.iter().filter(|it| it.0).try_for_each(|(_, remark)| write!(out, "; {remark}"))?;
        troubles.iter().take(1).try_for_each(|trouble| write!(out, "; {trouble}"))?;
        let [sealing, proving, verifying] =
            [Counter::SealingUs, Counter::ProvingUs, Counter::VerifyingUs]
                .map(|it| self.samples.stage_ms(it));
        write!(
            out,
            "; a block took {sealing:.0} ms to seal, {proving:.0} to prove, {verifying:.0} to verify"
        )?;
        self.load_average.iter().try_for_each(|load| write!(out, "; load {load:.0}"))
    }
}

impl Stage {
    /// The time.
    pub fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// When the load starts.
    pub fn start(&self) -> Instant {
        self.start
    }

    /// Adds payments that the script itself has made to those that are measured and checked.
    pub fn record(&self, rows: Vec<Row>) {
        self.rows.lock().extend(rows);
    }

    /// Waits until this time.
    pub async fn at(&self, seconds: f64) {
        sleep_until(self.start + Duration::from_secs_f64(seconds)).await;
    }

    /// Marks on the plot that something happens now, and gives the time.
    pub fn mark(&self, what: impl Display) -> f64 {
        let at_s = self.now();
        eprintln!("{at_s:7.2} s  {what}");
        self.marks.lock().push(Mark { at_s, what: what.to_string() });
        at_s
    }

    /// Loses a node for some `seconds`, and gives the time at which it was lost.
    pub async fn outage(&self, fault: Fault, node: NodeId, seconds: f64) -> Result<f64> {
        let at_s = self.mark(format!("{node} {fault}"));
        self.ledger.strike(fault, node)?;
        self.at(at_s + seconds).await;
        self.ledger.revive(node).map(|()| at_s)
    }

    /// The members of a shard, or of the main shard.
    pub fn members(shard: Option<ShardId>) -> [NodeId; 5] {
        Seat::ALL.map(|seat| shard.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat)))
    }

    /// What those of them say who answer promptly.
    pub async fn statuses(&self, shard: Option<ShardId>) -> Vec<Status> {
        let ask = async |node| {
            timeout(STATUS_PATIENCE, self.ledger.client.node(node).status()).await.ok()?.ok()
        };
        let answers = futures_util::future::join_all(Self::members(shard).map(ask)).await;
        answers.into_iter().flatten().collect()
    }

    /// A running member of a shard, or of the main shard, that does not lead.
    pub async fn follower(&self, shard: Option<ShardId>) -> Result<NodeId> {
        let leader = self.leader(shard).await?;
        let follows = |&node: &NodeId| node != leader && self.ledger.pid(node).is_some();
        Self::members(shard).into_iter().find(follows).context("no follower is running")
    }

    /// Who leads a shard, or the main shard. It waits for someone to.
    pub async fn leader(&self, shard: Option<ShardId>) -> Result<NodeId> {
        let search = async {
            loop {
                let statuses = self.statuses(shard).await;
                let term = statuses.iter().map(|status| status.term).max();
                match statuses.iter().find(|it| it.leading && Some(it.term) == term) {
                    Some(leader) => return leader.node,
                    None => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        timeout(LEADER_PATIENCE, search).await.context("a committee has no leader")
    }
}
