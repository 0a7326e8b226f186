//! A main block, together with the headers that it commits to.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::{Position, Seating};
use kedge_ledger::{
    Amendment, Anchor, Certified, Clause, Format, Genesis, Hash, Header, Listing, MAX_SHARDS,
    MainBlock, MainHeight, Quorum, Roster, ShardId, Signed, Tag, at_most, formats,
};

use crate::tips::{Tip, Tips};

/// The most headers that one main block anchors. Main block 0 anchors one of every shard.
pub(crate) const MAX_HEADERS: usize = MAX_SHARDS;
/// The archive repeats an idle shard's header once in so many records, so no cut needs older ones.
pub const REPEAT_BLOCKS: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Round {
    pub(crate) block: MainBlock,
    /// The entry that made it, and the last seating before that.
    pub(crate) position: Position,
    pub(crate) seating: Seating,
    #[borsh(deserialize_with = "at_most::<MAX_HEADERS, _>")]
    pub(crate) anchored: Vec<Header>,
    pub(crate) tips: Tips,
    /// The amendment that this round made, and the roster after it.
    pub(crate) amendment: Option<Signed<Amendment>>,
    pub(crate) roster: Arc<Roster>,
}

impl Round {
    /// Main block 0, which anchors every shard's starting state.
    pub(crate) fn origin(genesis: &Genesis) -> Self {
        let roster = Arc::new(Roster::origin(genesis));
        let block = MainBlock {
            ledger: genesis.id(),
            height: MainHeight(0),
            previous: Hash::EMPTY,
            headers: Listing::origin(genesis).root(),
            registry: roster.tree().root(),
            checkpoint: Hash::EMPTY,
        };
        let (anchored, tips) = (genesis.headers().collect(), Tips::origin(genesis));
        let (position, seating) = Default::default();
        Self { block, position, seating, anchored, tips, amendment: None, roster }
    }

    /// The round after this, in which `anchored` have led to `tips`.
    pub(crate) fn next(
        &self,
        (position, seating): (Position, Seating),
        anchored: Vec<Header>,
        tips: Tips,
    ) -> Self {
        let (height, previous) = (self.block.height.next(), self.block.hash());
        let block =
            MainBlock { height, previous, checkpoint: hash_of(position, seating), ..self.block };
        let roster = self.roster.clone();
        let mut next = Self { block, position, seating, anchored, tips, amendment: None, roster };
        next.block.headers = next.listing().root();
        next
    }

    /// The round after this, if `signed` makes the next edition. A new shard's empty state is
    /// anchored in it, so every cut from here on has that shard, and none before.
    pub(crate) fn amended(
        &self,
        genesis: &Genesis,
        place: (Position, Seating),
        signed: Signed<Amendment>,
    ) -> Option<Self> {
        let roster = Arc::new(self.roster.amended(genesis, &signed).ok()?);
        let (mut anchored, mut tips) = (Vec::new(), self.tips.clone());
        if let Clause::Committee(shard, _) = signed.body.clause {
            let header = genesis.header(shard);
            anchored.push(header);
            tips.0.push(Tip { header, anchored_at: self.height().next() });
        }
        let mut next = self.next(place, anchored, tips);
        next.block.registry = roster.tree().root();
        Some(Self { amendment: Some(signed), roster, ..next })
    }

    /// Whether its block was made at its position, under its seating. Main block 0 was made at none.
    pub(crate) fn is_in_place(&self) -> bool {
        self.block.checkpoint == hash_of(self.position, self.seating)
    }

    pub(crate) fn height(&self) -> MainHeight {
        self.block.height
    }

    pub(crate) fn listing(&self) -> Listing {
        Listing::new(&self.anchored, self.tips.headers())
    }

    /// The anchors of the headers that this round anchored.
    pub(crate) fn anchors(&self, signatures: &Quorum) -> Vec<Anchor> {
        self.listing().anchors(&self.certified(signatures))
    }

    /// The anchors of every shard's newest header.
    pub(crate) fn cut(&self, signatures: &Quorum) -> Vec<Anchor> {
        self.listing().cut(&self.certified(signatures))
    }

    pub(crate) fn certified(&self, signatures: &Quorum) -> Certified {
        self.roster.certified(self.block, signatures.clone())
    }

    pub(crate) fn archived(&self, signatures: &Quorum) -> ArchivedRound {
        ArchivedRound {
            main: self.certified(signatures),
            anchored: self.anchored.clone(),
            anchored_at: self.tips.0.iter().map(|tip| tip.anchored_at).collect(),
            repeated: repeated_at(self.height(), &self.tips.0),
            amendment: self.amendment.clone(),
        }
    }
}

/// One record of the main shard's archive. It points at the other shards' tips instead of repeating
/// them all, which would make the archive grow with the square of the number of shards.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedRound {
    /// The main block.
    pub main: Certified,
    /// The headers that it anchored.
    #[borsh(deserialize_with = "at_most::<MAX_HEADERS, _>")]
    pub anchored: Vec<Header>,
    /// For each shard, the main block that anchored its newest header.
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    pub anchored_at: Vec<MainHeight>,
    /// The newest headers that were anchored a multiple of [`REPEAT_BLOCKS`] main blocks before.
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    pub repeated: Vec<Header>,
    /// The amendment that it made, with the operator's signature.
    pub amendment: Option<Signed<Amendment>>,
}

formats!(ArchivedRound = "archived-round" version 2);

impl ArchivedRound {
    /// The oldest record that is needed for the cut at this height, or at any later one.
    pub fn oldest_needed(&self) -> MainHeight {
        let height = self.main.block.height;
        self.anchored_at.iter().map(|&at| last_listed(at, height)).fold(height, MainHeight::min)
    }

    fn newest_header(&self, shard: ShardId) -> Option<&Header> {
        self.repeated.iter().chain(&self.anchored).rfind(|header| header.shard() == shard)
    }
}

/// The last record up to `height` that has a header which is its shard's newest since `anchored_at`.
fn last_listed(anchored_at: MainHeight, height: MainHeight) -> MainHeight {
    let since_listed = height.0.saturating_sub(anchored_at.0) % REPEAT_BLOCKS;
    MainHeight(height.0.saturating_sub(since_listed))
}

fn repeated_at(height: MainHeight, tips: &[Tip]) -> Vec<Header> {
    let is_due =
        |tip: &&Tip| tip.anchored_at < height && last_listed(tip.anchored_at, height) == height;
    tips.iter().filter(is_due).map(|tip| tip.header).collect()
}

/// Every shard's newest header at `height`, anchored there. It is `None` if `read` lacks a record,
/// or the records do not hash to the main block. No record is read twice.
pub fn cut_from_archive(
    height: MainHeight,
    read: impl Fn(MainHeight) -> Option<ArchivedRound>,
) -> Option<Vec<Anchor>> {
    let round = read(height)?;
    let mut tips = BTreeMap::new();
    let mut unread =
        BTreeMap::from([(height, Vec::from_iter(ShardId::first(round.anchored_at.len())))]);
    while let Some((at, shards)) = unread.pop_last() {
        let record = if at == height { round.clone() } else { read(at)? };
        for shard in shards {
            if let Some(header) = record.newest_header(shard) {
                tips.insert(shard, *header);
                continue;
            }
            // A pointer that came in a colleague's checkpoint may fall short, and leads to an earlier one.
            let earlier = last_listed(*record.anchored_at.get(shard.index())?, at);
            if earlier == at {
                return None;
            }
            unread.entry(earlier).or_default().push(shard);
        }
    }
    let listing = Listing::new(&round.anchored, tips.into_values());
    (listing.root() == round.main.block.headers).then(|| listing.cut(&round.main))
}

/// Every shard's newest header, and the main block that anchored it, as of one archived record. With
/// those, the next record can be checked against its main block.
#[derive(Default)]
pub struct Lineage(Vec<Tip>);

impl Lineage {
    /// As of `height`. It is `None` if `read` lacks a record.
    pub fn after(
        height: MainHeight,
        read: impl Fn(MainHeight) -> Option<ArchivedRound>,
    ) -> Option<Self> {
        let (round, cut) = (read(height)?, cut_from_archive(height, read)?);
        // The cut has tried the pointers to earlier records, but not those to headers in this one.
        let tip = |(anchor, &pointer): (Anchor, &MainHeight)| {
            let header = anchor.header;
            let is_here = round.newest_header(header.shard()).is_some();
            let leads_here = pointer <= height && last_listed(pointer, height) == height;
            Tip { header, anchored_at: if is_here && !leads_here { height } else { pointer } }
        };
        Some(Self(cut.into_iter().zip(&round.anchored_at).map(tip).collect()))
    }

    /// Takes the next record, if it has the headers that its main block anchored. No signature
    /// covers its pointers or repeats, so they are replaced with those that follow from the records before.
    pub fn admit(&mut self, round: ArchivedRound) -> Option<ArchivedRound> {
        let mut tips = self.0.clone();
        for &header in &round.anchored {
            let tip = Tip { header, anchored_at: round.main.block.height };
            match tips.get_mut(header.shard().index()) {
                Some(known) => *known = tip,
                None => tips.push(tip),
            }
        }
        let listing = Listing::new(&round.anchored, tips.iter().map(|tip| tip.header));
        if listing.root() != round.main.block.headers {
            return None;
        }
        self.0 = tips;
        Some(ArchivedRound {
            anchored_at: self.0.iter().map(|tip| tip.anchored_at).collect(),
            repeated: repeated_at(round.main.block.height, &self.0),
            ..round
        })
    }
}

fn hash_of(position: Position, seating: Seating) -> Hash {
    let mut bytes = borsh::to_vec(&position).expect("writing to memory cannot fail");
    bytes.extend(seating.commitment());
    const { Tag::new("kedge/main-position") }.hash(&bytes)
}
