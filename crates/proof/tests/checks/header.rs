//! Who signed the header, how large its block is, and what it claims.

use kedge_ledger::{
    EvidenceError, Header, Input, Piece, QuorumError, Seat, Timestamp,
    testing::{account, shard, transfer},
};
use kedge_proof::{HeaderField, Rejection};

use crate::{Case, JUNK, LIMITS, ledger};

#[test]
fn a_quorum_is_exactly_three() {
    let too_few = Case::spoiled(|case| case.proof.endorsements.0.truncate(2));
    assert_eq!(too_few, Err(Rejection::Endorsements(QuorumError::Count(2))));

    let too_many = Case::spoiled(|Case { ledger, proof, .. }| {
        let key = ledger.keys.member(shard(0), Seat::ALL[3]);
        proof.endorsements.0.push((Seat::ALL[3], key.sign(ledger.genesis.id(), &proof.header)));
    });
    assert_eq!(too_many, Err(Rejection::Endorsements(QuorumError::Count(4))));
}

#[test]
fn a_seat_counts_once_and_in_its_turn() {
    let repeated = Case::spoiled(|it| it.proof.endorsements.0[1] = it.proof.endorsements.0[0]);
    let swapped = Case::spoiled(|it| it.proof.endorsements.0.swap(1, 2));
    assert_eq!([repeated, swapped], [Err(Rejection::Endorsements(QuorumError::Seats)); 2]);
}

#[test]
fn every_endorsement_is_by_its_own_seat() {
    for index in 0..3 {
        let borrowed = Case::spoiled(|case| {
            let signatures = &mut case.proof.endorsements.0;
            signatures[index].1 = signatures[(index + 1) % 3].1;
        });
        assert_eq!(borrowed, Err(Rejection::Endorsements(QuorumError::Signature)));
    }
}

#[test]
fn a_shard_that_came_later_must_show_its_enrolment() {
    let mut ledger = ledger();
    let late = ledger.admit();
    let (mut state, input) = (ledger.origin(late), ledger.open([account(9)]));
    let mut case = Case::of(ledger, &mut state, [input]);
    assert_eq!(case.verify(), Err(Rejection::UnknownShard(late)));

    case.proof.enrolment = Some(case.ledger.enrolment(late));
    assert_eq!(case.verify(), Ok(()));
}

#[test]
fn an_enrolment_is_for_one_shard() {
    let borrowed =
        Case::spoiled(|case| case.proof.enrolment = Some(case.ledger.enrolment(shard(1))));
    assert_eq!(borrowed, Err(Rejection::Enrolment(EvidenceError::WrongPosition)));
}

#[test]
fn enrolled_keys_are_in_the_registry() {
    let replaced = Case::spoiled(|case| {
        let enrolment = case.proof.enrolment.insert(case.ledger.enrolment(shard(0)));
        enrolment.keys.0[4] = case.ledger.keys.operator().public();
    });
    assert_eq!(replaced, Err(Rejection::Enrolment(EvidenceError::NotInMainBlock)));
}

#[test]
fn an_enrolment_is_certified() {
    let uncertified = Case::spoiled(|case| {
        case.proof.enrolment.insert(case.ledger.enrolment(shard(0))).main.block.previous = JUNK;
    });
    assert_eq!(uncertified, Err(Rejection::Enrolment(QuorumError::Signature.into())));
}

#[test]
fn no_block_is_empty() {
    assert_eq!(Case::spoiled(|case| case.proof.segments[0].pieces.clear()), Err(Rejection::Empty));
}

#[test]
fn a_block_has_room_for_so_many_operations_and_no_more() {
    let ledger = ledger();
    let inputs = (0..LIMITS.block_operations).map(|nonce| ledger.pay(transfer(0, nonce, 2, 1)));
    let mut case = Case::of(ledger.clone(), &mut ledger.origin(shard(0)), inputs);
    assert_eq!(case.verify(), Ok(()));

    case.proof.segments[0].pieces.push(Piece { time: Timestamp(0), busy: vec![], inputs: vec![] });
    assert_eq!(case.verify(), Err(Rejection::TooLarge));
}

#[test]
fn a_block_has_room_for_so_many_bytes_and_no_more() {
    let busy = vec![kedge_ledger::Busy::Shard(shard(1)); kedge_ledger::MAX_SHARDS];
    let mut evidence = crate::evidence::bundle(&mut ledger());
    evidence.path.siblings = vec![JUNK; 32];
    let bulky: Piece<Input> = Piece { time: Timestamp(0), busy, inputs: vec![evidence.into()] };
    let pieces = vec![bulky; LIMITS.block_operations as usize];
    assert_eq!(
        Case::spoiled(|case| case.proof.segments[0].pieces = pieces),
        Err(Rejection::TooLarge)
    );
}

#[test]
fn nobody_but_the_committee_can_say_what_its_checkpoint_holds() {
    let changed = Case::spoiled(|case| case.proof.header.checkpoint = JUNK);
    assert_eq!(changed, Err(Rejection::Endorsements(QuorumError::Signature)));
}

/// A test for each field: the committee itself signs a header with only that field false.
macro_rules! false_fields {
    ($($name:ident: $field:ident, $falsify:expr;)+) => {$(
        #[test]
        fn $name() {
            let falsify: fn(&mut Header) = $falsify;
            let outcome = Case::spoiled(|Case { ledger, proof, .. }| {
                falsify(&mut proof.header);
                proof.endorsements = ledger.endorse(&proof.header);
            });
            assert_eq!(outcome, Err(Rejection::Mismatch(HeaderField::$field)));
        }
    )+};
}

false_fields! {
    the_ledger_is_compared: Ledger, |header| header.ledger.0 = JUNK;
    the_prior_root_is_compared: PriorRoot, |header| header.prior_root = JUNK;
    the_shard_is_compared: Shard, |header| header.state.shard = shard(1);
    the_height_is_compared: Height, |header| header.state.height.0 += 1;
    the_inputs_are_compared: Inputs, |header| header.inputs = JUNK;
    the_records_are_compared: Records, |header| header.records = JUNK;
    the_outbox_is_compared: Outbox, |header| header.outbox = JUNK;
    the_map_is_compared: Map, |header| header.state.map = JUNK;
    the_buckets_are_compared: Buckets, |header| header.state.buckets = JUNK;
    the_channels_are_compared: Channels, |header| header.state.channels = JUNK;
    the_balances_are_compared: Balances, |header| header.state.balances.0 += 1;
    the_sum_sent_is_compared: Sent, |header| header.state.sent += 1;
    the_sum_received_is_compared: Received, |header| header.state.received += 1;
}
