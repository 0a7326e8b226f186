//! One boot's way from silence to readiness (rules 3 to 6).

use kedge_ledger::{SEATS, Seat};

use crate::log::{Position, WriteId};
use crate::message::{Floor, Question, RaftBody};
use crate::seating::Seating;
use crate::status::Standing;

/// How many heartbeats a member spends below a floor before it asks for a new one. The only log
/// that reached a roll call's floor may since have been lost.
const FLOOR_PATIENCE_BEATS: u32 = 15;

/// A member's term and log, and the last seating in that log.
pub(crate) type Answer = (Floor, Seating);

pub(crate) struct Rejoin {
    seat: Seat,
    stage: Stage,
    /// Present while this member is asking for a floor.
    answers: Option<[Option<Answer>; SEATS]>,
    question: Question,
}

enum Stage {
    Silent,
    CatchingUp {
        floor: Position,
        /// The write that holds the ballot of rule 4.
        ballot: WriteId,
        beats: u32,
    },
    Ready,
}

impl Rejoin {
    pub(crate) fn new(seat: Seat) -> Rejoin {
        let answers = Some([None; SEATS]);
        Rejoin { seat, stage: Stage::Silent, answers, question: Question::default() }
    }

    pub(crate) fn is_silent(&self) -> bool {
        matches!(self.stage, Stage::Silent)
    }

    pub(crate) fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Ready)
    }

    /// Whether Raft may see this message (rules 3 and 5).
    pub(crate) fn admits(&self, body: &RaftBody) -> bool {
        match (&self.stage, body) {
            (Stage::Silent, _) | (Stage::CatchingUp { .. }, RaftBody::TimeoutNow) => false,
            (
                Stage::CatchingUp { floor, .. },
                RaftBody::AskPreVote { last } | RaftBody::AskVote { last, .. },
            ) => last >= floor,
            _ => true,
        }
    }

    /// The number of the open roll call, while this member is asking for a floor.
    pub(crate) fn question(&self) -> Option<Question> {
        self.answers.is_some().then_some(self.question)
    }

    /// Discards the answers so far, and any still on their way.
    pub(crate) fn start_over(&mut self) {
        self.answers = Some([None; SEATS]);
        self.question.renew();
    }

    pub(crate) fn beat(&mut self) {
        if let Stage::CatchingUp { beats, .. } = &mut self.stage {
            *beats = beats.saturating_add(1);
            if *beats == FLOOR_PATIENCE_BEATS {
                self.start_over();
            }
        }
    }

    /// Notes an answer. With the last that is needed, returns the best of them and of our `own`.
    pub(crate) fn hear_present(
        &mut self,
        from: Seat,
        question: Question,
        answer: Answer,
        own: Answer,
    ) -> Option<Floor> {
        let answers = self.answers.as_mut().filter(|_| question == self.question)?;
        answers[from.index()] = Some(answer);
        self.best_answer(own)
    }

    /// Whether all five seats have answered the roll call, and none has ever known a term (rule 8).
    /// An empty log excuses nobody.
    pub(crate) fn has_found_all_empty(&self, own: Answer) -> bool {
        self.is_silent() && self.best_answer(own).is_some_and(|best| best.is_empty())
    }

    fn best_answer(&self, own: Answer) -> Option<Floor> {
        let answers = self.answers.as_ref().filter(|_| self.unanswered(own).is_empty())?;
        Some(answers.iter().flatten().fold(own.0, |best, (answer, _)| Floor {
            term: best.term.max(answer.term),
            log: best.log.max(answer.log),
        }))
    }

    /// Those that have not answered, and that the best log so far does not excuse (seat rule 6).
    fn unanswered(&self, own: Answer) -> Vec<Seat> {
        let mut answers = self.answers.unwrap_or_default();
        answers[self.seat.index()] = Some(own);
        let (_, seating) = answers.into_iter().flatten().max_by_key(|it| it.0.log).unwrap_or(own);
        let is_missing = |seat: &Seat| answers[seat.index()].is_none() && !seating.excuses(*seat);
        Seat::ALL.into_iter().filter(is_missing).collect()
    }

    /// Leaves silence, or replaces the floor, even with a lower one (rule 4).
    pub(crate) fn take_floor(&mut self, floor: Position, ballot: WriteId) {
        self.stage = Stage::CatchingUp { floor, ballot, beats: 0 };
        self.answers = None;
    }

    /// Notes what the disk holds. Returns whether that has just made this member ready (rule 6).
    pub(crate) fn hear_synced(&mut self, write: WriteId, last: Position) -> bool {
        let Stage::CatchingUp { floor, ballot, .. } = self.stage else { return false };
        if write < ballot || last < floor {
            return false;
        }
        self.stage = Stage::Ready;
        self.answers = None;
        true
    }

    pub(crate) fn standing(&self, own: Answer) -> Standing {
        match self.stage {
            Stage::Silent if self.has_found_all_empty(own) => Standing::Empty,
            Stage::Silent => Standing::Silent { unanswered: self.unanswered(own) },
            Stage::CatchingUp { floor, .. } => Standing::CatchingUp { floor },
            Stage::Ready => Standing::Ready,
        }
    }
}
