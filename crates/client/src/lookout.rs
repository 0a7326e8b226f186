//! Hearing of a rebuild while in use. The shard's old members may never hear of it, and still answer.

use std::time::Duration;

use kedge_ledger::Edition;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{Client, access::Access, boxed, roster::CATCH_UP_TIMEOUT};

/// How often a client that is in use asks the main shard for its edition.
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Lookout {
    /// The edition of the cluster file.
    listed: Edition,
    asked_at: Mutex<Option<Instant>>,
    state: watch::Sender<State>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Answered,
    /// The last answer is old, so calls wait for the next.
    Awaited,
    /// Nobody waits for a main shard that did not answer last time.
    Silent,
}

impl Lookout {
    pub(crate) fn new(listed: Edition) -> Self {
        Self { listed, asked_at: Mutex::new(None), state: watch::Sender::new(State::Answered) }
    }

    /// Whether it is time to ask. If so, the caller must.
    fn begin(&self) -> bool {
        let mut asked_at = self.asked_at.lock();
        let age = asked_at.map_or(Duration::MAX, |it| it.elapsed());
        if age < INTERVAL {
            return false;
        }
        *asked_at = Some(Instant::now());
        if age > 2 * INTERVAL && *self.state.borrow() == State::Answered {
            self.state.send_replace(State::Awaited);
        }
        true
    }

    pub(crate) fn end(&self, is_answered: bool) {
        let mut asked_at = self.asked_at.lock();
        *asked_at = Some(Instant::now());
        self.state.send_replace(if is_answered { State::Answered } else { State::Silent });
    }
}

impl Access {
    /// Asks the main shard in the background, if that is due.
    pub(crate) fn look_out(&self) {
        let Some(lookout) = self.network.lookout.get().filter(|it| it.begin()) else { return };
        let (access, lookout) = (self.within(Client::TIMEOUT), lookout.clone());
        tokio::spawn(async move {
            lookout.end(access.catch_up(lookout.listed).await);
        });
    }

    /// The same, and a client that is new or has been idle waits a moment for the answer.
    #[boxed]
    pub(crate) async fn await_lookout(&self) {
        self.look_out();
        let Some(lookout) = self.network.lookout.get() else { return };
        if *lookout.state.borrow() == State::Awaited {
            let (mut state, patience) = (lookout.state.subscribe(), self.timeout / 4);
            let answer = state.wait_for(|it| *it != State::Awaited);
            _ = Box::pin(timeout(patience.min(CATCH_UP_TIMEOUT), answer)).await;
        }
    }
}
