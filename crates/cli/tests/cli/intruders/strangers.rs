//! Callers who have no token.

use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use super::{wire::*, *};
use crate::common::Dev;

const NODE: &str = "shard-0-0";
const REFLECTION: &str = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";

#[test]
fn half_sent_health_checks_hold_little_memory() {
    let dev = Dev::start(&["--shards", "1"]);
    let request = framed(&vec![0; 4 << 20]);
    assert_grows_by_less(&dev, NODE, 200, || {
        let mut wire = Wire::to(&dev, NODE);
        // A connection may have four times as many.
        for _ in 0..256 {
            let call = wire.open("/grpc.health.v1.Health/Check", None);
            wire.send(call, &request[..request.len() - 1]);
        }
        wire
    });
}

#[test]
fn unread_descriptions_hold_little_memory_and_probes_are_still_answered() {
    let dev = Dev::start(&["--shards", "1"]);
    let questions = framed(&bytes(4, b"kedge.v1.Node")).repeat(8);
    assert_grows_by_less(&dev, NODE, 300, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            for _ in 0..1000 {
                let call = wire.open(REFLECTION, None);
                wire.send(call, &questions);
            }
            wire.settle();
            wire
        };
        let held = Vec::from_iter((0..16).map(hold));
        // A limit that strangers could use up would have a supervisor restart the node.
        let probe = HealthCheckRequest::default();
        let check = async { HealthClient::new(channel(&dev, NODE)).check(probe).await };
        Runtime::new().unwrap().block_on(check).unwrap();
        held
    });
}

/// The node stops reading a call whose answers are not read, and the rest would lie in its window.
#[test]
fn questions_that_wait_behind_unread_answers_hold_little_memory() {
    let dev = Dev::start(&["--shards", "1"]);
    let questions = framed(&bytes(7, &[b'a'; 1000])).repeat(1000);
    assert_grows_by_less(&dev, NODE, 150, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            let call = wire.open(REFLECTION, None);
            wire.send(call, &questions);
            wire.settle();
            wire
        };
        Vec::from_iter((0..300).map(hold))
    });
}

#[test]
fn strangers_that_use_every_connection_hold_little_memory() {
    kedge_node::allow_many_files();
    let dev = Dev::start(&["--shards", "1"]);
    let questions = framed(&bytes(7, &[b'a'; 1000])).repeat(30);
    assert_grows_by_less(&dev, NODE, 100, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            let call = wire.open(REFLECTION, None);
            wire.send(call, &framed(&bytes(4, b"kedge.v1.Node")));
            wire.send(call, &questions);
            wire.settle();
            wire
        };
        Vec::from_iter((0..4000).map(hold))
    });
}

/// What is left of K30. An idle connection takes 26 KiB, and looks like one whose first call is near.
#[test]
#[should_panic(expected = "and may grow by 50")]
fn strangers_that_leave_every_connection_idle_hold_little_memory() {
    kedge_node::allow_many_files();
    let dev = Dev::start(&["--shards", "1"]);
    assert_grows_by_less(&dev, NODE, 50, || {
        Vec::from_iter((0..4000).map(|_| Wire::to(&dev, NODE)))
    });
}

/// HTTP/2 lets a connection remember about a hundred short paths, and each would keep the buffer that it came in.
#[test]
fn the_paths_that_connections_remember_hold_little_memory() {
    let dev = Dev::start(&["--shards", "1"]);
    for connect in [Wire::to, Wire::unsettled] {
        assert_grows_by_less(&dev, NODE, 100, || {
            let hold = |_| {
                let mut wire = connect(&dev, NODE);
                (0..107).for_each(|_| wire.index_path());
                wire.settle();
                wire
            };
            Vec::from_iter((0..300).map(hold))
        });
    }
}

fn assert_nothing_is_remembered(remember: impl Fn(&mut Wire)) {
    let dev = Dev::start(&["--shards", "1"]);
    assert_grows_by_less(&dev, NODE, 100, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            remember(&mut wire);
            wire.settle();
            wire
        };
        Vec::from_iter((0..300).map(hold))
    });
}

/// A byte that the node added to such a frame would be taken for the padding that is missing.
#[test]
fn false_padding_does_not_have_a_connection_remember_paths() {
    assert_nothing_is_remembered(|wire| {
        wire.pad_falsely();
        (0..107).for_each(|_| wire.index_path());
    });
}

#[test]
fn promises_of_a_push_do_not_have_a_connection_remember_paths() {
    assert_nothing_is_remembered(|wire| (0..107).for_each(|_| wire.promise_path()));
}

/// The HTTP client of Go 1.19 is one.
#[test]
fn a_client_that_ignores_the_size_of_the_table_is_still_served() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut wire = Wire::to(&dev, NODE);
    for _ in 0..20 {
        wire.index_path();
        wire.recall_path();
    }
    assert!(wire.settle(), "the node has hung up");
}

fn assert_bursts_hold_little(burst: impl Fn(&mut Wire, u32)) {
    let dev = Dev::start(&["--shards", "1"]);
    assert_grows_by_less(&dev, NODE, 200, || {
        let mut wires = Vec::from_iter((0..100).map(|_| Wire::to(&dev, NODE)));
        wires.iter_mut().for_each(|it| burst(it, 1000));
        wires.iter_mut().for_each(|it| _ = it.settle());
        wires
    });
}

/// Each call is sent in 16 bytes, and is a thousand times as long once its headers are spelled out.
#[test]
fn bursts_of_calls_that_recall_long_headers_hold_little_memory() {
    assert_bursts_hold_little(Wire::recall_long_header);
}

#[test]
fn bursts_of_calls_with_many_headers_hold_little_memory() {
    assert_bursts_hold_little(Wire::repeat_standard_header);
}
