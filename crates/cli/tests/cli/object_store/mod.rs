//! Ledgers whose old history is only in an object store.

mod lost_ids;
mod lost_places;
pub(crate) mod rebuilding;
mod resends;
mod s3;
mod unfinal;

use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::process::Signal;

use self::s3::{Fault, KEY_ID, S3, SECRET};
use crate::common::{Dev, PATIENCE, eventually, refuse, succeed};

/// One shard, whose members keep only a few blocks.
fn evicting(store: &[String]) -> Dev {
    let settings = [
        "objects.local_blocks=4",
        "objects.sync_ms=300",
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "store.index_file_heights=8",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let settings = settings.into_iter().chain(store.iter().map(String::as_str));
    let flags = settings.flat_map(|it| ["--set", it]).chain(["--shards", "1"]);
    Dev::start(&Vec::from_iter(flags))
}

fn pay(dev: &Dev, payments: u64) {
    (0..payments).for_each(|_| drop(dev.ask("pay 3 4 1 --wait final")));
}

/// Pays until no member of shard 0 has the first block, or its rows.
fn await_eviction(dev: &Dev) {
    let is_first = |name: &str| name.contains("-000000000001-");
    for node in dev.nodes().into_iter().filter(|it| it.name.starts_with("shard-0")) {
        eventually("the first block is evicted", || {
            let mut names =
                fs::read_dir(&node.data_dir).unwrap().flatten().map(|it| it.file_name());
            names
                .any(|it| is_first(it.to_str().unwrap()))
                .then(|| pay(dev, 1))
                .is_none()
                .then_some(())
        });
    }
}

fn status(dev: &Dev) -> String {
    String::from_utf8(dev.kedge(&["status", "--json"]).output().unwrap().stdout).unwrap()
}

fn await_alarm(dev: &Dev, text: &str) {
    eventually(text, || status(dev).contains(text).then_some(()));
}

fn await_calm(dev: &Dev) {
    let began = Instant::now();
    eventually("the alarms end", || {
        let status = status(dev);
        assert!(began.elapsed() < PATIENCE / 2 || !status.contains("object store"), "{status}");
        (!status.contains("object store")).then_some(())
    });
}

/// All that is asked about the first payment.
fn old_answers(dev: &Dev) -> [String; 4] {
    succeed(&mut dev.command_line("evidence payment 1 0 --out paid"));
    let evidence = hex::encode(fs::read(dev.path().join("paid")).unwrap());
    fs::remove_file(dev.path().join("paid")).unwrap();
    let [payment, statement] =
        ["payment 1 0", "statement 2"].map(|it| succeed(&mut dev.command_line(it)));
    [evidence, payment, statement, succeed(&mut dev.command_line("balance 2 --at 1"))]
}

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

    // A volume that is not mounted is not made afresh on the disk beneath it.
    let (objects, aside) = (dev.path().join("objects"), dev.path().join("aside"));
    fs::rename(&objects, &aside).unwrap();
    pay(&dev, 3);
    await_alarm(&dev, "is not a directory");
    fs::rename(&aside, &objects).unwrap();
    await_calm(&dev);
    dev.ask("audit");
}

#[test]
fn payments_go_on_and_no_old_answer_changes_while_s3_is_slow_down_or_corrupt() {
    let s3 = S3::start();
    let mut dev = evicting(&s3.settings());
    dev.ask("pay 1 2 7 --reference june --wait final");
    let before = old_answers(&dev);
    await_eviction(&dev);
    assert_eq!(old_answers(&dev), before);

    s3.set(Fault::Slow(Duration::from_secs(5)));
    let began = Instant::now();
    pay(&dev, 10);
    assert!(began.elapsed() < Duration::from_secs(50), "each payment has waited for the store");
    await_alarm(&dev, "final blocks are not in the object store");

    for (fault, alarm) in [(Fault::Down, "the object store fails"), (Fault::Corrupt, "is damaged")]
    {
        s3.set(fault);
        pay(&dev, 10);
        await_alarm(&dev, alarm);
        assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], "1000007");
        let statement = dev.kedge(&["statement", "2", "--timeout", "2"]).output().unwrap();
        assert!(!statement.status.success(), "{fault:?}: {statement:?}");
    }
    s3.set(Fault::None);
    await_calm(&dev);
    assert_eq!(old_answers(&dev), before);
    dev.ask("audit");

    // The server quotes the key's id when it refuses a signature.
    dev.stop(Signal::TERM);
    let text = fs::read_to_string(s3.credentials()).unwrap();
    fs::write(s3.credentials(), text.replace(SECRET, &format!("{SECRET}x"))).unwrap();
    dev.resume(&[]);
    await_alarm(&dev, "SignatureDoesNotMatch");
    let logs = fs::read_dir(dev.path().join("logs")).unwrap().flatten();
    for text in logs.map(|it| fs::read_to_string(it.path()).unwrap()).chain([status(&dev)]) {
        assert!(!text.contains(KEY_ID) && !text.contains(SECRET), "{text}");
    }

    dev.stop(Signal::TERM);
    fs::remove_file(s3.credentials()).unwrap();
    refuse(&mut dev.node("shard-0-0").command(), "credentials.toml");
}

/// TJ3. A teller asks this whenever a name is opened again.
#[test]
fn an_evicted_opening_is_known_to_be_final_while_the_store_is_down() {
    let dev = evicting(&[]);
    let owner = succeed(crate::common::kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    dev.ask(&format!("open 2000000 --owner {}", owner.trim()));
    pay(&dev, 10);
    await_eviction(&dev);
    fs::rename(dev.path().join("objects"), dev.path().join("away")).unwrap();
    fs::write(dev.path().join("objects"), "").unwrap();
    assert!(!dev.command_line("statement 2000000 --timeout 2").output().unwrap().status.success());

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = kedge_client::Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        client.await_final_opening(kedge_ledger::testing::account(2_000_000)).await.unwrap();
    });
}
