//! The end of a recording. With the faults over and every unknown order settled:
//!
//! 1. every node must become healthy;
//! 2. every record must become final, and every receipt must arrive;
//! 3. every member must give its whole feed, every statement, and its accounts at several heights,
//!    and every main member every anchored height;
//! 4. the ledger is read once more, as the truth that the checker replays.

use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use kedge_client::{Client, Cut};
use kedge_ledger::{AccountId, MainHeight, NodeId, Place, Seat, ShardId};
use kedge_service::{MAX_PAGE, Query, Readiness, Reply, Request};

use super::{
    session::{OWN_ACCOUNTS, Route, Session},
    translate,
};
use crate::history::{Entry, Promise, Seen, Truth};

/// How many questions wait at one member.
const QUESTIONS: usize = 4;
/// Into how many parts the audited heights divide the ledger's past.
const AUDITS: u64 = 4;
/// How many accounts are asked about in one read at a height.
const ACCOUNTS_PER_READ: usize = 64;

/// Even a ledger that has not healed is read if it can be, so that its answers are still checked.
pub(super) async fn read_everything(session: &Session, settled: Result<()>) -> Result<()> {
    let sweep = async {
        settled?;
        session.await_health(&session.client).await.context("the ledger did not heal")?;
        let last =
            session.eventually(|| quiet_cut(session)).await.context("work was left undone")?;
        eprintln!("the ledger has healed, and every member is being read");
        read_every_member(session, last).await
    };
    if let Err(error) = sweep.await {
        session.alarm(Promise::Healing, format!("{error:#}"));
    }
    let (since, truth) = (std::time::Instant::now(), truth(session).await);
    session.note(since, Seen::Truth(Box::new(truth.context("the ledger could not be read")?)));
    Ok(())
}

impl Session {
    /// Waits until every node tells `client` that it is healthy.
    pub(crate) async fn await_health(&self, client: &Client) -> Result<()> {
        self.eventually(|| async { ailment(client).await.map_or(Ok(()), |it| Err(anyhow!(it))) })
            .await
    }
}

/// Which nodes are not healthy and why, if any are not.
pub(crate) async fn ailment(client: &Client) -> Option<String> {
    let complaint = |(node, status): (NodeId, Result<kedge_service::Status, _>)| match status {
        Ok(status) if status.readiness == Readiness::Healthy => None,
        Ok(it) => {
            Some(format!("{node} is {} ({})", it.readiness, it.waiting_for.unwrap_or_default()))
        }
        Err(error) => Some(format!("{error}")),
    };
    let complaints: Vec<_> = client.status().await.into_iter().filter_map(complaint).collect();
    (!complaints.is_empty()).then(|| complaints.join("; "))
}

/// The newest cut, if it has all the records and no money in flight.
async fn quiet_cut(session: &Session) -> Result<Cut> {
    session.office.roster().await?;
    let cut = session.cut(None, None).await?;
    for (shard, anchor) in ShardId::first(cut.anchors.len()).zip(&cut.anchors) {
        let from = Place { height: anchor.header.height().next(), index: 0 };
        let rest = session.client.feed(shard, from, 1).await?;
        ensure!(rest.items.is_empty() && !rest.more, "shard {shard} is not final from {from} on");
    }
    let states = || cut.anchors.iter().map(|anchor| anchor.header.state);
    let (sent, received) = states().fold((0, 0), |sum, it| (sum.0 + it.sent, sum.1 + it.received));
    ensure!(sent == received, "{sent} has been sent between shards, and {received} received");
    Ok(cut)
}

async fn read_every_member(session: &Session, last: Cut) -> Result<()> {
    let mut audited = Vec::new();
    for height in (1..=AUDITS).map(|part| MainHeight(last.height.0 * part / AUDITS)) {
        let cut =
            session.eventually(|| async { Ok(session.cut(None, Some(height)).await?) }).await?;
        session.audit(&cut).await.with_context(|| format!("the audit at {height} failed"))?;
        // An export steps back from the present, but this is answered from the index.
        for accounts in opened(session).collect::<Vec<_>>().chunks(ACCOUNTS_PER_READ) {
            let read = || async { Ok(session.standings(&cut, accounts).await?) };
            session.eventually(read).await.with_context(|| format!("no balances at {height}"))?;
        }
        audited.push(cut);
    }
    let audited = &audited;
    let read = |node| async move {
        let read = match node {
            NodeId::Main(_) => cuts(session, Some(node), last.height).await.map(drop),
            NodeId::Shard(shard, seat) => read_member(session, shard, seat, audited).await,
            NodeId::Verifier(_) => Ok(()),
        };
        read.with_context(|| format!("{node} is healthy, but did not give all its history"))
    };
    let members = session.shards().flat_map(|it| Seat::ALL.map(|seat| NodeId::Shard(it, seat)));
    join_all(members.chain(Seat::ALL.map(NodeId::Main)).map(read)).await.into_iter().collect()
}

async fn read_member(session: &Session, shard: ShardId, seat: Seat, audited: &[Cut]) -> Result<()> {
    let route = Route::Member(NodeId::Shard(shard, seat));
    feed(session, route, shard).await?;
    for anchor in audited.iter().filter_map(|cut| cut.anchors.get(shard.index())) {
        insist(session, route, shard, Query::SnapshotAt(anchor.header.height())).await?;
    }
    // The same seat of each later home gives the rest of a statement, so every member gives its part.
    let accounts = opened(session).filter(|&account| session.first_home(account) == shard);
    let read = |account| statement(session, seat, account);
    stream::iter(accounts).map(read).buffer_unordered(QUESTIONS).try_collect().await
}

fn opened(session: &Session) -> impl Iterator<Item = AccountId> {
    (0..session.opened.load(Ordering::Relaxed)).map(|index| session.account(index))
}

async fn truth(session: &Session) -> Result<Truth> {
    let mut feeds = Vec::new();
    for shard in session.shards() {
        feeds.push(feed(session, Route::Client, shard).await?);
    }
    let newest = session.eventually(|| async { Ok(session.cut(None, None).await?) }).await?;
    let cuts = cuts(session, None, newest.height).await?;
    Ok(Truth {
        supply: session.client.genesis().supply.0,
        own: (session.first_account, session.first_account + OWN_ACCOUNTS),
        origin: session
            .audit(&cuts[0])
            .await?
            .iter()
            .flat_map(|it| translate::accounts(it.accounts()))
            .collect(),
        feeds,
        cuts: cuts.iter().map(translate::cut).collect(),
    })
}

async fn cuts(session: &Session, member: Option<NodeId>, last: MainHeight) -> Result<Vec<Cut>> {
    let read = |height| {
        session.eventually(move || async move {
            Ok(session.cut(member, Some(MainHeight(height))).await?)
        })
    };
    stream::iter(0..=last.0).map(read).buffered(QUESTIONS).try_collect().await
}

async fn feed(session: &Session, route: Route, shard: ShardId) -> Result<Vec<Entry>> {
    let (mut entries, mut from) = (Vec::new(), Place::default());
    loop {
        let reply = insist(session, route, shard, Query::Feed { from, limit: MAX_PAGE }).await?;
        let Reply::Feed(page) = reply else { bail!("{reply:?} is not a page") };
        entries.extend(page.items.into_iter().map(translate::entry));
        if !page.more {
            return Ok(entries);
        }
        ensure!(page.next > from, "the feed of shard {shard} is stuck at {from}");
        from = page.next;
    }
}

async fn statement(session: &Session, seat: Seat, account: AccountId) -> Result<()> {
    let mut bookmark = session.bookmark(account);
    loop {
        let turn = move || async move {
            let mut next = bookmark;
            Ok((session.turn_page(&mut next, seat, MAX_PAGE).await?, next))
        };
        let turned = session.eventually(turn).await;
        let (more, next) = turned.with_context(|| format!("{bookmark:?} had no answer"))?;
        if !more {
            return Ok(());
        }
        ensure!(next.from > bookmark.from, "the statement is stuck at {bookmark:?}");
        bookmark = next;
    }
}

/// A member may find damage only now, and is given time to mend it.
async fn insist(session: &Session, route: Route, shard: ShardId, query: Query) -> Result<Reply> {
    let ask = || async { Ok(session.ask(route, shard, Request::Query(query.clone())).await?) };
    session.eventually(ask).await.with_context(|| format!("{query:?} had no answer"))
}
