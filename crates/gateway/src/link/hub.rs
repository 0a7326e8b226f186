//! The thread that serves all links, and swaps vectors with the backend for them.
//!
//! Waking a thread costs more than a question does. So what all links have brought goes to the backend
//! at once, and its answers come back at once.
//!
//! A busy backend has a use for requests only just before each of its rounds. Between those the thread
//! **naps**: answers wake it, but its sockets do not. So however many tellers there are, it and the
//! backend wake once or twice a round for all their frames.

use std::{
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use futures_util::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use tokio::{
    runtime,
    sync::{Notify, mpsc},
};

use crate::{Backend, Call, Responder, backend::Answers};

/// If the backend names no time, what each busy link after the first two adds to the nap, and the
/// longest that it gets.
const NAP_PER_LINK: Duration = Duration::from_micros(125);
const MAX_NAP: Duration = Duration::from_millis(2);
/// How long it takes no nap after a long message, which needs its socket emptied or filled many times.
const VIGIL: Duration = Duration::from_millis(50);

/// The way to the thread, which ends when this is dropped.
pub(crate) struct Hub {
    links: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    counter: Counter,
}

/// Where a link hands its calls in. No queue here needs a limit, since each call holds room.
#[derive(Clone)]
pub(super) struct Counter {
    calls: mpsc::UnboundedSender<Call>,
    mailbox: Arc<Mailbox>,
    /// How many links of tokens that can pay are busy.
    pub(super) busy_links: Arc<AtomicUsize>,
}

/// Where the backend leaves its answers. They end a nap, or else wake the thread from its sockets.
#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    alarm: Condvar,
    bell: Notify,
}

#[derive(Debug, Default)]
struct State {
    answers: Vec<Answers>,
    is_napping: bool,
    /// When the nap ends that answers have broken into.
    nap_ends: Option<Instant>,
    swapped_at: Option<Instant>,
    vigil_ends: Option<Instant>,
}

impl Hub {
    pub(crate) fn start(backend: Arc<dyn Backend>) -> io::Result<Self> {
        let (links, mut new_links) = mpsc::unbounded_channel();
        let (calls, mut new_calls) = mpsc::unbounded_channel();
        let (mailbox, busy_links): (Arc<Mailbox>, Arc<AtomicUsize>) = Default::default();
        let counter = Counter { calls, mailbox: mailbox.clone(), busy_links: busy_links.clone() };
        let nap = {
            let (backend, mailbox) = (backend.clone(), mailbox.clone());
            move || mailbox.nap(backend.next_intake(), busy_links.load(Relaxed))
        };
        // As a task, it has its turn after every link that was woken with the first.
        let swap = async move {
            let mut calls = Vec::new();
            loop {
                tokio::select! {
                    biased;
                    () = mailbox.bell.notified() => {
                        let answers = mem::take(&mut mailbox.state.lock().answers);
                        drop(answers);
                    }
                    count = new_calls.recv_many(&mut calls, usize::MAX) => {
                        if count == 0 {
                            return;
                        }
                        backend.ask(mem::take(&mut calls));
                        mailbox.state.lock().swapped_at = Some(Instant::now());
                    }
                }
            }
        };
        // The runtime naps when it has nothing to run. If that wakes a task, it runs it and naps again.
        let runtime =
            runtime::Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
        runtime.spawn(swap);
        thread::Builder::new().name("tellers".into()).spawn(move || {
            runtime.block_on(async {
                while let Some(link) = new_links.recv().await {
                    tokio::spawn(link);
                }
            });
        })?;
        Ok(Self { links, counter })
    }

    pub(super) fn serve(&self, link: impl FnOnce(Counter) -> BoxFuture<'static, ()>) {
        // The thread runs while it has a sender.
        let _ = self.links.send(link(self.counter.clone()));
    }
}

impl Counter {
    pub(super) fn hand_in(&self, Call { request, responder }: Call) {
        // Without the thread, the responder is dropped, and so answers for itself.
        let _ = self.calls.send(Call { request, responder: self.route(responder) });
    }

    /// Has the backend's answer come with its others, and so end a nap.
    pub(super) fn route(&self, responder: Responder) -> Responder {
        responder.by_way_of(&self.mailbox)
    }

    /// A link is reading or writing a long message.
    pub(super) fn keep_awake(&self) {
        self.mailbox.state.lock().vigil_ends = Some(Instant::now() + VIGIL);
    }
}

impl Mailbox {
    pub(crate) fn post(&self, answers: Answers) {
        let mut state = self.state.lock();
        state.answers.push(answers);
        let is_napping = state.is_napping;
        drop(state);
        if is_napping {
            self.alarm.notify_one();
        } else {
            self.bell.notify_one();
        }
    }

    /// Sleeps until the backend's next `intake`, or until it has answers, which this then gives.
    fn nap(&self, intake: Option<Instant>, busy_links: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        // Writing answers may have outlasted the nap, and the sockets must not wait for the next.
        if state.nap_ends.take().is_some_and(|end| end <= now) || Some(now) < state.vigil_ends {
            return;
        }
        let unpaced = || Some(state.swapped_at? + nap_for(busy_links));
        let Some(end) = intake.or_else(unpaced).filter(|end| *end > now) else { return };
        state.is_napping = true;
        self.alarm.wait_while_until(&mut state, |it| it.answers.is_empty(), end);
        let answers = mem::take(&mut state.answers);
        (state.is_napping, state.nap_ends) = (false, (!answers.is_empty()).then_some(end));
        drop(state);
        drop(answers);
    }
}

fn nap_for(busy_links: usize) -> Duration {
    let links = u32::try_from(busy_links.saturating_sub(2)).unwrap_or(u32::MAX);
    NAP_PER_LINK.saturating_mul(links).min(MAX_NAP)
}

#[cfg(test)]
mod tests {
    use kedge_service::Reply;

    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    #[test]
    fn an_answer_ends_a_nap_and_is_given() {
        let (mailbox, (responder, mut answer)) = (Arc::<Mailbox>::default(), Responder::once());
        let mut answers = Answers::default();
        answers.give(responder.by_way_of(&mailbox), Ok(Reply::Done));
        thread::scope(|scope| {
            scope.spawn(|| mailbox.nap(Some(Instant::now() + FOR_EVER), 0));
            while !mailbox.state.lock().is_napping {
                thread::yield_now();
            }
            drop(answers);
        });
        assert!(matches!(answer.try_recv(), Ok(Ok(Reply::Done))));
    }

    #[test]
    fn sockets_are_looked_at_after_a_nap_that_answers_have_outlasted_and_beside_a_long_message() {
        let (mailbox, later) = (Mailbox::default(), Some(Instant::now() + FOR_EVER));
        mailbox.state.lock().nap_ends = Some(Instant::now());
        mailbox.nap(later, 0);
        mailbox.state.lock().vigil_ends = later;
        mailbox.nap(later, 0);
        assert!(Some(Instant::now()) < later);
    }
}
