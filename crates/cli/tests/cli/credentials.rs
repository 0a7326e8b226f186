//! Certificates are renewed, and tokens revoked, on a ledger that goes on running.

use std::{fs, io::Write, net::TcpStream, process::Stdio};

use futures_util::future::join_all;
use kedge_client::{Client, Cluster, ClusterFile, Error, Token, TokenError};
use kedge_ledger::AccountId;
use kedge_node::Addresses;
use kedge_service::{Refusal, Request};
use rustix::process::Signal;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::runtime::Runtime;

use crate::common::{Dev, Lines, PATIENCE, Process, eventually, glance, kedge, refuse, succeed};

fn status(dev: &Dev) -> String {
    glance(&mut dev.kedge(&["status"]))
}

/// The certificate that main-1 shows at `address`.
fn shown(dev: &Dev, address: &str) -> CertificateDer<'static> {
    let mut tls = dev.tls("main-0", "main-1");
    tls.complete_io(&mut TcpStream::connect(address).unwrap()).unwrap();
    tls.peer_certificates().unwrap()[0].clone()
}

#[test]
fn a_running_node_takes_up_a_renewed_certificate_and_no_unfit_one() {
    let dev = Dev::start(&["--shards", "1"]);
    let renew = |args: &[&str]| succeed(kedge(["renew", "--dir"]).arg(dev.path()).args(args));
    let file = |name: &str| dev.path().join("nodes").join(name);
    let addresses: Addresses =
        toml::from_str(&fs::read_to_string(file("main-1/peers.toml")).unwrap()).unwrap();
    let ports = [&addresses.peers, &addresses.clients].map(|it| &it[&"main-1".parse().unwrap()]);
    let on_disk = || CertificateDer::from_pem_file(file("main-1/certificate.pem")).unwrap();
    let shows = |it: &CertificateDer| ports.iter().all(|port| shown(&dev, port) == *it);

    renew(&["main-1", "--days", "10"]);
    let alarm = "ALARM at main-1: its certificate has 9 days left";
    let said = eventually("it warns", || Some(status(&dev)).filter(|it| it.contains(alarm)));
    assert!(said.contains("the first certificate to expire is main-1's, on 2"), "{said}");
    let brief = on_disk();
    assert!(shows(&brief));

    let log = || fs::read_to_string(dev.path().join("logs/main-1.log")).unwrap();
    for (name, complaint) in [("tls.key", "KeyMismatch"), ("certificate.pem", "not issued to")] {
        fs::copy(file("main-2").join(name), file("main-1").join(name)).unwrap();
        eventually("it complains", || log().contains(complaint).then_some(()));
        assert!(shows(&brief));
    }

    renew(&[]);
    eventually("it shows the new one", || shows(&on_disk()).then_some(()));
    assert!(!status(&dev).contains("ALARM"));
    // A restart makes every colleague shake hands again.
    let node = dev.node("shard-0-0");
    node.kill();
    let _running = node.restart();
    succeed(&mut dev.kedge(&["wait"]));
    succeed(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", "final", "--timeout", "100"]));
}

#[test]
fn a_followed_file_that_cannot_be_read_or_used_is_an_alarm_until_it_is_mended() {
    let dev = Dev::start(&["--shards", "1"]);
    let file = |name: &str| dev.path().join("nodes/main-1").join(name);
    let log = || fs::read_to_string(dev.path().join("logs/main-1.log")).unwrap();
    let await_alarm = |words: &str| {
        let alarm = format!("ALARM at main-1: {words}");
        eventually(&alarm, || status(&dev).contains(&alarm).then_some(()));
    };
    let await_calm = || {
        let is_calm = |it: &str| it.contains("all 10 nodes are up") && !it.contains("ALARM");
        eventually("no alarm is left", || is_calm(&status(&dev)).then_some(()));
    };

    // No mode keeps root out, so the file is hidden. Like a `chmod`, that changes no byte of it.
    for name in ["tls.key", "certificate.pem", "peers.toml"] {
        fs::rename(file(name), file("hidden")).unwrap();
        let words = format!("cannot read {}", file(name).display());
        await_alarm(&words);
        assert_eq!(log().matches(&words).count(), 1);
        fs::rename(file("hidden"), file(name)).unwrap();
        await_calm();
    }

    let peers = fs::read(file("peers.toml")).unwrap();
    fs::write(file("peers.toml"), "rubbish").unwrap();
    await_alarm(&format!("cannot use {}", file("peers.toml").display()));
    fs::write(file("peers.toml"), peers).unwrap();
    await_calm();
}

fn issue(dev: &Dev, scope: &str, id: &str) -> Token {
    succeed(&mut dev.kedge(&["token", scope, "--id", id])).trim().parse().unwrap()
}

fn revoke(dev: &Dev, token: &str) {
    succeed(&mut dev.kedge(&["revoke", token, "--timeout", "100"]));
}

const REVOKED: Error = Error::Token(TokenError::Revoked);

#[test]
fn a_revocation_ends_open_streams_and_holds_at_every_node_also_after_a_restart() {
    let mut dev = Dev::start(&["--verifiers", "1"]);
    let (leaked, other) = (issue(&dev, "pay", "7"), issue(&dev, "read", "8"));
    let port = &dev.cluster().nodes[&"verifier-5".parse().unwrap()];
    let mut feed = TcpStream::connect(port).unwrap();
    let call = "GET /v1/shards/1/feed/events HTTP/1.1\r\nhost: kedge\r\nauthorization: Bearer";
    write!(feed, "{call} {leaked}\r\n\r\n").unwrap();
    let feed = Lines::of(feed);
    succeed(&mut dev.kedge(&["pay", "1", "3", "5", "--timeout", "100"]));
    feed.expect(r#""kind":"paid""#);

    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = leaked.clone();
    file.save(&dev.path().join("leaked.toml")).unwrap();
    let mut paying = kedge(["pay", "--stdin", "--cluster", "leaked.toml"]);
    paying.args(["--wait", "acknowledged", "--timeout", "100"]).current_dir(dev.path());
    let mut paying = Process(paying.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let (mut orders, paid) = (paying.0.stdin.take().unwrap(), paying.0.stdout.take().unwrap());
    let paid = Lines::of(paid);
    writeln!(orders, "2 4 1").unwrap();
    paid.expect("acknowledged");

    revoke(&dev, &leaked.to_string());
    feed.expect("token_revoked");
    writeln!(orders, "2 4 1").unwrap();
    // It is in doubt if the client wrote it before it had read the end of its stream.
    let second = paid.expect("2/1");
    assert!(second.contains("has been revoked") || second.contains("in doubt"), "{second}");

    for _ in 0..2 {
        let statuses = |token: &Token| {
            let cluster = Cluster { token: token.clone(), ..dev.cluster() };
            Runtime::new().unwrap().block_on(async {
                let client = Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
                let ask = async |&node| client.node(node).status().await.map(|it| it.edition.0);
                join_all(cluster.nodes.keys().map(ask)).await
            })
        };
        assert_eq!(
            (statuses(&leaked), statuses(&other)),
            (vec![Err(REVOKED); 16], vec![Ok(3); 16])
        );
        dev.stop(Signal::TERM);
        dev.resume(&[]);
        revoke(&dev, "7");
    }
}

#[test]
fn a_member_that_was_down_and_comes_back_empty_never_serves_a_revoked_token() {
    let dev = Dev::start(&["--shards", "1"]);
    let cluster = Cluster { token: issue(&dev, "operate", "7"), ..dev.cluster() };
    let node = dev.node("shard-0-0");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    eventually("all the others know", || {
        let said = dev.kedge(&["revoke", "7", "--timeout", "1"]).output().unwrap().stderr;
        String::from_utf8(said).unwrap().contains("error: shard-0-0 did not confirm").then_some(())
    });

    // With all the others paused, nobody can tell it.
    let others: Vec<_> = dev.nodes().into_iter().filter(|it| it.name != node.name).collect();
    others.iter().for_each(|other| other.signal(Signal::STOP));
    let _running = node.restart();
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
        let member = client.node(node.name.parse().unwrap());
        assert_eq!(member.stop_waiting().await, Err(Refusal::CatchingUp.into()));
        others.iter().for_each(|other| other.signal(Signal::CONT));
        let read = async || member.ask(Request::Account(AccountId::TREASURY)).await.unwrap_err();
        while read().await != REVOKED {}
    });
}

#[test]
fn a_folder_whose_token_is_revoked_says_so_and_calls_no_committee_leaderless() {
    let dev = Dev::start(&["--shards", "1"]);
    let stale = dev.copy_of_operators_files();
    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = issue(&dev, "operate", "1");
    file.save(&dev.cluster_file()).unwrap();
    revoke(&dev, "0");
    // Its error comes first.
    dev.node("main-0").kill();
    for line in [
        "replace --node main-0",
        "replace --node main-0 --old-machine-is-off",
        "last-resort stand-in --accept-data-loss --node main-0 --old-machine-is-off --files-only",
        "relocate --node main-0 --address 127.0.0.2",
    ] {
        refuse(kedge(line.split(' ')).arg("--dir").arg(stale.path()), &REVOKED.to_string());
    }
}

#[test]
fn the_operator_can_replace_and_revoke_their_own_token() {
    let dev = Dev::start(&["--shards", "1"]);
    refuse(&mut dev.kedge(&["revoke", "0"]), "the cluster file's own token");
    let mut file = ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = issue(&dev, "operate", "1");
    file.save(&dev.cluster_file()).unwrap();
    revoke(&dev, "0");
    // This writes the cluster file again.
    succeed(kedge(["admit", "--dir"]).arg(dev.path()));
    assert_eq!(dev.cluster().token, file.token);
}
