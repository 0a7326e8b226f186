//! Links of limited bandwidth. All that is sent to such a node shares its link, as connections of TCP
//! do, and waits in queues that behave as a real node's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_committee::MIN_LINK_QUEUE_BYTES;
use kedge_host::Event;
use kedge_ledger::NodeId;
use kedge_wire::{Label, Message, Needless, Traffic};

use super::{Due, World};
use crate::agenda::Time;

/// How often the links that have a backlog carry some of it.
const TICK: Duration = Duration::from_millis(2);
/// How often both ends hear that a backlog is moving, and how much later the first time is.
const HINT_INTERVAL: Duration = Duration::from_millis(80);
const FIRST_LOOK: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct NarrowLinks {
    /// How many bytes each of these nodes can receive in a second.
    pub(crate) rates: BTreeMap<NodeId, u64>,
    /// How many each has received.
    pub(crate) carried_bytes: BTreeMap<NodeId, u64>,
    /// The connections that have a backlog, by receiver and sender.
    backlogs: BTreeMap<NodeId, BTreeMap<(NodeId, Traffic), Backlog>>,
    is_ticking: bool,
}

struct Backlog {
    queue: VecDeque<Queued>,
    /// How much of the first has gone.
    sent_bytes: u64,
    hint_at: Time,
}

struct Queued {
    label: Option<Label>,
    message: Message,
    bytes: Vec<u8>,
}

impl NarrowLinks {
    pub(super) fn withdraw(&mut self, from: NodeId, needless: Needless) {
        for backlog in self.backlogs.values_mut().flat_map(|it| it.get_mut(&(from, Traffic::Bulk)))
        {
            let mut has_begun = backlog.sent_bytes > 0;
            backlog.queue.retain(|it| {
                std::mem::take(&mut has_begun) || !it.label.is_some_and(|it| it.is_among(needless))
            });
        }
    }

    /// Ends the connections of a process that has stopped.
    pub(super) fn reset(&mut self, node: NodeId) {
        self.backlogs.remove(&node);
        self.backlogs.values_mut().for_each(|all| all.retain(|&(from, _), _| from != node));
    }
}

impl Backlog {
    fn left_bytes(&self) -> u64 {
        self.queue.iter().map(|it| it.bytes.len() as u64).sum::<u64>() - self.sent_bytes
    }

    fn pop_sent(&mut self) -> Option<Queued> {
        let sent = self.queue.pop_front_if(|it| it.bytes.len() as u64 <= self.sent_bytes)?;
        self.sent_bytes -= sent.bytes.len() as u64;
        Some(sent)
    }
}

impl World {
    /// Sends `bytes`, which encode `message`, over the receiver's link.
    pub(super) fn transmit(&mut self, from: NodeId, to: NodeId, message: Message, bytes: Vec<u8>) {
        if !self.narrow.rates.contains_key(&to) || !self.is_up(to) {
            return self.propagate(from, to, &message, &bytes);
        }
        let hint_at = self.now + FIRST_LOOK + HINT_INTERVAL;
        let backlog = (self.narrow.backlogs.entry(to).or_default())
            .entry((from, message.traffic()))
            .or_insert_with(|| Backlog { queue: VecDeque::new(), sent_bytes: 0, hint_at });
        let label = Label::of(&message, bytes.len() as u64);
        let is_copy = label.is_some() && backlog.queue.iter().any(|it| it.label == label);
        if !is_copy && backlog.left_bytes() < MIN_LINK_QUEUE_BYTES {
            backlog.queue.push_back(Queued { label, message, bytes });
        }
        self.tick_soon();
    }

    /// Shares out one tick of each link. What one connection leaves goes to the others.
    pub(super) fn carry_backlogs(&mut self) {
        self.narrow.is_ticking = false;
        for (to, mut backlogs) in std::mem::take(&mut self.narrow.backlogs) {
            let of_tick = |rate: &u64| rate * TICK.as_micros() as u64 / 1_000_000;
            let mut room_bytes = self.narrow.rates.get(&to).map_or(u64::MAX, of_tick);
            let mut all = Vec::from_iter(backlogs.iter_mut().map(|it| (it.1.left_bytes(), it)));
            all.sort_by_key(|it| it.0);
            let others = (1..=all.len() as u64).rev();
            for (sharers, (left_bytes, (&(from, traffic), backlog))) in others.zip(all) {
                let share_bytes = left_bytes.min(room_bytes / sharers);
                room_bytes -= share_bytes;
                *self.narrow.carried_bytes.entry(to).or_default() += share_bytes;
                backlog.sent_bytes += share_bytes;
                while let Some(Queued { message, bytes, .. }) = backlog.pop_sent() {
                    self.propagate(from, to, &message, &bytes);
                }
                if share_bytes > 0 && share_bytes < left_bytes && self.now >= backlog.hint_at {
                    backlog.hint_at = self.now + HINT_INTERVAL;
                    self.tell_of_backlog(from, to, traffic);
                }
            }
            backlogs.retain(|_, it| !it.queue.is_empty());
            if !backlogs.is_empty() {
                self.narrow.backlogs.insert(to, backlogs);
                self.tick_soon();
            }
        }
    }

    fn tell_of_backlog(&mut self, from: NodeId, to: NodeId, traffic: Traffic) {
        if traffic != Traffic::Consensus {
            self.tell(to, Event::Arriving { from, traffic });
        }
        if traffic == Traffic::Bulk {
            self.tell(from, Event::Leaving(to));
        }
    }

    fn tick_soon(&mut self) {
        if !std::mem::replace(&mut self.narrow.is_ticking, true) {
            self.agenda.add(self.now + TICK, Due::Carry);
        }
    }

    fn propagate(&mut self, from: NodeId, to: NodeId, message: &Message, bytes: &[u8]) {
        for at in self.network.arrivals(self.now, (from, to), message, &mut self.faults) {
            self.agenda.add(at, Due::Deliver { from, to, bytes: bytes.to_vec() });
        }
    }
}
