//! The longest proof that any block can need fits in a message, and so does the block itself.

use kedge_ledger::{
    BUCKETS, BucketId, BucketWitness, Change, Hash, Limits, MAX_OPERATIONS, MAX_SHARDS, Record,
    Sealed, ShardId, Stamp, encoded_length,
    testing::{Setup, shard, transfer},
};
use kedge_proof::{MAX_SEGMENTS, Proof, Segment};
use kedge_wire::{MAX_ANSWER_BYTES, MAX_COLLEAGUE_BYTES, Traffic};

/// An upper bound, in which no two accounts share a hash. A real block of that size would take
/// minutes to build, and the bound holds however it is cut.
#[test]
fn the_largest_block_fits_in_a_message_in_any_number_of_segments() {
    let ledger = Setup::new(1, [1]).build();
    let payment = ledger.pay(transfer(0, 0, 0, 1));
    let Sealed { block, mut witness, .. } = ledger.block(&mut ledger.origin(shard(0)), [payment]);

    // What every segment has again: all the channels, all the buckets, and a hash above each.
    let entry = witness.accounts.remove(0);
    witness.books.channels =
        ShardId::first(MAX_SHARDS).map(|it| witness.books.channel(it)).collect();
    witness.proof.siblings = [Hash([1; 32]); BUCKETS].into_iter().collect();
    witness.buckets = vec![BucketWitness::clone(&witness.buckets[0]); BUCKETS];
    witness
        .buckets
        .iter_mut()
        .for_each(|it| it.proof.siblings = [Hash([1; 32])].into_iter().collect());
    let segment = Segment { intermediate_root: Some(Hash::EMPTY), pieces: Vec::new(), witness };
    let frame = Proof {
        header: block.header,
        endorsements: ledger.endorse(&block.header),
        enrolment: Some(ledger.enrolment(shard(0))),
        segments: vec![segment; MAX_SEGMENTS],
    };

    // An operation looks at two accounts at most, and is in only one segment. A hash has a mark too.
    let path = u64::from(BucketId::SLOTS.ilog2()) * (encoded_length(&Hash::EMPTY) + 1);
    let accounts = 2 * MAX_OPERATIONS as u64 * (encoded_length(&entry) + path);
    let longest = encoded_length(&frame) + accounts + Limits::MAX.block_bytes;
    let envelope = 1 << 20;
    assert!(longest + envelope <= Traffic::Bulk.max_message_bytes() as u64, "{longest} bytes");
}

/// No item is longer on the wire than in memory, but for the mark before a record.
#[test]
fn the_largest_block_reaches_a_colleague_behind_a_full_answer_from_the_archive() {
    let operation = 1 + size_of::<Record>() + size_of::<Stamp>() + 2 * size_of::<Change>();
    let block = Limits::MAX.block_bytes + (MAX_OPERATIONS * operation) as u64;
    let (longest, buckets_and_envelope) = (MAX_ANSWER_BYTES + block, 1 << 20);
    assert!(longest + buckets_and_envelope <= MAX_COLLEAGUE_BYTES as u64, "{longest} bytes");
}
