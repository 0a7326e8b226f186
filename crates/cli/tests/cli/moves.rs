//! Buckets move between real processes, and clients that were told nothing notice only a delay.

use std::{
    fs,
    process::Stdio,
    time::{Duration, Instant},
};

use kedge_client::{Client, Error, EventKind, Fate, Outcome, Stage, Submission};
use kedge_ledger::{
    AccountId, Amount, Epoch, MainHeight, Move, Opening, Order, Orders, Record, Signed,
    testing::{account, shard, transfer},
};
use kedge_service::{Cursor, Opened, Query, Recorded, Refusal, Reply, Request};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::common::{self, ACCOUNTS, BALANCE, Dev, Lines, Process, eventually, refuse, succeed};

/// It knows only the genesis map.
fn newcomer(dev: &Dev) -> Client {
    Client::connect(&dev.cluster())
        .unwrap()
        .with_timeout(common::PATIENCE)
        .with_patience(common::PATIENCE)
}

/// Signs transfers of one unit as the custodian.
fn signed(dev: &Dev, transfers: &[(u64, u64, u64)]) -> Signed<Orders> {
    let (cluster, pay) = (dev.cluster(), |&(payer, nonce, payee)| transfer(payer, nonce, payee, 1));
    let orders = Orders(transfers.iter().map(pay).map(Order::Pay).collect());
    Signed::new(cluster.genesis.id(), orders, &cluster.trial.unwrap().key(account(1)))
}

/// Follows them until they are credited.
async fn pay(dev: &Dev, transfers: &[(u64, u64, u64)]) -> Vec<Recorded> {
    let (client, signed) = (newcomer(dev), signed(dev, transfers));
    let recorded = |fate| match fate {
        Fate::Acknowledged(it) if it.outcome() == Outcome::Credited => {
            Recorded { anchored: None, ..it.recorded }
        }
        other => panic!("{other:?}"),
    };
    client.submit(signed, Stage::Credited).await.into_iter().map(recorded).collect()
}

/// At every height the audit passes, and each account is read as the export has it. Gives a height
/// with accounts in flight.
async fn audit_every_height(dev: &Dev) -> MainHeight {
    let (client, mut found) = (newcomer(dev), None);
    let newest = client.cut(None).await.unwrap().height.0;
    for height in (0..=newest).step_by(newest as usize / 100 + 1).map(MainHeight) {
        let cut = client.cut(Some(height)).await.unwrap();
        let audit = kedge_load::audit(&client, &cut).await.unwrap();
        assert!(audit.ok && audit.accounts > ACCOUNTS, "{audit:?}");
        found = found.or((audit.moving > 0).then_some(height));

        let export = kedge_load::export(&client, &cut).await.unwrap();
        let (ids, standings): (Vec<_>, Vec<_>) =
            export.iter().map(|(id, it)| (id, Some(it))).unzip();
        assert_eq!(ids.len() as u64, audit.accounts);
        let exported: u128 = export.iter().map(|(_, it)| u128::from(it.balance)).sum();
        assert_eq!(exported, audit.balances + audit.moving_balances);
        assert_eq!(client.accounts_at(&cut, &ids).await.unwrap(), standings);
    }
    found.expect("a hand-over is anchored before its adoption")
}

async fn statement(client: &Client, id: AccountId) -> Vec<(u64, u64)> {
    let (mut lines, mut from) = (Vec::new(), Cursor::default());
    loop {
        let page = client.statement(id, from, 2).await.unwrap();
        lines.extend(page.items.iter().map(|it| (it.recorded.shard.get(), it.balance.0)));
        if !page.more {
            return lines;
        }
        from = page.next;
    }
}

/// CL80. Taken for a place in the first home, it would give every line of the second again.
#[test]
fn a_records_place_does_not_repeat_the_statement_of_an_account_that_has_moved() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let first = pay(&dev, &[(2, 0, 4)]).await[0];
        let saved = newcomer(&dev).statement(account(2), first.place, 10).await.unwrap();
        assert_eq!(saved.items[0].recorded.place, first.place);

        dev.ask("move 2 --to 1");
        let last = pay(&dev, &[(2, 1, 1), (2, 2, 1)]).await[1];
        let page = newcomer(&dev).statement(account(2), last.place, 10).await;
        assert!(matches!(page, Err(Error::Malformed(_))), "from {}: {page:?}", last.place);

        let rest = newcomer(&dev).statement(account(2), saved.next, 10).await.unwrap();
        assert_eq!((rest.items.len(), rest.items[1].recorded.place), (2, last.place));
    });
}

/// CL80. A place of the second stay is on the same shard as one of the first.
#[test]
fn a_records_place_does_not_repeat_the_statement_of_an_account_that_has_come_back() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, first) = (newcomer(&dev), pay(&dev, &[(2, 0, 4), (2, 1, 4)]).await);
        let mut page = client.statement(account(2), first[0].place, 1).await.unwrap();

        dev.ask("move 2 --to 1");
        let away = pay(&dev, &[(2, 2, 1)]).await[0];
        dev.ask("move 2 --to 0");
        let back = pay(&dev, &[(2, 3, 4)]).await[0];
        for asker in [&client, &newcomer(&dev)] {
            let page = asker.statement(account(2), back.place, 10).await;
            assert!(matches!(page, Err(Error::Malformed(_))), "from {}: {page:?}", back.place);
        }

        // Whoever was in the middle of paging goes on through both moves.
        let mut lines = page.items;
        while page.more {
            page = client.statement(account(2), page.next, 1).await.unwrap();
            lines.append(&mut page.items);
        }
        let shown = lines.iter().map(|it| Recorded { anchored: None, ..it.recorded });
        assert_eq!(Vec::from_iter(shown), [first[0], first[1], away, back]);
    });
}

/// CL81. Each of these has epoch 0, and would give lines from before it again.
#[test]
fn no_cursor_that_names_no_home_repeats_the_statement_of_an_account_that_has_come_back() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    Runtime::new().unwrap().block_on(async {
        let (client, first) = (newcomer(&dev), pay(&dev, &[(2, 0, 4), (2, 1, 4)]).await);
        let ask_member = async |from| loop {
            let request = Request::Query(Query::Statement {
                account: account(2),
                from,
                limit: 1,
                selection: Default::default(),
            });
            match client.node("shard-0-0".parse().unwrap()).ask(request).await {
                Ok(Reply::Statement(page)) => return Ok(page),
                Ok(reply) => panic!("{reply:?}"),
                Err(error) if error.retry_after().is_none() => return Err(error),
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        };
        let bare = ask_member(first[0].place.into()).await;
        assert!(matches!(bare, Err(Error::Malformed(_))), "{bare:?}");
        let saved = ask_member(Cursor::default()).await.unwrap().next;
        let in_feed = client.feed(shard(0), first[0].place, 1).await.unwrap().next;
        assert!(client.statement(account(2), in_feed, 1).await.is_ok());

        dev.ask("move 2 --to 1");
        pay(&dev, &[(2, 2, 1)]).await;
        dev.ask("move 2 --to 0");
        let back = pay(&dev, &[(2, 3, 4)]).await[0].place;
        let cursors = [
            ("a bare place", back.into()),
            ("a feed's next", client.feed(shard(0), back, 1).await.unwrap().next),
            ("a place with the feed's mark", client.cursor(shard(0), back)),
            ("a place with a statement's mark", Cursor { place: back, ..saved }),
        ];
        let mut taken = Vec::new();
        for (what, from) in cursors {
            let (door, member) =
                (client.statement(account(2), from, 1).await, ask_member(from).await);
            for (asked, page) in [("the client", door), ("a member", member)] {
                let is_refused = matches!(page, Err(Error::Malformed(_) | Error::OtherLedger));
                taken.extend((!is_refused).then(|| format!("{asked} takes {what}")));
            }
        }
        assert_eq!(taken, [""; 0]);

        let (door, member) =
            (client.statement(account(2), saved, 1).await, ask_member(saved).await);
        assert_eq!(
            [door, member].map(|it| it.unwrap().items[0].recorded.place),
            [first[1].place; 2]
        );
    });
}

#[test]
fn an_account_keeps_its_nonces_outcomes_statement_and_past_wherever_it_goes() {
    let dev = Dev::start(&["--shards", "3", "--custodial", "--no-teller"]);
    Runtime::new().unwrap().block_on(async {
        let first = pay(&dev, &[(3, 0, 4), (6, 0, 3)]).await;
        refuse(&mut dev.kedge(&["move", "3", "--to", "3"]), "there is no shard 3");
        assert_eq!(
            dev.ask("move 4099 --to 1"),
            json!({ "bucket": 3, "from": 0, "to": 1, "epoch": 1 })
        );

        // The payers of these batches no longer share a shard.
        assert_eq!(pay(&dev, &[(3, 0, 4), (6, 0, 3)]).await, first);
        let parted = pay(&dev, &[(6, 1, 3), (3, 1, 4), (6, 2, 9)]).await;
        assert_eq!(Vec::from_iter(parted.iter().map(|it| it.shard.get())), [0, 1, 0]);

        dev.ask("move 3 --to 2");
        let opening =
            Opening { account: account(4099), owner: dev.cluster().operator.unwrap().public() };
        let opened =
            newcomer(&dev).open_accounts(&dev.cluster().operator.unwrap(), &[opening]).await;
        assert_eq!(opened, Ok(vec![Opened::Open]));
        dev.ask("move 3 --to 0");
        pay(&dev, &[(3, 2, 4099)]).await;
        assert_eq!(pay(&dev, &[(3, 1, 4)]).await, parted[1..2]);

        let evidence = newcomer(&dev).payment_evidence(transfer(3, 1, 4, 1).id()).await.unwrap();
        assert_eq!(
            (evidence.claim, evidence.anchor.header.shard()),
            (Record::Paid(transfer(3, 1, 4, 1)), shard(1))
        );
        let lines = statement(&newcomer(&dev), account(3)).await;
        assert_eq!(Vec::from_iter(lines.iter().map(|it| it.0)), [0, 0, 1, 1, 0]);
        assert_eq!(lines.last(), Some(&(0, BALANCE - 1)));

        let height = audit_every_height(&dev).await;
        assert_eq!(dev.ask(&format!("backup backup --at {height}"))["moving"], 1);
        let restore =
            "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new --json";
        let restored = succeed(common::kedge(restore.split(' ')).current_dir(dev.path()));
        assert!(restored.contains(r#""moving":1,"#), "{restored}");

        // Its first home cannot redirect now, so another shard must.
        dev.ask("move 3 --to 1");
        assert_eq!(dev.ask("rebalance --plan")["plan"], json!([]));
        dev.nodes().iter().filter(|node| node.shard == 0).for_each(|node| node.kill());
        assert_eq!(pay(&dev, &[(3, 3, 4)]).await[0].shard, shard(1));
        let moved = newcomer(&dev).account(account(3)).await.unwrap().unwrap();
        assert_eq!(moved.balance, Amount(BALANCE - 2));

        // Nor does it hold up a payer who was signed for together with one of its own.
        let (client, orders) = (newcomer(&dev), signed(&dev, &[(6, 3, 9), (3, 4, 4)]));
        let (pipeline, mut events) = client.pipeline();
        let (until, deadline) = (Stage::Acknowledged, Instant::now() + common::PATIENCE);
        pipeline.submit(Submission { tag: 0, orders, until, give_up: None, deadline });
        let event = events.recv().await.unwrap().remove(0);
        assert!(
            matches!((event.index, &event.kind), (1, EventKind::Acknowledged { .. })),
            "{event:?}"
        );
    });
}

/// With the main shard down, the hand-over is never anchored.
#[test]
fn an_opening_that_finds_its_bucket_between_shards_is_refused_as_moving() {
    let (dev, runtime) = (Dev::start(&[]), Runtime::new().unwrap());
    let _inside = runtime.enter();
    let (client, operator) = (newcomer(&dev), dev.cluster().operator.unwrap());
    (0..5).for_each(|seat| dev.node(&format!("main-{seat}")).kill());
    let order = Move { destination: shard(0), buckets: vec![(account(3).bucket(), Epoch(0))] };
    runtime.block_on(client.hand_over(&operator, shard(1), order)).unwrap();

    let hasty = client.with_timeout(Duration::from_secs(1));
    let opening = [Opening { account: account(4099), owner: operator.public() }];
    let refusal = eventually("it is refused", || {
        match runtime.block_on(hasty.open_accounts(&operator, &opening)) {
            Err(Error::Refused(it @ (Refusal::Moving | Refusal::Elsewhere(_)))) => Some(it),
            _ => None,
        }
    });
    assert_eq!(refusal, Refusal::Moving);
}

/// The copy takes two parcels, and the destination has no room even for the first.
#[test]
fn a_move_whose_copy_does_not_fit_names_the_limit_and_freezes_nothing() {
    let limits = ["--set", "limits.uncopied_accounts=1", "--set", "limits.staged_accounts=128"];
    let (dev, runtime) = (Dev::start(&limits), Runtime::new().unwrap());
    let _inside = runtime.enter();
    let (client, operator) = (newcomer(&dev), dev.cluster().operator.unwrap());
    let owner = operator.public();
    let far =
        Vec::from_iter((1..=5000).map(|it| Opening { account: account(2 + (it << 19)), owner }));
    for openings in far.chunks(2500) {
        runtime.block_on(client.open_accounts(&operator, openings)).unwrap();
    }
    succeed(&mut dev.command_line("pay 2 4 5 --wait final"));

    // On a busy machine so short a timeout can end the command before it has given its order.
    let mut order = common::kedge(["move", "2", "--to", "1", "--timeout", "3", "--cluster"]);
    order.arg(dev.cluster_file());
    eventually("the command names the limit", || {
        let output = order.stderr(Stdio::piped()).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8_lossy(&output.stderr).contains("limits.staged_accounts").then_some(())
    });
    // The source is the first to know, so its own map is the one to ask for.
    let source = runtime.block_on(client.holdings(shard(0))).unwrap();
    assert_eq!(source.map.home(account(2).bucket()).shard, shard(0));
    succeed(&mut dev.command_line("pay 2 1 5"));
}

#[test]
fn no_payment_fails_while_buckets_move_and_a_rebalance_goes_on_where_it_was_stopped() {
    let dev = Dev::start(&[]);
    fs::write(dev.path().join("before.csv"), succeed(&mut dev.kedge(&["export"]))).unwrap();
    let mut bench = dev.command_line(
        "bench --workload peak --rate 200 --seconds 6 --outcomes outcomes.csv --json",
    );
    let mut bench = Process(bench.stdout(Stdio::piped()).spawn().unwrap());
    for bucket in (0..24).step_by(2) {
        dev.ask(&format!("move {bucket} --to 1"));
    }
    assert_eq!(
        dev.ask("rebalance --plan")["plan"],
        json!([{ "from": 1, "to": 0, "buckets": 12, "accounts": 12 }])
    );

    let mut stopped =
        Process(dev.command_line("rebalance --wave 1").stderr(Stdio::piped()).spawn().unwrap());
    Lines::of(stopped.0.stderr.take().unwrap()).expect("1 of 12 buckets moved");
    drop(stopped);
    assert!(dev.ask("rebalance")["moved"].as_u64() < Some(12));
    assert_eq!(dev.ask("rebalance --plan")["plan"], json!([]));

    let report: serde_json::Value =
        serde_json::from_reader(bench.0.stdout.take().unwrap()).unwrap();
    assert_eq!(report["credited"], report["offered"], "{report}");
    succeed(&mut dev.command_line("reconcile --before before.csv outcomes.csv"));
    Runtime::new().unwrap().block_on(audit_every_height(&dev));
}

/// PR44, P12. Both resends are looked up, but only the first needs the shard that has stopped.
#[test]
fn resends_that_wait_for_a_stopped_former_home_hold_up_no_other() {
    let dev = Dev::start(&["--shards", "2"]);
    Runtime::new().unwrap().block_on(async {
        let (client, trial) = (newcomer(&dev), dev.cluster().trial.unwrap());
        let sign =
            |orders, payer| Signed::new(client.genesis().id(), orders, &trial.key(account(payer)));
        let old =
            sign(Orders((0..64).map(|nonce| Order::Pay(transfer(4, nonce, 6, 1))).collect()), 4);
        let salted = sign(Orders::salted(transfer(1, 0, 3, 1), [7; 16]), 1);
        for orders in [&old, &salted] {
            let fates = client.submit(orders.clone(), Stage::Final).await;
            assert!(matches!(fates[0], Fate::Acknowledged(_)), "{fates:?}");
        }
        dev.ask("move 4 --to 1");
        client.account(account(4)).await.unwrap();
        (0..5).for_each(|seat| dev.node(&format!("shard-0-{seat}")).kill());

        let patient = client.with_timeout(10 * common::PATIENCE);
        let _waiting = patient.submit(old, Stage::Acknowledged);
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let fates = client.submit(salted.clone(), Stage::Acknowledged).await;
            assert!(matches!(fates[0], Fate::Acknowledged(_)), "{fates:?}");
        }
    });
}

#[test]
fn a_stopped_shard_holds_up_no_other_part_of_a_batch_though_no_bucket_has_moved() {
    let dev = Dev::start(&["--custodial"]);
    dev.nodes().iter().filter(|node| node.shard == 0).for_each(|node| node.kill());
    Runtime::new().unwrap().block_on(async {
        let (client, orders) = (newcomer(&dev), signed(&dev, &[(2, 0, 4), (1, 0, 3)]));
        let is_paid = async {
            let id = transfer(1, 0, 3, 1).id();
            while client.order(id).await.unwrap().is_none() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            fates = client.submit(orders, Stage::Acknowledged) => panic!("it waited: {fates:?}"),
            () = is_paid => {}
        }
    });
}

#[test]
fn a_bucket_that_left_and_came_back_moves_to_a_shard_that_has_heard_of_neither() {
    let dev = Dev::start(&["--shards", "3"]);
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-2-{seat}")));
    let move_to = |bucket, to| succeed(&mut dev.command_line(&format!("move {bucket} --to {to}")));
    succeed(&mut dev.command_line("wait"));
    members.iter().for_each(|it| it.kill());
    let mut running = Vec::new();
    // Each round races with the destination's catching up.
    for bucket in [3, 6, 9] {
        running.clear();
        move_to(bucket, 1);
        move_to(bucket, 0);
        running.extend(members.iter().map(|it| it.restart()));
        move_to(bucket, 2);
    }
}
