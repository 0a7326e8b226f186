//! A ledger's own certificate authority, and the TLS settings that follow from it.
//!
//! A node's certificate is issued to its [`NodeId`], which fixes its role and its seat, and also
//! to [`ANY_NODE`]. Host names appear in no certificate, so a node can move. Certificates do not expire, so a wrong
//! clock cannot cut a node off.

use std::sync::Arc;

use kedge_ledger::{LedgerId, NodeId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring, ring::kx_group},
    pki_types::{CertificateDer, PrivateKeyDer, pem, pem::PemObject},
    server::{VerifierBuilderError, WebPkiClientVerifier},
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The name that every node answers to, for clients that do not care which they reach.
const ANY_NODE: &str = "kedge.internal";

/// A key or certificate is unusable.
#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    /// It could not be made.
    #[error("cannot issue a certificate")]
    Issue(#[from] rcgen::Error),
    /// It could not be read.
    #[error("a key or certificate is not valid PEM")]
    Pem(#[from] pem::Error),
    /// TLS will not work with it.
    #[error("a key or certificate is unfit for TLS")]
    Tls(#[from] rustls::Error),
    /// Nothing could be checked against it.
    #[error("the authority's certificate is unusable")]
    Authority(#[from] VerifierBuilderError),
    /// It would be turned away by every peer.
    #[error("the certificate was not issued to {0}")]
    NotIssuedTo(NodeId),
}

/// The means to issue certificates. Only the operator has it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

/// What a node shows to others, and what it checks them against. All three are in PEM.
#[derive(Clone)]
pub struct Credentials {
    /// The authority's certificate.
    pub authority: String,
    /// The node's certificate.
    pub certificate: String,
    /// The node's secret key for TLS.
    pub key: String,
}

impl Authority {
    /// A new authority for `ledger`.
    pub fn generate(ledger: LedgerId) -> Result<Self, PkiError> {
        let (params, key) = (authority_params(ledger), new_key()?);
        let certificate = params.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    /// The authority whose [`key`](Self::key) and [`certificate`](Self::certificate) these are.
    pub fn restore(ledger: LedgerId, key: &str, certificate: String) -> Result<Self, PkiError> {
        Ok(Self {
            issuer: Issuer::new(authority_params(ledger), KeyPair::from_pem(key)?),
            certificate,
        })
    }

    /// Its secret key, in PEM.
    pub fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Its certificate, in PEM.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// A fresh key, and a certificate that binds it to `node`.
    pub fn issue(&self, node: NodeId) -> Result<Credentials, PkiError> {
        let mut params = CertificateParams::new([node.to_string(), ANY_NODE.into()])?;
        params.distinguished_name.push(DnType::CommonName, node.to_string());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// P-256 is what every client can check. With the library's default, P-384, a new leader's
/// handshakes with all the other shards cost enough to lose it the lead.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params(ledger: LedgerId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Kedge {:.16}", ledger.to_string()));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Keeps all TLS in this process to the key exchanges that the links use.
pub fn prefer_cheap_handshakes() {
    // It fails only if the process has chosen already, and then that choice stands.
    let _ = provider().install_default();
}

/// P-384 is left out, because a server picks it whenever both ends have it.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
fn provider() -> CryptoProvider {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}

/// Both ends of mutual TLS.
pub(crate) struct Tls {
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(node: NodeId, credentials: &Credentials) -> Result<Self, PkiError> {
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
        if holder(&certificate) != Some(node) {
            return Err(PkiError::NotIssuedTo(node));
        }
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes())?)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());

        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(peers.build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        // Connections are few and long-lived, so each can afford to show its certificates.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// The one node that a certificate names. Whether it is genuine is for the handshake to check.
pub(crate) fn holder(certificate: &CertificateDer<'_>) -> Option<NodeId> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    match certificate.valid_dns_names().filter(|&name| name != ANY_NODE).collect::<Vec<_>>()[..] {
        [name] => name.parse().ok(),
        _ => None,
    }
}
