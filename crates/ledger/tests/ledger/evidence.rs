//! Evidence holds against the genesis alone, and not once anything in it is changed.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Amount, Anchor, Block, Candidate, CandidateError, Claim, Evidence, EvidenceError, Format, Hash,
    Listing, Quorum, QuorumError, Seat, Shipment, State, VerifierId,
    testing::{Fixture, Setup, account, shard, transfer},
};

/// Shard 0 of three, after an anchored block that paid each shard.
fn paid() -> (Fixture, State, Block, Anchor) {
    let balances = [0, 1, 2, 3, 3 * 4096].map(|number| (account(number), Amount(50)));
    let mut ledger =
        Setup { balances: balances.into(), founding: None, ..Setup::new(3, []) }.build();
    let mut state = ledger.origin(shard(0));
    let inputs = (0..3).map(|nonce| ledger.pay(transfer(0, nonce, nonce + 1, 10)));
    let block = ledger.block(&mut state, inputs).block;
    let anchor = ledger.anchor_one(block.header);
    (ledger, state, block, anchor)
}

/// `holds` is true of `value`, and of nothing that is a flipped bit away from it.
pub(crate) fn assert_every_byte_matters<T>(value: &T, holds: impl Fn(&T) -> bool)
where
    T: BorshSerialize + BorshDeserialize,
{
    assert!(holds(value));
    let bytes = borsh::to_vec(value).unwrap();
    for (at, bit) in (0..bytes.len()).flat_map(|at| [(at, 0x01), (at, 0x80)]) {
        let mut altered = bytes.clone();
        altered[at] ^= bit;
        assert!(!borsh::from_slice(&altered).is_ok_and(|it| holds(&it)), "byte {at} is free");
    }
}

fn assert_binding<T>(ledger: &Fixture, evidence: &Evidence<T>)
where
    T: Claim + BorshSerialize + BorshDeserialize,
{
    assert_every_byte_matters(evidence, |it| it.check(&ledger.genesis).is_ok());
    let other = Setup::new(3, [1]).build();
    assert_eq!(evidence.check(&other.genesis), Err(EvidenceError::WrongLedger));
}

#[test]
fn a_record_cannot_be_altered() {
    let (ledger, _, block, anchor) = paid();
    assert_binding(&ledger, &block.prove_record(1).unwrap().anchored(anchor));
    assert_eq!(block.prove_record(3), None);
}

#[test]
fn a_bundle_cannot_be_altered() {
    let (ledger, _, block, anchor) = paid();
    assert_binding(&ledger, &ledger.bundles(&block, &anchor)[1]);
}

#[test]
fn a_shipment_cannot_be_altered() {
    let (ledger, _, block, anchor) = paid();
    let shipment = Shipment::from(ledger.bundles(&block, &anchor).remove(1));
    assert!(shipment.listing_path.siblings.contains(&Hash::EMPTY));
    assert_every_byte_matters(&shipment, |it| it.check(&ledger.genesis).is_ok());
    let other = Setup::new(3, [1]).build();
    assert_eq!(shipment.check(&other.genesis), Err(EvidenceError::WrongLedger));
}

#[test]
fn a_shipment_grows_by_a_byte_when_the_shards_double() {
    let length = |shards| {
        let mut ledger = Setup::new(shards, [50]).build();
        let pay = ledger.pay(transfer(0, 0, 1, 10));
        let block = ledger.block(&mut ledger.origin(shard(0)), [pay]).block;
        let anchor = ledger.anchor_one(block.header);
        Shipment::from(ledger.bundles(&block, &anchor).remove(0)).encode().len()
    };
    assert_eq!(length(64), length(32) + 1);
}

#[test]
fn a_channel_cannot_be_altered() {
    let (ledger, state, _, anchor) = paid();
    let (_, channel) = state.sealed().books().prove_channels().next().unwrap();
    assert_binding(&ledger, &channel.anchored(anchor));
}

#[test]
fn a_balance_cannot_be_altered() {
    let (ledger, state, _, anchor) = paid();
    assert_binding(&ledger, &state.sealed().prove_balance(account(0)).unwrap().anchored(anchor));
    assert_eq!(state.sealed().prove_balance(account(6 * 4096)), None);
}

#[test]
fn an_old_balance_does_not_hold_at_a_new_anchor() {
    let (ledger, _, _, anchor) = paid();
    let old = ledger.origin(shard(0)).sealed().prove_balance(account(0)).unwrap();
    assert_eq!(old.anchored(anchor).check(&ledger.genesis), Err(EvidenceError::NotInBlock));
}

#[test]
fn an_anchor_needs_three_different_main_members() {
    let (ledger, _, _, anchor) = paid();
    let check = |signatures: &[_]| {
        let mut anchor = anchor.clone();
        anchor.main.signatures = Quorum(signatures.to_vec());
        anchor.check(&ledger.genesis)
    };
    let [first, second, third] = anchor.main.signatures.0[..] else { panic!("not a quorum") };
    let by_a_shard = ledger.keys.member(shard(0), Seat::ALL[2]);
    let by_a_shard = (third.0, by_a_shard.sign(ledger.genesis.id(), &anchor.main.block));

    assert_eq!(check(&[first, second, third]), Ok(()));
    assert_eq!(check(&[first, second]), Err(QuorumError::Count(2).into()));
    assert_eq!(check(&[first, second, second]), Err(QuorumError::Seats.into()));
    assert_eq!(check(&[first, second, by_a_shard]), Err(QuorumError::Signature.into()));
}

#[test]
fn an_enrolment_shows_the_keys_of_its_own_shard_only() {
    let (mut ledger, ..) = paid();
    let added = ledger.admit();
    let enrolment = ledger.enrolment(added);
    assert_every_byte_matters(&enrolment, |it| it.check(&ledger.genesis, added).is_ok());
    assert_eq!(enrolment.check(&ledger.genesis, shard(0)), Err(EvidenceError::WrongPosition));
}

#[test]
fn a_candidate_needs_its_committee_and_two_verifiers() {
    let (ledger, _, Block { header, .. }, _) = paid();
    let verdict = |by, accepted| ledger.verdict(&header, VerifierId::new(by).unwrap(), accepted);
    let candidate =
        |verdicts| Candidate { header, endorsements: ledger.endorse(&header), verdicts };
    let check = |it: &Candidate| it.check(ledger.genesis.id(), &ledger.genesis.registry);
    let yes = verdict(0, true);

    assert_every_byte_matters(&candidate(vec![yes, verdict(4, true)]), |it| check(it).is_ok());
    for verdicts in [vec![yes], vec![yes, yes], vec![yes, verdict(1, false)]] {
        assert_eq!(check(&candidate(verdicts)), Err(CandidateError::NotAccepted));
    }
    assert_eq!(check(&candidate(vec![yes, verdict(5, true)])), Err(CandidateError::Unregistered));
}

#[test]
fn a_listing_marks_only_the_newest_header_of_each_shard() {
    let (ledger, _, block, anchor) = paid();
    let [older, other] = [0, 1].map(|number| ledger.genesis.header(shard(number)));
    let listing = Listing::new(&[older, block.header], [block.header, other]);
    let lines = |anchors: Vec<Anchor>| {
        assert!(anchors.iter().all(|it| it.path.root(it.listed.leaf()) == Ok(listing.root())));
        Vec::from_iter(anchors.iter().map(|it| (it.header, it.newest, it.path.is_last())))
    };
    let anchored = [(older, false, false), (block.header, true, false)];
    assert_eq!(lines(listing.anchors(&anchor.main)), anchored);
    assert_eq!(
        lines(listing.cut(&anchor.main)),
        [(block.header, true, false), (other, true, true)]
    );
}

/// If this fails, docs/integrating/evidence.md needs changing too. `KEDGE_PIN=1` then writes the file afresh.
#[test]
fn the_published_examples_are_what_the_ledger_gives() {
    const FILE: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/integrating/evidence-vectors.json");
    let (ledger, state, block, anchor) = paid();
    let payment = block.prove_record(1).unwrap().anchored(anchor.clone());
    let balance = state.sealed().prove_balance(account(3 * 4096)).unwrap().anchored(anchor);
    let examples = serde_json::json!({
        "genesis": hex::encode(ledger.genesis.encode()),
        "ledger_id": ledger.genesis.id().to_string(),
        "payment": hex::encode(payment.encode()),
        "balance": hex::encode(balance.encode()),
    });
    let text = format!("{examples:#}\n");
    // `KEDGE_PIN` records the new examples, which saves editing them by hand (not measured). It is
    // off by default, because the test then passes whatever has changed. Set it for one run, after
    // a change of format that is meant. No journal entry covers it: see CONTRIBUTING.md.
    if std::env::var_os("KEDGE_PIN").is_some() {
        std::fs::write(FILE, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(FILE).unwrap(), text);
}

/// A colleague sends these with its archive, and the index would panic on them.
#[test]
fn a_block_whose_changes_are_out_of_order_does_not_match_its_header() {
    let (_, _, mut block, _) = paid();
    assert!(block.matches_header());
    block.changes.reverse();
    assert!(!block.matches_header());
}
