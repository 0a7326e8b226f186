//! After a restore, a key's answer says what its request did, and no way of sending it again pays twice.

use std::fs;

use serde_json::{Value, json};

use crate::{
    common::{BALANCE, Dev, eventually, kedge, money, refuse, succeed},
    partial_backups::{await_store, salvage, without_a_store},
    restores::{balance, restored_with, teller_of},
    tellers::Teller,
};

/// Sends a call until its answer is certain.
fn call(teller: &Teller, call: &str, key: &str, mut body: Value) -> Value {
    if !call.contains("/keys/") {
        body["wait_for"] = "settled".into();
    }
    eventually(&format!("{key} has its outcome"), || {
        let answer: Value =
            serde_json::from_str(&teller.call(call, key, &body.to_string())?).ok()?;
        answer["retry_after_ms"].is_null().then_some(answer)
    })
}

fn post(teller: &Teller, path: &str, key: &str, body: &Value) -> Value {
    call(teller, &format!("POST /v1/{path}"), key, body.clone())
}

fn patch(teller: &Teller, account: &str, key: &str, change: Value) {
    let answer = call(teller, &format!("PATCH /v1/accounts/{account}"), key, change);
    assert!(answer["id"].is_string(), "{answer}");
}

fn pay(from: &str, to: &str, amount: u64) -> Value {
    json!({ "from": from, "to": to, "amount": amount.to_string() })
}

#[track_caller]
fn assert_effect(answer: Value, effect: &str) {
    assert_eq!([&answer["reason"], &answer["effect"]], ["restored_ledger", effect], "{answer}");
}

/// Backs up the first height at which `account` has `funds`.
fn back_up_when(dev: &Dev, first: u64, (account, funds): (&str, u64)) {
    let has = |height| {
        let found = dev.command_line(&format!("balance {account} --at {height} --json")).output();
        let found: Option<Value> = serde_json::from_slice(&found.unwrap().stdout).ok();
        found.is_some_and(|it| {
            it["accounts"][0]["balance"].is_string()
                && money(&it["accounts"][0]["balance"]) == funds
        })
    };
    let found = (first..=height(dev)).find(|&it| has(it)).expect("no height has that balance");
    dev.ask(&format!("backup backup --at {found}"));
}

fn height(dev: &Dev) -> u64 {
    dev.ask("audit")["height"].as_u64().unwrap()
}

#[test]
fn an_old_key_is_known_on_every_route_and_says_whether_its_money_came_back() {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    patch(&teller, "4", "ceiling", json!({ "max": "1" }));
    let id = |answer: Value| answer["id"].as_str().unwrap().to_string();
    let hold = id(post(&teller, "holds", "hold", &pay("1", "2", 1000)));
    let wallet = json!({ "name": "wallet", "remote_debits": true });
    let opened = id(post(&teller, "accounts", "none", &wallet));
    let legs = json!([{ "to": "3", "amount": "6" }, { "to": "4", "amount": "7" }]);
    let drawing = json!({ "capture": hold, "amount": "10", "keep": true });
    let refunds =
        format!("transfers/{}/refunds", id(post(&teller, "transfers", "sale", &pay("1", "3", 9))));
    let requests = [
        ("transfers".into(), pay("1", "2", 1), "paid"),
        ("transfers".into(), pay("1", "4", 700), "returned"),
        ("transfers".into(), json!({ "from": "1", "legs": legs }), "partly_returned"),
        ("transfers".into(), pay("1", "2", 2 * BALANCE), "no_effect"),
        (
            format!("holds/{hold}/capture"),
            json!({ "amount": "400", "keep": true, "by": "2" }),
            "paid",
        ),
        (format!("holds/{hold}/adjust"), json!({ "amount": "500" }), "paid"),
        ("entries".into(), json!({ "steps": [pay("1", "3", 1), drawing] }), "paid"),
        (format!("holds/{hold}/release"), json!({}), "paid"),
        (refunds.clone(), json!({ "amount": "2" }), "paid"),
        (refunds.clone(), json!({ "amount": "3", "leg": 0 }), "paid"),
    ];
    for (key, (path, body, _)) in requests.iter().enumerate() {
        post(&teller, path, &key.to_string(), body);
    }
    old.ask("backup backup");
    let books = |dev: &Dev| ["1", "2", "3", "4"].map(|it| balance(dev, it));
    let before = books(&old);

    let dev = restored_with(old.into_folder().path(), "");
    let teller = teller_of(&dev);
    for (key, (path, body, effect)) in requests.iter().enumerate() {
        assert_effect(post(&teller, path, &key.to_string(), body), effect);
    }
    let unmade = post(&teller, &refunds, "unmade", &json!({}));
    assert_eq!([&unmade["reason"], &unmade["effect"]], [&json!("restored_ledger"), &Value::Null]);
    // The payee's capture, as the payment that the manual makes of it, and as a question.
    assert_effect(post(&teller, "transfers", "4", &pay("1", "2", 400)), "paid");
    let read = json!({ "account": "2", "key": "4", "hold": hold });
    assert_effect(post(&teller, "keys/read", "none", &read), "paid");
    assert_effect(
        post(&teller, "keys/read", "none", &json!({ "account": "2", "key": "4" })),
        "unknown",
    );
    assert_eq!(id(post(&teller, "accounts", "none", &wallet)), opened);
    assert_eq!(books(&dev), before);
    let settled = fs::read_to_string(dev.path().join("settled.csv")).unwrap();
    let lines = Vec::from_iter(settled.lines().skip(1).map(|it| Vec::from_iter(it.split(','))));
    assert_eq!(
        Vec::from_iter(lines.iter().map(|it| [it[2], it[3], it[5]])),
        [["4", "7", "came_back"]]
    );
}

#[test]
fn a_lost_request_that_worked_out_its_amounts_runs_again_only_with_fixed_ones() {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    old.ask("backup backup");
    let sweep = json!({ "from": "1", "to": "2" });
    let entry = json!({ "steps": [{ "from": "3", "to": "2", "up_to": "all" }] });
    assert_eq!(post(&teller, "sweeps", "sweep", &sweep)["status"], "credited");
    assert_eq!(post(&teller, "entries", "entry", &entry)["status"], "credited");
    await_store(&old);

    let dev = restored_with(old.into_folder().path(), "");
    let teller = teller_of(&dev);
    assert_effect(post(&teller, "sweeps", "sweep", &sweep), "lost");
    assert_effect(post(&teller, "entries", "entry", &entry), "lost");
    assert_eq!(post(&teller, "transfers", "sweep", &pay("1", "2", BALANCE))["status"], "credited");
    assert_eq!(post(&teller, "entries", "another", &entry)["status"], "credited");
}

#[test]
fn a_lost_shards_sweep_does_not_take_what_its_payer_was_sent_later() {
    let old = without_a_store();
    let teller = teller_of(&old);
    old.ask("backup nightly");
    let sweep = json!({ "from": "1", "to": "2" });
    assert_eq!(post(&teller, "sweeps", "sweep", &sweep)["status"], "credited");
    assert_eq!(post(&teller, "transfers", "gift", &pay("4", "1", 300))["status"], "credited");
    salvage(&old, &["shard-1"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    let teller = teller_of(&dev);
    assert_effect(post(&teller, "sweeps", "sweep", &sweep), "lost");
    assert_eq!(post(&teller, "transfers", "sweep", &pay("1", "2", BALANCE))["status"], "credited");
    assert_eq!(balance(&dev, "1"), 300);
    assert_eq!(post(&teller, "sweeps", "tomorrow", &sweep)["status"], "credited");
}

/// The declined payments took nonces that no resend takes again.
#[test]
fn a_new_sweep_is_taken_for_a_lost_one_only_while_that_is_owed_and_its_key_may_be_old() {
    let old = without_a_store();
    let teller = teller_of(&old);
    patch(&teller, "4", "ceiling", json!({ "max": "1" }));
    old.ask("backup nightly");
    let sweep = |payer| json!({ "from": payer, "to": "2" });
    for payer in ["1", "3", "5"] {
        for key in ["a", "b", "c"] {
            assert_eq!(post(&teller, "transfers", key, &pay(payer, "4", 5))["status"], "returned");
        }
        assert_eq!(post(&teller, "transfers", "fee", &pay(payer, "2", 1))["status"], "credited");
        assert_eq!(post(&teller, "sweeps", "monday", &sweep(payer))["status"], "credited");
    }
    old.ask("pay 4 6 1 --wait final");
    salvage(&old, &["shard-1"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    let teller = teller_of(&dev);
    for (key, amount) in [("fee", 1), ("monday", BALANCE - 1)] {
        assert_effect(post(&teller, "sweeps", "monday", &sweep("1")), "lost");
        assert_eq!(post(&teller, "transfers", key, &pay("1", "2", amount))["status"], "credited");
    }
    dev.ask("pay 4 1 100");
    assert_eq!(post(&teller, "sweeps", "tuesday", &sweep("1"))["status"], "credited");

    let refusal = post(&teller, "sweeps", "tuesday", &sweep("3"));
    let (_, prefix) = refusal["detail"].as_str().unwrap().rsplit_once(' ').unwrap();
    let key = format!("{prefix}tuesday");
    assert_eq!(post(&teller, "sweeps", &key, &sweep("3"))["status"], "credited");

    assert_effect(post(&teller, "sweeps", "tuesday", &sweep("5")), "lost");
    let accept = "teller accept-restore --config teller --forget-unlisted-keys";
    succeed(kedge(accept.split(' ')).current_dir(dev.path()));
    let teller = Teller::start(&dev.path().join("teller"));
    assert_eq!(post(&teller, "sweeps", "tuesday", &sweep("5"))["status"], "credited");
}

#[test]
fn a_second_restore_takes_a_sweep_for_a_lost_one_only_if_that_was_not_made_again() {
    let old = without_a_store();
    let teller = teller_of(&old);
    patch(&teller, "4", "ceiling", json!({ "max": "1" }));
    old.ask("backup nightly");
    let sweep = |payer| json!({ "from": payer, "to": "2" });
    for payer in ["1", "3"] {
        for key in ["a", "b", "c"] {
            assert_eq!(post(&teller, "transfers", key, &pay(payer, "4", 5))["status"], "returned");
        }
        assert_eq!(post(&teller, "sweeps", "monday", &sweep(payer))["status"], "credited");
    }
    old.ask("pay 4 6 1 --wait final");
    salvage(&old, &["shard-1"]);

    let second = restored_with(old.into_folder().path(), "--partial");
    let again = post(&teller_of(&second), "transfers", "monday", &pay("1", "2", BALANCE));
    assert_eq!(again["status"], "credited");
    second.ask("pay 4 1 100");
    second.ask("backup backup");

    let third = restored_with(second.into_folder().path(), "");
    let teller = teller_of(&third);
    assert_eq!(post(&teller, "sweeps", "tuesday", &sweep("1"))["status"], "credited");
    assert_effect(post(&teller, "sweeps", "monday", &sweep("3")), "lost");
}

#[test]
fn the_entry_of_an_account_that_gets_a_new_number_pays_each_leg_once() {
    let old = without_a_store();
    let teller = teller_of(&old);
    patch(&teller, "2", "opt-in", json!({ "remote_debits": true }));
    old.ask("backup nightly");
    let open = |dev: &Dev, name: &str| dev.ask(&format!("account open {name} --config teller"));
    let is_odd = |name: &String| {
        open(&old, name)["id"].as_str().unwrap().ends_with(['1', '3', '5', '7', '9'])
    };
    let name = (0..).map(|it| format!("ann{it}")).find(is_odd).unwrap();
    let ann = format!("@{name}");
    let order = json!({ "steps": [pay(&ann, "4", 1000), pay("2", "6", 25), pay("2", "3", 5)] });
    let run = |teller: &Teller| {
        assert_eq!(
            post(teller, "transfers", "deposit", &pay("1", &ann, 3000))["status"],
            "credited"
        );
        assert_eq!(post(teller, "entries", "order", &order)["status"], "credited");
    };
    run(&teller);
    let books = |dev: &Dev| ["1", "2", "3", "4", "6"].map(|it| balance(dev, it));
    let before = books(&old);
    salvage(&old, &["shard-1"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    let teller = teller_of(&dev);
    open(&dev, &name);
    run(&teller);
    assert_eq!(books(&dev), before);
}

#[test]
fn an_undone_exchange_is_not_answered_for_by_its_dealers_opt_in() {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    let open = |name: &str| old.ask(&format!("account open {name} --currency EUR --config teller"));
    let opened = (0..).map(|it| open(&format!("euros{it}"))["id"].as_str().unwrap().to_string());
    let mut even = opened.filter(|id| id.ends_with(['0', '2', '4', '6', '8']));
    let [dealer, purse] = [(); 2].map(|()| even.next().unwrap());
    old.ask(&format!("pay 131071 {dealer} 5000 --currency EUR"));
    let mut buy = pay(&dealer, &purse, 920);
    buy["currency"] = "EUR".into();
    let (exchange, first) = (json!({ "sell": pay("1", "2", 1000), "buy": buy }), height(&old));
    assert_eq!(post(&teller, "exchanges", "fx", &exchange)["status"], "credited");
    back_up_when(&old, first, ("1", BALANCE - 1000));
    patch(&teller, &dealer, "opt-out", json!({ "remote_debits": false }));
    await_store(&old);

    let dev = restored_with(old.into_folder().path(), "");
    assert_eq!(post(&teller_of(&dev), "exchanges", "fx", &exchange)["status"], "credited");
    assert_eq!(balance(&dev, "1"), BALANCE - 1000);
}

#[test]
fn a_whole_backup_has_the_decision_of_an_entry_that_was_acknowledged_before_it() {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    let checks = (4..11).map(|it| json!({ "check": it.to_string(), "at_least": "0" }));
    let steps = Vec::from_iter([pay("1", "2", 1000)].into_iter().chain(checks));
    let entry = json!({ "steps": steps, "wait_for": "acknowledged" }).to_string();
    eventually("it is acknowledged", || {
        let answer: Value =
            serde_json::from_str(&teller.call("POST /v1/entries", "k", &entry)?).ok()?;
        answer["id"].is_string().then_some(())
    });
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "--backup-only");
    assert_eq!(balance(&dev, "2"), BALANCE + 1000);
}

#[test]
fn an_import_funds_an_account_that_a_backup_caught_empty_or_else_fails() {
    let import = |dev: &Dev, name: &str| {
        fs::write(dev.path().join("few.csv"), format!("name,currency,balance\n{name},USD,5000\n"))
            .unwrap();
        dev.command_line("import few.csv --config teller")
    };
    let bucket = |name: &str| kedge_teller::account_name(name).unwrap().bucket();
    let neighbour =
        (0..).map(|it| format!("n{it}")).find(|it| bucket(it) == bucket("ann")).unwrap();
    let old = Dev::with_teller(&["--shards", "1"]);
    succeed(&mut import(&old, &neighbour));
    let export = succeed(&mut old.command_line("export --all"));
    let rows = export.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
    let stager = rows
        .into_iter()
        .find(|row| !row[5].is_empty() && row[1] == "0" && row[8] == "plain")
        .unwrap()[4];
    old.ask(&format!("account open ann --owner {stager} --config teller"));
    old.ask("account open bob --config teller");
    old.ask("backup backup");
    succeed(&mut import(&old, "ann"));
    await_store(&old);

    let dev = restored_with(old.into_folder().path(), "");
    succeed(&mut import(&dev, "ann"));
    assert_eq!(money(&dev.ask("account show @ann --config teller")["balance"]), 5000);
    refuse(&mut import(&dev, "bob"), "began with 0");
}
