//! One endpoint's way through the stream, a batch at a time.
//!
//! An account whose event is refused again and again is set aside, so that the others can go on.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{pending, try_join, try_join_all},
    stream::poll_fn,
};
use kedge_client::Client;
use kedge_events::{Error, Event, Filter, Ledger, Position, Reader, Start, Stream};
use kedge_ledger::{AccountId, Timestamp};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, sleep_until},
};
use tracing::Instrument;

use crate::{
    accounts::Unknown,
    config::Settings,
    cursor::CursorFile,
    delivery::{Message, explain},
    metrics::Vitals,
    progress::Progress,
};

/// The most events that are read before they are delivered. A restart repeats no more than these,
/// and those since the cursor was saved.
const BATCH_EVENTS: usize = 1024;
/// The most accounts that are behind. Each keeps one event in memory, and is tried every few minutes.
/// An endpoint that refuses more is taken to be down, and the next refused event holds it up.
const MAX_BEHIND: usize = 1024;
/// The rest after the ledger has failed a read.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Endpoint {
    pub(crate) settings: Settings,
    /// After its saved cursor, or else at its `from`.
    pub(crate) start: Start,
    pub(crate) cursor: CursorFile,
    pub(crate) vitals: Vitals,
    pub(crate) client: Client,
    pub(crate) stream: Arc<Stream<Ledger>>,
}

/// Why deliveries cannot go on.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error(transparent)]
    Unread(Error),
    #[error("{0}")]
    Other(String),
}

/// What the batches share with the accounts that are behind. All run in one task.
struct Run {
    /// The end of the newest batch. An account that is behind must deliver its events up to here itself.
    read: Mutex<Position>,
    /// Takes each account that is set aside, and where and when its events are to go on.
    laggards: mpsc::UnboundedSender<(AccountId, Position, Instant)>,
    /// One for each account that is behind and may have a reader.
    readers: Semaphore,
    /// When the oldest event happened that waits in the batch, and that of each account that is behind.
    oldest: Mutex<BTreeMap<Option<AccountId>, Timestamp>>,
}

/// Which events of a batch have been accepted or set aside.
struct Batch {
    is_done: Vec<bool>,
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

    async fn relay(&self) -> Result<Infallible, Stop> {
        let filter = self.filter().await?;
        let reader = self.persist(|| self.open(filter.clone())).await?;
        self.cursor.reach(reader.position());
        let (laggards, mut set_aside) = mpsc::unbounded_channel();
        self.cursor.change(|Progress { behind, .. }| {
            behind.retain(|&account, _| filter.passes(account));
            for (&account, &after) in behind.iter() {
                _ = laggards.send((account, after, Instant::now()));
            }
        });
        self.cursor.save().await.map_err(|error| Stop::Other(explain(&error)))?;
        tracing::info!("goes on after {}", self.stream.wording().cursor(reader.position()));
        let run = &Run {
            read: Mutex::new(reader.position()),
            laggards,
            readers: Semaphore::new(self.settings.concurrency),
            oldest: Mutex::default(),
        };
        let catch_up = |(account, after, due)| {
            self.catch_up(account, after, due, run).or_else(move |stop| self.strand(account, stop))
        };
        let laggards = poll_fn(|context| set_aside.poll_recv(context)).map(Ok);
        let both =
            try_join(self.lead(reader, run), laggards.try_for_each_concurrent(None, catch_up));
        both.await.map(|(never, ())| never)
    }

    /// Delivers the events of all accounts that are not behind.
    async fn lead(&self, mut reader: Reader<Ledger>, run: &Run) -> Result<Infallible, Stop> {
        loop {
            let start = reader.position();
            let mut events = match self.gather(&mut reader).await {
                Ok(events) => events,
                Err(error) => self.wait_out(error).await.map(|()| Vec::new())?,
            };
            *run.read.lock() = reader.position();
            self.cursor.change(|it| events.retain(|event| !it.behind.contains_key(&event.account)));
            self.deliver(start, &events, run).await?;
            self.cursor.reach(reader.position());
        }
    }

    async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Stop> {
        loop {
            match attempt().await {
                Ok(done) => return Ok(done),
                Err(error) => self.wait_out(error).await?,
            }
        }
    }

    /// The cursor stays where it is until every name has an account, so none of their events is passed.
    async fn filter(&self) -> Result<Filter, Stop> {
        let mut overdue = None;
        loop {
            match self.settings.accounts.filter(&self.client).await {
                Ok(filter) => return Ok(filter),
                Err(Unknown::Ledger(error)) => self.wait_out(error.into()).await?,
                Err(unknown) => {
                    overdue.get_or_insert_with(|| {
                        tracing::error!("disabled for as long as {unknown}");
                        self.vitals.note_overdue()
                    });
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn open(&self, filter: Filter) -> Result<Reader<Ledger>, Error> {
        if let Start::Time(time) = self.start {
            self.await_time(time).await?;
        }
        self.stream.open(self.start, filter).await
    }

    /// The ledger refuses a start in its future. Two readings of its time can differ a little, so this
    /// waits a second longer.
    async fn await_time(&self, time: Timestamp) -> Result<(), Error> {
        let safe = Timestamp(time.0.saturating_add(RETRY_PAUSE.as_micros() as u64));
        if self.client.time().await? < time {
            tracing::info!("waits until {}", kedge_client::format_time(time));
        }
        while self.client.time().await? < safe {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn wait_out(&self, error: Error) -> Result<(), Stop> {
        self.vitals.read_failures.inc();
        if !error.is_transient() {
            return Err(Stop::Unread(error));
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

    /// Each account's events go in order, in one lane. The lanes go side by side. The batch is all
    /// that comes after `start`.
    async fn deliver(&self, start: Position, events: &[Event], run: &Run) -> Result<(), Stop> {
        let concurrency = self.settings.concurrency;
        let mut lanes = vec![Vec::new(); concurrency];
        for (index, event) in events.iter().enumerate() {
            lanes[event.account.index() % concurrency].push(index);
        }
        let batch = &Mutex::new(Batch { is_done: vec![false; events.len()], oldest: 0 });
        self.note_oldest(run, None, events.first());
        let run_lane = async |lane: Vec<usize>| {
            let mut aside = BTreeSet::new();
            for index in lane {
                let account = events[index].account;
                let before = index.checked_sub(1).map_or(start, |it| events[it].position);
                if !aside.contains(&account) {
                    let set_aside =
                        |due| self.set_aside(account, before, due, run) && aside.insert(account);
                    self.send(&self.message(&events[index], false), set_aside).await?;
                }
                self.note_done(events, index, &mut batch.lock(), run);
            }
            Ok::<_, Stop>(())
        };
        try_join_all(lanes.into_iter().map(run_lane)).await.map(drop)
    }

    fn message(&self, event: &Event, is_behind: bool) -> Message {
        let (wording, mut body) = (self.stream.wording(), Vec::new());
        wording.write(event, &mut body);
        Message { id: wording.cursor(event.position), body: body.into(), is_behind }
    }

    async fn send(
        &self,
        message: &Message,
        set_aside: impl FnMut(Instant) -> bool,
    ) -> Result<(), Stop> {
        let Settings { receiver, patience, .. } = &self.settings;
        receiver.deliver(message, *patience, &self.vitals, set_aside).await.map_err(Stop::Other)
    }

    /// Leaves the events of `account` from `after` on to [`catch_up`](Self::catch_up), if there is room.
    /// With a concurrency of one there is none, so all events stay in order.
    fn set_aside(&self, account: AccountId, after: Position, due: Instant, run: &Run) -> bool {
        self.cursor.change(|Progress { behind, .. }| {
            let has_room = self.settings.concurrency > 1 && behind.len() < MAX_BEHIND;
            if has_room {
                behind.insert(account, after);
                _ = run.laggards.send((account, after, due));
            }
            has_room
        })
    }

    /// Delivers the events of an account that was set aside, until it is level with the others.
    async fn catch_up(
        &self,
        account: AccountId,
        mut after: Position,
        mut due: Instant,
        run: &Run,
    ) -> Result<(), Stop> {
        while let Some((position, refused)) =
            Box::pin(self.gain_ground(account, after, &mut due, run)).await?
        {
            sleep_until(due).await;
            self.send(&refused, |_| false).await?;
            self.cursor.change(|it| it.behind.insert(account, position));
            after = position;
        }
        self.note_oldest(run, Some(account), None);
        self.cursor.change(|it| it.behind.remove(&account));
        Ok(())
    }

    /// The same up to an event that is refused. It gives that, so that no reader is kept until it is `due`.
    async fn gain_ground(
        &self,
        account: AccountId,
        after: Position,
        due: &mut Instant,
        run: &Run,
    ) -> Result<Option<(Position, Message)>, Stop> {
        let _turn = run.readers.acquire().await;
        let filter = Filter { accounts: Some(vec![account..=account]), ..Filter::default() };
        let open = || self.stream.open(Start::After(after), filter.clone());
        let mut reader = self.persist(open).await?;
        while reader.position() < *run.read.lock() {
            let events = match self.gather(&mut reader).await {
                Ok(events) => events,
                Err(error) => self.wait_out(error).await.map(|()| Vec::new())?,
            };
            for event in &events {
                if event.position > *run.read.lock() {
                    return Ok(None);
                }
                self.note_oldest(run, Some(account), Some(event));
                let (message, mut is_refused) = (self.message(event, true), false);
                if *due > Instant::now() {
                    return Ok(Some((event.position, message)));
                }
                let give_way = |next| {
                    (is_refused, *due) = (true, next);
                    true
                };
                self.send(&message, give_way).await?;
                if is_refused {
                    return Ok(Some((event.position, message)));
                }
                self.cursor.change(|it| it.behind.insert(account, event.position));
            }
        }
        Ok(None)
    }

    /// An account whose next events are pruned stays behind for good, and keeps the cursor before them.
    /// Any other `stop` is the whole endpoint's.
    async fn strand(&self, account: AccountId, stop: Stop) -> Result<(), Stop> {
        let Stop::Unread(Error::NotKept) = stop else { return Err(stop) };
        let _overdue = self.vitals.note_overdue();
        tracing::error!(
            "disabled for account {account} until the cursor is moved on, since {stop}"
        );
        pending().await
    }

    fn note_done(&self, events: &[Event], index: usize, batch: &mut Batch, run: &Run) {
        batch.is_done[index] = true;
        while batch.is_done.get(batch.oldest) == Some(&true) {
            self.cursor.reach(events[batch.oldest].position);
            batch.oldest += 1;
        }
        self.note_oldest(run, None, events.get(batch.oldest));
    }

    fn note_oldest(&self, run: &Run, laggard: Option<AccountId>, event: Option<&Event>) {
        let mut oldest = run.oldest.lock();
        match event {
            Some(event) => oldest.insert(laggard, event.time),
            None => oldest.remove(&laggard),
        };
        self.vitals.note_oldest(oldest.values().min().copied());
    }
}
