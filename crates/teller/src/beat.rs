//! A shard's **beat**: the steady times of its log's rounds, as its leader tells them.
//!
//! A frame that comes just before a round waits for nothing at its member. If every teller's does, the
//! members wake once for all of them, and confirm all their reads in the packets that carry the log.

use std::time::Duration;

use kedge_ledger::Seat;
use kedge_service::BEAT;

use crate::Time;

/// How long before a round a frame leaves. Members take their frames about 2 ms before it, and a busy
/// teller's own timers and threads can take as long again.
const LEAD: Duration = Duration::from_micros(4500);
/// The most that one message moves the beat, earlier and later. A message can only be delayed, so
/// those that say "earlier" are the more likely to be right.
const STEPS: (Duration, Duration) = (Duration::from_micros(400), Duration::from_micros(100));

#[derive(Clone, Copy)]
pub(crate) struct Beat {
    leader: Seat,
    /// How long after each multiple of [`BEAT`] a frame should leave.
    phase: Duration,
}

impl Beat {
    /// What is known once `leader` has said that a round begins at `round`.
    pub(crate) fn after_hearing(known: Option<Self>, leader: Seat, round: Time) -> Self {
        let told = remainder(round + BEAT - LEAD, BEAT);
        let Some(Self { phase, .. }) = known.filter(|it| it.leader == leader) else {
            return Self { leader, phase: told };
        };
        let later_by = remainder(told + BEAT - phase, BEAT);
        let moved = match later_by < BEAT / 2 {
            true => phase + later_by.min(STEPS.1),
            false => phase + BEAT - (BEAT - later_by).min(STEPS.0),
        };
        Self { leader, phase: remainder(moved, BEAT) }
    }

    /// The time for the frame after one that left at `last`, if frames are a `gap` apart.
    pub(crate) fn next_tick(self, last: Time, gap: Duration) -> Time {
        let latest = last + gap + gap / 2;
        latest - remainder(latest + gap - remainder(self.phase, gap), gap)
    }
}

fn remainder(time: Duration, period: Duration) -> Duration {
    Duration::from_nanos((time.as_nanos() % period.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn a_late_tick_does_not_move_the_next() {
        let beat = Beat::after_hearing(None, Seat::ALL[0], ms(101) + LEAD);
        let next = |gap_ms| [101, 104, 108, 110].map(|it| beat.next_tick(ms(it), ms(gap_ms)));
        assert_eq!(next(16), [117, 117, 117, 133].map(ms));
        assert_eq!(next(8), [109, 109, 117, 117].map(ms));
    }

    #[test]
    fn delayed_messages_hardly_move_the_beat_and_a_new_leader_sets_it_at_once() {
        let (mut known, delays_ms) = (None, [6, 0, 3, 0, 11, 1, 0, 5]);
        for (round, delay_ms) in (1..200).zip(delays_ms.into_iter().cycle()) {
            let told = BEAT * round + LEAD + ms(15 + delay_ms);
            known = Some(Beat::after_hearing(known, Seat::ALL[0], told));
        }
        assert!(known.unwrap().phase.abs_diff(ms(15)) <= STEPS.0);
        assert_eq!(Beat::after_hearing(known, Seat::ALL[1], LEAD + ms(7)).phase, ms(7));
    }
}
