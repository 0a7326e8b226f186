//! Each link from a claim to the genesis keys.

use kedge_ledger::{
    Balance, Bundle, Evidence, EvidenceError, MainBlock, QuorumError,
    testing::{Fixture, account, shard, transfer},
};
use kedge_merkle::ProofError;

use crate::{JUNK, ledger, ledger_from};

/// The first bundle from shard 1 to shard 0.
pub(crate) fn bundle(ledger: &mut Fixture) -> Evidence<Bundle> {
    let sealed = ledger.block(&mut ledger.origin(shard(1)), [ledger.pay(transfer(1, 0, 0, 30))]);
    let anchor = ledger.anchor_one(sealed.block.header);
    ledger.bundles(&sealed.block, &anchor).remove(0)
}

fn spoiled(spoil: impl FnOnce(&mut Evidence<Bundle>, &Fixture)) -> Result<(), EvidenceError> {
    let mut ledger = ledger();
    let mut evidence = bundle(&mut ledger);
    assert_eq!(evidence.check(&ledger.genesis), Ok(()));
    spoil(&mut evidence, &ledger);
    evidence.check(&ledger.genesis)
}

#[test]
fn the_claim_is_in_the_block() {
    assert_eq!(spoiled(|it, _| it.claim.first.0 += 1), Err(EvidenceError::NotInBlock));
}

#[test]
fn the_header_is_in_the_main_block() {
    let unlisted = spoiled(|it, _| it.anchor.listed.header.inputs = JUNK);
    assert_eq!(unlisted, Err(EvidenceError::NotInMainBlock));
}

#[test]
fn the_main_block_is_of_this_ledger() {
    let foreign = spoiled(|it, ledger| {
        let block = MainBlock { ledger: ledger_from(1).genesis.id(), ..it.anchor.main.block };
        it.anchor.main = ledger.certify(block);
    });
    assert_eq!(foreign, Err(EvidenceError::WrongLedger));
}

#[test]
fn the_main_block_is_certified() {
    let unsigned = spoiled(|it, _| it.anchor.main.block.previous = JUNK);
    assert_eq!(unsigned, Err(QuorumError::Signature.into()));

    let minority = spoiled(|it, _| it.anchor.main.signatures.0.truncate(2));
    assert_eq!(minority, Err(QuorumError::Count(2).into()));
}

#[test]
fn a_path_stays_inside_its_tree() {
    let beyond = spoiled(|it, _| it.path.position = 1 << it.path.siblings.len());
    assert_eq!(beyond, Err(ProofError::OutsideTree.into()));
}

#[test]
fn no_path_is_longer_than_a_position() {
    let long = spoiled(|it, _| it.path.siblings = vec![JUNK; 33]);
    assert_eq!(long, Err(ProofError::TooDeep.into()));
}

/// Account 0's genuine evidence, offered as that of account `number`.
fn balance_relabelled(number: u64) -> Result<(), EvidenceError> {
    let mut ledger = ledger();
    let mut state = ledger.origin(shard(0));
    let sealed = ledger.block(&mut state, [ledger.pay(transfer(0, 0, 2, 1))]);
    let inclusion = state.sealed().prove_balance(account(0)).unwrap();
    let mut evidence: Evidence<Balance> =
        inclusion.anchored(ledger.anchor_one(sealed.block.header));
    evidence.claim.id = account(number);
    evidence.check(&ledger.genesis)
}

#[test]
fn a_balance_is_bound_to_its_bucket_and_its_slot() {
    assert_eq!(balance_relabelled(0), Ok(()));
    assert_eq!(balance_relabelled(2), Err(EvidenceError::WrongPosition));
    assert_eq!(balance_relabelled(4096), Err(EvidenceError::WrongPosition));
}
