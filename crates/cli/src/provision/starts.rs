//! What the operator's folder knows of each committee's first start.
//!
//! That a committee has started stays true in any copy of the folder. That it has not is true only of
//! the folder that would have started it, so that list names its folder, and is void in any other.
//! It names its own file too, so it is also void when a backup is put back into the same folder.

use std::{
    fs::{self, Metadata},
    io::{ErrorKind, Write},
    os::unix::fs::MetadataExt,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use kedge_files::{PUBLIC, draft_in, sync, write_file};
use kedge_ledger::{NodeId, Registry, SEATS, Seat, ShardId};

use super::{Ledger, OPERATOR};

/// The committees that have been started from the genesis, one name on each line.
const BOOTSTRAPPED: &str = "operator/bootstrapped";
/// The fingerprints of the folder and of this file, and then the committees that have never been given
/// the operator's word.
const UNSTARTED: &str = "operator/unstarted";
/// Begins the line with the file's fingerprint.
const FILE_LABEL: &str = "file ";

/// The committee of a shard, or for `None` of the main shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Committee(pub(crate) Option<ShardId>);

impl Committee {
    pub(crate) fn all(registry: &Registry) -> impl Iterator<Item = Self> + use<> {
        [None].into_iter().chain(ShardId::first(registry.committees.len()).map(Some)).map(Self)
    }

    pub(crate) fn members(self) -> [NodeId; SEATS] {
        Seat::ALL.map(|seat| self.0.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat)))
    }

    pub(crate) fn name(self) -> String {
        self.0.map_or_else(|| "main".to_owned(), |shard| format!("shard-{shard}"))
    }

    fn from_name(name: &str) -> Option<Self> {
        match format!("{name}-0").parse().ok()? {
            NodeId::Main(_) => Some(Self(None)),
            NodeId::Shard(shard, _) => Some(Self(Some(shard))),
            NodeId::Verifier(_) => None,
        }
    }
}

impl Ledger {
    /// The committees that are known to have been started from the genesis.
    pub(crate) fn bootstrapped(&self) -> Result<Vec<Committee>> {
        Ok(parse(&self.read_or_nothing(BOOTSTRAPPED)?))
    }

    pub(crate) fn set_bootstrapped(&self, committees: &[Committee]) -> Result<()> {
        Ok(write_file(&self.folder.join(BOOTSTRAPPED), lines(committees), PUBLIC)?)
    }

    /// The committees that this very folder has made or admitted, and has not yet tried to start.
    pub(crate) fn unstarted(&self) -> Result<Vec<Committee>> {
        let text = self.read_or_nothing(UNSTARTED)?;
        let fingerprint_of = |name| fs::metadata(self.folder.join(name)).map(|it| fingerprint(&it));
        let Some(mut list) = text.strip_prefix(&fingerprint_of(OPERATOR)?) else {
            return Ok(Vec::new());
        };
        if let Some(labelled) = list.strip_prefix(FILE_LABEL) {
            list = labelled.strip_prefix(&fingerprint_of(UNSTARTED)?).unwrap_or_default();
        }
        Ok(parse(list))
    }

    pub(crate) fn set_unstarted(&self, committees: &[Committee]) -> Result<()> {
        let (folder, path) = (self.folder.join(OPERATOR), self.folder.join(UNSTARTED));
        let write = || {
            let mut draft = draft_in(&folder, PUBLIC)?;
            let of_folder = fingerprint(&fs::metadata(&folder)?);
            let of_file = fingerprint(&draft.as_file().metadata()?);
            write!(draft, "{of_folder}{FILE_LABEL}{of_file}{}", lines(committees))?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            sync(&folder)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn read_or_nothing(&self, name: &str) -> Result<String> {
        let path = self.folder.join(name);
        match kedge_text::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            result => result.with_context(|| format!("cannot read {}", path.display())),
        }
    }
}

/// A line that no copy of a file or folder shares, unless the whole file system is copied.
fn fingerprint(found: &Metadata) -> String {
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", found.ino(), born.unwrap_or_default().as_nanos())
}

fn parse(text: &str) -> Vec<Committee> {
    text.lines().filter_map(Committee::from_name).collect()
}

fn lines(committees: &[Committee]) -> String {
    committees.iter().map(|it| it.name() + "\n").collect()
}
