//! What the largest proofs take in memory, to make and to read.

use std::{collections::BTreeSet, time::Duration};

use kedge_ledger::{
    Account, AccountId, Amount, Block, Bundle, Format, Hash, Header, Height, Input, Limits,
    MAX_BATCH, MAX_OPERATIONS, MAX_TOUCHED, Order, Orders, Piece, Quorum, Sealed, Seat, Sequence,
    Shipment, Signature, State, Threads, Timestamp,
    testing::{Setup, account, shard, transfer},
};
use kedge_proof::{Cpu, MAX_SEGMENTS, Proof, Segment, Span, prove_span};
use kedge_wire::{Message, Rope, ToVerifier};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `docs/reference/limits.md` has this for each operation, "with their witnesses and proofs".
const OPERATION_BYTES: u64 = 1500;

struct Free;

impl Threads for Free {}

impl Cpu for Free {
    fn burn(&mut self, _: Duration) -> bool {
        true
    }
}

#[test]
fn a_full_block_over_scattered_accounts_is_proved_within_the_budget_for_its_operations() {
    assert_proved_within_budget(MAX_OPERATIONS, 0);
}

/// Each of them near a payer or a payee puts a hash in the witness.
#[test]
fn a_block_is_proved_within_that_budget_beside_accounts_that_it_leaves_alone() {
    assert_proved_within_budget(MAX_OPERATIONS / 8, 500_000);
}

/// The last segment is the dearest to cut, since all that comes before it is executed again.
#[test]
fn a_segment_is_proved_within_that_budget_too() {
    let last_quarter = |Span { end, .. }| Span { start: end - end / 4, end };
    assert_span_proved_within_budget(MAX_OPERATIONS / 8, 500_000, last_quarter);
}

fn assert_proved_within_budget(payers: usize, bystanders: usize) {
    assert_span_proved_within_budget(payers, bystanders, |whole| whole);
}

/// The accounts have random numbers, and each payer pays one that does not exist, which is free.
fn assert_span_proved_within_budget(payers: usize, bystanders: usize, part: fn(Span) -> Span) {
    let (ledger, mut random) = (Setup::new(1, [1 << 30]).build(), ChaCha8Rng::seed_from_u64(1));
    let (genesis, key) = (&ledger.genesis, ledger.keys.owner(AccountId::TREASURY));
    let mut number = || random.random_range(0..1 << 40);
    let [payers, bystanders] =
        [payers, bystanders].map(|count| BTreeSet::from_iter((0..count).map(|_| number())));
    let held = Account::new(key.public(), Amount(1));
    let accounts = payers.union(&bystanders).map(|&it| (account(it), held));
    let mut state = State::origin(shard(0), genesis.map(), accounts).unwrap();
    let orders = Vec::from_iter(payers.iter().map(|&it| Order::Pay(transfer(it, 0, number(), 1))));

    let mut length = 0;
    let memory = allocation_counter::measure(|| {
        for batch in orders.chunks(MAX_BATCH) {
            let input = Input::Orders(ledger.sign(Orders(batch.to_vec()), &key));
            state.execute(genesis, ledger.piece([input])).unwrap();
        }
        // These are the steps of a prover, up to the frame for each of two verifiers.
        let Sealed { block, witness, flaws } = state.seal(genesis).unwrap();
        let (sealed, span) = ((&block, &witness, &flaws), part(Span::whole(&block)));
        let segment = prove_span(genesis, sealed, span, Duration::ZERO, &mut Free).unwrap();
        let envelope = Proof::envelope(&block.header, &ledger.endorse(&block.header), &None, 1);
        let proof = Rope(vec![envelope.into(), segment.into()]);
        length = proof.len();
        let message = Message::Verifier(ToVerifier { height: Height(1), proof });
        let frame = || {
            let mut head = Vec::new();
            (message.clone().encode_head(&mut head), head)
        };
        drop([frame(), frame()]);
    });
    let (peak, budget) = (memory.bytes_max, OPERATION_BYTES * orders.len() as u64);
    assert!(peak <= budget, "a proof of {length} bytes takes {peak}, of a budget of {budget}");
}

/// A block of many times the largest size, whose bundles are far larger than their encoding.
fn swollen() -> Sealed {
    let mut ledger = Setup::new(1, [1]).build();
    let payment = ledger.pay(transfer(0, 0, 0, 1));
    let mut sealed = ledger.block(&mut ledger.origin(shard(0)), [payment]);
    let anchor = ledger.anchor_one(sealed.block.header);
    let (mut path, mut listing_path, mut main) = (anchor.path.clone(), anchor.path, anchor.main);
    // An empty sibling is written as one byte, and a main block that is repeated as none.
    (path.siblings, listing_path.siblings) = (Vec::new(), vec![Hash::EMPTY; 32]);
    main.signatures = Quorum(Seat::ALL.map(|seat| (seat, Signature([0; 64]))).into());
    let (claim, source) = (Bundle::new(shard(0), Sequence(0), Vec::new()), shard(0));
    let input =
        Input::from(Shipment { claim, path, source, height: Height(1), listing_path, main });
    let piece = Piece { time: Timestamp(0), busy: Vec::new(), inputs: vec![input; 1 << 15] };
    sealed.block.pieces = vec![piece; 24];
    sealed
}

fn assert_cheap_to_decode<T: Format>(bytes: &[u8]) {
    let peak = allocation_counter::measure(|| drop(T::decode(bytes))).bytes_max;
    let length = bytes.len() as u64;
    assert!(peak <= 8 * length, "{length} bytes take {peak}, or {} times that", peak / length);
}

/// It is decoded before anything in it is checked, and a message may be eleven times as long as this.
#[test]
fn a_proof_of_more_than_any_block_holds_takes_little_more_than_its_length_to_refuse() {
    let Sealed { block, witness, .. } = swollen();
    let (segments, endorsements) =
        (vec![Segment::whole(block.pieces, witness)], Quorum(Vec::new()));
    let proof = Proof { header: block.header, endorsements, enrolment: None, segments };
    assert_cheap_to_decode::<Proof>(&proof.encode());
}

/// Each segment is as much as a block can hold, and all but the first are too many.
#[test]
fn a_proof_of_many_full_segments_is_not_decoded_to_its_end() {
    let Sealed { mut block, witness, .. } = swollen();
    let pieces = Limits::MAX.block_bytes / block.pieces[0].size().bytes;
    block.pieces.truncate(pieces as usize);
    assert_not_decoded_to_its_end(block.header, &Segment::whole(block.pieces, witness));
}

/// An account that is absent takes 9 bytes to send, and 64 to hold.
#[test]
fn a_proof_of_many_full_witnesses_is_not_decoded_to_its_end() {
    let Sealed { block, mut witness, .. } = swollen();
    witness.accounts = vec![(account(1), None); MAX_TOUCHED];
    assert_not_decoded_to_its_end(block.header, &Segment::whole(Vec::new(), witness));
}

fn assert_not_decoded_to_its_end(header: Header, segment: &Segment) {
    let peak_of = |count| {
        let (segments, endorsements) = (vec![segment.clone(); count], Quorum(Vec::new()));
        let bytes = Proof { header, endorsements, enrolment: None, segments }.encode();
        allocation_counter::measure(|| drop(Proof::decode(&bytes))).bytes_max
    };
    let (one, all) = (peak_of(1), peak_of(MAX_SEGMENTS));
    assert!(all <= 3 * one, "one segment takes {one} bytes, and {MAX_SEGMENTS} take {all}");
}

/// A member that refills its archive decodes what a colleague sends before it can check it.
#[test]
fn an_archived_block_of_more_than_any_block_holds_takes_little_more_than_its_length_to_refuse() {
    assert_cheap_to_decode::<Block>(&swollen().block.encode());
}
