//! The clients that read, and that send old orders again.
//!
//! They ask whether or not earlier questions were answered, so a member that has been down, paused
//! or cut off is asked from the first moment that it could give a wrong answer.

use std::{sync::Arc, time::Duration};

use kedge_client::{Error, Stage};
use kedge_ledger::{Height, MainHeight, NodeId, Nonce, OrderId, Place, Seat, ShardId};
use kedge_service::{Cursor, List, MAX_PAGE, Query, Reply, Request};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    payers::any_account,
    session::{ATTEMPT, Memory, Route, Session, any_seat, pause},
    writes::Attempt,
};

/// How long a follower of a list rests once it has reached the end.
const POLL: Duration = Duration::from_millis(50);
/// How many accounts' statements are followed all through the load.
const FOLLOWED_STATEMENTS: u64 = 6;

/// Starts the readers, which run until they are aborted.
pub(super) fn spawn(session: &Arc<Session>, tasks: &mut JoinSet<()>) {
    let orders_per_second = f64::from(session.load.rate);
    let own = || session.clone();
    tasks.spawn(keep_asking(own(), "present", orders_per_second / 4.0, ask_about_an_order));
    tasks.spawn(keep_asking(own(), "newest", orders_per_second / 60.0, ask_for_the_newest_cut));
    tasks.spawn(keep_asking(own(), "past", orders_per_second / 150.0, ask_about_a_height));
    tasks.spawn(audit(own()));
    tasks.spawn(follow_feeds(own()));
    for index in 0..FOLLOWED_STATEMENTS {
        tasks.spawn(follow_statement(own(), index));
    }
}

async fn keep_asking<F: Future<Output = Result<(), Error>> + Send + 'static>(
    session: Arc<Session>,
    name: &str,
    per_second: f64,
    ask: fn(Arc<Session>, ChaCha8Rng) -> F,
) {
    let (mut dice, mut questions) = (session.dice(name, 0), JoinSet::new());
    loop {
        pause(per_second, &mut dice).await;
        questions.spawn(ask(session.clone(), ChaCha8Rng::from_rng(&mut dice)));
        while let Some(asked) = questions.try_join_next() {
            // Its failure is in the history already.
            let _ = asked.expect("a question neither panics nor is cancelled");
        }
    }
}

async fn ask_about_an_order(session: Arc<Session>, mut dice: ChaCha8Rng) -> Result<(), Error> {
    let Some(shard) = session.shards().choose(&mut dice) else { return Ok(()) };
    let Some(Memory { orders, recorded }) = session.recall(shard, &mut dice) else { return Ok(()) };
    let (Some(order), place) = (recorded.record.order(), recorded.place) else { return Ok(()) };
    let (id, limit) = (order.id(), dice.random_range(1..20));
    // Its payer may have moved since, and both the old home and the new are asked.
    let home = session.office.map().home(id.payer.bucket());
    let either = if dice.random() { shard } else { home.shard };
    let (shard, request) = match (dice.random_range(0..21), recorded.record.departure()) {
        (0..3, _) => {
            let route = session.any_route(either, &mut dice);
            let (stage, timeout) = (Stage::Acknowledged, ATTEMPT);
            session.submit(Attempt { route, orders, stage, timeout, forged: false }).await;
            return Ok(());
        }
        (3..6, _) => (either, Request::Order(id)),
        (6, _) => (either, Request::Order(OrderId { nonce: Nonce(id.nonce.0 + 1), ..id })),
        (7, _) => (shard, Request::Query(Query::Feed { from: place, limit })),
        (8, _) => {
            let place = if home.shard == shard { place } else { Place::default() };
            let from = Cursor::new(home.epoch, place)
                .marked(session.client.genesis(), List::Statement(id.payer));
            (
                home.shard,
                Request::Query(Query::Statement {
                    account: id.payer,
                    from,
                    limit,
                    selection: Default::default(),
                }),
            )
        }
        (9, _) => (shard, Request::Query(Query::RecordEvidence(place))),
        (10..13, Some((ticket, _))) => (ticket.destination, Request::Delivery(ticket)),
        (13..16, _) => {
            let account = any_account(&session, &mut dice);
            (session.client.shard_of(account), Request::Account(account))
        }
        (20, _) => {
            let route = Route::Member(NodeId::Shard(either, any_seat(&mut dice)));
            return session.ask(route, either, Request::Query(Query::Taken(id))).await.map(drop);
        }
        _ => (either, Request::Account(id.payer)),
    };
    session.ask(session.any_route(shard, &mut dice), shard, request).await.map(drop)
}

async fn ask_for_the_newest_cut(session: Arc<Session>, mut dice: ChaCha8Rng) -> Result<(), Error> {
    session.cut(Some(NodeId::Main(any_seat(&mut dice))), None).await.map(drop)
}

async fn ask_about_a_height(session: Arc<Session>, mut dice: ChaCha8Rng) -> Result<(), Error> {
    let mut accounts: Vec<_> = (0..12).map(|_| any_account(&session, &mut dice)).collect();
    let shard = session.client.shard_of(accounts[0]);
    let member = NodeId::Shard(shard, any_seat(&mut dice));
    let mut cut = session.cut(None, None).await?;
    if dice.random_bool(0.25) {
        return session.balance_evidence(member, &cut, accounts[0]).await;
    }
    if dice.random() {
        let height = MainHeight(dice.random_range(..=cut.height.0));
        cut = session.cut(Some(NodeId::Main(any_seat(&mut dice))), Some(height)).await?;
    }
    match session.any_route(shard, &mut dice) {
        Route::Client => session.standings(&cut, &accounts).await,
        route @ Route::Door(node) => {
            let call = session.call(route);
            call.failing("balances", session.doors[&node].balances(call, &accounts).await)
        }
        route @ Route::Member(_) => {
            let Some(anchor) = cut.anchors.get(shard.index()) else { return Ok(()) };
            accounts.retain(|&account| session.client.shard_of(account) == shard);
            // The blocks just past the cut may be sealed and not anchored, or not even sealed.
            let height = anchor.header.height().0 + dice.random_range(0..3);
            let query = Query::AccountsAt { height: Height(height), accounts };
            session.ask(route, shard, Request::Query(query)).await.map(drop)
        }
    }
}

async fn audit(session: Arc<Session>) {
    let mut dice = session.dice("auditor", 0);
    loop {
        pause(0.5, &mut dice).await;
        if let Ok(cut) = session.cut(None, None).await {
            let _ = session.audit(&cut).await;
        }
    }
}

/// Follows each shard's feed, from when it is known to be admitted.
async fn follow_feeds(session: Arc<Session>) {
    let mut followers = JoinSet::new();
    loop {
        for shard in session.shards().skip(followers.len()) {
            followers.spawn(follow_feed(session.clone(), shard));
        }
        sleep(POLL).await;
    }
}

/// Keeps one cursor, and takes it from member to member.
async fn follow_feed(session: Arc<Session>, shard: ShardId) {
    let (mut dice, mut from) = (session.dice("feed", shard.get()), Place::default());
    loop {
        match session.any_route(shard, &mut dice) {
            route @ Route::Door(node) if dice.random_bool(0.05) => {
                let call = session.call(route);
                let ended = timeout(ATTEMPT, session.doors[&node].follow(call, shard, &mut from));
                let _ = call.failing("the feed", ended.await.unwrap_or(Ok(())));
            }
            route => {
                let query = Query::Feed { from, limit: dice.random_range(1..=MAX_PAGE) };
                let page = timeout(ATTEMPT / 5, session.ask(route, shard, Request::Query(query)));
                if let Ok(Ok(Reply::Feed(page))) = page.await {
                    from = page.next;
                }
            }
        }
        sleep(POLL).await;
    }
}

async fn follow_statement(session: Arc<Session>, index: u64) {
    let mut dice = session.dice("statement", index);
    let mut bookmark = session.bookmark(session.account(index * index * index));
    for seat in Seat::ALL.into_iter().cycle() {
        let page = session.turn_page(&mut bookmark, seat, dice.random_range(1..200));
        // Its failure is in the history already.
        let _ = timeout(ATTEMPT / 5, page).await;
        sleep(POLL).await;
    }
}
