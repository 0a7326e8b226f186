//! One generator's share of a run that is split over several.

use std::str::FromStr;

use derive_more::Display;
use kedge_ledger::{AccountId, ShardId};
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// Part `number` of `count`, from 1. Every part draws the whole plan and keeps its own payers, so
/// together the parts send exactly what one generator would, and their nonces never collide.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    SerializeDisplay,
    DeserializeFromStr,
)]
#[display("{number}/{count}")]
pub struct Part {
    number: u16,
    count: u16,
}

/// Text that names no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a part is written I/N, with I from 1 to N")]
pub struct BadPart;

impl Part {
    /// All of a run.
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    /// Every part of the same run, in order.
    pub fn siblings(self) -> impl Iterator<Item = Self> {
        (1..=self.count).map(move |number| Self { number, ..self })
    }

    /// Whether `payer`, who lives on `shard` of `shards`, is this part's.
    ///
    /// Shards are dealt to the parts, so that each talks to few leaders. With more parts than
    /// shards, parts are dealt to the shards, and share their payers.
    pub fn owns(self, payer: AccountId, shard: ShardId, shards: usize) -> bool {
        let (index, count) = (usize::from(self.number - 1), usize::from(self.count));
        let sharers = || (count - shard.index()).div_ceil(shards);
        self.serves(shard, shards)
            && (count <= shards || payer.index() / shards % sharers() == index / shards)
    }

    /// Whether this is the one part that reads the accounts of `shard`, and watches its members.
    pub fn reads(self, shard: ShardId) -> bool {
        shard.index() % usize::from(self.count) == usize::from(self.number - 1)
    }

    /// Whether any payer of `shard` is this part's.
    pub fn serves(self, shard: ShardId, shards: usize) -> bool {
        let dealt = usize::from(self.count).min(shards);
        shard.index() % dealt == usize::from(self.number - 1) % dealt
    }
}

impl FromStr for Part {
    type Err = BadPart;

    fn from_str(text: &str) -> Result<Self, BadPart> {
        let (number, count) = text.split_once('/').ok_or(BadPart)?;
        let (number, count) = number.parse().ok().zip(count.parse().ok()).ok_or(BadPart)?;
        (1..=count).contains(&number).then_some(Self { number, count }).ok_or(BadPart)
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::BucketMap;

    use super::*;

    #[test]
    fn every_payer_is_in_exactly_one_part_and_no_part_is_empty() {
        for (shards, count) in [(1, 1), (1, 3), (4, 2), (4, 3), (4, 4), (3, 7), (4, 8)] {
            let map = BucketMap::dealt(shards);
            let owns = |part: Part, payer| part.owns(payer, map.shard_of(payer), shards);
            let parts = || Part { number: 1, count }.siblings();
            for payer in AccountId::first(9000) {
                assert_eq!(parts().filter(|&part| owns(part, payer)).count(), 1);
            }
            assert!(parts().all(|part| AccountId::first(100).any(|payer| owns(part, payer))));
        }
    }

    #[test]
    fn parts_count_from_one() {
        assert_eq!("2/2".parse(), Ok(Part { number: 2, count: 2 }));
        for text in ["0/2", "3/2", "1", "1/0", "a/b"] {
            assert_eq!(text.parse::<Part>(), Err(BadPart));
        }
    }
}
