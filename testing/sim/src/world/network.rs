//! When a message arrives, and whether, and how often.

use std::{collections::BTreeMap, time::Duration};

use kedge_host::Segments;
use kedge_ledger::{NodeId, SEATS, Seat, encoded_length};
use kedge_service::Counters;
use kedge_wire::{Message, Traffic};

use super::regions::WideLinks;
use crate::{
    agenda::Time,
    coverage::Injected,
    dice::{Dice, Streams},
    hostile::Kind,
    plan::Plan,
};

/// From whom, and to whom.
type Link = (NodeId, NodeId);

/// TCP's shortest retransmission timeout.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Network {
    pub(crate) weather: Weather,
    pub(crate) wide: WideLinks,
    /// How much longer than usual a message takes on each link.
    pub(crate) distances: BTreeMap<Link, Duration>,
    /// How many bytes of bulk traffic a link carries in a second, if that is limited.
    pub(crate) bulk_rates: BTreeMap<Link, u64>,
    /// How many in a hundred of each node's packets are lost. TCP sends them again.
    pub(crate) packet_loss: BTreeMap<NodeId, u64>,
    /// Each link that was cut, and until when. A link goes one way.
    cut_until: BTreeMap<Link, Time>,
    connections: BTreeMap<(Link, Traffic), Connection>,
    latency: Duration,
    hint_percent: u64,
    /// For each kind of message on each link, and for its hints.
    dice: Streams<(Link, Option<Kind>)>,
}

#[derive(Default)]
struct Connection {
    last_sent: Time,
    /// In fair weather, a connection keeps its order.
    last_arrival: Time,
    /// When a link of limited rate has sent all that it was given.
    busy_until: Time,
    segments: Segments,
}

/// What befalls the messages on every link.
#[derive(Default)]
pub(crate) struct Weather {
    pub(crate) loss_percent: u64,
    pub(crate) duplicate_percent: u64,
    /// These are held back, so that later ones overtake them.
    pub(crate) delay_percent: u64,
}

impl Network {
    pub(super) fn new(plan: &Plan, mut dice: Dice) -> Self {
        Self {
            weather: Weather::default(),
            wide: WideLinks::new(plan.round_trips),
            cut_until: BTreeMap::new(),
            distances: BTreeMap::new(),
            bulk_rates: BTreeMap::new(),
            packet_loss: BTreeMap::new(),
            connections: BTreeMap::new(),
            latency: plan.latency,
            hint_percent: plan.hint_percent,
            dice: Streams::new(&mut dice),
        }
    }

    /// Loses all that any of `senders` sends to any of `receivers`. A longer cut stays in force.
    pub(crate) fn cut(&mut self, senders: &[NodeId], receivers: &[NodeId], until: Time) {
        for &from in senders {
            for &to in receivers {
                let end = self.cut_until.entry((from, to)).or_default();
                *end = until.max(*end);
            }
        }
    }

    pub(crate) fn separate(&mut self, some: &[NodeId], others: &[NodeId], until: Time) {
        self.cut(some, others, until);
        self.cut(others, some, until);
    }

    pub(crate) fn heal(&mut self) {
        self.weather = Weather::default();
        (self.wide.rate, self.wide.loss) = (None, None);
        self.cut_until.clear();
        self.distances.clear();
        self.bulk_rates.clear();
        self.packet_loss.clear();
    }

    /// The totals of a member's consensus connection to each seat.
    pub(super) fn segments(&self, node: NodeId) -> [Segments; SEATS] {
        let to = |seat| self.connections.get(&((node, node.colleague(seat)?), Traffic::Consensus));
        Seat::ALL.map(|seat| to(seat).map(|it| it.segments).unwrap_or_default())
    }

    pub(super) fn arrivals(
        &mut self,
        now: Time,
        link: Link,
        message: &Message,
        faults: &mut Counters<Injected>,
    ) -> Vec<Time> {
        if self.is_cut(now, link) {
            return Vec::new();
        }
        let stream = (link, Some(Kind::of(message)));
        if self.dice.of(stream).percent(self.weather.loss_percent) {
            faults.count(Injected::MessageLost);
            return Vec::new();
        }
        let sending_time = self.sending_time(now, link, message);
        let dice = self.dice.of(stream);
        let transit =
            transit(dice, self.latency) + self.distances.get(&link).copied().unwrap_or_default();
        let transit = transit + sending_time;
        let transit = transit + self.wide.carry(now, link, message);
        let loss = self.packet_loss.get(&link.0).copied().or(self.wide.loss_percent(link));
        let is_lost = loss.is_some_and(|it| dice.percent(it));
        let mut at = now + transit;
        if dice.percent(self.weather.delay_percent) {
            faults.count(Injected::MessageDelayed);
            at += delay(dice);
        } else {
            let connection = self.connections.entry((link, message.traffic())).or_default();
            at = connection.send(now, transit, is_lost);
        }
        if dice.percent(self.weather.duplicate_percent) {
            faults.count(Injected::MessageDuplicated);
            return vec![at, at + delay(dice)];
        }
        vec![at]
    }

    pub(super) fn hint_arrival(
        &mut self,
        now: Time,
        link: Link,
        faults: &mut Counters<Injected>,
    ) -> Option<Time> {
        let is_cut = self.is_cut(now, link);
        let dice = self.dice.of((link, None));
        if is_cut || !dice.percent(self.hint_percent) {
            faults.count(Injected::HintMissing);
            return None;
        }
        Some(now + self.latency + transit(dice, self.latency))
    }

    /// How long `message` takes to leave, behind those that were sent before it.
    fn sending_time(&mut self, now: Time, link: Link, message: &Message) -> Duration {
        let Some(rate) = self.bulk_rates.get(&link).filter(|_| message.traffic() == Traffic::Bulk)
        else {
            return Duration::ZERO;
        };
        let busy_until = &mut self.connections.entry((link, Traffic::Bulk)).or_default().busy_until;
        let length = Duration::from_micros(encoded_length(message) * 1_000_000 / rate);
        *busy_until = now.max(*busy_until) + length;
        *busy_until - now
    }

    fn is_cut(&self, now: Time, link: Link) -> bool {
        self.cut_until.get(&link).is_some_and(|&until| now < until)
    }
}

fn transit(dice: &mut Dice, latency: Duration) -> Duration {
    latency / 2 + dice.up_to(latency / 2)
}

fn delay(dice: &mut Dice) -> Duration {
    let most = dice.pick(&[5, 50, 500, 3000]);
    dice.millis(0..most)
}

impl Connection {
    /// When a message arrives. A lost one holds up those behind it. The next packet shows the loss,
    /// and is taken to follow as closely as this one followed the last.
    fn send(&mut self, now: Time, transit: Duration, is_lost: bool) -> Time {
        let gap = now - std::mem::replace(&mut self.last_sent, now);
        let stall = 2 * transit + gap.min(RETRANSMISSION_TIMEOUT);
        self.segments.sent += 1 + u32::from(is_lost);
        self.segments.lost += u32::from(is_lost);
        self.last_arrival = self.last_arrival.max(now + transit + stall * u32::from(is_lost));
        self.last_arrival
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{agenda::seconds, world::Committee};

    #[test]
    fn a_link_is_cut_until_its_longest_cut_ends() {
        let [from, to, ..] = Committee::Main.members();
        let mut network = Network::new(&Plan::quiet(1), Dice::new(0));
        for until in [2, 5, 1] {
            network.cut(&[from], &[to], seconds(until));
        }
        assert_eq!([4, 5].map(|now| network.is_cut(seconds(now), (from, to))), [true, false]);
    }
}
