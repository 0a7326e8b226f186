//! Leaders that change, die or fall silent, and the line between refused and unknown.

use std::time::{Duration, Instant};

use kedge_client::{EventKind::*, *};
use kedge_ledger::testing::*;
use kedge_service::{Failure, Overload, Refusal};

use crate::{fake::Mood, rig::*};

const BEHIND: Refusal =
    Refusal::Overloaded { cause: Overload::Unanchored, retry_after: Duration::from_millis(10) };

/// Leaves 50 payments with a leader in `mood`, lets `strike` end its reign, and sees each of them
/// through exactly once.
async fn payments_outlive_their_leader<T>(mood: Mood, strike: impl FnOnce(&mut Rig) -> T) {
    let mut rig = Rig::new();
    rig.set_mood(member(0, 0), mood);
    let (pipeline, mut events) = rig.pipeline();
    (0..50).for_each(|nonce| pipeline.submit(rig.submission(transfer(0, nonce, 2, 1))));
    rig.until(|world| world.attempts.len() >= 50).await;
    let _lasts = strike(&mut rig);
    rig.world().elect(0, 3);

    let mut tags = Vec::new();
    while tags.len() < 50 {
        let event = events.next().await;
        assert!(matches!(event.kind, Acknowledged { .. }), "{event:?}");
        tags.push(event.tag);
    }
    assert_eq!((tags, rig.balance(2)), ((0..50).collect(), FUNDS + 50));
    rig.world().anchor();
    for _ in 0..50 {
        assert_eq!(events.kind().await, (Final, true));
    }
}

#[tokio::test]
async fn payments_are_sent_again_in_order_after_the_leader_is_killed() {
    payments_outlive_their_leader(Mood::Hoards, |rig| rig.kill(member(0, 0))).await;
}

#[tokio::test]
async fn payments_that_a_silent_leader_had_executed_are_not_paid_twice() {
    payments_outlive_their_leader(Mood::Mute, |rig| rig.pause(member(0, 0))).await;
}

#[tokio::test]
async fn a_leader_that_sends_heartbeats_and_no_answers_is_left_for_its_successor() {
    payments_outlive_their_leader(Mood::Hoards, |_| ()).await;
}

#[tokio::test]
async fn a_deposed_leader_is_left_for_its_successor() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 1)).await;
    rig.world().elect(0, 4);
    rig.pay(transfer(0, 1, 2, 1)).await;
}

#[tokio::test]
async fn a_credit_is_heard_of_though_both_leaders_die_first() {
    let mut rig = Rig::new();
    let (pipeline, mut events) = rig.pipeline();
    pipeline.submit(rig.submission(transfer(0, 0, 1, 30)));
    events.next().await;
    rig.until(|world| world.shards[1].waits.len() == 1).await;
    rig.kill(member(0, 0));
    let _paused = rig.pause(member(1, 0));

    // Any member can say what is final, so shard 0 needs no leader for that.
    rig.world().anchor();
    assert_eq!(events.kind().await, (Final, false));
    rig.world().elect(1, 2);
    rig.world().deliver();
    assert!(matches!(events.kind().await, (Credited(_), true)));
}

#[tokio::test]
async fn a_client_that_cannot_reach_the_leaders_pays_and_hears_of_the_credit_through_followers() {
    let rig = Rig::new();
    let void = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut cluster = rig.cluster.clone();
    for leader in [member(0, 0), member(0, 1), member(1, 0)] {
        cluster.nodes.insert(leader, void.local_addr().unwrap().to_string());
    }
    let client = Client::connect(&cluster).unwrap().with_timeout(LONG).with_patience(LONG);
    // The first successor is out of reach too, and the second is not.
    for nonce in 0..3 {
        rig.world().elect(0, nonce);
        let fates = client.submit(rig.signed(transfer(0, nonce as u64, 1, 30)), Stage::Credited);
        rig.until(|world| !world.shards[1].waits.is_empty()).await;
        rig.world().anchor();
        rig.world().deliver();
        assert!(matches!(fates.await[..], [Fate::Acknowledged(it)] if it.delivery.is_some()));
    }
    assert_eq!(rig.balance(1), FUNDS + 90);
}

#[tokio::test]
async fn a_payment_that_was_only_ever_refused_is_given_up_as_refused() {
    let rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 1)).await;
    rig.set_mood(member(0, 0), Mood::Fails(BEHIND.into()));
    let (pipeline, mut events) = rig.pipeline();
    let give_up = Instant::now() + SHORT;
    pipeline.submit(Submission { give_up: Some(give_up), ..rig.submission(transfer(0, 1, 2, 1)) });

    let event = events.next().await;
    assert_eq!((event.kind, event.last), (Refused(BEHIND.into()), true));
    assert!(event.at >= give_up);
    assert!((1..=200).contains(&pipeline.refusals()), "it waits as long as it is told to");
}

#[tokio::test]
async fn a_shard_with_no_leader_refuses_and_stops_no_other() {
    let mut rig = Rig::new();
    let impatient = rig.connected().await.with_patience(SHORT);
    (0..3).for_each(|seat| rig.kill(member(0, seat)));
    let stranded = impatient.submit(rig.signed(transfer(0, 0, 2, 1)), Stage::Final);
    rig.pay(transfer(1, 0, 3, 1)).await;
    assert_eq!(stranded.await, [Fate::Refused(Refusal::NoMajority.into())]);
}

/// The followers answer, and each names a leader. On a very busy machine, one may relay the payment.
#[tokio::test]
async fn a_shard_whose_leader_has_yet_to_answer_is_not_said_to_have_no_majority() {
    let rig = Rig::new();
    let void = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut cluster = rig.cluster.clone();
    cluster.nodes.insert(member(0, 0), void.local_addr().unwrap().to_string());
    let client = Client::connect(&cluster).unwrap().with_timeout(LONG).with_patience(SHORT / 2);
    let fates = client.submit(rig.signed(transfer(0, 0, 2, 1)), Stage::Acknowledged).await;
    assert_ne!(fates, [Fate::Refused(Refusal::NoMajority.into())]);
}

/// As when a shard restarts while the main shard is down. All five answer, and name that member.
#[tokio::test]
async fn a_shard_whose_elected_member_cannot_lead_is_not_said_to_be_silent() {
    let rig = Rig::new();
    rig.set_mood(member(0, 0), Mood::Unready);
    let impatient = rig.connected().await.with_patience(SHORT);
    let fates = impatient.submit(rig.signed(transfer(0, 0, 2, 1)), Stage::Acknowledged).await;
    assert_eq!(fates, [Fate::Refused(Refusal::NoMajority.into())]);
}

/// Gives a payment one attempt in `mood`, and then nothing but refusals until its deadline.
async fn is_unknown_after(mood: Mood, strike: impl FnOnce(&mut Rig)) {
    let mut rig = Rig::new();
    rig.pay(transfer(0, 0, 2, 1)).await;
    rig.set_mood(member(0, 0), mood);
    rig.set_mood(member(0, 1), Mood::Fails(Refusal::TooLarge.into()));
    let client = rig.connected().await.with_patience(SHORT).with_timeout(2 * SHORT);
    let start = Instant::now();
    let fates = client.submit(rig.signed(transfer(0, 1, 2, 1)), Stage::Final);
    rig.until(|world| world.attempts.len() >= 2).await;
    strike(&mut rig);
    assert_eq!(fates.await, [Fate::Unknown]);
    assert!(start.elapsed() >= 2 * SHORT, "only a refused payment is given up early");
}

#[tokio::test]
async fn one_unknown_answer_outweighs_any_number_of_refusals() {
    is_unknown_after(Mood::Fails(Failure::Unknown), |rig| rig.world().elect(0, 1)).await;
}

#[tokio::test]
async fn a_broken_stream_outweighs_any_number_of_refusals() {
    is_unknown_after(Mood::Hoards, |rig| {
        rig.kill(member(0, 0));
        rig.world().elect(0, 1);
    })
    .await;
}

#[tokio::test]
async fn an_attempt_that_is_never_answered_is_unknown() {
    is_unknown_after(Mood::Hoards, |_| ()).await;
}

#[tokio::test]
async fn a_single_attempt_tells_a_node_that_is_down_from_one_that_is_silent() {
    let mut rig = Rig::new();
    let input = rig.ledger.pay(transfer(0, 0, 2, 1));
    let refusal = rig.client.node(member(0, 1)).submit(&input).await.unwrap_err();
    assert!(matches!(refusal, Error::Refused(Refusal::NotLeader(_))));

    rig.kill(member(0, 2));
    let down = rig.client.node(member(0, 2)).submit(&input).await.unwrap_err();
    assert!(matches!(down, Error::Unreachable(_)), "{down}");

    rig.set_mood(member(0, 0), Mood::Hoards);
    let silent = rig.client.with_timeout(SHORT).node(member(0, 0)).submit(&input).await;
    assert_eq!(silent.unwrap_err(), Error::Unknown);
}

#[tokio::test]
async fn a_node_that_has_moved_is_reached_at_its_new_address() {
    let rig = Rig::new();
    let Cluster { genesis, authority, nodes, token, .. } = &rig.cluster;
    let (&node, address) = nodes.last_key_value().unwrap();
    let network = Network::new(genesis.clone(), authority, &[(node, "127.0.0.1:1".into())].into());
    let network = network.unwrap();
    let member = Client::new(network.clone(), token).with_timeout(LONG).node(node);
    assert!(member.status().await.is_err());

    network.set_addresses(Default::default(), &[(node, address.clone())].into()).unwrap();
    assert_eq!(member.status().await.unwrap().node, node);
}

#[tokio::test]
async fn a_client_connects_to_a_name_again_while_dns_is_down() {
    let rig = Rig::new();
    let Cluster { genesis, authority, nodes, token, .. } = &rig.cluster;
    let (&node, address) = nodes.last_key_value().unwrap();
    let address: std::net::SocketAddr = address.parse().unwrap();
    let only_answer = std::sync::Mutex::new(Some(vec![address.ip()]));
    let resolver = kedge_client::Resolver::new(move |_| {
        only_answer.lock().unwrap().take().ok_or_else(|| std::io::Error::other("DNS is down"))
    });
    for _connection in 0..2 {
        let by_name = [(node, format!("node.test:{}", address.port()))].into();
        let network = Network::new(genesis.clone(), authority, &by_name).unwrap();
        network.set_resolver(resolver.clone());
        let member = Client::new(network, token).with_timeout(LONG).node(node);
        assert_eq!(member.status().await.unwrap().node, node);
    }
}

#[tokio::test]
async fn a_recalled_order_is_refused_at_once_unless_it_is_in_doubt() {
    for failure in [BEHIND.into(), Failure::Unknown] {
        let rig = Rig::new();
        rig.set_mood(member(0, 0), Mood::Fails(failure));
        let (pipeline, mut events) = rig.client.pipeline();
        let (order, deadline) = (transfer(0, 0, 2, 1), Instant::now() + LONG);
        let (orders, until) = (rig.signed(order), Stage::Acknowledged);
        pipeline.submit(Submission { tag: 0, orders, until, give_up: Some(deadline), deadline });
        rig.until(|world| !world.attempts.is_empty()).await;
        pipeline.recall(order.id());

        let event = events.recv().await.unwrap().remove(0);
        assert!(event.at < deadline);
        if failure == Failure::Unknown {
            assert_eq!((event.kind, event.last), (InDoubt, false));
            rig.world().relent();
            assert!(matches!(events.recv().await.unwrap()[0].kind, Acknowledged { .. }));
        } else {
            assert!(matches!((event.kind, event.last), (Refused(_), true)));
        }
    }
}
