//! Two machines for one seat, of which one at a time is frozen.

use kedge_ledger::NodeId;

use super::{Due, Machine, Soundness, World};

/// A machine that is out of the world, with the jobs that it had under way.
pub(crate) struct Frozen {
    node: NodeId,
    machine: Machine,
    jobs: Vec<Due>,
}

impl World {
    /// An empty machine of the next generation for `node`, which has yet to be started.
    pub(crate) fn successor(&mut self, node: NodeId) -> Frozen {
        let mut machine = Machine::new(self.disk_time, &mut self.dice);
        machine.generation = self.machines[&node].generation.next();
        machine.soundness = Soundness::Recovering;
        Frozen { node, machine, jobs: Vec::new() }
    }

    /// Whether a client waits for an answer from `node`.
    pub(crate) fn is_asked(&self, node: NodeId) -> bool {
        !self.oracle.waiting_at(node).is_empty()
    }

    /// Wakes `other`, and freezes the machine that has its name. Nobody is told of either. Real links
    /// would shut a replaced machine out and tell it so, but here it gets all that is sent to its name.
    pub(crate) fn swap(&mut self, other: &mut Frozen) {
        let node = other.node;
        assert!(!self.is_asked(node), "the oracle could not tell which machine owes an answer");
        let jobs = self.agenda.take_all(|due| match *due {
            Due::Work(at, _) | Due::MidProof(at) | Due::Finish(at, ..) => at == node,
            _ => false,
        });
        for due in std::mem::replace(&mut other.jobs, jobs) {
            self.agenda.add(self.now, due);
        }
        std::mem::swap(self.machine(node), &mut other.machine);
        let wake = other.machine.process.as_mut().and_then(|process| process.wake.take());
        wake.into_iter().for_each(|slot| self.agenda.cancel(slot));
        self.wake_by(node, self.now);
    }
}
