//! Checks the answers that have to do with buckets that move.

use kedge_ledger::{
    AccountId, BucketId, BucketMap, Epoch, Height, Home, Input, OrderId, Place, ShardId,
};
use kedge_service::{Cursor, Line, Page, Query, Refusal, Request};

use super::{
    answers::{Judge, holds},
    model::Instant,
};

impl Judge<'_> {
    /// The first instant that the question allows at which `is_so` of the account's bucket, or of it.
    pub(super) fn when(&self, id: AccountId, is_so: impl Fn(Instant) -> bool) -> Option<Instant> {
        let changes = self.shard.timelines.get(&id).into_iter().flatten().map(|it| it.0);
        let moves = self.shard.moves.get(&id.bucket()).into_iter().flatten().map(|it| it.0);
        let later = changes.chain(moves).filter(|&it| it > self.floor);
        later.chain([self.floor]).filter(|&it| is_so(it)).min()
    }

    /// A redirect names a home that the bucket really has had, and is not given by one that it has.
    pub(super) fn redirect(&self, home: Home) -> Option<Instant> {
        let is_gone = |id: AccountId, instant| !self.shard.holds_at(id.bucket(), instant);
        let is_real = |id: AccountId| self.model.home(id.bucket(), home.epoch) == Some(home.shard);
        match &self.question.request {
            &Request::Account(id) | &Request::Order(OrderId { payer: id, .. }) => {
                self.when(id, |instant| is_real(id) && is_gone(id, instant))
            }
            Request::Query(Query::AccountsAt { height, accounts }) => {
                let instant = self.shard.end_of(*height);
                holds(accounts.iter().any(|&id| is_real(id) && is_gone(id, instant)))
            }
            &Request::Query(Query::BalanceInclusion { height, account }) => {
                holds(is_real(account) && is_gone(account, self.shard.end_of(height)))
            }
            Request::Submit(input) => holds(match input.as_ref() {
                Input::Orders(signed) => signed.body.0.iter().all(|it| is_real(it.id().payer)),
                Input::Openings(signed) => signed.body.0.iter().any(|it| is_real(it.account)),
                Input::Move(order) => order.signed.body.buckets.iter().any(|&(bucket, epoch)| {
                    let was_there = self.model.home(bucket, epoch) == Some(home.shard);
                    was_there && epoch == home.epoch && home.shard != self.shard.id
                }),
                Input::Requests(batch) => is_real(batch.signed.body.lane.payer),
                Input::Appointments(signed) => signed.body.0.iter().any(|it| is_real(it.account())),
                Input::Bundle(_) | Input::Homes(_) | Input::Expiries(_) | Input::Amended(_) => {
                    false
                }
            }),
            &Request::Query(Query::Statement { account, from, .. }) => {
                holds(is_real(account) && from.epoch == home.epoch && home.shard != self.shard.id)
            }
            _ => holds(home.shard != self.shard.id),
        }
    }

    /// A refusal that says of a stay, or of a nonce, that it is not this shard's.
    pub(super) fn disowned(&self, refusal: Refusal) -> bool {
        let (bucket, epoch) = match self.question.request {
            Request::Order(id) => return self.model.taken(id).is_some(),
            Request::Query(Query::Statement { account, from, .. }) => {
                (account.bucket(), from.epoch)
            }
            Request::Query(Query::Departure(bucket, epoch)) => (bucket, epoch),
            _ => return refusal == Refusal::Moving,
        };
        let stay = self.shard.stay(bucket, epoch);
        stay.is_none_or(|(start, _)| refusal == Refusal::Moving && start > self.floor)
    }

    /// A page has the lines of one stay, and leads on to the next only once it has given them all.
    pub(super) fn statement(
        &self,
        (account, from, limit): (AccountId, Cursor, u32),
        page: &Page<Line, Cursor>,
    ) -> Option<Instant> {
        let (shard, (start, end)) = (self.shard, self.shard.stay(account.bucket(), from.epoch)?);
        let timeline = shard.timelines.get(&account);
        timeline.map(drop).or(end.map(drop))?;
        let lines = timeline
            .into_iter()
            .flatten()
            .filter(|it| it.0 > start && end.is_none_or(|end| it.0 < end));
        let all = lines.map(|(after, it)| (shard.feed[after - 1].place, it.balance));
        let view = |line: &Line| (line.recorded.place, line.balance);
        if page.next.epoch == from.epoch {
            let page = Page { items: page.items.clone(), next: page.next.place, more: page.more };
            let is_open = page.more || end.is_none_or(|end| end > self.floor);
            return self.page((from.place, limit), &page, view, all).filter(|_| is_open);
        }
        let leads_on = page.more && page.next == Cursor::new(from.epoch.next(), Place::default());
        let is_whole = all.filter(|it| it.0 >= from.place).eq(page.items.iter().map(view));
        end.filter(|_| leads_on && is_whole)
    }

    pub(super) fn map(&self, height: Option<Height>, map: &BucketMap) -> Option<Instant> {
        let mut moved = map.lines().filter(|(_, home)| home.epoch > Epoch(0));
        let is_real =
            moved.all(|(bucket, home)| self.model.home(bucket, home.epoch) == Some(home.shard));
        let is_own = |instant| {
            map.lines()
                .all(|(it, home)| self.shard.holds_at(it, instant) == (home.shard == self.shard.id))
        };
        let instant = match height {
            Some(height) => {
                let root = self.anchors.header(self.shard.id, height).map(|it| it.state.map);
                Some(self.shard.end_of(height)).filter(|_| root.is_none_or(|it| it == map.root()))
            }
            None => {
                let moves = self.shard.moves.values().flatten().map(|it| it.0);
                moves
                    .filter(|&it| it > self.floor)
                    .chain([self.floor])
                    .filter(|&it| is_own(it))
                    .min()
            }
        };
        instant.filter(|&it| is_real && is_own(it))
    }

    pub(super) fn departure(
        &self,
        (bucket, epoch): (BucketId, Epoch),
        shown: Option<(Height, ShardId)>,
    ) -> Option<Instant> {
        let (start, end) = self.shard.stay(bucket, epoch)?;
        let Some(shown) = shown else {
            return end.is_none_or(|end| end > self.floor).then_some(start);
        };
        let truth =
            (self.shard.feed[end? - 1].place.height, self.model.home(bucket, epoch.next())?);
        end.filter(|_| shown == truth)
    }
}
