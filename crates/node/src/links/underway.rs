//! The long messages that a link has yet to deliver, so that it carries none of them twice.
//!
//! An asker cannot tell a slow link from a dead peer, and must ask again. Only the sender can see
//! that its last message is still on the way. TCP delivers that one or breaks, so a copy adds nothing.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering},
};

use kedge_wire::{Label, Message, Needless};
use parking_lot::Mutex;

use crate::sockets::Diagnostics;

/// How many that have left the queue are remembered. The oldest gives way, and can then be sent twice.
const MAX_SENT: usize = 64;

/// Stands for a long message in its link's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket(u64);

/// Both ends of a link's queue share it. A short message takes no lock.
#[derive(Default)]
pub(super) struct Underway {
    /// How much the link's sockets have taken.
    written_bytes: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connection's local and remote addresses, while it is up.
    ends: Option<[SocketAddr; 2]>,
    issued: u64,
    waiting: VecDeque<(Ticket, Label, Message)>,
    /// Each with how much the sockets will have taken with it.
    sent: VecDeque<(Label, u64)>,
}

impl Underway {
    pub(super) fn ends(&self) -> Option<[SocketAddr; 2]> {
        self.state.lock().ends
    }

    /// What an earlier connection had not delivered is lost with it.
    pub(super) fn set_ends(&self, ends: Option<[SocketAddr; 2]>) {
        let mut state = self.state.lock();
        state.ends = ends;
        state.sent.clear();
    }

    /// Keeps `message` for whoever brings the ticket, unless a copy is on its way.
    pub(super) fn admit(&self, label: Label, message: Message) -> Option<Ticket> {
        let mut state = self.state.lock();
        let sent = state.sent.iter().rfind(|it| it.0 == label).zip(state.ends);
        if state.waiting.iter().any(|it| it.1 == label)
            || sent.is_some_and(|(&(_, end), ends)| self.is_undelivered(ends, end))
        {
            return None;
        }
        state.issued += 1;
        let ticket = Ticket(state.issued);
        state.waiting.push_back((ticket, label, message));
        Some(ticket)
    }

    /// Gives the message, unless it has been withdrawn. It will be written behind `ahead_bytes`.
    pub(super) fn take(&self, ticket: Ticket, ahead_bytes: u64) -> Option<Message> {
        let mut state = self.state.lock();
        let (_, label, message) = state.waiting.pop_front_if(|it| it.0 == ticket)?;
        if state.sent.len() == MAX_SENT {
            state.sent.pop_front();
        }
        let end = self.written_bytes.load(Ordering::Relaxed) + ahead_bytes + label.length_bytes();
        state.sent.push_back((label, end));
        Some(message)
    }

    /// Drops those messages if they still wait, and tells how long they were together.
    pub(super) fn withdraw(&self, needless: Needless) -> u64 {
        let mut freed_bytes = 0;
        self.state.lock().waiting.retain(|(_, label, _)| {
            let is_needless = label.is_among(needless);
            freed_bytes += if is_needless { label.length_bytes() } else { 0 };
            !is_needless
        });
        freed_bytes
    }

    pub(super) fn handle_written(&self, length_bytes: usize) {
        self.written_bytes.fetch_add(length_bytes as u64, Ordering::Relaxed);
    }

    /// Where the kernel cannot be asked, only what fits in the socket's buffer is sent twice.
    fn is_undelivered(&self, ends: [SocketAddr; 2], end: u64) -> bool {
        let Some(later_bytes) = self.written_bytes.load(Ordering::Relaxed).checked_sub(end) else {
            return true;
        };
        let delivery = Diagnostics::open().and_then(|it| it.delivery(ends));
        delivery.is_some_and(|it| u64::from(it.unacknowledged_bytes) > later_bytes)
    }
}
