//! The stateless verifier.

use derive_more::Deref;
use kedge_ledger::{
    CommitteeKeys, Genesis, Hash, Header, OpenBlock, Piece, Size, Summary, ThisThread, Threads,
    Void,
};

use crate::{Cpu, HeaderField, Proof, Rejection, Trace, witness::Prior};

/// Something that [`verify`] has accepted. There is no other way to make one.
#[derive(Clone, Copy, Debug, Deref, PartialEq, Eq)]
pub struct Verified<T>(T);

/// Checks that the proof's committee committed its header, and that executing its inputs on the
/// state with `prior_root` gives exactly that header.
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
    let Proof { header, endorsements, trace: Trace { pieces, witness }, .. } = proof;
    endorsements.check(genesis.id(), &keys, &header).map_err(Rejection::Endorsements)?;
    let size = check_size(genesis, &pieces)?;
    let prior = Prior::open(cpu, genesis, prior_root, &witness)?;

    let mut block = OpenBlock::after(&witness.books);
    block.reserve(witness.accounts.len(), size.operations as usize);
    for piece in cpu.check_pieces(genesis, pieces) {
        for void in block.execute(genesis, &prior, piece).expect("the size was checked") {
            if let Void::OtherAccounts(bucket) = void {
                return Err(Rejection::HandOver(bucket));
            }
        }
    }

    // The roots of the block's lists need not wait for the root over its buckets.
    let threads: &dyn Threads = cpu;
    let (buckets, lists) = threads.both(
        block.records().len(),
        || prior.buckets_after(threads, &block),
        || block.header(threads, genesis, prior_root, header.checkpoint),
    );
    compare(&header, &Header { state: block.books().summary(buckets?), ..lists })?;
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

fn check_size(genesis: &Genesis, pieces: &[Piece]) -> Result<Size, Rejection> {
    if pieces.is_empty() {
        return Err(Rejection::Empty);
    }
    let size: Size = pieces.iter().map(Piece::size).sum();
    size.fits(genesis.limits.block()).then_some(size).ok_or(Rejection::TooLarge)
}

fn compare(claimed: &Header, executed: &Header) -> Result<(), Rejection> {
    // Taken apart in full, so that a new field cannot be forgotten here. The last is about the
    // committee's log, and is taken on the committee's word.
    let Header { ledger, prior_root, state, inputs, records, outbox, checkpoint: _ } = *claimed;
    let Summary { shard, height, map, buckets, channels, balances, sent, received } = state;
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
    ];
    match fields.into_iter().find(|&(_, equal)| !equal) {
        Some((field, _)) => Err(Rejection::Mismatch(field)),
        None => Ok(()),
    }
}
