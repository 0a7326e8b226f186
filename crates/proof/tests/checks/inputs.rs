//! The checks that executing again applies to each input. Failing one leaves the money be.

use kedge_ledger::{
    Account, Amount, Bundle, Decline, EvidenceError, Flaw, Format, Header, Inclusion, Input,
    Opening, Openings, Order, Orders, PublicKey, QuorumError, Receipt, Record, Sequence, Signed,
    State, Transfer, Void,
    testing::{Fixture, account, shard, transfer},
};
use kedge_merkle::Tree;

use crate::{Case, JUNK, evidence::bundle, ledger, ledger_from};

/// Checks that shard 0 finds the input void for `reason`, and that its verifier agrees.
#[track_caller]
fn is_void(reason: impl Into<Void>, make: impl FnOnce(&mut Fixture) -> Input) {
    let mut ledger = ledger();
    let input = make(&mut ledger);
    let mut state = ledger.origin(shard(0));
    let executed = state.execute(&ledger.genesis, ledger.piece([input])).unwrap();
    assert_eq!(executed.voids, [reason.into()]);
    assert_eq!(state.open().records(), []);
    assert_eq!(Case::of(ledger, &mut state, []).verify(), Ok(()));
}

fn orders(transfer: Transfer) -> Orders {
    Orders(vec![Order::Pay(transfer)])
}

#[test]
fn a_signature_covers_something() {
    is_void(Flaw::BatchSize, |ledger| ledger.orders([]));
}

#[test]
fn a_signature_covers_the_orders() {
    is_void(Flaw::Signature, |ledger| {
        let signed = ledger.sign(orders(transfer(0, 0, 2, 1)), &ledger.keys.owner(account(0)));
        Input::Orders(Signed { body: orders(transfer(0, 0, 2, 99)), ..signed })
    });
}

#[test]
fn a_signature_covers_the_ledger() {
    is_void(Flaw::Signature, |ledger| {
        let key = ledger.keys.owner(account(0));
        Input::Orders(Signed::new(ledger_from(1).genesis.id(), orders(transfer(0, 0, 2, 1)), &key))
    });
}

#[test]
fn only_the_owner_spends() {
    is_void(Void::NotOwner, |ledger| {
        Input::Orders(ledger.sign(orders(transfer(0, 0, 2, 1)), &ledger.keys.owner(account(2))))
    });
}

#[test]
fn a_payer_exists_and_lives_here() {
    is_void(Void::NoSuchPayer, |ledger| ledger.pay(transfer(6, 0, 2, 1)));
    is_void(Void::Elsewhere, |ledger| ledger.pay(transfer(1, 0, 2, 1)));
}

#[test]
fn an_order_has_the_next_nonce() {
    is_void(Void::WrongNonce, |ledger| ledger.pay(transfer(0, 1, 2, 1)));
}

#[test]
fn the_last_nonce_cannot_be_used() {
    let ledger = ledger();
    let owner = ledger.keys.owner(account(0)).public();
    let spent = Account { nonce: Account::LAST_NONCE, ..Account::new(owner, Amount(1)) };
    let mut state = State::origin(shard(0), ledger.genesis.map(), [(account(0), spent)]).unwrap();
    let piece = ledger.piece([ledger.pay(transfer(0, spent.nonce.0, 0, 1))]);
    assert_eq!(state.execute(&ledger.genesis, piece).unwrap().voids, [Void::WrongNonce]);
}

#[test]
fn a_payer_spends_no_more_than_it_has() {
    let (ledger, transfers) = (ledger(), [transfer(0, 0, 2, 101), transfer(0, 1, 2, 100)]);
    let sealed = ledger.block(&mut ledger.origin(shard(0)), transfers.map(|it| ledger.pay(it)));
    let declined = Record::Declined(transfers[0], Decline::InsufficientFunds);
    assert_eq!(sealed.block.records, [declined, Record::Paid(transfers[1])]);
}

#[test]
fn a_transfer_is_of_something() {
    is_void(Void::ZeroAmount, |ledger| ledger.pay(transfer(0, 0, 2, 0)));
}

fn openings(owner: PublicKey) -> Openings {
    Openings(vec![Opening { account: account(6), owner }])
}

#[test]
fn only_the_operator_opens_accounts() {
    let stranger = ledger().keys.owner(account(0));
    let signed = ledger().sign(openings(stranger.public()), &stranger);
    is_void(Flaw::NotOperator, |_| Input::Openings(signed.clone()));
    is_void(Flaw::Signature, |it| {
        Input::Openings(Signed { signer: it.genesis.operator, ..signed })
    });
}

#[test]
fn no_account_opens_with_a_key_that_anybody_can_sign_for() {
    is_void(Flaw::WeakKey, |ledger| {
        Input::Openings(ledger.sign(openings(PublicKey([0; 32])), &ledger.keys.operator()))
    });
}

#[test]
fn an_account_opens_once_and_at_home() {
    is_void(Void::AlreadyOpen, |ledger| ledger.open([account(2)]));
    is_void(Void::Elsewhere, |ledger| ledger.open([account(7)]));
}

#[test]
fn a_bundle_needs_evidence() {
    is_void(Flaw::from(EvidenceError::NotInMainBlock), |ledger| {
        let mut evidence = bundle(ledger);
        evidence.claim.receipts.push(evidence.claim.receipts[0]);
        evidence.into()
    });
    is_void(Flaw::from(EvidenceError::from(QuorumError::Signature)), |ledger| {
        let mut evidence = bundle(ledger);
        evidence.anchor.main.block.previous = JUNK;
        evidence.into()
    });
}

/// A bundle from shard 1 that the main shard anchors, whatever is in it.
fn anchored(ledger: &mut Fixture, destination: u64, first: u64, transfer: Transfer) -> Input {
    let receipts = vec![Receipt::Credit(transfer)];
    let claim = Bundle::new(shard(destination), Sequence(first), receipts);
    let outbox = Tree::from_iter([claim.leaf()]);
    let header = Header { outbox: outbox.root(), ..bundle(ledger).anchor.header };
    Inclusion { claim, path: outbox.path(0) }.anchored(ledger.anchor_one(header)).into()
}

#[test]
fn a_bundle_is_for_this_shard() {
    is_void(Void::Elsewhere, |ledger| anchored(ledger, 2, 0, transfer(1, 0, 0, 1)));
}

#[test]
fn a_bundle_is_the_next_in_its_channel() {
    is_void(Void::OutOfSequence, |ledger| anchored(ledger, 0, 1, transfer(1, 0, 0, 1)));
}

#[test]
fn not_even_the_main_shard_can_push_a_shard_past_the_supply() {
    is_void(Void::Impossible, |ledger| anchored(ledger, 0, 0, transfer(1, 0, 0, 301)));
}

#[test]
fn no_receipt_is_from_a_payer_who_should_be_here_and_is_not() {
    is_void(Void::Impossible, |ledger| anchored(ledger, 0, 0, transfer(6, 0, 8, 1)));
}
