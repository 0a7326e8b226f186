//! When the members of 64 busy shards answer, and what they say.
//!
//! Seats 0 and 1 are beside the teller, and one of them leads. Seats 2 and 3 are 20 ms away, and seat 4 is 60.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::*;

pub(super) const SHARDS: usize = 64;
const ROUND_TRIPS_MS: [u64; SEATS] = [2, 2, 22, 22, 62];
/// The time between rounds for reads, and between rounds of the log. Each then takes a round trip.
const READ_GAP: Duration = ms(8);
const LOG_GAP: Duration = ms(16);
const ROUND_TRIP: Duration = ms(20);
const BLOCK: Duration = ms(500);
/// From a block's seal until it is final.
const PROVING: Duration = ms(600);
/// How much later a follower executes than its leader.
const LAG: Duration = ms(10);

pub(super) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
pub(super) struct Model {
    /// Each key's row, and when its batch arrived, was executed, and was final and credited.
    rows: FxHashMap<ScopedKey, (KeyUse, [Time; 3])>,
    /// When each receipt is credited, by destination and source.
    channels: Vec<[Vec<Time>; SHARDS]>,
    /// When each member is off its processor, in order.
    stalls: BTreeMap<NodeId, Vec<Range<Time>>>,
}

impl Model {
    pub(super) fn calm() -> Self {
        Self { channels: vec![[const { Vec::new() }; SHARDS]; SHARDS], ..Self::default() }
    }

    /// Each member loses a fifth of its time: up to 30 ms at once, and one time in fifty up to 400.
    pub(super) fn crowded(until: Time) -> Self {
        let (mut model, mut random) = (Self::calm(), ChaCha8Rng::seed_from_u64(2));
        for (shard, seat) in ShardId::first(SHARDS).flat_map(|it| Seat::ALL.map(|seat| (it, seat)))
        {
            let (stalls, mut end) =
                (model.stalls.entry(NodeId::Shard(shard, seat)).or_default(), Time::ZERO);
            while end < until {
                let start = end + random.random_range(ms(0)..ms(150));
                let longest = if random.random_ratio(1, 50) { ms(400) } else { ms(30) };
                end = start + random.random_range(ms(0)..longest);
                stalls.push(start..end);
            }
        }
        model
    }

    pub(super) fn one_way(&self, node: NodeId) -> Duration {
        ms(ROUND_TRIPS_MS[node.seat().unwrap().index()]) / 2
    }

    pub(super) fn awake_at(&self, node: NodeId, time: Time) -> Time {
        let stalls = self.stalls.get(&node).map_or(&[][..], Vec::as_slice);
        let next = stalls.get(stalls.partition_point(|it| it.end <= time));
        next.filter(|it| it.contains(&time)).map_or(time, |it| it.end)
    }

    /// When a payment's batch came to the leader, and when it was both final and credited.
    pub(super) fn times_of(&self, key: ScopedKey) -> (Time, Time) {
        let (_, [arrived, _, settled]) = self.rows[&key];
        (arrived, settled)
    }

    pub(super) fn ready_at(&self, now: Time, node: NodeId, request: &Request) -> Time {
        let NodeId::Shard(shard, seat) = node else { unreachable!() };
        let watched = |news: Time| match seat == leader_of(shard) {
            true => news.clamp(now, now + WATCH_TIMEOUT),
            false => now,
        };
        match *request {
            Request::Keys(KeyLookup { fresh: false, .. }) => now,
            Request::Bulk(Bulk::Watch { height: Some(height), .. }) => {
                watched(final_at(shard, height))
            }
            // Some teller's receipts arrive in every round.
            Request::Bulk(Bulk::Credits { since, waits: true }) => {
                watched(next(shard, Time::from_nanos(since), LOG_GAP))
            }
            _ => next(shard, now, READ_GAP) + ROUND_TRIP.max(ms(ROUND_TRIPS_MS[seat.index()] - 2)),
        }
    }

    pub(super) fn read(
        &self,
        now: Time,
        node: NodeId,
        request: &Request,
    ) -> Result<Reply, Refusal> {
        let NodeId::Shard(shard, seat) = node else { unreachable!() };
        let leads = seat == leader_of(shard);
        let now = if leads { now } else { now.saturating_sub(LAG) };
        let final_height = closed(shard, now.saturating_sub(PROVING));
        let credited = |source: ShardId, time| {
            self.channels[shard.index()][source.index()].partition_point(|&it| it <= time) as u64
        };
        Ok(match request {
            Request::Bulk(Bulk::Watch { .. } | Bulk::Credits { waits: true, .. }) if !leads => {
                return Err(Refusal::NotLeader(leader_of(shard)));
            }
            Request::Keys(lookup) => {
                let status = |(key, _): &(ScopedKey, _)| match self.rows.get(key) {
                    Some(&(row, [_, executed, _])) if executed <= now => KeyStatus::Used(row),
                    _ => UNUSED,
                };
                Reply::Keys(KeyReport {
                    seen: Seen { shard, rebuilds: 0, height: closed(shard, now) },
                    finality: Finality { height: final_height, ..Finality::default() },
                    keys: lookup.keys.iter().map(status).collect(),
                })
            }
            Request::Catalog(Catalog::Accounts(all)) => {
                let holder = |naming: &Naming| {
                    let Naming::Number(id) = *naming else { unreachable!() };
                    let account = Account::new(PublicKey([0; 32]), Amount(9));
                    Ok(Some(Holder { id, account, held: Amount::ZERO }))
                };
                Reply::Catalog(CatalogReply::Accounts(all.iter().map(holder).collect()))
            }
            Request::Bulk(Bulk::Watch { tickets, .. } | Bulk::Arrivals(tickets)) => {
                let arrival = |it: &Ticket| match it.sequence.0 < credited(it.source, now) {
                    true => Arrival::Credited,
                    false => Arrival::Pending,
                };
                let arrivals = tickets.iter().map(arrival).collect();
                Reply::Bulk(BulkReply::Progress { final_height, rebuilds: 0, arrivals })
            }
            &Request::Bulk(Bulk::Credits { since, .. }) => {
                let range = |source| {
                    let (sequences, exceptions) = (0..credited(source, now), Vec::new());
                    let has_grown = sequences.end > credited(source, Time::from_nanos(since));
                    has_grown.then_some(CreditedRange { source, sequences, exceptions })
                };
                let ranges = ShardId::first(SHARDS).filter_map(range).collect();
                let version = now.as_nanos() as u64;
                Reply::Bulk(BulkReply::Credits(CreditReport { rebuilds: 0, version, ranges }))
            }
            other => panic!("{other:?}"),
        })
    }

    /// Gives when the batch is answered, and how.
    pub(super) fn execute(
        &mut self,
        now: Time,
        node: NodeId,
        batch: &Requests,
    ) -> (Time, Result<Reply, Refusal>) {
        let NodeId::Shard(source, seat) = node else { unreachable!() };
        if seat != leader_of(source) {
            return (now, Err(Refusal::NotLeader(leader_of(source))));
        }
        let (height, executed) =
            (closed(source, now).next(), next(source, now, LOG_GAP) + ROUND_TRIP);
        let fate = |request: &KeyedRequest| {
            let payee = request.steps[0].payee().unwrap();
            let (destination, mut settled) = (shard(payee.get() % 64), final_at(source, height));
            let sent = (destination != source).then(|| {
                settled = next(destination, settled + ROUND_TRIP, LOG_GAP);
                let channel = &mut self.channels[destination.index()][source.index()];
                channel.push(settled);
                (destination, Sequence(channel.len() as u64 - 1))
            });
            let (place, first) =
                (Place { height, index: 1 }, Some(Debit { nonce: Nonce(0), sent }));
            let row = KeyUse { place, first, ..row_of(request) };
            assert!(self.rows.insert(request.id, (row, [now, executed, settled])).is_none());
            Fate::Used { row, later: Vec::new(), effects: None }
        };
        let fates = batch.requests.iter().map(fate).collect();
        let ran = Some(Ran { time: Timestamp(0), replayed: false, fates });
        (executed, Ok(Reply::Batch(BatchAnswer { next_nonce: batch.lane.nonce.next(), ran })))
    }
}

fn leader_of(shard: ShardId) -> Seat {
    Seat::ALL[shard.index() % 2]
}

/// Shards are out of step.
fn phase(shard: ShardId) -> Duration {
    BLOCK * shard.index() as u32 / SHARDS as u32
}

/// The first of a shard's rounds after `time`, if they are a `gap` apart.
fn next(shard: ShardId, time: Time, gap: Duration) -> Time {
    time + gap - Time::from_nanos(((time + phase(shard)).as_nanos() % gap.as_nanos()) as u64)
}

fn closed(shard: ShardId, time: Time) -> Height {
    Height(((time + phase(shard)).as_nanos() / BLOCK.as_nanos()) as u64)
}

fn final_at(shard: ShardId, height: Height) -> Time {
    BLOCK * height.0 as u32 + PROVING - phase(shard)
}
