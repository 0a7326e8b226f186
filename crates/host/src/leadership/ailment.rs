//! Telling that this member's own network or processor is much slower than its colleagues'.
//!
//! Such a member asks to be given no proofs to make or to verify. Colleagues would find out too, but
//! each for itself and by waiting for it, and a lost packet makes only one message in twenty late.

use std::time::Duration;

use kedge_committee::Moment;

/// How long every round of probes must have found it slow.
const ONSET: Duration = Duration::from_millis(700);
/// How long none must have, for it to count as recovered.
const RECOVERY: Duration = Duration::from_secs(5);

/// How a member compares with its colleagues in one round of probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Pace {
    /// There are not three faster ones, or one is missing. So however slow it is, it is needed.
    #[default]
    Needed,
    Slower,
    MuchSlower,
}

#[derive(Default)]
pub(super) struct Ailment {
    pace: Pace,
    slow_since: Option<Moment>,
    until: Moment,
}

impl Ailment {
    pub(super) fn note_round(&mut self, now: Moment, pace: Pace) {
        self.pace = pace;
        self.slow_since = (pace == Pace::MuchSlower).then(|| self.slow_since.unwrap_or(now));
        if self.slow_since.is_some_and(|since| now.since(since) >= ONSET || now < self.until) {
            self.until = now + RECOVERY;
        }
    }

    pub(super) fn is_on(&self, now: Moment) -> bool {
        now < self.until && self.pace != Pace::Needed
    }
}

#[cfg(test)]
mod tests {
    use super::{Pace::*, *};

    #[test]
    fn a_member_sits_out_after_more_than_a_hiccup_and_never_while_it_is_needed() {
        let (mut ailment, mut now) = (Ailment::default(), Moment::default());
        let rounds =
            [(MuchSlower, 7), (Slower, 1), (MuchSlower, 8), (Needed, 1), (Slower, 48), (Slower, 1)];
        let is_on = rounds.map(|(pace, count)| {
            for _ in 0..count {
                now += Duration::from_millis(100);
                ailment.note_round(now, pace);
            }
            ailment.is_on(now)
        });
        assert_eq!(is_on, [false, false, true, false, true, false]);
    }
}
