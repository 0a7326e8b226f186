//! The ids of transfers, when a rebuild gives the nonces of lost ones to others.

use std::{fs, process::Command, thread};

use kedge_client::Client;
use kedge_ledger::{AccountName, testing::account};
use kedge_service::{Reply, Request};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{
    rebuilding::{await_stored, named, rebuild, take_away},
    unfinal::{lose_shard, stall},
};
use crate::{
    common::{Dev, Node, Process, eventually, refuse, succeed},
    proxy::run,
    tellers::Teller,
};

/// The answer to a call, which is sent again while it is told to be.
fn call(teller: &Teller, route: &str, key: &str, body: &str) -> Value {
    eventually(route, || {
        let answer: Value = serde_json::from_str(&teller.call(route, key, body)?).ok()?;
        (!answer.to_string().contains("retry_after_ms")).then_some(answer)
    })
}

#[test]
fn a_lost_transfers_id_is_not_found_and_every_other_transfer_keeps_one_id() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let [teller, bystander] = [(); 2].map(|()| Teller::start(&dev.path().join("teller")));
    let read = |path: &str| call(&bystander, &format!("GET /v1/{path}"), "", "");
    let pay = |key, wait_for| {
        let body = json!({ "from": "4", "to": "3", "amount": "5", "wait_for": wait_for });
        call(&teller, "POST /v1/transfers", key, &body.to_string())["id"].clone()
    };
    assert_eq!(pay("kept", "settled"), "4-0");

    // Nothing becomes final from here on.
    named(&dev, "main").iter().for_each(Node::kill);
    assert_eq!(pay("lost", "acknowledged"), "4-1");
    await_stored(&dev, kedge_ledger::testing::transfer(4, 1, 3, 5).id());
    named(&dev, "shard-0").iter().for_each(Node::kill);
    let _main = Vec::from_iter(named(&dev, "main").iter().map(Node::restart));
    eventually("the main shard goes on", || {
        let served = run(&mut dev.command_line("last-resort serve main-0 --accept-data-loss"));
        (served.code == 0 || served.to_string().contains("needs nobody's word")).then_some(())
    });
    let elsewhere = json!({ "from": "1", "to": "5", "amount": "1" });
    call(&teller, "POST /v1/transfers", "elsewhere", &elsewhere.to_string());
    take_away(&dev);
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));

    // Only its key tells this payment from the lost one.
    let twin = json!({ "transfers": [{ "key": "twin", "from": "4", "to": "3", "amount": "5" }] });
    let twin = call(&teller, "POST /v1/transfers/batch", "", &twin.to_string());
    assert_eq!(read("transfers/4-1")["reason"], "not_found");
    assert_eq!(read("transfers/4-1/refunds")["reason"], "not_found");
    refuse(&mut dev.command_line("transfer refund 4-1"), "no such transfer");

    let twin = twin["transfers"][0]["id"].as_str().unwrap();
    let rebuilt = |id: &str| format!("{id}{}", twin.strip_prefix("4-1").unwrap());
    assert_eq!(read(&format!("transfers/{twin}"))["id"], twin);
    assert_eq!(read(&rebuilt("transfers/4-0"))["reason"], "not_found");
    assert_eq!(read("accounts/4/keys/twin")["id"], twin);
    assert_eq!(pay("lost", "settled"), rebuilt("4-2"));
    assert_eq!([pay("kept", "settled"), read("transfers/4-0")["id"].clone()], ["4-0"; 2]);

    for (leg, id) in [("4-0", "3-0"), (twin, "3-1")] {
        let made = dev.ask(&format!("transfer refund {leg}"));
        let listed = read(&format!("transfers/{leg}/refunds"))["refunds"][0].clone();
        for refund in [made, listed, read(&format!("transfers/{id}"))] {
            assert_eq!([&refund["id"], &refund["refund_of"]], [id, leg]);
        }
    }
    let hold = dev.ask("hold place 6 3 9")["id"].as_str().unwrap().to_owned();
    let capture = dev.ask(&format!("hold capture {hold}"))["id"].clone();
    assert_eq!(capture, rebuilt("6-1"));
    assert_eq!(read(&format!("holds/{hold}"))["capture"], capture);

    let ids = ["4-0", twin, &rebuilt("4-2"), "3-0", "3-1", &rebuilt("6-1")];
    // A page whose credits are all from one committee is not looked up line by line.
    for (order, id) in [("asc", ids[0]), ("desc", ids[5])] {
        let page = read(&format!("accounts/3/statement?limit=1&order={order}"));
        assert_eq!(page["lines"][0]["transfer"], id);
    }
    for (account, ids) in [(4, &ids[..5]), (3, &ids)] {
        let lines = read(&format!("accounts/{account}/statement"))["lines"].clone();
        assert_eq!(Vec::from_iter(lines.as_array().unwrap().iter().map(|it| &it["transfer"])), ids);
        let events = succeed(&mut dev.command_line(&format!("events --account {account}")));
        let data = |line| serde_json::from_str::<Value>(line).unwrap()["data"].clone();
        let events = Vec::from_iter(events.lines().map(data));
        assert_eq!(Vec::from_iter(events[..5].iter().map(|it| &it["transfer"])), ids[..5]);
        assert_eq!([&events[3]["refund_of"], &events[4]["refund_of"]], ["4-0", twin]);
    }
}

/// The id of a new payment from account 4.
fn pay(teller: &Teller, key: &str, wait_for: &str) -> String {
    let body = json!({ "from": "4", "to": "6", "amount": "5", "wait_for": wait_for });
    call(teller, "POST /v1/transfers", key, &body.to_string())["id"].as_str().unwrap().into()
}

#[test]
fn a_lost_id_is_not_given_out_by_the_shard_that_its_payer_moves_to() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let read = |path: &str| call(&teller, &format!("GET /v1/{path}"), "", "");
    assert_eq!(pay(&teller, "kept", "settled"), "4-0");
    let dev = stall(dev);
    assert_eq!(pay(&teller, "lost", "acknowledged"), "4-1");

    let _new = lose_shard(&dev);
    succeed(&mut dev.command_line("wait"));
    succeed(&mut dev.command_line("move 4 --to 1"));
    let next = pay(&teller, "next", "settled");
    assert!(next.starts_with("4-1-e"), "{next}");
    refuse(&mut dev.command_line("transfer refund 4-1"), "no such transfer");
    for id in ["4-0", &next] {
        assert_eq!(read(&format!("transfers/{id}"))["id"], id);
    }
    for account in [4, 6] {
        let page = read(&format!("accounts/{account}/statement?limit=1&order=desc"));
        assert_eq!(page["lines"][0]["transfer"], next);
    }
    assert!(succeed(&mut dev.command_line("events --account 4")).contains(&next));
    assert_eq!(dev.ask("transfer pay 3 5 1")["id"], "3-0");
}

#[test]
fn a_lost_id_stays_lost_though_its_payer_came_from_a_shard_that_is_silent_during_the_rebuild() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let pay = |from: &str, key, wait_for| {
        let body = json!({ "from": from, "to": "7", "amount": "5", "wait_for": wait_for });
        let answer = call(&teller, "POST /v1/transfers", key, &body.to_string());
        answer["id"].as_str().unwrap().to_owned()
    };
    let dev = stall(dev);
    // Account 3 arrives in a block that never becomes final.
    let moving = Process(dev.command_line("move 3 --to 0").spawn().unwrap());
    let member = dev.node("shard-0-0");
    await_nonce(&dev, &member, (3, 0));
    drop(moving);
    let body = json!({ "from": "3", "to": "6", "amount": "5", "wait_for": "acknowledged" });
    assert_eq!(call(&teller, "POST /v1/transfers", "lost", &body.to_string())["id"], "3-0");
    // The silent shard has acknowledged a payment, and is yet to make it final.
    succeed(&mut dev.command_line("proof-cost 600000 --shard 1"));
    assert_eq!(pay("5", "bystander", "acknowledged"), "5-0");

    named(&dev, "shard-1").iter().for_each(Node::kill);
    let _new = lose_shard(&dev);
    let _back = Vec::from_iter(named(&dev, "shard-1").iter().map(Node::restart));
    succeed(&mut dev.command_line("wait"));
    await_nonce(&dev, &member, (3, 0));
    succeed(&mut dev.command_line("move 3 --to 1"));
    let next = pay("3", "next", "settled");
    assert!(next.starts_with("3-0-e"), "{next}");
    refuse(&mut dev.command_line("transfer refund 3-0"), "no such transfer");
    assert_eq!(call(&teller, "GET /v1/transfers/5-0", "", "")["id"], "5-0");
}

#[test]
fn nothing_that_the_last_resort_has_lost_is_called_final_or_lends_its_id_to_another() {
    let patient = ["committee.excuse_closed_ms=3600000", "committee.excuse_silent_ms=3600000"];
    let dev = Dev::with_teller(&[
        "--shards",
        "1",
        "--custodial",
        "--set",
        patient[0],
        "--set",
        patient[1],
    ]);
    let teller = Teller::start(&dev.path().join("teller"));
    let dev = stall(dev);
    assert_eq!(pay(&teller, "kept", "acknowledged"), "4-0");
    let members = named(&dev, "shard-0");
    let (kept, emptied) = members.split_at(2);
    kept.iter().for_each(|member| await_nonce(&dev, member, (4, 1)));
    kept.iter().for_each(Node::kill);

    assert_eq!(pay(&teller, "lost", "acknowledged"), "4-1");
    let number_of_ada = || {
        eventually("the opening", || {
            run(&mut dev.kedge(&["account", "open", "ada", "--timeout", "2"]));
            let is_open = run(&mut dev.command_line("balance @ada")).code == 0;
            is_open.then(|| dev.ask("account show @ada")["id"].as_str().unwrap().to_owned())
        })
    };
    let lost_number = number_of_ada();
    let waiting = ["pay 2 6 5", "transfer pay 10 6 5"].map(|line| {
        let mut command = dev.command_line(line);
        thread::spawn(move || run(&mut command))
    });
    for line in ["balance 2", "balance 10"] {
        eventually("the debit", || (dev.ask(line)["accounts"][0]["nonce"] == 1).then_some(()));
    }
    emptied.iter().for_each(Node::kill);
    emptied.iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
    let back = Vec::from_iter(members.iter().map(Node::restart));
    eventually("the start", || {
        let started = run(&mut dev.command_line("last-resort start shard-0-0 --accept-data-loss"));
        (started.code == 0).then_some(())
    });

    assert!(pay(&teller, "next", "settled").starts_with("4-1-e"));
    assert_eq!(pay(&teller, "kept", "settled"), "4-0");
    refuse(&mut dev.command_line("transfer refund 4-1"), "no such transfer");
    assert_ne!(number_of_ada(), lost_number);
    assert_eq!(waiting.map(|it| it.join().unwrap().code), [6; 2]);
    dev.ask("audit");
    assert_the_suspension_does_not_come_back(&dev, &members, back);
}

/// A member that restarts alone cannot learn from its log that the suspension is over.
fn assert_the_suspension_does_not_come_back(dev: &Dev, members: &[Node], running: Vec<Process>) {
    let has_no_signature = |member: &&Node| {
        fs::metadata(member.data_dir.join("suspension")).is_ok_and(|it| it.len() < 64)
    };
    let member = eventually("a note is emptied", || members.iter().find(has_no_signature));
    drop(running);
    let _again = member.restart();
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let member = client.node(member.name.parse().unwrap());
    eventually("it is not suspended", || {
        let counters = runtime.block_on(member.status()).ok()?.counters;
        (counters.get(kedge_service::Counter::SuspendedUntilEdition) == 0).then_some(())
    });
}

/// Waits until `member` itself shows that `payer` has used so many nonces.
fn await_nonce(dev: &Dev, member: &Node, (payer, nonce): (u64, u64)) {
    let (runtime, node) = (Runtime::new().unwrap(), member.name.parse().unwrap());
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    eventually("the member has the payment", || {
        let reply = runtime
            .block_on(async { client.node(node).ask(Request::Account(account(payer))).await });
        matches!(reply, Ok(Reply::Account(Some(it))) if it.nonce.0 == nonce).then_some(())
    });
}

#[test]
fn a_resend_to_a_name_whose_opening_was_lost_gets_its_first_outcome() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let is_on_shard_0 =
        |it: &String| AccountName::of(it.as_bytes()).bucket().get().is_multiple_of(2);
    let name = (0..).map(|it| format!("shop{it}")).find(is_on_shard_0).unwrap();
    let to = format!("@{name}");
    let terms = json!({ "from": "1", "to": to, "amount": "5", "wait_for": "final" });
    let line = json!({ "key": "line", "from": "1", "to": to, "amount": "5" });
    let calls = [
        ("transfers", terms.clone()),
        ("holds", terms),
        ("sweeps", json!({ "from": "3", "to": to, "wait_for": "final" })),
        ("transfers/batch", json!({ "transfers": [line], "wait_for": "final" })),
    ];
    let ids = |teller: &Teller| {
        calls.each_ref().map(|(path, body)| {
            let answer = call(teller, &format!("POST /v1/{path}"), path, &body.to_string());
            let id = answer.get("id").or(answer.pointer("/transfers/0/id"));
            id.unwrap_or_else(|| panic!("{path}: {answer}")).clone()
        })
    };
    let dev = stall(dev);
    let open = || {
        eventually("the opening", || {
            run(&mut dev.kedge(&["account", "open", &name, "--timeout", "2"]));
            let is_open = run(&mut dev.command_line(&format!("balance {to}"))).code == 0;
            is_open.then(|| dev.ask(&format!("account show {to}"))["id"].clone())
        })
    };
    let lost = open();
    let first = ids(&teller);

    let _new = lose_shard(&dev);
    let teller = Teller::start(&dev.path().join("teller"));
    assert_eq!(ids(&teller), first);
    assert_ne!(open(), lost);
    assert_eq!(ids(&teller), first);
    let other = json!({ "from": "1", "to": to, "amount": "6" }).to_string();
    assert_eq!(call(&teller, "POST /v1/transfers", "transfers", &other)["reason"], "key_reused");
}

#[test]
fn a_teller_remembers_no_name_whose_opening_can_be_lost() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let is_on_shard_0 =
        |it: &String| AccountName::of(it.as_bytes()).bucket().get().is_multiple_of(2);
    let mut names = (0..).map(|it| format!("shop{it}")).filter(is_on_shard_0);
    let [kept, unfinal] = [(); 2].map(|()| names.next().unwrap());
    let open = |name: &str, wait_for| {
        let body = json!({ "name": name, "wait_for": wait_for });
        call(&teller, "POST /v1/accounts", "", &body.to_string());
        assert!(call(&teller, &format!("GET /v1/accounts/@{name}"), "", "")["id"].is_string());
    };
    open(&kept, "final");
    let dev = stall(dev);
    open(&unfinal, "acknowledged");
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let both = [&kept, &unfinal].map(|it| AccountName::of(it.as_bytes()).into());
    let shown = eventually("a read", || runtime.block_on(client.final_holders(&both)).ok());
    assert!(matches!(shown[..], [Some(_), None]));

    named(&dev, "shard-0").iter().for_each(Node::kill);
    let pay = |name: &str| {
        let to = format!("@{name}");
        let body = json!({ "from": "1", "to": to, "amount": "5", "wait_for": "acknowledged" });
        eventually("an answer", || teller.call("POST /v1/transfers", name, &body.to_string()))
    };
    eventually("a payment", || pay(&kept).contains("in_flight").then_some(()));
    assert!(!pay(&unfinal).contains("in_flight"));
}

#[test]
fn a_shard_that_is_told_to_serve_from_old_disks_gives_no_lost_id_to_another() {
    let patient = "limits.unanchored_ms=600000";
    let dev = Dev::with_teller(&["--shards", "1", "--custodial", "--set", patient]);
    let teller = Teller::start(&dev.path().join("teller"));
    assert_eq!(pay(&teller, "kept", "settled"), "4-0");
    let (main, members) = (named(&dev, "main"), named(&dev, "shard-0"));
    let snapshot = |member: &Node| member.data_dir.with_extension("old");
    main.iter().for_each(Node::kill);
    members.iter().for_each(|it| it.signal(Signal::STOP));
    for member in &members {
        succeed(Command::new("cp").arg("-a").arg(&member.data_dir).arg(snapshot(member)));
    }
    members.iter().for_each(|it| it.signal(Signal::CONT));
    assert_eq!(pay(&teller, "lost", "acknowledged"), "4-1");

    members.iter().for_each(Node::kill);
    for member in &members {
        fs::remove_dir_all(&member.data_dir).unwrap();
        fs::rename(snapshot(member), &member.data_dir).unwrap();
    }
    let _old = Vec::from_iter(members.iter().map(Node::restart));
    let insist = |word| {
        let line = format!("last-resort {word} shard-0-0 --accept-data-loss");
        eventually(word, || (run(&mut dev.command_line(&line)).code == 0).then_some(()));
    };
    insist("serve");
    assert_eq!(dev.ask("balance 4")["accounts"][0]["nonce"], 1);
    let backup = run(dev.kedge(&["backup", "saved", "--timeout", "3"]).current_dir(dev.path()));
    assert!(dev.path().join("saved.partial").exists(), "{backup}");
    assert!(!backup.to_string().contains("cannot be read from its members"), "{backup}");

    let _main = Vec::from_iter(main.iter().map(Node::restart));
    let early = ["pay", "4", "6", "7", "--wait", "acknowledged", "--timeout", "3"];
    assert_ne!(run(&mut dev.kedge(&early)).code, 0);
    insist("start");
    assert!(pay(&teller, "next", "settled").starts_with("4-1-e"));
    assert_eq!(pay(&teller, "kept", "settled"), "4-0");
    refuse(&mut dev.command_line("transfer refund 4-1"), "no such transfer");
}

/// With no majority, no log can have it.
#[test]
fn a_suspension_outlasts_a_restart_before_it_is_logged() {
    let dev = Dev::start(&["--shards", "1"]);
    let (members, cluster) = (named(&dev, "shard-0"), dev.cluster());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { kedge_client::Client::connect(&cluster) }).unwrap();
    let client = client.with_timeout(crate::common::PATIENCE);
    let edition = runtime.block_on(client.roster()).unwrap().roster.edition();
    members[1..].iter().for_each(Node::kill);
    let word = kedge_ledger::Suspension { shard: kedge_ledger::testing::shard(0), edition };
    let operator = cluster.operator.as_ref().unwrap();
    let word = kedge_ledger::Signed::new(cluster.genesis.id(), word, operator);
    let member = client.node(members[0].name.parse().unwrap());
    let status = || runtime.block_on(member.status()).ok();
    eventually("it has the edition, and no leader", || {
        status().filter(|it| it.leader.is_none() && it.edition >= edition)
    });
    runtime.block_on(member.ask(kedge_service::Request::Suspend(word.into()))).unwrap();
    eventually("it is written", || members[0].data_dir.join("suspension").exists().then_some(()));

    members[0].kill();
    let _again = members[0].restart();
    let counters = eventually("it answers", status).counters;
    assert_eq!(counters.get(kedge_service::Counter::SuspendedUntilEdition), edition.next().0);
}

/// The command of 249b0461 gives these words with no suspension.
#[test]
fn a_shard_is_not_started_by_force_unless_its_loss_will_be_noted() {
    let dev = Dev::start(&["--shards", "1"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = kedge_client::Client::connect(&dev.cluster()).unwrap();
        let member =
            client.with_timeout(crate::common::PATIENCE).node("shard-0-0".parse().unwrap());
        let began = std::time::Instant::now();
        // Until it has heard of the roster, it refuses for that reason.
        let too_early = kedge_client::Error::Refused(kedge_service::Refusal::CatchingUp);
        let errors = loop {
            let answers = [member.force_start(Vec::new()).await, member.stop_waiting().await];
            let errors = answers.map(Result::unwrap_err);
            if !errors.contains(&too_early) {
                break errors;
            }
            assert!(began.elapsed() < crate::common::PATIENCE, "it never hears of the roster");
        };
        for error in errors {
            assert!(error.to_string().contains("is not suspended"), "{error}");
        }
    });
}

/// A payment to a name whose opening is then lost, and its key again with another name of that bucket.
fn reuse_a_key_with_a_neighbours_name(is_neighbour_older: bool) {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let is_in_bucket = |it: &String| AccountName::of(it.as_bytes()).bucket() == account(4).bucket();
    let mut names = (0..).map(|it| format!("shop{it}")).filter(is_in_bucket);
    let [lost, neighbour] = [(); 2].map(|()| names.next().unwrap());
    let open = |name: &str, wait_for| {
        let body = json!({ "name": name, "wait_for": wait_for });
        assert!(call(&teller, "POST /v1/accounts", "", &body.to_string())["id"].is_string());
    };
    let pay = |name: &str| {
        let to = format!("@{name}");
        let body = json!({ "from": "1", "to": to, "amount": "5", "wait_for": "final" });
        call(&teller, "POST /v1/transfers", "rent", &body.to_string())
    };
    if is_neighbour_older {
        open(&neighbour, "final");
    }
    let dev = stall(dev);
    open(&lost, "acknowledged");
    assert_eq!(pay(&lost)["id"], "1-0");

    let _new = lose_shard(&dev);
    open(&neighbour, "final");
    eventually("the resend's outcome", || (pay(&lost)["id"] == "1-0").then_some(()));
    assert_eq!(pay(&neighbour)["reason"], "key_reused", "another request passes for a resend");
}

#[test]
fn a_name_that_has_survived_a_loss_does_not_pass_for_a_lost_one() {
    reuse_a_key_with_a_neighbours_name(true);
}

#[test]
fn a_name_that_is_opened_after_a_loss_does_not_pass_for_a_lost_one() {
    reuse_a_key_with_a_neighbours_name(false);
}

#[test]
fn an_exchange_waits_until_the_opening_of_a_payee_on_another_shard_is_final() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let teller = Teller::start(&dev.path().join("teller"));
    let open = |shard: u64, wait_for| {
        let is_there = |it: &String| AccountName::of(it.as_bytes()).bucket().get() % 2 == shard;
        let name = (0..).map(|it| format!("euros{it}")).find(is_there);
        let body = json!({ "name": name, "currency": "EUR", "wait_for": wait_for });
        call(&teller, "POST /v1/accounts", "", &body.to_string())["id"].clone()
    };
    let dealer = open(1, "final");
    let issuer = &call(&teller, "GET /v1/currencies", "", "")["currencies"][1]["issuer"];
    let euros = |from, to| json!({ "from": from, "to": to, "amount": "9", "currency": "EUR" });
    call(&teller, "POST /v1/transfers", "funds", &euros(issuer, &dealer).to_string());
    let dev = stall(dev);
    let wallet = open(0, "acknowledged");

    let (sell, buy) = (json!({ "from": "1", "to": "3", "amount": "10" }), euros(&dealer, &wallet));
    let body = json!({ "sell": sell, "buy": buy, "wait_for": "final" }).to_string();
    eventually("an answer", || teller.call("POST /v1/exchanges", "fx", &body));
    assert_eq!(dev.ask("balance 1")["accounts"][0]["nonce"], 0);
    succeed(&mut dev.command_line("proof-cost 1 --shard 0"));
    assert_eq!(call(&teller, "POST /v1/exchanges", "fx", &body)["is_final"], true);
}
