//! The events of entries that travel, whose metadata stays on their first shard.

use kedge_events::Wording;
use serde_json::Value;

use super::*;

/// Checks account 0 on shard 0, and then has account 1 pay `amount` to account 2 on shard 1.
fn fee(history: &mut History, key: Key, amount: u64) -> KeyedRequest {
    let check = Step::Check { account: account(0), at_least: None, at_most: None };
    let (id, digest) =
        (ScopedKey { scope: account(0), key }, Digest::of_call(CallKind::Entry, &[]));
    let request = history.request(0, [check, Step::Pay(leg(1, 2, amount))]);
    KeyedRequest { id, digest, metadata: amount.to_string().into(), ..request }.travelling()
}

/// Each list of keys is one block's. The entries pay 1, 2, 3 and so on.
fn history_of(blocks: &[&[u8]]) -> Arc<History> {
    let (mut history, mut amounts) = (History::new(0), 1..);
    let signer = history.ledger.keys.owner(account(0)).public();
    let steps = [Step::RemoteDebits(Some(account(1)), true), Step::Rekey(account(1), signer)];
    let opt_in = history.request(1, steps);
    let batch = history.batch(1, 0, vec![opt_in]);
    history.block(shard(1), vec![Input::Requests(batch)]);
    for keys in blocks {
        let fees = keys
            .iter()
            .zip(&mut amounts)
            .map(|(&it, amount)| fee(&mut history, Key([it; 16]), amount));
        let fees = fees.collect();
        let batch = history.batch(0, 0, fees);
        history.block(shard(0), vec![Input::Requests(batch)]);
        history.settle();
    }
    history.finish()
}

#[tokio::test(start_paused = true)]
async fn two_entries_with_one_key_keep_their_own_ids_and_metadata() {
    let history = history_of(&[&[7, 8], &[7]]);
    let wording = Wording::new(&history.ledger.genesis, []);
    for cache_bytes in [0, ROOMY] {
        let stream = Stream::new(Replay::calm(&history), cache_bytes);
        let mut seen = BTreeMap::<_, Vec<_>>::new();
        for event in read_on(&stream, Start::Beginning).await.0 {
            let (Fact::Sent(leg) | Fact::Credited(leg)) = event.fact else { continue };
            assert_eq!(event.cause.as_ref().unwrap().metadata, leg.amount.0.to_string().as_bytes());
            let mut text = Vec::new();
            wording.write(&event, &mut text);
            let id =
                serde_json::from_slice::<Value>(&text).unwrap()["data"]["transfer"].to_string();
            seen.entry(id).or_default().push(leg.amount.0);
        }
        assert_eq!(
            BTreeSet::from_iter(seen.into_values()),
            [vec![1, 1], vec![2, 2], vec![3, 3]].into()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn entries_that_begin_with_a_check_cost_no_question_each() {
    let keys = Vec::from_iter(0..200);
    let (history, began) = (history_of(&[&keys]), tokio::time::Instant::now());
    let events = read_calmly(&history).await;
    assert_eq!(events.iter().filter(|it| it.kind() == Kind::Credited).count(), keys.len());
    // A question takes 30 ms of the test's own clock, on average.
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}
