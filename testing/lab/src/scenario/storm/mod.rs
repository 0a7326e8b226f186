//! A storm of payments from rude clients, and floods from one token that means harm.
//!
//! The ledger is confined to a few cores, so that the rest of the machine can overwhelm it.

mod flood;
mod rude;

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use kedge_api::proto;
use kedge_client::Cluster;
use kedge_ledger::{
    Amount, Order, Orders, Signed,
    testing::{account, transfer},
};
use kedge_load::{Payment, Row, Workload};
use kedge_service::Counter;
use rayon::prelude::*;
use tokio::{runtime, task::JoinSet};

pub(super) use self::flood::play as floods;
use self::rude::{Stormer, Tally};
use super::{Flags, Load, Plot, Report, Run, Sample, Series, Size, Stage, plot::member_memory};

/// The storm, in capacities. That includes the polite clients' steady share.
const STORM: f64 = 4.0;
const POLITE: f64 = 0.5;
/// Capacity is the most that is offered while the p99 from due to final stays within this.
const WITHIN_MS: f64 = 2000.0;
/// How many steps the search for it takes, each a second long and this much higher than the last.
const RAMP: (u32, f64) = (44, 1.1);
/// When the storm begins. Those before it are the calm that it is compared with.
const CALM_S: f64 = 6.0;
/// How long the ledger has to be back to normal, and how long it is then watched.
const RECOVERY_S: f64 = 10.0;
const AFTERMATH_S: f64 = 4.0;
/// How many rude clients there are for each shard, each with a token of its own.
const STORMERS: u64 = 8;
/// The threads of the rude clients.
const RUDE_THREADS: usize = 8;
/// How much of the capacity must become final during the storm.
const THROUGH_PERCENT: f64 = 85.0;
/// One payer offers so many capacities, for half as long as the storm. Others behind the same client
/// offer so many, and must be acknowledged within this.
const BACKLOG: f64 = 2.0;
const BYSTANDERS: f64 = 0.05;
const BYSTANDER_MS: f64 = 1000.0;
/// The limits on pending and unanchored work should keep a member far below this.
const MEMORY_MB: f64 = 1000.0;

/// A `rate` of zero means that the capacity is yet to be measured.
fn size(flags: &Flags, seconds: f64) -> Size {
    let full =
        Size { shards: 1, accounts: 100_000, cores: Some(6), rate: 0.0, ..Size::peak(seconds) };
    let quick = Size { accounts: 10_000, cores: None, rate: 1000.0, seconds: 3.0, ..full.clone() };
    flags.size(full, quick)
}

/// The size with the capacity for its rate, and the run that found it.
async fn measured(size: Size) -> Result<(Size, Option<Run>)> {
    if size.rate > 0.0 {
        return Ok((size, None));
    }
    let rate = |step: u32| (2000.0 * RAMP.1.powi(step as i32)).round();
    let second = |step: u32| f64::from(step)..f64::from(step + 1);
    let mut load = Load::default().impatient();
    for step in 0..RAMP.0 {
        let size = Size { seed: size.seed + u64::from(step), ..size.clone() };
        load = load.and(Load::workload(&size, Workload::Peak, rate(step), None, second(step))?);
    }
    let run = Run::new("ramp", &size, &load, async |_| Ok(())).await?;
    eprintln!("{run}");
    ensure!(run.is_sound(), "the ramp ended wrong");
    let payments = run.payments();
    let best = (0..RAMP.0).rfind(|&step| payments.due(second(step)).finality().p99() <= WITHIN_MS);
    let best = best.context("no load at all is final within 2 s")?;
    ensure!(best + 1 < RAMP.0, "the ramp did not reach the capacity; give the ledger fewer cores");
    Ok((Size { rate: rate(best), ..size }, Some(run)))
}

/// Four times the capacity arrives in one step.
pub(super) async fn play(flags: &Flags) -> Result<Report> {
    let (size, ramp) = measured(size(flags, 10.0)).await?;
    let (capacity, storm) = (size.rate, CALM_S..CALM_S + size.seconds);
    let aftermath = storm.end + RECOVERY_S..storm.end + RECOVERY_S + AFTERMATH_S;
    let polite =
        Load::workload(&size, Workload::Peak, POLITE * capacity, None, 0.0..aftermath.end)?;
    let count = ((STORM - POLITE) * capacity * size.seconds) as u64;
    let whole = Size { accounts: size.accounts + count + u64::from(size.shards), ..size.clone() };
    let tally = Arc::<Tally>::default();
    let run = Run::prepared(
        "storm",
        &whole,
        &polite.impatient(),
        |cluster| sign(cluster, &size, count, &storm),
        async |stage, payments| blow(stage, &size, payments, &storm, &tally).await,
    )
    .await?;

    let mut report = Report::new("storm", &whole);
    let payments = run.payments();
    let polite = payments.only(|row| row.payment.payer.get() <= size.accounts);
    let final_rate = payments.rate(|row| row.final_us, storm.clone());
    let through = 100.0 * final_rate / capacity;
    report.at_least("final during the storm", through, THROUGH_PERCENT, "% of capacity");
    let during = polite.due(storm.clone());
    let rude = payments.only(|row| row.payment.payer.get() > size.accounts).admitted_percent();
    report.at_least("polite payments admitted, against rude", during.admitted_percent(), rude, "%");
    let backlog = backlog(&size, &mut report).await?;
    let memory = |seconds| run.samples.peak(seconds, member_memory);
    report.at_most("memory of the largest member", memory(0.0..f64::INFINITY), MEMORY_MB, "MB");
    report.at_most("elections", run.samples.elections() as f64, 0.0, "");
    let p99 = |seconds: Range<f64>| polite.due(seconds).finality().p99();
    report.at_most("final p99, 10 s after the storm", p99(aftermath.clone()), WITHIN_MS, "ms");

    let is_normal = |at: &f64| p99(*at..aftermath.end) <= WITHIN_MS;
    let normal = (0..=RECOVERY_S as u32).map(|it| storm.end + f64::from(it)).find(is_normal);
    let [refusals, polls] = [&tally.refusals, &tally.polls].map(|it| it.load(Relaxed));
    let admitted = during.only(Row::was_applied);
    report.note(format!(
        "capacity {capacity:.0}/s; offered {:.0}/s; acknowledged {:.0}/s; final {final_rate:.0}/s; {:.1} cores besides proofs",
        STORM * capacity, payments.rate(|row| row.acked_us, storm.clone()), cores(&run, storm.clone())
    ));
    report.note(format!("rude clients: {refusals} refusals, {polls} polls answered"));
    report.note(format!(
        "polite clients in the storm: p99 acknowledged {:.0} ms, final {:.0} ms",
        admitted.ack().p99(),
        admitted.finality().p99(),
    ));
    report.note(format!(
        "before it: final p99 {:.0} ms, {:.0} MB; normal again after {}",
        p99(1.0..CALM_S - 2.0),
        memory(0.0..CALM_S),
        normal.map_or("more than that".into(), |at| format!("{:.0} s", at - storm.end)),
    ));
    report.plot = Plot::of(&run, None);
    report.plot.panels[1].series = vec![
        Series::by_due("due to acknowledged", &polite.only(Row::was_applied), |it| it.ack().p99()),
        Series::by_due("due to final", &polite.only(Row::was_applied), |it| it.finality().p99()),
    ];
    report.plot.panels[1].title = "p99 wait of polite clients, ms";
    report.runs.extend(ramp.into_iter().chain([run, backlog]));
    Ok(report)
}

/// One payer overloads the shard, through the same client as everybody else. Nobody gives up.
async fn backlog(size: &Size, report: &mut Report) -> Result<Run> {
    let start = CALM_S / 2.0;
    let (burst, until) = (start..start + size.seconds / BACKLOG, start + size.seconds);
    let hot = Load::workload(size, Workload::HotPayer, BACKLOG * size.rate, None, burst)?;
    let payer = hot.payments().first().context("the hot payer makes no payments")?.payer;
    let others = Load::workload(size, Workload::Peak, BYSTANDERS * size.rate, None, 0.0..until)?;
    let run = Run::new("backlog", size, &hot.and(others), async |_| Ok(())).await?;
    let payments = run.payments().due(start..until);
    let [hot, others] = [true, false]
        .map(|is_hot| payments.only(|row| (row.payment.payer == payer) == is_hot).ack().p99());
    let what = format!("others' p99 to acknowledged, beside one payer's {hot:.0} ms");
    report.at_most(what, others, BYSTANDER_MS, "ms");
    Ok(run)
}

/// How many cores the nodes kept busy within these seconds, not counting proofs.
fn cores(run: &Run, seconds: Range<f64>) -> f64 {
    let used_s = |sample: &Sample| {
        let proving_us = sample.status.as_ref()?.counters.get(Counter::ProofCpuUs);
        Some(sample.usage.cpu_s - proving_us as f64 / 1e6)
    };
    let rounds = run.samples.0.iter().filter(|(at_s, _)| seconds.contains(at_s));
    let totals: Vec<_> = rounds
        .filter_map(|(at_s, round)| Some((at_s, round.iter().map(used_s).sum::<Option<f64>>()?)))
        .collect();
    let ends = totals.first().zip(totals.last());
    ends.map_or(f64::NAN, |(first, last)| (last.1 - first.1) / (last.0 - first.0))
}

type SignedPayments = Vec<(Payment, proto::SignedOrders)>;

/// The storm's payments, from accounts that the polite clients leave alone.
fn sign(cluster: &Cluster, size: &Size, count: u64, storm: &Range<f64>) -> Result<SignedPayments> {
    let trial = cluster.trial.context("`kedge dev` makes trial accounts")?;
    let map = size.map();
    let payment = |nth: u64| {
        let payer = account(size.accounts + 1 + nth);
        let neighbours = (1..=size.accounts).cycle().skip((nth % 1000) as usize).map(account);
        let payee = neighbours.take(4096).find(|&it| map.shard_of(it) == map.shard_of(payer));
        let payee = payee.context("a shard has no polite accounts")?;
        let due_us = ((storm.start + size.seconds * nth as f64 / count as f64) * 1e6) as u64;
        let orders = Orders(vec![Order::Pay(transfer(payer.get(), 0, payee.get(), 1))]);
        let signed = Signed::new(cluster.genesis.id(), orders, &trial.key(payer));
        Ok((Payment { due_us, payer, payee, amount: Amount(1) }, (&signed).into()))
    };
    (0..count).into_par_iter().map(payment).collect()
}

async fn blow(
    stage: &Stage,
    size: &Size,
    payments: SignedPayments,
    storm: &Range<f64>,
    tally: &Arc<Tally>,
) -> Result<()> {
    let mut shares = vec![Vec::new(); usize::from(size.shards) * STORMERS as usize];
    let map = size.map();
    for signed in payments {
        let (shard, turn) =
            (map.shard_of(signed.0.payer), signed.0.payer.get() / u64::from(size.shards));
        shares[(shard.get() * STORMERS + turn % STORMERS) as usize].push(signed);
    }
    let (threads, mut stormers) = (Threads::start()?, JoinSet::new());
    let shards = size.shards().flat_map(|shard| [shard; STORMERS as usize]);
    for ((id, share), shard) in (1..).zip(shares).zip(shards) {
        let (cluster, leader) = (stage.ledger.cluster.clone(), stage.leader(Some(shard)).await?);
        let stormer = Stormer::new(stage.start(), share, tally.clone());
        stormers.spawn_on(stormer.run(cluster, id, leader), threads.handle());
    }
    stage.at(storm.start).await;
    stage.mark("storm");
    stage.at(storm.end).await;
    stage.mark("calm");
    while let Some(rows) = stormers.join_next().await {
        stage.record(rows??);
    }
    Ok(())
}

/// A runtime for the rude, so that they hold up no polite client. Dropping it ends their tasks.
struct Threads(Option<runtime::Runtime>);

impl Threads {
    fn start() -> Result<Self> {
        Ok(Self(Some(
            runtime::Builder::new_multi_thread()
                .worker_threads(RUDE_THREADS)
                .enable_all()
                .build()?,
        )))
    }

    fn handle(&self) -> &runtime::Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(runtime::Runtime::shutdown_background);
    }
}
