//! Checks that no checkpoint is written before three archives have synced the blocks behind it.
//!
//! Until a member has a checkpoint past a block, its log has that block's entries. So with the
//! check that each entry reaches three logs, this shows that a final block is always on three disks.
//! Every seed of the simulator has it. Scenarios do not, since some destroy history on purpose.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{MAJORITY, NodeId};
use kedge_store::{Archive, Checkpoints};

use super::{Committee, Soundness, World};
use crate::oracle::{Check, require};

/// What is known of one committee's archives.
#[derive(Default)]
pub(crate) struct Archives {
    /// The slots up to here have passed.
    checked: u64,
    /// For each later one, all that have ever synced it. Some may have lost their disks since.
    holders: BTreeMap<u64, BTreeSet<NodeId>>,
}

impl World {
    pub(crate) fn watch_archives(&mut self) {
        self.archives = Some(Default::default());
    }

    /// Notes what `node`'s archive would hold after a loss of power.
    pub(super) fn survey_archive(&mut self, node: NodeId) {
        let (Some(all), Some(committee)) = (&mut self.archives, Committee::of(node)) else {
            return;
        };
        let (known, disk) = (all.entry(committee).or_default(), self.machines[&node].disk.fork());
        let archive = Archive::open(disk.shared(), &self.settings.store).expect("a copy is sound");
        for slot in known.checked + 1..=archive.last().unwrap_or(0).max(archive.pruned()) {
            if archive.contains(slot) || slot <= archive.pruned() {
                known.holders.entry(slot).or_default().insert(node);
            }
        }
    }

    /// `node` may just have written a checkpoint.
    pub(super) fn check_archives(&mut self, node: NodeId) -> Check {
        let committee = Committee::of(node).filter(|_| self.archives.is_some());
        let Some((committee, newest)) =
            committee.and_then(|it| Some((it, self.newest_slot(node)?)))
        else {
            return Ok(());
        };
        let members = committee.members();
        members.iter().for_each(|&member| self.survey_archive(member));
        let known =
            self.archives.as_mut().and_then(|it| it.get_mut(&committee)).expect("it is surveyed");
        for slot in known.checked + 1..=newest {
            let holders = known.holders.remove(&slot).unwrap_or_default();
            let counts = |it: &&NodeId| {
                // A traitor's is one of the two disks that may be lost, whatever it says it has synced.
                holders.contains(it)
                    || self.traitor == Some(**it)
                    || self.machines[it].soundness != Soundness::Sound
            };
            let copies = members.iter().filter(counts).count();
            require!(
                copies >= MAJORITY,
                "P3",
                "{node} has a checkpoint past slot {slot}, which is in {copies} archives"
            );
        }
        known.checked = known.checked.max(newest);
        Ok(())
    }

    /// The last slot that is behind `node`'s newest checkpoint.
    fn newest_slot(&self, node: NodeId) -> Option<u64> {
        let disk = self.machines[&node].disk.fork().shared();
        let checkpoints = Checkpoints::open(disk, &self.settings.store).ok()?;
        let slot = |reader: &mut dyn std::io::Read| match node {
            NodeId::Shard(shard, _) => {
                let chain = kedge_shard::Checkpoint::read(&self.genesis, shard, reader).ok()?;
                Some(chain.archived().0)
            }
            _ => {
                Some(kedge_anchor::Checkpoint::read(&self.genesis, reader).ok()?.certified()?.0 + 1)
            }
        };
        checkpoints.read(*checkpoints.list().first()?, |reader| Ok(slot(reader))).ok()?
    }
}
