//! Restarting every node of a ledger that is in use, and meeting another version.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Stdio,
    thread,
    time::Duration,
};

use rustix::process::Signal;
use rustls::StreamOwned;
use serde_json::Value;

use crate::common::{BALANCE, Dev, Lines, Process, eventually, refuse, succeed};

#[test]
fn a_rolling_restart_of_every_node_fails_no_payment() {
    let dev = Dev::start(&["--verifiers", "1"]);
    let mut paying = dev.kedge(&["pay", "--stdin", "--json", "--timeout", "100"]);
    let mut paying = paying.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut orders = paying.stdin.take().unwrap();

    let (mut sent, mut restarted) = (0, Vec::new());
    thread::scope(|scope| {
        let rolling = scope.spawn(|| {
            for node in dev.nodes() {
                node.signal(Signal::TERM);
                eventually("it stops", || (!node.is_alive()).then_some(()));
                refuse(
                    &mut dev.kedge(&["wait", &node.name, "--timeout", "0.1"]),
                    "does not answer",
                );
                restarted.push(node.restart());
                succeed(&mut dev.kedge(&["wait", &node.name]));
                let log = dev.path().join(format!("logs/{}.log", node.name));
                assert!(fs::read_to_string(log).unwrap().contains("passing duties on"));
            }
        });
        while !rolling.is_finished() {
            orders.write_all(b"1 2 1\n4 3 1\n").unwrap();
            sent += 1;
            thread::sleep(Duration::from_millis(10));
        }
    });
    drop(orders);

    let output = paying.wait_with_output().unwrap();
    assert!(output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let payments = report["payments"].as_array().unwrap();
    assert_eq!(payments.iter().filter(|it| it["outcome"] == "credited").count() as u64, 2 * sent);
    let balances = succeed(&mut dev.kedge(&["balance", "2", "3", "--json", "--timeout", "100"]));
    assert_eq!(balances.matches(&format!(r#""balance":"{}""#, BALANCE + sent)).count(), 2);
}

#[test]
fn a_node_says_that_it_cannot_read_data_of_another_version_and_leaves_it_alone() {
    assert_a_folder_is_refused_untouched(99, "or a later one");
}

#[test]
fn a_node_refuses_a_folder_of_version_three_and_leaves_it_alone() {
    assert_a_folder_is_refused_untouched(
        3,
        "make a backup with that build and restore it with this one",
    );
}

fn assert_a_folder_is_refused_untouched(version: u32, remedy: &str) {
    let dev = Dev::start(&["--shards", "1"]);
    let node = dev.node("shard-0-0");
    node.kill();
    let path = node.data_dir.join("identity");
    let ours = fs::read_to_string(&path).unwrap();
    let owner = ours.lines().next().unwrap().splitn(3, ' ').last().unwrap();
    let body = format!("{version} {owner}");
    let identity = format!("{:08x} {body}\n", crc32fast::hash(body.as_bytes())).repeat(2);
    fs::write(&path, &identity).unwrap();

    let why = format!("in format {version}, which this build cannot read; run the build that");
    refuse(&mut node.command(), &why);
    refuse(&mut node.command(), remedy);
    assert_eq!(fs::read_to_string(&path).unwrap(), identity);
}

#[test]
fn a_node_says_that_a_peer_speaks_another_version_and_carries_on() {
    let dev = Dev::start(&["--shards", "1"]);
    let node = dev.node("shard-0-0");
    node.kill();
    let mut process = Process(node.command().stderr(Stdio::piped()).spawn().unwrap());
    let log = Lines::of(process.0.stderr.take().unwrap());
    let listening = log.expect("serves peers on ");
    let address = listening.split("serves peers on ").last().unwrap().split(' ').next().unwrap();

    let tls = dev.tls("main-0", "shard-0-0");
    let mut stream = StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    stream.write_all(&9999_u16.to_le_bytes()).unwrap();
    let _ = stream.read_to_end(&mut Vec::new());

    log.expect("it speaks version 9999 of the protocol, and this build version");
    let status = dev.kedge(&["status"]).output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("upgrade this node"));
    succeed(&mut dev.kedge(&["wait", "shard-0-0"]));
}
