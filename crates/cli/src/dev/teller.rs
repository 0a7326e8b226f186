//! The teller of `kedge dev`. It signs for the trial accounts, and speaks plain HTTP on loopback.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail};
use jiff::{SignedDuration, Timestamp};
use kedge_client::{Client, Cluster, new_seed};
use kedge_files::{PUBLIC, SECRET, write_file};
use kedge_ledger::{AccountId, Currency, Opening};
use kedge_teller_server::{Action, Config, ConfigFile, KeysFile, Permit};
use serde_json::json;
use tokio::{net::TcpStream, time::sleep};

use super::{fleet::Fleet, ports};
use crate::{
    currency::{self, Currencies, parse_code},
    provision::{Ledger, TrialAccounts},
    target::operator_key,
    teller::{
        init::{ROW, TOKEN_SECRET, ensure_seed, plain_config},
        officers::{self, RIGHTS},
    },
};

const TOKEN_LIFETIME: SignedDuration = SignedDuration::from_hours(365 * 24);
/// Lanes begin here at the least, which leaves the numbers that people try first.
const MIN_FIRST_LANE: u64 = 1 << 17;
const LANES_TIMEOUT: Duration = Duration::from_secs(600);
const POLL: Duration = Duration::from_millis(10);

/// A teller that serves.
pub(super) struct Teller {
    url: String,
    token: String,
    has_trial_accounts: bool,
}

impl Teller {
    /// Starts it, waits until it listens, and writes `teller.json`.
    pub(super) async fn start(
        folder: &Path,
        ledger: &Ledger,
        client: &Client,
        fleet: &mut Fleet,
        (is_new, credit): (bool, bool),
    ) -> Result<Self> {
        let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, ports::of_teller(&ledger.topology)));
        let path = write_config(&folder.join("teller"), listen, (ledger.topology.trial, credit))?;
        let config = Config::load(&path)?;
        add_currencies(&config.cluster, client, ledger.topology.trial, is_new).await?;
        if credit {
            crate::debts::allow(&config.cluster, &client.with_timeout(LANES_TIMEOUT)).await?;
        }
        let config = appoint(&path, config, &client.with_timeout(LANES_TIMEOUT)).await?;

        let argv = [env::current_exe()?, "teller".into(), "--config".into(), path];
        let (pid, argv) = fleet.start_teller(argv.into())?;
        while TcpStream::connect(listen).await.is_err() {
            if let Some(death) = fleet.reap_teller() {
                bail!(death);
            }
            sleep(POLL).await;
        }

        let token = config.token_secret.issue(&Permit {
            id: rand::random(),
            expires_s: (Timestamp::now() + TOKEN_LIFETIME).as_second(),
            actions: Action::ALL.into(),
            accounts: None,
        });
        let url = format!("http://{listen}");
        let listing = json!({ "url": url, "token": token, "pid": pid, "argv": argv });
        write_file(&listing_file(folder), serde_json::to_vec_pretty(&listing)?, SECRET)?;
        Ok(Self { url, token, has_trial_accounts: ledger.topology.trial.accounts >= 2 })
    }

    /// A command that pays once, however often it is run.
    pub(super) fn curl(&self) -> String {
        let Self { url, token, has_trial_accounts } = self;
        let (from, to) = if *has_trial_accounts { (1, 2) } else { (0, 1) };
        format!(
            "curl {url}/v1/transfers -H 'Authorization: Bearer {token}' -H 'Idempotency-Key: first' \
             -d '{{\"from\": \"{from}\", \"to\": \"{to}\", \"amount\": \"250\"}}'"
        )
    }
}

pub(super) fn listing_file(folder: &Path) -> PathBuf {
    folder.join("teller.json")
}

/// A bucket's tree is as deep as its highest number needs, so the lanes are not far off.
fn first_lane(trial: TrialAccounts) -> u64 {
    (2 * trial.accounts).next_power_of_two().max(MIN_FIRST_LANE)
}

/// Makes the lanes officers. If some cannot be, because they are open or dismissed, the next are taken.
async fn appoint(path: &Path, mut config: Config, client: &Client) -> Result<Config> {
    let rights = kedge_ledger::Rights { credit: config.file.keys.credit, ..RIGHTS };
    loop {
        let Some(custodian) = config.keyring()?.custodian else { return Ok(config) };
        if officers::obstacle(client, &custodian, rights).await?.is_none() {
            officers::appoint(client, operator_key(&config.cluster)?, &custodian, rights).await?;
            return Ok(config);
        }
        config.file.keys.first_lane = custodian.lanes.end;
        write_file(path, toml::to_string(&config.file)?, PUBLIC)?;
    }
}

/// Gives a ledger with fewer than two currencies dollars and euros. The money of one that is resumed
/// is left without a code, since it may stand for any.
async fn add_currencies(
    cluster: &Cluster,
    client: &Client,
    trial: TrialAccounts,
    is_new: bool,
) -> Result<()> {
    let client = &client.with_timeout(LANES_TIMEOUT);
    let (known, seed) = (Currencies::read(client).await?, cluster.trial);
    let (Some(seed), 1) = (seed, known.all().count()) else { return Ok(()) };
    if known.issue(Currency::FIRST).is_none() && is_new {
        let dollars = currency::first(client, (parse_code("USD")?, 2)).await?;
        currency::define(cluster, client, dollars, LANES_TIMEOUT).await?;
    }
    let account = AccountId::new(first_lane(trial) - 1)?;
    if known.find("EUR").is_ok() || client.account(account).await?.is_some() {
        return Ok(());
    }
    let issuer = Opening { account, owner: seed.key(account).public() };
    let euros = known.next((parse_code("EUR")?, 2), |_| Ok(issuer))?;
    currency::define(cluster, client, euros, LANES_TIMEOUT).await
}

/// Settings that are there already are kept, but for the address.
fn write_config(
    folder: &Path,
    listen: SocketAddr,
    (trial, credit): (TrialAccounts, bool),
) -> Result<PathBuf> {
    let path = folder.join(ConfigFile::NAME);
    let mut config = if path.exists() {
        ConfigFile { listen, ..ConfigFile::load(&path)? }
    } else {
        plain_config(listen, "../cluster.toml".into(), KeysFile::default())
    };
    if config.keys.lanes == 0 {
        config.keys = KeysFile { first_lane: first_lane(trial), lanes: ROW, ..config.keys };
    }
    config.keys.credit |= credit;
    fs::create_dir_all(folder)?;
    ensure_seed(&folder.join(TOKEN_SECRET), new_seed())?;
    write_file(&path, toml::to_string(&config)?, PUBLIC)?;
    Ok(path)
}
