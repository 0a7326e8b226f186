//! The flags of every command that talks to a ledger.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use kedge_client::{Client, Cluster, Cut, Error, Trial, read_seed};
use kedge_ledger::{AccountId, MainHeight, SecretKey};
use kedge_service::Refusal;
use tokio::runtime::Runtime;

use crate::backup::lost_with_keys::LostWithKeys;

/// The file that `kedge dev` writes in its default folder.
const DEFAULT_CLUSTER: &str = ".kedge/dev/cluster.toml";
/// How long a command waits for an answer, unless it has reason to choose otherwise.
const USUAL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for a whole shard's accounts.
pub(crate) const LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct Target {
    /// The ledger's cluster file
    #[arg(long, value_name = "FILE", env = "KEDGE_CLUSTER", default_value = DEFAULT_CLUSTER)]
    pub(crate) cluster: PathBuf,
    /// How long to wait for each answer
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    /// The longest download to take from a shard's only member that answers
    // Only the error that calls for it names it, since few commands download anything.
    #[arg(long, value_name = "MIB", hide = true)]
    lone_member_mib: Option<u32>,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
}

/// A cluster file, and a client of its ledger.
pub(crate) struct Connection {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    pub(crate) lost_with_keys: LostWithKeys,
}

impl Target {
    /// The same, but with `cluster` if no cluster file was named.
    pub(crate) fn or_cluster(&self, cluster: PathBuf) -> Self {
        let is_named = self.cluster != Path::new(DEFAULT_CLUSTER);
        Self { cluster: if is_named { self.cluster.clone() } else { cluster }, ..*self }
    }

    pub(crate) fn load(&self) -> Result<Cluster> {
        let shown = self.cluster.display();
        ensure!(
            self.cluster.is_file(),
            "no ledger to talk to, as there is no file {shown}; start one with `kedge dev`, or give \
             its cluster.toml with --cluster or KEDGE_CLUSTER"
        );
        Cluster::load(&self.cluster).with_context(|| {
            format!("mend {shown}, or the files that it names relative to its folder")
        })
    }

    /// Connects, and does `work`.
    pub(crate) fn run(&self, work: impl AsyncFnOnce(Connection) -> Result<()>) -> Result<()> {
        self.run_with_timeout(USUAL_TIMEOUT, work)
    }

    /// The same, for a command that has its own default for `--timeout`.
    pub(crate) fn run_with_timeout(
        &self,
        default: Duration,
        work: impl AsyncFnOnce(Connection) -> Result<()>,
    ) -> Result<()> {
        self.run_on(Runtime::new()?, default, work)
    }

    /// The same, for a command that also chooses its own threads.
    pub(crate) fn run_on(
        &self,
        runtime: Runtime,
        default: Duration,
        work: impl AsyncFnOnce(Connection) -> Result<()>,
    ) -> Result<()> {
        let (cluster, timeout) = (self.load()?, self.timeout.unwrap_or(default));
        let result = runtime.block_on(async {
            let mut client = Client::connect(&cluster)?.with_timeout(timeout);
            if let Some(mib) = self.lone_member_mib {
                client = client.with_lone_member_bytes((mib as usize) << 20);
            }
            client.discover().await;
            client.catch_up(cluster.complete_through()).await;
            let lost_with_keys = LostWithKeys::of(&cluster.genesis, &self.cluster);
            work(Connection { cluster, client, timeout, lost_with_keys }).await
        });
        // A name that is still being looked up must not hold the command back.
        runtime.shutdown_background();
        result.map_err(|error| match error.downcast_ref() {
            Some(Error::Unreachable(_) | Error::Refused(Refusal::NoMajority)) => {
                error.context("the ledger did not answer; `kedge status` shows which nodes are up")
            }
            _ => error,
        })
    }
}

/// Words the failure of an instruction, which has no orders to send again.
pub(crate) fn of_instruction(error: Error) -> anyhow::Error {
    match error {
        Error::Unknown => anyhow!(
            "the node gave no answer, and may have carried out the instruction or may yet; \
             see `kedge status`"
        ),
        error => error.into(),
    }
}

impl Connection {
    /// The anchored height `at`, or the newest.
    pub(crate) async fn cut(&self, at: Option<MainHeight>) -> Result<Cut> {
        let newest = self.client.cut(None).await?;
        match at {
            Some(at) if at > newest.height => {
                Err(anyhow!("height {at} is not anchored yet; the newest is {}", newest.height))
            }
            Some(at) if at < newest.height => Ok(self.client.cut(Some(at)).await?),
            _ => Ok(newest),
        }
    }

    pub(crate) fn trial(&self) -> Result<Trial> {
        self.cluster.trial.context("the cluster file has no [trial] accounts, so no keys are known")
    }

    /// The key in `file`, or else the one that the trial seed gives `account`.
    pub(crate) fn key(&self, account: AccountId, file: Option<&Path>) -> Result<SecretKey> {
        match file {
            Some(file) => Ok(SecretKey::from_seed(read_seed(file)?)),
            None => Ok(self.trial().context("give the owner's key with --key")?.key(account)),
        }
    }
}

pub(crate) fn operator_key(cluster: &Cluster) -> Result<&SecretKey> {
    cluster.operator.as_ref().context("this needs a cluster file that names the `operator_key`")
}

/// Reads a time of up to a year, in seconds that may have a fraction.
pub(crate) fn seconds(text: &str) -> Result<Duration> {
    const MAX: Duration = Duration::from_secs(365 * 24 * 3600);
    let time = Duration::try_from_secs_f64(text.parse()?)?;
    (time <= MAX).then_some(time).context("that is more than a year")
}
