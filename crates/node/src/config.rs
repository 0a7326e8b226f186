//! A node's folder: who it is, its secrets and its settings. A node writes only to `state` in it.

use std::{
    error::Error,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use kedge_client::{FileError, read_genesis, read_seed};
use kedge_ledger::{
    Edition, Format, Generation, Genesis, NodeId, RosterEvidence, SecretKey, SpareId,
};
use serde::{Deserialize, Deserializer, Serialize, de};
use toml::Table;

use crate::{Addresses, Assignment, Credentials, NodeError, Settings, generation_in, pki::Tls};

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
    /// The token with which a spare reads the roster. It is secret.
    pub const TOKEN: &str = "token";
    /// Evidence of the roster that has given a spare its seat.
    pub const SEAT: &str = "state/seat.bin";
    /// The only folder in it to which the node writes.
    pub const STATE: &str = "state";
    /// The mark that a member leaves when it first takes part in its committee.
    pub const HAS_RUN: &str = "state/has-run";
    /// The latest time that the node is sure of, in seconds since 1970.
    pub const TIME: &str = "state/time";
    /// The places where a member has had its object store.
    pub const STORES: &str = "state/stores.toml";
}

/// `node.toml`, as it is written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeFile<Name = NodeId> {
    /// Who the node is.
    pub node: Name,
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

/// What a machine's folder calls it.
#[derive(Clone, Copy)]
pub(crate) enum Name {
    Node(NodeId),
    Spare(SpareId),
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        let as_node = |_| name.parse().map(Self::Node).map_err(de::Error::custom);
        name.parse().map(Self::Spare).or_else(as_node)
    }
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
    /// The roster that gave it its seat, if it was a spare.
    pub(crate) refill: Option<Arc<RosterEvidence>>,
}

/// What a node's folder and a spare's both hold.
pub(crate) struct Folder {
    pub(crate) path: PathBuf,
    pub(crate) file: NodeFile<Name>,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) key: SecretKey,
    pub(crate) addresses: Addresses,
    settings: Settings,
}

impl Folder {
    /// Reads a `node.toml` with `assignments` on top, and the files beside it.
    pub(crate) fn load(path: &Path, assignments: &[Assignment]) -> Result<Self, NodeError> {
        let file: NodeFile<Name> = parse(path, |text| {
            let mut table: Table = toml::from_str(text)?;
            assignments.iter().for_each(|assignment| assignment.apply(&mut table));
            table.try_into()
        })?;
        let folder = path.parent().unwrap_or(Path::new("")).to_owned();
        Ok(Self {
            settings: Settings::from_table(file.settings.clone())?,
            genesis: Arc::new(read_genesis(&folder.join(file::GENESIS))?),
            key: SecretKey::from_seed(read_seed(&folder.join(file::KEY))?),
            addresses: parse(&folder.join(file::PEERS), |text| toml::from_str(text))?,
            path: folder,
            file,
        })
    }

    pub(crate) fn credentials(&self) -> Result<Credentials, FileError> {
        Ok(Credentials {
            authority: read_text(&self.path.join(file::AUTHORITY))?,
            certificate: read_text(&self.path.join(file::CERTIFICATE))?,
            key: read_text(&self.path.join(file::TLS_KEY))?,
        })
    }

    /// The seat and the generation that a refill in `evidence` gives to this folder's key.
    pub(crate) fn seat_in(&self, evidence: &RosterEvidence) -> Option<(NodeId, Generation)> {
        let (_, own) =
            evidence.roster.refills().find(|(_, it)| it.spare.key == self.key.public())?;
        evidence.roster.seat_of_spare(own.spare.id)
    }

    /// The evidence of that seat, if the folder has any.
    pub(crate) fn refill(&self) -> Option<Arc<RosterEvidence>> {
        let kept = |name| read_roster(&self.path.join(name), &self.genesis);
        [file::SEAT, file::ROSTER]
            .into_iter()
            .filter_map(kept)
            .find(|it| self.seat_in(it).is_some())
    }
}

impl Config {
    /// Reads a `node.toml` with `assignments` on top, and the files beside it. A spare's folder is that
    /// of the member whose seat it has taken.
    pub fn load(path: &Path, assignments: &[Assignment]) -> Result<Self, NodeError> {
        let folder = Folder::load(path, assignments)?;
        let (credentials, refill) = (folder.credentials()?, folder.refill());
        let (node, generation) =
            match (folder.file.node, refill.as_ref().and_then(|it| folder.seat_in(it))) {
                (Name::Spare(_), Some(seat)) => seat,
                (Name::Spare(id), None) => return Err(NodeError::Unseated(id)),
                (Name::Node(node), Some((_, generation)))
                    if !folder.path.join(file::GENERATION).exists() =>
                {
                    (node, generation)
                }
                (Name::Node(node), _) => (node, read_generation(&folder.path)?),
            };
        let Folder { path: folder, file, genesis, key, addresses, settings } = folder;
        let NodeFile { zone, data, listen, .. } = file;
        // Only the roster names a later key. A certificate that cannot be read is reported when it is used.
        let has_first_key = refill.is_none()
            && generation_in(&credentials.certificate)
                .is_ok_and(|generation| generation.key_edition() == Edition(0));
        if has_first_key && genesis.registry.key(node).is_some_and(|it| it != key.public()) {
            return Err(NodeError::WrongKey { node, path: folder.join(file::KEY) });
        }
        Ok(Self {
            node,
            data: folder.join(data),
            version: env!("CARGO_PKG_VERSION").into(),
            generation,
            zone,
            folder,
            listen,
            settings,
            genesis,
            key,
            credentials,
            addresses,
            refill,
        })
    }

    pub(crate) fn tls(&self) -> Result<Tls, NodeError> {
        let roster = self.refill.as_ref().map(|it| it.roster.clone());
        Ok(Tls::with_roster(self.node, &self.credentials, roster)?)
    }

    /// The roster that the operator has put in its folder. Without it, the node is only as wary as
    /// its data folder makes it, so a damaged one is no reason to stay down.
    pub(crate) fn first_roster(&self) -> Option<Arc<RosterEvidence>> {
        let given = read_roster(&self.folder.join(file::ROSTER), &self.genesis);
        given.into_iter().chain(self.refill.clone()).max_by_key(|it| it.roster.edition())
    }
}

/// The evidence of a roster that a file holds, if it is there and sound.
pub fn read_roster(path: &Path, genesis: &Genesis) -> Option<Arc<RosterEvidence>> {
    let read = std::fs::read(path).ok().and_then(|it| RosterEvidence::decode(&it).ok());
    let sound = read.filter(|it| it.check(genesis).is_ok());
    if sound.is_none() && path.exists() {
        tracing::warn!("{} is not a roster of this ledger's; copy it again", path.display());
    }
    sound.map(Arc::new)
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

pub(crate) fn parse<T, E: Error + Send + Sync + 'static>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    let parsed = parse(&read_text(path)?);
    parsed.map_err(|error| FileError { path: path.into(), source: io::Error::other(error) })
}
