//! Connecting for a teller's link, with the addresses and the trust that gRPC has.

use std::{io, sync::Arc};

use kedge_api::link::PROTOCOL;
use kedge_ledger::NodeId;
use rustls::{
    ClientConfig,
    crypto::{CryptoProvider, ring},
    pki_types::ServerName,
};
use tokio::{net::TcpStream, sync::watch, time::timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tonic::{codegen::Service, transport::Uri};

use super::{CONNECT_TIMEOUT, Network, connector};
use crate::trust::Verifier;

impl Network {
    /// The sender of the second is dropped once the node has another address, or has been replaced.
    pub(crate) async fn dial(
        &self,
        node: NodeId,
    ) -> io::Result<(TlsStream<TcpStream>, watch::Receiver<()>)> {
        let (address, verifier, is_current, mut connector) = {
            let book = self.book.lock();
            let unlisted = || io::Error::other("no address is known for it");
            let link = book.links.get(&node).ok_or_else(unlisted)?;
            let verifier = Verifier { trust: book.trust.clone(), least: link.least.clone() };
            let address: Uri = link.endpoint.uri().clone();
            (address, verifier, link.is_current.subscribe(), connector(&book.resolver))
        };
        let socket = connector.call(address).await.map_err(|error| {
            let cause = std::error::Error::source(&error).unwrap_or(&error);
            io::Error::other(cause.to_string())
        })?;
        let name = ServerName::try_from(node.to_string()).map_err(io::Error::other)?;
        let tls = TlsConnector::from(Arc::new(tls(verifier).map_err(io::Error::other)?));
        let stream = timeout(CONNECT_TIMEOUT, tls.connect(name, socket.into_inner())).await??;
        Ok((stream, is_current))
    }
}

fn tls(verifier: Verifier) -> Result<ClientConfig, rustls::Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
    let provider =
        CryptoProvider::get_default().cloned().unwrap_or_else(|| ring::default_provider().into());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    Ok(config)
}
