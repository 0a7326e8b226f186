//! Damage to a node's index costs those files, and neither the node nor an answer.

use std::fs;

use kedge_client::Client;
use kedge_ledger::{AccountId, Nonce, OrderId};
use kedge_service::{Query, Readiness, Reply, Request};

use crate::common::{Dev, Node, Process, eventually, succeed};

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
fn a_node_builds_damaged_index_files_again() {
    let dev = Dev::start(&["--shards", "1", "--set", "store.index_memtable_bytes=1024"]);
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
    let node = dev.node("shard-0-1");
    let file = node.data_dir.join("index-lines-000000000001-000000000001");
    let sound = eventually("the block's rows are written", || fs::read(&file).ok());
    node.kill();
    fs::write(&file, vec![7; sound.len()]).unwrap();

    let _process = Process(node.command().spawn().unwrap());
    assert_knows_the_payment(&dev, &node);
    eventually("the file is as it was", || fs::read(&file).ok().filter(|it| *it == sound));
}
