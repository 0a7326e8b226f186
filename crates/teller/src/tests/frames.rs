//! How many frames a teller sends, and to whom.

use super::*;
use crate::Event;

fn frames(rig: &Rig) -> u64 {
    rig.teller.counters().get(Event::Frames)
}

fn status_check(payer: u64) -> Task {
    Task::read_key(ScopedKey { scope: account(payer), key: Key([0; 16]) }, false)
}

/// Brings a payment and a status check for each of so many shards, every so many milliseconds.
fn load(rig: &mut Rig, shards: u64, (milliseconds, every): (usize, u32)) -> Vec<CallId> {
    let mut payments = Vec::new();
    for _ in (0..milliseconds).step_by(every as usize) {
        for payer in 0..shards {
            let key = rig.now.as_millis() as usize;
            payments.push(rig.call([pay(payer, key, payer + 128, 5)], WaitFor::Acknowledged));
            rig.call([status_check(payer)], WaitFor::Acknowledged);
        }
        rig.run(every, honest, execute);
    }
    payments
}

#[test]
fn a_teller_of_many_shards_keeps_to_its_budget_of_frames_and_is_quick_again_afterwards() {
    let mut rig = Rig::on(testing::Setup::new(64, [100; 64]).build().genesis, false);
    load(&mut rig, 64, (500, 5));
    let before = frames(&rig);
    let payments = load(&mut rig, 64, (1000, 5));
    assert!((4000..6600).contains(&(frames(&rig) - before)), "{}", frames(&rig) - before);
    rig.run(120, honest, execute);
    assert!(payments.iter().all(|&it| rig.outcome(it) == Ok((Status::Credited, false))));

    let lone = rig.call([status_check(0)], WaitFor::Acknowledged);
    rig.run(3, honest, execute);
    assert_eq!(rig.outcome(lone), Err(Failure::NotFound));
}

#[test]
fn a_teller_slows_down_for_two_members_and_not_for_one() {
    let sent_after = |members: usize| {
        let mut rig = Rig::new();
        for &seat in &Seat::ALL[..members] {
            rig.teller.handle_cadence(NodeId::Shard(shard(0), seat), Cadence::SLOWEST);
        }
        rig.delay_ms = |_, _| 5;
        load(&mut rig, 1, (1000, 1));
        frames(&rig)
    };
    let [none, one, two] = [0, 1, 2].map(sent_after);
    assert!(none == one && two < none / 3, "{none}, {one}, {two}");
}

#[test]
fn a_slowed_teller_sends_three_members_all_that_it_has_just_before_each_round() {
    let (mut rig, mut sent) = (Rig::new(), Vec::new());
    for &seat in &Seat::ALL[..2] {
        rig.teller.handle_cadence(NodeId::Shard(shard(0), seat), Cadence::among(8));
    }
    rig.teller.handle_round(NodeId::Shard(shard(0), Seat::ALL[0]), Time::from_micros(11_500));
    rig.delay_ms = |_, _| 5;
    load(&mut rig, 1, (100, 1));
    let batches_before = rig.sent.len();
    for _ in 0..320 {
        let (now_ms, before) = (rig.now.as_millis(), frames(&rig));
        load(&mut rig, 1, (1, 1));
        sent.extend((before..frames(&rig)).map(|_| now_ms % 16));
    }
    assert_eq!((sent, rig.sent.len() - batches_before), (vec![7; 20 * 2 + 10], 10));
}

#[test]
fn a_busy_account_keeps_no_other_waiting_for_a_third_member() {
    let mut rig = Rig::new();
    let [calm, busy] = [2, 4].map(|it| rig.call([Task::read_account(account(it))], WaitFor::Final));
    rig.delay_ms = |node, _| if node.seat() == Some(Seat::ALL[0]) { 50 } else { 0 };
    let read = |node: NodeId, _: &Request| {
        let holder = |number, balance| {
            let account = Account::new(PublicKey([0; 32]), Amount(balance));
            Ok(Some(Holder { id: testing::account(number), account, held: Amount::ZERO }))
        };
        let found = vec![holder(2, 7), holder(4, node.seat()?.get())];
        Some(Ok(Reply::Catalog(CatalogReply::Accounts(found))))
    };
    rig.run(5, read, execute);
    assert!(rig.answers.contains_key(&calm) && !rig.answers.contains_key(&busy));
    rig.run(60, read, execute);
    assert!(
        matches!(&rig.answers[&busy][0], Answer::Account(it) if it.account.balance == Amount(1))
    );
}

/// A batch of over 100 KB takes too long to upload, and is never answered.
#[test]
fn a_large_call_is_paid_over_a_link_that_carries_only_small_batches_in_time() {
    let mut rig = Rig::new();
    rig.timeout = Duration::from_secs(25);
    let wordy = |key: usize| {
        let legs = [Payout { to: account(4), amount: Amount(1), reference: Reference::default() }];
        let (from, key, metadata) = (account(2), Key::of(&key.to_le_bytes()), vec![b'a'; 1000]);
        let payment =
            Payment { from, key, currency: Currency::FIRST, legs, deadline: None, metadata };
        Task::pay(payment).unwrap()
    };
    let call = rig.call((0..1000).map(wordy), WaitFor::Acknowledged);
    let redirection = |node: NodeId| {
        (node.seat() != Some(Seat::ALL[0])).then_some(Err(Refusal::NotLeader(Seat::ALL[0])))
    };
    let read = |node, request: &Request| match request {
        Request::Bulk(Bulk::Watch { .. }) => redirection(node).or_else(|| honest(node, request)),
        _ => honest(node, request),
    };
    rig.run(25_100, read, |node, batch| {
        redirection(node).or(execute(node, batch).filter(|_| encoded_length(batch) <= 100_000))
    });
    let paid = rig.answers[&call].iter().filter(|it| matches!(it, Answer::Transfer(_)));
    assert_eq!(paid.count(), 1000);
}
