//! Payments that claim to be refunds.

use kedge_events::Wording;

use super::*;

/// Has `payer` pay account 0, with the second key of a refund of that account's payment `nonce`.
fn claim(history: &mut History, payer: u64, nonce: u128, amount: u64) {
    let home = Home { shard: shard(payer), epoch: Epoch(0) };
    claim_at(history, (payer, home), nonce << 16, amount);
    history.settle();
}

/// The last two bytes of `key` are the refund's position.
fn claim_at(history: &mut History, (payer, home): (u64, Home), key: u128, amount: u64) {
    let second_key = Some(Key((0xf1 << 120 | key).to_be_bytes()));
    let steps = [Step::Pay(leg(payer, 0, amount))];
    let request = KeyedRequest { second_key, epoch: home.epoch, ..history.request(payer, steps) };
    let batch = history.batch(payer, 0, vec![request]);
    history.block(home.shard, vec![Input::Requests(batch)]);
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
    let filter = Filter { accounts, ..Filter::default() };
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

/// A payment of 100 from account 0 to account 1, who signs its own refunds.
struct Sale(History, Home);

impl Sale {
    fn new() -> Self {
        let mut history = History::new(0);
        let orders = history.ledger.orders([Order::Pay(transfer(0, 0, 1, 100))]);
        history.block(shard(0), vec![orders]);
        history.settle();
        Self(history, Home { shard: shard(1), epoch: Epoch(0) })
    }

    fn refund(&mut self, position: u128, amount: u64) {
        claim_at(&mut self.0, (1, self.1), position, amount);
    }

    /// The amounts that the payee's events show as refunds.
    async fn shown(self) -> Vec<i128> {
        let history = self.0.finish();
        let (wording, mut shown) = (Wording::new(&history.ledger.genesis, []), Vec::new());
        for event in read_calmly(&history).await {
            let mut text = Vec::new();
            wording.write(&event, &mut text);
            if String::from_utf8(text).unwrap().contains("refund_of") {
                shown.extend(event.change().filter(|&it| it < 0).map(|it| -it));
            }
        }
        shown
    }
}

#[tokio::test(start_paused = true)]
async fn the_refunds_that_events_show_do_not_add_up_to_more_than_their_leg() {
    let long = Vec::from_iter((0..40).map(|position| (position, 3)));
    for (claims, shown) in [
        (&[(0, 60), (1, 70), (2, 40), (3, 1)][..], &[60, 40][..]),
        // A signer can use a key twice, leave a position out, or take them in the wrong order.
        (&[(0, 60), (0, 70), (1, 41)], &[60]),
        (&[(6, 60), (7, 70)], &[]),
        (&[(1, 60), (0, 70)], &[70]),
        (&long, &[3; 33]),
    ] {
        let mut sale = Sale::new();
        claims.iter().for_each(|&(position, amount)| sale.refund(position, amount));
        assert_eq!(sale.shown().await, shown, "{claims:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refund_makes_room_for_another_only_once_it_has_come_back() {
    let mut sale = Sale::new();
    let closing = sale.0.request(0, [Step::Close(account(0), true)]);
    let batch = sale.0.batch(0, 0, vec![closing]);
    sale.0.block(shard(0), vec![Input::Requests(batch)]);
    sale.refund(0, 60);
    sale.refund(1, 70);
    sale.0.settle();
    sale.refund(2, 100);
    assert_eq!(sale.shown().await, [60, 100]);
}

#[tokio::test(start_paused = true)]
async fn refunds_from_a_former_home_count_towards_their_leg() {
    let mut sale = Sale::new();
    sale.refund(0, 60);
    let ledger = &sale.0.ledger;
    let map = ledger.origin(shard(1)).sealed().books().map.clone();
    sale.0.block(shard(1), vec![ledger.move_to(shard(2), &map, [account(1).bucket()])]);
    sale.0.settle();
    sale.1 = Home { shard: shard(2), epoch: Epoch(1) };
    [(0, 30), (1, 50), (2, 40)].into_iter().for_each(|(at, amount)| sale.refund(at, amount));
    assert_eq!(sale.shown().await, [60, 40]);
}

/// The event of a second refund of 60, once the first, of `amount`, is pruned.
async fn shown_after_a_pruned(amount: u64) -> String {
    let mut sale = Sale::new();
    sale.refund(0, amount);
    sale.0.settle();
    let (start, last) = (Position::end_of(sale.0.newest()), Height(sale.0.blocks[1].len() as u64));
    sale.refund(1, 60);
    let (history, mut text) = (sale.0.finish(), Vec::new());
    let source = Replay::calm(&history);
    source.prune(shard(1), last);
    let (events, _) = read_on(&Stream::new(source, ROOMY), Start::After(start)).await;
    Wording::new(&history.ledger.genesis, []).write(&events[0], &mut text);
    String::from_utf8(text).unwrap()
}

/// Nothing that is kept tells the refund that fits from the one that does not.
#[tokio::test(start_paused = true)]
async fn a_refund_after_a_pruned_one_is_shown_as_unknown() {
    for pruned in [40, 60] {
        let event = shown_after_a_pruned(pruned).await;
        assert!(!event.contains("refund_of"), "{event}");
        assert!(event.contains(r#""refund_unknown":true"#), "{event}");
    }
}
