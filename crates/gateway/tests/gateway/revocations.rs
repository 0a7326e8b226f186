//! A revocation ends what its token had begun, and calls nothing refused that may have taken effect.

use kedge_api::proto::{self, ledger_client::LedgerClient};
use kedge_client::*;
use kedge_gateway::Call;
use kedge_ledger::{testing::*, *};
use kedge_service::Request;
use tokio::time::timeout;

use crate::{fake::Mood, rig::*};

#[tokio::test]
async fn an_instruction_that_a_node_had_taken_before_the_revocation_is_not_called_refused() {
    let rig = Rig::new();
    rig.set_mood(member(0, 0), Mood::Hoards);
    let node = rig.client.node(member(0, 0));
    let drain = tokio::spawn(async move { node.drain(true).await });
    rig.until(|world| world.hoard.len() == 1).await;
    rig.revoke(member(0, 0));
    rig.world().relent();
    let drained = drain.await.unwrap();
    assert!(matches!(drained, Ok(()) | Err(Error::Unknown)), "{drained:?}");
}

/// So it goes when a token is used to revoke itself.
#[tokio::test]
async fn an_amendment_that_a_node_had_taken_before_the_revocation_is_not_called_refused() {
    let rig = Rig::new();
    let members = [3, 4].map(|seat| NodeId::Main(Seat::ALL[seat]));
    members.into_iter().for_each(|node| rig.set_mood(node, Mood::Hoards));
    let edition = rig.client.known_roster().edition().next();
    let amendment = Amendment { edition, clause: Clause::Revocation(1) };
    let signed = rig.ledger.sign(amendment, &rig.ledger.keys.operator());
    let client = rig.client.clone();
    let amend = tokio::spawn(async move { client.amend(&signed).await.map(drop) });
    let is_amendment = |(_, call): &(_, Call)| matches!(call.request, Request::Amend(_));
    rig.until(|world| world.hoard.iter().any(is_amendment)).await;
    members.into_iter().for_each(|node| rig.revoke(node));
    assert_eq!(amend.await.unwrap(), Err(Error::Unknown));
}

#[tokio::test]
async fn a_read_that_is_waiting_ends_with_the_revocation() {
    let rig = Rig::new();
    rig.set_mood(member(0, 0), Mood::Hoards);
    let node = rig.client.node(member(0, 0));
    let read = tokio::spawn(async move { node.ask(Request::Account(account(0))).await.map(drop) });
    rig.until(|world| world.hoard.len() == 1).await;
    rig.revoke(member(0, 0));
    let read = timeout(LONG / 2, read).await.expect("it still waits").unwrap();
    assert_eq!(read, Err(TokenError::Revoked.into()));
}

#[tokio::test]
async fn a_payment_that_is_being_followed_ends_with_the_revocation_and_is_unknown() {
    let rig = Rig::new();
    let request = rig.authorized(proto::PayRequest {
        orders: Some((&rig.named(transfer(0, 0, 1, 1))).into()),
        wait_for: proto::Stage::Credited.into(),
        timeout_ms: LONG.as_millis() as u32,
        ..Default::default()
    });
    let mut door = LedgerClient::new(rig.channel(member(1, 4)));
    let pay = tokio::spawn(async move { door.pay(request).await });
    rig.until(|world| !world.attempts.is_empty()).await;
    rig.revoke(member(1, 4));
    let status = timeout(LONG / 2, pay).await.expect("it still waits").unwrap().unwrap_err();
    assert_eq!(Error::in_status(&status), Some(Error::Unknown));
}
