//! The operator's commands do what they say, also when they run at once or from an old copy.

use std::{
    collections::BTreeSet,
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::{Command, Stdio},
    sync::{
        Barrier, Once,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Instant,
};

use kedge_client::{Cluster, ClusterFile};
use kedge_service::{Query, Request};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::{
    common::{self, BALANCE, Dev, Process, kedge, succeed},
    proxy::{Ending, Proxy, balance, run},
};

fn kedge_in(folder: &Path, line: &str) -> Command {
    let mut command = kedge(line.split(' '));
    command.current_dir(folder);
    command
}

fn at_once(folder: &Path, lines: &[String]) -> Vec<Ending> {
    let gate = &Barrier::new(lines.len());
    thread::scope(|scope| {
        let start = |line| scope.spawn(move || (gate.wait(), run(&mut kedge_in(folder, line))).1);
        let runs = Vec::from_iter(lines.iter().map(String::as_str).map(start));
        runs.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

/// Ten nodes leave the end of their block of 64 ports unused.
fn spare_addresses(dev: &Dev, pairs: std::ops::Range<u16>) -> String {
    let first: SocketAddr = dev.cluster().nodes.values().next().unwrap().parse().unwrap();
    let address = |pair| format!("127.0.0.1:{}", first.port() / 64 * 64 + 62 - 2 * pair);
    Vec::from_iter(pairs.map(address)).join(",")
}

fn start_committee(folder: &Path, name: &str) -> Vec<Process> {
    start_seats(folder, name, 0..5)
}

fn start_seats(folder: &Path, name: &str, seats: std::ops::Range<u8>) -> Vec<Process> {
    let line =
        |seat| format!("node --config nodes/{name}-{seat}/node.toml --data data/{name}-{seat}");
    let start = |seat| kedge_in(folder, &line(seat)).stderr(Stdio::null()).spawn().unwrap();
    seats.map(start).map(Process).collect()
}

/// A ledger as `kedge init` leaves it, on ports that were free a moment ago.
fn initialised(dev: &mut Dev) -> TempDir {
    dev.stop(Signal::TERM);
    let folder = TempDir::new().unwrap();
    let mut init = kedge_in(folder.path(), "init --dir .");
    succeed(init.arg(dev.path().join("operator/topology.toml")));
    folder
}

#[test]
fn of_several_commands_that_make_one_key_file_only_one_succeeds() {
    let folder = TempDir::new().unwrap();
    for round in 0..300 {
        let endings = at_once(folder.path(), &vec![format!("key new {round}.key"); 8]);
        let kept = succeed(&mut kedge_in(folder.path(), &format!("key show {round}.key")));
        for ending in endings.iter().filter(|it| it.code == 0) {
            assert_eq!(ending.said, kept, "round {round} printed a key whose secret is lost");
        }
    }
}

#[test]
fn of_several_commands_that_make_one_ledger_only_one_succeeds() {
    let folder = TempDir::new().unwrap();
    let committee = r#"["127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1"]"#;
    let topology = format!("main = {committee}\nshards = [{committee}]\n");
    fs::write(folder.path().join("topology.toml"), topology).unwrap();
    for round in 0..100 {
        let endings = at_once(
            folder.path(),
            &vec![format!("init topology.toml --allow-no-store --dir {round}"); 8],
        );
        let made = endings.iter().filter(|it| it.code == 0).count();
        let kept = Cluster::load(&folder.path().join(format!("{round}/cluster.toml")));
        let is_sound = kept.is_ok_and(|it| it.token.check(&it.genesis).is_ok());
        assert!(made == 1 && is_sound, "round {round}: {made} succeeded; usable: {is_sound}");
    }
}

#[test]
fn two_committees_that_are_prepared_at_once_get_names_of_their_own() {
    let dev = Dev::start(&["--shards", "1"]);
    // Each command waits two seconds for this node, between reading the folder and writing it.
    let paused = dev.node("shard-0-4");
    paused.signal(Signal::STOP);
    let prepare = |pairs| format!("prepare --dir . --committee {}", spare_addresses(&dev, pairs));
    let endings = at_once(dev.path(), &[prepare(0..5), prepare(5..10)]);
    paused.signal(Signal::CONT);

    let made = endings.iter().filter(|it| it.code == 0);
    let made = Vec::from_iter(made.map(|it| it.said.lines().next().unwrap()));
    let folders = BTreeSet::from_iter(made.iter().map(|it| it.split_whitespace().last()));
    assert!(!made.is_empty() && folders.len() == made.len(), "\n{}", made.join("\n"));
}

#[test]
fn a_backup_of_the_operators_folder_does_not_start_a_used_ledger_again() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let (ledger, backup) = (initialised(&mut dev), TempDir::new().unwrap());
    let (ledger, backup) = (ledger.path(), backup.path());
    let mut copy = Command::new("cp");
    succeed(copy.current_dir(ledger).args(["-a", "cluster.toml", "operator"]).arg(backup));
    let start = || ["main", "shard-0"].map(|name| start_committee(ledger, name));
    let nodes = start();
    succeed(&mut kedge_in(ledger, "bootstrap --dir ."));
    succeed(&mut kedge_in(ledger, "pay 1 2 250 --wait final --cluster cluster.toml --timeout 100"));
    drop(nodes);

    // The machines come back without their volumes.
    fs::rename(ledger.join("data"), ledger.join("unmounted")).unwrap();
    let _nodes = start();
    let again = run(&mut kedge_in(backup, "bootstrap --dir . --timeout 20"));
    let payment = run(&mut kedge_in(backup, "payment 1 0 --cluster cluster.toml --timeout 2"));
    assert!(again.code != 0 && payment.code != 0, "bootstrap: {again}payment 1 0: {payment}");
    assert!(again.said.contains("may have run before"), "{again}");
}

#[test]
fn a_backup_that_is_put_back_in_place_does_not_start_a_used_ledger_again() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let ledger = initialised(&mut dev);
    let ledger = ledger.path();
    let backup = fs::read(ledger.join("operator/unstarted")).unwrap();
    let start = || ["main", "shard-0"].map(|name| start_committee(ledger, name));
    let nodes = start();
    succeed(&mut kedge_in(ledger, "bootstrap --dir ."));
    drop(nodes);

    fs::write(ledger.join("operator/unstarted"), backup).unwrap();
    fs::remove_file(ledger.join("operator/bootstrapped")).unwrap();
    fs::remove_dir_all(ledger.join("data")).unwrap();
    for node in fs::read_dir(ledger.join("nodes")).unwrap() {
        fs::remove_dir_all(node.unwrap().path().join("state")).unwrap();
    }
    let _nodes = start();
    let again = run(&mut kedge_in(ledger, "bootstrap --dir ."));
    assert!(again.code != 0 && again.said.contains("may have run before"), "{again}");
}

/// That folder and every data folder are then just as they were before the first start.
#[test]
fn the_original_folder_does_not_start_a_ledger_that_a_copy_has_started() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let (ledger, laptop) = (initialised(&mut dev), TempDir::new().unwrap());
    let (ledger, laptop) = (ledger.path(), laptop.path());
    succeed(
        Command::new("cp").current_dir(ledger).args(["-a", "cluster.toml", "operator"]).arg(laptop),
    );
    fs::create_dir(ledger.join("objects")).unwrap();
    let start = || ["main", "shard-0"].map(|name| start_committee(ledger, name));
    let nodes = start();
    succeed(&mut kedge_in(laptop, "bootstrap --dir . --never-started"));
    drop(nodes);

    fs::rename(ledger.join("data"), ledger.join("unmounted")).unwrap();
    fs::remove_dir_all(ledger.join("objects")).unwrap();
    let nodes = start();
    let again = run(&mut kedge_in(ledger, "bootstrap --dir ."));
    drop((nodes, dev));
    assert!(again.code != 0, "it has started again: {again}");
}

#[test]
fn one_member_that_has_run_stops_a_false_word_that_its_committee_never_started() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let ledger = initialised(&mut dev);
    let ledger = ledger.path();
    let start = || ["main", "shard-0"].map(|name| start_committee(ledger, name));
    let nodes = start();
    succeed(&mut kedge_in(ledger, "bootstrap --dir ."));
    succeed(&mut kedge_in(ledger, "wait --cluster cluster.toml --timeout 100"));
    drop(nodes);

    // All but one of each committee have been given their folders anew.
    fs::rename(ledger.join("data"), ledger.join("unmounted")).unwrap();
    fs::remove_file(ledger.join("operator/bootstrapped")).unwrap();
    for node in ["main", "shard-0"].map(|it| (0..4).map(move |seat| format!("{it}-{seat}"))) {
        node.for_each(|it| {
            fs::remove_dir_all(ledger.join("nodes").join(it).join("state")).unwrap()
        });
    }
    let nodes = start();
    let again = &mut kedge_in(ledger, "bootstrap --dir . --never-started");
    common::refuse(again, "-4 shows");
    drop(nodes);

    fs::remove_dir_all(ledger.join("data")).unwrap();
    fs::rename(ledger.join("unmounted"), ledger.join("data")).unwrap();
    let _nodes = start();
    succeed(&mut kedge_in(ledger, "pay 1 2 250 --cluster cluster.toml --timeout 100"));
}

#[test]
fn a_word_that_a_committee_never_started_is_not_taken_while_its_store_is_down() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 250 --wait final");
    dev.stop(Signal::TERM);
    let ledger = dev.path();
    fs::remove_dir_all(ledger.join("data")).unwrap();
    fs::remove_file(ledger.join("operator/bootstrapped")).unwrap();
    for node in fs::read_dir(ledger.join("nodes")).unwrap() {
        fs::remove_file(node.unwrap().path().join(kedge_node::file::HAS_RUN)).unwrap();
    }
    fs::rename(ledger.join("objects"), ledger.join("unmounted")).unwrap();
    let _nodes = ["main", "shard-0"].map(|name| start_committee(ledger, name));
    let again = &mut kedge_in(ledger, "bootstrap --dir . --never-started");
    common::refuse(again, "the object store that would show it");
    common::refuse(again, "objects is not a directory");
}

#[test]
fn a_member_that_can_keep_no_mark_is_bootstrapped_only_on_the_operators_word() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let ledger = initialised(&mut dev);
    let ledger = ledger.path();
    // Permissions would not stop root.
    let state = ledger.join("nodes/main-2/state");
    fs::remove_dir(&state).unwrap();
    fs::write(state, "").unwrap();
    // The refused command may tell the shard first. The second then needs a store that answers.
    fs::create_dir(ledger.join("objects")).unwrap();
    let _nodes = ["main", "shard-0"].map(|name| start_committee(ledger, name));
    common::refuse(&mut kedge_in(ledger, "bootstrap --dir ."), "main-2 cannot write");
    succeed(&mut kedge_in(ledger, "bootstrap --dir . --never-started"));
    succeed(&mut kedge_in(ledger, "pay 1 2 250 --cluster cluster.toml --timeout 100"));
}

/// The main shard's roll call cannot end while one of its members is down.
#[test]
fn no_committee_is_started_while_another_may_yet_be_refused() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let ledger = initialised(&mut dev);
    let ledger = ledger.path();
    let state = ledger.join("nodes/main-2/state");
    fs::remove_dir(&state).unwrap();
    fs::write(state, "").unwrap();
    let _nodes = (start_committee(ledger, "shard-0"), start_seats(ledger, "main", 0..4));
    common::eventually("the shard is found empty, and main-2 answers", || {
        let said = run(&mut kedge_in(ledger, "status --cluster cluster.toml --json")).said;
        let said = said.replace([' ', '\n'], "");
        let is_empty = said.matches(r#""readiness":"empty""#).count() == 5;
        (is_empty && said.matches(r#""readiness":"#).count() == 9).then_some(())
    });
    common::refuse(&mut kedge_in(ledger, "bootstrap --dir . --timeout 3"), "start main-");
    let unstarted = fs::read_to_string(ledger.join("operator/unstarted")).unwrap();
    assert!(unstarted.contains("shard-0"), "the shard was told to start");
}

#[test]
fn a_bootstrap_that_failed_after_its_word_was_taken_does_not_give_it_again() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let ledger = initialised(&mut dev);
    let ledger = ledger.path();
    // The shard takes the word and elects, but cannot serve until the main shard runs.
    let shard = start_committee(ledger, "shard-0");
    let await_status = |text| {
        common::eventually(text, || {
            let status = kedge_in(ledger, "status --cluster cluster.toml").output().unwrap();
            String::from_utf8(status.stdout).unwrap().contains(text).then_some(())
        })
    };
    await_status("eeeee");
    common::refuse(&mut kedge_in(ledger, "bootstrap --dir . --timeout 5"), "start main-0");
    await_status("it waits for the main");
    drop(shard);

    fs::rename(ledger.join("data"), ledger.join("unmounted")).unwrap();
    let _nodes = ["main", "shard-0"].map(|name| start_committee(ledger, name));
    common::refuse(&mut kedge_in(ledger, "bootstrap --dir ."), "shard-0 may have run before");
}

#[test]
fn an_admission_that_stops_half_way_leaves_no_shard_unstarted() {
    let dev = Dev::start(&["--shards", "1"]);
    for pairs in [0..5, 5..10] {
        let line = format!("prepare --dir . --committee {}", spare_addresses(&dev, pairs));
        succeed(&mut kedge_in(dev.path(), &line));
    }
    let _running = start_committee(dev.path(), "shard-1");
    let admit = run(&mut kedge_in(dev.path(), "admit --dir . --timeout 15"));
    assert!(admit.said.contains("shard-2"), "{admit}");

    let backup =
        run(&mut kedge_in(dev.path(), "backup monday --cluster cluster.toml --timeout 10"));
    assert!(backup.code == 0, "admit: {admit}backup: {backup}");
}

#[test]
fn the_feed_of_an_added_shard_can_be_saved_when_the_main_shard_is_lost() {
    let dev = Dev::start(&["--shards", "1"]);
    let line = format!("prepare --dir . --committee {}", spare_addresses(&dev, 0..5));
    succeed(&mut kedge_in(dev.path(), &line));
    let _running = start_committee(dev.path(), "shard-1");
    succeed(&mut kedge_in(dev.path(), "admit --dir ."));
    dev.ask("move 5 --to 1");
    dev.ask("pay 5 6 7");
    (0..5).for_each(|seat| dev.node(&format!("main-{seat}")).kill());

    for shard in ["0", "1"] {
        let feed = run(&mut dev.kedge(&["follow", shard, "--from", "0", "--limit", "1"]));
        assert!(feed.code == 0, "shard {shard}: {feed}");
    }
}

#[test]
fn a_node_that_runs_is_not_relocated_to_where_something_else_listens() {
    let dev = Dev::start(&["--shards", "1"]);
    let address = spare_addresses(&dev, 0..1);
    let _other = TcpListener::bind(&address).unwrap();
    let line = format!("relocate --dir . --node shard-0-1 --address {address}");
    let ending = run(&mut kedge_in(dev.path(), &line));
    assert!(ending.code != 0 && dev.cluster().edition.0 == 2, "it is still running: {ending}");
}

#[test]
fn a_rebalance_ends_though_another_bucket_moves_after_its_last_survey() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    let (cluster, is_surveyed, moved) = (dev.cluster_file(), AtomicBool::new(false), Once::new());
    proxy.edit(move |_, request| match request {
        Request::Query(Query::Map(_)) => is_surveyed.store(true, Ordering::SeqCst),
        Request::Cut(_) if is_surveyed.load(Ordering::SeqCst) => moved.call_once(|| {
            for line in ["move 5 --to 0", "move 6 --to 1"] {
                succeed(kedge(line.split(' ')).arg("--cluster").arg(&cluster));
            }
        }),
        _ => {}
    });
    let began = Instant::now();
    let ending = run(&mut proxy.kedge("rebalance --timeout 100"));
    assert!(ending.code == 0, "all is well, and after {:.0?}: {ending}", began.elapsed());
}

#[test]
fn a_shard_that_never_answers_has_the_longest_silence() {
    let dev = Dev::start(&[]);
    (0..3).for_each(|seat| dev.node(&format!("shard-1-{seat}")).kill());
    let line =
        "bench --workload peak --rate 50 --seconds 4 --drain-seconds 1 --give-up-ms 500 --json";
    let report = succeed(&mut dev.kedge(&Vec::from_iter(line.split(' '))));
    let gaps = &serde_json::from_str::<serde_json::Value>(&report).unwrap()["longest_ack_gap_ms"];
    assert!(gaps[1].as_f64().is_none_or(|ms| ms > 2000.0), "shard 1 was down for 4 s: {gaps}");
}

#[test]
fn no_token_is_issued_with_an_id_that_is_revoked() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("revoke 12");
    let issued = dev.command_line("token pay --id 12").output().unwrap();
    if issued.status.success() {
        let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
        file.token = String::from_utf8(issued.stdout).unwrap().trim().parse().unwrap();
        file.save(&dev.cluster_file()).unwrap();
        assert_eq!(balance(&dev, 1), BALANCE);
    }
}

fn main_leader_first(dev: &Dev) -> Vec<String> {
    let leader = dev.status_with_leaders()["main"]["leader"].clone();
    let mut members = Vec::from_iter((0..5).map(|seat| format!("main-{seat}")));
    members.sort_by_key(|it| leader != **it);
    members
}

#[test]
fn a_main_member_that_is_far_behind_is_not_ready() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, follower) = (Proxy::start(&dev), &main_leader_first(&dev)[1]);
    proxy.freeze_status(follower.parse().unwrap());
    (0..30).for_each(|_| drop(dev.ask("pay 1 2 5 --wait final")));
    let ending = run(&mut proxy.kedge(&format!("wait {follower} --timeout 1")));
    assert!(ending.code != 0, "it says that it is 30 main blocks behind: {ending}");
}

#[test]
fn a_main_member_whose_committee_has_just_lost_its_majority_is_not_ready() {
    let dev = Dev::start(&["--shards", "1"]);
    let members = main_leader_first(&dev);
    members[2..].iter().for_each(|name| dev.node(name).kill());
    let ending = run(&mut dev.kedge(&["wait", &members[1], "--timeout", "1"]));
    assert!(ending.code != 0, "three of five are dead: {ending}");
}
