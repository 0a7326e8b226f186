//! What the rows of a backup say of one idempotency key.
//!
//! An entry that travels uses its key on its first shard, and is decided on another. So it has a row in
//! each shard's list, and a restore puts them together by the block that the entry set out from.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{EntryId, Height, ShardId};
use kedge_service::Usage;
use kedge_teller::Effect;
use kedge_teller_server::OldKey;

use super::rows::Row;

/// Something that is known of one use of a key by an entry that travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Journey {
    /// It has the usage of a departure.
    pub(super) key: OldKey,
    first_block: (ShardId, Height),
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    SetOut,
    /// With the effect of the decision.
    Decided(OldKey),
    /// The restore gives back all that it has debited, so a resend may run it again.
    Undone,
}

impl Journey {
    pub(super) fn of(id: EntryId, stage: Stage) -> Self {
        Self { key: OldKey::new(id.key, Usage::SetOut), first_block: id.origin.block(), stage }
    }

    /// What a `row` of `block` says of an entry that travels, if it is about one. It has been `judged` so.
    pub(super) fn in_row(block: (ShardId, Height), row: Row, judged: OldKey) -> Option<Self> {
        let key = judged.with(Usage::SetOut);
        let (first_block, stage) = match row {
            Row::Key(listed) if listed == key => (block, Stage::SetOut),
            Row::Decision(_, first_block) => (first_block, Stage::Decided(judged)),
            _ => return None,
        };
        Some(Self { key, first_block, stage })
    }
}

/// The row for the entries that have travelled with one key, given all that is `known` of them, in order.
///
/// The newest counts, since the key of any other had lapsed. Blocks of two shards have no order, so if their
/// entries ended differently, the outcome is unknown. An entry that is known only by its decision had set out
/// before the keys that are listed.
pub(super) fn sum_of_entries(known: &[Journey]) -> Option<OldKey> {
    let unknown = known.first()?.key;
    let mut newest = BTreeMap::new();
    for entry in known.chunk_by(|one, next| one.first_block == next.first_block) {
        let has = |stage| entry.iter().any(|it| it.stage == stage);
        let decision =
            |it: &Journey| if let Stage::Decided(key) = it.stage { Some(key.0) } else { None };
        let (shard, _) = entry[0].first_block;
        if has(Stage::Undone) {
            newest.insert(shard, None);
        } else if has(Stage::SetOut) {
            let decided = sum(&Vec::from_iter(entry.iter().filter_map(decision)));
            newest.insert(shard, decided.or(Some(unknown)));
        }
    }
    newest.into_values().reduce(|one, other| if one == other { one } else { Some(unknown) })?
}

/// The one row for all `rows` of a key. A key can be used again after its window, and the row must be true
/// of whichever use its caller means.
pub(super) fn sum(rows: &[[u8; 16]]) -> Option<OldKey> {
    let key = OldKey(*rows.first()?);
    if key.is_of_loss() {
        return Some(key);
    }
    let effects = rows.iter().filter_map(|&it| OldKey(it).effect());
    effects.reduce(Effect::common).map(|it| key.having(it))
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Origin, Record, Sequence, Stay, StayEnd, Ticket,
        testing::{key, shard},
    };

    use super::{Effect::*, *};
    use crate::backup::rows::Tracer;

    const DECLINED: StayEnd = StayEnd::Declined { step: 1, why: kedge_ledger::Decline::Frozen };

    fn entry(first_shard: u64, height: u64) -> EntryId {
        let origin = Origin { shard: shard(first_shard), height: Height(height), index: 1 };
        EntryId { key: key(1, "k"), origin }
    }

    fn set_out(id: EntryId) -> Journey {
        let key = OldKey::new(id.key, Usage::SetOut);
        Journey::in_row(id.origin.block(), Row::Key(key), key).unwrap()
    }

    /// As another shard's list has it.
    fn decided(id: EntryId, end: StayEnd) -> Journey {
        let ticket = Ticket { source: shard(0), destination: shard(2), sequence: Sequence(0) };
        let mut rows = Vec::new();
        let stay = Record::Stayed(Stay { id, arrival: Some(ticket), end, records: 0 });
        Tracer::default().take((&stay, Default::default()), &mut rows);
        let rows: Vec<Row> = borsh::from_slice(&borsh::to_vec(&rows).unwrap()).unwrap();
        let [row @ Row::Decision(key, _)] = rows[..] else { panic!("{rows:?}") };
        Journey::in_row((shard(2), Height(77)), row, key).unwrap()
    }

    fn told(known: &[Journey]) -> Option<Effect> {
        let mut known = known.to_vec();
        known.sort();
        sum_of_entries(&known).map(|it| it.effect().unwrap())
    }

    #[test]
    fn an_entry_has_the_outcome_of_its_decision_and_none_without_one() {
        let id = entry(0, 5);
        assert_eq!(told(&[set_out(id), decided(id, DECLINED)]), Some(NoEffect));
        assert_eq!(told(&[set_out(id), decided(id, StayEnd::Done)]), Some(CarriedOut));
        assert_eq!(told(&[set_out(id)]), Some(Unknown));
        assert_eq!(told(&[set_out(id), Journey::of(id, Stage::Undone)]), None);
        assert_eq!(told(&[decided(id, DECLINED)]), None);
    }

    #[test]
    fn no_entry_has_the_decision_of_another_with_its_key() {
        let (old, new, moved) = (entry(0, 5), entry(0, 9), entry(1, 2));
        for end in [StayEnd::Done, DECLINED] {
            for earlier in [&[decided(old, end)][..], &[set_out(old), decided(old, end)]] {
                let after = |later: &[Journey]| told(&[earlier, &[set_out(new)], later].concat());
                assert_eq!(after(&[]), Some(Unknown));
                assert_eq!(after(&[decided(new, DECLINED)]), Some(NoEffect));
                assert_eq!(after(&[decided(new, StayEnd::Done)]), Some(CarriedOut));
                assert_eq!(after(&[Journey::of(new, Stage::Undone)]), None);
            }
        }
        let apart =
            [set_out(old), decided(old, StayEnd::Done), set_out(moved), decided(moved, DECLINED)];
        assert_eq!(told(&apart), Some(Unknown));
    }

    #[test]
    fn a_key_with_other_uses_has_only_the_effect_that_is_true_of_all() {
        let key = OldKey::new(key(1, "k"), Usage::Done);
        for (uses, expected) in [
            ([Paid, Paid], Paid),
            ([Paid, Returned], CarriedOut),
            ([Paid, NoEffect], Unknown),
            ([NoEffect, CarriedOut], Unknown),
            ([NoEffect, Unknown], Unknown),
        ] {
            assert_eq!(sum(&uses.map(|it| key.having(it).0)), Some(key.having(expected)));
        }
        assert_eq!(sum(&[OldKey::UNLISTED.0]), Some(OldKey::UNLISTED));
    }
}
