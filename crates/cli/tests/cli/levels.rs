//! A new ledger's level, and rolling a ledger. `testing/frozen` switches old ledgers to this level.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader, Write},
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use kedge_client::Client;
use kedge_ledger::{Amendment, Clause, Level, Signed};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{BALANCE, Dev, PATIENCE, Process, eventually, money, refuse, succeed};

/// Does for a ledger's nodes what systemd would.
struct Fleet<'a> {
    dev: &'a Dev,
    restarted: BTreeMap<String, Process>,
}

impl<'a> Fleet<'a> {
    fn of(dev: &'a Dev) -> Self {
        Self { dev, restarted: BTreeMap::new() }
    }

    /// Begins the ledger again on empty disks, as if `kedge bootstrap` were killed after its word.
    fn barely_bootstrapped(dev: &'a Dev) -> Self {
        let (mut fleet, nodes) = (Self::of(dev), dev.nodes());
        nodes.iter().for_each(|node| fleet.stop(&node.name, Signal::KILL));
        for node in &nodes {
            fs::remove_dir_all(&node.data_dir).unwrap();
            _ = fs::remove_file(dev.path().join("nodes").join(&node.name).join("state/has-run"));
            fleet.start(&node.name);
        }
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
        eventually("every committee has started", || {
            for node in &nodes {
                _ = runtime.block_on(client.node(node.name.parse().unwrap()).bootstrap());
            }
            let wait = dev.kedge(&["wait", "--timeout", "1"]).output().unwrap();
            wait.status.success().then_some(())
        });
        fleet
    }

    fn stop(&mut self, name: &str, signal: Signal) {
        let node = self.dev.node(name);
        if let Some(mut process) = self.restarted.remove(name) {
            process.signal(signal);
            process.wait();
        } else {
            node.signal(signal);
            eventually("it ends", || (!node.is_alive()).then_some(()));
        }
    }

    fn start(&mut self, name: &str) {
        let log = self.dev.path().join(format!("logs/{name}.log"));
        let log = fs::File::options().append(true).open(log).unwrap();
        let process = self.dev.node(name).command().stderr(log).spawn().unwrap();
        self.restarted.insert(name.into(), Process(process));
    }

    /// Runs `kedge roll`, and restarts each node that it names. Gives all that it said if it fails.
    fn roll(&mut self, flags: &str) -> Result<Vec<String>, String> {
        let mut command =
            self.dev.kedge(&Vec::from_iter(["roll"].into_iter().chain(flags.split_whitespace())));
        command.args(["--", "echo", "please restart {node} on {host}"]);
        let mut roll = Process(command.stderr(Stdio::piped()).spawn().unwrap());
        let (mut names, mut said) = (Vec::new(), String::new());
        for line in BufReader::new(roll.0.stderr.take().unwrap()).lines().map(Result::unwrap) {
            if let Some(rest) = line.strip_prefix("please restart ") {
                let name = rest.strip_suffix(" on 127.0.0.1").unwrap();
                self.stop(name, Signal::TERM);
                self.start(name);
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
fn a_ledger_whose_bootstrap_was_cut_short_is_at_the_highest_level() {
    let dev = Dev::start(&[]);
    let fleet = Fleet::barely_bootstrapped(&dev);
    let upgrade = dev.ask("upgrade");
    assert_eq!(upgrade["level_before"], Level::highest().0);
    assert!(dev.nodes().iter().all(|node| fleet.folder_version(&node.name) == "11"));
    succeed(&mut dev.command_line("pay 1 2 5"));
}

#[test]
fn a_ledger_rolls_under_load_and_no_node_takes_a_level_that_it_lacks() {
    let dev = Dev::start(&["--verifiers", "1"]);
    let mut fleet = Fleet::of(&dev);
    under_load(&dev, || {
        fleet.stop("main-4", Signal::TERM);
        assert!(fleet.roll("").unwrap_err().contains("--without main-4"));
        assert_eq!(fleet.roll("--without main-4").unwrap().len(), 15);
        fleet.start("main-4");
        dev.ask("wait");

        // To the next level, this build is the old one.
        let cluster = dev.cluster();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Client::connect(&cluster).unwrap().with_timeout(Duration::from_secs(3));
            let edition = client.with_timeout(PATIENCE).roster().await.unwrap().roster.edition();
            let clause = Clause::Level(Level(Level::highest().0 + 1));
            let amendment = Amendment { edition: edition.next(), clause };
            let operator = cluster.operator.as_ref().unwrap();
            let signed = Signed::new(cluster.genesis.id(), amendment, operator);
            assert!(client.amend(&signed).await.is_err());
        });
        assert!(succeed(&mut dev.command_line("upgrade")).contains("at level 6 already"));
    });
    assert!(dev.nodes().iter().all(|node| fleet.folder_version(&node.name) == "11"));
}

#[test]
fn a_roll_ends_at_the_first_failure_and_stops_nothing_that_is_needed() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut fleet = Fleet::of(&dev);
    refuse(dev.command_line("roll").args(["--", "true"]), "must contain {node}");
    refuse(dev.command_line("roll").args(["--", "false", "{node}"]), "0 of 10 nodes done");
    let mut idle = dev.kedge(&["roll", "--timeout", "3"]);
    refuse(idle.args(["--", "true", "{node}"]), "main-0 has not been restarted");

    assert!(fleet.roll("--build 99.0.0").unwrap_err().contains("not 99.0.0"));
    assert_eq!(Vec::from_iter(fleet.restarted.keys()), ["main-0"]);
    let own = format!("--build {}", env!("CARGO_PKG_VERSION"));
    assert_eq!(fleet.roll(&own), Ok(Vec::new()));
    assert!(succeed(&mut dev.command_line("upgrade")).contains("at level 6 already"));

    ["main-3", "main-4"].iter().for_each(|name| fleet.stop(name, Signal::KILL));
    let said = fleet.roll("--without main-3 --without main-4 --timeout 3").unwrap_err();
    assert!(said.contains("main-0 is not safe to stop") && !said.contains("please"), "{said}");
}
