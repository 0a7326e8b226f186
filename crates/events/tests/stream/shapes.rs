//! What readers see.

use kedge_events::Wording;
use serde_json::{Value, json};

use super::{
    history::{DOLLARS, STRIDE},
    *,
};

/// The `type` and `data` of each event that `story` adds to a new ledger.
async fn told(story: impl FnOnce(&mut History)) -> Vec<(String, Value)> {
    let mut history = History::new(0);
    history.settle();
    let start = Position::end_of(history.newest());
    story(&mut history);
    let history = history.finish();
    let wording = Wording::new(&history.ledger.genesis, [&history.dollars]);
    let (events, _) =
        read_on(&Stream::new(Replay::calm(&history), ROOMY), Start::After(start)).await;
    let tell = |event: &Event| {
        let mut bytes = Vec::new();
        wording.write(event, &mut bytes);
        assert!(!bytes.contains(&b'\n') && !bytes.contains(&b'\r'));
        let mut told: Value = serde_json::from_slice(&bytes).unwrap();
        assert_eq!(told["id"], wording.cursor(event.position));
        assert_eq!(told["timestamp"], "1970-01-01T00:00:00.000005Z");
        let height = told["data"].as_object_mut().unwrap().remove("anchored_height");
        assert_eq!(height, Some(event.position.anchored().0.into()));
        (told["type"].as_str().unwrap().to_owned(), told["data"].clone())
    };
    events.iter().map(tell).collect()
}

fn run(history: &mut History, metadata: &[u8], steps: impl IntoIterator<Item = Step>) {
    let request = KeyedRequest { metadata: metadata.to_vec(), ..history.request(0, steps) };
    let batch = Batch { slots: vec![(0, 3)], ..history.batch(0, 0, vec![request]) };
    history.block(shard(0), vec![Input::Requests(batch)]);
}

#[tokio::test(start_paused = true)]
async fn a_credit_on_another_shard_has_its_transfers_id_leg_currency_and_metadata() {
    let dollars =
        |payee, amount| Step::Pay(Leg { currency: DOLLARS, ..leg(2 * STRIDE, payee, amount) });
    let steps = [dollars(20 * STRIDE, 7), dollars(20 * STRIDE + 1, 9)];
    let events = told(|history| run(history, b"{\n\"order\": 41\r\n}", steps)).await;
    let kinds = Vec::from_iter(events.iter().map(|(kind, _)| &kind["transfer.".len()..]));
    assert_eq!(kinds, ["debited", "credited", "debited", "credited"]);
    let credit = json!({
        "account": "81921", "change": "9", "currency": "USD", "transfer": "8192-0", "leg": 1,
        "from": "8192", "to": "81921", "amount": "9", "metadata": {"order": 41},
        "leg_id": "8192-1",
    });
    assert_eq!(events[3].1, credit);
}

#[tokio::test(start_paused = true)]
async fn a_hold_has_one_id_from_its_start_to_its_capture_though_its_slot_was_used_before() {
    let hold = Step::Hold { leg: leg(0, 1, 50), expires: Timestamp(9) };
    let release =
        |nonce| Step::Release(OrderId { payer: account(3 * STRIDE), nonce: Nonce(nonce) });
    let events = told(|history| {
        run(history, b"", [hold]);
        run(history, b"", [release(0), hold]);
        run(history, b"not \xff JSON", [release(1), Step::Pay(leg(0, 1, 30))]);
    });
    let events = events.await;
    let line =
        |(kind, data): &(String, Value)| format!("{kind} {} {}", data["change"], data["hold"]);
    assert_eq!(
        Vec::from_iter(events.iter().map(line)),
        [
            r#"hold.placed "-50" "0-12288-0""#,
            r#"hold.released "50" "0-12288-0""#,
            r#"hold.placed "-50" "0-12288-1""#,
            r#"hold.released "50" "0-12288-1""#,
            r#"transfer.debited "-30" "0-12288-1""#,
            r#"transfer.credited "30" "0-12288-1""#,
        ]
    );
    assert!(events[3..].iter().all(|(_, data)| data["transfer"] == "0-2"));
    assert_eq!(events[5].1["metadata"], "not \u{fffd} JSON");
}

#[tokio::test(start_paused = true)]
async fn a_release_has_its_requests_metadata_unless_a_stranger_could_have_made_it() {
    let leg = Leg { currency: DOLLARS, ..leg(2 * STRIDE, 1, 50) };
    let hold = |nonce| OrderId { payer: account(3 * STRIDE), nonce: Nonce(nonce) };
    let (amount, expires) = (Some(Amount::ZERO), None);
    let by_owner = Step::Adjust { hold: hold(1), payer_slot: 2, amount, expires, may_grow: false };
    let events = told(|history| {
        for release in [Step::Release(hold(0)), by_owner] {
            run(history, b"", [Step::Hold { leg, expires: Timestamp(9) }]);
            run(history, b"7", [release]);
        }
    });
    let events = events.await;
    let releases = events.iter().filter(|(kind, _)| kind == "hold.released");
    assert!(releases.map(|(_, data)| &data["metadata"]).eq([&Value::Null, &json!(7)]));
}
