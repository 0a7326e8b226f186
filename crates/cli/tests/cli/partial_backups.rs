//! While committees are lost, a backup saves all that is final and still somewhere, and says that it is partial.

use std::fs;

use kedge_ledger::{Nonce, OrderId, testing::account};
use serde_json::json;

use crate::{
    common::{BALANCE, Dev, eventually, glance, kedge, money, refuse, succeed},
    guides::RESTORING,
    object_store::rebuilding::await_stored,
    restores::{balance, restored_with, send, teller_of},
    retention::block_of,
};

/// Kills the nodes whose names begin with any of `lost`, and removes their disks.
pub(crate) fn lose(dev: &Dev, lost: &[&str]) {
    let mut nodes = dev.nodes();
    nodes.retain(|node| lost.iter().any(|it| node.name.starts_with(it)));
    nodes.iter().for_each(|it| it.kill());
    nodes.iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
}

/// Loses those nodes, and makes a partial backup the one to restore.
pub(crate) fn salvage(dev: &Dev, lost: &[&str]) {
    lose(dev, lost);
    back_up_partly(dev, "15");
}

pub(crate) fn back_up_partly(dev: &Dev, timeout: &str) {
    refuse(
        dev.kedge(&["backup", "last", "--timeout", timeout]).current_dir(dev.path()),
        "a PARTIAL backup",
    );
    assert!(!dev.path().join("last").exists());
    fs::rename(dev.path().join("last.partial"), dev.path().join("backup")).unwrap();
}

pub(crate) fn await_store(dev: &Dev) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("the store has every block", || {
        let status =
            async { kedge_client::Client::connect(&dev.cluster()).unwrap().status().await };
        let lacking =
            |it: kedge_service::Status| it.counters.get(kedge_service::Counter::BlocksNotStored);
        runtime.block_on(status).into_values().all(|it| it.map(lacking) == Ok(0)).then_some(())
    });
}

pub(crate) fn refuse_to_restore(dev: &Dev, flags: &str, reason: &str) {
    let line = format!(
        "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new {flags}"
    );
    refuse(kedge(line.split_whitespace()).current_dir(dev.path()), reason);
}

/// Two shards, with the odd accounts on shard 1.
pub(crate) fn without_a_store() -> Dev {
    Dev::with_teller(&["--custodial", "--set", "objects.url=\"\""])
}

#[test]
fn the_loss_of_the_main_shard_undoes_no_final_payment_and_no_freeze() {
    let old = Dev::with_teller(&["--shards", "3"]);
    old.ask("pay 1 3 7 --wait final");
    old.ask("account freeze 4 --config teller");
    salvage(&old, &["main"]);
    refuse_to_restore(&old, "", "add --partial");

    let dev = restored_with(old.into_folder().path(), "--partial");
    assert_eq!(["1", "3"].map(|it| balance(&dev, it)), [BALANCE - 7, BALANCE + 7]);
    assert_eq!(dev.ask("account show 4 --config teller")["frozen"], true);
}

#[test]
fn a_shard_that_never_made_a_block_is_saved_without_the_main_shard() {
    let old = Dev::start(&[]);
    old.ask("pay 1 3 7 --wait final");
    salvage(&old, &["main"]);
    assert_eq!(balance(&restored_with(old.into_folder().path(), "--partial"), "3"), BALANCE + 7);
}

#[test]
fn the_loss_of_a_shard_undoes_only_its_own_payments_and_their_resends_give_the_old_books() {
    let old = without_a_store();
    let teller = teller_of(&old);
    old.ask("backup nightly");
    // Account 4 spends what the lost shard has paid it.
    let payments = [(2, 6, 1), (2, 3, 20), (1, 5, 300), (1, 4, 500), (4, 6, BALANCE + 100)];
    let payments = payments.map(|(from, to, amount): (u64, u64, u64)| {
        let body =
            json!({ "from": from.to_string(), "to": to.to_string(), "amount": amount.to_string() });
        assert_eq!(send(&teller, &amount.to_string(), &body)["status"], "credited");
        (amount.to_string(), body)
    });
    for (from, to) in [("1", "5000"), ("2", "5001")] {
        let stray = json!({ "from": from, "to": to, "amount": "9" });
        assert_eq!(send(&teller, "stray", &stray)["status"], "returned");
    }
    old.ask("pay 8 10 1 --wait final");
    let books = |dev: &Dev| ["0", "1", "2", "3", "4", "5", "6"].map(|it| balance(dev, it));
    let before = books(&old);
    salvage(&old, &["shard-1"]);
    refuse_to_restore(&old, "", "final ones of shard 1");
    refuse_to_restore(&old, "--partial", "4,0,100");

    let dev = restored_with(old.into_folder().path(), "--partial --advance-shortfalls");
    assert_eq!(["3", "4", "6"].map(|it| balance(&dev, it)), [BALANCE + 20, 0, before[6]]);
    let teller = teller_of(&dev);
    let is_paid = payments.map(|(key, body)| send(&teller, &key, &body)["status"] == "credited");
    assert_eq!(is_paid, [false, false, true, true, false]);
    let advanced = fs::read_to_string(dev.path().join("advanced.csv")).unwrap();
    for line in advanced.lines().skip(1).filter(|_| RESTORING.has_rule("repay-advances")) {
        dev.ask(&format!("pay {}", line.replace(',', " ")));
    }
    assert_eq!(books(&dev), before);
}

/// Shard 0 goes on, so that the first attempt has more blocks in all than the backup that is fetched.
#[test]
fn backups_that_are_each_ahead_on_another_shard_both_count_in_a_backup_and_in_a_restore() {
    let old = without_a_store();
    old.ask("backup monday");
    old.ask("pay 1 3 700");
    old.ask("backup offsite/tuesday");
    (0..6).for_each(|_| drop(old.ask("pay 2 6 1 --wait final")));
    old.ask("account freeze 4 --config teller");
    old.ask("pay 2 6 1 --wait final");
    salvage(&old, &["shard-1"]);
    let folder = old.path().to_owned();
    let rename = |from, to| fs::rename(folder.join(from), folder.join(to)).unwrap();
    rename("backup", "last.partial");
    rename("offsite/tuesday", "tuesday");
    back_up_partly(&old, "15");
    let old = old.into_folder();
    fs::remove_dir_all(folder.join("data")).unwrap();
    let assert_both_count = |flags| {
        let dev = restored_with(old.path(), flags);
        assert_eq!(balance(&dev, "3"), BALANCE + 700);
        assert_eq!(dev.ask("account show 4 --config teller")["frozen"], true);
    };
    assert_both_count("--partial");
    rename("backup", "offsite/last");
    rename("tuesday", "backup");
    assert_both_count("");
}

/// Cuts one `file` of the newer of two backups short, and loses nodes. Gives the restored ledger.
fn salvage_beside_a_damaged_backup(file: &str, lost: &str) -> Dev {
    let old = without_a_store();
    old.ask("backup monday");
    old.ask("pay 1 2 700");
    old.ask("pay 6 8 1 --wait final");
    old.ask("backup tuesday");
    fs::write(old.path().join("tuesday").join(file), "").unwrap();
    old.ask("pay 6 4 7 --wait final");
    salvage(&old, &[lost]);
    restored_with(old.into_folder().path(), "--partial")
}

#[test]
fn a_last_backup_names_every_damaged_backup_and_uses_what_is_sound_of_it() {
    let old = without_a_store();
    old.ask("backup monday");
    old.ask("pay 1 3 700 --wait final");
    let damaged = [("tuesday", "notes.bin"), ("wednesday", "cut.bin"), ("friday", "roster.bin")];
    for (backup, file) in damaged {
        old.ask(&format!("backup {backup}"));
        let path = old.path().join(backup).join(file);
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    }
    // Only the backup whose notes are damaged can give the payment.
    fs::write(old.path().join("friday/accounts-1.bin"), "").unwrap();
    lose(&old, &["shard-1"]);
    let mut last = old.kedge(&["backup", "last", "--timeout", "15"]);
    let said = String::from_utf8(last.current_dir(old.path()).output().unwrap().stderr).unwrap();
    for (backup, file) in damaged {
        let names_it = |line: &str| line.contains(&format!("{backup}/{file}"));
        assert!(said.lines().any(|it| it.starts_with("WARNING") && names_it(it)), "{said}");
    }
    assert!(!said.contains("monday") && !said.contains("operator"), "{said}");

    fs::rename(old.path().join("last.partial"), old.path().join("backup")).unwrap();
    assert_eq!(balance(&restored_with(old.into_folder().path(), "--partial"), "3"), BALANCE + 700);
}

#[test]
fn a_backup_whose_receipts_are_damaged_does_not_stop_a_last_backup() {
    let dev = salvage_beside_a_damaged_backup("receipts-1.bin", "shard-1");
    assert_eq!(["1", "2", "4"].map(|it| balance(&dev, it)), [BALANCE, BALANCE, BALANCE + 7]);
}

#[test]
fn a_backup_whose_sound_shard_fits_no_other_backup_does_not_stop_a_last_backup() {
    let dev = salvage_beside_a_damaged_backup("accounts-1.bin", "shard");
    assert_eq!(["1", "2"].map(|it| balance(&dev, it)), [BALANCE, BALANCE]);
}

#[test]
fn a_lost_payment_that_was_spent_is_advanced_by_its_payer_if_the_treasury_is_empty() {
    let old = without_a_store();
    old.ask(&format!("pay 0 3 {} --wait final", balance(&old, "0")));
    old.ask("backup nightly");
    old.ask("pay 1 4 500");
    old.ask(&format!("pay 4 6 {}", BALANCE + 100));
    let books = |dev: &Dev| ["0", "1", "3", "4", "6"].map(|it| balance(dev, it));
    let before = books(&old);
    salvage(&old, &["shard-1"]);

    let dev = restored_with(old.into_folder().path(), "--partial --advance-shortfalls");
    let advanced = fs::read_to_string(dev.path().join("advanced.csv")).unwrap();
    assert_eq!(advanced, "account,lender,amount\n4,1,100\n");
    dev.ask("pay 1 4 500");
    dev.ask("pay 4 1 100");
    assert_eq!(books(&dev), before);
}

#[test]
fn the_object_store_keeps_what_was_done_since_the_last_backup_when_every_node_is_lost() {
    let old = Dev::with_teller(&["--custodial"]);
    old.ask(&format!("pay 1 8 {BALANCE} --wait final"));
    old.ask("backup nightly");
    // No books need show that the first was declined, and the last paid.
    let lines = ["pay 1 2 100", "pay 4 1 100", "pay 1 3 100"];
    assert_eq!(
        lines.map(|it| old.command_line(it).output().unwrap().status.code()),
        [3, 0, 0].map(Some)
    );
    succeed(&mut old.command_line("move 7 --to 0"));
    let owner = succeed(kedge(["key", "new", "new.key"]).current_dir(old.path()));
    old.ask(&format!("account rekey 5 --owner {} --config teller", owner.trim()));
    old.ask("account freeze 6 --config teller");
    let keyed = json!({ "from": "9", "to": "11", "amount": "1" });
    send(&teller_of(&old), "once", &keyed);
    let before = succeed(&mut old.command_line("export --all"));
    await_store(&old);
    salvage(&old, &["main", "shard", "verifier"]);

    let dev = restored_with(old.into_folder().path(), "--partial");
    assert!(succeed(&mut dev.command_line("export --all --at 0")) == before);
    assert_eq!(dev.ask("account show 5 --config teller")["owner"], owner.trim());
    assert_eq!(dev.ask("account show 6 --config teller")["frozen"], true);
    assert_eq!(send(&teller_of(&dev), "once", &keyed)["reason"], "restored_ledger");
}

/// Finality waits for a block's body to be stored, and its anchor follows later.
fn salvage_without_stored_anchors<T>(old: Dev, meanwhile: impl Fn(&Dev) -> T) -> Dev {
    old.ask("pay 2 4 7 --wait final");
    await_stored(&old, OrderId { payer: account(2), nonce: Nonce(0) });
    lose(&old, &["shard-0"]);
    let blocks = format!("objects/{}/shard-0/blocks/000000000001", old.cluster().genesis.id());
    let anchors = || {
        let objects = fs::read_dir(old.path().join(&blocks)).unwrap().flatten();
        objects.filter(|it| it.file_name().to_string_lossy().parse::<u64>().is_ok())
    };
    anchors().for_each(|it| fs::remove_file(it.path()).unwrap());
    let running = meanwhile(&old);
    salvage(&old, &[]);
    drop(running);
    assert_eq!(anchors().count(), 0, "a backup may have no right to write to the store");
    restored_with(old.into_folder().path(), "--partial")
}

#[test]
fn a_final_block_is_saved_though_the_store_has_yet_to_get_its_anchor() {
    let dev = salvage_without_stored_anchors(Dev::start(&[]), |_| ());
    assert_eq!(balance(&dev, "4"), BALANCE + 7);
}

#[test]
fn a_main_shard_that_waits_for_the_lost_shard_still_gives_its_last_anchors_and_its_roster() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("backup nightly");
    let named = old.ask("currency name CHF --decimals 2");
    let dev = salvage_without_stored_anchors(old, |old| {
        fs::remove_file(old.path().join("operator/roster.bin")).unwrap();
        old.nodes().iter().filter(|it| it.is_alive()).for_each(|it| it.kill());
        let restarted = [0, 1, 2, 3, 4].map(|seat| old.node(&format!("main-{seat}")).restart());
        eventually("it waits", || {
            glance(&mut old.command_line("status")).contains("disks are not old").then_some(())
        });
        restarted
    });
    assert_eq!(balance(&dev, "4"), BALANCE + 7);
    assert_eq!(dev.ask("currency")["currencies"][0], named["currencies"][0]);
}

#[test]
fn an_empty_mount_point_does_not_pass_for_the_store_of_a_shard_that_did_nothing() {
    let old = Dev::start(&[]);
    old.ask("pay 2 4 7 --wait final");
    lose(&old, &["shard-0"]);
    let empty = old.path().join("empty");
    fs::create_dir(&empty).unwrap();
    let url = format!("objects.url={}", empty.display());
    let mut backup = old.kedge(&["backup", "last", "--timeout", "5", "--set", &url]);
    refuse(backup.current_dir(old.path()), "is that mounted?");
    assert!(!old.path().join("last.partial").exists());
}

#[test]
fn the_store_gives_a_shards_keys_though_the_operator_has_no_nodes_folders_and_a_stale_window() {
    let old = Dev::with_teller(&["--custodial"]);
    let keyed = json!({ "from": "2", "to": "4", "amount": "1" });
    assert_eq!(send(&teller_of(&old), "once", &keyed)["status"], "credited");
    old.ask("pay 6 8 1 --wait final");
    await_stored(&old, OrderId { payer: account(6), nonce: Nonce(0) });
    let path = old.path().join("operator/topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let first = topology.to_string();
    kedge_node::Assignment::new("settings.block.key_window_hours", 0).apply(&mut topology);
    fs::write(&path, topology.to_string()).unwrap();
    lose(&old, &["shard-0"]);
    fs::remove_dir_all(old.path().join("nodes/shard-0-0")).unwrap();
    salvage(&old, &[]);
    fs::write(&path, first).unwrap();

    let dev = restored_with(old.into_folder().path(), "--partial");
    assert_eq!(send(&teller_of(&dev), "once", &keyed)["reason"], "restored_ledger");
}

#[test]
fn the_store_gives_a_last_backup_of_a_ledger_that_never_had_one() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("pay 2 4 7 --wait final");
    let named = old.ask("currency name CHF --decimals 2");
    let anchor = format!("objects/{}/shard-0/blocks/000000000001", old.cluster().genesis.id());
    let height = block_of(&old, "2 0", "record");
    let anchor = old.path().join(anchor).join(format!("{height:012}"));
    eventually("the store has the block and its anchor", || anchor.exists().then_some(()));
    salvage(&old, &["main", "shard", "verifier"]);
    let dev = restored_with(old.into_folder().path(), "--partial");
    assert_eq!(balance(&dev, "4"), BALANCE + 7);
    assert_eq!(dev.ask("currency")["currencies"][0], named["currencies"][0]);
}

/// An earlier release left no roster in the operator's folder.
#[test]
fn the_store_gives_a_last_backup_though_the_operator_has_no_roster() {
    for has_main_blocks in [false, true] {
        let old = Dev::start(&["--shards=1", "--set=block.interval_ms=10"]);
        old.ask("currency name CHF --decimals 2");
        old.ask("pay 2 4 7 --wait final");
        let pack =
            format!("objects/{}/main/blocks/000000000001/000000000001", old.cluster().genesis.id());
        eventually("the store has the first main blocks", || {
            (0..8).for_each(|_| drop(old.ask("pay 6 8 1 --wait final")));
            (!has_main_blocks || old.path().join(&pack).exists()).then_some(())
        });
        await_store(&old);
        fs::remove_file(old.path().join("operator/roster.bin")).unwrap();
        old.nodes().iter().for_each(|it| it.kill());
        fs::remove_dir_all(old.path().join("data")).unwrap();
        salvage(&old, &[]);
        let dev = restored_with(old.into_folder().path(), "--partial");
        assert_eq!(balance(&dev, "4"), BALANCE + 7);
        assert!(!has_main_blocks || dev.ask("currency")["currencies"][0]["code"] == "CHF");
    }
}

#[test]
fn a_last_backup_passes_a_lost_anchor_and_says_where_a_lost_block_stops_it() {
    let old = Dev::start(&["--shards=1", "--set=block.interval_ms=10"]);
    let root = old.path().join(format!("objects/{}", old.cluster().genesis.id()));
    let mut paid = 0;
    while !root.join("main/blocks/000000000001/000000000001").exists() {
        old.ask("pay 2 4 1 --wait final");
        paid += 1;
        assert!(paid < 1000, "the store gets no main block");
    }
    await_store(&old);
    old.nodes().iter().for_each(|it| it.kill());
    fs::remove_dir_all(old.path().join("data")).unwrap();
    let blocks = root.join("shard-0/blocks/000000000001");
    fs::remove_file(blocks.join("000000000005")).unwrap();
    drop(fs::remove_dir_all(root.join("shard-0/parity")));
    let assert_all_is_saved = || {
        back_up_partly(&old, "1");
        assert_eq!(balance(&restored_with(old.path(), "--partial"), "4"), BALANCE + paid);
        fs::remove_dir_all(old.path().join("backup")).unwrap();
    };
    assert_all_is_saved();
    fs::remove_dir_all(root.join("main")).unwrap();
    assert_all_is_saved();

    let objects = fs::read_dir(blocks).unwrap().flatten();
    let bodies = objects.filter(|it| it.file_name().to_string_lossy().starts_with("000000000005"));
    bodies.for_each(|it| fs::remove_file(it.path()).unwrap());
    refuse(
        old.kedge(&["backup", "short/last", "--timeout", "1"]).current_dir(old.path()),
        "only up to block 4",
    );
}

#[test]
fn a_last_backup_passes_a_lost_anchor_whose_receipts_are_in_flight() {
    let old = Dev::start(&[]);
    old.ask("pay 1 3 7 --wait final");
    old.ask("pay 2 4 7 --wait final");
    let root = old.path().join(format!("objects/{}", old.cluster().genesis.id()));
    let anchor =
        |shard, height| root.join(format!("shard-{shard}/blocks/000000000001/{height:012}"));
    let await_anchors = |shard: u8, last| {
        eventually("the store has them", || {
            (1..=last).all(|it| anchor(shard, it).exists()).then_some(())
        });
    };
    await_anchors(1, block_of(&old, "1 0", "record"));
    lose(&old, &["shard-1"]);
    old.ask("pay 6 5 20 --wait final --allow-in-flight");
    old.ask("pay 8 10 1 --wait final");
    let [before, after] = ["2 0", "8 0"].map(|order| block_of(&old, order, "record"));
    await_anchors(0, after);
    lose(&old, &["main", "shard-0"]);
    (before + 1..after).for_each(|it| fs::remove_file(anchor(0, it)).unwrap());
    ["main", "shard-0/parity"].iter().for_each(|it| drop(fs::remove_dir_all(root.join(it))));
    back_up_partly(&old, "1");

    let dev = restored_with(old.into_folder().path(), "--partial");
    let balances = ["4", "5", "6", "10"].map(|it| balance(&dev, it));
    assert_eq!(balances, [BALANCE + 7, BALANCE + 20, BALANCE - 20, BALANCE + 1]);
    assert_eq!(fs::read_to_string(dev.path().join("lost.csv")).unwrap().lines().count(), 1);
}

/// The dealer's payment into its till is kept, with its key, and the exchange itself is lost.
#[test]
fn an_exchange_that_a_backup_cut_in_half_can_be_sent_again() {
    let old = without_a_store();
    let mut opened = (0..100).map(|it| {
        money(&old.ask(&format!("account open euros-{it} --currency EUR --config teller"))["id"])
    });
    let customer = opened.find(|id| id % 2 == 1).unwrap().to_string();
    old.ask(&format!("pay 131071 {customer} 10 --currency EUR"));
    old.ask("backup nightly");
    let body = json!({
        "sell": { "from": customer, "to": "131071", "amount": "10", "currency": "EUR" },
        "buy": { "from": "2", "to": "3", "amount": "11", "currency": "USD" },
    });
    let exchange = |dev: &Dev| {
        let teller = teller_of(dev);
        let answer = eventually("it has an outcome", || {
            let answer = teller.call("POST /v1/exchanges", "fx", &body.to_string());
            answer.filter(|it| !it.contains("retry_after_ms") && !it.contains("in_flight"))
        });
        assert_eq!(balance(dev, "3"), BALANCE + 11, "{answer}");
    };
    exchange(&old);
    salvage(&old, &["shard-1"]);
    exchange(&restored_with(old.into_folder().path(), "--partial"));
}
