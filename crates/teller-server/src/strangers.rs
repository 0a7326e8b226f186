//! Connections that have shown no good token, and so give way to a new one.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// In the order in which they came.
type Evictions = Arc<Mutex<BTreeMap<u64, oneshot::Sender<()>>>>;

#[derive(Default)]
pub(crate) struct Strangers {
    evictions: Evictions,
    admitted: u64,
}

/// One connection, which is a stranger until it shows a good token.
pub(crate) struct Visitor {
    evictions: Evictions,
    number: u64,
    is_known: AtomicBool,
    /// The calls that it has made as a stranger.
    calls: AtomicU32,
}

impl Strangers {
    /// The receiver gets a value if the connection must close.
    pub(crate) fn admit(&mut self) -> (Visitor, oneshot::Receiver<()>) {
        self.admitted += 1;
        let (number, (evict, evicted)) = (self.admitted, oneshot::channel());
        self.evictions.lock().insert(number, evict);
        let (is_known, calls) = Default::default();
        (Visitor { evictions: self.evictions.clone(), number, is_known, calls }, evicted)
    }

    /// Says whether there was one. The newest connections are spared, since they have had no time to
    /// show a token.
    pub(crate) fn evict_oldest(&self) -> bool {
        const SPARED: u64 = 64;
        let mut evictions = self.evictions.lock();
        let oldest = evictions.first_entry().filter(|it| it.key() + SPARED <= self.admitted);
        oldest.is_some_and(|it| it.remove().send(()).is_ok())
    }
}

impl Visitor {
    pub(crate) fn is_known(&self) -> bool {
        self.is_known.load(Ordering::Relaxed)
    }

    /// Whether it keeps calling with no good token. It is then the first to be shed.
    pub(crate) fn is_pest(&self) -> bool {
        const CALLS: u32 = 16;
        !self.is_known() && self.calls.load(Ordering::Relaxed) >= CALLS
    }

    pub(crate) fn note_call(&self, has_good_token: bool) {
        self.calls.fetch_add(1, Ordering::Relaxed);
        if !has_good_token {
            return;
        }
        self.is_known.store(true, Ordering::Relaxed);
        self.evictions.lock().remove(&self.number);
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.evictions.lock().remove(&self.number);
    }
}
