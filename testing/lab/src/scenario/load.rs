//! What a run sends: named workloads and single payments, laid over one another in time.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    ops::Range,
    path::Path,
    time::Duration,
};

use anyhow::Result;
use kedge_ledger::Amount;
use kedge_load::{Payment, Recipe, Traffic, Workload};

use super::Size;

/// What each account starts with. Nobody runs out, so any decline is the trouble's doing.
pub(super) const BALANCE: Amount = Amount(1_000_000_000);
/// How long clients go on retrying a refused payment in the scenarios of overload.
pub(super) const GIVE_UP: Duration = Duration::from_secs(2);

/// Payments in the order that they are due, each with its own signature.
#[derive(Clone, Debug, Default)]
pub struct Load {
    payments: Vec<Payment>,
    pub(super) give_up: Option<Duration>,
}

impl Load {
    /// `peak` at the size's rate, for `seconds` from the start.
    pub fn peak(size: &Size, seconds: f64) -> Result<Self> {
        Self::workload(size, Workload::Peak, size.rate, None, 0.0..seconds)
    }

    /// A workload that goes on `during` these seconds of a run.
    pub fn workload(
        size: &Size,
        workload: Workload,
        rate: f64,
        cross_share: Option<f64>,
        during: Range<f64>,
    ) -> Result<Self> {
        let seconds = during.end - during.start;
        let recipe = Recipe { workload, rate, seconds, seed: size.seed, cross_share };
        let traffic = Traffic::new(recipe, &size.map(), size.accounts, BALANCE)?;
        let start_us = (during.start * 1e6) as u64;
        Ok(traffic.map(|it| Payment { due_us: start_us + it.due_us, ..it }).collect())
    }

    /// Both loads at once.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let give_up = self.give_up.or(other.give_up);
        Self { give_up, ..self.payments.into_iter().chain(other.payments).collect() }
    }

    /// The same, from clients that drop a payment which has been refused for two seconds.
    #[must_use]
    pub fn impatient(self) -> Self {
        Self { give_up: Some(GIVE_UP), ..self }
    }

    /// Its payments.
    pub fn payments(&self) -> &[Payment] {
        &self.payments
    }

    pub(super) fn write_trace(&self, path: &Path) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        writeln!(file, "at_us,from,to,amount")?;
        for Payment { due_us, payer, payee, amount } in &self.payments {
            writeln!(file, "{due_us},{payer},{payee},{amount}")?;
        }
        file.flush()
    }
}

impl FromIterator<Payment> for Load {
    fn from_iter<I: IntoIterator<Item = Payment>>(payments: I) -> Self {
        let mut payments = Vec::from_iter(payments);
        payments.sort_by_key(|payment| payment.due_us);
        Self { payments, give_up: None }
    }
}
