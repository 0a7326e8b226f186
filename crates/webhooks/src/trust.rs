//! Which receivers an endpoint with an `authority` believes.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};

/// Believes the certificates in `pem`, and those that they have issued.
pub(crate) fn only(pem: &str) -> Result<ClientConfig, &'static str> {
    let builder =
        ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.expect("ring has both versions").dangerous();
    Ok(builder.with_custom_certificate_verifier(Arc::new(Listed::read(pem)?)).with_no_client_auth())
}

#[expect(deprecated, reason = "all of Kedge's TLS is on ring")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

#[derive(Debug)]
struct Listed {
    certificates: Vec<CertificateDer<'static>>,
    issued: Arc<WebPkiServerVerifier>,
}

impl Listed {
    fn read(pem: &str) -> Result<Self, &'static str> {
        const UNUSABLE: &str = "must hold certificates in PEM, and no damaged one";
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes());
        let certificates: Vec<_> = certificates.collect::<Result<_, _>>().or(Err(UNUSABLE))?;
        let mut roots = RootCertStore::empty();
        certificates.iter().try_for_each(|it| roots.add(it.clone())).or(Err(UNUSABLE))?;
        let issued = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build();
        Ok(Self { certificates, issued: issued.or(Err(UNUSABLE))? })
    }
}

impl ServerCertVerifier for Listed {
    /// `openssl req -x509` makes a certificate that is its own authority, which webpki takes from no
    /// server. It has checked the dates by then, but not the name.
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.issued.verify_server_cert(certificate, chain, name, ocsp, now) {
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.certificates.contains(certificate) =>
            {
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.issued.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.issued.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.issued.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{BasicConstraints, Certificate, CertificateParams, IsCa, KeyPair, date_time_ymd};

    use super::*;

    const YEAR: Duration = Duration::from_hours(365 * 24);

    fn own_authority() -> Certificate {
        let mut params = CertificateParams::new(["shop.example".to_owned()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (params.not_before, params.not_after) =
            (date_time_ymd(1980, 1, 1), date_time_ymd(1990, 1, 1));
        params.self_signed(&KeyPair::generate().unwrap()).unwrap()
    }

    #[test]
    fn a_self_signed_certificate_is_taken_only_if_listed_and_for_its_name_and_dates() {
        let (shop, stranger) = (own_authority(), own_authority());
        let listed = Listed::read(&shop.pem()).unwrap();
        let is_taken = |certificate: &Certificate, name: &str, year: u32| {
            let (name, now) =
                (name.try_into().unwrap(), UnixTime::since_unix_epoch(YEAR * (year - 1970)));
            listed.verify_server_cert(certificate.der(), &[], &name, &[], now).is_ok()
        };
        assert!(is_taken(&shop, "shop.example", 1985));
        assert!(!is_taken(&stranger, "shop.example", 1985));
        assert!(!is_taken(&shop, "bank.example", 1985));
        assert!(!is_taken(&shop, "shop.example", 1975) && !is_taken(&shop, "shop.example", 1995));
    }
}
