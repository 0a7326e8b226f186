//! The operator's commands, when their machine loses power or they are killed half way.

mod common;

use std::{
    collections::BTreeSet,
    fs,
    os::unix::{fs::MetadataExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::Command,
};

use common::{Dev, kedge, refuse, succeed};
use tempfile::TempDir;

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
        succeed(self.kedge(&format!("init {flags}")).arg(self.outside("topology.toml")));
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
        let line = "replace --fence --node shard-0-1 --address 127.0.1.1:21 --dir";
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
