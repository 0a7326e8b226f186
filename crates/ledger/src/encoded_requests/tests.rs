use super::{tape::SHORTEST_REQUEST_BYTES, *};
use crate::{
    Assumption, Currency, Digest, Epoch, Height, Leg, Reference, Remarks, SignatureBatch, Spelling,
    Timestamp,
    testing::{Setup, account, key, leg, shard, transfer},
};

/// The byte and the bit that say that a batch is signed by its hash.
const MARK: (usize, u8) = (33, 0x80);

fn signed(requests: Vec<KeyedRequest>) -> Signed<Requests> {
    let seen = Seen { shard: shard(1), rebuilds: 2, height: Height(3) };
    let body = Requests { lane: transfer(4, 5, 0, 0).id(), seen, requests };
    Signed { body, signer: PublicKey([6; 32]), signature: Signature([7; 64]) }
}

fn payment(deadline: Option<Timestamp>, metadata: &[u8]) -> KeyedRequest {
    let leg = Leg { currency: Currency(9), reference: Reference([10; 16]), ..leg(11, 12, 13) };
    let request =
        KeyedRequest::payment(key(11, "k"), [Step::Pay(leg)].into(), deadline, metadata.into());
    KeyedRequest { epoch: Epoch(14), ..request }
}

fn shapes() -> Vec<KeyedRequest> {
    let remarked = |remarks| KeyedRequest { remarks, ..payment(None, b"") };
    vec![
        payment(None, b""),
        remarked(Remarks { assumes: Assumption::Currency, ..Remarks::default() }),
        remarked(Remarks { spelling: Some(Spelling([1; 16])), ..Remarks::default() }),
        payment(Some(Timestamp(1)), b""),
        payment(None, b"metadata"),
        KeyedRequest::new(key(11, "k"), Digest::default(), []),
        KeyedRequest::new(key(11, "k"), Digest::default(), [Step::Pay(leg(11, 12, 13))]),
        KeyedRequest::new(key(11, "k"), Digest::default(), [Step::Freeze(account(11), true)]),
    ]
}

/// Both kinds of decoding must refuse the same bytes, and find the same in the others.
fn read_both_ways(bytes: &[u8]) {
    let (whole, encoded) =
        (borsh::from_slice::<Signed<Requests>>(bytes), borsh::from_slice::<EncodedRequests>(bytes));
    assert_eq!(whole.is_ok(), encoded.is_ok(), "{whole:?}");
    let (Ok(whole), Ok(read)) = (whole, encoded) else { return };
    let requests = &whole.body.requests;
    for encoded in [read, whole.clone().into()] {
        assert_eq!(borsh::to_vec(&encoded).unwrap(), bytes);
        assert_eq!((encoded.weight(), encoded.level()), (whole.body.weight(), whole.body.level()));
        assert!(encoded.lengths().eq(requests.iter().map(|it| encoded_length(it) as usize)));
        let are_sound = requests.iter().all(|it| it.is_bounded() && it.has_true_digest());
        assert_eq!(encoded.is_well_formed(), are_sound && !requests.is_empty());
        let others = whole.body.steps().filter(|it| !matches!(it, Step::Pay(_)));
        assert!(encoded.other_steps().eq(others));
        assert_eq!(**Arc::new(encoded).compacted(), whole);
    }
}

#[test]
fn every_shape_is_read_as_its_own_decoder_reads_it_however_its_bytes_are_changed() {
    for shape in shapes() {
        let plain = || payment(None, b"");
        let bytes = borsh::to_vec(&signed(vec![shape.clone(), plain(), plain(), shape])).unwrap();
        read_both_ways(&bytes);
        for at in 0..bytes.len() {
            read_both_ways(&bytes[..at]);
            for flip in [1, 2, 3, 0x80].into_iter().filter(|&flip| (at, flip) != MARK) {
                let mut changed = bytes.clone();
                changed[at] ^= flip;
                read_both_ways(&changed);
            }
        }
    }
}

#[test]
fn lists_of_any_length_are_read_to_their_end_and_no_further() {
    let lengths = shapes().into_iter().map(|it| encoded_length(&it) as usize);
    assert_eq!(lengths.min(), Some(SHORTEST_REQUEST_BYTES));
    for (shape, count) in shapes().iter().flat_map(|it| [0, 1, 2, 3, 1000].map(|n| (it, n))) {
        read_both_ways(&borsh::to_vec(&signed(vec![shape.clone(); count])).unwrap());
    }
    read_both_ways(&borsh::to_vec(&signed(vec![payment(None, b""); MAX_BATCH + 1])).unwrap());
}

#[test]
fn a_plain_payment_takes_the_short_way_and_is_measured_and_checked_undecoded() {
    for plain in &shapes()[..2] {
        assert!(PlainPayment::take(&mut &borsh::to_vec(plain).unwrap()[..]).is_some());
    }
    let bytes = borsh::to_vec(&signed(vec![payment(None, b""); 9])).unwrap();
    let encoded = borsh::from_slice::<EncodedRequests>(&bytes).unwrap();
    assert!(encoded.is_well_formed() && encoded.other_steps().next().is_none());
    assert_eq!(encoded.requests().len(), 9);
    assert!(encoded.decoded.get().is_none());
}

#[test]
fn a_request_that_its_encoding_would_change_is_ill_formed_and_stays_as_it_was_made() {
    let remarks = Remarks { assumes: Assumption::Currency, ..Remarks::default() };
    let remarked = KeyedRequest { remarks, digest: Digest::default(), ..payment(None, b"") };
    for request in [remarked, payment(None, &[0; 2000])] {
        let encoded = Arc::new(EncodedRequests::from(signed(vec![request.clone()])));
        assert!(!encoded.is_well_formed());
        assert_eq!(encoded.compacted().body.requests, [request]);
    }
}

#[test]
fn only_a_long_batch_of_level_6_is_signed_by_its_hash_and_that_covers_every_byte() {
    let ledger = Setup::new(1, [10; 2]).build();
    let (id, owner) = (ledger.genesis.id(), ledger.keys.owner(account(0)));
    let is_sound = |it: &EncodedRequests| {
        let mut batch = SignatureBatch::new(id);
        batch.add_requests(it);
        batch.all_valid()
    };
    for (level, count, needed) in [
        (Level::EXPLICIT, 63, Level::VERSIONED),
        (Level::VERSIONED, 64, Level::VERSIONED),
        (Level::EXPLICIT, 64, Level::EXPLICIT),
    ] {
        let body = signed(vec![payment(None, b""); count]).body;
        let encoded = EncodedRequests::sign((id, level), body.clone(), &owner);
        let mut expected = borsh::to_vec(&ledger.sign(body, &owner)).unwrap();
        if needed == Level::EXPLICIT {
            let signature_at = expected.len() - size_of::<Signature>();
            expected[MARK.0] |= MARK.1;
            let key = b"kedge/signed-requests\0\0\0\0\0\0\0\0\0\0\0";
            let hash = blake3::keyed_hash(key, &expected[..signature_at - size_of::<PublicKey>()]);
            let message = [&id.0.0[..], &[0], hash.as_bytes()].concat();
            let signature = owner.sign_message("kedge/requests", &message);
            expected[signature_at..].copy_from_slice(&signature.0);
        }
        assert_eq!(borsh::to_vec(&encoded).unwrap(), expected);

        let read: EncodedRequests = borsh::from_slice(&expected).unwrap();
        assert_eq!([encoded.level(), read.level()], [needed; 2]);
        assert!(is_sound(&read) && is_sound(&encoded) && read.body == encoded.body);
        for (at, flip) in (0..expected.len()).step_by(7).map(|at| (at, 1)).chain([MARK]) {
            let mut changed = expected.clone();
            changed[at] ^= flip;
            assert!(!borsh::from_slice(&changed).is_ok_and(|it| is_sound(&it)), "byte {at}");
        }
    }
}
