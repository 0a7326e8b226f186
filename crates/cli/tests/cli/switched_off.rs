//! Real processes that all die at once, and the operator who names those that stay dead.

use std::{
    fs,
    process::Command,
    time::{Duration, Instant},
};

use kedge_client::{Client, EventKind, Stage, Submission};
use kedge_ledger::{
    Order, Orders, Signed,
    testing::{account, transfer},
};
use kedge_service::Refusal;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::common::{Dev, Node, Process, eventually, glance, kedge, refuse, succeed};

/// Kills every node, and starts all but the `dead`. They are frozen first, so that none sees another die.
fn cut_power(dev: &Dev, dead: &[&str]) -> Vec<(String, Process)> {
    let nodes = dev.nodes();
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    nodes.iter().for_each(Node::kill);
    let back = nodes.into_iter().filter(|node| !dead.contains(&&*node.name));
    back.map(|node| (node.name.clone(), node.restart())).collect()
}

fn await_status(dev: &Dev, text: &str) {
    eventually(text, || {
        let status = glance(&mut dev.kedge(&["status"]));
        assert!(!status.contains("last-resort"), "it advises more than the safe step: {status}");
        status.contains(text).then_some(())
    });
}

/// What a pipeline says of account 1's third payment, if it has two seconds.
fn pipelined(dev: &Dev) -> EventKind {
    let (cluster, orders) = (dev.cluster(), Orders(vec![Order::Pay(transfer(1, 2, 2, 5))]));
    let orders = Signed::new(cluster.genesis.id(), orders, &cluster.trial.unwrap().key(account(1)));
    Runtime::new().unwrap().block_on(async {
        let (pipeline, mut events) = Client::connect(&dev.cluster()).unwrap().pipeline();
        let (until, deadline) = (Stage::Acknowledged, Instant::now() + Duration::from_secs(2));
        pipeline.submit(Submission { tag: 0, orders, until, give_up: None, deadline });
        events.recv().await.unwrap().remove(0).kind
    })
}

fn last_resort(dev: &Dev, line: &str) -> Command {
    dev.command_line(&format!("last-resort {line} --accept-data-loss"))
}

#[test]
fn one_command_brings_back_every_committee_and_the_dead_may_wake_later() {
    let dev = Dev::start(&[
        "--shards",
        "2",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    dev.ask("pay 1 2 5 --wait credited");
    dev.ask("pay 1 2 5");
    // A second dead machine in a committee costs nothing if it had been excused.
    for name in ["main-3", "shard-1-2"] {
        dev.node(name).signal(Signal::STOP);
        succeed(&mut dev.command_line(&format!("excuse {name}")));
    }
    let dead = ["main-0", "main-3", "shard-0-4", "shard-1-1", "shard-1-2"];
    let mut running = cut_power(&dev, &dead);
    let command = format!("switched-off {}", dead.join(" "));
    await_status(&dev, "shard 1 has no leader: its roll call waits for shard-1-1, shard-1-2.");
    await_status(&dev, &format!("run `kedge {command}`"));
    let refused = dev.kedge(&["pay", "1", "2", "5", "--timeout", "10"]).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(said.contains("needs an operator; `kedge status`"), "{said}");
    assert_eq!(pipelined(&dev), EventKind::Refused(Refusal::NeedsOperator.into()));

    let token = succeed(&mut dev.kedge(&["token", "pay", "--id", "12"]));
    let (own, weak) =
        (fs::read_to_string(dev.cluster_file()).unwrap(), dev.path().join("weak.toml"));
    let mut cluster: toml::Table = own.parse().unwrap();
    cluster["token"] = token.trim().into();
    fs::write(&weak, cluster.to_string()).unwrap();
    refuse(kedge(command.split(' ')).arg("--cluster").arg(weak), "operate");

    assert_eq!(dev.ask(&command)["working"].as_array().unwrap().len(), 3);
    assert_eq!(dev.ask("pay 1 2 5 --wait credited")["nonce"], 2);
    dev.ask(&command);

    // The named seats have been excused, so the next restart needs no operator.
    running.retain(|(name, _)| name != "shard-1-0");
    let _restarted = dev.node("shard-1-0").restart();
    assert_eq!(dev.ask("pay 1 2 5 --wait credited")["nonce"], 3);

    let _woken = dead.map(|name| dev.node(name).restart());
    succeed(&mut dev.kedge(&["wait"]));
    succeed(&mut dev.command_line("audit"));
}

#[test]
fn a_committee_that_lost_two_machines_waits_until_one_is_back_and_needs_no_last_resort() {
    let dev = Dev::start(&[
        "--shards",
        "1",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    dev.ask("pay 1 2 5 --wait final");
    let _running = cut_power(&dev, &["main-0", "main-3", "shard-0-1", "shard-0-2"]);
    await_status(&dev, "(main-0, main-3), so going on could lose payments. Start them");
    await_status(&dev, "(shard-0-1, shard-0-2), so going on could lose payments. Start them");
    await_status(
        &dev,
        "to free shard 0, start shard-0-1, with an empty data folder if its disk is lost, and run `kedge switched-off shard-0-2`",
    );

    let _back = ["main-0", "main-3", "shard-0-1"].map(|name| dev.node(name).restart());
    await_status(&dev, "the main shard has no leader: it waits for shard 0");
    await_status(&dev, "run `kedge switched-off shard-0-2`");
    refuse(&mut last_resort(&dev, "start shard-0-0"), "name it with `kedge switched-off`");
    refuse(&mut last_resort(&dev, "serve shard-0-0"), "nothing was done");
    dev.ask("switched-off shard-0-2");
    assert_eq!(dev.ask("pay 1 2 5 --wait final")["nonce"], 1);
}

#[test]
fn a_main_shard_that_waits_for_a_shard_serves_only_by_the_last_resort_or_when_that_is_back() {
    let dev = Dev::start(&["--shards", "2"]);
    dev.ask("pay 1 2 5 --wait credited");
    let dead = ["shard-1-0", "shard-1-1", "shard-1-2", "shard-1-3", "shard-1-4"];
    let _running = cut_power(&dev, &dead);
    await_status(&dev, "the main shard has no leader: it waits for shard 1, to be sure");
    await_status(&dev, "shard 0 has no leader: it waits for the main shard");
    refuse(&mut last_resort(&dev, "start main-0"), "it waits for shard 1");
    refuse(&mut dev.command_line("last-resort serve main-0"), "--accept-data-loss");

    succeed(&mut last_resort(&dev, "serve main-0"));
    assert_eq!(dev.ask("pay 2 4 5 --wait final")["nonce"], 0);
    let _woken = dead.map(|name| dev.node(name).restart());
    succeed(&mut dev.command_line("audit"));
}

#[test]
fn three_empty_disks_are_named_by_the_status_and_refilled_only_by_the_last_resort() {
    let dev = Dev::start(&[
        "--shards",
        "1",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    dev.ask("pay 1 2 5 --wait final");
    succeed(&mut dev.command_line("wait"));
    let emptied = ["shard-0-0", "shard-0-1", "shard-0-2"];
    let _running = cut_power(&dev, &emptied);
    let _emptied = emptied.map(|name| {
        fs::remove_dir_all(dev.node(name).data_dir).unwrap();
        dev.node(name).restart()
    });
    await_status(&dev, "too many seats are down or empty (shard-0-0, shard-0-1, shard-0-2)");
    succeed(&mut last_resort(&dev, "start shard-0-0"));
    assert_eq!(dev.ask("pay 1 2 5 --wait final")["nonce"], 1);
}

/// Each waits for the others, so the first to be started cannot work yet.
#[test]
fn committees_that_each_lost_two_machines_come_back_one_by_one_and_only_by_the_last_resort() {
    let dev = Dev::start(&[
        "--shards",
        "2",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    dev.ask("pay 1 2 5 --wait credited");
    let dead = ["main-0", "main-3", "shard-0-0", "shard-0-4", "shard-1-1", "shard-1-2"];
    let _running = cut_power(&dev, &dead);
    await_status(&dev, "too many seats are down or empty (shard-1-1, shard-1-2)");
    refuse(&mut dev.command_line(&format!("switched-off {}", dead.join(" "))), "too many seats");

    for member in ["shard-0-1", "main-1", "shard-1-0"] {
        dev.start_by_force(member);
    }
    assert_eq!(dev.ask("pay 1 2 5 --wait final")["nonce"], 1);
    let _woken = dead.map(|name| dev.node(name).restart());
    succeed(&mut dev.kedge(&["wait"]));
    succeed(&mut dev.command_line("audit"));
}

#[test]
fn nothing_is_done_if_a_named_machine_answers_or_is_only_frozen() {
    let dev = Dev::start(&["--shards", "1"]);
    let running = cut_power(&dev, &["main-4", "shard-0-4"]);
    let mut command = dev.command_line("switched-off main-4 shard-0-3 shard-0-4");
    refuse(&mut command, "shard-0-3 answers");
    let (_, frozen) = running.iter().find(|(name, _)| name == "shard-0-3").unwrap();
    frozen.signal(Signal::STOP);
    refuse(&mut command, "nothing was done");
    // Colleagues that start now never connect to it, so only its machine gives it away.
    let (_frozen, others): (Vec<_>, Vec<_>) =
        running.into_iter().partition(|it| it.0 == "shard-0-3");
    let names = Vec::from_iter(others.into_iter().map(|(name, _)| name));
    let _running = Vec::from_iter(names.iter().map(|name| dev.node(name).restart()));
    refuse(&mut command, "shard-0-3 accepts connections");
    refuse(&mut dev.command_line("switched-off shard-7-0"), "has no node");
    refuse(&mut dev.kedge(&["status"]), "the main shard has no leader; shard 0 has no leader");
}

#[test]
fn a_shard_that_needs_more_is_listed_and_one_that_does_not_comes_back_meanwhile() {
    let dev = Dev::start(&[
        "--shards",
        "2",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    let nodes = Vec::from_iter(dev.nodes().into_iter().filter(|it| it.name.starts_with("shard")));
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    nodes.iter().for_each(Node::kill);
    let dead = ["shard-0-0", "shard-1-0", "shard-1-1"];
    let back = nodes.iter().filter(|it| !dead.contains(&&*it.name));
    let _running = Vec::from_iter(back.map(Node::restart));

    let output = dev.command_line("switched-off shard-0-0 shard-1-0").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    let line = "shard 1: too many seats are down or empty (shard-1-0, shard-1-1)";
    assert!(said.contains(line) && !said.contains("shard 0"), "{said}");
    dev.ask("pay 2 4 5 --wait acknowledged");
}

#[test]
fn committees_that_need_more_are_listed_and_the_rest_go_on_once_those_are_back() {
    let dev = Dev::start(&["--shards", "3", "--set", "committee.excuse_silent_ms=3600000"]);
    dev.node("shard-1-4").signal(Signal::STOP);
    succeed(&mut dev.kedge(&["excuse", "shard-1-4"]));
    let named = ["main-0", "main-1", "shard-0-0", "shard-1-0", "shard-1-1", "shard-2-0"];
    let _running = cut_power(&dev, &[&named[..], &["main-2", "shard-2-1"]].concat());
    let emptied = dev.node("main-2");
    fs::remove_dir_all(&emptied.data_dir).unwrap();
    let _emptied = emptied.restart();

    let output = dev.command_line(&format!("switched-off {}", named.join(" "))).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    for line in [
        "the main shard: too many seats are down or empty (main-0, main-1, main-2)",
        "shard 0: it waits for the main shard",
        "shard 1: fewer than three active seats are running",
        "shard 2: too many seats are down or empty (shard-2-0, shard-2-1)",
    ] {
        assert!(said.contains(line), "{said}");
    }
    // Any shard may hold the anchor that shows the main shard's disks, and so its word, to be old.
    let _main = ["main-0", "main-1"].map(|name| dev.node(name).restart());
    await_status(&dev, "the main shard has no leader: it waits for shard 1, shard 2");
    await_status(&dev, "shard 0 has no leader: it waits for the main shard");
    let shards = ["shard-1-0", "shard-1-1", "shard-2-0", "shard-2-1"];
    let _shards = shards.map(|name| dev.node(name).restart());
    dev.ask("pay 3 6 5 --wait final");
}
