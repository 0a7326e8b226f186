//! `kedge bench`, and `kedge bench-merge` for a run that was split.

pub(crate) mod census;
mod keyed;
mod record;
mod summary;

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{Cluster, Trial};
use kedge_files::{OutputKind, starts_with};
use kedge_load::{
    Bench, Counts, Coverage, Expected, Keyed, KeyedBench, Market, Measurements, OUTCOMES, Options,
    Part, Plan, Reads, Recipe, Standings, Workload,
};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use tokio::runtime;

use self::record::{Audits, Check, Results, SettingsFile};
use crate::{
    audit, output, reconcile,
    target::{Connection, LONG_TIMEOUT, Target, seconds},
};

/// The named workloads are meant to stay below this share of declines.
const USUAL_DECLINES: f64 = 0.001;

const HISTOGRAMS: OutputKind = OutputKind {
    name: "a histograms file",
    recognises: |file| starts_with(file, r#"{"run":{"ledger":"#),
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("plan").required(true))]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// peak, scatter, hot-merchant, hot-payer, bulk or marketplace
    #[arg(long, value_name = "W", group = "plan", requires_all = ["rate", "seconds"])]
    workload: Option<Workload>,
    /// Payments a second, over all parts
    #[arg(long, value_name = "R", conflicts_with = "trace")]
    rate: Option<f64>,
    /// For how long to send
    #[arg(long, value_name = "T", conflicts_with = "trace", value_parser = seconds)]
    seconds: Option<Duration>,
    /// What the traffic follows from [default: a fresh one]
    #[arg(long, value_name = "K")]
    seed: Option<u64>,
    /// The share of payments that cross shards, in place of the workload's own
    #[arg(long, value_name = "X")]
    cross_share: Option<f64>,
    /// Replay this CSV, with the header at_us,from,to,amount
    #[arg(long, value_name = "FILE", group = "plan")]
    trace: Option<PathBuf>,
    /// Drop a payment that is certainly not in the ledger this long after it was due
    // It imitates payers who give up, so that retries do not pile up; no gain was measured. Off by
    // default, because it needs a list of nonces for each payer, which once took 29% of the
    // generator's time in `bulk`. Turn it on for a run past the ledger's capacity. See
    // journal/decisions/052-a-cheaper-generator.md.
    #[arg(long, value_name = "G")]
    give_up_ms: Option<u32>,
    /// How long to go on retrying and waiting after the last payment was due
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    drain_seconds: Duration,
    /// Add B balance reads, S status checks and P statement pages for each payment
    #[arg(long, value_name = "B,S,P")]
    reads: Option<Reads>,
    /// Write a CSV row for each payment
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    /// Then check every balance and nonce against the outcomes, and audit the ledger
    // It shows that the run left every balance right, and gains no speed. Off by default, because
    // it reads every account twice, and needs a ledger at rest; that cost was not measured. Turn it
    // on for any figure that will be quoted. No journal entry covers the choice, but
    // journal/bugs/cl44-reconcile-before-the-anchor.md says why it waits.
    #[arg(long, conflicts_with = "part")]
    check: bool,
    /// The length of a step of the JSON's timeline
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(10..))]
    timeline_ms: u32,
    /// Send only this share of a run that is split over N generators
    #[arg(long, value_name = "I/N", requires = "start_at")]
    part: Option<Part>,
    /// Start at this time, in seconds since 1970
    #[arg(long, value_name = "UNIX_TIME", value_parser = unix_time)]
    start_at: Option<Duration>,
    /// Write the measurements in the form that `kedge bench-merge` reads
    #[arg(long, value_name = "FILE")]
    histograms: Option<PathBuf>,
    #[command(flatten)]
    keyed: keyed::Flags,
    #[command(flatten)]
    settings: SettingsFile,
}

#[derive(clap::Args)]
pub(crate) struct MergeArgs {
    /// What each part wrote with --histograms
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Check every account, given what `kedge audit --json` printed before the run and after it
    // This is `--check` for a run in parts, and likewise gains no speed. Off by default, because it
    // needs an audit from before the run; its cost was not measured. Give it for any figure that
    // will be quoted. No journal entry covers it: see docs/operating/load-testing.md.
    #[arg(long, num_args = 2, value_names = ["BEFORE", "AFTER"])]
    audits: Vec<PathBuf>,
    #[command(flatten)]
    settings: SettingsFile,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    // The ledger may be on this machine.
    kedge_node::keep_off_provers()?;
    args.check_outputs()?;
    let settings = args.settings.read()?;
    let (plan, shards) = (args.plan()?, args.target.load()?.genesis.map().shards());
    // Calls to tellers have threads of their own.
    let reads = args.reads.filter(|_| !args.keyed.is_on());
    let workers = plan.workers(args.part.unwrap_or(Part::WHOLE), shards)
        + reads.map_or(0, |reads| reads.workers(&plan));
    let runtime =
        runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    args.target.run_on(runtime, LONG_TIMEOUT, async |connection| {
        let trial = trial(&connection.cluster)?;
        let (mut keyed, mut coverage) =
            (args.keyed.read(&args.target.cluster, &plan)?, Coverage::First);
        let needs_market = |it: &&mut Keyed| plan.is_marketplace() || it.named_accounts.is_some();
        if let Some(keyed) = keyed.as_mut().filter(needs_market) {
            keyed.market = Some(Market::open(&connection.client, trial, keyed).await?);
            coverage = Coverage::Every;
        }
        let scratch =
            (args.check && args.outcomes.is_none()).then(NamedTempFile::new).transpose()?;
        let outcomes = args.outcomes.as_deref().or(scratch.as_ref().map(NamedTempFile::path));
        let before = if args.check { Some(at_rest(&connection, coverage).await?) } else { None };
        let before = before.map(if args.keyed.is_on() { Expected::keyed } else { Expected::new });
        let report = args.measure(&connection, plan, keyed, outcomes).await?.report();
        let check = match before.zip(outcomes) {
            Some((before, outcomes)) => {
                Some(check(&connection, (before, coverage), outcomes).await)
            }
            None => None,
        };
        // The figures are printed even if the check could not be made.
        let (check, failure) =
            check.transpose().map_or_else(|it| (None, Err(it)), |it| (it, Ok(())));
        show(&Results { check, ..Results::new(report, settings) }, args.target.json).and(failure)
    })
}

pub(crate) fn merge(args: MergeArgs) -> Result<()> {
    let parts = args.files.iter().map(|file| read_json(file)).collect::<Result<_>>()?;
    let mut results = Results::new(Measurements::merge(parts)?.report(), args.settings.read()?);
    if let [before, after] = &args.audits[..] {
        results.audits = Some(Audits::new(read_json(before)?, read_json(after)?, &results.report));
    }
    show(&results, args.json)?;
    match results.audits.map(|audits| audits.failure) {
        Some(Some(failure)) => bail!(failure),
        Some(None) => output::remark!(
            "Both audits passed, and every balance and nonce is what the outcomes imply."
        ),
        None => output::remark!("warning: no balance was checked; give --audits"),
    }
    Ok(())
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let parsed = kedge_text::read_to_string(file).and_then(|text| Ok(serde_json::from_str(&text)?));
    parsed.with_context(|| format!("cannot read {}", file.display()))
}

impl Args {
    /// Refuses a mistaken path before the other output has been emptied.
    fn check_outputs(&self) -> Result<()> {
        self.outcomes.iter().try_for_each(|path| OUTCOMES.check(path))?;
        self.histograms.iter().try_for_each(|path| HISTOGRAMS.check(path))?;
        if let (Some(outcomes), Some(histograms)) = (&self.outcomes, &self.histograms) {
            ensure!(
                std::path::absolute(outcomes)? != std::path::absolute(histograms)?,
                "--outcomes and --histograms need a file each"
            );
        }
        Ok(())
    }

    async fn measure(
        &self,
        to: &Connection,
        plan: Plan,
        keyed: Option<Keyed>,
        outcomes: Option<&Path>,
    ) -> Result<Measurements> {
        let options = Options {
            part: self.part.unwrap_or(Part::WHOLE),
            start_at: self.start_at.map(|time| UNIX_EPOCH + time),
            give_up: self.give_up_ms.map(|ms| Duration::from_millis(ms.into())),
            drain: self.drain_seconds,
            reads: self.reads,
            step: Duration::from_millis(self.timeline_ms.into()),
        };
        // No file is replaced until the plan has been found sound.
        let begin = |payments| {
            let histograms =
                self.histograms.as_deref().map(|path| HISTOGRAMS.create(path)).transpose()?;
            let outcomes: Box<dyn Write + Send> = match outcomes {
                Some(path) => Box::new(OUTCOMES.create(path)?),
                None => Box::new(io::sink()),
            };
            let bar = output::progress("payments have ended", payments);
            anyhow::Ok((histograms, outcomes, move |it: &Counts| bar.set_position(it.offered)))
        };
        let (client, trial) = (&to.client, trial(&to.cluster)?);
        let (histograms, measured) = if let Some(keyed) = keyed {
            let bench = KeyedBench::prepare(client, trial, plan, options, keyed).await?;
            let (histograms, outcomes, progress) = begin(bench.payments())?;
            (histograms, bench.run(outcomes, progress).await?)
        } else {
            let bench = Bench::prepare(client, trial, plan, options).await?;
            for shard in bench.shards_down() {
                output::remark!(
                    "warning: shard {shard} does not answer; its payments are held until it does"
                );
            }
            let (histograms, outcomes, progress) = begin(bench.payments())?;
            (histograms, bench.run(outcomes, progress).await?)
        };
        if let Some(mut file) = histograms {
            file.write_all(&serde_json::to_vec(&measured)?)
                .context("cannot write the histograms")?;
        }
        Ok(measured)
    }

    fn plan(&self) -> Result<Plan> {
        let (Some(workload), Some(rate), Some(time)) = (self.workload, self.rate, self.seconds)
        else {
            return self.trace.clone().map(Plan::Trace).context("give a --workload or a --trace");
        };
        // The parts of a run must draw the same plan, and their start is what they have in common.
        let shared = self.start_at.map(|time| time.as_millis() as u64);
        let seed = self.seed.or(shared).unwrap_or_else(|| rand::random::<u32>().into());
        let (seconds, cross_share) = (time.as_secs_f64(), self.cross_share);
        Ok(Plan::Workload(Recipe { workload, rate, seconds, seed, cross_share }))
    }
}

fn trial(cluster: &Cluster) -> Result<Trial> {
    cluster.for_trials().context(
        "a bench makes payments that cannot be undone, so it runs only on a ledger that was made \
         with [trial] accounts, and needs their seed in the cluster file",
    )
}

async fn at_rest(connection: &Connection, coverage: Coverage) -> Result<Standings> {
    let Connection { client, timeout, .. } = connection;
    audit::standings(client, &reconcile::at_rest(client, *timeout).await?, coverage).await
}

async fn check(
    connection: &Connection,
    before: (Expected, Coverage),
    outcomes: &Path,
) -> Result<Check> {
    let Connection { client, timeout, .. } = connection;
    let cut = reconcile::at_rest(client, *timeout).await?;
    let accounts = reconcile::compare(client, &cut, before, &[outcomes]).await?;
    let audit = audit::audit(client, &cut).await?;
    Ok(Check { ok: accounts.mismatches == 0 && audit.ok, accounts, audit })
}

fn show(results: &Results, json: bool) -> Result<()> {
    let Results { report, check, .. } = results;
    output::print(json, results, || {
        let checked = check
            .iter()
            .flat_map(|it| [reconcile::summary(&it.accounts), audit::summary(&it.audit)]);
        [summary::of(report)].into_iter().chain(checked).collect::<Vec<_>>().join("\n\n")
    })?;
    if report.generator.fell_behind {
        output::remark!(
            "warning: the generator fell behind, which is in the waits; split it with --part"
        );
    }
    if report.counts.wrong_reads > 0 {
        output::remark!(
            "warning: {} reads showed another account, or took back a credit that had been answered",
            report.counts.wrong_reads
        );
    }
    if !report.settled {
        output::remark!(
            "warning: the drain ended before all that was acknowledged had been anchored"
        );
    }
    let declined = report.counts.declined as f64 / report.counts.offered as f64;
    if report.run.recipe.is_some() && declined > USUAL_DECLINES {
        output::remark!(
            "warning: accounts ran out of money; make a ledger with a larger --balance"
        );
    }
    ensure!(
        check.as_ref().is_none_or(|check| check.ok),
        "the ledger is not what the outcomes imply"
    );
    Ok(())
}

fn unix_time(text: &str) -> Result<Duration> {
    let time = Duration::try_from_secs_f64(text.parse()?)?;
    ensure!(time.as_secs() <= u32::MAX.into(), "it is in seconds, as from `date +%s`");
    Ok(time)
}
