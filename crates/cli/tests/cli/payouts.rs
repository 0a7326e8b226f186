//! `kedge pay --file` pays each line once, whatever happens between one run and the next.

mod runs;

use std::{
    collections::BTreeMap,
    fs,
    os::{fd::OwnedFd, unix::net::UnixDatagram},
    process::{Command, Stdio},
    thread,
};

use serde_json::Value;
use uuid::Uuid;

use crate::{
    common::{BALANCE, Call, Dev, Lines, Process, refuse, succeed},
    proxy::balance,
};

const HEADER: &str = "payer,payee,amount,reference";

fn pay(dev: &Dev, name: &str, text: &str) -> Command {
    fs::write(dev.path().join(name), text).unwrap();
    let mut command = dev.kedge(&["pay", "--file", name, "--timeout", "100"]);
    command.current_dir(dev.path());
    command
}

/// Payout `n` gives `n` from account 1 to one of ten payees, on both shards.
fn sheet(numbers: impl Iterator<Item = u64>) -> String {
    let lines: String = numbers.map(|n| format!("1,{},{n},run-{n}\n", 10 + n % 10)).collect();
    format!("{HEADER}\n{lines}")
}

/// Checks that payouts 1 to `count` have each reached their payees once.
fn assert_paid_once(dev: &Dev, count: u64) {
    let mut received = BTreeMap::<u64, u32>::new();
    for payee in 10..20 {
        let statement = dev.ask(&format!("statement {payee} --limit 10000"));
        for line in statement["lines"].as_array().unwrap() {
            *received.entry(crate::common::money(&line["amount"])).or_default() += 1;
        }
    }
    assert_eq!(received, (1..=count).map(|amount| (amount, 1)).collect());
}

#[test]
fn nobody_is_paid_twice_after_a_kill_an_edit_and_other_payments() {
    let dev = Dev::start(&[]);
    for round in 0..8 {
        // Each round turns the file round and adds to it, so that lines meet other nonces.
        let numbers = 1..=100 + 20 * round;
        let text = if round % 2 == 0 { sheet(numbers) } else { sheet(numbers.rev()) };
        let mut command = pay(&dev, "payouts.csv", &text);
        command.args(["--wait", "acknowledged"]).stdout(Stdio::piped());
        let mut run = Process(command.spawn().unwrap());
        let results = Lines::of(run.0.stdout.take().unwrap());
        (0..=round).for_each(|_| drop(results.expect(",false,")));
        drop(run);
        // It may lose its nonce to an order of the dead run.
        dev.kedge(&["pay", "1", "2", "7", "--wait", "acknowledged"]).output().unwrap();
    }
    let text = sheet(1..=250);
    let last = succeed(&mut pay(&dev, "renamed.csv", &text));
    assert!(last.contains(",true,credited") && last.contains(",false,credited"), "{last}");
    assert_eq!(last.matches(",credited\n").count(), 250);

    let again: Value =
        serde_json::from_str(&succeed(pay(&dev, "renamed.csv", &text).arg("--json"))).unwrap();
    assert_eq!((&again["paid"], &again["paid_earlier"]), (&0.into(), &250.into()));
    assert_paid_once(&dev, 250);
}

#[test]
fn nobody_is_paid_twice_by_three_runs_at_once_in_different_orders() {
    let dev = Dev::start(&[]);
    let texts = [sheet(1..=60), sheet((1..=60).rev()), sheet((1..=60).map(|n| n * 7 % 61))];
    thread::scope(|scope| {
        for (name, text) in ["a", "b", "c"].into_iter().zip(&texts) {
            let mut command = pay(&dev, name, text);
            // As on three machines, they take no turns.
            command.env("TMPDIR", dev.path().join("absent"));
            scope.spawn(move || succeed(&mut command));
        }
    });
    assert_paid_once(&dev, 60);
}

#[test]
fn every_bad_line_is_named_before_any_money_moves() {
    let dev = Dev::start(&[]);
    let first = "\u{feff}name,reference,payer,payee,amount\r\n\"Doe, Jo\",june,1,2,5\r\n";
    assert!(
        succeed(&mut pay(&dev, "first.csv", first)).ends_with("2,1,2,5,june,0,false,credited\n")
    );

    let lines = [
        ("1,3,5,good", ""),
        ("1,2,6,june", "1/0 has paid this reference, as 5 to 2"),
        ("", ""),
        ("1,4,5,good", "line 2 has the same payer and reference"),
        ("1,5000,5,a", "account 5000 does not exist"),
        ("1,3,1.50,b", "`1.50` is no amount"),
        ("1,3,0,c", "`0` is no amount"),
        ("1,3,1,000,d", "it has 5 columns, and not 4"),
        ("1,Jo,5,e", "`Jo` is no account"),
        ("1,3,5,", "it needs a reference"),
        ("1,3,5,Gehälter für März", "a reference is up to 16 bytes"),
        (&format!("1,3,{},f", BALANCE - 9), "account 1 has 999995, and runs out here"),
    ];
    for end in ["\n", "\r\n"] {
        let text = format!("{HEADER}{end}{}{end}", lines.map(|(line, _)| line).join(end));
        let said = pay(&dev, "bad.csv", &text).output().unwrap();
        assert_eq!((said.status.code(), &said.stdout[..]), (Some(1), &b""[..]));
        let said = String::from_utf8(said.stderr).unwrap();
        for (number, (_, flaw)) in (2..).zip(lines) {
            assert_eq!(
                said.contains(&format!("line {number}: {flaw}")),
                !flaw.is_empty(),
                "{said}"
            );
        }
    }
    refuse(&mut pay(&dev, "bad.csv", "1,3,5,good\n"), "line 1: the header must name the columns");
    let mut stranger = pay(&dev, "bad.csv", &sheet(1..=1));
    refuse(stranger.args(["--key", "operator/operator.key"]), "line 2: the key is not that of");
    assert_eq!(dev.ask("balance 1")["accounts"][0]["nonce"], 1);
}

#[test]
fn a_reference_that_was_declined_or_returned_is_still_to_be_paid() {
    let dev = Dev::start(&[]);
    for (payee, reference) in [("1001", "run-1"), ("1000", "run-2")] {
        let mut command = dev.kedge(&["pay", "1", payee, "5", "--reference", reference]);
        assert_eq!(command.args(["--timeout", "100"]).output().unwrap().status.code(), Some(3));
    }
    succeed(&mut pay(&dev, "payouts.csv", &sheet(1..=2)));
    assert_paid_once(&dev, 2);
}

#[test]
fn a_reference_that_was_paid_with_spaces_round_it_is_not_paid_again() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut dev.kedge(&["pay", "1", "11", "1", "--reference", " run-1 ", "--timeout", "100"]));
    let text = format!("{HEADER}\n1,11,1,\" run-1 \"\n");
    refuse(&mut pay(&dev, "payouts.csv", &text), "1/0 has paid 1 to 11 as ` run-1 `");
    assert_paid_once(&dev, 1);
}

/// CL105. Whichever way the doubt is settled, each payment is made once.
#[test]
fn a_line_that_differs_from_a_payment_by_spaces_is_refused_until_its_owner_says_which_it_is() {
    let dev = Dev::start(&["--shards", "1"]);
    let single = |payee, reference| {
        dev.kedge(&["pay", "1", payee, "1", "--reference", reference, "--timeout", "100"]).output()
    };
    assert!(single("11", " b ").unwrap().status.success());
    let file = |line: &str| pay(&dev, "payouts.csv", &format!("{HEADER}\n{line}\n"));
    for line in ["1,11,1,b", "1, 11, 1, b", "1,12,1,b", "1,12,2, b "] {
        refuse(&mut file(line), "1/0 has paid 1 to 11 as ` b `");
    }
    refuse(&mut file("1,11,1,b\u{a0}"), "line 2: programs differ on where its reference begins");
    succeed(file("1,11,2,b").arg("--after-checking=1/1"));
    succeed(&mut file("1,11,2,b"));

    // A payment that was not made raises no doubt.
    assert_eq!(single("5000", " c ").unwrap().status.code(), Some(3));
    succeed(file("1,11,2,b\n1,11,3,\" c \"").arg("--after-checking=1/1"));
    assert_paid_once(&dev, 3);
}

/// CL105. The run has read the statements, and waits for its second payer's turn.
#[test]
fn a_reference_that_is_paid_with_spaces_during_a_run_is_not_paid_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let turn = dev.hold_turn(1);

    let mut command = pay(&dev, "payouts.csv", &format!("{HEADER}\n2,3,1,a\n1,11,1,\" b \"\n"));
    let mut run =
        Process(command.env("TMPDIR", dev.path()).stdout(Stdio::piped()).spawn().unwrap());
    let results = Lines::of(run.0.stdout.take().unwrap());
    results.expect(",false,");
    succeed(&mut dev.kedge(&["pay", "1", "11", "1", "--reference", " b ", "--timeout", "100"]));
    drop(turn);
    run.wait();
    assert_paid_once(&dev, 1);
}

/// RE43. Runs that share a log would mix their pieces. Here each write arrives by itself.
#[test]
fn a_nonce_is_said_in_one_write() {
    let dev = Dev::start(&["--shards", "1"]);
    let (log, stderr) = UnixDatagram::pair().unwrap();
    succeed(pay(&dev, "payouts.csv", &sheet(1..=1)).stderr(OwnedFd::from(stderr)));

    log.set_nonblocking(true).unwrap();
    let (mut writes, mut buffer) = (Vec::new(), [0; 1024]);
    while let Ok(length) = log.recv(&mut buffer) {
        writes.push(String::from_utf8_lossy(&buffer[..length]).into_owned());
    }
    let line = "line 2: sending 1/0, with reference `run-1`\n";
    assert!(writes.concat().contains(line), "{writes:?}");
    assert!(writes.iter().any(|it| it.contains(line)), "it was said in pieces: {writes:?}");
}

/// CL103. The second line's reference is `j`, and the first's is that with a space before it.
#[test]
fn a_space_after_a_comma_does_not_make_a_line_into_another_payment() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut pay(&dev, "payouts.csv", &format!("{HEADER}\n1,11,1,{:0<32}\n", "206a")));
    succeed(pay(&dev, "later.csv", &format!("{HEADER}\n1, 12, 2, j\n")).arg("--run=later"));
    assert_paid_once(&dev, 2);
}

#[test]
fn hexadecimal_references_are_told_apart_by_bytes_that_would_be_spaces() {
    let dev = Dev::start(&["--shards", "1"]);
    let line = |amount, reference: u128| format!("1,11,{amount},{}\n", Uuid::from_u128(reference));
    let lines = [line(1, 0x09), line(2, 0x0a), line(3, 0x0120), line(4, 0x2041 << 112)].concat();
    let text = format!("{HEADER}\n{lines}1,11,5,A\n");
    succeed(&mut pay(&dev, "payouts.csv", &text));
    succeed(&mut pay(&dev, "payouts.csv", &text));
    succeed(
        pay(&dev, "later.csv", &format!("{HEADER}\n{}", line(6, 0x0100)))
            .arg("--after-checking=1/5"),
    );
    assert_paid_once(&dev, 6);
}

/// The first reference, less the byte that would be a tab, is the second.
#[test]
fn a_hexadecimal_reference_is_not_taken_for_another_from_an_earlier_file() {
    let dev = Dev::start(&["--shards", "1"]);
    let file = |amount, start: &str| format!("{HEADER}\n1,11,{amount},{start:0<32}\n");
    succeed(&mut pay(&dev, "payouts.csv", &file(1, "090b")));
    succeed(pay(&dev, "later.csv", &file(2, "0b00")).arg("--after-checking=1/1"));
    assert_paid_once(&dev, 2);
}

#[test]
fn payments_into_the_account_are_not_taken_for_its_own() {
    let dev = Dev::start(&[]);
    // Accounts 1 and 3 share a shard, so one record is in both statements, with the nonce of 3.
    succeed(&mut dev.command_line("pay 3 1 5"));
    succeed(&mut dev.command_line("pay 1 11 1 --reference run-1"));
    succeed(&mut pay(&dev, "payouts.csv", &sheet(1..=1)));
    assert_paid_once(&dev, 1);

    for reference in ["run-2", "run-3"] {
        succeed(&mut dev.command_line(&format!("pay 3 1 5 --reference {reference}")));
    }
    succeed(&mut pay(&dev, "payouts.csv", &sheet(1..=3)));
    assert_paid_once(&dev, 3);
}

/// A file with semicolons, so that no number beside an amount is in doubt.
fn table(dev: &Dev, lines: &str, flags: &str) -> Command {
    let mut command = pay(dev, "payouts.csv", &format!("{}\n{lines}\n", HEADER.replace(',', ";")));
    command.args(flags.split_whitespace());
    command
}

#[test]
fn a_long_reference_is_paid_once_though_its_file_was_cut_short_within_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let whole = format!("{HEADER}\n1,11,1,ACME-20270131-PAY-0001\n1,12,2,ACME-20270131-PAY-0002");
    dev.ask("pay 1 11 1 --reference ACME-20270131-PAY-0001");
    succeed(pay(&dev, "cut.csv", &whole[..whole.len() - 2]).arg("--total=3"));
    refuse(pay(&dev, "whole.csv", &whole).arg("--total=3"), "1/1 has paid 2 to 12");
    assert_paid_once(&dev, 2);

    for month in [9, 10] {
        let flags = format!("--run {month} --after {} --after-checking=1/2", month - 1);
        succeed(&mut table(&dev, &format!("1;12;2;rent-{month}\n1;13;2;fee-{month}"), &flags));
    }
    refuse(pay(&dev, "whole.csv", &whole).arg("--total=3"), "No line has that reference");
}

#[test]
fn only_a_hold_that_is_released_leaves_its_reference_unpaid() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    for ending in ["release", "capture"] {
        let file = || pay(&dev, "payouts.csv", &format!("{HEADER}\n1,2,100,{ending}\n"));
        let hold = dev.ask(&format!(
            "hold place 1 2 100 --reference {ending} --idempotency-key März-{ending}"
        ));
        refuse(&mut file(), "has paid this reference");
        dev.ask(&format!("hold {ending} {}", hold["id"].as_str().unwrap()));
        let earlier = ending == "capture";
        assert!(succeed(&mut file()).ends_with(&format!(",{earlier},credited\n")));
    }
    assert_eq!(balance(&dev, 2), BALANCE + 200);
}

#[test]
fn a_capture_pays_the_line_of_its_hold_only_on_its_own_terms() {
    let dev = Dev::with_teller(&[]);
    let file = |lines: &str| pay(&dev, "payouts.csv", &format!("{HEADER}\n{lines}\n"));
    let hold = dev.ask("hold place 1 12 5 --reference run-2");
    dev.ask(&format!("hold capture {} 2", hold["id"].as_str().unwrap()));
    for other in ["1,12,5,run-2", "1,13,2,run-2"] {
        refuse(&mut file(other), "has paid this reference, as 2 to 12");
    }
    succeed(&mut pay(&dev, "payouts.csv", &sheet(1..=3)));
    assert_paid_once(&dev, 3);
}

/// Calls the teller, since `kedge hold capture` takes no reference.
fn capture(dev: &Dev, hold: &Value, amount: u64, reference: Option<&str>) {
    let listing = fs::read(dev.path().join("teller.json")).unwrap();
    let listing: Value = serde_json::from_slice(&listing).unwrap();
    let [url, token] = ["url", "token"].map(|it| listing[it].as_str().unwrap());
    let mut body = serde_json::json!({"amount": amount.to_string(), "timeout_ms": 50000});
    if let Some(reference) = reference {
        body["reference"] = reference.into();
    }
    let url = format!("{url}/v1/holds/{}/capture", hold["id"].as_str().unwrap());
    let answer = Call::new(url, token).keyed("capture").posting(body).text();
    let answer: Value = serde_json::from_str(&answer).unwrap();
    assert_eq!(answer["status"], "credited", "{answer}");
}

#[test]
fn a_line_that_a_capture_has_paid_is_held_back_under_another_spelling() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    for (payer, typed, saved, own) in
        [(1, "4711-01", "Jan-11", None), (2, "2027-01-31", "46418", Some("ship/a"))]
    {
        let hold = dev.ask(&format!("hold place {payer} 12 100 --reference {typed}"));
        capture(&dev, &hold, 80, own);
        let text = format!("{HEADER}\n{payer},12,80,\"{saved}\"\n");
        refuse(pay(&dev, "payouts.csv", &text).arg("--run=jan"), &format!("as `{typed}`"));
    }
    assert_eq!(balance(&dev, 12), BALANCE + 160);
}

#[test]
fn a_line_is_held_back_under_another_spelling_until_its_hold_is_released() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let hold = dev.ask("hold place 1 12 100 --reference 4711-01");
    let file = || table(&dev, "1;12;80;Jan-11", "--run jan");
    refuse(&mut file(), "as `4711-01`");
    dev.ask(&format!("hold release {}", hold["id"].as_str().unwrap()));
    succeed(&mut file());
    assert_eq!(balance(&dev, 12), BALANCE + 80);
}

#[test]
fn one_capture_is_not_the_payment_of_two_lines() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    capture(&dev, &dev.ask("hold place 1 12 50 --reference jan/rent"), 50, Some("feb/rent"));
    let text = format!("{HEADER}\n1,12,50,jan/rent\n1,12,50,feb/rent\n");
    refuse(&mut pay(&dev, "payouts.csv", &text), "take one of the two lines out");
    dev.ask("pay 1 12 50 --reference jan/rent");
    succeed(&mut pay(&dev, "payouts.csv", &text));
    assert_eq!(balance(&dev, 12), BALANCE + 100);
}

#[test]
fn a_capture_is_left_to_its_holds_line_if_the_other_line_has_a_payment_of_its_own() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    for (payer, amount) in [(1, 50), (2, 70)] {
        let hold = dev.ask(&format!("hold place {payer} 12 50 --reference jan/rent"));
        capture(&dev, &hold, 50, Some("feb/rent"));
        let plain = dev.ask(&format!("pay {payer} 12 {amount} --reference feb/rent"));
        let lines = format!("{payer};12;50;jan/rent\n{payer};12;{amount};feb/rent");
        let told: Value =
            serde_json::from_str(&succeed(&mut table(&dev, &lines, "--json"))).unwrap();
        assert_eq!(
            (&told["paid_earlier"], &told["lines"][1]["nonce"]),
            (&2.into(), &plain["nonce"])
        );
        assert_ne!(told["lines"][0]["nonce"], plain["nonce"]);
    }
    assert_eq!(balance(&dev, 12), BALANCE + 220);
}

#[test]
fn a_capture_with_a_reference_of_its_own_pays_the_line_of_its_hold() {
    let dev = Dev::with_teller(&[]);
    let hold = dev.ask("hold place 1 12 2 --reference run-2");
    capture(&dev, &hold, 2, Some("ship/a"));
    succeed(&mut pay(&dev, "payouts.csv", &sheet(1..=3)));
    succeed(&mut pay(&dev, "payouts.csv", &format!("{HEADER}\n1,12,2,ship/a\n")));
    assert_paid_once(&dev, 3);
}

#[test]
fn a_line_that_is_paid_is_found_though_it_would_not_be_sent_today() {
    let dev = Dev::start(&["--shards", "1"]);
    for (payee, reference) in [("2", "\"5\"x\""), ("2", "june\u{a0}"), ("2", "50"), ("1", "own")] {
        succeed(dev.command_line(&format!("pay 1 {payee} 5")).args(["--reference", reference]));
    }
    let lines = "EUR,1, 2, 5, \"5\"x\"\nEUR,1,2,5,june\u{a0}\nEUR,1,2,5,50\nJPY,1,1,5,own\n";
    let results = succeed(&mut pay(&dev, "payouts.csv", &format!("currency,{HEADER}\n{lines}")));
    assert_eq!(results.matches(",true,credited\n").count(), 4, "{results}");
}

#[test]
fn a_dry_run_and_a_wrong_control_total_send_nothing() {
    let dev = Dev::start(&["--shards", "1"]);
    let file = |count| pay(&dev, "payouts.csv", &sheet(1..=count));
    succeed(file(1).arg("--total=1"));
    refuse(file(3).arg("--total=5"), "3 lines add up to 6, and --total is 5");

    let shown = succeed(file(3).arg("--dry-run"));
    assert!(shown.contains("2,1,11,1,run-1,0,true,sent earlier\n3,1,12,2,run-2,,false,would be"));
    let told: Value =
        serde_json::from_str(&succeed(file(3).args(["--dry-run", "--json"]))).unwrap();
    assert_eq!(
        [&told["to_send_total"], &told["total"], &told["lines"][2]["amount"]],
        ["5", "6", "3"]
    );
    let text = format!("{HEADER}\n1,5000,5,a\n");
    refuse(pay(&dev, "bad.csv", &text).arg("--dry-run"), "account 5000 does not exist");
    let text = format!("{HEADER}\n1,2,5,=A1\n");
    assert!(
        succeed(pay(&dev, "formula.csv", &text).args(["--dry-run", "--run=jan"]))
            .contains(",'=A1,")
    );
    assert_eq!(dev.ask("balance 1")["accounts"][0]["nonce"], 1);

    succeed(file(3).arg("--total=6"));
    assert_paid_once(&dev, 3);
}
