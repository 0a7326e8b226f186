//! The entries and messages that keep a shard's time, written out by hand.

use kedge_ledger::{
    AccountId, BucketSummary, Epoch, Format, HandOver, Level, Timestamp, encoded_length,
};
use kedge_shard::Entry;
use kedge_wire::{Message, Moving, ToShard};

const TIME: Timestamp = Timestamp(0x0102);

#[test]
fn the_entries_keep_their_bytes() {
    let entries: [Entry; 2] = [Entry::Reached(TIME), Entry::Rewound(TIME)];
    let bytes = entries.map(|it| hex::encode(it.encode()));
    assert_eq!(bytes, ["010b0201000000000000", "010c0201000000000000"]);
}

#[test]
fn the_messages_keep_their_tags_and_wait_for_their_level() {
    let (bucket, summary) = (AccountId::TREASURY.bucket(), BucketSummary::empty());
    let hand_over = HandOver { bucket, epoch: Epoch(1), summary };
    let after_hand_over = 1 + encoded_length(&hand_over) as usize;
    for (message, tag, time) in [
        (Moving::WantTime(hand_over), 13, ""),
        (Moving::Time(hand_over, TIME), 14, "0201000000000000"),
    ] {
        let bytes = borsh::to_vec(&message).unwrap();
        assert_eq!((bytes[0], hex::encode(&bytes[after_hand_over..]).as_str()), (tag, time));
        assert_eq!(Message::from(ToShard::Moving(message)).level(), Level::VERSIONED);
    }
}
