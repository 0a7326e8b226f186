//! Where the time goes for a custodian's blocks of 190,000 transfers, among 625,000 accounts.
//!
//! Every step but the first lies between a seal and finality, beside the proof's own cost. Blocks
//! follow one another on one state, as in a member, and the median of each step is shown.
//! An argument, such as `uniform-keyed`, runs only that row.

use std::time::{Duration, Instant};

use kedge_ledger::{
    AccountId, Checked, Format, Height, Input, Key, KeyedRequest, Order, Orders, Piece, Requests,
    ScopedKey, Seen, State, ThisThread,
    testing::{Fixture, Setup, leg, request, shard, transfer},
};
use kedge_proof::{Proof, Segment, verify};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;

const ACCOUNTS: u64 = 625_000;
const LANE: u64 = ACCOUNTS;
const BLOCKS: usize = 15;
const PIECES: usize = 100;
const PIECE_TRANSFERS: usize = 1900;
const STEPS: [&str; 6] = ["execute", "close", "hash", "encode", "decode", "verify"];

fn main() {
    println!("{:<14}{}", "", STEPS.map(|step| format!("{step:>10}")).concat());
    let only = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let rows = [("zipf", 0.99), ("zipf-keyed", 0.99), ("uniform", 0.0), ("uniform-keyed", 0.0)];
    for (traffic, exponent) in rows {
        if only.as_ref().is_some_and(|only| only != traffic) {
            continue;
        }
        let mut times = run(exponent, traffic.ends_with("keyed"));
        let median = |step| {
            times.sort_by_key(|it: &Vec<Duration>| it[step]);
            format!("{:>10.0?}", times[BLOCKS / 2][step])
        };
        println!("{traffic:<14}{}", (0..STEPS.len()).map(median).collect::<String>());
    }
}

/// The time of each step, for each block.
fn run(zipf_exponent: f64, is_keyed: bool) -> Vec<Vec<Duration>> {
    let ledger = Setup::new(1, [ACCOUNTS << 30]).build();
    let (mut executor, mut trees) = custodial_state(&ledger).split();
    let (genesis, key) = (&ledger.genesis, ledger.keys.operator());
    let weights = (1..=ACCOUNTS).map(|rank| (rank as f64).powf(-zipf_exponent));
    let (ranks, mut random) = (WeightedIndex::new(weights).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut nonces = vec![0; ACCOUNTS as usize];
    let mut pay = |_| {
        let [payer, payee] = [(); 2].map(|()| random.sample(&ranks) as u64 * 386_273 % ACCOUNTS);
        nonces[payer as usize] += 1;
        Order::Pay(transfer(payer, nonces[payer as usize] - 1, payee, 1))
    };
    let mut lanes = (0..).map(|nonce| transfer(LANE, nonce, 0, 0).id());
    let mut piece = |_| -> Piece<Checked> {
        let orders = Orders((0..PIECE_TRANSFERS).map(&mut pay).collect());
        if !is_keyed {
            return ledger.piece([Input::Orders(ledger.sign(orders, &key))]);
        }
        let (lane, requests) = (lanes.next().unwrap(), orders.0.iter().map(keyed).collect());
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        ledger.piece([ledger.sign(Requests { lane, seen, requests }, &key).into()])
    };
    let block = |_| {
        let pieces: Vec<_> = (0..PIECES).map(&mut piece).collect();
        let mut marks = vec![Instant::now()];
        for piece in pieces {
            assert_eq!(executor.execute(genesis, piece), Ok(Vec::new()));
        }
        marks.push(Instant::now());
        let closed = executor.close().unwrap();
        marks.push(Instant::now());
        let commitment = trees.commit(&ThisThread, genesis, &closed, kedge_ledger::Hash::EMPTY);
        let sealed = executor.finish(closed, commitment);
        marks.push(Instant::now());
        let (header, witness) = (sealed.block.header, sealed.witness.clone());
        let segments = vec![Segment::whole(sealed.block.pieces.clone(), witness)];
        let endorsements = ledger.endorse(&header);
        let bytes = Proof { header, endorsements, enrolment: None, segments }.encode();
        marks.push(Instant::now());
        let proof = Proof::decode(&bytes).unwrap();
        marks.push(Instant::now());
        verify(genesis, header.prior_root, proof).unwrap();
        marks.push(Instant::now());
        marks.windows(2).map(|pair| pair[1] - pair[0]).collect()
    };
    (0..BLOCKS).map(block).collect()
}

/// The supply, shared evenly among accounts that all belong to the operator.
fn custodial_state(ledger: &Fixture) -> State {
    let balance = kedge_ledger::Amount(ledger.genesis.supply.0 / (LANE + 1));
    let account = kedge_ledger::Account::new(ledger.keys.operator().public(), balance);
    let accounts = AccountId::first(LANE as usize + 1).map(|id| (id, account));
    State::origin(shard(0), ledger.genesis.map(), accounts).unwrap()
}

/// The same payment, under a key of its own.
fn keyed(order: &Order) -> KeyedRequest {
    let Order::Pay(it) = order else { unreachable!("the benchmark only pays") };
    let id = ScopedKey { scope: it.payer, key: Key(u128::from(it.nonce.0).to_le_bytes()) };
    request(id, [leg(it.payer.get(), it.payee.get(), it.amount.0)])
}
