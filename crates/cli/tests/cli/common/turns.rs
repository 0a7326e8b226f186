//! Keeps the tests that run ledgers to one for every two cores.
//!
//! A ledger has hundreds of threads, so one for each core could use up the system's process ids.

use std::{
    sync::{Condvar, Mutex},
    thread,
};

const CORES_PER_TEST: usize = 2;

static RUNNING: Mutex<usize> = Mutex::new(0);
static HAS_ROOM: Condvar = Condvar::new();

struct Turn;

impl Turn {
    fn take() -> Self {
        let most = (thread::available_parallelism().unwrap().get() / CORES_PER_TEST).max(1);
        *HAS_ROOM.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        HAS_ROOM.notify_one();
    }
}

/// Waits for this test's turn, which lasts until its thread ends, however many ledgers it runs.
/// A thread that a test has spawned has no name, and shares that test's turn.
pub(super) fn await_turn() {
    thread_local!(static TURN: Turn = Turn::take());
    if thread::current().name().is_some_and(|name| name.contains("::")) {
        TURN.with(|_| ());
    }
}
