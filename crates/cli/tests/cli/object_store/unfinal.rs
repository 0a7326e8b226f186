//! What is said and sent while a shard's blocks are not final, so that a rebuild can lose them.

use std::{fs, thread};

use kedge_ledger::testing::transfer;

use super::rebuilding::{await_stored, named, rebuild, take_away};
use crate::{
    common::{Dev, Node, eventually, kedge, succeed},
    proxy::run,
};

/// Two shards. Nothing of shard 0 becomes final, until its members restart.
fn stalled() -> Dev {
    let dev = Dev::start(&["--shards", "2"]);
    dev.ask("pay 8 6 1 --wait final");
    await_stored(&dev, transfer(8, 0, 6, 1).id());
    succeed(&mut dev.command_line("proof-cost 600000 --shard 0"));
    dev
}

#[test]
fn an_account_that_can_still_be_lost_is_paid_at_once_only_from_its_own_shard() {
    let dev = stalled();
    let owner = succeed(kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    dev.ask(&format!("open 2000000 --owner {}", owner.trim()));
    assert_eq!(dev.ask("pay 2 2000000 5 --wait acknowledged")["outcome"], "credited");

    let across = run(&mut dev.kedge(&["pay", "1", "2000000", "7", "--timeout", "8"]));
    assert_eq!(across.code, 5, "{across}");
    succeed(&mut dev.command_line("proof-cost 1 --shard 0"));
    eventually("the credit", || {
        succeed(&mut dev.command_line("payment 1 0")).contains("credited").then_some(())
    });
}

#[test]
fn a_payout_run_that_waits_through_a_rebuild_sends_no_lost_line_again() {
    let dev = stalled();
    let file = dev.path().join("wages.csv");
    fs::write(&file, "payer,payee,amount,reference\n2,3,5,wage\n").unwrap();
    let mut pay = dev.kedge(&["pay", "--file", file.to_str().unwrap()]);
    let waiting = thread::spawn(move || run(&mut pay));
    eventually("the debit", || (dev.ask("balance 2")["accounts"][0]["nonce"] == 1).then_some(()));

    named(&dev, "shard-0").iter().for_each(Node::kill);
    take_away(&dev);
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));
    let ended = waiting.join().unwrap();
    assert!(matches!(ended.code, 5 | 6), "{ended}");
    assert_eq!(dev.ask("balance 2")["accounts"][0]["nonce"], 0);
}
