//! Telling from a backup's [rows](super::rows) whether each key's request was paid, or came back.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{BucketId, Epoch, Height, OrderId, ShardId, Timestamp, Transfer};
use kedge_service::Usage;
use kedge_teller::Effect;
use kedge_teller_server::OldKey;

use super::rows::{Note, Row, Way};

/// What the notes of all lists say.
#[derive(Default)]
pub(super) struct Returns {
    came_back: BTreeMap<OrderId, Transfer>,
    /// The last block of each shard up to which a return may have been missed.
    unread: BTreeMap<ShardId, Height>,
    left: BTreeSet<(BucketId, Epoch)>,
    adopted: BTreeMap<(BucketId, Epoch), (ShardId, Height)>,
    /// The time from which every shard's list goes on, if that is known.
    listed_since: Option<Timestamp>,
}

impl Returns {
    pub(super) fn new(listed_since: Option<Timestamp>) -> Self {
        Self { listed_since, ..Self::default() }
    }

    pub(super) fn take(&mut self, (shard, height): (ShardId, Height), note: Note) {
        match note {
            Note::CameBack(leg) => _ = self.came_back.insert(leg.id(), leg),
            Note::Left(bucket, epoch) => _ = self.left.insert((bucket, epoch)),
            Note::Adopted(bucket, epoch) => {
                _ = self.adopted.insert((bucket, epoch), (shard, height))
            }
            Note::Dated(_) | Note::Remade(..) => {}
            Note::Unread => {
                let last = self.unread.entry(shard).or_default();
                *last = height.max(*last);
            }
        }
    }

    /// Whether a list would have the return of a leg that the block at `place` sent on its `way`.
    ///
    /// A forwarded leg comes back on other shards, whose lists may not go as far back as its `time`.
    fn would_show(
        &self,
        (leg, way): (OrderId, Way),
        place: (ShardId, Height),
        time: Timestamp,
    ) -> bool {
        let is_read_from = |&(shard, height): &(ShardId, Height)| {
            self.unread.get(&shard).is_none_or(|&it| it < height)
        };
        let bucket = leg.payer.bucket();
        let mut moves = self.left.range((bucket, Epoch(0))..).take_while(|it| it.0 == bucket);
        let is_followed = moves.all(|it| self.adopted.get(it).is_some_and(is_read_from));
        match way {
            Way::Settled => true,
            Way::Sent => is_followed && is_read_from(&place),
            Way::Forwarded => {
                is_followed
                    && self.unread.is_empty()
                    && self.listed_since.is_some_and(|it| it <= time)
            }
        }
    }
}

/// Takes each list's rows in order.
pub(super) struct Judge {
    returns: Returns,
    /// Those of the request whose key is yet to come, and whether each would be seen to come back.
    legs: Vec<(OrderId, bool)>,
    last: Effect,
    /// That of the last [`Note::Dated`].
    time: Timestamp,
    /// The legs that had come back by the backup, of requests that otherwise stand.
    pub(super) owed: BTreeMap<OrderId, Transfer>,
    /// The legs that the restore itself has given back or reversed.
    unpaid: BTreeSet<OrderId>,
}

impl Judge {
    pub(super) fn new(returns: Returns, unpaid: BTreeSet<OrderId>) -> Self {
        Self {
            returns,
            legs: Vec::new(),
            last: Effect::Unknown,
            time: Timestamp(0),
            owed: BTreeMap::new(),
            unpaid,
        }
    }

    /// What `row`, which is of the block at `place`, adds to the old keys.
    pub(super) fn take(&mut self, place: (ShardId, Height), row: Row) -> Option<OldKey> {
        match row {
            Row::Leg(leg, way) => {
                self.legs.push((leg, self.returns.would_show((leg, way), place, self.time)))
            }
            Row::Key(key) | Row::Decision(key, _) if self.legs.is_empty() => {
                self.last = key.effect().unwrap_or(Effect::Unknown);
                return Some(key);
            }
            Row::Key(key) | Row::Decision(key, _) => {
                self.last = self.effect();
                self.legs.clear();
                debug_assert_eq!(key, key.with(Usage::Done));
                return Some(key.having(self.last));
            }
            Row::Alias(alias) => return Some(alias.having(self.last)),
            Row::Note(Note::Dated(time)) => self.time = time,
            Row::Note(_) => {}
        }
        None
    }

    fn effect(&mut self) -> Effect {
        let is_back = |leg| self.returns.came_back.contains_key(leg) || self.unpaid.contains(leg);
        let standing = Vec::from_iter(self.legs.iter().filter(|(leg, _)| !is_back(leg)));
        if standing.is_empty() {
            Effect::Returned
        } else if standing.len() < self.legs.len() {
            let earlier = self.legs.iter().filter(|(leg, _)| !self.unpaid.contains(leg));
            self.owed
                .extend(earlier.filter_map(|(leg, _)| self.returns.came_back.get_key_value(leg)));
            Effect::PartlyReturned
        } else if standing.iter().all(|(_, would_show)| *would_show) {
            Effect::Paid
        } else {
            Effect::CarriedOut
        }
    }
}

#[cfg(test)]
#[path = "effects_tests.rs"]
mod tests;
