//! Damage to a node's index that makes its library panic costs that index, and not the node.

use std::{fs, process::Stdio};

use kedge_client::Client;
use kedge_ledger::{AccountId, Nonce, OrderId};
use kedge_service::{Query, Readiness, Reply, Request};

use crate::common::{Dev, Lines, Node, Process, eventually, succeed};

/// A member that has been killed after a payment, and has a folder where its index expects none.
fn damaged(dev: &Dev, stray_folder: &str) -> Node {
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
    let node = dev.node("shard-0-1");
    node.kill();
    let keyspace = node.data_dir.join("index/tree/keyspaces/1");
    fs::rename(&keyspace, node.data_dir.join("index/tree").join(stray_folder)).unwrap();
    node
}

fn start(node: &Node) -> (Process, Lines) {
    let mut process = Process(node.command().stderr(Stdio::piped()).spawn().unwrap());
    let log = Lines::of(process.0.stderr.take().unwrap());
    (process, log)
}

fn assert_knows_the_payment(dev: &Dev, node: &Node) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let member = client.node(node.name.parse().unwrap());
    let readiness = || Some(runtime.block_on(member.status()).ok()?.readiness);
    eventually("it is healthy", || readiness().filter(|&it| it == Readiness::Healthy));
    let id = OrderId { payer: AccountId::new(1).unwrap(), nonce: Nonce(0) };
    let ask = || runtime.block_on(member.ask(Request::Query(Query::Taken(id)))).ok();
    assert!(matches!(eventually("it answers", ask), Reply::Record(Some(_))));
}

#[test]
fn a_node_survives_a_panic_of_its_index_and_builds_it_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let node = damaged(&dev, "9.jnl");
    let (_process, log) = start(&node);
    log.expect("panicked");
    log.expect("the history index will be built again");
    assert_knows_the_payment(&dev, &node);
}

#[test]
fn a_panic_that_nothing_can_catch_ends_a_node_only_once() {
    let dev = Dev::start(&["--shards", "1"]);
    let node = damaged(&dev, "keyspaces/q");
    let (mut process, log) = start(&node);
    log.expect("panicked");
    assert!(!process.wait().success());

    let (_process, log) = start(&node);
    log.expect("the history index will be built again");
    assert_knows_the_payment(&dev, &node);
}
