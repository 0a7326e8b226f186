//! The stateless verifier.

use std::mem;

use derive_more::Deref;
use kedge_ledger::{
    Checked, CommitteeKeys, Genesis, Hash, Header, OpenBlock, Piece, Size, Summary, Surplus,
    ThisThread, Threads, Void,
};

use crate::{
    Cpu, HeaderField, Proof, Rejection, Segment, is_divisible,
    witness::{EAGERNESS, Prior},
};

/// Something that [`verify`] has accepted. There is no other way to make one.
#[derive(Clone, Copy, Debug, Deref, PartialEq, Eq)]
pub struct Verified<T>(T);

/// Checks that the proof's committee committed its header, and that executing its inputs on the
/// state with `prior_root` gives exactly that header. Each segment is executed over its own witness,
/// and must end at the root that the next one starts from.
pub fn verify(
    genesis: &Genesis,
    prior_root: Hash,
    proof: Proof,
) -> Result<Verified<Header>, Rejection> {
    verify_on(&mut ThisThread, genesis, prior_root, proof)
}

/// [`verify`], with the signatures and hashes shared out on `cpu`.
pub fn verify_on(
    cpu: &mut dyn Cpu,
    genesis: &Genesis,
    prior_root: Hash,
    proof: Proof,
) -> Result<Verified<Header>, Rejection> {
    let keys = committee(genesis, &proof)?;
    let Proof { header, endorsements, mut segments, .. } = proof;
    endorsements.check(genesis.id(), &keys, &header).map_err(Rejection::Endorsements)?;
    let size = check_shape(genesis, &segments)?;
    let lengths = Vec::from_iter(segments.iter().map(|segment| segment.pieces.len()));
    let pieces = segments.iter_mut().flat_map(|segment| mem::take(&mut segment.pieces)).collect();
    let threads: &dyn Threads = cpu;
    let hashes = EAGERNESS * segments.iter().map(|it| it.witness.accounts.len()).sum::<usize>();
    let open = |index: usize| {
        let Segment { intermediate_root, witness, .. } = &segments[index];
        Prior::open(threads, genesis, intermediate_root.unwrap_or(prior_root), witness)
    };
    let (priors, pieces) = threads.both(
        hashes,
        || threads.map(hashes, (0..segments.len()).collect(), &open),
        || cpu.check_pieces(genesis, pieces),
    );
    let priors: Vec<_> = priors.into_iter().collect::<Result<_, _>>()?;

    let mut pieces = pieces.into_iter();
    let mut block = OpenBlock::after(&segments[0].witness.books);
    block.reserve(0, size.operations as usize);
    let mut execute = |block: &mut OpenBlock, index: usize| {
        block.reserve(segments[index].witness.accounts.len(), 0);
        execute(genesis, block, &priors[index], pieces.by_ref().take(lengths[index]))
    };
    let mut surplus = Surplus::default();
    execute(&mut block, 0)?;
    for (index, segment) in segments.iter().enumerate().skip(1) {
        // A segment is executed while the one before is hashed. Its witness was found possible
        // under its own books, so it is executed under no others.
        let (touched, books) = (block.begin_segment(), block.books().clone());
        let (buckets, executed) = threads.both(
            hashes,
            || priors[index - 1].buckets_after(threads, &books, touched, &mut surplus),
            || (segment.witness.books == books).then(|| execute(&mut block, index)),
        );
        let is_chained = segment.intermediate_root == Some(books.summary(buckets?).root());
        executed.filter(|_| is_chained).ok_or(Rejection::BrokenChain)??;
    }

    // The roots of the block's lists need not wait for the root over its buckets.
    let (prior, touched) = (priors.last().expect("there is a segment"), block.begin_segment());
    let (buckets, lists) = threads.both(
        hashes.max(EAGERNESS * block.records().len()),
        || prior.buckets_after(threads, block.books(), touched, &mut surplus),
        || block.header(threads, genesis, prior_root, header.checkpoint),
    );
    compare(&header, &Header { state: block.books().summary(buckets?), ..lists })?;
    if !surplus.is_explained_by(block.records()) {
        return Err(Rejection::ImpossibleState);
    }
    Ok(Verified(header))
}

fn committee(genesis: &Genesis, proof: &Proof) -> Result<CommitteeKeys, Rejection> {
    let shard = proof.header.shard();
    let Some(enrolment) = &proof.enrolment else {
        return genesis.registry.committee(shard).copied().ok_or(Rejection::UnknownShard(shard));
    };
    enrolment.check(genesis, shard).map_err(Rejection::Enrolment)?;
    Ok(enrolment.keys)
}

/// The checks that need no state. The limits are for the whole block, however it is cut.
fn check_shape(genesis: &Genesis, segments: &[Segment]) -> Result<Size, Rejection> {
    let [first, later @ ..] = segments else { return Err(Rejection::Empty) };
    if segments.iter().any(|segment| segment.pieces.is_empty()) {
        return Err(Rejection::Empty);
    }
    if first.intermediate_root.is_some() || later.iter().any(|it| it.intermediate_root.is_none()) {
        return Err(Rejection::BrokenChain);
    }
    let pieces = || segments.iter().flat_map(|segment| &segment.pieces);
    if !later.is_empty() && !is_divisible(pieces()) {
        return Err(Rejection::Indivisible);
    }
    let size: Size = pieces().map(Piece::size).sum();
    size.fits(genesis.limits.block()).then_some(size).ok_or(Rejection::TooLarge)
}

fn execute(
    genesis: &Genesis,
    block: &mut OpenBlock,
    prior: &Prior,
    pieces: impl Iterator<Item = Piece<Checked>>,
) -> Result<(), Rejection> {
    for piece in pieces {
        for void in block.execute(genesis, prior, piece).expect("the size was checked") {
            if let Void::OtherAccounts(bucket) = void {
                return Err(Rejection::HandOver(bucket));
            }
        }
    }
    Ok(())
}

fn compare(claimed: &Header, executed: &Header) -> Result<(), Rejection> {
    // Taken apart in full, so that a new field cannot be forgotten here. The last is about the
    // committee's log, and is taken on the committee's word.
    let Header { ledger, prior_root, state, inputs, records, outbox, checkpoint: _ } = *claimed;
    let Summary { shard, height, map, buckets, channels, balances, sent, received, loans } = state;
    let fields = [
        (HeaderField::Ledger, ledger == executed.ledger),
        (HeaderField::PriorRoot, prior_root == executed.prior_root),
        (HeaderField::Shard, shard == executed.state.shard),
        (HeaderField::Height, height == executed.state.height),
        (HeaderField::Inputs, inputs == executed.inputs),
        (HeaderField::Records, records == executed.records),
        (HeaderField::Outbox, outbox == executed.outbox),
        (HeaderField::Map, map == executed.state.map),
        (HeaderField::Buckets, buckets == executed.state.buckets),
        (HeaderField::Channels, channels == executed.state.channels),
        (HeaderField::Balances, balances == executed.state.balances),
        (HeaderField::Sent, sent == executed.state.sent),
        (HeaderField::Received, received == executed.state.received),
        (HeaderField::Loans, loans == executed.state.loans),
    ];
    match fields.into_iter().find(|&(_, equal)| !equal) {
        Some((field, _)) => Err(Rejection::Mismatch(field)),
        None => Ok(()),
    }
}
