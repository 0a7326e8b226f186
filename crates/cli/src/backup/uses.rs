//! What the rows of a backup say of one idempotency key.
//!
//! An entry that travels uses its key on its first shard, and is decided on another. So it has a row in
//! each shard's list, and a restore puts them together.

use kedge_service::Usage;
use kedge_teller::Effect;
use kedge_teller_server::OldKey;

/// The one row for all `rows` of a key, unless they are only decisions. An entry whose decision is not
/// among them stays [`Usage::SetOut`]. A key can be used again after its window, and a caller repeats
/// what had no effect, so the use that is likeliest to have been carried out counts.
pub(super) fn sum(rows: &[[u8; 16]]) -> Option<OldKey> {
    let key = OldKey(*rows.first()?);
    if key.is_of_loss() {
        return Some(key);
    }
    let has = |usage| rows.contains(&key.with(usage).0);
    let has_effect = |effect| rows.contains(&key.having(effect).0);
    let is_judged =
        [Effect::Paid, Effect::PartlyReturned, Effect::Returned].into_iter().any(has_effect);
    let travelled = has(Usage::SetOut).then(|| {
        match (has(Usage::DoneOnArrival), has(Usage::DeclinedOnArrival)) {
            (true, _) => Effect::CarriedOut,
            (false, true) => Effect::NoEffect,
            (false, false) => Effect::Unknown,
        }
    });
    let counts = |effect| match effect {
        // That row is the entry's departure, and its decision has a row of its own.
        Effect::Unknown => travelled == Some(effect) && !is_judged,
        _ => travelled == Some(effect) || has_effect(effect),
    };
    Effect::BY_PRECEDENCE.into_iter().find(|&it| counts(it)).map(|effect| key.having(effect))
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::key;

    use super::{Usage::*, *};

    #[test]
    fn an_entry_has_the_outcome_of_its_decision_and_none_without_one() {
        let key = OldKey::new(key(1, "k"), SetOut);
        for (uses, expected) in [
            (&[SetOut, DeclinedOnArrival][..], Some(Spent)),
            (&[SetOut, DoneOnArrival], Some(Done)),
            (&[SetOut], Some(SetOut)),
            (&[Spent, SetOut], Some(SetOut)),
            (&[SetOut, DeclinedOnArrival, DoneOnArrival], Some(Done)),
            (&[SetOut, DeclinedOnArrival, Done], Some(Done)),
            (&[Spent, Done], Some(Done)),
            (&[Spent, DoneOnArrival], Some(Spent)),
            (&[DeclinedOnArrival], None),
        ] {
            let rows = Vec::from_iter(uses.iter().map(|&it| key.with(it).0));
            assert_eq!(sum(&rows), expected.map(|it| key.with(it)), "{uses:?}");
        }
        assert_eq!(sum(&[OldKey::UNLISTED.0]), Some(OldKey::UNLISTED));
    }
}
