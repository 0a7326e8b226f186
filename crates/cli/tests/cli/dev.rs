//! `kedge dev` starts, stops and resumes a ledger, and leaves no process behind.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpListener, TcpStream},
    process::{Command, Stdio},
};

use kedge_client::Client;
use kedge_service::Readiness;
use rustix::process::Signal;
use serde_json::json;

use crate::common::{Dev, Lines, Node, Process, eventually, kedge, refuse, signal_listed, succeed};

#[test]
fn the_bare_command_shows_a_payment_and_resumes() {
    let mut dev = Dev::empty();
    let mut bare = kedge(["dev", "--proof-ms", "5"]);
    bare.current_dir(dev.path());
    for nonce in ["nonce 0", "nonce 1"] {
        let output = dev.run(&mut bare);
        for text in [nonce, "acknowledged", "final", "credited", "Try next"] {
            output.expect(text);
        }
        assert!(dev.stop(Signal::INT).success());
    }
    assert!(dev.path().join(".kedge/dev/cluster.toml").exists());
}

#[test]
fn stopping_ends_every_node_even_if_paused_or_started_by_somebody_else() {
    let mut dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let shards: Vec<_> = dev.nodes().into_iter().map(|node| node.shard).collect();
    assert_eq!(
        shards,
        [vec![json!("main"); 5], vec![json!(0); 5], vec![json!("verifier")]].concat()
    );
    assert!(dev.nodes().iter().all(Node::is_alive));

    let (paused, wiped) = (dev.node("main-2"), dev.node("shard-0-1"));
    refuse(&mut wiped.command(), "in use");
    paused.signal(Signal::STOP);
    wiped.kill();
    fs::remove_dir_all(&wiped.data_dir).unwrap();
    let mut restarted = wiped.restart();
    restarted.signal(Signal::STOP);

    assert!(dev.stop(Signal::TERM).success());
    assert!(!dev.nodes().iter().any(Node::is_alive));
    restarted.wait();
}

#[test]
fn a_closed_terminal_stops_every_node_unless_dev_runs_under_nohup() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.stop(Signal::TERM);
    // These tests may be run under `nohup` themselves.
    let under = |wrapper: &[&str], dev: &Dev| {
        let (mut command, inner) = (Command::new("env"), dev.command());
        command.args(wrapper).arg(inner.get_program()).args(inner.get_args());
        command
    };

    dev.run(&mut under(&["nohup"], &dev));
    let pid = fs::read_to_string(dev.path().join("dev.pid")).unwrap();
    signal_listed(pid.trim().parse().unwrap(), dev.path(), Signal::HUP);
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
    assert!(dev.nodes().iter().all(Node::is_alive));
    dev.stop(Signal::TERM);

    dev.run(&mut under(&["--default-signal=HUP"], &dev));
    let node = dev.node("shard-0-1");
    node.kill();
    let mut restarted = node.restart();
    assert!(dev.stop(Signal::HUP).success());
    assert!(!dev.nodes().iter().any(Node::is_alive));
    restarted.wait();
}

#[test]
fn killing_dev_ends_its_own_nodes_and_resuming_ends_the_others() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let node = dev.node("shard-0-1");
    node.kill();
    let mut restarted = node.restart();

    dev.stop(Signal::KILL);
    eventually("its nodes end", || (!dev.nodes().iter().any(Node::is_alive)).then_some(()));
    assert!(restarted.0.try_wait().unwrap().is_none());

    dev.resume(&[]);
    restarted.wait();
}

#[test]
fn resuming_keeps_the_ledger_and_its_ports_unless_one_is_taken() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let first = dev.cluster();
    refuse(&mut dev.command(), "running there already");
    dev.stop(Signal::TERM);
    refuse(dev.command().args(["--shards", "2"]), "it was made with --shards 1");
    refuse(dev.command().arg("--custodial"), "it was made without --custodial");
    refuse(dev.command().args(["--set", "proof.cpu=1"]), "unknown field `cpu`");

    dev.resume(&["--shards", "1"]);
    assert_eq!(dev.cluster().nodes, first.nodes);
    dev.stop(Signal::TERM);

    let _taken = TcpListener::bind(first.nodes.values().next().unwrap()).unwrap();
    dev.resume(&[]);
    assert_ne!(dev.cluster().nodes, first.nodes);
    assert_eq!(dev.cluster().genesis, first.genesis);
}

#[test]
fn resuming_with_a_new_setting_keeps_those_that_one_node_was_given() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.stop(Signal::TERM);
    let path = dev.path().join("nodes/shard-0-0/node.toml");
    let mine = fs::read_to_string(&path).unwrap() + "\n[disk]\nretention_blocks = 9000\n";
    fs::write(&path, mine).unwrap();
    dev.resume(&["--proof-ms", "6"]);
    let now = fs::read_to_string(&path).unwrap();
    assert!(now.contains("retention_blocks = 9000") && now.contains("cpu_ms = 6"), "{now}");
}

#[test]
fn a_node_that_cannot_start_stops_the_rest_and_says_why() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.stop(Signal::TERM);
    fs::remove_file(dev.path().join("nodes/main-3/tls.key")).unwrap();
    refuse(&mut dev.command(), "main-3/tls.key");
    assert!(!dev.nodes().iter().any(Node::is_alive));
}

#[test]
fn a_shard_that_has_lost_all_its_disks_stays_down_until_they_are_back() {
    let dev = Dev::start(&["--shards", "2"]);
    let bootstrap = || {
        let mut command = kedge(["bootstrap", "--dir"]);
        command.arg(dev.path());
        command
    };
    dev.ask("pay 1 2 750 --wait final");
    assert!(succeed(&mut bootstrap()).contains("already"));

    let members = Vec::from_iter(dev.nodes().into_iter().filter(|node| node.shard == 1));
    let aside = |node: &Node| dev.path().join(format!("aside-{}", node.name));
    members.iter().for_each(Node::kill);
    members.iter().for_each(|node| fs::rename(&node.data_dir, aside(node)).unwrap());
    let empty = Vec::from_iter(members.iter().map(Node::restart));
    let status = || String::from_utf8(dev.kedge(&["status"]).output().unwrap().stdout).unwrap();
    eventually("all five say why they wait", || {
        (status().matches("all five disks are empty, yet block").count() == 5).then_some(())
    });
    refuse(&mut bootstrap(), "has run before");
    for word in ["start", "serve"] {
        let line = format!("last-resort {word} shard-1-0 --accept-data-loss");
        refuse(&mut dev.command_line(&line), "are empty");
    }
    // A copy of the operator's folder from the first day does not know that it has run.
    fs::remove_file(dev.path().join("operator/bootstrapped")).unwrap();
    refuse(bootstrap().args(["--timeout", "2"]), "yet block");
    refuse(bootstrap().args(["--timeout", "2", "--never-started"]), "yet block");
    assert!(
        !dev.kedge(&["pay", "1", "2", "5", "--timeout", "1"]).output().unwrap().status.success()
    );

    drop(empty);
    for node in &members {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(aside(node), &node.data_dir).unwrap();
    }
    let _members = Vec::from_iter(members.iter().map(Node::restart));
    assert_eq!(dev.ask("pay 1 2 5")["nonce"], 1);
}

#[test]
fn dev_says_why_it_cannot_resume_a_ledger_whose_data_has_been_deleted() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.stop(Signal::TERM);
    fs::remove_dir_all(dev.path().join("data")).unwrap();
    refuse(&mut dev.command(), "all its disks are empty");
}

#[test]
fn dev_says_what_it_waits_for_when_three_disks_of_a_committee_are_gone() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let lost = ["shard-0-0", "shard-0-1", "shard-0-2"].map(|name| dev.node(name));
    dev.stop(Signal::TERM);
    lost.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    let mut process = Process(dev.command().stderr(Stdio::piped()).spawn().unwrap());
    Lines::of(process.0.stderr.take().unwrap()).expect("Still waiting");
    process.signal(Signal::TERM);
    process.wait();
}

#[test]
fn bootstrap_succeeds_only_if_every_committee_runs_and_counts_only_those_that_it_started() {
    let dev = Dev::start(&["--shards", "2"]);
    let bootstrap = |known: &str, timeout: &str| {
        fs::write(dev.path().join("operator/bootstrapped"), known).unwrap();
        let mut command = kedge(["bootstrap", "--timeout", timeout, "--dir"]);
        command.arg(dev.path());
        command
    };
    dev.ask("pay 1 2 750 --wait final");
    let members = Vec::from_iter(dev.nodes().into_iter().filter(|node| node.shard == 1));
    let said = succeed(&mut bootstrap("", "100"));

    members.iter().for_each(Node::kill);
    members.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    // Until the fifth has answered, none can know that all five disks are empty.
    let _four = Vec::from_iter(members[..4].iter().map(Node::restart));
    refuse(&mut bootstrap("main\nshard-0\nshard-1\n", "1"), "has no leader");
    let _fifth = members[4].restart();
    refuse(&mut bootstrap("shard-1\n", "100"), "has run before");
    assert!(said.contains("already"), "{said}");
}

#[test]
fn rubbish_on_any_port_stops_no_node() {
    let dev = Dev::start(&["--shards", "1"]);
    let peers = fs::read_to_string(dev.path().join("nodes/main-0/peers.toml")).unwrap();
    let addresses: kedge_node::Addresses = toml::from_str(&peers).unwrap();
    for address in addresses.peers.values().chain(addresses.clients.values()) {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(&[0xff; 1000]).unwrap();
        let _ = std::io::copy(&mut stream, &mut std::io::sink());
    }
    assert!(dev.nodes().iter().all(Node::is_alive));
}

#[test]
fn a_member_replaced_at_a_new_address_is_found_by_colleagues_that_were_not_restarted() {
    let dev = Dev::start(&["--shards", "1"]);
    let pay =
        || succeed(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", "final", "--timeout", "100"]));
    pay();
    let lost = dev.node("shard-0-0");
    lost.kill();
    fs::remove_dir_all(&lost.data_dir).unwrap();
    // It may have led, and a machine is replaced only once its committee has a leader again.
    pay();

    // Ten nodes leave the end of their block of 64 ports unused.
    let old: SocketAddr = dev.cluster().nodes[&lost.name.parse().unwrap()].parse().unwrap();
    let new = format!("localhost:{}", old.port() / 64 * 64 + 62);
    let replace = ["replace", "--node", &lost.name, "--address", &new, "--old-machine-is-off"];
    succeed(kedge(replace).arg("--dir").arg(dev.path()));
    let _replacement = lost.restart();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let member = client.node(lost.name.parse().unwrap());
    let readiness = || Some(runtime.block_on(member.status()).ok()?.readiness);
    eventually("it is healthy", || readiness().filter(|&it| it == Readiness::Healthy));

    // Now there is no majority without it.
    dev.node("shard-0-1").kill();
    dev.node("shard-0-2").kill();
    pay();
}

#[test]
fn a_command_that_nobody_listens_to_goes_on_without_remarks_and_fails_without_results() {
    let unread = || std::io::pipe().unwrap().1;
    let dev = Dev::start(&["--shards", "1"]);
    let code = |args: &[&str]| {
        let mut command = kedge(args);
        command.arg("--dir").arg(dev.path()).stdout(unread()).stderr(unread());
        command.status().unwrap().code()
    };
    assert_eq!(code(&["dev-grow", "--shards", "2"]), Some(0));
    assert_eq!(code(&["dev-grow", "--shards", "1"]), Some(1));
    assert_eq!(code(&["seed", "--shard", "0"]), Some(1));
}

#[test]
fn a_node_whose_id_has_gone_to_another_process_is_not_alive() {
    let dev = Dev::start(&["--shards", "1"]);
    let (node, other) = (dev.node("main-0"), dev.node("main-1"));
    assert!(node.is_alive());
    assert!(!crate::common::Node { pid: other.pid, ..node }.is_alive());
}
