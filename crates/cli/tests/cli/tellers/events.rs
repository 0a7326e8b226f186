//! A teller's readers of events that start from now.

use std::{
    io::{BufRead, BufReader},
    sync::{Arc, OnceLock, mpsc},
};

use kedge_ledger::NodeId;

use super::*;

#[test]
fn a_stream_from_now_misses_nothing_once_it_is_open_and_needs_no_idle_shard() {
    let dev = Dev::with_teller(&["--shards", "2"]);
    dev.ask("pay 1 3 5 --wait final");
    let (proxy, folder) = (Proxy::start(&dev), dev.path().join("teller"));
    fs::copy(dev.cluster_file(), dev.path().join("direct.toml")).unwrap();
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    proxy.fail(|node, _| {
        matches!(node, NodeId::Shard(shard, _) if shard.index() == 1)
            .then_some(Refusal::NoMajority.into())
    });
    let teller = Teller::start(&folder);
    let token = succeed(kedge(["teller", "token", "events", "--config"]).arg(&folder));
    let pay = |reference| {
        let line = format!("pay 2 4 5 --reference {reference} --wait final --cluster direct.toml");
        kedge(line.split(' ')).args(["--timeout", "100"]).current_dir(dev.path()).output()
    };

    // Only readers of events ask for cuts.
    let (released, (asked, has_asked)) = (Arc::new(OnceLock::new()), mpsc::channel());
    let is_released = released.clone();
    proxy.edit(move |_, request| {
        if let Request::Cut(_) = request {
            _ = asked.send(());
            is_released.wait();
        }
    });
    let open = || {
        let mut socket = TcpStream::connect(teller.url.trim_start_matches("http://")).unwrap();
        let head = format!("Authorization: Bearer {}\r\nAccept: text/event-stream", token.trim());
        write!(socket, "GET /v1/events/stream?from=now HTTP/1.0\r\n{head}\r\n\r\n").unwrap();
        socket
    };
    let socket = open();
    has_asked.recv().unwrap();
    let early = pay("early");
    socket.set_nonblocking(true).unwrap();
    let mut answer = [0; 64];
    _ = socket.peek(&mut answer);
    released.set(()).unwrap();
    assert!(early.unwrap().status.success());
    let answer = String::from_utf8_lossy(&answer);
    assert!(!answer.contains(" 200 "), "the stream is open before it has a cursor");

    // A start that takes too long gets 503.
    socket.set_nonblocking(false).unwrap();
    let mut slow = Some(socket);
    let mut lines = eventually("the stream opens", || {
        let socket = slow.take().unwrap_or_else(open);
        let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
        lines.next()?.contains(" 200 ").then_some(lines)
    });
    assert!(pay("sale").unwrap().status.success());
    let first = lines.find(|it| it.contains("transfer.debited") && !it.contains("early")).unwrap();
    assert!(first.contains("sale"), "{first}");
}
