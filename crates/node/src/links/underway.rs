//! The large answers that a connection has yet to deliver, so that it carries none of them twice.
//!
//! An asker cannot tell a slow link from a dead peer, and must ask again. Only the sender can see
//! that its last answer is still on the way. TCP delivers that one or breaks, so a copy adds nothing.

use std::{collections::VecDeque, net::SocketAddr};

use kedge_committee::Position;
use kedge_ledger::{HandOver, Sequence};
use kedge_wire::{CatchUp, Message, Moving, ToShard};
use tokio::time::Instant;

use crate::sockets::Diagnostics;

/// Copies of a shorter answer are not worth a question to the kernel.
const LARGE_BYTES: u32 = 16 << 10;
/// How many answers are remembered. The oldest gives way, and can then be sent twice.
const MAX_ANSWERS: usize = 64;

/// What an answer is about. Two with the same subject and length are copies.
#[derive(PartialEq, Eq)]
enum Subject {
    Accounts { hand_over: HandOver, first: u32 },
    Archive { first: u64, skipped: u32 },
    Chunk { position: Position, index: u64 },
    Receipts { first: Sequence },
}

impl Subject {
    fn of(message: &Message) -> Option<Self> {
        match message {
            Message::Shard(ToShard::Moving(Moving::Accounts(parcels))) => {
                let parcel = parcels.first()?;
                Some(Self::Accounts { hand_over: parcel.hand_over, first: parcel.first })
            }
            Message::Shard(ToShard::Receipts(receipts)) => {
                Some(Self::Receipts { first: receipts.bundles.first()?.claim.first })
            }
            &Message::CatchUp(CatchUp::Archive { first, skipped, .. }) => {
                Some(Self::Archive { first, skipped })
            }
            &Message::CatchUp(CatchUp::Chunk { position, index, .. }) => {
                Some(Self::Chunk { position, index })
            }
            _ => None,
        }
    }
}

struct Answer {
    subject: Subject,
    length_bytes: u32,
    /// How many bytes the connection had taken with this.
    end: u64,
    /// When the socket took the last of it.
    written_at: Option<Instant>,
}

/// It lasts as long as one connection, since what that had not delivered is lost with it.
pub(super) struct Underway {
    ends: [SocketAddr; 2],
    taken_bytes: u64,
    answers: VecDeque<Answer>,
}

impl Underway {
    pub(super) fn new(ends: [SocketAddr; 2]) -> Self {
        Self { ends, taken_bytes: 0, answers: VecDeque::new() }
    }

    /// Whether `message` is to be written next. It is not if a copy was on the way at `queued_at`.
    pub(super) fn admit(
        &mut self,
        message: &Message,
        length_bytes: u32,
        queued_at: Instant,
    ) -> bool {
        let end = self.taken_bytes + u64::from(length_bytes);
        if length_bytes >= LARGE_BYTES
            && let Some(subject) = Subject::of(message)
        {
            let is_copy = |it: &&Answer| it.subject == subject && it.length_bytes == length_bytes;
            if self.answers.iter().rfind(is_copy).is_some_and(|it| self.was_underway(it, queued_at))
            {
                return false;
            }
            if self.answers.len() == MAX_ANSWERS {
                self.answers.pop_front();
            }
            self.answers.push_back(Answer { subject, length_bytes, end, written_at: None });
        }
        self.taken_bytes = end;
        true
    }

    /// The socket has taken all that was admitted.
    pub(super) fn handle_written(&mut self) {
        for answer in self.answers.iter_mut().rev().take_while(|it| it.written_at.is_none()) {
            answer.written_at = Some(Instant::now());
        }
    }

    /// Where the kernel cannot be asked, only what fits in the socket's buffer is sent twice.
    fn was_underway(&self, answer: &Answer, at: Instant) -> bool {
        let unacknowledged = || Diagnostics::open()?.unacknowledged_bytes(self.ends);
        answer.written_at.is_none_or(|written_at| at < written_at)
            || unacknowledged()
                .is_some_and(|bytes| u64::from(bytes) > self.taken_bytes - answer.end)
    }
}
