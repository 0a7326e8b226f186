//! What one block of 1,560 singly signed transfers costs a shard of 625,000 accounts.
//!
//! There are two targets. Verifying a proof, decoding included, costs at most 1.4 times checking
//! its signatures in one batch. The witness, which leaves the transfers out, is at most 1 MB.
//! Criterion times each part, and then a table sets the cases against the targets. The targets
//! are for a whole proof, and a second table sets a proof in four segments beside that.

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
use kedge_proof::{Proof, Segment, Span, verify};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const ACCOUNTS: u64 = 625_000;
const TRANSFERS: usize = 1560;
/// A piece every 2 ms, for half a second.
const PIECES: usize = 250;
const SEGMENTS: usize = 4;

/// A shard, and a block for it.
struct Case<'a> {
    ledger: &'a Fixture,
    state: State,
    pieces: Vec<Piece<Checked>>,
    sealed: Sealed,
    /// The encoding of its proof.
    whole: Vec<u8>,
    /// The encoding of its proof in four equal segments.
    in_segments: Vec<u8>,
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
        let sealed = execute_and_seal(ledger, &mut state.clone(), pieces.clone());
        let Sealed { block, witness, .. } = &sealed;
        assert_eq!(
            block.records.iter().filter(|it| matches!(it, Record::Paid(_))).count(),
            TRANSFERS
        );
        let (header, endorsements) = (block.header, ledger.endorse(&block.header));
        let encode = |segments| {
            Proof { header, endorsements: endorsements.clone(), enrolment: None, segments }.encode()
        };
        let whole = encode(vec![Segment::whole(block.pieces.clone(), witness.clone())]);
        let in_segments = encode((0..SEGMENTS).map(|nth| cut(ledger, &sealed, nth)).collect());
        Self { ledger, state, pieces, sealed, whole, in_segments }
    }

    fn check_signatures(&self) {
        let mut batch = SignatureBatch::new(self.ledger.genesis.id());
        for input in self.sealed.block.pieces.iter().flat_map(|piece| &piece.inputs) {
            let Input::Orders(signed) = input else { unreachable!("the block holds only orders") };
            batch.add(signed.signer, &signed.body, signed.signature);
        }
        assert!(batch.all_valid());
    }

    fn decode_and_verify(&self, bytes: &[u8]) {
        let proof = Proof::decode(black_box(bytes)).unwrap();
        verify(&self.ledger.genesis, self.sealed.block.header.prior_root, proof).unwrap();
    }

    fn verify_whole(&self) {
        self.decode_and_verify(&self.whole);
    }

    fn verify_segments(&self) {
        self.decode_and_verify(&self.in_segments);
    }

    /// The last segment takes longest to cut, since all the others are executed again first.
    fn cut_last(&self) {
        black_box(cut(self.ledger, &self.sealed, SEGMENTS - 1));
    }

    fn measure(&self, criterion: &mut Criterion, name: &str) {
        let mut group = criterion.benchmark_group(name);
        group.bench_function("signatures", |it| it.iter(|| self.check_signatures()));
        group.bench_function("decode and verify", |it| it.iter(|| self.verify_whole()));
        group.bench_function("cut the last quarter", |it| it.iter(|| self.cut_last()));
        group.bench_function("decode and verify four", |it| it.iter(|| self.verify_segments()));
        // The copy shares its pages, so this pays for copying them, as just after a checkpoint.
        group.bench_function("execute and seal", |it| {
            it.iter_batched_ref(
                || (self.state.clone(), self.pieces.clone()),
                |(state, pieces)| execute_and_seal(self.ledger, state, std::mem::take(pieces)),
                BatchSize::PerIteration,
            );
        });
    }

    /// They are timed in turn, and the best of each is kept, so that a busy machine upsets their
    /// ratios as little as possible.
    fn best_times<const N: usize>(&self, works: [fn(&Self); N]) -> [Duration; N] {
        let mut best = [Duration::MAX; N];
        for _ in 0..50 {
            for (work, best) in works.iter().zip(&mut best) {
                let start = Instant::now();
                work(self);
                *best = start.elapsed().min(*best);
            }
        }
        best
    }

    fn beside_segments(&self, name: &str) -> String {
        let [whole, four, cutting] =
            self.best_times([Self::verify_whole, Self::verify_segments, Self::cut_last]);
        let (whole_bytes, four_bytes) = (self.whole.len(), self.in_segments.len());
        format!(
            "{name:<26}{whole:>14.1?}{four:>10.1?}{cutting:>12.1?}{whole_bytes:>10}{four_bytes:>12}"
        )
    }

    fn against_targets(&self, name: &str) -> String {
        let [signatures, verifying] = self.best_times([Self::check_signatures, Self::verify_whole]);
        let ratio = verifying.div_duration_f64(signatures);
        let witness = self.sealed.witness.encode().len();
        let verdict = if ratio <= 1.4 && witness <= 1_000_000 { "met" } else { "MISSED" };
        format!(
            "{name:<26}{signatures:>12.1?}{verifying:>12.1?}{ratio:>8.2}{witness:>12}  {verdict}"
        )
    }
}

fn cut(ledger: &Fixture, Sealed { block, witness, flaws }: &Sealed, nth: usize) -> Segment {
    let [start, end] = [nth, nth + 1].map(|nth| (nth * PIECES / SEGMENTS) as u32);
    Segment::cut(&ledger.genesis, block, witness, flaws, Span { start, end })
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
    let (mut table, mut in_segments) = (Vec::new(), Vec::new());
    for (shards, shape) in [(64, "one of 64 shards"), (1, "lone shard")] {
        let accounts: Vec<_> = (0..ACCOUNTS).map(|nth| account(nth * shards)).collect();
        let balances = accounts.iter().map(|&id| (id, Amount(1_000_000))).collect();
        let ledger = Setup { balances, ..Setup::new(shards as usize, []) }.build();
        for (exponent, traffic) in [(0.99, "zipf"), (0.0, "uniform")] {
            let case = Case::new(&ledger, &accounts, exponent);
            let name = format!("{shape}, {traffic}");
            case.measure(&mut criterion, &name);
            table.push(case.against_targets(&name));
            in_segments.push(case.beside_segments(&name));
        }
    }
    println!("{:<26}  signatures   verifying   ratio   witness B  targets", "");
    table.iter().for_each(|row| println!("{row}"));
    println!("\n{:<26}  verify whole   in four     cut one   whole B   in four B", "");
    in_segments.iter().for_each(|row| println!("{row}"));
}
