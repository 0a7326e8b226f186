//! Only the operator amends the roster, once for each edition, and with sound keys.

use kedge_ledger::{
    Amendment, AmendmentError, Clause, EvidenceError, HostPort, NodeId, PublicKey, Roster,
    RosterEvidence, Seat, Signed, VerifierId,
    testing::{Fixture, Setup, location, shard},
};

use crate::evidence::assert_every_byte_matters;

fn begin() -> (Fixture, Roster) {
    let ledger = Setup::new(2, [1]).build();
    let roster = Roster::origin(&ledger.genesis);
    (ledger, roster)
}

fn relocation(node: NodeId, port: u16) -> Clause {
    Clause::Relocation(node, location(node, port))
}

#[test]
fn an_amendment_is_the_operators_and_for_this_ledger() {
    let (ledger, roster) = begin();
    let signed = ledger.amendment(&roster, ledger.keys.next_committee(&roster));
    let apply = |signed: &Signed<Amendment>| roster.amended(&ledger.genesis, signed).map(drop);
    assert_every_byte_matters(&signed, |it| apply(it).is_ok());

    let by_a_member = ledger.sign(signed.body.clone(), &ledger.keys.main(Seat::ALL[0]));
    assert_eq!(apply(&by_a_member), Err(AmendmentError::Signature));
    let twin = Setup::new(2, [2]).build();
    assert_eq!(twin.genesis.operator, ledger.genesis.operator);
    let elsewhere = twin.sign(signed.body, &twin.keys.operator());
    assert_eq!(apply(&elsewhere), Err(AmendmentError::Signature));
}

#[test]
fn amendments_are_neither_replayed_nor_reordered() {
    let (ledger, origin) = begin();
    let (genesis, node) = (&ledger.genesis, NodeId::Main(Seat::ALL[0]));
    let first = ledger.amendment(&origin, relocation(node, 1000));
    let once = origin.amended(genesis, &first).unwrap();
    let second = ledger.amendment(&once, relocation(node, 2000));
    assert_eq!(origin.amended(genesis, &second), Err(AmendmentError::Early));

    let twice = once.amended(genesis, &second).unwrap();
    let rival = ledger.amendment(&once, relocation(node, 3000));
    for again in [&first, &second, &rival] {
        assert_eq!(twice.amended(genesis, again), Err(AmendmentError::Taken));
    }
    assert!(twice.includes(&first.body) && !twice.includes(&rival.body));
    assert!(twice.locations_since(once.edition()).eq([(node, &location(node, 2000))]));
}

#[test]
fn a_key_is_sound_and_nobody_elses() {
    let (mut ledger, origin) = begin();
    ledger.amend(ledger.keys.next_verifier(&origin));
    let (roster, keys) = (ledger.roster().roster, ledger.keys);
    let refusal =
        |clause| roster.amended(&ledger.genesis, &ledger.amendment(&roster, clause)).err();
    let with = |mut clause: Clause, key| {
        match &mut clause {
            Clause::Committee(_, members) => members.0.0[4] = key,
            Clause::Verifier(_, own, _) => *own = key,
            _ => {}
        }
        clause
    };
    let taken = [ledger.genesis.operator, roster.committees[1].0[2], roster.verifiers[5]];
    for key in taken.into_iter().chain([PublicKey([0; 32])]) {
        assert_eq!(refusal(with(keys.next_committee(&roster), key)), Some(AmendmentError::Key));
        assert_eq!(refusal(with(keys.next_verifier(&roster), key)), Some(AmendmentError::Key));
    }
    let in_two_seats = with(keys.next_committee(&roster), keys.committee(shard(2)).0[0]);
    assert_eq!(refusal(in_two_seats), Some(AmendmentError::Key));
}

#[test]
fn nobody_is_admitted_twice_or_out_of_turn() {
    let (mut ledger, origin) = begin();
    let (keys, again) = (ledger.keys, ledger.keys.next_committee(&origin));
    ledger.amend(again.clone());
    ledger.amend(keys.next_verifier(&origin));
    let later = ledger.roster().roster;
    let main_by_another_name = NodeId::Verifier(VerifierId::new(0).unwrap());
    for (roster, clause) in [
        (&*later, again),
        (&later, keys.next_verifier(&origin)),
        (&origin, keys.next_committee(&later)),
        (&origin, keys.next_verifier(&later)),
        (&origin, relocation(NodeId::Shard(shard(2), Seat::ALL[0]), 1)),
        (&origin, relocation(main_by_another_name, 1)),
    ] {
        let signed = ledger.amendment(roster, clause);
        assert_eq!(roster.amended(&ledger.genesis, &signed), Err(AmendmentError::Node));
    }
}

#[test]
fn a_roster_is_shown_by_the_main_shard_and_not_by_the_operator() {
    let (mut ledger, origin) = begin();
    let rival = ledger.amendment(&origin, ledger.keys.next_verifier(&origin));
    ledger.admit();
    let evidence = ledger.roster();
    assert_every_byte_matters(&evidence, |it| it.check(&ledger.genesis).is_ok());

    let roster = origin.amended(&ledger.genesis, &rival).unwrap().into();
    let never_made = RosterEvidence { roster, ..evidence };
    assert_eq!(never_made.check(&ledger.genesis), Err(EvidenceError::NotInMainBlock));
}

#[test]
fn an_address_is_a_host_and_a_port_and_nothing_more() {
    let is_address = |text: &str| HostPort::try_from(text.to_owned()).is_ok();
    assert!(["db-1.example.com:7100", "10.0.0.1:1", "[fd00::1]:65535"].into_iter().all(is_address));
    let bad = ["db", ":1", "db:0", "db:65536", "db:+1", "a@b:1", "db/x:1", "[db]:1", "db\n:1"];
    assert!(!bad.into_iter().any(is_address));
}
