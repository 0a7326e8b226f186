//! A ledger with every kind of account and request is backed up under load over a slow link, and
//! comes back with the same books by the steps of docs/operating/restoring.md alone.

use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
};

use kedge_ledger::Rights;
use serde_json::{Value, json};

use crate::{
    common::{Dev, eventually, kedge, succeed},
    currencies::rights,
    guides::RESTORING,
    partial_backups::await_store,
    proxy::Proxy,
    restores::{restored_with, teller_of},
    tellers::Teller,
};

const NAMES: [&str; 5] = ["alice", "bob", "shop", "dealer", "float:USD"];
const EURO_NAMES: [&str; 2] = ["alice-eur", "dealer-eur"];

/// A route, a key and a body.
type Request = (String, String, Value);

/// A caller, who keeps what it has sent.
struct Caller<'a> {
    teller: &'a Teller,
    sent: Vec<Request>,
}

impl Caller<'_> {
    fn post(&mut self, path: &str, key: &str, body: Value) -> Value {
        self.sent.push((format!("POST /v1/{path}"), key.into(), body));
        ending(self.teller, self.sent.last().unwrap())
    }

    /// Gives the id of what it made.
    fn expect(&mut self, status: &str, path: &str, key: &str, body: Value) -> String {
        let answer = self.post(path, key, body);
        assert_eq!(answer["status"], status, "{key}: {answer}");
        answer["id"].as_str().unwrap().into()
    }

    /// Makes one request of each kind. Gives the ids of a sale, and of a hold that stays live.
    fn trade(&mut self, day: &str) -> [String; 2] {
        let mut post = |status, path: &str, key: &str, body| {
            self.expect(status, path, &format!("{day}-{key}"), body)
        };
        let sale = post("credited", "transfers", "sale", terms("@alice", "@shop", 2500));
        post(
            "credited",
            &format!("transfers/{sale}/refunds"),
            "refund",
            json!({ "amount": "400" }),
        );
        let legs = ["@shop", "11", "12"].map(|to| json!({ "to": to, "amount": "50" }));
        post("credited", "transfers", "split", json!({ "from": "@alice", "legs": legs }));
        post("credited", "transfers", "overdraft", terms("@bob", "@shop", 3000));
        post("declined", "transfers", "declined", terms("@bob", "@shop", 1_000_000));
        post("returned", "transfers", "returned", terms("12", "5001", 7));
        let [captured, released, live] =
            ["a", "b", "c"].map(|key| post("held", "holds", key, terms("@alice", "@shop", 1000)));
        post(
            "credited",
            &format!("holds/{captured}/capture"),
            "capture",
            json!({ "amount": "800" }),
        );
        let mut sell = terms("@alice-eur", "@dealer-eur", 1000);
        let mut buy = terms("@dealer", "@alice", 1085);
        (sell["currency"], buy["currency"]) = ("EUR".into(), "USD".into());
        post("credited", "exchanges", "exchange", json!({ "sell": sell, "buy": buy }));
        post("credited", "transfers", "deposit", terms("14", &format!("@{day}"), 70));
        let (from, key) = (format!("@{day}"), format!("{day}-sweep"));
        let mut swept = self.post("sweeps", &key, json!({ "from": from, "to": "13" }));
        // After a restore, the manual has a lost sweep sent with the amount that it paid.
        if swept["effect"] == "lost" {
            swept = self.post("transfers", &key, terms(&from, "13", 70));
        }
        assert_eq!(swept["status"], "credited", "{key}: {swept}");
        self.post(&format!("holds/{released}/release"), &format!("{day}-release"), json!({}));
        let mut items = [terms("@shop", "21", 3), terms("22", "@alice", 4)];
        items.iter_mut().for_each(|it| it["key"] = format!("{day}-item").into());
        self.post("transfers/batch", "none", json!({ "transfers": items }));
        [sale, live]
    }
}

fn terms(from: &str, to: &str, amount: u64) -> Value {
    json!({ "from": from, "to": to, "amount": amount.to_string() })
}

fn ending(teller: &Teller, (route, key, body): &Request) -> Value {
    eventually("a request has ended", || {
        let answer: Value =
            serde_json::from_str(&teller.call(route, key, &body.to_string())?).ok()?;
        let has_ended = |it: &Value| it["retry_after_ms"].is_null() && it["status"] != "in_flight";
        let mut of_batch = answer["transfers"].as_array().into_iter().flatten();
        (has_ended(&answer) && of_batch.all(has_ended)).then_some(answer)
    })
}

/// An owner who signs for itself pays, cancels a nonce, and sends a file of payouts.
fn sign_orders(dev: &Dev, day: &str) {
    dev.ask("pay 17 23 6 --key new.key");
    let nonce = &dev.ask("balance 24")["accounts"][0]["nonce"];
    dev.command_line(&format!("cancel 24 {nonce}")).output().unwrap();
    assert_ne!(&dev.ask("balance 24")["accounts"][0]["nonce"], nonce);
    let wages =
        String::from_iter((25..29).map(|payee| format!("24;{payee};10;{day} wage {payee}\n")));
    let file = format!("{day}.csv");
    fs::write(dev.path().join(&file), format!("payer;payee;amount;reference\n{wages}")).unwrap();
    let before = if day == "monday" { "sunday" } else { "monday" };
    dev.ask(&format!("pay --file {file} --run {day} --after {before}"));
}

fn account(dev: &Dev, line: &str) -> Value {
    dev.ask(&format!("account {line} --config teller"))
}

/// Each account's money and terms, without the numbers and nonces that a restore may change.
fn books(dev: &Dev) -> Vec<Value> {
    let names = NAMES.iter().chain(&EURO_NAMES).chain(&["monday", "tuesday"]);
    let accounts = names.map(|it| format!("@{it}")).chain((0..=30).map(|it| it.to_string()));
    let fields = ["balance", "held", "limit", "available", "frozen", "closed", "owner", "currency"];
    let line = |name: String| {
        let shown = account(dev, &format!("show {name}"));
        json!([name, fields.map(|it| shown.get(it).unwrap())])
    };
    accounts.map(line).collect()
}

/// Gives the requests of the callers that kept both shards busy meanwhile. An owner pays by nonce too.
fn back_up_under_load(dev: &Dev, teller: &Teller) -> Vec<Request> {
    let (proxy, is_over, paid) = (Proxy::start(dev), AtomicBool::new(false), AtomicU64::new(0));
    proxy.slow_downloads(100_000);
    let rounds = || (1..).take_while(|_| !is_over.load(Ordering::Relaxed));
    let keep_paying = |payer: u64| {
        let mut caller = Caller { teller, sent: Vec::new() };
        for round in rounds() {
            let body = terms(&payer.to_string(), &(payer + 1).to_string(), payer);
            caller.expect("credited", "transfers", &format!("load-{round}"), body);
            paid.fetch_add(1, Ordering::Relaxed);
        }
        caller.sent
    };
    thread::scope(|scope| {
        let callers = [1, 2, 3, 4, 5, 6].map(|payer| scope.spawn(move || keep_paying(payer)));
        let mut by_nonce = dev.command_line("pay 8 9 3");
        scope.spawn(move || rounds().for_each(|_: u64| drop(succeed(&mut by_nonce))));
        eventually("the load runs", || (paid.load(Ordering::Relaxed) > 0).then_some(()));
        let made = proxy.kedge("backup backup").output().unwrap();
        is_over.store(true, Ordering::Relaxed);
        assert!(made.status.success(), "{made:?}");
        callers.into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

/// Gives the ledger, the public key of its `new.key`, and the first lane of a recovery officer.
fn with_every_kind_of_account() -> (Dev, String, u64) {
    let old = Dev::with_teller(&["--custodial"]);
    let named = NAMES.map(|it| (it, "0", "USD")).into_iter();
    for (name, issuer, code) in named.chain(EURO_NAMES.map(|it| (it, "131071", "EUR"))) {
        let id = account(&old, &format!("open {name} --currency {code}"))["id"].clone();
        let amount = if name == "bob" { 10 } else { 100_000 };
        old.ask(&format!("pay {issuer} {} {amount} --currency {code}", id.as_str().unwrap()));
    }
    let owner = succeed(kedge(["key", "new", "new.key"]).current_dir(old.path()));
    let rekey = |id| format!("rekey {id} --owner {}", owner.trim());
    for line in ["open monday", "limit @bob 9000", "freeze 15", "close 16", &rekey(17)] {
        account(&old, line);
    }
    sign_orders(&old, "monday");
    let officer = appoint_a_recovery_officer(&old);
    succeed(&mut old.command_line("move 3 --to 0"));
    (old, owner, officer)
}

#[test]
fn a_busy_ledger_with_every_kind_of_request_comes_back_with_the_same_books() {
    let (old, owner, officer) = with_every_kind_of_account();
    let teller = teller_of(&old);
    let mut caller = Caller { teller: &teller, sent: Vec::new() };
    let [sale, hold] = caller.trade("monday");
    caller.expect("credited", "transfers", "early", terms("20", "30", 2));
    let (monday, load) = (caller.sent.clone(), back_up_under_load(&old, &teller));

    let rekey = format!("rekey 20 --owner {}", owner.trim());
    caller.expect("credited", "transfers", "parting", terms("20", "30", 8));
    for line in ["open tuesday", "freeze 18", "close 19", &rekey, "freeze 29", "unfreeze 29"] {
        account(&old, line);
    }
    sign_orders(&old, "tuesday");
    old.ask(&format!("teller dismiss {officer}"));
    caller.trade("tuesday");
    caller.expect(
        "credited",
        &format!("transfers/{sale}/refunds"),
        "late",
        json!({ "amount": "9" }),
    );
    caller.expect("credited", &format!("holds/{hold}/capture"), "late", json!({}));
    old.ask("pay 8 10 5 --wait final");
    let before = books(&old);
    await_store(&old);
    let old = old.into_folder();
    fs::remove_dir_all(old.path().join("data")).unwrap();

    let dev = restored_with(old.path(), "");
    fs::copy(old.path().join("new.key"), dev.path().join("new.key")).unwrap();
    follow_the_operators_steps(&dev);
    let teller = teller_of(&dev);
    for request in &monday {
        assert_is_refused(&teller, request);
    }
    let is_lost = Vec::from_iter(load.iter().map(|it| ending(&teller, it)["status"] == "credited"));
    assert!(is_lost.contains(&true) && is_lost.contains(&false), "the backup was not under load");
    let mut caller = Caller { teller: &teller, sent: Vec::new() };
    let holds =
        ending(&teller, &("GET /v1/accounts/@alice/holds".into(), "none".into(), json!({})));
    let hold = holds["holds"][0]["id"].as_str().unwrap();
    caller.trade("tuesday");
    caller.expect("credited", "transfers", "late", terms("@shop", "@alice", 9));
    caller.expect("credited", &format!("holds/{hold}/capture"), "late", json!({}));
    assert_eq!(caller.post("transfers", "parting", terms("20", "30", 8))["reason"], "not_owner");
    if RESTORING.has_rule("new-owner-pays") {
        dev.ask("pay 20 30 8 --key new.key");
    }

    assert_eq!(books(&dev), before);
    assert_eq!(rights(&dev, officer), Some(Rights::default()));
    assert_eq!(dev.ask("audit")["ok"], true);
}

fn assert_is_refused(teller: &Teller, request: &Request) {
    let answer = ending(teller, request);
    match request.2["transfers"].as_array() {
        Some(items) => {
            let refusals = answer.to_string().matches(r#""reason":"restored_ledger""#).count();
            assert_eq!(refusals, items.len(), "{answer}");
        }
        None => assert_eq!(answer["reason"], "restored_ledger", "{request:?}"),
    }
}

/// Gives its first lane.
fn appoint_a_recovery_officer(dev: &Dev) -> u64 {
    succeed(kedge(["key", "new", "safe.key"]).current_dir(dev.path()));
    dev.ask("teller init safe --recover --key safe.key")["first_lane"].as_u64().unwrap()
}

fn follow_the_operators_steps(dev: &Dev) {
    let list = |name: &str| fs::read_to_string(dev.path().join(name)).unwrap();
    if RESTORING.has_rule("reopen-accounts") {
        account(dev, "open tuesday");
    }
    for line in list("restricted.csv").lines().filter(|_| RESTORING.has_rule("choose-the-owner")) {
        if let [id, "rekeyed", owner] = Vec::from_iter(line.split(','))[..] {
            account(dev, &format!("unfreeze {id}"));
            account(dev, &format!("rekey {id} --owner {owner}"));
        } else if let [id, "thawed", _] = Vec::from_iter(line.split(','))[..] {
            account(dev, &format!("unfreeze {id}"));
        }
    }
    for line in list("lost.csv").lines().filter(|_| RESTORING.has_rule("start-from-lost-csv")) {
        if let [payer, _, payee, amount, _, "paid", currency] = Vec::from_iter(line.split(','))[..]
        {
            let key = if payer == "17" { " --key new.key" } else { "" };
            dev.ask(&format!("pay {payer} {payee} {amount} --currency {currency}{key}"));
        }
    }
}
