//! Judges pages of statements and of feeds.

use super::{
    answers::{Judge, Judgement, is_same},
    model::Spot,
    require,
};
use crate::history::{Account, Entry, Epoch, Page, Place, Promise, Shard};

impl Judge<'_, '_> {
    pub(super) fn statement(
        &mut self,
        account: Account,
        page: &Page<(Entry, u64), (Epoch, Place)>,
    ) -> Judgement {
        let promise = Promise::Statement;
        let lines = self.model.accounts.get(&account).map_or(&[][..], |life| &life.lines);
        let [first, next] = [page.from, page.next].map(|cursor| {
            lines.partition_point(|line| (line.epoch, self.model.record(line.spot).place) < cursor)
        });
        self.page(page, |line| &line.0, lines[first..].iter().map(|line| line.spot), promise)?;
        require!(next == first + page.items.len(), promise, "the cursor skips or repeats lines");
        for ((entry, said), line) in page.items.iter().zip(&lines[first..]) {
            let (place, balance) = (entry.place, line.standing.balance);
            require!(*said == balance, promise, "after {place} the balance was {balance}");
            require!(line.epoch == lines[first].epoch, promise, "it has lines of two homes");
        }
        Ok(())
    }

    pub(super) fn feed(&mut self, shard: Shard, page: &Page<Entry>) -> Judgement {
        let promise = Promise::Feed;
        let [first, next] = [page.from, page.next].map(|place| self.model.position(shard, place));
        let due = (first..self.model.feed(shard).len()).map(|position| (shard, position));
        self.page(page, |entry| entry, due, promise)?;
        require!(next == first + page.items.len(), promise, "the cursor skips or repeats records");
        Ok(())
    }

    /// The page holds the first of the records at `due`, and no others.
    fn page<T, Cursor>(
        &mut self,
        page: &Page<T, Cursor>,
        entry: impl Fn(&T) -> &Entry,
        mut due: impl Iterator<Item = Spot>,
        promise: Promise,
    ) -> Judgement {
        require!(page.items.len() <= page.limit as usize, promise, "the page is too long");
        let (mut last, mut last_anchored) = (None, None);
        for shown in page.items.iter().map(entry) {
            last = due.next();
            let truth = last.map(|spot| self.model.record(spot));
            let is_due = truth.is_some_and(|truth| is_same(truth, shown));
            require!(is_due, promise, "it has {shown:?} in the place of {truth:?}");
            if let (Some(spot), Some(height)) = (last, shown.anchored)
                && last_anchored.replace((shown.place.height, height))
                    != Some((shown.place.height, height))
            {
                self.anchored(spot, height)?;
            }
        }
        if let Some(spot) = last {
            self.saw(spot);
        }
        if !page.more {
            self.missed(due.next());
        }
        Ok(())
    }
}
