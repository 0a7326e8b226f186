//! The flags that send a bench through tellers.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kedge_load::{Keyed, Plan, TellerAddress};
use kedge_teller_server::MAX_BATCH_TRANSFERS;

use super::read_json;

/// They must all be opened and funded within five minutes.
const MAX_NAMED_ACCOUNTS: u64 = 500_000;

#[derive(clap::Args)]
pub(super) struct Flags {
    /// Send through tellers over HTTP, with a random idempotency key for each payment
    #[arg(long)]
    keyed: bool,
    /// A teller's JSON file: its `url`, a `token`, and with https the `authority` to trust. Repeat it
    /// for several [default: teller.json beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "keyed")]
    teller: Vec<PathBuf>,
    /// A teller that is sent a call too once its answer is twice as late as usual, for at most 5%
    /// of calls. Its file is as for --teller. Repeat it for several
    // It cuts short the waits behind a teller that stalls. Off by default, because it hides such
    // stalls, and not every caller does it. Turn it on to measure callers that are routed to one
    // teller each. See journal/decisions/531-a-spare-teller-for-late-calls.md.
    #[arg(long, value_name = "FILE", requires = "keyed")]
    spare_teller: Vec<PathBuf>,
    /// Avoid tellers that are slow beside the others, as a load balancer would, and send up to 5% of
    /// calls to a second teller when they are late
    // One slow teller among 64 has over 1% of every shard's calls, and so sets every p99. Off by
    // default, because it hides that teller. Turn it on when tellers' machines are uneven. See
    // journal/decisions/531-a-spare-teller-for-late-calls.md.
    #[arg(long, requires = "keyed")]
    balance: bool,
    /// Send the calls that fall due within so many microseconds together, in fewer packets. Their
    /// waits still count from when they were due
    #[arg(long, value_name = "US", requires = "keyed", default_value_t = 500)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=100_000))]
    tick_us: u32,
    /// The most transfers in a call to a teller [default: 1000 for bulk, or else 1]
    #[arg(long, value_name = "N", requires = "keyed")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_BATCH_TRANSFERS as i64))]
    batch: Option<u16>,
    /// Call the tellers on this many connections of HTTP/1.1, and not over HTTP/2
    #[arg(long, value_name = "N", requires = "keyed")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    connections: Option<u16>,
    /// Open so many named accounts of the second currency, unless an earlier run has. They stand in for
    /// the plan's accounts, and every call gives their names
    #[arg(long, value_name = "N", requires = "keyed")]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=MAX_NAMED_ACCOUNTS))]
    by_name: Option<u64>,
    /// What each call to a teller waits for. Earlier stages are timed at the same answer
    #[arg(long, value_name = "STAGE", requires = "keyed", default_value = "settled")]
    #[arg(value_parser = ["acknowledged", "final", "credited", "settled"])]
    wait_for: String,
}

impl Flags {
    pub(super) fn is_on(&self) -> bool {
        self.keyed
    }

    fn batch(&self, plan: &Plan) -> usize {
        self.batch.map_or(if plan.is_bulk() { MAX_BATCH_TRANSFERS } else { 1 }, usize::from)
    }

    /// Reads the tellers' files, if the run is a keyed one.
    pub(super) fn read(&self, cluster_file: &Path, plan: &Plan) -> Result<Option<Keyed>> {
        if !self.keyed {
            return Ok(None);
        }
        ensure!(
            self.by_name.is_none() || !plan.is_marketplace(),
            "--by-name is for payments, and not for the workload `marketplace`"
        );
        let of_dev = [cluster_file.with_file_name("teller.json")];
        let files = if self.teller.is_empty() { &of_dev[..] } else { &self.teller };
        let read = |file: &PathBuf| {
            let mut address: TellerAddress = read_json(file)?;
            address.authority = address.authority.map(|name| file.with_file_name("").join(name));
            anyhow::Ok(address)
        };
        let tellers = files.iter().map(read).collect::<Result<_>>();
        Ok(Some(Keyed {
            tellers: tellers.context("--keyed needs a teller; give its file with --teller")?,
            spares: self.spare_teller.iter().map(read).collect::<Result<_>>()?,
            balances: self.balance,
            tick: Duration::from_micros(self.tick_us.into()),
            batch: self.batch(plan),
            connections: self.connections.map(usize::from),
            wait_for: self.wait_for.clone(),
            named_accounts: self.by_name,
            market: None,
        }))
    }
}
