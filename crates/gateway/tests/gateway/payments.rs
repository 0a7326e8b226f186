//! A payment's events, and a wallet's nonces.

use std::time::Instant;

use futures_util::future::join_all;
use kedge_client::{EventKind::*, Outcome, *};
use kedge_ledger::{testing::*, *};
use kedge_service::{Failure, Opened, Refusal};

use crate::{fake::Mood, rig::*};

const BLANK: Reference = Reference([0; 16]);

#[tokio::test]
async fn a_payment_across_shards_is_acknowledged_then_final_then_credited() {
    let rig = Rig::new();
    let (pipeline, mut events) = rig.pipeline();
    pipeline.submit(rig.submission(transfer(0, 0, 1, 30)));
    assert!(matches!(events.kind().await, (Acknowledged { .. }, false)));
    rig.until(|world| world.shards[1].waits.len() == 1).await;
    assert!(events.is_quiet());

    rig.world().anchor();
    assert_eq!(events.kind().await, (Final, false));
    rig.world().deliver();
    assert!(matches!(events.kind().await, (Credited(_), true)));
}

#[tokio::test]
async fn a_credit_that_is_heard_of_first_is_still_reported_after_final() {
    let rig = Rig::new();
    let (pipeline, mut events) = rig.pipeline();
    pipeline.submit(rig.submission(transfer(0, 0, 1, 30)));
    events.next().await;
    rig.world().anchor_quietly();
    rig.world().deliver();
    // The arrival gets a head start, and proves nothing alone: it could be that of a lost payment's twin.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    assert!(events.is_quiet());
    rig.world().anchor();
    assert_eq!(events.kind().await, (Final, false));
    assert!(matches!(events.kind().await, (Credited(_), true)));
}

#[tokio::test]
async fn each_order_of_a_batch_is_followed_to_its_own_end() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 1)).await;
    let transfers = [(0, 2, 2), (1, 2, 5), (2, 2, FUNDS), (3, 1, 5), (4, 99, 5)];
    let orders =
        transfers.map(|(nonce, payee, amount)| Order::Pay(transfer(0, nonce, payee, amount)));
    let orders = rig.ledger.sign(Orders(orders.into()), &rig.ledger.keys.owner(account(0)));
    let fates = rig.client.submit(orders, Stage::Credited);
    rig.until(|world| world.attempts.len() == 2).await;
    for _there_and_back in 0..2 {
        rig.world().anchor();
        rig.world().deliver();
    }

    let outcome = |fate| match fate {
        Fate::Acknowledged(progress) => Some(progress.outcome()),
        Fate::Conflict(_) => None,
        other => panic!("{other:?}"),
    };
    let outcomes: Vec<_> = fates.await.into_iter().map(outcome).collect();
    let declined = Outcome::Declined(Decline::InsufficientFunds);
    let expected = [Outcome::Credited, declined, Outcome::Credited, Outcome::Returned].map(Some);
    assert_eq!((outcomes[0], &outcomes[1..]), (None, &expected[..]));
    let status = rig.client.payment(transfer(0, 4, 0, 0).id()).await.unwrap().unwrap();
    assert_eq!((status.outcome(), status.is_final), (Outcome::Returned, true));
}

#[tokio::test]
async fn a_nonce_that_comes_early_is_sent_again_until_its_turn() {
    let rig = Rig::new();
    let early = rig.client.submit(rig.signed(transfer(0, 1, 2, 1)), Stage::Acknowledged);
    rig.until(|world| world.attempts.len() >= 2).await;
    rig.pay(transfer(0, 0, 2, 1)).await;
    assert!(matches!(early.await[..], [Fate::Acknowledged(_)]));
}

#[tokio::test]
async fn what_the_leader_has_forgotten_is_looked_up_at_another_member() {
    let rig = Rig::new();
    let first = rig.pay(transfer(0, 0, 2, 1)).await;
    (0..4).for_each(|seat| rig.set_mood(member(0, seat), Mood::Forgetful));
    assert_eq!(rig.pay(transfer(0, 0, 2, 1)).await, Progress { replayed: true, ..first });
    let other = rig.client.submit(rig.signed(transfer(0, 0, 2, 9)), Stage::Final).await;
    assert_eq!(other, [Fate::Conflict(first.recorded)]);
}

#[tokio::test]
async fn an_acknowledged_payment_that_is_never_anchored_ends_at_its_deadline() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 1)).await;
    let (pipeline, mut events) = rig.pipeline();
    let deadline = Instant::now() + SHORT;
    pipeline.submit(Submission { deadline, ..rig.submission(transfer(0, 1, 1, 1)) });
    assert!(matches!(events.kind().await, (Acknowledged { .. }, false)));
    assert_eq!(events.kind().await, (Expired, true));
}

#[tokio::test]
async fn accounts_are_opened_on_every_shard_by_way_of_its_leader() {
    let rig = Rig::new();
    rig.world().elect(1, 3);
    let owner = rig.ledger.keys.owner(account(8)).public();
    let openings = [9, 2, 8].map(|number| Opening { account: account(number), owner });
    let results = rig.client.open_accounts(&rig.ledger.keys.operator(), &openings).await;
    assert_eq!(results, Ok(vec![Opened::Open, Opened::Taken, Opened::Open]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_gives_concurrent_payments_a_nonce_each() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 4, 1)).await;
    let wallet = rig.wallet(&rig.client, 0);
    let pay = |wallet: Wallet| async move {
        wallet.pay(account(2), Amount(1), BLANK).await.unwrap().wait(Stage::Credited).await.unwrap()
    };
    for result in join_all((0..100).map(|_| tokio::spawn(pay(wallet.clone())))).await {
        result.unwrap();
    }
    assert_eq!((rig.balance(2), rig.world().attempts.len()), (FUNDS + 100, 101));
}

#[tokio::test]
async fn a_wallet_uses_a_nonce_again_after_a_refusal_and_takes_the_next_after_a_conflict() {
    let rig = Rig::new();
    let wallet = rig.wallet(&rig.client, 0);
    let pay = async |amount| {
        let payment = wallet.pay(account(2), Amount(amount), BLANK).await.unwrap();
        let outcome = payment.wait(Stage::Acknowledged).await;
        (payment.transfer().nonce.0, outcome)
    };
    assert!(matches!(pay(FUNDS + 1).await, (0, Err(PayError::NotPaid(_)))));
    rig.set_mood(member(0, 0), Mood::Fails(Refusal::TooLarge.into()));
    assert_eq!(pay(1).await, (1, Err(PayError::Refused(Refusal::TooLarge.into()))));
    rig.world().relent();
    assert!(matches!(pay(2).await, (1, Ok(_))));

    rig.pay(transfer(0, 2, 4, 1)).await;
    rig.pay(transfer(0, 3, 4, 1)).await;
    assert!(matches!(pay(3).await, (4, Ok(_))));
}

#[tokio::test]
async fn identical_payments_from_several_wallets_are_each_made() {
    let rig = Rig::new();
    let pay = async |_| {
        let wallet = rig.wallet(&rig.client, 0);
        let payment = wallet.pay(account(2), Amount(1), Reference([7; 16])).await.unwrap();
        assert!(!payment.wait(Stage::Credited).await.unwrap().replayed);
    };
    join_all((0..10).map(pay)).await;
    assert_eq!(rig.balance(2), FUNDS + 10);
}

/// A wallet's payment is left with a leader in this mood, and the next leader gets an identical
/// transfer from somebody else first. Gives the nonce that the wallet's payment ends with.
async fn nonce_after_a_lost_answer(mood: Mood) -> u64 {
    let mut rig = Rig::new();
    rig.set_mood(member(0, 0), mood);
    let payment = rig.wallet(&rig.client, 0).pay(account(2), Amount(1), BLANK).await.unwrap();
    rig.until(|world| !world.attempts.is_empty()).await;
    {
        let (mut world, twin) = (rig.world(), Input::Orders(rig.signed(transfer(0, 0, 2, 1))));
        world.execute(0, &twin, Mood::Helpful).unwrap();
        world.elect(0, 3);
    }
    rig.kill(member(0, 0));
    assert!(!payment.wait(Stage::Credited).await.unwrap().replayed);
    assert_eq!(rig.balance(2), FUNDS + payment.transfer().nonce.0 + 1);
    payment.transfer().nonce.0
}

#[tokio::test]
async fn a_wallet_tells_its_own_payment_from_an_identical_one_after_a_failover() {
    assert_eq!(nonce_after_a_lost_answer(Mood::Mute).await, 0, "its own had been executed");
    assert_eq!(nonce_after_a_lost_answer(Mood::Hoards).await, 1, "the other took the nonce");
}

#[tokio::test]
async fn a_payment_that_is_cancelled_does_not_take_another_nonce() {
    let rig = Rig::new();
    let wallet = rig.wallet(&rig.client, 0);
    let pay = async || wallet.pay(account(2), Amount(1), BLANK).await.unwrap();
    pay().await.wait(Stage::Credited).await.unwrap();
    rig.set_mood(member(0, 0), Mood::Hoards);
    let payment = pay().await;
    let cancel = Orders(vec![Order::Cancel(payment.transfer().id())]);
    let cancel = Input::Orders(rig.ledger.sign(cancel, &rig.ledger.keys.owner(account(0))));
    rig.world().execute(0, &cancel, Mood::Helpful).unwrap();
    rig.world().relent();
    assert!(matches!(payment.wait(Stage::Credited).await, Err(PayError::Conflict(_))));
    assert_eq!(rig.balance(2), FUNDS + 1);
}

#[tokio::test]
async fn a_wallet_keeps_an_unknown_nonce_until_a_resend_or_a_cancellation_settles_it() {
    let rig = Rig::new();
    let wallet = rig.wallet(&rig.connected().await.with_timeout(SHORT), 0);
    let pay = async || wallet.pay(account(2), Amount(1), BLANK).await.unwrap();
    pay().await.wait(Stage::Acknowledged).await.unwrap();

    rig.set_mood(member(0, 0), Mood::Fails(Failure::Unknown));
    for payment in [pay().await, pay().await] {
        let unknown = PayError::Unknown(payment.transfer().id());
        assert_eq!(payment.wait(Stage::Acknowledged).await, Err(unknown));
    }
    rig.set_mood(member(0, 0), Mood::Fails(Refusal::TooLarge.into()));
    let refused_this_time = wallet.resend(Nonce(1)).unwrap().wait(Stage::Acknowledged).await;
    assert!(matches!(refused_this_time, Err(PayError::Unknown(_))));
    assert_eq!(wallet.unsettled(), [transfer(0, 1, 2, 1), transfer(0, 2, 2, 1)]);

    rig.world().relent();
    wallet.resend(Nonce(1)).unwrap().wait(Stage::Acknowledged).await.unwrap();
    assert!(matches!(wallet.cancel(Nonce(2)).await.unwrap().record, Record::Cancelled(_)));
    assert!(matches!(wallet.cancel(Nonce(1)).await.unwrap().record, Record::Paid(_)));
    assert_eq!((wallet.unsettled(), rig.balance(2)), (vec![], FUNDS + 2));
    assert_eq!(pay().await.transfer().nonce, Nonce(3));
}
