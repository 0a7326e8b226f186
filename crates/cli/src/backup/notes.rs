//! What a backup knows beyond the anchored roots. A checksum ties it to the backup's cut.

use std::io;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::Cut;
use kedge_ledger::{
    Anchor, EntryId, Level, OrderId, Receipt, ShardId, Ticket, Timestamp, Transfer,
};

use super::{
    folder::{Folder, Part},
    keys::KeyList,
    older::Older,
    reach::Reach,
    splits::Decided,
};

#[derive(Clone, Default)]
pub(super) struct Notes {
    /// By shard. A backup of the first format has none.
    pub(super) keys: Vec<KeyList>,
    /// The payments in flight that their payees' shards have since sent back, in order.
    pub(super) came_back: Vec<OrderId>,
    pub(super) partial: Option<Partial>,
    /// The backup has every request that ran before this. One from below level 6 does not say.
    pub(super) whole_until: Option<Timestamp>,
}

/// How a partial backup differs from a cut.
#[derive(Clone, Default)]
pub(super) struct Partial {
    /// The shards that were not read from their members, or not up to their last final blocks.
    pub(super) unheard: Vec<ShardId>,
    /// The receipts that have arrived, and that their sources' blocks have yet to send, in order.
    pub(super) unsent: Vec<(Ticket, Receipt)>,
    /// The same for entries.
    pub(super) unsent_entries: Vec<UnsentEntry>,
    /// Those of the entries that went on to be carried out. A restore undoes them.
    pub(super) decided: Decided,
}

/// An entry that a shard has taken in.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct UnsentEntry {
    pub(super) ticket: Ticket,
    pub(super) id: EntryId,
    /// Those that it came with.
    pub(super) legs: Vec<Transfer>,
    /// Whether it has debited more since, or may have.
    pub(super) debits_more: bool,
}

/// With no entries, it is written as an `Option` of its other fields.
#[derive(BorshSerialize, BorshDeserialize)]
enum Written {
    Whole,
    Partial(Vec<ShardId>, Vec<(Ticket, Receipt)>),
    WithEntries(Vec<ShardId>, Vec<(Ticket, Receipt)>, Vec<UnsentEntry>),
    /// One of the others follows.
    Timed(Timestamp),
    WithDecisions(Vec<ShardId>, Vec<(Ticket, Receipt)>, Vec<UnsentEntry>, Decided),
}

impl BorshSerialize for Notes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.keys, &self.came_back).serialize(writer)?;
        self.whole_until.iter().try_for_each(|&time| Written::Timed(time).serialize(writer))?;
        let written = match self.partial.clone() {
            None => Written::Whole,
            Some(it) if it.unsent_entries.is_empty() => Written::Partial(it.unheard, it.unsent),
            Some(it) if it.decided.is_empty() => {
                Written::WithEntries(it.unheard, it.unsent, it.unsent_entries)
            }
            Some(it) => {
                Written::WithDecisions(it.unheard, it.unsent, it.unsent_entries, it.decided)
            }
        };
        written.serialize(writer)
    }
}

impl BorshDeserialize for Notes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (keys, came_back, first) = BorshDeserialize::deserialize_reader(reader)?;
        let (whole_until, written) = match first {
            Written::Timed(time) => (Some(time), Written::deserialize_reader(reader)?),
            written => (None, written),
        };
        let partial = match written {
            Written::Whole => None,
            Written::Partial(unheard, unsent) => {
                Some(Partial { unheard, unsent, ..Partial::default() })
            }
            Written::WithEntries(unheard, unsent, unsent_entries) => {
                Some(Partial { unheard, unsent, unsent_entries, decided: Vec::new() })
            }
            Written::WithDecisions(unheard, unsent, unsent_entries, decided) => {
                Some(Partial { unheard, unsent, unsent_entries, decided })
            }
            Written::Timed(_) => return Err(io::Error::other("it has two times")),
        };
        Ok(Self { keys, came_back, partial, whole_until })
    }
}

impl Partial {
    /// All that is unsent, as an audit takes it.
    pub(super) fn all_unsent(&self) -> Vec<kedge_load::Unsent> {
        let receipts = self.unsent.iter().map(|(ticket, it)| (*ticket, vec![*it.transfer()]));
        let entries = self.unsent_entries.iter().map(|it| (it.ticket, it.legs.clone()));
        let mut all = Vec::from_iter(receipts.chain(entries));
        all.sort_by_key(|(ticket, _)| *ticket);
        all
    }

    /// Its blocks, in the form of a cut at the newest height among them.
    pub(super) fn cut(anchors: Vec<Anchor>) -> Cut {
        Cut { height: anchors.iter().map(Anchor::main_height).max().unwrap_or_default(), anchors }
    }
}

impl Notes {
    pub(super) fn write(&self, folder: &Folder, anchors: &[Anchor]) -> Result<()> {
        folder.write(Part::Notes, &(self, self.checksum(anchors)?))
    }

    pub(super) fn read(folder: &Folder, anchors: &[Anchor]) -> Result<Self> {
        if folder.is_of_first_format()? {
            return Ok(Self::default());
        }
        let (notes, checksum): (Self, [u8; 32]) = folder.read(Part::Notes)?;
        ensure!(
            notes.checksum(anchors)? == checksum,
            "the backup is damaged: {} and {} do not match",
            Part::Notes,
            Part::Cut
        );
        Ok(notes)
    }

    /// The payment of each unsent receipt, and the legs of each unsent entry.
    pub(super) fn unsent(&self) -> impl Iterator<Item = Transfer> {
        self.partial.iter().flat_map(Partial::all_unsent).flat_map(|(_, payments)| payments)
    }

    /// Those, and the legs that the split entries went on to pay.
    pub(super) fn payments(&self) -> impl Iterator<Item = Transfer> {
        self.unsent().chain(self.decided().flat_map(|(_, legs)| legs).copied())
    }

    pub(super) fn unsent_entries(&self) -> impl Iterator<Item = &UnsentEntry> {
        self.partial.iter().flat_map(|it| &it.unsent_entries)
    }

    /// Each entry that a lost block has split, and that was carried out, with its legs.
    pub(super) fn decided(&self) -> impl Iterator<Item = (EntryId, &[Transfer])> {
        self.partial.iter().flat_map(|it| &it.decided).map(|(id, legs)| (*id, &legs[..]))
    }

    /// A level that the ledger is known to have had.
    pub(super) fn level(&self) -> Level {
        if self.whole_until.is_some() { Level::EXPLICIT } else { Level::BASE }
    }

    pub(super) fn has_every_key_of(&self, shard: ShardId) -> bool {
        self.keys.get(shard.index()).is_some_and(|it| it.whole_from.is_some())
    }

    /// How far back the keys of `shard` must go, in the backup with these `anchors`.
    pub(super) fn reach(&self, place: (ShardId, &[Anchor]), backups: &[Older]) -> Reach {
        match self.partial {
            Some(_) => Reach::of_partial(place, self.whole_until, backups),
            None => self.whole_until.map(Reach::of_cut).unwrap_or_default(),
        }
    }

    /// Takes no list for whole that ends too early. An earlier release listed only the key window.
    pub(super) fn doubt_short_lists(&mut self, anchors: &[Anchor], backups: &[Older]) {
        if self.whole_until.is_some() {
            return;
        }
        for shard in ShardId::first(self.keys.len()) {
            let reach = self.reach((shard, anchors), backups);
            self.keys[shard.index()].whole_from.take_if(|from| !reach.is_met_by(*from));
        }
    }

    fn checksum(&self, anchors: &[Anchor]) -> Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new();
        (self, anchors).serialize(&mut hasher)?;
        Ok(hasher.finalize().into())
    }
}
