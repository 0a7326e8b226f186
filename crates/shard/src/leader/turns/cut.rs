//! Whether to cut a block into segments, and where.
//!
//! Cutting spends CPU to save time. That is right while provers have time to spare, and wrong when
//! they have not, so in any doubt a block is proved whole.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::Seat;
use kedge_proof::Span;

use crate::settings::millis;

/// One more segment must make a proof this much quicker, to be worth its fixed cost.
const MIN_GAIN: f64 = 0.05;
/// For how long blocks are proved whole after a rejection. It doubles if another soon follows.
const MIN_BACKOFF: Duration = millis(4000);
const MAX_BACKOFF: Duration = millis(64_000);

/// What the leader expects of a prover.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    pub(super) seat: Seat,
    /// How long its present tasks will take.
    pub(super) busy_for: Duration,
    /// How much time it has lately taken for each second of CPU.
    pub(super) slowness: f64,
}

impl Estimate {
    /// How long from now it would take to finish a task of this cost.
    pub(super) fn finish(&self, cost: Duration) -> Duration {
        self.busy_for + cost.mul_f64(self.slowness)
    }
}

/// Those who would share a block, and in how many seconds they would all finish. Every segment costs
/// `fixed`, and `divisible` is shared out. Those who would hardly help are left out.
pub(super) fn team(
    mut provers: Vec<Estimate>,
    most: usize,
    fixed: Duration,
    divisible: Duration,
) -> (Vec<Estimate>, f64) {
    // At time `end`, a prover has done `(end - finish(fixed)) / slowness` of the divisible work.
    let end = |team: &[Estimate]| {
        let delays: f64 = team.iter().map(|it| it.finish(fixed).as_secs_f64() / it.slowness).sum();
        (divisible.as_secs_f64() + delays) / team.iter().map(|it| 1.0 / it.slowness).sum::<f64>()
    };
    provers.sort_by_key(|prover| prover.finish(fixed));
    let helps = |&count: &usize| {
        count == 1 || end(&provers[..count]) < (1.0 - MIN_GAIN) * end(&provers[..count - 1])
    };
    provers.truncate((1..=most.min(provers.len())).take_while(helps).count());
    let end = end(&provers);
    (provers, end)
}

/// The share of a block for each of that [`team`], so that all should finish together.
pub(super) fn shares(
    provers: Vec<Estimate>,
    most: usize,
    fixed: Duration,
    divisible: Duration,
) -> Vec<(Seat, f64)> {
    let (team, end) = team(provers, most, fixed, divisible);
    let share = |it: &Estimate| {
        (end - it.finish(fixed).as_secs_f64()) / it.slowness / divisible.as_secs_f64()
    };
    team.iter().map(|prover| (prover.seat, share(prover))).collect()
}

/// The spans that come closest to `shares` of the operations, given those of each piece. A prover
/// whose share comes to no whole piece gets no span.
pub(super) fn spans(shares: &[(Seat, f64)], operations: &[u64]) -> Vec<(Seat, Span)> {
    let total = operations.iter().sum::<u64>() as f64;
    let (mut spans, mut end, mut covered, mut wanted) = (Vec::new(), 0, 0.0, 0.0);
    for (index, &(seat, share)) in shares.iter().enumerate() {
        let (start, is_last) = (end, index + 1 == shares.len());
        wanted += share * total;
        while let Some(&next) = operations.get(end)
            && (is_last || covered + next as f64 / 2.0 <= wanted)
        {
            covered += next as f64;
            end += 1;
        }
        if end > start {
            spans.push((seat, Span { start: start as u32, end: end as u32 }));
        }
    }
    spans
}

/// Keeps blocks whole for a while after a rejection.
#[derive(Default)]
pub(super) struct Backoff {
    until: Moment,
    length: Duration,
}

impl Backoff {
    pub(super) fn is_over(&self, now: Moment) -> bool {
        now >= self.until
    }

    /// One while blocks are whole only prolongs the wait, since cutting did not cause it.
    pub(super) fn note_rejection(&mut self, now: Moment) {
        if self.is_over(now) {
            let has_recurred = now < self.until + self.length;
            self.length = if has_recurred { MAX_BACKOFF.min(2 * self.length) } else { MIN_BACKOFF };
        }
        self.until = now + self.length;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 equal pieces each prover gets, given its busy milliseconds and its slowness.
    fn cut(provers: &[(u32, f64)]) -> Vec<u32> {
        let estimate =
            |(&(busy_ms, slowness), seat)| Estimate { seat, busy_for: millis(busy_ms), slowness };
        let provers = Vec::from_iter(provers.iter().zip(Seat::ALL).map(estimate));
        let mut pieces = vec![0; provers.len()];
        for (seat, span) in spans(&shares(provers, 4, millis(150), millis(850)), &[7; 100]) {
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
        let quarters = Vec::from_iter(Seat::ALL[..4].iter().map(|&seat| (seat, 0.25)));
        let ends = |operations: &[u64]| {
            Vec::from_iter(spans(&quarters, operations).iter().map(|(_, span)| span.end))
        };
        assert_eq!(ends(&[1]), [1]);
        assert_eq!(ends(&[1, 1]), [1, 2]);
        assert_eq!(ends(&[1, 1000, 1]), [1, 2, 3]);
    }

    #[test]
    fn the_backoff_doubles_only_when_rejections_come_back_with_the_segments() {
        let (mut backoff, at) =
            (Backoff::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let ends = [10, 12, 17, 26, 100].map(|second| {
            backoff.note_rejection(at(second));
            backoff.until
        });
        assert_eq!(ends, [14, 16, 25, 42, 104].map(at));
    }
}
