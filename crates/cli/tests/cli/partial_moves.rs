//! A partial backup of a ledger whose buckets have moved. Account N begins on shard N, round and round.

use std::fs;

use serde_json::json;

use crate::{
    common::{BALANCE, Dev, kedge, succeed},
    partial_backups::{await_store, lose, refuse_to_restore, salvage, without_a_store},
    restores::{balance, restored_with, send, teller_of},
};

fn move_to(dev: &Dev, bucket: u64, shard: u64) {
    succeed(&mut dev.command_line(&format!("move {bucket} --to {shard}")));
}

/// Kills shard 0 and leaves its disks, whose logs then have the anchors of all earlier payments.
fn stop_shard_0(dev: &Dev) {
    (0..2).for_each(|_| drop(dev.ask("pay 40 44 1 --wait final")));
    dev.nodes().iter().filter(|it| it.name.starts_with("shard-0")).for_each(|it| it.kill());
}

#[test]
fn a_shards_own_log_gives_a_bucket_that_arrived_though_nothing_has_its_sources_blocks() {
    let old = without_a_store();
    move_to(&old, 1, 0);
    old.ask("backup nightly");
    old.ask("pay 2 1 700 --wait final");
    stop_shard_0(&old);
    salvage(&old, &["shard-1"]);
    assert_eq!(balance(&restored_with(old.into_folder().path(), "--partial"), "1"), BALANCE + 700);
}

#[test]
fn a_members_checkpoint_takes_a_last_backup_past_an_arrival_that_the_store_lacks() {
    let old = Dev::start(&["--set=disk.checkpoint_log_bytes=1000"]);
    move_to(&old, 1, 0);
    old.ask("backup nightly");
    (0..10).for_each(|_| drop(old.ask("pay 2 1 70 --wait final")));
    await_store(&old);
    stop_shard_0(&old);
    lose(&old, &["shard-1"]);
    let root = old.path().join(format!("objects/{}", old.cluster().genesis.id()));
    for folder in ["shard-1", "shard-0/bases", "shard-0/parity"] {
        drop(fs::remove_dir_all(root.join(folder)));
    }
    let objects = fs::read_dir(root.join("shard-0/blocks/000000000001")).unwrap().flatten();
    let copies = objects.filter(|it| it.file_name().to_string_lossy().contains("-from-"));
    copies.for_each(|it| fs::remove_file(it.path()).unwrap());
    salvage(&old, &[]);
    assert_eq!(balance(&restored_with(old.into_folder().path(), "--partial"), "1"), BALANCE + 700);
}

/// Bucket 1 leaves the lost shard for shard 0, which is stopped, and goes on to shard 2, which runs.
#[test]
fn a_bucket_that_has_left_a_lost_shard_sets_back_only_what_came_after_it_and_resends_mend_that() {
    let old = Dev::with_teller(&["--shards=4", "--custodial", "--set=objects.url=\"\""]);
    old.ask("backup nightly");
    let (teller, mut payments) = (teller_of(&old), Vec::new());
    let mut pay = |from: u64, to: u64, amount: u64| {
        let key = amount.to_string();
        let body = json!({ "from": from.to_string(), "to": to.to_string(), "amount": key });
        assert_eq!(send(&teller, &key, &body)["status"], "credited");
        payments.push((key, body));
    };
    pay(4, 1, 1);
    pay(6, 4, 2);
    pay(1, 5, 4);
    move_to(&old, 1, 0);
    pay(1, 3, 8);
    pay(4, 6, 16);
    move_to(&old, 1, 2);
    pay(6, 1, 32);
    pay(3, 1, 64);
    old.ask("pay 43 47 1 --wait final");
    let books = |dev: &Dev| ["0", "1", "3", "4", "5", "6"].map(|it| balance(dev, it));
    let before = books(&old);
    stop_shard_0(&old);
    salvage(&old, &["shard-1"]);
    refuse_to_restore(&old, "", "shard 1, and final ones of shard 2");

    let dev = restored_with(old.into_folder().path(), "--partial");
    let teller = teller_of(&dev);
    let is_paid =
        payments.iter().map(|(key, body)| send(&teller, key, body)["status"] == "credited");
    assert_eq!(Vec::from_iter(is_paid), [false, false, true, true, true, true, false]);
    assert_eq!(books(&dev), before);
}

#[test]
fn a_shard_is_set_back_past_a_damaged_backup_that_has_it_after_the_arrival() {
    let old = without_a_store();
    old.ask("backup monday");
    old.ask("pay 2 4 7 --wait final");
    move_to(&old, 1, 0);
    old.ask("backup tuesday");
    fs::write(old.path().join("tuesday/accounts-1.bin"), "").unwrap();
    salvage(&old, &["shard-1"]);
    assert_eq!(balance(&restored_with(old.into_folder().path(), "--partial"), "4"), BALANCE + 7);
}

#[test]
fn a_lost_shard_that_was_added_since_the_last_backup_is_saved_as_it_began() {
    let old = Dev::start(&["--shards=1", "--set=objects.url=\"\""]);
    succeed(kedge(["dev-grow", "--shards=2", "--dir"]).arg(old.path()));
    old.ask("pay 2 1 7");
    salvage(&old, &["shard-1"]);
    let dev = restored_with(old.into_folder().path(), "--partial");
    assert_eq!(["1", "2"].map(|it| balance(&dev, it)), [BALANCE + 7, BALANCE - 7]);
}

#[test]
#[should_panic(expected = "the payment is undone")]
fn a_shard_that_took_in_a_lost_shards_bucket_keeps_its_other_accounts_later_payments() {
    let old = without_a_store();
    old.ask("backup nightly");
    move_to(&old, 1, 0);
    old.ask("pay 2 4 7 --wait final");
    salvage(&old, &["shard-1"]);
    let dev = restored_with(old.into_folder().path(), "--partial");
    assert_eq!(balance(&dev, "4"), BALANCE + 7, "the payment is undone");
}
