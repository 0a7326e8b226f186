//! `kedge teller init`. It is safe to run again: it keeps every secret that the folder has.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{
    Client, Cluster, ClusterFile, Grant, Scope, Token, new_seed, read_seed, write_seed,
};
use kedge_files::{PUBLIC, SECRET, create_file, create_folder, write_file};
use kedge_ledger::{Account, AccountId, BUCKETS, Charter, Format, Level, Rights, SecretKey};
use kedge_teller::Custodian;
use kedge_teller_server::{ConfigFile, KeysFile, TlsFile};
use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
    server::ParsedCertificate,
};
use serde_json::json;

use super::officers;
use crate::{
    backup::old_keys,
    finality::Unconfirmed,
    output::{self, grouped},
    owner,
    target::{Connection, LONG_TIMEOUT, Target, operator_key},
};

/// A row has one lane in each bucket, and so some on every shard.
pub(crate) const ROW: u32 = BUCKETS as u32;
const DEFAULT_ROWS: u32 = 4;
/// It leaves four billion numbers below it for the operator's own accounts.
pub(crate) const DEFAULT_FIRST_LANE: u64 = 1 << 32;
pub(super) const MAX_ROWS: u32 = 256;
/// Where a recovery officer's lanes begin, beyond all the rows that tellers can have.
const RECOVERY_FIRST_LANE: u64 = DEFAULT_FIRST_LANE + (MAX_ROWS * ROW) as u64;
/// Where lanes with the right `credit` begin, beyond as many rows again.
pub(super) const CREDIT_FIRST_LANE: u64 = RECOVERY_FIRST_LANE + (MAX_ROWS * ROW) as u64;
const DEFAULT_LISTEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7200);

const CLUSTER: &str = "cluster.toml";
const CUSTODIAN_KEY: &str = "custodian.key";
pub(crate) const TOKEN_SECRET: &str = "tokens.secret";

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    target: Target,
    /// The folder to make, or to bring up to date
    dir: PathBuf,
    /// The custodian's secret key, from `kedge key new`. Tellers pay from the accounts that it owns
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Rows of 4,096 lanes to open: one for each teller that will run at once [default: 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_ROWS)))]
    rows: Option<u32>,
    /// The number of the first lane. Lanes are accounts, with consecutive numbers [default: 4294967296,
    /// or 4296015872 with --recover, or 4297064448 with --credit]
    #[arg(long, value_name = "ACCOUNT")]
    first_lane: Option<AccountId>,
    /// A name or an IP address by which callers reach the tellers, for a new self-signed certificate
    /// [default: localhost and 127.0.0.1]
    #[arg(long, value_name = "NAME")]
    host: Vec<String>,
    /// Make the folder of a recovery officer, who can give any account to another owner. Give it a key
    /// of its own, and keep it offline
    // It recovers an account whose key is lost or stolen. Off by default, because whoever has the
    // folder can take any money. See journal/decisions/166-authority.md.
    #[arg(long)]
    recover: bool,
    /// Open lanes that can have the ledger lend to this key's accounts, once `kedge allow-debts` has run.
    /// Whoever has the key can then make money
    // It gives overdrafts with no float, and forced payments. Off by default, because it gives up the fixed
    // supply. See journal/decisions/681-debts-through-a-teller.md.
    #[arg(long, conflicts_with = "recover")]
    credit: bool,
}

pub(super) fn run(args: Args) -> Result<()> {
    let (seed, path) = (owner::read_secret(&args.key)?, args.dir.join(ConfigFile::NAME));
    let config = args.config(&path, seed)?;
    // A new secret ends all callers' tokens, and that must not wait for every shard to work.
    if path.exists() {
        ensure_seed(&args.dir.join(&config.token_secret), new_seed())?;
    }
    let KeysFile { first_lane, lanes, recover, credit, .. } = config.keys;
    let last_lane = first_lane + u64::from(lanes) - 1;
    let custodian = Custodian { key: SecretKey::from_seed(seed), lanes: first_lane..last_lane + 1 };
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let Connection { cluster, client, .. } = &connection;
        let unconfirmed = Unconfirmed::begin(&connection);
        let operator = operator_key(cluster)?;
        ensure!(
            operator.public() != custodian.key.public(),
            "that is the operator's key, which must stay out of tellers; make one with `kedge key new`"
        );
        let tellers = client.account(AccountId::new(DEFAULT_FIRST_LANE)?).await?;
        let is_tellers = |it: Account| it.owner == custodian.key.public() && !it.terms.role.rights().recover;
        ensure!(
            !recover || !tellers.is_some_and(is_tellers),
            "that is the tellers' key; make one for the recovery officer with `kedge key new`"
        );
        open_lanes(client, operator, &custodian, Rights { recover, credit, ..officers::RIGHTS }).await?;
        args.write_folder(&config, seed, cluster, client.roster().await?.roster.level())?;
        unconfirmed.await_finality().await.context("the appointment is not confirmed; run this again")
    })?;

    let (folder, owner) = (args.dir.display(), custodian.key.public().to_string());
    let value = json!({ "config": path, "owner": owner, "first_lane": first_lane, "lanes": lanes });
    output::print(args.target.json, &value, || {
        format!(
            "The {} lanes {first_lane} to {last_lane} are open. {folder} holds the custodian's key.\n\
             Open an account:    kedge account open NAME --config {folder}\n\
             Run any number:     kedge teller --config {folder}\n\
             Let a caller in:    kedge teller token read,pay,cancel --config {folder}",
            grouped(lanes),
        )
    })
}

impl Args {
    /// The folder's settings if it has any, or else the defaults, with the flags applied.
    fn config(&self, path: &Path, seed: [u8; 32]) -> Result<ConfigFile> {
        let folder = self.dir.display();
        let mut config = if path.exists() {
            ConfigFile::load(path)?
        } else {
            let is_empty = fs::read_dir(&self.dir).map_or(true, |mut it| it.next().is_none());
            ensure!(is_empty, "{folder} holds files, and is not a teller's; choose another folder");
            let keys = KeysFile {
                custodian: Some(CUSTODIAN_KEY.into()),
                first_lane: match (self.recover, self.credit) {
                    (true, _) => RECOVERY_FIRST_LANE,
                    (false, true) => CREDIT_FIRST_LANE,
                    (false, false) => DEFAULT_FIRST_LANE,
                },
                lanes: if self.recover { ROW } else { DEFAULT_ROWS * ROW },
                recover: self.recover,
                credit: self.credit,
            };
            let tls = Some(TlsFile { certificate: "teller.pem".into(), key: "tls.key".into() });
            ConfigFile { tls, ..plain_config(DEFAULT_LISTEN, CLUSTER.into(), keys) }
        };
        ensure!(
            config.keys.recover || !self.recover,
            "{folder} is a teller's; choose another folder for --recover"
        );
        ensure!(
            config.keys.credit || !self.credit,
            "{folder} has lanes without that right; choose another folder for --credit"
        );
        let key = config.keys.custodian.as_ref().map(|name| self.dir.join(name));
        let key =
            key.with_context(|| format!("{folder} is that of `kedge dev`; choose another"))?;
        ensure!(!key.exists() || read_seed(&key)? == seed, "{folder} is another custodian's");
        if let Some(tls) = &config.tls {
            let [certificate, key] = [&tls.certificate, &tls.key].map(|it| self.dir.join(it));
            let (has_certificate, has_key) = (certificate.exists(), key.exists());
            let uncovered =
                self.host.iter().find(|it| has_certificate && !covers(&certificate, it));
            let (certificate, key) = (certificate.display(), key.display());
            if let Some(host) = uncovered {
                bail!(
                    "nothing was changed, because {certificate} is not for {host}. Leave that --host \
                     out, or remove {certificate} and {key} to get new ones"
                );
            }
            ensure!(
                has_certificate || !has_key,
                "{key} is never overwritten; put its certificate in {certificate}, or remove it"
            );
        }
        config.keys.first_lane = self.first_lane.map_or(config.keys.first_lane, AccountId::get);
        config.keys.lanes = self.rows.map_or(config.keys.lanes.max(ROW), |rows| rows * ROW);
        Ok(config)
    }

    /// The settings come first, so that a run that is interrupted can be repeated.
    fn write_folder(
        &self,
        config: &ConfigFile,
        seed: [u8; 32],
        cluster: &Cluster,
        level: Level,
    ) -> Result<()> {
        let folder = &self.dir;
        create_folder(folder, 0o700)?;
        let path = folder.join(ConfigFile::NAME);
        if ConfigFile::load(&path).ok().as_ref() != Some(config) {
            write_file(&path, toml::to_string(config)?, PUBLIC)?;
        }
        if let Some(name) = &config.keys.custodian {
            ensure_seed(&folder.join(name), seed)?;
        }
        ensure_seed(&folder.join(&config.token_secret), new_seed())?;
        if let Some(tls) = config.tls.as_ref().filter(|it| !folder.join(&it.certificate).exists()) {
            let local = || vec!["localhost".into(), "127.0.0.1".into()];
            let hosts = Some(self.host.clone()).filter(|it| !it.is_empty()).unwrap_or_else(local);
            let (key, certificate) = self_signed(hosts)?;
            create_file(&folder.join(&tls.key), key.serialize_pem(), SECRET)?;
            write_file(&folder.join(&tls.certificate), certificate.pem(), PUBLIC)?;
        }
        // One by another name is the operator's own choice, and may be the operator's own file.
        if config.cluster == Path::new(CLUSTER) {
            old_keys::hand_out(&cluster.genesis, &self.target.cluster, folder)?;
            write_cluster(folder, cluster, level)?;
        }
        Ok(())
    }
}

/// Whether the first certificate in a PEM file is good for `host`.
fn covers(certificate: &Path, host: &str) -> bool {
    let check = || {
        let pem = kedge_text::read_to_string(certificate).ok()?;
        let first = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
        // A name with a wildcard is covered if one that it stands for is.
        let name = ServerName::try_from(host.replace('*', "any")).ok()?;
        verify_server_name(&ParsedCertificate::try_from(&first).ok()?, &name).ok()
    };
    check().is_some()
}

/// Each has its own subject, since OpenSSL tries only the first trusted certificate with a subject.
fn self_signed(hosts: Vec<String>) -> Result<(rcgen::KeyPair, rcgen::Certificate)> {
    let mut params = rcgen::CertificateParams::new(hosts).context("--host is not a name")?;
    let subject = format!("Kedge teller {:016x}", rand::random::<u64>());
    params.distinguished_name.push(rcgen::DnType::CommonName, subject);
    let key = rcgen::KeyPair::generate()?;
    let certificate = params.self_signed(&key)?;
    Ok((key, certificate))
}

pub(crate) fn plain_config(listen: SocketAddr, cluster: PathBuf, keys: KeysFile) -> ConfigFile {
    ConfigFile {
        listen,
        cluster,
        token_secret: TOKEN_SECRET.into(),
        revoked_tokens: Default::default(),
        accepted_restore: None,
        allow_plain_http: false,
        frames_per_second: None,
        keys,
        tls: None,
    }
}

pub(crate) fn ensure_seed(path: &Path, seed: [u8; 32]) -> Result<()> {
    if !path.exists() {
        write_seed(path, &seed)?;
    }
    Ok(())
}

/// Looks at every lane before it opens any, so that a refusal leaves no officer behind.
async fn open_lanes(
    client: &Client,
    operator: &SecretKey,
    of: &Custodian,
    rights: Rights,
) -> Result<()> {
    match officers::obstacle(client, of, rights).await? {
        None => officers::appoint(client, operator, of, rights).await,
        Some((lane, it)) if it.owner == of.key.public() => bail!(
            "account {lane} is open with other rights, or was dismissed; choose another --first-lane"
        ),
        Some((lane, _)) => {
            bail!("account {lane} belongs to someone else; choose another --first-lane")
        }
    }
}

/// A cluster file that can pay and no more, with a token of its own.
fn write_cluster(folder: &Path, cluster: &Cluster, level: Level) -> Result<()> {
    let (path, genesis) = (folder.join(CLUSTER), &cluster.genesis);
    let grant = Grant { id: rand::random::<u32>().into(), scope: Scope::Pay };
    let kept = ClusterFile::load(&path).ok().map(|file| file.token);
    let token = match kept.filter(|token| token.check(genesis).is_ok()) {
        Some(token) => token,
        None => Token::issue(genesis.id(), operator_key(cluster)?, grant).at_level(genesis, level),
    };
    let file = ClusterFile {
        genesis: "genesis.bin".into(),
        authority: "authority.pem".into(),
        token,
        token_key: None,
        edition: cluster.edition,
        operator_key: None,
        trial: None,
        retired: cluster.retired.clone(),
        nodes: cluster.nodes.clone(),
    };
    write_file(&folder.join(&file.genesis), Charter::encode(genesis), PUBLIC)?;
    write_file(&folder.join(&file.authority), &cluster.authority, PUBLIC)?;
    Ok(write_file(&path, toml::to_string(&file)?, SECRET)?)
}
