//! Nodes join and move while a real ledger runs, and nobody else is restarted or edited.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use futures_util::future::join_all;
use kedge_client::{Client, Cluster, Network};
use kedge_node::read_generation;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{self, Dev, PATIENCE, Process, eventually, glance, kedge, refuse, succeed};

/// One of the operator's commands, on this ledger's folder.
fn operate(dev: &Dev, args: &[&str]) -> Command {
    let mut command = kedge(args);
    command.arg("--dir").arg(dev.path());
    command
}

/// The cluster file as a client was given it before any change.
fn keep_cluster_file(dev: &Dev) -> PathBuf {
    let path = dev.path().join("old-cluster.toml");
    fs::copy(dev.cluster_file(), &path).unwrap();
    path
}

fn json(command: &mut Command) -> Value {
    serde_json::from_str(&succeed(command.arg("--json"))).unwrap()
}

fn status(cluster: &Path) -> Value {
    serde_json::from_str(&glance(kedge(["status", "--json", "--cluster"]).arg(cluster))).unwrap()
}

/// Ten nodes leave the end of their block of 64 ports unused.
fn spare_address(dev: &Dev, pair: u16) -> String {
    let first: SocketAddr = dev.cluster().nodes.values().next().unwrap().parse().unwrap();
    format!("127.0.0.1:{}", first.port() / 64 * 64 + 62 - 2 * pair)
}

fn pay(command: &mut Command) {
    succeed(command.args(["1", "2", "5", "--wait", "final", "--timeout", "100"]));
}

#[test]
fn a_verifier_is_admitted_only_once_it_runs_and_is_then_given_proofs() {
    let dev = Dev::start(&["--shards", "1"]);
    let old = keep_cluster_file(&dev);
    succeed(&mut operate(&dev, &["prepare", "--verifier", &spare_address(&dev, 0)]));
    refuse(&mut operate(&dev, &["admit", "--timeout", "5"]), "verifier-5");

    let config = dev.path().join("nodes/verifier-5/node.toml");
    let _verifier = Process(kedge(["node", "--config"]).arg(config).spawn().unwrap());
    succeed(&mut operate(&dev, &["admit"]));
    succeed(&mut operate(&dev, &["admit"]));
    assert_eq!(dev.cluster().edition.0, 3);

    eventually("the verifier has judged a proof", || {
        pay(&mut dev.kedge(&["pay"]));
        let status = status(&old);
        status["verifiers"][0]["status"]["counters"]["proofs_judged"].as_u64()
    });
}

#[test]
fn main_members_move_and_are_found_even_by_a_node_that_was_down_and_wiped() {
    let dev = Dev::start(&["--shards", "1"]);
    let (old, absent) = (keep_cluster_file(&dev), dev.node("shard-0-0"));
    let peers = || fs::read(dev.path().join("nodes/shard-0-0/peers.toml")).unwrap();
    let peers_before = peers();
    absent.kill();
    fs::remove_dir_all(&absent.data_dir).unwrap();

    let relocate = |(pair, name): (u16, &str)| {
        dev.node(name).kill();
        let address = spare_address(&dev, pair);
        succeed(&mut operate(&dev, &["relocate", "--node", name, "--address", &address]));
        let process = dev.node(name).restart();
        succeed(&mut dev.kedge(&["wait", name, "--timeout", "100"]));
        process
    };
    let _moved: Vec<_> = (0..).zip(["main-0", "main-1", "main-2"]).map(relocate).collect();
    // All that is left of the main shard is now where no file but the operator's says.
    ["main-3", "main-4"].into_iter().for_each(|name| dev.node(name).kill());
    let _returned = absent.restart();
    eventually("the wiped node has heard", || {
        let status = status(&dev.cluster_file());
        (status["shards"][0]["members"][0]["status"]["edition"] == 5).then_some(())
    });

    pay(kedge(["pay", "--cluster"]).arg(&old));
    assert_eq!(json(kedge(["audit", "--cluster"]).arg(&old))["ok"], true);
    assert_eq!(peers(), peers_before);
}

#[test]
fn a_grown_ledger_stops_and_resumes_as_a_whole() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let old = keep_cluster_file(&dev);
    pay(&mut dev.kedge(&["pay"]));
    let before = json(&mut dev.kedge(&["audit"]))["height"].to_string();
    let export = |dev: &Dev| succeed(&mut dev.kedge(&["export", "--at", &before]));
    let exported = export(&dev);

    succeed(&mut operate(&dev, &["dev-grow", "--shards", "2"]));
    succeed(&mut operate(&dev, &["dev-grow", "--shards", "2"]));
    refuse(&mut operate(&dev, &["dev-grow", "--shards", "1"]), "none can be retired");
    assert_eq!((dev.nodes().len(), dev.node("shard-1-4").shard), (15, 1.into()));
    assert!(dev.nodes().iter().all(|node| node.is_alive()));

    assert!(dev.stop(Signal::INT).success());
    assert!(!dev.nodes().iter().any(|node| node.is_alive()));
    refuse(&mut operate(&dev, &["dev-grow", "--shards", "3"]), "is not running");
    fs::remove_dir_all(dev.node("shard-1-0").data_dir).unwrap();
    dev.resume(&["--shards", "1"]);

    eventually("a client with the old file sees the new shard's leader", || {
        let status = status(&old);
        status["shards"][1]["leader"].as_str().map(drop)
    });
    pay(kedge(["pay", "--cluster"]).arg(&old));
    assert_eq!(json(kedge(["audit", "--cluster"]).arg(&old))["ok"], true);
    assert_eq!(json(&mut dev.kedge(&["audit", "--at", &before]))["ok"], true);
    assert_eq!(export(&dev), exported);
}

/// A command on a copy of the operator's folder.
fn from_copy(copy: &TempDir, line: &str) -> Command {
    let mut command = kedge(line.split(' '));
    command.arg("--dir").arg(copy.path());
    command
}

#[test]
fn an_old_copy_of_the_folder_neither_stands_in_for_nor_relocates_a_node_that_runs_elsewhere() {
    let dev = Dev::start(&["--shards", "1"]);
    let (node, [stale, other]) =
        (dev.node("shard-0-3"), [(); 2].map(|()| dev.copy_of_operators_files()));
    let (moved, third) = (spare_address(&dev, 0), spare_address(&dev, 1));
    node.kill();
    succeed(&mut operate(&dev, &["relocate", "--node", &node.name, "--address", &moved]));
    let running = node.restart();
    succeed(&mut dev.command_line("wait"));

    let replace = "last-resort stand-in --accept-data-loss --node shard-0-3 --old-machine-is-off";
    let answers = format!("still answers at {moved}");
    refuse(&mut from_copy(&stale, &format!("{replace} --address {third}")), &answers);
    refuse(
        &mut from_copy(&stale, &format!("relocate --node shard-0-3 --address {third}")),
        &answers,
    );
    assert!(succeed(&mut from_copy(&other, "renew shard-0-3")).starts_with(&moved));

    // The shard's members show the roster when the main shard cannot.
    (0..5).for_each(|seat| dev.node(&format!("main-{seat}")).kill());
    refuse(&mut from_copy(&stale, &format!("{replace} --files-only")), &answers);
    drop(running);
    assert!(succeed(&mut from_copy(&stale, replace)).starts_with(&moved));
    let settings = fs::read_to_string(stale.path().join("nodes/shard-0-3/node.toml")).unwrap();
    assert!(settings.contains(&moved), "{settings}");
}

#[test]
fn a_node_that_only_its_colleagues_can_find_gets_no_stand_in() {
    let dev = Dev::start(&["--shards", "1"]);
    let (node, stale) = (dev.node("shard-0-3"), dev.copy_of_operators_files());
    let moved = spare_address(&dev, 0);
    let relocate = ["relocate", "--node", &node.name, "--address", &moved];
    node.kill();
    succeed(operate(&dev, &relocate).arg("--files-only"));
    let _running = node.restart();
    succeed(&mut dev.command_line("wait"));

    let replace = "last-resort stand-in --accept-data-loss --node shard-0-3 --old-machine-is-off";
    refuse(&mut from_copy(&stale, replace), "is still connected to shard-0-3");
    succeed(&mut operate(&dev, &relocate));
    assert_eq!(dev.cluster().edition.0, 3);
}

/// Peers go by their files for every amendment that those have seen, so only a new one overrules them.
#[test]
fn a_node_that_was_moved_by_files_is_found_again_at_the_address_that_the_roster_had() {
    let dev = Dev::start(&["--shards", "1"]);
    let (node, [home, spare]) = (dev.node("main-1"), [0, 1].map(|it| spare_address(&dev, it)));
    let relocate = |address| operate(&dev, &["relocate", "--node", "main-1", "--address", address]);
    let peers = |name: &str| dev.path().join("nodes").join(name).join("peers.toml");
    node.kill();
    succeed(&mut relocate(&home));
    succeed(relocate(&spare).arg("--files-only"));
    for other in dev.nodes().iter().filter(|it| it.name != node.name) {
        fs::copy(peers(&node.name), peers(&other.name)).unwrap();
    }

    succeed(&mut relocate(&home));
    assert_eq!(dev.cluster().edition.0, 4, "nobody was told");
    let _running = node.restart();
    succeed(&mut dev.command_line("wait"));
}

#[test]
fn a_backup_of_only_the_operators_secrets_renews_and_replaces() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-1").kill();
    let restored = || {
        let copy = dev.copy_of_operators_files();
        fs::remove_file(copy.path().join("cluster.toml")).unwrap();
        fs::remove_dir_all(copy.path().join("nodes")).unwrap();
        copy
    };
    succeed(&mut from_copy(&restored(), "renew"));
    succeed(&mut from_copy(&restored(), "bootstrap"));
    let copy = restored();
    let mut replace = from_copy(&copy, "replace --node shard-0-1");
    eventually("there is a leader", || replace.output().unwrap().status.success().then_some(()));
    let mut new = kedge(["node", "--config"]);
    let _new = Process(new.arg(copy.path().join("nodes/shard-0-1")).spawn().unwrap());
    succeed(&mut dev.command_line("wait shard-0-1 --generation 1"));
}

#[test]
fn an_old_copy_of_the_folder_gives_no_new_node_the_keys_of_one_that_is_admitted() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let stale = dev.copy_of_operators_files();
    succeed(&mut operate(&dev, &["dev-grow", "--shards", "2"]));
    let prepare = "prepare --committee 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6";
    let prepared = succeed(&mut from_copy(&stale, prepare));
    assert!(prepared.contains("shard-2-0") && !prepared.contains("shard-1-0"), "{prepared}");

    // Nor does it start that committee again, which has made no block that could say that it ran.
    let members = Vec::from_iter(dev.nodes().into_iter().filter(|node| node.shard == 1));
    members.iter().for_each(common::Node::kill);
    members.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    let empty = Vec::from_iter(members.iter().map(common::Node::restart));
    eventually("all five are empty", || {
        common::glance(&mut dev.kedge(&["status"])).contains("eeeee").then_some(())
    });
    refuse(&mut from_copy(&stale, "admit"), "shard-1 may have run before");
    drop(empty);

    dev.stop(Signal::TERM);
    let replace = "replace --node shard-1-0 --old-machine-is-off --files-only";
    refuse(&mut from_copy(&stale, replace), "nothing could fence the old machine");
    let replace = "last-resort stand-in --accept-data-loss --node shard-1-0 --old-machine-is-off";
    for line in [replace, "prepare --verifier 127.0.0.7"] {
        refuse(&mut from_copy(&stale, line), "no node answered");
        succeed(from_copy(&stale, line).arg("--files-only"));
    }
    succeed(&mut from_copy(&stale, "renew"));
}

/// A cluster file as it would be if `names` had since moved to where they are. It also lists
/// `gone_shards` more shards, whose nodes do not answer.
fn cluster_file_from_before_moves(dev: &Dev, names: &[String], gone_shards: usize) -> PathBuf {
    let path = keep_cluster_file(dev);
    let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let listed = file["nodes"].as_table_mut().unwrap();
    for name in names {
        let clients = listed.insert(name.clone(), "127.0.0.1:1".into()).unwrap();
        let clients: SocketAddr = clients.as_str().unwrap().parse().unwrap();
        let address = format!("{}:{}", clients.ip(), clients.port() - 1);
        succeed(&mut operate(dev, &["relocate", "--node", name, "--address", &address]));
    }
    for index in 0..5 * gone_shards {
        listed.insert(format!("shard-{}-{}", 1 + index / 5, index % 5), "127.0.0.1:1".into());
    }
    fs::write(&path, file.to_string()).unwrap();
    path
}

#[test]
fn an_old_cluster_file_gives_the_lead_to_a_member_that_has_moved_and_drains_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let old = cluster_file_from_before_moves(&dev, &["shard-0-1".into()], 0);
    for line in ["lead shard-0-1", "drain shard-0-1", "drain shard-0-1 --undo"] {
        let mut command = kedge(line.split(' '));
        command.arg("--cluster").arg(&old);
        eventually(line, || command.status().unwrap().success().then_some(()));
    }
}

#[test]
fn a_cluster_file_works_when_one_node_in_a_hundred_is_still_where_it_says() {
    let dev = Dev::start(&["--shards", "1"]);
    let names = dev.cluster().nodes.into_keys().map(|it| it.to_string());
    let moved = Vec::from_iter(names.filter(|it| it != "shard-0-4"));
    let old = cluster_file_from_before_moves(&dev, &moved, 18);
    for _ in 0..4 {
        succeed(
            kedge(["follow", "0", "--recent", "--limit", "0", "--timeout", "60", "--cluster"])
                .arg(&old),
        );
    }
}

/// K107.
#[test]
fn a_client_that_has_had_a_roster_finds_the_one_node_in_a_hundred_that_has_not_moved() {
    let dev = Dev::start(&["--shards", "1"]);
    let names = dev.cluster().nodes.into_keys().map(|it| it.to_string());
    let moved = Vec::from_iter(names.filter(|it| it != "shard-0-4"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let client = Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
    let roster = runtime.block_on(client.roster()).unwrap().roster.clone();
    let old = Cluster::load(&cluster_file_from_before_moves(&dev, &moved, 18)).unwrap();
    let calls = (0..16).map(|_| async {
        let network = Network::new(old.genesis.clone(), &old.authority, &old.nodes).unwrap();
        network.set_roster(roster.clone());
        Client::new(network, &old.token).with_timeout(Duration::from_secs(5)).roster().await
    });
    let failed = runtime.block_on(join_all(calls)).iter().filter(|it| it.is_err()).count();
    assert!(failed == 0, "{failed} clients did not find the node that is left");
}

/// RE50.
#[test]
fn a_folder_that_an_old_copy_has_renewed_leaves_a_replacement_its_generation() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut dev.command_line("wait"));
    let (stale, machine) = (dev.copy_of_operators_files(), dev.path().join("nodes/shard-0-3"));
    dev.node("shard-0-3").kill();
    eventually("it is replaced", || {
        let replace = ["replace", "--node", "shard-0-3", "--old-machine-is-off"];
        operate(&dev, &replace).status().unwrap().success().then_some(())
    });
    let generation = read_generation(&machine).unwrap();
    assert!(generation.0 > 0);
    succeed(&mut from_copy(&stale, "renew shard-0-3"));
    let renewed = stale.path().join("nodes/shard-0-3/.");
    succeed(Command::new("cp").arg("-r").arg(renewed).arg(&machine));
    assert_eq!(
        read_generation(&machine).unwrap(),
        generation,
        "the replacement lost its generation"
    );
}
