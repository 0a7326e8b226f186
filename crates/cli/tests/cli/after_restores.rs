//! The two acts that would pay twice after a restore are refused, and a teller that was left behind
//! says so.

use std::{fs, net::TcpListener, path::Path, process::Command};

use kedge_ledger::{BUCKETS, BucketId, Format, Roster, SecretKey, Signed, Successor};
use rustix::process::Signal;
use serde_json::json;

use crate::{
    common::{BALANCE, Dev, Process, eventually, kedge, refuse, succeed},
    partial_backups::await_store,
    proxy::run,
    restores::{balance, restored_with, send, teller_of},
    tellers::Teller,
};

fn run_in(folder: &Path, line: &str) -> Command {
    let mut command = kedge(line.split(' '));
    command.current_dir(folder);
    command
}

#[test]
fn a_restored_ledger_does_not_start_beside_the_old_one_which_then_never_runs_again() {
    let mut old = Dev::start(&["--shards", "1"]);
    let (folder, genesis) = (old.path().to_owned(), old.cluster().genesis);
    old.ask("backup backup");
    let restore = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir";
    succeed(&mut run_in(&folder, &format!("{restore} new")));
    succeed(&mut run_in(&folder, &format!("{restore} drill --rehearsal")));
    let bootstrap = |dir| run_in(&folder, &format!("bootstrap --timeout 1 --dir {dir}"));
    refuse(&mut bootstrap("new"), "the old ledger still runs on");
    let said = String::from_utf8(bootstrap("drill").output().unwrap().stderr).unwrap();
    assert!(!said.contains("old ledger"), "{said}");

    // An idle ledger that is out of the operator's reach answers through its store.
    let (path, silent) = (folder.join("cluster.toml"), TcpListener::bind("127.0.0.1:0").unwrap());
    let direct = fs::read(&path).unwrap();
    let mut file = kedge_client::ClusterFile::load(&path).unwrap();
    file.nodes.values_mut().for_each(|it| *it = silent.local_addr().unwrap().to_string());
    file.save(&path).unwrap();
    refuse(&mut bootstrap("new"), "the old ledger still runs on");
    fs::write(&path, direct).unwrap();
    let mark = folder.join(format!("objects/{}/successor", genesis.id()));
    assert!(!mark.exists());

    // Any node can write to the store, so only the operator's mark counts.
    let (successor, key) = (Successor { ledger: genesis.id() }, SecretKey::from_seed([9; 32]));
    fs::write(&mark, Signed::new(genesis.id(), successor, &key).encode()).unwrap();
    let (member, paused) = (old.node("shard-0-0"), old.node("shard-0-1"));
    member.kill();
    let restarted = member.restart();
    succeed(&mut old.command_line("wait"));
    drop(restarted);

    // One machine is only paused, and looks just as dead as the others.
    paused.signal(Signal::STOP);
    old.nodes()
        .iter()
        .filter(|it| it.name != paused.name && it.is_alive())
        .for_each(|it| it.kill());
    let nodes = fs::read_dir(folder.join("new/nodes")).unwrap().map(|it| it.unwrap().path());
    let start = |config| Process(kedge(["node", "--config"]).arg(config).spawn().unwrap());
    let new = Vec::from_iter(nodes.filter(|it| !it.ends_with(&paused.name)).map(start));
    // A mark on an empty mount point would stop nobody.
    let (store, away) = (folder.join("objects"), folder.join("away"));
    fs::rename(&store, &away).unwrap();
    fs::create_dir(&store).unwrap();
    let said = String::from_utf8(bootstrap("new").output().unwrap().stderr).unwrap();
    assert!(said.contains("nothing stops the old ledger"), "{said}");
    let ledger = genesis.id().to_string();
    fs::rename(away.join(&ledger), store.join(&ledger)).unwrap();
    let said = String::from_utf8(bootstrap("new").output().unwrap().stderr).unwrap();
    assert!(said.contains("now stops any of its members"), "{said}");

    paused.signal(Signal::CONT);
    eventually("the machine that wakes stops", || (!paused.is_alive()).then_some(()));
    refuse(&mut paused.command(), "this ledger has been restored as ledger");

    // A mark that was left by mistake costs nothing once it is deleted.
    drop(new);
    fs::remove_file(&mark).unwrap();
    let _old = Vec::from_iter(old.nodes().iter().map(|it| it.restart()));
    succeed(&mut old.command_line("wait"));
    old.ask("pay 1 2 5 --wait final");
    assert_eq!(balance(&old, "2"), BALANCE + 5);
    old.stop(Signal::TERM);
}

/// Restores the `backup` in the folder of `old`, and starts no node.
fn successor_of(old: &Dev) -> Dev {
    let new = Dev::empty();
    let restore = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir";
    succeed(run_in(old.path(), restore).arg(new.path()));
    new
}

fn bootstrap_beside(new: &Dev) -> String {
    let output = run_in(new.path(), "bootstrap --timeout 1 --dir .").output().unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_ledger_whose_shard_is_only_paused_is_not_taken_for_stopped() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("backup backup");
    let new = successor_of(&old);
    (0..5).for_each(|seat| old.node(&format!("shard-0-{seat}")).signal(Signal::STOP));
    let said = bootstrap_beside(&new);
    assert!(said.contains("the old ledger still runs on main-"), "{said}");
    assert!(!old.path().join(format!("objects/{}/successor", old.cluster().genesis.id())).exists());
}

#[test]
fn a_mark_in_the_copy_that_a_store_was_moved_from_stops_the_old_members() {
    let old = Dev::start(&["--shards", "1"]);
    old.ask("backup backup");
    await_store(&old);
    let new = successor_of(&old);
    old.nodes().iter().for_each(|it| it.kill());
    succeed(Command::new("cp").args(["-r", "objects", "moved"]).current_dir(old.path()));
    let said = bootstrap_beside(&new);
    assert!(said.contains("now stops any of its members"), "{said}");

    let mut member = old.node("shard-0-0").command();
    member.arg(format!("--set=objects.url={}", old.path().join("moved").display()));
    refuse(&mut member, "this ledger has been restored as ledger");
}

#[test]
fn a_restore_keeps_the_old_policy_though_its_topology_does_not_have_it() {
    const FIRST_DEALT: u64 = BUCKETS as u64 * BucketId::SLOTS as u64 / 2;
    let old = Dev::start(&["--shards", "1"]);
    let topology = fs::read(old.path().join("operator/topology.toml")).unwrap();
    old.ask(&format!("policy --first-dealt {FIRST_DEALT}"));
    old.ask("backup backup");
    old.ask("policy --key-window-hours 720");
    let old = old.into_folder();
    fs::write(old.path().join("new.toml"), topology).unwrap();
    let restore = "restore backup new.toml --genesis operator/genesis.bin --dir new";
    succeed(&mut run_in(old.path(), restore));

    let genesis = kedge_client::read_genesis(&old.path().join("new/operator/genesis.bin")).unwrap();
    let policy = Roster::origin(&genesis).policy().unwrap();
    assert_eq!(policy.key_window_hours, 720);
    assert!(policy.first_dealt > FIRST_DEALT);
}

#[test]
fn a_lost_payment_of_a_tellers_is_not_signed_again_by_nonce() {
    let old = Dev::with_teller(&["--shards", "1", "--custodial"]);
    old.ask("backup backup");
    let body = json!({ "from": "1", "to": "2", "amount": "70", "reference": "rent" });
    assert_eq!(send(&teller_of(&old), "rent", &body)["status"], "credited");
    old.ask("pay 3 2 5 --reference own");
    await_store(&old);

    let dev = restored_with(old.into_folder().path(), "");
    fs::write(dev.path().join("due.csv"), "payer,payee,amount,reference\n1,2,70,rent\n").unwrap();
    let ledger = &dev.cluster().genesis.id().to_string()[..8];
    let by_nonce = format!("pay 1 2 70 --reference rent --nonce 1 --ledger {ledger}");
    for line in ["pay 1 2 70 --reference rent", &by_nonce, "pay --file due.csv"] {
        let ended = run(&mut dev.command_line(line));
        assert!(ended.code != 0 && ended.to_string().contains("made through a teller"), "{ended}");
    }
    dev.ask("pay 3 2 5 --reference own");
    dev.ask("pay 1 2 70 --reference deposit");
    assert_eq!(send(&teller_of(&dev), "rent", &body)["status"], "credited");
    assert_eq!(balance(&dev, "2"), BALANCE + 145);
}

#[test]
fn a_teller_of_the_old_ledger_says_why_it_is_unready_and_its_first_init_can_be_repeated() {
    let old = Dev::start(&["--shards", "1"]);
    let folder = old.path().join("custody");
    succeed(&mut run_in(old.path(), "key new bank.key"));
    let init = |dev: &Dev, host| {
        let mut command = dev.command_line(&format!("teller init --rows 1 --host {host}"));
        command.arg("--key").arg(folder.with_file_name("bank.key")).arg(&folder);
        command
    };
    succeed(&mut init(&old, "pay.example"));
    old.ask("backup backup");
    let old = old.into_folder();
    // The restored ledger's nodes take the old addresses.
    let dev = restored_with(old.path(), "");
    let mut file = kedge_client::ClusterFile::load(&folder.join("cluster.toml")).unwrap();
    file.nodes = dev.cluster().nodes;
    file.save(&folder.join("cluster.toml")).unwrap();

    let accept = || run_in(old.path(), "teller accept-restore --config custody");
    refuse(&mut accept(), "first run `kedge teller init`");
    let settings = fs::read_to_string(folder.join("teller.toml")).unwrap();
    fs::write(folder.join("teller.toml"), settings.split("[tls]").next().unwrap()).unwrap();
    let teller = Teller::start(&folder);
    let body = r#"{"from": "1", "to": "2", "amount": "1", "timeout_ms": 500}"#;
    for (route, body) in [("GET /readyz", ""), ("POST /v1/transfers", body)] {
        eventually("it names the certificates", || {
            teller
                .call(route, "1", body)
                .filter(|it| it.contains("refuses the nodes' certificates"))
        });
    }

    fs::write(folder.join("teller.toml"), settings).unwrap();
    refuse(&mut init(&dev, "other.example"), "is not for other.example");
    succeed(&mut init(&dev, "pay.example"));
    succeed(&mut accept());
}
