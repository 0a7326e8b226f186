//! A teller's readers of events that start from now.

use std::io::{BufRead, BufReader};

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
    let mut socket = TcpStream::connect(teller.url.trim_start_matches("http://")).unwrap();
    let head = format!("Authorization: Bearer {}\r\nAccept: text/event-stream", token.trim());
    write!(socket, "GET /v1/events/stream?from=now HTTP/1.0\r\n{head}\r\n\r\n").unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains(" 200 "));

    let line = "pay 2 4 5 --reference sale --wait final --cluster direct.toml --timeout 100";
    succeed(kedge(line.split(' ')).current_dir(dev.path()));
    let first = lines.find(|it| it.contains("transfer.debited")).unwrap();
    assert!(first.contains("sale"), "{first}");
}
