//! Somebody who has one node's folder.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use futures_util::stream::BoxStream;
use kedge_api::proto::{self, ledger_client::LedgerClient, node_server};
use kedge_ledger::{
    BUCKETS, BucketMap, Epoch, Format, Generation, Height, Home,
    testing::{shard, transfer},
};
use kedge_node::Addresses;
use kedge_proof::Span;
use kedge_service::{Query, Reply, Request};
use kedge_wire::{Message, ToShard, ToVerifier};
use tonic::{
    Response, Streaming,
    transport::{Identity, Server, ServerTlsConfig},
};

use super::*;
use crate::common::{Process, eventually, kedge};

/// Serves a node's client port in its place.
#[derive(Clone, Default)]
pub(crate) struct Impostor {
    /// All that it has been asked, and with which token or pass.
    pub(crate) shown: Arc<Mutex<Vec<(String, proto::Question)>>>,
    /// What it wants signed with each question.
    challenge: Arc<Mutex<Option<u64>>>,
    /// What it says when it is asked for its map, and for its status. It refuses all else.
    map: Option<BucketMap>,
    pub(crate) status: Option<Status>,
    has_given_map: Arc<AtomicBool>,
}

impl Impostor {
    pub(crate) fn demand(&self, challenge: u64) {
        *self.challenge.lock().unwrap() = Some(challenge);
    }

    /// It lasts as long as the runtime that it gives.
    pub(crate) fn take_over(&self, dev: &Dev, node: &str) -> Runtime {
        dev.node(node).kill();
        self.listen_as(dev, node)
    }

    pub(crate) fn listen_as(&self, dev: &Dev, node: &str) -> Runtime {
        let file = |name| fs::read(dev.path().join("nodes").join(node).join(name)).unwrap();
        let identity = Identity::from_pem(file("certificate.pem"), file("tls.key"));
        let address = dev.cluster().nodes[&node.parse().unwrap()].parse().unwrap();
        let mut server = Server::builder().tls_config(ServerTlsConfig::new().identity(identity));
        let router =
            server.as_mut().unwrap().add_service(node_server::NodeServer::new(self.clone()));
        let runtime = Runtime::new().unwrap();
        runtime.spawn(router.serve(address));
        eventually("the impostor listens", || TcpStream::connect(address).ok());
        runtime
    }
}

type Answer<T> = tonic::Result<Response<T>>;
type Asks = tonic::Request<Streaming<proto::Asks>>;

fn no<T>() -> Answer<T> {
    Err(tonic::Status::unavailable("no"))
}

#[tonic::async_trait]
impl node_server::Node for Impostor {
    type ExchangeStream = BoxStream<'static, tonic::Result<proto::Answers>>;
    type RelayStream = Self::ExchangeStream;
    type DownloadStream = BoxStream<'static, tonic::Result<proto::Part>>;

    async fn ask(&self, request: tonic::Request<proto::Question>) -> Answer<proto::Reply> {
        let header = request.metadata().get("authorization").and_then(|it| it.to_str().ok());
        let token = header.and_then(|it| it.strip_prefix("Bearer ")).map(String::from);
        let question = request.into_inner();
        self.shown.lock().unwrap().extend(token.map(|token| (token, question.clone())));
        let challenge = *self.challenge.lock().unwrap();
        if let Some(challenge) = challenge.filter(|_| question.signature.is_empty()) {
            return Err(Error::from(TokenError::Unsigned { challenge }).into());
        }
        let reply = match Request::try_from(question) {
            Ok(Request::Query(Query::Map(_))) => {
                self.has_given_map.store(true, Ordering::Relaxed);
                self.map.clone().map(|map| Reply::Map { map, populations: vec![0; BUCKETS] })
            }
            Ok(Request::Status) => self.status.clone().map(|it| Reply::Status(it.into())),
            _ => None,
        };
        reply.map_or_else(no, |reply| Ok(Response::new(reply.try_into().unwrap())))
    }

    async fn exchange(&self, _: Asks) -> Answer<Self::ExchangeStream> {
        no()
    }

    async fn relay(&self, _: Asks) -> Answer<Self::RelayStream> {
        no()
    }

    async fn submit(&self, _: tonic::Request<proto::Submission>) -> Answer<proto::Reply> {
        no()
    }

    async fn download(&self, _: tonic::Request<proto::Question>) -> Answer<Self::DownloadStream> {
        no()
    }
}

#[test]
fn a_verifier_cannot_give_two_machines_of_a_seat_one_generation() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let mut lie = status(&dev, "shard-0-1").unwrap();
    lie.seated_generations[4] = Generation(u64::MAX);
    let verifier = Impostor { status: Some(lie), ..Impostor::default() };
    let _lying = verifier.take_over(&dev, "verifier-5");
    dev.node("shard-0-4").kill();
    let [first, second] = [(); 2].map(|()| replace_with_fence(&dev, "shard-0-4"));
    assert!(first < second, "each is said to fence the last, and they are {first} and {second}");
}

#[test]
fn a_colleague_cannot_use_up_the_generations_of_a_seat() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut lie = status(&dev, "shard-0-1").unwrap();
    (lie.seated_generations[4], lie.leading) = (Generation(u64::MAX), false);
    let colleague = Impostor { status: Some(lie), ..Impostor::default() };
    let _lying = colleague.take_over(&dev, "shard-0-1");
    dev.node("shard-0-4").kill();
    let [first, second] = [(); 2].map(|()| replace_with_fence(&dev, "shard-0-4"));
    assert!(first < second, "each is said to fence the last, and they are {first} and {second}");
}

#[test]
fn the_certificate_of_a_replaced_machine_is_good_for_nothing() {
    let (dev, name) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let old = Impostor { status: Some(status(&dev, name).unwrap()), ..Impostor::default() };
    let path = |file| dev.path().join("nodes").join(name).join(file);
    let stolen = ["certificate.pem", "tls.key"].map(|it| (path(it), fs::read(path(it)).unwrap()));
    dev.node(name).kill();
    replace_with_fence(&dev, name);
    stolen.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let _running = old.listen_as(&dev, name);
    assert!(status(&dev, name).is_err(), "a client believes a machine that has been replaced");
}

/// Gives the new machine's generation.
pub(crate) fn replace_with_fence(dev: &Dev, node: &str) -> u64 {
    eventually("a leader lets it be replaced", || {
        let mut replace = kedge(["replace", "--node", node, "--dir"]);
        replace.arg(dev.path()).output().unwrap().status.success().then_some(())
    });
    kedge_node::read_generation(&dev.path().join("nodes").join(node)).unwrap().0
}

/// PR33. The liar claims every bucket for its own shard, at an epoch that no true one outranks.
#[test]
fn one_liar_cannot_falsify_the_map_that_a_front_door_gives() {
    let dev = Dev::start(&["--shards", "3", "--verifiers", "1"]);
    let map = BucketMap(Arc::new([Home { shard: shard(1), epoch: Epoch(1 << 40) }; BUCKETS]));
    let liar = Impostor { map: Some(map), ..Impostor::default() };
    let (_lying, runtime) = (liar.take_over(&dev, "shard-1-0"), Runtime::new().unwrap());
    // So the door cannot do without shard 1.
    (0..5).for_each(|seat| dev.node(&format!("shard-2-{seat}")).kill());
    dev.node("verifier-5").kill();
    let truth = Vec::from_iter((0..BUCKETS as u32).map(|bucket| bucket % 3));
    // At each start, a door picks the member of each shard that it will ask first.
    eventually("the door asks the liar", || {
        let _running = dev.node("verifier-5").restart();
        let mut door = runtime.block_on(async { LedgerClient::new(channel(&dev, "verifier-5")) });
        let found = runtime.block_on(door.describe(authorized(&dev, proto::DescribeRequest {})));
        assert!(found.ok()?.into_inner().bucket_shards == truth, "the door gives the liar's map");
        liar.has_given_map.load(Ordering::Relaxed).then_some(())
    });
}

/// A front door is such a client too, and hears a map from one member when a home is silent.
#[test]
fn a_false_map_does_not_stop_a_client_that_has_believed_it_once_the_liar_has_gone() {
    let dev = Dev::start(&["--shards", "2"]);
    let map = BucketMap(Arc::new([Home { shard: shard(1), epoch: Epoch(1 << 40) }; BUCKETS]));
    let liar = Impostor { map: Some(map.clone()), ..Impostor::default() };
    let (lying, runtime) = (liar.take_over(&dev, "shard-1-0"), Runtime::new().unwrap());
    let misled = || {
        let client = runtime.block_on(async { Client::connect(&dev.cluster()).unwrap() });
        drop(runtime.block_on(client.holdings(shard(1))));
        (client.map() == map).then_some(client)
    };
    let [payer, reader] = [(); 2].map(|()| eventually("a client asks the liar", misled));
    drop(lying);
    let _honest = dev.node("shard-1-0").restart();
    succeed(&mut dev.command_line("wait"));

    let orders = signed(&dev, transfer(2, 0, 4, 5));
    let pay = async || payer.submit(orders.clone(), kedge_client::Stage::Acknowledged).await;
    let is_paid = || matches!(runtime.block_on(pay())[..], [kedge_client::Fate::Acknowledged(_)]);
    assert!(soon(is_paid), "it cannot pay");
    runtime.block_on(reader.account(kedge_ledger::testing::account(4))).unwrap();
}

#[test]
fn a_false_map_does_not_stop_an_honest_front_door_once_the_liar_has_gone() {
    let dev = Dev::start(&["--shards", "2", "--verifiers", "1"]);
    let map = BucketMap(Arc::new([Home { shard: shard(1), epoch: Epoch(1 << 40) }; BUCKETS]));
    let liar = Impostor { map: Some(map), ..Impostor::default() };
    let (lying, runtime) = (liar.take_over(&dev, "shard-1-0"), Runtime::new().unwrap());
    let connect = || runtime.block_on(async { LedgerClient::new(channel(&dev, "verifier-5")) });
    dev.node("verifier-5").kill();
    // At each start, a door picks the member of each shard that it will ask first.
    let _door = eventually("the door asks the liar", || {
        let (running, mut door) = (dev.node("verifier-5").restart(), connect());
        for _ in 0..3 {
            runtime.block_on(door.describe(authorized(&dev, proto::DescribeRequest {}))).unwrap();
            thread::sleep(Duration::from_millis(500));
        }
        liar.has_given_map.load(Ordering::Relaxed).then_some(running)
    });
    drop(lying);
    let _honest = dev.node("shard-1-0").restart();
    succeed(&mut dev.command_line("wait"));

    // Even accounts live on shard 0, all of whose members are honest.
    let mut order = transfer(2, 0, 4, 5);
    order.reference = "rent".parse().unwrap();
    let orders = Some((&signed(&dev, order)).into());
    let (request, mut paid) = (proto::PayRequest { orders, ..Default::default() }, Ok(()));
    soon(|| {
        paid = runtime.block_on(connect().pay(authorized(&dev, request.clone()))).map(drop);
        paid.is_ok()
    });
    let payee = authorized(&dev, proto::AccountRequest { account: 4 });
    let read = runtime.block_on(connect().get_account(payee)).map(drop);
    assert_eq!([paid, read].map(|it| it.err().map(|it| it.message().to_owned())), [None, None]);
}

#[test]
fn a_replaced_machine_cannot_take_its_seat_back() {
    let (dev, name) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let (folder, old) = (dev.path().join("nodes").join(name), dev.path().join("old"));
    succeed(Command::new("cp").arg("-r").arg(&folder).arg(&old));
    dev.node(name).kill();
    let start = |folder: &std::path::Path, data: &str, flags: &[String]| {
        let mut command = kedge(["node", "--config"]);
        command.arg(folder).arg("--data").arg(dev.path().join(data)).args(flags);
        Process(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let seated = replace_with_fence(&dev, name);
    let _new = start(&folder, "new-data", &[]);
    succeed(&mut dev.command_line(&format!("wait {name}")));

    // All that the old machine's holder has to do is to write a larger number, and start it.
    fs::write(old.join("generation"), format!("{}\n", seated + 1)).unwrap();
    let address: SocketAddr = dev.cluster().nodes[&name.parse().unwrap()].parse().unwrap();
    let listen = |(port, offset)| {
        let free = address.port() / 64 * 64 + offset;
        ["--set".into(), format!("listen.{port}=\"127.0.0.1:{free}\"")]
    };
    let _old = start(&old, "old-data", [("peers", 62), ("clients", 63)].map(listen).as_flattened());

    let generation = || status(&dev, "shard-0-0").unwrap().seated_generations[4].0;
    if soon(|| generation() != seated) {
        let is_retired = || status(&dev, name).unwrap().readiness.to_string() == "replaced";
        panic!("the old machine has the seat; the new one has stopped: {}", soon(is_retired));
    }
}

type Link = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

/// Announces a message of `length_bytes` on a link of this kind of traffic.
fn announce_frame(dev: &Dev, from: &str, traffic: u8, length_bytes: u32) -> Link {
    announce_frame_to(dev, from, "shard-0-0", traffic, length_bytes)
}

fn announce_frame_to(
    dev: &Dev,
    from: &str,
    to: &'static str,
    traffic: u8,
    length_bytes: u32,
) -> Link {
    let peers = fs::read_to_string(dev.path().join("nodes").join(from).join("peers.toml"));
    let addresses: Addresses = toml::from_str(&peers.unwrap()).unwrap();
    let socket = TcpStream::connect(&addresses.peers[&to.parse().unwrap()]).unwrap();
    socket.set_write_timeout(Some(Duration::from_secs(3))).unwrap();
    let mut link = rustls::StreamOwned::new(dev.tls(from, to), socket);
    // The node's own hello will do: the version, the ledger, an instance, and then the traffic.
    let mut hello = [0; 2 + 32 + 8 + 1 + 8 + 40 + 8];
    link.read_exact(&mut hello).unwrap();
    hello[42] = traffic;
    link.write_all(&[&hello[..], &length_bytes.to_le_bytes()].concat()).unwrap();
    link
}

fn send_zeros(link: &mut Link, length_bytes: u32) -> std::io::Result<u64> {
    std::io::copy(&mut std::io::repeat(0).take(length_bytes.into()), link)
}

/// Sends all but a byte of such a message.
fn send_most_of_a_frame(dev: &Dev, from: &str, traffic: u8, length_bytes: u32) -> Link {
    let mut link = announce_frame(dev, from, traffic, length_bytes);
    // The node is free to hang up.
    let _ = send_zeros(&mut link, length_bytes - 1);
    link
}

#[test]
fn a_colleague_that_is_slow_with_a_large_frame_does_not_keep_another_waiting() {
    let dev = Dev::start(&["--shards", "1"]);
    ["shard-0-3", "shard-0-4"].into_iter().for_each(|node| dev.node(node).kill());
    let mut slow = announce_frame(&dev, "shard-0-3", 2, 640 << 20);
    slow.sock.set_write_timeout(Some(SOON)).unwrap();
    // No socket holds so much, so the node has begun to read it.
    send_zeros(&mut slow, 40 << 20).unwrap();
    thread::spawn(move || {
        while send_zeros(&mut slow, 64 << 10).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
    let mut brisk = announce_frame(&dev, "shard-0-4", 2, 64 << 20);
    brisk.sock.set_write_timeout(Some(SOON)).unwrap();
    let sending = thread::spawn(move || send_zeros(&mut brisk, 63 << 20));
    assert!(soon(|| sending.is_finished()), "it waits for the slow one");
    sending.join().unwrap().unwrap();
}

/// Has a second member of shard 0 tell `main-0` that their proofs can have the greatest length.
fn bear_out_long_proofs(dev: &Dev) {
    ["shard-0-1", "shard-0-2"].into_iter().for_each(|member| announce_a_long_proof(dev, member));
}

fn announce_a_long_proof(dev: &Dev, member: &str) {
    let mut link = announce_frame_to(dev, member, "main-0", 2, 640 << 20);
    link.sock.set_write_timeout(Some(SOON)).unwrap();
    // No socket holds so much, so the node has read the length.
    send_zeros(&mut link, 40 << 20).unwrap();
}

/// A colleague passes over so long a frame, and takes no turn for it. A verifier reads it.
#[test]
fn a_member_that_is_slow_with_a_large_proof_does_not_keep_another_waiting() {
    let dev = Dev::start(&["--shards", "1"]);
    ["shard-0-3", "shard-0-4"].into_iter().for_each(|node| dev.node(node).kill());
    bear_out_long_proofs(&dev);
    let mut slow = announce_frame_to(&dev, "shard-0-3", "main-0", 2, 640 << 20);
    slow.sock.set_write_timeout(Some(SOON)).unwrap();
    // No socket holds so much, so the node has begun to read it.
    send_zeros(&mut slow, 40 << 20).unwrap();
    thread::spawn(move || {
        while send_zeros(&mut slow, 64 << 10).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
    let mut brisk = announce_frame_to(&dev, "shard-0-4", "main-0", 2, 64 << 20);
    brisk.sock.set_write_timeout(Some(SOON)).unwrap();
    let sending = thread::spawn(move || send_zeros(&mut brisk, 63 << 20));
    assert!(soon(|| sending.is_finished()), "it waits for the slow one");
    sending.join().unwrap().unwrap();
}

#[test]
fn half_sent_frames_of_a_verifier_hold_little_memory_at_a_member() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    dev.node("verifier-5").kill();
    assert_grows_by_less(&dev, "shard-0-0", 300, || {
        let links = [(0, 32), (0, 32), (1, 32), (1, 32), (2, 640), (2, 640)];
        links.map(|(traffic, mib)| send_most_of_a_frame(&dev, "verifier-5", traffic, mib << 20))
    });
}

/// One message of the largest size is needed. Two at once, from one colleague, are not.
#[test]
fn half_sent_frames_of_a_colleague_hold_one_large_message_at_most() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    assert_grows_by_less(&dev, "shard-0-0", 1000, || {
        [(); 2].map(|()| send_most_of_a_frame(&dev, "shard-0-4", 2, 640 << 20))
    });
}

/// The same where frames of the largest size are kept.
#[test]
fn half_sent_proofs_of_a_member_hold_one_large_message_at_most() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    bear_out_long_proofs(&dev);
    assert_grows_by_less(&dev, "main-0", 1000, || {
        [(); 2].map(|()| {
            let mut link = announce_frame_to(&dev, "shard-0-4", "main-0", 2, 640 << 20);
            // The node is free to hang up.
            let _ = send_zeros(&mut link, (640 << 20) - 1);
            link
        })
    });
}

#[test]
fn a_half_sent_frame_of_a_colleague_holds_less_than_a_members_budget() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    assert_grows_by_less(&dev, "shard-0-0", 400, || {
        let mut link = announce_frame(&dev, "shard-0-4", 2, 640 << 20);
        link.sock.set_write_timeout(Some(SOON)).unwrap();
        // A node that hangs up has held what it had read until then.
        let _ = send_zeros(&mut link, 480 << 20);
        link
    });
}

/// Sends `to` whole messages on one link for bulk. Each is its head, and then so many zeros.
fn send_whole(dev: &Dev, to: &'static str, messages: impl Iterator<Item = (Vec<u8>, u32)>) {
    let mut link: Option<Link> = None;
    for (head, zeros) in messages {
        let mut head = [&head[..head.len() - 4], &zeros.to_le_bytes()].concat();
        // A frame's version says the level of its sender.
        head[0] += kedge_ledger::Level::highest().steps();
        let length_bytes = head.len() as u32 + zeros;
        if let Some(link) = &mut link {
            link.write_all(&length_bytes.to_le_bytes()).unwrap();
        }
        let link =
            link.get_or_insert_with(|| announce_frame_to(dev, "shard-0-4", to, 2, length_bytes));
        link.sock.set_write_timeout(Some(4 * SOON)).unwrap();
        link.write_all(&head).unwrap();
        send_zeros(link, zeros).unwrap();
    }
}

/// No block has been sealed, so no segment is expected.
#[test]
fn whole_segments_of_a_colleague_hold_less_than_a_members_budget() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    let segment = |(start, mib): (u32, u32)| {
        let (height, span) = (Height(9), Span { start, end: start + 1 });
        (
            Message::from(ToShard::Segment { height, span, bytes: <_>::default() }).encode(),
            mib << 20,
        )
    };
    assert_grows_by_less(&dev, "shard-0-0", 400, || {
        send_whole(&dev, "shard-0-0", (0..).zip([95, 95, 60, 95, 95, 250, 1]).map(segment));
    });
}

#[test]
fn a_verifier_holds_one_large_proof_of_a_member_at_a_time() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    bear_out_long_proofs(&dev);
    let proof = |height| ToVerifier { height: Height(height), proof: <_>::default() };
    assert_grows_by_less(&dev, "main-0", 400, || {
        send_whole(&dev, "main-0", (1..4).map(|it| (Message::from(proof(it)).encode(), 250 << 20)));
    });
}

#[test]
fn a_verifier_holds_no_whole_proof_whose_length_only_one_member_claims() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    let proof = |height| ToVerifier { height: Height(height), proof: <_>::default() };
    assert_grows_by_less(&dev, "main-0", 200, || {
        let sizes = (1..).zip([95, 250, 250, 1]);
        send_whole(
            &dev,
            "main-0",
            sizes.map(|(it, mib)| (Message::from(proof(it)).encode(), mib << 20)),
        );
    });
}

#[test]
fn two_members_cannot_make_a_verifier_hold_more_of_a_proof_than_their_blocks_can_need() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    announce_a_long_proof(&dev, "shard-0-2");
    assert_grows_by_less(&dev, "main-0", 400, || {
        let mut link = announce_frame_to(&dev, "shard-0-4", "main-0", 2, 640 << 20);
        link.sock.set_write_timeout(Some(SOON)).unwrap();
        let _ = send_zeros(&mut link, 480 << 20);
        link
    });
}

/// No other member has needed so long a proof.
#[test]
fn a_verifier_holds_no_more_of_a_proof_than_its_block_can_need() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.node("shard-0-4").kill();
    assert_grows_by_less(&dev, "main-0", 400, || {
        let mut link = announce_frame_to(&dev, "shard-0-4", "main-0", 2, 640 << 20);
        link.sock.set_write_timeout(Some(SOON)).unwrap();
        let _ = send_zeros(&mut link, 480 << 20);
        link
    });
}
