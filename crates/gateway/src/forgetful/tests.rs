use axum::http::Request;
use futures_util::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, join, split};

use super::*;

/// A path that is to be remembered, the same spelled out, and the newest entry recalled.
const REMEMBER: &[u8] = b"\x44\x02/a";
const SPELLED: &[u8] = b"\x04\x02/a";
const RECALL: &[u8] = b"\xbe";

fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
}

fn headers(fields: &[&[u8]]) -> Vec<u8> {
    frame(HEADERS, ENDS_HEADERS, &fields.concat())
}

/// What the library is given of `frames`, which come `step_bytes` at a time.
async fn pass(frames: &[Vec<u8>], step_bytes: usize) -> io::Result<Vec<u8>> {
    let ((mut client, node), mut read) = (duplex(step_bytes), Vec::new());
    let sent = [vec![7; PREFACE_BYTES], frames.concat()].concat();
    tokio::spawn(async move { client.write_all(&sent).await });
    Forgetful::new(node).read_to_end(&mut read).await?;
    Ok(read.split_off(PREFACE_BYTES))
}

#[tokio::test]
async fn headers_are_spelled_out_until_a_client_that_has_heard_the_settings_empties_its_table() {
    let (empty, acknowledgement) = (&[EMPTY_THE_TABLE][..], frame(SETTINGS, ACKNOWLEDGES, b""));
    let sent = [
        headers(&[empty, REMEMBER]),
        acknowledgement.clone(),
        frame(0, PADDED, b"a body"),
        frame(HEADERS, ENDS_STREAM | PADDED | HAS_PRIORITY, b"\x0212345\xbe\x44.."),
        frame(CONTINUATION, ENDS_HEADERS, &REMEMBER[1..]),
        headers(&[empty, REMEMBER]),
        headers(&[RECALL]),
    ];
    let given = [
        headers(&[SPELLED]),
        acknowledgement,
        frame(0, PADDED, b"a body"),
        frame(HEADERS, ENDS_STREAM | ENDS_HEADERS, &SPELLED.repeat(2)),
        headers(&[empty, SPELLED]),
        headers(&[RECALL]),
    ];
    for step_bytes in [1, 4, 1000] {
        assert_eq!(pass(&sent, step_bytes).await.unwrap(), given.concat());
    }
}

#[tokio::test]
async fn headers_that_are_malformed_or_endless_end_the_connection() {
    let long = [&b"\x44\x7f\x81\x07"[..], &[b'/'; 1024]].concat();
    let begun = frame(HEADERS, 0, b"");
    assert!(pass(&[headers(&[&long, &RECALL.repeat(60)])], 1000).await.is_ok());
    for frames in [
        vec![headers(&[&long, &RECALL.repeat(70)])],
        vec![headers(&[RECALL])],
        vec![headers(&[&REMEMBER[..3]])],
        vec![headers(&[&[0xff; 20]])],
        vec![frame(HEADERS, ENDS_HEADERS | PADDED, &[1])],
        vec![frame(HEADERS, ENDS_HEADERS | HAS_PRIORITY, b"1234")],
        vec![frame(PUSH_PROMISE, ENDS_HEADERS, b"1234")],
        vec![frame(CONTINUATION, ENDS_HEADERS, b"")],
        vec![begun.clone(), frame(0, 0, b"")],
        vec![begun, frame(CONTINUATION, 0, b"").repeat(10_000)],
    ] {
        assert_eq!(pass(&frames, 1000).await.unwrap_err().kind(), InvalidData);
    }
}

/// A slice is always ready, as is all that one read of a socket has brought.
#[tokio::test]
async fn recalling_long_headers_leaves_other_tasks_their_turns() {
    let long = [&b"\x44\x7f\x81\x07"[..], &[b'/'; 1024]].concat();
    let recalls = headers(&[&RECALL.repeat(60)]).repeat(100);
    let (sent, mut read) = ([vec![7; PREFACE_BYTES], headers(&[&long]), recalls].concat(), vec![]);
    let mut reader = Forgetful::new(&sent[..]);
    reader.read_to_end(&mut read).now_or_never();
    assert!(read.len() < 1 << 20, "{} bytes were given on in one turn", read.len());
    reader.read_to_end(&mut read).await.unwrap();
    assert!(read.len() > 100 * 60 * long.len());
}

/// This client is never told to do without a table. Some of its headers outgrow that, or a frame.
#[tokio::test]
async fn every_header_of_a_client_that_uses_its_table_arrives_as_it_was_sent() {
    let request = |nth: usize| {
        let text = |it: usize| ["a", "~", "^"][it % 3].repeat(it * it % [40, 1500][it % 2]);
        let request = Request::get(format!("https://kedge.internal/{}", nth % 150))
            .header(format!("x-{}", nth % 11), text(nth % 23))
            .header("user-agent", text(nth % 7))
            .header("x-long", "~".repeat(if nth.is_multiple_of(97) { 15_000 } else { 1 }));
        request.body(()).unwrap()
    };
    let (client, node) = duplex(1000);
    let (mut client, connection) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(connection);
    let (reader, writer) = split(node);
    let mut node = h2::server::handshake(join(Forgetful::new(reader), writer)).await.unwrap();
    for nth in 0..3000 {
        client = client.ready().await.unwrap();
        let _call = client.send_request(request(nth), true).unwrap();
        let (came, mut reply) = node.accept().await.unwrap().unwrap();
        assert_eq!((came.uri(), came.headers()), (request(nth).uri(), request(nth).headers()));
        reply.send_response(Default::default(), true).unwrap();
    }
}
