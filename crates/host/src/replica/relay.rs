//! Sending each entry over a wide link only once, and compressed.
//!
//! A follower that is far from its leader, and near a colleague, names that colleague as its *feeder*.
//! The leader still sends it every append, but without the payloads that the feeder has just been sent.
//! The feeder passes those on. So only the leader says what goes where in the log, and it names
//! each payload by its hash.
//!
//! An append whose payloads do not come counts as lost, which Raft mends, and the follower does without
//! a feeder for a while.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::{Message, MessageKind, Moment, Payloads};
use kedge_ledger::Seat;
use kedge_service::Counter;
use kedge_wire::{MAX_ITEMS, Relayed};

use crate::effect::Outlet;

/// Fewer bytes are not worth another message.
const MIN_BYTES: usize = 128;
/// How long an append waits for its payloads, and how many appends may wait.
const PATIENCE: Duration = Duration::from_millis(25);
const MAX_WAITING: usize = 256;
/// How long a follower does without a feeder after it has waited in vain.
const REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Relay {
    payloads: Payloads,
    /// The first lacks its payloads, and the rest must not overtake it.
    waiting: VecDeque<Waiting>,
    rests_until: Moment,
}

struct Waiting {
    since: Moment,
    from: Seat,
    message: Message,
    is_whole: bool,
}

/// Sends one batch of a member's messages.
pub(super) fn send(
    outlet: &mut Outlet,
    batch: Vec<(Seat, Message)>,
    feeder_of: impl Fn(Seat) -> Option<Seat>,
    is_far: impl Fn(Seat) -> bool,
) {
    let is_fed = |(to, message): &(Seat, Message)| {
        let feeder = feeder_of(*to).filter(|it| feeder_of(*it).is_none());
        batch.iter().any(|(other, twin)| Some(*other) == feeder && twin.has_entries_of(message))
            && is_worth_relaying(message)
    };
    let fed = Vec::from_iter((0..batch.len()).filter(|&index| is_fed(&batch[index])));
    for (index, (to, message)) in batch.into_iter().enumerate() {
        if fed.contains(&index) {
            outlet.tell(to, Relayed::Append(message.without_payloads()));
        } else if is_far(to)
            && message.payload_bytes() >= MIN_BYTES
            && let Some(packed) = message.packed()
        {
            outlet.tell(to, Relayed::Packed(packed));
        } else {
            outlet.tell(to, message);
        }
    }
}

/// Passes the payloads of an append to the colleagues that this member feeds.
pub(super) fn feed(outlet: &mut Outlet, message: &Message, fed: impl Iterator<Item = Seat>) {
    if is_worth_relaying(message) {
        fed.for_each(|to| {
            outlet.tell(to, Relayed::Payloads(message.payloads().cloned().collect()))
        });
    }
}

fn is_worth_relaying(message: &Message) -> bool {
    message.payloads().count() <= MAX_ITEMS && message.payload_bytes() >= MIN_BYTES
}

impl Relay {
    pub(super) fn wants_feeder(&self, now: Moment) -> bool {
        now >= self.rests_until
    }

    /// Gives back an append that was only compressed.
    pub(super) fn handle_relayed(
        &mut self,
        now: Moment,
        from: Seat,
        relayed: Relayed,
    ) -> Option<Message> {
        match relayed {
            Relayed::Packed(message) => return message.unpacked(),
            Relayed::Payloads(all) => all.into_iter().for_each(|it| self.payloads.keep(it)),
            Relayed::Append(message) => {
                self.queue(Waiting { since: now, from, message, is_whole: false })
            }
        }
        None
    }

    /// Gives a whole message back, unless it must wait its turn.
    pub(super) fn pass(&mut self, now: Moment, from: Seat, message: Message) -> Option<Message> {
        if message.kind() != MessageKind::Append || self.waiting.iter().all(|it| it.from != from) {
            return Some(message);
        }
        self.queue(Waiting { since: now, from, message, is_whole: true });
        None
    }

    /// The next append that has all its payloads.
    pub(super) fn poll(&mut self, outlet: &mut Outlet) -> Option<(Seat, Message)> {
        let now = outlet.now.moment;
        while let Some(first) = self.waiting.front() {
            let whole = if first.is_whole {
                Some(first.message.clone())
            } else {
                self.payloads.fill(&first.message)
            };
            if let Some(whole) = whole {
                return self.waiting.pop_front().map(|it| (it.from, whole));
            }
            if now < first.since + PATIENCE {
                break;
            }
            outlet.counters.count(Counter::RelayTimeouts);
            self.waiting.pop_front();
            self.rests_until = now + REST;
        }
        None
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|it| it.since + PATIENCE)
    }

    fn queue(&mut self, append: Waiting) {
        if append.message.kind() == MessageKind::Append && self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(append);
        }
    }
}
