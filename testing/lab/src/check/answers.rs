//! Judges one operation: the answers to writes, and reads of the present.

use super::{
    Broken,
    model::{Model, Spot},
    require,
    senders::Senders,
    timeline::{Source, Timeline},
};
use crate::history::{
    Account, Answer, Delivery, Entry, Epoch, Fact, Failure, Opening, Operation, Order, OrderId,
    Outcome, Owner,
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

pub(super) type Judgement = Result<(), Broken>;

impl Judge<'_, '_> {
    pub(super) fn judge(&mut self) -> Judgement {
        match &self.operation.seen {
            Seen::Submit { orders, forged } => {
                orders.iter().try_for_each(|(order, answer)| self.answer(*order, answer, *forged))
            }
            Seen::Open { account, owner, answer } => self.opening(*account, owner, answer),
            Seen::Move { buckets, failure, .. } => self.moved(buckets, failure.as_ref()),
            Seen::Departure { stay, left } => self.departure(*stay, *left),
            Seen::NotTaken(shard, id) => self.not_taken(*shard, *id),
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
            Seen::InFlight { anchored, receipts, buckets } => {
                self.in_flight(*anchored, receipts, buckets)
            }
            Seen::Travellers { anchored, bucket, accounts } => {
                self.travellers(*anchored, *bucket, accounts)
            }
            Seen::Evidence { shard, place, fact, anchored } => {
                self.evidence(*shard, *place, fact, *anchored)
            }
            Seen::Unanswered { failure, .. } => excusable(failure),
            Seen::Fault { .. } | Seen::NoMajority { .. } | Seen::Alarm(..) | Seen::Truth(_) => {
                Ok(())
            }
        }
    }

    fn answer(&mut self, order: Order, answer: &Answer, forged: bool) -> Judgement {
        let id = order.id();
        match answer {
            Answer::Recorded(entry) => {
                require!(
                    entry.fact.order() == Some(order),
                    Idempotency,
                    "{id} got another's record"
                );
                self.entry(entry)?;
                let Some(note) = self.senders.outage(entry.shard, order, self.operation) else {
                    return Ok(());
                };
                Err(Broken(P10, format!("{id} was sent and acknowledged during #{note}")))
            }
            Answer::Conflict(entry) => {
                let is_rival = entry.fact.order().is_some_and(|it| it.id() == id && it != order);
                require!(is_rival, Idempotency, "{id} is not in conflict with {entry:?}");
                self.entry(entry)
            }
            Answer::Used => self.taker(id).map(drop),
            Answer::Failed(_) if forged => Ok(()),
            Answer::Failed(failure) => excusable(failure),
        }
    }

    fn opening(&mut self, account: Account, owner: &Owner, answer: &Opening) -> Judgement {
        if let Opening::Failed(failure) = answer {
            return excusable(failure);
        }
        let life = self.model.accounts.get(&account);
        let life = life.ok_or_else(|| Broken(P3, format!("account {account} does not exist")))?;
        let is_right = (life.owner == *owner) == (*answer == Opening::Open);
        require!(is_right, Idempotency, "the owner of account {account} is {:?}", life.owner);
        if life.origin.is_none() {
            self.saw(life.lines[0].spot);
        }
        Ok(())
    }

    fn not_taken(&mut self, shard: Shard, id: OrderId) -> Judgement {
        self.missed(self.model.orders.get(&id).copied().filter(|it| it.0 == shard));
        Ok(())
    }

    fn order(&mut self, id: OrderId, entry: Option<&Entry>) -> Judgement {
        let Some(entry) = entry else {
            self.missed(self.model.orders.get(&id).copied());
            return Ok(());
        };
        let is_its_own = entry.fact.order().is_some_and(|order| order.id() == id);
        require!(is_its_own, Idempotency, "that record did not take nonce {id}");
        self.entry(entry)
    }

    fn delivery(&mut self, ticket: Ticket, entry: Option<&Entry>) -> Judgement {
        let Some(entry) = entry else {
            self.missed(self.model.arrival(ticket));
            return Ok(());
        };
        let is_its_own = matches!(entry.fact, Fact::Received { ticket: it, .. } if it == ticket);
        require!(is_its_own, P5, "that record is not of this receipt");
        self.entry(entry)
    }

    fn finality(&mut self, id: OrderId) -> Judgement {
        let spot = self.taker(id)?;
        self.timeline.anchored_at_least(self.model.anchoring(spot), self.end(P2));
        Ok(())
    }

    /// Follows the money from shard to shard, to the record where it came to rest.
    fn outcome(&mut self, id: OrderId, said: Outcome) -> Judgement {
        let start = self.taker(id)?;
        let mut spot = start;
        // Only a history that is broken already can have a receipt that goes round for ever.
        let mut hops = 0..self.model.feeds.iter().map(Vec::len).sum();
        let truth = loop {
            let ticket = match self.model.record(spot).fact {
                Fact::Sent(_, it) => it,
                Fact::Received { delivery, is_return, .. } => match delivery {
                    Delivery::Returned(it) | Delivery::Forwarded(it) => it,
                    Delivery::Credited if !is_return => break Outcome::Credited,
                    Delivery::Credited | Delivery::Refunded => break Outcome::Returned,
                },
                Fact::Paid(_) => break Outcome::Credited,
                Fact::Declined(..) => break Outcome::Declined,
                _ => break Outcome::Cancelled,
            };
            let Some(arrival) = hops.next().and(self.model.arrival(ticket)) else {
                break Outcome::InFlight;
            };
            spot = arrival;
        };
        if said == Outcome::InFlight && spot != start {
            self.missed(Some(spot));
            return Ok(());
        }
        require!(said == truth, P3, "in the end {id} was {truth:?}");
        self.saw(spot);
        Ok(())
    }

    /// An account never stands the same way twice, so the answer names one stretch of its life.
    fn account(&mut self, account: Account, found: Option<(Owner, Standing)>) -> Judgement {
        let Some(life) = self.model.accounts.get(&account) else {
            require!(found.is_none(), P3, "account {account} does not exist");
            return self.at_home(account, 0, Epoch::MAX);
        };
        let standing = found.map(|(_, standing)| standing);
        let seen = life.lines.partition_point(|line| Some(line.standing) <= standing);
        let (last, next) = (life.lines[..seen].last(), life.lines.get(seen));
        let is_real = last.map(|line| line.standing).or(life.origin) == standing;
        require!(is_real, P7, "account {account} never stood so; before that came {last:?}");
        require!(found.is_none_or(|it| it.0 == life.owner), Rules, "the owner is another");
        if let Some(line) = last {
            self.saw(line.spot);
        }
        self.missed(next.map(|line| line.spot));
        self.at_home(account, last.map_or(0, |it| it.epoch), next.map_or(Epoch::MAX, |it| it.epoch))
    }

    /// What took a nonce, which this operation says is used.
    fn taker(&mut self, id: OrderId) -> Result<Spot, Broken> {
        let spot = self.model.orders.get(&id);
        let spot = *spot.ok_or_else(|| Broken(P3, format!("nonce {id} is unused")))?;
        self.saw(spot);
        Ok(spot)
    }

    /// A record that a client was shown is in the ledger for good, and the same in every part.
    fn entry(&mut self, entry: &Entry) -> Judgement {
        let spot @ (shard, position) = (entry.shard, self.model.position(entry.shard, entry.place));
        let truth = self.model.feed(shard).get(position).filter(|it| it.place == entry.place);
        if !truth.is_some_and(|truth| is_same(truth, entry)) {
            let taker = entry.fact.order().and_then(|order| self.model.orders.get(&order.id()));
            let taker = taker.map(|&spot| self.model.record(spot));
            let is_kept = taker.is_some_and(|it| it.fact.order() == entry.fact.order());
            let what = format!("{entry:?} was shown, but the ledger has {:?}", taker.or(truth));
            return Err(Broken(if is_kept { Idempotency } else { P3 }, what));
        }
        self.saw(spot);
        entry.anchored.map_or(Ok(()), |height| self.anchored(spot, height))
    }

    /// This operation says that an anchored height includes the record at `spot`.
    pub(super) fn anchored(&mut self, spot: Spot, height: u64) -> Judgement {
        let first = self.model.anchoring(spot);
        let includes = (first..self.model.cuts.len()).contains(&(height as usize));
        let place = self.model.record(spot).place;
        require!(includes, P2, "{place} was anchored at height {first}, and {height} lacks it");
        self.timeline.anchored_at_least(height as usize, self.end(P2));
        Ok(())
    }

    /// The answer shows that this record was there.
    pub(super) fn saw(&mut self, (shard, position): Spot) {
        self.timeline.feed_at_least(shard, position + 1, self.end(P3));
    }

    /// The answer shows that this record was not there yet.
    pub(super) fn missed(&mut self, spot: Option<Spot>) {
        if let Some((shard, position)) = spot {
            self.timeline.feed_at_most(shard, position, self.start(P7));
        }
    }

    pub(super) fn start(&self, promise: Promise) -> Source {
        Source { number: self.number, time: self.operation.invoked, promise }
    }

    pub(super) fn end(&self, promise: Promise) -> Source {
        Source { number: self.number, time: self.operation.completed, promise }
    }
}

/// Whether they are one record. Not every member knows at once that it is final.
pub(super) fn is_same(one: &Entry, other: &Entry) -> bool {
    Entry { anchored: other.anchored, ..*one } == *other
}

/// A sensible request may fail for now, but not for good.
pub(super) fn excusable(failure: &Failure) -> Judgement {
    match failure {
        Failure::Unknown | Failure::Refused(_) => Ok(()),
        Failure::Rejected(why) => Err(Broken(Rules, format!("a good request was rejected: {why}"))),
        Failure::Garbled(why) => Err(Broken(Evidence, why.clone())),
    }
}
