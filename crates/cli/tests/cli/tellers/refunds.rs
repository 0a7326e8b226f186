//! Other accounts do not spoil the resend of a refund whose leg is pruned.

use kedge_ledger::{NodeId, Record, testing::account};
use kedge_service::Reply;

use super::*;

/// Account 2 has refunded a payment of account 1, under the key `return`.
struct Refunded {
    teller: Teller,
    proxy: Proxy,
    route: String,
    id: Value,
    dev: Dev,
}

impl Refunded {
    fn new() -> Self {
        let dev = Dev::with_teller(&["--shards", "2"]);
        let proxy = Proxy::start(&dev);
        fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
        let teller = Teller::start(&dev.path().join("teller"));
        let sale = eventually("it pays", || teller.pay(1));
        let route = format!("POST /v1/transfers/{sale}/refunds");
        let mut refunded = Self { teller, proxy, route, id: Value::Null, dev };
        refunded.id = eventually("it is refunded", || refunded.send().get("id").cloned());
        refunded
    }

    fn send(&self) -> Value {
        let answer = self.teller.call(&self.route, "return", r#"{"timeout_ms": 60000}"#);
        serde_json::from_str(&answer.unwrap()).unwrap()
    }
}

#[test]
fn a_false_claimers_use_of_the_same_key_is_no_conflict() {
    let refunded = Refunded::new();
    let rent = r#"{"from": "4", "to": "6", "amount": "1", "timeout_ms": 60000}"#;
    let paid = refunded.teller.call("POST /v1/transfers", "return", rent).unwrap();
    assert!(paid.contains("credited"), "{paid}");

    let proxy = &refunded.proxy;
    proxy.fail(|_, it| matches!(it, Request::Order(_)).then_some(Refusal::NotKept.into()));
    proxy.edit_replies(|_, reply| {
        if let Reply::Record(Some(it)) = reply
            && let Record::Requested(claim) = &mut it.record
        {
            claim.id.scope = account(4);
        }
    });
    let again = refunded.send();
    assert_eq!(again["id"], refunded.id, "{again}");
}

#[test]
fn an_account_whose_shard_is_silent_does_not_hide_an_unindexed_refund() {
    let mut refunded = Refunded::new();
    let mut token = kedge(["teller", "token", "refund", "--accounts", "2-9", "--config"]);
    refunded.teller.token = succeed(token.arg(refunded.dev.path().join("teller"))).trim().into();

    refunded.proxy.fail(|node, request| match (node, request) {
        (_, Request::Order(_)) => Some(Refusal::NotKept.into()),
        (NodeId::Shard(shard, _), Request::Keys(_)) if shard.index() == 1 => {
            Some(Refusal::NoMajority.into())
        }
        _ => None,
    });
    refunded.proxy.edit(|_, request| {
        if let Request::Query(Query::LastInSeries(series)) = request {
            *series = KeySeries([0; _]);
        }
    });
    let again = refunded.send();
    assert_eq!(again["id"], refunded.id, "{again}");
}

#[test]
fn a_refund_of_an_entry_that_cannot_be_read_is_replayed_for_its_own_leg_and_no_other() {
    let Refunded { teller, proxy, dev: _dev, .. } = &Refunded::new();
    let call = |route: &str, key: &str, mut body: Value| -> Value {
        body["timeout_ms"] = 60_000.into();
        serde_json::from_str(&teller.call(route, key, &body.to_string()).unwrap()).unwrap()
    };
    call("POST /v1/accounts", "ann", json!({ "name": "ann" }));
    call("POST /v1/accounts", "promo", json!({ "parent": "@ann", "name": "promo" }));
    for to in ["@ann", "@ann~promo"] {
        call("POST /v1/transfers", to, json!({ "from": "1", "to": to, "amount": "50" }));
    }
    let steps = [("@ann~promo", "2"), ("@ann", "4"), ("@ann~promo", "6")]
        .map(|(from, to)| json!({ "from": from, "to": to, "amount": "7" }));
    let order = call("POST /v1/entries", "order", json!({ "steps": steps }));
    let route = format!("POST /v1/transfers/{}/refunds", order["id"].as_str().unwrap());
    let refund = |leg: u8| call(&route, "undo", json!({ "leg": leg }));
    let fee = refund(2);
    assert_eq!(fee["status"], "credited", "{fee}");

    proxy.fail(|_, request| {
        matches!(request, Request::Order(_) | Request::Probes(_)).then_some(Refusal::NotKept.into())
    });
    // The last leg has the first leg's next nonce, which the second would have in a split.
    assert_eq!(refund(1)["reason"], "not_kept");
    assert_eq!(refund(2)["id"], fee["id"]);
}
