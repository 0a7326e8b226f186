//! Nothing that was made for another ledger or shard is answered from.

use std::{fs, path::Path, process::Stdio};

use kedge_client::Client;
use kedge_ledger::{AccountId, Height, Place};
use kedge_service::{Query, Readiness, Reply, Request};

use crate::common::{BALANCE, Dev, Node, Process, eventually, succeed};

/// Small files, and a checkpoint every few payments, so that the index and the archive are synced.
const FLAGS: [&str; 4] =
    ["--set", "disk.checkpoint_log_bytes=1000", "--set", "store.archive_segment_heights=4"];

/// Makes twelve blocks on the payer's shard.
fn pay_often(dev: &Dev, payment: &str) {
    for _ in 0..12 {
        succeed(&mut dev.command_line(&format!("pay {payment} --wait final")));
    }
}

/// Starts the node, and asks it once it is healthy. A node that refuses to start gives nothing.
fn start_and_ask(dev: &Dev, node: &Node, query: &Query) -> Option<Reply> {
    let mut process = Process(node.command().stderr(Stdio::null()).spawn().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let member = client.node(node.name.parse().unwrap());
    eventually("it answers or ends", || {
        if process.0.try_wait().unwrap().is_some() {
            return Some(None);
        }
        let status = runtime.block_on(member.status()).ok()?;
        let request = (status.readiness == Readiness::Healthy).then(|| query.clone())?;
        runtime.block_on(member.ask(Request::Query(request))).ok().map(Some)
    })
}

/// Does what `rm FOLDER/*` does, which leaves the index, since that is a folder.
fn remove_files(folder: &Path) {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_file()).for_each(|path| fs::remove_file(path).unwrap());
}

#[test]
fn an_index_that_is_left_from_another_ledger_is_not_answered_from() {
    let flags = [&["--shards", "1"], &FLAGS[..]].concat();
    let old = Dev::start(&flags);
    pay_often(&old, "1 2 5000");
    let old = old.into_folder();

    let dev = Dev::start(&flags);
    pay_often(&dev, "1 2 7");
    let node = dev.node("shard-0-1");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(old.path().join("data/shard-0-1"), &node.data_dir).unwrap();
    remove_files(&node.data_dir);

    let query = Query::AccountsAt { height: Height(2), accounts: vec![AccountId::new(1).unwrap()] };
    if let Some(Reply::Standings(told)) = start_and_ask(&dev, &node, &query) {
        let balance = told[0].expect("the account exists").balance.0;
        assert!((BALANCE - 2 * 7..=BALANCE).contains(&balance), "it says {balance}");
    }
}

#[test]
fn an_archive_file_of_another_shard_is_not_answered_from() {
    let dev = Dev::start(&FLAGS);
    pay_often(&dev, "2 4 7");
    pay_often(&dev, "1 3 5000");
    let (node, file) = (dev.node("shard-0-1"), "archive-000000000001-000000000004");
    node.kill();
    let stray = dev.node("shard-1-1").data_dir.join(file);
    eventually("the file is whole", || fs::copy(&stray, node.data_dir.join(file)).ok());

    let query = Query::Feed { from: Place::default(), limit: 100 };
    if let Some(Reply::Feed(page)) = start_and_ask(&dev, &node, &query) {
        let stray = page.items.iter().find(|it| it.shard.get() != 0);
        assert!(stray.is_none(), "the feed of shard 0 has {stray:?}");
    }
}
