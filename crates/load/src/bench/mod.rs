//! The load generator. It is an open loop: a payment is sent when it is due, however the earlier
//! ones are doing, and every wait is timed from then. So a ledger that stalls is charged for all
//! the payments that the stall held up, and so is a generator that stalls.
//!
//! ```text
//! plan -> book (nonces) -> signers -> pacer -> the client's pipeline -> ledger
//!          |  ^------------------------------- events, timed as they arrive
//!          +-> rows, in the order that they were due -> measurements, outcomes file
//! ```

mod book;
mod clock;
mod driver;
mod keyed;
mod keys;
mod nonces;
mod payers;
mod plan;
mod reads;
mod sender;
mod submissions;
mod watch;

use std::{
    io::{self, Write},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use kedge_client::{Client, Trial};
use kedge_ledger::ShardId;

use crate::{Counts, FileError, Measurements, Part, Row, Run, WorkloadError, settle};
use book::{Book, Rules};
use clock::Clock;
use driver::{Driver, LAST_WORDS};
pub use keyed::{Keyed, KeyedBench, Market, TellerAddress};
pub use plan::Plan;
use plan::Prepared;
use reads::Schedule;
pub use reads::{BadReads, Reads};
use sender::{Sender, Terms};
use watch::Watch;

/// How long before it is due a payment gets its nonce and is signed.
const LEAD: Duration = Duration::from_millis(250);
/// The same when payments can be given up. A freed nonce waits this long for its next payment.
const SHORT_LEAD: Duration = Duration::from_millis(40);
/// The shortest drain, in which the last payments can at least be sent.
const MIN_DRAIN: Duration = Duration::from_millis(100);
/// The most groups of rows that wait for the outcomes file. Beyond that, the generator waits.
const MAX_UNWRITTEN: usize = 1024;

/// How to run a plan.
#[derive(Clone, Debug)]
pub struct Options {
    /// Which of the payers are this generator's.
    pub part: Part,
    /// When to start. The default is as soon as all is ready.
    pub start_at: Option<SystemTime>,
    /// How long after it was due a payment that is certainly not in the ledger is dropped.
    pub give_up: Option<Duration>,
    /// How long after the last payment was due to go on retrying and waiting.
    pub drain: Duration,
    /// The length of a step of the timeline, which is at least a millisecond.
    pub step: Duration,
    /// The reads that come with each payment.
    pub reads: Option<Reads>,
}

/// Why a bench could not run, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The workload does not fit the ledger.
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    /// The trace has a bad line.
    #[error(transparent)]
    Trace(#[from] FileError),
    /// The ledger could not be read, or turned a payment away for good.
    #[error(transparent)]
    Ledger(#[from] kedge_client::Error),
    /// One signature cannot cover several accounts.
    #[error("`bulk` and `--keyed` each need a ledger that was made with `--custodial`")]
    NotCustodial,
    /// Holds are made by tellers, and a split run's fingerprint has only one currency.
    #[error("`marketplace` needs `--keyed`, and takes no `--part`, `--reads` or `--batch`")]
    NoMarket,
    /// The accounts of the second currency could not be made ready.
    #[error("`marketplace` needs a second currency, whose issuer the tellers can pay from: {0}")]
    SecondCurrency(String),
    /// A teller cannot be reached, or turns the token away.
    #[error("cannot use the teller at {0}")]
    Teller(String, #[source] Box<dyn std::error::Error + Send + Sync>),
    /// The system has no room for another thread.
    #[error("cannot start a thread")]
    Thread(#[source] io::Error),
    /// The time to start is more than a drain ago.
    #[error("the time to start had passed {0:.1?} before all was ready; start later")]
    Late(Duration),
    /// The rows could not be written.
    #[error("cannot write the outcomes")]
    Outcomes(#[source] io::Error),
}

/// A run that is ready to start.
pub struct Bench {
    client: Client,
    trial: Trial,
    nodes: usize,
    plan: Plan,
    options: Options,
    prepared: Prepared,
}

impl Bench {
    /// Reads the plan through and learns its payers' nonces. Nothing is sent.
    pub async fn prepare(
        client: &Client,
        trial: Trial,
        plan: Plan,
        options: Options,
    ) -> Result<Self, BenchError> {
        let prepared = plan.prepare(client, trial, options.part).await?;
        // Like any client that has run for a while, it has a connection to whoever may come to lead.
        let nodes = client.with_timeout(watch::PATIENCE).status().await.len();
        Ok(Self { client: client.clone(), trial, nodes, plan, options, prepared })
    }

    /// Sets when to start, for a caller that could not know how long getting ready would take.
    #[must_use]
    pub fn starting_at(mut self, start: SystemTime) -> Self {
        self.options.start_at = Some(start);
        self
    }

    /// How many payments it will offer.
    pub fn payments(&self) -> u64 {
        self.prepared.count
    }

    /// The shards that did not answer. Their payments will be held until they do.
    pub fn shards_down(&self) -> &[ShardId] {
        &self.prepared.learning.down
    }

    /// Sends the payments, and writes a row to `outcomes` for each. `progress` is told of those
    /// that have ended. It returns once all their effects are anchored, or the drain is over.
    pub async fn run(
        self,
        outcomes: impl Write + Send + 'static,
        progress: impl FnMut(&Counts),
    ) -> Result<Measurements, BenchError> {
        let Self { client, trial, nodes, plan, options, prepared } = self;
        let watch = Watch::new(&client, options.part).await;
        let lead = if options.give_up.is_some() { SHORT_LEAD } else { LEAD };
        let (clock, start_at) = set_clock(&options, lead)?;
        let end = clock.instant(prepared.length_us);
        let deadline = end + options.drain.max(MIN_DRAIN);
        let watch = tokio::spawn(watch.during(clock.start, end));

        let reading = options.reads.map(|reads| {
            let (payments, map) = (prepared.for_reads, prepared.map.clone());
            let schedule = Schedule { reads, payments, map, clock, deadline };
            schedule.start_by_nonce(client.clone(), prepared.learning.nonces.clone())
        });
        let rules = Rules {
            map: prepared.map,
            clock,
            bulk: plan.is_bulk(),
            give_up_us: options.give_up.map(|wait| wait.as_micros() as u64),
            deadline_us: clock.at_us(deadline),
            salt: rand::random(),
        };
        let measurements = Measurements::new(
            describe(&client, (rules.map.shards(), nodes), &trial, &plan, &options, start_at),
            options.part,
        );
        let (pipeline, events) = client.pipeline();
        let (rows, unwritten) = flume::bounded(MAX_UNWRITTEN);
        let writer = thread::spawn(move || write_rows(&unwritten, outcomes));
        let terms = Terms { ledger: client.genesis().id(), keys: prepared.keys, clock, deadline };
        let mut driver = Driver {
            payments: prepared.payments.peekable(),
            book: Book::new(rules, prepared.learning.nonces, &prepared.learning.down, measurements),
            late_shards: prepared.learning.late,
            sender: Sender::start(pipeline.clone(), terms),
            rows,
            clock,
            lead,
            deadline,
        };
        let driven = driver.drive(events, progress).await;

        let Driver { book: Book { mut measurements, heights, .. }, sender, rows, .. } = driver;
        drop(rows);
        writer.join().expect("the writer does not panic").map_err(BenchError::Outcomes)?;
        driven?;
        measurements.lag = sender.finish().await;
        measurements.counts.refusals = pipeline.refusals();
        let patience = deadline.max(Instant::now() + LAST_WORDS).into();
        measurements.settled = settle::await_anchoring(&client, &heights, patience).await;
        if let Some(reading) = reading {
            measurements.reads = reading.finish().await?;
        }
        measurements.observed = watch.await.expect("the watch does not panic").finish().await;
        Ok(measurements)
    }
}

/// The start by both clocks. By default it leaves `lead` for the first payments to be signed. A
/// generator that is ready late keeps the start of the other parts, and its lag shows that.
fn set_clock(options: &Options, lead: Duration) -> Result<(Clock, SystemTime), BenchError> {
    let (instant, now) = (Instant::now(), SystemTime::now());
    let start_at = options.start_at.unwrap_or(now + lead);
    let start = match start_at.duration_since(now).map_err(|late| late.duration()) {
        Ok(wait) => instant + wait,
        Err(late) => instant
            .checked_sub(late)
            .filter(|_| late < options.drain)
            .ok_or(BenchError::Late(late))?,
    };
    Ok((Clock { start }, start_at))
}

fn describe(
    client: &Client,
    (shards, nodes): (usize, usize),
    trial: &Trial,
    plan: &Plan,
    options: &Options,
    start_at: SystemTime,
) -> Run {
    let in_ms = |time: Duration| time.as_millis() as u64;
    Run {
        ledger: client.genesis().id().to_string(),
        shards,
        nodes,
        accounts: trial.accounts,
        recipe: plan.recipe(),
        give_up_ms: options.give_up.map(in_ms),
        start_unix_ms: start_at.duration_since(UNIX_EPOCH).map_or(0, in_ms),
        step_ms: in_ms(options.step).max(1),
    }
}

fn write_rows(groups: &flume::Receiver<Vec<Row>>, mut file: impl Write) -> io::Result<()> {
    writeln!(file, "{}", Row::HEADER)?;
    let mut lines = String::new();
    for rows in groups {
        lines.clear();
        for row in rows {
            row.append_to(&mut lines);
            lines.push('\n');
        }
        file.write_all(lines.as_bytes())?;
    }
    file.flush()
}
