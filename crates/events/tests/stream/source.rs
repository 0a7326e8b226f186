//! A [`History`], as nodes that are slow and often fail would give it.

use kedge_events::{Horizon, Source};
use kedge_service::{Recorded, Refusal, Section};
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
}

impl Replay {
    pub(crate) fn calm(history: &Arc<History>) -> Self {
        let (dice, reached) = (ChaCha8Rng::seed_from_u64(0), history.newest());
        let weather = Weather { dice, failure_chance: 0.0, reached, stopped: None, lost: None };
        Self(history.clone(), Arc::new(Mutex::new(weather)))
    }

    pub(crate) fn rough(history: &Arc<History>, seed: u64) -> Self {
        let (dice, reached) = (ChaCha8Rng::seed_from_u64(seed), MainHeight(0));
        let weather = Weather { dice, failure_chance: 0.15, reached, stopped: None, lost: None };
        Self(history.clone(), Arc::new(Mutex::new(weather)))
    }

    pub(crate) fn stop(&self, shard: Option<ShardId>) {
        self.1.lock().stopped = shard;
    }

    pub(crate) fn lose(&self, shard: ShardId, height: Height) {
        self.1.lock().lost = Some((shard, height));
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
}
