//! The packs that questions have lately fetched from the object store, and which to fetch next.
//!
//! A read costs two round trips however many packs it takes. So a question that is seen to walk from
//! block to block gets several at once.

use std::collections::VecDeque;

use kedge_store::{Part, Spot};

use crate::stored::Records;

/// A cut needs two packs of the main shard's, so those stay whatever their size.
const LEAST_KEPT: usize = 2;
/// More stay within these bounds, which leave room for three walks at once.
const MOST_KEPT: usize = 4 * MOST_AHEAD;
const KEPT_BYTES: usize = 4 * AHEAD_BYTES;
/// A walk reads so far ahead at first, and so far once it has used all of that. Neither takes more
/// than the bytes below, if the next blocks are as large as the last.
const FIRST_AHEAD: usize = 32;
const MOST_AHEAD: usize = 256;
const AHEAD_BYTES: usize = 8 << 20;

/// The newest come first. All have passed their checks.
#[derive(Default)]
pub(super) struct Fetched(VecDeque<Pack>);

struct Pack {
    /// The slot and the parts of each record.
    records: Vec<(u64, Vec<Vec<u8>>)>,
    size_bytes: usize,
}

impl Fetched {
    pub(super) fn part(&self, Spot { height: slot, part }: Spot) -> Option<Part> {
        let parts = self.0.iter().find_map(|pack| pack.parts_of(slot))?;
        let bytes = parts.get(part as usize)?.clone();
        Some(Part { bytes, is_last: part as usize + 1 == parts.len() })
    }

    /// The blocks that a walk will need after `height`, if one of its neighbours shows that there is a walk.
    pub(super) fn ahead_of(&self, height: u64) -> Vec<u64> {
        let onwards = |step: i64| {
            let behind = (1..=FIRST_AHEAD as i64).map_while(|it| {
                let slot = height.checked_sub_signed(step.saturating_mul(it))?;
                Some(self.0.iter().find(|it| it.parts_of(slot).is_some())?.size_bytes)
            });
            let most = if behind.clone().count() < FIRST_AHEAD { FIRST_AHEAD } else { MOST_AHEAD };
            let count = (AHEAD_BYTES / behind.max()?.max(1)).min(most) as i64;
            Some((1..count).map_while(move |it| height.checked_add_signed(step.saturating_mul(it))))
        };
        let ahead = [-1, 1].into_iter().find_map(onwards).into_iter().flatten();
        ahead.filter(|&slot| self.0.iter().all(|it| it.parts_of(slot).is_none())).collect()
    }

    pub(super) fn add(&mut self, records: &Records) {
        let records = Vec::from_iter(records.iter().map(|it| (it.slot(), it.parts())));
        let size_bytes = records.iter().flat_map(|(_, parts)| parts).map(Vec::len).sum();
        self.0.push_front(Pack { records, size_bytes });
        let fitting = self.0.iter().scan(KEPT_BYTES, |room, pack| {
            *room = room.checked_sub(pack.size_bytes)?;
            Some(())
        });
        self.0.truncate(fitting.count().clamp(LEAST_KEPT, MOST_KEPT));
    }
}

impl Pack {
    fn parts_of(&self, slot: u64) -> Option<&[Vec<u8>]> {
        self.records.iter().find(|(own, _)| *own == slot).map(|(_, parts)| &parts[..])
    }
}
