//! Taking turns at asking, with a line for each committee, so that a stopped one holds up no other.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::boxed;
use crate::network::Committee;

/// The most questions that one committee is asked at a time, by default.
pub(crate) const AT_ONCE: usize = 16;

/// Clones share their lines.
#[derive(Clone, Debug)]
pub(crate) struct Turns {
    lines: Arc<Mutex<BTreeMap<Committee, Arc<Semaphore>>>>,
    at_once: usize,
}

impl Default for Turns {
    fn default() -> Self {
        Self::new(AT_ONCE)
    }
}

impl Turns {
    pub(crate) fn new(at_once: usize) -> Self {
        Self { lines: Arc::default(), at_once }
    }

    /// Waits behind those who came earlier. The turn lasts until the result is dropped.
    #[boxed]
    pub(crate) async fn take(&self, committee: Committee) -> OwnedSemaphorePermit {
        let new = || Arc::new(Semaphore::new(self.at_once));
        let line = self.lines.lock().entry(committee).or_insert_with(new).clone();
        line.acquire_owned().await.expect("no line is ever closed")
    }
}
