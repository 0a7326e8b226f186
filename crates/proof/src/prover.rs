//! The prover stand-in.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Block, Checked, Enrolment, Flaws, Format, Genesis, Hash, Header, Piece, Quorum, ThisThread,
    Threads, Witness, check_pieces, encoded_length, formats,
};

use crate::{Segment, Span, segment::read_segments};

/// The processors that a job may use. A node's burn counts on its thread's CPU clock, and never sleeps.
pub trait Cpu: Threads {
    /// Keeps busy for `time`. It gives up, returning `false`, if the proof is no longer wanted.
    fn burn(&mut self, time: Duration) -> bool;

    /// Does what [`check_pieces`] does, on as many threads as it likes. Signatures are most of what
    /// verifying costs, and they are valid or not however they are grouped.
    fn check_pieces(&self, genesis: &Genesis, pieces: Vec<Piece>) -> Vec<Piece<Checked>> {
        check_pieces(genesis, pieces)
    }
}

/// It can verify, and gives up any proof.
impl Cpu for ThisThread {
    fn burn(&mut self, _: Duration) -> bool {
        false
    }
}

/// All that a verifier is sent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// What is to be proved.
    pub header: Header,
    /// Shows that the committee committed this block, and not merely that it could have.
    pub endorsements: Quorum,
    /// The committee's keys, unless they are those in the genesis.
    pub enrolment: Option<Enrolment>,
    /// Show that the block is valid. They are sent side by side, since joining real proofs into one
    /// would take longer than proving the block whole.
    #[borsh(deserialize_with = "read_segments")]
    pub segments: Vec<Segment>,
}

impl Proof {
    /// The encoding of the proof that has the segments which [`prove`] gave, in this order.
    pub fn assemble(
        header: &Header,
        endorsements: &Quorum,
        enrolment: &Option<Enrolment>,
        segments: &[&[u8]],
    ) -> Vec<u8> {
        let envelope = Self::envelope(header, endorsements, enrolment, segments.len());
        [&[&envelope[..]], segments].concat().concat()
    }

    /// What comes before so many segments in the encoding of a proof.
    pub fn envelope(
        header: &Header,
        endorsements: &Quorum,
        enrolment: &Option<Enrolment>,
        segments: usize,
    ) -> Vec<u8> {
        encode(&(Self::VERSION, header, endorsements, enrolment, segments as u32))
    }
}

/// Burns `cost` on `cpu`, and only then gives the encoding of `segment`, unless `cpu` gives up.
pub fn prove(segment: &Segment, cost: Duration, cpu: &mut dyn Cpu) -> Option<Vec<u8>> {
    cpu.burn(cost).then(|| encode(segment))
}

/// Does what [`prove`] does for the segment that [`Segment::cut`] would give, in less memory.
/// Nothing is held during the burn, and a whole block is encoded from where it lies.
pub fn prove_span(
    genesis: &Genesis,
    (block, witness, flaws): (&Block, &Witness, &Flaws),
    span: Span,
    cost: Duration,
    cpu: &mut dyn Cpu,
) -> Option<Vec<u8>> {
    cpu.burn(cost).then(|| {
        if span == Span::whole(block) {
            encode(&(None::<Hash>, &block.pieces, witness))
        } else {
            encode(&Segment::cut_on(cpu, genesis, (block, witness, flaws), span))
        }
    })
}

/// All that must exist before `span` of an open block is burnt for: the encoding of its segment, which
/// has its witness and the root that it starts from, and the root that it leads to.
///
/// The encoding is that which [`prove_span`] gives once the block is sealed with more pieces.
pub fn encode_early(
    threads: &dyn Threads,
    genesis: &Genesis,
    prefix: (&[Piece], &Witness, &Flaws),
    span: Span,
) -> (Vec<u8>, Hash) {
    let (segment, end_root) = Segment::replay(threads, genesis, prefix, span);
    (encode(&segment), end_root())
}

/// A vector that doubled could take twice the room, and it is kept until the verdicts come.
fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(encoded_length(value) as usize);
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

formats!(Proof = "proof" version 3);
