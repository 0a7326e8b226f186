//! Plots over time: panels one above the other, with a line wherever the script did something.

use std::collections::BTreeSet;

use anyhow::Result;
use kedge_files::{OutputKind, starts_with};
use kedge_ledger::NodeId;
use kedge_load::Row;
use plotters::{coord::Shift, prelude::*};
use serde::Serialize;

use super::{Calm, Payments, Run, Sample, payments::to_seconds};

const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 180;
const TITLE_HEIGHT: u32 = 30;
/// The legends stand to the right of the panels, where they hide nothing.
const LEGEND_WIDTH: u32 = 230;
const FONT: &str = "sans-serif";
/// Okabe and Ito's colours, which stay apart for the colour-blind.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
const GREY: RGBColor = RGBColor(150, 150, 150);
/// How many limits the panel of backlogs shows.
const BACKLOGS: usize = 4;
/// With more marks than this, their words would run together and are left out.
const MAX_NAMED_MARKS: usize = 4;

/// A picture of a scenario.
#[derive(Debug, Default, Serialize)]
pub struct Plot {
    /// From top to bottom.
    pub panels: Vec<Panel>,
    /// Drawn across them all.
    pub marks: Vec<Mark>,
}

/// Lines that share a unit.
#[derive(Debug, Serialize)]
pub struct Panel {
    /// What they are, with the unit.
    pub title: &'static str,
    /// The lines.
    pub series: Vec<Series>,
}

/// One line. It has a gap wherever a value is not finite.
#[derive(Debug, Serialize)]
pub struct Series {
    name: String,
    points: Vec<(f64, f64)>,
}

/// Something that a script did.
#[derive(Clone, Debug, Serialize)]
pub struct Mark {
    /// When, in seconds from the start.
    pub at_s: f64,
    /// What.
    pub what: String,
}

impl Series {
    /// A line through `points` of seconds and value.
    pub fn new(name: impl Into<String>, points: Vec<(f64, f64)>) -> Self {
        Self { name: name.into(), points }
    }

    /// What `measure` gives for the payments that fell due in each second.
    pub fn by_due(name: &str, payments: &Payments, measure: impl Fn(&Payments) -> f64) -> Self {
        let last = payments.rows().last().map_or(0.0, |row| to_seconds(row.payment.due_us));
        let seconds = (0..=last as u32).map(f64::from);
        Self::new(
            name,
            seconds.map(|at| (at + 0.5, measure(&payments.due(at..at + 1.0)))).collect(),
        )
    }

    /// How many payments reached a stage in each second.
    pub fn rate(name: &str, payments: &Payments, stage: fn(&Row) -> Option<u64>) -> Self {
        let mut counts = Vec::new();
        for second in payments.rows().filter_map(stage).map(|at_us| to_seconds(at_us) as usize) {
            counts.resize(counts.len().max(second + 1), 0.0);
            counts[second] += 1.0;
        }
        Self::new(name, (0..).map(|second| f64::from(second) + 0.5).zip(counts).collect())
    }
}

impl Plot {
    /// The usual four panels of a run: rates, waits, backlog and memory.
    pub fn of(run: &Run, calm: Option<&Calm>) -> Self {
        let payments = run.payments();
        let admitted = payments.only(Row::was_applied);
        let rates = vec![
            Series::rate("offered", &payments, |row| Some(row.payment.due_us)),
            Series::rate("admitted", &admitted, |row| row.acked_us),
            Series::rate("final", &admitted, |row| row.final_us),
        ];
        let mut waits = vec![
            Series::by_due("due to acknowledged", &admitted, |it| it.ack().p99()),
            Series::by_due("acknowledged to credited", &admitted, |it| it.ack_to_credit().p99()),
        ];
        let mut memory = vec![
            Series::new("shard member", run.samples.highest(member_memory)),
            Series::new("main member or verifier", run.samples.highest(main_memory)),
        ];
        if let Some(calm) = calm {
            let credit = |it: &Payments| it.ack_to_credit().p99();
            waits.push(Series::by_due("the same, calm", &calm.payments(), credit));
            memory.push(Series::new("shard member, calm", calm.memory().to_vec()));
        }
        let panels = vec![
            Panel { title: "payments a second", series: rates },
            Panel { title: "p99 wait if admitted, ms", series: waits },
            backlog(run),
            Panel { title: "largest memory, MB", series: memory },
        ];
        Self { panels, marks: run.marks.clone() }
    }

    pub(crate) fn to_svg(&self, title: &str) -> Result<String> {
        let mut svg = String::new();
        let height = TITLE_HEIGHT + PANEL_HEIGHT * self.panels.len() as u32;
        let page = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
        page.fill(&WHITE)?;
        let (head, body) = page.split_vertically(TITLE_HEIGHT);
        head.draw(&Text::new(format!("{title}, over seconds"), (60, 8), (FONT, 22)))?;
        let end_s = self.panels.iter().flat_map(Panel::points).map(|it| it.0).fold(1.0, f64::max);
        let areas = body.split_evenly((self.panels.len().max(1), 1));
        for (index, (panel, area)) in self.panels.iter().zip(areas).enumerate() {
            let names_marks = index == 0 && self.marks.len() <= MAX_NAMED_MARKS;
            panel.draw(area, end_s, &self.marks, names_marks)?;
        }
        page.present()?;
        drop((page, head, body));
        Ok(svg)
    }
}

/// What [`Plot::to_svg`] gives.
pub(crate) const PLOT: OutputKind = OutputKind {
    name: "a plot",
    recognises: |file| starts_with(file, format!("<svg width=\"{WIDTH}\"")),
};

impl Panel {
    fn points(&self) -> impl Iterator<Item = (f64, f64)> {
        self.series.iter().flat_map(|it| &it.points).copied().filter(|it| it.1.is_finite())
    }

    fn draw(
        &self,
        area: DrawingArea<SVGBackend, Shift>,
        end_s: f64,
        marks: &[Mark],
        names_marks: bool,
    ) -> Result<()> {
        let (area, legend) = area.split_horizontally(WIDTH - LEGEND_WIDTH);
        let top = 1.25 * self.points().map(|it| it.1).fold(1.0, f64::max);
        let mut chart = ChartBuilder::on(&area)
            .margin(8)
            .x_label_area_size(20)
            .y_label_area_size(52)
            .build_cartesian_2d(0.0..end_s, 0.0..top)?;
        let plain = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_labels(5)
            .label_style((FONT, 14))
            .x_label_formatter(&plain)
            .y_label_formatter(&plain)
            .draw()?;
        for (nth, Mark { at_s, what }) in marks.iter().enumerate() {
            chart.draw_series(LineSeries::new([(*at_s, 0.0), (*at_s, top)], GREY))?;
            let height = top * (1.0 - 0.09 * (nth % 2) as f64);
            let name = Text::new(format!("\u{a0}{what}"), (*at_s, height), (FONT, 14));
            chart.draw_series(names_marks.then_some(name))?;
        }
        legend.draw(&Text::new(self.title, (4, 10), (FONT, 15, FontStyle::Bold)))?;
        for ((series, colour), y) in self.series.iter().zip(COLOURS).zip((38..).step_by(20)) {
            let style = colour.stroke_width(2);
            for stretch in series.points.split(|point| !point.1.is_finite()) {
                let line = LineSeries::new(stretch.iter().copied(), style);
                chart.draw_series(line.point_size(u32::from(stretch.len() == 1)))?;
            }
            legend.draw(&PathElement::new([(4, y), (22, y)], style))?;
            legend.draw(&Text::new(series.name.as_str(), (28, y - 5), (FONT, 15)))?;
        }
        Ok(())
    }
}

/// The limits that came closest to being reached, each at the node where it was closest.
fn backlog(run: &Run) -> Panel {
    let statuses = run.samples.0.iter().flat_map(|(_, it)| it).filter_map(|it| it.status.as_ref());
    let names: BTreeSet<_> = statuses.flat_map(|status| status.gauges.0.keys()).collect();
    let line = |name: &String| {
        let points = run.samples.highest(|sample| Some(sample.gauge(name)?.percent()));
        (points.iter().map(|it| it.1).fold(0.0, f64::max), Series::new(name, points))
    };
    let mut lines: Vec<_> = names.into_iter().map(line).collect();
    lines.sort_by(|one, other| other.0.total_cmp(&one.0));
    let series = lines.into_iter().take(BACKLOGS).map(|(_, series)| series).collect();
    Panel { title: "backlog, % of its limit", series }
}

pub(super) fn member_memory(sample: &Sample) -> Option<f64> {
    matches!(sample.node, NodeId::Shard(..)).then_some(sample.usage.memory_mb)
}

fn main_memory(sample: &Sample) -> Option<f64> {
    (!matches!(sample.node, NodeId::Shard(..))).then_some(sample.usage.memory_mb)
}
