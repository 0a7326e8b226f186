//! The longest proof that any block can need fits in a message, and so does the block itself.

use kedge_ledger::{testing::*, *};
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
    let (id, found) = witness.accounts.remove(0);
    let entry = (id, found.map(|account| Account { terms: longest_terms(), ..account }));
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

#[test]
fn the_largest_block_reaches_a_colleague_behind_a_full_answer_from_the_archive() {
    let block = Limits::MAX.block_bytes + MAX_OPERATIONS as u64 * longest_operation();
    let (longest, buckets_and_envelope) = (MAX_ANSWER_BYTES + block, 1 << 20);
    assert!(longest + buckets_and_envelope <= MAX_COLLEAGUE_BYTES as u64, "{longest} bytes");
}

/// The most that one operation adds to a block besides its input. A step never has a stamp of its
/// own, since its batch's lane is an operation too.
fn longest_operation() -> u64 {
    let marked = |record| 1 + encoded_length(&record);
    let (id, owner, transfer) = (account(0), PublicKey([0; 32]), transfer(0, 0, 0, 1));
    let ticket = Ticket { source: shard(0), destination: shard(0), sequence: Sequence(0) };
    let (key, outcome) = (key(0, ""), Outcome::Declined { step: 0, why: Decline::Expired });
    let digest = Digest::of_call(kedge_ledger::CallKind::Refund, &[]);
    let requested = Requested { id: key, second_key: Some(key.key), digest, outcome };
    let change = |prior| {
        let after = Standing::default();
        encoded_length(&Change { id, before: Some(after), after, prior })
    };
    let (plain, altered) = (change(None), change(Some(Box::new((owner, longest_terms())))));
    let (paid, stamp) = (marked(Record::Paid(transfer)), size_of::<Stamp>() as u64);

    // No record is longer on the wire than in memory.
    let with_one_record = 1 + size_of::<Record>() as u64 + stamp + 2 * plain;
    let payment =
        marked(Record::Sent(transfer, ticket)) + marked(Record::Requested(requested)) + 2 * plain;
    let opening = marked(Record::OpenedIn(Opening { account: id, owner }, Currency(1)))
        + paid
        + stamp
        + 2 * plain;
    let altering = paid + marked(Record::Changed(id)) + plain + altered;
    with_one_record.max(payment).max(opening).max(altering)
}

fn longest_terms() -> Terms {
    let role = Role::Hold { payer_slot: 0, payee: account(0), expires: Timestamp(0), changes: 1 };
    Terms { role, name: Some(AccountName([0; 16])).into(), ..Terms::default() }
}
