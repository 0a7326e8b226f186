//! After `kedge bench`, the ledger is exactly what its outcomes file says. No test here asks for
//! any speed.

use std::{
    collections::BTreeMap,
    fs,
    process::Stdio,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{self, ACCOUNTS, BALANCE, Dev, Lines, Process, kedge, refuse, succeed};

/// Each account's balance and nonce, worked out with none of the bench's own code.
#[derive(Debug, PartialEq)]
struct Books(BTreeMap<u64, (i128, u64)>);

impl Books {
    fn export(dev: &Dev, flags: &[&str]) -> Self {
        let text = succeed(dev.kedge(&["export"]).args(flags));
        let rows = rows(&text, "account,balance,nonce");
        let entry =
            |row: &Vec<String>| (number(&row[0]), (number(&row[1]).into(), number(&row[2])));
        assert!(rows.is_sorted_by_key(|row| number(&row[0])));
        Self(rows.iter().map(entry).collect())
    }

    fn apply(&mut self, outcomes: &[Vec<String>]) {
        for row in outcomes {
            let (payer, payee, amount) = (number(&row[1]), number(&row[2]), number(&row[3]));
            assert_ne!(row[4], "unknown");
            self.0.get_mut(&payer).unwrap().1 += u64::from(row[4] != "refused");
            if row[4] == "credited" {
                self.0.get_mut(&payer).unwrap().0 -= i128::from(amount);
                self.0.get_mut(&payee).unwrap().0 += i128::from(amount);
            }
        }
    }
}

fn number(text: &str) -> u64 {
    text.parse().unwrap()
}

fn rows(text: &str, header: &str) -> Vec<Vec<String>> {
    assert_eq!(text.lines().next(), Some(header));
    text.lines().skip(1).map(|line| line.split(',').map(String::from).collect()).collect()
}

fn ask(dev: &Dev, line: &str) -> Value {
    let mut command = dev.kedge(&line.split(' ').collect::<Vec<_>>());
    serde_json::from_str(&succeed(command.arg("--json").current_dir(dev.path()))).unwrap()
}

fn read_outcomes(dev: &Dev, name: &str) -> Vec<Vec<String>> {
    let text = fs::read_to_string(dev.path().join(name)).unwrap();
    rows(&text, "at_us,from,to,amount,outcome,acked_us,final_us,credited_us")
}

/// Runs a bench, and checks an export that is taken straight afterwards against its outcomes.
fn bench(dev: &Dev, flags: &str) -> (Value, Vec<Vec<String>>) {
    let mut books = Books::export(dev, &[]);
    let report = ask(dev, &format!("bench --outcomes outcomes.csv {flags}"));
    let (after, outcomes) = (Books::export(dev, &[]), read_outcomes(dev, "outcomes.csv"));
    books.apply(&outcomes);
    assert_eq!(after, books);

    assert_eq!(report["offered"], outcomes.len());
    assert!(outcomes.is_sorted_by_key(|row| number(&row[0])));
    for outcome in ["credited", "declined", "busy", "returned", "refused", "unknown"] {
        assert_eq!(report[outcome], outcomes.iter().filter(|row| row[4] == outcome).count());
    }
    (report, outcomes)
}

fn write_trace(dev: &Dev, lines: impl IntoIterator<Item = impl ToString>) {
    let lines: Vec<_> = lines.into_iter().map(|line| line.to_string()).collect();
    let text = format!("at_us,from,to,amount\n{}\n", lines.join("\n"));
    fs::write(dev.path().join("trace.csv"), text).unwrap();
}

fn audit_every_height(dev: &Dev) {
    let newest = ask(dev, "audit")["height"].as_u64().unwrap();
    let mut in_flight = 0;
    for height in (0..=newest).step_by(newest as usize / 30 + 1) {
        let audit = ask(dev, &format!("audit --at {height}"));
        let figure = |name: &str| audit[name].as_u64().unwrap();
        let sum = |name: &str| crate::common::money(&audit[name]);
        assert_eq!((&audit["ok"], figure("height")), (&json!(true), height));
        assert_eq!(sum("balances") + sum("in_flight"), sum("supply"));
        let books = Books::export(dev, &["--at", &height.to_string()]);
        let in_accounts = sum("balances") + sum("moving_balances");
        assert_eq!(books.0.values().map(|it| it.0).sum::<i128>(), in_accounts.into());
        assert_eq!(books.0.len() as u64, figure("accounts"));
        in_flight += sum("in_flight");
    }
    assert!(in_flight > 0, "no height in the middle of the run was audited");
}

#[test]
fn every_payment_completes_and_the_books_balance_at_every_height_also_after_a_restart() {
    let mut dev = Dev::start(&[]);
    let (report, outcomes) = bench(&dev, "--workload peak --rate 300 --seconds 2 --seed 1");
    assert_eq!(report["credited"], report["offered"]);
    for stage in ["ack_ms", "final_ms", "credit_ms"] {
        let figures = ["p50", "p99", "p999", "max", "worst_shard_p99"];
        assert!(figures.iter().all(|figure| report[stage][figure].is_f64()), "{report}");
    }
    assert!(report["proof_cpu_ms_per_block"].as_f64().unwrap() >= 5.0);
    assert!(report["blocks_per_shard_per_s"].is_f64() && report["refusals"].is_u64());
    for row in outcomes {
        let [due, payer, payee, acked, finalized, credited] =
            [0, 1, 2, 5, 6, 7].map(|at| number(&row[at]));
        assert!(due <= acked && acked <= finalized, "{row:?}");
        assert!(if payer % 2 == payee % 2 { credited == acked } else { credited >= finalized });
    }
    audit_every_height(&dev);

    let before = Books::export(&dev, &[]);
    assert!(dev.stop(Signal::TERM).success());
    dev.resume(&[]);
    assert_eq!(Books::export(&dev, &[]), before);
    audit_every_height(&dev);
    let (report, _) = bench(&dev, "--workload peak --rate 300 --seconds 1 --seed 1");
    assert_eq!((&report["credited"], &report["conflicts"]), (&report["offered"], &json!(0)));
}

#[test]
fn every_workload_runs_on_one_ledger_and_passes_its_own_check() {
    let dev = Dev::start(&["--custodial", "--no-teller", "--balance", "500"]);
    for workload in ["scatter", "bulk", "hot-payer", "hot-merchant"] {
        let (report, _) =
            bench(&dev, &format!("--workload {workload} --rate 800 --seconds 0.5 --check"));
        assert_eq!(report["credited"], report["offered"]);
        assert_eq!(
            (&report["check"]["ok"], &report["check"]["accounts"]),
            (&json!(true), &json!(ACCOUNTS + 1))
        );
    }
    let flags = ["bench", "--workload", "peak", "--rate", "100", "--seconds", "0.5", "--check"];
    assert!(
        succeed(&mut dev.kedge(&flags)).contains("balances and nonces are what the outcomes imply")
    );
}

#[test]
fn a_trace_gets_the_ledgers_own_answer_to_each_line() {
    let dev = Dev::start(&[]);
    let lines = [
        (format!("0,1,3,{BALANCE}"), "credited"),
        ("0,1,3,1".into(), "declined"),
        ("10,0,5,7".into(), "credited"),
        ("10,2,2,5".into(), "credited"),
        ("20,2,1000,5".into(), "declined"),
        ("20,2,1001,5".into(), "returned"),
        (format!("30,4,5,{}", u64::MAX), "declined"),
    ];
    write_trace(&dev, lines.iter().map(|(line, _)| line));
    let (report, outcomes) = bench(&dev, "--trace trace.csv --check");
    for ((line, outcome), row) in lines.iter().zip(&outcomes) {
        assert_eq!((&row[..4].join(","), row[4].as_str()), (line, *outcome));
        assert_eq!((row[6].is_empty(), row[7].is_empty()), (false, *outcome != "credited"));
    }
    assert_eq!(report["credit_ms"]["count"], 1);

    write_trace(&dev, ["0,7,8,1", "5,7,8,0"]);
    refuse(dev.kedge(&["bench", "--trace", "trace.csv"]).current_dir(dev.path()), "line 3");
    assert_eq!(ask(&dev, "balance 7")["accounts"][0]["nonce"], 0);
    refuse(
        &mut dev.kedge(&["bench", "--workload", "bulk", "--rate", "1", "--seconds", "1"]),
        "--custodial",
    );
}

#[test]
fn nonces_that_are_acknowledged_and_not_anchored_are_not_used_again() {
    let dev = Dev::start(&["--shards", "1"]);
    ask(&dev, "proof-cost 3000");
    write_trace(&dev, ["0,1,2,1", "0,1,2,1"]);
    ask(&dev, "pay 1 2 1 --wait acknowledged");
    ask(&dev, "proof-cost 5");
    let report = ask(&dev, "bench --trace trace.csv");
    assert_eq!((&report["credited"], &report["conflicts"]), (&json!(2), &json!(0)));
    assert_eq!(Books::export(&dev, &[]).0[&1], (i128::from(BALANCE) - 3, 3));
}

#[test]
fn payments_that_are_given_up_leave_no_trace_and_no_gap() {
    let dev = Dev::start(&["--set", "limits.pending_orders=2"]);
    write_trace(
        &dev,
        (0..3000).map(|at| {
            format!("{},{},{},{}", at / 1000 * 200_000, 1 + at % 7, 20 + at % 3, 1 + at % 11)
        }),
    );
    let (report, _) = bench(&dev, "--trace trace.csv --give-up-ms 300 --check");
    assert!(report["refused"].as_u64() > Some(0), "{report}");
    assert_eq!(report["credit_ms"]["max"], Value::Null);
}

#[test]
fn a_record_keeps_the_audits_the_ledger_and_the_build_even_if_the_check_fails() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "100", "--set", "block.interval_ms=70"]);
    let audit = |name| fs::write(dev.path().join(name), ask(&dev, "audit").to_string()).unwrap();
    let settings = "--settings-from nodes/shard-0-0/node.toml";
    audit("before.json");
    let plan = "--workload peak --rate 100 --seconds 1 --check --histograms part.json";
    let whole = ask(&dev, &format!("bench {plan} {settings}"));
    audit("after.json");
    let merge = |after| {
        let line = format!("bench-merge part.json --json {settings} --audits before.json {after}");
        let mut command = kedge(line.split(' ').collect::<Vec<_>>());
        let output = command.current_dir(dev.path()).output().unwrap();
        (output.status.success(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };

    let version = succeed(&mut kedge(["--version"]));
    assert_eq!(whole["check"]["audit"]["ok"], true);
    for (after, is_right) in [("after.json", true), ("before.json", false)] {
        let (succeeded, merged) = merge(after);
        assert_eq!((succeeded, &merged["audits"]["ok"]), (is_right, &json!(is_right)));
        assert_eq!(merged["audits"]["after"]["accounts"], 101);
        for record in [&whole, &merged] {
            assert!(version.contains(&format!("({})", record["commit"].as_str().unwrap())));
            assert_eq!([&record["run"]["nodes"], &record["run"]["accounts"]], [10, 100]);
            assert_eq!(record["settings"]["block"]["interval_ms"], 70);
            assert_eq!(record["settings"].get("listen"), None);
        }
    }
}

#[test]
fn the_parts_of_a_census_add_up_to_the_audit() {
    let dev = Dev::start(&["--shards", "2", "--accounts", "100"]);
    let audit = ask(&dev, "audit");
    let parts = [1, 2, 3].map(|part| ask(&dev, &format!("bench-census --part {part}/3")));
    let number = |json: &Value, field: &str, radix| {
        u128::from_str_radix(json[field].to_string().trim_matches('"'), radix).unwrap()
    };
    for (field, radix) in [("accounts", 10), ("balances", 10), ("fingerprint", 16)] {
        let sum = parts.iter().map(|part| number(part, field, radix)).fold(0, u128::wrapping_add);
        assert_eq!(sum, number(&audit, field, radix), "{field}");
    }
    assert_eq!(parts[2]["accounts"], 0, "there is no third shard");
}

#[test]
fn the_parts_of_a_split_run_send_the_whole_plan_between_them() {
    let dev = Dev::start(&[]);
    let plan = "--workload scatter --rate 300 --seconds 1 --seed 7";
    let (whole, expected) = bench(&dev, plan);
    fs::write(dev.path().join("before.csv"), succeed(&mut dev.kedge(&["export"]))).unwrap();

    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + Duration::from_secs(3);
    std::thread::scope(|scope| {
        for part in 1..=3 {
            let files = format!("--histograms {part}.json --outcomes {part}.csv");
            let line =
                format!("bench {plan} --part {part}/3 --start-at {} {files}", start.as_secs());
            let mut command = dev.kedge(&line.split(' ').collect::<Vec<_>>());
            command.current_dir(dev.path());
            scope.spawn(move || succeed(&mut command));
        }
    });
    let planned = |rows: Vec<Vec<String>>| {
        let mut lines: Vec<_> = rows.iter().map(|row| row[..5].join(",")).collect();
        lines.sort();
        lines
    };
    let sent = ["1.csv", "2.csv", "3.csv"].map(|name| read_outcomes(&dev, name)).concat();
    assert_eq!(planned(sent), planned(expected));

    let merge = |files: &[&str]| {
        let mut command = kedge(["bench-merge", "--json"]);
        command.args(files).current_dir(dev.path());
        command
    };
    let merged: Value =
        serde_json::from_str(&succeed(&mut merge(&["3.json", "1.json", "2.json"]))).unwrap();
    for figure in ["offered", "credited", "cross_shard_share"] {
        assert_eq!(merged[figure], whole[figure]);
    }
    refuse(&mut merge(&["1.json", "2.json"]), "exactly once");
    let write = |name, text: String| fs::write(dev.path().join(name), text).unwrap();
    write("audit.json", r#"{"ok": true, "fingerprint": "0"}"#.into());
    let audited = ["1.json", "2.json", "3.json", "--audits", "audit.json", "audit.json"];
    refuse(&mut merge(&audited), "not what the outcomes imply");
    let mut part: Value =
        serde_json::from_slice(&fs::read(dev.path().join("1.json")).unwrap()).unwrap();
    part["counts"]["unknown"] = 2.into();
    write("1.json", part.to_string());
    refuse(&mut merge(&audited), "the outcome of 2 payments is unknown");

    assert_eq!(ask(&dev, "reconcile --before before.csv 1.csv 2.csv 3.csv")["mismatches"], 0);
    let mut one_short = dev.kedge(&["reconcile", "--before", "before.csv", "1.csv", "2.csv"]);
    refuse(one_short.current_dir(dev.path()), "not what the outcomes imply");
}

/// No proof of this cost ends during a test.
const STALL: &str = "proof-cost 600000";

/// Ends a [`STALL`] in three seconds. A proof of that cost could take a starved prover minutes.
fn end_stall_soon(dev: &Dev) {
    thread::sleep(Duration::from_secs(3));
    dev.ask("proof-cost 5");
}

#[test]
fn reconcile_goes_by_payments_that_are_acknowledged_and_not_yet_anchored() {
    let dev = Dev::start(&["--shards", "1"]);
    let write = |name, text: String| fs::write(dev.path().join(name), text).unwrap();
    write("before.csv", succeed(&mut dev.kedge(&["export"])));
    let header = "at_us,from,to,amount,outcome,acked_us,final_us,credited_us";
    write("paid.csv", format!("{header}\n0,1,3,5,credited,9,,9\n"));
    let pay_and = |reconcile: &dyn Fn(&str)| {
        dev.ask(STALL);
        dev.ask("pay 1 3 5 --wait acknowledged");
        thread::scope(|scope| {
            scope.spawn(|| end_stall_soon(&dev));
            reconcile("reconcile --before before.csv paid.csv");
        });
    };
    pay_and(&|line| assert_eq!(dev.ask(line)["mismatches"], 0));
    pay_and(&|line| refuse(&mut dev.command_line(line), "not what the outcomes imply"));
}

#[test]
fn a_check_goes_by_payments_that_the_drain_did_not_see_anchored() {
    let dev = Dev::start(&["--shards", "1"]);
    fs::write(dev.path().join("trace.csv"), "at_us,from,to,amount\n0,1,3,5\n").unwrap();
    dev.ask(STALL);
    let report = thread::scope(|scope| {
        scope.spawn(|| {
            let is_paid = || dev.ask("balance 1")["accounts"][0]["nonce"] == 1;
            common::eventually("the payment is made", || is_paid().then_some(()));
            thread::sleep(Duration::from_secs(5));
            end_stall_soon(&dev);
        });
        dev.ask("bench --trace trace.csv --drain-seconds 5 --check")
    });
    assert_eq!((&report["credited"], &report["check"]["ok"]), (&json!(1), &json!(true)));
}

#[test]
fn a_shard_that_is_down_at_the_start_holds_up_only_its_own_payments() {
    let dev = Dev::start(&[]);
    write_trace(&dev, ["0,1,3,5", "0,2,4,5"]);
    bench(&dev, "--trace trace.csv");
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-1-{seat}")));
    members.iter().for_each(|member| member.signal(Signal::STOP));
    let report = ask(&dev, "bench --trace trace.csv --give-up-ms 5000 --outcomes down.csv");
    assert_eq!(read_outcomes(&dev, "down.csv")[0][4], "refused");
    assert_eq!((&report["credited"], &report["unknown"]), (&json!(1), &json!(0)));

    let mut command = dev.kedge(&["bench", "--trace", "trace.csv"]);
    let command = command.current_dir(dev.path()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut held = Process(command.spawn().unwrap());
    Lines::of(held.0.stderr.take().unwrap()).expect("shard 1 does not answer");
    members.iter().for_each(|member| member.signal(Signal::CONT));
    assert!(held.wait().success());
    let books = Books::export(&dev, &[]);
    assert_eq!([1, 2].map(|payer| books.0[&payer].1), [2, 3]);
}

#[test]
fn a_ledger_grows_under_load_and_every_balance_is_right_at_every_height() {
    let dev = Dev::start(&[]);
    let mut books = Books::export(&dev, &[]);
    // The load goes on for as long as the growing does, from clients that know of two shards only.
    fs::copy(dev.cluster_file(), dev.path().join("old.toml")).unwrap();
    let load = "bench --cluster old.toml --workload scatter --rate 200 --seconds 2 \
                --drain-seconds 120 --outcomes outcomes.csv";
    let mut grow = kedge(["dev-grow", "--shards", "4", "--dir"]);
    let mut growing = Process(grow.arg(dev.path()).spawn().unwrap());
    let mut has_ended = false;
    while !has_ended {
        has_ended = growing.0.try_wait().unwrap().is_some();
        succeed(kedge(load.split_whitespace()).current_dir(dev.path()));
        let outcomes = read_outcomes(&dev, "outcomes.csv");
        assert!(outcomes.iter().all(|row| row[4] == "credited"));
        books.apply(&outcomes);
    }
    assert!(growing.wait().success());
    assert_eq!(Books::export(&dev, &[]), books);
    audit_every_height(&dev);

    let status = common::glance(&mut dev.command_line("status --json"));
    let status: Value = serde_json::from_str(&status).unwrap();
    let has_blocks = |shard: &Value| shard["anchored"].as_u64() > Some(0);
    assert_eq!(status["shards"].as_array().unwrap().iter().filter(|it| has_blocks(it)).count(), 4);
}

#[test]
fn each_payment_brings_its_share_of_reads_and_all_are_answered() {
    let dev = Dev::with_teller(&["--custodial"]);
    for way in ["", " --keyed"] {
        let flags = "--workload peak --rate 100 --seconds 1 --reads 2,1,0.1 --check";
        let report = ask(&dev, &format!("bench {flags}{way}"));
        let offered = report["offered"].as_f64().unwrap();
        for (kind, share) in [("balance_ms", 2.0), ("status_ms", 1.0), ("statement_ms", 0.1)] {
            assert_eq!(
                report[kind]["count"].as_f64(),
                Some((offered * share).round()),
                "{kind}{way}"
            );
            assert!(report[kind]["max"].is_number(), "{kind}{way}: {report}");
        }
    }
}

#[test]
fn a_marketplace_captures_each_hold_for_three_payees_in_two_currencies() {
    let dev = Dev::with_teller(&["--custodial"]);
    let flags = "bench --workload marketplace --rate 200 --seconds 1 --check";
    let report = ask(&dev, &format!("{flags} --keyed --outcomes market.csv"));
    assert_eq!((&report["check"]["ok"], &report["check"]["in_doubt"]), (&true.into(), &0.into()));
    assert_eq!(report["credited"], report["offered"]);

    let rows = kedge_load::Row::read(&dev.path().join("market.csv")).unwrap();
    let payments = Vec::from_iter(rows.map(|row| row.unwrap().payment));
    let mut is_trial = Vec::new();
    for [hold, legs @ ..] in payments.as_chunks::<4>().0 {
        assert_eq!(hold.amount.0, legs.iter().map(|leg| leg.amount.0).sum::<u64>());
        assert!(legs.iter().all(|leg| leg.payer == hold.payer && leg.payee != hold.payer));
        is_trial.push(hold.payer.get() < 1 << 20);
    }
    assert!(is_trial.contains(&true) && is_trial.contains(&false));
}

#[test]
fn payments_and_reads_by_name_reach_the_accounts_that_were_opened_for_them() {
    let dev = Dev::with_teller(&["--custodial"]);
    let flags = "bench --workload scatter --rate 200 --seconds 1 --reads 1,1,0.1 --check";
    let report = ask(&dev, &format!("{flags} --keyed --by-name 100 --outcomes named.csv"));
    assert_eq!((&report["check"]["ok"], &report["credited"]), (&true.into(), &report["offered"]));
    assert!(["balance_ms", "status_ms"].iter().all(|it| report[it]["max"].is_number()), "{report}");
    let mut rows = kedge_load::Row::read(&dev.path().join("named.csv")).unwrap();
    assert!(rows.all(|row| row.unwrap().payment.payer.get() >= 1 << 20));
}
