//! The receipts that are expected at one shard.
//!
//! Each source has its own share of the stream, so that one whose blocks are late hides no other's
//! receipts.

use std::{
    collections::BTreeMap,
    mem,
    time::{Duration, Instant},
};

use kedge_api::proto::asks;
use kedge_ledger::{Sequence, ShardId, Ticket};

/// The most watches on the stream and unanswered. The rest wait their turn, oldest first.
const WINDOW: usize = 60_000;
/// The most watches in one message.
const MESSAGE_WATCHES: usize = 2048;
/// Watches are numbered from here, and submissions from 0, so that an id tells which it is.
pub(super) const FIRST_ID: u64 = 1 << 48;

/// The order that `route` follows as `id` needs to know what becomes of `ticket`.
#[derive(Clone, Debug)]
pub(super) struct Watch {
    pub(super) ticket: Ticket,
    pub(super) route: ShardId,
    pub(super) id: u64,
    pub(super) deadline: Instant,
}

#[derive(Default)]
pub(super) struct Watches {
    /// Only those with a watch that is waiting or sent.
    sources: BTreeMap<ShardId, Source>,
    sent: BTreeMap<u64, Watch>,
    count: u64,
    paused_until: Option<Instant>,
}

#[derive(Default)]
struct Source {
    /// In the order that the receipts will arrive, each with the id that it will be sent under.
    waiting: BTreeMap<(Sequence, u64), Watch>,
    sent: usize,
}

impl Watches {
    pub(super) fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    pub(super) fn awaits_answers(&self) -> bool {
        !self.sent.is_empty()
    }

    pub(super) fn push(&mut self, watch: Watch) {
        self.count += 1;
        let source = self.sources.entry(watch.ticket.source).or_default();
        source.waiting.insert((watch.ticket.sequence, FIRST_ID + self.count), watch);
    }

    /// One message's worth of those that may be sent.
    pub(super) fn send(&mut self, now: Instant) -> Vec<asks::Await> {
        let mut message = Vec::new();
        // Even a lone source leaves room for a second.
        let share = WINDOW / self.sources.len().max(2);
        for source in self.sources.values_mut() {
            while self.paused_until.is_none_or(|until| until <= now)
                && message.len() < MESSAGE_WATCHES
                && self.sent.len() < WINDOW
                && source.sent < share
                && let Some(((_, id), watch)) = source.waiting.pop_first()
            {
                if now < watch.deadline {
                    source.sent += 1;
                    message.push(asks::Await { id, ticket: Some(watch.ticket.into()) });
                    self.sent.insert(id, watch);
                }
            }
        }
        message
    }

    pub(super) fn remove(&mut self, id: u64) -> Option<Watch> {
        let watch = self.sent.remove(&id)?;
        self.sources.entry(watch.ticket.source).and_modify(|source| source.sent -= 1);
        Some(watch)
    }

    /// The watch came to nothing, and none is to be sent for `pause`.
    pub(super) fn retry(&mut self, watch: Watch, now: Instant, pause: Duration) {
        self.push(watch);
        self.paused_until = self.paused_until.max(Some(now + pause));
    }

    pub(super) fn stream_lost(&mut self) {
        self.sources.values_mut().for_each(|source| source.sent = 0);
        mem::take(&mut self.sent).into_values().for_each(|watch| self.push(watch));
        self.paused_until = None;
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.sources.retain(|_, Source { waiting, sent }| {
            while let Some(first) = waiting.first_entry().filter(|it| it.get().deadline <= now) {
                first.remove();
            }
            *sent > 0 || !waiting.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_whose_receipts_are_late_leaves_room_for_the_others() {
        let (mut watches, now) = (Watches::default(), Instant::now());
        let [late, prompt, destination] = [0, 1, 2].map(|number| ShardId::new(number).unwrap());
        let watch = |source, id| {
            let ticket = Ticket { source, destination, sequence: Sequence(id) };
            Watch { ticket, route: source, id, deadline: now + Duration::from_secs(1) }
        };
        (0..2 * WINDOW as u64).for_each(|id| watches.push(watch(late, id)));
        while !watches.send(now).is_empty() {}

        watches.push(watch(prompt, 0));
        let sent = watches.send(now);
        assert_eq!(sent.len(), 1);
        assert_eq!(watches.remove(sent[0].id).unwrap().route, prompt);
    }
}
