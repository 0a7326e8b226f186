//! The object store that all nodes share. A job that calls it takes a round trip for each call.

use std::{collections::BTreeMap, time::Duration};

use kedge_host::Lane;
use kedge_ledger::{NodeId, OrderId, ShardId};
use kedge_service::Counter;
use kedge_store::objects::{MemoryObjects, Weather};

use super::{Committee, World};
use crate::{
    agenda::{Time, millis, seconds},
    dice::Dice,
    oracle::{Check, require},
    plan::Plan,
};

const ROUND_TRIP: Duration = millis(25);

pub(crate) struct Store {
    pub(crate) objects: MemoryObjects,
    /// The nodes that have been given another store by mistake.
    pub(crate) strays: BTreeMap<NodeId, MemoryObjects>,
    pub(crate) round_trip: Duration,
    /// When its weather next changes, and when it turns fair for good.
    storm: Option<(Time, Time)>,
    dice: Dice,
}

impl Store {
    pub(super) fn new(plan: &Plan) -> Self {
        Self {
            objects: MemoryObjects::default(),
            strays: BTreeMap::new(),
            round_trip: ROUND_TRIP,
            storm: (!plan.storm.is_zero()).then_some((Time::ZERO, plan.storm)),
            dice: Dice::new(plan.setup.seed.rotate_right(23)),
        }
    }

    pub(super) fn objects_of(&self, node: NodeId) -> &MemoryObjects {
        self.strays.get(&node).unwrap_or(&self.objects)
    }

    /// Whether it has the pack with a record of `committee`.
    pub(crate) fn has(&self, committee: Committee, slot: u64) -> bool {
        let (folder, first) = match committee {
            Committee::Main => ("/main/blocks/".to_owned(), (slot - 1) / 64 * 64 + 1),
            Committee::Shard(shard) => (format!("/shard-{shard}/blocks/"), slot),
        };
        let is_it =
            |name: &String| name.contains(&folder) && name.ends_with(&format!("/{first:012}"));
        self.objects.with(|all| all.keys().any(is_it))
    }

    /// Brings the weather up to date, and tells how many calls there have been.
    pub(super) fn before_job(&mut self, now: Time) -> u64 {
        if let Some((_, end)) = self.storm.take_if(|(change, _)| now >= *change) {
            use Weather::{Down, Empty, Fair, Garbling, LosingAnswers, LosingWrites};
            let all = [Fair, Fair, Fair, Fair, Down, Empty, Garbling, LosingAnswers, LosingWrites];
            let (weather, slowness) = (self.dice.pick(&all), self.dice.pick(&[1, 1, 1, 10, 60]));
            self.objects.set_weather(if now < end { weather } else { Fair });
            self.round_trip = ROUND_TRIP * if now < end { slowness } else { 1 };
            self.storm = (now < end).then(|| (now + self.dice.up_to(seconds(3)), end));
        }
        self.objects.calls()
    }
}

impl World {
    /// Whether some member of `shard` has left the block that took a nonce to the store.
    pub(crate) fn has_evicted(&self, shard: ShardId, id: OrderId) -> bool {
        let Some(height) = self.oracle.block_of(id) else { return false };
        let members = Committee::Shard(shard).members().into_iter();
        let mut running = members.filter_map(|member| self.status(member));
        self.store.is_some()
            && running.any(|it| it.counters.get(Counter::BlocksEvicted) >= height.0)
    }

    /// How long a job that has just run waited for the store, which had had so many `calls` before.
    pub(super) fn wait_for_store(
        &self,
        node: NodeId,
        lane: Lane,
        calls: Option<u64>,
    ) -> Check<Duration> {
        let Some((store, before)) = self.store.as_ref().zip(calls) else {
            return Ok(Duration::ZERO);
        };
        let calls = store.objects.calls() - before;
        let may_wait = matches!(
            lane,
            Lane::StoreSealed | Lane::Look(_) | Lane::StoreFinal | Lane::Offload | Lane::StoreQuery
        );
        require!(may_wait || calls == 0, "contract", "{node} calls the store in the lane {lane:?}");
        Ok(store.round_trip * calls as u32)
    }
}
