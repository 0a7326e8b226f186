//! What a scenario found: each target beside what was measured.

use std::fmt::{self, Display};

use serde::Serialize;

use super::{Calm, Plot, Run, Series, Size};
use crate::Findings;

/// A scenario's findings. As text they are short enough to be read alone.
#[derive(Debug, Serialize)]
pub struct Report {
    pub(super) name: &'static str,
    size: Size,
    targets: Vec<Target>,
    notes: Vec<String>,
    /// The runs that were made. The scenario fails unless all are sound.
    pub runs: Vec<Run>,
    /// The run without trouble, which may have been kept from an earlier scenario.
    calm: Option<serde_json::Value>,
    /// What is drawn.
    pub plot: Plot,
}

/// One figure, and the bound that it should keep.
#[derive(Debug, Serialize)]
pub struct Target {
    what: String,
    unit: &'static str,
    measured: f64,
    relation: &'static str,
    bound: f64,
    met: bool,
}

impl Report {
    /// A report with nothing in it yet. Its files are called by this `name`.
    pub fn new(name: &'static str, size: &Size) -> Self {
        let (size, plot) = (size.clone(), Plot::default());
        Self {
            name,
            size,
            targets: Vec::new(),
            notes: Vec::new(),
            runs: Vec::new(),
            calm: None,
            plot,
        }
    }

    /// Adds a figure that should not be above `bound`.
    pub fn at_most(&mut self, what: impl Display, measured: f64, bound: f64, unit: &'static str) {
        let (what, met) = (what.to_string(), measured <= bound && measured.is_finite());
        self.targets.push(Target { what, unit, measured, relation: "<=", bound, met });
    }

    /// Adds a figure that should not be below `bound`.
    pub fn at_least(&mut self, what: impl Display, measured: f64, bound: f64, unit: &'static str) {
        let (what, met) = (what.to_string(), measured >= bound);
        self.targets.push(Target { what, unit, measured, relation: ">=", bound, met });
    }

    /// Adds a run and its calm twin, and draws them.
    #[must_use]
    pub fn comparing(mut self, run: Run, calm: &Calm) -> Self {
        self.plot = Plot::of(&run, Some(calm));
        self.note(calm);
        self.calm = Some(calm.record().clone());
        self.runs.push(run);
        self
    }

    /// Adds lines to the plot's panel of waits, which is its second.
    #[must_use]
    pub fn with_waits(mut self, lines: impl IntoIterator<Item = Series>) -> Self {
        self.plot.panels[1].series.extend(lines);
        self
    }

    /// Adds a line of figures that have no target.
    pub fn note(&mut self, note: impl Display) {
        self.notes.push(note.to_string());
    }
}

impl Findings for Report {
    fn passed(&self) -> bool {
        self.runs.iter().all(Run::is_sound)
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}: {}", self.name, self.size)?;
        self.targets.iter().try_for_each(|target| writeln!(out, "{target}"))?;
        self.notes.iter().try_for_each(|note| writeln!(out, "{note}"))?;
        self.runs.iter().try_for_each(|run| writeln!(out, "{run}"))?;
        let met = self.targets.iter().filter(|target| target.met).count();
        let verdict = if self.passed() { "" } else { "; FAILED: a run is wrong or incomplete" };
        writeln!(out, "{}: {met} of {} targets met{verdict}", self.name, self.targets.len())
    }
}

impl Display for Target {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, unit, measured, relation, bound, met } = self;
        let figure = |value: f64| {
            let is_small = value.abs() < 100.0 && value.fract() != 0.0;
            format!("{value:.*}", if is_small { 2 } else { 0 })
        };
        let verdict = if *met { "met   " } else { "MISSED" };
        let measured = format!("{} {unit}", figure(*measured));
        write!(out, "{verdict} {what}: {} ({relation} {})", measured.trim_end(), figure(*bound))
    }
}
