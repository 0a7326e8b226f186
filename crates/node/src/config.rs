//! A node's folder: who it is, its secrets and its settings. A node writes only to `state` in it.

use std::{
    error::Error,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use kedge_client::{FileError, read_genesis, read_seed};
use kedge_ledger::{Edition, Format, Generation, Genesis, NodeId, RosterEvidence, SecretKey};
use serde::{Deserialize, Serialize};
use toml::Table;

use crate::{Addresses, Assignment, Credentials, NodeError, Settings, generation_in};

/// The names of the files in a node's folder.
pub mod file {
    /// A [`NodeFile`](super::NodeFile).
    pub const SETTINGS: &str = "node.toml";
    /// The ledger's charter.
    pub const GENESIS: &str = "genesis.bin";
    /// The seed of the key that the node signs with. It is secret.
    pub const KEY: &str = "node.key";
    /// The generation of the machine. A seat's first has 0, and so does one with no such file.
    pub const GENERATION: &str = "generation";
    /// The node's key for TLS. It is secret.
    pub const TLS_KEY: &str = "tls.key";
    /// The node's certificate.
    pub const CERTIFICATE: &str = "certificate.pem";
    /// The authority's certificate.
    pub const AUTHORITY: &str = "authority.pem";
    /// Evidence of a roster to start from, if the ledger had retired a main key by then.
    pub const ROSTER: &str = "roster.bin";
    /// The peers' [`Addresses`](crate::Addresses).
    pub const PEERS: &str = "peers.toml";
    /// The accounts that a member's shard starts from.
    pub const ACCOUNTS: &str = "accounts.bin";
    /// The only folder in it to which the node writes.
    pub const STATE: &str = "state";
    /// The mark that a member leaves when it first takes part in its committee.
    pub const HAS_RUN: &str = "state/has-run";
    /// The latest time that the node is sure of, in seconds since 1970.
    pub const TIME: &str = "state/time";
}

/// `node.toml`, as it is written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeFile {
    /// Who the node is.
    pub node: NodeId,
    /// The zone that its machine is in, which it shows in its status.
    pub zone: Option<String>,
    /// Its data folder, relative to this file.
    pub data: PathBuf,
    /// Where it listens, which may differ from where others find it.
    pub listen: Listen,
    /// The [`Settings`] that differ from their defaults.
    #[serde(flatten)]
    pub settings: Table,
}

/// A node's two ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// For other nodes.
    pub peers: SocketAddr,
    /// For clients.
    pub clients: SocketAddr,
}

/// All that is needed to run a node.
pub struct Config {
    /// Who it is.
    pub node: NodeId,
    /// Its data folder.
    pub data: PathBuf,
    /// The version of the program, for its status.
    pub version: String,
    /// Which of its seat's machines it is.
    pub generation: Generation,
    pub(crate) zone: Option<String>,
    pub(crate) folder: PathBuf,
    pub(crate) listen: Listen,
    /// What its file and any assignments say.
    pub settings: Settings,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) key: SecretKey,
    pub(crate) credentials: Credentials,
    pub(crate) addresses: Addresses,
}

impl Config {
    /// Reads a `node.toml` with `assignments` on top, and the files beside it.
    pub fn load(path: &Path, assignments: &[Assignment]) -> Result<Self, NodeError> {
        let NodeFile { node, zone, data, listen, settings } = parse(path, |text| {
            let mut table: Table = toml::from_str(text)?;
            assignments.iter().for_each(|assignment| assignment.apply(&mut table));
            table.try_into()
        })?;
        let settings = Settings::from_table(settings)?;

        let folder = path.parent().unwrap_or(Path::new("")).to_owned();
        let genesis = Arc::new(read_genesis(&folder.join(file::GENESIS))?);
        let key = SecretKey::from_seed(read_seed(&folder.join(file::KEY))?);
        let addresses = parse(&folder.join(file::PEERS), |text| toml::from_str(text))?;
        let credentials = Credentials {
            authority: read_text(&folder.join(file::AUTHORITY))?,
            certificate: read_text(&folder.join(file::CERTIFICATE))?,
            key: read_text(&folder.join(file::TLS_KEY))?,
        };
        // Only the roster names a later key. A certificate that cannot be read is reported when it is used.
        let has_first_key = generation_in(&credentials.certificate)
            .is_ok_and(|generation| generation.key_edition() == Edition(0));
        if has_first_key && genesis.registry.key(node).is_some_and(|it| it != key.public()) {
            return Err(NodeError::WrongKey { node, path: folder.join(file::KEY) });
        }
        Ok(Self {
            node,
            data: folder.join(data),
            version: env!("CARGO_PKG_VERSION").into(),
            generation: read_generation(&folder)?,
            zone,
            folder,
            listen,
            settings,
            genesis,
            key,
            credentials,
            addresses,
        })
    }

    /// The roster that the operator has put in its folder. Without it, the node is only as wary as
    /// its data folder makes it, so a damaged one is no reason to stay down.
    pub(crate) fn first_roster(&self) -> Option<Arc<RosterEvidence>> {
        let path = self.folder.join(file::ROSTER);
        let read = std::fs::read(&path).ok().and_then(|it| RosterEvidence::decode(&it).ok());
        let sound = read.filter(|it| it.check(&self.genesis).is_ok());
        if sound.is_none() && path.exists() {
            tracing::warn!("{} is not a roster of this ledger's; copy it again", path.display());
        }
        sound.map(Arc::new)
    }
}

/// The generation of the machine that a node's folder is for.
pub fn read_generation(folder: &Path) -> Result<Generation, FileError> {
    match parse(&folder.join(file::GENERATION), |text| text.trim().parse()) {
        Err(error) if error.source.kind() == io::ErrorKind::NotFound => Ok(Generation(0)),
        read => read,
    }
}

fn read_text(path: &Path) -> Result<String, FileError> {
    kedge_text::read_to_string(path).map_err(|source| FileError { path: path.into(), source })
}

fn parse<T, E: Error + Send + Sync + 'static>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    let parsed = parse(&read_text(path)?);
    parsed.map_err(|error| FileError { path: path.into(), source: io::Error::other(error) })
}
