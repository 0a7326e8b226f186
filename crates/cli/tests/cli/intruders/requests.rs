//! Requests that are made to cost a node more memory than they are charged for.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
};

use futures_util::stream;
use kedge_api::{MAX_REQUEST_BYTES, proto};
use kedge_service::{Counter, Request};
use tokio::sync::oneshot;

use super::{wire::*, *};

const NODE: &str = "shard-0-0";
const ASK: &str = "/kedge.v1.Node/Ask";
const EXCHANGE: &str = "/kedge.v1.Node/Exchange";
const RELAY: &str = "/kedge.v1.Node/Relay";
const PAY_STREAM: &str = "/kedge.v1.Ledger/PayStream";
/// The pages of one set of limits.
const PAGES_MIB: u64 = 256;
/// The most that the memory budget allows a whole member at the target.
const BUDGET_MIB: u64 = 400;

#[test]
fn announcing_a_long_request_takes_no_memory_for_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, request) = (issue(&dev, "read", 7), framed(&vec![0; MAX_REQUEST_BYTES]));
    assert_grows_by_less(&dev, NODE, PAGES_MIB, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            for _ in 0..1000 {
                let call = wire.open(ASK, Some(&token));
                wire.send(call, &request[..300]);
            }
            wire.settle();
            wire
        };
        Vec::from_iter((0..3).map(hold))
    });
}

/// An empty order is two bytes on the wire, and far more once it is decoded.
#[test]
fn requests_that_are_never_ended_are_not_held_decoded() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, mut wire) = (issue(&dev, "read", 7), Wire::to(&dev, NODE));
    let request = framed(&bytes(1, &bytes(1, &[]).repeat(250_000)));
    assert_grows_by_less(&dev, NODE, PAGES_MIB, || {
        for _ in 0..60 {
            let call = wire.open("/kedge.v1.Node/Submit", Some(&token));
            wire.send(call, &request);
        }
        wire.settle();
    });
}

#[test]
fn a_body_that_comes_byte_by_byte_keeps_none_of_its_connections_buffers() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unsent_ms=600000"]);
    let (token, mut wire) = (issue(&dev, "read", 7), Wire::to(&dev, NODE));
    assert_grows_by_less(&dev, NODE, 64, || {
        let call = wire.open("/v1/payments", Some(&token));
        // The node is free to hang up.
        let _ = (0..30_000).all(|_| wire.send_padded(call, b" ")) && wire.settle();
    });
}

/// The pace is at its slowest, and the refusals in front take many seconds of it.
#[test]
fn a_request_is_not_kept_while_its_refusal_waits() {
    let settings = ["--set", "gateway.forwarded_calls=1", "--set", "gateway.refusal_percent=1"];
    let dev = Dev::start(&[&["--shards", "1"], &settings[..]].concat());
    let token = issue(&dev, "read", 7);
    let hold = |_| {
        let mut wire = Wire::to(&dev, NODE);
        (0..1000).for_each(|_| _ = wire.open("/v1/payments", Some(&token)));
        wire.settle();
        wire
    };
    let _ahead = Vec::from_iter((0..5).map(hold));
    assert_grows_by_less(&dev, NODE, 128, || {
        let trickle = |_| {
            let mut wire = Wire::to(&dev, NODE);
            let call = wire.open("/v1/payments", Some(&token));
            let _ = (0..3000).all(|_| wire.send_padded(call, &[b' '; 256]));
            wire
        };
        Vec::from_iter((0..8).map(trickle))
    });
    let (mut wire, openings) = (Wire::to(&dev, NODE), framed(&bytes(1, &[]).repeat(250_000)));
    assert_grows_by_less(&dev, NODE, 128, || {
        for _ in 0..60 {
            let call = wire.open("/kedge.v1.Ledger/OpenAccounts", Some(&token));
            wire.send(call, &openings);
            wire.end(call);
            wire.settle();
        }
    });
}

/// The pace is at its slowest, and the small questions in front take seconds of it.
#[test]
fn a_long_question_is_charged_for_as_long_as_it_waits() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.read_percent=1"]);
    let (token, status) = (issue(&dev, "read", 7), bytes(13, &[]));
    let hold = |_| {
        let mut wire = Wire::to(&dev, NODE);
        for _ in 0..1000 {
            let call = wire.open(ASK, Some(&token));
            wire.finish(call, &status);
        }
        wire
    };
    let _ahead = Vec::from_iter((0..8).map(hold));
    let (mut wire, long) = (Wire::to(&dev, NODE), bytes(100, &vec![0; MAX_REQUEST_BYTES - 16]));
    let question = framed(&[status.clone(), long].concat());
    assert_grows_by_less(&dev, NODE, PAGES_MIB, || {
        for _ in 0..1000 {
            let call = wire.open(ASK, Some(&token));
            if wire.send(call, &question) {
                wire.end(call);
            }
        }
    });
}

#[test]
fn calls_that_were_let_in_are_told_the_truth_when_their_token_has_no_page_left() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unsent_ms=600000"]);
    let (token, runtime) = (issue(&dev, "read", 7), Runtime::new().unwrap());
    let pages = || gauge(&dev, NODE, "gateway.pages.readers");
    let (question, later) = oneshot::channel::<proto::Question>();
    let request = showing(&token, stream::once(async { later.await.unwrap() }));
    let mut node = tonic::client::Grpc::new(runtime.block_on(async { channel(&dev, NODE) }));
    let small = runtime.spawn(async move {
        node.ready().await.unwrap();
        let codec = tonic_prost::ProstCodec::<_, proto::Reply>::default();
        node.client_streaming(request, ASK.parse().unwrap(), codec).await.map(drop)
    });
    let mut http = TcpStream::connect(&dev.cluster().nodes[&NODE.parse().unwrap()]).unwrap();
    let head = format!("authorization: Bearer {token}\r\ncontent-length: 100000");
    write!(http, "POST /v1/payments HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    assert!(soon(|| pages() == 2));

    let hold = |_| {
        let mut wire = Wire::to(&dev, NODE);
        (0..1000).for_each(|_| _ = wire.open(ASK, Some(&token)));
        wire
    };
    let _held = Vec::from_iter((0..13).map(hold));
    assert!(soon(|| pages() == 12_288), "it holds {} pages", pages());

    question.send((&Request::Status).try_into().unwrap()).unwrap();
    runtime.block_on(small).unwrap().expect("a small reply needs no further page");
    // That call's page is free again, so this takes two.
    let _ = http.write_all(&[b' '; 40_000]);
    let line = BufReader::new(http).lines().next().unwrap().unwrap();
    assert_eq!(line, "HTTP/1.1 429 Too Many Requests");
}

/// A node does not read a stream whose answers are not taken, so its frames would stay in the buffers
/// that they came in.
#[test]
fn the_streams_of_one_token_hold_less_than_a_members_budget() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=600000"]);
    let token = issue(&dev, "pay", 7);
    let refused = framed(&bytes(1, &[]).repeat(4096));
    assert_grows_by_less(&dev, NODE, BUDGET_MIB, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            let call = wire.open(EXCHANGE, Some(&token));
            (0..20).for_each(|_| _ = wire.send(call, &refused));
            let filler = framed(&bytes(15, &[0; 256]));
            let _ = (0..3000).all(|_| wire.send_padded(call, &filler));
            wire
        };
        Vec::from_iter((0..24).map(hold))
    });
}

/// Nearly as many streams as a token may have, each with its answers unread and its window full.
#[test]
fn streams_that_are_held_back_are_charged_for_their_requests_and_their_answers() {
    let settings = ["--set", "gateway.unread_ms=600000", "--set", "gateway.refusal_percent=10000"];
    let dev = Dev::start(&[&["--shards", "1"], &settings[..]].concat());
    let token = issue(&dev, "pay", 7);
    let (refused, filler) = (framed(&bytes(1, &[]).repeat(4096)), framed(&bytes(15, &[0; 10_000])));
    let requests = [refused.repeat(4), filler.repeat(95)].concat();
    assert_grows_by_less(&dev, NODE, BUDGET_MIB, || {
        let hold = |_| {
            let mut wire = Wire::to(&dev, NODE);
            let call = wire.open(EXCHANGE, Some(&token));
            let _ = wire.send(call, &requests) && wire.settle();
            wire
        };
        Vec::from_iter((0..700).map(hold))
    });
}

/// They stay open, because their last answers cannot leave. Two leave none of the window over.
#[test]
fn streams_that_are_left_unread_give_their_connections_window_back() {
    let settings = ["--set", "gateway.unread_ms=2000", "--set", "gateway.refusal_percent=10000"];
    let dev = Dev::start(&[&["--shards", "1"], &settings[..]].concat());
    let (token, mut wire) = (issue(&dev, "pay", 7), Wire::to(&dev, NODE));
    let (refused, filler) = (framed(&bytes(1, &[]).repeat(4096)), framed(&bytes(15, &[0; 10_000])));
    for _ in 0..2 {
        let unread = wire.open(EXCHANGE, Some(&token));
        wire.send(unread, &[refused.repeat(8), filler.repeat(120)].concat());
    }
    let is_heard = soon(|| {
        let call = wire.open(EXCHANGE, Some(&token));
        wire.send(call, &filler.repeat(10))
    });
    assert!(is_heard, "no other call on the connection can send its request");
}

#[test]
fn a_storm_of_requests_leaves_a_member_within_the_budget_that_it_reports() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unsent_ms=600000"]);
    let request = framed(&vec![0; MAX_REQUEST_BYTES]);
    let hold = |(scope, id)| {
        let (token, mut wire) = (issue(&dev, scope, id), Wire::to(&dev, NODE));
        for _ in 0..300 {
            let call = wire.open(ASK, Some(&token));
            wire.send(call, &request[..request.len() - 1]);
        }
        wire.settle();
        wire
    };
    let _held = [("read", 7), ("pay", 8)].map(hold);

    let figures = || {
        let counters = status(&dev, NODE).unwrap().counters;
        [Counter::ProcessResidentBytes, Counter::ProcessBudgetBytes].map(|it| counters.get(it))
    };
    soon(|| matches!(figures(), [resident, budget] if 0 < budget && budget < resident));
    let [resident, budget] = figures();
    assert_ne!(budget, 0);
    assert!(resident <= budget, "{resident} bytes are resident, of a budget of {budget}");
}

/// Has three tokens of each scope `hold` what they can, and compares the member with its budget.
fn assert_within_budget<T>(settings: &[&str], hold: impl Fn(&Dev, &Token) -> T) {
    let patient = ["--set", "gateway.unsent_ms=600000", "--set", "gateway.unread_ms=600000"];
    let dev = Dev::start(&[&["--shards", "1"], &patient[..], settings].concat());
    let tokens = (7..13).zip(["read", "pay"].iter().cycle());
    let _held = Vec::from_iter(tokens.map(|(id, scope)| hold(&dev, &issue(&dev, scope, id))));
    let counters = status(&dev, NODE).unwrap().counters;
    let [resident, budget] =
        [Counter::ProcessResidentBytes, Counter::ProcessBudgetBytes].map(|it| counters.get(it));
    eprintln!("{resident} bytes are resident, of {budget}");
    assert!(resident <= budget, "{resident} bytes are resident, of a budget of {budget}");
}

/// Opens a thousand calls on each of so many connections, and sends each call `unfinished`.
fn open_thousands(dev: &Dev, token: &Token, thousands: usize, unfinished: &[u8]) -> Vec<Wire> {
    let hold = |_| {
        let mut wire = Wire::to(dev, NODE);
        for _ in 0..1000 {
            let call = wire.open(ASK, Some(token));
            wire.send(call, unfinished);
        }
        wire.settle();
        wire
    };
    Vec::from_iter((0..thousands).map(hold))
}

#[test]
fn requests_that_each_fit_their_own_page_are_charged_for_their_bytes() {
    let dev = Dev::start(&["--shards", "1"]);
    let (token, request) = (issue(&dev, "read", 7), framed(&vec![0; 16_000]));
    assert_grows_by_less(&dev, NODE, 160, || open_thousands(&dev, &token, 12, &request[..16_000]));
}

#[test]
fn streams_that_are_held_back_leave_a_member_within_its_budget() {
    let (refused, filler) = (framed(&bytes(1, &[]).repeat(4096)), framed(&bytes(15, &[0; 10_000])));
    let requests = [refused.repeat(4), filler.repeat(95)].concat();
    assert_within_budget(&["--set", "gateway.refusal_percent=10000"], |dev, token| {
        let hold = |_| {
            let mut wire = Wire::to(dev, NODE);
            let call = wire.open(EXCHANGE, Some(token));
            let _ = wire.send(call, &requests) && wire.settle();
            wire
        };
        Vec::from_iter((0..60).map(hold))
    });
}

#[test]
fn with_fewer_pages_short_calls_leave_a_member_within_its_budget() {
    let (settings, request) = (["--set", "gateway.pages=2048"], framed(&[0; 1000]));
    assert_within_budget(&settings, |dev, token| open_thousands(dev, token, 5, &request[..1000]));
}

/// A known issue. A call takes memory however short it is, and the budget has no term for that.
#[test]
#[should_panic(expected = "bytes are resident, of a budget of")]
fn as_many_short_calls_as_are_let_in_leave_a_member_within_its_budget() {
    let request = framed(&[0; 1000]);
    assert_within_budget(&[], |dev, token| open_thousands(dev, token, 5, &request[..1000]));
}

#[test]
fn a_stream_keeps_no_buffer_for_the_longest_message_that_it_has_had() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=600000"]);
    let long = framed(&bytes(15, &vec![0; MAX_REQUEST_BYTES - 16]));
    for (id, path) in [(7, EXCHANGE), (8, PAY_STREAM)] {
        let (token, mut wire) = (issue(&dev, "pay", id), Wire::to(&dev, NODE));
        assert_grows_by_less(&dev, NODE, 128, || {
            for _ in 0..500 {
                let call = wire.open(path, Some(&token));
                assert!(wire.send(call, &long), "a stream that is read is not broken off");
            }
            wire.settle();
        });
    }
}

/// What a relay passes on is encoded again, into a buffer that stays.
#[test]
fn a_relay_is_charged_for_the_buffers_of_its_connection_to_the_leader() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.unread_ms=600000"]);
    let ((_, follower), token) = (leader_and_follower(&dev), issue(&dev, "pay", 7));
    let long = framed(&bytes(4, &bytes(2, &vec![0; MAX_REQUEST_BYTES - 16])));
    let mut wire = Wire::to(&dev, follower);
    assert_grows_by_less(&dev, follower, BUDGET_MIB, || {
        for _ in 0..700 {
            let call = wire.open(RELAY, Some(&token));
            wire.send(call, &long);
        }
        wire.settle();
    });
}

/// Asks `count` times for 4,096 balances. Each number is one byte on the wire, and eight in memory.
fn ask_for_balances(dev: &Dev, token: &Token, count: usize) -> Wire {
    let (mut wire, question) = (Wire::to(dev, NODE), framed(&bytes(7, &bytes(2, &[1; 4096]))));
    for _ in 0..count {
        let call = wire.open(ASK, Some(token));
        if wire.send(call, &question) {
            wire.end(call);
        }
    }
    wire.settle();
    wire
}

/// The pace is at its slowest, so nearly all of them wait.
#[test]
fn a_question_for_many_balances_is_charged_for_its_size_in_memory() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.read_percent=1"]);
    let token = issue(&dev, "read", 7);
    assert_grows_by_less(&dev, NODE, PAGES_MIB, || {
        Vec::from_iter((0..12).map(|_| ask_for_balances(&dev, &token, 1000)))
    });
}

/// A reply is paid for behind all the questions that came before it was made.
#[test]
fn long_replies_do_not_pile_up_while_they_wait_for_their_turn() {
    let dev = Dev::start(&["--shards", "1", "--set", "gateway.read_percent=3"]);
    let token = issue(&dev, "read", 7);
    assert_grows_by_less(&dev, NODE, PAGES_MIB, || {
        let held = Vec::from_iter((0..2).map(|_| ask_for_balances(&dev, &token, 1000)));
        thread::sleep(Duration::from_secs(8));
        held
    });
}
