//! The client against the server of the `h2` crate.

use std::convert::Infallible;

use h2::{
    Reason, RecvStream,
    server::{self, SendResponse},
};
use hyper::body::Bytes;
use tokio::io::DuplexStream;

use super::*;

type Server = server::Connection<DuplexStream, Bytes>;

async fn pair(builder: &server::Builder) -> (Connection, Server) {
    let (near, far) = tokio::io::duplex(1000);
    let connection = Connection::open(async { Ok::<_, Infallible>(near) }, Arc::default());
    (connection, builder.handshake(far).await.unwrap())
}

fn send(connection: &Connection, request: Request) -> Option<Pending> {
    connection.send(&Origin::new(false, "teller", &"t".repeat(300)), request)
}

/// Answers with the status that the path names, and with the key and the body that came.
async fn echo((request, mut respond): (hyper::Request<RecvStream>, SendResponse<Bytes>)) {
    let (head, mut body) = request.into_parts();
    assert_eq!(head.headers["authorization"].len(), 300);
    let mut text =
        head.headers.get("idempotency-key").map_or(Vec::new(), |it| it.as_bytes().into());
    while let Some(Ok(part)) = body.data().await {
        text.extend_from_slice(&part);
        body.flow_control().release_capacity(part.len()).unwrap();
    }
    let response = hyper::Response::builder().status(&head.uri.path()[1..]).body(()).unwrap();
    respond.send_response(response, false).unwrap().send_data(text.into(), true).unwrap();
}

async fn serve(mut server: Server) {
    while let Some(Ok(call)) = server.accept().await {
        tokio::spawn(echo(call));
    }
}

#[tokio::test]
async fn every_status_is_read_however_often_it_comes() {
    let (connection, server) = pair(&server::Builder::new()).await;
    tokio::spawn(serve(server));
    for status in (200..600).chain(200..600) {
        let pending = send(&connection, Request::get(&format!("/{status}"))).unwrap();
        assert_eq!(pending.answer().await, Ok(Response { status, body: Bytes::new() }));
    }
}

#[tokio::test]
async fn bodies_that_are_larger_than_the_windows_arrive_whole() {
    let (connection, server) = pair(server::Builder::new().initial_window_size(70_000)).await;
    tokio::spawn(serve(server));
    let bodies = ["a", "b", "c"].map(|letter| letter.repeat(300_000));
    let post = |body| Request { path: "/200", key: Some("key"), body: Some(body) };
    let calls = bodies.each_ref().map(|body| send(&connection, post(body)).unwrap());
    for (call, body) in calls.into_iter().zip(&bodies) {
        assert_eq!(call.answer().await.unwrap().body, format!("key{body}"));
    }
}

#[tokio::test]
async fn only_calls_that_the_server_has_not_read_count_as_turned_away() {
    let (connection, mut server) = pair(&server::Builder::new()).await;
    let [refused, reset, open] = [(); 3].map(|()| send(&connection, Request::get("/200")).unwrap());
    for reason in [Reason::REFUSED_STREAM, Reason::INTERNAL_ERROR] {
        server.accept().await.unwrap().unwrap().1.send_reset(reason);
    }
    let held = server.accept().await.unwrap().unwrap();
    let serving = tokio::spawn(async move {
        _ = poll_fn(|context| server.poll_closed(context)).await;
    });
    assert_eq!(refused.answer().await, Err(Lost::TurnedAway));
    assert_eq!(reset.answer().await, Err(Lost::Unanswered));

    let unread = send(&connection, Request::get("/200")).unwrap();
    let goaway_after_stream_5 = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 0];
    connection.0.lock().session.receive(&goaway_after_stream_5).unwrap();
    assert_eq!(unread.answer().await, Err(Lost::TurnedAway));
    assert!(connection.is_closing());
    echo(held).await;
    assert_eq!(open.answer().await.unwrap().status, 200);
    serving.await.unwrap();
}

#[tokio::test]
async fn a_call_that_is_given_up_leaves_its_place_to_another() {
    let (connection, server) = pair(server::Builder::new().max_concurrent_streams(1)).await;
    tokio::spawn(serve(server));
    send(&connection, Request::get("/200")).unwrap().answer().await.unwrap();
    let first = send(&connection, Request::get("/200")).unwrap();
    assert!(send(&connection, Request::get("/200")).is_none());
    drop(first);
    assert!(send(&connection, Request::get("/200")).is_some());
}

#[tokio::test]
async fn calls_on_a_connection_that_breaks_are_unsent_only_if_it_was_never_made() {
    let never = Connection::open(async { Err::<DuplexStream, _>(()) }, Arc::default());
    assert_eq!(send(&never, Request::get("/200")).unwrap().answer().await, Err(Lost::Unsent));

    let (connection, server) = pair(&server::Builder::new()).await;
    let pending = send(&connection, Request::get("/200")).unwrap();
    drop(server);
    assert_eq!(pending.answer().await, Err(Lost::Unanswered));
    assert!(connection.is_closing());
}

#[tokio::test]
async fn a_connection_that_has_fallen_silent_fails_its_calls() {
    let (connection, _unpolled) = pair(&server::Builder::new()).await;
    (0..10).for_each(|_| connection.check());
    let call = send(&connection, Request::get("/200")).unwrap();
    (0..SILENT_CHECKS).for_each(|_| connection.check());
    assert!(!connection.is_closing());
    connection.check();
    assert!(connection.is_closing());
    assert_eq!(call.answer().await, Err(Lost::Unanswered));
}

#[tokio::test]
async fn a_call_may_take_any_time_while_its_server_answers_pings() {
    let (connection, mut server) = pair(&server::Builder::new()).await;
    let call = send(&connection, Request::get("/200")).unwrap();
    let held = server.accept().await.unwrap().unwrap();
    tokio::spawn(serve(server));
    for _ in 0..10 {
        (0..2).for_each(|_| connection.check());
        while connection.0.lock().checks > 0 {
            tokio::task::yield_now().await;
        }
    }
    echo(held).await;
    assert_eq!(call.answer().await.unwrap().status, 200);
}

#[tokio::test]
async fn a_slow_dial_gives_its_calls_back_and_goes_on() {
    let (socket, dial) = oneshot::channel();
    let connection = Connection::open(dial, Arc::default());
    let call = send(&connection, Request::get("/500")).unwrap();
    (0..=SILENT_CHECKS).for_each(|_| connection.check());
    assert_eq!(call.answer().await, Err(Lost::Unsent));
    assert!(!connection.is_closing() && send(&connection, Request::get("/500")).is_none());

    let (near, far) = tokio::io::duplex(1000);
    socket.send(near).unwrap();
    let mut server: Server = server::handshake(far).await.unwrap();
    let call = send(&connection, Request::get("/200")).unwrap();
    let first = server.accept().await.unwrap().unwrap();
    tokio::spawn(serve(server));
    echo(first).await;
    assert_eq!(call.answer().await.unwrap().status, 200);
    assert!(connection.0.lock().has_heard.load(Relaxed));
}
