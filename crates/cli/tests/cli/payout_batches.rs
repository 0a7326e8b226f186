//! A long file goes in batches, and `kedge pay --file` keeps every promise that it makes for a short one.

use std::{
    collections::BTreeMap,
    fs,
    process::{Command, Stdio},
    sync::Mutex,
    thread,
};

use kedge_client::Client;
use kedge_ledger::{Record, testing::account};
use kedge_service::{Cursor, MAX_PAGE, Refusal, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    common::{BALANCE, Dev, Lines, PATIENCE, Process, eventually, succeed},
    proxy::{Proxy, balance, run},
};

/// Writes a file in which payout `n` gives 1 from account 1 to one of ten payees, on both shards.
fn write(dev: &Dev, name: &str, numbers: impl Iterator<Item = u64>) {
    let lines: String = numbers.map(|n| format!("1\t{}\t1\tn{n}\n", 10 + n % 10)).collect();
    fs::write(dev.path().join(name), format!("payer\tpayee\tamount\treference\n{lines}")).unwrap();
}

/// The nonce of each payment that account 1 has made to those payees, by its number. None may be there twice.
fn paid(dev: &Dev) -> BTreeMap<u64, u64> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        let (mut paid, mut from) = (BTreeMap::new(), Cursor::default());
        loop {
            let page = client.statement(account(1), from, MAX_PAGE).await.unwrap();
            for line in &page.items {
                if let Record::Paid(it) | Record::Sent(it, _) = line.recorded.record
                    && it.payee.get() >= 10
                {
                    let text = str::from_utf8(&it.reference.0).unwrap().trim_end_matches('\0');
                    let before = paid.insert(text[1..].parse().unwrap(), it.nonce.0);
                    assert_eq!(before, None, "{text} is paid twice");
                }
            }
            if !page.more {
                return paid;
            }
            from = page.next;
        }
    })
}

/// Runs `command` once the first batch has been put together, and before it reaches the ledger.
fn before_first_batch(proxy: &Proxy, command: Command) {
    let command = Mutex::new(Some(command));
    proxy.edit(move |_, request| {
        if matches!(request, Request::Keys(_))
            && let Some(mut command) = command.lock().unwrap().take()
        {
            succeed(command.env("TMPDIR", "absent"));
        }
    });
}

#[test]
fn each_line_gets_its_own_nonce_and_outcome_in_the_files_order() {
    let dev = Dev::start(&[]);
    for (count, stage, news) in
        [(3000, "acknowledged", 3000), (6000, "final", 3000), (12_000, "credited", 6000)]
    {
        write(&dev, "due.csv", (0..count).map(|n| n * 7 % count));
        let told = dev.ask(&format!("pay --file due.csv --allow-equal-lines --wait {stage}"));
        assert_eq!([&told["paid"], &told["paid_earlier"]], [news, count - news]);
        let paid = paid(&dev);
        for (n, line) in (0..).zip(told["lines"].as_array().unwrap()) {
            assert_eq!([&line["line"], &line["nonce"]], [n + 2, paid[&(n * 7 % count)]]);
            assert!(stage != "credited" || line["outcome"] == "credited", "{line}");
        }
    }
    assert_eq!([10, 11].map(|payee| balance(&dev, payee)), [BALANCE + 1200; 2]);
}

#[test]
fn runs_that_are_killed_or_overlap_pay_nobody_twice_while_the_payer_moves_and_its_leader_dies() {
    const COUNT: u64 = 20_000;
    let dev = Dev::start(&[]);
    let command = |name: &str| {
        let mut command = dev.command_line(&format!("pay --file {name} --allow-equal-lines"));
        // As on several machines, they take no turns.
        command.env("TMPDIR", "absent").stdout(Stdio::null());
        command
    };
    for (name, stride) in [("a", 1), ("b", COUNT - 1), ("c", 7)] {
        write(&dev, name, (0..COUNT).map(|n| n * stride % COUNT));
        let mut killed = Process(command(name).stderr(Stdio::piped()).spawn().unwrap());
        let said = Lines::of(killed.0.stderr.take().unwrap());
        (0..3).for_each(|_| drop(said.expect("batch 1/")));
    }
    thread::scope(|scope| {
        let before = balance(&dev, 1);
        for mut command in ["a", "b", "c"].map(command) {
            scope.spawn(move || succeed(&mut command));
        }
        let leader = eventually("there is a leader", || {
            dev.status_with_leaders()["shards"][1]["leader"].as_str().map(|name| dev.node(name))
        });
        eventually("they are paying", || (balance(&dev, 1) < before).then_some(()));
        leader.kill();
        dev.ask("move 1 --to 0");
    });
    assert!(paid(&dev).into_keys().eq(0..COUNT));
}

#[test]
fn a_batch_that_is_overtaken_by_a_payment_with_no_key_does_not_pay_it_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    for (count, reference, code) in [(100, "n7", 0), (200, "N107", 6)] {
        write(&dev, "due.csv", 0..count);
        let single = format!("pay 1 17 1 --reference {reference}");
        before_first_batch(&proxy, dev.command_line(&single));
        let ending = run(&mut proxy.kedge("pay --file due.csv --allow-equal-lines --timeout 100"));
        assert_eq!(ending.code, code, "{ending}");
    }
    assert!(paid(&dev).into_keys().take(100).eq(0..100));
}

/// A restore goes by the last nonce that was printed for a line, so that must be in the line's own batch.
#[test]
fn lines_that_a_batch_declines_are_paid_by_a_later_run_and_make_no_printed_nonce_too_high() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    write(&dev, "due.csv", 0..300);
    before_first_batch(&proxy, dev.command_line(&format!("pay 1 3 {}", BALANCE - 100)));
    let output = proxy
        .kedge("pay --file due.csv --allow-equal-lines --timeout 100 --json")
        .output()
        .unwrap();
    let told: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &told["paid"]), (Some(3), &100.into()));
    assert_eq!(told["lines"][100]["outcome"], "declined: insufficient funds");

    let next = dev.ask("balance 1")["accounts"][0]["nonce"].as_u64().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    let printed = said.split("sending 1/").skip(1).map(|it| it.split(',').next().unwrap());
    assert!(printed.map(|nonce| nonce.parse::<u64>().unwrap()).max().unwrap() < next);

    dev.ask("pay 3 1 200");
    assert_eq!(dev.ask("pay --file due.csv --allow-equal-lines")["paid"], 200);
    assert!(paid(&dev).into_keys().eq(0..300));
}

#[test]
fn a_ledger_that_takes_no_batches_is_paid_line_by_line() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    proxy.fail(|_, request| {
        matches!(request, Request::Keys(_) | Request::Bulk(_)).then(|| Refusal::Unsupported.into())
    });
    write(&dev, "due.csv", 0..60);
    for earlier in [false, true] {
        let results =
            succeed(&mut proxy.kedge("pay --file due.csv --allow-equal-lines --timeout 100"));
        assert_eq!(results.matches(&format!(",{earlier},credited\n")).count(), 60);
    }
    assert!(paid(&dev).into_iter().eq((0..60).zip(0..)));

    for (lines, flags) in [("2;3;5;a\n2;4;6;b", ""), ("5;3;7;c\n5;4;8;c", "--reuse-references")] {
        fs::write(dev.path().join("run.csv"), format!("payer;payee;amount;reference\n{lines}\n"))
            .unwrap();
        for _ in 0..2 {
            succeed(
                proxy
                    .kedge("pay --file run.csv --run jan --timeout 100")
                    .args(flags.split_whitespace()),
            );
        }
    }
    assert_eq!([3, 4].map(|payee| balance(&dev, payee) - BALANCE), [12, 14]);
}

#[test]
fn lines_for_a_stopped_shard_are_left_in_flight_and_found_by_the_next_run() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    let members = || Vec::from_iter((0..5).map(|seat| dev.node(&format!("shard-0-{seat}"))));
    let to_stop = members();
    proxy.edit(move |_, request| {
        if matches!(request, Request::Keys(_)) {
            to_stop.iter().for_each(|member| member.signal(Signal::STOP));
        }
    });
    write(&dev, "due.csv", 0..82);
    let ending = run(&mut proxy.kedge("pay --file due.csv --allow-equal-lines --timeout 10"));
    members().iter().for_each(|member| member.signal(Signal::CONT));
    let in_flight = ending.said.matches(",in flight\n").count();
    assert!(ending.code == 5 && (40..=41).contains(&in_flight), "{ending}");
    assert_eq!(dev.ask("pay --file due.csv --allow-equal-lines")["paid_earlier"], 82);
}
