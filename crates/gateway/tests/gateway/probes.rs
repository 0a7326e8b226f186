//! What a supervisor can ask without a token.

use std::{
    future::poll_fn,
    io::{Read, Write},
    net::TcpStream,
};

use http_body_util::BodyExt;
use hyper::Request;
use kedge_gateway::Settings;
use tonic::{body::Body, client::GrpcService};

use crate::rig::*;

#[tokio::test]
async fn a_node_that_is_not_safe_to_stop_is_still_ready() {
    let rig = Rig::with(Settings { plain_on_loopback: true, ..Settings::default() });
    rig.world().ready.send_replace(true);
    let code = |query: &str| {
        let mut socket = TcpStream::connect(&rig.cluster.nodes[&member(0, 0)]).unwrap();
        write!(socket, "GET /readyz{query} HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
        let mut start = [0; "HTTP/1.1 200".len()];
        socket.read_exact(&mut start).unwrap();
        String::from_utf8_lossy(&start[9..]).into_owned()
    };
    let queries = ["", "?safe_to_stop=true", "?safe_to_stop=maybe", "?safe=true"];
    assert_eq!(queries.map(code), ["200", "503", "400", "400"]);
}

/// A client takes a body there for a broken protocol.
#[tokio::test]
async fn no_answer_to_head_has_a_body_over_http_2() {
    let rig = Rig::new();
    let mut channel = rig.channel(member(0, 0));
    for (path, code) in [("/livez", 200), ("/v1/accounts/1", 401), ("/nowhere", 404)] {
        poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        let request = Request::head(path).body(Body::empty()).unwrap();
        let response = channel.call(request).await.unwrap();
        assert_eq!(response.status(), code);
        assert_eq!(response.into_body().collect().await.unwrap().to_bytes(), "", "{path}");
    }
}
