//! Whether a token backs off when it is told that the shard is overloaded.
//!
//! For a second after such a refusal, it may have only [`MODEST_WINDOW`] submissions waiting. More
//! are refused at the door, before their orders are parsed or any room is taken. A token that sends
//! them anyway is **pushy**, and gets smaller turns. So sending again at once can only lose.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use kedge_api::MODEST_WINDOW;
use parking_lot::Mutex;

/// How long a refusal, or a push, is remembered.
const MEMORY: Duration = Duration::from_secs(1);

/// The token's streams and calls share it with the checker.
#[derive(Debug, Default)]
pub(crate) struct Conduct {
    /// Its submissions that wait for the checker.
    waiting: AtomicUsize,
    refused_at: Mutex<Option<Instant>>,
    pushed_at: Mutex<Option<Instant>>,
}

impl Conduct {
    /// How many of `count` more submissions may wait. The caller must refuse the rest.
    pub(crate) fn allow(&self, now: Instant, count: usize) -> usize {
        let places = MODEST_WINDOW.saturating_sub(self.waiting.load(Relaxed));
        if count <= places || !is_recent(&self.refused_at, now) {
            return count;
        }
        self.note_refusal(now);
        *self.pushed_at.lock() = Some(now);
        places
    }

    /// The token has been told that there is no room for its orders.
    pub(crate) fn note_refusal(&self, now: Instant) {
        *self.refused_at.lock() = Some(now);
    }

    pub(crate) fn is_pushy(&self, now: Instant) -> bool {
        is_recent(&self.pushed_at, now)
    }

    pub(crate) fn join_queue(&self, count: usize) {
        self.waiting.fetch_add(count, Relaxed);
    }

    pub(crate) fn leave_queue(&self, count: usize) {
        self.waiting.fetch_sub(count, Relaxed);
    }
}

fn is_recent(time: &Mutex<Option<Instant>>, now: Instant) -> bool {
    time.lock().is_some_and(|time| now.saturating_duration_since(time) < MEMORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_token_that_was_refused_and_does_not_back_off_is_pushy() {
        let (conduct, now) = (Conduct::default(), Instant::now());
        assert_eq!(conduct.allow(now, 10 * MODEST_WINDOW), 10 * MODEST_WINDOW);

        conduct.note_refusal(now);
        assert_eq!(conduct.allow(now, MODEST_WINDOW), MODEST_WINDOW);
        assert!(!conduct.is_pushy(now));

        conduct.join_queue(MODEST_WINDOW - 1);
        assert_eq!(conduct.allow(now + MEMORY / 2, 5), 1);
        assert!(conduct.is_pushy(now + MEMORY));

        assert_eq!(conduct.allow(now + 2 * MEMORY, 5), 5);
        assert!(!conduct.is_pushy(now + 2 * MEMORY));
    }
}
