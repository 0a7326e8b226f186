//! Rolling a ledger to a build with a later level, and back, and switching it.
//!
//! With `KEDGE_TEST_NEXT_LEVEL` set, the test binary plays the later build.

#![cfg(debug_assertions)]

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::common::{BALANCE, Dev, Process, eventually, glance, money, refuse, succeed};

#[derive(Clone, Copy)]
enum Build {
    Old,
    New,
}

impl Build {
    fn runs(self, mut command: Command) -> Command {
        if let Self::New = self {
            command.env("KEDGE_TEST_NEXT_LEVEL", "1");
        }
        command
    }
}

/// Does for a ledger's nodes what systemd would.
struct Fleet<'a> {
    dev: &'a Dev,
    restarted: BTreeMap<String, Process>,
}

impl<'a> Fleet<'a> {
    fn of(dev: &'a Dev) -> Self {
        Self { dev, restarted: BTreeMap::new() }
    }

    fn stop(&mut self, name: &str, signal: Signal) {
        let node = self.dev.node(name);
        if let Some(mut process) = self.restarted.remove(name) {
            process.signal(signal);
            process.wait();
        } else {
            node.signal(signal);
            eventually("it is reaped", || fs::metadata(format!("/proc/{}", node.pid)).err());
        }
    }

    fn start(&mut self, name: &str, build: Build) {
        let log = self.dev.path().join(format!("logs/{name}.log"));
        let log = fs::File::options().append(true).open(log).unwrap();
        let process = build.runs(self.dev.node(name).command()).stderr(log).spawn().unwrap();
        self.restarted.insert(name.into(), Process(process));
    }

    /// Runs `kedge roll`, and restarts each node that it names. Gives all that it said if it fails.
    fn roll(&mut self, build: Build, flags: &str) -> Result<Vec<String>, String> {
        let mut command =
            self.dev.kedge(&Vec::from_iter(["roll"].into_iter().chain(flags.split_whitespace())));
        command.args(["--", "echo", "please restart {node} on {host}"]);
        let mut roll = Process(command.stderr(Stdio::piped()).spawn().unwrap());
        let (mut names, mut said) = (Vec::new(), String::new());
        for line in BufReader::new(roll.0.stderr.take().unwrap()).lines().map(Result::unwrap) {
            if let Some(rest) = line.strip_prefix("please restart ") {
                let name = rest.strip_suffix(" on 127.0.0.1").unwrap();
                self.stop(name, Signal::TERM);
                self.start(name, build);
                names.push(name.to_owned());
            }
            said += &line;
        }
        if roll.wait().success() { Ok(names) } else { Err(said) }
    }

    fn folder_version(&self, name: &str) -> String {
        let identity = fs::read_to_string(self.dev.node(name).data_dir.join("identity")).unwrap();
        identity.split(' ').nth(1).unwrap().into()
    }
}

/// Pays across shards for as long as `work` takes, and checks that each payment is credited once.
fn under_load(dev: &Dev, work: impl FnOnce()) {
    struct SetOnDrop<'a>(&'a AtomicBool);
    impl Drop for SetOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::SeqCst);
        }
    }

    let mut paying = dev.command_line("pay --stdin --json");
    let mut paying = Process(paying.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let (mut orders, is_done) = (paying.0.stdin.take().unwrap(), AtomicBool::new(false));
    let mut sent = 0;
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::SeqCst) {
                orders.write_all(b"1 2 1\n4 3 1\n").unwrap();
                sent += 1;
                thread::sleep(Duration::from_millis(10));
            }
        });
        let _done = SetOnDrop(&is_done);
        work();
    });
    drop(orders);

    let report: Value =
        serde_json::from_reader(BufReader::new(paying.0.stdout.take().unwrap())).unwrap();
    assert!(paying.wait().success());
    let payments = report["payments"].as_array().unwrap();
    assert_eq!(payments.iter().filter(|it| it["outcome"] == "credited").count() as u64, 2 * sent);
    for account in dev.ask("balance 2 3")["accounts"].as_array().unwrap() {
        assert_eq!(money(&account["balance"]), BALANCE + sent);
    }
    assert_eq!(dev.ask("audit")["ok"], true);
}

#[test]
fn a_ledger_rolls_forward_back_and_forward_and_switches_through_crashes() {
    let dev = Dev::start(&["--verifiers", "1"]);
    let mut fleet = Fleet::of(&dev);
    let upgrade = || Build::New.runs(dev.command_line("upgrade"));
    under_load(&dev, || {
        refuse(&mut upgrade(), "has no level 3");
        for build in [Build::New, Build::Old, Build::New] {
            assert_eq!(fleet.roll(build, "").unwrap().len(), 16);
        }
        assert!(glance(&mut dev.command_line("status")).contains("ready for level 3"));
        refuse(&mut dev.command_line("upgrade"), "run it with their build");
        assert!(dev.nodes().iter().all(|node| fleet.folder_version(&node.name) == "7"));

        // Two members of each committee crash as soon as the first main member has raised itself.
        let switch = Process(upgrade().spawn().unwrap());
        let is_raised = |seat: &u8| fleet.folder_version(&format!("main-{seat}")) == "8";
        let first = eventually("the switch begins", || (0..5).find(is_raised));
        let victims = ["main", "shard-0", "shard-1"]
            .map(|committee| [first, (first + 1) % 5].map(|seat| format!("{committee}-{seat}")));
        victims.iter().flatten().for_each(|name| fleet.stop(name, Signal::KILL));
        drop(switch);
        victims.iter().flatten().for_each(|name| fleet.start(name, Build::New));
        dev.ask("wait");
        assert!(succeed(&mut upgrade()).contains("level 3"));
    });
    assert!(dev.nodes().iter().all(|node| fleet.folder_version(&node.name) == "8"));

    fleet.stop("shard-0-0", Signal::TERM);
    refuse(&mut dev.node("shard-0-0").command(), "in format 8, which this build cannot read");
}

#[test]
fn an_old_build_that_returns_after_the_switch_hears_nothing_until_it_is_upgraded() {
    let dev = Dev::start(&[]);
    let mut fleet = Fleet::of(&dev);
    let (late, without) = (["main-4", "shard-0-4"], "--without main-4 --without shard-0-4");
    let statuses = || {
        let all: Value =
            serde_json::from_str(&glance(&mut dev.command_line("status --json"))).unwrap();
        [&all["main"], &all["shards"][0]].map(|it| it["members"][4]["status"].clone())
    };
    under_load(&dev, || {
        late.iter().for_each(|name| fleet.stop(name, Signal::TERM));
        assert!(fleet.roll(Build::New, "").unwrap_err().contains("--without main-4"));
        assert_eq!(fleet.roll(Build::New, without).unwrap().len(), 13);
        refuse(&mut Build::New.runs(dev.command_line("upgrade")), "--without main-4");
        succeed(&mut Build::New.runs(dev.command_line(&format!("upgrade {without}"))));
        let edition = dev.ask("status")["main"]["members"][0]["status"]["edition"].as_u64();

        late.iter().for_each(|name| fleet.start(name, Build::Old));
        let asks = |it: &Value| it["alarms"].to_string().contains("upgrade this node");
        eventually("both ask to be upgraded", || statuses().iter().all(asks).then_some(()));
        // This hands the roster to every node that lacks it.
        refuse(&mut dev.kedge(&["revoke", "77", "--timeout", "5"]), "did not confirm it");
        for status in statuses() {
            assert!(status["edition"].as_u64().unwrap() < edition.unwrap());
            assert_eq!(status["build"]["level"], 2);
        }

        for name in late {
            fleet.stop(name, Signal::TERM);
            fleet.start(name, Build::New);
        }
        dev.ask("wait");
    });
    assert_eq!(statuses().map(|it| it["build"]["level"].as_u64()), [Some(3); 2]);
}

#[test]
fn a_roll_ends_at_the_first_failure_and_stops_nothing_that_is_needed() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut fleet = Fleet::of(&dev);
    refuse(dev.command_line("roll").args(["--", "true"]), "must contain {node}");
    refuse(dev.command_line("roll").args(["--", "false", "{node}"]), "0 of 10 nodes done");
    let mut idle = dev.kedge(&["roll", "--timeout", "3"]);
    refuse(idle.args(["--", "true", "{node}"]), "main-0 has not been restarted");

    assert!(fleet.roll(Build::Old, "--build 99.0.0").unwrap_err().contains("not 99.0.0"));
    assert_eq!(Vec::from_iter(fleet.restarted.keys()), ["main-0"]);
    let own = format!("--build {}", env!("CARGO_PKG_VERSION"));
    assert_eq!(fleet.roll(Build::Old, &own), Ok(Vec::new()));
    assert!(succeed(&mut dev.command_line("upgrade")).contains("at level 2 already"));

    ["main-3", "main-4"].iter().for_each(|name| fleet.stop(name, Signal::KILL));
    let said = fleet.roll(Build::Old, "--without main-3 --without main-4 --timeout 3").unwrap_err();
    assert!(said.contains("main-0 is not safe to stop") && !said.contains("please"), "{said}");
}
