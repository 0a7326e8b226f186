//! Keeping a link's answers back, so that a frame of questions gets one frame of answers.
//!
//! A teller with many shards is short of packets, and asks for this. All that is ready leaves once any
//! frame has been answered in full, or once the first of it has waited as long as the teller allows.

use std::{collections::BTreeMap, time::Duration};

use kedge_api::link::MAX_HOLD;
use tokio::time::Instant;

pub(super) struct Holding<T> {
    hold: Duration,
    /// How many questions of each frame are unanswered.
    unanswered: BTreeMap<u64, usize>,
    answers: Vec<T>,
    deadline: Option<Instant>,
}

impl<T> Default for Holding<T> {
    fn default() -> Self {
        let (hold, unanswered, answers, deadline) = Default::default();
        Self { hold, unanswered, answers, deadline }
    }
}

impl<T> Holding<T> {
    pub(super) fn set_hold(&mut self, hold: Duration) {
        self.hold = hold.min(MAX_HOLD);
    }

    pub(super) fn note_question(&mut self, frame: u64) {
        if !self.hold.is_zero() {
            let count = self.unanswered.entry(frame).or_default();
            *count = count.saturating_add(1);
        }
    }

    /// Takes the answer to a question of `frame`, and tells whether the answers are to leave now.
    pub(super) fn add(&mut self, frame: u64, answer: T) -> bool {
        self.answers.push(answer);
        match self.unanswered.get_mut(&frame) {
            Some(count @ 2..) => *count = count.saturating_sub(1),
            _ => {
                self.unanswered.remove(&frame);
                return true;
            }
        }
        self.deadline.get_or_insert_with(|| Instant::now() + self.hold);
        false
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub(super) fn len(&self) -> usize {
        self.answers.len()
    }

    pub(super) fn release(&mut self) -> Vec<T> {
        self.deadline = None;
        std::mem::take(&mut self.answers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn answers_wait_for_the_rest_of_a_frame_only_if_asked_and_never_for_long() {
        let mut holding = Holding::default();
        [1, 1].into_iter().for_each(|frame| holding.note_question(frame));
        assert!(holding.add(1, 'a'));
        holding.release();

        holding.set_hold(Duration::from_secs(60));
        [2, 2, 3, 3].into_iter().for_each(|frame| holding.note_question(frame));
        assert!(!holding.add(2, 'b') && !holding.add(3, 'c'));
        assert_eq!(holding.deadline(), Some(Instant::now() + MAX_HOLD));
        assert!(holding.add(3, 'd'));
        assert_eq!((holding.release(), holding.deadline()), (vec!['b', 'c', 'd'], None));
        assert!(holding.add(2, 'e'));
    }
}
