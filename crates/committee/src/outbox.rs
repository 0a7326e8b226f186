//! What a member wants done, in order, and the messages that wait for its disk.

use std::collections::VecDeque;

use kedge_ledger::Seat;

use crate::log::{Entry, LogIndex, Write, WriteId};
use crate::message::Message;
use crate::reads::ReadId;

/// The most messages that wait for the disk. Past this the oldest is lost, as any message may be.
const MAX_HELD_MESSAGES: usize = 1024;

/// Something for the caller to do or to know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Send this now, or drop it.
    Send {
        /// The seat to send it to.
        to: Seat,
        /// What to send.
        message: Message,
    },
    /// Write this and sync it, then call [`Committee::handle_written`](crate::Committee).
    Write(Write),
    /// Apply this. Every entry comes once and in order, the empty ones too.
    Committed(Entry),
    /// Serve this read once everything through `index` has been applied.
    ReadReady {
        /// The read.
        id: ReadId,
        /// Everything committed before the read began is at or before this.
        index: LogIndex,
    },
    /// This member cannot serve the read at present.
    ReadFailed {
        /// The read.
        id: ReadId,
    },
    /// The leader's log no longer reaches back to ours. Fetch a checkpoint from any peer, and call
    /// [`Committee::restore`](crate::Committee::restore). Repeated for as long as it is true.
    NeedCheckpoint {
        /// The leader, which is sure to have one.
        from: Seat,
        /// An older checkpoint than this would not be enough.
        at_least: LogIndex,
    },
    /// Two processes of one generation have held this seat at once. No promise holds until one of them is stopped.
    Twin {
        /// The seat.
        seat: Seat,
    },
    /// Two colleagues have heard this boot say what it has since forgotten. Drop it, and start anew.
    WentBack,
}

#[derive(Default)]
pub(crate) struct Outbox {
    due: VecDeque<Output>,
    held: VecDeque<(WriteId, Output)>,
}

impl Outbox {
    pub(crate) fn push(&mut self, output: Output) {
        self.due.push_back(output);
    }

    pub(crate) fn pop(&mut self) -> Option<Output> {
        self.due.pop_front()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.due.is_empty()
    }

    /// Keeps `output` back until `write` is synced.
    pub(crate) fn hold(&mut self, write: WriteId, output: Output) {
        if self.held.len() == MAX_HELD_MESSAGES {
            self.held.pop_front();
        }
        self.held.push_back((write, output));
    }

    pub(crate) fn release(&mut self, synced: WriteId) {
        while let Some((_, output)) = self.held.pop_front_if(|(write, _)| *write <= synced) {
            self.due.push_back(output);
        }
    }
}
