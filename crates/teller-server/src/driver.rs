//! Runs a [`Teller`] on one task, and each of its links on another.

use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use kedge_client::{Client, Error, Heard};
use kedge_ledger::NodeId;
use kedge_service::{Counters, Failure};
use kedge_teller::{
    Answers, Call, Event, Keyring, Output, QuestionId, Response, Setup, Stages, Teller,
};
use parking_lot::Mutex;
use tokio::{
    runtime,
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{
    Acceptance, OldKeys,
    handover::{self, Callers, Handover},
    links::{Links, Riders},
    server::set_busy,
};

/// The most messages that are handled between two advances.
const MAX_MESSAGES: usize = 1024;
/// How often the [`Vitals`] are brought up to date while there is work.
const VITALS_INTERVAL: Duration = Duration::from_millis(50);
/// The least time between two warnings about the nodes.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// A running teller. Clones are cheap, and it stops when the last is dropped.
#[derive(Clone, Debug)]
pub struct Handle {
    inbox: mpsc::UnboundedSender<Message>,
    pub(crate) vitals: Arc<Vitals>,
    pub(crate) riders: Arc<Riders>,
    /// See [`Acceptance::required_prefix`].
    pub(crate) key_prefix: Option<Arc<str>>,
    pub(crate) old_keys: Option<Arc<OldKeys>>,
    /// See [`Acceptance::takes_unlisted`].
    pub(crate) takes_unlisted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Vitals {
    pub(crate) open_and_counters: Mutex<(usize, Counters<Event>)>,
    pub(crate) stages: Mutex<Stages>,
    /// See [`Teller::is_nearly_full`].
    pub(crate) is_nearly_full: AtomicBool,
    /// See [`Teller::is_frugal`]. Its loop and links then wake only once a millisecond, and not for each frame.
    pub(crate) is_frugal: AtomicBool,
    /// Whether the last node to respond turned the teller's own token away.
    pub(crate) is_barred: AtomicBool,
}

#[derive(Debug)]
enum Message {
    Calls(Handover),
    Heard(NodeId, Heard),
    /// The teller is to serve for long, within this budget of frames if there is one.
    Prepare(Option<NonZeroU32>),
}

struct Driver {
    teller: Teller,
    client: Client,
    start: Instant,
    links: Links,
    callers: Callers,
    vitals: Arc<Vitals>,
    next_vitals: Instant,
    next_warning: Instant,
}

impl Handle {
    /// Starts a teller on the current Tokio runtime.
    pub async fn start(
        client: &Client,
        keyring: Keyring,
        acceptance: impl Into<Acceptance>,
    ) -> Self {
        let runtime = runtime::Handle::current();
        Self::start_on((&runtime, vec![runtime.clone()]), client, keyring, acceptance.into()).await
    }

    /// Starts its loop on the first runtime, and shares its links among the others.
    pub(crate) async fn start_on(
        (for_loop, for_links): (&runtime::Handle, Vec<runtime::Handle>),
        client: &Client,
        keyring: Keyring,
        acceptance: Acceptance,
    ) -> Self {
        let key_prefix = acceptance.required_prefix(client.genesis()).map(Arc::from);
        let Acceptance { takes_keys: accepts_restore, old_keys, takes_unlisted } = acceptance;
        let (genesis, map) = (client.genesis().clone(), client.refresh_map().await);
        let setup = Setup { genesis, map, keyring, accepts_restore, seed: rand::random() };
        let mut teller = Teller::new(setup);
        teller.handle_level(client.known_roster().level());
        let old_keys = old_keys.map(Arc::new);
        if let Some(old_keys) = old_keys.clone() {
            teller.refuse_old_keys(move |key| old_keys.refusal(key));
        }
        let (inbox, messages) = mpsc::unbounded_channel();
        let (vitals, start) = (Arc::<Vitals>::default(), Instant::now());
        let (way_back, shared) = (inbox.downgrade(), vitals.clone());
        let hear = move |node, heard| {
            set_busy(shared.is_frugal.load(Ordering::Relaxed));
            _ = way_back.upgrade().map(|inbox| inbox.send(Message::Heard(node, heard)).is_ok());
        };
        let driver = Driver {
            teller,
            client: client.clone(),
            start,
            links: Links::new(client.clone(), for_links, hear),
            callers: Callers::default(),
            vitals: vitals.clone(),
            next_vitals: start,
            next_warning: start,
        };
        let riders = driver.links.riders.clone();
        for_loop.spawn(driver.run(messages));
        Self { inbox, vitals, riders, key_prefix, old_keys, takes_unlisted }
    }

    /// Makes a call. Dropping the future does not take the call back.
    pub async fn call(&self, call: Call) -> Answers {
        handover::call(self, call).await
    }

    pub(crate) fn hand_over(&self, calls: Handover) {
        self.inbox.send(Message::Calls(calls)).expect("the loop runs while it has a handle");
    }

    pub(crate) fn prepare(&self, frames_per_second: Option<NonZeroU32>) {
        self.inbox.send(Message::Prepare(frames_per_second)).expect("the loop has just started");
    }

    /// Ends if the loop has panicked.
    pub(crate) async fn failure(&self) {
        self.inbox.closed().await;
    }
}

impl Driver {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Message>) {
        let (mut messages, mut timer) = (Vec::new(), std::pin::pin!(sleep_until(self.start)));
        let riders = self.links.riders.clone();
        loop {
            let deadline = self.teller.deadline().map(|time| self.start + time);
            let deadline = deadline.into_iter().chain(self.links.deadline()).min();
            if let Some(deadline) = deadline.filter(|&it| it != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                count = inbox.recv_many(&mut messages, MAX_MESSAGES) => if count == 0 { return },
                () = &mut timer, if deadline.is_some() => {}
                () = riders.has_new.notified() => {}
            }
            let now = Instant::now();
            let wall_clock = self.client.presumed_time().unwrap_or_else(crate::expiry::now);
            self.teller.handle_wall_clock(wall_clock);
            messages.drain(..).for_each(|message| self.handle(now, message));
            self.links.take_riders(now, &self.teller);
            self.teller.advance(now - self.start);
            while let Some(output) = self.teller.poll() {
                match output {
                    Output::Frame(node, questions) => {
                        self.links.send(now, node, questions, self.teller.hold(node))
                    }
                    Output::Answer(id, answers) => self.callers.answer(id, answers),
                }
            }
            self.links.send_overdue(now, &self.teller);
            self.callers.flush();
            self.vitals.is_nearly_full.store(self.teller.is_nearly_full(), Ordering::Relaxed);
            if now >= self.next_vitals || self.teller.deadline().is_none() {
                self.note_vitals(now);
            }
            // Calls gather meanwhile, so a busy teller advances once for many.
            tokio::task::yield_now().await;
        }
    }

    fn handle(&mut self, now: Instant, message: Message) {
        match message {
            Message::Calls(calls) => {
                self.callers.admit(calls, |call| self.teller.handle_call(now - self.start, call));
            }
            Message::Prepare(budget) => {
                budget.into_iter().for_each(|it| self.teller.set_frame_budget(it));
                self.links.dial_all();
            }
            Message::Heard(node, Heard { answers, timings, cadence }) => {
                for (id, timing) in timings {
                    self.teller.handle_timing(QuestionId(id), timing);
                }
                cadence.into_iter().for_each(|it| self.teller.handle_cadence(node, it));
                for (id, result) in answers {
                    let Some((id, result)) = self.links.sort(id, result) else { continue };
                    let response = self.interpret(now, result);
                    self.teller.handle_response(now - self.start, id, response);
                }
            }
        }
    }

    fn interpret(&mut self, now: Instant, result: Result<kedge_service::Reply, Error>) -> Response {
        if let Ok(_) | Err(Error::Token(_) | Error::Forbidden(_)) = result {
            self.vitals.is_barred.store(result.is_err(), Ordering::Relaxed);
        }
        match result {
            Ok(reply) => Some(Ok(reply)),
            Err(Error::Refused(refusal)) => Some(Err(refusal.into())),
            Err(Error::Unknown) => Some(Err(Failure::Unknown)),
            Err(error) => {
                if now >= self.next_warning {
                    self.next_warning = now + WARNING_INTERVAL;
                    tracing::warn!("a call to a node failed: {error}");
                }
                None
            }
        }
    }

    fn note_vitals(&mut self, now: Instant) {
        self.next_vitals = now + VITALS_INTERVAL;
        let roster = self.client.known_roster();
        self.teller.handle_shard_count(roster.committees.len());
        self.teller.handle_level(roster.level());
        self.links.publish(&self.teller);
        self.vitals.stages.lock().clone_from(self.teller.stages());
        let open = self.teller.open_tasks();
        self.vitals.is_frugal.store(self.teller.is_frugal(), Ordering::Relaxed);
        set_busy(self.teller.is_frugal());
        *self.vitals.open_and_counters.lock() = (open, self.teller.counters().clone());
    }
}
