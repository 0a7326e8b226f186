//! Keyed requests and lookups, sent straight to real nodes.

use std::fs;

use kedge_client::Client;
use kedge_ledger::{
    Epoch, Home, KeyUse, KeyedRequest, NodeId, OrderId, Place, Record, Requests, Seat, Signed,
    testing::{account, key, leg, request, shard},
};
use kedge_service::{Cursor, Fate, KeyLookup, KeyReport, KeyStatus, Query, Reply, Request};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::common::{Dev, eventually};

/// It starts on shard 0, and is its own lane.
const PAYER: u64 = 2;

struct Signer {
    runtime: Runtime,
    client: Client,
}

impl Signer {
    fn of(dev: &Dev) -> Self {
        let runtime = Runtime::new().unwrap();
        let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
        Self { runtime, client }
    }

    fn ask(&self, node: NodeId, request: &Request) -> Reply {
        let member = self.client.node(node);
        eventually("the member answers", || self.runtime.block_on(member.ask(request.clone())).ok())
    }

    /// What every member of a shard says of a key.
    fn look_up(&self, number: u64, text: &str, stay: Option<Epoch>) -> KeyReport {
        let lookup = Request::Keys(KeyLookup { keys: vec![(key(PAYER, text), stay)], fresh: true });
        let [first, others @ ..] =
            Seat::ALL.map(|seat| match self.ask(NodeId::Shard(shard(number), seat), &lookup) {
                Reply::Keys(report) => report,
                other => panic!("{other:?}"),
            });
        others.iter().for_each(|other| assert_eq!(other.keys, first.keys));
        first
    }

    fn pay(&self, dev: &Dev, text: &str) -> KeyUse {
        let owner = dev.cluster().for_trials().unwrap().key(account(PAYER));
        eventually("the key is used", || {
            let KeyReport { seen, keys, .. } = self.look_up(0, text, None);
            if let KeyStatus::Used(row) = keys[0] {
                return Some(row);
            }
            let nonce = self.runtime.block_on(self.client.account(account(PAYER))).ok()??.nonce;
            let lane = OrderId { payer: account(PAYER), nonce };
            let body = Requests { lane, seen, requests: vec![payment(text)] };
            let input = Signed::new(self.client.genesis().id(), body, &owner).into();
            Seat::ALL.into_iter().find_map(|seat| {
                let member = self.client.node(NodeId::Shard(shard(0), seat));
                let Ok(Reply::Batch(answer)) = self.runtime.block_on(member.submit(&input)) else {
                    return None;
                };
                let Fate::Used { row, .. } = answer.ran?.fates[0] else { return None };
                Some(row)
            })
        })
    }
}

fn payment(text: &str) -> KeyedRequest {
    KeyedRequest { metadata: text.into(), ..request(key(PAYER, text), [leg(PAYER, 1, 5)]) }
}

/// The retention is far shorter than the window of keys, and so must not be acted on.
#[test]
fn every_member_finds_a_key_after_a_restart_an_empty_disk_and_a_move() {
    let settings = [
        "disk.retention_blocks=2",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let mut dev = Dev::start(&Vec::from_iter(settings.into_iter().flat_map(|it| ["--set", it])));
    let signer = Signer::of(&dev);
    let mut rows = Vec::new();
    for number in 0..12 {
        rows.push((number.to_string(), signer.pay(&dev, &number.to_string())));
        dev.ask("pay 4 4 1 --wait final");
    }
    // The payee's shard has used no key, and yet must keep the first arrival.
    assert!(dev.ask("follow 1 --limit 1")["place"] == "1.0");
    dev.stop(Signal::TERM);
    dev.resume(&[]);
    let node = dev.node("shard-0-1");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    let (_replacement, signer) = (node.restart(), Signer::of(&dev));
    for (text, row) in &rows {
        assert_eq!(signer.look_up(0, text, None).keys, [KeyStatus::Used(*row)]);
    }

    dev.ask("move 2 --to 1");
    let earlier = Some(Home { shard: shard(0), epoch: Epoch(0) });
    assert_eq!(signer.look_up(1, "0", None).keys, [KeyStatus::Unused { epoch: Epoch(1), earlier }]);
    assert_eq!(signer.look_up(0, "0", Some(Epoch(0))).keys, [KeyStatus::Used(rows[0].1)]);
    assert_eq!(dev.ask("audit")["ok"], true);
}

#[test]
fn a_feed_shows_the_use_of_a_key_only_to_a_reader_that_asks_for_it() {
    let dev = Dev::start(&[]);
    let signer = Signer::of(&dev);
    let Place { height, index } = signer.pay(&dev, "a").place;
    let (node, from) = (NodeId::Shard(shard(0), Seat::ALL[0]), Place { height, index: index - 2 });

    let page =
        signer.runtime.block_on(signer.client.feed(shard(0), Cursor::from(from), 9)).unwrap();
    let plain = Vec::from_iter(page.items.iter().map(|it| it.record));
    assert!(matches!(plain[..], [Record::Cancelled(_), Record::Sent(..)]), "{plain:?}");
    let whole = signer.ask(node, &Request::Query(Query::Feed { from, limit: 9 }));
    assert!(matches!(whole, Reply::Feed(page) if page.items[2].record.requested().is_some()));

    let query = Request::Query(Query::Requests { height, indexes: vec![index - 1] });
    let Reply::Requests(found) = signer.ask(node, &query) else { panic!("another reply") };
    assert_eq!(found[0].as_ref().map(|it| &it.request), Some(&payment("a")));
}
