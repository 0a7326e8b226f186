//! The oldest use of a key.

use kedge_ledger::{Height, Place, Record, ScopedKey};
use kedge_service::{Executed, FirstUses, Refusal};

use super::{Past, Records, Result};

impl Past<'_> {
    pub(super) fn first_uses(&self, asked: &FirstUses) -> Result<Vec<Option<Executed>>> {
        let FirstUses { scope, ref keys, mut since } = *asked;
        // Blocks from before the bucket first came have none of its keys, and may be in the store.
        if since == Height(0)
            && let (shifts, gaps) = self.known_shifts(Some(scope.bucket()), since)?
            && let Some(&(came, shift)) = shifts.first()
            && shift.after.shard == self.shard()
            && gaps.is_empty()
        {
            since = came;
        }
        let keys = Vec::from_iter(keys.iter().map(|&key| ScopedKey { scope, key }));
        let mut places = self.history.first_uses(&keys, since..=self.view.archived)?;
        let recent = self.view.blocks.iter().map(Records::of).chain([self.open()]);
        for Records { height, records, .. } in recent.filter(|block| block.height >= since) {
            for (index, record) in (0..).zip(records) {
                if let Record::Requested(used) = record
                    && used.id.scope == scope
                {
                    for (&key, place) in keys.iter().zip(&mut places) {
                        if used.keys().any(|it| it == key) {
                            place.get_or_insert(Place { height, index });
                        }
                    }
                }
            }
        }
        let request_at = |Place { height, index }| {
            self.requests(height, &[index])?.remove(0).ok_or(Refusal::HistoryIncomplete)
        };
        places.into_iter().map(|place| place.map(request_at).transpose()).collect()
    }
}
