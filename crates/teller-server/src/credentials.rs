//! The revoked tokens and the certificate, which are read again while the teller runs.

use std::{collections::BTreeSet, error::Error, iter::successors, sync::Arc, time::Duration};

use kedge_client::FileError;
use parking_lot::RwLock;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use tokio_rustls::TlsAcceptor;

use crate::{Config, ConfigError, ConfigFile};

/// How often the files are read.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Credentials {
    /// It only grows, so that a file which is half written lets nobody back in.
    revoked: watch::Sender<BTreeSet<u32>>,
    tls: RwLock<Tls>,
}

#[derive(Default)]
struct Tls {
    /// The files' contents, as they were just before `acceptor` was made.
    files: Vec<Vec<u8>>,
    acceptor: Option<TlsAcceptor>,
}

impl Credentials {
    pub(crate) fn new(config: &Config) -> Result<Self, ConfigError> {
        let revoked = watch::Sender::new(config.file.revoked_tokens.clone());
        let (tls, lapse) = Tls::read(config)?;
        if let Some(lapse) = lapse {
            tracing::warn!("callers will refuse this teller: {}", with_causes(&lapse));
        }
        Ok(Self { revoked, tls: tls.into() })
    }

    pub(crate) fn is_revoked(&self, token: u32) -> bool {
        self.revoked.borrow().contains(&token)
    }

    pub(crate) async fn until_revoked(&self, token: u32) {
        _ = self.revoked.subscribe().wait_for(|all| all.contains(&token)).await;
    }

    pub(crate) fn tls(&self) -> Option<TlsAcceptor> {
        self.tls.read().acceptor.clone()
    }

    /// A file that cannot be used changes nothing, and is reported once.
    pub(crate) async fn keep_fresh(self: Arc<Self>, config: Arc<Config>) -> ! {
        let mut reported = Vec::new();
        loop {
            sleep(INTERVAL).await;
            let (own, config) = (self.clone(), config.clone());
            let results =
                spawn_blocking(move || [own.read_revoked(&config), own.read_tls(&config)]).await;
            let errors = results.into_iter().flatten().filter_map(Result::err);
            let errors = Vec::from_iter(errors.map(|error| with_causes(&error)));
            for error in errors.iter().filter(|&it| !reported.contains(it)) {
                tracing::warn!(
                    "keeping the revoked tokens or the certificate as they were: {error}"
                );
            }
            reported = errors;
        }
    }

    fn read_revoked(&self, config: &Config) -> Result<(), ConfigError> {
        let listed = ConfigFile::load(&config.path)?.revoked_tokens;
        if !listed.is_subset(&self.revoked.borrow()) {
            self.revoked.send_modify(|all| all.extend(listed));
        }
        Ok(())
    }

    fn read_tls(&self, config: &Config) -> Result<(), ConfigError> {
        if config.tls_files() != self.tls.read().files {
            match Tls::read(config)? {
                (_, Some(lapse)) => return Err(lapse.into()),
                (renewed, None) => *self.tls.write() = renewed,
            }
        }
        Ok(())
    }
}

impl Tls {
    /// Also says why callers would refuse it just now, if they would.
    fn read(config: &Config) -> Result<(Self, Option<FileError>), ConfigError> {
        let files = config.tls_files();
        let (tls, lapse) = config.tls()?.map(|it| (it.tls, it.lapse)).unzip();
        Ok((Self { files, acceptor: tls.map(TlsAcceptor::from) }, lapse.flatten()))
    }
}

fn with_causes(error: &dyn Error) -> String {
    let chain = successors(Some(error), |&error| error.source());
    Vec::from_iter(chain.map(ToString::to_string)).join(": ")
}
