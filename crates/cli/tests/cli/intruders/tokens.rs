//! Callers who have a token, or had one.

use kedge_api::{MAX_REQUEST_BYTES, proto};
use kedge_ledger::testing::transfer;
use kedge_service::{Probe, Probes, Reply, Request};

use super::{wire::*, *};
use crate::common::{self, Dev};

const NODE: &str = "shard-0-0";
const ASK: &str = "/kedge.v1.Node/Ask";
const EXCHANGE: &str = "/kedge.v1.Node/Exchange";
const RELAY: &str = "/kedge.v1.Node/Relay";

fn revoke(dev: &Dev, id: u64) {
    succeed(&mut dev.command_line(&format!("revoke {id}")));
}

/// The pace is at its slowest, so that even a slow machine gives up on calls faster than that.
#[test]
fn calls_that_one_token_gives_up_on_do_not_keep_another_waiting() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.read_percent=1"]);
    let (hasty, mut wire) = (issue(&dev, "pay", 7), Wire::to(&dev, NODE));
    let began = Instant::now();
    for _ in 0..200 {
        for _ in 0..200 {
            let call = wire.open_with(ASK, Some(&hasty), &[("grpc-timeout", "1m")]);
            wire.finish(call, &bytes(13, &[]));
        }
        wire.await_answers();
    }
    drop(wire);
    eprintln!("the calls took {:?}", began.elapsed());
    status(&dev, NODE).expect("the hasty caller has gone");
}

#[test]
fn an_instruction_that_arrives_after_its_tokens_revocation_is_not_carried_out() {
    let dev = Dev::start(&["--shards", "1"]);
    let (leaked, mut wire) = (issue(&dev, "operate", 7), Wire::to(&dev, NODE));
    let drain = instructions::sign(&dev, 7, NODE, &Request::Drain(true));
    let call = wire.open(ASK, Some(&leaked));
    assert!(wire.settle());
    revoke(&dev, 7);

    wire.finish(call, &[number(41, 1), bytes(100, &drain.signature)].concat());
    wire.await_answers();
    assert!(!status(&dev, NODE).unwrap().drained, "a revoked token has drained {NODE}");
}

#[test]
fn a_payment_that_arrives_after_its_tokens_revocation_is_not_made() {
    let dev = Dev::start(&["--shards", "1"]);
    let (leader, _) = leader_and_follower(&dev);
    let (leaked, mut wire) = (issue(&dev, "pay", 7), Wire::to(&dev, &leader));
    let call = wire.open("/kedge.v1.Node/Submit", Some(&leaked));
    assert!(wire.settle());
    revoke(&dev, 7);

    let (cluster, pay) = (dev.cluster(), transfer(1, 0, 2, 5));
    let proto::SignedOrders { signer, signature, .. } = (&signed(&dev, pay)).into();
    let order = bytes(1, &[number(1, 1), number(3, 2), number(4, 5)].concat());
    let orders = [bytes(1, &order), bytes(2, &signer), bytes(3, &signature)].concat();
    wire.finish(call, &bytes(1, &orders));
    wire.await_answers();
    let payer = as_holder(&dev, &cluster.token, async |it| it.account(pay.payer).await);
    assert_eq!(payer.unwrap().unwrap().balance.0, common::BALANCE, "a revoked token has paid");
}

/// Connects and shows `token`, until the node takes no more connections or has taken `most`.
fn hold_connections(dev: &Dev, token: &Token, most: usize) -> Vec<Wire> {
    let hold = |_| {
        let mut wire = Wire::to(dev, NODE);
        let call = wire.open(ASK, Some(token));
        wire.finish(call, &[]);
        wire.await_answers();
        wire.settle().then_some(wire)
    };
    (0..most).map_while(hold).collect()
}

#[test]
fn one_token_cannot_keep_another_from_connecting() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.connections=64"]);
    let held = hold_connections(&dev, &issue(&dev, "pay", 7), 64);
    eprintln!("one token has made {} connections", held.len());
    status(&dev, NODE).expect("the operator can connect");
}

#[test]
fn revoked_tokens_keep_nobody_from_connecting() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.connections=16"]);
    let hold = |id| hold_connections(&dev, &issue(&dev, "pay", id), 12);
    let mut held = Vec::from_iter((1..=3).flat_map(hold));
    for id in 1..=3 {
        // The node hears of it from its peers, whether or not the command can reach it.
        let revoke = || dev.kedge(&["revoke", &id.to_string(), "--timeout", "1"]).output();
        assert!(soon(|| revoke().unwrap().stdout.ends_with(b"is revoked\n")));
        held.iter_mut().for_each(|wire| _ = wire.settle());
    }
    status(&dev, NODE).expect("the operator can connect");
}

#[test]
fn half_sent_requests_of_a_payer_hold_bounded_memory() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, request) = (issue(&dev, "pay", 7), framed(&vec![0; MAX_REQUEST_BYTES]));
    assert_grows_by_less(&dev, NODE, 700, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            for _ in 0..1000 {
                let call = wire.open(ASK, Some(&token));
                wire.send(call, &request[..request.len() - 1]);
            }
            wire
        };
        Vec::from_iter((0..3).map(hold))
    });
}

#[test]
fn a_stream_that_is_left_unread_gives_back_its_place() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=1000"]);
    let mut wire = Wire::to(&dev, NODE);
    let call = wire.open(EXCHANGE, Some(&issue(&dev, "pay", 7)));
    // It awaits a far height, so the node sends heartbeats.
    assert!(wire.send(call, &framed(&number(3, 1 << 40))));
    assert!(soon(|| gauge(&dev, NODE, "gateway.streams") == 1));
    let is_closed = soon(|| wire.settle() & (gauge(&dev, NODE, "gateway.streams") == 0));
    assert!(is_closed || !wire.settle(), "it is still open after {SOON:?}");
}

#[test]
fn revoked_readers_do_not_keep_downloads_from_others() {
    let dev =
        Dev::start(&["--shards", "1", "--accounts", "50000", "--set", "gateway.unread_ms=5000"]);
    let mut wire = Wire::to(&dev, NODE);
    for id in [7, 7, 7, 8] {
        let call = wire.open("/kedge.v1.Node/Download", Some(&issue(&dev, "read", id)));
        wire.finish(call, &number(8, 0));
        assert!(wire.settle());
    }
    assert!(soon(|| gauge(&dev, NODE, "gateway.downloads.readers") == 4));
    [7, 8].into_iter().for_each(|id| revoke(&dev, id));

    let (auditor, mut answer) = (issue(&dev, "read", 9), Ok(()));
    let snapshot = Request::Query(kedge_service::Query::SnapshotAt(Default::default()));
    soon(|| {
        wire.settle();
        let ask = async |it: Client| it.node(NODE.parse().unwrap()).ask(snapshot.clone()).await;
        answer = as_holder(&dev, &auditor, ask).map(drop);
        answer.is_ok()
    });
    assert_eq!(answer, Ok(()));
}

/// Half of the calls are never finished, and the answers to the rest are never read.
#[test]
fn a_revoked_token_keeps_no_memory_by_leaving_its_calls_open() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=1000"]);
    let (token, mut wires) = (issue(&dev, "read", 7), [(); 2].map(|()| Wire::to(&dev, NODE)));
    let pages = || gauge(&dev, NODE, "gateway.pages.readers");
    for _ in 0..50 {
        let [_, call] = wires.each_mut().map(|wire| wire.open(ASK, Some(&token)));
        wires[1].finish(call, &bytes(13, &[]));
    }
    wires[1].await_answers();
    assert!(soon(|| pages() >= 100));
    revoke(&dev, 7);
    let is_free = soon(|| {
        wires.iter_mut().for_each(|wire| _ = wire.settle());
        pages() == 0
    });
    assert!(is_free, "it still holds {} pages", pages());
}

/// The verifier is down during the revocation, and hears from nobody afterwards.
#[test]
#[should_panic(expected = "a node that is cut off takes a revoked token")]
fn a_node_that_is_cut_off_turns_a_revoked_token_away() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let (leaked, name) = (issue(&dev, "read", 7), "verifier-5");
    dev.node(name).kill();
    let revoke = || dev.kedge(&["revoke", "7", "--timeout", "1"]).output();
    assert!(soon(|| revoke().unwrap().stdout.ends_with(b"is revoked\n")));
    dev.nodes().iter().filter(|node| node.name != name).for_each(|node| node.kill());
    let _alone = dev.node(name).restart();
    assert!(soon(|| status(&dev, name).is_ok()));
    let asked = as_holder(&dev, &leaked, async |it| it.node(name.parse().unwrap()).status().await);
    assert!(asked.is_err(), "a node that is cut off takes a revoked token");
}

/// K34. It cannot tell whether the token has been revoked since.
#[test]
fn a_member_that_is_cut_off_shows_no_payment() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, payment) = (issue(&dev, "read", 7), transfer(5, 0, 6, 1));
    let submit =
        async |it: Client| it.submit(signed(&dev, payment), kedge_client::Stage::Final).await;
    as_holder(&dev, &dev.cluster().token, submit);
    let shows = || {
        let probes = Request::Probes(Probes(vec![Probe::Order(payment.id())]));
        let ask = async |it: Client| {
            it.with_timeout(Duration::from_secs(2)).node(NODE.parse().unwrap()).ask(probes).await
        };
        matches!(as_holder(&dev, &token, ask), Ok(Reply::Traces(it)) if it.0[0].is_some())
    };
    assert!(soon(shows));
    dev.nodes().iter().filter(|node| node.name != NODE).for_each(|node| node.kill());
    assert!(soon(|| status(&dev, NODE).is_ok_and(|it| it.leader.is_none())));
    assert!(!shows());
}

/// Each listens for its peers where none of them calls.
#[test]
fn a_revocation_reaches_nodes_that_only_their_clients_can_reach() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let (leaked, names) = (issue(&dev, "operate", 7), ["shard-0-4", "verifier-5"]);
    let start_deaf = |name| {
        dev.node(name).kill();
        let path = dev.path().join("nodes").join(name).join("node.toml");
        let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        file["listen"]["peers"] = "127.0.0.1:0".into();
        fs::write(path, file.to_string()).unwrap();
        dev.node(name).restart()
    };
    let running = names.map(start_deaf);
    revoke(&dev, 7);
    let is_refused_at = |name: &str| {
        let ask = async |it: Client| it.node(name.parse().unwrap()).status().await;
        as_holder(&dev, &leaked, ask) == Err(Error::Token(TokenError::Revoked))
    };
    assert!(names.into_iter().all(is_refused_at));

    assert!(soon(|| names.iter().all(|it| dev.node(it).data_dir.join("roster").exists())));
    drop(running);
    let _running = names.map(|name| dev.node(name).restart());
    assert!(soon(|| names.into_iter().all(is_refused_at)));
}

/// Opens a relay, and sends what is refused at length until the node takes no more.
fn clog_relay(wire: &mut Wire, token: &Token) {
    let call = wire.open(RELAY, Some(token));
    let (junk, padding) = (bytes(1, &[]).repeat(4096), bytes(15, &vec![0; 100_000]));
    let message = framed(&[junk, padding].concat());
    assert!((0..500).any(|_| !wire.send(call, &message)), "the node reads without limit");
}

#[test]
fn a_relay_leaves_nothing_behind_at_the_leader_once_its_caller_has_gone() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=1000"]);
    let (leader, follower) = leader_and_follower(&dev);
    let mut wire = Wire::to(&dev, follower);
    clog_relay(&mut wire, &issue(&dev, "pay", 7));
    drop(wire);
    let streams = || gauge(&dev, &leader, "gateway.streams");
    assert!(soon(|| streams() == 0), "{leader} still has {} open", streams());
}
