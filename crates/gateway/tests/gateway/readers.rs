//! No number of tokens that can only read may stop a payment.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use futures_util::stream;
use kedge_api::proto::{self, ledger_client::LedgerClient, node_client::NodeClient};
use kedge_client::*;
use kedge_gateway::Settings;
use kedge_ledger::{testing::*, *};
use kedge_service::{Overload, Query, Refusal, Request};
use tokio::{task::JoinSet, time::sleep};
use tonic::{Code, Streaming};

use crate::{
    fake::{Mood, World},
    rig::*,
};

fn reader(rig: &Rig, id: u64) -> Token {
    let grant = Grant { id: 1000 + id, scope: Scope::Read };
    Token::issue(rig.ledger.genesis.id(), &rig.ledger.keys.operator(), grant)
}

fn showing<M>(token: impl std::fmt::Display, message: M) -> tonic::Request<M> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    request
}

/// Follows shard 1's feed at shard 0's leader, again and again until that is refused.
async fn grab_streams(rig: &Rig, token: &str) -> Vec<Streaming<proto::FeedPage>> {
    let (mut door, mut held) = (LedgerClient::new(rig.channel(member(0, 0))), Vec::new());
    let feed = proto::FeedRequest { shard: 1, from: None };
    loop {
        match door.follow_feed(showing(token, feed)).await {
            Ok(stream) => held.push(stream.into_inner()),
            Err(status) if status.code() == Code::ResourceExhausted => return held,
            Err(status) => panic!("{status}"),
        }
    }
}

/// Waits until one of a node's gauges passes `test`.
async fn until_gauge(rig: &Rig, node: NodeId, name: &str, test: impl Fn(u64, u64) -> bool) {
    let wait = async {
        loop {
            let gauge = rig.client.node(node).status().await.unwrap().gauges.get(name).unwrap();
            if test(gauge.used, gauge.limit) {
                return;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(LONG, wait).await.expect(name);
}

#[tokio::test]
async fn a_token_gets_no_second_share_by_another_spelling_or_by_being_forgotten() {
    let rig = Rig::with(Settings { streams: 8, ..Settings::default() });
    let token = reader(&rig, 0).to_string();
    let held = grab_streams(&rig, &token).await;
    assert_eq!(held.len(), 6);

    let (prefix, digits) = token.split_at("kedge_".len());
    assert!(grab_streams(&rig, &format!("{prefix}{}", digits.to_uppercase())).await.is_empty());

    let mut node = NodeClient::new(rig.channel(member(0, 0)));
    for id in 1..8000 {
        let status = proto::Question::try_from(&Request::Status).unwrap();
        node.ask(showing(reader(&rig, id), status)).await.unwrap();
    }
    assert!(grab_streams(&rig, &token).await.is_empty());
}

#[tokio::test]
async fn readers_who_hold_every_stream_do_not_stop_a_payment() {
    let rig = Rig::with(Settings { streams: 32, ..Settings::default() });
    let mut held = Vec::new();
    for id in 0..40 {
        held.extend(grab_streams(&rig, &reader(&rig, id).to_string()).await);
    }
    assert_eq!(held.len(), 32);
    rig.pay(transfer(0, 0, 2, 1)).await;
}

#[tokio::test]
async fn readers_who_fill_their_connection_leave_a_payer_who_shares_their_network_its_own() {
    let (rig, leader) = (Rig::new(), member(0, 0));
    rig.set_mood(leader, Mood::IgnoresReaders);
    // This is how a front door reaches other nodes.
    let Cluster { genesis, authority, nodes, token, .. } = &rig.cluster;
    let network = Network::new(genesis.clone(), authority, nodes).unwrap();
    let mut calls = JoinSet::new();
    for id in 0..1100 {
        let client = Client::new(network.clone(), &reader(&rig, id)).with_timeout(10 * LONG);
        calls.spawn(async move { client.node(leader).ask(Request::Account(account(0))).await });
    }
    until_gauge(&rig, leader, "gateway.reads.readers", |used, _| used >= 1024).await;

    let leader = Client::new(network, token).with_timeout(LONG).node(leader);
    leader.submit(&rig.ledger.pay(transfer(0, 0, 2, 1))).await.unwrap();
}

#[tokio::test]
async fn readers_who_fill_a_front_door_do_not_stop_a_payment_or_its_nonce_passing_through() {
    let rig = Rig::with(Settings { forwarded_calls: 8, reads: 8, ..Settings::default() });
    let (door, mut calls) = (member(1, 4), JoinSet::new());
    (0..SEATS).for_each(|seat| rig.set_mood(member(0, seat), Mood::IgnoresReaders));
    for id in 0..8 {
        let (token, mut door) = (reader(&rig, id), LedgerClient::new(rig.channel(door)));
        calls.spawn(async move {
            loop {
                drop(door.get_account(showing(&token, proto::AccountRequest::default())).await);
            }
        });
    }
    let is_full = |used, limit| used == limit;
    until_gauge(&rig, door, "gateway.forwarded_calls.readers", is_full).await;
    for seat in 0..SEATS {
        until_gauge(&rig, member(0, seat), "gateway.reads.readers", is_full).await;
    }

    let mut door = LedgerClient::new(rig.channel(door));
    let payer = door.get_account(rig.authorized(proto::AccountRequest::default())).await.unwrap();
    let orders = Some((&rig.named(transfer(0, payer.into_inner().nonce, 2, 1))).into());
    door.pay(rig.authorized(proto::PayRequest { orders, ..Default::default() })).await.unwrap();
    assert_eq!(rig.balance(2), FUNDS + 1);
}

#[tokio::test]
async fn readers_give_up_their_connections_to_a_payer_and_never_the_other_way_round() {
    let rig =
        Rig::with(Settings { connections: 4, plain_on_loopback: true, ..Settings::default() });
    let connect = |token: Token| {
        let mut socket = TcpStream::connect(&rig.cluster.nodes[&member(0, 0)]).unwrap();
        socket.set_read_timeout(Some(LONG)).unwrap();
        write!(socket, "GET /livez HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n").unwrap();
        assert!(socket.read(&mut [0; 1024]).unwrap() > 0);
        socket
    };
    let mut held = Vec::new();
    let mut crowd = async |ids| {
        for id in ids {
            let node = rig.client_with(reader(&rig, id)).node(member(0, 0));
            node.status().await.unwrap();
            held.push((node, connect(reader(&rig, id))));
        }
    };
    crowd(0..8).await;
    rig.pay(transfer(0, 0, 2, 1)).await;

    let mut node = NodeClient::new(rig.channel(member(0, 0)));
    let (asks, outgoing) = tokio::sync::mpsc::channel(1);
    let outgoing = tokio_stream::wrappers::ReceiverStream::new(outgoing);
    let mut answers = node.exchange(rig.authorized(outgoing)).await.unwrap().into_inner();
    crowd(8..16).await;
    let submit =
        proto::asks::Submit { id: 0, orders: Some((&rig.signed(transfer(0, 1, 2, 1))).into()) };
    asks.send(proto::Asks { submissions: vec![submit], ..Default::default() }).await.unwrap();
    while answers.message().await.unwrap().unwrap().items.is_empty() {}
    assert_eq!(rig.balance(2), FUNDS + 2);
}

#[tokio::test]
async fn replies_that_a_reader_leaves_unread_count_against_the_readers_memory() {
    let rig = Rig::new();
    let accounts = vec![account(0); kedge_service::MAX_ACCOUNTS];
    let request = Request::Query(Query::AccountsAt { height: Height(0), accounts });
    let question = proto::Question::try_from(&request).unwrap();
    // A caller that never looks at a reply gives the node no window in which to send it.
    let endpoint = rig.endpoint(member(0, 0)).initial_stream_window_size(1);
    let mut node = tonic::client::Grpc::new(endpoint.connect_lazy());
    let mut unread = Vec::<Streaming<proto::Reply>>::new();
    for id in 0..20 {
        let (path, codec) =
            ("/kedge.v1.Node/Ask".parse().unwrap(), tonic_prost::ProstCodec::default());
        node.ready().await.unwrap();
        let call = node.server_streaming(showing(reader(&rig, id), question.clone()), path, codec);
        unread.push(call.await.unwrap().into_inner());
    }
    // Each reply is of more than one page.
    until_gauge(&rig, member(0, 0), "gateway.pages.readers", |used, _| used >= 2 * 20).await;
    drop(unread);
    until_gauge(&rig, member(0, 0), "gateway.pages.readers", |used, _| used == 0).await;
}

#[tokio::test]
async fn a_reader_can_take_no_place_among_those_who_wait_for_payments() {
    let rig = Rig::new();
    let (token, mut node) = (reader(&rig, 0), NodeClient::new(rig.channel(member(0, 0))));
    let exchange = node.exchange(showing(&token, stream::pending())).await.map(drop);
    let relay = node.relay(showing(&token, stream::pending())).await.map(drop);
    let ticket = Ticket { source: shard(1), destination: shard(0), sequence: Sequence(0) };
    let question = proto::Question::try_from(&Request::AwaitDelivery(ticket)).unwrap();
    let wait = node.ask(showing(&token, question)).await.map(drop);
    let lookup = Request::Keys(kedge_service::KeyLookup { keys: Vec::new(), fresh: false });
    let question = proto::Question::try_from(&lookup).unwrap();
    let lookup = node.ask(showing(&token, question)).await.map(drop);
    for result in [exchange, relay, wait, lookup] {
        assert_eq!(Error::in_status(&result.unwrap_err()), Some(Error::Forbidden(Scope::Pay)));
    }
}

#[tokio::test]
async fn a_payer_whose_stream_is_refused_is_told_why() {
    let rig = Rig::with(Settings { streams: 0, ..Settings::default() });
    let client = rig.connected().await.with_patience(SHORT);
    let fates = client.submit(rig.signed(transfer(0, 0, 2, 1)), Stage::Acknowledged).await;
    let [Fate::Refused(Error::Refused(refusal))] = fates[..] else { panic!("{fates:?}") };
    assert!(matches!(refusal, Refusal::Overloaded { cause: Overload::Queue, .. }), "{refusal}");
}

#[tokio::test]
async fn a_search_is_asked_of_three_members_at_most_and_they_hear_when_its_caller_has_gone() {
    let rig = Rig::new();
    (0..SEATS).for_each(|seat| rig.set_mood(member(0, seat), Mood::Hoards));
    let client = rig.client_with(reader(&rig, 0));
    // The client also asks nodes for the roster, whenever one has not answered in time.
    let is_wanted = |(_, call): &&(_, kedge_gateway::Call)| {
        let is_search = matches!(call.request, Request::Query(Query::Statement { .. }));
        is_search && call.responder.is_of_reader() && !call.responder.is_abandoned()
    };
    let wanted = |world: &World| {
        let wanted = world.hoard.iter().filter(is_wanted).count();
        assert!(wanted <= 3, "{wanted} members search at once");
        wanted
    };
    let watch = async {
        rig.until(|world| wanted(world) == 3).await;
        // A fourth member would be asked a second after the third.
        let end = Instant::now() + SHORT;
        rig.until(|world| wanted(world) == 3 && Instant::now() >= end).await;
    };
    tokio::select! {
        _ = client.statement(account(0), Place::default(), 1) => panic!("no member answered"),
        () = watch => {}
    }
    rig.until(|world| world.hoard.iter().all(|(_, call)| call.responder.is_abandoned())).await;
}

/// Word of a timeout travels on the stream ahead of the next call but one, however busy the machine.
/// Only waiting for it would prove nothing, since an idle stream is closed, which abandons every call.
#[tokio::test]
async fn a_leader_hears_when_the_caller_of_a_resend_has_timed_out() {
    let rig = Rig::new();
    let order = with_reference(transfer(0, 0, 2, 1));
    rig.pay(order).await;
    rig.set_mood(member(0, 0), Mood::Hoards);
    let mut door = LedgerClient::new(rig.channel(member(1, 4)));
    let (mut arrived, mut tries) = (0, 0..120);
    while arrived < 10 {
        assert!(tries.next().is_some(), "only {arrived} calls reached the leader");
        let orders = Some((&rig.signed(order)).into());
        let resend = proto::PayRequest { orders, timeout_ms: 500, ..Default::default() };
        door.pay(rig.authorized(resend)).await.unwrap_err();
        let world = rig.world();
        let calls = world.hoard.iter().map(|(_, call)| call);
        let resends = Vec::from_iter(calls.filter(|it| matches!(it.request, Request::Submit(_))));
        let wanted = resends.iter().filter(|it| !it.responder.is_abandoned()).count();
        assert!(wanted <= 2, "the leader would search on");
        arrived = resends.len();
    }
    rig.until(|world| world.hoard.iter().all(|(_, call)| call.responder.is_abandoned())).await;
}
