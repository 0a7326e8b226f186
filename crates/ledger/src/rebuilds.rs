//! Which committee wrote a block. A rebuilt one uses the heights and nonces of lost blocks again.

use crate::{Amendment, Clause, Edition, Height, Loss, Roster, Seen, ShardId};

/// Each rebuild's shard, the last block that it kept, and the edition that notes it. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rebuilds(Vec<(ShardId, Height, Edition)>);

impl Rebuilds {
    /// Those that `roster` notes.
    pub fn of(roster: &Roster) -> Self {
        roster.since(Edition(0)).iter().collect()
    }

    /// The shard of each.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().map(|&(shard, ..)| shard)
    }

    /// The rebuild whose committee wrote the block that `shard` now has at `height`.
    pub fn behind(&self, (shard, height): (ShardId, Height)) -> Option<Edition> {
        self.behind_seen(Seen { shard, height, rebuilds: u32::MAX })
    }

    /// The same for a block that may have been lost since it was seen.
    pub fn behind_seen(&self, block: Seen) -> Option<Edition> {
        let wrote = |&(shard, kept, edition): &(ShardId, Height, Edition)| {
            (shard == block.shard && kept < block.height && edition.0 <= block.rebuilds.into())
                .then_some(edition)
        };
        self.0.iter().rev().find_map(wrote)
    }
}

impl<'a> FromIterator<&'a Amendment> for Rebuilds {
    fn from_iter<I: IntoIterator<Item = &'a Amendment>>(amendments: I) -> Self {
        let rebuild = |amendment: &Amendment| {
            let Clause::Loss(loss) = amendment.clause else { return None };
            let (shard, kept) = loss.rebuild()?;
            Some((shard, kept, amendment.edition))
        };
        Self(amendments.into_iter().filter_map(rebuild).collect())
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
    use crate::testing::shard;

    #[test]
    fn each_committee_that_used_a_height_is_told_from_the_others() {
        let hole = Loss { shard: Some(shard(1)), first: 2, last: 2 };
        let rebuild = |kept| Loss::of_rebuild(shard(0), Height(kept));
        let amendments = [(6, rebuild(4)), (7, hole), (13, rebuild(4)), (19, rebuild(8))].map(
            |(edition, loss)| Amendment { edition: Edition(edition), clause: Clause::Loss(loss) },
        );
        let known = Rebuilds::from_iter(&amendments);
        let now = |height| known.behind((shard(0), Height(height))).map(|it| it.0);
        assert_eq!([4, 5, 8, 9].map(now), [None, Some(13), Some(13), Some(19)]);
        assert_eq!(known.behind((shard(1), Height(9))), None);

        let seen = |rebuilds| Seen { shard: shard(0), height: Height(9), rebuilds };
        let then = |rebuilds| known.behind_seen(seen(rebuilds)).map(|it| it.0);
        assert_eq!([0, 6, 13, 19].map(then), [None, Some(6), Some(13), Some(19)]);
    }
}
