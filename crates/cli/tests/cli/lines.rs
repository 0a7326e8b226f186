//! Each line given to `kedge pay` is paid as it is written, or is named as not paid.

use std::{fs, io, process::Stdio};

use crate::{
    common::{BALANCE, Dev},
    proxy::{Ending, balance, run},
};

fn stream(dev: &Dev, text: &str, timeout: &str) -> Ending {
    let path = dev.path().join("lines");
    fs::write(&path, text).unwrap();
    run(dev.kedge(&["pay", "--stdin", "--timeout", timeout]).stdin(fs::File::open(path).unwrap()))
}

fn nonce(dev: &Dev, account: u64) -> u64 {
    dev.ask(&format!("balance {account}"))["accounts"][0]["nonce"].as_u64().unwrap()
}

fn last_words(ending: &Ending) -> String {
    format!("exit {}, {}", ending.code, ending.said.lines().last().unwrap_or_default())
}

#[test]
fn lines_that_were_never_sent_are_named_when_a_credit_is_late() {
    let dev = Dev::start(&[]);
    (0..3).for_each(|seat| dev.node(&format!("shard-1-{seat}")).kill());
    let ending = stream(&dev, &"2 1 1\n".repeat(600), "6");
    let sent = nonce(&dev, 2);
    assert!(
        sent == 600 || ending.said.contains(&format!("line {}", sent + 1)),
        "{sent} of 600 lines were sent, and none is named: {}",
        last_words(&ending)
    );
}

#[test]
fn a_resend_that_cannot_look_its_payer_up_is_unknown_and_not_refused() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    (0..3).for_each(|seat| dev.node(&format!("shard-0-{seat}")).kill());
    for line in
        ["pay @ann 2 5 --nonce 0", "cancel @ann 0", "transfer pay @ann 2 5 --idempotency-key k"]
    {
        let ending = run(dev.kedge(&Vec::from_iter(line.split(' '))).args(["--timeout", "2"]));
        assert_eq!(ending.code, 6, "{line}: {ending}");
    }
}

#[test]
fn a_run_that_stops_still_reports_the_lines_that_were_paid_earlier() {
    let dev = Dev::start(&["--shards", "1"]);
    let pay = |lines: &str| {
        let text = format!("payer,payee,amount,reference\n{lines}1,2,5,old\n");
        fs::write(dev.path().join("due.csv"), text).unwrap();
        dev.command_line("pay --file due.csv --allow-equal-lines --wait acknowledged")
    };
    assert_eq!(run(&mut pay("")).code, 0);
    let new = String::from_iter((0..30_000).map(|it| format!("1,3,1,new/e{it}\n")));
    let stopped = pay(&new).stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    let said = String::from_utf8(stopped.stderr).unwrap();
    assert!(said.contains(", 1 paid earlier"), "{said}");
}

#[test]
fn a_bad_line_is_named_even_if_an_earlier_one_was_declined() {
    let dev = Dev::start(&["--shards", "1"]);
    let ending = stream(&dev, "1 2 99999999\nnonsense\n1 2 7\n", "100");
    assert_eq!(nonce(&dev, 1), 1);
    assert!(ending.said.contains("from line 2 on"), "lines 2 and 3 were not sent: {ending}");
    assert!(ending.said.contains("line 1, sent as 1/0: declined") && ending.code == 4, "{ending}");
}

#[test]
fn json_ties_each_payment_to_its_line_and_names_the_first_that_was_not_sent() {
    let dev = Dev::start(&["--shards", "1"]);
    fs::write(dev.path().join("lines"), "1 2 5\n\n3,4,5,rent\n1\t2\t5\ta,b\nnonsense\n").unwrap();
    let lines = fs::File::open(dev.path().join("lines")).unwrap();
    let output = dev.command_line("pay --stdin --json").stdin(lines).output().unwrap();
    let told: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(told["unsent_from_line"], 5);
    assert_eq!([0, 1, 2].map(|it| told["payments"][it]["line"].clone()), [1, 3, 4]);

    let salt = told["payments"][0]["salt"].as_str().unwrap();
    assert_eq!(dev.ask(&format!("pay 1 2 5 --nonce 0 --salt {salt}"))["replayed"], true);
}

#[test]
fn paying_stops_once_nobody_reads_the_outcomes_and_says_where() {
    let dev = Dev::start(&["--shards", "1"]);
    let unread = |line| {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let lines = fs::File::open(dev.path().join("lines")).unwrap();
        run(dev.command_line(line).stdin(lines).stdout(Stdio::from(writer)))
    };
    fs::write(dev.path().join("lines"), "1 2 1\n".repeat(1000)).unwrap();
    let (ending, sent) = (unread("pay --stdin"), nonce(&dev, 1));
    let is_named = ending.said.contains(&format!("nothing was sent from line {} on", sent + 1));
    assert!(sent < 1000 && is_named, "{sent} lines were sent: {}", last_words(&ending));

    let payouts: String = (0..1000).map(|it| format!("3,4,1,run-{it}\n")).collect();
    fs::write(dev.path().join("due.csv"), format!("payer,payee,amount,reference\n{payouts}"))
        .unwrap();
    let (ending, sent) = (unread("pay --file due.csv --allow-equal-lines"), nonce(&dev, 3));
    let sums = format!("{sent} paid now, 0 paid earlier, {} left", 1000 - sent);
    assert!(ending.code == 4 && ending.said.contains(&sums), "{sent} lines were sent: {ending}");
}

#[test]
fn an_empty_field_or_a_thousands_mark_does_not_shift_the_other_fields() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut wrong = Vec::new();
    // No payee; no amount; no payer; no payee, with tabs; thousands, nine times.
    for line in [
        "1,,25,7001",
        "1,2,,7001",
        ",2,25,7001",
        "1\t\t25\t7001",
        "1 2 1,000",
        "1,2,1,000",
        "1 2 1 000",
        "1,2,1,000.00",
        "1 2 1 000.00",
        "1,2,1,000 rent",
        "1,2,1,000.00 EUR",
        "1,2,1,000\u{a0}EUR",
        "1,2,+100,000",
    ] {
        let held = || [1, 2, 25].map(|account| balance(&dev, account) as i64);
        let (before, ending) = (held(), stream(&dev, &format!("{line}\n"), "100"));
        let gains = Vec::from_iter(held().iter().zip(before).map(|(now, before)| now - before));
        if gains != [0; 3] && gains != [-1000, 1000, 0] {
            wrong.push(format!("{line:?}: exit {}; 1, 2 and 25 gained {gains:?}", ending.code));
        }
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
}

/// CL109.
#[test]
fn a_comma_that_could_be_a_thousands_mark_is_refused_until_the_amount_is_made_plain() {
    let dev = Dev::start(&["--shards", "1"]);
    let file = |header: &str, lines: &str| {
        fs::write(dev.path().join("due.csv"), format!("{header}\n{lines}\n")).unwrap();
        run(&mut dev.command_line("pay --file due.csv --run jan"))
    };
    let assert_refused = |ending: Ending, line: &str| {
        let is_named = ending.said.contains(line) && ending.said.contains("thousands mark");
        assert!(ending.code == 1 && is_named && nonce(&dev, 1) == 0, "{ending}");
    };
    let header = "payer,payee,amount,reference";
    for line in ["1,2,1,000€", "1,2,1,000CAD", "1,2,1,000 rent", "1,2,+100,000", "1,2,1,000-7"] {
        assert_refused(stream(&dev, &format!("{line}\n"), "100"), "from line 1 on");
        assert_refused(file(header, &format!("1,2,5,good\r\n\r\n{line}")), "line 4:");
    }
    let other = "name,reference,payer,payee,amount,note";
    assert_refused(file(other, "\"Doe, Jo\",june,1,2,1,000"), "line 2:");

    let meant = "5,2,0001,101\n5,2,\"1\",1001\n5,2,1,123abc45\n5\t2\t1\t102\n";
    assert_eq!(stream(&dev, meant, "100").code, 0);
    assert_eq!(file(header, "1,2,0001,103\n1,3,\"1\",104\n1,4,1,\"105\"").code, 0);
    // These lines are paid, so they are neither refused nor paid again.
    let again = file(header, "1,2,1,103\n1,3,1,104\n1,4,1,105");
    assert!(again.code == 0 && again.said.contains("0 paid now, 3 paid earlier"), "{again}");
    assert_eq!([2, 3, 4].map(|it| balance(&dev, it) - BALANCE), [5, 1, 1]);
}

#[test]
fn a_stray_quote_does_not_hide_the_lines_after_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let header = "payer,payee,amount,reference,name";
    for (text, line) in [
        (format!("{header}\n1,2,5,a,\"Jo\n1,3,5,b,Al\n1,4,5,c,Di\n"), 2),
        (format!("{header}\n1,2,5,a,\"Jo\n1,3,5,b,Al\"\n1,4,5,c,Di\n"), 2),
        (format!("{header}\n1,2,5,a,Jo\n1,3,5,b,\"\n1,4,5,c,Di\n"), 3),
        (format!("{header},\"\n1,2,5,a,Jo,\n"), 1),
    ] {
        fs::write(dev.path().join("due.csv"), &text).unwrap();
        let ending = run(&mut dev.command_line("pay --file due.csv"));
        let is_named = ending.said.contains(&format!("line {line}"));
        assert!(ending.code == 1 && is_named && nonce(&dev, 1) == 0, "{text}{ending}");
    }
}

#[test]
fn a_last_line_that_may_have_been_cut_short_is_not_paid() {
    let dev = Dev::start(&["--shards", "1"]);
    let ending = stream(&dev, "1 2 7000\n1 2 70", "100");
    assert_eq!(balance(&dev, 2), BALANCE + 7000, "{ending}");
    assert!(ending.code == 1 && ending.said.contains("from line 2 on"), "{ending}");
}

#[test]
fn a_file_that_was_cut_short_and_is_then_paid_whole_pays_nobody_twice() {
    let dev = Dev::start(&["--shards", "1"]);
    let whole = "payer,payee,amount,reference\n1,2,7000,june\n";
    let pay = |text: &str| {
        fs::write(dev.path().join("due.csv"), text).unwrap();
        run(&mut dev.command_line("pay --file due.csv"))
    };
    let [cut, whole] = [whole.trim_end_matches("ne\n"), whole].map(pay);
    assert_eq!(balance(&dev, 2), BALANCE + 7000, "{cut}{whole}");
    assert!(cut.code == 1 && cut.said.contains("line 2"), "{cut}");
}

#[test]
fn a_flag_that_does_not_apply_is_not_passed_over() {
    let dev = Dev::start(&["--shards", "1"]);
    let text = "payer,payee,amount,reference\n1,3,250,rent\n";
    fs::write(dev.path().join("payouts.csv"), text).unwrap();
    fs::write(dev.path().join("lines"), "1 3 250\n").unwrap();
    let salt = "0".repeat(32);
    for line in [
        &format!("pay --stdin --salt {salt}"),
        &format!("pay --file payouts.csv --salt {salt}"),
        "pay --stdin --ledger 00000000",
        "pay --file payouts.csv --ledger 00000000",
        "pay --stdin --after-pruning 1/0",
        "pay 1 3 250 --after-pruning 1/0",
        "pay 1 3 250 --dry-run",
        "pay --stdin --dry-run",
        "pay --stdin --total 250",
    ] {
        let stdin = fs::File::open(dev.path().join("lines")).unwrap();
        let ending = run(dev.command_line(line).current_dir(dev.path()).stdin(stdin));
        assert_eq!((ending.code, nonce(&dev, 1)), (2, 0), "{line}: {ending}");
    }
    for line in ["pay --stdin --currency EUR", "pay 1 3 250 --currency EUR"] {
        let stdin = fs::File::open(dev.path().join("lines")).unwrap();
        let ending = run(dev.command_line(line).stdin(stdin));
        assert_eq!((ending.code, nonce(&dev, 1)), (1, 0), "{line}: {ending}");
    }
}
