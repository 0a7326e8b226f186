//! Relays on a pruned ledger. `testing/web/test_webhooks.py` covers their deliveries.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    time::UNIX_EPOCH,
};

use kedge_events::Position;
use kedge_service::{Query, Refusal, Request};

use crate::{
    common::{Dev, Process, eventually, kedge},
    proxy::Proxy,
};

#[test]
fn an_account_that_was_set_aside_until_its_events_were_pruned_holds_up_no_other() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let pay = || {
        dev.ask("pay 1 2 1 --wait final");
        proxy.runtime.block_on(async { proxy.client().cut(None).await.unwrap() })
    };
    let (early, middle, late) = (pay(), pay(), pay());
    let ledger = proxy.client().genesis().id();
    let [behind, head] = [early, late].map(|it| Position::end_of(it.height).text(ledger));
    let pruned = middle.anchors[0].header.height();
    proxy.fail(move |_, request| {
        matches!(request, Request::Query(Query::Events(from)) if from.height <= pruned)
            .then(|| Refusal::NotKept.into())
    });

    let shop = TcpListener::bind("127.0.0.1:0").unwrap();
    shop.set_nonblocking(true).unwrap();
    let write = |name, text: String| fs::write(dev.path().join(name), text).unwrap();
    let url = format!("http://{}/", shop.local_addr().unwrap());
    let endpoint = format!("name = 'shop'\nurl = '{url}'\nsecrets = ['secret']");
    write("webhooks.toml", format!("cluster = 'proxied.toml'\n[[endpoint]]\n{endpoint}"));
    write("secret", format!("whsec_{}", "A".repeat(44)));
    fs::create_dir(dev.path().join("cursors")).unwrap();
    write("cursors/shop.cursor", format!("{behind}\n"));
    let (cursor, log) = (dev.path().join("cursors/shop.cursor"), dev.path().join("relay.log"));
    let written = cursor.metadata().unwrap().modified().unwrap();
    let written_ns = written.duration_since(UNIX_EPOCH).unwrap().as_nanos();
    write("cursors/shop.ahead", format!("{head}\n1 {behind}\ncursor written {written_ns}\n"));

    let mut relay = kedge(["webhooks", "--config", "webhooks.toml", "--state", "cursors"]);
    relay.current_dir(dev.path()).stderr(fs::File::create(&log).unwrap());
    let _relay = Process(relay.spawn().unwrap());
    let read = |path| fs::read_to_string(path).unwrap();
    eventually("the gap is reported", || read(&log).contains("disabled").then_some(()));
    dev.ask("pay 1 3 1 --wait final");
    let (call, _) = eventually("another account's event is sent", || shop.accept().ok());
    let mut fields = BufReader::new(call).split(b',').map(|it| String::from_utf8(it.unwrap()));
    let account = fields.find_map(|it| it.ok().filter(|it| it.contains(r#""account":"#)));
    assert!(account.unwrap().contains(r#""account":"3""#));
    assert_eq!(read(&cursor).trim(), behind);
}
