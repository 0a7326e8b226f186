//! Checks what members say of keyed requests. `tellers` checks what callers are told.

use kedge_ledger::{
    Batch, KeyUse, Leg, Order, PublicKey, Record, ScopedKey, Signed, Step, Transfer,
};
use kedge_service::{BatchAnswer, Executed, Fate, KeyLookup, KeyReport, KeyStatus};

use super::{
    answers::{Judge, holds},
    model::Instant,
    order_key,
};

impl Judge<'_> {
    pub(super) fn batch(&self, batch: &Batch, answer: &BatchAnswer) -> Option<Instant> {
        let fates =
            batch.signed.body.requests.iter().zip(answer.ran.iter().flat_map(|it| &it.fates));
        latest(fates.map(|(request, fate)| match fate {
            Fate::Used { row, .. } => self.key_use(request.id, row),
            Fate::Unused(_) => Some(0),
        }))
    }

    pub(super) fn keys(&self, lookup: &KeyLookup, report: &KeyReport) -> Option<Instant> {
        let floor = if lookup.fresh { self.floor } else { 0 };
        let searched = &self.shard.feed[..self.shard.end_of(report.seen.height).max(floor)];
        let used = Vec::from_iter(searched.iter().filter_map(|it| Some(it.record.requested()?.id)));
        latest(lookup.keys.iter().zip(&report.keys).map(|(&(id, _), status)| match status {
            KeyStatus::Used(row) => self.key_use(id, row),
            KeyStatus::Unused { .. } => holds(!used.contains(&id)),
            KeyStatus::Elsewhere(_) | KeyStatus::NotYet => Some(0),
        }))
    }

    pub(super) fn executed(&self, found: &[Option<Executed>]) -> Option<Instant> {
        latest(found.iter().flatten().map(|it| {
            let at = self.shard.instant_of(it.place);
            let truth = self.shard.feed.get(at)?.record.requested()?;
            let own = self.shard.feed[at.checked_sub(it.records.len())?..at].iter();
            let is_true = (truth.id, truth.digest, truth.outcome)
                == (it.request.id, it.request.digest, it.outcome);
            (is_true && own.map(|recorded| &recorded.record).eq(&it.records)).then_some(at + 1)
        }))
    }

    fn key_use(&self, id: ScopedKey, row: &KeyUse) -> Option<Instant> {
        let records: Vec<Record> =
            self.shard.block(row.place.height).iter().map(|it| it.record).collect();
        let is_there = KeyUse::all(row.place.height, &records).any(|it| it == (id, *row));
        is_there.then(|| self.shard.instant_of(row.place) + 1)
    }
}

pub(super) fn legs_of(batch: &Batch) -> impl Iterator<Item = &Leg> {
    let steps = batch.signed.body.requests.iter().flat_map(|request| &request.steps);
    steps.filter_map(|step| if let Step::Pay(leg) = step { Some(leg) } else { None })
}

/// What `batch` may do, encoded as the oracle keeps what was signed and not refused.
pub(super) fn wishes_of(batch: &Batch) -> impl Iterator<Item = Vec<u8>> {
    let Signed { ref body, signer, .. } = *batch.signed;
    let legs = legs_of(batch).map(move |leg| leg_key(leg, signer));
    legs.chain([order_key(&Order::Cancel(body.lane), signer)])
}

/// The same for the leg that `order` would be, if it came of a request.
pub(super) fn wish_as_leg(order: &Order, signer: PublicKey) -> Option<Vec<u8>> {
    let Order::Pay(Transfer { payer, payee, currency, amount, reference, .. }) = *order else {
        return None;
    };
    Some(leg_key(&Leg { payer, payee, currency, amount, reference }, signer))
}

fn leg_key(leg: &Leg, signer: PublicKey) -> Vec<u8> {
    borsh::to_vec(&("leg", leg, signer)).expect("writing to memory cannot fail")
}

/// The instant that all the parts of an answer need, if all are true.
pub(super) fn latest(parts: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    parts.into_iter().try_fold(0, |latest, part| Some(part?.max(latest)))
}
