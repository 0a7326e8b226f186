//! Holds the sections that the stream of events is made of against the feed.

use kedge_ledger::{
    AccountId, Delivery, HoldChange, Outcome, Place, Receipt, Record, Requested, ScopedKey, Stay,
    StayEnd, Transfer,
};
use kedge_service::{Entry, Fact, Hold, Section, Sections};

use super::{answers::Judge, model::Instant};

impl Judge<'_> {
    /// The sections follow each other, starting at `from`.
    pub(super) fn sections(&self, from: Place, Sections(all): &Sections) -> Option<Instant> {
        let follow = |at, it: &Section| (it.start == at && self.is_whole(it)).then_some(it.next);
        let end = all.iter().try_fold(from, follow)?;
        (end > from).then(|| self.shard.instant_of(end))
    }

    /// Its block is final, and each of its records has the entry that it should, if any.
    fn is_whole(&self, section: &Section) -> bool {
        let mut entries = section.entries.iter().peekable();
        let mut span = self.shard.instant_of(section.start)..self.shard.instant_of(section.next);
        let are_true = span.all(|at| {
            let truth = self.shard.feed[at];
            truth.place.height == section.start.height
                && match entries.next_if(|it| it.index == truth.place.index) {
                    Some(Entry { time, fact, cause, .. }) => {
                        (*time, cause.as_ref().map(|it| it.key)) == (truth.time, self.cause(at))
                            && self.tells(fact, at)
                    }
                    None => self.may_be_silent(at),
                }
        });
        are_true
            && entries.next().is_none()
            && self.anchors.anchored_in(self.shard.id, section.start.height)
                == Some(section.anchored)
    }

    /// The key of the request that left the record at this position of the feed.
    fn cause(&self, at: usize) -> Option<ScopedKey> {
        let end = |record| match record {
            Record::Requested(Requested { id, outcome: Outcome::Done { records }, .. }) => {
                Some((id, records))
            }
            Record::Stayed(Stay { id, records, .. }) => Some((id.key, records)),
            _ => record.requested().map(|it| (it.id, 0)),
        };
        let mut later = self.shard.feed[at..].iter().enumerate();
        let (distance, (id, own)) = later.find_map(|(it, next)| Some((it, end(next.record)?)))?;
        (distance <= own.into()).then_some(id)
    }

    fn is_hold(&self, id: AccountId, instant: Instant) -> bool {
        self.shard.account_at(id, instant).is_some_and(|it| it.terms.role.is_hold())
    }

    fn hold_at(&self, id: AccountId, instant: Instant) -> Option<Hold> {
        Hold::kept_by(id, &self.shard.account_at(id, instant)?)
    }

    fn tells(&self, fact: &Fact, at: usize) -> bool {
        let record = self.shard.feed[at].record;
        match (fact, record) {
            (&(Fact::Paid(told) | Fact::Lent(told)), Record::Paid(it)) => {
                told == it && !self.is_hold(it.payer, at) && !self.is_hold(it.payee, at + 1)
            }
            (&Fact::Released(told), Record::Paid(it)) => {
                Transfer { nonce: it.nonce, ..told } == it
                    && self.hold_at(it.payer, at).is_some_and(|it| it.id == told.id())
            }
            (Fact::Adjusted(told), Record::Paid(it)) => {
                let (HoldChange { hold, payer, currency, before, after }, expires) = **told;
                let [old, new] = [at - 1, at + 1].map(|at| self.hold_at(it.payee, at));
                old.zip(new).is_some_and(|(old, new)| {
                    (old.id, new.id, old.amount, new.amount) == (hold, hold, before, after)
                        && (new.payer, new.currency) == (payer, currency)
                        && new.expires == expires.unwrap_or(old.expires)
                })
            }
            (Fact::Held(held), Record::Paid(it)) => {
                let nonce = self.shard.account_at(it.payee, at + 1).map(|hold| hold.nonce);
                (held.leg.payer, held.leg.amount) == (it.payer, it.amount)
                    && (held.hold.payer, Some(held.hold.nonce)) == (it.payee, nonce)
                    && self.is_hold(it.payee, at + 1)
            }
            (&Fact::Sent(told), Record::Sent(it, _) | Record::Debited(it, _))
            | (&Fact::Credited(told), Record::Resolved(it, Delivery::Credited))
            | (&Fact::Returned(told), Record::Resolved(it, Delivery::Refunded))
            | (
                &Fact::Credited(told),
                Record::Received(Receipt::Credit(it), _, Delivery::Credited),
            ) => told == it,
            (&Fact::Returned(told), Record::Received(receipt, ..)) => {
                told == *receipt.transfer() && record.change_to(told.payer) > 0
            }
            (&Fact::Declined(told, why), _) => record == Record::Declined(told, why),
            (&Fact::Loan(told), _) => record == Record::Lent(told),
            (&Fact::Cancelled(id), _) => record == Record::Cancelled(id),
            (&Fact::RequestDeclined(scope, _, told), Record::Requested(it)) => {
                scope == it.id.scope
                    && matches!(it.outcome, Outcome::Declined { why, .. } if why == told)
            }
            (&Fact::RequestDeclined(scope, _, told), Record::Stayed(it)) => {
                scope == it.id.key.scope
                    && matches!(it.end, StayEnd::Declined { why, .. } if why == told)
            }
            (&Fact::KeyCancelled(scope), Record::Requested(it)) => {
                (scope, Outcome::Done { records: 0 }) == (it.id.scope, it.outcome)
            }
            (&Fact::Opened(told, currency), Record::Opened(it) | Record::OpenedIn(it, _)) => {
                (told, currency) == (it, record.currency())
            }
            (Fact::SetOut, Record::Stayed(it)) => it.arrival.is_none(),
            (&Fact::Changed(id, _), _) => record == Record::Changed(id),
            (&Fact::Issued(id, currency), _) => record == Record::Issued(id, currency),
            _ => false,
        }
    }

    /// A feed does not tell an owner's cancellation from a batch that takes its lane's nonce.
    fn may_be_silent(&self, at: usize) -> bool {
        match self.shard.feed[at].record {
            // The next record's entry tells of a hold that goes on.
            Record::Paid(it) => {
                let [old, new] = [at, at + 2].map(|at| self.hold_at(it.payer, at).map(|it| it.id));
                old.is_some() && old == new
            }
            Record::Noted(_)
            | Record::Cancelled(_)
            | Record::Stayed(Stay {
                arrival: Some(_),
                end: StayEnd::Onward(_) | StayEnd::Done,
                ..
            })
            | Record::Resolved(_, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Record::HandedOver(..)
            | Record::Adopted(..)
            | Record::Received(_, _, Delivery::Returned(_) | Delivery::Forwarded(_)) => true,
            Record::Requested(it) => matches!(it.outcome, Outcome::Done { .. }),
            Record::Opened(it) | Record::OpenedIn(it, _) => self.is_hold(it.account, at + 2),
            _ => false,
        }
    }
}
