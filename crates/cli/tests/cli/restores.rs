//! A restored ledger tells nothing false of the time before it, and serves whatever is new.

use std::{fs, io::Write, net::TcpStream, path::Path};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    common::{BALANCE, Dev, Node, eventually, kedge, money, refuse, succeed},
    guides::RESTORING,
    recovery::restored,
    tellers::Teller,
};

pub(crate) fn balance(dev: &Dev, account: &str) -> u64 {
    money(&dev.ask(&format!("balance {account}"))["accounts"][0]["balance"])
}

/// Restores the backup in `old` with more `flags`, and starts it with a teller.
pub(crate) fn restored_with(old: &Path, flags: &str) -> Dev {
    let mut dev = Dev::empty();
    let line =
        format!("restore backup operator/topology.toml --genesis operator/genesis.bin {flags}");
    succeed(kedge(line.split_whitespace()).arg("--dir").arg(dev.path()).current_dir(old));
    fs::write(dev.path().join("dev.pid"), "").unwrap();
    dev.resume_with_teller();
    dev
}

#[test]
fn balances_statements_and_events_of_a_time_before_the_restore_are_refused() {
    let old = Dev::start(&["--shards", "1"]);
    let earlier = jiff::Timestamp::now();
    old.ask("pay 1 2 700");
    old.ask("backup backup");
    let dev = restored(old.into_folder().path());
    let later = jiff::Timestamp::now();
    dev.ask("pay 1 2 5 --wait final");

    let questions = [
        "balance 1 --before",
        "statement 1 --since",
        "statement 1 --csv --before",
        "events --from",
    ];
    for question in questions {
        refuse(&mut dev.command_line(&format!("{question} {earlier}")), "no history of that time");
        succeed(&mut dev.command_line(&format!("{question} {later}")));
    }
    assert_eq!(balance(&dev, &format!("1 --before {later}")), BALANCE - 700);
}

#[test]
fn a_key_that_was_chosen_since_the_restore_is_taken_and_can_be_sent_again() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    dev.ask("account open bob --config teller");
    assert_eq!(dev.ask("account freeze @bob --config teller")["frozen"], true);

    let pay = "transfer pay 1 2 100 --key operator/custodian.key";
    let said = String::from_utf8(dev.command_line(pay).output().unwrap().stderr).unwrap();
    let key = said.split("add --idempotency-key ").nth(1).unwrap().lines().next().unwrap();
    assert_eq!(dev.ask(&format!("{pay} --idempotency-key {key}"))["replayed"], true);

    let (own, mark) = (format!("{pay} --idempotency-key rent"), &key[..8]);
    refuse(&mut dev.command_line(&own), &format!("add --ledger {mark}"));
    refuse(&mut dev.command_line(&format!("{own} --ledger 00000000")), "another ledger");
    let replayed = [(); 2].map(|()| dev.ask(&format!("{own} --ledger {mark}"))["replayed"].clone());
    assert_eq!(replayed, [false, true].map(Value::from));
    assert_eq!(balance(&dev, "2"), BALANCE + 200);
}

#[test]
fn an_import_sees_that_an_account_opened_since_the_restore_has_had_no_balance() {
    let old = Dev::with_teller(&["--shards", "1"]);
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    dev.ask("account open early --config teller");
    fs::write(dev.path().join("few.csv"), "name,currency,balance\nearly,USD,5000\n").unwrap();
    refuse(&mut dev.command_line("import few.csv --config teller"), "began with 0");
}

#[test]
fn a_treasury_that_has_had_a_new_owner_keeps_it() {
    let old = Dev::with_teller(&["--shards", "1"]);
    let vault = succeed(kedge(["key", "new", "vault.key"]).current_dir(old.path()));
    old.ask(&format!("account rekey 0 --owner {} --config teller", vault.trim()));
    old.ask("backup backup");
    let before = succeed(&mut old.command_line("export --all"));
    let old = old.into_folder();
    for flags in ["", "--accounts-seed operator/accounts.seed --keep-owners"] {
        let dev = restored_with(old.path(), flags);
        assert!(succeed(&mut dev.command_line("export --all --at 0")) == before);
    }

    let operator = old.path().join("operator");
    fs::copy(operator.join("nodes.seed"), operator.join("accounts.seed")).unwrap();
    let line = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new";
    refuse(kedge(line.split(' ')).current_dir(old.path()), "not the old ledger's accounts.seed");
}

/// Sends a transfer until its answer is certain.
pub(crate) fn send(teller: &Teller, key: &str, body: &Value) -> Value {
    eventually("a key has its outcome", || {
        let answer = teller.call("POST /v1/transfers", key, &body.to_string())?;
        let answer: Value = serde_json::from_str(&answer).ok()?;
        let has_ended = answer["is_final"] == true
            && (answer["status"] != "in_flight" || body["wait_for"] == "final");
        (has_ended || (answer["reason"].is_string() && answer["retry_after_ms"].is_null()))
            .then_some(answer)
    })
}

pub(crate) fn teller_of(dev: &Dev) -> Teller {
    if dev.cluster().genesis.is_restored() {
        succeed(kedge(["teller", "accept-restore", "--config", "teller"]).current_dir(dev.path()));
    }
    Teller::start(&dev.path().join("teller"))
}

#[test]
fn no_key_that_a_backup_holds_is_carried_out_again_even_after_two_restores() {
    let pay =
        |from: &str, amount: u64| json!({ "from": from, "to": "2", "amount": amount.to_string() });
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    let bob = old.ask("account open bob --config teller")["id"].clone();
    assert_eq!(send(&teller, "early", &pay("1", 1))["status"], "credited");
    // The next backup takes that key from this one.
    old.ask("backup earlier");
    succeed(&mut old.command_line("move 1 --to 0"));
    assert_eq!(send(&teller, "late", &pay("1", 10))["status"], "credited");
    assert_eq!(send(&teller, "short", &pay("3", BALANCE + 1))["reason"], "insufficient_funds");
    old.ask("pay 0 3 5");
    old.ask("backup backup");

    let dev = restored_with(old.into_folder().path(), "");
    assert_eq!(send(&teller_of(&dev), "early", &pay("5", 100))["status"], "credited");
    dev.ask("backup backup");
    let dev = restored_with(dev.into_folder().path(), "");
    let teller = teller_of(&dev);
    for (key, body, words) in [
        ("early", pay("1", 1), "was carried out"),
        ("late", pay("1", 10), "was carried out"),
        ("early", pay("5", 100), "was carried out"),
        ("short", pay("3", BALANCE + 1), "had no effect"),
    ] {
        let answer = send(&teller, key, &body);
        assert!(
            answer["reason"] == "restored_ledger" && answer.to_string().contains(words),
            "{answer}"
        );
    }
    assert_eq!(balance(&dev, "2"), BALANCE + 111);
    assert_eq!(dev.ask("account open bob --config teller")["id"], bob);

    fs::remove_file(dev.path().join("operator/old-keys.bin")).unwrap();
    let resend = "transfer pay 1 2 1 --idempotency-key early --config teller";
    refuse(&mut dev.command_line(resend), "old-keys.bin");
}

#[test]
fn a_freeze_that_was_called_off_is_not_carried_out_after_a_restore() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    let owner = succeed(kedge(["key", "new", "new.key"]).current_dir(old.path()));
    old.ask(&format!("account rekey 4 --owner {} --config teller", owner.trim()));
    let (teller, freeze) =
        (teller_of(&old), "account freeze 4 --config teller --idempotency-key case");
    eventually("it is called off", || {
        teller
            .call("POST /v1/accounts/4/keys/case/cancel", "none", "{}")
            .filter(|it| it.contains("not_owner"))
    });
    refuse(&mut old.command_line(freeze), "cancel");
    old.ask("backup backup");

    let dev = restored_with(old.into_folder().path(), "");
    let _accepted = teller_of(&dev);
    refuse(&mut dev.command_line(freeze), "had no effect");
    assert_eq!(dev.ask("account show 4 --config teller")["frozen"], false);
}

#[test]
fn the_console_calls_no_key_unused_that_may_be_from_before_the_restore() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    old.ask("transfer pay 1 2 5 --config teller --idempotency-key order");
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    let cluster: toml::Table = fs::read_to_string(dev.cluster_file()).unwrap().parse().unwrap();
    let [address, token] =
        [&cluster["nodes"]["main-0"], &cluster["token"]].map(|it| it.as_str().unwrap());
    let answer = eventually("the node answers", || {
        let mut socket = TcpStream::connect(address).ok()?;
        write!(
            socket,
            "GET /console/accounts/1/keys/order HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"
        )
        .ok()?;
        std::io::read_to_string(socket).ok().filter(|it| !it.starts_with("HTTP/1.0 5"))
    });
    assert!(answer.contains("only a teller can say"), "{answer}");
}

/// Backs up at a height where `body` has left shard 1, and where shard 0 has yet to close account 2
/// and then take the money in. Gives how the transfer ended, and the ledger.
fn backed_up_in_flight(body: &Value) -> (Value, Dev) {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    let members = |shard| [0, 1, 2, 3, 4].map(|seat| old.node(&format!("shard-{shard}-{seat}")));
    let (payees, payers) = (members(0), members(1));
    payees.iter().for_each(Node::kill);
    let mut until_final = body.clone();
    until_final["wait_for"] = "final".into();
    assert_eq!(send(&teller, "invoice", &until_final)["status"], "in_flight");
    let height = old.ask("balance 1 --anchored")["height"].clone();
    payers.iter().for_each(|member| member.signal(Signal::STOP));
    let restarted = payees.each_ref().map(Node::restart);
    // The command cannot call the closing complete while the payer's shard is stopped.
    let close = "account close 2 --config teller --idempotency-key close --timeout 3";
    let mut close = old.kedge(&Vec::from_iter(close.split(' ')));
    eventually("the account is closed", || {
        let said = close.current_dir(old.path()).output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        said.contains("the account is closed, but").then_some(())
    });
    payers.iter().for_each(|member| member.signal(Signal::CONT));
    let ending = send(&teller, "invoice", body);
    old.ask(&format!("backup backup --at {height}"));
    crate::partial_backups::await_store(&old);
    drop(restarted);
    (ending["status"].clone(), old)
}

#[test]
fn a_payment_in_flight_that_came_back_is_not_credited_by_the_restore() {
    let body = json!({ "from": "1", "to": "2", "amount": "400" });
    let (ending, old) = backed_up_in_flight(&body);
    assert_eq!(ending, "returned");
    let old = old.into_folder();
    let books = |flags| {
        let dev = restored_with(old.path(), flags);
        ["1", "2"].map(|it| balance(&dev, it))
    };
    assert_eq!(books("--backup-only"), [BALANCE; 2]);

    // An earlier release's backup has no notes, so only the old blocks can tell.
    let path = old.path().join("backup/cut.bin");
    let cut = fs::read(&path).unwrap();
    fs::write(path, [b"kedge/backup/1", cut.strip_prefix(b"kedge/backup/2").unwrap()].concat())
        .unwrap();
    assert_eq!(books(""), [BALANCE; 2]);
}

#[test]
fn a_returned_leg_is_made_up_without_paying_the_other_legs_again() {
    let old = Dev::with_teller(&["--custodial"]);
    // The seller's opening is acknowledged, and never becomes final.
    succeed(&mut old.command_line("proof-cost 60000 --shard 0"));
    let _opening = crate::common::Process(old.command_line("open 5000").spawn().unwrap());
    eventually("it is open", || {
        old.command_line("balance 5000").output().ok().filter(|it| it.status.success())
    });
    let legs = json!([{ "to": "5000", "amount": "950" }, { "to": "3", "amount": "50" }]);
    let split = json!({ "from": "1", "legs": legs, "wait_for": "final" });
    assert_eq!(send(&teller_of(&old), "order", &split)["is_final"], true);
    old.ask(&format!("backup backup --at {}", old.ask("balance 1 --anchored")["height"]));

    let dev = restored_with(old.into_folder().path(), "");
    dev.ask("open 5000");
    let teller = teller_of(&dev);
    assert_eq!(send(&teller, "order", &split)["reason"], "restored_ledger");
    let settled = fs::read_to_string(dev.path().join("settled.csv")).unwrap();
    for line in settled.lines().filter(|_| RESTORING.has_rule("pay-returned-legs")) {
        if let [from, _, to, amount, _, "returned", ..] = Vec::from_iter(line.split(','))[..] {
            send(&teller, "order-leg", &json!({ "from": from, "to": to, "amount": amount }));
        }
    }
    assert_eq!(["1", "5000", "3"].map(|it| balance(&dev, it)), [BALANCE - 1000, 950, BALANCE + 50]);
}

#[test]
fn a_lost_payment_whose_deadline_has_passed_is_made_again() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    old.ask("backup backup");
    let (teller, mut tries) = (teller_of(&old), 0);
    let (key, mut body, deadline) = eventually("it is paid in time", || {
        tries += 1;
        let deadline = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(tries);
        let body =
            json!({ "from": "1", "to": "2", "amount": "7", "deadline": deadline.to_string() });
        let key = tries.to_string();
        (send(&teller, &key, &body)["status"] == "credited").then_some((key, body, deadline))
    });
    let dev = restored_with(old.into_folder().path(), "");
    eventually("it has passed", || (jiff::Timestamp::now() > deadline).then_some(()));

    if RESTORING.has_rule("drop-the-deadline") {
        body.as_object_mut().unwrap().remove("deadline");
    }
    send(&teller_of(&dev), &key, &body);
    assert_eq!(balance(&dev, "2"), BALANCE + 7);
}
