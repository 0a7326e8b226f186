//! Whether the witness is the prior state, and whether that state can be.

use kedge_ledger::{
    Account, Amount, BucketSummary, Channel, Format, Hash, Height, Sequence, Tally, Witness,
    testing::{account, shard, transfer},
};
use kedge_merkle::ProofError;
use kedge_proof::{HeaderField, Rejection};

use crate::{Case, JUNK, ledger};

const COUNTER_END: u64 = 1 << 63;

fn spoiled(spoil: impl FnOnce(&mut Witness)) -> Result<(), Rejection> {
    Case::spoiled(|case| spoil(&mut case.proof.segments[0].witness))
}

#[test]
fn each_bucket_of_accounts_has_one_proof() {
    let extra_proof = spoiled(|witness| witness.buckets.push(witness.buckets[0].clone()));
    let extra_account = spoiled(|it| it.accounts.push((account(6), it.accounts[0].1)));
    assert_eq!([extra_proof, extra_account], [Err(Rejection::BucketCount); 2]);
}

#[test]
fn the_witness_hashes_to_the_prior_root() {
    assert_eq!(Case::spoiled(|case| case.prior_root = JUNK), Err(Rejection::PriorRoot));
    assert_eq!(spoiled(|witness| witness.accounts[1].1 = None), Err(Rejection::PriorRoot));
}

#[test]
fn the_root_binds_the_depth() {
    // The top of the tree is the only hash that is needed to show that a far slot is empty.
    let ledger = ledger();
    let (mut state, far) = (ledger.origin(shard(0)), ledger.open([account(1 << 30)]));
    let mut case = Case::of(ledger, &mut state, [far]);
    assert_eq!(case.verify(), Ok(()));

    case.proof.segments[0].witness.buckets[0].proof.depth -= 1;
    assert_eq!(case.verify(), Err(Rejection::PriorRoot));
}

#[test]
fn no_account_lies_outside_its_tree() {
    let beyond = spoiled(|it| it.accounts.insert(2, (account(1 << 30), it.accounts[0].1)));
    assert_eq!(beyond, Err(ProofError::OutsideTree.into()));
}

#[test]
fn no_bucket_lies_outside_its_tree() {
    assert_eq!(spoiled(|witness| witness.proof.depth = 1), Err(ProofError::OutsideTree.into()));
}

#[test]
fn no_tree_is_deeper_than_a_position_is_long() {
    assert_eq!(spoiled(|witness| witness.proof.depth = 255), Err(ProofError::TooDeep.into()));
}

#[test]
fn accounts_ascend_strictly() {
    let repeated = spoiled(|witness| witness.accounts.insert(0, witness.accounts[0]));
    let swapped = spoiled(|witness| witness.accounts.swap(0, 1));
    assert_eq!([repeated, swapped], [Err(ProofError::Unordered.into()); 2]);
}

#[test]
fn no_hash_is_missing() {
    let short = spoiled(|witness| witness.buckets[0].proof.siblings = Default::default());
    assert_eq!(short, Err(ProofError::MissingHash.into()));
}

#[test]
fn no_hash_is_left_over() {
    let long = spoiled(|witness| witness.proof.siblings.push(JUNK));
    assert_eq!(long, Err(ProofError::UnusedHash.into()));
}

/// A block that pays `payee`, with the genuine witness of one that pays `other_payee`.
fn with_witness_of_another_block(payee: u64, other_payee: u64) -> Result<(), Rejection> {
    let [mut case, other] = [payee, other_payee].map(|payee| {
        let ledger = ledger();
        let (mut state, input) = (ledger.origin(shard(0)), ledger.pay(transfer(0, 0, payee, 1)));
        Case::of(ledger, &mut state, [input])
    });
    case.proof.segments[0].witness = other.proof.segments[0].witness.clone();
    case.verify()
}

#[test]
fn absence_needs_a_proof() {
    assert_eq!(with_witness_of_another_block(6, 8), Err(Rejection::MissingAccount(account(6))));
}

#[test]
fn every_account_is_used() {
    assert_eq!(with_witness_of_another_block(0, 2), Err(Rejection::UnusedAccount));
}

/// Checks that `invent(witness, 0)` is a possible state, and that `invent(witness, 1)` is not.
///
/// The verifier is told the root of the invented state, as it would be by a sender who lies.
#[track_caller]
fn at_the_edge(invent: impl Fn(&mut Witness, u64)) {
    let outcomes = [0, 1].map(|excess| {
        Case::spoiled(|case| {
            invent(&mut case.proof.segments[0].witness, excess);
            case.prior_root = root_of(&case.proof.segments[0].witness);
        })
    });
    let executed = Rejection::Mismatch(HeaderField::PriorRoot);
    assert_eq!(outcomes, [Err(executed), Err(Rejection::ImpossibleState)]);
}

pub(crate) fn root_of(witness: &Witness) -> Hash {
    let groups = witness.accounts.chunk_by(|left, right| left.0.bucket() == right.0.bucket());
    let mut buckets = Vec::new();
    for (group, bucket) in groups.zip(&witness.buckets) {
        let leaves = Account::leaves_at(group.iter().map(|it| (it.0.slot(), it.1)));
        let root = bucket.proof.root(&leaves).unwrap();
        let summary = BucketSummary { root, total: bucket.total };
        buckets.push((group[0].0.bucket().position(), summary.leaf()));
    }
    witness.books.summary(witness.proof.root(&buckets).unwrap()).root()
}

#[test]
fn a_bucket_total_covers_its_accounts() {
    at_the_edge(|witness, excess| witness.buckets[0].total = Amount(200 - excess));
}

#[test]
fn the_books_cover_the_bucket_totals() {
    at_the_edge(|witness, excess| witness.books.balances = Amount(400 - excess));
}

#[test]
fn the_supply_covers_the_books() {
    at_the_edge(|witness, excess| witness.books.balances = Amount(800 + excess));
}

#[test]
fn the_height_has_room_to_grow() {
    at_the_edge(|witness, excess| witness.books.height = Height(COUNTER_END - 1 + excess));
}

#[test]
fn channels_ascend_strictly() {
    at_the_edge(|witness, excess| {
        let channels = &mut witness.books.channels;
        channels.push(Channel { peer: shard(2 - excess), ..channels[0] });
    });
}

fn long_tally(excess: u64) -> Tally {
    Tally { count: Sequence(COUNTER_END - 1 + excess), amount: 0 }
}

fn rich_tally(excess: u64) -> Tally {
    Tally { count: Sequence(3), amount: (3 << 64) + u128::from(excess) }
}

#[test]
fn the_count_of_receipts_has_room_to_grow() {
    at_the_edge(|witness, excess| witness.books.channels[0].sent = long_tally(excess));
    at_the_edge(|witness, excess| witness.books.channels[0].received = long_tally(excess));
}

#[test]
fn a_tally_is_no_more_than_its_receipts_could_hold() {
    at_the_edge(|witness, excess| witness.books.channels[0].sent = rich_tally(excess));
    at_the_edge(|witness, excess| witness.books.channels[0].received = rich_tally(excess));
}
