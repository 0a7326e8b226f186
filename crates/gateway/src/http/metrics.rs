//! What a node tells machines about itself: whether it is ready, and its status for Prometheus.
//!
//! Nothing is kept for these. Each scrape asks the node for its [`Status`], and writes that out.

use std::fmt;

use axum::{
    Extension,
    extract::Query,
    http::{StatusCode, header},
    response::IntoResponse,
};
use kedge_api::{
    Error,
    proto::{self, node_server::Node},
};
use kedge_ledger::NodeId;
use kedge_service::{
    Build, Counter, Counters, Histogram, Readiness, Reply, Request, Status, WAIT_BOUNDS_MS, Waits,
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, prometheus_text},
    metrics::MetricType,
    registry::Registry,
};

use super::{Guest, Problem};
use crate::{Gateway, node};

const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
/// The events that alerts look for. Prometheus sees no rise in a series that begins at one.
const FROM_ZERO: [Counter; 7] = [
    Counter::RefusedQueue,
    Counter::RefusedBlockFull,
    Counter::RefusedUnanchored,
    Counter::RefusedDisk,
    Counter::RefusedNoMajority,
    Counter::LeadsPassedForSpeed,
    Counter::ProofsDropped,
];

/// The query of `/readyz`.
#[derive(serde::Deserialize)]
pub(super) struct Probe {
    /// Whether to ask if the node is safe to stop, instead of whether it serves.
    #[serde(default)]
    safe_to_stop: bool,
}

/// It needs no token, and so does no work and tells nothing more.
pub(super) fn readiness(
    gateway: &Gateway,
    Query(probe): Query<Probe>,
) -> (StatusCode, &'static str) {
    let (yes, no) = (StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE);
    match probe.safe_to_stop {
        true if gateway.backend.is_safe_to_stop() => (yes, "safe to stop\n"),
        true => (no, "not safe to stop: its committee may need it\n"),
        false if gateway.backend.is_replaced() => (no, "replaced: switch this machine off\n"),
        false if *gateway.backend.ready().borrow() => (yes, "ready\n"),
        false => (no, "not caught up; `kedge status` says why\n"),
    }
}

pub(super) async fn scrape(guest: Extension<Guest>) -> Result<impl IntoResponse, Problem> {
    let question = guest.sends(proto::Question::try_from(&Request::Status)?);
    let reply = node::Service(guest.gateway.clone()).ask(question).await?.into_inner();
    let Reply::Status(mut status) = reply.try_into()? else {
        return Err(Error::BadReply("the node gave no status".into()).into());
    };
    FROM_ZERO.iter().for_each(|&event| status.counters.add(event, 0));
    let shard = match status.node {
        NodeId::Main(_) => "main".into(),
        NodeId::Shard(shard, _) => shard.to_string(),
        NodeId::Verifier(_) => "none".into(),
    };
    let labels = [("node", status.node.to_string()), ("shard", shard)];
    let mut registry =
        Registry::with_labels(labels.into_iter().map(|(key, value)| (key.into(), value.into())));
    registry.register_collector(Box::new(Reading(*status)));
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a string takes all that is written");
    Ok(([(header::CONTENT_TYPE, MEDIA_TYPE)], text))
}

#[derive(Debug)]
struct Reading(Status);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let Self(status) = self;
        let is = |readiness| u64::from(status.readiness >= readiness);
        for (name, help, value) in [
            (
                "kedge_ready",
                "Whether it has caught up, and votes and answers.",
                is(Readiness::FillingHistory),
            ),
            (
                "kedge_healthy",
                "Whether it is ready, and has all its history too.",
                is(Readiness::Healthy),
            ),
            ("kedge_leading", "Whether it leads its committee.", status.leading.into()),
            ("kedge_term", "Its committee's term.", status.term),
            (
                "kedge_alarms",
                "Things to look into, which `kedge status` names.",
                status.alarms.len() as u64,
            ),
            ("kedge_sealed_height", "Its shard's last sealed block.", status.sealed.0),
            (
                "kedge_blocks_not_stored",
                "Its final blocks since the first that the object store lacks. With no store, 0.",
                status.counters.get(Counter::BlocksNotStored),
            ),
            ("kedge_final_height", "Its shard's last anchored block.", status.anchored.0),
            (
                "kedge_anchored_height",
                "The newest main block that it knows of.",
                status.main_height.0,
            ),
            (
                "kedge_certificate_expiry_timestamp_seconds",
                "When its certificate expires.",
                status.certificate_expiry.map_or(0, |time| time.0 / 1_000_000),
            ),
            (
                "process_resident_memory_bytes",
                "Memory in use.",
                status.counters.get(Counter::ProcessResidentBytes),
            ),
            (
                "kedge_memory_budget_bytes",
                "The most memory that a shard's member should use, by its load so far. Other nodes give 0.",
                status.counters.get(Counter::ProcessBudgetBytes),
            ),
        ] {
            out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        status.build.iter().try_for_each(|it| build(&mut out, it))?;
        limits(&mut out, status)?;
        counters(&mut out, &status.counters)?;
        let help = "From when an order reached this node, as leader, until it came to a stage.";
        let Waits { acknowledged, finality, mut steps } = status.waits;
        let stages = [("acknowledged", acknowledged), ("final", finality)];
        histograms(&mut out, ("kedge_wait_seconds", help), "stage", &stages)?;
        let help = "How long each step from an order to its credit took, where that step ends.";
        let steps = steps.by_name().map(|(name, it)| (name, *it));
        histograms(&mut out, ("kedge_step_seconds", help), "step", &steps)
    }
}

fn histograms(
    out: &mut DescriptorEncoder,
    (name, help): (&str, &str),
    label: &str,
    series: &[(&str, Histogram)],
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (key, it) in series {
        let sum = it.sum_us as f64 / 1e6;
        let labels = [(label, *key)];
        let mut one = family.encode_family(&labels)?;
        one.encode_histogram::<NoLabelSet>(sum, it.count(), &buckets(it), None)?;
    }
    Ok(())
}

fn build(out: &mut DescriptorEncoder, build: &Build) -> fmt::Result {
    let help = "Always 1. Its label is the version that the node runs.";
    out.encode_descriptor("kedge_build_info", help, None, MetricType::Gauge)?
        .encode_family(&[("version", &build.version)])?
        .encode_gauge(&1_u64)?;
    for (name, help, value) in [
        ("kedge_level", "The level that it is at.", build.level.0.into()),
        (
            "kedge_highest_level",
            "The highest level that its build has.",
            build.highest_level.0.into(),
        ),
        ("process_start_time_seconds", "When it started.", build.started_at.0 / 1_000_000),
    ] {
        out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
    }
    Ok(())
}

fn limits(out: &mut DescriptorEncoder, status: &Status) -> fmt::Result {
    for (name, help, is_use) in [
        ("kedge_limit_used", "How much of a limit is in use, in its setting's unit.", true),
        ("kedge_limit_size", "Where the node starts to refuse, wait or drop.", false),
    ] {
        let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (limit, gauge) in &status.gauges.0 {
            let value = if is_use { gauge.used } else { gauge.limit };
            family.encode_family(&[("limit", limit)])?.encode_gauge(&value)?;
        }
    }
    Ok(())
}

/// A counter's name says what it measures, so a new one needs no mention here.
fn counters(out: &mut DescriptorEncoder, counters: &Counters) -> fmt::Result {
    let (mut events, mut times, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    let rising = counters.0.iter().filter(|(counter, _)| **counter != Counter::BlocksNotStored);
    let named = rising.map(|(counter, &count)| (<&str>::from(counter), count));
    for (name, count) in named.filter(|(name, _)| !name.starts_with("process_")) {
        if let Some(name) = name.strip_suffix("_us") {
            times.push((name, count as f64 / 1e6));
        } else if let Some(direction) = name.strip_prefix("peer_bytes_") {
            bytes.push((direction, count as f64));
        } else {
            events.push((name, count as f64));
        }
    }
    for (name, help, label, series) in [
        ("kedge_events", "How often each thing has happened.", "event", events),
        ("kedge_block_seconds", "Time that blocks have spent in each step.", "step", times),
        ("kedge_peer_bytes", "Traffic with other nodes.", "direction", bytes),
    ] {
        let mut family = out.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (key, value) in series {
            family
                .encode_family(&[(label, key)])?
                .encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
    }
    for (name, help, counter) in [
        ("process_cpu_seconds", "Processor time used.", Counter::ProcessCpuUs),
        (
            "process_queued_seconds",
            "Time for which the core thread was ready and had no processor.",
            Counter::ProcessQueuedUs,
        ),
        (
            "process_stolen_seconds",
            "Processor time that the host of this virtual machine has taken from it.",
            Counter::ProcessStolenUs,
        ),
    ] {
        let seconds = counters.get(counter) as f64 / 1e6;
        out.encode_descriptor(name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&seconds, None)?;
    }
    Ok(())
}

fn buckets(histogram: &Histogram) -> Vec<(f64, u64)> {
    let bounds = WAIT_BOUNDS_MS.map(|bound| f64::from(bound) / 1000.0);
    bounds.into_iter().chain([f64::INFINITY]).zip(histogram.counts).collect()
}
