//! The messages of streamed proofs, written out by hand.

use kedge_ledger::{Height, Level, Seat};
use kedge_proof::{Share, Span};
use kedge_wire::{Capacity, FullPulse, Message, ProofTask, Pulse, ToShard};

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
