//! The same open loop through tellers, as stateless backends would send it: over HTTP, with a random
//! key for each payment, and again with that key at the next teller until there is an outcome.
//!
//! A call has one answer, so each stage that the answer shows is timed at that answer.

mod call;
mod connections;
mod market;

use std::{
    io::Write,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use kedge_client::{Client, Trial};
use tokio::{runtime, task::JoinHandle};

use self::{
    call::{Caller, Keys},
    connections::Tellers,
};
pub use self::{connections::TellerAddress, market::Market};
use super::{
    BenchError, MAX_UNWRITTEN, MIN_DRAIN, Options, Plan, SHORT_LEAD,
    clock::Clock,
    describe,
    driver::LAST_WORDS,
    plan::{Drawn, Payments},
    reads::Schedule,
    set_clock,
    watch::{self, Watch},
    write_rows,
};
use crate::{Counts, FileError, Measurements, ORDER_LEGS, Outcome, Part, Row, Waits, quiet_cut};

/// How long a batch waits to be filled.
const BATCH_WAIT_US: u64 = 5_000;
/// The generator looks for payments that have fallen due no more often than this.
const TICK: Duration = Duration::from_micros(500);
/// The most calls that are unanswered, and the most payments in them. Beyond that the generator waits.
const MAX_OPEN: (usize, usize) = (1 << 18, 1 << 24);

/// How to reach the tellers, and what to ask of them.
#[derive(Clone, Debug)]
pub struct Keyed {
    /// Calls go to each in turn.
    pub tellers: Vec<TellerAddress>,
    /// The most transfers in a call.
    pub batch: usize,
    /// Use so many connections of HTTP/1.1 in all, in place of a few of HTTP/2.
    pub connections: Option<usize>,
    /// The calls' `wait_for`.
    pub wait_for: String,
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
    tellers: Tellers,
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
        let tellers = Tellers::connect(&keyed.tellers, keyed.connections).await?;
        Ok(Self { client: client.clone(), trial, plan, options, keyed, drawn, tellers, nodes })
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
        let Self { client, trial, plan, options, keyed, drawn, tellers, nodes } = self;
        let Drawn { payments, for_reads, length_us, map, .. } = drawn;
        let watch = if options.part.is_first() { Some(Watch::new(&client).await) } else { None };
        let (clock, start_at) = set_clock(&options, SHORT_LEAD)?;
        let end = clock.instant(length_us);
        let market = keyed.market.filter(|_| plan.is_marketplace()).map(Arc::new);
        let dwell = Duration::from_micros(if market.is_some() { market::DWELL_US } else { 0 });
        let deadline = end + dwell + options.drain.max(MIN_DRAIN);
        let watch = watch.map(|watch| tokio::spawn(watch.during(clock.start, end)));
        let run = describe(&client, (map.shards(), nodes), &trial, &plan, &options, start_at);
        let mut measurements = Measurements::new(run, options.part);

        let batch = if market.is_some() { ORDER_LEGS } else { keyed.batch.max(1) };
        let caller =
            Arc::new(Caller::new(tellers, keyed.wait_for, clock, deadline, options.give_up));
        let (started, calls) = flume::bounded(MAX_OPEN.0.min(MAX_OPEN.1 / batch));
        let (runtime, shared) = (runtime::Handle::current(), caller.clone());
        let seed = rand::random();
        let mut keys = Keys::new(seed);
        let start_call = move |payments: Vec<_>| {
            let payments = payments.into_iter().map(|payment| (payment, keys.draw())).collect();
            let call = match &market {
                Some(market) => runtime.spawn(market.clone().order(shared.clone(), payments)),
                None => runtime.spawn(shared.clone().pay(payments)),
            };
            started.send(call).is_ok()
        };
        let reading = options.reads.map(|reads| {
            let (mut keys, caller) = (Keys::new(seed), caller.clone());
            let schedule =
                Schedule { reads, payments: for_reads, map: map.clone(), clock, deadline };
            schedule.start(move |_| keys.draw(), move |payer, it| caller.clone().read(payer, it))
        });
        let pacer = thread::spawn(move || pace(payments, batch, clock, start_call));

        let (rows, unwritten) = flume::bounded(MAX_UNWRITTEN);
        let writer = thread::spawn(move || write_rows(&unwritten, outcomes));
        while let Some(group) = next_rows(&calls).await {
            for row in &group {
                let (shard, effect) = (map.shard_of(row.payment.payer), measurements.effect);
                row.acked_us.inspect(|&at_us| measurements.note_ack(shard, at_us));
                measurements.record(row, shard, map.shard_of(row.payment.payee) != shard);
                // Unlike an order, a request that is declined takes no nonce.
                if row.outcome == Outcome::Declined {
                    measurements.effect = effect;
                }
            }
            progress(&measurements.counts);
            if rows.send_async(group).await.is_err() {
                break;
            }
        }
        drop((rows, calls));
        writer.join().expect("the writer does not panic").map_err(BenchError::Outcomes)?;
        measurements.lag = pacer.join().expect("the pacer does not panic")?;
        measurements.counts.refusals = caller.refusals.load(Ordering::Relaxed);
        let patience = deadline.saturating_duration_since(Instant::now()).max(LAST_WORDS);
        measurements.settled = quiet_cut(&client, patience).await.is_ok_and(|cut| cut.is_some());
        if let Some(reading) = reading {
            measurements.reads = reading.finish().await?;
        }
        if let Some(watch) = watch {
            measurements.observed = watch.await.expect("the watch does not panic").finish().await;
        }
        Ok(measurements)
    }
}

/// Starts a call for each group of payments once the last of them is due, and gives how late it was.
fn pace(
    payments: Payments,
    batch: usize,
    clock: Clock,
    mut start_call: impl FnMut(Vec<crate::Payment>) -> bool,
) -> Result<Waits, FileError> {
    let (mut payments, mut lag) = (payments.peekable(), Waits::default());
    while let Some(first) = payments.next().transpose()? {
        let mut group = Vec::with_capacity(batch);
        group.push(first);
        let is_near = |due_us| due_us < first.due_us + BATCH_WAIT_US;
        while let Some(next) = payments
            .next_if(|it| group.len() < batch && it.as_ref().is_ok_and(|it| is_near(it.due_us)))
        {
            group.push(next?);
        }
        let due_us = group[group.len() - 1].due_us;
        if let Some(wait) = clock.instant(due_us).checked_duration_since(Instant::now()) {
            thread::sleep(wait.max(TICK));
        }
        lag.record(Some(clock.now_us().saturating_sub(due_us)));
        if !start_call(group) {
            break;
        }
    }
    Ok(lag)
}

/// The rows of the oldest calls, once those have ended.
async fn next_rows(calls: &flume::Receiver<JoinHandle<Vec<Row>>>) -> Option<Vec<Row>> {
    const GROUP_ROWS: usize = 1000;
    let mut rows = Vec::new();
    while rows.len() < GROUP_ROWS
        && let Ok(call) = calls.recv_async().await
    {
        rows.append(&mut call.await.expect("a call does not panic"));
    }
    (!rows.is_empty()).then_some(rows)
}
