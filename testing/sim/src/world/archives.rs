//! Checks that no checkpoint is written before three archives have synced the blocks behind it,
//! and that each one loads.
//!
//! Until a member has a checkpoint past a block, its log has that block's entries. So with the
//! check that each entry reaches three logs, this shows that a final block is always on three disks.
//! Every seed of the simulator has it. Scenarios do not, since some destroy history on purpose.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use kedge_ledger::{MAJORITY, NodeId, ThisThread};
use kedge_shard::CheckpointReader;
use kedge_store::{Archive, Checkpoints, StoreError};

use super::{Committee, Soundness, World};
use crate::oracle::{Check, broken, require};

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
        let Some(committee) = Committee::of(node).filter(|_| self.archives.is_some()) else {
            return Ok(());
        };
        let Some(newest) = self.newest_slot(node)? else { return Ok(()) };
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
                copies >= MAJORITY || self.store.as_ref().is_some_and(|it| it.has(committee, slot)),
                "P3",
                "{node} has a checkpoint past slot {slot}, which is in {copies} archives"
            );
        }
        known.checked = known.checked.max(newest);
        Ok(())
    }

    /// The last slot that is behind `node`'s newest checkpoint, unless that cannot be read. One that
    /// is intact must load, or the node could not start again.
    pub(crate) fn newest_slot(&self, node: NodeId) -> Check<Option<u64>> {
        let disk = self.machines[&node].disk.fork().shared();
        let Ok(checkpoints) = Checkpoints::open(disk, &self.settings.store) else {
            return Ok(None);
        };
        let Some(&newest) = checkpoints.list().first() else { return Ok(None) };
        match checkpoints.read(newest, |stream| self.load(node, stream)) {
            Err(error @ StoreError::Contents { .. }) => broken!("P3", "at {node}, {error}"),
            slot => Ok(slot.ok().flatten()),
        }
    }

    fn load(&self, node: NodeId, stream: &mut dyn io::Read) -> io::Result<Option<u64>> {
        let NodeId::Shard(shard, _) = node else {
            let chain = kedge_anchor::Checkpoint::read(&self.genesis, stream);
            return Ok(chain.map_err(io::Error::other)?.certified().map(|height| height.0 + 1));
        };
        let (origin, mut bytes) = (self.fixture.origin(shard), Vec::new());
        let mut reader = CheckpointReader::new(Arc::new(move || Ok(origin.sealed().table())));
        stream.read_to_end(&mut bytes)?;
        reader.push(&bytes, &ThisThread);
        let chain = reader.finish(&self.genesis, shard, &ThisThread).map_err(io::Error::other)?;
        Ok(Some(chain.archived().0))
    }
}
