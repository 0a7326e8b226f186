//! Checks what members say of keyed requests. `tellers` checks what callers are told.

use kedge_ledger::{
    Batch, Epoch, Height, Home, Input, KeyUse, KeyedRequest, Nonce, OrderId, Outcome, Place,
    Record, ScopedKey, ShardId, Step,
};
use kedge_service::{
    BatchAnswer, DeepLookup, Effects, Executed, Fate, Finality, KeyLookup, KeyReport, KeyStatus,
    Reply, Request,
};

use super::{
    Check, Oracle,
    answers::{Judge, holds},
    model::{Instant, Shard},
};

impl Oracle {
    /// A key that is called used is on three disks by now, and a block that is called final is anchored.
    pub(super) fn check_keyed_reply(
        &mut self,
        shard: ShardId,
        request: &Request,
        reply: &Reply,
    ) -> Check {
        match (request, reply) {
            (Request::Submit(input), Reply::Batch(BatchAnswer { ran: Some(ran), .. })) => {
                let Input::Requests(batch) = input.as_ref() else { return Ok(()) };
                let fates = batch.signed.body.requests.iter().zip(&ran.fates);
                let mut used = fates.filter(|(_, fate)| matches!(fate, Fate::Used { .. }));
                used.try_for_each(|(request, _)| self.logs.check_key(shard, request.id))
            }
            (
                Request::Keys(lookup) | Request::DeepKeys(DeepLookup { lookup, .. }),
                Reply::Keys(report),
            ) => {
                let statuses = lookup.keys.iter().zip(&report.keys);
                let mut used = statuses.filter(|(_, status)| matches!(status, KeyStatus::Used(_)));
                used.try_for_each(|(&(key, _), _)| self.logs.check_key(shard, key))?;
                self.anchors.check_final(shard, report.finality)
            }
            (_, Reply::Requests(found)) => found.iter().flatten().try_for_each(|it| {
                // An entry's later stay has used no key.
                if !matches!(
                    it.records[..],
                    [.., Record::Stayed(kedge_ledger::Stay { arrival: Some(_), .. })]
                ) {
                    self.logs.check_key(shard, it.request.id)?;
                }
                let Some(main_height) = it.anchored else { return Ok(()) };
                self.anchors.check_final(
                    shard,
                    Finality { height: it.place.height, main_height, rebuilds: 0 },
                )
            }),
            _ => Ok(()),
        }
    }
}

impl Judge<'_> {
    pub(super) fn batch(&self, batch: &Batch, answer: &BatchAnswer) -> Option<Instant> {
        let fates =
            batch.signed.body.requests.iter().zip(answer.ran.iter().flat_map(|it| &it.fates));
        latest(fates.map(|(request, fate)| match fate {
            Fate::Used { row, effects, .. } => {
                let is_true = |it: &Effects| self.left((request, row.place), &it.records, it.made);
                let is_plain = !matches!(row.outcome, Outcome::Done { .. })
                    || request.steps.iter().all(|step| matches!(step, Step::Pay(_)));
                self.key_use(request.id, row)
                    .filter(|_| effects.as_deref().map_or(is_plain, is_true))
            }
            Fate::Unused(_) => Some(0),
        }))
    }

    pub(super) fn keys(
        &self,
        lookup: &KeyLookup,
        since: Option<(ShardId, Height)>,
        report: &KeyReport,
    ) -> Option<Instant> {
        let since = since.filter(|it| it.0 == report.seen.shard).map(|it| it.1);
        let unsearched = since.map_or(0, |it| self.shard.end_of(it));
        let floor = if lookup.fresh { self.floor } else { 0 };
        let searched = &self.shard.feed[..self.shard.end_of(report.seen.height).max(floor)];
        // A use from an earlier stay is left to the question about that stay, which the lead comes to.
        let is_used = |id: ScopedKey, epoch, has_lead: bool| {
            let stay = self.shard.stay(id.scope.bucket(), epoch).filter(|_| has_lead);
            let records = searched.iter().skip(stay.map_or(0, |(start, _)| start));
            records.filter_map(|it| it.record.requested()).any(|it| it.keys().any(|key| key == id))
        };
        latest(lookup.keys.iter().zip(&report.keys).map(|(&(id, stay), status)| match *status {
            KeyStatus::Used(row) => self.key_use(id, &row),
            KeyStatus::Unused { epoch, earlier } => {
                let is_sound = self.is_sound_lead(id, (epoch, earlier), stay.is_some(), unsearched);
                holds(
                    !is_used(id, epoch, earlier.is_some())
                        && stay.is_none_or(|it| it == epoch)
                        && is_sound,
                )
            }
            KeyStatus::Elsewhere(home) => {
                holds(self.model.home(id.scope.bucket(), home.epoch) == Some(home.shard))
            }
            KeyStatus::NotYet => Some(0),
        }))
    }

    /// Whether the bucket was here in `epoch`, and came from `earlier`: no run outlasts a key's window.
    /// A member that is asked about a stay that `is_over` vouches for all of it. It need not say where
    /// the bucket came from if that was in the first records, up to the block that it was told to begin at,
    /// and no earlier home has used the key.
    fn is_sound_lead(
        &self,
        id: ScopedKey,
        (epoch, earlier): (Epoch, Option<Home>),
        is_over: bool,
        unsearched: Instant,
    ) -> bool {
        let bucket = id.scope.bucket();
        let Some((start, end)) = self.shard.stay(bucket, epoch) else { return false };
        let home = |epoch| Some(Home { shard: self.model.home(bucket, epoch)?, epoch });
        let is_unused = |end| {
            let mut requests =
                self.shard.feed[start..end].iter().filter_map(|it| it.record.requested());
            requests.all(|it| it.keys().all(|key| key != id))
        };
        let came_from = epoch.0.checked_sub(1).map(Epoch).and_then(home);
        (earlier == came_from
            || (earlier.is_none() && start <= unsearched && !self.was_used_before(id, epoch)))
            && (!is_over || end.is_some_and(is_unused))
    }

    fn was_used_before(&self, id: ScopedKey, epoch: Epoch) -> bool {
        let is_used_in = |shard: &Shard, epoch| {
            let Some((start, end)) = shard.stay(id.scope.bucket(), epoch) else { return false };
            let stay = &shard.feed[start..end.unwrap_or(shard.feed.len())];
            stay.iter()
                .filter_map(|it| it.record.requested())
                .any(|it| it.keys().any(|key| key == id))
        };
        let mut shards = self.model.shards().iter();
        shards.any(|shard| (0..epoch.0).any(|earlier| is_used_in(shard, Epoch(earlier))))
    }

    pub(super) fn executed(&self, found: &[Option<Executed>]) -> Option<Instant> {
        latest(found.iter().flatten().map(|it| {
            let at = self.shard.instant_of(it.place);
            if let Record::Stayed(stay) = self.shard.feed.get(at)?.record {
                let own = self.shard.feed[at - usize::from(stay.records)..=at].iter();
                let is_true =
                    it.request.id == stay.id.key && own.map(|it| &it.record).eq(&it.records);
                return is_true.then_some(at + 1);
            }
            let truth = self.shard.feed.get(at)?.record.requested()?;
            let is_true = (truth.id, truth.digest, truth.outcome)
                == (it.request.id, it.request.digest, it.outcome);
            (is_true && self.left((&it.request, it.place), &it.records, it.made)).then_some(at + 1)
        }))
    }

    /// Whether the request that ended at `place` left just these records, and made that account or hold.
    fn left(
        &self,
        (request, place): (&KeyedRequest, Place),
        records: &[Record],
        made: Option<OrderId>,
    ) -> bool {
        let end = self.shard.instant_of(place);
        let Some(requested) = self.shard.feed.get(end).and_then(|it| it.record.requested()) else {
            return false;
        };
        let count = if let Outcome::Done { records } = requested.outcome { records } else { 0 };
        let start = end - usize::from(count);
        let making = |at: Instant| {
            let payer = match self.shard.feed[at].record {
                Record::Opened(opening) | Record::OpenedIn(opening, _) => {
                    return Some(OrderId { payer: opening.account, nonce: Nonce(0) });
                }
                Record::Paid(transfer) => transfer.payee,
                _ => return None,
            };
            let hold = self.shard.account_at(payer, at + 1).filter(|it| it.terms.role.is_hold())?;
            // A hold that is paid into again is no new one.
            hold.live_hold(payer).filter(|id| id.nonce == hold.nonce)
        };
        self.shard.feed[start..end].iter().map(|it| &it.record).eq(records)
            && made
                == (start..end)
                    .find_map(making)
                    .filter(|_| request.steps.iter().any(Step::needs_slot))
    }

    fn key_use(&self, id: ScopedKey, row: &KeyUse) -> Option<Instant> {
        let records: Vec<Record> =
            self.shard.block(row.place.height).iter().map(|it| it.record).collect();
        let is_there = KeyUse::all(row.place.height, &records).any(|it| it == (id, *row));
        is_there.then(|| self.shard.instant_of(row.place) + 1)
    }
}

/// The instant that all the parts of an answer need, if all are true.
pub(super) fn latest(parts: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    parts.into_iter().try_fold(0, |latest, part| Some(part?.max(latest)))
}
