//! Linearizable reads (rule 7).
//!
//! A member asks its leader, which may be itself, for an index to read at. The leader notes its
//! commit index, and answers once two others confirm that its term is still the newest. Each side
//! has one question out at a time, and whatever arrives meanwhile shares the next. Under load they
//! keep the log's [pace](crate::pace) instead, and may then have several out.
//!
//! Over wide links a follower saves a round trip with a *witness*. It asks the leader for
//! its index and the witness to confirm the term, both at once, and is itself the third in that term.
//! It then asks every tick, so that a read waits for one round trip and not two.
//!
//! A busy follower's caller gathers reads until an *intake*, and brings them together. They make the
//! question go. A timer at the same moment would leave them all to the next one.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use kedge_ledger::{Generation, MAJORITY, SEATS, Seat};

use crate::log::LogIndex;
use crate::message::Question;
use crate::pace::{LONGEST_PAUSE, ROUND_TIME, TICK};
use crate::seating::Seating;
use crate::term::Term;
use crate::time::Uptime;

/// The most reads that wait at one member. Any more fail at once.
pub const MAX_WAITING_READS: usize = 1 << 16;
/// The most questions to a witness that are out at once. An older one is forgotten.
const WITNESSED_QUESTIONS: usize = 32;
/// How long before a paced question the intake is, and for how long its reads are still in time.
const INTAKE: (Duration, Duration) = (Duration::from_micros(600), Duration::from_millis(2));
/// How long a question to a witness waits for its intake.
const WITNESSED_INTAKE: Duration = Duration::from_millis(3);
/// The most rounds that are open at once. Further questions wait for one to end.
const MAX_OPEN_ROUNDS: usize = 16;

/// The caller's name for a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// This member's reads, oldest first.
#[derive(Default)]
pub(crate) struct Reads {
    waiting: VecDeque<Read>,
    last_question: Question,
    /// Who has yet to answer the last question.
    asked: Option<Seat>,
    /// When a busy leader would like the next question.
    ask_at: Option<Uptime>,
    /// The intake for that, and whether its reads have yet to come.
    intake: Option<(Uptime, bool)>,
    /// When the last question went, and how.
    last_asked: (Uptime, Asking),
    /// The latest questions that a witness was asked about.
    witnessed: VecDeque<Witnessed>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Asking {
    /// As soon as the one before was answered.
    #[default]
    AtOnce,
    /// When a busy leader wanted it.
    Paced,
    Witnessed,
}

/// A question that was asked in `term`, and the two answers that it needs.
struct Witnessed {
    question: Question,
    term: Term,
    leader: Seat,
    witness: Seat,
    index: Option<(LogIndex, Seating)>,
    confirmed_by: Option<Generation>,
}

struct Read {
    id: ReadId,
    /// Only the answer to a later question than this is fresh enough.
    after: Question,
    began: Uptime,
}

impl Reads {
    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_READS
    }

    /// If an intake has brought nothing, a read that comes shortly before the next waits for the rest of that.
    pub(crate) fn push(&mut self, id: ReadId, now: Uptime) {
        if let (Some(ask_at), Some((_, true))) = (self.ask_at, self.intake)
            && self.waiting.is_empty()
            && (ask_at + TICK / 2..ask_at + TICK).contains(&now)
        {
            self.keep_pace(ask_at + TICK);
        }
        self.waiting.push_back(Read { id, after: self.last_question, began: now });
    }

    /// Has the next question go at this time, and no sooner, whether or not the last is answered.
    pub(crate) fn ask_at(&mut self, at: Uptime) {
        self.ask_at = Some(at);
    }

    /// As [`ask_at`](Self::ask_at), but the reads of an intake just before then make it go.
    pub(crate) fn keep_pace(&mut self, at: Uptime) {
        (self.ask_at, self.intake) = (Some(at), Some((at.saturating_sub(INTAKE.0), true)));
    }

    /// Whether the newest read has come with the intake that was awaited.
    fn has_intake_come(&self) -> bool {
        let Some(newest) = self.waiting.back() else { return false };
        match (self.next_witnessed(), self.intake) {
            (Some(at), _) => at <= newest.began + INTAKE.0,
            (None, Some((at, true))) => (at..at + INTAKE.1).contains(&newest.began),
            _ => false,
        }
    }

    /// When a question is due for `leader`, if one is needed and only time stands in its way.
    pub(crate) fn question_due(&self, leader: Seat) -> Option<Uptime> {
        let is_out = self.asked == Some(leader);
        let covered = self.waiting.partition_point(|it| is_out && it.after < self.last_question);
        let first = self.waiting.get(covered)?;
        match self.ask_at {
            _ if self.has_intake_come() => Some(first.began),
            Some(at) => Some(at.min(first.began + LONGEST_PAUSE)),
            None if is_out => self.next_witnessed().map(|at| at + WITNESSED_INTAKE),
            None => Some(first.began),
        }
    }

    /// When reads are next wanted, if questions keep a pace.
    pub(crate) fn next_intake(&self) -> Option<Uptime> {
        self.next_witnessed().or(self.intake.map(|(at, _)| at))
    }

    /// When the paced question that is out should have its answer.
    pub(crate) fn answered_by(&self) -> Option<Uptime> {
        let (at, asking) = self.last_asked;
        (self.asked.is_some() && asking == Asking::Paced).then_some(at + ROUND_TIME)
    }

    fn next_witnessed(&self) -> Option<Uptime> {
        let (at, asking) = self.last_asked;
        (self.asked.is_some() && asking == Asking::Witnessed).then_some(at + TICK)
    }

    /// The question to put to `leader` now, if any.
    pub(crate) fn next_question(&mut self, now: Uptime, leader: Seat) -> Option<Question> {
        self.question_due(leader).filter(|due| *due <= now)?;
        let has_come = self.has_intake_come();
        self.intake.iter_mut().for_each(|(_, is_awaited)| *is_awaited &= !has_come);
        let is_paced = self.ask_at.take().is_some() || has_come;
        let asking = if is_paced { Asking::Paced } else { Asking::AtOnce };
        (self.asked, self.last_asked) = (Some(leader), (now, asking));
        Some(self.last_question.renew())
    }

    /// Notes that the last question goes to both. It is left to the leader if a read has outlasted the
    /// `patience`, since the witness may be gone.
    pub(crate) fn call_witness(
        &mut self,
        (leader, witness): (Seat, Seat),
        term: Term,
        patience: Duration,
    ) -> bool {
        let (question, (now, asking)) = (self.last_question, &mut self.last_asked);
        if self.waiting.front().is_none_or(|read| read.began + patience <= *now) {
            return false;
        }
        *asking = Asking::Witnessed;
        if self.witnessed.len() == WITNESSED_QUESTIONS {
            self.witnessed.pop_front();
        }
        let (index, confirmed_by) = (None, None);
        self.witnessed.push_back(Witnessed {
            question,
            term,
            leader,
            witness,
            index,
            confirmed_by,
        });
        true
    }

    pub(crate) fn hear_index(
        &mut self,
        from: Seat,
        of: (Question, Term),
        index: (LogIndex, Seating),
    ) {
        let is_it = |it: &&mut Witnessed| (it.question, it.term) == of && it.leader == from;
        self.witnessed.iter_mut().filter(is_it).for_each(|it| it.index = Some(index));
    }

    pub(crate) fn hear_witness(
        &mut self,
        (from, generation): (Seat, Generation),
        of: (Question, Term),
    ) {
        let is_it = |it: &&mut Witnessed| (it.question, it.term) == of && it.witness == from;
        self.witnessed.iter_mut().filter(is_it).for_each(|it| it.confirmed_by = Some(generation));
    }

    /// A question that has both its answers, if the leader's seating counts the witness and `own`.
    pub(crate) fn take_witnessed(
        &mut self,
        own: (Seat, Generation),
    ) -> Option<(Question, LogIndex)> {
        let is_whole = |it: &Witnessed| it.index.is_some() && it.confirmed_by.is_some();
        let it = self.witnessed.remove(self.witnessed.iter().position(is_whole)?)?;
        let (index, seating) = it.index?;
        let counts =
            |(seat, generation)| seating.is_active(seat) && seating.names(seat, generation);
        (counts(own) && counts((it.witness, it.confirmed_by?))).then_some((it.question, index))
    }

    /// Removes the reads that an answer to `question` serves.
    pub(crate) fn answered(&mut self, question: Question) -> impl Iterator<Item = ReadId> {
        self.asked.take_if(|_| question == self.last_question);
        let served = self.waiting.partition_point(|read| read.after < question);
        self.waiting.drain(..served).map(|read| read.id)
    }

    /// Removes the reads that have waited too long. The rest will be asked about again.
    pub(crate) fn expire(&mut self, now: Uptime, life: Duration) -> impl Iterator<Item = ReadId> {
        self.asked = None;
        let expired = self.waiting.partition_point(|read| read.began + life <= now);
        self.waiting.drain(..expired).map(|read| read.id)
    }
}

/// The questions put to a leader in one term.
#[derive(Default)]
pub(crate) struct Rounds {
    /// Each seat's newest question since the last round began.
    queued: [Option<Question>; SEATS],
    /// Oldest first.
    open: VecDeque<Round>,
    last_round: Question,
}

/// One check that a leader still leads, begun after all the questions that it answers had arrived.
pub(crate) struct Round {
    pub(crate) number: Question,
    pub(crate) questions: [Option<Question>; SEATS],
    pub(crate) index: LogIndex,
    pub(crate) confirmed: [bool; SEATS],
}

impl Rounds {
    pub(crate) fn ask(&mut self, seat: Seat, question: Question) {
        let queued = &mut self.queued[seat.index()];
        *queued = Some(question).max(*queued);
    }

    /// A new boot numbers its questions afresh, so it must not get its predecessor's answers.
    pub(crate) fn forget(&mut self, seat: Seat) {
        self.queued[seat.index()] = None;
        self.open.iter_mut().for_each(|round| round.questions[seat.index()] = None);
    }

    /// The seats other than `own` whose questions wait for a round to begin.
    pub(crate) fn askers(&self, own: Seat) -> [bool; SEATS] {
        Seat::ALL.map(|seat| seat != own && self.queued[seat.index()].is_some())
    }

    /// Whether any question waits for a round to begin.
    fn is_wanted(&self) -> bool {
        self.queued != [None; SEATS]
    }

    /// Opens a round at the commit index, if one is wanted and there is room. Returns whether it did.
    pub(crate) fn begin(&mut self, index: LogIndex) -> bool {
        if !self.is_wanted() || self.open.len() == MAX_OPEN_ROUNDS {
            return false;
        }
        let (number, questions) = (self.last_round.renew(), mem::take(&mut self.queued));
        self.open.push_back(Round { number, questions, index, confirmed: [false; SEATS] });
        true
    }

    /// The newest open round.
    pub(crate) fn open(&self) -> Option<&Round> {
        self.open.back()
    }

    /// Notes a confirmation. It was given after every earlier round had begun, so it counts for those too.
    pub(crate) fn confirm(&mut self, seat: Seat, number: Question) {
        let earlier = |round: &&mut Round| round.number <= number && number <= self.last_round;
        self.open.iter_mut().filter(earlier).for_each(|round| round.confirmed[seat.index()] = true);
    }

    /// The oldest round, once its confirmations and the leader make a majority.
    pub(crate) fn take_confirmed(&mut self) -> Option<Round> {
        let confirmations = |round: &Round| round.confirmed.iter().filter(|it| **it).count();
        self.open.pop_front_if(|round| confirmations(round) + 1 >= MAJORITY)
    }
}
