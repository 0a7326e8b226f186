//! Reading the log of a member that is stopped, without repairing or changing anything.

use std::path::Path;

use kedge_committee::{Entry, Position};

use super::recovery::{Damage, Replay};
use super::spares;
use crate::error::About;
use crate::{Disk, FolderDisk, Result, checkpoints};

/// The log in a data folder that no process is using.
#[derive(Clone, Debug)]
pub struct StoppedLog {
    /// The line that names the folder's node and ledger.
    pub owner: String,
    /// Where its newest checkpoint is.
    pub checkpoint: Position,
    /// The entries that a start would keep, after any that it still has from before the checkpoint.
    pub entries: Vec<Entry>,
    /// The places where the log could not be trusted.
    pub damage: Vec<Damage>,
}

impl StoppedLog {
    /// Reads the log in `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        let (disk, owner) = FolderDisk::open_as_found(folder)?;
        let mut names = disk.list().about("the data folder")?;
        let mut bases = Vec::from_iter(names.iter().filter_map(|it| checkpoints::parse_name(it)));
        bases.push(Position::default());
        bases.sort_by_key(|base| base.index);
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
        let replay = Replay::run(&disk, &names, checkpoint)?;
        entries.extend(replay.entries.unwrap_or_default());
        Ok(Self { owner, checkpoint, entries, damage: replay.damage })
    }
}
