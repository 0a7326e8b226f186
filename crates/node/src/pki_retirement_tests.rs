//! What the authority's certificate rules out, for a client with plain TLS.

use kedge_ledger::{Seat, testing::Setup};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};

use super::*;

fn believes(authority: &str, certificate: &str) -> bool {
    let der = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(der(authority)).unwrap();
    let client = WebPkiServerVerifier::builder_with_provider(roots.into(), provider().into());
    let (client, name) = (client.build().unwrap(), ANY_NODE.try_into().unwrap());
    client.verify_server_cert(&der(certificate), &[], &name, &[], UnixTime::now()).is_ok()
}

#[test]
fn an_authority_rules_out_just_the_earlier_generations_of_a_retired_node() {
    let authority = Authority::generate(Setup::new(1, vec![1]).build().genesis.id()).unwrap();
    let [retired, other] = [0, 1].map(|seat| NodeId::Main(Seat::ALL[seat]));
    for least in [0, 1, 6, 1_799_159_314_000, u64::MAX] {
        let pem = authority.certificate_without(&[(retired, Generation(least))].into()).unwrap();
        let is_believed = |node, generation| {
            let issued = authority.issue_for(node, Generation(generation), 1).unwrap();
            believes(&pem, &issued.certificate)
        };
        let near = [least.saturating_sub(1), least, least.saturating_add(1)];
        for generation in (0..u64::BITS).map(|bit| least ^ (1 << bit)).chain(near).chain([0]) {
            assert_eq!(is_believed(retired, generation), generation >= least, "{generation}");
        }
        assert!(is_believed(other, 0));
    }
}

#[test]
fn an_authority_stays_readable_however_many_nodes_are_retired_and_rules_out_the_latest() {
    let authority = Authority::generate(Setup::new(1, vec![1]).build().genesis.id()).unwrap();
    let mut retired = BTreeMap::new();
    for index in 0..60 {
        let node = format!("shard-{}-{}", 100 - index / 5, index % 5).parse().unwrap();
        let least = 1_799_159_314_000 + index * 86_400_123;
        retired.insert(node, Generation(least));
        let pem = authority.certificate_without(&retired).unwrap();
        let issue = |generation| authority.issue_for(node, Generation(generation), 1).unwrap();
        assert!(believes(&pem, &issue(least).certificate), "{index}");
        assert!(!believes(&pem, &issue(least - 1).certificate), "{index}");
    }
}
