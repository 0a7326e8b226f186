//! The run without trouble, which a scenario is set beside.

use std::{
    fmt::{self, Display},
    fs,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use kedge_files::{PUBLIC, create_file};
use kedge_ledger::BucketMap;
use kedge_load::{OUTCOMES, Row};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Flags, Load, Payments, Run, Size, payments::to_seconds, plot::member_memory};

const ROWS: &str = "calm.csv";
const FACTS: &str = "calm.json";

/// What scenarios compare with. It ended with every balance exact.
pub struct Calm {
    rows: Vec<Row>,
    map: BucketMap,
    facts: Facts,
}

#[derive(Serialize, Deserialize)]
struct Facts {
    ledger: String,
    summary: String,
    memory: Vec<(f64, f64)>,
    record: Value,
}

impl Calm {
    /// Sends `load` to a ledger of its own, unless the flags name a kept run that began the same way.
    pub async fn new(flags: &Flags, size: &Size, load: &Load) -> Result<Self> {
        if let Some(folder) = flags.calm.as_ref().filter(|it| it.join(FACTS).exists()) {
            let kept = Self::read(folder, size, load);
            return kept.with_context(|| format!("cannot compare with {}", folder.display()));
        }
        let run = Run::calm(size, load).await?;
        ensure!(run.is_sound(), "the calm run ended wrong: {run}");
        let memory = run.samples.highest(member_memory);
        let record = serde_json::to_value(&run)?;
        let facts = Facts { ledger: ledger(size), summary: run.to_string(), memory, record };
        let calm = Self { rows: run.payments().rows().copied().collect(), map: size.map(), facts };
        flags.calm.iter().try_for_each(|folder| calm.write(folder))?;
        Ok(calm)
    }

    /// All its payments.
    pub fn payments(&self) -> Payments<'_> {
        Payments::new(&self.rows, &self.map)
    }

    /// The megabytes of the largest shard member, over time.
    pub fn memory(&self) -> &[(f64, f64)] {
        &self.facts.memory
    }

    /// The whole run's figures and audit, as a [`Run`] is written.
    pub fn record(&self) -> &Value {
        &self.facts.record
    }

    fn write(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        let mut file = BufWriter::new(OUTCOMES.create(&folder.join(ROWS))?);
        writeln!(file, "{}", Row::HEADER)?;
        self.rows.iter().try_for_each(|row| writeln!(file, "{row}"))?;
        file.flush()?;
        Ok(create_file(&folder.join(FACTS), serde_json::to_vec(&self.facts)?, PUBLIC)?)
    }

    fn read(folder: &Path, size: &Size, load: &Load) -> Result<Self> {
        let mut facts: Facts = serde_json::from_slice(&fs::read(folder.join(FACTS))?)?;
        ensure!(facts.ledger == ledger(size), "its ledger was another: {}", facts.ledger);
        let rows = Row::read(&folder.join(ROWS))?.take(load.payments().len());
        let rows = rows.collect::<Result<Vec<_>, _>>()?;
        let is_same = rows.iter().map(|row| &row.payment).eq(load.payments());
        ensure!(is_same, "its load was another, or shorter; run the longest scenario first");
        let end_s = rows.last().map_or(0.0, |row| to_seconds(row.payment.due_us));
        facts.memory.retain(|&(at_s, _)| at_s <= end_s);
        facts.summary += "; kept from earlier";
        Ok(Self { rows, map: size.map(), facts })
    }
}

impl Display for Calm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.facts.summary)
    }
}

/// All of a size but its length.
fn ledger(size: &Size) -> String {
    Size { seconds: 0.0, ..size.clone() }.to_string()
}
