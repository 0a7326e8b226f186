//! Holds what the tellers' callers were told against the shards' feeds.

use kedge_ledger::{Currency, Decline, KeyedRequest, Leg, Order, Outcome, Record, ScopedKey, Step};
use kedge_service::{Arrival, Recorded};
use kedge_teller::{Content, LegStatus, Payment, Payout, Status, Transfer, TransferId};

use super::{
    Tellers,
    callers::{Story, Told, reference_of},
    count_events,
};
use crate::{
    coverage::Path,
    oracle::{Check, UsedKeys, require},
    world::World,
};

/// What the feeds hold of one key.
#[derive(Debug)]
struct Truth<'a> {
    request: &'a KeyedRequest,
    outcome: Outcome,
    /// Its `Requested` record.
    recorded: Recorded,
    /// Each debit, and where its money ended up.
    legs: Vec<(Record, LegStatus)>,
}

impl Tellers {
    /// Each key has been paid once at most, and every answer about it is true.
    pub(crate) fn judge(&self, world: &mut World, records: &[Record], used: &UsedKeys) -> Check {
        self.running.values().for_each(|teller| count_events(world, teller));
        self.market.judge(world, records, used)?;
        for (&id, story) in &self.callers.stories {
            let legs = legs_of(id, records);
            let Some(&(ref request, recorded)) = used.get(&id) else {
                let is_untold = story.outcomes.is_empty() && story.reused.is_empty();
                require!(is_untold, "keys", "{id} is unused, and is called used: {story:?}");
                require!(legs.is_empty(), "keys", "{id} is unused, and has debits: {legs:?}");
                continue;
            };
            let outcome = recorded.record.requested().expect("it has used a key").outcome;
            Truth { request, outcome, recorded, legs }.judge(story)?;
            paths_of(outcome).iter().for_each(|&path| world.paths.count(path));
            world.paths.add(Path::KeysReused, story.reused.len() as u64);
        }
        Ok(())
    }
}

impl Truth<'_> {
    fn judge(&self, story: &Story) -> Check {
        let id = self.request.id;
        let debits = if let Outcome::Done { records } = self.outcome { records } else { 0 };
        require!(self.legs.len() == usize::from(debits), "keys", "{id} has stray debits: {self:?}");
        require!(story.may_be_used, "refusals", "{id} is used, and every write of it was refused");
        let firsts = story.outcomes.iter().filter(|it| it.sent.is_some() && !it.transfer.replayed);
        require!(firsts.count() <= 1, "keys", "a replay of {id} is not told so: {story:?}");

        // Any content is told of a cancellation. Otherwise all but the winner must be refused.
        let is_cancelled = self.request.steps.is_empty();
        let is_welcome = |sent: usize| is_cancelled || self.asks_for(&story.contents[sent]);
        let is_asked_for = (0..story.contents.len()).any(is_welcome);
        require!(is_asked_for, "keys", "no caller asked for {:?}", self.request);
        let is_misused = !story.reused.iter().copied().any(is_welcome);
        require!(is_misused, "keys", "{id} is falsely called reused: {story:?}");
        for told in &story.outcomes {
            let is_own = told.sent.is_none_or(is_welcome);
            require!(is_own, "keys", "a caller is given the outcome of other content: {story:?}");
            require!(self.bears_out(&told.transfer), "keys", "{told:?} is told of {self:?}");
            require!(!self.is_early(told), "P2", "not yet anchored: {told:?} is told of {self:?}");
        }
        Ok(())
    }

    fn asks_for(&self, payment: &Payment<Vec<Payout>>) -> bool {
        let step = |&Payout { to: payee, amount, reference }: &Payout| {
            let (payer, currency) = (payment.from, Currency::FIRST);
            Step::Pay(Leg { payer, payee, currency, amount, reference })
        };
        self.has_content(payment.legs.iter().map(step), &payment.metadata)
            && self.request.deadline == payment.deadline
    }

    fn has_content(&self, steps: impl Iterator<Item = Step>, metadata: &[u8]) -> bool {
        steps.eq(self.request.steps.iter().copied()) && self.request.metadata == metadata
    }

    fn bears_out(&self, told: &Transfer) -> bool {
        let first = self.legs.first().and_then(|(debit, _)| debit.order());
        let name = first.map_or(TransferId::Key(self.request.id), |it| TransferId::Nonce(it.id()));
        let is_true = |(&told, &(_, end))| told == end || told == LegStatus::InFlight;
        let is_own =
            |it: &Content| self.has_content(it.legs().copied().map(Step::Pay), &it.metadata);
        (told.id, told.legs.len()) == (name, self.legs.len())
            && told.status == self.status(&told.legs)
            && told.legs.iter().zip(&self.legs).all(is_true)
            && told.content.as_ref().is_none_or(is_own)
    }

    /// The status that goes with `legs`.
    fn status(&self, legs: &[LegStatus]) -> Status {
        match self.outcome {
            Outcome::Declined { step, why } => Status::Declined { leg: step, reason: why },
            Outcome::Done { records: 0 } => Status::Cancelled,
            _ if legs.contains(&LegStatus::InFlight) => Status::InFlight,
            _ if !legs.contains(&LegStatus::Returned) => Status::Credited,
            _ if !legs.contains(&LegStatus::Credited) => Status::Returned,
            _ => Status::PartlyReturned,
        }
    }

    /// Nothing is final, and no receipt arrives, before the request's block is anchored.
    fn is_early(&self, Told { transfer, anchored, .. }: &Told) -> bool {
        let has_arrived = |(&told, (debit, _)): (&LegStatus, &(Record, _))| {
            matches!(debit, Record::Sent(..)) && told != LegStatus::InFlight
        };
        (transfer.is_final || transfer.legs.iter().zip(&self.legs).any(has_arrived))
            && anchored.get(self.recorded.shard.index()) < Some(&self.recorded.place.height)
    }
}

/// Each debit with the reference of `id`, and where its money ended up.
pub(super) fn legs_of(id: ScopedKey, records: &[Record]) -> Vec<(Record, LegStatus)> {
    let leg = |record: &Record| {
        let debit = match record.order()? {
            Order::Pay(debit) if debit.reference == reference_of(id) => debit,
            _ => return None,
        };
        let is_returned = records.iter().any(|it| {
            matches!(it, Record::Received(receipt, ..) if receipt.transfer().id() == debit.id())
                && Arrival::of(it) == Some(Arrival::Returned)
                || matches!(it, Record::Resolved(leg, kedge_ledger::Delivery::Refunded) if leg.id() == debit.id())
        });
        Some((*record, if is_returned { LegStatus::Returned } else { LegStatus::Credited }))
    };
    records.iter().filter_map(leg).collect()
}

fn paths_of(outcome: Outcome) -> &'static [Path] {
    match outcome {
        Outcome::Done { records: 0 } => &[Path::KeysCancelled],
        Outcome::Done { records: 1 } => &[Path::KeysPaid],
        Outcome::Done { .. } => &[Path::KeysPaid, Path::SplitsPaid],
        Outcome::Declined { why: Decline::Expired, .. } => &[Path::KeysExpired],
        Outcome::Declined { step: 1.., .. } => &[Path::SplitsUndone],
        Outcome::Declined { .. } => &[],
    }
}
