//! A main block, together with the headers that it commits to.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Anchor, Certified, Format, Genesis, Hash, Header, Listing, MAX_SHARDS, MainBlock, MainHeight,
    Quorum, ShardId, at_most, formats,
};

use crate::tips::Tips;

/// The most headers that one main block anchors. Main block 0 anchors one of every shard.
pub(crate) const MAX_HEADERS: usize = MAX_SHARDS;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Round {
    pub(crate) block: MainBlock,
    #[borsh(deserialize_with = "at_most::<MAX_HEADERS, _>")]
    pub(crate) anchored: Vec<Header>,
    pub(crate) tips: Tips,
}

impl Round {
    /// Main block 0, which anchors every shard's starting state.
    pub(crate) fn origin(genesis: &Genesis) -> Self {
        let block = MainBlock {
            ledger: genesis.id(),
            height: MainHeight(0),
            previous: Hash::EMPTY,
            headers: Listing::new(genesis.headers()).root(),
            registry: genesis.registry.tree().root(),
        };
        Self { block, anchored: genesis.headers().collect(), tips: Tips::origin(genesis) }
    }

    /// The round after this, in which `anchored` have led to `tips`.
    pub(crate) fn next(&self, anchored: Vec<Header>, tips: Tips) -> Self {
        let (height, previous) = (self.block.height.next(), self.block.hash());
        let mut next = Self { block: MainBlock { height, previous, ..self.block }, anchored, tips };
        next.block.headers = next.listing().root();
        next
    }

    pub(crate) fn height(&self) -> MainHeight {
        self.block.height
    }

    pub(crate) fn listing(&self) -> Listing {
        Listing::new(self.tips.headers().chain(self.anchored.iter().copied()))
    }

    /// The anchors of the headers that this round anchored.
    pub(crate) fn anchors(&self, signatures: &Quorum) -> Vec<Anchor> {
        anchors(&self.listing(), &self.certified(signatures), self.anchored.iter().copied())
    }

    /// The anchors of every shard's newest header.
    pub(crate) fn cut(&self, signatures: &Quorum) -> Vec<Anchor> {
        anchors(&self.listing(), &self.certified(signatures), self.tips.headers())
    }

    pub(crate) fn certified(&self, signatures: &Quorum) -> Certified {
        Certified { block: self.block, signatures: signatures.clone() }
    }

    pub(crate) fn archived(&self, signatures: &Quorum) -> ArchivedRound {
        ArchivedRound {
            main: self.certified(signatures),
            anchored: self.anchored.clone(),
            anchored_at: self.tips.0.iter().map(|tip| tip.anchored_at).collect(),
        }
    }
}

/// One record of the main shard's archive. It points at the other shards' tips instead of repeating
/// them, which would make the archive grow with the square of the number of shards.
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
}

formats!(ArchivedRound = "archived-round");

/// Every shard's newest header at `height`, anchored there. It is `None` if `read` lacks a record,
/// or the records do not hash to the main block.
pub fn cut_from_archive(
    height: MainHeight,
    read: impl Fn(MainHeight) -> Option<ArchivedRound>,
) -> Option<Vec<Anchor>> {
    let round = read(height)?;
    let tip = |(shard, &anchored_at): (ShardId, &MainHeight)| {
        read(anchored_at)?.anchored.into_iter().rfind(|header| header.shard() == shard)
    };
    let tips = ShardId::first(MAX_SHARDS).zip(&round.anchored_at).map(tip);
    let tips: Vec<_> = tips.collect::<Option<_>>()?;
    let listing = Listing::new(tips.iter().chain(&round.anchored).copied());
    (listing.root() == round.main.block.headers).then(|| anchors(&listing, &round.main, tips))
}

fn anchors(
    listing: &Listing,
    main: &Certified,
    headers: impl IntoIterator<Item = Header>,
) -> Vec<Anchor> {
    let anchor = |header: Header| {
        let (listed, path) = listing.find(header.shard(), header.height())?;
        Some(Anchor { listed, path, main: main.clone() })
    };
    headers.into_iter().filter_map(anchor).collect()
}
