//! A key window that is lengthened over blocks whose keys have left the disks.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    common::{BALANCE, Dev, eventually, glance, money, refuse, succeed},
    tellers::Teller,
};

/// One shard with small files, and these settings too.
fn start(settings: &[&str]) -> Dev {
    let small = [
        "objects.sync_ms=300",
        "store.archive_segment_heights=2",
        "store.index_file_heights=8",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let flags = small.iter().chain(settings).flat_map(|it| ["--set", it]);
    Dev::with_teller(&Vec::from_iter(flags.chain(["--shards", "1"])))
}

fn set_window(dev: &mut Dev, hours: u32) {
    dev.stop(Signal::TERM);
    dev.resume(&["--set", &format!("block.key_window_hours={hours}")]);
}

fn pay_keys(dev: &Dev, keys: u64) -> Vec<String> {
    let teller = Teller::start(&dev.path().join("teller"));
    (0..keys).map(|key| eventually("a key has its outcome", || teller.pay(key))).collect()
}

/// Closes the window, and pays by nonce until no member has a file of keys for the blocks so far.
fn lose_keys(dev: &mut Dev) {
    let statement = dev.ask("statement 2 --newest-first --limit 1");
    let place = statement["lines"][0]["place"].as_str().unwrap();
    let last: u64 = place.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap();
    set_window(dev, 0);
    let first_of = |file: fs::DirEntry| -> Option<u64> {
        file.file_name().to_str()?.strip_prefix("index-keys-")?.split('-').next()?.parse().ok()
    };
    for node in dev.nodes().into_iter().filter(|it| it.name.starts_with("shard-0")) {
        eventually("the keys have left the disk", || {
            dev.ask("pay 3 4 1 --wait final");
            let files = fs::read_dir(&node.data_dir).unwrap().flatten();
            files.filter_map(first_of).min().filter(|&first| first > last)
        });
    }
}

#[test]
fn a_longer_window_takes_its_keys_back_from_the_object_store() {
    let mut dev = start(&["objects.local_blocks=4"]);
    let ids = pay_keys(&dev, 10);
    lose_keys(&mut dev);

    set_window(&mut dev, 24);
    succeed(&mut dev.command_line("wait"));
    fs::rename(dev.path().join("objects"), dev.path().join("aside")).unwrap();
    assert_eq!(pay_keys(&dev, 11)[..10], ids, "healthy members need no store");
    assert_eq!(money(&dev.ask("balance 2")["accounts"][0]["balance"]), BALANCE + 11);
}

#[test]
fn a_window_that_reaches_pruned_keys_is_not_signed_and_as_a_setting_raises_an_alarm() {
    let mut dev = start(&["disk.retention_blocks=4"]);
    pay_keys(&dev, 1);
    lose_keys(&mut dev);

    refuse(&mut dev.command_line("policy --key-window-hours 24"), "would stop payments by key");

    let mut node = dev.node("shard-0-0");
    node.kill();
    node.argv.extend(["--set", "block.key_window_hours=24"].map(String::from));
    let _process = node.restart();
    // For a moment after its start, it may wait for its colleagues to confirm its roster as well.
    eventually("the member names the cause and the remedy", || {
        let all: Value =
            serde_json::from_str(&glance(&mut dev.kedge(&["status", "--json"]))).unwrap();
        let status = &all["shards"][0]["members"][0]["status"];
        let alarms = status["alarms"].to_string();
        alarms.contains("pruned blocks, so it refuses payments by key").then_some(())?;
        let awaited = status["waiting_for"].as_str().unwrap_or_default();
        assert!(status["readiness"] != "healthy" && !awaited.is_empty(), "it is healthy: {status}");
        awaited.contains("lower block.key_window_hours").then_some(())
    });
}
