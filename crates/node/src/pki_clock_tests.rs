//! Nodes whose own certificates are invalid by their clocks.

use kedge_ledger::Seat;

use super::*;

fn issue(authority: &Authority, days: u16) -> Tls {
    let node = NodeId::Main(Seat::ALL[0]);
    Tls::new(node, &authority.issue_for(node, Generation(0), days).unwrap()).unwrap()
}

fn authority() -> Authority {
    Authority::generate(kedge_ledger::testing::Setup::new(1, vec![1]).build().genesis.id()).unwrap()
}

/// Whether the others have expired is for the links to say, once they have heard the peers' clocks.
#[test]
fn a_handshake_turns_away_a_certificate_that_had_expired_before_the_nodes_own_was_issued() {
    let authority = authority();
    let (stale, pause) = (issue(&authority, 0), Duration::from_millis(2100));
    std::thread::sleep(pause);
    let (earlier, later) = (issue(&authority, 0), issue(&authority, 0));
    std::thread::sleep(pause);

    let is_accepted_by = |judge: &Tls, peer: &Tls| {
        let now = judge.connector.config().time_provider.current_time().unwrap();
        judge.peers.verify_client_cert(&peer.certificate.der(), &[], now).is_ok()
    };
    assert!(is_accepted_by(&earlier, &later));
    assert!(!is_accepted_by(&earlier, &stale));
}

#[test]
fn a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm() {
    let authority = authority();
    let (judge, peer) = (issue(&authority, CERTIFICATE_DAYS), issue(&authority, CERTIFICATE_DAYS));
    let time = judge.clock.read(DAY);
    judge.peers.verify_client_cert(&peer.certificate.der(), &[], time).unwrap();

    let expiry = Duration::from_micros(judge.certificate.expiry().0);
    for now in [DAY, expiry + DAY] {
        assert!(alarm(expiry, UnixTime::since_unix_epoch(now)).unwrap().contains("its clock"));
    }
    assert_eq!(alarm(expiry, UnixTime::now()), None);
}

#[test]
fn a_node_whose_certificate_has_expired_turns_away_a_peer_whose_certificate_has_too() {
    let authority = authority();
    let (judge, peer) = (issue(&authority, 30), issue(&authority, 30));
    let later = SystemTime::UNIX_EPOCH.elapsed().unwrap() + 365 * DAY;
    let time = judge.clock.read(later);
    let verdict = judge.peers.verify_client_cert(&peer.certificate.der(), &[], time);
    assert!(verdict.is_err(), "it is accepted");
}
