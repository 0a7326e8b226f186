//! Replacing a member that is only paused, and then wakes.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Stdio,
};

use kedge_client::Client;
use kedge_ledger::{
    Amendment, AmendmentError, Clause, Generation, Mandate, SecretKey, Signed, Succession, Vacancy,
};
use kedge_service::{Readiness, Refusal, Reply, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{self, Dev, Node, Process, eventually, kedge, refuse, succeed};

fn replace(dev: &Dev, node: &Node, flags: &[&str]) -> std::process::Command {
    let mut command = kedge(["replace", "--node", &node.name]);
    command.args(flags).arg("--dir").arg(dev.path());
    command
}

/// Starts the machine that the node's folder is now for, with a data folder of its own.
fn start_new(dev: &Dev, node: &Node, data: &str) -> Process {
    let config = dev.path().join("nodes").join(&node.name);
    let log = fs::File::create(dev.path().join(format!("logs/{data}.log"))).unwrap();
    let mut command = kedge(["node", "--config"]);
    command.arg(config).arg("--data").arg(dev.path().join(data));
    Process(command.stderr(log).spawn().unwrap())
}

fn readyz(address: &str) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET /readyz HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

fn leader(dev: &Dev, committee: &str) -> Node {
    let status = dev.status_with_leaders();
    dev.node(status.pointer(committee).unwrap()["leader"].as_str().unwrap())
}

/// A leader has the most to be wrong about when it wakes.
#[test]
fn a_leader_that_is_paused_and_replaced_under_load_wakes_and_does_no_harm() {
    for committee in ["/shards/0", "/main"] {
        let dev = Dev::start(&["--shards", "1"]);
        let (old, before) = (leader(&dev, committee), dev.cluster());
        let name = old.name.parse().unwrap();
        // Ten nodes leave the end of their block of 64 ports unused.
        let port = before.nodes[&name].parse::<SocketAddr>().unwrap().port() / 64 * 64 + 62;
        let address = format!("127.0.0.1:{port}");
        let moved = ["--address", &address];

        let line = "bench --workload peak --rate 200 --seconds 15 --check --json";
        let mut bench = Process(dev.command_line(line).stdout(Stdio::piped()).spawn().unwrap());
        let sealed = || dev.status_with_leaders()["shards"][0]["sealed"].as_u64().unwrap();
        eventually("payments flow", || (sealed() > 5).then_some(()));
        old.signal(Signal::STOP);
        let is_replaced = || replace(&dev, &old, &moved).output().unwrap().status.success();
        eventually("a new leader lets it be replaced", || is_replaced().then_some(()));
        let _new = start_new(&dev, &old, "new");
        succeed(&mut dev.command_line(&format!("wait {name}")));
        old.signal(Signal::CONT);

        let runtime = tokio::runtime::Runtime::new().unwrap();
        let client = runtime.block_on(async { Client::connect(&before) }).unwrap();
        let (woken, read) = (client.node(name), || match committee {
            "/main" => Request::Cut(None),
            _ => Request::Account("1".parse().unwrap()),
        });
        let status = eventually("it knows that it has been replaced", || {
            let status = runtime.block_on(woken.status()).ok()?;
            assert!(runtime.block_on(woken.ask(read())).is_err());
            (status.readiness == Readiness::Replaced).then_some(status)
        });
        assert!(!status.leading && status.alarms[0].contains("has been replaced"), "{status:?}");
        let probe = readyz(&before.nodes[&name]);
        assert!(probe.starts_with("HTTP/1.1 503") && probe.contains("replaced"), "{probe}");
        let log = fs::read_to_string(dev.path().join(format!("logs/{name}.log"))).unwrap();
        assert!(log.contains("this machine has been replaced: its generation is 0"), "{log}");

        assert!(bench.wait().success());
        let report: Value = serde_json::from_reader(bench.0.stdout.take().unwrap()).unwrap();
        assert_eq!((&report["check"]["ok"], &report["unknown"]), (&true.into(), &0.into()));
        let whole = eventually("five seats are filled", || {
            dev.kedge(&["status"]).output().ok().filter(|it| it.status.success())
        });
        assert!(!String::from_utf8_lossy(&whole.stdout).contains("ALARM"));

        // Now there is no majority without the new machine.
        let colleagues = dev.nodes().into_iter().filter(|it| it.shard == old.shard);
        colleagues.filter(|it| it.name != old.name).take(2).for_each(|it| it.kill());
        succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
        assert_eq!(dev.ask("audit")["ok"], true);
        old.signal(Signal::TERM);
        eventually("it stops", || (!old.is_alive()).then_some(()));
    }
}

#[test]
fn without_a_leader_only_a_stand_in_takes_over_the_generation_that_the_log_names() {
    let dev = Dev::start(&[
        "--shards",
        "1",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    let [a, b, _, _, lost] = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let file = dev.path().join("nodes/shard-0-4/generation");
    let generation = || fs::read_to_string(&file).unwrap().trim().parse::<u64>().unwrap();
    let replace_until = |wanted: &dyn Fn(u64) -> bool| {
        eventually("the generation is the right one", || {
            let is_replaced = replace(&dev, &lost, &[]).output().unwrap().status.success();
            (is_replaced && wanted(generation())).then(generation)
        })
    };
    lost.kill();
    let seated = replace_until(&|it| it > 0);
    refuse(&mut lost.command(), "belongs to shard-0-4");
    let second = start_new(&dev, &lost, "second");
    succeed(&mut dev.command_line("wait"));

    // The committee loses its leader before it has excused the second machine.
    let members = [a.name.as_str(), &b.name, "shard-0-2", "shard-0-3"].map(|it| dev.node(it));
    members.iter().for_each(|it| it.signal(Signal::STOP));
    drop(second);
    [&a, &b].into_iter().for_each(Node::kill);
    members[2..].iter().for_each(|it| it.signal(Signal::CONT));
    let _restarted = [a.restart(), b.restart()];
    eventually("it says what to do", || {
        let status = common::glance(&mut dev.kedge(&["status"]));
        status.contains("run `kedge switched-off shard-0-4`").then_some(())
    });
    refuse(&mut replace(&dev, &lost, &[]), "nothing could fence the old machine");
    let stand_in = "last-resort stand-in --accept-data-loss --node shard-0-4 --old-machine-is-off";
    eventually("it has the generation that the log names", || {
        let output = kedge(stand_in.split(' ')).arg("--dir").arg(dev.path()).output().unwrap();
        (output.status.success() && generation() == seated).then_some(())
    });
    let fourth = start_new(&dev, &lost, "fourth");
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));

    // Replacing the stand-in fences it, and so the machine that it stood in for.
    succeed(&mut dev.command_line("wait"));
    drop(fourth);
    let fenced = replace_until(&|it| it > seated);
    let _fifth = start_new(&dev, &lost, "fifth");
    succeed(&mut dev.command_line(&format!("wait shard-0-4 --generation {fenced}")));
}

#[test]
fn a_machine_is_replaced_with_no_last_resort_though_its_committee_had_no_leader() {
    let dev = Dev::start(&[
        "--shards",
        "1",
        "--set",
        "committee.excuse_closed_ms=3600000",
        "--set",
        "committee.excuse_silent_ms=60000",
    ]);
    let [a, b, _, _, lost] = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let path = dev.path().join("nodes/shard-0-4/node.toml");
    let mine = format!("# Mine.\n{}", fs::read_to_string(&path).unwrap());
    fs::write(&path, &mine).unwrap();
    [&lost, &a, &b].into_iter().for_each(Node::kill);
    let _restarted = [a.restart(), b.restart()];
    eventually("it says what to do", || {
        let status = common::glance(&mut dev.kedge(&["status"]));
        status.contains("run `kedge switched-off shard-0-4`").then_some(())
    });
    let mut command = replace(&dev, &lost, &[]);
    refuse(&mut command, "nothing could fence the old machine");

    succeed(&mut dev.command_line("switched-off shard-0-4"));
    let mut command = replace(&dev, &lost, &[]);
    eventually("three are ready", || command.output().unwrap().status.success().then_some(()));
    assert_eq!(fs::read_to_string(&path).unwrap(), mine);
    let _new = start_new(&dev, &lost, "new");
    succeed(&mut dev.command_line("wait shard-0-4 --generation 1"));
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
}

#[test]
fn a_member_that_runs_is_replaced_even_if_it_leads() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut successors = Vec::new();
    for (committee, offset) in [("/shards/0", 60), ("/main", 62)] {
        succeed(&mut dev.command_line("wait"));
        let old = leader(&dev, committee);
        let address = dev.cluster().nodes[&old.name.parse().unwrap()].parse::<SocketAddr>();
        let moved = format!("127.0.0.1:{}", address.unwrap().port() / 64 * 64 + offset);
        succeed(&mut replace(&dev, &old, &["--address", &moved]));
        successors.push(start_new(&dev, &old, &format!("new-{offset}")));
        succeed(&mut dev.command_line(&format!("wait {} --generation 1", old.name)));
    }
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
}

/// The steps of `kedge replace`, with the amendment held back while machines pause and come back.
#[test]
fn an_amendment_that_lands_late_stops_no_shard_whose_machines_only_paused() {
    let (dev, runtime) = (Dev::start(&["--shards", "1"]), tokio::runtime::Runtime::new().unwrap());
    let (cluster, old) = (dev.cluster(), dev.node("shard-0-2"));
    let (genesis, operator) = (&cluster.genesis, cluster.operator.as_ref().unwrap());
    let client = runtime.block_on(async { Client::connect(&cluster) }).unwrap();
    let client = client.with_timeout(common::PATIENCE);
    let (node, roster) = (old.name.parse().unwrap(), runtime.block_on(client.roster()).unwrap());
    let (edition, key) = (roster.roster.edition().next(), SecretKey::from_seed([9; 32]).public());
    let mandate = Mandate::new(genesis.id(), Succession { node, edition, key }, operator);
    let amend = |clause| {
        let signed = Signed::new(genesis.id(), Amendment { edition, clause }, operator);
        runtime.block_on(client.amend(&signed)).map(drop)
    };
    old.signal(Signal::STOP);
    assert_eq!(
        amend(Clause::Key(node, mandate)),
        Err(Refusal::from(AmendmentError::Vacancy).into())
    );

    let others = [0, 1, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let members = others.each_ref().map(|it| client.node(it.name.parse().unwrap()));
    let vacancy = Vacancy { node, generation: Generation(0) };
    let order = |key: &SecretKey| Request::Vacate(Signed::new(genesis.id(), vacancy, key).into());
    let forged = runtime.block_on(members[0].ask(order(&SecretKey::from_seed([8; 32]))));
    assert_eq!(forged.err(), Some(Refusal::from(AmendmentError::Signature).into()));
    let grounds = eventually("three members sign the vacancy", || {
        members.iter().for_each(|it| drop(runtime.block_on(it.ask(order(operator)))));
        let statuses = members.iter().filter_map(|it| runtime.block_on(it.status()).ok());
        roster.roster.grounds_among(
            genesis,
            node,
            &Vec::from_iter(statuses.flat_map(|it| it.vacancies)),
        )
    });

    old.signal(Signal::CONT);
    eventually("the status says what is left to do", || {
        let status = common::glance(&mut dev.kedge(&["status"]));
        status.contains("finish with `kedge replace --node shard-0-2`").then_some(())
    });
    refuse(&mut replace(&dev, &others[0], &[]), "one vacancy at a time");
    others[2..].iter().for_each(|it| it.signal(Signal::STOP));
    std::thread::scope(|scope| {
        // It is confirmed only once the shard has logged it.
        let amending = scope.spawn(|| amend(Clause::Replacement(node, mandate, grounds)));
        eventually("the amendment is in force", || {
            (runtime.block_on(client.roster()).ok()?.roster.edition() == edition).then_some(())
        });
        others[2..].iter().for_each(|it| it.signal(Signal::CONT));
        amending.join().unwrap().unwrap();
    });
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
}

/// No node answers once the certificates have expired, so the copy cannot learn of the new machine.
#[test]
fn certificates_that_an_old_copy_renews_shut_no_later_machine_out() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let (stale, lost) = (dev.copy_of_operators_files(), dev.node("shard-0-4"));
    let folder = dev.path().join("nodes/shard-0-4");
    let hand_out = || {
        for name in ["tls.key", "certificate.pem"] {
            fs::copy(stale.path().join("nodes/shard-0-4").join(name), folder.join(name)).unwrap();
        }
    };
    lost.kill();
    fs::remove_dir_all(&lost.data_dir).unwrap();
    let mut command = replace(&dev, &lost, &[]);
    eventually("there is a leader", || command.output().unwrap().status.success().then_some(()));
    // Its colleagues have yet to hear of the new machine, and so name the old one.
    succeed(kedge(["renew", "shard-0-4", "--dir"]).arg(stale.path()));
    hand_out();
    let new = lost.restart();
    succeed(&mut dev.command_line("wait"));

    drop(new);
    dev.stop(Signal::TERM);
    succeed(kedge(["renew", "--dir"]).arg(stale.path()));
    hand_out();
    dev.resume(&[]);
    succeed(&mut dev.command_line("wait"));
}

#[test]
fn a_running_machine_does_not_take_up_the_certificate_of_the_one_that_it_replaced() {
    let dev = Dev::start(&["--shards", "1"]);
    let (stale, lost) = (dev.copy_of_operators_files(), dev.node("shard-0-4"));
    lost.kill();
    let mut command = replace(&dev, &lost, &[]);
    eventually("there is a leader", || command.output().unwrap().status.success().then_some(()));
    let _new = start_new(&dev, &lost, "new");
    succeed(&mut dev.command_line("wait"));

    for file in ["nodes/shard-0-4/tls.key", "nodes/shard-0-4/certificate.pem"] {
        fs::copy(stale.path().join(file), dev.path().join(file)).unwrap();
    }
    eventually("it raises an alarm", || {
        common::glance(&mut dev.kedge(&["status"])).contains("for an earlier machine").then_some(())
    });
    dev.node("shard-0-0").kill();
    let _restarted = dev.node("shard-0-0").restart();
    succeed(&mut dev.command_line("wait"));
}

#[test]
fn files_only_is_offered_only_where_it_works() {
    let offers = |words: &[&str]| succeed(kedge(words).arg("--help")).contains("--files-only");
    assert!(offers(&["last-resort", "stand-in"]) && !offers(&["replace"]));
}

/// Retired main keys could otherwise certify any roster for it.
#[test]
fn a_new_machine_knows_the_retired_main_keys_before_it_hears_from_any_node() {
    let dev = Dev::start(&["--shards", "1"]);
    let (main, lost) = (dev.node("main-4"), dev.node("shard-0-4"));
    for node in [&main, &lost] {
        // As in a copy of the folder that did not make the first replacement.
        drop(fs::remove_file(dev.path().join("operator/roster.bin")));
        node.kill();
        let mut command = replace(&dev, node, &[]);
        eventually("there is a leader", || {
            command.output().unwrap().status.success().then_some(())
        });
    }
    dev.nodes().iter().filter(|it| it.is_alive()).for_each(Node::kill);
    let _new = start_new(&dev, &lost, "new");

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let ask = |request| {
        runtime.block_on(async { client.node(lost.name.parse().unwrap()).ask(request).await })
    };
    eventually("it answers", || ask(Request::Status).ok());
    let Ok(Reply::Roster(known)) = ask(Request::Roster) else { panic!("it has only the genesis") };
    assert_ne!(known.roster.main_keys(), Default::default());
}
