//! Gathering a connection's answers into fewer packets.
//!
//! With many shards, answers trickle in all the time, and each would leave in a packet of its own. A
//! packet costs a virtual machine more than a call does. So a teller that writes too often leaves a gap
//! between the writes of each connection. One that has been quiet for that long still writes at once.

use std::{
    cell::Cell,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep_until};

/// The gap grows while all threads together make more writes a second than this, and else shrinks.
const WRITES_PER_SECOND: f64 = 20_000.0;
/// The same for a frugal teller. Its packets are scarce, and its reads wait far longer for their ticks.
const FRUGAL_WRITES_PER_SECOND: f64 = 5_000.0;
const STEP: Duration = Duration::from_micros(250);
const MAX_GAP: Duration = Duration::from_millis(6);
/// So many bytes fill a packet, and never wait.
const FULL_BYTES: usize = 4 << 10;

thread_local! {
    static GAP: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The writes since the gap was last set.
    static WRITES: Cell<u32> = const { Cell::new(0) };
}

/// One connection's gap.
#[derive(Default)]
pub(super) struct Cork {
    opens_at: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
}

/// Sets the gap of this thread, which is one of so many `threads`, by its writes in the last `span`.
pub(super) fn review(span: Duration, threads: usize, is_frugal: bool) {
    let budget = if is_frugal { FRUGAL_WRITES_PER_SECOND } else { WRITES_PER_SECOND };
    let rate = f64::from(WRITES.take()) * threads as f64 / span.as_secs_f64();
    GAP.set(match GAP.get() {
        gap if rate > budget => MAX_GAP.min(gap + STEP),
        gap if rate > budget / 8.0 => gap.saturating_sub(STEP),
        _ => Duration::ZERO,
    });
}

impl Cork {
    /// Waits until so many `bytes` may be written.
    pub(super) fn poll_open(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<()> {
        let now = Instant::now();
        if let Some(opens_at) = self.opens_at.filter(|&it| it > now && bytes < FULL_BYTES) {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(opens_at)));
            if timer.deadline() != opens_at {
                timer.as_mut().reset(opens_at);
            }
            ready!(timer.as_mut().poll(context));
        }
        // The end of a long answer follows its beginning at once.
        self.opens_at = (bytes < FULL_BYTES).then(|| now + GAP.get());
        WRITES.set(WRITES.get().saturating_add(1));
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_writes_wait_for_a_gap_only_while_the_teller_writes_too_often() {
        let (mut cork, second) = (Cork::default(), Duration::from_secs(1));
        let mut writes =
            |bytes| cork.poll_open(&mut Context::from_waker(Waker::noop()), bytes).is_ready();
        assert!((0..11_000).all(|_| writes(100)));
        review(second, 2, false);
        assert_eq!(
            [100, 100, FULL_BYTES, 100, 100].map(&mut writes),
            [true, false, true, true, false]
        );

        tokio::time::advance(MAX_GAP).await;
        review(second, 2, false);
        assert!(writes(100) && writes(100));
    }

    #[test]
    fn a_frugal_teller_leaves_a_gap_at_a_lower_rate() {
        for (is_frugal, gap) in [(false, Duration::ZERO), (true, STEP)] {
            WRITES.set(6_000);
            review(Duration::from_secs(1), 1, is_frugal);
            assert_eq!(GAP.get(), gap);
        }
    }
}
