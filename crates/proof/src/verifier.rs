//! The stateless verifier.

use derive_more::Deref;
use kedge_ledger::{
    Checked, CommitteeKeys, Genesis, Hash, Header, OpenBlock, Piece, Size, Summary, Void,
    check_pieces,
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
    verify_with(genesis, prior_root, proof, |pieces| check_pieces(genesis, pieces))
}

/// [`verify`], with the signatures checked on `cpu`.
pub fn verify_on(
    cpu: &mut dyn Cpu,
    genesis: &Genesis,
    prior_root: Hash,
    proof: Proof,
) -> Result<Verified<Header>, Rejection> {
    verify_with(genesis, prior_root, proof, |pieces| cpu.check_pieces(genesis, pieces))
}

fn verify_with(
    genesis: &Genesis,
    prior_root: Hash,
    proof: Proof,
    check: impl FnOnce(Vec<Piece>) -> Vec<Piece<Checked>>,
) -> Result<Verified<Header>, Rejection> {
    let keys = committee(genesis, &proof)?;
    let Proof { header, endorsements, trace: Trace { pieces, witness }, .. } = proof;
    endorsements.check(genesis.id(), &keys, &header).map_err(Rejection::Endorsements)?;
    check_size(genesis, &pieces)?;
    let prior = Prior::open(genesis, prior_root, &witness)?;

    let mut block = OpenBlock::after(&witness.books);
    for piece in check(pieces) {
        for void in block.execute(genesis, &prior, piece).expect("the size was checked") {
            if let Void::OtherAccounts(bucket) = void {
                return Err(Rejection::HandOver(bucket));
            }
        }
    }

    let buckets = prior.buckets_after(&block)?;
    compare(&header, &block.header(genesis, prior_root, buckets))?;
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

fn check_size(genesis: &Genesis, pieces: &[Piece]) -> Result<(), Rejection> {
    if pieces.is_empty() {
        return Err(Rejection::Empty);
    }
    if !pieces.iter().map(Piece::size).sum::<Size>().fits(genesis.limits.block()) {
        return Err(Rejection::TooLarge);
    }
    Ok(())
}

fn compare(claimed: &Header, executed: &Header) -> Result<(), Rejection> {
    // Taken apart in full, so that a new field cannot be forgotten here.
    let Header { ledger, prior_root, state, inputs, records, outbox } = *claimed;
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
