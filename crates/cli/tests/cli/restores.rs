//! A restored ledger tells nothing false of the time before it, and serves whatever is new.

use std::{fs, path::Path};

use serde_json::Value;

use crate::{
    common::{BALANCE, Dev, kedge, money, refuse, succeed},
    recovery::restored,
};

fn balance(dev: &Dev, account: &str) -> u64 {
    money(&dev.ask(&format!("balance {account}"))["accounts"][0]["balance"])
}

/// Restores the backup in `old` with more `flags`, and starts it with a teller.
fn restored_with(old: &Path, flags: &str) -> Dev {
    let mut dev = Dev::empty();
    let line =
        format!("restore backup operator/topology.toml --genesis operator/genesis.bin {flags}");
    succeed(kedge(line.split_whitespace()).arg("--dir").arg(dev.path()).current_dir(old));
    fs::write(dev.path().join("dev.pid"), "").unwrap();
    dev.resume_with_teller();
    dev
}

#[test]
fn balances_statements_and_events_of_a_time_before_the_restore_are_refused() {
    let old = Dev::start(&["--shards", "1"]);
    let earlier = jiff::Timestamp::now();
    old.ask("pay 1 2 700");
    old.ask("backup backup");
    let dev = restored(old.into_folder().path());
    let later = jiff::Timestamp::now();
    dev.ask("pay 1 2 5 --wait final");

    let questions = [
        "balance 1 --before",
        "statement 1 --since",
        "statement 1 --csv --before",
        "events --from",
    ];
    for question in questions {
        refuse(&mut dev.command_line(&format!("{question} {earlier}")), "no history of that time");
        succeed(&mut dev.command_line(&format!("{question} {later}")));
    }
    assert_eq!(balance(&dev, &format!("1 --before {later}")), BALANCE - 700);
}

#[test]
fn a_key_that_was_chosen_since_the_restore_is_taken_and_can_be_sent_again() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    dev.ask("account open bob --config teller");
    assert_eq!(dev.ask("account freeze @bob --config teller")["frozen"], true);

    let pay = "transfer pay 1 2 100 --key operator/custodian.key";
    let said = String::from_utf8(dev.command_line(pay).output().unwrap().stderr).unwrap();
    let key = said.split("add --idempotency-key ").nth(1).unwrap().lines().next().unwrap();
    assert_eq!(dev.ask(&format!("{pay} --idempotency-key {key}"))["replayed"], true);

    let (own, mark) = (format!("{pay} --idempotency-key rent"), &key[..8]);
    refuse(&mut dev.command_line(&own), &format!("add --ledger {mark}"));
    refuse(&mut dev.command_line(&format!("{own} --ledger 00000000")), "another ledger");
    let replayed = [(); 2].map(|()| dev.ask(&format!("{own} --ledger {mark}"))["replayed"].clone());
    assert_eq!(replayed, [false, true].map(Value::from));
    assert_eq!(balance(&dev, "2"), BALANCE + 200);
}

#[test]
fn an_import_sees_that_an_account_opened_since_the_restore_has_had_no_balance() {
    let old = Dev::with_teller(&["--shards", "1"]);
    old.ask("backup backup");
    let dev = restored_with(old.into_folder().path(), "");
    dev.ask("account open early --config teller");
    fs::write(dev.path().join("few.csv"), "name,currency,balance\nearly,USD,5000\n").unwrap();
    refuse(&mut dev.command_line("import few.csv --config teller"), "began with 0");
}

#[test]
fn a_treasury_that_has_had_a_new_owner_keeps_it() {
    let old = Dev::with_teller(&["--shards", "1"]);
    let vault = succeed(kedge(["key", "new", "vault.key"]).current_dir(old.path()));
    old.ask(&format!("account rekey 0 --owner {} --config teller", vault.trim()));
    old.ask("backup backup");
    let before = succeed(&mut old.command_line("export --all"));
    let old = old.into_folder();
    for flags in ["", "--accounts-seed operator/accounts.seed --keep-owners"] {
        let dev = restored_with(old.path(), flags);
        assert!(succeed(&mut dev.command_line("export --all --at 0")) == before);
    }
}
