//! Checks every answer against the feeds, and the order of the answers against real time.
//!
//! A shard's history is a single line, so linearizability needs no search. Each answer is given the
//! earliest instant at which it is true, not before that of any answer that preceded its question.
//! One that has no such instant is stale or false.

use std::collections::BTreeMap;

use kedge_ledger::{
    AccountId, Anchor, Bundle, Checked, Claim, Evidence, Height, Input, Order, Place, Sequence,
    ShardId, Snapshot, State,
};
use kedge_merkle::Path;
use kedge_service::{
    Answer, Failure, Line, MAX_PAGE, Opened, Page, Query, Recorded, Refusal, Reply, Request,
};

use super::{
    Anchors, Check, Model, Question, broken,
    model::{Instant, Shard},
    records_in, require, shard_of,
};

pub(super) fn check(
    exchanges: &[(Question, Result<Reply, Failure>)],
    model: &Model,
    anchors: &Anchors,
) -> Check {
    // For each shard: each exchange that showed more of it, and how much.
    let mut shown = BTreeMap::<ShardId, Vec<(usize, Instant)>>::new();
    for (number, (question, answer)) in exchanges.iter().enumerate() {
        let Some(shard) = shard_of(question.node) else { continue };
        let shown = shown.entry(shard).or_default();
        let earlier = &shown[..shown.partition_point(|it| it.0 < question.after)];
        let floor = earlier.last().map_or(0, |it| it.1);
        let judge = Judge { shard: model.shard(shard), anchors, question, floor };
        let Some(instant) = judge.instant(answer) else {
            let was_once_true = Judge { floor: 0, ..judge }.instant(answer).is_some();
            require!(!was_once_true, "P7", "{question:?} gets the stale answer {answer:?}");
            broken!("P3", "{question:?} gets {answer:?}, which the final history contradicts");
        };
        if shown.last().is_none_or(|last| last.1 < instant) {
            shown.push((number, instant));
        }
    }
    Ok(())
}

/// Each method gives the earliest instant that an answer needs, or `None` if it is not true.
#[derive(Clone, Copy)]
struct Judge<'a> {
    shard: &'a Shard,
    anchors: &'a Anchors,
    question: &'a Question,
    floor: Instant,
}

impl Judge<'_> {
    fn instant(&self, answer: &Result<Reply, Failure>) -> Option<Instant> {
        let reply = match answer {
            Ok(reply) => reply,
            Err(Failure::Refused(refusal)) => return self.refusal(*refusal),
            Err(Failure::Unknown) => {
                return holds(matches!(self.question.request, Request::Submit(_)));
            }
        };
        let shown = records_in(reply).into_iter().map(|recorded| self.record(recorded));
        let shown = shown.collect::<Option<Vec<_>>>()?.into_iter().max().unwrap_or(0);
        let needed = match (&self.question.request, reply) {
            (Request::Submit(input), reply) => self.submission(input, reply),
            (&Request::Account(id), &Reply::Account(account)) => {
                let changes = self.shard.timelines.get(&id).into_iter().flatten().map(|it| it.0);
                let mut instants =
                    [self.floor].into_iter().chain(changes.filter(|&it| it > self.floor));
                instants.find(|&instant| self.shard.account_at(id, instant) == account)
            }
            (Request::Order(id), Reply::Record(found)) => {
                self.lookup(self.shard.orders.get(id), *found)
            }
            (Request::AwaitDelivery(_), Reply::Record(None)) => Some(0),
            (Request::Delivery(ticket) | Request::AwaitDelivery(ticket), Reply::Record(found)) => {
                self.lookup(self.shard.arrivals.get(ticket), *found)
            }
            (Request::Query(query), reply) => self.query(query, reply),
            (Request::Status, Reply::Status(_))
            | (Request::Roster, Reply::Roster(_))
            | (Request::Vouch | Request::HandOver | Request::SetProofCost { .. }, Reply::Done) => {
                Some(0)
            }
            _ => None,
        };
        Some(needed?.max(shown).max(self.floor))
    }

    /// Some refusals state a fact.
    fn refusal(&self, refusal: Refusal) -> Option<Instant> {
        holds(match (refusal, &self.question.request) {
            (Refusal::NoSuchAccount(id), _) => self.shard.account_at(id, self.floor).is_none(),
            (Refusal::NotYet, Request::Query(query)) => match *query {
                Query::AccountsAt { height, .. }
                | Query::SnapshotAt(height)
                | Query::InFlightAt { height, .. }
                | Query::RecordEvidence(Place { height, .. })
                | Query::BalanceInclusion { height, .. } => height > self.question.final_height,
                Query::Statement { .. } | Query::Feed { .. } => false,
            },
            (Refusal::NoSuchRecord, &Request::Query(Query::RecordEvidence(place))) => {
                self.shard.block(place.height).len() <= place.index as usize
            }
            _ => true,
        })
    }

    /// A record is the same whenever it is shown, but for becoming final. A read must show that too.
    fn record(&self, shown: Recorded) -> Option<Instant> {
        let before = self.shard.instant_of(shown.place);
        let truth = *self.shard.feed.get(before)?;
        let is_read =
            !matches!(self.question.request, Request::Submit(_) | Request::AwaitDelivery(_));
        let may_be_open = !is_read || shown.place.height > self.question.final_height;
        let is_true =
            shown == truth || (may_be_open && shown == Recorded { anchored: None, ..truth });
        is_true.then_some(before + 1)
    }

    fn lookup(&self, truth: Option<&Instant>, found: Option<Recorded>) -> Option<Instant> {
        holds(match found {
            Some(recorded) => self.record(recorded) == Some(*truth?),
            None => truth.is_none_or(|&instant| instant > self.floor),
        })
    }

    fn submission(&self, input: &Checked, reply: &Reply) -> Option<Instant> {
        let order = |(order, answer): (&Order, &Answer)| {
            let taken = *self.shard.orders.get(&order.id())?;
            let winner = self.shard.feed[taken - 1];
            let has_won = winner.record.order() == Some(*order);
            let is_true = match answer {
                Answer::Recorded(shown) => has_won && shown.place == winner.place,
                Answer::Conflict(shown) => !has_won && shown.place == winner.place,
                Answer::Used => true,
            };
            is_true.then_some(taken)
        };
        let instants: Option<Vec<_>> = match (input.sound().ok()?, reply) {
            (Input::Orders(signed), Reply::Orders(answers))
                if signed.body.0.len() == answers.len() =>
            {
                signed.body.0.iter().zip(answers).map(order).collect()
            }
            (Input::Openings(signed), Reply::Openings { results, height })
                if signed.body.0.len() == results.len() =>
            {
                let opening = |(opening, result): (&kedge_ledger::Opening, &Opened)| {
                    let &(opened, account) = self.shard.timelines.get(&opening.account)?.first()?;
                    let is_true = (account.owner == opening.owner) == (*result == Opened::Open);
                    (is_true && opened <= self.shard.end_of(*height)).then_some(opened)
                };
                signed.body.0.iter().zip(results).map(opening).collect()
            }
            _ => None,
        };
        instants?.into_iter().max()
    }

    fn query(&self, query: &Query, reply: &Reply) -> Option<Instant> {
        let shard = self.shard;
        match (query, reply) {
            (&Query::Feed { from, limit }, Reply::Feed(page)) => {
                let all = shard.feed.iter().map(|recorded| recorded.place);
                self.page(
                    (from, limit),
                    page,
                    |recorded| (recorded.place, ()),
                    all.map(|it| (it, ())),
                )
            }
            (&Query::Statement { account, from, limit }, Reply::Statement(page)) => {
                let lines = shard.timelines.get(&account)?.iter().filter(|it| it.0 > 0);
                let all = lines.map(|(after, it)| (shard.feed[after - 1].place, it.balance));
                self.page(
                    (from, limit),
                    page,
                    |line: &Line| (line.recorded.place, line.balance),
                    all,
                )
            }
            (Query::AccountsAt { height, accounts }, Reply::Standings(standings)) => {
                let instant = shard.end_of(*height);
                let truth = |&id: &AccountId| Some(shard.account_at(id, instant)?.standing());
                accounts.iter().map(truth).eq(standings.iter().copied()).then_some(instant)
            }
            (&Query::SnapshotAt(height), Reply::Snapshot(snapshot)) => {
                self.snapshot(height, snapshot)
            }
            (Query::InFlightAt { height, received }, Reply::Bundles(bundles)) => {
                self.in_flight(*height, &received.iter().copied().collect(), bundles)
            }
            (&Query::RecordEvidence(place), Reply::RecordEvidence(evidence)) => {
                let truth = shard.block(place.height).get(place.index as usize)?;
                holds(evidence.claim == truth.record && self.proves(evidence, place.height))
            }
            (&Query::BalanceInclusion { height, account }, Reply::BalanceInclusion(found)) => {
                let truth = shard.account_at(account, shard.end_of(height));
                holds(found.as_ref().map_or(truth.is_none(), |it| {
                    (it.claim.id, Some(it.claim.account)) == (account, truth)
                        && self.leads_to_header(&it.claim, &it.path, height)
                }))
            }
            _ => None,
        }
    }

    /// A page holds all items from `from` to its `next`. If it is the last, no more were known.
    fn page<T, V: PartialEq>(
        &self,
        (from, limit): (Place, u32),
        page: &Page<T>,
        view: impl Fn(&T) -> (Place, V),
        all: impl Iterator<Item = (Place, V)>,
    ) -> Option<Instant> {
        let end = self.shard.instant_of(page.next);
        let is_whole =
            all.filter(|it| (from..page.next).contains(&it.0)).eq(page.items.iter().map(view));
        let fits = page.items.len() <= limit.clamp(1, MAX_PAGE) as usize;
        let goes_on = if page.more { page.next > from } else { end >= self.floor };
        // A page that starts past the end of the list says nothing of how long that is.
        (is_whole && fits && goes_on).then_some(if page.next > from { end } else { 0 })
    }

    fn snapshot(&self, height: Height, snapshot: &Snapshot) -> Option<Instant> {
        let instant = self.shard.end_of(height);
        let state = State::restore(snapshot.books().clone(), snapshot.accounts()).ok()?;
        let is_true = snapshot.accounts().collect::<BTreeMap<_, _>>()
            == self.shard.accounts_at(instant)
            && *state.summary() == self.anchors.header(self.shard.id, height)?.state;
        is_true.then_some(instant)
    }

    fn in_flight(
        &self,
        height: Height,
        received: &BTreeMap<ShardId, Sequence>,
        bundles: &[Evidence<Bundle>],
    ) -> Option<Instant> {
        let is_in_flight = |&(peer, sequence, _): &(ShardId, u64, _)| {
            received.get(&peer).is_none_or(|count| sequence >= count.0)
        };
        let truth = self.shard.sent.iter().flat_map(|(&peer, receipts)| {
            let sent = (0..).zip(receipts).filter(|(_, it)| it.1 <= height);
            sent.map(move |(sequence, it)| (peer, sequence, it.0))
        });
        let shown = bundles.iter().flat_map(|Evidence { claim, .. }| {
            (claim.first.0..)
                .zip(&claim.receipts)
                .map(|(sequence, it)| (claim.destination, sequence, *it))
        });
        let are_proved = bundles.iter().all(|it| self.proves(it, it.anchor.header.height()));
        holds(are_proved && shown.filter(is_in_flight).eq(truth.filter(is_in_flight)))
    }

    fn proves<T: Claim>(&self, evidence: &Evidence<T>, height: Height) -> bool {
        let anchor: &Anchor = &evidence.anchor;
        self.anchors.header(self.shard.id, height) == Some(&anchor.header)
            && self.anchors.is_valid(anchor)
            && self.leads_to_header(&evidence.claim, &evidence.path, height)
    }

    fn leads_to_header<T: Claim>(&self, claim: &T, path: &Path, height: Height) -> bool {
        let root = claim.leaf_at(path.position).ok().and_then(|leaf| path.root(leaf).ok());
        root.is_some() && root == self.anchors.header(self.shard.id, height).map(T::root_in)
    }
}

/// For an answer that, if it is true, is true at any instant.
fn holds(is_true: bool) -> Option<Instant> {
    is_true.then_some(0)
}
