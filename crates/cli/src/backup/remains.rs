//! Finding the newest final state of each shard while a part of the ledger is down or lost.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::{Client, Error, format_time};
use kedge_ledger::{
    Anchor, Genesis, Height, Listing, MAX_SHARDS, NodeId, Place, Roster, RosterEvidence, ShardId,
    Timestamp,
};
use kedge_node::Assignment;
use kedge_service::{Outlook, Refusal, Reply, Request, Status};
use tokio::{task::block_in_place, time::Instant};

use super::{
    folder::Folder,
    keys::{KeysWriter, last_evicted, window_start},
    older::Older,
    reach::Reach,
    stored::{Gap, StoredShard},
    survivors::Survivors,
};
use crate::{
    last_resort::rebuild::{await_deposits, newest_anchors},
    output,
    provision::Ledger,
};

/// The whole ledger has been waited for already, so no committee gets longer to show that it runs.
const PATIENCE: Duration = Duration::from_secs(10);

/// Where one shard is copied from.
pub(super) enum Remains<'a> {
    Members,
    Store(Box<StoredShard>),
    Older(&'a Older),
    /// It was added to the ledger, and so began with no account.
    Origin,
}

impl Remains<'_> {
    /// When its last saved block ran, if that was read.
    fn time(&self) -> Option<Timestamp> {
        if let Self::Store(stored) = self { stored.time().ok()? } else { None }
    }
}

/// The places to look in.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    pub(super) client: &'a Client,
    pub(super) statuses: &'a [Status],
    /// The earlier backups.
    pub(super) older: &'a [Older],
    /// The folder of the cluster file. The operator's has the settings that name the object store.
    pub(super) ledger_folder: &'a Path,
    pub(super) assignments: &'a [Assignment],
    pub(super) survivors: &'a Survivors<'a>,
    /// Whether a replay passes a lost anchor that a final block builds on, or a lost block that a
    /// member's checkpoint does.
    pub(super) passes_gaps: bool,
}

impl<'a> Search<'a> {
    /// Says which committees run, and tell nothing only because they wait for one that may be lost.
    pub(super) fn name_waiting_committees(&self) {
        let is_colleague = |one: &Status, other: &Status| match (one.node, other.node) {
            (NodeId::Shard(one, _), NodeId::Shard(other, _)) => one == other,
            pair => matches!(pair, (NodeId::Main(_), NodeId::Main(_))),
        };
        for members in self.statuses.chunk_by(is_colleague) {
            let node = members[0].node;
            // A main shard that waits still tells how far it has got.
            if matches!(node, NodeId::Shard(..))
                && matches!(Outlook::of(members.iter()), Outlook::AwaitsOthers(_))
            {
                output::remark!(
                    "WARNING: the committee of {node} waits for another, and can have final blocks \
                     that this backup will lack. If that other is lost, run \
                     `kedge last-resort serve {node}`, and back up again."
                );
            }
        }
    }

    /// The reply of each main member that runs and gives one.
    async fn ask_main(&self, request: Request) -> Vec<Reply> {
        let client = self.client.with_timeout(PATIENCE);
        let members = self.statuses.iter().filter(|it| matches!(it.node, NodeId::Main(_)));
        let ask = async |it: &Status| client.node(it.node).ask(request.clone()).await;
        join_all(members.map(ask)).await.into_iter().flatten().collect()
    }

    /// A shard's newest anchors. A main shard that does not serve gives them as far as it has got.
    async fn anchors(&self, shard: ShardId, patience: Duration) -> Vec<Anchor> {
        let newest = newest_anchors(self.client, shard, Instant::now() + patience).await;
        let mut shown = newest.unwrap_or_default();
        for reply in self.ask_main(Request::AnchorsSoFar(shard)).await {
            if let Reply::Cut(anchors) = reply {
                shown.extend(anchors);
            }
        }
        shown.retain(|it| it.header.shard() == shard && it.check(self.client.genesis()).is_ok());
        shown
    }

    /// The newest roster that any node has, or else the store, or an older backup, or the operator's folder.
    pub(super) async fn roster(&self) -> Result<Arc<RosterEvidence>> {
        let client = self.client.with_timeout(PATIENCE);
        let ask = async |it: &Status| client.node(it.node).ask(Request::Roster).await;
        let replies = join_all(self.statuses.iter().map(ask)).await.into_iter().flatten();
        let replies = replies.chain(self.ask_main(Request::RosterSoFar).await);
        let shown =
            replies.filter_map(|it| if let Reply::Roster(it) = it { Some(it) } else { None });
        let kept = self.older.iter().filter_map(Older::roster).map(Arc::new);
        let filed = Ledger::open(self.ledger_folder).ok().and_then(|it| it.kept_roster());
        let is_genuine = |it: &Arc<RosterEvidence>| it.check(client.genesis()).is_ok();
        let mut found = Vec::from_iter(shown.filter(is_genuine));
        if found.is_empty() {
            let surviving = block_in_place(|| self.survivors.rosters());
            found.extend(surviving.context("cannot read the roster")?.into_iter().map(Arc::new));
        }
        let genuine = found.into_iter().chain(kept).chain(filed.map(Arc::new)).filter(is_genuine);
        if let Some(newest) = genuine.max_by_key(|it| it.roster.edition()) {
            return Ok(newest);
        }
        let first = block_in_place(|| self.survivors.first_roster());
        let first = first.context("no node, store or older backup has a roster")?;
        output::remark!(
            "No roster is left but that of the genesis, so the money has no code or decimals."
        );
        Ok(first.into())
    }

    /// Each shard's newest final block, and where that is. It writes the accounts of a shard that
    /// comes from the store into `draft`, so that only one such state is in memory at once.
    pub(super) async fn shards(
        &self,
        roster: &RosterEvidence,
        draft: &Folder,
    ) -> Result<Vec<(Anchor, Remains<'a>)>> {
        let cut = self.client.with_timeout(PATIENCE).cut(None).await.ok();
        let shards = ShardId::first(MAX_SHARDS).filter(|&it| roster.roster.committee(it).is_some());
        let listed = |shard: ShardId| cut.as_ref().and_then(|it| it.anchors.get(shard.index()));
        let ask = async |shard| (shard, self.at_members(shard, listed(shard)).await);
        let patience = if cut.is_some() { PATIENCE } else { Duration::ZERO };
        let mut found = Vec::new();
        for (shard, heard) in join_all(shards.map(ask)).await {
            let origin = || origin_anchor(self.client.genesis(), shard, roster);
            let mut last = listed(shard).map_or(0, |it| it.header.height().0);
            let mut is_vouched = true;
            let newest = match heard {
                Ok(anchor) => Some((anchor.unwrap_or_else(origin), Remains::Members)),
                Err(error) => {
                    output::remark!("Shard {shard} cannot be read from its members: {error}.");
                    if let Err(doubt) = await_deposits(self.client, PATIENCE).await {
                        output::remark!("WARNING: {doubt}, and back up again.");
                    }
                    let shown = self.anchors(shard, patience).await;
                    is_vouched = cut.is_some() || !shown.is_empty();
                    last = shown.iter().map(|it| it.header.height().0).fold(last, u64::max);
                    let stored =
                        block_in_place(|| self.in_store(shard, shown, &roster.roster, draft))?;
                    stored.map(|it| {
                        (it.anchor.clone().unwrap_or_else(origin), Remains::Store(it.into()))
                    })
                }
            };
            let best = self.or_older((shard, None), newest, roster)?;
            let saved = best.0.header.height().0;
            if saved < last {
                output::remark!(
                    "WARNING: shard {shard} is saved up to block {saved}, and was final up to {last}."
                );
            } else if !is_vouched {
                // A stale copy of a store looks just like that of a ledger that stopped there.
                output::remark!(
                    "WARNING: shard {shard} is saved up to block {saved}{}. No running member says \
                     that this was its last, so the backup may lack final payments. If the ledger \
                     ran on, find a newer store or data folder, and back up again.",
                    best.1.time().map(|it| format!(", of {}", format_time(it))).unwrap_or_default()
                );
            }
            found.push(best);
        }
        Ok(found)
    }

    /// The newest final block of `shard` before `end`, and where that is.
    pub(super) async fn before(
        &self,
        (shard, end): (ShardId, Height),
        remains: Remains<'a>,
        roster: &RosterEvidence,
        draft: &Folder,
    ) -> Result<(Anchor, Remains<'a>)> {
        let found = match remains {
            Remains::Members => {
                self.last_with_a_record(shard, end).await.map(|it| (it, Remains::Members))
            }
            Remains::Store(stored) => block_in_place(|| stored.set_back(end, draft))
                .map(|it| (it.anchor.clone(), Remains::Store(it.into()))),
            Remains::Older(_) | Remains::Origin => {
                bail!("no earlier backup has a state of shard {shard} before block {end}")
            }
        };
        let found = found.inspect_err(|error| {
            output::remark!(
                "Shard {shard} cannot be read as it was before block {end}: {error:#}."
            );
        });
        let origin = || origin_anchor(self.client.genesis(), shard, roster);
        self.or_older(
            (shard, Some(end)),
            found.ok().map(|(anchor, it)| (anchor.unwrap_or_else(origin), it)),
            roster,
        )
    }

    /// What was `found` of a shard, unless an older backup has a later block that is before any `end`.
    fn or_older(
        &self,
        (shard, end): (ShardId, Option<Height>),
        found: Option<(Anchor, Remains<'a>)>,
        roster: &RosterEvidence,
    ) -> Result<(Anchor, Remains<'a>)> {
        let reached = found.as_ref().map(|(anchor, _)| anchor.header.height());
        for (anchor, older) in Older::by_block_of(self.older, shard) {
            if Some(anchor.header.height()) <= reached {
                break;
            }
            if end.is_some_and(|end| anchor.header.height() >= end) {
                continue;
            }
            match older.check_accounts(anchor) {
                Ok(()) => return Ok((anchor.clone(), Remains::Older(older))),
                Err(error) => {
                    let path = older.folder.0.display();
                    output::remark!("WARNING: {path} is passed over for shard {shard}: {error:#}.");
                }
            }
        }
        if let Some(found) = found {
            return Ok(found);
        }
        let lack = format!("nothing has shard {shard}; name an earlier backup with --older");
        let genesis = self.client.genesis();
        ensure!(shard.index() >= genesis.origins.len(), lack);
        output::remark!(
            "WARNING: {lack}, if any has it. It is saved as it began, with no accounts."
        );
        Ok((origin_anchor(genesis, shard, roster), Remains::Origin))
    }

    /// Writes a running shard's keys up to the block of `anchor`. Gives the first block of the window
    /// or of `reach`, if it has them all.
    pub(super) async fn copy_keys(
        &self,
        (anchor, reach): (&Anchor, Reach),
        writer: &mut KeysWriter,
    ) -> Result<Option<Height>> {
        let (shard, last) = (anchor.header.shard(), anchor.header.height());
        let start = window_start(self.statuses, shard).min(last.next());
        let needed =
            if start > Height(1) { reach.first_at(self.client, shard).await } else { Ok(None) };
        // If the reach is pruned, the window's keys are still worth having.
        let (is_known, needed) = (needed.is_ok(), needed.unwrap_or_default());
        let first = needed.map_or(start, |needed| needed.min(start));
        let lender = Older::by_block_of(self.older, shard).into_iter().next();
        let rest =
            lender.map_or(Ok(first), |(_, it)| it.lend_keys(shard, (first, last), writer))?;
        let evicted = last_evicted(self.statuses, shard);
        let is_whole =
            writer.download((self.client, shard), (rest, last), (evicted, needed)).await?;
        Ok((is_whole && is_known).then_some(first))
    }

    /// The anchor that the main shard has `listed`, or else the last that the shard has logged for a
    /// block with a record.
    async fn at_members(&self, shard: ShardId, listed: Option<&Anchor>) -> Result<Option<Anchor>> {
        let members = self
            .statuses
            .iter()
            .filter(|it| matches!(it.node, NodeId::Shard(of, _) if of == shard));
        let mut heights = Vec::from_iter(members.map(|it| it.anchored));
        heights.sort();
        // The highest may be a lie.
        let &anchored = heights.iter().nth_back(1).context("too few of them answer")?;
        let end = Place { height: anchored.next(), index: 0 };
        self.client.with_timeout(PATIENCE).witnessed_feed(shard, end, 1).await?;
        if listed.is_some() {
            return Ok(listed.cloned());
        }
        self.last_with_a_record(shard, anchored.next()).await
    }

    /// The anchor of the last block before `end` that has a record. One with none has changed no account.
    async fn last_with_a_record(&self, shard: ShardId, end: Height) -> Result<Option<Anchor>> {
        for height in (1..end.0).rev().map(Height) {
            match self.client.record_evidence(shard, Place { height, index: 0 }).await {
                Err(Error::Refused(Refusal::NoSuchRecord)) => {}
                evidence => return Ok(Some(evidence?.anchor)),
            }
        }
        Ok(None)
    }

    fn in_store(
        &self,
        shard: ShardId,
        shown: Vec<Anchor>,
        roster: &Roster,
        draft: &Folder,
    ) -> Result<Option<StoredShard>> {
        match StoredShard::copy(self, (shard, shown), roster, draft) {
            Err(error) if !error.is::<Gap>() => {
                output::remark!(
                    "WARNING: shard {shard} cannot be read from an object store: {error:#}."
                );
                Ok(None)
            }
            stored => stored.map(Some),
        }
    }
}

/// Stands for a shard's starting state, which the genesis vouches for. Its path leads nowhere.
fn origin_anchor(genesis: &Genesis, shard: ShardId, roster: &RosterEvidence) -> Anchor {
    let mut anchor = Listing::origin(genesis).cut(&roster.main).swap_remove(0);
    anchor.listed.header = genesis.header(shard);
    anchor
}
