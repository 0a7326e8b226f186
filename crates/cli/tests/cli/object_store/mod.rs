//! Ledgers whose old history is only in an object store.

mod evicted;
mod lost_ids;
mod lost_places;
pub(crate) mod rebuilding;
mod resends;
mod unfinal;

use std::fs;

use self::evicted::{await_alarm, await_calm, await_eviction, evicting, old_answers, pay, status};
use crate::common::{PATIENCE, succeed};

#[test]
fn a_trial_ledger_keeps_old_history_in_a_directory_and_an_empty_member_finds_it_there() {
    let dev = evicting(&[]);
    dev.ask("pay 1 2 7 --reference june --wait final");
    let before = old_answers(&dev);
    await_eviction(&dev);
    assert_eq!(old_answers(&dev), before);

    let emptied = dev.node("shard-0-2");
    emptied.kill();
    fs::remove_dir_all(&emptied.data_dir).unwrap();
    let _process = emptied.restart();
    succeed(&mut dev.command_line("wait shard-0-2"));
    assert!(emptied.data_dir.join("evicted").exists());

    let (objects, aside) = (dev.path().join("objects"), dev.take_store_down());
    pay(&dev, 3);
    await_alarm(&dev, "is not a directory");
    // A volume that is not mounted is not made afresh on the disk beneath it.
    fs::remove_file(&objects).unwrap();
    pay(&dev, 3);
    await_alarm(&dev, "is not a directory");
    assert!(!objects.exists());
    fs::rename(&aside, &objects).unwrap();
    await_calm(&dev);
    dev.ask("audit");
}

/// TJ3. A teller asks this whenever a name is opened again.
#[test]
fn an_evicted_opening_is_known_to_be_final_while_the_store_is_down() {
    let dev = evicting(&[]);
    let owner = succeed(crate::common::kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    dev.ask(&format!("open 2000000 --owner {}", owner.trim()));
    pay(&dev, 10);
    await_eviction(&dev);
    dev.take_store_down();
    assert!(!dev.command_line("statement 2000000 --timeout 2").output().unwrap().status.success());

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = kedge_client::Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        client.await_final_opening(kedge_ledger::testing::account(2_000_000)).await.unwrap();
    });
}
