//! Linearizable reads (rule 7).
//!
//! A member asks its leader, which may be itself, for an index to read at. The leader notes its
//! commit index, and answers once two others confirm that its term is still the newest. Each side
//! has one question out at a time, and whatever arrives meanwhile shares the next.

use std::collections::VecDeque;
use std::mem;

use kedge_ledger::{MAJORITY, SEATS, Seat};

use crate::log::LogIndex;
use crate::message::Question;
use crate::time::Uptime;

/// The most reads that wait at one member. Any more fail at once.
pub const MAX_WAITING_READS: usize = 1 << 16;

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
}

struct Read {
    id: ReadId,
    /// Only the answer to a later question than this is fresh enough.
    after: Question,
    expires: Uptime,
}

impl Reads {
    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_READS
    }

    pub(crate) fn push(&mut self, id: ReadId, expires: Uptime) {
        self.waiting.push_back(Read { id, after: self.last_question, expires });
    }

    /// The question to put to `leader` now, if any.
    pub(crate) fn next_question(&mut self, leader: Seat) -> Option<Question> {
        if self.waiting.is_empty() || self.asked == Some(leader) {
            return None;
        }
        self.asked = Some(leader);
        Some(self.last_question.renew())
    }

    /// Removes the reads that an answer to `question` serves.
    pub(crate) fn answered(&mut self, question: Question) -> impl Iterator<Item = ReadId> {
        self.asked.take_if(|_| question == self.last_question);
        let served = self.waiting.partition_point(|read| read.after < question);
        self.waiting.drain(..served).map(|read| read.id)
    }

    /// Removes the reads that have waited too long. The rest will be asked about again.
    pub(crate) fn expire(&mut self, now: Uptime) -> impl Iterator<Item = ReadId> {
        self.asked = None;
        let expired = self.waiting.partition_point(|read| read.expires <= now);
        self.waiting.drain(..expired).map(|read| read.id)
    }
}

/// The questions put to a leader in one term.
#[derive(Default)]
pub(crate) struct Rounds {
    /// Each seat's newest question since the open round began.
    queued: [Option<Question>; SEATS],
    open: Option<Round>,
    last_round: Question,
}

/// One check that a leader still leads, begun after all the questions that it answers had arrived.
pub(crate) struct Round {
    pub(crate) questions: [Option<Question>; SEATS],
    pub(crate) index: LogIndex,
    confirmed: [bool; SEATS],
}

impl Rounds {
    pub(crate) fn ask(&mut self, seat: Seat, question: Question) {
        let queued = &mut self.queued[seat.index()];
        *queued = Some(question).max(*queued);
    }

    /// A new boot numbers its questions afresh, so it must not get its predecessor's answers.
    pub(crate) fn forget(&mut self, seat: Seat) {
        self.queued[seat.index()] = None;
        if let Some(round) = &mut self.open {
            round.questions[seat.index()] = None;
        }
    }

    /// Opens a round at the commit index, if one is wanted and none is open. Returns whether it did.
    pub(crate) fn begin(&mut self, index: LogIndex) -> bool {
        if self.open.is_some() || self.queued == [None; SEATS] {
            return false;
        }
        let questions = mem::take(&mut self.queued);
        self.open = Some(Round { questions, index, confirmed: [false; SEATS] });
        self.last_round.renew();
        true
    }

    /// The number of the open round.
    pub(crate) fn open(&self) -> Option<Question> {
        self.open.is_some().then_some(self.last_round)
    }

    /// Notes a confirmation. Returns the round once those and the leader make a majority.
    pub(crate) fn confirm(&mut self, seat: Seat, number: Question) -> Option<Round> {
        let round = self.open.as_mut().filter(|_| number == self.last_round)?;
        round.confirmed[seat.index()] = true;
        let confirmations = round.confirmed.iter().filter(|confirmed| **confirmed).count();
        self.open.take_if(|_| confirmations + 1 >= MAJORITY)
    }
}
