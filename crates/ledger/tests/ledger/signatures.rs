//! A signature is valid alone exactly when it is valid in a batch, however it was crafted and
//! whichever library checks it.

use std::{collections::BTreeSet, sync::LazyLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use kedge_ledger::{
    Backend, Finding, Flaw, Hash, Input, LedgerId, Opening, Openings, PublicKey, SecretKey,
    Signature, SignatureBatch, Verdict, check_inputs, signing_bytes,
    testing::{Setup, account, transfer},
};
use sha2::{Digest, Sha512};

const LEDGER: LedgerId = LedgerId(Hash([1; 32]));
const MESSAGE: Finding = Finding { header: Hash([2; 32]), accepted: true };
const BACKENDS: [Backend; 2] = [Backend::Commonware, Backend::Dalek];
const NO_POINT: [u8; 32] = [2; 32];

static HONEST: LazyLock<Vec<Claim>> = LazyLock::new(|| (0..100).map(honest).collect());

type Claim = (PublicKey, Signature);

/// Every encoding of a point of small order: the eight proper ones, and six that are not reduced
/// or that give zero a sign.
fn small_order_encodings() -> BTreeSet<[u8; 32]> {
    let unreduced = [0xED, 0xEE].map(|lowest| {
        let mut bytes = [0xFF; 32];
        (bytes[0], bytes[31]) = (lowest, 0x7F);
        bytes
    });
    let proper = EIGHT_TORSION.map(|point| point.compress().0);
    let both_signs = proper.into_iter().chain(unreduced).flat_map(|bytes| {
        let mut negated = bytes;
        negated[31] ^= 0x80;
        [bytes, negated]
    });
    let encodings: BTreeSet<_> = both_signs.collect();
    assert_eq!(encodings.len(), 14);
    encodings
}

fn signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].as_flattened().try_into().unwrap())
}

/// A signature as an honest signer makes it, but for a point of small order added to each half.
fn twisted(in_key: EdwardsPoint, in_commitment: EdwardsPoint) -> Claim {
    let (secret, nonce) = (Scalar::from(1234u64), Scalar::from(5678u64));
    let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
    let commitment = (EdwardsPoint::mul_base(&nonce) + in_commitment).compress().0;
    let digest = Sha512::digest([&commitment, &key, &signing_bytes(LEDGER, &MESSAGE)[..]].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    (PublicKey(key), signature(commitment, (nonce + challenge * secret).to_bytes()))
}

fn honest(seed: u8) -> Claim {
    let key = SecretKey::from_seed([seed; 32]);
    (key.public(), key.sign(LEDGER, &MESSAGE))
}

fn with_response(claim: Claim, change: impl Fn(Scalar) -> [u8; 32]) -> Claim {
    let (commitment, response) = claim.1.0.split_at(32);
    let response = Scalar::from_bytes_mod_order(response.try_into().unwrap());
    (claim.0, signature(commitment.try_into().unwrap(), change(response)))
}

fn batch(backend: Backend, claims: impl IntoIterator<Item = Claim>) -> SignatureBatch {
    let mut batch = SignatureBatch::with_backend(LEDGER, backend);
    for (group, (key, signature)) in claims.into_iter().enumerate() {
        batch.start_group(group);
        batch.add(key, &MESSAGE, signature);
    }
    batch
}

/// Each batch draws other weights, and a rule that depended on them would show in a few.
fn assert_judged(claim: Claim, valid: bool) {
    let signature = ed25519_zebra::Signature::from_bytes(&claim.1.0);
    let reference = ed25519_zebra::VerificationKey::try_from(claim.0.0)
        .and_then(|key| key.verify(&signature, &signing_bytes(LEDGER, &MESSAGE)));
    assert_eq!(reference.is_ok(), valid, "by the authors of the rules: {claim:?}");
    for backend in BACKENDS {
        assert_eq!(batch(backend, [claim]).all_valid(), valid, "alone, {backend:?}: {claim:?}");
        for (before, after) in [(1, 1), (0, 4), (7, 0), (8, 3), (13, 20)] {
            let claims = HONEST[..before].iter().chain([&claim]).chain(&HONEST[before..][..after]);
            let batch = batch(backend, claims.copied());
            assert_eq!(batch.all_valid(), valid, "in a batch, {backend:?}: {claim:?}");
            assert_eq!(batch.invalid_groups(), BTreeSet::from_iter((!valid).then_some(before)));
        }
    }
}

#[test]
fn a_flipped_bit_is_found_by_both_backends() {
    for bit in 0..(32 + 64) * 8 {
        let (mut key, mut signature) = honest(200);
        let mut bytes = key.0.iter_mut().chain(&mut signature.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        for backend in BACKENDS {
            let batch = batch(backend, HONEST[..5].iter().copied().chain([(key, signature)]));
            assert_eq!(batch.invalid_groups(), BTreeSet::from([5]), "bit {bit}, {backend:?}");
        }
    }
}

/// A large batch is summed in another way than a small one, and a key that recurs is summed once.
#[test]
fn one_forgery_is_found_in_a_batch_of_any_size() {
    let forgery = with_response(HONEST[0], |response| (response + Scalar::ONE).to_bytes());
    for backend in BACKENDS {
        for size in [2, 5, 8, 9, 64, 200, 1000, 5000] {
            let mut claims = Vec::from_iter(HONEST.iter().copied().cycle().take(size));
            assert!(batch(backend, claims.clone()).all_valid(), "{size}, {backend:?}");
            claims[size / 2] = forgery;
            assert!(!batch(backend, claims).all_valid(), "{size}, {backend:?}");
        }
    }
}

/// A key and its negation differ in their last bit alone, and so share a place among the kept points.
#[test]
fn a_key_that_was_seen_before_never_stands_in_for_another() {
    let secret = Scalar::from(1234u64);
    let signed_as = |key: EdwardsPoint| {
        let (key, commitment) = (key.compress().0, EdwardsPoint::mul_base(&secret).compress().0);
        let digest =
            Sha512::digest([&commitment, &key, &signing_bytes(LEDGER, &MESSAGE)[..]].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
        (PublicKey(key), signature(commitment, (secret + challenge * secret).to_bytes()))
    };
    let own = EdwardsPoint::mul_base(&secret);
    for (key, valid) in [(own, true), (-own, false), (own, true)] {
        assert_judged(signed_as(key), valid);
    }
}

#[test]
fn points_of_small_order_are_judged_alike_alone_and_in_a_batch() {
    for key in small_order_encodings() {
        for commitment in small_order_encodings() {
            assert_judged((PublicKey(key), signature(commitment, [0; 32])), true);
            assert_judged((PublicKey(key), signature(commitment, Scalar::ONE.to_bytes())), false);
        }
    }
}

#[test]
fn points_of_mixed_order_are_judged_alike_alone_and_in_a_batch() {
    for in_key in EIGHT_TORSION {
        for in_commitment in EIGHT_TORSION {
            assert_judged(twisted(in_key, in_commitment), true);
        }
    }
}

#[test]
fn a_signature_cannot_be_changed_into_another_valid_one() {
    // Adds the group's order, as (order - 1) + 1, without reducing.
    let unreduced = |response: Scalar| {
        let (mut carry, most) = (1, (-Scalar::ONE).to_bytes());
        std::array::from_fn(|at| {
            let sum = u16::from(response.as_bytes()[at]) + u16::from(most[at]) + carry;
            carry = sum >> 8;
            sum as u8
        })
    };
    assert_judged(with_response(honest(1), |response| response.to_bytes()), true);
    assert_judged(with_response(honest(1), unreduced), false);
}

#[test]
fn bytes_that_are_no_point_never_verify() {
    assert_eq!(CompressedEdwardsY(NO_POINT).decompress(), None);
    assert_judged((PublicKey(NO_POINT), honest(1).1), false);
    assert_judged((honest(1).0, signature(NO_POINT, [0; 32])), false);
}

#[test]
fn two_errors_that_cancel_out_do_not_pass_as_a_batch() {
    let more = with_response(honest(1), |response| (response + Scalar::ONE).to_bytes());
    let less = with_response(honest(2), |response| (response - Scalar::ONE).to_bytes());
    for backend in BACKENDS {
        let claims = [more, less].into_iter().chain(HONEST[..6].iter().copied());
        assert_eq!(batch(backend, claims).invalid_groups(), BTreeSet::from([0, 1]));
    }
}

#[test]
fn no_account_opens_with_a_weak_key() {
    let ledger = Setup::new(1, [1]).build();
    let flaw = |owner| {
        let openings = Openings(vec![Opening { account: account(1), owner }]);
        let input = Input::Openings(ledger.sign(openings, &ledger.keys.operator()));
        check_inputs(&ledger.genesis, [input])[0].sound().err()
    };
    assert_eq!(flaw(honest(1).0), None);
    for key in small_order_encodings().into_iter().chain([NO_POINT]) {
        assert_eq!(flaw(PublicKey(key)), Some(Flaw::WeakKey));
    }
}

#[test]
fn a_signature_counts_on_one_ledger_only() {
    let [here, there] = [1, 2].map(|supply| Setup::new(1, [supply]).build());
    let inputs = [&here, &there].map(|ledger| ledger.pay(transfer(0, 0, 0, 1)));
    let checked = check_inputs(&here.genesis, inputs);
    let flaws: Vec<_> = checked.iter().map(|input| input.sound().err()).collect();
    assert_eq!(flaws, [None, Some(Flaw::Signature)]);
}

#[test]
fn a_verdict_counts_only_for_its_own_verifier_and_finding() {
    let ledger = Setup::new(1, [1]).build();
    let header = ledger.genesis.headers().next().unwrap();
    let [first, second, stranger] = [0u64, 1, 5].map(|number| number.try_into().unwrap());
    let genuine = |it: Verdict| it.is_genuine(ledger.genesis.id(), &ledger.genesis.registry);
    let rejection = ledger.verdict(&header, first, false);

    assert!(genuine(rejection));
    assert!(!genuine(Verdict { verifier: second, ..rejection }));
    assert!(!genuine(Verdict {
        finding: ledger.verdict(&header, first, true).finding,
        ..rejection
    }));
    assert!(!genuine(ledger.verdict(&header, stranger, true)));
}
