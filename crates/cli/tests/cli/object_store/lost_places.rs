//! Readers that go on through a rebuild, which gives places and epochs to others.

use kedge_client::Client;
use kedge_ledger::testing::{account, shard};
use kedge_service::Cursor;
use tokio::runtime::Runtime;

use super::unfinal::{lose_shard, stall};
use crate::common::{Dev, PATIENCE, Process, eventually, succeed};

fn connect(dev: &Dev, runtime: &Runtime) -> Client {
    runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap()
}

#[test]
fn a_cursor_that_was_saved_after_lost_records_skips_no_later_payment() {
    let (dev, runtime) = (stall(Dev::start(&["--shards", "2"])), Runtime::new().unwrap());
    let client = connect(&dev, &runtime).with_timeout(PATIENCE);
    let lines = |from| runtime.block_on(client.statement(account(6), from, 100)).unwrap();
    let feed = |from| runtime.block_on(client.feed(shard(0), from, 100)).unwrap();
    (0..3).for_each(|_| _ = dev.ask("pay 2 6 1 --wait acknowledged"));
    let saved = (lines(Cursor::default()).next, feed(Cursor::default()).next);

    let _new = lose_shard(&dev);
    dev.ask("pay 4 6 77");
    let page = lines(saved.0);
    let [line] = page.items[..] else { panic!("{page:?}") };
    assert_eq!(line.recorded.record.change_to(account(6)), 77);
    assert_eq!(
        Vec::from_iter(feed(saved.1).items.iter().map(|it| it.record)),
        [line.recorded.record]
    );
    assert_eq!(lines(page.next).items, []);
}

#[test]
fn following_from_a_lost_records_next_skips_no_later_payment() {
    let dev = stall(Dev::start(&["--shards", "2"]));
    dev.ask("pay 2 6 5 --wait acknowledged");
    let kept = dev.ask("follow 0 --from 0 --limit 1");
    let lost = dev.ask(&format!("follow 0 --limit 1 --from {}", kept["next"].as_str().unwrap()));
    assert!(lost["amount"] == "5" && lost["anchored"].is_null(), "{lost}");

    let _new = lose_shard(&dev);
    (77..80).for_each(|amount| _ = dev.ask(&format!("pay 4 6 {amount}")));
    let next = lost["next"].as_str().unwrap();
    assert_eq!(dev.ask(&format!("follow 0 --limit 1 --from {next}"))["amount"], "77");
}

#[test]
fn a_statement_goes_on_when_the_epoch_of_a_lost_move_is_used_again() {
    let (dev, runtime) = (stall(Dev::start(&["--shards", "4"])), Runtime::new().unwrap());
    let client = connect(&dev, &runtime);
    let lines = |from| runtime.block_on(client.statement(account(8), from, 100)).ok();
    let moving = Process(dev.command_line("move 8 --to 1").spawn().unwrap());
    eventually("the client hears of the move", || {
        (runtime.block_on(client.refresh_map()).shard_of(account(8)) == shard(1)).then_some(())
    });
    drop(moving);
    let mut cursor = eventually("a page", || lines(Cursor::default())).next;

    let _new = lose_shard(&dev);
    dev.ask("pay 4 8 5");
    succeed(&mut dev.command_line("move 8 --to 2"));
    dev.ask("pay 2 8 7");
    let mut changes = Vec::new();
    eventually("the statement's end", || {
        let page = lines(cursor)?;
        changes.extend(page.items.iter().map(|it| it.recorded.record.change_to(account(8))));
        cursor = page.next;
        (!page.more).then_some(())
    });
    assert_eq!(changes, [5, 7]);
}

#[test]
fn a_client_with_the_old_file_learns_of_a_rebuild_before_it_asks_the_shard() {
    let (dev, runtime) = (stall(Dev::start(&["--shards", "2"])), Runtime::new().unwrap());
    let client = connect(&dev, &runtime);
    // Only the other shard is asked, so no silence makes the client look for a roster.
    let read_elsewhere = || runtime.block_on(client.account(account(1))).unwrap();
    read_elsewhere();
    let _new = lose_shard(&dev);
    eventually("the old members are refused", || {
        read_elsewhere();
        (client.known_roster().retirements().len() == 5).then_some(())
    });
}
