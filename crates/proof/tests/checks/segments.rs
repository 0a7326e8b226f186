//! Whether a block's segments form one chain, and keep the block's rules together.

use kedge_ledger::{
    Account, Amount, Books, Format, Height, Input, Piece, Sealed, State, Timestamp,
    testing::{Fixture, account, shard, transfer},
};
use kedge_proof::{HeaderField, MAX_SEGMENTS, Proof, Rejection, Segment, Span};

use crate::{Case, JUNK, LIMITS, ledger, witness::root_of};

/// Seals a block that has a piece for each of `inputs`.
fn block(ledger: &Fixture, state: &mut State, inputs: impl IntoIterator<Item = Input>) -> Sealed {
    for input in inputs {
        state.execute(&ledger.genesis, ledger.piece([input])).unwrap();
    }
    state.seal(&ledger.genesis).unwrap()
}

impl Case {
    fn with_segments(ledger: Fixture, sealed: &Sealed, segments: Vec<Segment>) -> Self {
        let (header, enrolment) = (sealed.block.header, None);
        let proof = Proof { header, endorsements: ledger.endorse(&header), enrolment, segments };
        Self { ledger, prior_root: header.prior_root, proof }
    }

    /// Shard 0's first block, with a segment for each of `inputs`.
    fn cut(ledger: Fixture, inputs: impl IntoIterator<Item = Input>) -> Self {
        let sealed = block(&ledger, &mut ledger.origin(shard(0)), inputs);
        let Sealed { block, witness, flaws } = &sealed;
        let spans = (0..Span::whole(block).end).map(|start| Span { start, end: start + 1 });
        let segments = spans.map(|it| Segment::cut(&ledger.genesis, block, witness, flaws, it));
        let case = Self::with_segments(ledger.clone(), &sealed, segments.collect());
        assert_eq!(case.verify(), Ok(()));
        case
    }

    /// Account 0 pays a neighbour, another shard, and then account 2, in three segments.
    fn in_three() -> Self {
        let transfers = [transfer(0, 0, 4096, 10), transfer(0, 1, 1, 20), transfer(0, 2, 2, 30)];
        Self::cut(ledger(), transfers.map(|it| ledger().pay(it)))
    }
}

fn spoiled(spoil: impl FnOnce(&mut Vec<Segment>)) -> Result<(), Rejection> {
    let mut case = Case::in_three();
    spoil(&mut case.proof.segments);
    case.verify()
}

/// Each later segment in turn starts from a false state, and names the root of that state.
#[track_caller]
fn breaks_the_chain(falsify: impl Fn(&mut Segment)) {
    for index in 1..3 {
        let outcome = spoiled(|segments| {
            falsify(&mut segments[index]);
            segments[index].intermediate_root = Some(root_of(&segments[index].witness));
        });
        assert_eq!(outcome, Err(Rejection::BrokenChain), "in segment {index}");
    }
}

fn payer(segment: &mut Segment) -> &mut Account {
    segment.witness.accounts[0].1.as_mut().unwrap()
}

fn idle_piece() -> Piece {
    Piece { time: Timestamp(0), busy: vec![], inputs: vec![] }
}

#[test]
fn a_proof_has_a_segment() {
    assert_eq!(spoiled(Vec::clear), Err(Rejection::Empty));
}

#[test]
fn no_segment_is_empty() {
    for index in 0..3 {
        assert_eq!(spoiled(|segments| segments[index].pieces.clear()), Err(Rejection::Empty));
    }
}

#[test]
fn no_more_segments_are_read_than_a_committee_has_members() {
    let decodes = |count| {
        let mut proof = Case::in_three().proof;
        proof.segments.resize(count, proof.segments[2].clone());
        Proof::decode(&proof.encode()).is_ok()
    };
    assert_eq!([MAX_SEGMENTS, MAX_SEGMENTS + 1].map(decodes), [true, false]);
}

#[test]
fn the_first_segment_cannot_choose_the_root_that_it_starts_from() {
    let mut case = Case::in_three();
    case.proof.segments[0].intermediate_root = Some(case.prior_root);
    (case.prior_root, case.proof.header.prior_root) = (JUNK, JUNK);
    case.proof.endorsements = case.ledger.endorse(&case.proof.header);
    assert_eq!(case.verify(), Err(Rejection::BrokenChain));

    let whole = Case::spoiled(|it| it.proof.segments[0].intermediate_root = Some(it.prior_root));
    assert_eq!(whole, Err(Rejection::BrokenChain));
}

#[test]
fn every_later_segment_names_a_root() {
    for index in 1..3 {
        let outcome = spoiled(|segments| segments[index].intermediate_root = None);
        assert_eq!(outcome, Err(Rejection::BrokenChain));
    }
}

#[test]
fn every_witness_hashes_to_the_root_that_its_segment_starts_from() {
    for index in 0..3 {
        let outcome = spoiled(|segments| payer(&mut segments[index]).balance.0 -= 1);
        assert_eq!(outcome, Err(Rejection::PriorRoot));
    }
    assert_eq!(spoiled(|it| it[1].intermediate_root = Some(JUNK)), Err(Rejection::PriorRoot));
}

#[test]
fn no_account_changes_between_two_segments() {
    breaks_the_chain(|segment| payer(segment).nonce.0 -= 1);
    breaks_the_chain(|segment| payer(segment).balance.0 += 1);
    breaks_the_chain(|segment| segment.witness.buckets[0].total.0 += 1);
}

#[test]
fn the_books_do_not_change_between_two_segments() {
    let changes: [fn(&mut Books); 5] = [
        |books| books.balances.0 += 1,
        |books| books.height = Height(0),
        |books| books.height = Height(2),
        |books| books.channels.push(books.channel(shard(2))),
        |books| std::sync::Arc::make_mut(&mut books.map.0).swap(100, 101),
    ];
    for change in changes {
        breaks_the_chain(|segment| change(&mut segment.witness.books));
    }
}

/// The segment's own state is a possible one. But the earlier two have left only 480 in the shard, so
/// a verifier that executed it before comparing roots would take that total below zero.
#[test]
fn a_segment_that_spends_more_than_its_shard_has_left_is_never_executed() {
    let outcome = spoiled(|segments| {
        let last = &mut segments[2];
        last.pieces[0].inputs = vec![ledger().pay(transfer(0, 2, 2, 500))];
        payer(last).balance = Amount(500);
        (last.witness.buckets[0].total, last.witness.books.balances) = (Amount(500), Amount(800));
        last.intermediate_root = Some(root_of(&last.witness));
    });
    assert_eq!(outcome, Err(Rejection::BrokenChain));
}

#[test]
fn the_state_between_two_segments_is_possible() {
    let outcome = spoiled(|segments| {
        segments[1].witness.buckets[0].total = Amount::ZERO;
        segments[1].intermediate_root = Some(root_of(&segments[1].witness));
    });
    assert_eq!(outcome, Err(Rejection::ImpossibleState));
}

#[test]
fn no_segment_is_dropped_repeated_or_reordered() {
    let broken = Err(Rejection::BrokenChain);
    assert_eq!(spoiled(|segments| drop(segments.remove(1))), broken);
    assert_eq!(spoiled(|segments| segments.insert(1, segments[1].clone())), broken);
    assert_eq!(spoiled(|segments| segments.swap(1, 2)), broken);
    assert_eq!(spoiled(|it| drop(it.pop())), Err(Rejection::Mismatch(HeaderField::Inputs)));
}

#[test]
fn every_segment_shows_exactly_the_accounts_that_it_looks_at() {
    let paying = |payees: [u64; 3]| {
        let pay = |(nonce, payee)| ledger().pay(transfer(0, nonce, payee, 1));
        Case::cut(ledger(), (0..).zip(payees).map(pay))
    };
    for index in 0..3 {
        let mut payees = [4096; 3];
        payees[index] = 0;
        // Up to this segment the two blocks are the same, so either's witness fits the root.
        let [wide, narrow] = [[4096; 3], payees].map(paying);
        let with_witness_of = |mut case: Case, other: &Proof| {
            case.proof.segments[index].witness = other.segments[index].witness.clone();
            case.verify()
        };
        let wide_proof = wide.proof.clone();
        let missing = with_witness_of(wide, &narrow.proof);
        assert_eq!(missing, Err(Rejection::MissingAccount(account(4096))));
        assert_eq!(with_witness_of(narrow, &wide_proof), Err(Rejection::UnusedAccount));
    }
}

#[test]
fn the_limit_on_operations_is_for_all_segments_together() {
    let pay = |nonce| ledger().pay(transfer(0, nonce, 2, 1));
    let mut case = Case::cut(ledger(), (0..LIMITS.block_operations).map(pay));
    case.proof.segments[1].pieces.push(idle_piece());
    assert_eq!(case.verify(), Err(Rejection::TooLarge));
}

#[test]
fn the_limit_on_bytes_is_for_all_segments_together() {
    let outcome = spoiled(|segments| {
        for segment in segments {
            segment.pieces[0].busy = vec![kedge_ledger::Busy::Shard(shard(1)); 1200];
            assert!(segment.pieces[0].size().fits(LIMITS.block()));
        }
    });
    assert_eq!(outcome, Err(Rejection::TooLarge));
}

#[test]
fn a_block_that_hands_over_or_adopts_a_bucket_is_proved_whole() {
    let mut ledger = ledger();
    let order = ledger.move_to(shard(1), &ledger.genesis.map(), [account(0).bucket()]);
    let left = ledger.block(&mut ledger.origin(shard(0)), [order.clone()]).block;
    let anchor = ledger.anchor_one(left.header);
    for input in [order, ledger.bundles(&left, &anchor).remove(0).into()] {
        for index in 0..3 {
            let outcome = spoiled(|it| it[index].pieces[0].inputs = vec![input.clone()]);
            assert_eq!(outcome, Err(Rejection::Indivisible));
        }
    }
}

#[test]
fn a_span_fits_if_it_has_pieces_and_its_block_can_be_cut_there() {
    let ledger = ledger();
    let order = ledger.move_to(shard(1), &ledger.genesis.map(), [account(2).bucket()]);
    let [first, second] = [0, 1].map(|nonce| ledger.pay(transfer(0, nonce, 4, 1)));
    let fitting = |inputs: [Input; 2]| {
        let block = block(&ledger, &mut ledger.origin(shard(0)), inputs).block;
        let all = (0..4).flat_map(|start| (0..4).map(move |end| (start, end)));
        Vec::from_iter(all.filter(|&(start, end)| Span { start, end }.fits(&block)))
    };
    assert_eq!(fitting([first.clone(), second]), [(0, 1), (0, 2), (1, 2)]);
    assert_eq!(fitting([order, first]), [(0, 2)]);
}
