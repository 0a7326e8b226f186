//! Reading the log of a member that is stopped, without repairing or changing anything.

use std::path::Path;

use kedge_committee::{Entry, LogIndex, Position};

use super::overwritten;
use super::recovery::{Damage, Replay};
use super::{Log, spares};
use crate::error::About;
use crate::{Disk, FolderDisk, Result, checkpoints};

/// The log in a data folder that no process is using.
#[derive(Clone, Debug)]
pub struct StoppedLog {
    /// The line that names the folder's node and ledger.
    pub owner: String,
    /// Where its newest sound checkpoint is, from which it would start.
    pub checkpoint: Position,
    /// The entries that a start would keep, after any that it still has from before the checkpoint.
    pub entries: Vec<Entry>,
    /// Entries that later ones have replaced, as far as its segments or saved copies show them.
    pub overwritten: Vec<Entry>,
    /// Whether it is seen that there may have been more of those.
    pub lacks_overwritten: bool,
    /// Whether the log does not lead on from that checkpoint, so that a start would drop all of it.
    pub is_adrift: bool,
    /// The places where the log could not be trusted.
    pub damage: Vec<Damage>,
}

impl StoppedLog {
    /// Reads the log in `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        let (disk, owner) = FolderDisk::open_as_found(folder)?;
        let mut names = disk.list().about("the data folder")?;
        let mut bases = checkpoints::find_sound(&disk)?;
        bases.insert(0, Position::default());
        names.retain(|name| spares::number_of(name).is_some());

        let checkpoint = bases.pop().unwrap_or_default();
        let mut entries = Vec::new();
        for base in bases {
            let mut earlier = Replay::run(&disk, &names, base)?.entries.unwrap_or_default();
            if let Some(end) = earlier.iter().position(|entry| entry.position == checkpoint) {
                earlier.truncate(end + 1);
                entries = earlier;
                break;
            }
        }
        let replay = Replay::run_noting(&disk, &names, checkpoint, Some(Vec::new()))?;
        let is_adrift = replay.entries.is_none();
        entries.extend(replay.entries.unwrap_or_default());
        let mut overwritten = overwritten_among(replay.written.unwrap_or_default());
        let saved = overwritten::read(&disk).about("the overwritten entries")?;
        overwritten.extend(saved.entries);
        overwritten.sort_by_key(|entry| (entry.position, entry.payload.clone()));
        overwritten.dedup();
        Ok(Self {
            owner,
            checkpoint,
            entries,
            overwritten,
            lacks_overwritten: saved.has_gaps,
            is_adrift,
            damage: replay.damage,
        })
    }
}

impl Log {
    /// Every entry that is legible in any segment on `disk`, in the order of writing. It changes
    /// nothing, and a running member may be appending meanwhile.
    pub fn written_entries(disk: &dyn Disk) -> Result<Vec<Entry>> {
        let mut names = disk.list().about("the data folder")?;
        names.retain(|name| spares::number_of(name).is_some());
        // No gap ends a log whose base is past all its entries.
        let base = Position { index: LogIndex(u64::MAX), ..Position::default() };
        Ok(Replay::run_noting(disk, &names, base, Some(Vec::new()))?.written.unwrap_or_default())
    }
}

fn overwritten_among(written: Vec<Entry>) -> Vec<Entry> {
    let (mut standing, mut overwritten) = (Vec::<Entry>::new(), Vec::new());
    for entry in written {
        let place = standing.partition_point(|it| it.position.index < entry.position.index);
        overwritten.extend(standing.drain(place..));
        standing.push(entry);
    }
    overwritten
}
