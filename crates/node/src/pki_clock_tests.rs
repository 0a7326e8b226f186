//! Nodes whose own certificates are invalid by their clocks.

use kedge_ledger::Seat;
use rustls::pki_types::ServerName;

use super::*;

fn issue(authority: &Authority, days: u16) -> Tls {
    let node = NodeId::Main(Seat::ALL[0]);
    Tls::new(node, &authority.issue_for(node, Generation(0), days).unwrap()).unwrap()
}

fn authority() -> Authority {
    Authority::generate(kedge_ledger::testing::Setup::new(1, vec![1]).build().genesis.id()).unwrap()
}

async fn shake_hands(client: &Tls, server: &Tls) -> bool {
    let ((near, far), name) = (tokio::io::duplex(1 << 16), ServerName::try_from(ANY_NODE).unwrap());
    let (near, far) =
        tokio::join!(client.connector.connect(name, near), server.acceptor.accept(far));
    near.is_ok() && far.is_ok()
}

/// Each of the brief two sees what a node sees whose clock is years ahead: both certificates expired.
#[tokio::test]
async fn a_clock_that_is_past_its_own_certificate_turns_away_only_those_that_had_expired_before() {
    let authority = authority();
    let (stale, pause) = (issue(&authority, 0), Duration::from_millis(2100));
    tokio::time::sleep(pause).await;
    let (earlier, later) = (issue(&authority, 0), issue(&authority, 0));
    let sound = issue(&authority, CERTIFICATE_DAYS);
    tokio::time::sleep(pause).await;

    let is_accepted_by = |judge: &Tls, peer: &Tls| {
        let now = judge.connector.config().time_provider.current_time().unwrap();
        judge.peers.verify_client_cert(&peer.certificate.der(), &[], now).is_ok()
    };
    assert!(is_accepted_by(&earlier, &later));
    assert!(!is_accepted_by(&earlier, &stale));
    assert!(!shake_hands(&earlier, &sound).await && !shake_hands(&sound, &earlier).await);
}

#[test]
fn a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm() {
    let authority = authority();
    let (judge, peer) = (issue(&authority, CERTIFICATE_DAYS), issue(&authority, CERTIFICATE_DAYS));
    let time = Clock(judge.certificate.clone()).read(DAY);
    judge.peers.verify_client_cert(&peer.certificate.der(), &[], time).unwrap();

    let expiry = Duration::from_micros(judge.certificate.expiry().0);
    for now in [DAY, expiry + DAY] {
        assert!(alarm(expiry, UnixTime::since_unix_epoch(now)).unwrap().contains("its clock"));
    }
    assert_eq!(alarm(expiry, UnixTime::now()), None);
}

/// A known issue. To such a node, its peer's certificate has simply expired.
#[test]
#[should_panic(expected = "Expired")]
fn a_clock_that_is_past_only_its_peers_certificates_turns_no_peer_away() {
    let authority = authority();
    let (judge, peer) = (issue(&authority, CERTIFICATE_DAYS), issue(&authority, 30));
    let ahead = SystemTime::UNIX_EPOCH.elapsed().unwrap() + 365 * DAY;
    let time = Clock(judge.certificate.clone()).read(ahead);
    judge.peers.verify_client_cert(&peer.certificate.der(), &[], time).unwrap();
}

/// A known issue. To such a node, its own clock may simply be ahead.
#[test]
#[should_panic(expected = "it is accepted")]
fn a_node_whose_certificate_has_expired_turns_away_a_peer_whose_certificate_has_too() {
    let authority = authority();
    let (judge, peer) = (issue(&authority, 30), issue(&authority, 30));
    let later = SystemTime::UNIX_EPOCH.elapsed().unwrap() + 365 * DAY;
    let time = Clock(judge.certificate.clone()).read(later);
    let verdict = judge.peers.verify_client_cert(&peer.certificate.der(), &[], time);
    assert!(verdict.is_err(), "it is accepted");
}
