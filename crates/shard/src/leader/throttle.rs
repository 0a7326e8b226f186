//! A limit on the rate of new orders, once they have starved the provers of processor time.
//!
//! Without it, a shard in a storm alternates between taking all that it can and taking almost
//! nothing, and its blocks wait for seconds. As in TCP, the rate is cut when proofs are slow, grows
//! while they are not, and stops mattering once the load no longer reaches it.

use std::time::Duration;

use kedge_committee::Moment;

use crate::settings::millis;

/// What a cut leaves of the rate, and what each second without slow proofs adds to it.
const CUT: f64 = 0.6;
const GROWTH: f64 = 0.15;
/// The most of its allowance that is saved up.
const BURST: Duration = millis(50);
/// With so many seconds of allowance unused since it last ran out, the limit is lifted.
const SLACK_S: f64 = 3.0;

/// How the provers are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proving {
    Prompt,
    /// Two tasks at once are late enough for their payments to wait over 2 s.
    Slow,
    /// Two have taken twice their cost.
    Starved,
}

#[derive(Default)]
pub(crate) struct Throttle(Option<Limit>);

struct Limit {
    /// Orders a second.
    rate: f64,
    allowance: f64,
    unused: f64,
    updated_at: Moment,
    cut_at: Moment,
}

/// The orders that are not yet anchored.
#[derive(Clone, Copy)]
pub(crate) struct Unanchored {
    pub(crate) orders: u64,
    /// About when the first of them came.
    pub(crate) since: Moment,
}

impl Throttle {
    /// How many more orders may come now.
    pub(crate) fn allowance(&self) -> u64 {
        self.0.as_ref().map_or(u64::MAX, |limit| limit.allowance as u64)
    }

    /// When to add to the allowance, so that none of it is lost.
    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.0.as_ref().map(|limit| limit.updated_at + BURST / 5)
    }

    pub(crate) fn spend(&mut self, orders: u64) {
        self.0.iter_mut().for_each(|limit| limit.allowance -= orders as f64);
    }

    /// Lets time pass. The rate never falls below `floor`, and a lighter load is never limited.
    pub(crate) fn advance(
        &mut self,
        now: Moment,
        proving: Proving,
        floor: u64,
        unanchored: impl FnOnce() -> Unanchored,
    ) {
        if let Some(limit) = &mut self.0 {
            limit.refill(now, proving);
        }
        self.0.take_if(|limit| limit.unused > SLACK_S * limit.rate);
        let trigger = if self.0.is_some() { Proving::Slow } else { Proving::Starved };
        if proving < trigger {
            return;
        }
        let Unanchored { orders, since } = unanchored();
        let taken = orders as f64 / now.since(since).as_secs_f64().max(f64::EPSILON);
        let rate = match &self.0 {
            None if taken > floor as f64 => taken,
            // Blocks from before the last cut say nothing of the rate since.
            Some(limit) if since >= limit.cut_at => limit.rate,
            _ => return,
        };
        let rate = (rate * CUT).max(floor as f64);
        self.0 = Some(Limit { rate, allowance: 0.0, unused: 0.0, updated_at: now, cut_at: now });
    }
}

impl Limit {
    fn refill(&mut self, now: Moment, proving: Proving) {
        let seconds = now.since(std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        if self.allowance < 1.0 {
            self.unused = 0.0;
        }
        let allowance = self.allowance + self.rate * seconds;
        self.allowance = allowance.min(self.rate * BURST.as_secs_f64());
        if proving == Proving::Prompt {
            self.unused += allowance - self.allowance;
            self.rate *= 1.0 + GROWTH * seconds;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOR: u64 = 8000;
    const STEP: Duration = millis(10);

    #[derive(Default)]
    struct Rig {
        throttle: Throttle,
        now: Moment,
    }

    impl Rig {
        /// How many thousands get in during a second in which so many are `offered`. The blocks
        /// that are being proved reach back for two.
        fn second(&mut self, proving: Proving, offered: u64) -> u64 {
            let mut admitted = 0;
            for _ in 0..100 {
                self.now += STEP;
                let since = Moment(self.now.0.saturating_sub(millis(2000)));
                let orders = (offered as f64 * self.now.since(since).as_secs_f64()) as u64;
                self.throttle.advance(self.now, proving, FLOOR, || Unanchored { orders, since });
                let orders = self.throttle.allowance().min(offered / 100);
                self.throttle.spend(orders);
                admitted += orders;
            }
            (admitted + 500) / 1000
        }
    }

    #[test]
    fn starved_provers_cut_the_rate_once_for_each_set_of_blocks_and_prompt_ones_raise_it() {
        use Proving::{Prompt, Slow, Starved};
        let mut rig = Rig::default();
        let states = [Prompt, Slow, Starved, Starved, Prompt, Prompt, Slow];
        assert_eq!(states.map(|it| rig.second(it, 50_000)), [50, 50, 30, 30, 32, 38, 24]);
    }

    #[test]
    fn the_rate_has_a_floor_and_a_lighter_load_is_never_limited() {
        let mut rig = Rig::default();
        (0..5).for_each(|_| _ = rig.second(Proving::Starved, FLOOR - 1000));
        assert_eq!(rig.throttle.allowance(), u64::MAX);
        assert_eq!((0..30).map(|_| rig.second(Proving::Starved, 50_000)).min(), Some(FLOOR / 1000));
    }

    #[test]
    fn the_limit_is_lifted_soon_after_the_storm() {
        let mut rig = Rig::default();
        rig.second(Proving::Starved, 50_000);
        (0..10).for_each(|_| _ = rig.second(Proving::Prompt, 15_000));
        assert_eq!(rig.throttle.allowance(), u64::MAX);
    }
}
