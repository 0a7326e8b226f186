//! What all the readers in one process share, so that nodes are asked for each block once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared},
};
use kedge_ledger::{MainHeight, OrderId, Place, ShardId, Timestamp, Transfer};
use kedge_service::{Entry, Fact, Recorded, Refusal, Section};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Error, Filter, Horizon, Past, Position, Reader, Start, Tally,
    cache::{Cache, Origin},
    event::Blocks,
    merge::Merge,
    refunds::{Checked, Lookup},
    turns::{TURN_TIMEOUT, Turns},
};

/// How often the main shard is asked for its newest cut, while readers wait for one.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The most sections whose claims of refunds are being settled for the first time. Others wait their turns.
const FIRST_PASSES_AT_ONCE: usize = 16;

type Answer<T> = Result<T, Error>;
type Fetch = Shared<BoxFuture<'static, Answer<Arc<Checked>>>>;

/// Where blocks and cuts come from. Each call ends in bounded time.
pub trait Source: Send + Sync + 'static {
    /// The cut at an anchored height that has been reached, or the newest.
    fn horizon(&self, at: Option<MainHeight>) -> impl Future<Output = Answer<Horizon>> + Send;

    /// The last anchored height that has no record from `time` on.
    fn height_before(&self, time: Timestamp) -> impl Future<Output = Answer<MainHeight>> + Send;

    /// One or more consecutive sections of a shard.
    fn sections(
        &self,
        shard: ShardId,
        from: Place,
    ) -> impl Future<Output = Answer<Vec<Section>>> + Send;

    /// The record that took a nonce, if one has.
    fn order(&self, id: OrderId) -> impl Future<Output = Answer<Option<Recorded>>> + Send;

    /// Where a leg's earlier refunds are read.
    fn past(&self) -> &impl Past;
}

/// A ledger's events, for any number of readers. Its work runs on the runtime of those that call it.
pub struct Stream<S> {
    source: S,
    tally: Tally,
    first_passes: Semaphore,
    started: Instant,
    pub(crate) cache: Mutex<Cache>,
    fetches: Mutex<BTreeMap<(ShardId, Place), Fetch>>,
    turns: Mutex<BTreeMap<ShardId, Arc<Turns>>>,
    /// The newest cut, and when it was asked for.
    newest: tokio::sync::Mutex<Option<(Instant, Arc<Horizon>)>>,
}

impl<S: Source> Stream<S> {
    /// A stream that keeps up to `cache_bytes` of the blocks that it has read.
    pub fn new(source: S, cache_bytes: usize) -> Arc<Self> {
        let (tally, fetches, turns, newest) = Default::default();
        let cache = Mutex::new(Cache::new(cache_bytes));
        let (first_passes, started) = (Semaphore::new(FIRST_PASSES_AT_ONCE), Instant::now());
        Arc::new(Self { source, tally, first_passes, started, cache, fetches, turns, newest })
    }

    /// What it reads.
    pub fn source(&self) -> &S {
        &self.source
    }

    /// The memory that its blocks take.
    pub fn cached_bytes(&self) -> usize {
        self.cache.lock().size_bytes()
    }

    /// A reader that has before it every event which was final when this was called. From
    /// [`Start::Now`], it gives every event that becomes final after this returns.
    pub async fn open(self: &Arc<Self>, start: Start, filter: Filter) -> Answer<Reader<S>> {
        let newest = self.newest(Duration::ZERO).await?;
        let after = match start {
            Start::Beginning => Position::end_of(MainHeight(0)),
            Start::Now => Position::end_of(newest.anchored),
            Start::Time(time) => Position::end_of(self.source.height_before(time).await?),
            Start::After(position) if position.anchored() <= newest.anchored => position,
            Start::After(_) => return Err(Error::OtherLedger),
        };
        let horizon = async |at: MainHeight| match at {
            MainHeight(0) => Ok(Horizon::default()),
            at if at == newest.anchored => Ok(Horizon::clone(&newest)),
            at => self.source.horizon(Some(at)).await,
        };
        let before = after.record().map_or(0, |_| after.anchored().0.saturating_sub(1));
        let (before, at) =
            tokio::try_join!(horizon(MainHeight(before)), horizon(after.anchored()))?;
        let mut merge = Merge::after(after, &before, at)?;
        merge.extend(&newest);
        Ok(Reader::new(self.clone(), merge, filter))
    }

    /// A cut that is later than `known`. It waits for as long as nothing is anchored.
    pub(crate) async fn later_than(&self, known: MainHeight) -> Answer<Arc<Horizon>> {
        let mut newest = self.newest.lock().await.clone().map(|(_, it)| it).unwrap_or_default();
        while newest.anchored <= known {
            newest = self.newest(POLL_INTERVAL).await?;
        }
        Ok(newest)
    }

    /// A cut that was asked for after this call, and no sooner than `rest` after the one before.
    /// Callers that come meanwhile share it.
    async fn newest(&self, rest: Duration) -> Answer<Arc<Horizon>> {
        let called = Instant::now();
        if !rest.is_zero() {
            let last_asked = self.newest.lock().await.as_ref().map(|(asked, _)| *asked);
            sleep_until(last_asked.map_or(called, |asked| asked + rest)).await;
        }
        let turn = timeout(TURN_TIMEOUT, self.newest.lock()).await;
        let mut newest = turn.or(Err(kedge_client::Error::Refused(Refusal::NoMajority)))?;
        if let Some((_, horizon)) = newest.as_ref().filter(|(asked, _)| *asked > called) {
            return Ok(horizon.clone());
        }
        let asked = Instant::now();
        let horizon = Arc::new(self.source.horizon(None).await?);
        *newest = Some((asked, horizon.clone()));
        Ok(horizon)
    }

    /// A section that is known to be final.
    pub(crate) async fn section(
        self: &Arc<Self>,
        shard: ShardId,
        start: Place,
    ) -> Answer<Arc<Checked>> {
        match self.ask_for(shard, start) {
            Ok(section) => Ok(section),
            Err(fetch) => fetch.await,
        }
    }

    /// Gives a section if it is here, and otherwise sees that it is on its way. A fetch goes on
    /// when nobody waits for it, so a reader that has little time still gets further with each call.
    pub(crate) fn ask_for(
        self: &Arc<Self>,
        shard: ShardId,
        start: Place,
    ) -> Result<Arc<Checked>, Fetch> {
        let mut fetches = self.fetches.lock();
        if let Some(section) = self.cache.lock().section(shard, start) {
            return Ok(section.clone());
        }
        let begin = || {
            let stream = self.clone();
            let task = tokio::spawn(async move {
                let section = stream.fetch(shard, start).await;
                stream.fetches.lock().remove(&(shard, start));
                section
            });
            task.unwrap_or_else(move |_| Err(silent(shard))).boxed().shared()
        };
        Err(fetches.entry((shard, start)).or_insert_with(begin).clone())
    }

    async fn fetch(self: &Arc<Self>, shard: ShardId, start: Place) -> Answer<Arc<Checked>> {
        let turns = self.turns.lock().entry(shard).or_default().clone();
        turns.run(start.height, self.read(shard, start)).await.ok_or_else(|| silent(shard))?
    }

    async fn read(self: &Arc<Self>, shard: ShardId, start: Place) -> Answer<Arc<Checked>> {
        let mut first = None;
        for section in self.source.sections(shard, start).await? {
            let section = Arc::new(Checked::new(shard, section));
            if section.open_claims(0).next().is_some() {
                let (stream, own) = (self.clone(), section.clone());
                let task = tokio::spawn(async move {
                    let _turn = stream.first_passes.acquire().await;
                    own.settle_soon((&stream.source, &stream.tally)).await;
                });
                section.first_pass.get_or_init(|| task.map(drop).boxed().shared());
            }
            first.get_or_insert_with(|| section.clone());
            self.cache.lock().add(shard, section, self.started.elapsed());
        }
        first.ok_or(Error::Disagreement(shard))
    }

    /// Reads the block that sent `transfer`. That brings all its other debits into the cache, and
    /// their credits come next.
    pub(crate) async fn origin(self: &Arc<Self>, transfer: Transfer) -> Answer<Origin> {
        let id = transfer.id();
        let denied = || kedge_client::Error::BadReply(format!("a member denies payment {id}"));
        let Recorded { shard, place, .. } = self.source.order(id).await?.ok_or_else(denied)?;
        let mut section = self.section(shard, Place { index: 0, ..place }).await?;
        while section.start < section.next && section.next <= place {
            section = self.section(shard, section.next).await?;
        }
        let found = section.entries.binary_search_by_key(&place.index, |entry| entry.index);
        let entry = found.ok().map(|at| &section.entries[at]);
        let entry = entry.filter(|entry| entry.fact == Fact::Sent(transfer));
        let entry = entry.ok_or(Error::Disagreement(shard))?;
        Ok((entry.cause.clone(), entry.leg, self.blocks_of(&section, entry).await?))
    }

    /// Waits for the claim of `entry` to be settled, if it has one.
    pub(crate) async fn blocks_of(
        self: &Arc<Self>,
        section: &Arc<Checked>,
        entry: &Entry,
    ) -> Answer<Blocks> {
        section.await_first_pass().await;
        loop {
            if let Some(blocks) = section.blocks_of(entry) {
                return Ok(blocks);
            }
            // The legs may only be slow to read, so the next few are looked up meanwhile.
            section.open_claims(entry.index).for_each(|index| drop(self.settle(section, index)));
            self.settle(section, entry.index).await?;
        }
    }

    /// As a fetch does, a lookup serves all readers, and goes on when none waits for it.
    fn settle(self: &Arc<Self>, section: &Arc<Checked>, index: u32) -> Lookup {
        let begin = || {
            let (stream, section, shard) = (self.clone(), section.clone(), section.shard);
            let task = tokio::spawn(async move {
                let result = section.settle((&stream.source, &stream.tally), index).await;
                section.lookups.lock().remove(&index);
                result
            });
            task.unwrap_or_else(move |_| Err(silent(shard))).boxed().shared()
        };
        section.lookups.lock().entry(index).or_insert_with(begin).clone()
    }
}

fn silent(shard: ShardId) -> Error {
    kedge_client::Error::Unreachable(format!("shard {shard} did not give its blocks in time"))
        .into()
}
