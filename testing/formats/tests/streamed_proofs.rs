//! The messages of streamed proofs, written out by hand.

use kedge_ledger::{Height, Level, Seat};
use kedge_proof::{Share, Span};
use kedge_wire::{
    Capacity, Digest, FullPulse, Message, Preload, Preloading, ProofTask, Pulse, ToShard,
};

#[test]
fn the_messages_keep_their_bytes_and_wait_for_their_level() {
    let (height, span, share) = (Height(1), Span { start: 2, end: 3 }, Share(4));
    let part = "01000000000000000200000003000000";
    let capacity = Capacity { stolen_percent: 9, has_spare_core: true, lags: false };
    let full = FullPulse { pulse: Pulse::default(), capacity, shares: vec![(height, span, share)] };
    let idle = hex::encode(borsh::to_vec(&Pulse::default()).unwrap());
    let task = ProofTask { height, span, gatherer: Seat::ALL[4] };
    for (message, bytes) in [
        (ToShard::FullPulse(full), format!("11{idle}09010001000000{part}04000000")),
        (ToShard::ProveStreamed(task, share), format!("12{part}0404000000")),
        (
            ToShard::StreamedSegment { height, span, share, bytes: vec![7].into() },
            format!("13{part}040000000100000007"),
        ),
    ] {
        assert_eq!(hex::encode(borsh::to_vec(&message).unwrap()), bytes);
        assert_eq!(Message::from(message).level(), Level::VERSIONED);
    }
}

#[test]
fn the_messages_of_preloading_keep_their_bytes_and_wait_for_their_level() {
    let (height, span, digest) = (Height(1), Span { start: 2, end: 3 }, Digest(4));
    let (at, cut, name) = ("0100000000000000", "0200000003000000", format!("04{:030}", 0));
    let (bytes, seven) = (|| vec![7].into(), "0100000007");
    let to_member = [
        (Preloading::Begun { height, span, bytes: bytes() }, format!("00{at}{cut}{seven}")),
        (Preloading::Proved(height, span, Some(Share(5))), format!("01{at}{cut}0105000000")),
        (Preloading::WantSegment(height, span), format!("02{at}{cut}")),
        (Preloading::Held(height, digest), format!("03{at}{name}")),
        (Preloading::WantProof(height), format!("04{at}")),
    ];
    let to_verifier = [
        (Preload::Segment { height, digest, bytes: bytes() }, format!("00{at}{name}{seven}")),
        (
            Preload::Proof { height, envelope: bytes(), segments: vec![digest] },
            format!("01{at}{seven}01000000{name}"),
        ),
    ];
    let to_member = to_member.map(|it| (ToShard::Preloading(it.0).into(), format!("0214{}", it.1)));
    let to_verifier = to_verifier.map(|it| (Message::from(it.0), format!("0b{}", it.1)));
    for (message, bytes) in to_member.into_iter().chain(to_verifier) {
        assert_eq!(hex::encode(borsh::to_vec(&message).unwrap()), bytes);
        assert_eq!(message.level(), Level::EXPLICIT);
    }
}
