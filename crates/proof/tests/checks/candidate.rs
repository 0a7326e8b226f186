//! What the main shard asks of a header before it anchors it.

use kedge_ledger::{
    Candidate, CandidateError, Header, QuorumError, VerifierId,
    testing::{Fixture, shard},
};

use crate::{Case, JUNK};

fn signed(ledger: &Fixture, header: Header) -> Candidate {
    let verdicts = VerifierId::first(2).map(|id| ledger.verdict(&header, id, true)).collect();
    Candidate { header, endorsements: ledger.endorse(&header), verdicts }
}

fn spoiled(spoil: impl FnOnce(&mut Candidate, &Fixture)) -> Result<(), CandidateError> {
    let Case { ledger, proof, .. } = Case::honest();
    let check = |it: &Candidate| it.check(ledger.genesis.id(), &ledger.genesis.registry);
    let mut candidate = signed(&ledger, proof.header);
    assert_eq!(check(&candidate), Ok(()));
    spoil(&mut candidate, &ledger);
    check(&candidate)
}

#[test]
fn the_header_is_of_this_ledger() {
    let foreign = spoiled(|it, ledger| {
        it.header.ledger.0 = JUNK;
        *it = signed(ledger, it.header);
    });
    assert_eq!(foreign, Err(CandidateError::WrongLedger));
}

#[test]
fn the_shard_is_registered() {
    let unknown = spoiled(|it, ledger| {
        it.header.state.shard = shard(2);
        *it = signed(ledger, it.header);
    });
    assert_eq!(unknown, Err(CandidateError::Unregistered));
}

#[test]
fn the_verifiers_are_registered() {
    let stranger = VerifierId::new(5).unwrap();
    let unknown = spoiled(|it, ledger| it.verdicts[1] = ledger.verdict(&it.header, stranger, true));
    assert_eq!(unknown, Err(CandidateError::Unregistered));
}

#[test]
fn the_endorsements_are_a_quorum() {
    let minority = spoiled(|it, _| it.endorsements.0.truncate(2));
    assert_eq!(minority, Err(QuorumError::Count(2).into()));
}

#[test]
fn one_acceptance_is_not_enough() {
    assert_eq!(spoiled(|it, _| it.verdicts.truncate(1)), Err(CandidateError::NotAccepted));
}

#[test]
fn a_verifier_counts_once() {
    assert_eq!(spoiled(|it, _| it.verdicts[1] = it.verdicts[0]), Err(CandidateError::NotAccepted));
}

#[test]
fn a_verdict_accepts_this_very_header() {
    let rejection = spoiled(|it, _| it.verdicts[1].finding.accepted = false);
    let of_another = spoiled(|it, _| it.verdicts[1].finding.header = JUNK);
    assert_eq!([rejection, of_another], [Err(CandidateError::NotAccepted); 2]);
}

#[test]
fn every_signature_is_checked() {
    let verdict = spoiled(|it, _| it.verdicts[1].signature = it.verdicts[0].signature);
    let endorsement = spoiled(|it, _| it.endorsements.0[2].1 = it.endorsements.0[0].1);
    assert_eq!([verdict, endorsement], [Err(CandidateError::Signature); 2]);
}
