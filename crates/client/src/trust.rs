//! Which certificates a client believes: the authority's, unless they have expired or been revoked.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use kedge_ledger::{Generation, MAJORITY, NodeId, Roster, SpareId};
use parking_lot::Mutex;
use rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::ring,
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    time_provider::TimeProvider,
};
use tokio::sync::watch;

/// What is said of a certificate whose generation is too early.
pub const REVOKED: &str = "its certificate was revoked when its machine was replaced. If this \
                           is the new machine, run `kedge renew` for it";

/// The latest generation that a certificate's holder may claim. It is in the serial number.
pub fn certified_generation(certificate: &CertificateDer<'_>) -> Generation {
    let read = |it: webpki::EndEntityCert| match it.serial() {
        [1, rest @ ..] if rest.len() == 16 => rest.first_chunk().copied(),
        _ => None,
    };
    let bytes = webpki::EndEntityCert::try_from(certificate).ok().and_then(read);
    Generation(bytes.map_or(0, u64::from_be_bytes))
}

/// The spare that a certificate is issued to, if it is a spare's.
pub fn certified_spare(certificate: &CertificateDer<'_>) -> Option<SpareId> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(|name| name.parse().ok())
}

/// The seat and the generation that a spare's certificate is good for, once `roster` has seated it.
/// Whether it is genuine is for the handshake to check.
pub fn certified_seat(
    certificate: &CertificateDer<'_>,
    roster: &Roster,
) -> Option<(NodeId, Generation)> {
    roster.seat_of_spare(certified_spare(certificate)?)
}

/// What the checks of all nodes' certificates share.
#[derive(Debug)]
pub(crate) struct Trust {
    /// An unusable authority fails every call, and says so then.
    authority: Result<Arc<WebPkiServerVerifier>, Error>,
    /// What tells the time, if the machine's clock does not.
    pub(crate) clock: OnceLock<Arc<dyn TimeProvider>>,
    /// What says which seats the spares have taken.
    pub(crate) roster: Mutex<Option<Arc<Roster>>>,
    /// By the name of each node that has shown a certificate, why its last one was refused, if it was.
    refusals: Mutex<BTreeMap<String, Option<Error>>>,
}

impl Trust {
    /// Trusts the authority whose certificate this is, in PEM.
    pub(crate) fn new(authority: &str) -> Arc<Self> {
        let mut roots = RootCertStore::empty();
        let certificates = CertificateDer::pem_slice_iter(authority.as_bytes());
        roots.add_parsable_certificates(certificates.map_while(Result::ok));
        #[allow(deprecated, reason = "it only checks signatures, and exchanges no keys")]
        let provider = Arc::new(ring::default_provider());
        let authority = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
        let unusable = |_| Error::General("the authority's certificate is unusable".into());
        let authority = authority.map_err(unusable);
        let (clock, roster, refusals) = Default::default();
        Arc::new(Self { authority, clock, roster, refusals })
    }

    /// Why certificates are refused, if those of most nodes are, and of three at least.
    pub(crate) fn distrust(&self) -> Option<Error> {
        let refusals = self.refusals.lock();
        let refused = refusals.values().flatten().count();
        let is_general = refused >= MAJORITY && refused > refusals.len() / 2;
        refusals.values().flatten().next().filter(|_| is_general).cloned()
    }

    /// The name and the generation that `certificate` must be judged by, for the node called `name`.
    fn claim<'a>(
        &self,
        certificate: &CertificateDer<'_>,
        name: &ServerName<'a>,
    ) -> (ServerName<'a>, Generation) {
        let as_spare = || {
            let roster = self.roster.lock().clone()?;
            let (seat, generation) = certified_seat(certificate, &roster)?;
            let own = ServerName::try_from(certified_spare(certificate)?.to_string()).ok()?;
            (seat.to_string() == name.to_str()).then_some((own, generation))
        };
        as_spare().unwrap_or_else(|| (name.clone(), certified_generation(certificate)))
    }

    fn authority(&self) -> Result<&WebPkiServerVerifier, Error> {
        self.authority.as_deref().map_err(Clone::clone)
    }
}

/// Checks the certificate of one node.
#[derive(Debug)]
pub(crate) struct Verifier {
    pub(crate) trust: Arc<Trust>,
    /// The node's certificates of earlier generations are revoked.
    pub(crate) least: watch::Receiver<Generation>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let now = self.trust.clock.get().and_then(|clock| clock.current_time()).unwrap_or(now);
        let (own, generation) = self.trust.claim(certificate, name);
        let is_retired = generation < *self.least.borrow();
        let verify =
            |it: &WebPkiServerVerifier| it.verify_server_cert(certificate, chain, &own, ocsp, now);
        let verdict = match self.trust.authority().and_then(verify) {
            Ok(_) if is_retired => Err(Error::General(REVOKED.into())),
            Err(error) if is_ruled_out(&error) => Err(Error::General(REVOKED.into())),
            verdict => verdict,
        };
        self.trust.refusals.lock().insert(name.to_str().into(), verdict.as_ref().err().cloned());
        verdict
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust.authority()?.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust.authority()?.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        // Without any, the handshake would fail before it could say why.
        let usual = |_| vec![SignatureScheme::ECDSA_NISTP256_SHA256];
        self.trust.authority().map_or_else(usual, |it| it.supported_verify_schemes())
    }
}

/// Whether the authority's certificate excludes a name, which it does only for replaced machines.
fn is_ruled_out(error: &Error) -> bool {
    let Error::InvalidCertificate(CertificateError::Other(cause)) = error else { return false };
    matches!(cause.0.downcast_ref(), Some(webpki::Error::NameConstraintViolation))
}
