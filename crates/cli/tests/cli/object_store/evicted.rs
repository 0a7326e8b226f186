//! A ledger that evicts its history early, and what is asked about that history.

use std::{fs, time::Instant};

use crate::common::{Dev, PATIENCE, eventually, succeed};

/// One shard, whose members keep only a few blocks.
pub(crate) fn evicting(store: &[String]) -> Dev {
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

pub(crate) fn pay(dev: &Dev, payments: u64) {
    (0..payments).for_each(|_| drop(dev.ask("pay 3 4 1 --wait final")));
}

/// Pays until no member of shard 0 has the first block, or its rows.
pub(crate) fn await_eviction(dev: &Dev) {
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

pub(crate) fn status(dev: &Dev) -> String {
    String::from_utf8(dev.kedge(&["status", "--json"]).output().unwrap().stdout).unwrap()
}

pub(crate) fn await_alarm(dev: &Dev, text: &str) {
    eventually(text, || status(dev).contains(text).then_some(()));
}

pub(crate) fn await_calm(dev: &Dev) {
    let began = Instant::now();
    eventually("the alarms end", || {
        let status = status(dev);
        assert!(began.elapsed() < PATIENCE / 2 || !status.contains("object store"), "{status}");
        (!status.contains("object store")).then_some(())
    });
}

/// All that is asked about the first payment.
pub(crate) fn old_answers(dev: &Dev) -> [String; 4] {
    succeed(&mut dev.command_line("evidence payment 1 0 --out paid"));
    let evidence = hex::encode(fs::read(dev.path().join("paid")).unwrap());
    fs::remove_file(dev.path().join("paid")).unwrap();
    let [payment, statement] =
        ["payment 1 0", "statement 2"].map(|it| succeed(&mut dev.command_line(it)));
    [evidence, payment, statement, succeed(&mut dev.command_line("balance 2 --at 1"))]
}
