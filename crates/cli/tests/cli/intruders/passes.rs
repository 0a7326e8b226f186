//! What a node can do with what Kedge's own clients show it.

use std::{collections::BTreeSet, net::TcpListener};

use kedge_api::{
    Audience, Freshness,
    proto::{self, ledger_client::LedgerClient, node_client::NodeClient},
};
use kedge_client::{Ask, Fate, Stage};
use kedge_ledger::{
    Input,
    testing::{account, transfer},
};
use kedge_service::{Reply, Request};

use super::{nodes::Impostor, *};
use crate::common::PATIENCE;

const MISUSED: Option<Error> = Some(Error::Token(TokenError::Misused));

fn refusal<T>(answer: tonic::Result<T>) -> Option<Error> {
    answer.err().map(|it| Error::in_status(&it).unwrap())
}

fn ask(dev: &Dev, node: &str, shown: &impl Display, request: &Request) -> Option<Error> {
    let question = showing(shown, proto::Question::try_from(request).unwrap());
    let ask = async { NodeClient::new(channel(dev, node)).ask(question).await };
    refusal(Runtime::new().unwrap().block_on(ask))
}

fn pass(dev: &Dev, audience: Audience, freshness: Freshness) -> String {
    let cluster = dev.cluster();
    cluster.token.pass(cluster.genesis.id(), audience, freshness).to_string()
}

/// U26. The thief has a verifier and a member.
#[test]
fn nothing_that_a_node_is_shown_opens_another() {
    let (dev, thief) = (Dev::start(&["--shards", "1", "--verifiers", "1"]), Impostor::default());
    let _running = ["verifier-5", "shard-0-4"].map(|node| thief.take_over(&dev, node));
    dev.kedge(&["status"]).output().unwrap();
    let (token, read) = (issue(&dev, "pay", 7), Request::Account(account(1)));
    as_holder(&dev, &token, async |client| client.status().await);

    let shown = BTreeSet::from_iter(thief.shown.lock().unwrap().iter().map(|it| it.0.clone()));
    assert!(shown.len() >= 4, "each of two tokens called two nodes");
    for shown in &shown {
        assert_eq!(ask(&dev, "shard-0-0", shown, &read), MISUSED);
        assert_eq!(ask(&dev, "shard-0-0", shown, &Request::Roster), MISUSED);
        assert_eq!(ask(&dev, "main-0", shown, &Request::Status), MISUSED);
        let question = showing(shown, proto::AccountRequest { account: 1 });
        let front =
            async { LedgerClient::new(channel(&dev, "main-0")).get_account(question).await };
        assert_eq!(refusal(Runtime::new().unwrap().block_on(front)), MISUSED);
    }
}

#[test]
fn a_pass_that_is_not_of_these_minutes_must_answer_a_challenge_of_that_very_node() {
    let dev = Dev::start(&["--shards", "1"]);
    let Freshness::Minute(now) = Freshness::now() else { unreachable!() };
    let ask = |node: &str, freshness| {
        let pass = pass(&dev, Audience::Node(node.parse().unwrap()), freshness);
        ask(&dev, node, &pass, &Request::Status)
    };
    let challenge_of = |node, freshness| match ask(node, freshness) {
        Some(Error::Token(TokenError::Stale { challenge, is_onward: false })) => challenge,
        other => panic!("{freshness:?} got {other:?}"),
    };
    assert_eq!(ask("shard-0-0", Freshness::Minute(now)), None);
    for minute in [0, now - 6, now + 60, u64::MAX] {
        let answer = Freshness::Challenge(challenge_of("shard-0-0", Freshness::Minute(minute)));
        assert_eq!(ask("shard-0-0", answer), None);
        challenge_of("shard-0-1", answer);
    }

    let answer = Freshness::Challenge(challenge_of("shard-0-0", Freshness::Minute(0)));
    dev.node("shard-0-0").kill();
    let _again = dev.node("shard-0-0").restart();
    assert!(soon(|| status(&dev, "shard-0-0").is_ok()));
    challenge_of("shard-0-0", answer);
}

#[test]
fn a_follower_relays_with_a_pass_that_reads_nothing() {
    let dev = Dev::start(&["--shards", "1"]);
    let (leader, follower) = leader_and_follower(&dev);
    let (token, node) = (dev.cluster().token, follower.parse().unwrap());
    let payment = |nonce| Input::Orders(signed(&dev, transfer(5, nonce, 6, 1)));
    let answers = as_holder(&dev, &token, async |client| {
        let by_call = client.node(node).pass_on(&payment(0)).await;
        let (tell, mut heard) = tokio::sync::mpsc::unbounded_channel();
        let link = client
            .node(node)
            .link(move |it| it.answers.into_iter().for_each(|it| _ = tell.send(it)));
        link.send([(1, Ask::PassOn(payment(1)))].into_iter());
        [by_call, heard.recv().await.unwrap().1]
    });
    assert!(answers.iter().all(|it| matches!(it, Ok(Reply::Orders(_)))), "{answers:?}");

    let onward = pass(&dev, Audience::LeaderOf(node), Freshness::now());
    assert_eq!(ask(&dev, &leader, &onward, &Request::Account(account(5))), MISUSED);
    assert_eq!(ask(&dev, "main-0", &onward, &Request::Roster), MISUSED);
}

#[test]
fn a_client_that_cannot_reach_the_leader_pays_through_a_follower() {
    let dev = Dev::start(&["--shards", "1"]);
    let (mut cluster, (leader, _)) = (dev.cluster(), leader_and_follower(&dev));
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.nodes.insert(leader.parse().unwrap(), deaf.local_addr().unwrap().to_string());
    let pay = async {
        let client = Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
        let orders = signed(&dev, transfer(5, 0, 6, 1));
        client.with_patience(PATIENCE).submit(orders, Stage::Final).await
    };
    let fates = Runtime::new().unwrap().block_on(pay);
    assert!(matches!(fates[..], [Fate::Acknowledged(_)]), "{fates:?}");
}
