//! The connections to a ledger's nodes, each made when it is first needed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_api::Error;
use kedge_ledger::{BucketMap, Genesis, NodeId, Seat, ShardId};
use parking_lot::Mutex;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

/// How long TCP, and then TLS, may take to connect.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a connection that is in use may be quiet before it is pinged, and then given up.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// How often TCP pings an idle one. Some networks forget a path after half a minute.
const KEEP_WARM: Duration = Duration::from_secs(10);

/// A node's address, or the authority's certificate, cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot set up TLS to {node} at `{address}`")]
pub struct ConnectError {
    node: NodeId,
    address: String,
    source: tonic::transport::Error,
}

/// The way to every node. Clients with different tokens can share one.
#[derive(Debug)]
pub struct Network {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) map: BucketMap,
    authority: String,
    links: BTreeMap<NodeId, Mutex<Link>>,
    /// Where each committee is asked first: whoever last answered, or was found to lead.
    favourites: Mutex<BTreeMap<Committee, Seat>>,
}

#[derive(Debug)]
struct Link {
    address: String,
    endpoint: Endpoint,
    channel: Option<Channel>,
}

impl Link {
    fn new(node: NodeId, address: &str, authority: &str) -> Result<Self, ConnectError> {
        match endpoint(node, address, authority) {
            Ok(endpoint) => Ok(Self { address: address.into(), endpoint, channel: None }),
            Err(source) => Err(ConnectError { node, address: address.into(), source }),
        }
    }
}

#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Committee {
    #[display("the main shard")]
    Main,
    #[display("shard {_0}")]
    Shard(ShardId),
}

impl Committee {
    pub(crate) fn member(self, seat: Seat) -> NodeId {
        match self {
            Self::Main => NodeId::Main(seat),
            Self::Shard(shard) => NodeId::Shard(shard, seat),
        }
    }

    pub(crate) fn silent(self) -> Error {
        Error::Unreachable(format!("no member of {self} answered in time"))
    }
}

impl Network {
    /// Prepares to reach `nodes`, each of which must show a certificate that `authority` (in PEM)
    /// issued to its name.
    pub fn new(
        genesis: Arc<Genesis>,
        authority: &str,
        nodes: &BTreeMap<NodeId, String>,
    ) -> Result<Arc<Self>, ConnectError> {
        let link = |(&node, address): (&NodeId, &String)| {
            Link::new(node, address, authority).map(|link| (node, Mutex::new(link)))
        };
        let links = nodes.iter().map(link).collect::<Result<_, _>>()?;
        let (map, authority) = (genesis.map(), authority.to_owned());
        Ok(Arc::new(Self { genesis, map, authority, links, favourites: Mutex::default() }))
    }

    /// Reaches `node` at `address` from now on, if it is one of the nodes that this was made with.
    pub fn move_node(&self, node: NodeId, address: &str) -> Result<(), ConnectError> {
        if let Some(link) = self.links.get(&node).filter(|link| link.lock().address != address) {
            *link.lock() = Link::new(node, address, &self.authority)?;
        }
        Ok(())
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.links.keys().copied()
    }

    pub(crate) fn channel(&self, node: NodeId) -> Result<Channel, Error> {
        let unlisted = || Error::Unreachable(format!("the cluster file has no address for {node}"));
        let Link { endpoint, channel, .. } =
            &mut *self.links.get(&node).ok_or_else(unlisted)?.lock();
        Ok(channel.get_or_insert_with(|| endpoint.connect_lazy()).clone())
    }

    /// Makes the next call connect afresh. After a cut, TCP can take minutes to try again.
    pub(crate) fn forget(&self, node: NodeId) {
        if let Some(link) = self.links.get(&node) {
            link.lock().channel.take();
        }
    }

    pub(crate) fn favourite(&self, committee: Committee) -> Seat {
        let any = || Seat::ALL[rand::random_range(..Seat::ALL.len())];
        *self.favourites.lock().entry(committee).or_insert_with(any)
    }

    pub(crate) fn favour(&self, committee: Committee, seat: Seat) {
        self.favourites.lock().insert(committee, seat);
    }
}

fn endpoint(
    node: NodeId,
    address: &str,
    authority: &str,
) -> Result<Endpoint, tonic::transport::Error> {
    let tls = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .domain_name(node.to_string())
        .timeout(CONNECT_TIMEOUT);
    Endpoint::from_shared(format!("https://{address}"))?
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_keepalive(Some(KEEP_WARM))
        .tcp_keepalive_interval(Some(KEEP_WARM))
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .tls_config(tls)
}
