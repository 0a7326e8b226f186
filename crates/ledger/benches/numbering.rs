//! What the way that accounts are numbered costs a shard of 625,000, in memory and for each block.
//!
//! Name some numberings to run only those. To count instructions instead of time, run the binary under
//! `valgrind --tool=callgrind --toggle-collect='numbering::execute_and_seal'`.

use std::{collections::BTreeSet, time::Instant};

use kedge_ledger::{
    Account, AccountId, Amount, Checked, Format, Input, Order, Orders, Piece, Record, Sealed,
    State,
    testing::{Fixture, Setup, account, shard, transfer},
};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const ACCOUNTS: usize = 625_000;
const TRANSFERS: usize = 1560;
const BLOCKS: usize = 20;

/// Each with its name, the ledger's shards, and where its numbers begin, unless they are random.
const NUMBERINGS: [(&str, u64, Option<u64>); 5] = [
    ("dense-of-64", 64, Some(0)),
    ("dense-alone", 1, Some(0)),
    ("high-of-64", 64, Some(100_000_000_000)),
    ("random-of-64", 64, None),
    ("random-alone", 1, None),
];

fn main() {
    let chosen: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    println!("numbering      B/account  best block  the last root and witness");
    for (name, shards, first) in NUMBERINGS {
        if chosen.is_empty() || chosen.iter().any(|it| it == name) {
            measure(name, shards, first);
        }
    }
}

fn measure(name: &str, shards: u64, first: Option<u64>) {
    let (mut random, mut numbers) = (ChaCha8Rng::seed_from_u64(1), BTreeSet::new());
    while numbers.len() < ACCOUNTS {
        let next = first.map(|first| first + numbers.len() as u64 * shards);
        numbers.insert(next.unwrap_or_else(|| random.random_range(..(1 << 40) / shards) * shards));
    }
    let mut numbers = Vec::from_iter(numbers);
    let ledger = Setup::new(shards as usize, [1 << 40]).build();
    let key = ledger.keys.owner(AccountId::TREASURY);
    let holding = Account::new(key.public(), Amount(1000));

    let mut state = None;
    let memory = allocation_counter::measure(|| state = Some(build(&ledger, &numbers, holding)));
    let mut state = state.unwrap();

    numbers.shuffle(&mut random);
    let (mut times, mut witness) = (Vec::new(), Vec::new());
    for block in numbers.chunks(2 * TRANSFERS).take(BLOCKS) {
        let pay = |pair: &[u64]| Order::Pay(transfer(pair[0], 0, pair[1], 1));
        let orders = Orders(block.chunks(2).map(pay).collect());
        let piece = ledger.piece([Input::Orders(ledger.sign(orders, &key))]);
        let began = Instant::now();
        let sealed = execute_and_seal(&ledger, &mut state, piece);
        times.push(began.elapsed());
        assert!(sealed.block.records.iter().all(|it| matches!(it, Record::Paid(_))));
        witness = sealed.witness.encode();
    }
    let (bytes, best) = (memory.bytes_current / ACCOUNTS as i64, times.iter().min().unwrap());
    let (root, witness) = (state.summary().root(), blake3::hash(&witness).to_hex());
    println!("{name:<14}{bytes:>10}{best:>12.1?}  {root:?} #{witness:.12}");
}

#[inline(never)]
fn build(ledger: &Fixture, numbers: &[u64], holding: Account) -> State {
    let accounts = numbers.iter().map(|&number| (account(number), holding));
    State::origin(shard(0), ledger.genesis.map(), accounts).unwrap()
}

#[inline(never)]
fn execute_and_seal(ledger: &Fixture, state: &mut State, piece: Piece<Checked>) -> Sealed {
    state.execute(&ledger.genesis, piece).unwrap();
    state.seal(&ledger.genesis).unwrap()
}
