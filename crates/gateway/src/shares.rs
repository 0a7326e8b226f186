//! Keeping the calls that wait for one shard from filling a limit that the other shards' calls need.
//!
//! A call keeps its places for as long as it waits, and a stopped shard makes every call wait for
//! its whole timeout. So of each limit, one token's calls that wait for one shard may have only
//! three quarters of what that token could have.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_api::Error;
use kedge_ledger::ShardId;
use parking_lot::Mutex;

use crate::{limits::FULL, room::GREED};

/// A shard counts as silent once calls have waited for it this long, and none has been served.
const SILENCE: Duration = Duration::from_secs(5);

/// What a call waits for: a shard, or with `None`, the main shard.
pub(crate) type Awaited = Option<ShardId>;

/// How much of one limit is held by the calls that wait for each shard.
#[derive(Debug, Default)]
pub(crate) struct Tally(Mutex<BTreeMap<Awaited, Waiters>>);

#[derive(Debug)]
struct Waiters {
    places: usize,
    served_at: Instant,
}

/// What one call holds of one limit.
#[derive(Clone)]
pub(crate) struct Stake {
    tally: Arc<Tally>,
    places: usize,
    /// How many more places its holder could take.
    left: Arc<dyn Fn() -> usize + Send + Sync>,
    /// Whether the limit is of the caller's own connection or stream. There a surplus waits at the
    /// caller, which is better than a refusal unless the shard is silent.
    is_own: bool,
}

impl Stake {
    /// Part of a limit that refuses what does not fit.
    pub(crate) fn shared(
        tally: Arc<Tally>,
        places: usize,
        left: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Self {
        Self { tally, places, left: Arc::new(left), is_own: false }
    }

    /// Part of what one connection or stream may have open.
    pub(crate) fn own(
        tally: Arc<Tally>,
        places: usize,
        left: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Self {
        Self { is_own: true, ..Self::shared(tally, places, left) }
    }

    /// Counts this among those that wait for `shard`, until the result is dropped.
    pub(crate) fn wait_for(&self, shard: Awaited) -> Result<Wait, Error> {
        if !self.has_room(shard) {
            return Err(FULL);
        }
        let new = || Waiters { places: 0, served_at: Instant::now() };
        self.tally.0.lock().entry(shard).or_insert_with(new).places += self.places;
        Ok(Wait { stake: self.clone(), shard })
    }

    fn has_room(&self, shard: Awaited) -> bool {
        !self.is_crowded(shard, 0, if self.is_own { SILENCE } else { Duration::ZERO })
    }

    /// Whether `shard` has more than its share, but for `own_places`, and has served none for `silence`.
    fn is_crowded(&self, shard: Awaited, own_places: usize, silence: Duration) -> bool {
        let share = GREED * (self.left)();
        let tally = self.tally.0.lock();
        tally.get(&shard).is_some_and(|waiters| {
            waiters.places - own_places > share && waiters.served_at.elapsed() >= silence
        })
    }
}

/// A [`Stake`] that is counted against one shard.
pub(crate) struct Wait {
    stake: Stake,
    shard: Awaited,
}

impl Wait {
    fn note_served(&self) {
        self.stake.tally.0.lock().entry(self.shard).and_modify(|it| it.served_at = Instant::now());
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        if let Entry::Occupied(mut waiters) = self.stake.tally.0.lock().entry(self.shard) {
            waiters.get_mut().places -= self.stake.places;
            if waiters.get().places == 0 {
                waiters.remove();
            }
        }
    }
}

/// All that a payment's call holds. It waits for the payer's shard first, and then for another.
pub(crate) struct Stakes {
    stakes: Vec<Stake>,
    waits: Vec<Wait>,
}

impl Stakes {
    pub(crate) fn new(stakes: Vec<Stake>) -> Self {
        Self { stakes, waits: Vec::new() }
    }

    pub(crate) fn has_room(&self, shard: Awaited) -> bool {
        self.stakes.iter().all(|stake| stake.has_room(shard))
    }

    /// Waits for just these `shards` from now on. `is_served` tells whether the others have done
    /// their part.
    pub(crate) fn wait_for(
        &mut self,
        shards: &BTreeSet<Awaited>,
        is_served: bool,
    ) -> Result<(), Error> {
        let ended = self.waits.extract_if(.., |wait| !shards.contains(&wait.shard));
        ended.filter(|_| is_served).for_each(|wait| wait.note_served());
        for &shard in shards {
            if self.waits.iter().all(|wait| wait.shard != shard) {
                for stake in &self.stakes {
                    self.waits.push(stake.wait_for(shard)?);
                }
            }
        }
        Ok(())
    }

    /// Whether it waits for a shard that has fallen silent with more than its share.
    pub(crate) fn is_in_the_way(&self) -> bool {
        self.waits
            .iter()
            .any(|Wait { stake, shard }| stake.is_crowded(*shard, stake.places, SILENCE))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::shard;

    use super::*;
    use crate::room::{Holdings, ROOMS, Room};

    #[test]
    fn a_shard_is_silent_only_until_it_serves_a_call() {
        let (tally, awaited) = (Arc::<Tally>::default(), Some(shard(0)));
        let call = || Stakes::new(vec![Stake::own(tally.clone(), 1, || 0)]);
        let mut calls = [call(), call(), call()];
        calls.iter_mut().for_each(|it| it.wait_for(&[awaited].into(), false).unwrap());
        tally.0.lock().get_mut(&awaited).unwrap().served_at -= SILENCE;
        assert!(!call().has_room(awaited));

        calls[0].wait_for(&BTreeSet::new(), false).unwrap();
        assert!(!call().has_room(awaited), "a call that gave up counts as served");
        calls[1].wait_for(&BTreeSet::new(), true).unwrap();
        assert!(call().has_room(awaited));
    }

    #[test]
    fn each_stopped_shard_leaves_room_for_the_next_and_gives_back_what_it_held() {
        let ([room, ..], token) = (Room::all([1024; ROOMS]), Holdings::default());
        let grab = |number| {
            let wait = || {
                let lease = room.take(&token, 1).ok()?;
                Some((lease.stake().wait_for(Some(shard(number))).ok()?, lease))
            };
            Vec::from_iter(std::iter::from_fn(wait))
        };
        let held = [grab(1), grab(2), grab(3)];
        assert_eq!(held.each_ref().map(Vec::len), [576, 144, 36]);
        drop(held);
        assert_eq!(grab(1).len(), 576);
    }
}
