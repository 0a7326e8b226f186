//! Waiting for the object store before a switch.
//!
//! A migrated ledger can have final blocks that are only on their shard's disks. Nothing deposits
//! those later, and a rebuild cannot get past one, so it would put every later payment at risk too.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use kedge_client::Client;
use kedge_ledger::{MAJORITY, NodeId, Seat, ShardId};
use kedge_service::{Counter, Heard, Readiness, Status};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// How far a shard's blocks are final, and how far they are stored.
struct Heights {
    anchored: u64,
    stored: u64,
}

/// Waits until the store has every block that is final now. Later ones need not be there, so a store
/// that is only slow stops nothing.
pub(super) async fn await_stored(client: &Client, timeout: Duration) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let statuses =
        async || client.with_timeout(STATUS_TIMEOUT).status().await.into_values().flatten();
    let first = Vec::from_iter(statuses().await);
    let mut awaited = heights(first.iter().cloned());
    if is_store_used(&first)? {
        // A shard that cannot say what it has stored counts as having stored nothing.
        for header in client.cut(None).await?.anchors.iter().map(|it| it.header) {
            let is_member =
                |it: &Status| matches!(it.node, NodeId::Shard(shard, _) if shard == header.shard());
            if !first.iter().any(|it| is_member(it) && has_caught_up(it)) {
                awaited.insert(header.shard(), Heights { anchored: header.height().0, stored: 0 });
            }
        }
    }
    loop {
        awaited.retain(|_, it| it.stored < it.anchored);
        let Some((shard, first)) = awaited.first_key_value() else { return Ok(()) };
        if Instant::now() >= deadline {
            bail!(
                "the object store lacks the final block {} of shard {shard}, or no member is up to \
                 show that it has it. Start the shard or mend the store, and wait until the counter \
                 blocks_not_stored falls; see docs/operating/object-store.md#alarms",
                first.stored.saturating_add(1)
            );
        }
        sleep(POLL_INTERVAL).await;
        for (shard, now) in heights(statuses().await) {
            awaited.entry(shard).and_modify(|it| it.stored = now.stored);
        }
    }
}

/// It takes three main members' word that there is none.
fn is_store_used(statuses: &[Status]) -> Result<bool> {
    let status_of = |node| (node, statuses.iter().find(|it| it.node == node));
    match Heard::from_at_least(MAJORITY, Seat::ALL.map(NodeId::Main).map(status_of)) {
        _ if statuses.iter().any(has_store) => Ok(true),
        Heard::Answer(_) => Ok(false),
        Heard::Silence(silent) => bail!("{silent} did not say whether there is an object store"),
    }
}

fn has_store(status: &Status) -> bool {
    status.counters.get(Counter::HasObjectStore) > 0
}

fn has_caught_up(status: &Status) -> bool {
    matches!(status.readiness, Readiness::FillingHistory | Readiness::Healthy)
}

/// Leaves out the shards that have no store, or no member that has caught up.
fn heights(statuses: impl Iterator<Item = Status>) -> BTreeMap<ShardId, Heights> {
    let mut shards = BTreeMap::<_, Vec<Heights>>::new();
    for status in statuses {
        if let NodeId::Shard(shard, _) = status.node
            && has_store(&status)
            && has_caught_up(&status)
        {
            let anchored = status.anchored.0;
            let stored = anchored.saturating_sub(status.counters.get(Counter::BlocksNotStored));
            shards.entry(shard).or_default().push(Heights { anchored, stored });
        }
    }
    // A member counts only the blocks in its archive, so one with a slow disk overrates the store.
    let together = |(shard, mut members): (ShardId, Vec<Heights>)| {
        members.sort_by_key(|it| it.stored);
        let anchored = members.iter().map(|it| it.anchored).max().unwrap_or(0);
        (shard, Heights { anchored, stored: members[members.len() / 2].stored })
    };
    shards.into_iter().map(together).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_do_not_answer_do_not_show_that_there_is_no_store() {
        assert!(is_store_used(&[]).is_err());
    }
}
