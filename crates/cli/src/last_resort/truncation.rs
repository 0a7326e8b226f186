//! Noting in the roster that a shard has lost blocks. Every guard against their reuse goes by that.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{
    Amendment, Clause, Edition, Height, MAJORITY, NodeId, Rebuilds, Seat, ShardId, Signed,
    Suspension,
};
use kedge_service::{Counter, Outlook, Readiness, Status};
use tokio::time::{Instant, sleep};

use super::{
    POLL_INTERVAL, REQUEST_TIMEOUT,
    extent::{self, Kept},
    look,
};
use crate::{
    backup::survivors::Survivors,
    target::{Connection, operator_key},
};

/// How long the main members have to hear from the other shards.
const HEARING_PATIENCE: Duration = Duration::from_secs(5);

/// The word that `member` must have before its committee goes on, if that is a shard's.
pub(super) fn suspension_for(
    connection: &Connection,
    member: NodeId,
) -> Result<Option<Signed<Suspension>>> {
    let NodeId::Shard(shard, _) = member else { return Ok(None) };
    let (cluster, roster) = (&connection.cluster, connection.client.known_roster());
    let word = Suspension { shard, edition: roster.edition() };
    Ok(Some(Signed::new(cluster.genesis.id(), word, operator_key(cluster)?)))
}

pub(super) fn is_suspended(status: &Status) -> bool {
    status.counters.get(Counter::SuspendedUntilEdition) > 0
}

pub(super) fn has_resumed(status: &Status, word: &Suspension) -> bool {
    status.counters.get(Counter::RebuiltInEdition) > word.edition.0
}

/// Whether a shard's suspension is in its log, where it outlasts a restart.
pub(super) fn is_logged(running: &[Status]) -> bool {
    agreed_stand(running.iter()).is_some()
}

/// Whether a shard has logged its suspension, and cannot end it before it hears from the main shard.
pub(super) fn only_reads(running: &[Status]) -> bool {
    let answers = |it: &&Status| it.awaited_committees.is_empty() && !has_heard_main(it);
    agreed_stand(running.iter().filter(answers)).is_some()
}

fn has_heard_main(status: &Status) -> bool {
    status.counters.get(Counter::CommitteesUnheard) == 0
}

/// The edition that three suspended `members` wait for, and their last block.
fn agreed_stand<'a>(members: impl Iterator<Item = &'a Status>) -> Option<(Edition, Height)> {
    let stand = |it: &Status| {
        let kept = it.counters.get(Counter::SuspendedBeforeBlock).checked_sub(1)?;
        Some((Edition(it.counters.get(Counter::SuspendedUntilEdition)), Height(kept)))
    };
    let stands = Vec::from_iter(members.filter_map(stand));
    stands.iter().copied().find(|one| stands.iter().filter(|&it| it == one).count() >= MAJORITY)
}

/// Makes the amendment that a suspended shard waits for, once three of its members agree on its last block.
pub(super) async fn note_if_due(
    (connection, survivors): (&Connection, &Survivors<'_>),
    shard: ShardId,
    running: &[Status],
    deadline: Instant,
) -> Result<()> {
    let Connection { cluster, client, .. } = connection;
    // A log that lacks a final block must halt. An amendment would give that block's transfers new ids.
    let checked = running.iter().filter(|it| has_heard_main(it));
    let Some((awaited, height)) = agreed_stand(checked) else { return Ok(()) };
    let roster = client.roster().await?.roster.clone();
    if Rebuilds::of(&roster).last_of(shard) >= Some(awaited) {
        return Ok(());
    }
    let kept = Kept { shard, height, map: client.holdings(shard).await?.map, books: None };
    let loss = extent::truncation((client, survivors), kept, false, deadline).await?;
    let clause = Clause::Truncation(loss.into());
    let amendment = Amendment { edition: roster.edition().next(), clause };
    client.amend(&Signed::new(cluster.genesis.id(), amendment, operator_key(cluster)?)).await?;
    Ok(())
}

/// Ends the suspensions of shards that were started while the main shard did not work.
pub(super) async fn resume_all(connection: &Connection, survivors: &Survivors<'_>) -> Result<()> {
    let client = connection.client.with_timeout(REQUEST_TIMEOUT);
    if !will_main_work(&client).await {
        return Ok(());
    }
    for shard in client.known_roster().shards() {
        let deadline = Instant::now() + connection.timeout;
        let advice = || {
            format!("shard {shard} is still suspended; run `kedge last-resort start` for it again")
        };
        loop {
            let running = look(&client, NodeId::Shard(shard, Seat::ALL[0])).await;
            let outlook = Outlook::of(running.iter());
            if !running.iter().any(is_suspended) || !has_started(&outlook) {
                break;
            }
            ensure!(Instant::now() < deadline, advice());
            note_if_due((connection, survivors), shard, &running, deadline)
                .await
                .with_context(advice)?;
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Fails unless three main members that serve have heard from every shard but `lost`. The main shard
/// serves without some, but old main disks could cut off a block that a silent shard has credited.
pub(super) async fn ensure_others_heard(client: &Client, lost: ShardId) -> Result<()> {
    let (client, began) = (client.with_timeout(REQUEST_TIMEOUT), Instant::now());
    loop {
        let mut main = look(&client, NodeId::Main(Seat::ALL[0])).await;
        main.retain(|it| it.readiness >= Readiness::FillingHistory);
        main.iter_mut().for_each(|it| it.unheard_shards.retain(|shard| *shard != lost));
        if main.iter().filter(|it| it.unheard_shards.is_empty()).count() >= MAJORITY {
            return Ok(());
        }
        if began.elapsed() >= HEARING_PATIENCE {
            let shard = main.iter().flat_map(|it| &it.unheard_shards).next();
            let shard = shard.context("fewer than three main members serve; see `kedge status`")?;
            bail!(
                "the main shard has restarted since it last heard from shard {shard}, which may know of \
                 blocks that old main disks lack. Bring that shard back first. If it is lost too, and \
                 no three main disks are old, run `kedge last-resort serve main-0`"
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether the main shard works, or waits only for committees that have started.
pub(super) async fn will_main_work(client: &Client) -> bool {
    let outlook = async |member| Outlook::of(look(client, member).await.iter());
    let main = outlook(NodeId::Main(Seat::ALL[0])).await;
    if !has_started(&main) {
        return main == Outlook::Working;
    }
    let shards = client.known_roster().shards().map(|it| outlook(NodeId::Shard(it, Seat::ALL[0])));
    join_all(shards).await.iter().all(|it| *it == Outlook::Working || has_started(it))
}

/// Whether a committee that does not work needs no more of its own machines.
pub(super) fn has_started(outlook: &Outlook) -> bool {
    matches!(outlook, Outlook::Recovering { .. } | Outlook::AwaitsOthers(_))
}
