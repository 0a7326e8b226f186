//! Whether a peer's certificate is still good, which TLS leaves until the hellos have been heard.

use std::{collections::BTreeMap, time::Duration};

use kedge_gateway::Certificate;
use kedge_ledger::{Generation, NodeId};
use rustls::pki_types::CertificateDer;

use super::{Endpoint, connection::Hello, error::LinkError, refusals::Refused};

/// For each node that has been replaced, the least generation that its certificate must have.
pub(super) type Retirements = BTreeMap<NodeId, Generation>;

impl Endpoint {
    /// Judges `peer` by the `certificate` that TLS has found genuine, and by its `hello`.
    /// Gives the generation in that certificate.
    pub(super) fn vet(
        &self,
        peer: NodeId,
        certificate: Option<&CertificateDer<'_>>,
        hello: &Hello,
    ) -> Result<Generation, LinkError> {
        let certificate = certificate.ok_or(LinkError::Stranger)?;
        let held = self.tls.holder(certificate).filter(|(holder, _)| *holder == peer);
        let (_, certified) = held.ok_or(LinkError::Stranger)?;
        if hello.generation > certified {
            return Err(LinkError::Uncertified(hello.generation));
        }
        if is_revoked(&self.retirements.borrow(), peer, certified) {
            return Err(LinkError::Revoked);
        }
        self.fence.check(peer, hello.generation)?;

        self.tls.clock.hear(peer, certificate, Duration::from_secs(hello.clock_s));
        let expiry = Certificate::expiry_of(certificate).map_err(LinkError::Tls)?;
        if self.tls.clock.now() > Duration::from_micros(expiry.0) {
            self.refusals.note(Refused::ExpiredCertificate, peer);
            return Err(LinkError::Expired);
        }
        self.refusals.end(Refused::ExpiredCertificate, peer);
        // The peer is about to hang up, which would be taken for its death.
        if self.tls.is_expired() {
            return Err(LinkError::OwnExpired);
        }
        self.fence.hear(peer, hello, self.tls.certified).map(|()| certified)
    }

    /// Waits until the roster revokes the certificates of `peer` that have this generation.
    pub(super) async fn revocation(&self, peer: NodeId, certified: Generation) -> LinkError {
        let mut changes = self.retirements.subscribe();
        let revoked = changes.wait_for(|all| is_revoked(all, peer, certified)).await;
        revoked.map(|_| LinkError::Revoked).expect("the endpoint holds the sender")
    }
}

fn is_revoked(retirements: &Retirements, peer: NodeId, certified: Generation) -> bool {
    retirements.get(&peer).is_some_and(|&least| certified < least)
}
