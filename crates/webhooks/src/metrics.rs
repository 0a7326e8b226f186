//! What a relay tells Prometheus. Every series has the label `endpoint`.

use std::sync::Arc;

use axum::{Router, http::header, routing::get};
use kedge_ledger::Timestamp;
use parking_lot::Mutex;
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::net::TcpListener;

type ByEndpoint<T> = Family<[(&'static str, String); 1], T>;

pub(crate) struct Metrics {
    registry: Registry,
    counters: [ByEndpoint<Counter>; 4],
    gauges: [ByEndpoint<Gauge>; 2],
}

/// One endpoint's series.
pub(crate) struct Vitals {
    pub(crate) delivered: Counter,
    pub(crate) failed_attempts: Counter,
    pub(crate) read_failures: Counter,
    pub(crate) save_failures: Counter,
    pub(crate) is_enabled: Gauge,
    oldest_s: Gauge,
    overdue_events: Mutex<usize>,
}

/// An event that has failed for too long. Its endpoint counts as disabled while it has any.
pub(crate) struct Overdue<'a>(&'a Vitals);

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        let mut count = self.0.overdue_events.lock();
        *count -= 1;
        self.0.is_enabled.set((*count == 0).into());
    }
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut registry = Registry::with_prefix("kedge_webhooks");
        let counters = [
            ("delivered", "Events that the endpoint accepted"),
            ("failed_attempts", "Attempts that the endpoint refused or did not answer"),
            ("read_failures", "Reads of events that the ledger refused or did not answer"),
            ("save_failures", "Times that the cursor could not be written"),
        ];
        let counters = counters.map(|(name, help)| {
            let family = Family::default();
            registry.register(name, help, family.clone());
            family
        });
        let gauges = [
            ("enabled", "0 once the relay has given the endpoint up"),
            ("oldest_timestamp_seconds", "When the oldest event that waits happened, or 0 if none"),
        ];
        let gauges = gauges.map(|(name, help)| {
            let family = Family::default();
            registry.register(name, help, family.clone());
            family
        });
        Self { registry, counters, gauges }
    }

    pub(crate) fn add(&mut self, name: &str) -> Vitals {
        let label = [("endpoint", name.to_owned())];
        let [delivered, failed_attempts, read_failures, save_failures] =
            self.counters.each_ref().map(|family| family.get_or_create_owned(&label));
        let [is_enabled, oldest_s] =
            self.gauges.each_ref().map(|family| family.get_or_create_owned(&label));
        Vitals {
            delivered,
            failed_attempts,
            read_failures,
            save_failures,
            is_enabled,
            oldest_s,
            overdue_events: Mutex::new(0),
        }
    }

    pub(crate) async fn serve(self, listener: TcpListener) {
        let registry = Arc::new(self.registry);
        let scrape = async move || {
            let mut text = String::new();
            prometheus_text::encode(&mut text, &registry).expect("writing to memory cannot fail");
            ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
        };
        if let Err(error) =
            axum::serve(listener, Router::new().route("/metrics", get(scrape))).await
        {
            tracing::error!("serves metrics no longer: {error}");
        }
    }
}

impl Vitals {
    pub(crate) fn note_overdue(&self) -> Overdue<'_> {
        *self.overdue_events.lock() += 1;
        self.is_enabled.set(0);
        Overdue(self)
    }

    pub(crate) fn note_oldest(&self, time: Option<Timestamp>) {
        self.oldest_s.set(time.map_or(0, |time| (time.0 / 1_000_000) as i64));
    }
}
