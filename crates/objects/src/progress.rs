//! Timing out on silence. The requests of one call share a link, so each may take long while bytes move.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::time::{Instant, timeout_at};

/// So many bytes count as a move. No trickle that is slower keeps a caller waiting.
pub(crate) const STEP_BYTES: usize = 16 << 10;

tokio::task_local! {
    static CURRENT: Progress;
}

/// When the requests of one call last got on.
#[derive(Clone)]
pub(crate) struct Progress(Arc<Mutex<Instant>>);

impl Progress {
    /// Runs the requests of one call.
    pub(crate) async fn track<T>(call: impl Future<Output = T>) -> T {
        CURRENT.scope(Self::new(), call).await
    }

    /// That of the call which this task runs.
    pub(crate) fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_else(|_| Self::new())
    }

    pub(crate) fn note(&self) {
        *self.0.lock().expect("nothing panics with it") = Instant::now();
    }

    /// Waits for `request`, unless the call first stands still for as long as `patience`.
    pub(crate) async fn unless_silent<T>(
        &self,
        patience: Duration,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut request, mut since) = (pin!(request), Instant::now());
        loop {
            if let Ok(done) = timeout_at(since + patience, &mut request).await {
                return Some(done);
            }
            let moved_at = *self.0.lock().expect("nothing panics with it");
            since = Some(moved_at).filter(|&at| at > since)?;
        }
    }

    fn new() -> Self {
        Self(Arc::new(Instant::now().into()))
    }
}
