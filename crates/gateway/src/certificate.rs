//! The certificate that a node shows, which can be renewed while it runs.

use std::sync::Arc;

use kedge_ledger::Timestamp;
use parking_lot::RwLock;
use rustls::{
    CertificateError, Error, SignatureScheme,
    client::ResolvesClientCert,
    crypto::ring::sign::any_supported_type,
    pki_types::{CertificateDer, PrivateKeyDer, pem, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

/// A certificate and its key, for either end of TLS.
#[derive(Debug)]
pub struct Certificate(RwLock<(Arc<CertifiedKey>, Timestamp)>);

impl Certificate {
    /// Reads the two, and checks that they belong together. Of several keys it takes the certificate's:
    /// two files cannot change in one step, so the old key stays until the new certificate is there.
    pub fn from_pem(certificate: &str, key: &str) -> Result<Self, Error> {
        let unreadable = |error| Error::General(format!("it is not PEM: {error}"));
        let certificate =
            CertificateDer::from_pem_slice(certificate.as_bytes()).map_err(unreadable)?;
        let expiry = Self::expiry_of(&certificate)?;
        let with = |key: Result<PrivateKeyDer, _>| {
            let key = any_supported_type(&key.map_err(unreadable)?)?;
            let pair = CertifiedKey::new(vec![certificate.clone()], key);
            pair.keys_match().map(|()| pair)
        };
        let pair = PrivateKeyDer::pem_slice_iter(key.as_bytes()).map(with).reduce(Result::or);
        let pair = pair.unwrap_or_else(|| Err(unreadable(pem::Error::NoItemsFound)))?;
        Ok(Self(RwLock::new((Arc::new(pair), expiry))))
    }

    /// When any certificate expires.
    pub fn expiry_of(certificate: &CertificateDer<'_>) -> Result<Timestamp, Error> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|_| CertificateError::BadEncoding)?;
        let expiry_s = parsed.validity().not_after.timestamp().max(0) as u64;
        Ok(Timestamp(expiry_s.saturating_mul(1_000_000)))
    }

    /// Shows `renewed` from the next handshake on. Connections that are open stay so.
    pub fn replace(&self, renewed: Self) {
        *self.0.write() = renewed.0.into_inner();
    }

    /// The certificate, as it is shown.
    pub fn der(&self) -> CertificateDer<'static> {
        self.0.read().0.cert[0].clone()
    }

    /// When others will stop accepting it.
    pub fn expiry(&self) -> Timestamp {
        self.0.read().1
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().0.clone())
    }
}

impl ResolvesClientCert for Certificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().0.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
