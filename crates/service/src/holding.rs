//! Keeping a link's answers back, so that a frame of questions gets one frame of answers.
//!
//! A teller that is short of packets asks for this. All that is ready leaves once any frame has the answers
//! that somebody waits for. A **lazy** question is not waited for, and its answer goes with the next of
//! those. In a frame that has only lazy ones, the first answer counts.

use std::{collections::BTreeMap, time::Duration};

use crate::{Bulk, Request};

/// The longest hold. TCP would acknowledge a frame in a packet of its own soon after.
pub const MAX_HOLD: Duration = Duration::from_millis(36);

/// One link's answers. Its times are since any fixed start.
#[derive(Debug)]
pub struct Holding<T> {
    hold: Duration,
    /// The frames that have yet to release anything, and how many of their questions are waited for.
    awaited: BTreeMap<u64, usize>,
    answers: Vec<T>,
    first_ready_at: Duration,
    /// When a frame last came or left.
    active_at: Duration,
}

impl<T> Default for Holding<T> {
    fn default() -> Self {
        let (hold, awaited, answers, first_ready_at, active_at) = Default::default();
        Self { hold, awaited, answers, first_ready_at, active_at }
    }
}

impl<T> Holding<T> {
    /// Sets the longest that an answer waits. At first it is zero.
    pub fn set_hold(&mut self, hold: Duration) {
        self.hold = hold.min(MAX_HOLD);
    }

    /// Notes a question, which must be given an [answer](Self::add).
    pub fn note_question(&mut self, now: Duration, frame: u64, is_lazy: bool) {
        self.active_at = now;
        let count = self.awaited.entry(frame).or_default();
        *count = count.saturating_add((!is_lazy).into());
    }

    /// Takes the answer to a question of `frame`, and tells whether the answers are to leave now.
    pub fn add(&mut self, now: Duration, (frame, is_lazy): (u64, bool), answer: T) -> bool {
        if self.answers.is_empty() {
            self.first_ready_at = now;
        }
        self.answers.push(answer);
        let ends_frame = match self.awaited.get_mut(&frame) {
            Some(0) => true,
            Some(count) if !is_lazy => {
                *count = count.saturating_sub(1);
                *count == 0
            }
            _ => false,
        };
        if ends_frame {
            self.awaited.remove(&frame);
        }
        ends_frame || self.deadline() <= Some(now)
    }

    /// When the answers leave by themselves. On a link that has gone quiet, they have nothing to wait for.
    pub fn deadline(&self) -> Option<Duration> {
        let since = self.first_ready_at.min(self.active_at);
        (!self.answers.is_empty()).then(|| since.saturating_add(self.hold))
    }

    /// How many answers it has.
    pub fn count(&self) -> usize {
        self.answers.len()
    }

    /// Gives all the answers.
    pub fn release(&mut self, now: Duration) -> Vec<T> {
        self.active_at = now;
        std::mem::take(&mut self.answers)
    }
}

impl Request {
    /// Whether its answer waits for news or for a disk, and so must keep no other back.
    pub fn is_lazy(&self) -> bool {
        matches!(
            self,
            Self::Bulk(Bulk::Watch { .. } | Bulk::Credits { waits: true, .. })
                | Self::Query(_)
                | Self::DeepKeys(_)
                | Self::Order(_)
                | Self::Delivery(_)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn answers_wait_for_the_rest_of_a_frame_only_if_asked_and_never_for_long() {
        let mut holding = Holding::default();
        [1, 1].into_iter().for_each(|frame| holding.note_question(ms(0), frame, false));
        assert!(holding.add(ms(0), (1, false), 'a'));
        holding.release(ms(0));

        holding.set_hold(ms(60_000));
        [2, 2, 3, 3].into_iter().for_each(|frame| holding.note_question(ms(1), frame, false));
        assert!(!holding.add(ms(1), (2, false), 'b') && !holding.add(ms(2), (3, false), 'c'));
        holding.note_question(ms(3), 4, false);
        assert_eq!(holding.deadline(), Some(ms(1) + MAX_HOLD));
        assert!(holding.add(ms(4), (3, false), 'd'));
        assert_eq!((holding.release(ms(4)), holding.deadline()), (vec!['b', 'c', 'd'], None));
        assert!(holding.add(ms(5), (2, false), 'e'));
    }

    #[test]
    fn a_lazy_answer_keeps_none_waiting_and_goes_with_the_next_unless_the_link_is_quiet() {
        let mut holding = Holding::default();
        holding.set_hold(ms(30));
        [true, true, false].into_iter().for_each(|lazy| holding.note_question(ms(0), 1, lazy));
        assert!(holding.add(ms(20), (1, false), 'a'));
        holding.release(ms(20));
        assert!(!holding.add(ms(25), (1, true), 'b'));

        [true, true].into_iter().for_each(|lazy| holding.note_question(ms(26), 2, lazy));
        assert!(holding.add(ms(30), (2, true), 'c'));
        assert_eq!(holding.release(ms(30)), ['b', 'c']);
        assert!(holding.add(ms(60), (1, true), 'd'));
    }
}
