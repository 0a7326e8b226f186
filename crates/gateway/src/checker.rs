//! The thread that checks signatures, and hands sound submissions to the backend.
//!
//! A signature costs a third as much in a batch, so whatever is waiting, from all streams, is
//! checked together. There is one thread, so a token's submissions reach the backend in the order
//! given.
//!
//! - **Tokens take turns,** however many streams each has.
//! - **A token that sends a flaw is checked apart,** a few at a time, and sits out ten times what its
//!   flaws cost, because one bad signature makes its whole batch four times dearer.
//! - **A token that has fallen far behind has all that it has waiting refused.** Refusing only its
//!   newest would leave gaps in its nonces, and its turns would go to orders that cannot be taken.
//! - **While the shard is refusing orders, they are refused unchecked.**

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use kedge_ledger::{Genesis, Input, check_inputs};
use kedge_service::{Overload, Refusal, Request};
use parking_lot::Mutex;

use crate::{Backend, Call, Responder, Strain, limits::CROWDED};

/// The tokens share a batch of about this many orders. Larger ones are hardly cheaper, and keep their
/// first waiting.
const BATCH: usize = 512;
/// The most that one turn takes from a token under suspicion.
const SUSPECT_TURN: usize = 16;
/// After a batch that left nothing waiting, the thread pauses for this many times as long as it took.
/// That is next to nothing while orders are few, and lets batches grow before a core is used up.
const PAUSE: u32 = 3;
/// How many sound submissions in a row clear a token of suspicion.
const PROBATION: usize = 1024;
/// A token sits out this many times what a batch with its flaws took to check.
const PENALTY: u32 = 10;
/// But no longer than this for one batch, whose time may have been the machine's fault.
const MAX_PENALTY: Duration = Duration::from_millis(250);
/// The most tokens with nothing waiting whose suspicion is remembered.
const MAX_IDLE_SUSPECTS: usize = 1024;
/// How long the shard's refusal is repeated for it. Then it is asked again, so that it can say when
/// it has room, and can answer orders that it has already executed.
const ECHO: Duration = Duration::from_millis(20);
/// A token is far behind once more than a batch is waiting, and the oldest has for this long.
const STALE: Duration = Duration::from_secs(1);

pub(crate) type Submission = (Input, Responder);

/// The queue needs no limit of its own, because each submission holds room among the orders.
pub(crate) struct Checker(Sender<(u64, Vec<Submission>)>);

impl Checker {
    /// Starts the thread, which ends when the checker is dropped.
    pub(crate) fn start(
        genesis: Arc<Genesis>,
        backend: Arc<dyn Backend>,
        strain: Arc<Strain>,
        max_wait: Duration,
    ) -> io::Result<Self> {
        let (sender, parcels) = channel();
        let desk = Desk { genesis, backend, strain, queues: BTreeMap::new(), echo: Arc::default() };
        thread::Builder::new()
            .name("signatures".into())
            .spawn(move || desk.run(&parcels, max_wait))?;
        Ok(Self(sender))
    }

    /// Queues `submissions` from the token with this id.
    pub(crate) fn check(&self, token: u64, submissions: Vec<Submission>) {
        // Without the thread, the responders are dropped, and so answer for themselves.
        let _ = self.0.send((token, submissions));
    }
}

/// The shard's last refusal of all new orders, and when it was heard.
#[derive(Debug, Default)]
pub(crate) struct Echo(Mutex<Option<(Refusal, Instant)>>);

impl Echo {
    /// It is called on the backend's thread, which must not wait.
    pub(crate) fn hear(&self, refusal: Refusal) {
        if matches!(refusal, Refusal::Overloaded { cause, .. } if cause != Overload::Queue)
            && let Some(mut last) = self.0.try_lock()
        {
            *last = Some((refusal, Instant::now()));
        }
    }

    fn refusal(&self) -> Option<Refusal> {
        self.0.lock().filter(|(_, heard)| heard.elapsed() < ECHO).map(|(refusal, _)| refusal)
    }
}

struct Desk {
    genesis: Arc<Genesis>,
    backend: Arc<dyn Backend>,
    strain: Arc<Strain>,
    queues: BTreeMap<u64, Queue>,
    echo: Arc<Echo>,
}

/// What one token has waiting.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Instant, Submission)>,
    /// How many more sound submissions it takes to be trusted again.
    probation: usize,
    resting_until: Option<Instant>,
}

impl Desk {
    fn run(mut self, parcels: &Receiver<(u64, Vec<Submission>)>, max_wait: Duration) {
        loop {
            let first = match parcels.recv_timeout(self.idle_time()) {
                Err(RecvTimeoutError::Disconnected) => return,
                received => received.ok(),
            };
            for (token, submissions) in first.into_iter().chain(parcels.try_iter()) {
                self.queues.entry(token).or_default().add(Instant::now(), submissions);
            }
            let began = Instant::now();
            self.round();
            thread::sleep((began.elapsed() * PAUSE).min(max_wait).min(self.idle_time()));
        }
    }

    /// How long it is until some token is due a turn.
    fn idle_time(&self) -> Duration {
        let now = Instant::now();
        let waiting = self.queues.values().filter(|queue| !queue.waiting.is_empty());
        waiting.map(|queue| queue.rest(now)).min().unwrap_or(Duration::MAX)
    }

    /// Gives one turn to each token that is due one.
    fn round(&mut self) {
        let now = Instant::now();
        self.queues.values_mut().for_each(|queue| queue.shed(now));
        let is_due = |queue: &Queue| !queue.waiting.is_empty() && queue.rest(now).is_zero();
        let share = BATCH.div_ceil(self.queues.values().filter(|it| is_due(it)).count().max(1));
        let (mut trusted, mut suspect) = (Vec::new(), Vec::new());
        for (&token, queue) in self.queues.iter_mut().filter(|(_, queue)| is_due(queue)) {
            match queue.probation {
                0 => trusted.extend(queue.take(share).map(|it| (token, it))),
                _ => suspect.push(queue.take(SUSPECT_TURN).map(|it| (token, it)).collect()),
            }
        }
        self.check(trusted);
        suspect.into_iter().for_each(|batch| self.check(batch));
        let has_room = self.queues.len() <= MAX_IDLE_SUSPECTS;
        self.queues
            .retain(|_, queue| !queue.waiting.is_empty() || (queue.probation > 0 && has_room));
    }

    fn check(&mut self, batch: Vec<(u64, Submission)>) {
        if let Some(refusal) = self.echo.refusal() {
            return batch.into_iter().for_each(|(_, (_, it))| it.answer(Err(refusal.into())));
        }
        let part = |(token, (input, responder))| (input, (token, responder));
        let (inputs, senders): (Vec<_>, Vec<_>) = batch.into_iter().map(part).unzip();
        let began = Instant::now();
        let checked = self.strain.watch(|| check_inputs(&self.genesis, inputs));
        let penalty = (began.elapsed() * PENALTY).min(MAX_PENALTY);

        let mut calls = Vec::with_capacity(checked.len());
        for (checked, (token, responder)) in checked.into_iter().zip(senders) {
            let queue = self.queues.entry(token).or_default();
            if let Err(flaw) = checked.sound() {
                (queue.probation, queue.resting_until) = (PROBATION, Some(began + penalty));
                responder.answer(Err(Refusal::Flawed(flaw).into()));
                continue;
            }
            queue.probation = queue.probation.saturating_sub(1);
            let responder = responder.telling(self.echo.clone());
            calls.push(Call { request: Request::Submit(checked), responder });
        }
        if !calls.is_empty() {
            self.backend.ask(calls);
        }
    }
}

impl Queue {
    fn add(&mut self, now: Instant, submissions: Vec<Submission>) {
        self.waiting.extend(submissions.into_iter().map(|it| (now, it)));
    }

    fn shed(&mut self, now: Instant) {
        if self.waiting.len() > BATCH && self.waiting[0].0 + STALE < now {
            self.waiting.drain(..).for_each(|(_, (_, it))| it.answer(Err(CROWDED.into())));
        }
    }

    fn rest(&self, now: Instant) -> Duration {
        self.resting_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    /// The first submissions, until they come to so many `orders`.
    fn take(&mut self, mut orders: usize) -> impl Iterator<Item = Submission> {
        std::iter::from_fn(move || {
            let (_, submission) = self.waiting.pop_front_if(|_| orders > 0)?;
            let count =
                if let Input::Orders(signed) = &submission.0 { signed.body.0.len() } else { 1 };
            orders = orders.saturating_sub(count.max(1));
            Some(submission)
        })
    }
}

#[cfg(test)]
mod tests;
