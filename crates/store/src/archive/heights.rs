//! A set of heights whose size in memory follows its holes, not its members.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// Runs of heights that neither overlap nor touch: the first of each, and the one after its last.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Heights(BTreeMap<u64, u64>);

impl Heights {
    /// Adds a run, which must not be empty.
    pub fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some((&first, &after)) = self.0.range(..=end).next_back()
            && after >= start
        {
            self.0.remove(&first);
            (start, end) = (start.min(first), end.max(after));
        }
        self.0.insert(start, end);
    }

    /// Takes a run out.
    pub fn remove(&mut self, Range { start, end }: Range<u64>) {
        while let Some((&first, &after)) = self.0.range(..end).next_back()
            && after > start
        {
            self.0.remove(&first);
            self.0
                .extend([(first, start), (end, after)].into_iter().filter(|(from, to)| from < to));
        }
    }

    /// Whether `height` is a member.
    pub fn contains(&self, height: u64) -> bool {
        self.first_absent_from(height) > height
    }

    pub(crate) fn covers(&self, range: Range<u64>) -> bool {
        self.first_absent_from(range.start) >= range.end
    }

    /// The lowest member that is not below `height`.
    pub fn first_from(&self, height: u64) -> Option<u64> {
        let later = || self.0.range(height..).next().map(|(first, _)| *first);
        if self.contains(height) { Some(height) } else { later() }
    }

    /// The members from `height` on, lowest first.
    pub fn from(&self, height: u64) -> impl Iterator<Item = u64> {
        std::iter::successors(self.first_from(height), |&it| self.first_from(it + 1))
    }

    /// The highest member that is not above `height`.
    pub fn last_through(&self, height: u64) -> Option<u64> {
        self.0.range(..=height).next_back().map(|(_, after)| height.min(after - 1))
    }

    /// The highest member.
    pub fn last(&self) -> Option<u64> {
        self.0.last_key_value().map(|(_, after)| after - 1)
    }

    /// The lowest run of heights from `from` to `through` that are no members.
    pub fn first_gap(&self, from: u64, through: u64) -> Option<RangeInclusive<u64>> {
        let first = self.first_absent_from(from);
        let last = self.first_from(first).map_or(through, |next| through.min(next - 1));
        (first <= last).then_some(first..=last)
    }

    /// The highest height that is not above `height`, and is no member, or else 0.
    pub fn last_absent_through(&self, height: u64) -> u64 {
        let run = self.0.range(..=height).next_back().filter(|(_, after)| **after > height);
        run.map_or(height, |(first, _)| first.saturating_sub(1))
    }

    /// The lowest height that is not below `height`, and is no member.
    pub fn first_absent_from(&self, height: u64) -> u64 {
        self.0.range(..=height).next_back().map_or(height, |(_, after)| height.max(*after))
    }
}
