//! Reads find a member that can answer, and believe only what the genesis bears out.

use kedge_ledger::{testing::*, *};
use kedge_service::Refusal;

use crate::{fake::Mood, rig::*};

#[tokio::test]
async fn a_read_goes_on_to_the_one_member_that_can_answer() {
    let mut rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 5)).await;
    let _paused = rig.pause(member(0, 0));
    rig.kill(member(0, 1));
    rig.set_mood(member(0, 2), Mood::Fails(Refusal::CatchingUp.into()));
    rig.set_mood(member(0, 3), Mood::Fails(Refusal::NoMajority.into()));
    let found = rig.client.account(account(2)).await.unwrap().unwrap();
    assert_eq!(found.balance, Amount(FUNDS + 5));

    rig.set_mood(member(0, 4), Mood::Hoards);
    let nobody = rig.client.with_timeout(SHORT).account(account(2)).await;
    assert!(nobody.is_err_and(|error| error.retry_after().is_some()));
}

#[tokio::test]
async fn the_status_names_the_nodes_that_cannot_be_reached() {
    let mut rig = Rig::new();
    let _paused = rig.pause(member(0, 1));
    rig.kill(member(1, 0));
    let statuses = rig.client.status().await;
    let silent = statuses.iter().filter(|(_, status)| status.is_err()).map(|(node, _)| *node);
    assert_eq!(silent.collect::<Vec<_>>(), [member(0, 1), member(1, 0)]);
    assert!(statuses[&member(0, 0)].as_ref().unwrap().leading);
}

#[tokio::test]
async fn a_cut_shows_the_ledger_as_it_was_with_the_money_in_flight() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 1, 30)).await;
    rig.world().anchor();
    rig.world().deliver();
    rig.world().anchor();

    let accounts = [1, 99, 0].map(account);
    for (at, received) in [(Some(MainHeight(1)), 0), (None, 30)] {
        let cut = rig.client.cut(at).await.unwrap();
        let standings = rig.client.accounts_at(&cut, &accounts).await.unwrap();
        let balances: Vec<_> = standings.iter().map(|it| it.map(|it| it.balance.0)).collect();
        assert_eq!(balances, [Some(FUNDS + received), None, Some(FUNDS - 30)]);
    }
    let cut = rig.client.cut(Some(MainHeight(1))).await.unwrap();
    let bundles = rig.client.in_flight(&cut, shard(0), Vec::new()).await.unwrap();
    assert_eq!(bundles.iter().map(|it| it.claim.total()).collect::<Vec<_>>(), [30]);
}

#[tokio::test]
async fn bundles_that_a_node_gives_in_several_replies_all_come_and_in_order() {
    let rig = Rig::new();
    for nonce in 0..3 {
        rig.pay(transfer(0, nonce, 1, 10 + nonce)).await;
    }
    rig.world().anchor();
    let cut = rig.client.cut(None).await.unwrap();
    let bundles = rig.client.in_flight(&cut, shard(0), Vec::new()).await.unwrap();
    assert_eq!(bundles.iter().map(|it| it.claim.total()).collect::<Vec<_>>(), [10, 11, 12]);
}

#[tokio::test]
async fn a_reply_that_disagrees_with_the_anchored_root_is_passed_over() {
    let rig = Rig::new();
    let owner = rig.ledger.keys.owner(account(0)).public();
    let many = (4..6000).map(|half| Opening { account: account(2 * half), owner });
    rig.client.open_accounts(&rig.ledger.keys.operator(), &many.collect::<Vec<_>>()).await.unwrap();
    rig.pay(transfer(0, 0, 2, 30)).await;
    rig.world().anchor();
    let cut = rig.client.cut(None).await.unwrap();

    (0..4).for_each(|seat| rig.set_mood(member(0, seat), Mood::Stale));
    let state = rig.client.snapshot(&cut, shard(0)).await.unwrap();
    assert_eq!(state.sealed().accounts().count(), 6000);

    rig.world().relent();
    (1..5).for_each(|seat| rig.set_mood(member(0, seat), Mood::Stale));
    let evidence = rig.client.balance_evidence(account(2)).await.unwrap();
    assert_eq!(evidence.claim.account.balance, Amount(FUNDS + 30));
}

#[tokio::test]
async fn evidence_of_a_payment_waits_for_it_to_be_final() {
    let rig = Rig::new();
    let pay = transfer(0, 0, 2, 30);
    assert_eq!(rig.client.payment_evidence(pay.id()).await, Err(Refusal::NoSuchRecord.into()));
    rig.pay(pay).await;
    let too_soon = rig.connected().await.with_timeout(SHORT).payment_evidence(pay.id()).await;
    assert_eq!(too_soon, Err(Refusal::NotYet.into()));
    rig.world().anchor();
    assert_eq!(rig.client.payment_evidence(pay.id()).await.unwrap().claim, Record::Paid(pay));
}
