//! Asking which peers still run the first release, before this node has links of its own.

use std::io::ErrorKind;

use futures_util::future::join_all;
use kedge_client::Resolver;
use kedge_ledger::NodeId;
use rustls::pki_types::ServerName;
use tokio::{io::AsyncReadExt, time::timeout};

use super::{
    LinkSettings,
    connection::{HANDSHAKE_STALLS, VERSION},
    error::LinkError,
    outbound::connect,
};
use crate::{Directory, pki::Tls};

/// The main members and colleagues of `node` that answer with an earlier version of the protocol.
/// One that is `known` to have done so counts until it refuses a connection, or gives a later version.
pub(crate) async fn elders(
    node: NodeId,
    tls: &Tls,
    directory: &Directory,
    settings: LinkSettings,
    known: &[NodeId],
) -> Vec<NodeId> {
    let is_asked =
        |peer| peer != node && (matches!(peer, NodeId::Main(_)) || node.seat_of(peer).is_some());
    let ask = async |(&peer, address): (&NodeId, &String)| {
        let version = version_of(peer, address, tls, settings);
        let is_old = match timeout(settings.stall() * HANDSHAKE_STALLS, version).await {
            Ok(Ok(version)) => version < VERSION,
            Ok(Err(LinkError::Io(error))) if error.kind() == ErrorKind::ConnectionRefused => false,
            _ => known.contains(&peer),
        };
        is_old.then_some(peer)
    };
    let asked = directory.iter().filter(|(peer, _)| is_asked(**peer));
    join_all(asked.map(&ask)).await.into_iter().flatten().collect()
}

/// Each end says its hello without waiting for the other's, so this one says nothing.
async fn version_of(
    peer: NodeId,
    address: &str,
    tls: &Tls,
    settings: LinkSettings,
) -> Result<u16, LinkError> {
    let addresses = Resolver::system().resolve(address).await;
    let addresses = addresses.map_err(|error| LinkError::Address(error.to_string()))?;
    let stream = connect(&addresses, settings.stall()).await?;
    let name = ServerName::try_from(peer.to_string()).expect("a node's name is a DNS name");
    Ok(tls.connector.connect(name, stream).await?.read_u16_le().await?)
}
