//! A ledger with a retention says what it has pruned, and goes on without it.

use std::{collections::BTreeSet, fs, io, sync::mpsc, time::Duration};

use kedge_client::{Client, Fate, Stage};
use kedge_ledger::{
    Order, Orders, Signed,
    testing::{account, transfer},
};
use kedge_service::{Cursor, Query, Refusal, Request};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::{
    common::{self, BALANCE, Dev, eventually, refuse, succeed},
    proxy::Proxy,
};

fn pruning() -> Dev {
    let settings = [
        "disk.retention_blocks=6",
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
    ];
    let settings = settings.into_iter().chain(["disk.checkpoint_log_bytes=1000"]);
    Dev::start(&Vec::from_iter(settings.flat_map(|it| ["--set", it])))
}

/// Makes blocks on the shard of account `payer`, until no member of it has the block `height`.
fn age_past(dev: &Dev, payer: u64, height: u64) {
    age_committee_past(dev, &format!("shard-{}", payer % 2), payer, height);
}

fn age_committee_past(dev: &Dev, committee: &str, payer: u64, height: u64) {
    (0..5).for_each(|seat| age_member_past(dev, &format!("{committee}-{seat}"), payer, height));
}

fn age_member_past(dev: &Dev, member: &str, payer: u64, height: u64) {
    let first_height = |file: io::Result<fs::DirEntry>| -> Option<u64> {
        file.ok()?.file_name().to_str()?.strip_prefix("archive-")?[..12].parse().ok()
    };
    let folder = dev.node(member).data_dir;
    let oldest = || fs::read_dir(&folder).unwrap().filter_map(first_height).min();
    eventually("old blocks are pruned", || {
        oldest().filter(|&oldest| oldest > height).or_else(|| {
            dev.ask(&format!("pay {payer} {payer} 1 --wait final"));
            None
        })
    });
}

/// The block of the record that `payment` shows under `side`.
pub(crate) fn block_of(dev: &Dev, payment: &str, side: &str) -> u64 {
    let place = dev.ask(&format!("payment {payment}"))[side]["place"].clone();
    place.as_str().unwrap().split('.').next().unwrap().parse().unwrap()
}

/// Runs a command that is refused, and again from each place that it names, until it succeeds.
fn what_is_left(dev: &Dev, line: &str) -> String {
    let mut from = "0".to_owned();
    eventually("the rest is shown", || {
        let output = dev.command_line(&format!("{line} --from {from}")).output().unwrap();
        if output.status.success() {
            assert_ne!(from, "0", "nothing was said of the pruned part");
            return Some(String::from_utf8(output.stdout).unwrap());
        }
        let said = String::from_utf8(output.stderr).unwrap();
        let (_, rest) = said.split_once("is no longer kept; --from ").expect(&said);
        from = rest.split(' ').next().unwrap().to_owned();
        None
    })
}

fn exit_code(dev: &Dev, line: &str) -> Option<i32> {
    dev.command_line(line).output().unwrap().status.code()
}

#[test]
fn what_is_pruned_is_refused_by_name_and_never_paid_again() {
    let dev = pruning();
    fs::write(dev.path().join("due.csv"), "payer,payee,amount,reference\n1,2,7,june\n").unwrap();
    dev.ask("pay --file due.csv");
    let height = dev.ask("balance 1 --anchored")["height"].clone();
    let [debit, credit] = ["record", "delivery"].map(|side| block_of(&dev, "1 0", side));

    // The payee's shard forgets first, and then the payer's.
    for (payer, block) in [(4, credit), (3, debit + 1)] {
        age_past(&dev, payer, block);
        assert_eq!(exit_code(&dev, "pay 1 2 7 --reference june --nonce 0"), Some(7));
        refuse(&mut dev.command_line("payment 1 0"), "is used, and its outcome is no longer kept");
    }
    refuse(&mut dev.command_line("evidence payment 1 0 --out paid"), "no longer kept");
    refuse(&mut dev.command_line(&format!("balance 1 --at {height}")), "no longer kept");
    refuse(&mut dev.command_line("pay --file due.csv"), "have been pruned");
    assert_eq!(dev.ask("balance 1")["accounts"][0]["balance"], (BALANCE - 7).to_string());

    dev.ask("open 1001");
    dev.ask("pay 1 1001 9");
    assert!(what_is_left(&dev, "statement 1").contains("9 from 1 to 1001"));
    assert!(what_is_left(&dev, "follow 1 --limit 1").contains("from 3 to 3"));
    assert_eq!(dev.ask("statement 1001")["lines"].as_array().unwrap().len(), 2);

    let node = dev.node("shard-1-2");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    let _replacement = node.restart();
    succeed(&mut dev.command_line("wait"));
    assert_eq!(dev.ask("backup backup")["ok"], true);
}

/// ST66. A client begins at a random member, so it reads often enough to begin at each.
#[test]
fn what_three_members_keep_is_not_refused_on_the_word_of_a_fourth() {
    let settings = [
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let dev = Dev::start(&Vec::from_iter(settings.into_iter().flat_map(|it| ["--set", it])));
    dev.ask("pay 2 4 1 --wait final");
    assert_eq!(dev.ask("retention 6")["retention_blocks"], 6);
    let mut node = dev.node("shard-0-4");
    node.kill();
    node.argv.extend(["--set", "disk.retention_blocks=6"].map(String::from));
    let _pruner = node.restart();
    age_member_past(&dev, &node.name, 2, block_of(&dev, "2 0", "record"));
    for _ in 0..300 {
        let said = dev.command_line("statement 2 --limit 1").output().unwrap().stderr;
        assert!(
            !String::from_utf8(said).unwrap().contains("no longer kept"),
            "three members keep it"
        );
    }
}

/// ST66. A resend learns of its arrival from the payee's leader, and not from just any member.
#[test]
fn an_arrival_that_three_members_keep_is_not_refused_on_the_word_of_their_leader() {
    let settings = [
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let dev = Dev::start(&Vec::from_iter(settings.into_iter().flat_map(|it| ["--set", it])));
    let pay = "pay 1 2 7 --nonce 0 --salt 5f5f5f5f5f5f5f5f5f5f5f5f5f5f5f5f --wait credited";
    dev.ask(pay);
    assert_eq!(dev.ask("retention 6")["retention_blocks"], 6);
    let mut node = dev.node("shard-0-4");
    node.kill();
    node.argv.extend(["--set", "disk.retention_blocks=6"].map(String::from));
    let _pruner = node.restart();
    age_member_past(&dev, &node.name, 2, block_of(&dev, "1 0", "delivery"));
    eventually("it leads", || (exit_code(&dev, "lead shard-0-4") == Some(0)).then_some(()));
    assert_eq!(exit_code(&dev, pay), Some(0));
}

/// ST66. The refusal needs three members, and so must not wait for the other two.
#[test]
fn what_all_have_pruned_is_refused_while_two_members_are_paused_or_down() {
    let dev = pruning();
    dev.ask("pay 2 4 1 --wait final");
    age_past(&dev, 2, block_of(&dev, "2 0", "record"));
    for signal in [Signal::STOP, Signal::KILL] {
        ["shard-0-1", "shard-0-3"].into_iter().for_each(|name| dev.node(name).signal(signal));
        for line in ["statement 2", "follow 0 --from 0 --limit 1", "payment 2 0"] {
            refuse(&mut dev.command_line(line), "no longer kept");
        }
    }
}

/// CL108. With these two paused, any three seats in a row hold one, whoever leads.
#[test]
fn a_pruned_batch_is_refused_whole_while_two_members_are_paused() {
    let (dev, runtime) = (pruning(), Runtime::new().unwrap());
    let (cluster, _inside) = (dev.cluster(), runtime.enter());
    let client = Client::connect(&cluster).unwrap();
    let orders = Orders((0..2000).map(|nonce| Order::Pay(transfer(2, nonce, 4, 1))).collect());
    let batch = Signed::new(cluster.genesis.id(), orders, &cluster.trial.unwrap().key(account(2)));
    let unrefused = |timeout| {
        let client = client.with_timeout(timeout).with_patience(timeout);
        let fates = runtime.block_on(client.submit(batch.clone(), Stage::Acknowledged));
        fates.iter().filter(|it| !matches!(it, Fate::NotKept)).count()
    };
    unrefused(common::PATIENCE);
    age_past(&dev, 6, block_of(&dev, "2 1999", "record"));
    assert_eq!(unrefused(common::PATIENCE), 0, "the test could not begin");

    ["shard-0-1", "shard-0-3"].into_iter().for_each(|name| dev.node(name).signal(Signal::STOP));
    dev.ask("pay 6 6 1");
    let left = unrefused(Duration::from_secs(20));
    assert!(left == 0, "{left} orders were left without an answer");
}

/// Sends the first hundred orders of account 2, and tells which were refused as no longer kept.
fn send_a_hundred(dev: &Dev, proxy: &Proxy) -> Vec<u64> {
    let (cluster, client) = (dev.cluster(), proxy.client().with_timeout(common::PATIENCE));
    let orders = Orders((0..100).map(|nonce| Order::Pay(transfer(2, nonce, 4, 1))).collect());
    let batch = Signed::new(cluster.genesis.id(), orders, &cluster.trial.unwrap().key(account(2)));
    let submit = async { client.with_patience(common::PATIENCE).submit(batch, Stage::Final).await };
    let fates = proxy.runtime.block_on(submit);
    assert!(
        fates.iter().all(|it| matches!(it, Fate::Acknowledged(_) | Fate::NotKept)),
        "{fates:?}"
    );
    (0..).zip(fates).filter(|(_, fate)| *fate == Fate::NotKept).map(|(nonce, _)| nonce).collect()
}

#[test]
fn only_the_last_order_of_a_pruned_batch_is_looked_up() {
    let dev = pruning();
    let (proxy, (note, asked)) = (Proxy::start(&dev), mpsc::channel());
    assert!(send_a_hundred(&dev, &proxy).is_empty());
    age_past(&dev, 6, block_of(&dev, "2 99", "record"));
    proxy.fail(move |_, request| {
        if let Request::Order(id) = request {
            let _ = note.send(id.nonce.0);
        }
        None
    });
    assert_eq!(send_a_hundred(&dev, &proxy), Vec::from_iter(0..100));
    assert_eq!(BTreeSet::from_iter(asked.try_iter()), [99].into());
}

/// Each home prunes by itself, so an earlier one may keep what is older than a later one keeps.
#[test]
fn after_a_move_a_pruned_order_says_nothing_of_earlier_ones() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    assert!(send_a_hundred(&dev, &proxy).is_empty());
    dev.ask("move 2 --to 1");
    proxy.fail(|_, request| {
        let is_late = matches!(request, Request::Query(Query::Taken(id)) if id.nonce.0 >= 90);
        let shows_late = is_late || matches!(request, Request::Query(Query::Feed { .. }));
        shows_late.then(|| Refusal::Pruned(Cursor::default()).into())
    });
    assert_eq!(send_a_hundred(&dev, &proxy), Vec::from_iter(90..100));
}

#[test]
fn an_account_is_followed_through_homes_whose_trail_is_pruned() {
    let dev = pruning();
    dev.ask("pay 5 7 1");
    dev.ask("move 5 --to 0");
    dev.ask("pay 5 7 2");
    let arrival = block_of(&dev, "5 1", "delivery");
    dev.ask("pay 5 6 3");
    dev.ask("open 4101");
    dev.ask("move 5 --to 1");
    age_past(&dev, 3, arrival);

    // Its first home has forgotten both its orders and where it went. The second has not.
    refuse(&mut dev.command_line("payment 5 0"), "no longer kept");
    assert_eq!(dev.ask("payment 5 2")["outcome"], "credited");
    assert!(what_is_left(&dev, "statement 5 --limit 2").contains("3 from 5 to 6"));

    // A neighbour that was opened in the second home has lost nothing with the first.
    refuse(&mut dev.command_line("statement 5"), "no longer kept");
    assert_eq!(dev.ask("statement 4101 --limit 1")["lines"].as_array().unwrap().len(), 1);
}

#[test]
fn a_height_that_the_main_shard_has_pruned_is_refused_and_nothing_else_needs_it() {
    let dev = pruning();
    dev.ask("pay 1 3 7 --wait final");
    let height = dev.ask("balance 1 --anchored")["height"].as_u64().unwrap();
    dev.ask("evidence payment 1 0 --out early");
    // Shard 1 makes too few blocks to prune any. Its last header is anchored well after `height`.
    for payer in [4, 4, 3] {
        dev.ask(&format!("pay {payer} {payer} 1 --wait final"));
    }
    age_committee_past(&dev, "main", 4, height + 1);

    for line in ["balance 1", "audit", "export", "backup old"] {
        let output = dev.command_line(&format!("{line} --at {height}")).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.trim_end().ends_with("history is no longer kept"), "{line}: {said}");
        assert!(!output.status.success() && output.stdout.is_empty());
    }
    assert!(!dev.path().join("old").exists());

    let node = dev.node("main-2");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    let _replacement = node.restart();
    succeed(&mut dev.command_line("wait"));
    dev.ask("evidence payment 1 0 --out late");
    for evidence in ["early", "late"] {
        succeed(&mut dev.command_line(&format!("verify {evidence}")));
    }
    assert_eq!(dev.ask("statement 1")["lines"].as_array().unwrap().len(), 1);
    assert_eq!(dev.ask("backup backup")["ok"], true);
}
