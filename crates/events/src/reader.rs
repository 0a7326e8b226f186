//! One reader's way through the stream. It holds no block between calls, so an idle or slow reader
//! costs a few bytes for each shard.

use std::sync::Arc;

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kedge_ledger::{Place, ShardId};

use crate::{
    Error, Event, Filter, Position, Source, Stream,
    merge::{Merge, Turn},
    refunds::Checked,
};

/// The most records that one call looks at, so that a narrow filter cannot hold a thread for long.
const STEP_ENTRIES: usize = 4096;

/// A filter that may have to ask the ledger.
pub trait Sieve: Send + Sync {
    /// Removes the events that are not to be given. If it fails, the reader stays where it was.
    fn sift<'a>(&'a self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<(), Error>>;
}

/// Gives each event that passes its filter once, in order.
///
/// A call that fails or is dropped has given nothing, and leaves the reader where it was.
pub struct Reader<S> {
    stream: Arc<Stream<S>>,
    merge: Merge,
    filter: Filter,
    sieve: Option<Arc<dyn Sieve>>,
}

impl<S: Source> Reader<S> {
    pub(crate) fn new(stream: Arc<Stream<S>>, merge: Merge, filter: Filter) -> Self {
        Self { stream, merge, filter, sieve: None }
    }

    /// Gives only the events that also pass `sieve`.
    #[must_use]
    pub fn through(self, sieve: Arc<dyn Sieve>) -> Self {
        Self { sieve: Some(sieve), ..self }
    }

    /// Where a new reader would go on from. It moves past events that the filter leaves out too.
    pub fn position(&self) -> Position {
        self.merge.position()
    }

    /// Up to `limit` further events, waiting for them to be final if need be. There may be none.
    pub async fn follow(&mut self, limit: usize) -> Result<Vec<Event>, Error> {
        if let Some(events) = self.read(limit).await? {
            return Ok(events);
        }
        let newer = self.stream.later_than(self.merge.horizon().anchored).await?;
        self.merge.extend(&newer);
        Ok(Vec::new())
    }

    /// Up to `limit` further events, perhaps none. It gives `None` at the newest cut that it knows.
    pub async fn read(&mut self, limit: usize) -> Result<Option<Vec<Event>>, Error> {
        tokio::task::consume_budget().await;
        loop {
            match self.merge.turn() {
                Turn::Look(heads) => self.look(heads).await?,
                Turn::Read(shard, start) => {
                    let section = self.stream.section(shard, start).await?;
                    return self.take(shard, &section, limit.max(1)).await.map(Some);
                }
                Turn::CaughtUp => return Ok(None),
            }
        }
    }

    async fn look(&mut self, heads: Vec<(ShardId, Place)>) -> Result<(), Error> {
        let stream = &self.stream;
        let fetch = async |(shard, start)| (shard, stream.section(shard, start).await);
        let mut fetches = FuturesUnordered::from_iter(heads.into_iter().map(fetch));
        while let Some((shard, section)) = fetches.next().await {
            let section = section?;
            let noted = self.merge.note(shard, &section);
            noted.inspect_err(|_| stream.cache.lock().remove((shard, section.start)))?;
            if self.merge.horizon().covers(shard, section.next) {
                _ = stream.ask_for(shard, section.next);
            }
        }
        Ok(())
    }

    async fn take(
        &mut self,
        shard: ShardId,
        section: &Arc<Checked>,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        let read = self.merge.position();
        let position = |index, is_second| {
            Position::new(section.anchored, shard, Place { index, ..section.start }, is_second)
        };
        let first = section.entries.partition_point(|entry| position(entry.index, true) <= read);
        let unread = &section.entries[first..];

        let (mut events, mut reached, mut is_finished) = (Vec::new(), read, true);
        'entries: for (count, entry) in unread.iter().enumerate() {
            for (account, is_second) in Event::accounts_of(&entry.fact) {
                if events.len() == limit || count == STEP_ENTRIES {
                    is_finished = false;
                    break 'entries;
                }
                let next = position(entry.index, is_second);
                if next > read && self.filter.passes(account) {
                    let blocks = match section.blocks_of(entry) {
                        Some(blocks) => blocks,
                        None if events.is_empty() => self.stream.blocks_of(section, entry).await?,
                        None => {
                            is_finished = false;
                            break 'entries;
                        }
                    };
                    events.push(Event::new(next, account, is_second, entry, blocks));
                }
                reached = next;
            }
        }
        if let Some(sieve) = &self.sieve {
            sieve.sift(&mut events).await?;
        }
        // The events before a credit whose debit cannot be read are given, and then the error.
        let complete = self.find_origins(&mut events).await?;
        let complete = self.stream.complete_causes(&mut events[..complete]).await?;
        if complete < events.len() {
            events.truncate(complete);
            self.merge.pass(events[complete - 1].position);
        } else if is_finished {
            self.merge.finish(shard, section);
        } else {
            self.merge.pass(reached);
        }
        Ok(events)
    }

    /// Gives arrivals their requests, and tells how many events are then complete. It waits for the
    /// ledger only if the first would not be.
    async fn find_origins(&self, events: &mut [Event]) -> Result<usize, Error> {
        let Some(first) = events.first_mut() else { return Ok(0) };
        if let Some(&transfer) = first.arrival() {
            let cached = self.stream.cache.lock().origin(transfer.id());
            (first.cause, first.leg, first.blocks) = match cached {
                Some(origin) => origin,
                None => self.stream.origin(transfer).await?,
            };
        }
        let cache = self.stream.cache.lock();
        for (count, event) in events.iter_mut().enumerate().skip(1) {
            if let Some(transfer) = event.arrival() {
                let Some(origin) = cache.origin(transfer.id()) else { return Ok(count) };
                (event.cause, event.leg, event.blocks) = origin;
            }
        }
        Ok(events.len())
    }
}
