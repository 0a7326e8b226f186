//! What one block of 1,560 singly signed transfers costs a shard of 625,000 accounts.
//!
//! There are two targets. Verifying a proof, decoding included, costs at most 1.4 times checking
//! its signatures in one batch. The witness, which leaves the transfers out, is at most 1 MB.
//! Criterion times each part, and then a table sets the cases against the targets.

use std::{
    collections::BTreeMap,
    hint::black_box,
    time::{Duration, Instant},
};

use criterion::{BatchSize, Criterion};
use kedge_ledger::{
    AccountId, Amount, Checked, Format, Input, Piece, Record, Sealed, SignatureBatch, State,
    testing::{Fixture, Setup, account, shard, transfer},
};
use kedge_proof::{Proof, Segment, verify};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const ACCOUNTS: u64 = 625_000;
const TRANSFERS: usize = 1560;
/// A piece every 2 ms, for half a second.
const PIECES: usize = 250;

/// A shard, and a block for it.
struct Case<'a> {
    ledger: &'a Fixture,
    state: State,
    pieces: Vec<Piece<Checked>>,
    proof: Proof,
    bytes: Vec<u8>,
}

impl<'a> Case<'a> {
    /// Every payee is on the same shard, which touches the most accounts.
    fn new(ledger: &'a Fixture, accounts: &[AccountId], zipf_exponent: f64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut by_rank = accounts.to_vec();
        by_rank.shuffle(&mut random);
        let weights = (1..=ACCOUNTS).map(|rank| (rank as f64).powf(-zipf_exponent));
        let ranks = WeightedIndex::new(weights).unwrap();
        let mut nonces = BTreeMap::new();
        let mut pay = |_| {
            let [payer, payee] = [(); 2].map(|()| by_rank[random.sample(&ranks)].get());
            let nonce = *nonces.entry(payer).and_modify(|nonce| *nonce += 1).or_insert(0);
            ledger.pay(transfer(payer, nonce, payee, 1))
        };
        let share = |nth| nth * TRANSFERS / PIECES..(nth + 1) * TRANSFERS / PIECES;
        let pieces: Vec<_> =
            (0..PIECES).map(|nth| ledger.piece(share(nth).map(&mut pay))).collect();

        let state = ledger.origin(shard(0));
        let Sealed { block, witness, .. } =
            execute_and_seal(ledger, &mut state.clone(), pieces.clone());
        assert_eq!(
            block.records.iter().filter(|it| matches!(it, Record::Paid(_))).count(),
            TRANSFERS
        );
        let (header, segments) = (block.header, vec![Segment::whole(block.pieces, witness)]);
        let proof =
            Proof { header, endorsements: ledger.endorse(&header), enrolment: None, segments };
        Self { ledger, state, pieces, bytes: proof.encode(), proof }
    }

    fn check_signatures(&self) {
        let mut batch = SignatureBatch::new(self.ledger.genesis.id());
        for input in self.proof.segments[0].pieces.iter().flat_map(|piece| &piece.inputs) {
            let Input::Orders(signed) = input else { unreachable!("the block holds only orders") };
            batch.add(signed.signer, &signed.body, signed.signature);
        }
        assert!(batch.all_valid());
    }

    fn decode_and_verify(&self) {
        let proof = Proof::decode(black_box(&self.bytes)).unwrap();
        verify(&self.ledger.genesis, self.proof.header.prior_root, proof).unwrap();
    }

    fn measure(&self, criterion: &mut Criterion, name: &str) {
        let mut group = criterion.benchmark_group(name);
        group.bench_function("signatures", |it| it.iter(|| self.check_signatures()));
        group.bench_function("decode and verify", |it| it.iter(|| self.decode_and_verify()));
        // The copy shares its pages, so this pays for copying them, as just after a checkpoint.
        group.bench_function("execute and seal", |it| {
            it.iter_batched_ref(
                || (self.state.clone(), self.pieces.clone()),
                |(state, pieces)| execute_and_seal(self.ledger, state, std::mem::take(pieces)),
                BatchSize::PerIteration,
            );
        });
    }

    /// The two are timed in turn, and the best of each is kept, so that a busy machine upsets
    /// their ratio as little as possible.
    fn against_targets(&self, name: &str) -> String {
        let time = |work: fn(&Self)| {
            let start = Instant::now();
            work(self);
            start.elapsed()
        };
        let (mut signatures, mut verifying) = (Duration::MAX, Duration::MAX);
        for _ in 0..50 {
            signatures = signatures.min(time(Self::check_signatures));
            verifying = verifying.min(time(Self::decode_and_verify));
        }
        let ratio = verifying.div_duration_f64(signatures);
        let witness = self.proof.segments[0].witness.encode().len();
        let verdict = if ratio <= 1.4 && witness <= 1_000_000 { "met" } else { "MISSED" };
        format!(
            "{name:<26}{signatures:>12.1?}{verifying:>12.1?}{ratio:>8.2}{witness:>12}  {verdict}"
        )
    }
}

fn execute_and_seal(ledger: &Fixture, state: &mut State, pieces: Vec<Piece<Checked>>) -> Sealed {
    for piece in pieces {
        state.execute(&ledger.genesis, piece).unwrap();
    }
    state.seal(&ledger.genesis).unwrap()
}

fn main() {
    let mut criterion = Criterion::default()
        .sample_size(20)
        .warm_up_time(Duration::from_millis(300))
        .measurement_time(Duration::from_secs(2))
        .configure_from_args();
    let mut table = Vec::new();
    for (shards, shape) in [(64, "one of 64 shards"), (1, "lone shard")] {
        let accounts: Vec<_> = (0..ACCOUNTS).map(|nth| account(nth * shards)).collect();
        let balances = accounts.iter().map(|&id| (id, Amount(1_000_000))).collect();
        let ledger = Setup { balances, ..Setup::new(shards as usize, []) }.build();
        for (exponent, traffic) in [(0.99, "zipf"), (0.0, "uniform")] {
            let case = Case::new(&ledger, &accounts, exponent);
            let name = format!("{shape}, {traffic}");
            case.measure(&mut criterion, &name);
            table.push(case.against_targets(&name));
        }
    }
    println!("{:<26}  signatures   verifying   ratio   witness B  targets", "");
    table.iter().for_each(|row| println!("{row}"));
}
