//! Certificates that expire, clocks that were wrong, and growth that is cut short.

use std::{fs, net::SocketAddr, path::Path, process::Command, thread::sleep, time::Duration};

use kedge_client::{Client, Cluster, Error};
use kedge_ledger::Generation;
use kedge_node::Authority;
use rustix::process::Signal;

use crate::common::{Dev, Node, Process, eventually, glance, kedge, refuse, succeed};

/// One of the operator's commands, on a folder.
fn operate(folder: &Path, line: &str) -> Command {
    let mut command = kedge(line.split(' '));
    command.arg("--dir").arg(folder);
    command
}

/// Whether it succeeded, and what it said on stderr.
fn attempt(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

/// Ten nodes leave the end of their block of 64 ports unused.
fn spare_address(dev: &Dev, pair: u16) -> String {
    let first: SocketAddr = dev.cluster().nodes.values().next().unwrap().parse().unwrap();
    format!("127.0.0.1:{}", first.port() / 64 * 64 + 62 - 2 * pair)
}

fn run_node(folder: &Path, name: &str) -> Process {
    let config = folder.join("nodes").join(name).join("node.toml");
    Process(kedge(["node", "--config"]).arg(config).spawn().unwrap())
}

/// Has an `admit` from `folder` fail after its amendment, because no peer can reach one new member.
/// Then mends that member, and waits until the five have found their disks empty.
fn admit_half_way(dev: &Dev, folder: &Path) -> Vec<Process> {
    let five = Vec::from_iter((0..5).map(|pair| spare_address(dev, pair))).join(",");
    succeed(&mut operate(folder, &format!("prepare --force --committee {five}")));
    let path = folder.join("nodes/shard-1-4/node.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, settings.replace(&spare_address(dev, 4), &spare_address(dev, 5))).unwrap();
    let mut nodes = Vec::from_iter((0..5).map(|it| run_node(folder, &format!("shard-1-{it}"))));
    eventually("the amendment is made", || {
        let (has_succeeded, said) = attempt(&mut operate(folder, "admit --timeout 5"));
        assert!(!has_succeeded);
        said.contains("has no leader yet").then_some(())
    });

    nodes.pop();
    fs::write(&path, settings).unwrap();
    nodes.push(run_node(folder, "shard-1-4"));
    eventually("all five are empty", || {
        let said = dev.kedge(&["status"]).output().unwrap().stdout;
        String::from_utf8(said).unwrap().contains("eeeee").then_some(())
    });
    nodes
}

#[test]
fn a_shard_that_another_copy_admitted_and_never_started_can_be_started() {
    let dev = Dev::start(&["--shards", "1"]);
    let lost = dev.copy_of_operators_files();
    let _nodes = admit_half_way(&dev, lost.path());

    refuse(&mut operate(dev.path(), "admit"), "add --never-started");
    succeed(&mut operate(dev.path(), "admit --never-started"));
    succeed(&mut dev.kedge(&["audit", "--timeout", "20"]));
}

#[test]
fn bootstrap_does_not_say_of_a_shard_that_never_started_that_it_has_run() {
    let dev = Dev::start(&["--shards", "1"]);
    let _nodes = admit_half_way(&dev, dev.path());
    refuse(&mut operate(dev.path(), "bootstrap"), "only `kedge admit` starts it");
}

#[test]
fn admit_does_not_succeed_while_an_added_shard_has_five_empty_disks() {
    let dev = Dev::start(&["--shards", "1"]);
    let five = Vec::from_iter((0..5).map(|pair| spare_address(&dev, pair))).join(",");
    succeed(&mut operate(dev.path(), &format!("prepare --force --committee {five}")));
    let unused = dev.copy_of_operators_files();
    let start =
        |folder| Vec::from_iter((0..5).map(|it| run_node(folder, &format!("shard-1-{it}"))));
    let nodes = start(dev.path());
    succeed(&mut operate(dev.path(), "admit"));
    drop(nodes);

    let _empty = start(unused.path());
    eventually("all five are empty", || {
        glance(&mut dev.kedge(&["status"])).contains("eeeee").then_some(())
    });
    let (has_succeeded, _) = attempt(&mut operate(dev.path(), "admit"));
    assert!(!has_succeeded, "it says only that all is admitted");
}

#[test]
fn while_no_shard_works_a_node_can_be_moved_with_a_warning_and_none_is_admitted() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut operate(dev.path(), &format!("prepare --verifier {}", spare_address(&dev, 0))));
    let _verifier = run_node(dev.path(), "verifier-5");
    (0..5).for_each(|seat| dev.node(&format!("shard-0-{seat}")).kill());

    let line = format!("relocate --node shard-0-4 --address {}", spare_address(&dev, 1));
    let (has_succeeded, said) = attempt(&mut operate(dev.path(), &line));
    assert!(has_succeeded && said.contains("no shard has logged it yet"), "{said}");
    for _ in 0..2 {
        let (has_succeeded, said) = attempt(&mut operate(dev.path(), "admit --timeout 8"));
        assert!(!has_succeeded && said.contains("is not confirmed"), "{said}");
    }
}

#[test]
fn a_shard_that_never_started_holds_up_nothing_after_a_power_cut_and_admit_starts_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let _added = admit_half_way(&dev, dev.path());
    dev.nodes().iter().for_each(Node::kill);
    let _restarted = Vec::from_iter(dev.nodes().iter().map(Node::restart));
    eventually("it says what to do", || {
        let status = glance(&mut dev.kedge(&["status"]));
        (!status.contains("the main shard has no leader") && status.contains("run `kedge admit`"))
            .then_some(())
    });
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
    succeed(&mut operate(dev.path(), "admit"));
    succeed(&mut dev.command_line("pay 1 2 5 --wait final"));
}

#[test]
fn admit_starts_that_shard_though_it_is_run_before_the_nodes_are_back() {
    let dev = Dev::start(&["--shards", "1"]);
    drop(admit_half_way(&dev, dev.path()));
    dev.nodes().iter().for_each(Node::kill);
    let mut admit = Process(operate(dev.path(), "admit --timeout 100").spawn().unwrap());
    sleep(Duration::from_secs(3));
    let _restarted = Vec::from_iter(dev.nodes().iter().map(Node::restart));
    let _added = Vec::from_iter((0..5).map(|it| run_node(dev.path(), &format!("shard-1-{it}"))));
    assert!(admit.0.wait().unwrap().success());
}

#[test]
fn a_shard_that_took_the_word_of_an_interrupted_admission_is_noted_as_started() {
    let dev = Dev::start(&["--shards", "1"]);
    let grow = || succeed(&mut operate(dev.path(), "dev-grow --shards 2"));
    grow();
    // This is what a command leaves that is killed just after its word.
    fs::write(dev.path().join("operator/bootstrapped"), "main\nshard-0\n").unwrap();
    eventually("it is noted", || {
        grow();
        let started = fs::read_to_string(dev.path().join("operator/bootstrapped")).unwrap();
        started.contains("shard-1").then_some(())
    });
}

/// It has no final block, so its members cannot be shown that it has run.
#[test]
fn a_copy_from_before_an_admission_does_not_start_that_shard_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let five = Vec::from_iter((0..5).map(|pair| spare_address(&dev, pair))).join(",");
    succeed(&mut operate(dev.path(), &format!("prepare --force --committee {five}")));
    let backup = dev.copy_of_operators_files();
    let start =
        |folder| Vec::from_iter((0..5).map(|it| run_node(folder, &format!("shard-1-{it}"))));
    let nodes = start(dev.path());
    succeed(&mut operate(dev.path(), "admit"));
    drop(nodes);

    let _empty = start(backup.path());
    eventually("all five are empty", || {
        glance(&mut dev.kedge(&["status"])).contains("eeeee").then_some(())
    });
    refuse(&mut operate(backup.path(), "admit"), "shard-1 may have run before");
}

#[test]
fn two_copies_give_different_generations_though_the_last_is_in_the_future() {
    let dev = Dev::start(&["--shards", "1"]);
    let (node, file) = (dev.node("shard-0-4"), "nodes/shard-0-4/generation");
    node.kill();
    // This is what a `kedge replace` with its clock in the year 2096 leaves.
    fs::write(dev.path().join(file), "4000000000000\n").unwrap();
    fs::remove_dir_all(&node.data_dir).unwrap();
    succeed(&mut operate(dev.path(), "renew shard-0-4"));
    let replacement = node.restart();
    succeed(&mut dev.command_line("wait"));
    drop(replacement);

    let [first, second] = [(); 2].map(|()| dev.copy_of_operators_files()).map(|copy| {
        let mut replace = operate(copy.path(), "replace --node shard-0-4");
        eventually("there is a leader to fence it", || attempt(&mut replace).0.then_some(()));
        fs::read_to_string(copy.path().join(file)).unwrap()
    });
    assert_ne!(first, second);
}

#[test]
fn a_replacement_revokes_a_certificate_that_was_renewed_by_a_clock_that_was_ahead() {
    let (dev, name) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    dev.node(name).kill();
    let read = |name: &str| fs::read_to_string(dev.path().join(name)).unwrap();
    let (key, certificate) = (read("operator/authority.key"), read("operator/authority.pem"));
    let authority = Authority::restore(dev.cluster().genesis.id(), &key, certificate).unwrap();
    // This is what a `kedge renew` with its clock in the year 2096 leaves.
    let (node, ahead) = (name.parse().unwrap(), Generation(4_000_000_000_000));
    let renewed = authority.issue_for(node, ahead, 730).unwrap().certificate;
    fs::write(dev.path().join("nodes/shard-0-4/certificate.pem"), renewed).unwrap();

    let mut replace = operate(dev.path(), "replace --node shard-0-4");
    eventually("there is a leader to fence it", || attempt(&mut replace).0.then_some(()));
    assert!(dev.cluster().retired[&node] > ahead);
}

#[test]
fn a_node_is_admitted_though_another_copy_once_prepared_and_replaced_one_of_its_name() {
    let dev = Dev::start(&["--shards", "1"]);
    let copy = dev.copy_of_operators_files();
    let prepare = format!("prepare --verifier {}", spare_address(&dev, 0));
    succeed(&mut operate(copy.path(), &prepare));
    let mut replace = operate(copy.path(), "replace --node verifier-5 --old-machine-is-off");
    eventually("the roster has it", || attempt(&mut replace).1.contains("Edition").then_some(()));
    succeed(&mut dev.command_line("wait"));

    succeed(&mut operate(dev.path(), &prepare));
    let _verifier = run_node(dev.path(), "verifier-5");
    succeed(&mut operate(dev.path(), "admit"));
}

#[test]
fn a_shard_takes_payments_though_its_leaders_certificate_has_expired() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut dev.command_line("lead shard-0-0"));
    let read = |name: &str| fs::read_to_string(dev.path().join(name)).unwrap();
    let (key, certificate) = (read("operator/authority.key"), read("operator/authority.pem"));
    let authority = Authority::restore(dev.cluster().genesis.id(), &key, certificate).unwrap();
    eventually("it takes up a certificate that ends with this second", || {
        let brief =
            authority.issue_for("shard-0-0".parse().unwrap(), Default::default(), 0).unwrap();
        fs::write(dev.path().join("nodes/shard-0-0/tls.key"), brief.key).unwrap();
        fs::write(dev.path().join("nodes/shard-0-0/certificate.pem"), brief.certificate).unwrap();
        dev.node("shard-0-0").signal(Signal::HUP);
        sleep(Duration::from_millis(300));
        let is_taken = |line: &str| line.contains("reloaded") && line.contains("certificate.pem");
        read("logs/shard-0-0.log").lines().any(is_taken).then_some(())
    });
    sleep(Duration::from_secs(2));

    let pay = || attempt(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", "acknowledged"]));
    assert!((0..10).any(|_| pay().0), "{}", pay().1);
}

#[test]
fn a_revocation_succeeds_while_a_prepared_node_waits_to_be_admitted() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut operate(dev.path(), &format!("prepare --verifier {}", spare_address(&dev, 0))));
    let _verifier = run_node(dev.path(), "verifier-5");
    succeed(&mut dev.kedge(&["revoke", "12", "--timeout", "20"]));
}

#[test]
fn a_prepared_node_refuses_a_revoked_token() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut operate(dev.path(), &format!("prepare --verifier {}", spare_address(&dev, 0))));
    let _verifier = run_node(dev.path(), "verifier-5");
    let mut cluster = dev.cluster();
    cluster.token = succeed(&mut dev.command_line("token read --id 12")).trim().parse().unwrap();
    dev.ask("revoke 12");

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let verifier = Client::connect(&cluster).unwrap().node("verifier-5".parse().unwrap());
    let answer = eventually("it answers", || match runtime.block_on(verifier.status()) {
        Err(Error::Unreachable(_)) => None,
        answer => Some(answer),
    });
    assert!(answer.is_err(), "a prepared node took the revoked token");
}

/// It has heard nothing of the revocation when it starts, with the main shard up or down.
#[test]
fn a_prepared_node_refuses_a_revoked_operators_token_and_takes_a_good_readers() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut operate(dev.path(), &format!("prepare --verifier {}", spare_address(&dev, 0))));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let [revoked, good] = ["operate --id 12", "read --id 13"].map(|line| {
        let token = succeed(&mut dev.command_line(&format!("token {line}")));
        let cluster = Cluster { token: token.trim().parse().unwrap(), ..dev.cluster() };
        Client::connect(&cluster).unwrap().node("verifier-5".parse().unwrap())
    });
    dev.ask("revoke 12");
    let await_refusal = |words| {
        let refusal = || runtime.block_on(revoked.status()).expect_err("it took the token");
        eventually(words, || refusal().to_string().contains(words).then_some(()));
    };

    let verifier = run_node(dev.path(), "verifier-5");
    await_refusal("has been revoked");
    eventually("it answers a good token", || runtime.block_on(good.status()).ok());
    drop(verifier);
    dev.nodes().iter().for_each(Node::kill);
    let _verifier = run_node(dev.path(), "verifier-5");
    await_refusal("needs the main shard");
}

/// The static binary is in that state wherever there is no `/dev`.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn with_no_random_bytes_it_exits_with_a_message() {
    let folder = tempfile::tempdir().unwrap();
    let source = "#include <errno.h>\nlong getrandom() { errno = EIO; return -1; }\n";
    fs::write(folder.path().join("failing.c"), source).unwrap();
    let words = ["-shared", "-fPIC", "-o", "failing.so", "failing.c"];
    assert!(Command::new("cc").args(words).current_dir(&folder).status().unwrap().success());

    let mut status = kedge(["status"]);
    let (is_done, said) = attempt(status.env("LD_PRELOAD", folder.path().join("failing.so")));
    assert!(!is_done && said.starts_with("error: cannot get random bytes"), "{said}");
}
