//! The ids of transfers, when a rebuild gives the nonces of lost ones to others.

use serde_json::{Value, json};

use super::rebuilding::{await_stored, named, rebuild, take_away};
use crate::{
    common::{Dev, Node, eventually, refuse, succeed},
    proxy::run,
    tellers::Teller,
};

/// The answer to a call, which is sent again while it is told to be.
fn call(teller: &Teller, route: &str, key: &str, body: &str) -> Value {
    eventually(route, || {
        let answer: Value = serde_json::from_str(&teller.call(route, key, body)?).ok()?;
        (!answer.to_string().contains("retry_after_ms")).then_some(answer)
    })
}

#[test]
fn a_lost_transfers_id_is_not_found_and_every_other_transfer_keeps_one_id() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let [teller, bystander] = [(); 2].map(|()| Teller::start(&dev.path().join("teller")));
    let read = |path: &str| call(&bystander, &format!("GET /v1/{path}"), "", "");
    let pay = |key, wait_for| {
        let body = json!({ "from": "4", "to": "3", "amount": "5", "wait_for": wait_for });
        call(&teller, "POST /v1/transfers", key, &body.to_string())["id"].clone()
    };
    assert_eq!(pay("kept", "settled"), "4-0");

    // Nothing becomes final from here on.
    named(&dev, "main").iter().for_each(Node::kill);
    assert_eq!(pay("lost", "acknowledged"), "4-1");
    await_stored(&dev, kedge_ledger::testing::transfer(4, 1, 3, 5).id());
    named(&dev, "shard-0").iter().for_each(Node::kill);
    let _main = Vec::from_iter(named(&dev, "main").iter().map(Node::restart));
    eventually("the main shard goes on", || {
        let served = run(&mut dev.command_line("last-resort serve main-0 --accept-data-loss"));
        (served.code == 0 || served.to_string().contains("needs nobody's word")).then_some(())
    });
    let elsewhere = json!({ "from": "1", "to": "5", "amount": "1" });
    call(&teller, "POST /v1/transfers", "elsewhere", &elsewhere.to_string());
    take_away(&dev);
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));

    // Only its key tells this payment from the lost one.
    let twin = json!({ "transfers": [{ "key": "twin", "from": "4", "to": "3", "amount": "5" }] });
    let twin = call(&teller, "POST /v1/transfers/batch", "", &twin.to_string());
    assert_eq!(read("transfers/4-1")["reason"], "not_found");
    assert_eq!(read("transfers/4-1/refunds")["reason"], "not_found");
    refuse(&mut dev.command_line("transfer refund 4-1"), "no such transfer");

    let twin = twin["transfers"][0]["id"].as_str().unwrap();
    let rebuilt = |id: &str| format!("{id}{}", twin.strip_prefix("4-1").unwrap());
    assert_eq!(read(&format!("transfers/{twin}"))["id"], twin);
    assert_eq!(read(&rebuilt("transfers/4-0"))["reason"], "not_found");
    assert_eq!(read("accounts/4/keys/twin")["id"], twin);
    assert_eq!(pay("lost", "settled"), rebuilt("4-2"));
    assert_eq!([pay("kept", "settled"), read("transfers/4-0")["id"].clone()], ["4-0"; 2]);

    for (leg, id) in [("4-0", "3-0"), (twin, "3-1")] {
        let made = dev.ask(&format!("transfer refund {leg}"));
        let listed = read(&format!("transfers/{leg}/refunds"))["refunds"][0].clone();
        for refund in [made, listed, read(&format!("transfers/{id}"))] {
            assert_eq!([&refund["id"], &refund["refund_of"]], [id, leg]);
        }
    }
    let hold = dev.ask("hold place 6 3 9")["id"].as_str().unwrap().to_owned();
    let capture = dev.ask(&format!("hold capture {hold}"))["id"].clone();
    assert_eq!(capture, rebuilt("6-1"));
    assert_eq!(read(&format!("holds/{hold}"))["capture"], capture);

    let ids = ["4-0", twin, &rebuilt("4-2"), "3-0", "3-1", &rebuilt("6-1")];
    // A page whose credits are all from one committee is not looked up line by line.
    for (order, id) in [("asc", ids[0]), ("desc", ids[5])] {
        let page = read(&format!("accounts/3/statement?limit=1&order={order}"));
        assert_eq!(page["lines"][0]["transfer"], id);
    }
    for (account, ids) in [(4, &ids[..5]), (3, &ids)] {
        let lines = read(&format!("accounts/{account}/statement"))["lines"].clone();
        assert_eq!(Vec::from_iter(lines.as_array().unwrap().iter().map(|it| &it["transfer"])), ids);
        let events = succeed(&mut dev.command_line(&format!("events --account {account}")));
        let data = |line| serde_json::from_str::<Value>(line).unwrap()["data"].clone();
        let events = Vec::from_iter(events.lines().map(data));
        assert_eq!(Vec::from_iter(events[..5].iter().map(|it| &it["transfer"])), ids[..5]);
        assert_eq!([&events[3]["refund_of"], &events[4]["refund_of"]], ["4-0", twin]);
    }
}
