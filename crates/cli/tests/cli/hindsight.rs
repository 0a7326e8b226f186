//! A restore reads what has survived of the old ledger, and refuses what nothing can vouch for.

use std::{fs, path::Path};

use serde_json::json;

use crate::{
    common::{BALANCE, Dev, eventually, kedge, money, refuse, succeed},
    old_keys::SMALL_FILES,
    partial_backups::await_store,
    restores::{balance, restored_with, send, teller_of},
    tellers::Teller,
};

/// After its backup, 1 gets a new owner, 2 is frozen, 3 is closed, and 4 is frozen and thawed.
fn changed_after_its_backup() -> Dev {
    let old = Dev::with_teller(&SMALL_FILES);
    old.ask("backup backup");
    let owner = succeed(kedge(["key", "new", "new.key"]).current_dir(old.path()));
    old.ask(&format!("account rekey 1 --owner {} --config teller", owner.trim()));
    for line in ["freeze 2", "close 3", "freeze 4"] {
        old.ask(&format!("account {line} --config teller"));
    }
    succeed(&mut old.command_line("move 4 --to 1"));
    old.ask("account unfreeze 4 --config teller");
    await_store(&old);
    old
}

/// A newer backup shows nothing of a freeze that was lifted.
fn assert_no_right_came_back(old: &Path, shows_the_thaw: bool) {
    let dev = restored_with(old, "");
    for line in ["pay 1 9 1", "pay 2 9 10", "pay 5 3 100", "pay 4 9 1000", "pay 6 9 200"] {
        dev.command_line(line).output().unwrap();
    }
    let mut expected = vec!["1,rekeyed", "2,frozen", "3,closed"];
    if shows_the_thaw {
        assert_eq!(balance(&dev, "9"), BALANCE + 200);
        dev.ask("account unfreeze 4 --config teller");
        dev.ask("pay 4 9 1000");
        expected.push("4,thawed");
    }
    assert_eq!(["9", "3"].map(|it| balance(&dev, it)), [BALANCE + 1200, BALANCE]);
    let list = fs::read_to_string(dev.path().join("restricted.csv")).unwrap();
    let listed = Vec::from_iter(list.lines().skip(1).map(|it| it.rsplit_once(',').unwrap().0));
    assert_eq!(listed, expected);
}

fn lose(old: &Path, folders: &[&str]) {
    folders.iter().for_each(|it| fs::remove_dir_all(old.join(it)).unwrap());
}

#[test]
fn a_right_that_the_object_store_shows_to_be_gone_does_not_come_back() {
    let old = changed_after_its_backup().into_folder();
    lose(old.path(), &["data"]);
    assert_no_right_came_back(old.path(), true);
    restored_with(old.path(), "--backup-only").ask("pay 2 9 10");
}

#[test]
fn a_right_that_a_data_folder_shows_to_be_gone_does_not_come_back() {
    let old = changed_after_its_backup();
    // An archive's file is durable once it is whole.
    for shard in [0, 1] {
        let folder = old.path().join(format!("data/shard-{shard}-0"));
        let count = |is_whole: fn(&str) -> bool| {
            let names = fs::read_dir(&folder)
                .unwrap()
                .map(|it| it.unwrap().file_name().into_string().unwrap());
            names.filter(|it| it.starts_with("archive-0") && is_whole(it)).count()
        };
        let begun = count(|_| true);
        eventually("the changes are archived", || {
            old.ask(&format!("pay 1{shard} 2{shard} 1 --wait final"));
            (count(|name| !name.ends_with(".partial")) > begun).then_some(())
        });
    }
    let old = old.into_folder();
    lose(old.path(), &["objects"]);
    assert_no_right_came_back(old.path(), true);
}

#[test]
fn a_right_that_a_newer_backup_shows_to_be_gone_does_not_come_back() {
    let old = changed_after_its_backup();
    old.ask("backup newer");
    let old = old.into_folder();
    lose(old.path(), &["data", "objects"]);
    assert_no_right_came_back(old.path(), false);
}

#[test]
fn the_keys_that_a_backup_lacks_come_from_the_store_or_else_no_old_key_is_taken() {
    let body = json!({ "from": "1", "to": "2", "amount": "1" });
    let old = Dev::with_teller(&["--custodial"]);
    assert_eq!(send(&teller_of(&old), "paid", &body)["status"], "credited");
    old.ask("backup backup --without-keys");
    await_store(&old);
    let old = old.into_folder();
    lose(old.path(), &["data"]);
    let is_taken = |teller: &Teller, key: &str| {
        let answer = send(teller, key, &body);
        assert!(
            answer["status"] == "credited" || answer["reason"] == "restored_ledger",
            "{answer}"
        );
        answer["status"] == "credited"
    };
    {
        let dev = restored_with(old.path(), "");
        let teller = teller_of(&dev);
        assert_eq!(["paid", "new"].map(|it| is_taken(&teller, it)), [false, true]);
    }

    lose(old.path(), &["objects", "backup/found-keys"]);
    let first = restored_with(old.path(), "");
    // The doubt outlasts a second restore.
    first.ask("backup backup");
    let dev = restored_with(first.into_folder().path(), "");
    let (teller, id) = (teller_of(&dev), dev.cluster().genesis.id().to_string());
    assert_eq!(["paid", "new", &id[..9]].map(|it| is_taken(&teller, it)), [false, false, true]);
    let batch = json!({ "transfers": [{ "key": "paid", "from": "1", "to": "2", "amount": "1" }] });
    for (route, body) in [
        ("POST /v1/transfers/batch", batch.to_string()),
        ("GET /v1/accounts/1/keys/paid", "".into()),
    ] {
        let answer = eventually("it answers", || teller.call(route, "none", &body));
        assert!(answer.contains("restored_ledger"), "{route}: {answer}");
    }
    let pay = "transfer pay 1 2 1 --config teller";
    refuse(&mut dev.command_line(&format!("{pay} --idempotency-key paid")), "it is not known");
    dev.ask(pay);
    assert_eq!(balance(&dev, "2"), BALANCE + 3);

    drop(teller);
    let forget = "teller accept-restore --config teller --forget-unlisted-keys";
    succeed(kedge(forget.split(' ')).current_dir(dev.path()));
    assert!(is_taken(&Teller::start(&dev.path().join("teller")), "new"));
}

#[test]
fn a_block_that_is_gone_from_before_a_short_key_window_puts_no_key_in_doubt() {
    let old =
        Dev::start(&["--shards=1", "--set=block.key_window_hours=0", "--set=objects.sync_ms=300"]);
    (0..3).for_each(|_| drop(old.ask("pay 1 2 1 --wait final")));
    old.ask("backup backup --without-keys");
    await_store(&old);
    let first =
        format!("objects/{}/shard-0/blocks/000000000001/000000000001", old.cluster().genesis.id());
    let word = first.replace("blocks/000000000001/000000000001", "members/0");
    eventually("the store names the window", || old.path().join(&word).exists().then_some(()));
    let old = old.into_folder();
    lose(old.path(), &["data"]);
    fs::remove_file(old.path().join(first)).unwrap();
    assert_eq!(restored_with(old.path(), "").cluster().genesis.old_keys(), None);
}

/// Account 1's owner learns neither end, and its payees keep no books.
#[test]
fn the_restore_lists_how_each_lost_payment_by_nonce_ended() {
    let old = Dev::with_teller(&["--shards", "1"]);
    old.ask(&format!("pay 1 8 {BALANCE} --wait final"));
    old.ask("backup backup");
    for line in ["pay 1 2 100", "pay 4 1 100", "pay 1 3 100", "transfer pay 5 6 1 --config teller"]
    {
        old.command_line(line).output().unwrap();
    }
    assert_eq!(balance(&old, "6"), BALANCE + 1);
    await_store(&old);
    let dev = restored_with(old.into_folder().path(), "");
    let list = fs::read_to_string(dev.path().join("lost.csv")).unwrap();
    let cells = list.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
    let ends = Vec::from_iter(cells.map(|it| [it[0], it[2], it[5]].join(" ")));
    assert_eq!(ends, ["1 2 declined", "4 1 paid", "1 3 paid"]);
}

#[test]
fn the_restore_lists_each_lost_payments_currency_though_that_was_added_after_the_backup() {
    let old = Dev::with_teller(&["--shards", "1"]);
    old.ask("backup backup");
    old.ask("currency add CHF --decimals 2 --issuer 5000");
    let payee = money(&old.ask("account open francs --currency CHF --config teller")["id"]);
    old.ask("pay 1 2 5");
    old.ask(&format!("pay 5000 {payee} 5 --currency CHF --wait final"));
    await_store(&old);
    let old = old.into_folder();
    let codes = |dir: &str| {
        let line = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir";
        succeed(kedge(line.split(' ')).arg(dir).current_dir(old.path()));
        let list = fs::read_to_string(old.path().join(dir).join("lost.csv")).unwrap();
        Vec::from_iter(list.lines().map(|it| it.rsplit(',').next().unwrap().to_owned()))
    };
    assert_eq!(codes("first"), ["currency", "USD", "CHF"]);
    fs::remove_file(old.path().join("operator/roster.bin")).unwrap();
    assert_eq!(codes("second"), ["currency", "USD", "#2"]);
}

#[test]
fn the_restore_lists_every_line_of_a_lost_payout_file_and_says_how_far_it_has_read() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("backup backup");
    let wages = String::from_iter((10..50).map(|payee| format!("1;{payee};100;wage of {payee}\n")));
    fs::write(old.path().join("wages.csv"), format!("payer;payee;amount;reference\n{wages}"))
        .unwrap();
    old.ask("pay --file wages.csv");
    await_store(&old);
    let old = old.into_folder();
    let line = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new";
    let said = kedge(line.split(' ')).current_dir(old.path()).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains(" of shard 0. For what came later"), "{said}");
    let list = fs::read_to_string(old.path().join("new/lost.csv")).unwrap();
    assert_eq!(list.lines().filter(|it| it.ends_with(",paid,XXX")).count(), 40);
}
