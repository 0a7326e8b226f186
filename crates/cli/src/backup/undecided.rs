//! Which entries a restore undoes. An entry is kept only if the backup has all of it, with its decision.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kedge_ledger::{EntryId, ShardId, TravellingEntry};
use kedge_service::Usage;
use kedge_teller_server::OldKey;

use super::{folder::Folder, keys::KeyList, notes::Notes, rows::Row};

/// The entries whose legs all go back, so that a resend may run them again.
///
/// An entry that is in flight to a shard which is behind may have gone on from there, and been decided
/// on a shard which is not. Only the `lists` of keys tell, so unless they `are_whole` it is kept.
pub(super) fn find(
    in_flight: &[TravellingEntry],
    notes: &Notes,
    (lists, are_whole): (&[(&Folder, ShardId, KeyList)], bool),
) -> Result<BTreeSet<EntryId>> {
    let mut undecided = BTreeSet::from_iter(in_flight.iter().map(|it| it.id));
    let gone_on = notes.unsent_entries().map(|it| it.id).filter(|it| undecided.contains(it));
    let name = |id: EntryId| ((OldKey::new(id.key, Usage::SetOut), id.origin.block()), id);
    let sought = BTreeMap::from_iter(gone_on.map(name));
    if !are_whole {
        sought.values().for_each(|id| _ = undecided.remove(id));
    } else if !sought.is_empty() {
        for &(folder, shard, list) in lists {
            list.read((folder, shard), |_, row| {
                if let Row::Decision(key, first_block) = row
                    && let Some(id) = sought.get(&(key.with(Usage::SetOut), first_block))
                {
                    undecided.remove(id);
                }
                Ok(())
            })?;
        }
    }
    undecided.extend(notes.decided().map(|(id, _)| id));
    Ok(undecided)
}
