//! What a supervisor can ask without a token.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use kedge_gateway::Settings;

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
