//! What the rows of a backup say of one idempotency key.
//!
//! An entry that travels uses its key on its first shard, and is decided on another. So it has a row in
//! each shard's list, and a restore puts them together.

use kedge_service::Usage;
use kedge_teller_server::OldKey;

/// The one row for all `rows` of a key, unless they are only decisions. An entry whose decision is not
/// among them stays [`Usage::SetOut`]. A key can be used again after its window, and a caller repeats
/// what had no effect, so the use that is likeliest to have been carried out counts.
pub(super) fn sum(rows: &[[u8; 16]]) -> Option<OldKey> {
    let key = OldKey(*rows.first()?);
    let has = |usage| rows.contains(&key.with(usage).0);
    let travelled = has(Usage::SetOut).then(|| {
        match (has(Usage::DoneOnArrival), has(Usage::DeclinedOnArrival)) {
            (true, _) => Usage::Done,
            (false, true) => Usage::Spent,
            (false, false) => Usage::SetOut,
        }
    });
    let stayed = |usage| has(usage).then_some(usage);
    stayed(Usage::Done).or(travelled).or(stayed(Usage::Spent)).map(|usage| key.with(usage))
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
