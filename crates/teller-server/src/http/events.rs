//! The stream of final events, as pages and as server-sent events.
//!
//! Readers have threads and connections of their own, so that no number of them can take what a
//! payment needs.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::Query,
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use kedge_client::{Client, Cluster};
use kedge_events::{Error, Event, Filter, Ledger, Reader, Start, Stream, Wording};
use serde::Deserialize;
use tokio::{
    runtime::{self, Runtime},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    Caller, JSON, Problem, Reason,
    parents::Covered,
    places::{Place, Places},
    privacy::OwnEvents,
};
use crate::{ConfigError, custodians::Custodians};

const THREADS: usize = 2;
const DEFAULT_EVENTS: usize = 100;
const MAX_EVENTS: usize = 10_000;
/// A page takes no further events once it is this long.
const PAGE_BYTES: usize = 4 << 20;
/// A page that has made any headway ends after this time.
const PAGE_TIME: Duration = Duration::from_secs(1);
/// The most events that are read and written in one go.
const CHUNK_EVENTS: usize = 512;
/// The longest that a stream is silent.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A stream ends if its consumer takes nothing for so long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The rest after the ledger has failed a stream's read.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How long an `EventSource` is told to wait before it comes back.
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
const STREAM_HEADERS: [(&str, &str); 3] = [
    ("content-type", "text/event-stream"),
    ("cache-control", "no-store"),
    // Without it, nginx would hold events back until its buffer was full.
    ("x-accel-buffering", "no"),
];

/// What a teller's readers of events share.
pub(crate) struct Events {
    runtime: Option<Runtime>,
    stream: Arc<Stream<Ledger>>,
    sieve: Arc<OwnEvents>,
    places: Places,
    is_stopping: watch::Sender<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    from: Option<String>,
    buckets: Option<String>,
    limit: Option<usize>,
}

/// A page keeps its reader's place until it has been sent, so that unread pages cannot pile up.
struct Page {
    bytes: Vec<u8>,
    _place: Place,
}

impl Events {
    pub(crate) fn start(
        cluster: &Cluster,
        custodians: Arc<Custodians>,
    ) -> Result<Self, ConfigError> {
        let mut builder = runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREADS).thread_name("events").enable_all().build();
        let runtime = runtime.expect("a process that is starting can have two more threads");
        let client = {
            let _context = runtime.enter();
            Client::connect(cluster)
        };
        let client = match client {
            Ok(client) => client,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error.into());
            }
        };
        Ok(Self {
            runtime: Some(runtime),
            stream: Stream::of(client.clone()),
            sieve: Arc::new(OwnEvents { custodians, client }),
            places: Places::default(),
            is_stopping: watch::Sender::new(false),
        })
    }

    /// Ends every stream. Their consumers go on at another teller.
    pub(crate) fn stop(&self) {
        self.is_stopping.send_replace(true);
    }

    /// Runs `work` on the readers' threads, until the result is dropped.
    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinSet<T> {
        let mut task = JoinSet::new();
        task.spawn_on(work, self.runtime.as_ref().expect("it stays until the drop").handle());
        task
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Problem> {
        match self.spawn(work).join_next().await {
            Some(Ok(result)) => Ok(result?),
            _ => Err(Problem::new(Reason::Unavailable, "the teller is stopping")),
        }
    }
}

/// A runtime that waited for its threads here would block one of the server's.
impl Drop for Events {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Caller {
    /// Whether it asks as the HTML standard has an `EventSource` ask.
    fn is_event_source(&self) -> bool {
        self.head.headers.get(header::ACCEPT).is_some_and(|it| it == "text/event-stream")
    }

    /// A browser that connects again sends the same URL, so its `Last-Event-ID` overrules `from`.
    fn parameters(&self) -> Result<Parameters, Problem> {
        let Query::<Parameters>(given) =
            Query::try_from_uri(&self.head.uri).map_err(|it| Problem::malformed(it.body_text()))?;
        let last_id = self.head.headers.get("last-event-id").filter(|id| !id.is_empty());
        let last_id = last_id.map(|id| id.to_str().or(Err(Error::Unreadable))).transpose()?;
        Ok(Parameters { from: last_id.map(str::to_owned).or(given.from), ..given })
    }

    /// Where to start, whose events to give, and how many.
    fn selection(&self) -> Result<(Start, Filter, Option<usize>), Problem> {
        let Parameters { from, buckets, limit } = self.parameters()?;
        let buckets = buckets.map(|text| text.parse()).transpose().map_err(Problem::malformed)?;
        let filter =
            Filter { buckets, accounts: self.permit.accounts.clone(), with_neighbours: true };
        let from = from.as_deref().unwrap_or("beginning");
        Ok((Start::parse(from, self.app.client.genesis().id())?, filter, limit))
    }
}

pub(super) async fn page(caller: Caller) -> Result<Response, Problem> {
    let ((start, filter, limit), events) = (caller.selection()?, &caller.app.events);
    let limit = limit.unwrap_or(DEFAULT_EVENTS);
    if !(1..=MAX_EVENTS).contains(&limit) {
        return Err(Problem::malformed(format!("`limit` must be from 1 to {MAX_EVENTS}")));
    }
    let (place, stream) = (events.places.take(caller.permit.id)?, events.stream.clone());
    let sieve = Covered::sieve(&caller.permit, &events.sieve);
    let fill = async move {
        let reader = stream.open(start, filter).await?.through(sieve);
        fill_page(&stream, reader, limit).await
    };
    let bytes = events.run(fill).await?;
    let body = Bytes::from_owner(Page { bytes, _place: place });
    Ok(([(header::CONTENT_TYPE, JSON)], body).into_response())
}

/// A page's JSON. What comes before an error is given, and the next page meets the error.
async fn fill_page(
    stream: &Stream<Ledger>,
    mut reader: Reader<Ledger>,
    mut room: usize,
) -> Result<Vec<u8>, Error> {
    let (wording, first, end) = (stream.wording(), reader.position(), Instant::now() + PAGE_TIME);
    let mut bytes = br#"{"events":["#.to_vec();
    let more = loop {
        let has_moved = reader.position() > first;
        if room == 0 || bytes.len() >= PAGE_BYTES || (has_moved && Instant::now() >= end) {
            break true;
        }
        let read = tokio::select! {
            read = reader.read(room.min(CHUNK_EVENTS)) => read,
            () = sleep_until(end), if has_moved => break true,
        };
        let events = match read {
            Ok(Some(events)) => events,
            Ok(None) => break false,
            Err(_) if has_moved => break true,
            Err(error) => return Err(error),
        };
        room -= events.len();
        for event in &events {
            wording.write(event, &mut bytes);
            bytes.push(b',');
        }
    };
    bytes.pop_if(|last| *last == b',');
    let next = wording.cursor(reader.position());
    bytes.extend(format!("],\"next\":\"{next}\",\"more\":{more}}}\n").bytes());
    Ok(bytes)
}

/// An `EventSource` gives up for good at any status but 200. So after a passing problem it gets a stream
/// that ends at once, and it connects again. One that has no cursor yet would come back at a later
/// `now`, having been told that it was open, so it gets the status.
pub(super) async fn follow(caller: Caller) -> Result<Response, Problem> {
    let (start, filter, None) = caller.selection()? else {
        return Err(Problem::malformed("a stream takes no `limit`"));
    };
    let may_come_back = caller.is_event_source() && start != Start::Now;
    match open_stream(&caller, start, filter).await {
        Err(problem) if problem.reason.is_transient() && may_come_back => {
            let (reason, pause_ms) = (<&str>::from(problem.reason), RECONNECT_PAUSE.as_millis());
            Ok((STREAM_HEADERS, format!(": {reason}\nretry: {pause_ms}\n\n")).into_response())
        }
        opened => opened,
    }
}

async fn open_stream(caller: &Caller, start: Start, filter: Filter) -> Result<Response, Problem> {
    let events = &caller.app.events;
    let (place, stream) = (events.places.take(caller.permit.id)?, events.stream.clone());
    let needs_starting_point = start == Start::Now && caller.is_event_source();
    let sieve = Covered::sieve(&caller.permit, &events.sieve);
    // Missing history gets its status, which stops a browser from connecting again and again.
    let begin = async move {
        let mut reader = stream.open(start, filter).await?.through(sieve);
        let mut first = heartbeat(&stream.wording(), &reader, "open");
        if needs_starting_point {
            first.extend(starting_point(stream.wording().cursor(reader.position())).bytes());
        }
        match tokio::time::timeout(PAGE_TIME, reader.read(1)).await {
            Ok(Ok(Some(events))) => first.extend(frames(&stream.wording(), &events)),
            Ok(Err(error)) if !error.is_transient() => return Err(error),
            _ => {}
        }
        Ok((stream, reader, first))
    };
    let (stream, reader, first) = events.run(begin).await?;

    let left_s = caller.permit.expires_s.saturating_sub(jiff::Timestamp::now().as_second());
    let until_expiry = Duration::from_secs(left_s.try_into().unwrap_or(0));
    let (mut is_stopping, (outlet, chunks)) = (events.is_stopping.subscribe(), mpsc::channel(2));
    let (credentials, token) = (caller.app.credentials.clone(), caller.permit.id);
    let task = events.spawn(async move {
        tokio::select! {
            () = pour(&stream, reader, outlet) => {}
            () = sleep(until_expiry) => {}
            () = credentials.until_revoked(token) => {}
            _ = is_stopping.wait_for(|&it| it) => {}
        }
        drop(place);
    });
    let later = stream::unfold((chunks, task), async |(mut chunks, task)| {
        Some((chunks.recv().await?, (chunks, task)))
    });
    let body = stream::iter([first]).chain(later).map(Ok::<_, Infallible>);
    Ok((STREAM_HEADERS, Body::from_stream(body)).into_response())
}

/// Sends events until the consumer goes or stalls, or the stream cannot go on.
async fn pour(stream: &Stream<Ledger>, mut reader: Reader<Ledger>, outlet: mpsc::Sender<Vec<u8>>) {
    let mut next_heartbeat = Instant::now() + HEARTBEAT;
    loop {
        let chunk = match timeout_at(next_heartbeat, reader.follow(CHUNK_EVENTS)).await {
            Ok(Ok(events)) if !events.is_empty() => frames(&stream.wording(), &events),
            Ok(Ok(_)) if Instant::now() < next_heartbeat => continue,
            Ok(Err(error)) if error.is_transient() && Instant::now() < next_heartbeat => {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            Ok(Err(error)) if !error.is_transient() => {
                let problem = serde_json::to_string(&Problem::from(error)).unwrap_or_default();
                let last = format!("event: problem\ndata: {problem}\n\n");
                _ = outlet.send_timeout(last.into(), STALL_TIMEOUT).await;
                return;
            }
            _ => heartbeat(&stream.wording(), &reader, "heartbeat"),
        };
        if outlet.send_timeout(chunk, STALL_TIMEOUT).await.is_err() {
            return;
        }
        next_heartbeat = Instant::now() + HEARTBEAT;
    }
}

fn frames(wording: &Wording, events: &[Event]) -> Vec<u8> {
    const USUAL_FRAME_BYTES: usize = 400;
    let mut bytes = Vec::with_capacity(events.len() * USUAL_FRAME_BYTES);
    for event in events {
        bytes.extend_from_slice(b"id: ");
        bytes.extend_from_slice(wording.cursor(event.position).as_bytes());
        bytes.extend_from_slice(b"\ndata: ");
        wording.write(event, &mut bytes);
        bytes.extend_from_slice(b"\n\n");
    }
    bytes
}

/// An id with no data is no event, but it moves a consumer's cursor past what its filter left out.
fn heartbeat(wording: &Wording, reader: &Reader<Ledger>, comment: &str) -> Vec<u8> {
    format!(": {comment}\nid: {}\n\n", wording.cursor(reader.position())).into()
}

/// Some libraries drop an id that has no data, and would then connect again at a later `now`.
fn starting_point(cursor: impl std::fmt::Display) -> String {
    format!("event: start\nid: {cursor}\ndata: {{\"next\":\"{cursor}\"}}\n\n")
}

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let reason = match error {
            Error::Ledger(error) => return error.into(),
            Error::Unreadable => Reason::Malformed,
            Error::OtherLedger => Reason::RestoredLedger,
            Error::NotKept => Reason::NotKept,
            Error::Disagreement(_) => Reason::Unavailable,
        };
        Self::new(reason, error)
    }
}
