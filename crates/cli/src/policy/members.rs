//! What the running members can go by, as their statuses tell it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::Client;
use kedge_ledger::{MAJORITY, NodeId, Policy};
use kedge_service::{Counter, Status};
use tokio::time::{Instant, sleep};

use super::{new_id, required};
use crate::{
    tokens::inform_nodes,
    wait::{self, Statuses},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The status of each committee's members.
pub(super) struct Members(Vec<Status>);

/// The policy for a ledger that has none, by what its members go by now. It changes nothing. A member
/// looks at its store only every few seconds, so they have until `timeout` to agree about that.
pub(crate) async fn of_running(
    client: &Client,
    without: &[NodeId],
    timeout: Duration,
) -> Result<Policy> {
    let deadline = Instant::now() + timeout;
    loop {
        match Members::survey(client, without).await.and_then(|members| members.policy()) {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            policy => return policy,
        }
    }
}

/// Waits until every member finds the id that the roster gives the store, if it gives one.
pub(crate) async fn await_store(
    client: &Client,
    without: &[NodeId],
    timeout: Duration,
) -> Result<()> {
    let has_store = required(&client.roster().await?.roster)?.store.is_some();
    await_in_force(client, (without, timeout), |status| {
        (has_store && !is_set(status, Counter::FindsLedgerStore))
            .then(|| "the ledger's id in its object store".into())
    })
    .await
}

/// Waits until every member has the roster, and lacks nothing that `awaited` names.
pub(super) async fn await_in_force(
    client: &Client,
    (without, timeout): (&[NodeId], Duration),
    awaited: impl Fn(&Status) -> Option<String>,
) -> Result<()> {
    let evidence = client.roster().await?;
    let edition = evidence.roster.edition();
    inform_nodes(client, &evidence, edition, without, timeout).await;
    let obstacle = |statuses: &Statuses, node| match statuses.get(&node)? {
        Err(error) => Some(format!("{node} does not answer ({error})")),
        Ok(status) if status.edition < edition => Some(format!("{node} has not heard of it")),
        Ok(status) => awaited(status).map(|what| format!("{node} waits for {what}")),
    };
    let is_awaited = |it: &NodeId| it.seat().is_some() && !without.contains(it);
    let members = Vec::from_iter(evidence.roster.nodes().filter(is_awaited));
    let cleared = wait::until_clear(client, &members, timeout, obstacle).await;
    cleared.map(drop).context("the policy is signed, and not every member goes by it yet")
}

impl Members {
    /// Fails unless all have answered but those `without`.
    pub(super) async fn survey(client: &Client, without: &[NodeId]) -> Result<Self> {
        let mut members = Vec::new();
        let statuses =
            wait::admitted_statuses(&client.with_timeout(STATUS_TIMEOUT), without).await?;
        for (node, status) in statuses.into_iter().filter(|(node, _)| node.seat().is_some()) {
            match status {
                // One that has yet to open its disk says nothing of its settings.
                Ok(status) if status.counters.0.contains_key(&Counter::HasObjectStore) => {
                    members.push(status);
                }
                _ if without.contains(&node) => {}
                _ => bail!(
                    "{node} does not tell its settings; start it, or go on with --without {node}"
                ),
            }
        }
        Ok(Self(members))
    }

    /// Accounts move between shards, so the ledger takes the most that any shard has.
    fn policy(&self) -> Result<Policy> {
        let has_store = self.0.iter().any(|it| is_set(it, Counter::HasObjectStore));
        if has_store {
            self.ensure_one_store()?;
        }
        let key_window_hours = self.most_of_any_shard(Counter::KeyWindowHours)?.try_into()?;
        self.ensure_can_honour(key_window_hours)?;
        let first_dealt = self.most_of_any_shard(Counter::FirstDealt)?;
        Ok(Policy { store: has_store.then(new_id), key_window_hours, first_dealt })
    }

    /// Fails unless all use the store that the main members use.
    pub(super) fn ensure_one_store(&self) -> Result<()> {
        self.ensure_all_have_a_store()?;
        let strays = self.names(|it| !is_set(it, Counter::FindsLedgerStore));
        ensure!(
            strays.is_empty(),
            "the members disagree about the object store: {strays} cannot reach it, or name another than \
             the main members do. Copy what that has into the main members' store, mend objects.url, \
             and restart them"
        );
        Ok(())
    }

    /// Whether the main members' store answers, and lacks the ledger's id. It fails if they cannot tell.
    pub(super) fn has_main_shard_lost_the_store(&self) -> Result<bool> {
        self.ensure_all_have_a_store()?;
        let count = |counter| {
            let is_main = |it: &&Status| matches!(it.node, NodeId::Main(_));
            self.0.iter().filter(is_main).filter(|it| is_set(it, counter)).count()
        };
        let is_lost = count(Counter::StoreLacksId) >= MAJORITY;
        ensure!(
            is_lost || count(Counter::FindsLedgerStore) >= MAJORITY,
            "fewer than three main members reach an object store, so it cannot be given an id; see \
             `kedge status`"
        );
        Ok(is_lost)
    }

    /// Fails if a window of so many `hours` would leave any member refusing payments by key.
    pub(super) fn ensure_can_honour(&self, hours: u32) -> Result<()> {
        let is_shorter = |it: &&Status| it.counters.get(Counter::KeyWindowHours) < hours.into();
        let shards = self.0.iter().filter(|it| matches!(it.node, NodeId::Shard(..)));
        for status @ Status { node, counters, .. } in shards.filter(is_shorter) {
            let room = counters.get(Counter::KeyWindowRoomHours);
            ensure!(
                room >= hours.into(),
                "{node} has pruned all but {room} hours of blocks, so a key window of {hours} hours \
                 would stop payments by key. Raise the retention, and lengthen the window once that \
                 much history is kept"
            );
            ensure!(
                !is_set(status, Counter::BlocksEvicted)
                    || is_set(status, Counter::FindsLedgerStore),
                "{node} needs the object store for older keys, and cannot use it; see `kedge status`"
            );
        }
        Ok(())
    }

    pub(super) fn ensure_none_has_evicted(&self) -> Result<()> {
        let evicted = |it: &Status| it.counters.get(Counter::BlocksEvicted);
        let needy = self.names(|it| evicted(it) > it.counters.get(Counter::BlocksPruned));
        ensure!(needy.is_empty(), "only the object store has some of the history of {needy}");
        Ok(())
    }

    fn ensure_all_have_a_store(&self) -> Result<()> {
        let bare = self.names(|it| !is_set(it, Counter::HasObjectStore));
        ensure!(
            bare.is_empty(),
            "the members disagree about the object store: objects.url is not set at {bare}. Give \
             every member the same [objects], and restart them one at a time"
        );
        Ok(())
    }

    /// Each shard counts with its median, so that one member's mistake or lie decides nothing.
    fn most_of_any_shard(&self, counter: Counter) -> Result<u64> {
        let mut shards = BTreeMap::<_, Vec<u64>>::new();
        for status in &self.0 {
            if let NodeId::Shard(shard, _) = status.node {
                shards.entry(shard).or_default().push(status.counters.get(counter));
            }
        }
        let median = |mut values: Vec<u64>| {
            let middle = values.len() / 2;
            *values.select_nth_unstable(middle).1
        };
        shards.into_values().map(median).max().context("no shard's member answers")
    }

    fn names(&self, is_named: impl Fn(&Status) -> bool) -> String {
        let named = self.0.iter().filter(|it| is_named(it));
        Vec::from_iter(named.map(|it| it.node.to_string())).join(", ")
    }
}

fn is_set(status: &Status, counter: Counter) -> bool {
    status.counters.get(counter) > 0
}
