//! Reading a hold that has ended, while some of its history cannot be had.

use kedge_ledger::{Nonce, Timestamp};
use kedge_service::{CatalogReply, HoldState, Reply};

use super::*;

struct Shop {
    teller: Teller,
    proxy: Proxy,
    dev: Dev,
}

impl Shop {
    fn new() -> Self {
        let dev = Dev::with_teller(&[]);
        let proxy = Proxy::start(&dev);
        fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
        let teller = Teller::start(&dev.path().join("teller"));
        eventually("it pays", || teller.pay(0));
        Self { teller, proxy, dev }
    }

    fn write(&self, path: &str, mut body: Value) -> Value {
        body["timeout_ms"] = 60_000.into();
        let (route, key) = (format!("POST /v1/{path}"), rand::random::<u64>().to_string());
        let answer = self.teller.call(&route, &key, &body.to_string()).unwrap();
        let answer: Value = serde_json::from_str(&answer).unwrap();
        assert!(answer["id"].is_string(), "{answer}");
        answer
    }

    /// Places a hold from account 1 for account 2.
    fn place(&self) -> String {
        let placed = self.write("holds", json!({ "from": "1", "to": "2", "amount": "50" }));
        placed["id"].as_str().unwrap().into()
    }

    fn read(&self, hold: &str) -> Value {
        let answer = self.teller.call(&format!("GET /v1/holds/{hold}"), "", "");
        serde_json::from_str(&answer.unwrap()).unwrap()
    }

    /// The first answer that does not ask for another try.
    fn read_for_good(&self, hold: &str) -> Value {
        eventually("it is read", || {
            Some(self.read(hold)).filter(|it| it["retry_after_ms"].is_null())
        })
    }
}

#[test]
fn a_payee_is_never_forbidden_its_hold_because_the_placing_cannot_be_read() {
    let mut shop = Shop::new();
    let keeper = |hold: &str| hold.rsplit_once('-').unwrap().0.to_owned();
    let old = shop.place();
    shop.write(&format!("holds/{old}/capture"), json!({}));
    let new = eventually("its account keeps another hold", || {
        Some(shop.place()).filter(|it| keeper(it) == keeper(&old))
    });
    shop.write(&format!("holds/{new}/capture"), json!({}));
    let mut token = kedge(["teller", "token", "read", "--accounts", "2", "--config"]);
    shop.teller.token = succeed(token.arg(shop.dev.path().join("teller"))).trim().into();

    let hide_placings = |refusal: Refusal| {
        shop.proxy.fail(move |_, request| match request {
            Request::Probes(_) => Some(Refusal::NotKept.into()),
            Request::Query(Query::Statement { .. }) => Some(refusal.into()),
            _ => None,
        });
    };
    hide_placings(Refusal::NotKept);
    assert_eq!(shop.read_for_good(&new)["status"], "captured");
    assert_eq!(shop.read_for_good(&old)["reason"], "not_kept");
    hide_placings(Refusal::CatchingUp);
    let refused = shop.read(&old);
    assert!(refused["retry_after_ms"].is_u64(), "{refused}");
}

#[test]
fn a_hold_whose_first_changes_are_gone_is_read_from_the_rest() {
    let shop = Shop::new();
    let hold = shop.place();
    for amount in ["1", "2", "4"] {
        shop.write(&format!("holds/{hold}/capture"), json!({ "amount": amount, "keep": true }));
    }
    shop.write(&format!("holds/{hold}/adjust"), json!({ "expires_in_s": 1 }));
    eventually("it expires", || (shop.read(&hold)["status"] == "expired").then_some(()));

    let keeper: u64 = hold.split('-').nth(1).unwrap().parse().unwrap();
    let keep_from = |first: u64| {
        shop.proxy.fail(move |_, request| {
            let is_gone = matches!(request, Request::Order(it) if it.payer.get() == keeper && it.nonce < Nonce(first));
            (is_gone || matches!(request, Request::Probes(_))).then_some(Refusal::NotKept.into())
        });
        shop.read_for_good(&hold)
    };
    for (first, captured) in [(1, json!("6")), (2, json!("4")), (4, Value::Null)] {
        let read = keep_from(first);
        let shown = [&read["status"], &read["is_partial"], &read["captured"]];
        assert_eq!(shown, [&json!("expired"), &json!(true), &captured], "{read}");
    }
    assert_eq!(keep_from(5)["reason"], "not_kept");
}

#[test]
fn a_capture_goes_by_the_time_that_its_hold_has_when_it_runs() {
    let shop = Shop::new();
    let (extended, released) = (shop.place(), shop.place());
    let time = shop.read_for_good(&released)["expires_at"].clone();
    shop.write(&format!("holds/{released}/adjust"), json!({ "amount": "0", "expires_in_s": 9 }));
    assert_eq!(shop.read_for_good(&released)["expires_at"], time);

    shop.write(&format!("holds/{extended}/adjust"), json!({ "expires_in_s": 86_400 }));
    // The teller sees it as it was just before an extension, which came at its last moment.
    shop.proxy.edit_replies(|_, reply| {
        if let Reply::Catalog(CatalogReply::Holds(states)) = reply
            && let [Ok(HoldState::Live(hold))] = &mut states[..]
        {
            (hold.changes, hold.expires) = (0, Timestamp(1));
        }
    });
    assert_eq!(shop.write(&format!("holds/{extended}/capture"), json!({}))["status"], "credited");
}
