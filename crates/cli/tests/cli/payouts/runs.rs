//! Whether a line is paid twice does not depend on how its reference is spelled.

use std::{process::Command, sync::Mutex};

use kedge_client::{Client, ClusterFile, Fate, Stage};
use kedge_ledger::{
    Nonce, Order, OrderId, Orders, Signed,
    testing::{account, transfer},
};
use kedge_service::Request;
use serde_json::Value;

use super::{assert_paid_once, table};
use crate::{
    common::{BALANCE, Dev, PATIENCE, refuse, succeed},
    proxy::{Proxy, balance, run},
};

/// References as they were paid, and as an editor, a spreadsheet or a code page has left them. The last has
/// nothing of the first.
const SPELLINGS: [(&str, &str); 8] = [
    ("a b", "a\u{a0}b"),
    ("Invoice 4711 ACME Ltd", "Invoice 4711 Acme Ltd"),
    ("202701310000004711", "2.02701310000005E+017"),
    ("Mon Jan 31", "01/31/27"),
    ("май/17", "РјР°Р№/17"),
    ("März/e17", "M?rz/e17"),
    ("=A1", "payer"),
    ("rent", "whatever"),
];

fn nonce(dev: &Dev, payer: u64) -> Value {
    dev.ask(&format!("balance {payer}"))["accounts"][0]["nonce"].clone()
}

#[test]
fn a_respelled_line_is_not_paid_again_under_any_name_or_none() {
    let dev = Dev::start(&["--shards", "1"]);
    for (n, (first, saved)) in (1..).zip(SPELLINGS) {
        let [single, unnamed, named] = [10 + n, 20 + n, 30 + n];
        let file = |payer, reference: &str, flags: &str| {
            table(&dev, &format!("{payer};{};{n};{reference}", payer + 30), flags)
        };
        let mut by_hand = dev.command_line(&format!("pay {single} {} {n}", single + 30));
        succeed(by_hand.args(["--reference", first]));
        succeed(&mut file(unnamed, first, ""));
        succeed(&mut file(named, first, "--run jan"));

        assert!(succeed(&mut file(named, saved, "--run jan")).ends_with(",true,credited\n"));
        for payer in [single, unnamed, named] {
            refuse(&mut file(payer, saved, ""), "with --run NAME");
            refuse(&mut file(payer, saved, "--run feb"), "No line has that reference");
            assert_eq!(balance(&dev, payer + 30), BALANCE + n);
        }
        let joined = format!("1;2;{n};{first}\n1;2;{n};{saved}");
        refuse(
            &mut table(&dev, &joined, &format!("--run jan --total {}", 2 * n)),
            "--allow-equal-lines",
        );
    }
    assert_eq!(nonce(&dev, 1), 0);
}

#[test]
fn a_run_pays_no_line_again_however_its_file_is_saved_or_edited() {
    let dev = Dev::start(&["--shards", "1"]);
    let jan = |lines: &str| table(&dev, lines, "--run 2027-01");
    succeed(&mut jan("1;11;1;2027-01-31\n1;12;2;2027-01\n1;12;3;2027-02\n1;14;4;e17"));
    assert!(succeed(&mut dev.command_line("statement 11")).contains("2027-01-31"));

    let saved = "1;14;4;E17\n1;11;1;46418\n1;12;2;Jan-27\n1;12;3;lut-27";
    assert_eq!(succeed(&mut jan(saved)).matches(",true,credited\n").count(), 4);
    for edited in
        ["1;11;9;46418", "1;19;1;46418", "1;19;9;46418", "1;19;9;2027-01-31", "3;11;1;46418"]
    {
        let text = saved.replace("1;11;1;46418", edited);
        refuse(&mut jan(&text), "1/1 has paid 1 to 11 in this run");
        refuse(&mut table(&dev, &text.replace("E17", "e17"), ""), "nothing was sent");
    }
    refuse(&mut jan(&format!("1;11;1;4712\n{saved}")), "has the same payer, payee and amount");
    refuse(&mut jan(&format!("1;19;9;E17\n{saved}")), "line 3 has the same payer and reference");
    let longer = format!("{saved}\n1;11;5;4712");
    succeed(&mut jan(&longer));
    assert_paid_once(&dev, 5);

    let repeated = format!("{longer}\n1;11;5;4713\n1;11;5;4714");
    for (text, paid_now) in [(repeated.clone(), 2), (repeated.replace(";47", ";0047"), 0)] {
        let results = succeed(jan(&text).arg("--allow-equal-lines"));
        assert_eq!(results.matches(",false,credited").count(), paid_now);
    }
    let edited = repeated.replace("5;4713", "6;4713");
    refuse(jan(&edited).arg("--allow-equal-lines"), "has paid 5 to 11 in this run");
    assert_eq!(balance(&dev, 11), BALANCE + 16);
}

#[test]
fn a_line_is_not_paid_again_by_another_payer_once_its_first_has_left_the_file() {
    let dev = Dev::start(&[]);
    succeed(&mut table(&dev, "1;11;1;a\n1;12;2;b\n2;13;3;c", "--run jan"));
    succeed(&mut table(&dev, "5;14;4;d", ""));
    for lines in ["2;11;1;A\n2;12;2;B\n2;13;3;c", "3;12;2;B", "3;11;7;a"] {
        refuse(&mut table(&dev, lines, "--run jan"), "account 1 is no payer of this file");
    }
    refuse(&mut table(&dev, "6;14;4;D", ""), "account 5 is no payer of this file");
    assert_paid_once(&dev, 4);

    refuse(&mut table(&dev, "3;11;1;a", "--run jan"), "add --after-checking=1/2");
    succeed(&mut table(&dev, "3;11;1;a", "--run jan --after-checking=1/2"));
    succeed(&mut table(&dev, "4;11;1;a", "--run feb"));
    assert_eq!(balance(&dev, 11), BALANCE + 3);
}

#[test]
fn next_months_file_is_paid_once_it_names_the_run_before_it() {
    let dev = Dev::start(&[]);
    let payroll = |month: &str, flags| {
        table(&dev, &format!("1;11;5;{month}/e1\n1;12;6;{month}/e2\n2;13;7;{month}/e3"), flags)
    };
    succeed(&mut payroll("jan", "--run jan"));
    refuse(
        &mut payroll("jan", "--run feb --after jan"),
        "has paid this reference in the run `jan`",
    );
    refuse(&mut payroll("feb", "--run feb"), "add --after=jan");
    refuse(&mut payroll("feb", "--run jan --after jan"), "cannot come after itself");
    for _ in 0..2 {
        succeed(&mut payroll("feb", "--run feb --after jan"));
    }
    refuse(&mut payroll("FEB", "--run february --after jan"), "add --after=feb");
    succeed(&mut payroll("mar", "--run mar --after feb"));

    refuse(&mut payroll("mar", "--run apr --reuse-references"), "add --after=mar");
    for _ in 0..2 {
        succeed(&mut payroll("mar", "--run apr --after mar --reuse-references"));
    }
    assert_eq!([11, 12, 13].map(|it| balance(&dev, it) - BALANCE), [20, 24, 28]);
}

#[test]
fn next_months_file_is_not_called_paid_for_having_last_months_references() {
    let dev = Dev::start(&["--shards", "1"]);
    let staff = |payer, flags| {
        table(&dev, &format!("{payer};1{payer};5;417\n{payer};2{payer};6;418"), flags)
    };
    succeed(&mut staff(1, ""));
    refuse(&mut staff(1, "--run feb"), "1/0 has paid this reference for a file with no name");
    refuse(&mut staff(1, "--run feb --after-checking=1/2"), "for a file with no name");
    refuse(&mut staff(1, "--after-checking=1/2"), "you have confirmed");
    succeed(&mut staff(1, "--run feb --after-checking=1/2 --reuse-references"));
    for flags in ["", "--run mar", "--run mar --after feb"] {
        refuse(&mut staff(1, flags), "has paid this reference in the run `feb`");
    }

    succeed(&mut staff(2, "--run jan"));
    refuse(&mut staff(2, ""), "has paid this reference in the run `jan`");

    dev.ask("pay 3 13 5 --reference 417");
    dev.ask("pay 3 23 6 --reference 418");
    refuse(&mut staff(3, "--run feb --after-checking=3/2"), "you have confirmed");
    succeed(&mut table(&dev, "3;4;7;bonus", "--run bonus"));
    refuse(&mut staff(3, "--run feb --after bonus"), "you have confirmed");
    assert_eq!([11, 12, 13].map(|it| balance(&dev, it) - BALANCE), [10, 5, 5]);
}

/// The lines then go singly, as those of 4a168be5 did.
#[test]
fn with_no_key_window_a_run_is_paid_once_and_the_next_is_not_called_paid() {
    let dev = Dev::start(&["--shards", "1", "--set", "block.key_window_hours=0"]);
    // It leaves what a batch does.
    let key = dev.cluster().trial.unwrap().key(account(1));
    let orders = vec![
        Order::Cancel(OrderId { payer: account(1), nonce: Nonce(0) }),
        Order::Pay(transfer(1, 1, 2, 1)),
    ];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        let batch = Signed::new(client.genesis().id(), Orders(orders), &key);
        assert!(
            client
                .submit(batch, Stage::Final)
                .await
                .iter()
                .all(|it| matches!(it, Fate::Acknowledged(_)))
        );
    });
    let staff = |flags| table(&dev, "1;11;5;417\n1;12;6;418", flags);
    for flags in ["--run jan --after dec", "--run jan --after dec", "--run jan"] {
        succeed(&mut staff(flags));
    }
    refuse(&mut staff("--run feb --after jan"), "perhaps in the run before this one");
    assert_eq!([11, 12].map(|it| balance(&dev, it) - BALANCE), [5, 6]);
}

#[test]
fn a_dry_run_with_a_read_token_knows_each_batchs_file() {
    let dev = Dev::start(&["--shards", "1"]);
    let lines = Vec::from_iter((1..=100).map(|n| format!("2;13;{n};{n}"))).join("\n");
    succeed(&mut table(&dev, &lines, ""));
    succeed(&mut table(&dev, "1;11;5;a\n1;12;6;b", "--run jan"));
    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = succeed(&mut dev.command_line("token read")).trim().parse().unwrap();
    file.save(&dev.cluster_file()).unwrap();

    let results = succeed(&mut table(&dev, "1;11;5;A\n1;12;6;B", "--run jan --dry-run"));
    assert_eq!(results.matches("sent earlier").count(), 2, "{results}");
    refuse(&mut table(&dev, "2;13;100;100", "--run feb --dry-run"), "for a file with no name");
}

/// The first few lines of such a file go singly, and the others in batches.
#[test]
fn no_line_of_a_long_file_with_no_name_is_taken_for_a_named_files() {
    let dev = Dev::start(&["--shards", "1"]);
    let lines = Vec::from_iter((1..=100).map(|n| format!("1;{};{n};{n:06}", 10 + n % 10)));
    for paid_now in [100, 0] {
        let results = succeed(&mut table(&dev, &lines.join("\n"), ""));
        assert_eq!(results.matches(",false,credited").count(), paid_now);
    }
    for line in [&lines[0], &lines[99]] {
        refuse(&mut table(&dev, line, "--run feb"), "for a file with no name");
    }
    refuse(&mut table(&dev, &lines.join("\n").replace(";000", ";"), ""), "with --run NAME");
    assert_paid_once(&dev, 100);
}

/// A single payment leaves the same record as a line that an earlier release has paid.
#[test]
fn a_line_that_was_paid_outside_any_run_is_not_paid_again_with_all_its_cells_changed() {
    let dev = Dev::start(&["--shards", "1"]);
    let digits = format!("{:0<32}", "62");
    for (n, reference) in (1..).zip([&digits, "=A1", "000417", "2027-01-31"]) {
        dev.ask(&format!("pay 1 {} {n} --reference {reference}", 10 + n));
    }
    let paid = format!("1;11;1;{digits}\n1;12;2;=A1\n1;13;3;000417\n1;14;4;2027-01-31");
    for flags in ["", "--run jan"] {
        assert_eq!(succeed(&mut table(&dev, &paid, flags)).matches(",true,credited").count(), 4);
        for (old, saved, nonce) in [
            (&digits[..], "6.2E+31", 0),
            ("12;2;=A1", "19;9;payer", 1),
            ("13;3;000417", "19;9;417", 2),
            ("2027-01-31", "46418", 3),
        ] {
            let mut again = table(&dev, &paid.replace(old, saved), flags);
            refuse(&mut again, &format!("1/{nonce} has paid"));
        }
    }
    assert_paid_once(&dev, 4);
}

#[test]
fn a_runs_line_that_has_come_back_is_paid_once_more_however_it_is_spelled() {
    let dev = Dev::with_teller(&["--shards", "2"]);
    let jan = |lines| table(&dev, lines, "--run jan");
    dev.ask(&format!("account max 11 {BALANCE}"));
    let first = run(&mut jan("2;11;5;a\n2;12;6;b"));
    assert!(first.code == 3 && first.said.contains(",returned"), "{}", first.said);

    dev.ask("pay 11 13 70 --wait final");
    for (lines, paid_now) in [("2;11;5;A\n2;12;6;B", 1), ("2;11;5;a\n2;12;6;B", 0)] {
        assert_eq!(succeed(&mut jan(lines)).matches(",false,credited").count(), paid_now);
    }
    assert_eq!([11, 12].map(|it| balance(&dev, it)), [BALANCE - 70 + 5, BALANCE + 6]);
}

/// 4a168be5 paid a run's texts outside any run, as single payments are.
#[test]
fn a_line_that_was_paid_outside_any_run_is_not_paid_again_by_another_payer() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 11 5 --reference inv-a");
    dev.ask("pay 2 12 6 --reference inv-b");
    let edited = |flags| table(&dev, "3;11;5;inv-a\n2;12;6;inv-b", flags);
    refuse(&mut edited("--run jan"), "as `inv-a`, and account 1 is no payer of this file");
    assert_eq!(balance(&dev, 11), BALANCE + 5);

    succeed(&mut edited("--run jan --after-checking=1/1"));
    assert_eq!([11, 12].map(|it| balance(&dev, it) - BALANCE), [10, 6]);

    succeed(&mut table(&dev, "4;14;7;inv-c", ""));
    let named = &mut table(&dev, "5;14;7;inv-c", "--run feb");
    refuse(named, "as `inv-c`, and account 4 is no payer of this file");
    assert_eq!(balance(&dev, 14), BALANCE + 7);
}

/// 4a168be5 paid a run's values under the run's own reference, and its texts as if there were no run.
#[test]
fn what_an_earlier_build_paid_in_a_run_is_known_as_paid() {
    let dev = Dev::start(&["--shards", "1"]);
    for (payer, name) in [(1, "jan"), (2, "the-first-payroll-of-the-year")] {
        dev.ask(&format!("pay {payer} 1{payer} 5 --reference run/{name}"));
        dev.ask(&format!("pay {payer} 1{payer} 5 --reference rent"));
        let lines =
            format!("{payer};1{payer};5;rent\n{payer};1{payer};5;417\n{payer};2{payer};6;418");
        let file = |flags: &str| table(&dev, &lines, &format!("--allow-equal-lines {flags}"));
        refuse(&mut file(""), "No line has that reference");
        refuse(&mut file("--run feb"), "No line has that reference");
        let results = succeed(&mut file(&format!("--run {name}")));
        assert_eq!(results.matches(",true,credited").count(), 2, "{results}");
        assert_eq!([10, 20].map(|it| balance(&dev, it + payer) - BALANCE), [10, 6]);
    }
}

#[test]
fn a_payment_outside_any_run_holds_a_like_line_back_until_it_is_checked() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 11 1 --reference 000417");
    dev.ask("pay 1 12 2 --reference b");
    for edited in ["1;11;9;417", "1;19;1;417"] {
        refuse(&mut table(&dev, edited, "--run jan"), "add --after-checking=1/1");
    }
    succeed(&mut table(&dev, "1;11;1;000417\n1;13;3;c", "--run jan"));
    let next = |flags| table(&dev, "1;12;4;d", &format!("--run feb {flags}"));
    for flags in ["", "--after-checking=1/1", "--after-checking=1/50"] {
        refuse(&mut next(flags), "add --after-checking=1/2");
    }
    succeed(&mut next("--after-checking=1/2"));
    assert_paid_once(&dev, 4);
}

/// The hold shows that nothing has respelled the line. But a respelled copy of its file may have been paid.
#[test]
fn the_line_of_a_released_hold_is_held_back_by_payments_by_nonce_and_by_no_tellers() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let file = |payer, reference: &str, flags| {
        table(&dev, &format!("{payer};1{payer};50;{reference}"), flags)
    };
    for payer in 1..=3 {
        let hold = dev.ask(&format!("hold place {payer} 1{payer} 50 --reference invoice-1"));
        dev.ask(&format!("hold release {}", hold["id"].as_str().unwrap()));
    }
    dev.ask("transfer pay 1 11 50 --reference invoice-2");
    refuse(&mut file(1, "Invoice-2", ""), "No line has that reference");
    succeed(&mut file(1, "invoice-1", ""));
    for (payer, flags) in [(2, ""), (3, "--run jan")] {
        succeed(&mut file(payer, "INVOICE-1", flags));
        refuse(&mut file(payer, "invoice-1", ""), "No line has that reference");
    }
    assert_eq!([11, 12, 13].map(|it| balance(&dev, it) - BALANCE), [100, 50, 50]);
}

#[test]
fn a_long_run_with_a_long_name_goes_in_whole_batches_and_tries_a_line_again_that_came_back() {
    const COUNT: u64 = 9000;
    let dev = Dev::start(&[]);
    let flags = format!("--run {} --allow-equal-lines", "ä".repeat(140));
    assert_eq!(run(&mut dev.command_line("pay 1 5000 7 --reference n7")).code, 3);
    let lines = |count, start| {
        Vec::from_iter((0..count).map(|n| format!("1;{};1;{start}{n}", 10 + n % 10))).join("\n")
    };
    for (count, start) in [(COUNT / 2, "n"), (COUNT, "N"), (COUNT, "m")] {
        let ending = run(&mut table(&dev, &lines(count, start), &flags));
        assert!(ending.code == 0 && !ending.said.contains("refused"), "exit {}", ending.code);
    }
    assert_eq!([10, 17].map(|it| balance(&dev, it)), [BALANCE + COUNT / 10; 2]);
}

/// The payer has no money for the second batch, and has it back for the third.
#[test]
fn equal_lines_are_reported_as_each_has_ended() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let all = BALANCE - 1;
    let steps = [None, Some(format!("pay 1 3 {all}")), Some(format!("pay 3 1 {all}"))];
    let steps: Vec<Option<Command>> = steps.map(|it| it.map(|line| dev.command_line(&line))).into();
    let (steps, last_key) = (Mutex::new(steps.into_iter()), Mutex::new(None));
    // A payment takes the nonce of the batch that it comes before, so that batch is put together again.
    let is_overtaken = Mutex::new(false);
    proxy.edit(move |_, request| {
        let Request::Keys(lookup) = request else { return };
        let key = Some(lookup.keys[0].0);
        if std::mem::replace(&mut *last_key.lock().unwrap(), key) != key
            && !std::mem::take(&mut *is_overtaken.lock().unwrap())
            && let Some(Some(mut command)) = steps.lock().unwrap().next()
        {
            *is_overtaken.lock().unwrap() = true;
            succeed(command.env("TMPDIR", "absent"));
        }
    });
    let lines = Vec::from_iter((0..30).map(|n| format!("1;2;1;{}", 10_000 + n))).join("\n");
    drop(table(&dev, &lines, ""));
    let mut pay = proxy.kedge("pay --file payouts.csv --run jan --allow-equal-lines --timeout 100");
    let results = String::from_utf8(pay.output().unwrap().stdout).unwrap();
    let [credited, declined] =
        [",credited\n", ",declined"].map(|it| results.matches(it).count() as u64);
    assert!(declined > 0 && credited > 1 && credited + declined == 30, "{results}");
    assert_eq!(balance(&dev, 2), BALANCE + credited, "{results}");
}
