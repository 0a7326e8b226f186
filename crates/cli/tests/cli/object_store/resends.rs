//! Resends whose blocks are in a store that is down.

use std::fs;

use kedge_service::{Query, Refusal, Request};
use serde_json::Value;

use crate::{
    common::{Dev, eventually},
    proxy::Proxy,
    tellers::Teller,
};

#[test]
fn a_resend_is_told_from_another_call_while_the_store_is_down() {
    let settings = [
        "objects.local_blocks=4",
        "objects.sync_ms=300",
        "store.archive_segment_heights=2",
        "store.index_file_heights=8",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let flags = settings.into_iter().flat_map(|it| ["--set", it]).chain(["--shards", "1"]);
    let dev = Dev::with_teller(&Vec::from_iter(flags));
    let proxy = Proxy::start(&dev);
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    let teller = Teller::start(&dev.path().join("teller"));
    let body = r#"{"from": "1", "to": "2", "amount": "6", "reference": "a", "timeout_ms": 60000}"#;
    let send = || -> Value {
        serde_json::from_str(&teller.call("POST /v1/transfers", "order", body).unwrap()).unwrap()
    };
    let first = send();
    assert_eq!(first["status"], "credited", "{first}");
    let split = || -> Value {
        let legs = r#"[{"to": "2", "amount": "1"}, {"to": "4", "amount": "2"}]"#;
        let body = format!(r#"{{"from": "1", "legs": {legs}, "timeout_ms": 5000}}"#);
        serde_json::from_str(&teller.call("POST /v1/transfers", "split", &body).unwrap()).unwrap()
    };
    let legs = eventually("a split is paid", || split().get("legs").cloned());
    for node in dev.nodes().into_iter().filter(|it| it.name.starts_with("shard-0")) {
        eventually("the first block is evicted", || {
            let is_first =
                |name: &str| name.starts_with("archive") && name.contains("-000000000001-");
            let mut files = fs::read_dir(&node.data_dir).unwrap().flatten();
            let has_it = files.any(|it| is_first(it.file_name().to_str().unwrap()));
            super::pay(&dev, 4);
            (!has_it).then_some(())
        });
    }
    dev.take_store_down();
    // A member may still have the block in memory.
    proxy.fail(|_, it| {
        matches!(it, Request::Query(Query::Requests { .. }))
            .then(|| Refusal::HistoryIncomplete.into())
    });
    assert_eq!(send()["id"], first["id"]);
    assert_eq!(eventually("the split is replayed", || split().get("legs").cloned()), legs);

    let other = body.replace(r#""reference""#, r#""metadata": {}, "reference""#);
    let refusal = teller.call("POST /v1/transfers", "order", &other).unwrap();
    assert!(refusal.contains("key_reused"), "{refusal}");
    let status = teller.call("GET /v1/accounts/1/keys/order", "", "").unwrap();
    assert!(status.contains("credited"), "{status}");
}
