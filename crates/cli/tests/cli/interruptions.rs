//! The operator's commands, when their machine loses power or they are killed half way.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    os::unix::{fs::MetadataExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;

use crate::common::{Dev, Process, eventually, glance, kedge, refuse, succeed};

/// Notes in `$SYNCED` what each sync makes durable: a file's content, or the names in a folder.
/// It kills the process as the sync numbered `$LAST_SYNC` begins.
const WATCHER: &str = r#"
    #define _GNU_SOURCE
    #include <dirent.h>
    #include <fcntl.h>
    #include <signal.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <sys/stat.h>
    #include <unistd.h>
    int fsync(int file) {
        static _Atomic int count;
        if (++count == atoi(getenv("LAST_SYNC") ?: "0")) kill(getpid(), SIGKILL);
        struct stat own, child;
        int notes = open(getenv("SYNCED"), O_WRONLY | O_CREAT | O_APPEND, 0600);
        fstat(file, &own);
        dprintf(notes, "%lu of %ld bytes\n", own.st_ino, own.st_size);
        DIR *folder = S_ISDIR(own.st_mode) ? fdopendir(openat(file, ".", O_RDONLY)) : 0;
        for (struct dirent *it; folder && (it = readdir(folder));)
            if (!fstatat(file, it->d_name, &child, 0))
                dprintf(notes, "%lu is %s in %lu\n", child.st_ino, it->d_name, own.st_ino);
        if (folder) closedir(folder);
        return close(notes);
    }
"#;

const TOPOLOGY: &str = r#"
main = ["127.0.0.1:21", "127.0.0.2:21", "127.0.0.3:21", "127.0.0.4:21", "127.0.0.5:21"]
shards = [["127.0.0.1:23", "127.0.0.2:23", "127.0.0.3:23", "127.0.0.4:23", "127.0.0.5:23"]]
verifiers = ["127.0.0.6:21"]
"#;

/// The operator's machine, whose disk starts empty.
struct Machine {
    disk: TempDir,
    outside: TempDir,
}

impl Machine {
    fn new() -> Self {
        let machine = Self { disk: TempDir::new().unwrap(), outside: TempDir::new().unwrap() };
        let [source, library] = ["watcher.c", "watcher.so"].map(|it| machine.outside(it));
        fs::write(&source, WATCHER).unwrap();
        fs::write(machine.outside("topology.toml"), TOPOLOGY).unwrap();
        succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
        machine
    }

    fn outside(&self, name: &str) -> PathBuf {
        self.outside.path().join(name)
    }

    fn watch(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", self.outside("watcher.so")).env("SYNCED", self.outside("synced"));
        command.current_dir(self.disk.path());
        command
    }

    fn kedge(&self, line: &str) -> Command {
        self.watch(kedge(line.split(' ')))
    }

    fn init(&self, flags: &str) {
        succeed(
            self.kedge(&format!("init --allow-no-store {flags}"))
                .arg(self.outside("topology.toml")),
        );
    }

    /// What a loss of power could take away now.
    fn at_risk(&self) -> Vec<PathBuf> {
        let notes = fs::read_to_string(self.outside("synced")).unwrap();
        let (notes, mut found) = (BTreeSet::from_iter(notes.lines()), Vec::new());
        let mut folders = vec![self.disk.path().to_owned()];
        while let Some(folder) = folders.pop() {
            let parent = folder.metadata().unwrap().ino();
            for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
                let (about, name) = (entry.metadata().unwrap(), entry.file_name());
                let named = format!("{} is {} in {parent}", about.ino(), name.display());
                let filled = format!("{} of {} bytes", about.ino(), about.len());
                if !notes.contains(&*named) || (about.is_file() && !notes.contains(&*filled)) {
                    found.push(entry.path());
                }
                folders.extend(about.is_dir().then(|| entry.path()));
            }
        }
        found
    }

    #[track_caller]
    fn assert_nothing_at_risk(&self) {
        assert_eq!(self.at_risk(), [] as [PathBuf; 0], "a loss of power could take these");
    }

    /// Tells whether the command came as far as that sync.
    fn kill_at(&self, sync: u32, mut command: Command) -> bool {
        let output = command.env("LAST_SYNC", sync.to_string()).output().unwrap();
        let was_killed = output.status.signal().is_some();
        assert!(was_killed || output.status.success(), "{output:?}");
        was_killed
    }
}

fn settings(ledger: &Path, node: &str) -> toml::Table {
    fs::read_to_string(ledger.join("nodes").join(node).join("node.toml")).unwrap().parse().unwrap()
}

#[test]
fn a_key_outlasts_a_loss_of_power_once_its_public_half_is_shown() {
    let machine = Machine::new();
    succeed(&mut machine.kedge("key new shop.key"));
    machine.assert_nothing_at_risk();
}

#[test]
fn a_ledgers_folder_outlasts_a_loss_of_power_after_each_command() {
    let machine = Machine::new();
    machine.init("--no-accounts-files --dir ledgers/first");
    machine.assert_nothing_at_risk();
    for line in [
        "seed --shard 0",
        "prepare --files-only --verifier 127.0.0.7:21",
        "renew",
        "last-resort stand-in --accept-data-loss --old-machine-is-off --files-only --node shard-0-1",
    ] {
        succeed(&mut machine.kedge(&format!("{line} --dir ledgers/first")));
        machine.assert_nothing_at_risk();
    }
}

#[test]
fn a_backup_and_what_is_restored_from_it_outlast_a_loss_of_power() {
    let (machine, dev) = (Machine::new(), Dev::start(&["--shards", "1"]));
    succeed(&mut machine.watch(dev.command_line("backup backups/june/monday")));
    machine.assert_nothing_at_risk();
    let mut restore = machine.kedge("restore backups/june/monday --dir restored");
    restore.arg(machine.outside("topology.toml"));
    succeed(restore.arg("--genesis").arg(dev.path().join("operator/genesis.bin")));
    machine.assert_nothing_at_risk();
}

#[test]
fn a_backup_that_is_killed_is_whole_or_absent() {
    let (machine, dev) = (Machine::new(), Dev::start(&["--shards", "1"]));
    for sync in 1.. {
        let backup = machine.watch(dev.command_line(&format!("backup backup-{sync}")));
        let was_killed = machine.kill_at(sync, backup);
        if !was_killed || machine.disk.path().join(format!("backup-{sync}")).exists() {
            let mut restore = machine.kedge(&format!("restore backup-{sync} --dir new-{sync}"));
            restore.arg(machine.outside("topology.toml"));
            succeed(restore.arg("--genesis").arg(dev.path().join("operator/genesis.bin")));
        }
        if !was_killed {
            return;
        }
    }
}

#[test]
fn a_move_that_is_killed_and_run_again_gives_the_node_its_new_address() {
    let machine = Machine::new();
    machine.init("--dir ledger");
    for sync in 1.. {
        let address = format!("127.0.1.{sync}:21");
        let line = format!("relocate --files-only --node shard-0-1 --address {address}@z{sync}");
        let was_killed = machine.kill_at(sync, machine.kedge(&line));
        succeed(&mut machine.kedge(&line));
        let found = settings(&machine.disk.path().join("ledger"), "shard-0-1");
        assert_eq!(found["listen"]["peers"].as_str(), Some(&*address), "killed at sync {sync}");
        assert_eq!(found["zone"].as_str(), Some(&*format!("z{sync}")), "killed at sync {sync}");
        if !was_killed {
            return;
        }
    }
}

#[test]
fn a_replacement_that_stops_at_a_slip_in_the_settings_moves_the_node_when_it_is_run_again() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-1").kill();
    let path = dev.path().join("nodes/shard-0-1/node.toml");
    let sound = fs::read_to_string(&path).unwrap();
    let replace = || {
        let line = "replace --node shard-0-1 --address 127.0.1.1:21 --dir";
        let mut command = kedge(line.split(' '));
        command.arg(dev.path());
        command
    };
    dev.ask("pay 1 2 3 --wait final");

    fs::write(&path, format!("{sound}\na slip")).unwrap();
    refuse(&mut replace(), "run this again");
    fs::write(&path, sound).unwrap();
    succeed(&mut replace());
    assert_eq!(settings(dev.path(), "shard-0-1")["listen"]["peers"].as_str(), Some("127.0.1.1:21"));
}

#[test]
fn a_renewal_that_is_killed_leaves_a_folder_that_its_node_starts_from() {
    let (machine, dev) = (Machine::new(), Dev::start(&["--shards", "1"]));
    let (node, key) = (dev.node("main-1"), dev.path().join("nodes/main-1/tls.key"));
    let first = fs::read_to_string(&key).unwrap();
    node.kill();
    for sync in 1.. {
        let mut renew = machine.kedge("renew main-1 --dir");
        renew.arg(dev.path());
        let was_killed = machine.kill_at(sync, renew);
        let mut running = node.restart();
        eventually("it starts", || {
            assert_eq!(running.0.try_wait().unwrap(), None, "killed at sync {sync}");
            glance(&mut dev.kedge(&["status"])).contains("all 10 nodes are up").then_some(())
        });
        if !was_killed {
            break;
        }
    }
    let last = fs::read_to_string(&key).unwrap();
    assert!(last != first && last.matches("BEGIN").count() == 1, "an old key is kept");
}

/// Every file of a ledger's folder, but for drafts. Those that are the same at each run have their text.
fn contents(ledger: &Path) -> BTreeMap<PathBuf, Option<String>> {
    // A restore draws this setting at random. Every file must still have the topology's value.
    let topology = fs::read_to_string(ledger.join("operator/topology.toml")).unwrap_or_default();
    let drawn = topology.lines().find(|line| line.starts_with("first_dealt"));
    let mask = |text: String| drawn.map_or(text.clone(), |it| text.replace(it, "first_dealt"));
    let (mut found, mut folders) = (BTreeMap::new(), vec![ledger.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
            let name = path.file_name().unwrap().to_str().unwrap();
            let is_steady =
                ["node.toml", "peers.toml", "topology.toml", "settled.csv"].contains(&name);
            if !name.starts_with(".tmp") {
                let text = is_steady.then(|| mask(fs::read_to_string(&path).unwrap()));
                found.insert(path.strip_prefix(ledger).unwrap().to_owned(), text);
            }
            folders.extend(path.is_dir().then_some(path));
        }
    }
    found
}

#[test]
fn a_restore_that_is_killed_leaves_a_whole_ledger_or_one_that_no_command_takes() {
    let (machine, dev) = (Machine::new(), Dev::start(&["--shards", "1"]));
    succeed(&mut machine.watch(dev.command_line("backup backup")));
    let restore = |folder: &str| {
        let mut command = machine.kedge(&format!("restore backup --dir {folder}"));
        command.arg(machine.outside("topology.toml")).env("RAYON_NUM_THREADS", "1");
        command.arg("--genesis").arg(dev.path().join("operator/genesis.bin"));
        command
    };
    succeed(&mut restore("whole"));
    let whole = contents(&machine.disk.path().join("whole"));
    for sync in (1..).take_while(|&it| machine.kill_at(it, restore("new"))) {
        let folder = machine.disk.path().join("new");
        if folder.join("operator/topology.toml").exists() {
            refuse(&mut restore("new"), "holds a ledger already");
            assert_eq!(contents(&folder), whole, "killed at sync {sync}");
        } else if folder.join("operator").exists() {
            refuse(&mut machine.kedge("bootstrap --dir new"), "there is no ledger");
            refuse(&mut restore("new"), "holds part of a ledger");
        } else {
            succeed(&mut restore("new"));
            assert_eq!(contents(&folder), whole, "killed at sync {sync}");
        }
        fs::remove_dir_all(folder).unwrap();
    }
}

#[test]
fn a_preparation_that_is_killed_and_run_again_prepares_each_node_once() {
    let machine = Machine::new();
    machine.init("--dir first");
    let prepare = |folder: &str| {
        let committee = Vec::from_iter((1..=5).map(|it| format!("127.0.2.{it}"))).join(",");
        let flags = format!("--committee {committee} --verifier 127.0.2.6 --dir {folder}");
        machine.kedge(&format!("prepare --files-only {flags}"))
    };
    let copy = |name| {
        succeed(&mut machine.watch({
            let mut command = Command::new("cp");
            command.args(["-a", "first", name]);
            command
        }));
        machine.disk.path().join(name)
    };
    let whole = copy("whole");
    succeed(&mut prepare("whole"));
    for sync in 1.. {
        let folder = copy("ledger");
        if !machine.kill_at(sync, prepare("ledger")) {
            return;
        }
        let said = succeed(&mut prepare("ledger"));
        assert!(said.contains("shard-1-4") && said.contains("verifier-6"), "{sync}: {said}");
        assert_eq!(contents(&folder), contents(&whole), "killed at sync {sync}");
        fs::remove_dir_all(folder).unwrap();
    }
}

#[test]
fn a_replacement_that_is_killed_and_run_again_gives_a_machine_that_joins() {
    let (machine, dev) = (Machine::new(), Dev::start(&["--shards", "1"]));
    let (node, folder) = ("shard-0-1", dev.path().join("nodes/shard-0-1"));
    // Ten nodes leave the end of their block of 64 ports unused.
    let block = dev.cluster().nodes[&node.parse().unwrap()].parse::<SocketAddr>().unwrap().port();
    dev.ask("pay 1 2 3 --wait final");
    dev.node(node).kill();
    for sync in 1.. {
        let address = format!("127.0.0.1:{}", block / 64 * 64 + 60 + sync as u16 % 2 * 2);
        let replace = || {
            let line = format!("replace --node {node} --address {address}@z{sync} --dir");
            let mut command = machine.kedge(&line);
            command.arg(dev.path());
            command
        };
        succeed(&mut dev.command_line("wait shard-0-0 shard-0-2 shard-0-3 shard-0-4"));
        dev.ask("pay 1 2 3 --wait final");
        let was_killed = machine.kill_at(sync, replace());
        succeed(&mut replace());
        let found = settings(dev.path(), node);
        assert_eq!(found["listen"]["peers"].as_str(), Some(&*address), "killed at sync {sync}");
        assert_eq!(found["zone"].as_str(), Some(&*format!("z{sync}")), "killed at sync {sync}");

        let generation = fs::read_to_string(folder.join("generation")).unwrap();
        let mut start = kedge(["node", "--log", "error", "--config"]);
        start.arg(&folder).arg("--data").arg(dev.path().join(format!("data-{sync}")));
        let _new = Process(start.spawn().unwrap());
        succeed(&mut dev.command_line(&format!("wait {node} --generation {}", generation.trim())));
        if !was_killed {
            return;
        }
    }
}

#[test]
fn only_the_same_preparation_is_taken_for_one_that_is_run_again() {
    let machine = Machine::new();
    machine.init("--dir ledger");
    let runs = [(2, "", 1), (3, "", 2), (3, "", 2), (3, ":31", 3), (3, ":31", 3)];
    for (net, port, shard) in runs.into_iter().chain([(2, "", 1), (3, ":31", 3), (4, "", 4)]) {
        let hosts = Vec::from_iter((1..=5).map(|it| format!("127.0.{net}.{it}{port}"))).join(",");
        let said =
            succeed(&mut machine.kedge(&format!("prepare --files-only --committee {hosts}")));
        assert_eq!(said.matches(&format!("shard-{shard}-")).count(), 5, "{said}");
    }
    let two = "prepare --files-only --verifier 127.0.5.1 --verifier 127.0.5.1:9000";
    assert_eq!(succeed(&mut machine.kedge(two)), succeed(&mut machine.kedge(two)));
}

#[test]
fn a_move_that_is_killed_can_be_taken_back() {
    let machine = Machine::new();
    machine.init("--dir ledger");
    let to = |it| machine.kedge(&format!("relocate --files-only --node shard-0-1 --address {it}"));
    let listen = || settings(&machine.disk.path().join("ledger"), "shard-0-1")["listen"].clone();
    let first = listen();
    for sync in (1..).take_while(|&it| machine.kill_at(it, to("127.0.1.1:31"))) {
        succeed(&mut to("127.0.0.2:23"));
        assert!(listen() == first, "sync {sync}: the settings have the address that was given up");
    }
}

#[test]
fn a_move_that_is_given_up_leaves_no_zone_behind_and_takes_nothing_that_the_operator_chose() {
    let machine = Machine::new();
    machine.init("--dir ledger");
    let ledger = machine.disk.path().join("ledger");
    let to = |node: &str, address: &str| {
        machine.kedge(&format!("relocate --files-only --node {node} --address {address}"))
    };
    let file = ledger.join("nodes/shard-0-1/node.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.0.0.2", "0.0.0.0")).unwrap();
    let topology = || fs::read_to_string(ledger.join("operator/topology.toml")).unwrap();
    let chosen = settings(&ledger, "shard-0-1");
    for sync in 1.. {
        assert!(machine.kill_at(sync, to("shard-0-1", "127.0.0.2:23@far")));
        if topology().contains("@far") {
            break;
        }
        succeed(&mut to("main-0", "127.0.0.1:21"));
        assert_eq!(settings(&ledger, "shard-0-1"), chosen, "killed at sync {sync}");
        assert!(!ledger.join("operator/moving").exists());
    }
}

#[test]
fn a_renewal_that_is_killed_shows_no_key_to_other_users() {
    let machine = Machine::new();
    machine.init("--dir ledger");
    let folder = machine.disk.path().join("ledger/nodes/main-1");
    let has_key = |it: &PathBuf| fs::read_to_string(it).is_ok_and(|it| it.contains("PRIVATE KEY"));
    for sync in (1..).take_while(|&it| machine.kill_at(it, machine.kedge("renew main-1"))) {
        for path in fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()).filter(has_key) {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "killed at sync {sync}");
        }
    }
}
