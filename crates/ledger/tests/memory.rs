//! What an account costs in memory, however the operator numbers them. It is a test program of its
//! own, because counting replaces the allocator.

use std::collections::BTreeSet;

use kedge_ledger::{
    Account, Amount, BucketMap, Hash, PublicKey, State, ThisThread,
    testing::{Setup, account, shard, transfer},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Nearly as many to a bucket as a shard has at the target: 7,812 against 9,766.
const ACCOUNTS: u64 = 125_000;
/// They are all on the first of so many shards, which holds 16 buckets.
const SHARDS: u64 = 256;

/// What a state holds on to for each of its accounts, in bytes.
fn cost(shards: u64, numbers: impl Iterator<Item = u64>) -> u64 {
    let numbers: BTreeSet<_> = numbers.map(|it| account(it * shards)).collect();
    let (holding, mut state) = (Account::new(PublicKey([1; 32]), Amount(1)), None);
    let memory = allocation_counter::measure(|| {
        let accounts = numbers.iter().map(|&id| (id, holding));
        state = Some(State::origin(shard(0), BucketMap::dealt(shards as usize), accounts).unwrap());
    });
    memory.bytes_current as u64 / numbers.len() as u64
}

fn random_below(end: u64) -> impl Iterator<Item = u64> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    (0..ACCOUNTS).map(move |_| random.random_range(..end))
}

#[test]
fn an_account_that_is_numbered_in_sequence_takes_little_more_than_itself_and_two_hashes() {
    let bytes = cost(SHARDS, 0..ACCOUNTS);
    assert!(bytes <= 135, "{bytes}");
}

/// The target's 625,000 accounts are 153 to a bucket in a ledger of one shard.
#[test]
fn a_bucket_that_is_just_past_a_power_of_two_does_not_take_room_for_the_next() {
    let bytes = cost(1, 0..625_000);
    assert!(bytes <= 135, "{bytes}");
}

/// A teller's lanes are such a row.
#[test]
fn one_row_of_accounts_far_beyond_the_others_does_not_multiply_their_room() {
    let bytes = cost(1, (0..625_000).chain((1 << 21)..(1 << 21) + 4096));
    assert!(bytes <= 145, "{bytes}");
}

#[test]
fn an_account_with_a_random_number_takes_a_few_hundred_bytes() {
    for shards in [1, SHARDS] {
        let bytes = cost(shards, random_below((1 << 40) / shards));
        assert!(bytes <= 400, "{bytes} on one of {shards} shards");
    }
}

#[test]
fn no_gap_between_numbers_makes_an_account_dear() {
    for gap in [2, 3, 4, 5, 8, 30, 100, 1000] {
        let slots = (0..ACCOUNTS).map(|nth| nth / 16 * gap * 16 + nth % 16);
        let (even, uneven) = (cost(SHARDS, slots), cost(SHARDS, random_below(ACCOUNTS * gap)));
        assert!(even.max(uneven) <= 600, "{even} and {uneven} with one slot in {gap} used");
    }
}

#[test]
fn trees_that_are_shed_take_no_room_and_still_hash_the_next_block() {
    let ledger = Setup::new(1, vec![9; 300_000]).build();
    let (mut twin, pay) = (ledger.origin(shard(0)), ledger.pay(transfer(5000, 0, 1, 2)));
    let (mut executor, mut trees) = twin.clone().split();
    let memory = allocation_counter::measure(|| trees.shed(executor.closed()));
    assert!(memory.bytes_current < -60 * 300_000, "{}", memory.bytes_current);

    executor.execute(&ledger.genesis, ledger.piece([pay.clone()])).unwrap();
    let closed = executor.close().unwrap();
    let commitment = trees.commit(&ThisThread, &ledger.genesis, &closed, Hash::EMPTY);
    let (sealed, expected) = (executor.finish(closed, commitment), ledger.block(&mut twin, [pay]));
    assert_eq!((sealed.block, sealed.witness), (expected.block, expected.witness));
}
