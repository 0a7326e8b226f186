//! The treasury always has a key, and no trial tool spends a real ledger's money.

use std::{fs, path::Path, process::Command};

use kedge_client::ClusterFile;
use tempfile::TempDir;

use crate::common::{Dev, kedge, refuse, succeed};

fn restore(old: &Path, new: &Path, flags: &str) -> Command {
    let mut command = kedge(["restore", "backup", "operator/topology.toml", "--dir"]);
    command.arg(new).args(flags.split(' ')).current_dir(old);
    command
}

pub(crate) fn restored(old: &TempDir, flags: &str) -> Dev {
    let mut dev = Dev::empty();
    succeed(&mut restore(old.path(), dev.path(), flags));
    fs::write(dev.path().join("dev.pid"), "").unwrap();
    dev.resume(&[]);
    dev
}

fn refuse_trial_tools(dev: &Dev) {
    fs::write(dev.path().join("trace.csv"), "at_us,from,to,amount\n0,0,1,777\n").unwrap();
    refuse(&mut dev.command_line("bench --trace trace.csv"), "[trial] accounts");
    let hot_payer = "bench --workload hot-payer --rate 10 --seconds 1";
    refuse(&mut dev.command_line(hot_payer), "[trial] accounts");
    assert_eq!(dev.ask("balance 0")["accounts"][0]["nonce"], 0);
    refuse(&mut dev.command_line("open 100"), "--owner");
    refuse(&mut dev.command_line("balance 100"), "does not exist");
}

#[test]
fn a_ledger_without_trial_accounts_refuses_trial_tools_whatever_its_files_claim() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "0"]);
    let owner = succeed(kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    dev.ask(&format!("open 1 2 --owner {owner}"));
    refuse_trial_tools(&dev);

    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.trial.as_mut().unwrap().accounts = 2;
    file.save(&dev.cluster_file()).unwrap();
    refuse_trial_tools(&dev);

    dev.ask("backup backup");
    let old = dev.into_folder();
    let path = old.path().join("operator/topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    topology["trial"]["accounts"] = 2.into();
    fs::write(path, topology.to_string()).unwrap();
    let dev = restored(&old, "--genesis operator/genesis.bin");
    refuse_trial_tools(&dev);
    assert_eq!(dev.ask("pay 0 1 5")["nonce"], 0, "the seed beside the genesis was carried over");
}

#[test]
fn a_restore_without_the_old_seed_is_refused_or_gives_the_treasury_a_new_key() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("backup backup");
    let old = dev.into_folder();
    fs::remove_file(old.path().join("operator/accounts.seed")).unwrap();
    let new = old.path().join("new");
    refuse(&mut restore(old.path(), &new, "--genesis operator/genesis.bin"), "would have no key");
    assert!(!new.exists());

    let dev = restored(&old, "--genesis operator/genesis.bin --new-treasury-key");
    assert_eq!(dev.ask("pay 0 1 5")["nonce"], 0);
    assert_eq!(dev.ask("audit")["ok"], true);
    let stolen = dev.command_line("pay 1 2 5").output().unwrap();
    assert_eq!(stolen.status.code(), Some(4), "other accounts keep their owners");
}
