//! A [`History`], as nodes that are slow and often fail would give it.

use kedge_events::{Horizon, Past, Source};
use kedge_service::{Executed, FirstUses, Recorded, Refusal, Section};
use parking_lot::Mutex;

use super::*;

#[derive(Clone)]
pub(crate) struct Replay(Arc<History>, Arc<Mutex<Weather>>);

struct Weather {
    dice: ChaCha8Rng,
    failure_chance: f64,
    /// How much of the history has happened.
    reached: MainHeight,
    stopped: Option<ShardId>,
    lost: Option<(ShardId, Height)>,
    /// The last block that searches no longer find.
    pruned: Option<(ShardId, Height)>,
}

impl Replay {
    pub(crate) fn calm(history: &Arc<History>) -> Self {
        let (dice, reached) = (ChaCha8Rng::seed_from_u64(0), history.newest());
        let weather =
            Weather { dice, failure_chance: 0.0, reached, stopped: None, lost: None, pruned: None };
        Self(history.clone(), Arc::new(Mutex::new(weather)))
    }

    pub(crate) fn rough(history: &Arc<History>, seed: u64) -> Self {
        let (dice, reached) = (ChaCha8Rng::seed_from_u64(seed), MainHeight(0));
        let weather = Weather {
            dice,
            failure_chance: 0.15,
            reached,
            stopped: None,
            lost: None,
            pruned: None,
        };
        Self(history.clone(), Arc::new(Mutex::new(weather)))
    }

    pub(crate) fn stop(&self, shard: Option<ShardId>) {
        self.1.lock().stopped = shard;
    }

    pub(crate) fn lose(&self, shard: ShardId, height: Height) {
        self.1.lock().lost = Some((shard, height));
    }

    pub(crate) fn prune(&self, shard: ShardId, last: Height) {
        self.1.lock().pruned = Some((shard, last));
    }

    /// Takes a while, and may fail. Gives a small random number.
    async fn call(&self, shard: Option<ShardId>) -> Result<u64, Error> {
        let delay = Duration::from_millis(self.1.lock().dice.random_range(0..60));
        tokio::time::sleep(delay).await;
        let Weather { dice, failure_chance, stopped, .. } = &mut *self.1.lock();
        if dice.random_bool(*failure_chance) || (shard.is_some() && shard == *stopped) {
            return Err(kedge_client::Error::Refused(Refusal::NoMajority).into());
        }
        Ok(dice.random_range(0..4))
    }
}

impl Source for Replay {
    async fn horizon(&self, at: Option<MainHeight>) -> Result<Horizon, Error> {
        let (growth, mut weather) = (self.call(None).await?, self.1.lock());
        assert!(at.is_none_or(|at| at <= weather.reached));
        weather.reached = weather.reached.plus(growth).min(self.0.newest());
        Ok(self.0.horizons[at.unwrap_or(weather.reached).0 as usize].clone())
    }

    async fn height_before(&self, _: Timestamp) -> Result<MainHeight, Error> {
        unreachable!("no reader here starts from a time")
    }

    async fn sections(&self, shard: ShardId, from: Place) -> Result<Vec<Section>, Error> {
        let further = self.call(Some(shard)).await?;
        let Weather { reached, lost, .. } = *self.1.lock();
        let top = self.0.horizons[reached.0 as usize].heights[shard.index()];
        assert!(from.height <= top, "a block was asked for before it was known to be final");
        let section = |start: Place| {
            let is_there = start.height <= top && lost != Some((shard, start.height));
            is_there.then(|| self.0.section(shard, start))
        };
        let first = section(from).ok_or(kedge_client::Error::Refused(Refusal::NotKept))?;
        let all = std::iter::successors(Some(first), |last| section(last.next));
        Ok(all.take(1 + further as usize).collect())
    }

    async fn order(&self, id: OrderId) -> Result<Option<Recorded>, Error> {
        let found = self.0.blocks.iter().flatten().find_map(|(block, anchored)| {
            let is_it = |record: &Record| record.order().is_some_and(|order| order.id() == id);
            let index = block.records.iter().position(is_it)? as u32;
            let place = Place { height: block.header.height(), index };
            Recorded::at(block.header.shard(), place, (&block.records, &block.stamps), *anchored)
        });
        self.call(found.map(|it| it.shard)).await?;
        Ok(found)
    }

    fn past(&self) -> &impl Past {
        self
    }
}

impl Replay {
    fn records(&self, shard: ShardId) -> impl Iterator<Item = (Recorded, &Block)> {
        self.0.blocks[shard.index()].iter().flat_map(move |(block, anchored)| {
            (0..).map_while(move |index| {
                let place = Place { height: block.header.height(), index };
                Some((
                    Recorded::at(shard, place, (&block.records, &block.stamps), *anchored)?,
                    block,
                ))
            })
        })
    }
}

impl Past for Replay {
    async fn delivery(&self, ticket: Ticket) -> Result<Option<Recorded>, Error> {
        self.call(Some(ticket.destination)).await?;
        let mut records = self.records(ticket.destination).map(|it| it.0);
        let found = records.find(|it| it.record.arrival() == Some(ticket));
        let is_lost = found
            .zip(self.1.lock().pruned)
            .is_some_and(|(it, (shard, last))| it.shard == shard && it.place.height <= last);
        if is_lost { Err(Error::NotKept) } else { Ok(found) }
    }

    async fn first_uses(
        &self,
        shard: ShardId,
        FirstUses { scope, keys, since }: FirstUses,
    ) -> Result<Vec<Option<Executed>>, Error> {
        self.call(Some(shard)).await?;
        let pruned = self.1.lock().pruned.filter(|it| it.0 == shard);
        let since = pruned.map_or(since, |(_, last)| since.max(last.next()));
        let first_use = |key| {
            let uses = |it: &Requested| it.keys().any(|it| it == ScopedKey { scope, key });
            let (Recorded { place, anchored, .. }, block) =
                self.records(shard).find(|(it, _)| {
                    it.place.height >= since && it.record.requested().is_some_and(uses)
                })?;
            let (places, batches) = ([place.index], block.pieces.iter().flat_map(Piece::batches));
            let records = (&block.records[..], &block.stamps[..]);
            Executed::all((place.height, &places), records, batches, anchored, |_| Nonce(0))
                .remove(0)
        };
        Ok(keys.into_iter().map(first_use).collect())
    }

    async fn home_before(
        &self,
        account: AccountId,
        home: Home,
        since: (ShardId, Height),
    ) -> Result<Option<Home>, Error> {
        self.call(Some(home.shard)).await?;
        Ok(self.records(home.shard).find_map(|(it, _)| {
            let Record::Adopted(came, ticket) = it.record else { return None };
            let is_later = since.0 != home.shard || it.place.height > since.1;
            ((came.bucket, came.epoch) == (account.bucket(), home.epoch) && is_later)
                .then(|| Home { shard: ticket.source, epoch: Epoch(home.epoch.0 - 1) })
        }))
    }
}
