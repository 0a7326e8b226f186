//! What the operator's folder knows of each committee's first start.
//!
//! That a committee has started stays true in any copy of the folder. That it has not is true only of
//! the folder that would have started it, so that list names its folder, and is void in any other.

use std::{fs, io::ErrorKind, os::unix::fs::MetadataExt, time::UNIX_EPOCH};

use anyhow::{Context, Result};
use kedge_ledger::{NodeId, Registry, SEATS, Seat, ShardId};

use super::{Ledger, OPERATOR, PUBLIC, write_file};

/// The committees that have been started from the genesis, one name on each line.
const BOOTSTRAPPED: &str = "operator/bootstrapped";
/// The folder's fingerprint, and then the committees that have never been given the operator's word.
const UNSTARTED: &str = "operator/unstarted";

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
        Ok(text.strip_prefix(&self.fingerprint()?).map(parse).unwrap_or_default())
    }

    pub(crate) fn set_unstarted(&self, committees: &[Committee]) -> Result<()> {
        Ok(write_file(
            &self.folder.join(UNSTARTED),
            self.fingerprint()? + &lines(committees),
            PUBLIC,
        )?)
    }

    /// A line that no copy of the folder shares, unless the whole file system is copied.
    fn fingerprint(&self) -> Result<String> {
        let folder = fs::metadata(self.folder.join(OPERATOR))?;
        let born = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", folder.ino(), born.unwrap_or_default().as_nanos()))
    }

    pub(super) fn read_or_nothing(&self, name: &str) -> Result<String> {
        let path = self.folder.join(name);
        match kedge_text::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            result => result.with_context(|| format!("cannot read {}", path.display())),
        }
    }
}

fn parse(text: &str) -> Vec<Committee> {
    text.lines().filter_map(Committee::from_name).collect()
}

fn lines(committees: &[Committee]) -> String {
    committees.iter().map(|it| it.name() + "\n").collect()
}
