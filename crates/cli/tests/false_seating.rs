//! The runbook's way back for a committee whose leader has given each follower a different false seating.

mod common;

use std::{fs, sync::Arc};

use common::{Dev, Node, Process, eventually, glance, kedge, succeed};
use kedge_committee::{Entry, Position, Seating, Write, WriteId};
use kedge_store::{Checkpoints, FolderDisk, Log, Settings};
use rustix::process::Signal;

/// Writes what a stopped member would have if its leader had given every other seat to a machine that does
/// not exist, and had said that this has committed. The generations differ from member to member.
fn plant_a_false_seating(node: &Node, seat: usize) {
    let identity = fs::read_to_string(node.data_dir.join("identity")).unwrap();
    let owner = identity.lines().next().unwrap().splitn(3, ' ').last().unwrap();
    let disk = Arc::new(FolderDisk::open(&node.data_dir, owner).unwrap());
    let settings = Settings::default();
    let base = Checkpoints::open(disk.clone(), &settings).unwrap().list().into_iter().max();
    let (mut log, durable, _) = Log::open(disk, &settings, base.unwrap_or_default()).unwrap();
    let last = durable.entries.last().map_or(durable.base, |entry| entry.position);

    let generations = [0, 1, 2, 3, 4].map(|it| if it == seat { 0 } else { 7 + seat as u64 });
    let generations = generations.map(u64::to_le_bytes).concat();
    let payload = [&b"\0kedge/seating\x02"[..], &[0; 5], &generations].concat();
    assert!(Seating::in_payload(&payload).is_some());
    let position = Position { index: last.index.next(), ..last };
    let (id, entries) = (WriteId::default(), vec![Entry { position, payload: payload.into() }]);
    log.append(&[Write { id, reset: None, entries, ballot: None, committed: position }]).unwrap();
}

/// Where the log of a member ends, as the operator sees it when that member runs alone.
fn last_entry(dev: &Dev, node: &Node) -> (u64, u64) {
    let _alone = node.restart();
    eventually("it answers", || {
        let output = dev.command_line("status --json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        let members = status["shards"][0]["members"].as_array()?;
        let member = members.iter().find(|it| it["name"] == *node.name)?;
        serde_json::from_value(member["status"]["last_entry"].clone()).ok()
    })
}

#[test]
fn stand_ins_beside_the_best_log_bring_back_a_committee_with_every_acknowledged_payment() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    succeed(&mut dev.command_line("wait"));
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    dev.ask("pay 1 2 70 --wait acknowledged");
    members.iter().for_each(|node| node.signal(Signal::STOP));
    members.iter().for_each(Node::kill);
    // Seat 0 is the liar, and stays off.
    (1..5).for_each(|seat| plant_a_false_seating(&members[seat], seat));

    let best = members[1..].iter().max_by_key(|node| last_entry(&dev, node)).unwrap();
    let _best = best.restart();
    let others = Vec::from_iter(members.iter().filter(|node| node.name != best.name));
    eventually("it answers", || {
        let status = glance(&mut dev.command_line("status"));
        status.contains(&format!("{} is waiting", best.name)).then_some(())
    });
    for node in &others {
        let line = "last-resort stand-in --old-machine-is-off --accept-data-loss --node";
        succeed(kedge(line.split(' ')).arg(&node.name).arg("--dir").arg(dev.path()));
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    let _stand_ins: Vec<Process> = others.iter().map(|node| node.restart()).collect();
    dev.ask(&format!("last-resort start {} --accept-data-loss", best.name));

    assert_eq!(dev.ask("pay 1 2 900 --wait final")["nonce"], 2);
    succeed(&mut dev.command_line("wait"));
    assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], common::BALANCE + 975);
    assert_eq!(dev.ask("audit")["ok"], true);
}
