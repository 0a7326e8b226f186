//! The sections that were fetched last, and the debits in them.
//!
//! A receipt does not carry its request's metadata. Its debit came a second or two earlier in the
//! stream, and so is nearly always still here. Nothing depends on that but speed.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ahash::AHashMap;
use kedge_ledger::{OrderId, Place, ShardId};
use kedge_service::{Cause, Entry, Fact};

use crate::{event::Blocks, refunds::Checked};

/// A reader that keeps up has no use for anything older.
const LIFETIME: Duration = Duration::from_secs(20);
/// What a debit takes in its table, which may be less than half full.
const ORIGIN_BYTES: usize = 80;

/// The request that sent a payment, if one did, which of its legs that was, and where.
pub(crate) type Origin = (Option<Arc<Cause>>, u8, Blocks);

fn origin_in(section: &Checked, entry: &Entry) -> Option<Origin> {
    Some((entry.cause.clone(), entry.leg, section.blocks_of(entry)?))
}

struct Stay {
    key: (ShardId, Place),
    since: Duration,
    size_bytes: usize,
}

pub(crate) struct Cache {
    sections: AHashMap<(ShardId, Place), Arc<Checked>>,
    /// Each debit's section, and its position among the entries.
    origins: AHashMap<OrderId, (Arc<Checked>, usize)>,
    /// Oldest first.
    stays: VecDeque<Stay>,
    size_bytes: usize,
    limit_bytes: usize,
}

impl Cache {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        let (sections, origins, stays) = Default::default();
        Self { sections, origins, stays, size_bytes: 0, limit_bytes }
    }

    pub(crate) fn section(&self, shard: ShardId, start: Place) -> Option<&Arc<Checked>> {
        self.sections.get(&(shard, start))
    }

    pub(crate) fn origin(&self, id: OrderId) -> Option<Origin> {
        let (section, at) = self.origins.get(&id)?;
        origin_in(section, &section.entries[*at])
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Adds a section, and drops the oldest until the rest are within the limits.
    pub(crate) fn add(&mut self, shard: ShardId, section: Arc<Checked>, now: Duration) {
        let key = (shard, section.start);
        if !self.sections.contains_key(&key) {
            let mut size_bytes = section.size_bytes();
            for (id, at) in debits(&section) {
                self.origins.insert(id, (section.clone(), at));
                size_bytes += ORIGIN_BYTES;
            }
            self.size_bytes += size_bytes;
            self.stays.push_back(Stay { key, since: now, size_bytes });
            self.sections.insert(key, section);
        }
        while let Some(oldest) = self.stays.pop_front_if(|oldest| {
            self.size_bytes > self.limit_bytes || oldest.since + LIFETIME < now
        }) {
            self.size_bytes -= oldest.size_bytes;
            self.remove(oldest.key);
        }
    }

    /// Drops a section that may be false, so that it is asked for again.
    pub(crate) fn remove(&mut self, key: (ShardId, Place)) {
        if let Some(section) = self.sections.remove(&key) {
            debits(&section).for_each(|(id, _)| _ = self.origins.remove(&id));
        }
    }
}

fn debits(section: &Checked) -> impl Iterator<Item = (OrderId, usize)> {
    section.entries.iter().enumerate().filter_map(|(at, entry)| match entry.fact {
        Fact::Sent(transfer) => Some((transfer.id(), at)),
        _ => None,
    })
}
