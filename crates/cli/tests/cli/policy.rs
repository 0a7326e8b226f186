//! The ledger's policy: `kedge policy`, and members whose settings fall short of it.

use std::{fs, os::unix::fs::symlink, process::Command};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    common::{BALANCE, Dev, Node, Process, eventually, glance, money, refuse, succeed},
    object_store::rebuilding::{named, rebuild, take_away},
    tellers::Teller,
};

fn await_alarm(dev: &Dev, text: &str) {
    eventually(text, || glance(&mut dev.command_line("status")).contains(text).then_some(()));
}

/// Restarts `nodes` with one more setting.
fn restart_with(nodes: Vec<Node>, setting: &str) -> Vec<Process> {
    nodes.iter().filter(|it| it.is_alive()).for_each(Node::kill);
    let restart = |mut node: Node| {
        node.argv.extend(["--set", setting].map(String::from));
        node.restart()
    };
    nodes.into_iter().map(restart).collect()
}

/// Rebuilds shard 0, whose members have stopped, and gives the balance of account 2 afterwards.
fn balance_after_rebuild(dev: &Dev) -> u64 {
    take_away(dev);
    let elsewhere = format!("--set=objects.url={}", dev.path().join("old").display());
    refuse(rebuild(dev).args([&elsewhere, "--timeout=1"]), "lacks the ledger's id");
    succeed(rebuild(dev).args(["--timeout", "100"]));
    let _members = Vec::from_iter(named(dev, "shard-0").iter().map(Node::restart));
    succeed(&mut dev.command_line("wait"));
    money(&dev.ask("balance 2")["accounts"][0]["balance"])
}

#[test]
fn a_shard_is_rebuilt_whole_whichever_wrong_store_its_members_have_named() {
    let parts = "--set=objects.deposit_part_bytes=256";
    let dev = Dev::start(&["--shards=1", "--set=objects.sync_ms=300", parts]);
    dev.ask("pay 1 2 1 --wait final");
    let [other, link] = ["other", "link"].map(|it| dev.path().join(it));
    fs::create_dir(&other).unwrap();
    let with_url =
        |url: String| restart_with(named(&dev, "shard-0"), &format!("objects.url={url}"));

    for (url, alarm) in [
        ("\"\"".into(), "objects.url is not set, and the ledger has an object store"),
        (other.display().to_string(), "names a store that lacks the ledger's id"),
    ] {
        let _members = with_url(url);
        succeed(&mut dev.command_line("wait"));
        dev.ask("pay 1 2 1 --wait final");
        await_alarm(&dev, alarm);
    }

    // A copy takes the store's place under running members.
    symlink("objects", &link).unwrap();
    let members = with_url(link.display().to_string());
    succeed(&mut dev.command_line("wait"));
    dev.ask("pay 1 2 1 --wait final");
    eventually("no file has gone while it was being copied", || {
        let mut copy = Command::new("cp");
        copy.args(["-aT", "objects", "other"]).current_dir(dev.path());
        copy.output().unwrap().status.success().then_some(())
    });
    symlink("other", dev.path().join("new")).unwrap();
    fs::rename(dev.path().join("new"), &link).unwrap();
    dev.ask("pay 1 2 1 --wait final");
    await_alarm(&dev, "names a copy of the main members' object store");
    drop(members);
    assert_eq!(balance_after_rebuild(&dev), BALANCE + 5);
}

#[test]
fn a_ledger_gets_its_first_store_later_and_another_once_that_is_lost() {
    let dev = Dev::start(&["--shards=1", "--set=objects.url=\"\"", "--set=objects.sync_ms=300"]);
    assert_eq!(dev.ask("policy")["store"], json!(null));
    dev.ask("pay 1 2 1 --wait final");
    let new_store = || dev.command_line("policy --new-store");
    refuse(&mut new_store(), "objects.url is not set at main-0");

    let [objects, other] = ["objects", "other"].map(|it| dev.path().join(it));
    fs::create_dir(&other).unwrap();
    let _main = restart_with(named(&dev, "main"), &format!("objects.url={}", objects.display()));
    let strays = restart_with(named(&dev, "shard"), &format!("objects.url={}", other.display()));
    succeed(&mut dev.command_line("wait"));
    await_alarm(&dev, "the ledger's policy has no object store");
    refuse(&mut new_store(), "shard-0-4 cannot reach it, or name another");
    drop(strays);

    for node in named(&dev, "shard") {
        let file = dev.path().join("nodes").join(&node.name).join("node.toml");
        let settings = fs::read_to_string(&file).unwrap();
        fs::write(file, settings.replace("url = \"\"", "url = \"../../objects\"")).unwrap();
    }
    let members = Vec::from_iter(named(&dev, "shard").iter().map(Node::restart));
    let give_id = || {
        eventually("a store has the id", || {
            new_store().output().ok().filter(|it| it.status.success())
        });
        dev.ask("policy")["store"].as_str().unwrap().to_owned()
    };
    let first = give_id();
    assert_eq!(give_id(), first, "it is safe to run again");

    let empty = dev.path().join("empty");
    fs::create_dir(&empty).unwrap();
    dev.swap_store_with(&empty);
    dev.ask("pay 1 2 1 --wait final");
    await_alarm(&dev, "ALARM at main-0: objects.url names a store that lacks the ledger's id");
    eventually("the new store has another id", || (give_id() != first).then_some(()));
    eventually("it has all history", || {
        let status = glance(&mut dev.command_line("status"));
        (!status.contains("ALARM")).then_some(())
    });
    crate::object_store::rebuilding::await_stored(
        &dev,
        kedge_ledger::testing::transfer(1, 1, 2, 1).id(),
    );
    drop(members);
    assert_eq!(balance_after_rebuild(&dev), BALANCE + 2);
}

#[test]
fn the_key_window_and_the_first_dealt_number_are_the_ledgers_whatever_members_are_set_to() {
    let mut dev = Dev::with_teller(&["--shards=1", "--set=block.key_window_hours=24"]);
    let terms = |dev: &Dev| {
        let policy = dev.ask("policy");
        (policy["key_window_hours"].as_u64().unwrap(), policy["first_dealt"].as_u64().unwrap())
    };
    assert_eq!(terms(&dev), (24, 10_000_000_000));
    refuse(&mut dev.command_line("policy --key-window-hours 23"), "--forget-older-keys");
    refuse(&mut dev.command_line("policy --first-dealt 5"), "it can only rise");
    for number in [1_000_000_000_001_u64, (1 << 40) - 1] {
        refuse(&mut dev.command_line(&format!("policy --first-dealt {number}")), "too few numbers");
    }

    // With a window of 0, they would refuse every payment by key.
    let members = restart_with(named(&dev, "shard-0"), "block.key_window_hours=0");
    let teller = Teller::start(&dev.path().join("teller"));
    eventually("a key is paid", || teller.pay(1));
    let open = |name: &str| -> u64 {
        eventually("an account is opened", || {
            let answer =
                teller.call("POST /v1/accounts", name, &json!({ "name": name }).to_string())?;
            serde_json::from_str::<serde_json::Value>(&answer).ok()?["id"].as_str()?.parse().ok()
        })
    };
    assert!((10_000_000_000..20_000_000_000).contains(&open("early")));
    dev.ask("policy --key-window-hours 720 --first-dealt 20000000000");
    assert!(open("late") >= 20_000_000_000);
    drop((members, teller));

    dev.stop(Signal::TERM);
    dev.resume(&[]);
    assert_eq!(terms(&dev), (720, 20_000_000_000));
    let _longer = restart_with(named(&dev, "shard-0-0"), "block.key_window_hours=721");
    await_alarm(&dev, "block.key_window_hours is 721, and the ledger's policy has only 720");
}

#[test]
fn a_new_ledger_needs_an_object_store_or_a_waiver() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = ["localhost"; 5];
    let bare = format!("main = {hosts:?}\nshards = [{hosts:?}]\n");
    let init = |topology: String, flags: &str| {
        fs::write(folder.path().join("topology.toml"), topology).unwrap();
        let mut command = crate::common::kedge(format!("init topology.toml {flags}").split(' '));
        command.current_dir(folder.path());
        command
    };
    for settings in ["", "settings.objects.url = \"\""] {
        refuse(&mut init(bare.clone() + settings, "--force --dir bare"), "--allow-no-store");
        assert!(!folder.path().join("bare").exists());
    }
    succeed(&mut init(bare.clone(), "--allow-no-store --dir bare"));
    succeed(&mut init(bare + "settings.objects.url = \"/mnt/history\"", "--dir stored"));
}
