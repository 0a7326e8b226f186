//! Finding out that no exchange can pay a closed account any more.
//!
//! A closed account still takes the leg of an exchange whose teller saw it open. So a closing is
//! **complete** once every shard has [fenced](Client::fence_exchanges) such exchanges off, and all that
//! any shard had sent by then has arrived. One such **drain** serves every closing that was final when
//! it began.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use kedge_client::{Client, Cut, Error, cut_with_all_acknowledged};
use kedge_ledger::{AccountId, Books, Currency, Level, MainHeight, Record};
use kedge_service::{Line, Refusal, Selection};
use tokio::{sync::watch, time::sleep};

/// The search for a closing ends at a line of this age, which stands in for it.
const LONG_AGO_US: u64 = 60_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most drains at once. A further closing waits until one has ended.
const MAX_DRAINS: usize = 8;

pub(crate) struct Closings {
    client: Client,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Every closing that was anchored up to here is complete.
    through: Option<MainHeight>,
    /// The heights that drains are under way for.
    draining: BTreeSet<MainHeight>,
}

/// What a statement shows of the last change to an account's terms.
enum LastChange {
    Unfinal,
    /// It was anchored no later than this.
    Final(MainHeight),
    /// It is older than all history that is kept.
    Forgotten,
}

impl Closings {
    pub(crate) fn new(client: &Client) -> Arc<Self> {
        Arc::new(Self { client: client.clone(), progress: watch::Sender::default() })
    }

    /// Waits until the closing of `account` is complete. That takes as long as any shard is down.
    pub(crate) async fn await_complete(self: &Arc<Self>, account: AccountId) {
        while !self.completes(account).await {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The same, but it gives `false` at once if the closing is not final or cannot be read.
    pub(crate) async fn completes(self: &Arc<Self>, account: AccountId) -> bool {
        let mut progress = self.progress.subscribe();
        loop {
            let through = progress.borrow_and_update().through;
            match self.last_change(account).await {
                Ok(LastChange::Forgotten) => return true,
                Ok(LastChange::Final(by)) if Some(by) <= through => return true,
                Ok(LastChange::Final(by)) => self.begin_drain(by),
                Ok(LastChange::Unfinal) | Err(_) => return false,
            }
            progress.changed().await.expect("the sender is in `self`");
        }
    }

    async fn last_change(&self, account: AccountId) -> Result<LastChange, Error> {
        let now = self.client.time().await?;
        let find = |Line { recorded, .. }: &Line| {
            let is_old = now.0.saturating_sub(recorded.time.0) > LONG_AGO_US;
            if !is_old && !matches!(recorded.record, Record::Changed(_)) {
                return ControlFlow::Continue(());
            }
            let anchored = recorded.anchored.map(LastChange::Final);
            ControlFlow::Break(anchored.unwrap_or(LastChange::Unfinal))
        };
        match self.client.corroborating().search_back(account, Selection::default(), find).await {
            Err(Error::Refused(Refusal::Pruned(_))) => Ok(LastChange::Forgotten),
            found => Ok(found?.unwrap_or(LastChange::Forgotten)),
        }
    }

    /// A drain outlasts the call that began it, so a caller with a short timeout gets there too.
    fn begin_drain(self: &Arc<Self>, height: MainHeight) {
        let mut begins = false;
        self.progress.send_if_modified(|Progress { draining, .. }| {
            begins = draining.last() < Some(&height)
                && draining.len() < MAX_DRAINS
                && draining.insert(height);
            false
        });
        if !begins {
            return;
        }
        let this = self.clone();
        tokio::spawn(async move {
            let drained = drain(&this.client, height).await.ok();
            if drained.is_none() {
                sleep(POLL_INTERVAL).await;
            }
            this.progress.send_modify(|progress| {
                progress.draining.remove(&height);
                progress.through = progress.through.max(drained);
            });
        });
    }
}

/// Completes the closings up to `height` at least, and gives the height up to which it has.
async fn drain(client: &Client, height: MainHeight) -> Result<MainHeight, Error> {
    let cut = client.cut(None).await?;
    let (newest, roster) = (cut.height.max(height), &client.roster().await?.roster);
    // An exchange takes two currencies.
    if roster.currencies().all(|it| it.currency == Currency::FIRST) {
        return Ok(newest);
    }
    if roster.level() >= Level::VERSIONED {
        try_join_all(cut.anchors.iter().map(|it| client.fence_exchanges(it.header.shard())))
            .await?;
    }
    let mut sent = books_at(client, &cut_with_all_acknowledged(client).await?).await?;
    let mut hops = 0;
    // An exchange may first travel to its dealer.
    let journeys = if roster.level() >= Level::EXPLICIT { 2 } else { 1 };
    while hops < journeys * (most_forwardings(&sent) + 1) {
        let now = books_at(client, &client.cut(None).await?).await?;
        if have_arrived(&sent, &now) {
            (hops, sent) = (hops + 1, now);
        } else {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(newest)
}

async fn books_at(client: &Client, cut: &Cut) -> Result<Vec<Books>, Error> {
    let headers = Vec::from_iter(cut.anchors.iter().map(|it| it.header));
    try_join_all(headers.into_iter().map(|it| async move { client.books_of(&it).await })).await
}

/// A receipt is forwarded at most once for each move of its bucket, and by each other shard.
fn most_forwardings(all: &[Books]) -> u64 {
    let moves = all.iter().flat_map(|books| books.map.lines()).map(|(_, home)| home.epoch.0).max();
    moves.unwrap_or(0).min(all.len().saturating_sub(1) as u64)
}

/// Whether all that had been sent `then` is received `now`.
fn have_arrived(then: &[Books], now: &[Books]) -> bool {
    then.iter().all(|source| {
        now.iter().all(|it| {
            it.channel(source.shard).received.count >= source.channel(it.shard).sent.count
        })
    })
}
