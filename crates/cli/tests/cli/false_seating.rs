//! The runbook's way back for a committee whose leader has given each follower a different false seating.

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command, sync::Arc};

use kedge_committee::{Entry, Seating, Write, WriteId};
use kedge_ledger::Format;
use kedge_store::{Checkpoints, FolderDisk, Log, Settings};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{self, Dev, Node, Process, eventually, glance, kedge, refuse, succeed};

/// Writes what a stopped member would have if its leader had given every other seat to a machine that does
/// not exist, and had said that this has committed. The generations differ from member to member.
fn plant_a_false_seating(node: &Node, seat: usize) {
    plant_a_false_seating_after(node, seat, &[]);
}

/// The same, after entries that hold `padding`.
fn plant_a_false_seating_after(node: &Node, seat: usize, padding: &[Vec<u8>]) {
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
    let (mut position, mut entries) = (last, Vec::new());
    for payload in padding.iter().cloned().chain([payload]) {
        position.index = position.index.next();
        entries.push(Entry { position, payload: payload.into() });
    }
    let id = WriteId::default();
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
    dev.start_by_force(&best.name);

    assert_eq!(dev.ask("pay 1 2 900 --wait final")["nonce"], 2);
    succeed(&mut dev.command_line("wait"));
    assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], (common::BALANCE + 975).to_string());
    assert_eq!(dev.ask("audit")["ok"], true);
}

/// Seats 1 to 3 hold an acknowledged payment of 70, which is not final. Seat 4 has missed it, and the liar
/// in seat 0 has given it `padding` instead, so that its log looks the best. All five are stopped.
fn with_a_padded_log(padding: &[Vec<u8>]) -> (Dev, [Node; 5]) {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    succeed(&mut dev.command_line("wait"));
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    members[4].kill();
    let main = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("main-{seat}")));
    main.iter().for_each(|node| node.signal(Signal::STOP));
    dev.ask("pay 1 2 70 --wait acknowledged");
    members[..4].iter().for_each(|node| node.signal(Signal::STOP));
    members[..4].iter().for_each(Node::kill);
    main.iter().for_each(|node| node.signal(Signal::CONT));
    (1..4).for_each(|seat| plant_a_false_seating(&members[seat], seat));
    plant_a_false_seating_after(&members[4], 4, padding);
    (dev, members)
}

fn compare(members: &[Node]) -> Command {
    let mut command = kedge(["last-resort", "compare"]);
    command.args(members.iter().map(|node| &node.data_dir));
    command
}

/// What `compare` says of keeping each, and whether it succeeds.
fn choices(members: &[Node]) -> (Vec<Value>, bool) {
    let output = compare(members).arg("--json").output().unwrap();
    (serde_json::from_slice(&output.stdout).unwrap(), output.status.success())
}

fn files(node: &Node) -> BTreeMap<PathBuf, blake3::Hash> {
    let paths = fs::read_dir(&node.data_dir).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.is_file());
    files.map(|path| (path.clone(), blake3::hash(&fs::read(path).unwrap()))).collect()
}

fn offline(dev: &Dev, line: &str, node: &Node) -> Command {
    let mut command = kedge(line.split(' '));
    command.args(["--node", &node.name, "--dir"]).arg(dev.path());
    command
}

#[test]
fn the_recovery_keeps_an_acknowledged_payment_that_a_padded_log_lacks() {
    let (dev, members) = with_a_padded_log(&vec![Vec::new(); 1000]);
    let before = members.each_ref().map(files);
    let (choices, has_succeeded) = choices(&members[1..]);
    assert_eq!(members.each_ref().map(files), before);
    assert!(has_succeeded);
    assert_eq!(choices[3]["orders_at_risk"], json!(["1/1 pays 70 to 2"]));
    let best = choices.iter().find(|it| it["holds_all"] == true).unwrap()["keep"].as_str().unwrap();
    assert!(last_entry(&dev, &members[4]).1 > last_entry(&dev, &dev.node(best)).1);

    let _best = dev.node(best).restart();
    eventually("it answers", || {
        let status = glance(&mut dev.command_line("status"));
        status.contains(&format!("{best} is waiting")).then_some(())
    });
    let others = Vec::from_iter(members.iter().filter(|node| node.name != best));
    for node in &others {
        let line = "last-resort stand-in --old-machine-is-off --accept-data-loss";
        let output = offline(&dev, line, node).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("last-resort compare"), "{said}");
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    let _stand_ins: Vec<Process> = others.iter().map(|node| node.restart()).collect();
    dev.start_by_force(best);

    assert_eq!(dev.ask("pay 1 2 900 --wait final")["nonce"], 2);
    succeed(&mut dev.command_line("wait"));
    assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], (common::BALANCE + 975).to_string());
    assert_eq!(dev.ask("audit")["ok"], true);
}

#[test]
fn the_recovery_stops_and_names_the_payments_if_no_log_holds_all() {
    let (dev, members) = with_a_padded_log(&vec![<kedge_shard::Entry>::Seal.encode(); 1000]);
    let (choices, has_succeeded) = choices(&members[1..]);
    assert!(!has_succeeded);
    assert_eq!(choices[3]["orders_at_risk"], json!(["1/1 pays 70 to 2"]));
    refuse(&mut compare(&members[1..]), "no log holds all");

    // Nor does any command go on from the padded log, unless the loss is accepted.
    let _running: Vec<Process> = members[1..].iter().map(Node::restart).collect();
    refuse(&mut compare(&members[1..]), "in use by another process");
    for (line, reason) in [
        ("replace", "has no leader"),
        ("last-resort stand-in --old-machine-is-off", "--accept-data-loss"),
    ] {
        refuse(&mut offline(&dev, line, &members[0]), reason);
    }
    refuse(&mut dev.command_line("last-resort start shard-0-4"), "--accept-data-loss");
    for line in ["switched-off shard-0-0", "bootstrap --never-started"] {
        let mut command = dev.kedge(&Vec::from_iter(line.split(' ')));
        command.args(["--timeout", "5"]).current_dir(dev.path()).output().unwrap();
    }
    refuse(&mut dev.command_line("status"), "has no leader");
}
