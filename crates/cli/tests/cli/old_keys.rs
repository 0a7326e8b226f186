//! A backup lists every key that callers may send again, also those of blocks that cannot be read.

use std::{fs, path::PathBuf, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    common::{BALANCE, Dev, eventually, kedge, succeed},
    partial_backups::salvage,
    restores::{balance, restored_with, send, teller_of},
};

pub(crate) const SMALL_FILES: [&str; 5] = [
    "--set=block.interval_ms=20",
    "--set=disk.checkpoint_log_bytes=4000",
    "--set=disk.upkeep_ms=50",
    "--set=store.archive_segment_heights=4",
    "--set=store.index_file_heights=8",
];
const KEYS: u64 = 30;

fn payment() -> Value {
    json!({ "from": "1", "to": "2", "amount": "1" })
}

/// Payments and openings take turns, so each file of its archive has both. Gives the accounts too.
fn used(settings: &[&str]) -> (Dev, Vec<Value>) {
    let dev =
        Dev::with_teller(&[&["--shards=1", "--custodial"], &SMALL_FILES[..], settings].concat());
    let teller = teller_of(&dev);
    let opened = Vec::from_iter((0..KEYS).map(|it| {
        assert_eq!(send(&teller, &it.to_string(), &payment())["status"], "credited");
        dev.ask(&format!("account open name-{it} --config teller"))["id"].clone()
    }));
    (dev, opened)
}

fn files(dev: &Dev, start: &str) -> Vec<PathBuf> {
    files_of(dev, 0, start)
}

/// Every member's files whose names begin with `start`.
pub(crate) fn files_of(dev: &Dev, shard: u64, start: &str) -> Vec<PathBuf> {
    let folders = (0..5).map(|seat| dev.path().join(format!("data/shard-{shard}-{seat}")));
    let all = folders.flat_map(|it| fs::read_dir(it).unwrap().flatten());
    all.filter(|it| it.file_name().to_string_lossy().starts_with(start))
        .map(|it| it.path())
        .collect()
}

/// Every member loses blocks 9 to 12 and the `others` of its files, and the operator signs that.
fn lose_blocks(dev: &mut Dev, others: &[&str]) {
    eventually("their keys are on every disk", || {
        dev.ask("transfer pay 3 4 1 --config teller");
        (files(dev, "index-keys-000000000009-000000000016").len() == 5).then_some(())
    });
    dev.stop(Signal::TERM);
    let lost = others.iter().chain(&["archive-000000000009"]).flat_map(|it| files(dev, it));
    lost.for_each(|it| fs::remove_file(it).unwrap());
    dev.resume_with_teller();
    eventually("the loss is signed", || {
        dev.command_line("accept-loss shard-0 9 12").output().ok().filter(|it| it.status.success())
    });
}

fn assert_each_key_is_listed(old: Dev, opened: &[Value]) {
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "--backup-only");
    let teller = teller_of(&dev);
    for (it, account) in opened.iter().enumerate() {
        let answer = send(&teller, &it.to_string(), &payment());
        assert!(answer.to_string().contains("was carried out"), "{answer}");
        assert_eq!(dev.ask(&format!("account open name-{it} --config teller"))["id"], *account);
    }
    assert_eq!(send(&teller, "new", &payment())["status"], "credited");
    assert_eq!(balance(&dev, "2"), BALANCE + KEYS + 1);
}

#[test]
fn a_key_that_outlasted_a_signed_loss_does_not_pay_again_after_a_restore() {
    let (mut old, opened) = used(&["--set=objects.url=\"\""]);
    lose_blocks(&mut old, &[]);
    assert_each_key_is_listed(old, &opened);
}

#[test]
fn a_key_that_no_index_has_either_does_not_pay_again_after_a_restore() {
    let (mut old, _) = used(&["--set=objects.url=\"\""]);
    lose_blocks(&mut old, &["index-keys-000000000009"]);
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    let teller = teller_of(&dev);
    for key in 0..KEYS {
        assert_eq!(send(&teller, &key.to_string(), &payment())["reason"], "restored_ledger");
    }
    assert_eq!(balance(&dev, "2"), BALANCE + KEYS);
}

#[test]
fn a_whole_backup_is_made_while_the_store_and_a_member_are_down() {
    let (old, opened) = used(&["--set=objects.local_blocks=4", "--set=objects.sync_ms=300"]);
    eventually("blocks of the key window are evicted", || {
        old.ask("transfer pay 3 4 1 --config teller");
        files(&old, "archive-000000000021").is_empty().then_some(())
    });
    fs::rename(old.path().join("objects"), old.path().join("away")).unwrap();
    old.node("shard-0-2").kill();
    assert_each_key_is_listed(old, &opened);
}

/// ZO6. All clocks go on by two hours, and a long interval makes the key window a few blocks.
#[test]
fn a_key_from_after_the_last_whole_backup_does_not_pay_again_though_its_window_has_passed() {
    let mut old =
        Dev::with_teller(&["--shards=1", "--custodial", "--set=block.key_window_hours=1"]);
    old.ask("backup whole");
    assert_eq!(send(&teller_of(&old), "rent", &payment())["status"], "credited");
    (0..10).for_each(|_| drop(old.ask("pay 0 4 1 --wait final")));
    old.stop(Signal::TERM);

    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/web/wrong_clock.c");
    let library = old.path().join("clock.so");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let mut later = old.command();
    later.env("LD_PRELOAD", &library).env("CLOCK_OFFSET_S", "7200");
    old.run(later.args(["--no-teller", "--set=block.interval_ms=1800000"]));
    salvage(&old, &["main"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    let answer = send(&teller_of(&dev), "rent", &payment());
    assert!(answer.to_string().contains("was carried out"), "{answer}");
    assert_eq!(balance(&dev, "2"), BALANCE + 1);
}

#[test]
fn callers_are_sent_back_to_the_first_request_that_a_backup_of_an_earlier_height_lacks() {
    let old = Dev::start(&["--shards=1"]);
    old.ask("pay 1 2 5 --wait final");
    let height = old.ask("audit")["height"].to_string().replace('"', "");
    old.ask("pay 1 2 6 --wait final");
    let lost = old.ask("statement 2")["lines"][1]["time"].as_str().unwrap().to_owned();
    old.ask(&format!("backup backup --at {height}"));

    let restore = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new";
    let said = succeed(kedge(restore.split(' ')).arg("--json").current_dir(old.path()));
    let said: Value = serde_json::from_str(&said).unwrap();
    let [lost, from] = [&lost, said["resend_from"].as_str().unwrap()]
        .map(|it| it.parse::<jiff::Timestamp>().unwrap().as_millisecond());
    assert_eq!(lost - from, 5 * 60 * 1000);
}
