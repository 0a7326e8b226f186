//! Judges pages of statements and of feeds.

use super::{
    answers::{Judge, Verdict, is_same},
    require,
};
use crate::history::{Account, Entry, Page, Promise, Shard};

impl Judge<'_, '_> {
    pub(super) fn statement(&mut self, account: Account, page: &Page<(Entry, u64)>) -> Verdict {
        let (shard, promise) = (self.model.home(account), Promise::Statement);
        let lines = self.model.accounts.get(&account).map_or(&[][..], |life| &life.lines);
        let [first, next] = [page.from, page.next].map(|place| {
            let position = self.model.position(shard, place);
            lines.partition_point(|line| line.0 < position)
        });
        let positions = lines[first..].iter().map(|line| line.0);
        self.page(shard, page, |line| &line.0, positions, promise)?;
        require!(next == first + page.items.len(), promise, "the cursor skips or repeats lines");
        for ((entry, said), (_, standing)) in page.items.iter().zip(&lines[first..]) {
            let (place, balance) = (entry.place, standing.balance);
            require!(*said == balance, promise, "after {place} the balance was {balance}");
        }
        Ok(())
    }

    pub(super) fn feed(&mut self, shard: Shard, page: &Page<Entry>) -> Verdict {
        let promise = Promise::Feed;
        let [first, next] = [page.from, page.next].map(|place| self.model.position(shard, place));
        self.page(shard, page, |entry| entry, first..self.model.feed(shard).len(), promise)?;
        require!(next == first + page.items.len(), promise, "the cursor skips or repeats records");
        Ok(())
    }

    /// The page holds the first of the records at `due`, and no others.
    fn page<T>(
        &mut self,
        shard: Shard,
        page: &Page<T>,
        entry: impl Fn(&T) -> &Entry,
        mut due: impl Iterator<Item = usize>,
        promise: Promise,
    ) -> Verdict {
        require!(page.items.len() <= page.limit as usize, promise, "the page is too long");
        let (mut last, mut last_anchored) = (None, None);
        for shown in page.items.iter().map(entry) {
            last = due.next();
            let truth = last.map(|position| &self.model.feed(shard)[position]);
            let is_due = truth.is_some_and(|truth| is_same(truth, shown));
            require!(is_due, promise, "it has {shown:?} in the place of {truth:?}");
            if let (Some(position), Some(height)) = (last, shown.anchored)
                && last_anchored.replace((shown.place.height, height))
                    != Some((shown.place.height, height))
            {
                self.anchored(shard, position, height)?;
            }
        }
        if let Some(position) = last {
            self.saw(shard, position);
        }
        if !page.more {
            self.missed(shard, due.next());
        }
        Ok(())
    }
}
