//! One member that lies to a client cannot change what the client shows as checked.

use std::{
    future::ready,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream};
use kedge_api::{AccountChunk, Error, HEARTBEAT, proto};
use kedge_client::{Fate, Stage};
use kedge_ledger::{
    Account, AccountId, Amount, Books, BucketMap, Format, Height, MainHeight, NodeId, Nonce, Order,
    OrderId, Orders, Place, PublicKey, Seat, Signed,
    testing::{account, shard, transfer},
};
use kedge_service::{Overload, Query, Refusal, Reply, Request};
use serde_json::Value;

use crate::{
    common::{self, Dev, PATIENCE, eventually, succeed},
    proxy::{Proxy, Treatment, run},
};

fn newest(dev: &Dev) -> u64 {
    dev.ask("audit")["height"].as_u64().unwrap()
}

/// Runs a command, and gives an anchored height at which that left `what` in flight.
fn height_with(dev: &Dev, what: &str, line: &str) -> u64 {
    let before = newest(dev);
    dev.ask(line);
    let has_it = |height: &u64| dev.ask(&format!("audit --at {height}"))[what] != 0;
    (before + 1..=newest(dev)).find(has_it).expect("it was in flight at some height")
}

/// One member of `shard` lists what was in flight after its block `height`, whatever it is asked.
fn list_bundles_as_of(proxy: &Proxy, shard: usize, height: Height) {
    proxy.lie(move |node, request| {
        let is_asked = matches!(request, Request::Query(Query::InFlightAt { .. }))
            && matches!(node, NodeId::Shard(it, _) if it.index() == shard);
        is_asked.then(|| Request::Query(Query::InFlightAt { height, received: Vec::new() }))
    });
}

#[test]
fn a_member_that_leaves_out_a_bundle_does_not_fail_the_audit() {
    let dev = Dev::start(&[]);
    let at = height_with(&dev, "receipts", "pay 1 2 5");
    let proxy = Proxy::start(&dev);
    list_bundles_as_of(&proxy, 1, Height(0));
    let audit = run(&mut proxy.kedge(&format!("audit --at {at}")));
    assert!(audit.code == 0, "the ledger is sound, and four members say so: {audit}");
}

#[test]
fn a_member_that_shows_an_earlier_hand_over_does_not_change_an_export() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    let first = height_with(&dev, "moving", "move 5 --to 0");
    let cut = proxy.runtime.block_on(proxy.client().cut(Some(MainHeight(first)))).unwrap();
    dev.ask("pay 5 6 400000");
    dev.ask("move 5 --to 1");
    let export = format!("export --at {}", height_with(&dev, "moving", "move 5 --to 0"));
    let honest = succeed(&mut dev.command_line(&export));

    list_bundles_as_of(&proxy, 1, cut.anchors[1].header.height());
    let shown = run(&mut proxy.kedge(&export));
    let wrong = Vec::from_iter(shown.said.lines().zip(honest.lines()).filter(|(a, b)| a != b));
    assert!(shown.code == 0 && wrong.is_empty(), "exit {}, (shown, true): {wrong:?}", shown.code);
}

#[test]
fn evidence_is_of_the_payment_that_was_asked_for() {
    let dev = Dev::start(&[]);
    dev.ask("pay 1 2 5000");
    assert_eq!(run(&mut dev.command_line("pay 1 2 99999999")).code, 3);
    let proxy = Proxy::start(&dev);
    for flags in [" --departure", " --arrival"] {
        proxy.lie(|_, request| match request {
            Request::Order(id) => Some(Request::Order(OrderId { nonce: Nonce(0), ..*id })),
            _ => None,
        });
        let shown = run(&mut proxy.kedge(&format!("evidence payment 1 1 --out paid{flags}")));
        assert!(shown.code == 0 && shown.said.contains("declined"), "1/1 was declined: {shown}");
    }
}

#[test]
fn evidence_of_an_arrival_is_of_the_money_that_left() {
    let dev = Dev::start(&[]);
    dev.ask("pay 1 2 5000");
    assert_eq!(run(&mut dev.command_line("pay 1 1000 7")).code, 3);
    let proxy = Proxy::start(&dev);
    proxy.lie(|_, request| {
        let &Request::Delivery(mut ticket) = request else { return None };
        ticket.sequence.0 = 0;
        Some(Request::Delivery(ticket))
    });
    let shown = run(&mut proxy.kedge("evidence payment 1 1 --arrival --out paid"));
    assert!(shown.code == 0 && shown.said.contains("returned 1/1"), "1/1 was returned: {shown}");
}

#[test]
fn an_old_height_is_not_taken_for_the_newest() {
    let dev = Dev::start(&["--shards", "1"]);
    let old = MainHeight(newest(&dev));
    dev.ask("pay 1 2 999999 --wait final");
    let (paid, proxy) = (newest(&dev), Proxy::start(&dev));
    let mut stale = Vec::new();
    for line in ["evidence balance 1 --out held", "backup monday", "audit", "balance 1 --anchored"]
    {
        proxy.lie(move |_, request| {
            matches!(request, Request::Cut(None)).then_some(Request::Cut(Some(old)))
        });
        let shown = succeed(proxy.kedge(line).args(["--json", "--timeout", "100"]));
        let shown: Value = serde_json::from_str(&shown).unwrap();
        if shown["height"].as_u64().unwrap() < paid {
            stale.push(format!("{line}: height {} {}", shown["height"], shown["claim"]));
        }
    }
    assert!(stale.is_empty(), "height {paid} was final before these:\n{}", stale.join("\n"));
}

#[test]
fn an_old_roster_is_not_taken_for_the_newest() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("revoke 11");
    let proxy = Proxy::start(&dev);
    proxy.freeze_roster();
    dev.ask("revoke 12");
    let newest = proxy.runtime.block_on(proxy.client().roster()).unwrap();
    assert!(newest.roster.revocation(12).is_some(), "it is edition {}", newest.roster.edition());
}

/// Makes of a question another, whose true answer is a false one to the first.
type Twist = fn(&Request) -> Option<Request>;

/// The answer is that there is no such thing.
fn deny(request: &Request) -> Option<Request> {
    Some(match *request {
        Request::Order(id) => Request::Order(OrderId { nonce: Nonce(99), ..id }),
        Request::Query(Query::BalanceInclusion { height, account }) => {
            let account = account.bucket().account(99).ok()?;
            Request::Query(Query::BalanceInclusion { height, account })
        }
        _ => return None,
    })
}

fn deny_arrival(request: &Request) -> Option<Request> {
    let &Request::Delivery(mut ticket) = request else { return None };
    ticket.sequence.0 = 99;
    Some(Request::Delivery(ticket))
}

fn deny_record(request: &Request) -> Option<Request> {
    let &Request::Query(Query::RecordEvidence(place)) = request else { return None };
    Some(Request::Query(Query::RecordEvidence(Place { index: 99, ..place })))
}

/// The question is one for the other kind of member, so it is refused for good.
fn refuse_cut(request: &Request) -> Option<Request> {
    matches!(request, Request::Cut(_)).then_some(Request::Query(Query::Map(None)))
}

fn refuse_query(request: &Request) -> Option<Request> {
    let is_query = matches!(request, Request::Query(Query::BalanceInclusion { .. }));
    is_query.then_some(Request::Cut(None))
}

fn show_first_map(request: &Request) -> Option<Request> {
    let is_map = matches!(request, Request::Query(Query::Map(Some(_))));
    is_map.then_some(Request::Query(Query::Map(Some(Height(0)))))
}

fn refuse_snapshot(request: &Request) -> Option<Request> {
    matches!(request, Request::Query(Query::SnapshotAt(_))).then_some(Request::Cut(None))
}

#[test]
fn one_member_cannot_deny_or_refuse_what_the_others_can_prove() {
    let dev = Dev::start(&[]);
    dev.ask("pay 1 2 5000");
    dev.ask("move 5 --to 0");
    dev.ask("pay 2 4 1 --wait final");
    let proxy = Proxy::start(&dev);
    let cases: [(&str, Twist); 8] = [
        ("evidence payment 1 0 --out shown", deny),
        ("evidence payment 1 0 --out shown", deny_record),
        ("evidence payment 1 0 --out shown --arrival", deny_arrival),
        ("evidence balance 1 --out shown", deny),
        ("evidence balance 1 --out shown", refuse_query),
        ("evidence balance 1 --out shown", show_first_map),
        ("audit", refuse_cut),
        ("backup monday", refuse_snapshot),
    ];
    let mut wrong = Vec::new();
    for (line, twist) in cases {
        proxy.lie(move |_, request| twist(request));
        let shown = run(proxy.kedge(line).args(["--timeout", "100"]));
        wrong.extend((shown.code != 0).then(|| format!("{line}: {shown}")));
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));

    // What all deny is still denied.
    let absent = run(&mut proxy.kedge("evidence payment 1 1 --out shown --timeout 100"));
    assert!(absent.said.contains("no order has taken"), "{absent}");
}

#[test]
fn one_member_cannot_put_off_a_checked_read_until_it_ends() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let (client, retry_after) = (proxy.client(), Duration::from_secs(10));
    proxy.runtime.block_on(client.with_timeout(PATIENCE).cut(None)).unwrap();
    let excuses: [fn(Seat, Duration) -> Refusal; 2] = [
        |own, _| Refusal::NotLeader(own),
        |_, retry_after| Refusal::Overloaded { cause: Overload::Queue, retry_after },
    ];
    let cuts = excuses.map(|excuse| {
        let liar = OnceLock::new();
        proxy.fail(move |node, request| {
            let lies = matches!(request, Request::Cut(_)) && *liar.get_or_init(|| node) == node;
            node.seat().filter(|_| lies).map(|seat| excuse(seat, retry_after).into())
        });
        proxy.runtime.block_on(client.with_timeout(retry_after).cut(None)).map(drop)
    });
    assert_eq!(cuts, [Ok(()), Ok(())]);
}

#[test]
fn a_refusal_that_nobody_is_there_to_confirm_is_still_named() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, first) = (Proxy::start(&dev), OnceLock::new());
    proxy.fail(move |node, request| {
        let is_cut = matches!(request, Request::Cut(_));
        is_cut.then(|| match *first.get_or_init(|| node) == node {
            true => Refusal::TooOld.into(),
            false => Error::Unreachable("it is down".into()),
        })
    });
    let client = proxy.client().with_timeout(Duration::from_secs(10));
    let error = proxy.runtime.block_on(client.cut(Some(MainHeight(0)))).unwrap_err();
    assert!(error.to_string().contains(&Refusal::TooOld.to_string()), "{error}");
}

#[test]
fn a_member_that_never_finishes_a_download_does_not_fail_the_audit() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let heartbeat = async |()| {
        tokio::time::sleep(HEARTBEAT).await;
        proto::Part::default()
    };
    proxy.download(stream::repeat(()).then(heartbeat).boxed());
    let audit = run(&mut proxy.kedge("audit --timeout 30"));
    assert!(audit.code == 0, "the ledger is sound, and four members say so: {audit}");
}

/// The start of a download that passes every check but the last: books, and accounts in order. They
/// are all in one bucket, since that is what an auditor holds at once.
fn invented(count: usize) -> (proto::Part, impl Iterator<Item = AccountId>) {
    let books = Books::origin(shard(0), BucketMap::dealt(1)).encode().into();
    let ids = (0..count as u32).flat_map(|slot| AccountId::TREASURY.bucket().account(slot));
    (proto::Part { kind: Some(proto::part::Kind::Books(books)) }, ids)
}

#[test]
fn a_member_cannot_fill_an_auditors_memory_with_invented_accounts() {
    const INVENTED: usize = 1 << 19;
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, sent) = (Proxy::start(&dev), Arc::<AtomicUsize>::default());
    let count = sent.clone();
    let chunk = move |ids: Vec<AccountId>| {
        count.fetch_add(ids.len(), Relaxed);
        let account = Account::new(PublicKey([0; 32]), Amount::ZERO);
        let chunk = AccountChunk(ids.into_iter().map(|id| (id, account)).collect());
        proto::Part { kind: Some(proto::part::Kind::Accounts(chunk.encode().into())) }
    };
    let (books, ids) = invented(INVENTED);
    let chunks = stream::iter(ids).chunks(AccountChunk::MAX).map(chunk);
    proxy.download(stream::iter([books]).chain(chunks).boxed());
    succeed(&mut proxy.kedge("audit --timeout 400"));
    assert!(sent.load(Relaxed) < INVENTED, "it took in every invented account");
}

#[test]
fn a_followers_false_term_and_false_finality_are_forgotten_once_it_is_stopped() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let leader = dev.status_with_leaders()["shards"][0]["leader"].clone();
    let name = ["shard-0-0", "shard-0-1"].into_iter().find(|&it| leader != it).unwrap();
    let liar: NodeId = name.parse().unwrap();
    let (client, key) = (proxy.client(), dev.cluster().trial.unwrap().key(account(1)));
    let pay = |nonce, stage, timeout| {
        let orders = Orders(vec![Order::Pay(transfer(1, nonce, 3, 5))]);
        let orders = Signed::new(client.genesis().id(), orders, &key);
        let client = client.with_timeout(timeout).with_patience(timeout);
        proxy.runtime.block_on(client.submit(orders, stage)).remove(0)
    };
    proxy.boast(liar);
    proxy.treat(|_| Treatment::Hold);
    proxy.fail(move |node, _| (node != liar).then(|| Error::Unreachable("it is slow".into())));
    eventually("the liar has swallowed an order", || {
        pay(0, Stage::Acknowledged, Duration::from_secs(3));
        proxy.is_holding().then_some(())
    });

    dev.node(name).kill();
    (0..3).for_each(|seat| dev.node(&format!("main-{seat}")).kill());
    proxy.treat(|_| Treatment::Pass);
    proxy.fail(|_, _| None);
    assert!(matches!(pay(0, Stage::Acknowledged, PATIENCE), Fate::Acknowledged(_)));
    let is_final = eventually("a later payment is acknowledged", || {
        match pay(1, Stage::Final, Duration::from_secs(3)) {
            Fate::Acknowledged(progress) => Some(progress.is_final),
            _ => None,
        }
    });
    assert!(!is_final, "it was called final, and the main shard is down");
}

#[test]
fn one_member_that_withholds_the_roster_hides_no_added_shard_from_an_old_cluster_file() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, liar) = (Proxy::start(&dev), OnceLock::new());
    succeed(common::kedge(["dev-grow", "--shards", "2", "--dir"]).arg(dev.path()));
    dev.nodes().iter().filter(|it| it.shard == 1).for_each(common::Node::kill);
    proxy.fail(move |node, request| {
        let withholds = matches!(request, Request::Roster) && *liar.get_or_init(|| node) == node;
        withholds.then(|| Refusal::NotYet.into())
    });
    let statuses = proxy.runtime.block_on(proxy.client().status());
    assert_eq!(statuses.len(), 15, "the added shard is left out");
}

#[test]
fn a_shard_whose_download_passes_the_first_limit_is_audited() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "200000"]);
    assert_eq!(dev.ask("audit")["ok"], true);
}

#[test]
fn one_member_does_not_raise_the_limit_of_a_download_while_the_others_are_only_busy() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "200000"]);
    let (proxy, asked) = (Proxy::start(&dev), Arc::<AtomicUsize>::default());
    let (count, lone): (_, NodeId) = (asked.clone(), "shard-0-0".parse().unwrap());
    proxy.fail_downloads(move |node, request| {
        let is_snapshot = matches!(request, Request::Query(Query::SnapshotAt(_)));
        let times = count.fetch_add(usize::from(is_snapshot && node == lone), Relaxed);
        let retry_after = Duration::from_millis(50);
        (is_snapshot && node != lone && times < 4)
            .then(|| Refusal::Overloaded { cause: Overload::Queue, retry_after }.into())
    });
    succeed(&mut proxy.kedge("audit --timeout 400"));
    assert!(asked.load(Relaxed) >= 4, "it kept a long download on the word of one member");

    // The last member of a shard still gives one.
    proxy.fail_downloads(move |node, _| (node != lone).then(|| Error::Unreachable("down".into())));
    succeed(&mut proxy.kedge("audit --timeout 400"));
}

#[test]
fn the_last_member_of_a_large_shard_gives_as_much_as_the_caller_allows() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "400000"]);
    let (proxy, lone): (_, NodeId) = (Proxy::start(&dev), "shard-0-0".parse().unwrap());
    proxy.fail_downloads(move |node, _| (node != lone).then(|| Error::Unreachable("down".into())));
    common::refuse(&mut proxy.kedge("audit --timeout 20"), "--lone-member-mib");
    succeed(&mut proxy.kedge("audit --timeout 400 --lone-member-mib 64"));
}

/// The other four are down for the liar's first eight downloads.
#[test]
fn a_lone_member_cannot_fill_an_auditors_memory_with_invented_accounts() {
    const INVENTED: usize = 1 << 19;
    const LIES: usize = 8;
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, longest) = (Proxy::start(&dev), Arc::<AtomicUsize>::default());
    for _ in 0..LIES {
        let (longest, mut sent) = (longest.clone(), 0);
        let chunk = move |ids: Vec<AccountId>| {
            sent += ids.len();
            // One whole download shows it, so the later ones end at once.
            let is_needed = longest.fetch_max(sent, Relaxed) < INVENTED;
            let account = Account::new(PublicKey([0; 32]), Amount::ZERO);
            let chunk = AccountChunk(ids.into_iter().map(|id| (id, account)).collect());
            let kind = Some(proto::part::Kind::Accounts(chunk.encode().into()));
            ready(is_needed.then_some(proto::Part { kind }))
        };
        let (books, ids) = invented(INVENTED);
        let chunks = stream::iter(ids).chunks(AccountChunk::MAX);
        proxy.download(
            stream::iter([books]).chain(chunks.scan(chunk, |chunk, ids| chunk(ids))).boxed(),
        );
    }
    let (asked, liar): (_, NodeId) = (AtomicUsize::new(0), "shard-0-0".parse().unwrap());
    proxy.fail_downloads(move |node, _| {
        let times = asked.fetch_add(usize::from(node == liar), Relaxed);
        (node != liar && times < LIES).then(|| Error::Unreachable("down".into()))
    });
    succeed(&mut proxy.kedge("audit --timeout 400"));
    assert!(longest.load(Relaxed) < INVENTED, "it took in every invented account");
}

/// What `command` prints if one member falsifies the amount that `lie` picks. It is the first asked.
fn shown_with_one_liar(command: &str, lie: fn(&mut Reply) -> Option<&mut Amount>) -> String {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    let (proxy, liar) = (Proxy::start(&dev), OnceLock::new());
    proxy.edit_replies(move |node, reply| {
        if let Some(amount) = lie(reply).filter(|_| *liar.get_or_init(|| node) == node) {
            *amount = Amount(123_456_789);
        }
    });
    succeed(&mut proxy.kedge(&format!("{command} --json --timeout 100")))
}

/// K23.
#[test]
fn one_member_cannot_change_a_statement() {
    let shown = shown_with_one_liar("statement 1", |reply| match reply {
        Reply::Statement(page) => page.items.last_mut().map(|line| &mut line.balance),
        _ => None,
    });
    assert!(!shown.contains("123456789"), "the false line is shown: {shown}");
}

#[test]
fn one_member_cannot_change_a_feed() {
    let shown = shown_with_one_liar("follow 0 --limit 1", |reply| match reply {
        Reply::Feed(page) => match &mut page.items.first_mut()?.record {
            kedge_ledger::Record::Paid(payment) => Some(&mut payment.amount),
            _ => None,
        },
        _ => None,
    });
    assert!(!shown.contains("123456789"), "the false record is shown: {shown}");
}

/// U30.
#[test]
fn one_member_cannot_change_a_present_balance() {
    let shown = shown_with_one_liar("balance 1", |reply| match reply {
        Reply::Account(Some(account)) => Some(&mut account.balance),
        _ => None,
    });
    assert!(!shown.contains("123456789"), "the false balance is shown: {shown}");
}

#[test]
fn one_member_cannot_change_a_past_balance() {
    let shown = shown_with_one_liar("balance 1 --at 1", |reply| match reply {
        Reply::Standings(all) => Some(&mut all.first_mut()?.as_mut()?.balance),
        _ => None,
    });
    assert!(!shown.contains("123456789"), "the false balance is shown: {shown}");
}

/// TQ2.
#[test]
fn a_balance_is_shown_if_the_only_two_members_in_reach_differ() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, credits) = (Proxy::start(&dev), AtomicUsize::new(0));
    proxy.fail(|node, request| {
        let is_away = matches!(request, Request::Account(_)) && node.seat()?.index() > 1;
        is_away.then(|| Error::Unreachable("it is cut off".into()))
    });
    proxy.edit_replies(move |_, reply| {
        if let Reply::Account(Some(account)) = reply {
            account.balance.0 += credits.fetch_add(1, Relaxed) as u64;
        }
    });
    succeed(&mut proxy.kedge("balance 1 --timeout 30"));
}
