//! Answers that a script acts on are whole, exact, and never read as better than they are.

use std::{thread, time::Duration};

use kedge_client::{Client, ClusterFile, Stage};
use kedge_ledger::{Amount, NodeId, Reference, testing::account};
use kedge_service::{Cursor, Query, Refusal, Request};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    common::{Dev, PATIENCE, eventually, money, refuse, succeed},
    proxy::{Proxy, run},
    recovery::restored,
};

#[test]
fn a_cursor_works_only_in_the_statement_or_feed_that_gave_it() {
    let dev = Dev::start(&[]);
    for line in ["pay 2 4 77", "pay 1 3 1", "pay 1 3 2"] {
        dev.ask(line);
    }
    let next = |line| dev.ask(line)["next"].as_str().unwrap().to_owned();
    let (of_account, of_shard) = (next("statement 1 --limit 1"), next("follow 1 --limit 1"));
    for (reader, from, list) in [
        ("statement 2", &of_account, "the statement of account 2"),
        ("statement 3", &of_account, "the statement of account 3"),
        ("follow 1", &of_account, "the feed of shard 1"),
        ("follow 0", &of_shard, "the feed of shard 0"),
        ("statement 2", &of_shard, "the statement of account 2"),
    ] {
        let mut command = dev.command_line(&format!("{reader} --limit 1 --from {from}"));
        refuse(&mut command, &format!("that cursor is not from {list}"));
    }
    assert_eq!(dev.ask(&format!("statement 1 --from {of_account}"))["lines"][0]["amount"], "2");
    assert_eq!(dev.ask(&format!("follow 1 --limit 1 --from {of_shard}"))["amount"], "2");
}

#[test]
fn follow_begins_at_the_beginning_or_says_what_it_leaves_out() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    assert_eq!(dev.ask("follow 0 --limit 1")["amount"], "5");
    let said = run(&mut dev.command_line("follow 0 --recent --limit 0")).said;
    let from = said.trim().strip_prefix("leaving out all up to block 1; this is ").expect(&said);
    dev.ask("pay 1 2 6");
    assert_eq!(dev.ask(&format!("follow 0 --limit 1 {from}"))["amount"], "6");
}

#[test]
fn verify_succeeds_only_for_money_that_its_payee_has() {
    let dev = Dev::start(&[]);
    for line in ["pay 1 3 5", "pay 1 2 5", "pay 1 5000 5", "pay 1 2 99999999", "cancel 1 4"] {
        run(&mut dev.command_line(line));
    }
    for (subject, code, words) in [
        ("0", 0, "ok: paid"),
        ("1", 0, "ok: received"),
        ("1 --departure", 5, "arrival not shown: sent"),
        ("2", 3, "not paid: returned"),
        ("2 --departure", 5, "arrival not shown: sent"),
        ("3 --arrival", 3, "not paid: declined"),
        ("4", 3, "not paid: cancelled"),
    ] {
        let written =
            succeed(&mut dev.command_line(&format!("evidence payment 1 {subject} --out e")));
        let checked = run(&mut dev.command_line("verify e"));
        assert!(written.starts_with(words) && checked.said.contains(words), "{subject}: {checked}");
        assert_eq!(checked.code, code, "{subject}");
        let as_json = dev.command_line("verify e --json").output().unwrap().stdout;
        let as_json: Value = serde_json::from_slice(&as_json).unwrap();
        assert_eq!(json!([as_json["ok"], as_json["valid"]]), json!([code == 0, true]));
    }
}

#[test]
fn a_statement_shows_what_was_brought_forward_from_a_restore() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 1 2 50 --wait final");
    old.ask("backup backup");
    let opening = |dev: &Dev, line: &str| {
        let page = dev.ask(line);
        (money(&page["brought_forward"]), page["begins_at_restore"] == true)
    };
    assert_eq!(opening(&old, "statement 2"), (1_000_000, false));

    let new = restored(old.into_folder().path());
    let shown = succeed(&mut new.command_line("statement 2"));
    assert!(
        shown.contains("brought forward from before the restore          1,000,050"),
        "{shown}"
    );
    new.ask("pay 2 3 7");
    new.ask("pay 2 2 1");
    assert_eq!(opening(&new, "statement 2"), (1_000_050, true));
    let first = new.ask("statement 2 --limit 1");
    let rest = format!("statement 2 --from {}", first["next"].as_str().unwrap());
    assert_eq!(opening(&new, &rest), (1_000_043, false));
}

#[test]
fn an_export_and_the_money_that_it_calls_in_flight_make_the_supply_to_the_last_digit() {
    const SENT: &str = "9007199254740993";
    let dev = Dev::start(&["--balance", SENT]);
    dev.ask(&format!("pay 1 2 {SENT}"));
    let sent = eventually("a member knows the payment's height", || {
        Some(dev.ask("payment 1 0")["record"].take()).filter(|it| it["anchored"].is_u64())
    });
    let at = |command| format!("{command} --at {}", sent["anchored"]);
    let (export, audit) = (dev.ask(&at("export")), dev.ask(&at("audit")));
    let accounts = export["accounts"].as_array().unwrap();
    let held: u64 = accounts.iter().map(|it| money(&it["balance"])).sum();
    assert_eq!(held + money(&export["in_flight"]), money(&export["supply"]));
    assert_eq!((money(&audit["balances"]), &audit["supply"]), (held, &export["supply"]));
    assert_eq!([&sent["amount"], &export["in_flight"], &audit["in_flight"]], [SENT; 3]);

    let said = String::from_utf8(dev.command_line(&at("export")).output().unwrap().stderr).unwrap();
    let due = format!("height {}, these accounts and 9,007,199,254,740,993 in", sent["anchored"]);
    assert!(said.contains(&due), "{said}");
    assert_eq!(dev.ask(&format!("token read --id {SENT}"))["id"], SENT);
}

#[test]
fn one_healthy_address_is_enough_for_the_commands_and_the_client() {
    let dev = Dev::start(&[]);
    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.nodes.retain(|node, _| ["main-0", "shard-1-3"].contains(&&*node.to_string()));
    file.save(&dev.cluster_file()).unwrap();
    assert_eq!(dev.ask("wait")["ready"].as_array().unwrap().len(), 15);
    assert_eq!(dev.ask("drain shard-0-2")["drained"], true);

    dev.node("main-0").signal(Signal::STOP);
    assert_eq!(dev.ask("pay 2 1 5")["outcome"], "credited");
    dev.node("main-0").kill();
    assert_eq!(dev.ask("audit")["ok"], true);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = dev.cluster();
        let client =
            Client::connect(&cluster).unwrap().with_timeout(PATIENCE).with_patience(PATIENCE);
        let wallet = client.wallet(account(2), cluster.trial.unwrap().key(account(2)));
        let payment = wallet.pay(account(1), Amount(1), Reference::default()).await.unwrap();
        payment.wait(Stage::Credited).await.unwrap();
    });
    assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], "999994");
}

#[test]
fn what_one_slow_member_keeps_is_not_refused_on_the_word_of_the_other_four() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5");
    let (proxy, keeper): (_, NodeId) = (Proxy::start(&dev), "shard-0-4".parse().unwrap());
    proxy.fail(move |node, request| {
        let refusal = match request {
            Request::Order(_) => Refusal::NotKept,
            Request::Query(Query::Statement { .. } | Query::Feed { .. }) => {
                Refusal::Pruned(Cursor::default())
            }
            _ => return None,
        };
        (node != keeper).then(|| refusal.into())
    });
    proxy.edit(move |node, request| {
        if node == keeper && !matches!(request, Request::Status) {
            thread::sleep(Duration::from_secs(2));
        }
    });
    for line in ["payment 1 0", "statement 1", "follow 0 --limit 1"] {
        let shown = run(proxy.kedge(line).args(["--timeout", "100"]));
        assert!(shown.code == 0 && shown.said.contains("paid 1/0"), "{line}: {shown}");
    }
}
