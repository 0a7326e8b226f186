//! `teller.toml`, and the files that it names. Paths in it are relative to its folder.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use kedge_client::{Cluster, FileError, Trial, read_seed};
use kedge_ledger::{AccountId, SecretKey};
use kedge_teller::{Custodian, Keyring};
use rustls::{
    ServerConfig,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde::{Deserialize, Serialize};
use x509_parser::{certificate::Validity, time::ASN1Time};

use crate::{Acceptance, OldKeys, TokenSecret};

/// On a trial ledger, accounts from this number on are the custodian's. Tellers open theirs there.
const TRIAL_KEYS_END: u64 = 1 << 32;

/// The file as it is written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigFile {
    /// Where to serve.
    pub listen: SocketAddr,
    /// A cluster file, whose token needs the scope `pay`.
    pub cluster: PathBuf,
    /// The file with the secret that callers' tokens are made with.
    pub token_secret: PathBuf,
    /// The ids of tokens to turn away before they expire.
    #[serde(default)]
    pub revoked_tokens: BTreeSet<u32>,
    /// The id of the restored ledger whose old keys the operator has dealt with.
    pub accepted_restore: Option<String>,
    /// Whether to serve without TLS on an address that is not loopback.
    // It lets a proxy on another machine end TLS; no gain was measured. Off by default, because the
    // tokens, which move money, would cross the network in the clear. Turn it on only where a mesh
    // encrypts that hop. See journal/decisions/089-the-tellers-api.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plain_http: bool,
    /// About the most frames that it sends its members in a second. The default is 6,000.
    pub frames_per_second: Option<std::num::NonZeroU32>,
    /// What it signs with.
    pub keys: KeysFile,
    /// What it shows callers.
    pub tls: Option<TlsFile>,
}

/// The `[keys]` of a [`ConfigFile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeysFile {
    /// The file with the custodian's secret key. Without it, the teller signs for the cluster file's
    /// trial accounts.
    pub custodian: Option<PathBuf>,
    /// The number of the custodian's first lane.
    pub first_lane: u64,
    /// How many lanes there are, with consecutive numbers.
    pub lanes: u32,
    /// Whether the lanes were given the right to replace any account's owner.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub recover: bool,
    /// Whether the lanes were given the right to have the ledger lend.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub credit: bool,
}

/// The `[tls]` of a [`ConfigFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFile {
    /// The certificate in PEM, followed by any intermediates.
    pub certificate: PathBuf,
    /// Its private key in PEM.
    pub key: PathBuf,
}

/// Why a teller cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The system has refused a thread.
    #[error("cannot start a thread")]
    Thread(#[source] std::io::Error),
    /// A file is missing, or makes no sense.
    #[error(transparent)]
    File(#[from] FileError),
    /// A node's address makes no sense.
    #[error(transparent)]
    Connect(#[from] kedge_client::ConnectError),
    /// It has nothing to sign with.
    #[error("name the custodian's key file as `custodian` under [keys]")]
    NoKeys,
    /// Tokens would cross the network in the clear.
    #[error("{0} is not a loopback address, so it needs a certificate and a key under [tls]")]
    NoTls(SocketAddr),
    /// The nodes would refuse its payments.
    #[error("the cluster file needs a token of this ledger's with the scope `pay`")]
    NodeToken,
    /// The address is taken, or is not this machine's.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
}

/// A [`ConfigFile`], with its cluster and its token secret.
#[derive(Debug)]
pub struct Config {
    /// As it was read.
    pub file: ConfigFile,
    /// The ledger.
    pub cluster: Cluster,
    /// What callers' tokens are made with.
    pub token_secret: TokenSecret,
    pub(crate) path: PathBuf,
    folder: PathBuf,
}

/// A certificate and its key, ready to be served.
pub(crate) struct Identity {
    pub(crate) tls: Arc<ServerConfig>,
    /// Why callers would refuse it just now, if they would.
    pub(crate) lapse: Option<FileError>,
}

impl ConfigFile {
    /// How `accepted_restore` ends, once the operator has given up the old keys that are not listed.
    pub const UNLISTED_TOO: &str = " that are listed";
    /// Its name in a teller's folder.
    pub const NAME: &str = "teller.toml";

    /// Reads the file alone.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let text = kedge_text::read_to_string(path).map_err(in_file(path))?;
        toml::from_str(&text).map_err(io::Error::other).map_err(in_file(path))
    }
}

impl Config {
    /// Reads the file at `path`. The signing keys are not read until a teller starts.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let (file, folder) = (ConfigFile::load(path)?, path.parent().unwrap_or(Path::new("")));
        let cluster = Cluster::load(&folder.join(&file.cluster))?;
        let seed = read_seed(&folder.join(&file.token_secret))?;
        let token_secret = TokenSecret::new(seed, cluster.genesis.id());
        Ok(Self { file, cluster, token_secret, path: path.into(), folder: folder.into() })
    }

    /// Whether the operator has dealt with the keys from before this ledger was restored.
    pub fn accepts_restore(&self) -> bool {
        let ledger = self.cluster.genesis.id().to_string();
        self.file.accepted_restore.as_ref().is_some_and(|it| it.starts_with(&ledger))
    }

    /// Reads which keys a teller takes, which on a restored ledger is not all.
    pub fn acceptance(&self) -> Result<Acceptance, FileError> {
        let path = OldKeys::path_for(&self.folder.join(&self.file.cluster))?;
        let old_keys = OldKeys::open(&self.cluster.genesis, &path)?;
        let (takes_keys, word) = (self.accepts_restore(), self.file.accepted_restore.as_ref());
        let takes_unlisted = word.is_some_and(|it| it.ends_with(ConfigFile::UNLISTED_TOO));
        Ok(Acceptance { takes_keys, old_keys, takes_unlisted })
    }

    /// Reads the signing keys.
    pub fn keyring(&self) -> Result<Keyring, ConfigError> {
        let KeysFile { custodian, first_lane, lanes, .. } = &self.file.keys;
        let lanes = *first_lane..first_lane.saturating_add((*lanes).into());
        if let Some(file) = custodian {
            let key = SecretKey::from_seed(read_seed(&self.folder.join(file))?);
            return Ok(Custodian { key, lanes }.into());
        }
        let trial: Trial = self.cluster.trial.ok_or(ConfigError::NoKeys)?;
        let holder = AccountId::new(if trial.custodial { 1 } else { TRIAL_KEYS_END }).ok();
        let holder = holder.filter(|_| trial.custodial || !lanes.is_empty());
        let custodians = lanes.clone();
        let has_own_key = move |it: AccountId| {
            it.get() < TRIAL_KEYS_END
                && !custodians.contains(&it.get())
                && Some(trial.key_holder(it)) != holder
        };
        Ok(Keyring {
            custodian: holder.map(|holder| Custodian { key: trial.key(holder), lanes }),
            own_key: Box::new(move |account| has_own_key(account).then(|| trial.key(account))),
        })
    }

    /// The contents of those of the certificate's two files that can be read.
    pub(crate) fn tls_files(&self) -> Vec<Vec<u8>> {
        let names = self.file.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
        names.filter_map(|name| std::fs::read(self.folder.join(name)).ok()).collect()
    }

    pub(crate) fn tls(&self) -> Result<Option<Identity>, ConfigError> {
        let ConfigFile { listen, allow_plain_http, tls, .. } = &self.file;
        let Some(TlsFile { certificate, key }) = tls else {
            let is_safe = listen.ip().is_loopback() || *allow_plain_http;
            return if is_safe { Ok(None) } else { Err(ConfigError::NoTls(*listen)) };
        };
        let (certificate, key) = (self.folder.join(certificate), self.folder.join(key));
        let read = |path: &Path| kedge_text::read_to_string(path).map_err(in_file(path));
        let (chain_pem, key_pem) = (read(&certificate)?, read(&key)?);
        let chain: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(chain_pem.as_bytes()).collect();
        let chain = chain.map_err(io::Error::other).map_err(in_file(&certificate))?;
        let lapse = check_dates(&chain).map_err(in_file(&certificate)).err();
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
            .map_err(io::Error::other)
            .map_err(in_file(&key))?;
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
        let provider =
            CryptoProvider::get_default().cloned().unwrap_or(ring::default_provider().into());
        let mut tls = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring has every default version")
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(io::Error::other)
            .map_err(in_file(&certificate))?;
        tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Some(Identity { tls: Arc::new(tls), lapse }))
    }
}

/// Callers need the first certificate and its issuer. They may find a way round any later one.
fn check_dates(chain: &[CertificateDer]) -> io::Result<()> {
    for (certificate, which) in chain.iter().zip(["the certificate", "its issuer's certificate"]) {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).map_err(io::Error::other)?;
        let Validity { not_before, not_after } = parsed.validity();
        let now = ASN1Time::now();
        if now > *not_after {
            return Err(io::Error::other(format!("{which} expired on {not_after}")));
        }
        if now < *not_before {
            return Err(io::Error::other(format!("{which} is not valid until {not_before}")));
        }
    }
    Ok(())
}

fn in_file(path: &Path) -> impl FnOnce(io::Error) -> FileError {
    |source| FileError { path: path.into(), source }
}
