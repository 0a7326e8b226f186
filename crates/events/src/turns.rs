//! Sharing one shard among a process's fetches.
//!
//! Old blocks may be in an object store that is down. Those who ask for them must not keep other
//! readers from the blocks that are on the disks.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use kedge_ledger::Height;
use tokio::{sync::Semaphore, time::timeout};

/// The most fetches that have a turn at once, in each of the two lines.
const FETCHES_PER_LINE: usize = 2;
/// How long a question waits for its turn.
pub(crate) const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// A fetch that takes longer has stalled, and goes on without its turn in the usual line.
const STALL: Duration = Duration::from_secs(1);

pub(crate) struct Turns {
    usual: Semaphore,
    stalled: Semaphore,
    /// Fetches of the blocks up to here go in the line of the stalled.
    stalled_through: AtomicU64,
}

impl Default for Turns {
    fn default() -> Self {
        let [usual, stalled] = [FETCHES_PER_LINE; 2].map(Semaphore::new);
        Self { usual, stalled, stalled_through: AtomicU64::new(0) }
    }
}

impl Turns {
    /// Runs the `fetch` of the block at `height`, unless its turn does not come in time.
    pub(crate) async fn run<T, E>(
        &self,
        height: Height,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let mut fetch = pin!(fetch);
        let usual_turn = timeout(TURN_TIMEOUT, self.usual.acquire()).await.ok()?;
        let _stalled_turn = if height.0 <= self.stalled_through.load(Relaxed) {
            drop(usual_turn);
            Some(timeout(TURN_TIMEOUT, self.stalled.acquire()).await.ok()?)
        } else if let Ok(result) = timeout(STALL, &mut fetch).await {
            return Some(result);
        } else {
            self.stalled_through.fetch_max(height.0, Relaxed);
            drop(usual_turn);
            None
        };
        let result = fetch.await;
        if result.is_ok() {
            self.stalled_through.fetch_min(height.0.saturating_sub(1), Relaxed);
        }
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, sync::Arc};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn readers_of_old_blocks_that_never_come_leave_a_turn_for_a_new_one() {
        let turns = Arc::new(Turns::default());
        for height in (1..=6).cycle().take(100) {
            let turns = turns.clone();
            tokio::spawn(
                async move { turns.run(Height(height), pending::<Result<(), ()>>()).await },
            );
        }
        tokio::time::sleep(STALL / 2).await;
        assert_eq!(turns.run(Height(7), async { Ok::<_, ()>(()) }).await, Some(Ok(())));
    }
}
