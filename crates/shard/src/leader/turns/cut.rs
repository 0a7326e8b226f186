//! How to share some proving among threads so that all finish together, and soonest.

use std::time::Duration;

use kedge_ledger::Seat;
use kedge_proof::Span;

/// One more segment must make a proof this much quicker, to be worth its fixed cost.
const MIN_GAIN: f64 = 0.05;
/// The steps of the search for the earliest end. Each halves the error.
const BISECTIONS: u32 = 32;

/// What the leader expects of one prover thread. Times are until the leader would hear of them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Thread {
    pub(super) seat: Seat,
    /// How long its present tasks will take.
    pub(super) busy_for: Duration,
    /// The way there and back, and whatever else counts as such.
    pub(super) delay: Duration,
    /// How much time it takes for each second of CPU.
    pub(super) slowness: f64,
    /// How much sooner than another it must finish, to be chosen.
    pub(super) reluctance: Duration,
}

/// What is left to prove of one block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Work {
    /// What every segment costs.
    pub(super) fixed: Duration,
    /// What the segments share, as far as its pieces are there.
    pub(super) present: Duration,
    /// What they will share besides. It comes at an even pace until the block closes.
    pub(super) coming: Duration,
    pub(super) closes_in: Duration,
}

/// The threads that share some [`Work`], in the order of their segments.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// Each with its part of what is shared.
    pub(super) segments: Vec<(Thread, Duration)>,
    pub(super) ends_in: Duration,
}

impl Thread {
    /// How long from now it would take to finish a task of this cost.
    pub(super) fn finish(&self, cost: Duration) -> Duration {
        self.busy_for.max(self.delay) + cost.mul_f64(self.slowness)
    }

    /// The lower, the better it is for such a task.
    pub(super) fn rank(&self, cost: Duration) -> Duration {
        self.finish(cost) + self.reluctance
    }

    /// Whether it would begin a task as soon as it heard of it.
    pub(super) fn is_free(&self) -> bool {
        self.busy_for <= self.delay
    }
}

impl Work {
    /// What is left of a sealed block.
    pub(super) fn sealed(fixed: Duration, shared: Duration) -> Self {
        Self { fixed, present: shared, coming: Duration::ZERO, closes_in: Duration::ZERO }
    }

    /// Shares it among at `most` of `threads`. Those that would hardly help are left out.
    pub(super) fn plan(&self, mut threads: Vec<Thread>, most: usize) -> Plan {
        let count = most.min(threads.len());
        let usual = self.fixed + self.shared() / count.max(1) as u32;
        threads.sort_by_key(|thread| thread.rank(usual));
        let mut best = Plan::default();
        for team in (1..=count).map(|size| &threads[..size]) {
            let plan = self.share_among(team);
            if team.len() > 1 && plan.ends_in >= best.ends_in.mul_f64(1.0 - MIN_GAIN) {
                break;
            }
            best = plan;
        }
        best
    }

    fn shared(&self) -> Duration {
        self.present + self.coming
    }

    fn share_among(&self, team: &[Thread]) -> Plan {
        let alone = self.closes_in + team[0].finish(self.fixed + self.shared());
        let (mut early, mut late) = (0.0, alone.as_secs_f64());
        for _ in 0..BISECTIONS {
            let end = f64::midpoint(early, late);
            let is_enough = self.amounts(team, end).sum::<f64>() >= self.shared().as_secs_f64();
            *if is_enough { &mut late } else { &mut early } = end;
        }
        let amounts = self.amounts(team, late).map(Duration::from_secs_f64);
        let segments = team.iter().copied().zip(amounts).collect();
        Plan { segments, ends_in: Duration::from_secs_f64(late) }
    }

    /// How many seconds' worth each of `team` in turn could have proved `end` seconds from now. A
    /// segment waits for its thread, and for its last piece.
    fn amounts(&self, team: &[Thread], end: f64) -> impl Iterator<Item = f64> {
        let [fixed, present] = [self.fixed, self.present].map(|it| it.as_secs_f64());
        let wait_per_second =
            if self.coming.is_zero() { 0.0 } else { self.closes_in.div_duration_f64(self.coming) };
        team.iter().scan(0.0, move |before: &mut f64, thread| {
            let time = |start: Duration| end - start.as_secs_f64() - fixed * thread.slowness;
            let by_thread = time(thread.busy_for.max(thread.delay)) / thread.slowness;
            let by_pieces = (time(thread.delay) + (present - *before) * wait_per_second)
                / (thread.slowness + wait_per_second);
            let amount = by_thread.min(by_pieces).max(0.0);
            *before += amount;
            Some(amount)
        })
    }
}

impl Plan {
    /// The spans that come closest to its segments, for pieces with these `operations`, the first
    /// of which is at `start`. A thread whose part comes to no whole piece gets no span.
    pub(super) fn spans(&self, start: u32, operations: &[u64]) -> Vec<(Seat, Span)> {
        let shared: Duration = self.segments.iter().map(|it| it.1).sum();
        let per_second = operations.iter().sum::<u64>() as f64 / shared.as_secs_f64();
        let (mut spans, mut end, mut wanted) = (Vec::new(), 0, 0.0);
        for (index, (thread, amount)) in self.segments.iter().enumerate() {
            wanted += amount.as_secs_f64() * per_second;
            let is_last = index + 1 == self.segments.len();
            let next = if is_last { operations.len() } else { pieces_nearest(wanted, operations) };
            if next > end {
                let [start, end] = [end, next].map(|it| start.saturating_add(it as u32));
                spans.push((thread.seat, Span { start, end }));
            }
            end = next;
        }
        spans
    }
}

/// How many of the pieces with these `operations` come closest to having `wanted` together.
pub(super) fn pieces_nearest(wanted: f64, operations: &[u64]) -> usize {
    let mut covered = 0.0;
    let is_wanted = |&&next: &&u64| {
        covered += next as f64;
        covered - next as f64 / 2.0 <= wanted
    };
    operations.iter().take_while(is_wanted).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::millis;

    /// Threads with these busy milliseconds and slownesses.
    fn threads(provers: &[(u32, f64)]) -> Vec<Thread> {
        let thread = |(&(busy_ms, slowness), seat)| {
            let (delay, reluctance) = Default::default();
            Thread { seat, busy_for: millis(busy_ms), delay, slowness, reluctance }
        };
        provers.iter().zip(Seat::ALL).map(thread).collect()
    }

    fn plan(provers: &[(u32, f64)]) -> Plan {
        Work::sealed(millis(150), millis(850)).plan(threads(provers), 4)
    }

    /// How many of 100 equal pieces each prover gets.
    fn cut(provers: &[(u32, f64)]) -> Vec<u32> {
        let mut pieces = vec![0; provers.len()];
        for (seat, span) in plan(provers).spans(0, &[7; 100]) {
            pieces[seat.index()] = span.end - span.start;
        }
        pieces
    }

    #[test]
    fn provers_get_shares_that_end_together() {
        assert_eq!(cut(&[(0, 1.0); 4]), [25; 4]);
        assert_eq!(cut(&[(0, 1.0); 5]), [25, 25, 25, 25, 0]);
        assert_eq!(cut(&[(0, 1.0), (0, 1.5), (0, 1.0), (0, 1.0)]), [29, 13, 29, 29]);
        assert_eq!(cut(&[(0, 1.0), (85, 1.0)]), [55, 45]);
    }

    #[test]
    fn a_prover_that_would_hardly_help_gets_nothing() {
        assert_eq!(cut(&[(0, 1.0), (0, 3.0), (0, 1.0), (0, 1.0)]), [33, 0, 34, 33]);
        assert_eq!(cut(&[(0, 1.0), (520, 1.0), (0, 1.0), (0, 1.0)]), [33, 0, 34, 33]);
    }

    #[test]
    fn the_spans_cover_the_block_however_uneven_its_pieces_are() {
        let quarters = plan(&[(0, 1.0); 4]);
        let ends = |operations: &[u64]| {
            Vec::from_iter(quarters.spans(0, operations).iter().map(|(_, span)| span.end))
        };
        assert_eq!(ends(&[1]), [1]);
        assert_eq!(ends(&[1, 1]), [1, 2]);
        assert_eq!(ends(&[1, 1000, 1]), [1, 2, 3]);
    }

    #[test]
    fn the_segments_of_an_open_block_get_ever_smaller_and_end_243_ms_after_its_seal() {
        let (fixed, present) = (millis(150), Duration::ZERO);
        let work = Work { fixed, present, coming: millis(850), closes_in: millis(500) };
        let plan = work.plan(threads(&[(0, 1.0); 5]), 4);
        let costs = Vec::from_iter(plan.segments.iter().map(|it| (fixed + it.1).as_millis()));
        assert_eq!((costs, plan.ends_in.as_millis()), (vec![523, 385, 298, 243], 743));
    }
}
