//! The spares and the healer of `kedge dev --spares`. The healer's cluster file names no key.

use std::{env, fs, path::Path, time::Duration};

use anyhow::{Result, bail};
use kedge_client::{Client, Cluster, ClusterFile, Grant, Scope, Token};
use kedge_files::{PUBLIC, write_file};
use kedge_ledger::{Amendment, Clause, Format, Level};
use kedge_node::file;
use serde_json::json;
use tokio::time::sleep;

use super::fleet::Fleet;
use crate::{enrol::send_amendment, heal::ready_spares, provision::Ledger, target::operator_key};

/// Its id follows the console's.
const GRANT: Grant = Grant { id: (1 << 32) + 1, scope: Scope::Heal };
const POLL: Duration = Duration::from_millis(50);

/// If the ledger has spares: admits them, waits until they answer, starts a healer and writes `healer.json`.
pub(super) async fn start(
    folder: &Path,
    ledger: &Ledger,
    (cluster, client): (&Cluster, &Client),
    fleet: &mut Fleet,
) -> Result<()> {
    if ledger.topology.spares.is_empty() {
        return Ok(());
    }
    let operator = operator_key(cluster)?;
    for spare in ledger.spares_to_admit(&client.roster().await?.roster)? {
        let (edition, clause) =
            (client.known_roster().edition().next(), Clause::Spare(spare.into()));
        send_amendment(client, operator, &Amendment { edition, clause }).await?;
    }
    loop {
        let roster = client.roster().await?.roster.clone();
        if ready_spares(&cluster.authority, &roster).await.len() == roster.idle_spares().count() {
            break;
        }
        if let Some((name, status)) = fleet.reap().pop() {
            bail!("{name} has ended ({status}); see {}", fleet.log_file(&name).display());
        }
        sleep(POLL).await;
    }

    let own = folder.join("healer");
    fs::create_dir_all(&own)?;
    write_file(&own.join(file::GENESIS), cluster.genesis.encode(), PUBLIC)?;
    write_file(&own.join(file::AUTHORITY), &cluster.authority, PUBLIC)?;
    let path = own.join("cluster.toml");
    let keyless = ClusterFile {
        genesis: file::GENESIS.into(),
        authority: file::AUTHORITY.into(),
        token: Token::issue(cluster.genesis.id(), operator, GRANT)
            .at_level(&cluster.genesis, Level::highest()),
        token_key: None,
        operator_key: None,
        trial: None,
        ..ClusterFile::load(&ledger.cluster_file())?
    };
    keyless.save(&path)?;
    let (pid, argv) =
        fleet.start_healer(vec![env::current_exe()?, "heal".into(), "--cluster".into(), path])?;
    let listing = serde_json::to_vec_pretty(&json!({ "pid": pid, "argv": argv }))?;
    Ok(write_file(&folder.join("healer.json"), listing, PUBLIC)?)
}
