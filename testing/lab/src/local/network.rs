//! A network that can be cut, which needs no privileges.
//!
//! Each node, and the clients, are told of their own address for every other node, behind which is
//! a relay in this process. No byte passes between two processes any other way. A connection between
//! peers carries messages only from the one that dialled it, so cutting one link is a one-way cut.

use std::{
    collections::{BTreeMap, VecDeque},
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
    time::{Instant, sleep, sleep_until},
};

use super::fleet::Fleet;

const BUFFER_BYTES: usize = 16 << 10;
/// How many reads a delayed connection holds each way. It then reads no more until some have arrived.
const MAX_IN_FLIGHT: usize = 1024;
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
    /// It passes bytes on at full rate, as a long cable does: so much later from the dialler, and so
    /// much later back.
    Delayed {
        out: Duration,
        back: Duration,
    },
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
    /// The address on which each dialler's relays listen.
    hosts: BTreeMap<Dialler, Ipv4Addr>,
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
        let mut network =
            Self { links: Links::default(), hosts: BTreeMap::new(), runtime: Some(runtime) };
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
            network.hosts.insert(dialler, host);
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

    /// The address that `node` dials, whomever it wants.
    pub(crate) fn relay_host(&self, node: NodeId) -> Ipv4Addr {
        self.hosts[&Dialler::Node(node)]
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
        Condition::Whole | Condition::Slow | Condition::Delayed { .. } => true,
        Condition::Deaf => !are_answers,
        Condition::Silent | Condition::Closed => false,
    };
    let mut buffer = vec![0; BUFFER_BYTES];
    let mut in_flight = VecDeque::<(Instant, Vec<u8>)>::new();
    loop {
        let arrival = in_flight.front().map(|&(at, _)| at);
        let has_ended = in_flight.back().is_some_and(|(_, bytes)| bytes.is_empty());
        let may_read = !has_ended && in_flight.len() < MAX_IN_FLIGHT;
        let count = tokio::select! {
            count = from.read(&mut buffer), if may_read => count.unwrap_or(0),
            () = async { sleep_until(arrival.unwrap_or_else(Instant::now)).await }, if arrival.is_some() => {
                pass_on(&mut to, &in_flight.pop_front()?.1).await?;
                continue;
            }
        };
        let current = *condition.wait_for(passes).await.ok()?;
        if current == Condition::Slow {
            sleep(LAG).await;
        }
        let delay = match current {
            Condition::Delayed { back, .. } if are_answers => back,
            Condition::Delayed { out, .. } => out,
            _ => Duration::ZERO,
        };
        if delay.is_zero() && in_flight.is_empty() {
            pass_on(&mut to, &buffer[..count]).await?;
        } else {
            in_flight.push_back((Instant::now() + delay, buffer[..count].to_vec()));
        }
    }
}

/// No bytes mean that the connection has ended.
async fn pass_on(to: &mut WriteHalf<'_>, bytes: &[u8]) -> Option<()> {
    if bytes.is_empty() { None } else { to.write_all(bytes).await.ok() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_delayed_link_passes_every_byte_late_and_in_order_before_it_closes() -> Result<()> {
        let delay = Duration::from_millis(50);
        let link = watch::channel(Condition::Delayed { out: delay, back: Duration::ZERO }).0;
        let anywhere = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let (relay, target) = (listen(anywhere)?, listen(anywhere)?);
        let mut near = TcpStream::connect(relay.local_addr()?).await?;
        tokio::spawn(accept(relay, target.local_addr()?, link.subscribe()));
        let (mut far, _) = target.accept().await?;

        let (start, sent) = (Instant::now(), Vec::from_iter((0..50_000).map(|it| it as u8)));
        near.write_all(&sent).await?;
        drop(near);
        let mut received = vec![far.read_u8().await?];
        assert!(start.elapsed() >= delay);
        far.read_to_end(&mut received).await?;
        assert_eq!(received, sent);
        Ok(())
    }
}
