//! What executing and hashing cost a member, in nanoseconds of its thread's CPU time for a payment.
//!
//! Name some cases to run only those. The last columns show that two builds compute the same.

use std::{collections::BTreeSet, time::Duration};

use kedge_ledger::{
    Account, AccountId, AccountName, Amount, Format, Hash, Input, Order, Orders, Record, State,
    Terms, ThisThread,
    testing::{Setup, account, shard, transfer},
};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: usize = 11;
const BATCH: usize = 250;
const FIRST_DEALT: u64 = 10_000_000_000;

enum Numbering {
    FromZero,
    /// A tenth from zero, and the rest from 10^10 on with names, as tellers open them.
    Dealt,
    Random,
}

struct Case {
    name: &'static str,
    accounts: usize,
    /// How many shards the ledger has, and so how few buckets hold the accounts.
    shards: u64,
    numbering: Numbering,
    payments: usize,
    /// Zipf's exponent. With 0 the traffic is even.
    skew: f64,
}

const PEAK: Case = Case {
    name: "peak",
    accounts: 625_000,
    shards: 1,
    numbering: Numbering::FromZero,
    payments: 8000,
    skew: 0.99,
};
const LARGE: Case = Case { name: "large", accounts: 16_000_000, ..PEAK };
const CASES: [Case; 10] = [
    PEAK,
    Case { name: "peak-even", skew: 0.0, ..PEAK },
    Case { name: "bulk", payments: 125_000, ..PEAK },
    Case { name: "bulk-even", payments: 125_000, skew: 0.0, ..PEAK },
    Case { name: "dealt", numbering: Numbering::Dealt, ..PEAK },
    Case { name: "bulk-dealt", numbering: Numbering::Dealt, payments: 125_000, ..PEAK },
    Case { name: "sparse", numbering: Numbering::Random, shards: 64, ..PEAK },
    LARGE,
    Case { name: "large-even", skew: 0.0, ..LARGE },
    Case { name: "large-of-64", shards: 64, skew: 0.0, ..LARGE },
];

fn main() {
    let chosen: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    println!(
        "case         build, ms  execute    close     hash      all  the last root and witness"
    );
    let is_chosen = |case: &&Case| chosen.is_empty() || chosen.iter().any(|it| it == case.name);
    CASES.iter().filter(is_chosen).for_each(measure);
}

fn measure(case: &Case) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut numbers = numbers(case, &mut random);
    let ledger = Setup::new(case.shards as usize, [1 << 60]).build();
    let (genesis, key) = (&ledger.genesis, ledger.keys.owner(AccountId::TREASURY));
    let holding = Account::new(key.public(), Amount(1 << 30));
    let accounts = numbers.iter().map(|&number| {
        let is_named = matches!(case.numbering, Numbering::Dealt) && number >= FIRST_DEALT;
        let name = is_named.then_some(AccountName(u128::from(number).to_le_bytes()));
        (
            account(number),
            Account { terms: Terms { name: name.into(), ..Terms::default() }, ..holding },
        )
    });
    let (build, state) = timed(|| State::origin(shard(0), genesis.map(), accounts).unwrap());
    let (mut executor, mut trees) = state.split();

    numbers.shuffle(&mut random);
    let ranks = Zipf::new(case.accounts as f64, case.skew).unwrap();
    let (mut nonces, mut times, mut witness) = (vec![0u32; case.accounts], Vec::new(), Vec::new());
    let mut pay = |_| {
        let [payer, payee] = [(); 2].map(|()| ranks.sample(&mut random) as usize - 1);
        nonces[payer] += 1;
        Order::Pay(transfer(numbers[payer], u64::from(nonces[payer] - 1), numbers[payee], 1))
    };
    for _ in 0..BLOCKS {
        let mut batch =
            || Input::Orders(ledger.sign(Orders((0..BATCH).map(&mut pay).collect()), &key));
        let pieces = Vec::from_iter((0..case.payments / BATCH).map(|_| ledger.piece([batch()])));
        let (execute, ()) = timed(|| {
            pieces.into_iter().for_each(|piece| drop(executor.execute(genesis, piece).unwrap()));
        });
        let (close, closed) = timed(|| executor.close().unwrap());
        let (hash, sealed) = timed(|| {
            let commitment = trees.commit(&ThisThread, genesis, &closed, Hash::EMPTY);
            let commitment = commitment.with_past(&closed);
            executor.finish(closed, commitment)
        });
        let paid = sealed.block.records.iter().filter(|it| matches!(it, Record::Paid(_)));
        assert_eq!(paid.count(), case.payments);
        times.push([execute, close, hash, execute + close + hash]);
        witness = sealed.witness.encode();
    }

    print!("{:<13}{:>9}", case.name, build.as_millis());
    for stage in 0..4 {
        times.sort_by_key(|block| block[stage]);
        print!("{:>9}", times[BLOCKS / 2][stage].as_nanos() as usize / case.payments);
    }
    println!("  {:?} #{:.12}", trees.summary().root(), blake3::hash(&witness).to_hex());
}

fn numbers(case: &Case, random: &mut ChaCha8Rng) -> Vec<u64> {
    let (all, tenth) = (0..case.accounts as u64, case.accounts as u64 / 10);
    let dealt = |nth: u64| nth.checked_sub(tenth).map_or(nth, |later| FIRST_DEALT + later);
    match case.numbering {
        Numbering::FromZero => return all.map(|nth| nth * case.shards).collect(),
        Numbering::Dealt => return all.map(dealt).collect(),
        Numbering::Random => {}
    }
    let mut numbers = BTreeSet::new();
    while numbers.len() < case.accounts {
        numbers.insert(random.random_range(..(1 << 40) / case.shards) * case.shards);
    }
    numbers.into_iter().collect()
}

fn timed<T>(work: impl FnOnce() -> T) -> (Duration, T) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (began, result) = (now(), work());
    (now() - began, result)
}
