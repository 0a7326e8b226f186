//! What payers and operators are told after a ledger has been restored or mended.

use std::{fs, path::Path, process::Output};

use kedge_client::{Client, Error};
use kedge_ledger::testing::account;
use kedge_service::{Cursor, List, Query, Reply, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    common::{self, BALANCE, Dev, Node, Process, eventually, glance, kedge, refuse, succeed},
    guides::RESTORING,
};

fn run(dev: &Dev, line: &str) -> Output {
    dev.command_line(line).output().unwrap()
}

fn said(output: &Output) -> String {
    let [out, err] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    format!("{out}{err}({})", output.status)
}

fn balance(dev: &Dev, account: u64) -> u64 {
    crate::common::money(&dev.ask(&format!("balance {account}"))["accounts"][0]["balance"])
}

/// Restores the backup in `old` onto the same machines, and starts it.
pub(crate) fn restored(old: &Path) -> Dev {
    let mut dev = Dev::empty();
    let line = "restore backup operator/topology.toml --genesis operator/genesis.bin \
                --accounts-seed operator/accounts.seed --dir";
    succeed(kedge(line.split(' ')).arg(dev.path()).current_dir(old));
    fs::write(dev.path().join("dev.pid"), "").unwrap();
    dev.resume(&[]);
    dev
}

/// The `next` of a statement, and that of the first record of a feed.
fn cursors(dev: &Dev) -> [String; 2] {
    let feed = dev.ask("follow 0 --from 0 --limit 1");
    [dev.ask("statement 2"), feed].map(|it| it["next"].as_str().unwrap().to_owned())
}

#[test]
fn a_restored_ledger_never_takes_a_cursor_from_before_the_restore() {
    let old = Dev::start(&["--shards", "1"]);
    (0..3).for_each(|_| drop(old.ask("pay 1 2 1 --wait final")));
    let saved = cursors(&old);
    old.ask("backup backup");
    let new = restored(old.into_folder().path());
    let readers = ["statement 2", "follow 0 --limit 1"];

    // First the new shard is younger than the cursors, and then it is older.
    for payments in [1, 8] {
        (0..payments).for_each(|_| drop(new.ask("pay 1 2 7000 --wait final")));
        for (reader, cursor) in readers.iter().zip(&saved) {
            // A record's place has no mark, and nor has a cursor from an older version.
            for from in [cursor, cursor.split('@').next().unwrap()] {
                refuse(&mut new.command_line(&format!("{reader} --from {from}")), "begin again");
            }
        }
    }
    let saved = cursors(&new);
    new.ask("pay 1 2 30 --wait final");
    assert_eq!(new.ask(&format!("statement 2 --from {}", saved[0]))["lines"][0]["amount"], "30");
    assert_eq!(new.ask(&format!("follow 0 --limit 1 --from {}", saved[1]))["nonce"], 4);
    new.ask("bench --workload peak --rate 20 --seconds 1");
}

#[test]
fn a_member_of_a_restored_ledger_that_is_asked_directly_refuses_a_cursor_from_before() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 1 2 1 --wait final");
    let [from, _] = cursors(&old).map(|it| it.parse().unwrap());
    old.ask("backup backup");
    let new = restored(old.into_folder().path());
    new.ask("pay 1 2 7000 --wait final");
    new.ask("wait shard-0-0");

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let request = Request::Query(Query::Statement {
        account: account(2),
        from,
        limit: 10,
        selection: Default::default(),
    });
    let reply = eventually("the member answers", || {
        let reply = runtime.block_on(async {
            let client = Client::connect(&new.cluster()).unwrap();
            client.node("shard-0-0".parse().unwrap()).ask(request.clone()).await
        });
        reply.as_ref().err().is_none_or(|it| it.retry_after().is_none()).then_some(reply)
    });
    assert!(reply.is_err(), "the member took it: {reply:?}");
}

#[test]
fn a_member_that_is_asked_directly_marks_each_cursor_and_takes_only_its_own_ledgers() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 1 2 1 --wait final");
    let [_, foreign]: [Cursor; 2] = cursors(&old).map(|it| it.parse().unwrap());
    old.ask("backup backup");
    let new = restored(old.into_folder().path());
    (0..2).for_each(|_| drop(new.ask("pay 1 2 7000 --wait final")));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&new.cluster()).unwrap() });
    let member = client.node("shard-0-0".parse().unwrap());
    for from in [foreign, Cursor { mark: None, ..foreign }] {
        let refusal = eventually("the member answers", || {
            let error = runtime.block_on(member.feed(from, 1)).err();
            error.as_ref().is_none_or(|it| it.retry_after().is_none()).then_some(error)
        });
        assert_eq!(refusal, Some(Error::OtherLedger));
    }
    let (mut in_feed, mut in_statement) = Default::default();
    for _ in 0..2 {
        let query = Query::Statement {
            account: account(2),
            from: in_statement,
            limit: 1,
            selection: Default::default(),
        };
        let ask = || runtime.block_on(member.ask(Request::Query(query.clone()))).ok();
        let Reply::Statement(page) = eventually("it gives a line", ask) else { panic!("no page") };
        in_statement = page.next;
        assert_eq!(
            (page.items.len(), page.next),
            (1, page.next.marked(client.genesis(), List::Statement(account(2))))
        );
        let page =
            eventually("it gives a record", || runtime.block_on(member.feed(in_feed, 1)).ok());
        in_feed = page.next;
        assert_eq!(page.items.len(), 1);
    }
}

#[test]
fn a_restored_ledger_does_not_take_it_from_its_topology_that_a_payee_exists() {
    let old = Dev::start(&[]);
    old.ask("backup backup");
    let old = old.into_folder();
    let path = old.path().join("operator/topology.toml");
    let topology = fs::read_to_string(&path).unwrap();
    assert!(topology.contains("accounts = 100\n"), "{topology}");
    fs::write(path, topology.replace("accounts = 100\n", "accounts = 9000\n")).unwrap();
    let ending = run(&restored(old.path()), "pay 1 5000 5 --wait final");
    assert_eq!(ending.status.code(), Some(3), "{}", said(&ending));
}

#[test]
fn a_resend_from_before_a_restore_does_not_call_unpaid_what_has_been_signed_again() {
    let resend =
        |first: Value| format!("pay 1 2 250 --nonce 0 --salt {}", first["salt"].as_str().unwrap());
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 3 4 1 --wait final");
    old.ask("backup backup");
    let lost = old.ask("pay 1 2 250");
    let new = restored(old.into_folder().path());
    let signed_again = new.ask("pay 1 2 250");

    let ending = run(&new, &resend(lost));
    assert_eq!(ending.status.code(), Some(7), "the payee has the money: {}", said(&ending));
    assert_eq!(new.ask(&resend(signed_again))["replayed"], true);
    assert_eq!(balance(&new, 2), BALANCE + 250);
}

#[test]
fn a_bare_nonce_from_before_a_restore_does_not_pay_what_has_been_signed_again() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 3 4 1 --wait final");
    old.ask("backup backup");
    old.ask("cancel 1 0");
    let resend = "pay 1 2 250 --nonce 1";
    old.ask(resend);
    let mark = |dev: &Dev| dev.cluster().genesis.id().to_string()[..8].to_owned();
    let old_mark = mark(&old);
    let new = restored(old.into_folder().path());
    new.ask("pay 1 2 250");

    for line in [resend.to_owned(), format!("{resend} --ledger {old_mark}")] {
        let ending = run(&new, &line);
        assert_eq!(balance(&new, 2), BALANCE + 250, "{}", said(&ending));
        assert_eq!(ending.status.code(), Some(7), "{}", said(&ending));
    }
    let chosen_since = format!("pay 1 2 5 --nonce 1 --ledger {}", mark(&new));
    assert_eq!([0, 1].map(|_| run(&new, &chosen_since).status.code()), [Some(0), Some(9)]);
    assert_eq!(balance(&new, 2), BALANCE + 255);
}

#[test]
fn payments_that_are_signed_again_as_the_runbook_says_are_each_paid_once() {
    let old = Dev::start(&[]);
    let payees = [0, 1, 2, 3, 4].map(|seat| old.node(&format!("shard-0-{seat}")));
    payees.iter().for_each(|member| member.signal(Signal::STOP));
    old.ask("pay 1 2 7000 --wait final --allow-in-flight");
    let height = old.ask("balance 1 --anchored")["height"].as_u64().unwrap();
    payees.iter().for_each(|member| member.signal(Signal::CONT));
    old.ask("pay 1 2 30");
    old.ask(&format!("backup backup --at {height}"));

    // Shard 1 is lost, so its payments are known only from the feed of shard 0.
    (0..5).for_each(|seat| old.node(&format!("shard-1-{seat}")).kill());
    let feed = succeed(&mut old.command_line("follow 0 --from 0 --json --limit 2"));
    let new = restored(old.into_folder().path());

    assert!(RESTORING.has_rule("lost-by-nonce"));
    let export = succeed(&mut new.command_line("export --at 0"));
    let next_nonce = |payer: &Value| -> u64 {
        let row = export.lines().find(|row| row.starts_with(&format!("{payer},"))).unwrap();
        row.split(',').nth(2).unwrap().parse().unwrap()
    };
    for record in feed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        // Both arrived after the backup's height, so that does not tell them apart.
        assert!(record["anchored"].as_u64().is_none_or(|anchored| anchored > height));
        let [payer, payee, amount] = ["payer", "payee", "amount"].map(|name| &record[name]);
        if record["nonce"].as_u64().unwrap() >= next_nonce(payer) {
            new.ask(&format!("pay {payer} {payee} {}", crate::common::money(amount)));
        }
    }
    assert_eq!(balance(&new, 2), BALANCE + 7030, "backup at {height}\n{feed}");
}

#[test]
fn the_runbook_finds_the_payments_that_no_feed_shows_and_passes_over_those_that_came_back() {
    let old = Dev::start(&[]);
    old.ask("pay 1 3 7000 --wait final");
    old.ask("backup backup");
    old.ask("pay 1 3 30");
    assert_eq!(run(&old, "pay 2 5001 500").status.code(), Some(3));
    old.ask("open 5001");
    old.ask("pay 2 5001 500");
    (0..5).for_each(|seat| old.node(&format!("shard-1-{seat}")).kill());
    let feed = succeed(&mut old.command_line("follow 0 --from 0 --json --limit 3"));
    let feed = Vec::from_iter(feed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    // The opening and account 1's payment went with shard 1, and both payments of 500 were sent.
    let kinds = Vec::from_iter(feed.iter().map(|it| it["what"].as_str().unwrap()));
    assert_eq!(kinds, ["sent", "returned", "sent"]);
    let new = restored(old.into_folder().path());

    for rule in ["reopen-accounts", "search-own-books", "skip-declined"] {
        assert!(RESTORING.has_rule(rule), "the guide lacks the rule {rule}");
    }
    new.ask("open 5001");
    let books = [(1, 0, 3, 7000), (1, 1, 3, 30), (2, 0, 5001, 500), (2, 1, 5001, 500)];
    let next = [1, 2].map(|it| new.ask(&format!("balance {it}"))["accounts"][0]["nonce"].clone());
    for (payer, nonce, payee, amount) in books {
        let came_back =
            |it: &Value| it["what"] == "returned" && it["payer"] == payer && it["nonce"] == nonce;
        if nonce >= next[payer - 1].as_u64().unwrap() && !feed.iter().any(came_back) {
            new.ask(&format!("pay {payer} {payee} {amount}"));
        }
    }
    assert_eq!([3, 5001].map(|it| balance(&new, it)), [BALANCE + 7030, 500]);
}

#[test]
fn the_runbook_finds_a_payment_that_only_a_lost_shard_credited_and_the_restore_returned() {
    let old = Dev::start(&[]);
    let members = |shard| [0, 1, 2, 3, 4].map(|seat| old.node(&format!("shard-{shard}-{seat}")));
    let (payers, payees) = (members(0), members(1));
    // At the backup's height the payment has left, and its payee is opened before it arrives.
    payees.iter().for_each(Node::kill);
    let mut pay = old.command_line("pay 2 5001 700");
    let mut pay = Process(pay.stdout(std::process::Stdio::piped()).spawn().unwrap());
    let lines = common::Lines::of(pay.0.stdout.take().unwrap());
    lines.expect("its block is proved and anchored");
    let height = old.ask("balance 2 --anchored")["height"].clone();
    payers.iter().for_each(|member| member.signal(Signal::STOP));
    let restarted = payees.each_ref().map(Node::restart);
    old.ask("open 5001");
    payers.iter().for_each(|member| member.signal(Signal::CONT));
    assert!(pay.wait().success(), "it was not credited");
    old.ask(&format!("backup backup --at {height}"));

    drop(restarted);
    assert_eq!(old.ask("follow 0 --from 0 --limit 1")["what"], "sent");
    let new = restored(old.into_folder().path());
    new.ask("open 5001");
    assert_eq!(new.ask("balance 2")["accounts"][0]["nonce"], 1, "its nonce shows it as lost");

    for rule in ["lost-by-return", "give-owners-their-lines"] {
        assert!(RESTORING.has_rule(rule), "the guide lacks the rule {rule}");
    }
    let settled = fs::read_to_string(new.path().join("settled.csv")).unwrap();
    for line in settled.lines() {
        if let [payer, _, payee, amount, _, "returned"] = Vec::from_iter(line.split(','))[..] {
            new.ask(&format!("pay {payer} {payee} {amount}"));
        }
    }
    assert_eq!([2, 5001].map(|it| balance(&new, it)), [BALANCE - 700, 700]);
}

#[test]
fn the_runbook_passes_over_payments_that_never_got_their_nonce() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    // One is given up, and one loses its nonce to another order. Both are made anew.
    old.ask("cancel 1 0");
    old.ask("pay 3 6 1");
    let attempts = [(1, 0, 2, 300), (3, 0, 4, 400), (1, 1, 2, 300), (3, 1, 4, 400)];
    let books = attempts.map(|(payer, nonce, payee, amount)| {
        let line = format!("pay {payer} {payee} {amount}");
        (run(&old, &format!("{line} --nonce {nonce}")).status.code(), line)
    });
    assert_eq!(books.each_ref().map(|it| it.0), [4, 4, 0, 0].map(Some));
    let new = restored(old.into_folder().path());

    // By their nonces, all four are lost.
    let is_struck_out = RESTORING.has_rule("skip-conflicts");
    for (code, line) in books {
        if !(is_struck_out && code == Some(4)) {
            new.ask(&line);
        }
    }
    assert_eq!([2, 4].map(|it| balance(&new, it)), [BALANCE + 300, BALANCE + 400]);
}

#[test]
fn the_runbook_makes_a_lost_payment_whose_funds_another_lost_payment_brings() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    let (funds, onward) = ("pay 3 1 500", &format!("pay 1 2 {}", BALANCE + 500));
    old.ask(funds);
    old.ask(onward);
    let new = restored(old.into_folder().path());

    // Each owner signs when it likes.
    assert_eq!(run(&new, onward).status.code(), Some(3));
    new.ask(funds);
    if RESTORING.has_rule("still-owed") {
        new.ask(onward);
    }
    assert_eq!(balance(&new, 2), 2 * BALANCE + 500);
}

#[test]
fn the_runbook_keeps_the_payment_that_took_a_nonce_from_another() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    old.ask("pay 1 2 50");
    assert_eq!(run(&old, "pay 1 3 70 --nonce 0").status.code(), Some(4));
    let new = restored(old.into_folder().path());

    // The operator's list has 1/0, and the owner's books say that 1/0 lost its nonce.
    if RESTORING.has_rule("keep-the-winner") {
        new.ask("pay 1 2 50");
    }
    assert_eq!(balance(&new, 2), BALANCE + 50);
}

#[test]
fn the_runbook_lets_no_later_payment_spend_the_funds_of_an_earlier_one() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask(&format!("pay 2 8 {BALANCE} --wait final"));
    old.ask("backup backup");
    let payments = [(1, 2, BALANCE), (2, 1, BALANCE - 1), (1, 3, BALANCE - 1)];
    let mut owed =
        Vec::from(payments.map(|(payer, payee, amount)| format!("pay {payer} {payee} {amount}")));
    owed.iter().for_each(|line| drop(old.ask(line)));
    let new = restored(old.into_folder().path());

    if !RESTORING.has_rule("sign-in-order") {
        owed.reverse();
    }
    for _ in payments {
        owed.retain(|line| !run(&new, line).status.success());
    }
    assert_eq!([1, 2, 3].map(|it| balance(&new, it)), [0, 1, 2 * BALANCE - 1], "owed: {owed:?}");
}

#[test]
fn the_runbook_repeats_no_line_of_a_file_that_the_backup_holds() {
    let pay = |dev: &Dev, lines: &[&str], flag: &str| {
        let text = format!("payer,payee,amount,reference\n{}\n", lines.join("\n"));
        fs::write(dev.path().join("due.csv"), text).unwrap();
        dev.ask(&format!("pay --file due.csv {flag}"));
    };
    let lines = ["1,2,100,e17", "1,3,100,e18"];
    let old = Dev::start(&["--shards", "1"]);
    pay(&old, &lines[..1], "--wait=final");
    old.ask("backup backup");
    pay(&old, &lines, "--wait=final");
    let new = restored(old.into_folder().path());

    let is_cut = RESTORING.has_rule("only-lost-lines");
    pay(&new, &lines[usize::from(is_cut)..], "--after-restore=1/1");
    assert_eq!([2, 3].map(|it| balance(&new, it)), [BALANCE + 100; 2]);
}

#[test]
fn the_runbook_lets_no_payment_of_unknown_end_displace_one_that_was_paid() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    // Its owner never learns that the first was declined.
    let mut owed = [format!("pay 1 2 {}", BALANCE + 1), "pay 1 3 700".to_owned()];
    assert_eq!(owed.each_ref().map(|line| run(&old, line).status.code()), [3, 0].map(Some));
    let new = restored(old.into_folder().path());

    if RESTORING.has_rule("unknown-goes-last") {
        owed.reverse();
    }
    let held_at = owed.iter().find(|line| !run(&new, line).status.success());
    assert_eq!([2, 3].map(|it| balance(&new, it)), [BALANCE, BALANCE + 700], "at {held_at:?}");
}

/// Has each payer try its payments in order, and wait at one that fails. Gives those that are left.
fn left_waiting(
    payments: &[(usize, usize, u64)],
    mut pay: impl FnMut(usize, usize, u64) -> bool,
) -> Vec<(usize, usize, u64)> {
    let mut owed = payments.to_vec();
    for _ in payments {
        let mut waiting = Vec::new();
        owed.retain(|&(payer, payee, amount)| {
            let waits = waiting.contains(&payer) || !pay(payer, payee, amount);
            waiting.extend(waits.then_some(payer));
            waits
        });
    }
    owed
}

#[test]
fn the_runbook_makes_a_payment_of_unknown_end_that_was_paid_and_that_no_books_show() {
    let pay = |dev: &Dev, payer, payee, amount| {
        run(dev, &format!("pay {payer} {payee} {amount}")).status.success()
    };
    let old = Dev::start(&["--shards", "1"]);
    old.ask(&format!("pay 2 8 {BALANCE} --wait final"));
    old.ask("backup backup");
    // Its owner never learns that the first was paid, and its payee keeps no books.
    let mut order = [(1, 2, BALANCE), (2, 1, BALANCE - 1), (1, 3, BALANCE - 1)];
    assert!(order.iter().all(|&(payer, payee, amount)| pay(&old, payer, payee, amount)));
    let new = restored(old.into_folder().path());

    if RESTORING.has_rule("unknown-goes-last") {
        order.rotate_left(1);
    }
    let mut paper = [0, 1, 2, 3].map(|it| balance(&new, it));
    let left_on_paper = left_waiting(&order, |payer, payee, amount| {
        let Some(rest) = paper[payer].checked_sub(amount) else { return false };
        paper[payer] = rest;
        paper[payee] += amount;
        true
    });
    if RESTORING.has_rule("rehearse-on-paper") && left_on_paper.contains(&order[0]) {
        order.rotate_right(1);
    }
    let owed = left_waiting(&order, |payer, payee, amount| pay(&new, payer, payee, amount));
    assert!(owed.is_empty(), "the payers wait for each other: {owed:?}");
}

/// What is left of RE34. Had the funds come first, the other payment would have been made, and the
/// backup and the books would be the same. No store or disk is left to tell.
#[test]
#[should_panic(expected = "its payee stays unpaid")]
fn the_runbook_makes_the_one_of_two_payments_of_unknown_end_that_was_paid() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask(&format!("pay 1 8 {BALANCE} --wait final"));
    old.ask("backup backup");
    // Account 1's owner learns neither end, and its payees keep no books.
    let (funds, unknown) = ("pay 4 1 100", ["pay 1 2 100", "pay 1 3 100"]);
    let codes = [unknown[0], funds, unknown[1]].map(|line| run(&old, line).status.code());
    assert_eq!(codes, [3, 0, 0].map(Some));
    let old = old.into_folder();
    ["data", "objects"].iter().for_each(|it| fs::remove_dir_all(old.path().join(it)).unwrap());
    let new = restored(old.path());

    new.ask(funds);
    unknown.iter().for_each(|line| drop(run(&new, line)));
    assert_eq!(balance(&new, 3), BALANCE + 100, "its payee stays unpaid");
}

#[test]
fn the_runbook_repeats_no_payment_of_unknown_end_that_the_backup_holds() {
    let old = Dev::start(&["--shards", "1"]);
    // Its owner learns its nonce, but not its end.
    old.ask("pay 1 2 100 --wait final");
    old.ask("backup backup");
    let new = restored(old.into_folder().path());

    if !RESTORING.has_rule("unknown-only-if-lost") {
        new.ask("pay 1 2 100");
    }
    assert_eq!(balance(&new, 2), BALANCE + 100);
}

/// Its payer has not kept what the command printed, and no feed is left.
#[test]
fn the_runbook_repeats_no_line_of_a_killed_file_that_the_backup_holds() {
    let pay = |dev: &Dev, flag: &str| {
        let text = "payer,payee,amount,reference\n1,2,100,e17\n";
        fs::write(dev.path().join("due.csv"), text).unwrap();
        dev.ask(&format!("pay --file due.csv {flag}"));
    };
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    pay(&old, "--wait=final");
    old.ask("backup backup");
    let new = restored(old.into_folder().path());

    if !RESTORING.has_rule("unknown-nonce") {
        pay(&new, "--after-restore=1/1");
    }
    assert_eq!(balance(&new, 2), BALANCE + 100);
}

/// RE38. The backup holds the first line. The second loses a nonce that the backup holds too, and is
/// paid with the next. The run is killed while the third waits for its payer's turn.
#[test]
fn the_runbook_makes_a_lost_line_of_a_killed_file_that_no_feed_shows() {
    let write = |dev: &Dev, lines: &str| {
        let text = format!("payer,payee,amount,reference\n{lines}");
        fs::write(dev.path().join("due.csv"), text).unwrap();
    };
    let old = Dev::start(&["--shards", "1"]);
    let lines = ["3,4,100,e16\n", "1,2,100,e17\n", "5,6,100,e18\n"];
    write(&old, &lines.concat());
    let [turn, _never] = [1, 5].map(|payer| old.hold_turn(payer));
    let mut command = old.kedge(&["pay", "--file", "due.csv", "--json", "--timeout", "400"]);
    command.current_dir(old.path()).env("TMPDIR", old.path());
    let printed = fs::File::create(old.path().join("printed")).unwrap();
    let killed =
        Process(command.stdout(printed.try_clone().unwrap()).stderr(printed).spawn().unwrap());
    let wait_for = |payee| eventually("it pays", || (balance(&old, payee) > BALANCE).then_some(()));
    wait_for(4);
    old.ask("pay 1 8 1 --wait final");
    old.ask("backup backup");
    drop(turn);
    wait_for(2);
    killed.signal(Signal::KILL);
    let printed = fs::read_to_string(old.path().join("printed")).unwrap();
    let new = restored(old.into_folder().path());

    let is_lost = |number: usize| {
        RESTORING.has_rule("nonces-of-a-killed-file").then_some(())?;
        let last = printed.rsplit_once(&format!("line {number}: sending "))?.1;
        let (payer, nonce) = last.split(',').next()?.split_once('/')?;
        Some(nonce.parse::<u64>().ok()? >= next_nonce(&new, payer.parse().ok()?))
    };
    let lost = (2..).zip(lines).filter(|&(number, _)| is_lost(number) == Some(true));
    write(&new, &lost.map(|(_, line)| line).collect::<String>());
    new.ask("pay --file due.csv --after-restore=1/1,3/1");
    assert_eq!([4, 2, 6].map(|it| balance(&new, it) - BALANCE), [100, 100, 0], "{printed}");
}

#[test]
fn the_runbook_passes_over_a_lookalike_and_a_refusal_that_were_made_anew() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    // A salted payment loses its nonce to another caller's identical one.
    let other = said(&run(&old, "pay 5 6 1"));
    let salt = other.split("--salt ").nth(1).and_then(|it| it.split_whitespace().next()).unwrap();
    old.ask("pay 1 2 400 --nonce 0");
    let lookalike = run(&old, &format!("pay 1 2 400 --nonce 0 --salt {salt}"));
    assert_eq!(lookalike.status.code(), Some(9), "{}", said(&lookalike));
    // Another is refused. The command calls that unknown, but the clients call it `Refused`.
    succeed(kedge(["key", "new", "wrong.key"]).current_dir(old.path()));
    assert!(!run(&old, "pay 3 4 300 --nonce 0 --key wrong.key").status.success());
    let mut owed = vec!["pay 1 2 400", "pay 1 2 400", "pay 3 6 1", "pay 3 4 300"];
    owed[1..].iter().for_each(|line| drop(old.ask(line)));
    let new = restored(old.into_folder().path());

    if !RESTORING.has_rule("skip-lookalikes") {
        owed.push("pay 1 2 400");
    }
    if !RESTORING.has_rule("skip-refused") {
        owed.push("pay 3 4 300");
    }
    owed.iter().for_each(|line| drop(new.ask(line)));
    assert_eq!([2, 4].map(|it| balance(&new, it)), [BALANCE + 800, BALANCE + 300]);
}

/// A line of an owner's books.
struct Signing {
    ledger: String,
    nonce: u64,
    had_no_effect: bool,
}

fn ledger(dev: &Dev) -> String {
    dev.cluster().genesis.id().to_string()
}

/// Runs `line`, which is a payment of account 1.
fn sign(dev: &Dev, line: &str) -> Signing {
    let nonce = next_nonce(dev, 1);
    let ending = run(dev, &format!("{line} --wait final"));
    assert!(matches!(ending.status.code(), Some(0 | 3)), "{}", said(&ending));
    Signing { ledger: ledger(dev), nonce, had_no_effect: !ending.status.success() }
}

/// Account 1's nonce in the export that a restore has the operator keep.
fn first_nonce(dev: &Dev) -> u64 {
    let export = succeed(&mut dev.command_line("export --at 0"));
    let row = export.lines().find(|row| row.starts_with("1,")).unwrap();
    row.split(',').nth(2).unwrap().parse().unwrap()
}

/// Whether the guide has a payment signed again. `ancestors` are oldest first, each with the
/// `first_nonce` of the ledger that follows it.
fn is_lost(books: &[Signing], ancestors: &[(&str, u64)]) -> bool {
    if !RESTORING.has_rule("list-each-ledger") {
        let is_last = RESTORING.has_rule("use-the-last-nonce");
        let (from, (_, next)) =
            (if is_last { books.len() - 1 } else { 0 }, ancestors.last().unwrap());
        return books[from..].iter().any(|it| !it.had_no_effect && it.nonce >= *next);
    }
    let is_held = |it: &Signing| {
        ancestors.iter().any(|(ledger, next)| it.ledger == *ledger && it.nonce < *next)
    };
    let mut left = books.iter().filter(|it| !it.had_no_effect).peekable();
    left.peek().is_some() && !left.any(is_held)
}

#[test]
fn the_runbook_repeats_no_payment_that_was_signed_again_before_a_second_restore() {
    let line = "pay 1 2 100";
    let first = Dev::start(&["--shards", "1"]);
    first.ask("pay 7 8 1 --wait final");
    first.ask("backup backup");
    first.ask("cancel 1 0");
    let (mut books, mut left_at) = (vec![sign(&first, line)], 0);
    let third = restored_twice(first, |second| {
        left_at = first_nonce(second);
        books.push(sign(second, line));
    });

    assert_eq!([books[0].nonce, books[1].nonce], [1, 0]);
    if is_lost(&books, &[(&books[0].ledger, left_at), (&books[1].ledger, first_nonce(&third))]) {
        third.ask(line);
    }
    assert_eq!(balance(&third, 2), BALANCE + 100);
}

#[test]
fn the_runbook_makes_a_payment_that_was_still_owed_at_a_second_restore() {
    let (funds, onward) = ("pay 3 1 500", &format!("pay 1 2 {}", BALANCE + 500));
    let first = Dev::start(&["--shards", "1"]);
    first.ask("pay 7 8 1 --wait final");
    first.ask("backup backup");
    first.ask(funds);
    let (mut books, mut left_at) = (vec![sign(&first, onward)], 0);
    let third = restored_twice(first, |second| {
        left_at = first_nonce(second);
        books.push(sign(second, onward));
        second.ask("pay 7 8 1 --wait final");
    });

    // The backup has the nonce of the decline, and nothing of the funds.
    assert!(books[1].had_no_effect);
    assert_eq!([first_nonce(&third), next_nonce(&third, 3)], [1, 0]);
    third.ask(funds);
    if is_lost(&books, &[(&books[0].ledger, left_at), (&books[1].ledger, first_nonce(&third))]) {
        third.ask(onward);
    }
    assert_eq!(balance(&third, 2), 2 * BALANCE + 500, "its payee stays unpaid");
}

#[test]
fn the_runbook_makes_a_lost_payment_when_a_restore_is_given_up_for_a_newer_backup() {
    let line = "pay 1 2 100";
    let first = Dev::start(&["--shards", "1"]);
    first.ask("pay 7 8 1 --wait final");
    first.ask("backup backup");
    first.ask("cancel 1 0");
    first.ask("pay 7 8 1 --wait final");
    first.ask("backup newer");
    let mut books = vec![sign(&first, line)];
    let third = restored_from_newer(first, |second| books.push(sign(second, line)));

    assert_eq!([books[0].nonce, books[1].nonce, first_nonce(&third)], [1, 0, 1]);
    if is_lost(&books, &[(&books[0].ledger, first_nonce(&third))]) {
        third.ask(line);
    }
    assert_eq!(balance(&third, 2), BALANCE + 100, "its payee stays unpaid");
}

#[test]
fn the_runbook_repeats_no_payment_when_a_restore_is_given_up_for_a_newer_backup() {
    let (funds, onward) = ("pay 3 1 500", &format!("pay 1 2 {}", BALANCE + 500));
    let first = Dev::start(&["--shards", "1"]);
    first.ask("pay 7 8 1 --wait final");
    first.ask("backup backup");
    first.ask(funds);
    let mut books = vec![sign(&first, onward)];
    first.ask("backup newer");
    let third = restored_from_newer(first, |second| {
        assert!(sign(second, onward).had_no_effect);
        second.ask(funds);
        books.push(sign(second, onward));
    });

    assert_eq!([books[0].nonce, books[1].nonce, first_nonce(&third)], [0, 1, 1]);
    // Account 1 could now pay it twice.
    third.ask(&format!("pay 4 1 {BALANCE}"));
    third.ask("pay 5 1 500");
    if is_lost(&books, &[(&books[0].ledger, first_nonce(&third))]) {
        third.ask(onward);
    }
    assert_eq!(balance(&third, 2), 2 * BALANCE + 500, "its payee is paid twice");
}

/// Restores the backup of `first`, does `between` on that ledger, and gives it up for `newer`.
fn restored_from_newer(first: Dev, between: impl FnOnce(&Dev)) -> Dev {
    let first = first.into_folder();
    between(&restored(first.path()));
    fs::remove_dir_all(first.path().join("backup")).unwrap();
    fs::rename(first.path().join("newer"), first.path().join("backup")).unwrap();
    restored(first.path())
}

/// Restores the backup of `first`, does `between` on that ledger, and restores a backup of it.
fn restored_twice(first: Dev, between: impl FnOnce(&Dev)) -> Dev {
    let first = first.into_folder();
    let second = restored(first.path());
    between(&second);
    second.ask("backup backup");
    for file in ["operator/topology.toml", "operator/accounts.seed"] {
        fs::copy(first.path().join(file), second.path().join(file)).unwrap();
    }
    restored(second.into_folder().path())
}

fn next_nonce(dev: &Dev, account: u64) -> u64 {
    dev.ask(&format!("balance {account}"))["accounts"][0]["nonce"].as_u64().unwrap()
}

#[test]
fn the_runbook_makes_both_of_two_lost_payments_that_share_a_reference() {
    let rent = "pay 1 2 100 --reference rent";
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 7 8 1 --wait final");
    old.ask("backup backup");
    (0..2).for_each(|_| drop(old.ask(rent)));
    let new = restored(old.into_folder().path());

    fs::write(new.path().join("due.csv"), "payer,payee,amount,reference\n1,2,100,rent\n").unwrap();
    let is_single = RESTORING.has_rule("files-only-for-files");
    (0..2).for_each(|_| drop(new.ask(if is_single { rent } else { "pay --file due.csv" })));
    assert_eq!(balance(&new, 2), BALANCE + 200);
}

#[test]
fn a_member_that_is_called_safe_to_stop_leaves_a_shard_that_takes_orders() {
    let dev = Dev::start(&["--shards", "1"]);
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let make_short = |node: &Node| {
        node.kill();
        let reserve = ["--set", "disk.reserve_bytes=1000000000000000"];
        let process = Process(node.command().args(reserve).spawn().unwrap());
        succeed(&mut dev.command_line(&format!("wait {}", node.name)));
        process
    };
    let _short = [make_short(&members[3]), make_short(&members[4])];
    succeed(&mut dev.command_line("lead shard-0-0"));
    dev.ask("pay 1 2 5 --wait final");

    let status = glance(&mut dev.kedge(&["status"]));
    let needed = status.lines().find(|line| line.starts_with("not safe to stop"));
    if needed.is_some_and(|line| line.contains("shard-0-1")) {
        return;
    }
    members[1].signal(Signal::TERM);
    eventually("it stops", || (!members[1].is_alive()).then_some(()));
    eventually("the leader knows", || {
        let status = dev.kedge(&["status"]).output().unwrap();
        said(&status).contains("excused: shard-0-1").then_some(())
    });
    let paid = dev.kedge(&["pay", "1", "2", "5"]).output().unwrap();
    assert!(paid.status.success(), "{status}\n{}", said(&paid));
}

#[test]
fn the_old_machine_is_fenced_once_the_wait_that_replace_names_has_returned() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut dev.command_line("lead shard-0-0"));
    let old = dev.node("shard-0-4");
    old.signal(Signal::STOP);
    let mut replace = kedge(["replace", "--node", "shard-0-4", "--dir"]);
    let advice = said(&replace.arg(dev.path()).output().unwrap());
    // It wakes before the new machine has taken its address over.
    old.signal(Signal::CONT);

    let (_, rest) = advice.split_once("five members again once `kedge ").expect(&advice);
    let wait = Vec::from_iter(rest.split('`').next().unwrap().split(' '));
    let waited = dev.kedge(&wait).args(["--timeout", "10"]).output().unwrap();
    let seat = dev.status_with_leaders()["shards"][0]["members"][4]["status"].clone();
    let (generation, readiness) = (&seat["generation"], &seat["readiness"]);
    assert!(
        !waited.status.success() || generation != 0,
        "{advice}\n{}\nshard-0-4 is generation {generation}, and {readiness}",
        said(&waited)
    );
}

#[test]
fn a_statement_that_breaks_off_and_is_taken_up_as_advised_has_every_line() {
    let dev = Dev::start(&[]);
    for line in ["pay 1 3 7000", "move 1 --to 0", "pay 1 3 30", "move 1 --to 1", "pay 1 3 5"] {
        dev.ask(line);
    }
    let middle_home = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    middle_home.iter().for_each(|member| member.signal(Signal::STOP));
    let first = said(&dev.kedge(&["statement", "1", "--timeout", "3"]).output().unwrap());
    middle_home.iter().for_each(|member| member.signal(Signal::CONT));

    let (_, from) = first.split_once("go on with --from ").expect(&first);
    let from = from.split([' ', '\n']).next().unwrap().trim_end_matches(':');
    let both = format!("{first}\n{}", said(&run(&dev, &format!("statement 1 --from {from}"))));
    for amount in [7000, 30, 5] {
        assert_eq!(both.matches(&format!(": {amount} from 1 to 3")).count(), 1, "{both}");
    }
}
