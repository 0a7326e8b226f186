//! Which committee wrote a block. One that has lost blocks uses their heights and nonces again.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Amendment, BUCKETS, BucketId, BucketMap, Clause, Edition, Genesis, Height, Loss,
    MAX_SHARDS, Roster, Seen, Sequence, ShardId, at_most, formats,
};

/// The operator's word that a shard may have lost blocks. Its committee only answers reads until it has
/// logged a [`Truncation`] from after this edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspension {
    /// The shard.
    pub shard: ShardId,
    /// The roster's edition when the word was given.
    pub edition: Edition,
}

impl crate::Signed<Suspension> {
    /// Whether this ledger's operator has signed it.
    pub fn is_genuine(&self, genesis: &Genesis) -> bool {
        genesis.operator.signed(genesis.id(), &self.body, self.signature)
    }
}

formats!(Suspension = "suspension", crate::Signed<Suspension> = "signed-suspension");

/// A shard has lost whatever it had acknowledged after one of its blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Truncation {
    /// The shard.
    pub shard: ShardId,
    /// The last block from before the loss.
    pub kept: Height,
    /// Whether the shard is rebuilt. Its five new keys have then [renewed](Roster::renewals) the roster.
    pub is_rebuild: bool,
    /// A bit for each bucket that the shard held, or that was on its way there.
    buckets: [u8; BUCKETS / 8],
    /// How far each shard had got. Those buckets had left it by then, if they were ever there.
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    tips: Vec<FinalTip>,
}

/// A shard's last final block at the time of a [`Truncation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalTip {
    /// The block.
    pub height: Height,
    /// How many receipts it had sent to the truncated shard by then, unless it could not be asked.
    pub sent: Option<Sequence>,
}

impl FinalTip {
    /// That of a shard which had no block.
    pub const ORIGIN: Self = Self { height: Height(0), sent: Some(Sequence(0)) };
}

impl Truncation {
    /// `map` has the moves in the shard's kept blocks, and in the others' up to their `tips`.
    pub fn new(
        (shard, kept): (ShardId, Height),
        is_rebuild: bool,
        map: &BucketMap,
        tips: Vec<FinalTip>,
    ) -> Self {
        let mut buckets = [0; _];
        for (bucket, _) in map.lines().filter(|(_, home)| home.shard == shard) {
            buckets[bucket.index() / 8] |= 1 << (bucket.index() % 8);
        }
        Self { shard, kept, is_rebuild, buckets, tips }
    }

    /// How far `shard` had got.
    pub fn tip(&self, shard: ShardId) -> FinalTip {
        self.tips.get(shard.index()).copied().unwrap_or(FinalTip::ORIGIN)
    }

    /// Whether a record of `bucket` in `block` came after the loss, which `edition` notes.
    fn precedes(&self, edition: Edition, block: Seen, bucket: BucketId) -> bool {
        if block.shard == self.shard {
            return self.kept < block.height && edition.0 <= block.rebuilds.into();
        }
        let then = self.tip(block.shard).height;
        then < block.height && self.buckets[bucket.index() / 8] & (1 << (bucket.index() % 8)) != 0
    }
}

/// Each loss of blocks, by a rebuild or the last resort, and the edition that notes it. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rebuilds(Vec<(Truncation, Edition)>);

impl Rebuilds {
    /// Those that `roster` notes.
    pub fn of(roster: &Roster) -> Self {
        roster.since(Edition(0)).iter().collect()
    }

    /// The last block that `shard` kept at each of its losses, and the edition that notes it.
    pub fn of_shard(&self, shard: ShardId) -> impl Iterator<Item = (Height, Edition)> {
        self.0.iter().filter(move |it| it.0.shard == shard).map(|(it, edition)| (it.kept, *edition))
    }

    /// Whether no shard has ever lost a block.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The edition that notes the last loss by `shard`.
    pub fn last_of(&self, shard: ShardId) -> Option<Edition> {
        self.0.iter().rfind(|(it, _)| it.shard == shard).map(|&(_, edition)| edition)
    }

    /// The last loss by `shard`.
    pub fn last_truncation_of(&self, shard: ShardId) -> Option<&Truncation> {
        self.0.iter().map(|(it, _)| it).rfind(|it| it.shard == shard)
    }

    /// The last loss that may have freed nonces of `payer`, before the block that `shard` now has at
    /// `height`.
    pub fn behind(&self, (shard, height): (ShardId, Height), payer: AccountId) -> Option<Edition> {
        self.behind_seen(Seen { shard, height, rebuilds: u32::MAX }, payer)
    }

    /// The same for a block that may have been lost since it was seen.
    pub fn behind_seen(&self, block: Seen, payer: AccountId) -> Option<Edition> {
        let last =
            self.0.iter().rfind(|(it, edition)| it.precedes(*edition, block, payer.bucket()));
        last.map(|&(_, edition)| edition)
    }
}

impl<'a> FromIterator<&'a Amendment> for Rebuilds {
    fn from_iter<I: IntoIterator<Item = &'a Amendment>>(amendments: I) -> Self {
        let truncation = |Amendment { edition, clause }: &Amendment| {
            if let Clause::Truncation(it) = clause {
                return Some((Truncation::clone(it), *edition));
            }
            // A rebuild below level 4 names no buckets.
            let Clause::Loss(loss) = clause else { return None };
            let (shard, kept) = loss.rebuild()?;
            Some((
                Truncation { shard, kept, is_rebuild: true, buckets: [0; _], tips: Vec::new() },
                *edition,
            ))
        };
        Self(amendments.into_iter().filter_map(truncation).collect())
    }
}

impl Loss {
    /// A rebuild loses the blocks after `kept`. None was final, so no archive misses one, and the
    /// range is empty.
    pub fn of_rebuild(shard: ShardId, kept: Height) -> Self {
        Self { shard: Some(shard), first: kept.next().0, last: kept.0 }
    }

    /// The shard and its last kept block, if this is the loss [of a rebuild](Self::of_rebuild).
    pub fn rebuild(self) -> Option<(ShardId, Height)> {
        (self.first > self.last).then_some((self.shard?, Height(self.last)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Epoch, Home,
        testing::{Setup, account, shard},
    };

    #[test]
    fn each_committee_that_used_a_height_is_told_from_the_others() {
        let hole = Loss { shard: Some(shard(1)), first: 2, last: 2 };
        let rebuild = |kept| Loss::of_rebuild(shard(0), Height(kept));
        let amendments = [(6, rebuild(4)), (7, hole), (13, rebuild(4)), (19, rebuild(8))].map(
            |(edition, loss)| Amendment { edition: Edition(edition), clause: Clause::Loss(loss) },
        );
        let known = Rebuilds::from_iter(&amendments);
        let now = |height| known.behind((shard(0), Height(height)), account(0)).map(|it| it.0);
        assert_eq!([4, 5, 8, 9].map(now), [None, Some(13), Some(13), Some(19)]);
        assert_eq!(known.behind((shard(1), Height(9)), account(0)), None);

        let seen = |rebuilds| Seen { shard: shard(0), height: Height(9), rebuilds };
        let then = |rebuilds| known.behind_seen(seen(rebuilds), account(0)).map(|it| it.0);
        assert_eq!([0, 6, 13, 19].map(then), [None, Some(6), Some(13), Some(19)]);
    }

    #[test]
    fn a_loss_follows_its_buckets_and_changes_no_earlier_id() {
        let mut map = Setup::new(2, [1; 4]).build().genesis.map();
        map.learn(account(3).bucket(), Home { shard: shard(0), epoch: Epoch(1) });
        let tips = [4, 7].map(|it| FinalTip { height: Height(it), sent: None });
        let loss = Truncation::new((shard(0), Height(4)), true, &map, tips.into());
        let clause = Clause::Truncation(loss.into());
        let known = Rebuilds::from_iter([&Amendment { edition: Edition(6), clause }]);
        let is_marked = |(number, height, payer)| {
            known.behind((shard(number), Height(height)), account(payer)).is_some()
        };
        assert_eq!([(0, 5, 2), (1, 8, 2), (1, 8, 3), (2, 1, 2)].map(is_marked), [true; 4]);
        assert_eq!([(0, 4, 2), (1, 7, 3), (1, 8, 1), (2, 1, 1)].map(is_marked), [false; 4]);
    }
}
