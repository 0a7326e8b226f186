//! A network that can be cut, which needs no privileges.
//!
//! Each node, and the clients, are told of their own address for every other node, behind which is
//! a relay in this process. No byte passes between two processes any other way. A connection between
//! peers carries messages only from the one that dialled it, so cutting one link is a one-way cut.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use kedge_ledger::NodeId;
use kedge_node::Addresses;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{self, Runtime},
    sync::watch,
    time::sleep,
};

use super::fleet::Fleet;

const BUFFER_BYTES: usize = 16 << 10;
const LAG: Duration = Duration::from_millis(40);

/// Who dials a link.
#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dialler {
    Node(NodeId),
    #[display("the clients")]
    Clients,
}

/// What a link does with what it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Whole,
    /// It passes bytes on late, and few at a time.
    Slow,
    /// It passes nothing either way, and says nothing. What it holds arrives once it is mended.
    Silent,
    /// It passes what the dialler sends, and holds the answers.
    Deaf,
    /// It closes every connection, so both ends know, and what it held is lost.
    Closed,
}

/// The condition of each link, by who dials it and whom.
pub(crate) type Links = Arc<BTreeMap<(Dialler, NodeId), watch::Sender<Condition>>>;

pub(crate) struct Network {
    links: Links,
    /// The relays have threads of their own, so that busy clients delay no heartbeat.
    runtime: Option<Runtime>,
}

impl Network {
    /// Starts the relays and rewrites the nodes' address files. Gives the addresses for clients.
    pub(crate) fn interpose(fleet: &Fleet) -> Result<(Self, BTreeMap<NodeId, String>)> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let handle = runtime.handle().clone();
        let mut network = Self { links: Links::default(), runtime: Some(runtime) };
        let _context = handle.enter();

        let file = |node| fleet.folder(node).join("peers.toml");
        let nodes = [&fleet.nodes[..], &fleet.prepared].concat();
        let mut direct: Addresses =
            toml::from_str(&fs::read_to_string(file(nodes[nodes.len() - 1]))?)?;
        if !fleet.prepared.is_empty() {
            // The admission names the committee's own addresses, which must not displace the relays.
            direct.edition = direct.edition.next();
        }
        let (mut links, mut for_clients) = (BTreeMap::new(), BTreeMap::new());
        let diallers = nodes.iter().copied().map(Dialler::Node).chain([Dialler::Clients]);
        for (dialler, offset) in diallers.zip(1..) {
            let host = Ipv4Addr::from_bits(fleet.host.to_bits() + offset);
            let mut relayed = direct.clone();
            for (&node, address) in relayed.peers.iter_mut().chain(&mut relayed.clients) {
                let link =
                    links.entry((dialler, node)).or_insert(watch::channel(Condition::Whole).0);
                let target: SocketAddr = address.parse()?;
                let relay = SocketAddr::new(host.into(), target.port());
                let listener =
                    listen(relay).with_context(|| format!("cannot listen on {relay}"))?;
                *address = relay.to_string();
                handle.spawn(accept(listener, target, link.subscribe()));
            }
            match dialler {
                Dialler::Node(node) => fs::write(file(node), toml::to_string(&relayed)?)?,
                Dialler::Clients => for_clients = relayed.clients,
            }
        }
        network.links = Arc::new(links);
        Ok((network, for_clients.into_iter().map(|(node, it)| (node, it.to_string())).collect()))
    }

    pub(crate) fn links(&self) -> Links {
        self.links.clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

async fn accept(listener: TcpListener, target: SocketAddr, condition: watch::Receiver<Condition>) {
    loop {
        match listener.accept().await {
            Ok((near, _)) => drop(tokio::spawn(relay(near, target, condition.clone()))),
            Err(_) => sleep(LAG).await,
        }
    }
}

/// Ends when either end does, or the link is closed.
async fn relay(mut near: TcpStream, target: SocketAddr, condition: watch::Receiver<Condition>) {
    let mut closing = condition.clone();
    let pass = async {
        condition
            .clone()
            .wait_for(|it| !matches!(it, Condition::Silent | Condition::Closed))
            .await
            .ok()?;
        let mut far = TcpStream::connect(target).await.ok()?;
        near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        tokio::select! {
            end = pump(near_in, far_out, condition.clone(), false) => end,
            end = pump(far_in, near_out, condition.clone(), true) => end,
        }
    };
    tokio::select! {
        _ = pass => {}
        _ = async { closing.wait_for(|it| *it == Condition::Closed).await.is_ok() } => {}
    }
}

/// Passes bytes one way. Even the news that they have ended waits for the link to be mended.
async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut condition: watch::Receiver<Condition>,
    are_answers: bool,
) -> Option<()> {
    let passes = |condition: &Condition| match condition {
        Condition::Whole | Condition::Slow => true,
        Condition::Deaf => !are_answers,
        Condition::Silent | Condition::Closed => false,
    };
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        if *condition.wait_for(passes).await.ok()? == Condition::Slow {
            sleep(LAG).await;
        }
        if count == 0 {
            return None;
        }
        to.write_all(&buffer[..count]).await.ok()?;
    }
}
