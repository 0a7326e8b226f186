//! A call needs the shard that its account was on at the time asked about, and no other home.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use kedge_client::{Client, Error, Fate, Figure, Stage};
use kedge_ledger::{
    AccountId, Epoch, Height, NodeId, Opening, Order, Orders, Record, Signed,
    testing::{account, shard, transfer},
};
use kedge_service::{Cursor, Opened, Query, Refusal, Request};
use tokio::{join, runtime::Runtime, sync::Semaphore};

use crate::{
    common::{BALANCE, Dev, PATIENCE, eventually},
    proxy::Proxy,
    restores::teller_of,
};

/// It knows only the genesis map.
fn newcomer(dev: &Dev) -> Client {
    Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE).with_patience(PATIENCE)
}

fn stop_shard(dev: &Dev, number: u64) {
    dev.nodes().iter().filter(|node| node.shard == number).for_each(|node| node.kill());
}

fn is_of(node: NodeId, number: usize) -> bool {
    matches!(node, NodeId::Shard(it, _) if it.index() == number)
}

fn silence() -> Error {
    Error::Unreachable("it is down".into())
}

/// The shard and the balance of each line, from the beginning of `epoch` to the end.
async fn statement(client: Client, id: AccountId, epoch: u64) -> Result<Vec<(u64, u64)>, Error> {
    let (mut lines, mut from) = (Vec::new(), Cursor::at(Epoch(epoch), Height(0)));
    loop {
        let page = client.statement(id, from, 1).await?;
        lines.extend(page.items.iter().map(|it| (it.recorded.shard.get(), it.balance.0)));
        if !page.more {
            return Ok(lines);
        }
        from = page.next;
    }
}

/// LI65.
#[test]
fn a_stopped_first_home_blocks_no_call_about_the_present() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    dev.ask("move 3 --to 1");
    dev.ask("pay 3 4 5 --wait final");
    stop_shard(&dev, 0);
    Runtime::new().unwrap().block_on(async {
        let [opener, door, reader, witness] = [(); 4].map(|()| newcomer(&dev));
        let operator = dev.cluster().operator.unwrap();
        let opening = |id| vec![Opening { account: account(id), owner: operator.public() }];
        let (own, signed) = (opening(4099), kedge_ledger::Openings(opening(8195)));
        let cut = reader.cut(None).await.unwrap();
        let accounts = [account(3)];
        let (opened, submitted, standings, evidence, lines) = join!(
            opener.open_accounts(&operator, &own),
            door.submit_openings(Signed::new(door.genesis().id(), signed, &operator)),
            reader.accounts_at(&cut, &accounts),
            witness.balance_evidence(account(3)),
            statement(newcomer(&dev), account(3), 1),
        );
        let opened = [opened, submitted.map(|it| it.0)];
        let balances = [
            standings.map(|it| it[0].unwrap().balance.0),
            evidence.map(|it| it.claim.account.balance.0),
        ];
        assert_eq!(
            (opened, balances, lines),
            (
                [Ok(vec![Opened::Open]), Ok(vec![Opened::Open])],
                [Ok(BALANCE - 5), Ok(BALANCE - 5)],
                Ok(vec![(1, BALANCE - 5)])
            )
        );
    });
}

/// LI65.
#[test]
fn a_stopped_first_home_blocks_no_call_about_the_second() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    let (cluster, paid) = (dev.cluster(), transfer(3, 0, 4, 5));
    let key = cluster.trial.as_ref().unwrap().key(account(3));
    let orders = Signed::new(cluster.genesis.id(), Orders(vec![Order::Pay(paid)]), &key);
    Runtime::new().unwrap().block_on(async {
        dev.ask("move 3 --to 1");
        newcomer(&dev).submit(orders.clone(), Stage::Final).await;
        let cut = newcomer(&dev).cut(None).await.unwrap();
        dev.ask("move 3 --to 2");
        dev.ask("pay 3 5 2");
        stop_shard(&dev, 0);

        let ([sender, witness, reader], accounts) =
            ([(); 3].map(|()| newcomer(&dev)), [account(3)]);
        let (fates, evidence, standings, lines) = join!(
            sender.submit(orders, Stage::Acknowledged),
            witness.payment_evidence(paid.id()),
            reader.accounts_at(&cut, &accounts),
            statement(newcomer(&dev), account(3), 1),
        );
        let is_replayed = matches!(&fates[..], [Fate::Acknowledged(it)] if it.replayed);
        let balance = standings.map(|it| it[0].unwrap().balance.0);
        assert_eq!(
            (is_replayed, evidence.map(|it| it.claim), balance, lines),
            (
                true,
                Ok(Record::Paid(paid)),
                Ok(BALANCE - 5),
                Ok(vec![(1, BALANCE - 5), (2, BALANCE - 7)])
            )
        );
    });
}

/// LI65.
#[test]
fn a_statement_passes_over_a_stopped_home_only_if_the_account_was_opened_later() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    dev.ask("pay 3 6 1");
    dev.ask("move 3 --to 1");
    dev.ask("open 4099");
    dev.ask("pay 3 4099 5");
    dev.ask("move 3 --to 2");
    dev.ask("pay 3 4099 2");
    stop_shard(&dev, 0);
    Runtime::new().unwrap().block_on(async {
        let hasty = newcomer(&dev).with_timeout(Duration::from_secs(10));
        let (later, never, earlier) = join!(
            statement(newcomer(&dev), account(4099), 0),
            statement(newcomer(&dev), account(8195), 0),
            statement(hasty, account(3), 0),
        );
        assert_eq!(later, Ok(vec![(1, 0), (1, 5), (2, 7)]));
        assert_eq!(never, Err(Refusal::NoSuchAccount(account(8195)).into()));
        assert!(matches!(earlier, Err(Error::Unreachable(_))), "{earlier:?}");
    });
}

/// LI65. The true home is silent until the liar has been heard, and a colleague of the liar's asked.
#[test]
fn one_member_cannot_claim_a_stay_for_a_shard_that_never_had_the_bucket() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    dev.ask("move 3 --to 1");
    dev.ask("pay 3 4 5");
    let (proxy, liar) = (Proxy::start(&dev), Arc::new(OnceLock::new()));
    let (chosen, is_doubted) = (liar.clone(), AtomicBool::new(false));
    proxy.fail(move |node, request| {
        let is_departure = matches!(request, Request::Query(Query::Departure(..)));
        if is_departure && is_of(node, 2) && *chosen.get_or_init(|| node) != node {
            is_doubted.store(true, SeqCst);
        }
        (is_of(node, 0) || is_of(node, 1) && !is_doubted.load(SeqCst)).then(silence)
    });
    proxy.edit(move |node, request| {
        if liar.get() == Some(&node) && matches!(request, Request::Query(Query::Departure(..))) {
            *request = Request::Query(Query::Departure(account(2).bucket(), Epoch(0)));
        }
    });
    let client = proxy.client().with_timeout(PATIENCE);
    let lines = proxy.runtime.block_on(statement(client.clone(), account(3), 1));
    assert_eq!((lines, client.shard_of(account(3))), (Ok(vec![(1, BALANCE - 5)]), shard(1)));
}

/// LI67. Each call is known by its limit.
#[test]
fn few_of_the_statements_that_need_a_stopped_home_search_the_sound_ones() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("move 3 --to 0");
    let (proxy, searched) = (Proxy::start(&dev), Arc::new(Mutex::new(BTreeSet::new())));
    let seen = searched.clone();
    proxy.fail(move |node, request| {
        if let (Request::Query(Query::Statement { limit, .. }), true) = (request, is_of(node, 0)) {
            seen.lock().unwrap().insert(*limit);
        }
        is_of(node, 1).then(silence)
    });
    let client = proxy.client().with_timeout(PATIENCE);
    proxy.runtime.block_on(client.account(account(3))).unwrap();
    let client = client.with_timeout(Duration::from_secs(5));
    let calls = (1..=80).map(|limit| client.statement(account(3), Cursor::default(), limit));
    assert!(proxy.runtime.block_on(join_all(calls)).iter().all(Result::is_err));
    let searches = searched.lock().unwrap().len();
    assert!(searches <= 48, "{searches} calls searched");
}

/// LI68. In one line for all shards, the resend's lookups would have every turn for 50 s.
#[test]
fn one_resend_that_needs_a_stopped_home_does_not_keep_other_calls_from_going_round_it() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    let cluster = dev.cluster();
    let key = cluster.trial.as_ref().unwrap().key(account(3));
    let orders = (0..400).map(|nonce| Order::Pay(transfer(3, nonce, 6, 1)));
    let orders = Signed::new(cluster.genesis.id(), Orders(orders.collect()), &key);
    Runtime::new().unwrap().block_on(async {
        let client = newcomer(&dev);
        client.submit(orders.clone(), Stage::Final).await;
        dev.ask("move 3 --to 1");
        dev.ask("pay 3 4 5 --wait final");
        dev.ask("move 3 --to 2");
        dev.ask("pay 3 5 2");
        client.account(account(3)).await.unwrap();
        stop_shard(&dev, 0);

        let paid = transfer(3, 400, 4, 5).id();
        let lookup = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            client.with_timeout(Duration::from_secs(20)).order(paid).await
        };
        let found = tokio::select! {
            _ = client.submit(orders, Stage::Acknowledged) => panic!("the resend ended first"),
            found = lookup => found,
        };
        assert_eq!(found.map(|it| it.map(|it| it.shard)), Ok(Some(shard(1))));
    });
}

/// Account 3 pays 400 times on shard 0, then ten times on shard 1, and moves on. Shard 0 is stopped.
/// It gives a client that knows the present home, and all those orders.
async fn paid_on_two_former_homes(dev: &Dev) -> (Client, Signed<Orders>) {
    let (client, sign) = (newcomer(dev), |nonces| payments(dev, nonces));
    client.submit(sign(0..400), Stage::Final).await;
    dev.ask("move 3 --to 1");
    client.submit(sign(400..410), Stage::Final).await;
    dev.ask("move 3 --to 2");
    dev.ask("pay 3 5 2");
    client.account(account(3)).await.unwrap();
    stop_shard(dev, 0);
    let fates = client.submit(sign(400..410), Stage::Acknowledged).await;
    assert_eq!(acknowledged(&fates), 10, "alone, the ten can go round");
    (client, sign(0..410))
}

fn payments(dev: &Dev, nonces: Range<u64>) -> Signed<Orders> {
    let cluster = dev.cluster();
    let key = cluster.trial.as_ref().unwrap().key(account(3));
    let orders = nonces.map(|nonce| Order::Pay(transfer(3, nonce, 6, 1)));
    Signed::new(cluster.genesis.id(), Orders(orders.collect()), &key)
}

fn acknowledged(fates: &[Fate]) -> usize {
    fates.iter().filter(|it| matches!(it, Fate::Acknowledged(_))).count()
}

/// LI69. In one line for all shards, the other lookups would have every turn for 50 s.
#[test]
fn many_calls_that_need_a_stopped_home_do_not_keep_another_from_going_round_it() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, _) = paid_on_two_former_homes(&dev).await;
        let id = |nonce| transfer(3, nonce, 6, 1).id();
        let lookup = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            client.with_timeout(Duration::from_secs(10)).order(id(400)).await
        };
        let found = tokio::select! {
            _ = join_all((0..400).map(|it| client.order(id(it)))) => panic!("the 400 ended first"),
            found = lookup => found,
        };
        let found = found.map(|it| it.map(|it| it.shard));
        assert_eq!(found, Ok(Some(shard(1))), "it waited behind the others");
    });
}

/// LI69.
#[test]
fn orders_that_need_a_stopped_home_do_not_keep_the_rest_of_a_resend_from_going_round_it() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, orders) = paid_on_two_former_homes(&dev).await;
        let hasty = client.with_timeout(Duration::from_secs(10));
        let fates = hasty.submit(orders, Stage::Acknowledged).await;
        assert_eq!(acknowledged(&fates[400..]), 10, "they waited behind the others");
    });
}

/// K71. In one line for all shards, the other statements would have every turn for 50 s.
#[test]
fn many_statements_that_need_a_stopped_home_do_not_keep_another_from_going_round_it() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, _) = paid_on_two_former_homes(&dev).await;
        let from = |epoch| Cursor::at(Epoch(epoch), Height(0));
        client.statement(account(3), from(1), 1).await.expect("alone, it can go round");
        let others = (0..400).map(|_| client.statement(account(3), from(0), 1));
        let later = async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            client.with_timeout(Duration::from_secs(5)).statement(account(3), from(1), 1).await
        };
        let page = tokio::select! {
            _ = join_all(others) => panic!("the 400 ended first"),
            page = later => page,
        };
        assert!(page.is_ok(), "it waited behind the others");
    });
}

/// What is left of K71. Each of the others keeps a turn for a second, so they have all eight for 50 s.
#[test]
#[should_panic(expected = "it waited behind the others")]
fn many_statements_that_need_a_stopped_home_do_not_hold_up_an_account_that_was_opened_later() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("move 3 --to 0");
    dev.ask("open 4099");
    Runtime::new().unwrap().block_on(async {
        let (client, from) = (newcomer(&dev), Cursor::default());
        client.account(account(3)).await.unwrap();
        stop_shard(&dev, 1);
        client.statement(account(4099), from, 1).await.expect("alone, it can go round");
        let others = (0..400).map(|_| client.statement(account(3), from, 1));
        let later = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            client.with_timeout(Duration::from_secs(3)).statement(account(4099), from, 1).await
        };
        let page = tokio::select! {
            _ = join_all(others) => panic!("the 400 ended first"),
            page = later => page,
        };
        assert!(page.is_ok(), "it waited behind the others");
    });
}

/// LI77. One line for all shards would be 2 s long when the resend joins it, and grow.
#[test]
fn a_resend_waits_only_once_behind_calls_that_need_a_stopped_home() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, _) = paid_on_two_former_homes(&dev).await;
        let (client, orders) = (&client, payments(&dev, 400..410));
        let lookups = (0..400).map(|nonce| async move {
            tokio::time::sleep(Duration::from_millis(nonce * 1000 / 12)).await;
            client.order(transfer(3, nonce, 6, 1).id()).await
        });
        let resend = async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            client.with_timeout(Duration::from_secs(10)).submit(orders, Stage::Acknowledged).await
        };
        let fates = tokio::select! {
            _ = join_all(lookups) => panic!("the lookups ended first"),
            fates = resend => fates,
        };
        assert_eq!(acknowledged(&fates), 10, "each waited out the line");
    });
}

/// LI82. The gate is a front door's, at which the stopped shard's share is full. Shard 1 never answers, so each search keeps its place there.
#[test]
fn few_of_the_lookups_that_are_refused_for_a_stopped_home_wait_for_another_shard() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    dev.ask("pay 3 6 1 --wait final");
    dev.ask("move 3 --to 2");
    dev.ask("pay 3 5 2");
    let (proxy, places) = (Proxy::start(&dev), Arc::new(AtomicUsize::new(0)));
    proxy.fail(|node, _| is_of(node, 1).then(silence));
    let (client, taken) = (proxy.client().with_timeout(PATIENCE), places.clone());
    proxy.runtime.block_on(client.account(account(3))).unwrap();
    let client = client.with_timeout(Duration::from_secs(5)).with_gate(move |awaited| {
        if awaited == Some(shard(0)) {
            return Err(silence());
        }
        taken.fetch_add(usize::from(awaited == Some(shard(1))), SeqCst);
        Ok(Box::new(()))
    });
    let calls = (0..80).map(|_| client.order(transfer(3, 0, 6, 1).id()));
    assert!(proxy.runtime.block_on(join_all(calls)).iter().all(Result::is_err));
    let places = places.load(SeqCst);
    assert!(places <= 48, "{places} refused calls took places");
}

/// LI96. The gate is a front door's, at which the stopped shard's share is full and the present home's has 16 places.
/// Each call takes its place when it is first polled, and the read is polled last.
#[test]
fn lookups_that_are_refused_for_a_stopped_home_leave_room_for_a_read_at_the_present_one() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("pay 3 6 1 --wait final");
    dev.ask("move 3 --to 0");
    dev.ask("pay 3 5 2");
    Runtime::new().unwrap().block_on(async {
        let (client, share) = (newcomer(&dev), Arc::new(Semaphore::new(16)));
        client.account(account(3)).await.unwrap();
        let client = client.with_gate(move |awaited| match awaited {
            None => Ok(Box::new(())),
            Some(it) if it == shard(1) => Err(silence()),
            Some(_) => Ok(Box::new(share.clone().try_acquire_owned().map_err(|_| silence())?)),
        });
        let lookup = || client.order(transfer(3, 0, 6, 1).id());
        lookup().await.expect_err("only the stopped home has it");
        client.account(account(3)).await.expect("alone, it has room");
        let lookups = join_all((0..24).map(|_| lookup()));
        let (_, read) = join!(biased; lookups, client.account(account(3)));
        assert!(read.is_ok(), "they crowded out a read");
    });
}

/// LI67. It would answer that the bucket is on its way, and be asked again until the time was up.
#[test]
fn a_present_home_that_has_pruned_a_statement_is_not_asked_for_a_later_stay() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("move 3 --to 0");
    let (proxy, is_asked) = (Proxy::start(&dev), Arc::new(AtomicBool::new(false)));
    let seen = is_asked.clone();
    proxy.fail(move |node, request| match request {
        _ if is_of(node, 1) => Some(silence()),
        Request::Query(Query::Statement { .. }) => {
            Some(Refusal::Pruned(Cursor::at(Epoch(1), Height(9))).into())
        }
        Request::Query(Query::Departure(_, Epoch(2..))) => {
            seen.store(true, SeqCst);
            None
        }
        _ => None,
    });
    let client = proxy.client().with_timeout(PATIENCE);
    proxy.runtime.block_on(client.account(account(3))).unwrap();
    let client = client.with_timeout(Duration::from_secs(5));
    let lines = proxy.runtime.block_on(statement(client, account(3), 0));
    assert!(matches!(lines, Err(Error::Unreachable(_))), "{lines:?}");
    assert!(!is_asked.load(SeqCst));
}

/// LI66. Once the second home has been asked for lines, the way to it is refused for good.
#[test]
fn a_statement_does_not_go_back_to_the_first_home_for_each_empty_stay() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    for to in [0, 1, 0] {
        dev.ask(&format!("move 3 --to {to}"));
    }
    dev.ask("pay 3 4 5");
    let (proxy, is_passed) = (Proxy::start(&dev), AtomicBool::new(false));
    proxy.fail(move |_, request| match (request, is_passed.load(SeqCst)) {
        (Request::Query(Query::Statement { from, .. }), _) if from.epoch == Epoch(1) => {
            is_passed.store(true, SeqCst);
            None
        }
        (Request::Query(Query::Departure(_, Epoch(0))), true) => Some(Refusal::TooOld.into()),
        (Request::Query(Query::Departure(_, Epoch(1..))), false) => Some(silence()),
        _ => None,
    });
    let client = proxy.client().with_timeout(PATIENCE);
    proxy.runtime.block_on(client.account(account(3))).unwrap();
    let lines = proxy.runtime.block_on(statement(client, account(3), 0));
    assert_eq!(lines, Ok(vec![(0, BALANCE - 5)]));
}

/// LI66. The first home answers after more than half the time, and the second never.
#[test]
fn a_statement_that_runs_short_of_time_gives_a_cursor_for_the_stays_that_it_has_passed() {
    const TIMEOUT: Duration = Duration::from_secs(30);
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("move 3 --to 0");
    let (proxy, first_asked) = (Proxy::start(&dev), OnceLock::new());
    proxy.fail(move |_, request| {
        let Request::Query(Query::Statement { from, .. }) = request else { return None };
        let is_early = first_asked.get_or_init(Instant::now).elapsed() <= TIMEOUT / 2;
        (is_early || from.epoch > Epoch(0)).then(silence)
    });
    let client = proxy.client().with_timeout(TIMEOUT);
    let page = proxy.runtime.block_on(client.statement(account(3), Cursor::default(), 1)).unwrap();
    assert_eq!((page.items.len(), page.next.epoch, page.more), (0, Epoch(1), true));
}

#[test]
fn a_large_batch_that_is_sent_again_after_a_move_is_not_looked_up_order_by_order() {
    let dev = Dev::start(&[]);
    let (cluster, proxy) = (dev.cluster(), Proxy::start(&dev));
    let key = cluster.trial.as_ref().unwrap().key(account(3));
    let orders = (0..2000).map(|nonce| Order::Pay(transfer(3, nonce, 5, 1)));
    let orders = Signed::new(cluster.genesis.id(), Orders(orders.collect()), &key);
    proxy.fail(|_, request| {
        matches!(request, Request::Query(Query::Taken(id)) if id.nonce.0 > 0).then(silence)
    });
    proxy.runtime.block_on(async {
        newcomer(&dev).submit(orders.clone(), Stage::Final).await;
        dev.ask("move 3 --to 0");
        let fates = proxy.client().submit(orders, Stage::Acknowledged).await;
        let is_replayed = |it: &&Fate| matches!(it, Fate::Acknowledged(it) if it.replayed);
        assert_eq!(fates.iter().filter(is_replayed).count(), 2000);
    });
}

#[test]
fn resends_that_each_get_part_of_the_answers_settle_a_large_batch_between_them() {
    let dev = Dev::start(&[]);
    let (cluster, proxy) = (dev.cluster(), Proxy::start(&dev));
    let key = cluster.trial.as_ref().unwrap().key(account(3));
    let orders = (0..90).map(|nonce| Order::Pay(transfer(3, nonce, 5, 1)));
    let orders = Signed::new(cluster.genesis.id(), Orders(orders.collect()), &key);
    proxy.runtime.block_on(async {
        newcomer(&dev).submit(orders.clone(), Stage::Final).await;
        dev.ask("move 3 --to 0");
        let client = proxy.client().with_timeout(PATIENCE);
        for attempt in 0..3 {
            // It gets no page, and hears only of its own third of the orders.
            proxy.fail(move |_, request| {
                let is_cut = match request {
                    Request::Query(Query::Taken(id)) => id.nonce.0 / 30 != attempt,
                    _ => matches!(request, Request::Query(Query::Feed { .. })),
                };
                is_cut.then_some(Error::OtherLedger)
            });
            let fates = client.submit(orders.clone(), Stage::Acknowledged).await;
            let is_replayed = |it: &&Fate| matches!(it, Fate::Acknowledged(it) if it.replayed);
            assert_eq!(fates.iter().filter(is_replayed).count() as u64, 30 * (attempt + 1));
        }
    });
}

/// YA5. The former home knows nothing of a loan that was made after the move.
#[test]
fn a_former_home_does_not_say_whose_money_an_account_had_after_it_left() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial", "--credit"]);
    dev.ask("move 3 --to 0");
    let (teller, terms) = (teller_of(&dev), r#"{"min": "-5000", "wait_for": "final"}"#);
    eventually("the credit is given", || {
        teller.call("PATCH /v1/accounts/3", "credit", terms).filter(|it| it.contains("-5000"))
    });
    Runtime::new().unwrap().block_on(async {
        let client = newcomer(&dev);
        let (cut, debtor) = (client.cut(None).await.unwrap(), [account(3)]);
        assert_eq!(client.past_figures(&cut, &debtor).await, Ok(vec![Figure::Funds]));
        stop_shard(&dev, 0);
        let figures = client.with_timeout(Duration::from_secs(5)).past_figures(&cut, &debtor).await;
        assert!(figures.is_err(), "{figures:?}");
    });
}
