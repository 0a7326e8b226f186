//! Hosts that steal their machines' processors in bursts, as `scripts/stolen.py` does to real processes.

use std::time::Duration;

use kedge_ledger::NodeId;

use super::World;
use crate::{
    agenda::{Time, seconds},
    dice::Dice,
};

/// Quantiles of a machine's stolen share in a crowd, after those of the full-size run.
const CROWD: [(u64, u64); 5] = [(0, 0), (50, 10), (88, 25), (97, 45), (100, 66)];

/// When one node is next stopped, and what it loses until when.
pub(crate) struct Thief {
    node: NodeId,
    dice: Dice,
    pub(crate) next_at: Time,
    /// Whether the kernel counts what it takes, as it does for a hypervisor.
    pub(crate) is_counted: bool,
    percent: u64,
    until: Time,
    /// The mean length of a spell of theft, and when this one ends. Twice as much calm follows each.
    spell: Option<(Duration, Time)>,
}

impl Thief {
    /// With a `percent` of zero it draws one as in a crowd, and again every ten seconds.
    pub(crate) fn new(now: Time, (node, percent): (NodeId, u64), dice: Dice) -> Self {
        let until = if percent == 0 { now } else { Time::MAX };
        Self { node, dice, next_at: now, is_counted: false, percent, until, spell: None }
    }

    /// It steals only a third of the time, in spells of this mean length.
    pub(crate) fn in_spells(mut self, length: Duration) -> Self {
        self.spell = Some((length, self.next_at + self.exponential(length)));
        self
    }

    /// Stops its node if that is due, for a `burst` on average.
    pub(crate) fn strike(&mut self, world: &mut World, burst: Duration) {
        let now = world.now;
        if now >= self.until {
            let at = self.dice.within(0..100);
            let pair = CROWD.windows(2).find(|it| at < it[1].0).expect("they reach 100");
            let ((low, least), (high, most)) = (pair[0], pair[1]);
            self.percent = (least + (most - least) * (at - low) / (high - low)).max(1);
            self.until = now + seconds(10);
        }
        if now >= self.next_at {
            let length = self.exponential(burst);
            world.steal(self.node, length);
            world.machine(self.node).stolen += length * u32::from(self.is_counted);
            let rest = burst * (100 - self.percent as u32) / self.percent as u32;
            self.next_at = now + length + self.exponential(rest);
            if let Some((length, _)) = self.spell.filter(|it| self.next_at >= it.1) {
                let calm = self.exponential(2 * length);
                self.next_at += calm;
                self.spell = Some((length, self.next_at + self.exponential(length)));
            }
        }
    }

    fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(self.dice.within(1..10_000) as f64 / 10_000.0).ln())
    }
}

impl World {
    /// Pauses `node` as a host does that steals its processors, so its proofs stand still too.
    pub(crate) fn steal(&mut self, node: NodeId, length: Duration) {
        self.pause(node, self.now + length);
        let process = self.machines.get_mut(&node).and_then(|it| it.process.as_mut());
        for (start, end) in process.into_iter().flat_map(|it| it.proofs.values_mut()) {
            if let Some(finish) = self.agenda.take_if(*end, |_| true) {
                (*start, *end) = (*start + length, self.agenda.add(end.at + length, finish));
            }
        }
    }
}
