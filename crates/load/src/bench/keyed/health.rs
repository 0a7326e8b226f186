//! Which tellers are slow beside the others, as a load balancer's outlier detection would find.

/// A teller is slow if its usual wait is this many times the median teller's, and this much more.
const SLOW: (f64, f64) = (1.5, 10_000.0);
/// No wait counts as more than this many times the median teller's, since one shard may be to blame.
const MAX_SAMPLE: f64 = 4.0;
/// The weight of a new wait in the usual one.
const SMOOTHING: f64 = 1.0 / 16.0;
/// At most one teller in so many is avoided, so that the others can carry its calls. One always can be.
const TELLERS_FOR_EACH: usize = 4;
/// A slow teller still gets one in so many of its turns, which shows when it has recovered.
const TURNS_FOR_A_PROBE: usize = 32;
const REVIEW_US: u64 = 10_000;

pub(super) struct Health {
    tellers: Vec<Standing>,
    /// The median teller's wait, once it has one.
    median_us: Option<f64>,
    next_review_us: u64,
    /// The last teller that took another's call.
    substitute: usize,
    /// How many calls went to another teller than the one in turn.
    pub(super) diverted: u64,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    usual_us: Option<f64>,
    /// When it was sent the first call since its last answer.
    owes_since_us: Option<u64>,
    is_slow: bool,
    turns_while_slow: usize,
}

impl Health {
    pub(super) fn new(tellers: usize) -> Self {
        let tellers = vec![Standing::default(); tellers];
        Self { tellers, median_us: None, next_review_us: 0, substitute: 0, diverted: 0 }
    }

    /// The teller for a call, given the one `in_turn`.
    pub(super) fn choose(
        &mut self,
        now_us: u64,
        in_turn: usize,
        is_down: impl Fn(usize) -> bool,
    ) -> usize {
        if is_down(in_turn) {
            // What it did before says nothing of it once it is back, nor of the others meanwhile.
            self.tellers[in_turn] = Standing { usual_us: self.median_us, ..Standing::default() };
        } else if self.is_slow(now_us, in_turn) {
            let turns = &mut self.tellers[in_turn].turns_while_slow;
            *turns += 1;
            if turns.is_multiple_of(TURNS_FOR_A_PROBE) {
                return in_turn;
            }
        } else {
            return in_turn;
        }
        self.diverted += 1;
        self.other_than(in_turn, is_down).unwrap_or(in_turn)
    }

    /// The next of the other tellers that are up, and if possible not slow.
    pub(super) fn other_than(
        &mut self,
        teller: usize,
        is_down: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let count = self.tellers.len();
        let next = (1..=count).map(|step| (self.substitute + step) % count);
        let mut up = next.filter(|&it| it != teller && !is_down(it));
        let quick = up.clone().find(|&it| !self.tellers[it].is_slow);
        self.substitute = quick.or_else(|| up.next().filter(|_| is_down(teller)))?;
        Some(self.substitute)
    }

    pub(super) fn is_slow(&mut self, now_us: u64, teller: usize) -> bool {
        if now_us >= self.next_review_us {
            self.next_review_us = now_us + REVIEW_US;
            self.review(now_us);
        }
        self.tellers[teller].is_slow
    }

    pub(super) fn note_call(&mut self, now_us: u64, teller: usize) {
        self.tellers[teller].owes_since_us.get_or_insert(now_us);
    }

    /// Takes the wait for a call, which is `None` if the teller did not serve it.
    pub(super) fn note_end(&mut self, teller: usize, wait_us: Option<u64>) {
        let most_us = self.median_us.map(|median| MAX_SAMPLE * median + 2.0 * SLOW.1);
        let standing = &mut self.tellers[teller];
        standing.owes_since_us = None;
        let Some(sample) = wait_us.map(|it| it as f64).into_iter().chain(most_us).reduce(f64::min)
        else {
            return;
        };
        let usual = standing.usual_us.get_or_insert(sample);
        *usual += SMOOTHING * (sample - *usual);
    }

    fn review(&mut self, now_us: u64) {
        let wait_us = |it: &Standing| {
            let silence_us = it.owes_since_us.map_or(0, |since| now_us.saturating_sub(since));
            it.usual_us.unwrap_or(0.0).max(silence_us as f64)
        };
        let mut waits = Vec::from_iter(self.tellers.iter().map(wait_us));
        waits.sort_by(f64::total_cmp);
        let (count, median) = (waits.len(), waits[(waits.len() - 1) / 2]);
        let worst_kept = waits[(count - 1).saturating_sub(1.max(count / TELLERS_FOR_EACH))];
        let limit = worst_kept.max(SLOW.0 * median + SLOW.1);
        self.median_us = Some(median).filter(|&it| it > 0.0);
        for standing in &mut self.tellers {
            standing.is_slow = self.median_us.is_some() && wait_us(standing) > limit;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 3,200 calls each of eight tellers gets, if they take so many milliseconds or never answer.
    fn shares(health: &mut Health, now_us: &mut u64, waits_ms: [Option<u64>; 8]) -> [usize; 8] {
        let mut shares = [0; 8];
        for turn in 0..2 * 3200 {
            *now_us += 1000;
            let teller = health.choose(*now_us, turn % 8, |_| false);
            health.note_call(*now_us, teller);
            waits_ms[teller].into_iter().for_each(|ms| health.note_end(teller, Some(ms * 1000)));
            shares[teller] += usize::from(turn >= 3200);
        }
        shares
    }

    #[test]
    fn a_teller_that_is_slow_or_silent_gets_only_probes_until_it_recovers() {
        let (mut health, mut now_us) = (Health::new(8), 0);
        let usual = [20, 22, 25, 20, 30, 20, 20, 20].map(Some);
        for trouble in [Some(100), None] {
            let mut waits = usual;
            waits[2] = trouble;
            assert!((12..=13).contains(&shares(&mut health, &mut now_us, waits)[2]));
            shares(&mut health, &mut now_us, usual);
            assert_eq!(shares(&mut health, &mut now_us, usual), [400; 8]);
        }
    }

    #[test]
    fn tellers_that_are_down_get_no_calls_however_many_they_are() {
        let mut health = Health::new(8);
        let mut shares = [0; 8];
        (0..800).for_each(|turn| shares[health.choose(0, turn % 8, |it| it < 6)] += 1);
        assert_eq!(shares, [0, 0, 0, 0, 0, 0, 400, 400]);
    }

    #[test]
    fn no_more_than_a_quarter_of_the_tellers_are_avoided() {
        let waits = [20, 20, 20, 20, 20, 60, 70, 80].map(Some);
        let shares = shares(&mut Health::new(8), &mut 0, waits);
        assert_eq!(
            shares.map(|it| it < 400),
            [false, false, false, false, false, false, true, true]
        );
    }
}
