//! `webhooks.toml`, and the files that it names. Paths in it are relative to its folder.

use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use kedge_client::Cluster;
use kedge_events::{Kind, Start};
use kedge_ledger::LedgerId;
use reqwest::{Url, redirect::Policy};
use serde::Deserialize;
use strum::VariantNames;
use tokio::sync::Semaphore;

use crate::{
    Error,
    accounts::{Accounts, Wanted},
    delivery::Receiver,
    secret::Secret,
    trust,
};

const MAX_ENDPOINTS: usize = 256;
const MAX_CONCURRENCY: usize = 256;
/// How long a receiver has to answer. The specification recommends 15 to 30 seconds.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// A relay's settings, with every file that they name read and checked.
pub struct Config {
    pub(crate) path: PathBuf,
    pub(crate) cluster: Cluster,
    pub(crate) metrics: Option<SocketAddr>,
    pub(crate) endpoints: Vec<Settings>,
}

/// One endpoint.
pub(crate) struct Settings {
    pub(crate) name: String,
    pub(crate) receiver: Receiver,
    /// Where to begin, while there is no cursor. It is never `now`, which is no fixed place.
    pub(crate) from: Option<Start>,
    pub(crate) accounts: Accounts,
    pub(crate) types: Option<BTreeSet<Kind>>,
    pub(crate) concurrency: usize,
    pub(crate) patience: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    cluster: PathBuf,
    metrics: Option<SocketAddr>,
    endpoint: Vec<EndpointTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointTable {
    name: String,
    url: String,
    secrets: Vec<PathBuf>,
    authority: Option<PathBuf>,
    from: Option<String>,
    types: Option<Vec<String>>,
    buckets: Option<String>,
    accounts: Option<Vec<String>>,
    concurrency: Option<usize>,
    give_up_seconds: Option<u32>,
}

impl Config {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = kedge_text::read_to_string(path).map_err(|error| Error::of_file(path, error))?;
        let file: File = toml::from_str(&text).map_err(|error| Error::of_file(path, error))?;
        if !(1..=MAX_ENDPOINTS).contains(&file.endpoint.len()) {
            return Err(Error::of_file(path, format!("give 1 to {MAX_ENDPOINTS} endpoints")));
        }
        let folder = path.parent().unwrap_or(Path::new(""));
        let cluster = Cluster::load(&folder.join(&file.cluster))?;
        let (mut names, mut endpoints) = (BTreeSet::new(), Vec::new());
        for table in file.endpoint {
            let name = table.name.clone();
            let settings = match names.insert(name.clone()) {
                true => table.settings(folder, cluster.genesis.id()),
                false => {
                    Err("another endpoint has this name, and they would share a cursor".into())
                }
            };
            let explain = |why| Error::of_file(path, format!("endpoint `{name}`: {why}"));
            endpoints.push(settings.map_err(explain)?);
        }
        Ok(Self { path: path.into(), cluster, metrics: file.metrics, endpoints })
    }
}

impl EndpointTable {
    fn settings(self, folder: &Path, ledger: LedgerId) -> Result<Settings, String> {
        const THREE_DAYS: u32 = 3 * 24 * 60 * 60;

        let is_plain = |it: char| matches!(it, 'a'..='z' | '0'..='9' | '-' | '_');
        if !(1..=64).contains(&self.name.len()) || !self.name.chars().all(is_plain) {
            return Err("a name is 1 to 64 small letters, digits, `-` and `_`".into());
        }
        let concurrency = self.concurrency.unwrap_or(16);
        if !(1..=MAX_CONCURRENCY).contains(&concurrency) {
            return Err(format!("`concurrency` must be from 1 to {MAX_CONCURRENCY}"));
        }
        let from = self.from.as_deref().map(|it| Start::parse(it, ledger)).transpose();
        let kind = |text: &str| {
            let known = || Kind::VARIANTS.join(", ");
            text.parse().map_err(|_| format!("`{text}` is no type of event; they are {}", known()))
        };
        Ok(Settings {
            receiver: self.receiver(folder, concurrency)?,
            from: from.map_err(|error| format!("`from`: {error}"))?.filter(|it| *it != Start::Now),
            accounts: Accounts {
                buckets: self.buckets.map(|text| text.parse()).transpose()?,
                wanted: list("accounts", self.accounts, Wanted::parse)?,
            },
            types: list("types", self.types, kind)?,
            concurrency,
            patience: Duration::from_secs(self.give_up_seconds.unwrap_or(THREE_DAYS).into()),
            name: self.name,
        })
    }

    fn receiver(&self, folder: &Path, concurrency: usize) -> Result<Receiver, String> {
        let url = Url::parse(&self.url).map_err(|error| format!("`url`: {error}"))?;
        let is_local = is_loopback(&url);
        if url.scheme() != "https" && !(url.scheme() == "http" && is_local) {
            return Err("`url` must begin with https://, unless it is http:// on loopback".into());
        }
        if self.secrets.is_empty() {
            return Err("`secrets` must name a file".into());
        }
        let read = |path: &Path| {
            let path = folder.join(path);
            kedge_text::read_to_string(&path)
                .map_err(|error| format!("{}: {error}", path.display()))
        };
        let secret = |path: &PathBuf| {
            let advice = "must hold `whsec_` and then 24 to 64 random bytes in Base64";
            Secret::parse(&read(path)?).ok_or_else(|| format!("{} {advice}", path.display()))
        };
        let secrets = self.secrets.iter().map(secret).collect::<Result<_, _>>()?;

        // It fails only if the process has a provider already.
        #[expect(deprecated, reason = "all of Kedge's TLS is on ring")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = reqwest::Client::builder()
            .user_agent(concat!("kedge-webhooks/", env!("CARGO_PKG_VERSION")))
            .redirect(Policy::none())
            .timeout(REQUEST_TIMEOUT);
        if is_local {
            builder = builder.no_proxy();
        }
        if let Some(path) = &self.authority {
            let config = trust::only(&read(path)?);
            let explain = |why| format!("{} {why}", path.display());
            builder = builder.tls_backend_preconfigured(config.map_err(explain)?);
        } else if url.scheme() == "http" {
            // The machine need have no roots, then.
            builder = builder.tls_certs_only([]);
        }
        let client = builder.build().map_err(|error| crate::delivery::explain(&error))?;
        let [turns, turns_behind] = [concurrency, concurrency.div_ceil(2)].map(Semaphore::new);
        Ok(Receiver { client, url, secrets, turns, turns_behind })
    }
}

/// An empty list would deliver nothing, and still move the cursor.
fn list<T, L: FromIterator<T>>(
    name: &str,
    texts: Option<Vec<String>>,
    parse: impl Fn(&str) -> Result<T, String>,
) -> Result<Option<L>, String> {
    if texts.as_ref().is_some_and(Vec::is_empty) {
        return Err(format!("`{name}` is empty; leave it out to have all"));
    }
    texts.map(|texts| texts.iter().map(|text| parse(text)).collect()).transpose()
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Hash;

    use super::*;

    const SECRET: &str = "whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYX";
    const GOOD: &str = "name = 'shop'\nurl = 'http://127.0.0.1:1/'\nsecrets = ['secret']\n";

    fn refusal(table: &str, secret: &str) -> Option<String> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("secret"), secret).unwrap();
        let table: EndpointTable = toml::from_str(table).unwrap();
        table.settings(folder.path(), LedgerId(Hash([0; 32]))).err()
    }

    #[test]
    fn a_setting_that_would_lose_or_expose_events_is_refused_by_name() {
        assert_eq!(refusal(GOOD, &format!("\u{feff}{SECRET}\r\n")), None);
        for (table, word) in [
            (GOOD.replace("shop", "../shop"), "name"),
            (GOOD.replace("127.0.0.1", "shop.example"), "https"),
            (GOOD.replace("['secret']", "[]"), "secrets"),
            (format!("{GOOD}types = ['transfer.credit']"), "transfer.credited"),
            (format!("{GOOD}types = []"), "types"),
            (format!("{GOOD}accounts = ['9-1']"), "range"),
            (format!("{GOOD}accounts = ['bank']"), "@bank"),
            (format!("{GOOD}accounts = ['@the bank']"), "name"),
            (format!("{GOOD}buckets = '0-4096'"), "4095"),
            (format!("{GOOD}from = 'yesterday'"), "from"),
            (format!("{GOOD}concurrency = 0"), "concurrency"),
            (format!("{GOOD}authority = 'secret'"), "PEM"),
        ] {
            assert!(refusal(&table, SECRET).is_some_and(|why| why.contains(word)), "{table}");
        }
        for secret in ["", "whsec_c2hvcnQ=", &SECRET[6..], &SECRET.replace('A', "!")] {
            let why = refusal(GOOD, secret).unwrap();
            assert!(why.contains("whsec_") && !why.contains("ECAw"), "{why}");
        }
    }
}
