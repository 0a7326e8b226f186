//! Certificates for gateways that have no node behind them. The bench uses this file too.

use std::sync::Arc;

use kedge_gateway::Certificate;
use kedge_ledger::NodeId;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub(crate) fn new() -> Self {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    pub(crate) fn pem(&self) -> String {
        self.0.pem()
    }

    pub(crate) fn certify(&self, node: NodeId) -> Arc<Certificate> {
        let key = KeyPair::generate().unwrap();
        let params = CertificateParams::new([node.to_string()]).unwrap();
        let pem = params.signed_by(&key, &self.0).unwrap().pem();
        Certificate::from_pem(&pem, &key.serialize_pem()).unwrap().into()
    }
}
