//! Judges one operation: the answers to writes, and reads of the present.

use super::{
    Broken,
    replay::Model,
    require,
    senders::Senders,
    timeline::{Timeline, Witness},
};
use crate::history::{
    Account, Answer, Delivery, Entry, Fact, Failure, Opening, Operation, Order, OrderId, Outcome,
    Owner,
    Promise::{self, *},
    Seen, Shard, Standing, Ticket,
};

pub(super) struct Judge<'a, 'b> {
    pub(super) model: &'a Model,
    pub(super) senders: &'a Senders,
    pub(super) timeline: &'a mut Timeline<'b>,
    pub(super) number: u64,
    pub(super) operation: &'a Operation,
}

pub(super) type Verdict = Result<(), Broken>;

impl Judge<'_, '_> {
    pub(super) fn judge(&mut self) -> Verdict {
        match &self.operation.seen {
            Seen::Submit { orders, forged } => {
                orders.iter().try_for_each(|(order, answer)| self.answer(*order, answer, *forged))
            }
            Seen::Open { account, owner, answer } => self.opening(*account, owner, answer),
            Seen::Order { id, entry } => self.order(*id, entry.as_ref()),
            Seen::Delivery { ticket, entry } => self.delivery(*ticket, entry.as_ref()),
            Seen::Final(id) => self.finality(*id),
            Seen::Outcome(id, outcome) => self.outcome(*id, *outcome),
            Seen::Account { account, found } => self.account(*account, *found),
            Seen::Statement { account, page } => self.statement(*account, page),
            Seen::Feed { shard, page } => self.feed(*shard, page),
            Seen::Cut { asked, cut } => self.cut(*asked, cut),
            Seen::Standings { at, accounts } => self.standings(*at, accounts),
            Seen::Export { shard, height, accounts } => self.export(*shard, *height, accounts),
            Seen::InFlight { anchored, receipts } => self.in_flight(*anchored, receipts),
            Seen::Evidence { shard, place, fact, anchored } => {
                self.evidence(*shard, *place, fact, *anchored)
            }
            Seen::Unanswered { failure, .. } => excusable(failure),
            Seen::Fault { .. } | Seen::NoMajority { .. } | Seen::Alarm(..) | Seen::Truth(_) => {
                Ok(())
            }
        }
    }

    fn answer(&mut self, order: Order, answer: &Answer, forged: bool) -> Verdict {
        let (id, shard) = (order.id(), self.model.home(order.id().payer));
        match answer {
            Answer::Recorded(entry) => {
                require!(
                    entry.fact.order() == Some(order),
                    Idempotency,
                    "{id} got another's record"
                );
                self.entry(shard, entry)?;
                let Some(note) = self.senders.outage(shard, order, self.operation) else {
                    return Ok(());
                };
                Err(Broken(P10, format!("{id} was sent and acknowledged during #{note}")))
            }
            Answer::Conflict(entry) => {
                let is_rival = entry.fact.order().is_some_and(|it| it.id() == id && it != order);
                require!(is_rival, Idempotency, "{id} is not in conflict with {entry:?}");
                self.entry(shard, entry)
            }
            Answer::Used => self.taker(id).map(drop),
            Answer::Failed(_) if forged => Ok(()),
            Answer::Failed(failure) => excusable(failure),
        }
    }

    fn opening(&mut self, account: Account, owner: &Owner, answer: &Opening) -> Verdict {
        if let Opening::Failed(failure) = answer {
            return excusable(failure);
        }
        let life = self.model.accounts.get(&account);
        let life = life.ok_or_else(|| Broken(P3, format!("account {account} does not exist")))?;
        let is_right = (life.owner == *owner) == (*answer == Opening::Open);
        require!(is_right, Idempotency, "the owner of account {account} is {:?}", life.owner);
        if life.origin.is_none() {
            self.saw(self.model.home(account), life.lines[0].0);
        }
        Ok(())
    }

    fn order(&mut self, id: OrderId, entry: Option<&Entry>) -> Verdict {
        let shard = self.model.home(id.payer);
        let Some(entry) = entry else {
            self.missed(shard, self.model.orders.get(&id).copied());
            return Ok(());
        };
        let is_its_own = entry.fact.order().is_some_and(|order| order.id() == id);
        require!(is_its_own, Idempotency, "that record did not take nonce {id}");
        self.entry(shard, entry)
    }

    fn delivery(&mut self, ticket: Ticket, entry: Option<&Entry>) -> Verdict {
        let Some(entry) = entry else {
            self.missed(ticket.destination, self.model.arrival(ticket));
            return Ok(());
        };
        let is_its_own = matches!(entry.fact, Fact::Received { ticket: it, .. } if it == ticket);
        require!(is_its_own, P5, "that record is not of this receipt");
        self.entry(ticket.destination, entry)
    }

    fn finality(&mut self, id: OrderId) -> Verdict {
        let (shard, position) = self.taker(id)?;
        self.timeline.anchored_at_least(self.model.anchoring(shard, position), self.end(P2));
        Ok(())
    }

    /// Follows the money from shard to shard, to the record where it came to rest.
    fn outcome(&mut self, id: OrderId, said: Outcome) -> Verdict {
        let start = self.taker(id)?;
        let (mut shard, mut position) = start;
        let truth = loop {
            let ticket = match self.model.feed(shard)[position].fact {
                Fact::Opened(..) | Fact::Cancelled(_) | Fact::Moved { .. } => {
                    break Outcome::Cancelled;
                }
                Fact::Declined(..) => break Outcome::Declined,
                Fact::Received { is_return: true, .. } => break Outcome::Returned,
                Fact::Sent(_, it) | Fact::Received { delivery: Delivery::Returned(it), .. } => it,
                Fact::Paid(_) | Fact::Received { .. } => break Outcome::Credited,
            };
            let Some(arrival) = self.model.arrival(ticket) else { break Outcome::InFlight };
            (shard, position) = (ticket.destination, arrival);
        };
        if said == Outcome::InFlight && (shard, position) != start {
            self.missed(shard, Some(position));
            return Ok(());
        }
        require!(said == truth, P3, "in the end {id} was {truth:?}");
        self.saw(shard, position);
        Ok(())
    }

    /// An account never stands the same way twice, so the answer names one stretch of the feed.
    fn account(&mut self, account: Account, found: Option<(Owner, Standing)>) -> Verdict {
        let Some(life) = self.model.accounts.get(&account) else {
            require!(found.is_none(), P3, "account {account} does not exist");
            return Ok(());
        };
        let shard = self.model.home(account);
        let standing = found.map(|(_, standing)| standing);
        let seen = life.lines.partition_point(|line| Some(line.1) <= standing);
        let last = life.lines[..seen].last();
        let is_real = last.map(|line| line.1).or(life.origin) == standing;
        require!(is_real, P7, "account {account} never stood so; before that came {last:?}");
        require!(found.is_none_or(|it| it.0 == life.owner), Rules, "the owner is another");
        if let Some(&(position, _)) = last {
            self.saw(shard, position);
        }
        self.missed(shard, life.lines.get(seen).map(|line| line.0));
        Ok(())
    }

    /// The shard and the position of what took a nonce, which this operation says is used.
    fn taker(&mut self, id: OrderId) -> Result<(Shard, usize), Broken> {
        let position = self.model.orders.get(&id);
        let position = *position.ok_or_else(|| Broken(P3, format!("nonce {id} is unused")))?;
        self.saw(self.model.home(id.payer), position);
        Ok((self.model.home(id.payer), position))
    }

    /// A record that a client was shown is in the ledger for good, and the same in every part.
    fn entry(&mut self, shard: Shard, entry: &Entry) -> Verdict {
        let position = self.model.position(shard, entry.place);
        let truth = self.model.feed(shard).get(position).filter(|it| it.place == entry.place);
        if !truth.is_some_and(|truth| is_same(truth, entry)) {
            let taker = entry.fact.order().and_then(|order| self.model.orders.get(&order.id()));
            let taker = taker.and_then(|&position| self.model.feed(shard).get(position));
            let is_kept = taker.is_some_and(|it| it.fact.order() == entry.fact.order());
            let what = format!("{entry:?} was shown, but the ledger has {:?}", taker.or(truth));
            return Err(Broken(if is_kept { Idempotency } else { P3 }, what));
        }
        self.saw(shard, position);
        entry.anchored.map_or(Ok(()), |height| self.anchored(shard, position, height))
    }

    /// This operation says that an anchored height includes the record at `position`.
    pub(super) fn anchored(&mut self, shard: Shard, position: usize, height: u64) -> Verdict {
        let first = self.model.anchoring(shard, position);
        let includes = (first..self.model.cuts.len()).contains(&(height as usize));
        let place = self.model.feed(shard)[position].place;
        require!(includes, P2, "{place} was anchored at height {first}, and {height} lacks it");
        self.timeline.anchored_at_least(height as usize, self.end(P2));
        Ok(())
    }

    /// The answer shows that the record at `position` was there.
    pub(super) fn saw(&mut self, shard: Shard, position: usize) {
        self.timeline.feed_at_least(shard, position + 1, self.end(P3));
    }

    /// The answer shows that the record at `position` was not there yet.
    pub(super) fn missed(&mut self, shard: Shard, position: Option<usize>) {
        if let Some(position) = position {
            self.timeline.feed_at_most(shard, position, self.start(P7));
        }
    }

    pub(super) fn start(&self, promise: Promise) -> Witness {
        Witness { number: self.number, time: self.operation.invoked, promise }
    }

    pub(super) fn end(&self, promise: Promise) -> Witness {
        Witness { number: self.number, time: self.operation.completed, promise }
    }
}

/// Whether they are one record. Not every member knows at once that it is final.
pub(super) fn is_same(one: &Entry, other: &Entry) -> bool {
    (one.place, one.fact, one.time) == (other.place, other.fact, other.time)
}

/// A sensible request may fail for now, but not for good.
fn excusable(failure: &Failure) -> Verdict {
    match failure {
        Failure::Unknown | Failure::Refused(_) => Ok(()),
        Failure::Rejected(why) => Err(Broken(Rules, format!("a good request was rejected: {why}"))),
        Failure::Garbled(why) => Err(Broken(Evidence, why.clone())),
    }
}
