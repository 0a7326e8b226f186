//! Lookups of idempotency keys, on their way to the disk and back.
//!
//! Every keyed payment waits for a lookup, so lookups have a lane to themselves. Status checks share
//! it, but get only part of its queue, and so are refused before payments are.
//!
//! A block leaves the window only when both a count of blocks and the clock say so. The count is too
//! low once the block interval has been raised, and the clocks can be wrong. The window's length is the
//! [ledger's](crate::policy), and the time is the [committee's](crate::committee_clock).

mod queue;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use kedge_ledger::{BucketMap, Height, ShardId, Timestamp};
use kedge_service::{
    Counter, DeepLookup, KeyLookup, KeyReport, Readiness, Refusal, Reply, RequestId, Status,
};
use kedge_shard::{Chain, Settings};

use self::queue::Queue;
use crate::{
    Lane,
    effect::Outlet,
    history::{History, Queries, SurvivingKeys},
    job::Outcome,
};

/// The most keys that wait for the lane. More are refused.
const MAX_WAITING_KEYS: usize = 1 << 18;
/// Status checks and deep lookups are refused once so many do.
const MAX_KEYS_BEFORE_A_CHECK: usize = 1 << 16;
/// A lookup that needs the object store is refused once so many keys wait for that.
const MAX_STORED_KEYS: usize = 256;
/// What a lookup counts as at least, since even one key takes a job and may take a read.
const LEAST_KEYS: usize = 16;
/// A block whose time is further in the future than this was stamped by a wrong clock.
const CLOCK_LEEWAY: Duration = Duration::from_hours(24);

pub(crate) struct KeyLookups {
    history: Arc<History>,
    first_homes: BucketMap,
    settings: Settings,
    /// There is none until it is known.
    window_hours: Option<u32>,
    counted_blocks: u64,
    /// The last block that is too old for the window by the clock.
    lapsed: Height,
    /// When the window began, as that was last dated.
    dated_from: Timestamp,
    is_dating: bool,
    waiting_keys: usize,
    stored_keys: usize,
    /// For the rows of the window, and for older ones.
    queues: [Queue; 2],
}

/// How far back a lookup searches.
#[derive(Clone, Copy)]
pub(crate) enum Depth {
    Window,
    Deep { since: Option<(ShardId, Height)> },
}

/// What the lane made of a lookup.
pub(crate) struct LookedUp {
    pub(crate) id: RequestId,
    weight: usize,
    lane: Lane,
    report: Result<KeyReport, Refusal>,
}

impl KeyLookups {
    pub(crate) fn new(history: Arc<History>, first_homes: BucketMap, settings: &Settings) -> Self {
        Self {
            history,
            first_homes,
            settings: *settings,
            window_hours: None,
            counted_blocks: settings.key_window_blocks(),
            lapsed: Height(0),
            dated_from: Timestamp(0),
            is_dating: false,
            waiting_keys: 0,
            stored_keys: 0,
            queues: [Lane::Keys, Lane::Query].map(Queue::new),
        }
    }

    /// Takes the ledger's window, and tells whether that has changed.
    pub(crate) fn set_window(&mut self, hours: u32) -> bool {
        if self.window_hours.replace(hours) == Some(hours) {
            return false;
        }
        self.settings.block.key_window_hours = hours;
        self.counted_blocks = self.settings.key_window_blocks();
        true
    }

    /// Finds out how far back the window reaches from `now`.
    pub(crate) fn date_window(&mut self, outlet: &mut Outlet, chain: &Chain, now: Timestamp) {
        let Some(hours) = self.window_hours else { return };
        if self.is_dating || !(1..chain.blocks_after(Height(0))).contains(&self.counted_blocks) {
            return;
        }
        self.is_dating = true;
        let length = Duration::from_hours(hours.into());
        let start = Timestamp(now.0.saturating_sub(length.as_micros() as u64));
        let window = start..=Timestamp(now.0.saturating_add(CLOCK_LEEWAY.as_micros() as u64));
        let has_gone_back = start < std::mem::replace(&mut self.dated_from, start);
        let blocks = if has_gone_back { Height(0) } else { self.lapsed }..=chain.archived();
        // A search from the first block may be long, and must not hold payments up.
        let lane = if *blocks.start() == Height(0) { Lane::Query } else { Lane::Keys };
        let history = self.history.clone();
        outlet.run(lane, move |_| Outcome::KeysLapsed(history.last_lapsed(blocks, window)));
    }

    pub(crate) fn handle_lapsed(&mut self, height: Height) {
        (self.lapsed, self.is_dating) = (height, false);
    }

    /// The last block that no lookup needs any more, by the count alone.
    pub(crate) fn last_uncounted(&self, chain: &Chain) -> u64 {
        last_unneeded(chain, self.counted_blocks)
    }

    /// The archived blocks of the window, by the count alone.
    pub(crate) fn counted_window(&self, chain: &Chain) -> RangeInclusive<u64> {
        let archived = chain.archived().0;
        archived.saturating_sub(self.counted_blocks).saturating_add(1)..=archived
    }

    fn window_blocks(&self, chain: &Chain) -> u64 {
        match self.counted_blocks {
            0 => 0,
            counted => counted.max(chain.blocks_after(self.lapsed.max(self.history.pruned()))),
        }
    }

    /// The last block that may be pruned. A key that was used on another shard needs its arrival here,
    /// and its bucket's adoption, so the whole window stays. Blocks up to `missing` are gone already.
    pub(crate) fn last_prunable(&self, chain: &Chain, missing: u64) -> u64 {
        if self.window_hours.is_none() {
            return 0;
        }
        let window_blocks = self.window_blocks(chain);
        let before_window = chain.archived().0.saturating_sub(window_blocks);
        before_window.max(missing).min(last_unneeded(chain, window_blocks))
    }

    pub(crate) fn start(
        &mut self,
        outlet: &mut Outlet,
        chain: &Chain,
        id: RequestId,
        lookup: KeyLookup,
        depth: Depth,
    ) {
        if self.window_hours.is_none() {
            return outlet.refuse(id, Refusal::NoMajority);
        }
        let window_blocks = self.window_blocks(chain);
        if window_blocks == 0 {
            return outlet.refuse(id, Refusal::Unsupported);
        }
        if chain.is_in_doubt() {
            return outlet.refuse(id, Refusal::CatchingUp);
        }
        if let Depth::Deep { since } = depth {
            let own = since.filter(|(shard, _)| *shard == chain.shard());
            if self.history.has_stored_keys_from(own.map_or(1, |(_, height)| height.0)) {
                return self.start_in_store(outlet, chain, id, DeepLookup { lookup, since });
            }
        }
        let is_check = lookup.fresh || matches!(depth, Depth::Deep { .. });
        let limit = if is_check { MAX_KEYS_BEFORE_A_CHECK } else { MAX_WAITING_KEYS };
        if self.waiting_keys >= limit {
            return outlet.refuse(id, Queries::REFUSAL);
        }
        let weight = lookup.keys.len().max(LEAST_KEYS);
        let search = match depth {
            Depth::Window => chain.search_keys(lookup, window_blocks),
            Depth::Deep { since } => chain.search_keys_deeply(DeepLookup { lookup, since }),
        };
        if let Some(report) = search.settled() {
            return outlet.reply(id, Reply::Keys(report.clone()));
        }
        self.waiting_keys += weight;
        // Rows from before the window may be slow to read, and must not hold payments up.
        let first_needed = chain.first_block_with_keys(window_blocks);
        let is_old = first_needed.is_some_and(|first| search.first_block() < first);
        let (history, first_homes) = (self.history.clone(), self.first_homes.clone());
        let queue = &mut self.queues[usize::from(is_old)];
        let lane = queue.lane;
        queue.push(outlet.now.moment, (id, weight), move || {
            let report = match depth {
                Depth::Window => search.finish(&SurvivingKeys(&history), &first_homes),
                Depth::Deep { .. } => search.finish(&*history, &first_homes),
            };
            LookedUp { id, weight, lane, report }
        });
    }

    /// Hands out the lookups that have been started, so that those of one turn share a job.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet) {
        for queue in &mut self.queues {
            self.waiting_keys -= queue.advance(outlet);
        }
    }

    /// These have a count of their own, so that a slow object store gets no other lookup refused.
    fn start_in_store(
        &mut self,
        outlet: &mut Outlet,
        chain: &Chain,
        id: RequestId,
        deep: DeepLookup,
    ) {
        if self.stored_keys >= MAX_STORED_KEYS {
            return outlet.refuse(id, Queries::REFUSAL);
        }
        let weight = deep.lookup.keys.len().max(LEAST_KEYS);
        self.stored_keys += weight;
        let (search, history) = (chain.search_keys_deeply(deep), self.history.reaching_store());
        let first_homes = self.first_homes.clone();
        outlet.run(Lane::StoreQuery, move |_| {
            let report = search.finish(&history, &first_homes);
            Outcome::LookedUp(vec![LookedUp { id, weight, lane: Lane::StoreQuery, report }])
        });
    }

    pub(crate) fn finish(&mut self, outlet: &mut Outlet, done: LookedUp) {
        let is_in_store = done.lane == Lane::StoreQuery;
        let waiting = if is_in_store { &mut self.stored_keys } else { &mut self.waiting_keys };
        *waiting -= done.weight;
        outlet.answer(done.id, done.report.map(Reply::Keys));
        self.queues.iter_mut().for_each(|queue| queue.handle_finished(done.lane));
    }

    /// The longest window that would reach no pruned block with keys.
    fn room_hours(&self, chain: &Chain) -> u32 {
        let pruned = self.history.pruned();
        if pruned.0 <= last_unneeded(chain, u64::MAX) {
            return u32::MAX;
        }
        self.settings.key_window_hours_within(chain.blocks_after(pruned))
    }

    /// A member that lacks keys of its window is not healthy, so a change of the window that is rolled
    /// out waits for it, while the others answer.
    pub(crate) fn report(&self, chain: &Chain, status: &mut Status) {
        status.gauges.set("key_lookups", self.waiting_keys as u64, MAX_WAITING_KEYS as u64);
        let first_keyed = chain.first_block_with_keys(self.window_blocks(chain));
        status.counters.add(Counter::FirstKeyBlock, first_keyed.unwrap_or(chain.sealed().next()).0);
        status.counters.add(Counter::KeyWindowRoomHours, self.room_hours(chain).into());
        if status.readiness != Readiness::Healthy || self.counted_blocks == 0 {
            return;
        }
        let pruned_blocks = self.history.pruned().0.saturating_sub(self.last_uncounted(chain));
        let absent_runs = self.history.absent_key_runs(self.counted_window(chain));
        let lost =
            first_keyed.and_then(|it| self.history.first_with_lost_keys(it.0..=chain.archived().0));
        if let Some(block) = lost {
            status.alarms.push(format!(
                "it lacks the keys of the lost block {block}, so it answers for no key; see \
                 docs/operating/retention.md#lost-keys"
            ));
        }
        let awaited = if pruned_blocks > 0 {
            status.alarms.push(format!(
                "its key window reaches {pruned_blocks} pruned blocks, so it refuses payments by \
                 key; see docs/operating/policy.md#a-longer-key-window"
            ));
            format!(
                "{pruned_blocks} pruned blocks to leave its key window; lower block.key_window_hours, \
                 and the window of `kedge policy`"
            )
        } else if absent_runs > 0 {
            format!(
                "{absent_runs} files of its key window from the object store, and room for them"
            )
        } else {
            return;
        };
        (status.readiness, status.waiting_for) = (Readiness::FillingHistory, Some(awaited));
    }
}

fn last_unneeded(chain: &Chain, window_blocks: u64) -> u64 {
    chain.first_block_with_keys(window_blocks).map_or(u64::MAX, |first| first.0.saturating_sub(1))
}
