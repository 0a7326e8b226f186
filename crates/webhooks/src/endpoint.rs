//! One endpoint's way through the stream, a batch at a time.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures_util::{FutureExt, future::try_join_all};
use kedge_client::Client;
use kedge_events::{Error, Event, Ledger, Reader, Start, Stream};
use kedge_ledger::Timestamp;
use parking_lot::Mutex;
use tokio::time::sleep;
use tracing::Instrument;

use crate::{
    config::Settings,
    cursor::CursorFile,
    delivery::{Message, explain},
    metrics::Vitals,
};

/// The most events that are read before they are delivered. A restart repeats no more than these,
/// and those since the cursor was saved.
const BATCH_EVENTS: usize = 1024;
/// The rest after the ledger has failed a read.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Endpoint {
    pub(crate) settings: Settings,
    pub(crate) cursor: CursorFile,
    pub(crate) vitals: Vitals,
    pub(crate) client: Client,
    pub(crate) stream: Arc<Stream<Ledger>>,
}

/// Which events of a batch have been accepted.
struct Progress {
    is_delivered: Vec<bool>,
    /// The first that has not.
    oldest: usize,
}

impl Endpoint {
    /// Ends only when the endpoint is disabled. Its cursor stays before the event that failed.
    pub(crate) async fn run(&self) {
        let span = tracing::error_span!("endpoint", name = self.settings.name);
        self.vitals.is_enabled.set(1);
        let Err(why) = self.relay().instrument(span.clone()).await;
        self.vitals.is_enabled.set(0);
        span.in_scope(|| tracing::error!("disabled until the relay is restarted, since {why}"));
    }

    async fn relay(&self) -> Result<Infallible, String> {
        let mut reader = loop {
            match self.open().await {
                Ok(reader) => break reader,
                Err(error) => self.wait_out(error).await?,
            }
        };
        // After a restart, `now` would be a later place.
        self.cursor.reach(reader.position());
        self.cursor.save().await.map_err(|error| explain(&error))?;
        tracing::info!("goes on after {}", self.stream.wording().cursor(reader.position()));
        loop {
            match self.gather(&mut reader).await {
                Ok(events) => self.deliver(&events).await?,
                Err(error) => self.wait_out(error).await?,
            }
            self.cursor.reach(reader.position());
        }
    }

    async fn open(&self) -> Result<Reader<Ledger>, Error> {
        let open = |start| self.stream.open(start, self.settings.filter.clone());
        let start = self.cursor.reached().map_or(self.settings.from, Start::After);
        if start != Start::Now {
            return open(start).await;
        }
        // The true `now` would move on with each start that finds no cursor, and with each failed read.
        let now = self.client.time().await?;
        let age = self.settings.written_at.elapsed().unwrap_or_default();
        // The file's time may be by this clock or by another, and an early start loses nothing.
        let dated = self.settings.written_at.duration_since(UNIX_EPOCH).unwrap_or_default();
        let by_age_us = now.0.saturating_sub(age.as_micros() as u64);
        let written = Timestamp(by_age_us.min(dated.as_micros() as u64));
        match open(Start::Time(written)).await {
            // That time is from before the restore, so every event is later.
            Err(Error::Ledger(kedge_client::Error::Malformed(_)))
                if self.client.genesis().is_restored() =>
            {
                open(Start::Beginning).await
            }
            // Two readings of the ledger's time can differ a little.
            Err(Error::Ledger(kedge_client::Error::Malformed(why))) => {
                Err(kedge_client::Error::Unreachable(why.to_string()).into())
            }
            opened => opened,
        }
    }

    async fn wait_out(&self, error: Error) -> Result<(), String> {
        self.vitals.read_failures.inc();
        if !error.is_transient() {
            return Err(error.to_string());
        }
        tracing::warn!("waits for the ledger: {error}");
        sleep(RETRY_PAUSE).await;
        Ok(())
    }

    /// The next events, and as many more as need no waiting.
    async fn gather(&self, reader: &mut Reader<Ledger>) -> Result<Vec<Event>, Error> {
        let mut events = reader.follow(BATCH_EVENTS).await?;
        while events.len() < BATCH_EVENTS
            && let Some(Ok(Some(more))) = reader.read(BATCH_EVENTS - events.len()).now_or_never()
        {
            events.extend(more);
        }
        let types = self.settings.types.as_ref();
        events.retain(|event| types.is_none_or(|types| types.contains(&event.kind())));
        Ok(events)
    }

    /// Each account's events go in order, in one lane. The lanes go side by side.
    async fn deliver(&self, events: &[Event]) -> Result<(), String> {
        let Settings { receiver, concurrency, patience, .. } = &self.settings;
        let mut lanes = vec![Vec::new(); *concurrency];
        for (index, event) in events.iter().enumerate() {
            lanes[event.account.index() % concurrency].push(index);
        }
        let wording = &self.stream.wording();
        let progress = &Mutex::new(Progress { is_delivered: vec![false; events.len()], oldest: 0 });
        self.vitals.note_oldest(events.first());
        let run_lane = async |lane: Vec<usize>| {
            for index in lane {
                let mut body = Vec::new();
                wording.write(&events[index], &mut body);
                let message =
                    Message { id: wording.cursor(events[index].position), body: body.into() };
                receiver.deliver(&message, *patience, &self.vitals).await?;
                self.note_delivered(events, index, &mut progress.lock());
            }
            Ok::<_, String>(())
        };
        try_join_all(lanes.into_iter().map(run_lane)).await.map(drop)
    }

    fn note_delivered(&self, events: &[Event], index: usize, progress: &mut Progress) {
        progress.is_delivered[index] = true;
        while progress.is_delivered.get(progress.oldest) == Some(&true) {
            self.cursor.reach(events[progress.oldest].position);
            progress.oldest += 1;
        }
        self.vitals.note_oldest(events.get(progress.oldest));
    }
}
