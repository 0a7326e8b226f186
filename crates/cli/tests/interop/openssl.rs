//! What OpenSSL makes of the authority's certificate.

use std::collections::BTreeMap;

use kedge_ledger::{Generation, testing::Setup};
use kedge_node::Authority;

/// Kedge's own clients cannot read so long a certificate, and go by `[retired]`.
#[test]
fn an_authority_rules_out_the_first_of_sixty_retired_nodes() {
    let authority = Authority::generate(Setup::new(1, vec![1]).build().genesis.id()).unwrap();
    let node = |index: u64| format!("shard-{index}-0").parse().unwrap();
    let retired = (0..60).map(|index| (node(index), Generation(1_799_159_314_000 + index)));
    let (retired, folder) = (BTreeMap::from_iter(retired), tempfile::tempdir().unwrap());
    assert!(Authority::crowded_out(&retired).contains(&node(0)));
    let write = |name, pem: &str| std::fs::write(folder.path().join(name), pem).unwrap();
    write("authority.pem", &authority.certificate_without_any(&retired).unwrap());
    let openssl_believes = |generation| {
        write("node.pem", &authority.issue_for(node(0), generation, 1).unwrap().certificate);
        let mut verify = std::process::Command::new("openssl");
        verify.args(["verify", "-CAfile", "authority.pem", "node.pem"]).current_dir(&folder);
        verify.output().unwrap().status.success()
    };
    assert!(openssl_believes(retired[&node(0)]));
    assert!(!openssl_believes(Generation(0)), "the first is believed again");
}
