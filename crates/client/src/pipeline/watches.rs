//! The receipts that are expected at one shard.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::{Duration, Instant},
};

use kedge_api::proto::asks;
use kedge_ledger::{ShardId, Ticket};

/// The most watches on the stream and unanswered. The rest wait their turn, oldest first.
const WINDOW: usize = 32_768;
/// The most watches in one message.
const MESSAGE_WATCHES: usize = 2048;
/// Watches are numbered from here, and submissions from 0, so that an id tells which it is.
pub(super) const FIRST_ID: u64 = 1 << 48;

/// The order that `route` follows as `id` needs to know what becomes of `ticket`.
#[derive(Debug)]
pub(super) struct Watch {
    pub(super) ticket: Ticket,
    pub(super) route: ShardId,
    pub(super) id: u64,
    pub(super) deadline: Instant,
}

#[derive(Default)]
pub(super) struct Watches {
    waiting: VecDeque<Watch>,
    sent: BTreeMap<u64, Watch>,
    count: u64,
    paused_until: Option<Instant>,
}

impl Watches {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.sent.is_empty()
    }

    pub(super) fn awaits_answers(&self) -> bool {
        !self.sent.is_empty()
    }

    pub(super) fn push(&mut self, watch: Watch) {
        self.waiting.push_back(watch);
    }

    /// One message's worth of those that may be sent.
    pub(super) fn send(&mut self, now: Instant) -> Vec<asks::Await> {
        let mut message = Vec::new();
        while self.paused_until.is_none_or(|until| until <= now)
            && message.len() < MESSAGE_WATCHES
            && self.sent.len() < WINDOW
            && let Some(watch) = self.waiting.pop_front()
        {
            if now < watch.deadline {
                self.count += 1;
                let id = FIRST_ID + self.count;
                message.push(asks::Await { id, ticket: Some(watch.ticket.into()) });
                self.sent.insert(id, watch);
            }
        }
        message
    }

    pub(super) fn remove(&mut self, id: u64) -> Option<Watch> {
        self.sent.remove(&id)
    }

    /// The watch came to nothing, and none is to be sent for `pause`.
    pub(super) fn retry(&mut self, watch: Watch, now: Instant, pause: Duration) {
        self.waiting.push_back(watch);
        self.paused_until = self.paused_until.max(Some(now + pause));
    }

    pub(super) fn stream_lost(&mut self) {
        let sent = mem::take(&mut self.sent).into_values();
        sent.rev().for_each(|watch| self.waiting.push_front(watch));
        self.paused_until = None;
    }

    pub(super) fn tick(&mut self, now: Instant) {
        while self.waiting.pop_front_if(|watch| watch.deadline <= now).is_some() {}
    }
}
