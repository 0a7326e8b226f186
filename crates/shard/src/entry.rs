//! What a shard's log holds.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{
    Anchor, Certified, Channel, Checked, EditionEvidence, Evidence, Format, Genesis, Input, Level,
    Parcel, Piece, Signed, Suspension, Timestamp, at_most, check_pieces, encoded_length, formats,
};
use kedge_wire::MAX_ITEMS;

use crate::Warrant;

/// One step of a shard. With `I` as [`Checked`], all its signatures and evidence have been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry<I = Input> {
    /// Adds to the open block.
    Piece(#[borsh(bound(serialize = "I: AsRef<Input>", deserialize = "I: From<Input>"))] Piece<I>),
    /// Closes the open block, unless it is empty.
    Seal,
    /// These blocks are final. It is in the log so that replaying never needs the main shard.
    Anchors(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Anchor>),
    /// Another shard has credited so many of our receipts, for good.
    Settled(Box<Evidence<Channel>>),
    /// Accounts of buckets that are on their way here.
    Parcels(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Parcel>),
    /// The buckets whose accounts have come are no longer expected.
    Unstage,
    /// This edition of the roster is made. No anchor shows the main block of an amendment, so only this
    /// can tell the main shard that its disks have lost one. Execution never reads it.
    Edition(Box<EditionEvidence>),
    /// A client is to be shown this main block, and the shards that it anchors have not logged it.
    Main(Box<Certified>),
    /// Parcels that may stage more than a leader can on its own word.
    Warranted(Warrant, #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Parcel>),
    /// Entries may have been lost before this one. It closes the open block, and nobody is served until
    /// the next kind has come.
    Suspend(Box<Signed<Suspension>>),
    /// This amendment notes the loss. Its edition is the shard's `rebuilds` from here on.
    Resume(Box<EditionEvidence>),
    /// No record after this entry has an earlier time. From the first such entry on, none has an earlier
    /// time than the record before it either.
    Reached(Timestamp),
    /// The operator says that the clocks were fast, and show this time rightly.
    Rewound(Timestamp),
}

formats!(Entry = "shard-entry");

impl<I: AsRef<Input>> Entry<I> {
    /// The level that its leader must have heard of, to propose it. No member runs below level 4.
    pub fn level(&self) -> Level {
        match self {
            Self::Piece(piece) => {
                piece.inputs.iter().map(|it| it.as_ref().level()).fold(Level::STRICT, Level::max)
            }
            Self::Edition(evidence) | Self::Resume(evidence) => {
                evidence.amendment.clause.level().max(Level::STRICT)
            }
            Self::Seal
            | Self::Anchors(_)
            | Self::Settled(_)
            | Self::Parcels(_)
            | Self::Unstage
            | Self::Main(_)
            | Self::Warranted(..)
            | Self::Suspend(_) => Level::STRICT,
            Self::Reached(_) | Self::Rewound(_) => Level::VERSIONED,
        }
    }
}

impl Entry {
    /// The main blocks that a shard logs with `payload`. None of them is checked.
    pub fn main_blocks_in(payload: &[u8]) -> Vec<Certified> {
        if Entry::can_wait(payload) {
            return Vec::new();
        }
        match Self::decode(payload) {
            Ok(Self::Anchors(anchors)) => anchors.into_iter().map(|it| it.main).collect(),
            Ok(Self::Edition(evidence) | Self::Resume(evidence)) => vec![evidence.main],
            Ok(Self::Main(main)) => vec![*main],
            _ => Vec::new(),
        }
    }
}

impl Entry<Checked> {
    /// Whether `payload` is a piece, a settlement or parcels, going by its tag. Those only change
    /// the state, and give a follower nothing to do.
    pub(crate) fn can_wait(payload: &[u8]) -> bool {
        matches!(payload, [_version, 0 | 3 | 4 | 8, ..])
    }

    /// Whether `payload` is a seal, going by its tag.
    pub(crate) fn is_seal(payload: &[u8]) -> bool {
        matches!(payload, [_version, 1])
    }

    /// The encoding of the same entry unchecked, which is how the other members will read it.
    pub(crate) fn payload(&self) -> Bytes {
        let encoding = (<Entry>::VERSION, self);
        let mut bytes = Vec::with_capacity(encoded_length(&encoding) as usize);
        encoding.serialize(&mut bytes).expect("writing to memory cannot fail");
        bytes.into()
    }

    /// Whether it is a piece in which checking found a flaw.
    pub(crate) fn has_flaw(&self) -> bool {
        matches!(self, Self::Piece(piece) if piece.inputs.iter().any(|it| it.sound().is_err()))
    }

    /// Checks payloads, with all their pieces' signatures in one batch. Whatever does not decode,
    /// or has bad evidence, becomes nothing: the same nothing in every member.
    ///
    /// Each payload comes with whether this member has checked it before, and found no flaw.
    pub(crate) fn check_all<'a>(
        genesis: &Genesis,
        payloads: impl Iterator<Item = (&'a [u8], bool)>,
    ) -> Vec<Option<Self>> {
        let (mut entries, mut pieces, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for (payload, is_flawless) in payloads {
            let entry = match <Entry>::decode(payload) {
                Ok(Entry::Piece(piece)) if is_flawless => Some(Self::Piece(piece.checked_before())),
                Ok(Entry::Piece(piece)) => {
                    places.push(entries.len());
                    pieces.push(piece);
                    None
                }
                Ok(Entry::Seal) => Some(Self::Seal),
                Ok(Entry::Anchors(mut anchors)) => {
                    anchors.retain(|anchor| anchor.has_dispatch() && anchor.check(genesis).is_ok());
                    Some(Self::Anchors(anchors))
                }
                Ok(Entry::Settled(evidence)) => {
                    evidence.check(genesis).is_ok().then_some(Self::Settled(evidence))
                }
                Ok(Entry::Parcels(parcels)) => Some(Self::Parcels(parcels)),
                Ok(Entry::Unstage) => Some(Self::Unstage),
                Ok(Entry::Reached(time)) => Some(Self::Reached(time)),
                Ok(Entry::Rewound(time)) => Some(Self::Rewound(time)),
                Ok(Entry::Edition(evidence)) => {
                    evidence.check(genesis).is_ok().then_some(Self::Edition(evidence))
                }
                Ok(Entry::Warranted(warrant, parcels)) => {
                    warrant.is_genuine(genesis).then_some(Self::Warranted(warrant, parcels))
                }
                Ok(Entry::Main(main)) => main.check(genesis).is_ok().then_some(Self::Main(main)),
                Ok(Entry::Suspend(word)) => word.is_genuine(genesis).then_some(Self::Suspend(word)),
                Ok(Entry::Resume(evidence)) => {
                    evidence.check(genesis).is_ok().then_some(Self::Resume(evidence))
                }
                Err(_) => None,
            };
            entries.push(entry);
        }
        for (place, piece) in places.into_iter().zip(check_pieces(genesis, pieces)) {
            entries[place] = Some(Self::Piece(piece));
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        AccountId,
        testing::{Setup, shard, transfer},
    };

    use super::*;

    /// The tags are written out as numbers, and a new kind of entry shifts those after it.
    #[test]
    fn only_the_entries_that_nobody_waits_for_are_left_to_pile_up() {
        let mut ledger = Setup::new(2, [100; 4]).build();
        let block = ledger.block(&mut ledger.origin(shard(0)), [ledger.pay(transfer(0, 0, 2, 5))]);
        let main = Box::new(ledger.anchor_one(block.block.header).main);
        let order = ledger.move_to(shard(1), &ledger.genesis.map(), [AccountId::TREASURY.bucket()]);
        let Input::Move(order) = order else { unreachable!("it is a move") };
        let piece = Piece { time: Timestamp(0), busy: Vec::new(), inputs: Vec::new() };
        for (entry, can_wait) in [
            (Entry::Piece(piece), true),
            (Entry::Seal, false),
            (Entry::Anchors(Vec::new()), false),
            (Entry::Parcels(Vec::new()), true),
            (Entry::Unstage, false),
            (Entry::Main(main), false),
            (Entry::Warranted(Warrant::Order(order), Vec::new()), true),
        ] {
            assert_eq!(Entry::can_wait(&entry.payload()), can_wait, "{entry:?}");
            assert_eq!(Entry::is_seal(&entry.payload()), entry == Entry::Seal, "{entry:?}");
        }
    }
}
