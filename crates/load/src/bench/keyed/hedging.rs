//! When a late call is sent to a second teller too. Its keys make that safe.
//!
//! Only so many are resent that it cannot feed an overload.

use std::time::Duration;

/// One call in so many may be resent.
const CALLS_FOR_EACH: u64 = 20;
/// That share and the usual wait are taken over the last one or two of these.
const PERIOD_US: u64 = 5_000_000;

#[derive(Default)]
pub(super) struct Hedging {
    /// The number of the present period.
    period: u64,
    present: Counts,
    previous: Counts,
    /// In the whole run.
    pub(super) resent: u64,
}

#[derive(Clone, Copy, Default, derive_more::Add)]
struct Counts {
    calls: u64,
    resent: u64,
    answers: u64,
    waits_us: u64,
}

impl Hedging {
    /// Counts a call, and gives the usual wait, once any has been answered.
    pub(super) fn begin(&mut self, now_us: u64) -> Option<Duration> {
        self.present(now_us).calls += 1;
        let Counts { answers, waits_us, .. } = self.present + self.previous;
        Some(Duration::from_micros(waits_us.checked_div(answers)?))
    }

    pub(super) fn note_answer(&mut self, now_us: u64, wait_us: u64) {
        let present = self.present(now_us);
        present.answers += 1;
        present.waits_us += wait_us;
    }

    /// Counts a resend, if one is allowed.
    pub(super) fn may_resend(&mut self, now_us: u64) -> bool {
        let Counts { calls, resent, .. } = *self.present(now_us) + self.previous;
        let is_allowed = resent < calls / CALLS_FOR_EACH;
        self.present.resent += u64::from(is_allowed);
        self.resent += u64::from(is_allowed);
        is_allowed
    }

    fn present(&mut self, now_us: u64) -> &mut Counts {
        if self.period < now_us / PERIOD_US {
            (self.period, self.previous) = (now_us / PERIOD_US, std::mem::take(&mut self.present));
        }
        &mut self.present
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_wait_is_the_mean_of_the_last_periods() {
        let mut hedging = Hedging::default();
        assert_eq!(hedging.begin(0), None);
        [400_000, 800_000].into_iter().for_each(|wait_us| hedging.note_answer(0, wait_us));
        assert_eq!(hedging.begin(PERIOD_US), Some(Duration::from_millis(600)));
    }

    #[test]
    fn however_many_calls_are_late_one_in_twenty_is_resent_and_a_long_calm_saves_up_no_more() {
        let mut hedging = Hedging::default();
        let mut run = |seconds: std::ops::Range<u64>, is_late| {
            for now_us in (seconds.start * 1000..seconds.end * 1000).map(|ms| ms * 1000) {
                hedging.begin(now_us);
                while is_late && hedging.may_resend(now_us) {}
            }
            hedging.resent
        };
        assert_eq!(run(0..60, true), 3000);
        run(60..599, false);
        assert_eq!(run(599..600, true), 3500);
    }
}
