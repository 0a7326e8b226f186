//! `kedge policy`: the object store, the key window and the first dealt number, which are in the roster.

mod members;
mod unswitched;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cluster};
use kedge_ledger::{Amendment, Clause, NodeId, Policy, Roster, StoreId};
use kedge_node::{Assignment, Settings};
use kedge_service::Readiness;
use serde_json::json;

use self::members::{Members, await_in_force};
pub(crate) use self::{
    members::{await_store, of_running},
    unswitched::ensure_enough,
};
use crate::{
    enrol::send_amendment,
    output,
    provision::Ledger,
    target::{Connection, LONG_TIMEOUT, Target, operator_key},
};

/// It leaves each bucket about 24 million numbers. Each rebuild deals from a smaller range of those, and each
/// restore passes over some.
const MAX_FIRST_DEALT: u64 = 1_000_000_000_000;

#[derive(clap::Args)]
#[command(after_help = "With no flag it only shows the policy. A change is checked against every \
member first, and the command returns once all go by it. It is safe to run again.")]
pub(crate) struct Args {
    /// Honour idempotency keys for so many hours
    #[arg(long, value_name = "HOURS")]
    key_window_hours: Option<u32>,
    /// Let the key window be shortened. A repeat of a key that is older than the new window is paid again
    // Off by default, because it can pay twice. Turn it on once no client repeats a key for longer
    // than the new window. See journal/decisions/430-the-policy-decides.md.
    #[arg(long, requires = "key_window_hours")]
    forget_older_keys: bool,
    /// Have leaders number new accounts and holds from here upwards. It can only rise
    #[arg(long, value_name = "NUMBER")]
    first_dealt: Option<u64>,
    /// Make the store that the members' objects.url names the ledger's, as its first or in place of a lost one
    #[arg(long)]
    new_store: bool,
    /// Go on with no object store, so that a shard which loses its five disks cannot be rebuilt
    #[arg(long, conflicts_with = "new_store")]
    no_store: bool,
    /// Go on without a member that is down
    #[arg(long, value_name = "NODE")]
    without: Vec<NodeId>,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let roster = connection.client.roster().await?.roster.clone();
        let mut policy = required(&roster)?;
        let is_change = args.key_window_hours.is_some() || args.first_dealt.is_some();
        if is_change || args.new_store || args.no_store {
            policy = args.change(&connection, &roster).await?;
        }
        let Policy { store, key_window_hours, first_dealt } = policy;
        let store = store.map(|it| it.to_string());
        let value = json!({
            "store": store,
            "key_window_hours": key_window_hours,
            "first_dealt": first_dealt,
        });
        output::print(args.target.json, &value, || {
            format!(
                "object store      {}\nkey window        {key_window_hours} hours\nfirst dealt       {first_dealt}",
                store.as_deref().unwrap_or("none")
            )
        })
    })
}

impl Args {
    async fn change(&self, connection: &Connection, roster: &Roster) -> Result<Policy> {
        let Connection { cluster, client, timeout, .. } = connection;
        let members = Members::survey(client, &self.without).await?;
        let policy = self.amended(required(roster)?, &members).context("nothing was changed")?;
        sign(cluster, client, roster, policy).await?;
        note_beside(&self.target.cluster, policy).context(
            "the policy is in force, but the operator's folder does not have it; run this again",
        )?;
        Ledger::keep_roster_beside(&self.target.cluster, &*client.roster().await?);
        if self.new_store {
            await_store(client, &self.without, *timeout).await?;
        }
        await_in_force(client, (&self.without, *timeout), |status| {
            let needs_keys =
                self.key_window_hours.is_some() && matches!(status.node, NodeId::Shard(..));
            let is_filling = needs_keys && status.readiness == Readiness::FillingHistory;
            status.waiting_for.clone().filter(|_| is_filling)
        })
        .await?;
        Ok(policy)
    }

    /// `old` with the changes that are asked for, if the `members` can go by those.
    fn amended(&self, old: Policy, members: &Members) -> Result<Policy> {
        let key_window_hours = self.key_window_hours.unwrap_or(old.key_window_hours);
        ensure!(
            key_window_hours >= old.key_window_hours || self.forget_older_keys,
            "keys are honoured for {} hours, and a shorter window would pay a repeat of an older one \
             again. Add --forget-older-keys once no client repeats a key for that long",
            old.key_window_hours
        );
        if key_window_hours > old.key_window_hours {
            members.ensure_can_honour(key_window_hours)?;
        }
        let first_dealt = self.first_dealt.unwrap_or(old.first_dealt);
        ensure!(
            first_dealt >= old.first_dealt,
            "numbers are dealt from {}, and those below that are your own, so it can only rise",
            old.first_dealt
        );
        ensure!(
            first_dealt <= MAX_FIRST_DEALT.max(old.first_dealt),
            "that would leave too few numbers for new accounts and holds, for good. It can be up to \
             {MAX_FIRST_DEALT}"
        );
        let store = match old.store {
            _ if self.no_store => members.ensure_none_has_evicted().map(|()| None)?,
            None if self.new_store => members.ensure_one_store().map(|()| Some(new_id()))?,
            Some(_) if self.new_store && members.has_main_shard_lost_the_store()? => Some(new_id()),
            kept => kept,
        };
        Ok(Policy { store, key_window_hours, first_dealt })
    }
}

/// The roster's policy, or else the advice to upgrade.
pub(crate) fn required(roster: &Roster) -> Result<Policy> {
    roster.policy().context("this ledger has no policy yet; run `kedge upgrade` first")
}

/// The policy that a ledger with these `settings` is founded with.
pub(crate) fn seeded_by(settings: &toml::Table) -> Result<Policy> {
    let settings = Settings::from_table(settings.clone())?.host;
    Ok(Policy {
        store: (!settings.objects.url.is_empty()).then(new_id),
        key_window_hours: settings.block.key_window_hours,
        first_dealt: settings.accounts.first_dealt,
    })
}

/// Brings the policy into line with a trial ledger's `settings`, for `kedge dev`, which is its operator.
pub(crate) async fn follow_settings(
    cluster: &Cluster,
    client: &Client,
    settings: &toml::Table,
    timeout: Duration,
) -> Result<()> {
    let (roster, seeded) = (client.roster().await?.roster.clone(), seeded_by(settings)?);
    let old = required(&roster)?;
    let policy = Policy {
        store: seeded.store.map(|new| old.store.unwrap_or(new)),
        first_dealt: seeded.first_dealt.max(old.first_dealt),
        ..seeded
    };
    if policy != old {
        sign(cluster, client, &roster, policy).await?;
        let evidence = client.roster().await?;
        crate::tokens::inform_nodes(client, &evidence, evidence.roster.edition(), &[], timeout)
            .await;
    }
    Ok(())
}

fn new_id() -> StoreId {
    StoreId(rand::random())
}

/// The amendment is for the edition after `roster`, so it never undoes one that this command has not seen.
async fn sign(cluster: &Cluster, client: &Client, roster: &Roster, policy: Policy) -> Result<()> {
    if roster.policy() == Some(policy) {
        return Ok(());
    }
    let amendment = Amendment { edition: roster.edition().next(), clause: Clause::Policy(policy) };
    let sent = send_amendment(client, operator_key(cluster)?, &amendment).await;
    sent.map(drop).context("it may not be in force yet; run this again")
}

/// Writes the policy into the operator's topology and nodes' files, if `cluster_file` is beside them. A
/// restore from that topology then founds its ledger with the same.
fn note_beside(cluster_file: &Path, policy: Policy) -> Result<()> {
    let Some(folder) = cluster_file.parent().filter(|it| Ledger::is_complete(it)) else {
        return Ok(());
    };
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
    let (mut ledger, _lock) = Ledger::lock(folder)?;
    let (before, seeded) = (ledger.topology.clone(), seeded_by(&ledger.topology.settings)?);
    let settings = &mut ledger.topology.settings;
    if seeded.key_window_hours != policy.key_window_hours {
        Assignment::new("block.key_window_hours", policy.key_window_hours).apply(settings);
    }
    if seeded.first_dealt != policy.first_dealt {
        Assignment::new("accounts.first_dealt", i64::try_from(policy.first_dealt)?).apply(settings);
    }
    if ledger.topology == before {
        return Ok(());
    }
    let nodes = ledger.topology.nodes().map(|(node, _)| node);
    for node in nodes.filter(|&it| ledger.node_folder(it).exists()) {
        ledger.update_settings(node, &before)?;
    }
    ledger.write_operator_files()
}
