//! What the operator is told of an instruction. Every error but unknown promises that it had no effect.

use futures_util::future::join_all;
use kedge_client::*;
use tokio::task::JoinHandle;

use crate::{fake::Mood, rig::*};

/// Gives a drain that has reached the node, and is not answered.
async fn hoarded_drain(rig: &Rig) -> JoinHandle<Result<(), Error>> {
    rig.set_mood(member(0, 0), Mood::Hoards);
    let node = rig.client.node(member(0, 0));
    let drain = tokio::spawn(async move { node.drain(true).await });
    rig.until(|world| world.hoard.len() == 1).await;
    drain
}

#[tokio::test]
async fn an_instruction_that_is_not_answered_in_time_is_unknown() {
    let rig = Rig::new();
    let drain = hoarded_drain(&rig).await;
    tokio::time::pause();
    assert_eq!(drain.await.unwrap(), Err(Error::Unknown));
}

#[tokio::test]
async fn an_instruction_is_unknown_if_its_node_dies_with_it_and_unreachable_if_it_was_dead() {
    let mut rig = Rig::new();
    let drain = hoarded_drain(&rig).await;
    rig.kill(member(0, 0));
    assert_eq!(drain.await.unwrap(), Err(Error::Unknown));
    let again = rig.client.node(member(0, 0)).drain(true).await;
    assert!(matches!(again, Err(Error::Unreachable(_))), "{again:?}");
}

#[tokio::test]
async fn instructions_that_race_for_one_challenge_are_all_carried_out() {
    let rig = Rig::new();
    let node = rig.client.node(member(0, 0));
    let answers = join_all((0..8).map(|_| node.set_proof_cost(1, 1))).await;
    assert_eq!(answers, vec![Ok(()); 8]);
}
