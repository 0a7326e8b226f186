//! `cluster.toml`: all that a client needs in order to find a ledger and to trust it.
//!
//! ```toml
//! genesis = "genesis.bin"        # paths are relative to this file
//! authority = "authority.pem"    # the certificate of the ledger's own CA
//! token = "kedge_01..."
//! edition = 3                    # optional: [nodes] is as of this edition of the roster
//! operator_key = "operator.key"  # optional: opens accounts, and signs instructions to nodes
//! token_key = "kedgekey_01..."   # optional: signs instructions, and nothing else
//!
//! [trial]                        # optional: accounts whose keys follow from one seed
//! seed = "accounts.seed"
//! accounts = 1000
//! custodial = false
//!
//! [retired]                      # optional: certificates of earlier generations are revoked
//! shard-0-0 = 1799147266000
//!
//! [nodes]                        # one that is up is enough: it tells where the others are
//! main-0 = "10.0.0.1:7100"
//! shard-0-0 = "ledger-7.example.com:7100"
//! ```
//!
//! The genesis file holds an encoded [`Charter`]. A key or seed file holds 64 hexadecimal digits.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kedge_api::{Token, TokenKey};
use kedge_files::{SECRET, WriteError, create_file, write_file};
use kedge_ledger::{
    AccountId, Charter, Edition, Format, Generation, Genesis, NodeId, PublicKey, SecretKey,
};
use serde::{Deserialize, Serialize};

/// A ledger as a client knows it.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// What all evidence is checked against.
    pub genesis: Arc<Genesis>,
    /// The certificate, in PEM, of the authority that issued the nodes' certificates.
    pub authority: String,
    /// The `host:port` at which each node serves clients.
    pub nodes: BTreeMap<NodeId, String>,
    /// Addresses from later editions of the roster take the place of those.
    pub edition: Edition,
    /// For each node that has been replaced, the least generation that its certificate must have.
    pub retired: BTreeMap<NodeId, Generation>,
    /// What is shown to the nodes.
    pub token: Token,
    /// What signs instructions to nodes, for a holder who has not got the operator's key.
    pub token_key: Option<TokenKey>,
    /// The key that opens accounts, if this is the operator's file.
    pub operator: Option<SecretKey>,
    /// The seeded accounts. On a real ledger that is the treasury alone.
    pub trial: Option<Trial>,
}

/// Accounts whose keys all follow from one seed: the treasury, and 1 to `accounts`.
#[derive(Clone, Copy, derive_more::Debug, PartialEq, Eq)]
pub struct Trial {
    /// What the keys are derived from.
    #[debug(skip)]
    pub seed: [u8; 32],
    /// The number of the last account at genesis.
    pub accounts: u64,
    /// Whether accounts 1 to `accounts` all have the key of account 1.
    pub custodial: bool,
}

impl Trial {
    /// The key of `account`. One that is opened later gets a key of its own.
    pub fn key(&self, account: AccountId) -> SecretKey {
        SecretKey::derive(&self.seed, self.key_holder(account))
    }

    /// The account whose key `account` has: itself, or the custodian's.
    pub fn key_holder(&self, account: AccountId) -> AccountId {
        let in_custody = self.custodial && (1..=self.accounts).contains(&account.get());
        AccountId::new(1).ok().filter(|_| in_custody).unwrap_or(account)
    }
}

/// The file as it is written, with paths in place of what they hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The authority's certificate.
    pub authority: PathBuf,
    /// What is shown to the nodes.
    pub token: Token,
    /// What signs instructions to nodes, for a holder who has not got the operator's key.
    pub token_key: Option<TokenKey>,
    /// The edition of the roster that `nodes` is as of.
    #[serde(default)]
    pub edition: Edition,
    /// The file with the seed of the operator's key.
    pub operator_key: Option<PathBuf>,
    /// The seeded accounts.
    pub trial: Option<TrialFile>,
    /// For each node that has been replaced, the least generation that its certificate must have.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired: BTreeMap<NodeId, Generation>,
    /// The `host:port` at which each node serves clients.
    pub nodes: BTreeMap<NodeId, String>,
}

/// A [`Trial`] as it is written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrialFile {
    /// The file with the seed.
    pub seed: PathBuf,
    /// The number of the last account at genesis.
    pub accounts: u64,
    /// Whether accounts 1 to `accounts` all have the key of account 1.
    #[serde(default)]
    pub custodial: bool,
}

/// A file cannot be read or written, or makes no sense.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}", path.display())]
pub struct FileError {
    /// Which file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub source: io::Error,
}

impl From<WriteError> for FileError {
    fn from(WriteError { path, source }: WriteError) -> Self {
        Self { path, source }
    }
}

impl Cluster {
    /// Reads a cluster file, and the files that it names.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let file = ClusterFile::load(path)?;
        let beside = |name: &Path| path.parent().unwrap_or(Path::new("")).join(name);
        let trial = |TrialFile { seed, accounts, custodial }| {
            read_seed(&beside(&seed)).map(|seed| Trial { seed, accounts, custodial })
        };
        let operator = file.operator_key.map(|name| read_seed(&beside(&name))).transpose()?;
        Ok(Self {
            genesis: Arc::new(read_genesis(&beside(&file.genesis))?),
            authority: with_file(&beside(&file.authority), |path| {
                kedge_text::read_to_string(path)
            })?,
            nodes: file.nodes,
            edition: file.edition,
            retired: file.retired,
            token: file.token,
            token_key: file.token_key,
            operator: operator.map(SecretKey::from_seed),
            trial: file.trial.map(trial).transpose()?,
        })
    }

    /// The edition up to which a client needs no roster beside this. Only the roster says whether a
    /// seat's new machine is a spare, whose certificate has another name.
    pub fn complete_through(&self) -> Edition {
        if self.retired.is_empty() { self.edition } else { Edition(0) }
    }

    /// The seeded accounts, if the ledger was made with trial accounts and so holds no real money.
    /// Load generators get their keys here. A cluster file cannot overrule the genesis in this.
    pub fn for_trials(&self) -> Option<Trial> {
        self.trial.filter(|trial| trial.accounts > 0 && !self.genesis.confirms_trial_accounts(0))
    }
}

impl ClusterFile {
    /// Reads the file alone.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        with_file(path, |path| {
            toml::from_str(&kedge_text::read_to_string(path)?).map_err(io::Error::other)
        })
    }

    /// Writes the file, which only its owner can read because it holds a token.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = with_file(path, |_| toml::to_string(self).map_err(io::Error::other))?;
        Ok(write_file(path, text, SECRET)?)
    }
}

/// Reads a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    with_file(path, |path| {
        let charter = Charter::decode(&fs::read(path)?).map_err(io::Error::other)?;
        Genesis::new(charter).map_err(io::Error::other)
    })
}

/// Draws a secret that every node refuses as an account's owner, so that it cannot be published by
/// being taken for a public key. Half of all values qualify, which leaves 255 random bits.
pub fn new_seed() -> [u8; 32] {
    loop {
        let seed = rand::random();
        if PublicKey(seed).is_weak() {
            return seed;
        }
    }
}

/// What comes before the digits in a key's file, to say that they are no public key.
pub const SECRET_MARK: &str = "secret:";

/// Reads a key's seed, or the seed of the trial accounts.
pub fn read_seed(path: &Path) -> Result<[u8; 32], FileError> {
    with_file(path, |path| {
        let text = kedge_text::read_to_string(path)?;
        if text.trim_start().starts_with(PublicKey::MARK) {
            return Err(io::Error::other("it holds a public key; give the secret key's file"));
        }
        hex::FromHex::from_hex(text.trim().trim_start_matches(SECRET_MARK).trim_start())
            .map_err(|_| io::Error::other("it should hold 64 hexadecimal digits"))
    })
}

/// Writes a seed, durably, to a new file that only its owner can read. It fails if `path` holds
/// anything but that same seed.
pub fn write_seed(path: &Path, seed: &[u8; 32]) -> Result<(), FileError> {
    if read_seed(path).is_ok_and(|found| found == *seed) {
        return Ok(());
    }
    Ok(create_file(path, hex::encode(seed) + "\n", SECRET)?)
}

fn with_file<T>(path: &Path, work: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, FileError> {
    work(path).map_err(|source| FileError { path: path.into(), source })
}
