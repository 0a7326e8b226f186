//! Payments that claim to be refunds.

use kedge_events::Wording;

use super::*;

/// Has `payer` pay account 0, with the second key of a refund of that account's payment `nonce`.
fn claim(history: &mut History, payer: u64, nonce: u128, amount: u64) {
    let second_key =
        Some(Key((0xf1 << 120 | nonce << 16 | u128::from(amount as u16)).to_be_bytes()));
    let steps = [Step::Pay(leg(payer, 0, amount))];
    let request = KeyedRequest { second_key, ..history.request(payer, steps) };
    let batch = history.batch(payer, 0, vec![request]);
    history.block(shard(payer), vec![Input::Requests(batch)]);
    history.settle();
}

#[tokio::test(start_paused = true)]
async fn only_a_payment_back_from_an_earlier_legs_payee_is_shown_as_its_refund() {
    let mut history = History::new(0);
    let pay = |history: &mut History, nonce| {
        let orders = history.ledger.orders([Order::Pay(transfer(0, nonce, 1, 10))]);
        history.block(shard(0), vec![orders]);
        history.settle();
    };
    pay(&mut history, 0);
    // One is true. Then come a stranger's, one that is too large, one of a later leg, and one of none.
    for (payer, nonce, amount) in [(1, 0, 4), (2, 0, 5), (1, 0, 11), (1, 1, 6), (1, 7, 7)] {
        claim(&mut history, payer, nonce, amount);
    }
    pay(&mut history, 1);

    let history = history.finish();
    let (wording, mut shown) = (Wording::new(&history.ledger.genesis, []), Vec::new());
    for event in read_calmly(&history).await {
        let mut text = Vec::new();
        wording.write(&event, &mut text);
        if String::from_utf8(text).unwrap().contains("refund_of") {
            shown.push(event.change().unwrap());
        }
    }
    assert_eq!(shown, [-4, 4]);
}

/// What a reader of these `accounts` is given, after account 1 has claimed to refund a leg of the stopped
/// shard 0, and account 2 has then paid it. The claim is declined, so shard 0 has nothing to read.
async fn read_beside_a_stopped_leg(accounts: Option<u64>) -> Result<Vec<Event>, Error> {
    let mut history = History::new(0);
    let pay = |history: &mut History, payer| {
        let orders = history.ledger.orders([Order::Pay(transfer(payer, 0, 1, 10))]);
        history.block(shard(payer), vec![orders]);
        history.settle();
    };
    pay(&mut history, 0);
    let start = Start::After(Position::end_of(history.newest()));
    claim(&mut history, 1, 0, 1 << 50);
    pay(&mut history, 2);

    let source = Replay::calm(&history.finish());
    source.stop(Some(shard(0)));
    let accounts = accounts.map(|it| vec![account(it)..=account(it)]);
    let filter = Filter { accounts, buckets: None };
    let (mut reader, mut all) = (Stream::new(source, ROOMY).open(start, filter).await?, Vec::new());
    while let Some(events) = reader.read(usize::MAX).await? {
        all.extend(events);
    }
    Ok(all)
}

#[tokio::test(start_paused = true)]
async fn a_claim_on_a_stopped_shard_holds_up_no_reader_that_is_not_given_it() {
    let events = read_beside_a_stopped_leg(Some(2)).await.unwrap();
    assert_eq!(Vec::from_iter(events.iter().map(Event::change)), [Some(-10)]);
}

/// K70.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reader waits for the leg")]
async fn a_claim_on_a_stopped_shard_holds_up_no_reader_at_all() {
    read_beside_a_stopped_leg(None).await.expect("the reader waits for the leg");
}

/// W33. Each claim is held against the whole leg, and not against what is left of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "13 of 10 are shown as refunded")]
async fn the_refunds_that_events_show_do_not_add_up_to_more_than_their_leg() {
    let mut history = History::new(0);
    let orders = history.ledger.orders([Order::Pay(transfer(0, 0, 1, 10))]);
    history.block(shard(0), vec![orders]);
    history.settle();
    [6, 7].into_iter().for_each(|amount| claim(&mut history, 1, 0, amount));

    let history = history.finish();
    let (wording, mut shown) = (Wording::new(&history.ledger.genesis, []), 0);
    for event in read_calmly(&history).await {
        let mut text = Vec::new();
        wording.write(&event, &mut text);
        if String::from_utf8(text).unwrap().contains("refund_of") {
            shown += event.change().unwrap().max(0);
        }
    }
    assert!(shown <= 10, "{shown} of 10 are shown as refunded");
}
