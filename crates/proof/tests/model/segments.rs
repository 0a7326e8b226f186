//! Every block is also proved in segments, whose witnesses must be the ones that the trees give.

use std::{collections::BTreeSet, time::Duration};

use kedge_ledger::{
    Block, Books, Decline, Format, Genesis, Hash, Record, Sealed, Snapshot, State, Summary,
    Threads, Witness, check_pieces, testing::Fixture,
};
use kedge_proof::{
    Cost, Cpu, MAX_SEGMENTS, Proof, Rejection, Segment, Span, encode_early, prove, prove_span,
    verify,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

/// Adds up what it is asked to burn.
#[derive(Default)]
struct Meter(Duration);

impl Threads for Meter {}

impl Cpu for Meter {
    fn burn(&mut self, time: Duration) -> bool {
        self.0 += time;
        true
    }
}

/// Checks one random cut of a block, given the state after it. Gives the names of what it met.
pub(crate) fn check(ledger: &Fixture, sealed: &Sealed, after: &Snapshot) -> BTreeSet<String> {
    let (genesis, Sealed { block, witness, flaws }) = (&ledger.genesis, sealed);
    let spans = random_spans(block);
    if !spans.iter().all(|span| span.fits(block)) {
        assert!(spans.iter().all(|span| !span.fits(block)));
        check_indivisible(ledger, sealed, &spans);
        return ["a block that cannot be cut".into()].into();
    }

    let (cost, mut meter) = (Cost { cpu_us_per_transfer: 7, ..Cost::default() }, Meter::default());
    let cut = |&span: &Span| Segment::cut(genesis, block, witness, flaws, span);
    let segments: Vec<_> = spans.iter().map(cut).collect();
    let proved = segments.iter().zip(&spans);
    let proved = proved.map(|(it, &span)| prove(it, cost.of_segment(block, span), &mut meter));
    let proved: Vec<_> = proved.map(Option::unwrap).collect();
    assert!(meter.0 >= cost.of(block) + cost.fixed() * (spans.len() as u32 - 1));
    let in_place =
        |&span| prove_span(genesis, (block, witness, flaws), span, Duration::ZERO, &mut meter);
    assert_eq!(Vec::from_iter(spans.iter().filter_map(in_place)), proved);

    let (header, parts) = (block.header, Vec::from_iter(proved.iter().map(Vec::as_slice)));
    let bytes = Proof::assemble(&header, &ledger.endorse(&header), &None, &parts);
    let proof = Proof::decode(&bytes).unwrap();
    assert_eq!(proof.segments, segments);
    assert_eq!(verify(genesis, header.prior_root, proof).map(|it| *it), Ok(header));

    let mut seen = BTreeSet::from([format!("a proof in {}", segments.len())]);
    if segments.len() > 1 {
        seen.extend(compare_with_trees(genesis, block, after, &segments));
    }
    seen
}

/// A block that has got only as far as the end of a segment gives the same bytes for it, and the root
/// that the next starts from.
fn check_streamed(genesis: &Genesis, mut state: State, segments: &[Segment]) {
    let mut start = 0;
    for [segment, next] in segments.array_windows() {
        let span = Span { start, end: start + segment.pieces.len() as u32 };
        for piece in check_pieces(genesis, segment.pieces.clone()) {
            state.execute(genesis, piece).unwrap();
        }
        let (executor, trees) = state.clone().split();
        let (pieces, witness, flaws) = trees.witness(executor.prefix(span.range().end));
        let early = encode_early(&Meter::default(), genesis, (&pieces, &witness, &flaws), span);
        assert_eq!(early, (borsh::to_vec(segment).unwrap(), next.intermediate_root.unwrap()));
        start = span.end;
    }
}

/// The cuts follow from the block, so a script that fails does so again when it is shrunk.
fn random_spans(block: &Block) -> Vec<Span> {
    let (mut random, end) = (ChaCha8Rng::from_seed(block.header.hash().0), Span::whole(block).end);
    let count = random.random_range(1..MAX_SEGMENTS);
    let mut bounds = [(1..end).sample(&mut random, count), vec![0, end]].concat();
    bounds.sort_unstable();
    bounds.array_windows().map(|&[start, end]| Span { start, end }).collect()
}

/// The verifier refuses what no prover would cut, before it looks at any witness.
fn check_indivisible(ledger: &Fixture, Sealed { block, witness, .. }: &Sealed, spans: &[Span]) {
    let segment = |span: &Span| Segment {
        intermediate_root: (span.start > 0).then_some(Hash::EMPTY),
        pieces: block.pieces[span.range()].to_vec(),
        witness: witness.clone(),
    };
    let (header, segments) = (block.header, spans.iter().map(segment).collect());
    let proof = Proof { header, endorsements: ledger.endorse(&header), enrolment: None, segments };
    assert_eq!(verify(&ledger.genesis, header.prior_root, proof), Err(Rejection::Indivisible));
}

/// Seals each segment as a block of its own, which differs from it only in its height.
fn compare_with_trees(
    genesis: &Genesis,
    block: &Block,
    after: &Snapshot,
    segments: &[Segment],
) -> BTreeSet<String> {
    let mut before = after.clone();
    before.undo(block).unwrap();
    let mut state = State::restore(before.books().clone(), before.accounts()).unwrap();
    check_streamed(genesis, state.clone(), segments);
    let mut seen = BTreeSet::new();
    for (index, segment) in segments.iter().enumerate() {
        let height = if index == 0 { before.books().height } else { block.header.height() };
        let root = Summary { height, ..*state.summary() }.root();
        assert_eq!(segment.intermediate_root, (index > 0).then_some(root));

        let mut met = Vec::new();
        for piece in check_pieces(genesis, segment.pieces.clone()) {
            met.extend(piece.inputs.iter().filter_map(|it| it.sound().err()).map(|_| "a flaw"));
            let voids = state.execute(genesis, piece).unwrap().voids;
            met.extend(voids.iter().map(|_| "something void"));
        }
        let Sealed { block: own, witness, .. } = state.seal(genesis).unwrap();
        let books = Books { height, ..witness.books.clone() };
        assert_eq!(segment.witness, Witness { books, ..witness });

        met.extend(own.records.iter().filter_map(|record| match record {
            Record::Opened(_) => Some("an opening"),
            Record::Declined(_, Decline::NoSuchPayee) => Some("a missing payee"),
            Record::Received(..) => Some("a receipt"),
            _ => None,
        }));
        met.extend(own.shifts.iter().map(|_| "news of a home"));
        if index + 1 < segments.len() {
            seen.extend(met.iter().map(|it| format!("{it} before a cut")));
        }
    }
    seen
}
