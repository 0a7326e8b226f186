//! `kedge last-resort compare` on folders that have checkpoints, cut logs and damage.

use std::path::{Path, PathBuf};
use std::{fs, process::Command, sync::Arc};

use kedge_committee::{Entry, Position, Write, WriteId};
use kedge_store::{Checkpoints, FolderDisk, Log, Settings, StoppedLog};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{Dev, Node, eventually, kedge, refuse, succeed};

fn committee(dev: &Dev, name: &str) -> [Node; 5] {
    [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("{name}-{seat}")))
}

/// The files whose names begin with `prefix`, in order.
fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let wanted = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    let mut paths = Vec::from_iter(wanted.map(|it| it.path()).filter(|it| it.is_file()));
    paths.sort();
    paths
}

fn copy(folder: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in files(folder, "") {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

fn compare(folders: &[&Path]) -> Command {
    let mut command = kedge(["last-resort", "compare"]);
    command.args(folders);
    command
}

/// What it says of keeping each. It must change no file, and succeed just if one holds all.
fn choices(folders: &[&Path]) -> Vec<Value> {
    let contents = || {
        let paths = folders.iter().flat_map(|it| files(it, ""));
        Vec::from_iter(paths.map(|path| (blake3::hash(&fs::read(&path).unwrap()), path)))
    };
    let before = contents();
    let output = compare(folders).arg("--json").output().unwrap();
    assert_eq!(contents(), before);
    let choices: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), choices.iter().any(|it| it["holds_all"] == true));
    choices
}

/// Opens the log as a start would, and appends what `entries_for` makes of its entries.
fn append(folder: &Path, entries_for: impl FnOnce(&[Entry]) -> Vec<Entry>) {
    let owner = StoppedLog::read(folder).unwrap().owner;
    let disk = Arc::new(FolderDisk::open(folder, &owner).unwrap());
    let base = Checkpoints::open(disk.clone(), &Settings::default()).unwrap().list()[0];
    let (mut log, durable, _) = Log::open(disk, &Settings::default(), base).unwrap();
    let (id, entries) = (WriteId::default(), entries_for(&durable.entries));
    log.append(&[Write { id, reset: None, entries, ballot: None, committed: base }]).unwrap();
}

/// A copy of `folder` as another member's.
fn as_colleague(folder: &Path, of: &Node) -> TempDir {
    let copy = copy(folder);
    fs::copy(of.data_dir.join("identity"), copy.path().join("identity")).unwrap();
    copy
}

/// A stopped ledger whose shard has made checkpoints, and a member that holds an acknowledged payment of
/// 70 after them.
fn with_checkpoints() -> (Dev, Node, Node) {
    let dev = Dev::start(&["--shards", "1", "--set", "disk.checkpoint_log_bytes=4096"]);
    let (members, main) = (committee(&dev, "shard-0"), committee(&dev, "main"));
    eventually("each member has two checkpoints", || {
        dev.ask("pay 3 2 5 --wait final");
        let has_two = |node: &Node| files(&node.data_dir, "checkpoint-0").len() >= 2;
        members.iter().all(has_two).then_some(())
    });
    refuse(&mut compare(&[&members[0].data_dir, &members[1].data_dir]), "in use by another");
    succeed(&mut dev.command_line("wait"));
    main.iter().for_each(|node| node.signal(Signal::STOP));
    dev.ask("pay 1 2 70 --wait acknowledged");
    members.iter().for_each(|node| node.signal(Signal::STOP));
    members.iter().chain(&main).for_each(Node::kill);
    let end = |node: &&Node| {
        StoppedLog::read(&node.data_dir).unwrap().entries.last().map(|entry| entry.position)
    };
    let best = members.iter().max_by_key(end).unwrap();
    let other = members.iter().find(|node| node.name != best.name).unwrap();
    (dev, best.clone(), other.clone())
}

#[test]
fn no_folder_is_said_to_hold_all_where_damage_may_hide_a_payment() {
    let (dev, best, other) = with_checkpoints();
    let holds_all = |damage: &dyn Fn(&Path)| {
        let twin = as_colleague(&best.data_dir, &other);
        damage(twin.path());
        let choices = choices(&[&best.data_dir, twin.path()]);
        [0, 1].map(|at| choices[at]["holds_all"] == true)
    };
    let spoil = |file: &Path, at: usize| {
        let mut bytes = fs::read(file).unwrap();
        bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    };
    assert_eq!(holds_all(&|_| ()), [true; 2]);

    // A start falls back on an older checkpoint, which is as good unless the member has just downloaded the newer.
    let log = StoppedLog::read(&best.data_dir).unwrap();
    let reaches_back = log.entries[0].position.index <= log.checkpoint.index;
    let spoil_newest = |folder: &Path| spoil(files(folder, "checkpoint-0").last().unwrap(), 30);
    assert_eq!(holds_all(&spoil_newest), [reaches_back; 2]);

    // This log begins at its checkpoint, as after a download, and a start would find neither sound.
    let cut_and_spoil = |folder: &Path| {
        let StoppedLog { owner, checkpoint, entries, .. } = StoppedLog::read(folder).unwrap();
        files(folder, "log-").iter().for_each(|it| fs::remove_file(it).unwrap());
        let disk = Arc::new(FolderDisk::open(folder, &owner).unwrap());
        drop(Log::open(disk, &Settings::default(), checkpoint).unwrap());
        append(folder, |_| {
            entries.into_iter().filter(|it| it.position.index > checkpoint.index).collect()
        });
        files(folder, "checkpoint-0").iter().for_each(|it| spoil(it, 30));
    };
    assert_eq!(holds_all(&cut_and_spoil), [false; 2]);
    assert_eq!(holds_all(&|it| files(it, "log-").iter().for_each(|it| spoil(it, 200))), [false; 2]);

    let main = committee(&dev, "main").map(|node| node.data_dir);
    refuse(&mut compare(&[&best.data_dir, &main[0]]), "not colleagues");
    refuse(&mut compare(&[&main[0], copy(&main[0]).path()]), "two of these folders");
    assert_eq!(choices(&main.each_ref().map(PathBuf::as_path)).len(), 5);
}

#[test]
fn an_acknowledged_payment_that_a_leader_has_overwritten_in_every_log_is_listed() {
    let (_dev, best, other) = with_checkpoints();
    append(&best.data_dir, |entries| {
        let (first, last) = (entries[0].position, entries[entries.len() - 1].position);
        vec![Entry { position: Position { term: last.term, ..first }, payload: Default::default() }]
    });
    let twin = as_colleague(&best.data_dir, &other);
    let said = succeed(&mut compare(&[&best.data_dir, twin.path()]));
    assert!(said.contains("1/0 pays 70 to 2"), "{said}");
}

/// The four honest folders are as they were before the payment, and nothing in them tells of it.
#[test]
#[should_panic(expected = "it is lost, and not listed")]
fn a_payment_that_a_liar_acknowledged_and_gave_to_nobody_is_kept_or_listed() {
    let dev = Dev::start(&["--shards", "1"]);
    let honest = &committee(&dev, "shard-0")[1..];
    honest.iter().for_each(|node| node.signal(Signal::STOP));
    let copies = Vec::from_iter(honest.iter().map(|node| copy(&node.data_dir)));
    honest.iter().for_each(|node| node.signal(Signal::CONT));
    dev.ask("pay 1 2 70 --wait acknowledged");
    drop(dev);
    let choices = choices(&Vec::from_iter(copies.iter().map(TempDir::path)));
    let is_listed = |it: &Value| it["orders_at_risk"] == json!(["1/0 pays 70 to 2"]);
    assert!(choices.iter().any(is_listed), "it is lost, and not listed");
}
