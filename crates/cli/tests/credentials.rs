//! Certificates are renewed, and tokens revoked, on a ledger that goes on running.

mod common;

use std::{fs, net::TcpStream};

use common::{Dev, eventually, kedge, succeed};
use kedge_node::Addresses;
use rustls::pki_types::{CertificateDer, pem::PemObject};

fn status(dev: &Dev) -> String {
    succeed(&mut dev.kedge(&["status"]))
}

/// The certificate that main-1 shows at `address`.
fn shown(dev: &Dev, address: &str) -> CertificateDer<'static> {
    let mut tls = dev.tls("main-0", "main-1");
    tls.complete_io(&mut TcpStream::connect(address).unwrap()).unwrap();
    tls.peer_certificates().unwrap()[0].clone()
}

#[test]
fn a_running_node_takes_up_a_renewed_certificate_and_no_unfit_one() {
    let dev = Dev::start(&["--shards", "1"]);
    let renew = |args: &[&str]| succeed(kedge(["renew", "--dir"]).arg(dev.path()).args(args));
    let file = |name: &str| dev.path().join("nodes").join(name);
    let addresses: Addresses =
        toml::from_str(&fs::read_to_string(file("main-1/peers.toml")).unwrap()).unwrap();
    let ports = [&addresses.peers, &addresses.clients].map(|it| &it[&"main-1".parse().unwrap()]);
    let on_disk = || CertificateDer::from_pem_file(file("main-1/certificate.pem")).unwrap();
    let shows = |it: &CertificateDer| ports.iter().all(|port| shown(&dev, port) == *it);

    renew(&["main-1", "--days", "10"]);
    let alarm = "ALARM at main-1: its certificate has 9 days left";
    let said = eventually("it warns", || Some(status(&dev)).filter(|it| it.contains(alarm)));
    assert!(said.contains("the first certificate to expire is main-1's, on 2"), "{said}");
    let brief = on_disk();
    assert!(shows(&brief));

    let log = || fs::read_to_string(dev.path().join("logs/main-1.log")).unwrap();
    for (name, complaint) in [("tls.key", "KeyMismatch"), ("certificate.pem", "not issued to")] {
        fs::copy(file("main-2").join(name), file("main-1").join(name)).unwrap();
        eventually("it complains", || log().contains(complaint).then_some(()));
        assert!(shows(&brief));
    }

    renew(&[]);
    eventually("it shows the new one", || shows(&on_disk()).then_some(()));
    assert!(!status(&dev).contains("ALARM"));
    // A restart makes every colleague shake hands again.
    let node = dev.node("shard-0-0");
    node.kill();
    let _running = node.restart();
    succeed(&mut dev.kedge(&["wait"]));
    succeed(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", "final", "--timeout", "100"]));
}
