//! What a teller tells Prometheus.

use std::{
    fmt,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use kedge_teller::{Event, limits::MAX_OPEN};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeLabelSet, NoLabelSet, prometheus_text},
    metrics::{MetricType, counter::Counter, family::Family, gauge::Gauge, histogram::Histogram},
    registry::Registry,
};
use strum::IntoEnumIterator;

use crate::{driver::Vitals, throttle::Throttle};

const BOUNDS_SECONDS: [f64; 12] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 1.5, 2.0, 5.0, 10.0];

pub(crate) struct Metrics {
    registry: Registry,
    calls: Family<CallLabels, Histogram>,
    writes: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) connections: Gauge,
    pub(crate) shed_connections: Counter,
    behind_seconds: Counter<f64, AtomicU64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct CallLabels {
    operation: &'static str,
    status: u16,
}

#[derive(Debug)]
struct Loop(Arc<Vitals>);

impl Metrics {
    pub(crate) fn new(vitals: Arc<Vitals>) -> Self {
        let mut this = Self {
            registry: Registry::with_prefix("kedge_teller"),
            calls: Family::new_with_constructor(|| Histogram::new(BOUNDS_SECONDS)),
            writes: Family::default(),
            connections: Gauge::default(),
            shed_connections: Counter::default(),
            behind_seconds: Counter::default(),
        };
        let Self { registry, calls, writes, connections, shed_connections, behind_seconds } =
            &mut this;
        registry.register("call_seconds", "How long calls took", calls.clone());
        registry.register("writes", "Answers to writes", writes.clone());
        registry.register("connections", "Open connections", connections.clone());
        let help = "Connections that were closed because their calls lay unread for too long";
        registry.register("shed_connections", help, shed_connections.clone());
        let help = "How long threads have kept connections waiting, summed over the threads";
        registry.register("behind_seconds", help, behind_seconds.clone());
        registry.register_collector(Box::new(Loop(vitals)));
        this
    }

    pub(crate) fn note_call(&self, operation: &'static str, status: u16, took: Duration) {
        self.calls.get_or_create(&CallLabels { operation, status }).observe(took.as_secs_f64());
    }

    /// A thread has been behind for a `span`, and calls now `wait` so long to be read.
    pub(crate) fn note_behind(&self, span: Duration, wait: Duration) {
        static LOG: Throttle = Throttle::new(Duration::from_secs(10));
        self.behind_seconds.inc_by(span.as_secs_f64());
        if self.shed_connections.get() > 0 && LOG.admit().is_some() {
            tracing::warn!("is behind: calls wait {wait:.0?} to be read. Add tellers, or cores");
        }
    }

    /// `result` is a transfer's status, or a problem's reason.
    pub(crate) fn note_writes(&self, result: &'static str, count: usize) {
        self.writes.get_or_create(&[("result", result)]).inc_by(count as u64);
    }

    pub(crate) fn text(&self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry).expect("writing to memory cannot fail");
        text
    }
}

impl Collector for Loop {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (open, counters) = self.0.open_and_counters.lock().clone();
        for (name, help, value) in [
            ("open_tasks", "Transfers and reads that are unanswered", open),
            ("open_tasks_limit", "The most transfers and reads that may be unanswered", MAX_OPEN),
        ] {
            let mut gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            gauge.encode_gauge(&(value as i64))?;
        }
        let (all, help) = (self.0.stages.lock().clone(), "Where tasks' time went in the loop");
        let mut stages =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (stage, part, spread) in all.iter() {
            let labels = [("stage", <&str>::from(stage)), ("part", part.into())];
            let seconds =
                |bound: Option<Duration>| bound.map_or(f64::INFINITY, |it| it.as_secs_f64());
            let buckets = Vec::from_iter(spread.buckets().map(|(it, count)| (seconds(it), count)));
            let (sum, mut series) = (spread.sum().as_secs_f64(), stages.encode_family(&labels)?);
            series.encode_histogram::<NoLabelSet>(sum, spread.count(), &buckets, None)?;
        }
        let help = "What has happened in the teller's loop";
        let mut events = encoder.encode_descriptor("events", help, None, MetricType::Counter)?;
        Event::iter().try_for_each(|event| {
            let labels = [("event", <&str>::from(event))];
            let mut series = events.encode_family(&labels)?;
            series.encode_counter::<NoLabelSet, _, u64>(&counters.get(event), None)
        })
    }
}
