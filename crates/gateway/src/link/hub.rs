//! The thread that serves all links, and swaps vectors with the backend for them.
//!
//! Waking a thread costs more than a question does. So what all links have brought goes to the backend
//! at once, and its answers come back at once. While many links are busy, the thread also naps after
//! each such swap, so that it and the backend wake once for several frames.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use futures_util::future::BoxFuture;
use tokio::{runtime, sync::mpsc};

use crate::{Backend, Call, backend::Answers};

/// What each busy link after the first two adds to the nap, and the longest that it gets.
const NAP_PER_LINK: Duration = Duration::from_micros(125);
const MAX_NAP: Duration = Duration::from_millis(2);

/// The way to the thread, which ends when this is dropped.
pub(crate) struct Hub {
    links: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    counter: Counter,
}

/// Where a link hands its calls in. No queue here needs a limit, since each call holds room.
#[derive(Clone)]
pub(super) struct Counter {
    calls: mpsc::UnboundedSender<Call>,
    answers: mpsc::UnboundedSender<Answers>,
    /// How many links of tokens that can pay are busy.
    pub(super) busy_links: Arc<AtomicUsize>,
}

impl Hub {
    pub(crate) fn start(backend: Arc<dyn Backend>) -> io::Result<Self> {
        let (links, mut new_links) = mpsc::unbounded_channel();
        let (calls, mut new_calls) = mpsc::unbounded_channel();
        let (answers, mut new_answers) = mpsc::unbounded_channel::<Answers>();
        let busy_links = Arc::<AtomicUsize>::default();
        let counter = Counter { calls, answers, busy_links: busy_links.clone() };
        // As a task, it has its turn after every link that was woken with the first.
        let swap = async move {
            let mut calls = Vec::new();
            loop {
                tokio::select! {
                    biased;
                    Some(answers) = new_answers.recv() => drop(answers),
                    1.. = new_calls.recv_many(&mut calls, usize::MAX) => {
                        backend.ask(std::mem::take(&mut calls));
                        thread::sleep(nap(busy_links.load(Relaxed)));
                    }
                    else => return,
                }
            }
        };
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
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
        let _ = self.calls.send(Call { request, responder: responder.by_way_of(&self.answers) });
    }
}

fn nap(busy_links: usize) -> Duration {
    let links = u32::try_from(busy_links.saturating_sub(2)).unwrap_or(u32::MAX);
    NAP_PER_LINK.saturating_mul(links).min(MAX_NAP)
}
