//! Noting in the roster that a shard has lost blocks. Every guard against their reuse goes by that.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join, join_all, try_join_all};
use kedge_client::Client;
use kedge_ledger::{
    Amendment, Anchor, BucketMap, Clause, Edition, FinalTip, Header, Height, Home, MAJORITY,
    NodeId, Rebuilds, Seat, ShardId, Signed, Suspension, Truncation,
};
use kedge_service::{Counter, Outlook, Readiness, Status};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, REQUEST_TIMEOUT, look, rebuild::newest_anchors};
use crate::{
    output,
    target::{Connection, operator_key},
};

/// How long another shard has to show its map. It may be lost too, and must not hold this one up.
const MAP_PATIENCE: Duration = Duration::from_secs(10);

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
    let map = client.holdings(shard).await?.map;
    let clause = Extent::ask(client, (shard, kept), map, deadline).await?.into_clause(false);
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

/// Which buckets a loss of blocks touches. A lost block may have adopted a bucket, which only the
/// shard that handed it over can tell now.
pub(super) struct Extent {
    /// The shard, and the last block that it has.
    kept: (ShardId, Height),
    /// All moves that are known.
    map: BucketMap,
    tips: Vec<FinalTip>,
    /// The shards that have not shown their moves, each with its newest anchors.
    silent: BTreeMap<ShardId, Vec<Anchor>>,
}

impl Extent {
    /// Asks the other shards, for one that has lost all after the block `kept`, when it had this `map`.
    pub(super) async fn ask(
        client: &Client,
        kept: (ShardId, Height),
        map: BucketMap,
        deadline: Instant,
    ) -> Result<Self> {
        ensure_others_heard(client, kept.0).await?;
        let shards = client.known_roster().shards();
        let anchors = try_join_all(shards.map(|it| newest_anchors(client, it, deadline))).await?;
        let newest =
            |all: &Vec<Anchor>| all.iter().map(|it| it.header).max_by_key(|it| it.height());
        let headers = Vec::from_iter(anchors.iter().map(newest));

        let may_know_more = |it: &&Header| {
            it.shard() != kept.0 && it.height() > Height(0) && it.state.map != map.root()
        };
        let others = headers.iter().flatten().filter(may_know_more);
        let client = client.with_timeout(MAP_PATIENCE);
        let maps = join_all(others.map(async |it| (it.shard(), client.map_of(it).await)));
        let tips = join_all(headers.iter().map(|it| tip(&client, it.as_ref(), kept.0)));
        let (maps, tips) = join(maps, tips).await;
        let mut extent = Self { kept, map, tips, silent: BTreeMap::new() };
        for (shard, shown) in maps {
            match shown {
                Ok(shown) => extent.learn(shard, &shown),
                Err(error) => {
                    output::remark!("Shard {shard} has not shown its buckets: {error}.");
                    extent.silent.insert(shard, anchors[shard.index()].clone());
                }
            }
        }
        Ok(extent)
    }

    /// The shards whose moves are not known, each with its newest anchors.
    pub(super) fn silent(&self) -> BTreeMap<ShardId, Vec<Anchor>> {
        self.silent.clone()
    }

    /// Takes the map that `shard` had at the newest of its anchors.
    pub(super) fn learn(&mut self, shard: ShardId, map: &BucketMap) {
        map.lines().for_each(|(bucket, home)| _ = self.map.learn(bucket, home));
        self.silent.remove(&shard);
    }

    /// Any bucket of a shard that is still silent may have been on its way, so all of them count.
    pub(super) fn into_clause(mut self, is_rebuild: bool) -> Clause {
        for shard in self.silent.keys() {
            output::remark!(
                "WARNING: the ids of shard {shard} get a new ending too, from after its last final \
                 block. Find a payment that it had only acknowledged by its key, and not by its id."
            );
        }
        let doubtful = self.map.lines().filter(|(_, home)| self.silent.contains_key(&home.shard));
        for (bucket, home) in Vec::from_iter(doubtful) {
            self.map.learn(bucket, Home { shard: self.kept.0, epoch: home.epoch.next() });
        }
        Clause::Truncation(Truncation::new(self.kept, is_rebuild, &self.map, self.tips).into())
    }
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

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::{Setup, account, shard};

    use super::*;

    #[test]
    fn every_bucket_of_a_shard_that_stays_silent_counts_as_lost() {
        let map = Setup::new(3, [1; 4]).build().genesis.map();
        let marked = |is_heard: bool| {
            let (kept, tips) = ((shard(0), Height(4)), vec![FinalTip::ORIGIN; 3]);
            let silent = BTreeMap::from([(shard(1), Vec::new())]);
            let mut extent = Extent { kept, map: map.clone(), tips, silent };
            if is_heard {
                extent.learn(shard(1), &map);
            }
            let amendment = Amendment { edition: Edition(1), clause: extent.into_clause(true) };
            let losses = Rebuilds::from_iter([&amendment]);
            [3, 1, 2].map(|payer| losses.behind((shard(2), Height(9)), account(payer)).is_some())
        };
        assert_eq!(marked(false), [true, true, false]);
        assert_eq!(marked(true), [true, false, false]);
    }
}
