//! The thread that checks signatures, and hands sound submissions to the backend.
//!
//! A signature costs a third as much in a batch, so whatever is waiting, from all streams, is
//! checked together. One thread hands them on, so a token's submissions reach the backend in the order
//! given. It starts helpers only while it has fallen behind.
//!
//! - **Tokens take turns,** however many streams each has: the one that has had the fewest orders
//!   checked goes next. Those of a [pushy](crate::conduct) token count four times.
//! - **Nothing is handed on that the shard has no room for.** So whatever limits the shard, the queue
//!   forms here, and its next free place does not go to whoever asks most often.
//! - **A token that sends a flaw is checked apart,** a few at a time, and sits out ten times what its
//!   flaws cost, because one bad signature makes its whole batch four times dearer.
//! - **A token that has fallen far behind has all that it has waiting refused.** Refusing only its
//!   newest would leave gaps in its nonces, and its turns would go to orders that cannot be taken.
//! - **While the shard is refusing all orders, they are refused unchecked.**
//! - **What a token has waiting when it is revoked goes no further.**

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap, VecDeque},
    io,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use kedge_api::Grant;
use kedge_ledger::{Checked, Genesis, Input, check_inputs};
use kedge_service::{Overload, Refusal, Request};
use parking_lot::Mutex;

use crate::{Backend, Call, Responder, Strain, conduct::Conduct, limits::CROWDED, tokens::Caller};

/// The tokens share a batch of about this many orders. Larger ones are hardly cheaper, and keep their
/// first waiting.
const BATCH: usize = 512;
/// A helper is started only for this many signatures, since fewer cost much more each.
const MIN_SHARE: usize = BATCH / 2;
/// How many orders one turn takes. A token under suspicion gets only one turn in each batch.
const TURN: usize = 16;
/// What each order of a pushy token counts as.
const PUSHY_COST: u64 = 4;
/// How many orders a token can make up for, after waiting as a refusal told it to.
const CREDIT: u64 = BATCH as u64;
/// How often a shard that has no room is asked again.
const ROOM_POLL: Duration = Duration::from_millis(1);
/// After a batch that left nothing waiting, the thread pauses for this many times as long as it took.
/// That is next to nothing while orders are few, and lets batches grow before a core is used up.
const PAUSE: u32 = 3;
/// How many sound submissions in a row clear a token of suspicion.
const PROBATION: usize = 1024;
/// A token sits out this many times what a batch with its flaws took to check.
const PENALTY: u32 = 10;
/// But no longer than this for one batch, whose time may have been the machine's fault.
const MAX_PENALTY: Duration = Duration::from_millis(250);
/// The most tokens with nothing waiting whose suspicion is remembered, and whose turns are.
const MAX_IDLE_SUSPECTS: usize = 1024;
const MAX_IDLE_TOKENS: usize = 64;
/// How long the shard's refusal is repeated for it. Then it is asked again, so that it can say when
/// it has room, and can answer orders that it has already executed.
const ECHO: Duration = Duration::from_millis(20);
/// A token is far behind once its oldest submission has waited this long, and either more than a
/// batch is waiting or the shard has no room.
const STALE: Duration = Duration::from_secs(1);

pub(crate) type Submission = (Input, Responder);

/// The queue needs no limit of its own, because each submission holds room among the orders.
pub(crate) struct Checker(Sender<Parcel>);

/// Tells from a token's id.
type IsRevoked = Box<dyn Fn(u64) -> bool + Send>;
type Parcel = (Grant, Arc<Conduct>, Vec<Submission>);

impl Checker {
    /// Starts the thread, which ends when the checker is dropped.
    pub(crate) fn start(
        genesis: Arc<Genesis>,
        backend: Arc<dyn Backend>,
        strain: Arc<Strain>,
        is_revoked: IsRevoked,
        max_wait: Duration,
    ) -> io::Result<Self> {
        let (sender, parcels) = channel();
        let (queues, clock, echo) = Default::default();
        let desk = Desk { genesis, backend, strain, is_revoked, queues, clock, echo };
        thread::Builder::new()
            .name("signatures".into())
            .spawn(move || desk.run(&parcels, max_wait))?;
        Ok(Self(sender))
    }

    /// Queues `submissions` from this caller.
    pub(crate) fn check(&self, caller: &Caller, submissions: Vec<Submission>) {
        let conduct = caller.usage.conduct.clone();
        conduct.join_queue(submissions.len());
        // Without the thread, the responders are dropped, and so answer for themselves.
        let _ = self.0.send((caller.grant, conduct, submissions));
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
    is_revoked: IsRevoked,
    queues: HashMap<Grant, Queue>,
    /// Where a newcomer starts: [`CREDIT`] behind the most that any token was `served` before its turn.
    clock: u64,
    echo: Arc<Echo>,
}

/// What one token has waiting.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Instant, Submission)>,
    conduct: Arc<Conduct>,
    /// What its turns have come to, in orders.
    served: u64,
    /// How many more sound submissions it takes to be trusted again.
    probation: usize,
    resting_until: Option<Instant>,
}

impl Desk {
    fn run(mut self, parcels: &Receiver<Parcel>, max_wait: Duration) {
        loop {
            let first = match parcels.recv_timeout(self.idle_time()) {
                Err(RecvTimeoutError::Disconnected) => return,
                received => received.ok(),
            };
            let now = Instant::now();
            first.into_iter().chain(parcels.try_iter()).for_each(|parcel| self.add(now, parcel));
            let began = Instant::now();
            self.round(began);
            thread::sleep((began.elapsed() * PAUSE).min(max_wait).min(self.idle_time()));
        }
    }

    fn add(&mut self, now: Instant, (token, conduct, submissions): Parcel) {
        let queue = self.queues.entry(token).or_default();
        (queue.conduct, queue.served) = (conduct, queue.served.max(self.clock));
        queue.waiting.extend(submissions.into_iter().map(|it| (now, it)));
    }

    /// How long it is until some token is due a turn.
    fn idle_time(&self) -> Duration {
        let now = Instant::now();
        let waiting = self.queues.values().filter(|queue| !queue.waiting.is_empty());
        let rest = waiting.map(|queue| queue.rest(now)).min().unwrap_or(Duration::MAX);
        if self.backend.room() == 0 { rest.max(ROOM_POLL) } else { rest }
    }

    /// Checks one batch, and a small one for each token under suspicion that gets a turn.
    fn round(&mut self, now: Instant) {
        let most = BATCH * self.backend.signature_threads();
        let room = self.backend.room().min(most as u64) as usize;
        for (token, queue) in &mut self.queues {
            if !queue.waiting.is_empty() && (self.is_revoked)(token.id) {
                queue.refuse_all();
            }
            queue.shed(now, room);
        }
        self.take_turns(now, room).into_iter().for_each(|batch| self.check(batch));
        let (clock, count) = (self.clock, self.queues.len());
        self.queues.retain(|_, queue| {
            !queue.waiting.is_empty()
                || (queue.probation > 0 && count <= MAX_IDLE_SUSPECTS)
                || (queue.served > clock && count <= MAX_IDLE_TOKENS)
        });
    }

    /// The batches to check, of about `room` orders in all. The trusted tokens share the first.
    fn take_turns(&mut self, now: Instant, mut room: usize) -> Vec<Vec<(Grant, Submission)>> {
        let is_due = |queue: &Queue| !queue.waiting.is_empty() && queue.rest(now).is_zero();
        let mut due = Vec::from_iter(self.queues.iter_mut().filter(|(_, queue)| is_due(queue)));
        let mut turns: BinaryHeap<_> =
            due.iter().enumerate().map(|(nth, (_, queue))| Reverse((queue.served, nth))).collect();
        let mut batches = vec![Vec::new()];
        while room > 0
            && let Some(Reverse((served, nth))) = turns.pop()
        {
            let (token, queue) = &mut due[nth];
            self.clock = self.clock.max(served.saturating_sub(CREDIT));
            let (orders, taken) = queue.take(now, TURN.min(room));
            room = room.saturating_sub(orders);
            let taken = taken.into_iter().map(|submission| (**token, submission));
            if queue.probation > 0 {
                batches.push(taken.collect());
                continue;
            }
            batches[0].extend(taken);
            turns.extend(is_due(queue).then_some(Reverse((queue.served, nth))));
        }
        batches
    }

    fn check(&mut self, batch: Vec<(Grant, Submission)>) {
        if let Some(refusal) = self.echo.refusal() {
            return batch.into_iter().for_each(|(_, (_, it))| it.answer(Err(refusal.into())));
        }
        let part = |(token, (input, responder))| (input, (token, responder));
        let (inputs, senders): (Vec<_>, Vec<_>) = batch.into_iter().map(part).unzip();
        let began = Instant::now();
        let checked = self.check_in_shares(inputs);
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

    fn check_in_shares(&self, mut inputs: Vec<Input>) -> Vec<Checked> {
        let Self { genesis, strain, .. } = self;
        let check = |inputs| strain.watch(|| check_inputs(genesis, inputs));
        let shares = (inputs.len() / MIN_SHARE).clamp(1, self.backend.signature_threads());
        let length = inputs.len() / shares;
        thread::scope(|scope| {
            let start = |nth| {
                let share = inputs.split_off(nth * length);
                scope.spawn(move || check(share))
            };
            let helpers = Vec::from_iter((1..shares).rev().map(start));
            let mut checked = check(inputs);
            for helper in helpers.into_iter().rev() {
                checked.extend(helper.join().expect("a panic ends the process"));
            }
            checked
        })
    }
}

impl Queue {
    fn shed(&mut self, now: Instant, room: usize) {
        let is_stale = self.waiting.front().is_some_and(|&(since, _)| since + STALE < now);
        if is_stale && (self.waiting.len() > BATCH || room == 0) {
            self.conduct.note_refusal(now);
            self.refuse_all();
        }
    }

    fn refuse_all(&mut self) {
        self.conduct.leave_queue(self.waiting.len());
        self.waiting.drain(..).for_each(|(_, (_, it))| it.answer(Err(CROWDED.into())));
    }

    fn rest(&self, now: Instant) -> Duration {
        self.resting_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    /// The first submissions, until they come to `wanted` orders, and how many orders that is.
    fn take(&mut self, now: Instant, wanted: usize) -> (usize, Vec<Submission>) {
        let (mut orders, mut taken) = (0, Vec::with_capacity(wanted));
        while let Some((_, submission)) = self.waiting.pop_front_if(|_| orders < wanted) {
            orders += if submission.0.is_from_owner() { submission.0.weight() } else { 1 };
            taken.push(submission);
        }
        self.conduct.leave_queue(taken.len());
        let cost = if self.conduct.is_pushy(now) { PUSHY_COST } else { 1 };
        self.served = self.served.saturating_add(cost.saturating_mul(orders as u64));
        (orders, taken)
    }
}

#[cfg(test)]
mod tests;
