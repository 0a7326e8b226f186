//! The same open loop through tellers, as stateless backends would send it: over HTTP, with a random
//! key for each payment, and again with that key at the next teller until there is an outcome.
//!
//! A call has one answer, so each stage that the answer shows is timed at that answer.

mod call;
mod connections;
mod credited;
mod crew;
mod health;
mod hedging;
mod http2;
mod market;
mod outages;
mod pacer;
mod router;

use std::{
    io::Write,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use kedge_client::{Client, Trial};
use kedge_ledger::BucketMap;

use self::{
    call::{Caller, Keys},
    connections::{Share, Tellers},
    credited::CreditedKeys,
    crew::{Crew, Ended, Worker},
    pacer::{DueReads, Pacer},
    router::{Kind, Router},
};
pub use self::{connections::TellerAddress, market::Market};
use super::{
    BenchError, MAX_UNWRITTEN, MIN_DRAIN, Options, Plan, Reads, SHORT_LEAD, describe,
    driver::LAST_WORDS,
    plan::{Drawn, Payments},
    reads::Schedule,
    set_clock,
    watch::{self, Watch},
    write_rows,
};
use crate::{Counts, Measurements, ORDER_LEGS, Outcome, Part, Row, quiet_cut};

/// What one thread is given. That takes about half of a core, which leaves it time for bursts.
const WORKER_CALLS_PER_S: f64 = 50_000.0;
/// A part has a machine to itself, which may be slow: half the speed has spoilt a run.
const PART_WORKER_CALLS_PER_S: f64 = 20_000.0;
/// What a call of HTTP/1.1 counts as in those, and each payment in a call.
const HTTP_1_WEIGHT: f64 = 2.0;
const PAYMENT_WEIGHT: f64 = 0.1;
const MAX_WORKERS: usize = 16;
/// The time between two looks at whether the ledger is at rest, over all parts.
const LOOK_GAP: Duration = Duration::from_millis(50);

/// How to reach the tellers, and what to ask of them.
#[derive(Clone, Debug)]
pub struct Keyed {
    /// Calls go to each in turn.
    pub tellers: Vec<TellerAddress>,
    /// A late call goes to one of these too.
    pub spares: Vec<TellerAddress>,
    /// Whether to avoid tellers that are slow or down, and send late calls to another.
    pub balances: bool,
    /// Calls that fall due within this leave together.
    pub tick: Duration,
    /// The most transfers in a call.
    pub batch: usize,
    /// Use so many connections of HTTP/1.1 in all, in place of a few of HTTP/2.
    pub connections: Option<usize>,
    /// The calls' `wait_for`.
    pub wait_for: String,
    /// Pay between so many accounts of the `market`, and call them by name.
    pub named_accounts: Option<u64>,
    /// The workload `marketplace` needs it.
    pub market: Option<Market>,
}

/// A keyed run that is ready to start.
pub struct KeyedBench {
    client: Client,
    trial: Trial,
    plan: Plan,
    options: Options,
    keyed: Keyed,
    drawn: Drawn,
    workers: Vec<(Worker, Tellers)>,
    nodes: usize,
}

impl KeyedBench {
    /// Reads the plan through and connects to the tellers. Nothing is sent.
    pub async fn prepare(
        client: &Client,
        trial: Trial,
        plan: Plan,
        options: Options,
        keyed: Keyed,
    ) -> Result<Self, BenchError> {
        if !trial.custodial {
            return Err(BenchError::NotCustodial);
        }
        let is_plain = options.part == Part::WHOLE && options.reads.is_none() && keyed.batch == 1;
        if plan.is_marketplace() && !(is_plain && keyed.market.is_some()) {
            return Err(BenchError::NoMarket);
        }
        let drawn = plan.draw(client, trial, options.part).await?;
        let nodes = client.with_timeout(watch::PATIENCE).status().await.len();
        let threads = threads(&plan, &options, &keyed);
        let shares = Share::deal(options.part.siblings().count(), threads, keyed.tellers.len());
        let workers = try_join_all(shares.map(|share| Worker::start(&keyed, share))).await?;
        Ok(Self { client: client.clone(), trial, plan, options, keyed, drawn, workers, nodes })
    }

    /// How many payments it will offer.
    pub fn payments(&self) -> u64 {
        let holds =
            if self.plan.is_marketplace() { self.drawn.count / ORDER_LEGS as u64 } else { 0 };
        self.drawn.count + holds
    }

    /// As [`Bench::run`](super::Bench::run).
    pub async fn run(
        self,
        outcomes: impl Write + Send + 'static,
        mut progress: impl FnMut(&Counts),
    ) -> Result<Measurements, BenchError> {
        let Self { client, trial, plan, options, keyed, drawn, workers, nodes } = self;
        let Drawn { payments, for_reads, length_us, map, .. } = drawn;
        let watch = Watch::new(&client, options.part).await;
        let (clock, start_at) = set_clock(&options, SHORT_LEAD)?;
        let end = clock.instant(length_us);
        let market = keyed.market.map(Arc::new);
        let names = market.clone().filter(|_| keyed.named_accounts.is_some());
        let [payments, for_reads] = [payments, for_reads].map(|it| between(names.clone(), it));
        let market = market.filter(|_| plan.is_marketplace());
        let dwell = Duration::from_micros(if market.is_some() { market::DWELL_US } else { 0 });
        let deadline = end + dwell + options.drain.max(MIN_DRAIN);
        let watch = tokio::spawn(watch.during(clock.start, end));
        let run = describe(&client, (map.shards(), nodes), &trial, &plan, &options, start_at);
        let mut measurements = Measurements::new(run, options.part);

        let batch = if market.is_some() { ORDER_LEGS } else { keyed.batch.max(1) };
        let (workers, tellers): (Vec<_>, Vec<_>) = workers.into_iter().unzip();
        let credited = Arc::new(CreditedKeys::new());
        // Reads show a slow teller sooner, since they wait for no block.
        let timed = if options.reads.is_some() { Kind::Read } else { Kind::Payment };
        let caller = |tellers| {
            let router = Router::new(tellers, clock, keyed.balances.then_some(timed));
            let (wait_for, credited) = (keyed.wait_for.clone(), credited.clone());
            let mut caller =
                Caller::new(router, wait_for, clock, deadline, options.give_up, credited);
            caller.names.clone_from(&names);
            Arc::new(caller)
        };
        let callers = Vec::from_iter(tellers.into_iter().map(caller));
        // A probe in HTTP/1.1 would wait for a connection behind the payments.
        if keyed.balances && keyed.connections.is_none() {
            workers.iter().zip(&callers).for_each(|(it, caller)| it.watch_tellers(caller.clone()));
        }
        let seed = rand::random();
        let reads = options.reads.map(|reads| {
            let schedule =
                Schedule { reads, payments: for_reads, map: map.clone(), clock, deadline };
            let mut keys = Keys::new(seed);
            let (reads, tally) = schedule.list(move |_| keys.draw());
            (Box::new(reads) as DueReads, tally)
        });
        let tally = reads.as_ref().map(|(_, tally)| tally.clone());
        let ended = Arc::new(Ended::default());
        let crew = Crew::new(workers.iter().zip(callers.clone()), market, ended.clone());
        let pacer =
            Pacer { payments, keys: Keys::new(seed), batch, reads, tick: keyed.tick, clock, crew };
        let pacer = thread::Builder::new().name("pacer".into()).spawn(move || pacer.run());
        let pacer = pacer.map_err(BenchError::Thread)?;

        let (rows, unwritten) = flume::bounded(MAX_UNWRITTEN);
        let writer = thread::spawn(move || write_rows(&unwritten, outcomes));
        while let Some(group) = ended.next_rows().await {
            group.iter().for_each(|row| record(&mut measurements, &map, row));
            progress(&measurements.counts);
            if rows.send_async(group).await.is_err() {
                break;
            }
        }
        drop(rows);
        ended.abandon();
        writer.join().expect("the writer does not panic").map_err(BenchError::Outcomes)?;
        measurements.lag = pacer.join().expect("the pacer does not panic")?;
        if let Some(tally) = tally {
            measurements.reads = tally.finish().await;
        }
        measurements.settled = await_quiet(&client, options.part, deadline).await;
        callers.iter().for_each(|caller| measurements.counts += caller.counts());
        measurements.observed = watch.await.expect("the watch does not panic").finish().await;
        Ok(measurements)
    }
}

/// The `payments`, between the accounts that have `names` if there are any.
fn between(names: Option<Arc<Market>>, payments: Payments) -> Payments {
    let Some(names) = names else { return payments };
    Box::new(payments.map(move |it| Ok(names.stand_in(it?))))
}

/// Whether the ledger comes to rest by `deadline`. A look asks every shard, so many parts look seldom.
async fn await_quiet(client: &Client, part: Part, deadline: Instant) -> bool {
    let deadline = deadline.max(Instant::now() + LAST_WORDS);
    loop {
        tokio::time::sleep(LOOK_GAP * (part.siblings().count() as u32 - 1)).await;
        if quiet_cut(client, LOOK_GAP).await.is_ok_and(|cut| cut.is_some()) {
            return true;
        }
        if Instant::now() >= deadline {
            return false;
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

/// How many threads make one part's calls. A trace is taken to need as many as any run can.
fn threads(plan: &Plan, options: &Options, keyed: &Keyed) -> usize {
    let most = thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKERS);
    let Some(recipe) = plan.recipe() else { return most };
    let per_call = if keyed.connections.is_some() { HTTP_1_WEIGHT } else { 1.0 };
    let calls = 1.0 / keyed.batch.max(1) as f64 + options.reads.map_or(0.0, Reads::total);
    let load =
        recipe.rate * (calls * per_call + PAYMENT_WEIGHT) / options.part.siblings().count() as f64;
    let most = keyed.connections.map_or(most, |count| most.min(count / keyed.tellers.len().max(1)));
    let each =
        if options.part == Part::WHOLE { WORKER_CALLS_PER_S } else { PART_WORKER_CALLS_PER_S };
    ((load / each).ceil() as usize).min(most).max(1)
}

fn record(measurements: &mut Measurements, map: &BucketMap, row: &Row) {
    let (shard, effect) = (map.shard_of(row.payment.payer), measurements.effect);
    row.acked_us.inspect(|&at_us| measurements.note_ack(shard, at_us));
    measurements.record(row, shard, map.shard_of(row.payment.payee) != shard);
    // Unlike an order, a request that is declined takes no nonce.
    if row.outcome == Outcome::Declined {
        measurements.effect = effect;
    }
}
