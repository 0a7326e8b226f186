//! A backup can catch an entry between shards. The manual's steps then give the old books.
//! Debts come through too.

use std::fs;

use kedge_ledger::{NodeId, Place};
use kedge_service::{Query, Refusal, Request};
use serde_json::{Value, json};

use crate::{
    common::{BALANCE, Dev, Node, eventually, kedge, money, succeed},
    old_keys::{SMALL_FILES, files_of},
    partial_backups::{await_store, salvage, without_a_store},
    proxy::Proxy,
    restores::{balance, restored_with, teller_of},
    tellers::Teller,
};

fn entry(legs: [(u64, u64, u64); 2]) -> Value {
    let step = |(from, to, amount): (u64, u64, u64)| json!({ "from": from.to_string(), "to": to.to_string(), "amount": amount.to_string() });
    json!({ "steps": legs.map(step) })
}

/// Sends a call until its answer has `field` with the value `expected`.
fn expect(teller: &Teller, (call, key): (&str, &str), body: &Value, [field, expected]: [&str; 2]) {
    eventually(&format!("{key} has the {field} {expected}"), || {
        let answer: Value =
            serde_json::from_str(&teller.call(call, key, &body.to_string())?).ok()?;
        (answer[field] == expected).then_some(())
    });
}

fn send(teller: &Teller, key: &str, body: &Value, outcome: [&str; 2]) {
    expect(teller, ("POST /v1/entries", key), body, outcome);
}

fn opt_in(teller: &Teller, id: &str) {
    let call = format!("PATCH /v1/accounts/{id}");
    expect(teller, (&call, "opt-in"), &json!({ "remote_debits": true }), ["id", id]);
}

fn books(dev: &Dev) -> [u64; 8] {
    [1, 2, 3, 4, 5, 6, 7, 8].map(|it| balance(dev, &it.to_string()))
}

/// The payer, payee and amount of each leg of an entry that `settled.csv` gives that `outcome`.
fn settled(dev: &Dev, outcome: &str) -> Vec<String> {
    let list = fs::read_to_string(dev.path().join("settled.csv")).unwrap();
    assert!(list.lines().next().unwrap().ends_with(",entry"), "{list}");
    let rows = list.lines().map(|line| Vec::from_iter(line.split(',')));
    let legs = rows.filter(|row| row[5] == outcome && row.last() != Some(&""));
    legs.map(|row| [row[0], row[2], row[3]].join(" ")).collect()
}

const CREDITED: [&str; 2] = ["status", "credited"];
const REFUSED: [&str; 2] = ["reason", "restored_ledger"];

const DONE: &str = "was carried out";
const DECLINED: &str = "had no effect";

/// An entry that sets out from shard 1, and that shard 0 decides by a check, and so with no key of its own.
fn checked(at_least: u64) -> Value {
    let check = json!({ "check": "2", "at_least": at_least.to_string() });
    json!({ "steps": [{ "from": "1", "to": "3", "amount": "1" }, check] })
}

/// Has shard 0 carry out one entry and decline another. Their keys begin with `name`.
fn decide_two(teller: &Teller, name: &str) {
    send(teller, &format!("{name}-done"), &checked(1), CREDITED);
    send(teller, &format!("{name}-declined"), &checked(2 * BALANCE), ["status", "declined"]);
}

fn assert_refused_with(teller: &Teller, key: &str, words: &str) {
    send(teller, key, &checked(1), REFUSED);
    let answer = teller.call("POST /v1/entries", key, &checked(1).to_string()).unwrap();
    assert!(answer.contains(words), "{key}: {answer}");
}

/// Makes blocks until no member of `shard` has any that it has now.
fn evict(dev: &Dev, shard: u64) {
    let first_blocks = || {
        let names = files_of(dev, shard, "archive-").into_iter();
        let first = |name: &str| name["archive-".len()..].get(..12)?.parse::<u64>().ok();
        Vec::from_iter(names.filter_map(|it| first(it.file_name()?.to_str()?)))
    };
    let (payer, payee) = (4 + shard, 6 + shard);
    let pay = || dev.ask(&format!("pay {payer} {payee} 1 --wait final"));
    (0..4).for_each(|_| drop(pay()));
    let newest = first_blocks().into_iter().max().unwrap_or(0) + 4;
    eventually("its blocks are evicted", || {
        pay();
        first_blocks().into_iter().min().filter(|&oldest| oldest > newest)
    });
}

#[test]
fn a_restored_key_has_the_decision_of_its_entry_whichever_blocks_were_evicted() {
    let evicting = ["--custodial", "--set=objects.local_blocks=4", "--set=objects.sync_ms=300"];
    let old = Dev::with_teller(&[&evicting[..], &SMALL_FILES].concat());
    let teller = teller_of(&old);
    decide_two(&teller, "both");
    evict(&old, 1);
    decide_two(&teller, "last");
    evict(&old, 0);
    decide_two(&teller, "neither");
    fs::rename(old.path().join("objects"), old.path().join("away")).unwrap();
    old.ask("backup backup");

    let dev = restored_with(old.into_folder().path(), "--backup-only");
    let teller = teller_of(&dev);
    for evicted in ["both", "last", "neither"] {
        assert_refused_with(&teller, &format!("{evicted}-done"), DONE);
        assert_refused_with(&teller, &format!("{evicted}-declined"), DECLINED);
    }
    assert_eq!(balance(&dev, "1"), BALANCE - 3);
}

#[test]
fn a_restored_key_whose_decision_is_gone_has_an_unknown_outcome_and_does_not_run_again() {
    let old = Dev::with_teller(&["--custodial"]);
    decide_two(&teller_of(&old), "gone");
    let proxy = Proxy::start(&old);
    let cut = proxy.runtime.block_on(async { proxy.client().cut(None).await.unwrap() });
    let kept = Place { height: cut.anchors[0].header.height().next(), index: 0 };
    proxy.fail(move |node, request| {
        let is_gone = matches!(request, Request::Query(Query::Feed { from, .. }) if *from < kept)
            || matches!(request, Request::Query(Query::ListKeys(_)));
        let decides = matches!(node, NodeId::Shard(shard, _) if shard.index() == 0);
        (is_gone && decides).then(|| Refusal::Pruned(kept.into()).into())
    });
    succeed(&mut proxy.kedge("backup backup"));
    drop(proxy);

    let dev = restored_with(old.into_folder().path(), "--backup-only");
    let accept = "teller accept-restore --config teller --forget-unlisted-keys";
    succeed(kedge(accept.split(' ')).current_dir(dev.path()));
    let teller = Teller::start(&dev.path().join("teller"));
    for key in ["gone-done", "gone-declined"] {
        assert_refused_with(&teller, key, "its outcome is unknown");
    }
    assert_eq!(balance(&dev, "1"), BALANCE - 1);
}

#[test]
fn an_undecided_entry_goes_back_whole_and_its_resend_runs_once() {
    let old = Dev::with_teller(&["--custodial"]);
    let teller = teller_of(&old);
    opt_in(&teller, "2");
    let (early, caught) = (entry([(1, 3, 1), (2, 5, 20)]), entry([(1, 3, 300), (2, 5, 4000)]));
    send(&teller, "early", &early, CREDITED);
    // A reader that knows only the first currency is shown each debit too.
    assert!(succeed(&mut old.command_line("statement 2 --csv")).contains(",debited,"));
    let short = entry([(1, 3, 1), (2, 5, BALANCE)]);
    send(&teller, "short", &short, ["reason", "insufficient_funds"]);

    let next = [0, 1, 2, 3, 4].map(|seat| old.node(&format!("shard-0-{seat}")));
    next.iter().for_each(Node::kill);
    let mut hasty = caught.clone();
    hasty["wait_for"] = "acknowledged".into();
    send(&teller, "caught", &hasty, ["status", "in_flight"]);
    let height = eventually("the first debit is final", || {
        let answer = old.ask("balance 1 --anchored");
        (money(&answer["accounts"][0]["balance"]) == BALANCE - 301)
            .then(|| answer["height"].clone())
    });
    let restarted = next.each_ref().map(Node::restart);
    send(&teller, "caught", &caught, CREDITED);
    assert_eq!(old.ask(&format!("audit --at {height}"))["ok"], true);
    old.ask(&format!("backup backup --at {height}"));
    await_store(&old);
    let before = books(&old);
    drop(restarted);

    let dev = restored_with(old.into_folder().path(), "");
    assert_eq!(settled(&dev, "undone"), ["1 3 300"]);
    assert_eq!(["1", "2"].map(|it| balance(&dev, it)), [BALANCE - 1, BALANCE - 20]);
    let teller = teller_of(&dev);
    for (key, body, words) in [("early", early, DONE), ("short", short, DECLINED)] {
        send(&teller, key, &body, REFUSED);
        let answer = teller.call("POST /v1/entries", key, &body.to_string()).unwrap();
        assert!(answer.contains(words), "{answer}");
    }
    (0..2).for_each(|_| send(&teller, "caught", &caught, CREDITED));
    assert_eq!(books(&dev), before);
}

/// The odd accounts' shard is lost. Two entries begin there, and two are decided there. One of each has
/// a leg that never leaves it.
#[test]
fn an_entry_that_a_lost_shard_splits_is_undone_and_runs_again_whole() {
    let old = without_a_store();
    let teller = teller_of(&old);
    ["2", "3"].into_iter().for_each(|id| opt_in(&teller, id));
    old.ask("pay 3 5 1 --wait final");
    old.ask("backup nightly");
    let start = books(&old);
    let outward =
        [("out", entry([(1, 4, 300), (2, 6, 20)])), ("out-2", entry([(1, 7, 9), (2, 6, 1)]))];
    let inward = [("in", entry([(2, 6, 7), (3, 8, 50)])), ("in-2", entry([(2, 6, 4), (3, 5, 2)]))];
    let all = [outward, inward].concat();
    all.iter().for_each(|(key, body)| send(&teller, key, body, CREDITED));
    old.ask("pay 10 12 1 --wait final");
    let before = books(&old);
    salvage(&old, &["shard-1"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    let teller = teller_of(&dev);
    assert_eq!(books(&dev), start);
    let mut undone = settled(&dev, "undone");
    undone.sort();
    assert_eq!(undone, ["1 4 300", "1 7 9", "2 6 1", "2 6 20", "2 6 4", "2 6 7"]);
    assert_eq!([settled(&dev, "returned"), settled(&dev, "reversed")], [[""; 0]; 2]);
    all.iter().chain(&all).for_each(|(key, body)| send(&teller, key, body, CREDITED));
    assert_eq!(books(&dev), before);
}

#[test]
fn debts_add_up_in_an_audit_and_an_export_and_come_through_a_restore() {
    let old = Dev::with_teller(&["--custodial", "--credit"]);
    let teller = teller_of(&old);
    expect(&teller, ("PATCH /v1/accounts/1", "line"), &json!({ "min": "-500" }), ["id", "1"]);
    old.ask(&format!("transfer pay 1 2 {} --config teller", BALANCE + 200));
    let mut forced = entry([(3, 4, BALANCE + 70), (3, 5, 1)]);
    (0..2).for_each(|step| forced["steps"][step]["force"] = true.into());
    send(&teller, "forced", &forced, CREDITED);
    succeed(&mut old.command_line("move 3 --to 0"));
    let sums = |dev: &Dev| {
        let (audit, export) = (dev.ask("audit"), dev.ask("export"));
        assert_eq!((&audit["ok"], money(&export["in_flight"])), (&json!(true), 0));
        [&audit["lent"], &audit["debts"], &export["lent"]].map(money)
    };
    assert_eq!(sums(&old), [571, 271, 571]);
    assert!(succeed(&mut old.command_line("statement 1 --csv")).contains(",lent,"));
    old.ask("backup backup");
    let before = succeed(&mut old.command_line("export --all"));

    let dev = restored_with(old.into_folder().path(), "");
    assert!(succeed(&mut dev.command_line("export --all --at 0")) == before);
    assert_eq!(sums(&dev), [571, 271, 571]);
    dev.ask("pay 0 1 200");
    succeed(
        &mut dev.command_line("teller init lender --credit --rows 1 --key operator/custodian.key"),
    );
    dev.ask("account limit 1 0 --config lender");
    eventually("the line is repaid", || (sums(&dev) == [71, 71, 71]).then_some(()));
}
