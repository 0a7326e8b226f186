//! A block that is exactly at a limit is made and verified. One unit more starts the next.

use std::{collections::BTreeSet, sync::LazyLock};

use kedge_ledger::{
    testing::{Fixture, Setup, account, key, shard, transfer},
    *,
};
use kedge_proof::{MAX_SEGMENTS, Proof, Segment, Span, verify};

static NEW_OWNER: LazyLock<PublicKey> = LazyLock::new(|| SecretKey::from_seed([1; 32]).public());

fn ledger(limits: Limits) -> Fixture {
    Setup { limits, ..Setup::new(2, [u64::MAX, 0]) }.build()
}

/// One signature over `count` payments to the other shard.
fn payments(ledger: &Fixture, first: u64, count: u64) -> Input {
    ledger.orders((first..first + count).map(|nonce| Order::Pay(transfer(0, nonce, 1, 1))))
}

/// Whole, and in as many segments as it can have.
fn assert_verifies(ledger: &Fixture, sealed: &Sealed) {
    let most = Span::whole(&sealed.block).end.min(MAX_SEGMENTS as u32);
    assert_verifies_in(ledger, sealed, BTreeSet::from([1, most]));
}

fn assert_verifies_in(
    ledger: &Fixture,
    Sealed { block, witness, flaws }: &Sealed,
    segments: impl IntoIterator<Item = u32>,
) {
    let (header, pieces) = (block.header, Span::whole(block).end);
    for count in segments {
        let span = |nth| Span { start: nth * pieces / count, end: (nth + 1) * pieces / count };
        let cut = |nth| Segment::cut(&ledger.genesis, block, witness, flaws, span(nth));
        let (endorsements, segments) = (ledger.endorse(&header), (0..count).map(cut).collect());
        let proof = Proof { header, endorsements, enrolment: None, segments };
        let proof = Proof::decode(&proof.encode()).unwrap();
        assert_eq!(verify(&ledger.genesis, header.prior_root, proof).map(|it| *it), Ok(header));
    }
    assert!(Format::decode(&block.encode()).as_ref() == Ok(block));
}

/// Executes payments, one to a piece, until a block seals itself.
fn first_block(limits: Limits) -> Vec<Piece> {
    let ledger = ledger(limits);
    let mut state = ledger.origin(shard(0));
    let execute = |nonce| {
        let piece = ledger.piece([payments(&ledger, nonce, 1)]);
        state.execute(&ledger.genesis, piece).unwrap().sealed
    };
    let sealed = (0..1000).find_map(execute).unwrap();
    assert_verifies(&ledger, &sealed);
    sealed.block.pieces
}

#[test]
fn a_block_holds_exactly_its_operations_and_exactly_its_bytes() {
    let roomy = Limits { bundle_receipts: 1, ..Limits::MAX };
    let pieces = first_block(Limits { block_operations: 60, ..roomy });
    assert_eq!(pieces.len(), 60);

    let block_bytes = pieces.iter().map(|it| borsh::to_vec(it).unwrap().len() as u64).sum();
    assert_eq!(first_block(Limits { block_bytes, ..roomy }).len(), 60);
    assert_eq!(first_block(Limits { block_bytes: block_bytes - 1, ..roomy }).len(), 59);
}

#[test]
fn a_bundle_holds_exactly_its_receipts() {
    let mut ledger = ledger(Limits::MAX);
    let [mut source, mut destination] = [0, 1].map(|number| ledger.origin(shard(number)));
    let sent = ledger.block(&mut source, [payments(&ledger, 0, 2 * 1024 + 1)]);
    let anchor = ledger.anchor_one(sent.block.header);
    let bundles = ledger.bundles(&sent.block, &anchor);
    assert!(bundles.iter().map(|it| it.claim.receipts.len()).eq([1024, 1024, 1]));

    let received = ledger.block(&mut destination, bundles.into_iter().map(Input::from));
    assert_eq!(received.block.header.state.balances.0, 2 * 1024 + 1);
    assert_verifies(&ledger, &received);
}

#[test]
fn a_signature_covers_exactly_a_batch() {
    let ledger = ledger(Limits::MAX);
    let too_long = payments(&ledger, 0, MAX_BATCH as u64 + 1);
    assert!(Input::decode(&too_long.encode()).is_err());

    let mut state = ledger.origin(shard(0));
    let piece = ledger.piece([too_long, payments(&ledger, 0, MAX_BATCH as u64)]);
    let voids = state.execute(&ledger.genesis, piece).unwrap().voids;
    assert_eq!(voids, [Void::Flawed(Flaw::BatchSize)]);
    assert_eq!(state.open().records().len(), MAX_BATCH);
}

#[test]
fn the_largest_block_of_any_ledger_can_be_read_back_and_verified() {
    verify_the_largest_block(usize::MAX);
}

#[test]
fn the_largest_block_of_any_ledger_can_be_cut_and_verified() {
    verify_the_largest_block(1);
}

fn verify_the_largest_block(batches_in_a_piece: usize) {
    let ledger = Setup::new(1, [1]).build();
    let mut state = ledger.origin(shard(0));
    let (operations, batch) = (Limits::MAX.block_operations, MAX_BATCH as u64);
    // Every order looks at another payee, which makes the witness as long as the block.
    let pay = |nonce| Order::Pay(transfer(0, nonce, nonce + 1, 1));
    let inputs =
        (0..operations / batch).map(|nth| ledger.orders((nth * batch..).take(MAX_BATCH).map(pay)));
    for inputs in Vec::from_iter(inputs).chunks(batches_in_a_piece) {
        state.execute(&ledger.genesis, ledger.piece(inputs.to_vec())).unwrap();
    }

    let one_more = ledger.piece([ledger.open([account(1)])]);
    let sealed = state.execute(&ledger.genesis, one_more).unwrap().sealed.unwrap();
    assert_eq!(sealed.block.records.len() as u64, operations);
    assert_verifies(&ledger, &sealed);
}

#[test]
fn a_block_that_is_hashed_in_shares_has_the_roots_of_one_that_is_hashed_whole() {
    let ledger = Setup::new(1, [1]).build();
    let mut state = ledger.origin(shard(0));
    let open = |nth: u64| ledger.open((1 + nth * 4000..).take(4000).map(account));
    let sealed = ledger.block(&mut state, (0..10).map(open));
    assert_eq!(sealed.block.changes.len(), 40_000);

    assert!(sealed.block.matches_header());
    let afresh = State::restore(state.sealed().books().clone(), state.sealed().accounts()).unwrap();
    assert_eq!(*afresh.summary(), sealed.block.header.state);
    assert_verifies(&ledger, &sealed);
}

/// The largest block of requests that have this one kind of step. Every account has a name, and no
/// step meets an account that another has, which makes the witness and the changes longest.
fn verify_the_largest_block_of(step: fn(AccountId, AccountId, PublicKey) -> Step) {
    let ledger = Setup::new(1, [u64::MAX]).build();
    let (signer, operations) = (ledger.keys.owner(account(0)), Limits::MAX.block_operations as u32);
    let at = |slot| account(0).bucket().account(slot).unwrap();
    let is_slotted = step(at(1), at(2), signer.public()).needs_slot();
    let are_holds = matches!(step(at(1), at(2), signer.public()), Step::Release(_));
    let resident = |slot: u32| {
        let role = match slot {
            0 => Role::Officer(Rights { open: true, freeze: true, recover: true, credit: false }),
            _ if are_holds && slot % 2 == 1 => {
                Role::Hold { payer_slot: slot + 1, payee: at(0), expires: Timestamp(0), changes: 0 }
            }
            _ => Role::Plain,
        };
        let terms = Terms { role, name: Some(AccountName([1; 16])).into(), ..Terms::default() };
        (at(slot), Account { terms, ..Account::new(signer.public(), Amount(5)) })
    };
    let map = ledger.genesis.map();
    let mut state = State::origin(shard(0), map, (0..=2 * operations).map(resident)).unwrap();

    let (count, mut steps) = (if is_slotted { 1 } else { MAX_STEPS }, 0);
    let sealed = (0..).find_map(|nonce| {
        let mut request = || {
            let first = steps;
            steps += count as u32;
            let each =
                (first..steps).map(|it| step(at(2 * it + 1), at(2 * it + 2), signer.public()));
            KeyedRequest::new(key(0, &first.to_string()), Digest::default(), each)
        };
        let requests = Vec::from_iter((0..(MAX_BATCH - 1) / (count + 1)).map(|_| request()));
        let dealt =
            (0..requests.len() as u16).map(|it| (it, 2 * operations + steps - u32::from(it)));
        let slots = dealt.filter(|_| is_slotted).collect();
        let lane = OrderId { payer: at(0), nonce: Nonce(nonce) };
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        let batch =
            Batch { slots, ..ledger.sign(Requests { lane, seen, requests }, &signer).into() };
        state.execute(&ledger.genesis, ledger.piece([Input::Requests(batch)])).unwrap().sealed
    });
    let sealed = sealed.unwrap();
    let outcomes = sealed.block.records.iter().filter_map(Record::requested).map(|it| it.outcome);
    let done = outcomes.filter(|it| matches!(it, Outcome::Done { records: 1.. })).count();
    assert!(done * (count + 1) > operations as usize - MAX_BATCH, "only {done} requests are done");
    assert_verifies_in(&ledger, &sealed, [1]);
}

fn leg(payer: AccountId, payee: AccountId) -> Leg {
    kedge_ledger::testing::leg(payer.get(), payee.get(), 1)
}

macro_rules! largest_blocks {
    ($($kind:ident: $step:expr;)*) => {
        mod the_largest_block_can_be_read_back_and_verified_if_all_its_steps {
            use super::*;
            $(#[test]
            fn $kind() {
                verify_the_largest_block_of($step);
            })*
        }
    };
}

largest_blocks! {
    pay: |payer, payee, _| Step::Pay(leg(payer, payee));
    sweep: |payer, payee, _| {
        Step::Sweep { payer, payee, currency: Currency::FIRST, reference: Reference::default() }
    };
    hold: |payer, payee, _| Step::Hold { leg: leg(payer, payee), expires: Timestamp(0) };
    release: |payer, _, _| Step::Release(OrderId { payer, nonce: Nonce(0) });
    lend: |account, till, _| Step::Limit { account, till, limit: Amount(1) };
    rekey: |account, _, _| Step::Rekey(account, *NEW_OWNER);
    open: |_, _, owner| Step::Open { owner, currency: Currency(1), name: Some(AccountName([2; 16])) };
    freeze: |account, _, _| Step::Freeze(account, true);
    close: |account, _, _| Step::Close(account, true);
}
