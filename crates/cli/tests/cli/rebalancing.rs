//! Buckets move by their load, and off a shard, while payments go on.

use std::{fmt::Write, fs, process::Stdio};

use kedge_client::Client;
use kedge_ledger::{ShardId, testing::account};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::common::{Dev, Lines, Process, eventually, refuse};

/// They are all on shard 0 of three at first, each in a bucket of its own.
fn hot_accounts() -> Vec<u64> {
    (1..=200).map(|it| it * 3).collect()
}

/// Sends 1,000 payments among the hot accounts in four seconds, and then checks every balance.
fn start_load(dev: &Dev) -> Process {
    let (hot, mut trace) = (hot_accounts(), String::from("at_us,from,to,amount\n"));
    for turn in 0..1000 {
        let (from, to) = (hot[turn % 200], hot[(turn * 7 + 1) % 200]);
        writeln!(trace, "{},{from},{to},{}", turn * 4000, 1 + turn % 9).unwrap();
    }
    fs::write(dev.path().join("trace.csv"), trace).unwrap();
    let mut bench = dev.command_line("bench --trace trace.csv --drain-seconds 100 --check --json");
    Process(bench.stdout(Stdio::piped()).spawn().unwrap())
}

fn finish_load(mut bench: Process) {
    let report: Value = serde_json::from_reader(bench.0.stdout.take().unwrap()).unwrap();
    assert!(bench.wait().success() && report["credited"] == 1000, "{report}");
}

/// By shard, how many of the hot accounts it has, and how many buckets.
fn holdings(dev: &Dev) -> Vec<(usize, usize)> {
    let survey = async { Client::connect(&dev.cluster()).unwrap().survey().await };
    let map = Runtime::new().unwrap().block_on(survey).unwrap().map;
    let count = |shard| {
        let hot = hot_accounts().into_iter().filter(|&it| map.shard_of(account(it)) == shard);
        (hot.count(), map.lines().filter(|it| it.1.shard == shard).count())
    };
    ShardId::first(3).map(count).collect()
}

#[test]
fn a_hot_shards_load_is_spread_and_stays_so_and_a_shard_is_emptied_in_two_runs() {
    let dev = Dev::start(&["--shards", "3", "--accounts", "600"]);
    let by_load = "rebalance --by-load --seconds 3600";
    refuse(&mut dev.command_line(by_load), "raise --seconds");
    refuse(&mut dev.command_line("rebalance --without 3"), "there is no shard 3");
    refuse(&mut dev.command_line("rebalance --without 0 --without 1 --without 2"), "no shard to");

    finish_load(start_load(&dev));
    let bench = start_load(&dev);
    let first = dev.ask(by_load);
    assert!(first["loads"][0]["before"].as_f64() > Some(2.99), "{first}");
    finish_load(bench);
    let spread = holdings(&dev);
    assert!(spread.iter().all(|it| it.0 as f64 <= 1.25 * 200.0 / 3.0), "{spread:?}");
    assert_eq!(dev.ask(by_load)["moved"], 0);
    refuse(&mut dev.command_line("rebalance"), "placed by load");
    assert_eq!(holdings(&dev), spread);

    let bench = start_load(&dev);
    let mut stopped = dev.command_line("rebalance --without 1 --wave 1");
    let mut stopped = Process(stopped.stderr(Stdio::piped()).spawn().unwrap());
    Lines::of(stopped.0.stderr.take().unwrap()).expect("buckets moved");
    drop(stopped);
    dev.ask("rebalance --without 1 --wave 1000");
    finish_load(bench);
    let buckets = || Vec::from_iter(holdings(&dev).into_iter().map(|it| it.1));
    eventually("shard 1 is empty", || (buckets() == [2048, 0, 2048]).then_some(()));
    assert_eq!(dev.ask("rebalance --without 1 --plan")["plan"], json!([]));

    dev.ask("rebalance --by-count --wave 1000");
    assert!(buckets().iter().all(|it| it.abs_diff(1365) <= 1));
    dev.ask("move 3 --to 1");
    dev.ask("move 6 --to 1");
    dev.ask("rebalance");
}

/// With one bucket at a time, it would run for an hour.
#[test]
fn a_rebalance_fails_once_another_command_fills_the_shard_that_it_empties() {
    let dev = Dev::start(&["--shards", "3"]);
    let mut emptying = dev.command_line("rebalance --without 1 --wave 1");
    let mut emptying = Process(emptying.stderr(Stdio::piped()).spawn().unwrap());
    let said = Lines::of(emptying.0.stderr.take().unwrap());
    said.expect("buckets moved");
    dev.ask("move 3 --to 2");
    dev.ask("move 6 --to 1");
    said.expect("another command has moved bucket 6 to shard 1");
    assert_eq!(emptying.wait().code(), Some(1));
    assert_eq!(dev.ask("move 3 --to 2")["epoch"], 1);
}
