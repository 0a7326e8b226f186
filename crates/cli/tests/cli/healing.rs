//! Spares, `kedge heal`, and what the operator's commands make of a seat that a spare has taken.

use std::{fs, process::Stdio};

use kedge_client::{Client, Error, Grant, Scope, Token};
use kedge_ledger::{Amendment, Clause, Generation, Signed, Vacancy};
use kedge_service::{Refusal, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Dev, Process, eventually, glance, kedge, refuse, signal_listed, succeed};

/// A spare that is not heard within `heal.after_ms` loses its seat to the next one.
const HASTY: [&str; 4] = ["--set", "heal.after_ms=9000", "--set", "committee.excuse_closed_ms=500"];

fn start(spares: &str) -> Dev {
    Dev::with_teller(&[&["--shards", "1", "--custodial", "--spares", spares][..], &HASTY].concat())
}

/// Waits until so many spares have seats, and `kedge status` succeeds.
fn await_seated(dev: &Dev, count: usize) -> Value {
    eventually("the spares are seated", || {
        let output = dev.command_line("status --json").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let spares = status["spares"].as_array().unwrap();
        let seated = spares.iter().filter(|it| it["seat"].is_string()).count();
        (output.status.success() && seated == count).then_some(status)
    })
}

fn signal_healer(dev: &Dev, signal: Signal) {
    let listing = fs::read(dev.path().join("healer.json")).unwrap();
    let pid = serde_json::from_slice::<Value>(&listing).unwrap()["pid"].as_i64().unwrap();
    signal_listed(pid as i32, dev.path(), signal);
}

fn operate(dev: &Dev, line: &str) -> std::process::Command {
    let mut command = kedge(line.split(' '));
    command.arg("--dir").arg(dev.path());
    command
}

#[test]
fn two_dead_members_are_replaced_under_load_and_the_ledger_then_outlives_two_more() {
    let mut dev = start("2");
    let line = "bench --workload peak --rate 100 --seconds 25 --check --json";
    let mut bench = Process(dev.command_line(line).stdout(Stdio::piped()).spawn().unwrap());
    // Otherwise the shortage could be over before a slow `kedge status` had seen it.
    signal_healer(&dev, Signal::STOP);
    ["shard-0-0", "shard-0-1"].into_iter().for_each(|name| dev.node(name).kill());
    eventually("the shortage shows", || {
        glance(&mut dev.command_line("status")).contains("ALARM: shard 0 has only").then_some(())
    });
    signal_healer(&dev, Signal::CONT);
    await_seated(&dev, 2);
    assert!(bench.wait().success());
    let report: Value = serde_json::from_reader(bench.0.stdout.take().unwrap()).unwrap();
    assert_eq!((&report["check"]["ok"], &report["unknown"]), (&true.into(), &0.into()));

    // Only spares may lead now, and the teller has had no new file.
    ["shard-0-2", "shard-0-3", "shard-0-4"]
        .iter()
        .for_each(|it| drop(dev.ask(&format!("drain {it}"))));
    eventually("a spare leads", || {
        let leader = dev.status_with_leaders()["shards"][0]["leader"].clone();
        (leader == "shard-0-0" || leader == "shard-0-1").then_some(())
    });
    let report = dev.ask("bench --keyed --workload peak --rate 50 --seconds 1 --check");
    assert_eq!((&report["check"]["ok"], &report["unknown"]), (&true.into(), &0.into()));

    // The operator's files follow, and the spares go on from their own folders.
    dev.stop(Signal::TERM);
    dev.resume(&[]);
    await_seated(&dev, 2);
    assert_eq!(dev.cluster().retired.len(), 2);
    assert!(!glance(&mut dev.command_line("status")).contains("ALARM"));

    ["shard-0-2", "shard-0-3"].into_iter().for_each(|name| dev.node(name).kill());
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
    assert_eq!(dev.ask("audit")["ok"], true);
    eventually("its leader raises an alarm", || {
        glance(&mut dev.command_line("status")).contains("short of a seat").then_some(())
    });
    refuse(&mut dev.command_line("status"), "shard 0 is short of seats");
}

#[test]
fn a_seated_spare_takes_a_renewed_certificate_and_can_be_replaced_by_hand() {
    let dev = start("2");
    dev.ask("revoke spare-0");
    dev.node("shard-0-4").kill();
    let status = await_seated(&dev, 1);
    assert_eq!(status["spares"][0]["name"], "spare-1", "the other is withdrawn");

    succeed(&mut operate(&dev, "renew shard-0-4 --days 20"));
    let before = status["shards"][0]["members"][4]["status"]["certificate_expiry"].clone();
    for file in ["tls.key", "certificate.pem"] {
        let nodes = dev.path().join("nodes");
        fs::copy(nodes.join("shard-0-4").join(file), nodes.join("spare-1").join(file)).unwrap();
    }
    eventually("it shows the seat's own certificate", || {
        let now = &await_seated(&dev, 1)["shards"][0]["members"][4]["status"]["certificate_expiry"];
        (!now.is_null() && *now != before).then_some(())
    });
    let spare = dev.node("spare-1");
    spare.kill();
    let restarted = spare.restart();
    succeed(&mut dev.command_line("wait shard-0-4"));

    succeed(&mut operate(&dev, "replace --node shard-0-4"));
    drop(restarted);
    let mut command = kedge(["node", "--config"]);
    command.arg(dev.path().join("nodes/shard-0-4")).arg("--data").arg(dev.path().join("new"));
    let _new = Process(command.stderr(Stdio::null()).spawn().unwrap());
    await_seated(&dev, 0);
}

#[test]
fn a_healers_token_does_nothing_else_and_no_lesser_one_heals() {
    let dev = Dev::start(&["--shards", "1"]);
    let (cluster, runtime) = (dev.cluster(), tokio::runtime::Runtime::new().unwrap());
    let (ledger, operator) = (cluster.genesis.id(), cluster.operator.clone().unwrap());
    let ask = |scope, node: &str, request: Request| {
        let token = Token::issue(ledger, &operator, Grant { id: 7, scope });
        runtime.block_on(async {
            let client = Client::connect(&kedge_client::Cluster { token, ..cluster.clone() });
            client.unwrap().node(node.parse().unwrap()).ask(request).await.map(drop)
        })
    };
    let vacancy = Vacancy { node: "shard-0-4".parse().unwrap(), generation: Generation(0) };
    for scope in [Scope::Read, Scope::Pay] {
        assert_eq!(
            ask(scope, "shard-0-0", Request::Heal(vacancy)),
            Err(Error::Forbidden(Scope::Heal))
        );
    }
    let refusal = ask(Scope::Heal, "shard-0-0", Request::Heal(vacancy));
    assert!(
        matches!(
            refusal,
            Err(Error::Refused(Refusal::NotYet | Refusal::NotLeader(_) | Refusal::NoMajority))
        ),
        "{refusal:?}"
    );

    let amendment = Amendment { edition: cluster.edition.next(), clause: Clause::Revocation(1) };
    let others =
        [Request::Amend(Signed::new(ledger, amendment, &operator).into()), Request::HandOver];
    for request in others {
        assert_eq!(ask(Scope::Heal, "main-0", request), Err(Error::Forbidden(Scope::Operate)));
    }
    let shard = kedge_ledger::testing::shard(0);
    let ticket =
        kedge_ledger::Ticket { source: shard, destination: shard, sequence: Default::default() };
    let watch = ask(Scope::Heal, "shard-0-0", Request::AwaitDelivery(ticket));
    assert_eq!(watch, Err(Error::Forbidden(Scope::Pay)));
}
