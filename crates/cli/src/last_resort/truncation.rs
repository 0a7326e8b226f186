//! Noting in the roster that a shard has lost blocks. Every guard against their reuse goes by that.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join, join_all, try_join_all};
use kedge_client::Client;
use kedge_ledger::{
    Amendment, Anchor, BucketMap, Clause, Edition, FinalTip, Header, Height, Level, Loss, MAJORITY,
    NodeId, Rebuilds, Seat, ShardId, Signed, Suspension, Truncation,
};
use kedge_service::{Counter, Outlook, Status};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, REQUEST_TIMEOUT, look, rebuild::newest_anchors};
use crate::{
    output,
    target::{Connection, operator_key},
};

/// How long another shard has to show its map. It may be lost too, and must not hold this one up.
const MAP_PATIENCE: Duration = Duration::from_secs(10);

/// The word that `member` must have before its committee goes on, if the ledger's level has one.
pub(super) fn suspension_for(
    connection: &Connection,
    member: NodeId,
) -> Result<Option<Signed<Suspension>>> {
    let NodeId::Shard(shard, _) = member else { return Ok(None) };
    let (cluster, roster) = (&connection.cluster, connection.client.known_roster());
    if roster.level() < Level::STRICT {
        output::remark!(
            "warning: below level 4, the ids of lost transfers, holds and accounts go to others. Stop \
             every teller and client first"
        );
        return Ok(None);
    }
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
    connection: &Connection,
    shard: ShardId,
    running: &[Status],
    deadline: Instant,
) -> Result<()> {
    let Connection { cluster, client, .. } = connection;
    // A log that lacks a final block must halt. An amendment would give that block's transfers new ids.
    let checked = running.iter().filter(|it| has_heard_main(it));
    let Some((awaited, kept)) = agreed_stand(checked) else { return Ok(()) };
    let roster = client.roster().await?.roster.clone();
    if Rebuilds::of(&roster).last_of(shard) >= Some(awaited) {
        return Ok(());
    }
    let clause =
        loss_after(client, (shard, kept), false, client.holdings(shard).await?.map, deadline)
            .await?;
    let amendment = Amendment { edition: roster.edition().next(), clause };
    client.amend(&Signed::new(cluster.genesis.id(), amendment, operator_key(cluster)?)).await?;
    Ok(())
}

/// Ends the suspensions of shards that were started while the main shard did not work.
pub(super) async fn resume_all(connection: &Connection) -> Result<()> {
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
            note_if_due(connection, shard, &running, deadline).await.with_context(advice)?;
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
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

/// The clause for a shard that has lost all after the block `kept`, when it had this `map`.
pub(super) async fn loss_after(
    client: &Client,
    kept: (ShardId, Height),
    is_rebuild: bool,
    mut map: BucketMap,
    deadline: Instant,
) -> Result<Clause> {
    let roster = client.known_roster();
    if roster.level() < Level::STRICT {
        return Ok(Clause::Loss(Loss::of_rebuild(kept.0, kept.1)));
    }
    let anchors =
        try_join_all(roster.shards().map(|it| newest_anchors(client, it, deadline))).await?;
    let newest = |all: &Vec<Anchor>| all.iter().map(|it| it.header).max_by_key(|it| it.height());
    let headers = Vec::from_iter(anchors.iter().map(newest));

    // A lost block may have adopted a bucket, which only its source can tell now.
    let others =
        headers.iter().flatten().filter(|it| it.shard() != kept.0 && it.state.map != map.root());
    let client = client.with_timeout(MAP_PATIENCE);
    let maps = join_all(others.map(async |it| (it.shard(), client.map_of(it).await)));
    let tips = join_all(headers.iter().map(|it| tip(&client, it.as_ref(), kept.0)));
    let (maps, tips) = join(maps, tips).await;
    for (shard, other) in maps {
        match other {
            Ok(other) => other.lines().for_each(|(bucket, home)| _ = map.learn(bucket, home)),
            Err(error) => output::remark!(
                "warning: shard {shard} has not shown its buckets: {error}. If one was moving from \
                 there, resend its accounts' lost payments before you move it again"
            ),
        }
    }
    Ok(Clause::Truncation(Truncation::new(kept, is_rebuild, &map, tips).into()))
}

/// What a shard had sent to `truncated` by its `newest` final block.
async fn tip(client: &Client, newest: Option<&Header>, truncated: ShardId) -> FinalTip {
    let Some(header) = newest else { return FinalTip::ORIGIN };
    let height = header.height();
    if header.shard() == truncated || height == Height(0) {
        return FinalTip { height, ..FinalTip::ORIGIN };
    }
    let books = client.books_of(header).await.ok();
    FinalTip { height, sent: books.map(|it| it.channel(truncated).sent.count) }
}
