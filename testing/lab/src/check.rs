//! Tests a [history] against each promise. It uses nothing of the ledger's code.
//!
//! A history ends with the whole ledger, as it was read in the calm. That is not believed either:
//!
//! 1. `model` replays each shard's feed from genesis, by the rules of [`kedge_model`].
//! 2. `cuts` tests every anchored height against that replay, and `moves` where each receipt was sent.
//! 3. `answers`, `lists` and `past` test that each answer is true of some prefix of the feed, and
//!    work out how long that prefix must be, and may be.
//! 4. `senders` tests that each order in the feed was sent, and not refused.
//! 5. `timeline` tests that those lengths never go back in real time.
//!
//! A shard's state is a prefix of one list, so 3 to 5 together are linearizability, with no search.

mod answers;
mod cuts;
mod lists;
mod model;
mod moves;
mod past;
mod senders;
#[cfg(test)]
mod tests;
mod timeline;

use std::{collections::BTreeMap, fmt, io, path::PathBuf};

use anyhow::{Context, Result};
use kedge_model::{Broken, require};
use serde::Serialize;

use self::{answers::Judge, model::Model, senders::Senders, timeline::Timeline};
use crate::{
    Findings,
    history::{self, Answer, Failure, Operation, Promise, Seen},
};

/// The most violations of one promise that are spelled out. One fault tends to cause thousands.
const MAX_SHOWN: usize = 8;

/// Which history to check.
#[derive(clap::Args)]
pub struct Options {
    /// A file that `record` or `chaos` wrote.
    pub file: PathBuf,
}

/// What a history held, and what was wrong with it.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How many operations it has.
    pub operations: u64,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
    /// How many there were in all.
    pub violations_found: u64,
    /// The faults that it notes, by kind.
    pub faults: BTreeMap<String, u64>,
    /// The operations, the answers to orders, and the ledger's records, by kind.
    pub coverage: BTreeMap<&'static str, u64>,
}

/// A broken promise.
#[derive(Debug, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub what: String,
    /// The operations that show it, by their positions in the history.
    pub operations: BTreeMap<u64, String>,
}

/// Checks the history in a file.
pub fn run(Options { file }: &Options) -> Result<Report> {
    check(|| history::read(file)).with_context(|| format!("cannot read {}", file.display()))
}

/// Checks a history. It may be larger than memory, so `open` is called for each pass over it.
fn check<I>(open: impl Fn() -> io::Result<I>) -> io::Result<Report>
where
    I: Iterator<Item = io::Result<Operation>>,
{
    let (mut report, mut senders, mut truth) = (Report::default(), Senders::default(), None);
    for (number, operation) in (0..).zip(open()?) {
        let operation = operation?;
        report.count(&operation.seen);
        senders.note(number, &operation);
        match operation.seen {
            Seen::Truth(it) => truth = Some(*it),
            Seen::Alarm(promise, what) => report.add(Broken(promise, what), [number]),
            _ => {}
        }
    }

    if let Some(truth) = truth {
        let model = Model::replay(truth, &mut report);
        cuts::check(&model, &mut report);
        moves::check_routes(&model, &mut report);
        let mut timeline = Timeline::new(&model);
        senders.check(&model, &mut timeline, &mut report);
        for (number, operation) in (0..).zip(open()?) {
            let (operation, model, senders) = (&operation?, &model, &senders);
            let mut judge = Judge { model, senders, timeline: &mut timeline, number, operation };
            judge.judge().unwrap_or_else(|broken| report.add(broken, [number]));
        }
        timeline.check(&mut report);
    } else {
        let what = "the ledger was never read in the calm, so no answer could be checked";
        report.add(Broken(Promise::Healing, what.into()), []);
    }

    if !report.passed() {
        for (number, operation) in (0..).zip(open()?) {
            report.describe(number, &operation?);
        }
    }
    Ok(report)
}

impl Report {
    fn add(&mut self, Broken(promise, what): Broken, numbers: impl IntoIterator<Item = u64>) {
        self.violations_found += 1;
        if self.violations.iter().filter(|it| it.promise == promise).count() < MAX_SHOWN {
            let operations = numbers.into_iter().map(|it| (it, String::new())).collect();
            self.violations.push(Violation { promise, what, operations });
        }
    }

    fn describe(&mut self, number: u64, operation: &Operation) {
        let slots = self.violations.iter_mut().filter_map(|it| it.operations.get_mut(&number));
        slots.for_each(|slot| *slot = operation.to_string());
    }

    fn cover(&mut self, kind: &'static str) {
        *self.coverage.entry(kind).or_default() += 1;
    }

    fn count(&mut self, seen: &Seen) {
        self.operations += 1;
        let kind = match seen {
            Seen::Submit { orders, forged } => {
                return orders.iter().for_each(|(_, it)| self.cover(answer_kind(it, *forged)));
            }
            Seen::Fault { kind, .. } => return *self.faults.entry(kind.clone()).or_default() += 1,
            Seen::Open { .. } => "openings sent",
            Seen::Move { .. } => "moves ordered",
            Seen::Departure { .. } => "read: departures of buckets",
            Seen::Travellers { .. } => "read: buckets in flight",
            Seen::Order { .. } | Seen::NotTaken(..) | Seen::Delivery { .. } | Seen::Outcome(..) => {
                "read: statuses"
            }
            Seen::Final(_) => "read: notices of finality",
            Seen::Account { .. } => "read: accounts",
            Seen::Statement { .. } => "read: pages of statements",
            Seen::Feed { .. } => "read: pages of feeds",
            Seen::Cut { .. } => "read: cuts",
            Seen::Standings { .. } => "read: accounts at a height",
            Seen::Export { .. } => "read: exports",
            Seen::InFlight { .. } => "read: audits",
            Seen::Evidence { .. } => "read: evidence",
            Seen::Unanswered { .. } => "read: unanswered",
            Seen::NoMajority { .. } => "spells with no majority",
            Seen::Alarm(..) | Seen::Truth(_) => return,
        };
        self.cover(kind);
    }
}

fn answer_kind(answer: &Answer, forged: bool) -> &'static str {
    match answer {
        _ if forged => "orders: forged",
        Answer::Recorded(_) => "orders: acknowledged",
        Answer::Conflict(_) => "orders: in conflict",
        Answer::Used => "orders: used",
        Answer::Failed(Failure::Unknown) => "orders: unknown",
        Answer::Failed(_) => "orders: refused",
    }
}

impl Findings for Report {
    fn passed(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (kind, count) in &self.coverage {
            writeln!(out, "{count:>10}  {kind}")?;
        }
        for (kind, count) in &self.faults {
            writeln!(out, "{count:>10}  fault: {kind}")?;
        }
        for Violation { promise, what, operations } in &self.violations {
            writeln!(out, "\nBROKEN: {promise}\n  {what}")?;
            for (number, operation) in operations {
                writeln!(out, "  #{number}: {operation}")?;
            }
        }
        let (operations, faults) = (self.operations, self.faults.values().sum::<u64>());
        write!(
            out,
            "\n{operations} operations, {faults} faults, {} violations",
            self.violations_found
        )
    }
}
