//! What is first done with a value from outside. It may refuse the value, and must not panic.

use kedge_ledger::{
    Amendment, Block, Candidate, Charter, Claim, Evidence, Format, Genesis, Orders, Piece, Roster,
    RosterEvidence, Shipment, check_pieces,
};
use kedge_proof::{Proof, Segment, verify};

use crate::{STORY, story::proof_by_piece};

pub(crate) fn proof(bytes: &[u8]) {
    let (ledger, proof) = (&STORY.ledger, decoded::<Proof>(bytes));
    let prior_root = proof.header.prior_root;
    if let Ok(header) = verify(&ledger.genesis, prior_root, proof.clone()) {
        assert!(STORY.headers.contains(&header), "a header that nobody signed was accepted");
    }
    // With genuine signatures, a changed header gets as far as execution.
    let endorsed = Proof { endorsements: ledger.endorse(&proof.header), ..proof };
    _ = verify(&ledger.genesis, prior_root, endorsed);
}

pub(crate) fn piece(bytes: &[u8]) {
    execute_and_verify(decoded(bytes));
}

/// Signed by their payer, so that they get past the signature check.
pub(crate) fn orders(bytes: &[u8]) {
    let inputs = vec![STORY.ledger.orders(decoded::<Orders>(bytes).0)];
    execute_and_verify(Piece { time: Default::default(), busy: Vec::new(), inputs });
}

pub(crate) fn block(bytes: &[u8]) {
    let block = decoded::<Block>(bytes);
    _ = block.matches_header();
    _ = block.prove_record(0);
    _ = block.prove_bundles(&STORY.ledger.genesis.limits);
    _ = STORY.state.sealed().clone().undo(&block);
}

pub(crate) fn evidence<T: Claim>(bytes: &[u8])
where
    Evidence<T>: Format,
{
    _ = decoded::<Evidence<T>>(bytes).check(&STORY.ledger.genesis);
}

pub(crate) fn shipment(bytes: &[u8]) {
    _ = decoded::<Shipment>(bytes).check(&STORY.ledger.genesis);
}

pub(crate) fn candidate(bytes: &[u8]) {
    let genesis = &STORY.ledger.genesis;
    _ = decoded::<Candidate>(bytes).check(genesis.id(), &genesis.registry);
}

/// Signed by the operator, so that it gets past the signature check.
pub(crate) fn amendment(bytes: &[u8]) {
    let (ledger, genesis) = (&STORY.ledger, &STORY.ledger.genesis);
    let signed = ledger.sign(decoded::<Amendment>(bytes), &ledger.keys.operator());
    _ = Roster::origin(genesis).amended(genesis, &signed);
}

pub(crate) fn roster(bytes: &[u8]) {
    _ = decoded::<RosterEvidence>(bytes).check(&STORY.ledger.genesis);
}

pub(crate) fn charter(bytes: &[u8]) {
    _ = Genesis::new(decoded::<Charter>(bytes));
}

/// Whatever executes must verify, whole and in segments, or its shard would stop for good. The piece
/// comes twice, so that the second segment looks at what the first has changed.
fn execute_and_verify(piece: Piece) {
    let (ledger, mut state) = (&STORY.ledger, STORY.state.clone());
    let mut blocks = Vec::new();
    for piece in check_pieces(&ledger.genesis, vec![piece; 2]) {
        blocks.extend(state.execute(&ledger.genesis, piece).ok().and_then(|it| it.sealed));
    }
    blocks.extend(state.seal(&ledger.genesis));

    for sealed in blocks {
        let cut = proof_by_piece(ledger, &sealed);
        let segments = vec![Segment::whole(sealed.block.pieces, sealed.witness)];
        for proof in [Proof { segments, ..cut.clone() }, cut] {
            let prior_root = proof.header.prior_root;
            verify(&ledger.genesis, prior_root, proof).expect("a block that executed verifies");
        }
    }
}

fn decoded<T: Format>(bytes: &[u8]) -> T {
    T::decode(bytes).expect("these bytes have been decoded before")
}
