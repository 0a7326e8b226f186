//! What a lookup of idempotency keys needs of the archived blocks. It reads each of them.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kedge_ledger::{Height, KeyUse, Record, ScopedKey};
use kedge_service::Refusal;
use kedge_shard::{Adoption, KeyArchive};

use super::History;

impl KeyArchive for History {
    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal> {
        let mut found = BTreeMap::from_iter(keys.iter().map(|&key| (key, None)));
        self.scan(blocks, |height, records| {
            for (key, row) in KeyUse::all(height, records) {
                found.entry(key).and_modify(|it| *it = Some(row));
            }
        })?;
        Ok(keys.iter().map(|key| found[key]).collect())
    }

    fn adoptions(&self, blocks: RangeInclusive<Height>) -> Result<Vec<Adoption>, Refusal> {
        let mut adoptions = Vec::new();
        self.scan(blocks, |_, records| {
            for record in records {
                if let Record::Adopted(hand_over, ticket) = record {
                    adoptions.push((hand_over.bucket, hand_over.epoch, ticket.source));
                }
            }
        })?;
        Ok(adoptions)
    }
}

impl History {
    fn scan(
        &self,
        blocks: RangeInclusive<Height>,
        mut visit: impl FnMut(Height, &[Record]),
    ) -> Result<(), Refusal> {
        for height in (blocks.start().0..=blocks.end().0).map(Height) {
            let anchored = self.block(height).map_err(|_| Refusal::HistoryIncomplete)?;
            visit(height, &anchored.block.records);
        }
        Ok(())
    }
}
