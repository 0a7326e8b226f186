//! Keeps a node's other threads off the processor that its prover is using.
//!
//! In a virtual machine an idle processor looks to Linux like one that the host has taken away. So a
//! thread is woken where it last ran, at the proof's expense, while the processor beside it idles.
//! The prover itself is tied to nothing, so nodes that share a machine cannot get in each other's way.

use std::time::{Duration, Instant};

use crate::process;

/// The others have every processor again while they use more than this share of those left to them.
const CROWDED: f64 = 0.8;
/// Over how long that is judged. It spans the burst of work at a seal.
const WINDOW: Duration = Duration::from_millis(250);

/// It belongs to the prover's thread.
#[derive(Clone)]
pub(crate) struct Elbow {
    processors: usize,
    /// The processor that the others now keep off.
    kept: Option<usize>,
    is_crowded: bool,
    /// When the window began, and the others' CPU time then.
    window: Option<(Instant, Duration)>,
}

impl Elbow {
    pub(crate) fn new(processors: usize) -> Self {
        Self { processors, kept: None, is_crowded: false, window: None }
    }

    /// Keeps the processor that this thread is on, if the others can spare it.
    pub(crate) fn keep(&mut self) {
        let others = process::cpu_time().saturating_sub(process::thread_cpu_time());
        let can_spare = self.can_spare(Instant::now(), others);
        self.set(process::processor().filter(|_| can_spare));
    }

    /// Lets the others run anywhere again.
    pub(crate) fn release(&mut self) {
        self.set(None);
    }

    fn can_spare(&mut self, now: Instant, others: Duration) -> bool {
        let (began, before) = *self.window.get_or_insert((now, others));
        if now - began >= WINDOW {
            let used = others.saturating_sub(before).div_duration_f64(now - began);
            self.is_crowded = used > CROWDED * (self.processors - 1) as f64;
            self.window = Some((now, others));
        }
        self.processors > 1 && !self.is_crowded
    }

    fn set(&mut self, kept: Option<usize>) {
        if std::mem::replace(&mut self.kept, kept) != kept {
            let mut others = process::allowed();
            others.retain(|&it| Some(it) != kept);
            process::confine_others(&others);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prover_keeps_a_processor_only_while_the_rest_of_the_node_can_spare_it() {
        let (start, mut elbow) = (Instant::now(), Elbow::new(2));
        let mut at = |second, used_ms| {
            elbow.can_spare(start + Duration::from_secs(second), Duration::from_millis(used_ms))
        };
        assert_eq!([at(0, 0), at(1, 500), at(2, 1400), at(3, 1900)], [true, true, false, true]);
        assert!(!Elbow::new(1).can_spare(start, Duration::ZERO));
    }
}
