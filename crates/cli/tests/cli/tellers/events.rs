//! A teller's readers of events that start from now.

use std::{
    io::{BufRead, BufReader},
    sync::{Arc, OnceLock, mpsc},
};

use kedge_ledger::NodeId;

use super::*;

#[test]
fn a_stream_whose_opening_is_slow_misses_nothing_and_needs_no_idle_shard() {
    let dev = Dev::with_teller(&["--shards", "2"]);
    dev.ask("pay 1 3 5 --wait final");
    // A majority of the main members has shard 1's block by the time that two later ones are final.
    dev.ask("pay 2 4 5 --wait final");
    dev.ask("pay 2 4 5 --wait final");
    let (proxy, folder) = (Proxy::start(&dev), dev.path().join("teller"));
    fs::copy(dev.cluster_file(), dev.path().join("direct.toml")).unwrap();
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    proxy.fail(|node, _| {
        matches!(node, NodeId::Shard(shard, _) if shard.index() == 1)
            .then_some(Refusal::NoMajority.into())
    });
    let teller = Teller::start(&folder);
    let token = succeed(kedge(["teller", "token", "events", "--config"]).arg(&folder));
    let open = |from: &str| {
        let mut socket = TcpStream::connect(teller.url.trim_start_matches("http://")).unwrap();
        let head = format!("Authorization: Bearer {}\r\nAccept: text/event-stream", token.trim());
        write!(socket, "GET /v1/events/stream?from={from} HTTP/1.0\r\n{head}\r\n\r\n").unwrap();
        BufReader::new(socket).lines().map(Result::unwrap)
    };

    // Only readers of events ask for cuts.
    let (paid, (asked, has_asked)) = (Arc::new(OnceLock::new()), mpsc::channel());
    let is_paid = paid.clone();
    proxy.edit(move |_, request| {
        if let Request::Cut(_) = request {
            _ = asked.send(());
            is_paid.wait();
        }
    });
    let mut lines = open("now");
    has_asked.recv().unwrap();
    // The start is late, however quick the payment is.
    std::thread::sleep(std::time::Duration::from_millis(300));
    let pay = |reference| {
        let line = format!("pay 2 4 5 --reference {reference} --wait final --cluster direct.toml");
        kedge(line.split(' ')).args(["--timeout", "100"]).current_dir(dev.path()).output()
    };
    let payment = pay("sale");
    paid.set(()).unwrap();
    assert!(payment.unwrap().status.success());

    // As an `EventSource` does, it comes back with its last id whenever a stream ends.
    let mut last_id = String::new();
    let first = eventually("an event comes", || {
        for line in lines.by_ref() {
            match line.strip_prefix("id: ") {
                Some(id) => last_id = id.into(),
                None if line.contains("transfer.debited") => return Some(line),
                None if line == ": heartbeat" => drop(pay("later")),
                None => {}
            }
        }
        lines = open(&last_id);
        None
    });
    assert!(first.contains("sale"), "{first}");
}
