//! The teller of `kedge dev`. It signs for the trial accounts, and speaks plain HTTP on loopback.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail};
use jiff::{SignedDuration, Timestamp};
use kedge_client::{Client, new_seed};
use kedge_files::{PUBLIC, SECRET, write_file};
use kedge_teller_server::{Action, Config, ConfigFile, KeysFile, Permit};
use serde_json::json;
use tokio::{net::TcpStream, time::sleep};

use super::{fleet::Fleet, ports};
use crate::{
    provision::{Ledger, TrialAccounts},
    target::operator_key,
    teller::init::{ROW, TOKEN_SECRET, ensure_seed, open_lanes, plain_config},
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
    ) -> Result<Self> {
        let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, ports::of_teller(&ledger.topology)));
        let path = write_config(&folder.join("teller"), listen, ledger.topology.trial)?;
        let config = Config::load(&path)?;
        if let Some(custodian) = config.keyring()?.custodian {
            let client = client.with_timeout(LANES_TIMEOUT);
            open_lanes(&client, operator_key(&config.cluster)?, &custodian).await?;
        }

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
            actions: vec![Action::Read, Action::Pay, Action::Cancel, Action::Metrics],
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

/// Settings that are there already are kept, but for the address.
fn write_config(folder: &Path, listen: SocketAddr, trial: TrialAccounts) -> Result<PathBuf> {
    let path = folder.join(ConfigFile::NAME);
    let config = if path.exists() {
        ConfigFile { listen, ..ConfigFile::load(&path)? }
    } else {
        // A bucket's tree is as deep as its highest number needs, so the lanes are not far off.
        let first_lane = (2 * trial.accounts).next_power_of_two().max(MIN_FIRST_LANE);
        let lanes = trial.custodial.then_some(KeysFile { custodian: None, first_lane, lanes: ROW });
        plain_config(listen, "../cluster.toml".into(), lanes.unwrap_or_default())
    };
    fs::create_dir_all(folder)?;
    ensure_seed(&folder.join(TOKEN_SECRET), new_seed())?;
    write_file(&path, toml::to_string(&config)?, PUBLIC)?;
    Ok(path)
}
