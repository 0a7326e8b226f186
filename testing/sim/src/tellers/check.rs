//! Holds what the tellers' callers were told against the shards' feeds.

use kedge_ledger::{Order, Outcome, Record, ScopedKey};
use kedge_service::{Arrival, Recorded};
use kedge_teller::{LegStatus, Payout, Status, Transfer, TransferId};

use super::{
    Tellers,
    callers::{Story, reference_of},
    count_events,
};
use crate::{
    coverage::Path,
    oracle::{Check, require},
    world::World,
};

/// What the feeds hold of one key.
#[derive(Debug)]
struct Truth {
    outcomes: Vec<Outcome>,
    /// Each debit, and where its money ended up.
    legs: Vec<(kedge_ledger::Transfer, LegStatus)>,
}

impl Tellers {
    /// Each key has been paid once at most, and every answer about it is true.
    pub(crate) fn judge(&self, world: &mut World, feeds: &[Vec<Recorded>]) -> Check {
        self.running.values().for_each(|teller| count_events(world, teller));
        let records = Vec::from_iter(feeds.iter().flatten().map(|recorded| recorded.record));
        for (&id, story) in &self.callers.stories {
            let truth = Truth::of(id, &records);
            world.paths.add(Path::KeysPaid, (!truth.legs.is_empty()).into());
            truth.judge(id, story)?;
        }
        Ok(())
    }
}

impl Truth {
    fn of(id: ScopedKey, records: &[Record]) -> Self {
        let outcome = |record: &Record| match record {
            Record::Requested(it) if it.id == id => Some(it.outcome),
            _ => None,
        };
        let leg = |record: &Record| {
            let Order::Pay(debit) = record.order()? else { return None };
            let is_return = |it: &Record| {
                matches!(it, Record::Received(receipt, ..) if *receipt.transfer() == debit)
                    && Arrival::of(it) == Some(Arrival::Returned)
            };
            let end = || {
                if records.iter().any(is_return) {
                    LegStatus::Returned
                } else {
                    LegStatus::Credited
                }
            };
            (debit.reference == reference_of(id)).then(|| (debit, end()))
        };
        Self {
            outcomes: records.iter().filter_map(outcome).collect(),
            legs: records.iter().filter_map(leg).collect(),
        }
    }

    fn judge(&self, id: ScopedKey, story: &Story) -> Check {
        require!(self.outcomes.len() <= 1, "keys", "{id:?} is used twice: {self:?}");
        let debits = if let [Outcome::Done { records }] = self.outcomes[..] { records } else { 0 };
        require!(
            self.legs.len() == usize::from(debits),
            "keys",
            "{id:?} has stray debits: {self:?}"
        );
        let is_wanted = story.may_be_used || self.outcomes.is_empty();
        require!(is_wanted, "refusals", "{id:?} is used, and every write of it was refused");

        let firsts = story.outcomes.iter().filter(|(sent, told)| sent.is_some() && !told.replayed);
        require!(firsts.count() <= 1, "keys", "a replay of {id:?} is not told so: {story:?}");
        let paid = self.legs.iter().map(|(it, _)| Payout {
            to: it.payee,
            amount: it.amount,
            reference: it.reference,
        });
        let paid = Vec::from_iter(paid);
        for (sent, told) in &story.outcomes {
            require!(self.bears_out(id, told), "keys", "{told:?} is told of {self:?}");
            let Some(sent) = *sent else { continue };
            let is_own = (paid.is_empty() || story.contents[sent].legs == paid)
                && !story.reused.contains(&sent);
            require!(is_own, "keys", "a caller is given the outcome of other content: {story:?}");
        }
        let has_winner = !self.outcomes.is_empty() && (0..2).any(|it| !story.reused.contains(&it));
        require!(story.reused.is_empty() || has_winner, "keys", "{id:?} is falsely called reused");
        Ok(())
    }

    fn bears_out(&self, id: ScopedKey, told: &Transfer) -> bool {
        let name =
            self.legs.first().map_or(TransferId::Key(id), |(it, _)| TransferId::Nonce(it.id()));
        let has_status = match self.outcomes[..] {
            [Outcome::Done { records: 0 }] => told.status == Status::Cancelled,
            [Outcome::Done { .. }] => {
                !matches!(told.status, Status::Cancelled | Status::Declined { .. })
            }
            [Outcome::Declined { step, why }] => {
                told.status == Status::Declined { leg: step, reason: why }
            }
            _ => false,
        };
        let is_true = |(&told, &(_, end))| told == end || told == LegStatus::InFlight;
        (told.id, told.legs.len()) == (name, self.legs.len())
            && has_status
            && told.legs.iter().zip(&self.legs).all(is_true)
    }
}
