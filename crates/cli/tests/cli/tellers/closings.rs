//! An exchange that the network delays while its payee is closed.

use super::*;

/// Restarts the members of shard 1 with their clocks an hour slow.
fn slow_down(dev: &Dev) -> [Process; 5] {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/web/wrong_clock.c");
    let library = dev.path().join("clock.so");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let members = [0, 1, 2, 3, 4].map(|seat| {
        let mut node = dev.node(&format!("shard-1-{seat}"));
        node.kill();
        let setting = [
            "env".into(),
            format!("LD_PRELOAD={}", library.display()),
            "CLOCK_OFFSET_S=-3600".into(),
        ];
        node.argv.splice(..0, setting);
        node.restart()
    });
    dev.ask("pay 1 3 1");
    members
}

/// Has a teller send an exchange on shard 1 that pays account 2, and die. The proxy holds it.
fn delay_exchange(dev: &Dev) -> Proxy {
    let (proxy, folder) = (Proxy::start(dev), dev.path().join("teller"));
    let direct = fs::read(dev.cluster_file()).unwrap();
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    let teller = Teller::start(&folder);
    fs::write(dev.cluster_file(), direct).unwrap();
    let field = |route: &str, body: &str, pointer: &str| {
        eventually("the teller answers", || {
            let answer: Value = serde_json::from_str(&teller.call(route, "1", body)?).ok()?;
            answer.pointer(pointer).cloned()
        })
    };
    let dealer = field("GET /v1/currencies", "", "/currencies/1/issuer");
    let euros = field("POST /v1/accounts", r#"{"name": "euros", "currency": "EUR"}"#, "/id");
    let exchange = json!({
        "sell": { "from": "1", "to": "2", "amount": "5", "currency": "USD" },
        "buy": { "from": dealer, "to": euros, "amount": "4", "currency": "EUR" },
        "timeout_ms": 60_000,
    });

    proxy.hold_exchanges();
    thread::scope(|scope| {
        scope.spawn(|| teller.call("POST /v1/exchanges", "late", &exchange.to_string()));
        eventually("the exchange is sent", || proxy.is_holding().then_some(()));
        teller.process.signal(Signal::KILL);
    });
    proxy
}

fn deliver(dev: &Dev, proxy: &Proxy) {
    proxy.release();
    // The receipts of one channel arrive in order.
    dev.ask("transfer pay 1 4 1");
}

#[test]
fn a_delayed_exchange_pays_no_account_whose_closing_is_final() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let proxy = delay_exchange(&dev);
    dev.ask("account close 2");
    deliver(&dev, &proxy);
    assert_eq!(balance(&dev, 2), BALANCE);
}

#[test]
fn slow_clocks_let_no_delayed_exchange_pay_a_closed_account() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let _members = slow_down(&dev);
    let proxy = delay_exchange(&dev);
    dev.ask("account close 2");
    deliver(&dev, &proxy);
    assert_eq!(balance(&dev, 2), BALANCE);
}

#[test]
fn a_delayed_exchange_pays_an_account_that_stays_open() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    deliver(&dev, &delay_exchange(&dev));
    assert_eq!(balance(&dev, 2), BALANCE + 5);
}
