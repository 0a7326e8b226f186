//! What it takes to move a bucket: the operator's order, the hand-over that travels in a channel,
//! and the pages of a map by which other shards hear of it.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Leaf};

use crate::{
    BUCKETS, BucketId, BucketMap, BucketSummary, Claim, Enrolment, Epoch, Evidence, EvidenceError,
    Format, Header, Home, Inclusion, ShardId, Signed, at_most, formats,
};

/// What the operator signs: these buckets are to leave the shard that holds them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    /// Where to.
    pub destination: ShardId,
    /// Each with its present epoch, so that the order can take effect only once.
    #[borsh(deserialize_with = "at_most::<BUCKETS, _>")]
    pub buckets: Vec<(BucketId, Epoch)>,
}

/// A move, with the evidence that there is somewhere to go.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MoveOrder {
    /// The operator's word.
    pub signed: Signed<Move>,
    /// The destination's, unless it is in the genesis.
    pub enrolment: Option<Enrolment>,
}

/// A whole bucket on its way to another shard. Its accounts travel apart, and must hash to this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandOver {
    /// Which bucket.
    pub bucket: BucketId,
    /// The epoch that begins with its adoption.
    pub epoch: Epoch,
    /// Its accounts and their money.
    pub summary: BucketSummary,
}

/// What a member signs about a bucket that its shard holds, or has handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSize {
    /// Which bucket.
    pub bucket: BucketId,
    /// The epoch that its next adoption begins.
    pub epoch: Epoch,
    /// The [room](crate::Residents::capacity) that its accounts take.
    pub capacity: u64,
}

/// What a block did to one line of its shard's map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shift {
    /// Which bucket.
    pub bucket: BucketId,
    /// Where the map had it before.
    pub before: Home,
    /// Where it has it after.
    pub after: Home,
}

/// Consecutive lines of a map. Its position under [`BucketMap::root`] says which.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MapPage(pub [Home; Self::LINES]);

impl MapPage {
    /// How many buckets are on a page.
    pub const LINES: usize = 64;

    /// The lines of this page, were it at `position`, that its own `shard` vouches for and that
    /// `map` has yet to hear of.
    ///
    /// A shard's word that it has handed a bucket over is no news. Were others to send there before
    /// the adoption, their receipts could overtake the hand-over.
    pub fn news(
        &self,
        position: u32,
        shard: ShardId,
        map: &BucketMap,
    ) -> impl Iterator<Item = (BucketId, Home)> {
        let first = u64::from(position).saturating_mul(Self::LINES as u64);
        let lines = (first..).map_while(|number| BucketId::new(number).ok()).zip(self.0);
        lines.filter(move |&(id, home)| home.shard == shard && home.epoch > map.home(id).epoch)
    }
}

impl Claim for MapPage {
    fn root_in(header: &Header) -> Hash {
        header.state.map
    }

    fn leaf_at(&self, _position: u32) -> Result<Leaf, EvidenceError> {
        Ok(self.leaf())
    }
}

impl BucketMap {
    /// The pages of `shard`'s own map that are [news](MapPage::news) to the holder of `other`, with
    /// their paths to the header.
    pub fn prove_news(&self, shard: ShardId, other: &Self) -> Vec<Inclusion<MapPage>> {
        let tree = self.tree();
        let is_news = |(at, page): &(u32, MapPage)| page.news(*at, shard, other).next().is_some();
        let prove = |(at, claim)| Inclusion { claim, path: tree.path(at) };
        (0..).zip(self.pages()).filter(is_news).map(prove).collect()
    }

    /// The lines that differ in `after`.
    pub fn shifts(&self, after: &Self) -> Vec<Shift> {
        if std::sync::Arc::ptr_eq(&self.0, &after.0) {
            return Vec::new();
        }
        let shift = |bucket| Shift { bucket, before: self.home(bucket), after: after.home(bucket) };
        BucketId::first(BUCKETS).map(shift).filter(|it| it.before != it.after).collect()
    }
}

formats!(BucketSize = "bucket-size");
formats!(Move = "move", MoveOrder = "move-order", MapPage = "map-page", Evidence<MapPage> = "map-evidence");
