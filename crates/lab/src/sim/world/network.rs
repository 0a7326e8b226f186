//! When a message arrives, and whether, and how often.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::NodeId;
use kedge_service::Counters;
use kedge_wire::{Message, Traffic};

use crate::sim::{agenda::Time, coverage::Injected, dice::Dice, plan::Plan};

/// From whom, and to whom.
type Link = (NodeId, NodeId);

pub(crate) struct Network {
    pub(crate) weather: Weather,
    /// Each link that was cut, and until when. A link goes one way.
    cut_until: BTreeMap<Link, Time>,
    /// In fair weather, a connection keeps its order.
    last_arrival: BTreeMap<(Link, Traffic), Time>,
    latency: Duration,
    hint_percent: u64,
    dice: Dice,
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
    pub(super) fn new(plan: &Plan, dice: Dice) -> Self {
        Self {
            weather: Weather::default(),
            cut_until: BTreeMap::new(),
            last_arrival: BTreeMap::new(),
            latency: plan.latency,
            hint_percent: plan.hint_percent,
            dice,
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
        self.cut_until.clear();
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
        if self.dice.percent(self.weather.loss_percent) {
            faults.count(Injected::MessageLost);
            return Vec::new();
        }
        let mut at = now + self.transit();
        if self.dice.percent(self.weather.delay_percent) {
            faults.count(Injected::MessageDelayed);
            at += self.delay();
        } else {
            let last = self.last_arrival.entry((link, message.traffic())).or_default();
            at = at.max(*last);
            *last = at;
        }
        if self.dice.percent(self.weather.duplicate_percent) {
            faults.count(Injected::MessageDuplicated);
            return vec![at, at + self.delay()];
        }
        vec![at]
    }

    pub(super) fn hint_arrival(
        &mut self,
        now: Time,
        link: Link,
        faults: &mut Counters<Injected>,
    ) -> Option<Time> {
        if self.is_cut(now, link) || !self.dice.percent(self.hint_percent) {
            faults.count(Injected::HintMissing);
            return None;
        }
        Some(now + self.latency + self.transit())
    }

    fn is_cut(&self, now: Time, link: Link) -> bool {
        self.cut_until.get(&link).is_some_and(|&until| now < until)
    }

    fn transit(&mut self) -> Duration {
        self.latency / 2 + self.dice.up_to(self.latency / 2)
    }

    fn delay(&mut self) -> Duration {
        let most = self.dice.pick(&[5, 50, 500, 3000]);
        self.dice.millis(0..most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::{agenda::seconds, world::Committee};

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
