//! Payments that claim to be refunds.

use kedge_events::Wording;

use super::*;

/// Has `payer` pay account 0, with the second key of a refund of that account's payment `nonce`.
fn claim(history: &mut History, payer: u64, nonce: u128, amount: u64) {
    let second_key = Some(Key((0xf1 << 120 | nonce << 16 | u128::from(amount)).to_be_bytes()));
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
