//! Real time. Each shard's feed only grows, and so does the anchored height.
//!
//! An answer shows that one of these had reached *at least* some value by the time that it came,
//! and often that it was *at most* some value when the call was made. No "at least" may come
//! before a smaller "at most".

use super::{Broken, Report, model::Model};
use crate::history::{Fact, Micros, Promise, Shard};

pub(super) struct Timeline<'a> {
    model: &'a Model,
    feeds: Vec<Counter>,
    anchored: Counter,
    /// For each shard and each length of its feed, the anchored height that its credits needed.
    needs: Vec<Vec<usize>>,
}

/// The operation that gives a bound.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub(super) number: u64,
    pub(super) time: Micros,
    /// What is broken if the bound is contradicted.
    pub(super) promise: Promise,
}

#[derive(Clone, Default)]
struct Counter {
    at_least: Vec<(Source, usize)>,
    at_most: Vec<(Source, usize)>,
}

impl<'a> Timeline<'a> {
    pub(super) fn new(model: &'a Model) -> Self {
        let needs = |shard| {
            let mut needs = vec![0];
            for entry in model.feed(shard) {
                let debit = || {
                    let (Fact::Received { ticket, .. } | Fact::Adopted(_, ticket)) = entry.fact
                    else {
                        return None;
                    };
                    Some(model.anchoring(model.departure(ticket)?))
                };
                needs.push(debit().unwrap_or(0).max(needs[needs.len() - 1]));
            }
            needs
        };
        let feeds = vec![Counter::default(); model.feeds.len()];
        Self {
            model,
            feeds,
            anchored: Counter::default(),
            needs: model.shards().map(needs).collect(),
        }
    }

    /// The shard had `length` records or more, and so the debits behind its credits were final.
    pub(super) fn feed_at_least(&mut self, shard: Shard, length: usize, source: Source) {
        let shard = usize::from(shard);
        if let Some(counter) = self.feeds.get_mut(shard) {
            counter.at_least.push((source, length));
            let source = Source { promise: Promise::P5, ..source };
            self.anchored.at_least.push((source, self.needs[shard][length]));
        }
    }

    pub(super) fn feed_at_most(&mut self, shard: Shard, length: usize, source: Source) {
        if let Some(counter) = self.feeds.get_mut(usize::from(shard)) {
            counter.at_most.push((source, length));
        }
    }

    /// This height was anchored, and so every shard had the blocks that it names.
    pub(super) fn anchored_at_least(&mut self, height: usize, source: Source) {
        self.anchored.at_least.push((source, height));
        let Some(cut) = self.model.cuts.get(height) else { return };
        for (shard, header) in self.model.shards().zip(&cut.headers) {
            let length = self.model.length(shard, header.height);
            self.feeds[usize::from(shard)].at_least.push((source, length));
        }
    }

    pub(super) fn anchored_at_most(&mut self, height: usize, source: Source) {
        self.anchored.at_most.push((source, height));
    }

    pub(super) fn check(self, report: &mut Report) {
        for (shard, counter) in self.model.shards().zip(self.feeds) {
            counter.contradictions(|(first, more), (second, fewer)| {
                let Some(missed) = self.model.feed(shard).get(fewer) else { return };
                let what = format!(
                    "#{} showed that shard {shard} had {more} records, but when #{} began it \
                     cannot have had more than {fewer}; the next is {missed:?}",
                    first.number, second.number
                );
                report.add(Broken(second.promise, what), [first.number, second.number]);
            });
        }
        self.anchored.contradictions(|(first, higher), (second, lower)| {
            let what = format!(
                "what #{} showed needs anchored height {higher}, but afterwards #{} was given \
                 {lower} as the newest",
                first.number, second.number
            );
            report.add(Broken(first.promise, what), [first.number, second.number]);
        });
    }
}

impl Counter {
    /// Gives each "at most" that is too small, with the greatest "at least" before it.
    fn contradictions(mut self, mut found: impl FnMut((Source, usize), (Source, usize))) {
        self.at_least.sort_by_key(|bound| bound.0.time);
        self.at_most.sort_by_key(|bound| bound.0.time);
        let mut earlier = self.at_least.into_iter().peekable();
        let mut greatest: Option<(Source, usize)> = None;
        for most in self.at_most {
            while let Some(least) = earlier.next_if(|least| least.0.time < most.0.time) {
                greatest = greatest.filter(|it| it.1 >= least.1).or(Some(least));
            }
            if let Some(least) = greatest.filter(|least| least.1 > most.1) {
                found(least, most);
            }
        }
    }
}
