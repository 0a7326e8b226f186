//! Checks every answer against the feeds, and the order of the answers against real time.
//!
//! A shard's history is a single line, so linearizability needs no search. Each answer is given the
//! earliest instant at which it is true, not before that of any answer that preceded its question.
//! One that has no such instant is stale or false.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    Account, AccountId, Anchor, Appointment, Bundle, Checked, Claim, Epoch, Evidence, Height,
    Input, Move, Order, Outcome, Place, SaltedBatch, Sequence, ShardId, Snapshot, State,
};
use kedge_merkle::Path;
use kedge_service::{
    Answer, DeepLookup, Failure, MAX_PAGE, Opened, Page, Query, Recorded, Refusal, Reply, Request,
};

use super::{
    Anchors, Check, Model, Question, broken,
    model::{Cargo, Instant, Shard},
    records_in, require, shard_of,
};

pub(super) fn check(
    exchanges: &[(Question, Result<Reply, Failure>)],
    model: &Model,
    anchors: &Anchors,
    has_stray_moves: bool,
) -> Check {
    // For each shard: each exchange that showed more of it, and how much.
    let mut shown = BTreeMap::<ShardId, Vec<(usize, Instant)>>::new();
    for (number, (question, answer)) in exchanges.iter().enumerate() {
        let Some(shard) = shard_of(question.node) else { continue };
        let shown = shown.entry(shard).or_default();
        let earlier = &shown[..shown.partition_point(|it| it.0 < question.after)];
        let floor = earlier.last().map_or(0, |it| it.1);
        let judge =
            Judge { model, shard: model.shard(shard), anchors, question, floor, has_stray_moves };
        let Some(instant) = judge.instant(answer) else {
            let was_once_true = Judge { floor: 0, ..judge }.instant(answer).is_some();
            require!(!was_once_true, "P7", "{question:?} gets the stale answer {answer:?}");
            broken!("P3", "{question:?} gets {answer:?}, which the final history contradicts");
        };
        if shown.last().is_none_or(|last| last.1 < instant) {
            shown.push((number, instant));
        }
    }
    check_replays(exchanges)
}

/// However often an order is sent, at most one answer says that it is no replay.
fn check_replays(exchanges: &[(Question, Result<Reply, Failure>)]) -> Check {
    let mut made = BTreeSet::new();
    for (question, answer) in exchanges {
        let Ok(Reply::Orders(answers)) = answer else { continue };
        for answer in answers {
            if let Answer::Recorded(it) = answer {
                let is_first = made.insert((it.shard, it.place));
                require!(is_first, "contract", "{question:?} is a replay, and is not told so");
            }
        }
    }
    Ok(())
}

/// Each method gives the earliest instant that an answer needs, or `None` if it is not true.
#[derive(Clone, Copy)]
pub(super) struct Judge<'a> {
    pub(super) model: &'a Model,
    pub(super) shard: &'a Shard,
    pub(super) anchors: &'a Anchors,
    pub(super) question: &'a Question,
    pub(super) floor: Instant,
    has_stray_moves: bool,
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
                let is_here = |instant| self.shard.holds_at(id.bucket(), instant);
                self.when(id, |at| is_here(at) && self.shard.account_at(id, at) == account)
            }
            (Request::Order(id), Reply::Record(None)) => self.when(id.payer, |instant| {
                self.shard.account_at(id.payer, instant).is_some_and(|it| it.nonce <= id.nonce)
            }),
            (Request::Order(id) | Request::Query(Query::Taken(id)), Reply::Record(found)) => {
                self.lookup(self.shard.orders.get(id), *found)
            }
            (Request::AwaitDelivery(_), Reply::Record(None)) => Some(0),
            (Request::Delivery(ticket) | Request::AwaitDelivery(ticket), Reply::Record(found)) => {
                self.lookup(self.shard.arrivals.get(ticket), *found)
            }
            (Request::Keys(lookup), Reply::Keys(report)) => self.keys(lookup, None, report),
            (Request::DeepKeys(DeepLookup { lookup, since }), Reply::Keys(report)) => {
                self.keys(lookup, *since, report)
            }
            (Request::Catalog(question), Reply::Catalog(reply)) => self.catalog(question, reply),
            (Request::Bulk(bulk), Reply::Bulk(reply)) => self.bulk(bulk, reply),
            (Request::Probes(probes), Reply::Traces(traces)) => self.probes(probes, traces),
            (Request::Query(query), reply) => self.query(query, reply),
            (Request::Status, Reply::Status(_))
            | (Request::Roster, Reply::Roster(_))
            | (
                Request::Inform(_)
                | Request::ForceStart(_)
                | Request::Suspend(_)
                | Request::StopWaiting
                | Request::Bootstrap
                | Request::Excuse(_)
                | Request::Vacate(_)
                | Request::Heal(_)
                | Request::SwitchedOff(_)
                | Request::HandOver
                | Request::TakeLead
                | Request::AcceptClocks
                | Request::FenceExchanges
                | Request::Drain(_)
                | Request::SetProofCost { .. },
                Reply::Done,
            ) => Some(0),
            _ => None,
        };
        Some(needed?.max(shown).max(self.floor))
    }

    /// Some refusals state a fact.
    fn refusal(&self, refusal: Refusal) -> Option<Instant> {
        holds(match (refusal, &self.question.request) {
            (Refusal::NoSuchAccount(id), _) => {
                let is_here = |instant| self.shard.holds_at(id.bucket(), instant);
                return self.when(id, |at| is_here(at) && self.shard.account_at(id, at).is_none());
            }
            (Refusal::Elsewhere(home), _) => return self.redirect(home),
            (Refusal::Moving | Refusal::Earlier, _) => self.disowned(refusal),
            // What is pruned did happen.
            (Refusal::NotKept, Request::Order(id)) => self.model.taken(*id).is_some(),
            (Refusal::NotKept, Request::Delivery(it) | Request::AwaitDelivery(it)) => {
                self.shard.arrivals.contains_key(it)
            }
            // Only the end of a receipt that has arrived is kept back, and only until that is final.
            (Refusal::NotYet, Request::Delivery(it)) => {
                let block =
                    self.shard.arrivals.get(it).map(|at| self.shard.feed[at - 1].place.height);
                block > Some(self.question.final_height)
            }
            (Refusal::NotYet, Request::Query(query)) => match *query {
                // A period waits for the log to close it.
                Query::Statement { selection, .. } => selection.before.is_some(),
                Query::FirstSince(_) => true,
                Query::AccountsAt { height, .. }
                | Query::SnapshotAt(height)
                | Query::Map(Some(height))
                | Query::InFlightAt { height, .. }
                | Query::Included { height, .. }
                | Query::Salted { height, .. }
                | Query::Events(Place { height, .. })
                | Query::RecordEvidence(Place { height, .. })
                | Query::BalanceInclusion { height, .. } => height > self.question.final_height,
                _ => false,
            },
            (Refusal::NoSuchRecord, &Request::Query(Query::RecordEvidence(place))) => {
                self.shard.block(place.height).len() <= place.index as usize
            }
            (
                Refusal::NoSuchRecord,
                &Request::Query(
                    Query::Included { height, .. }
                    | Query::Salted { height, .. }
                    | Query::Events(Place { height, .. }),
                ),
            ) => height == Height(0),
            _ => true,
        })
    }

    /// A record is the same whenever it is shown, but for becoming final. A read must show that too.
    pub(super) fn record(&self, shown: Recorded) -> Option<Instant> {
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

    /// Whether a keyed request made the payment at `position`.
    pub(super) fn is_payment_by_key(&self, position: usize) -> bool {
        let rest = &self.shard.feed[position..];
        let block = rest.iter().take_while(|it| it.place.height == rest[0].place.height);
        let mut ends = (0..).zip(block).filter_map(|(at, it)| Some((at, it.record.requested()?)));
        matches!(rest[0].record.order(), Some(Order::Pay(_)))
            && ends.next().is_some_and(|(distance, end)| {
                matches!(end.outcome, Outcome::Done { records } if distance <= u32::from(records))
            })
    }

    fn submission(&self, input: &Checked, reply: &Reply) -> Option<Instant> {
        let order = |(order, answer): (&Order, &Answer)| {
            let id = order.id();
            let (shown, has_won) = match answer {
                Answer::Recorded(shown) | Answer::Replayed(shown) => (shown, true),
                Answer::Conflict(shown) => (shown, false),
                Answer::Used => {
                    return self
                        .model
                        .taken(id)
                        .map(|_| self.shard.orders.get(&id).map_or(0, |it| *it));
                }
                Answer::Elsewhere(home) => {
                    return holds(
                        self.model.home(id.payer.bucket(), home.epoch) == Some(home.shard),
                    );
                }
            };
            let taken = *self.shard.orders.get(&id)?;
            let winner = self.shard.feed[taken - 1];
            let is_by_key = || self.is_payment_by_key(taken - 1);
            let is_true = has_won == (winner.record.order() == Some(*order) && !is_by_key());
            (is_true && shown.place == winner.place).then_some(taken)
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
                    let &(opened, _) = self.shard.timelines.get(&opening.account)?.first()?;
                    let is_true = |it: Account| {
                        (it.owner == opening.owner && it.terms.fit_an_opening())
                            == (*result == Opened::Open)
                    };
                    let is_so =
                        |at| self.shard.account_at(opening.account, at).is_some_and(is_true);
                    self.when(opening.account, is_so)
                        .filter(|_| opened <= self.shard.end_of(*height))
                };
                signed.body.0.iter().zip(results).map(opening).collect()
            }
            (Input::Appointments(signed), Reply::Openings { results, height })
                if signed.body.0.len() == results.len() =>
            {
                let all = signed.body.0.iter().zip(results);
                all.map(|(it, &result)| self.appointment(it, result, *height)).collect()
            }
            (Input::Requests(batch), Reply::Batch(answer)) => return self.batch(batch, answer),
            (Input::Move(order), Reply::Done) => {
                let Move { destination, buckets } = &order.signed.body;
                let has_left = |&(bucket, epoch): &(_, Epoch)| match self.shard.stay(bucket, epoch)
                {
                    Some((start, _)) if *destination == self.shard.id => Some(start),
                    Some((_, end)) => end,
                    // It was another shard's to hand over, and this one has heard that it did.
                    None => holds(
                        self.has_stray_moves && self.model.home(bucket, epoch.next()).is_some(),
                    ),
                };
                buckets.iter().map(has_left).collect()
            }
            _ => None,
        };
        instants?.into_iter().max()
    }

    /// `Open` says that the account is as the appointment asks, by the block at `height`.
    fn appointment(&self, asked: &Appointment, result: Opened, height: Height) -> Option<Instant> {
        let is_as_asked = |found: Option<Account>| match (*asked, found) {
            (
                Appointment::Open { opening, currency, rights, .. },
                Some(Account { owner, terms, .. }),
            ) => Some(
                (owner, terms.currency, terms.role.rights()) == (opening.owner, currency, rights),
            ),
            (Appointment::Open { .. }, None) => None,
            (Appointment::Dismiss(_), Some(it)) => {
                (it.terms.role.rights() == Default::default()).then_some(true)
            }
            (Appointment::Dismiss(_), None) => Some(false),
        };
        let is_so = |at| {
            is_as_asked(self.shard.account_at(asked.account(), at)) == Some(result == Opened::Open)
        };
        self.when(asked.account(), is_so).filter(|&at| at <= self.shard.end_of(height))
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
            // Only `scenarios::statements` asks these, and it compares them with whole statements.
            (Query::Statement { selection, .. }, _) if *selection != Default::default() => {
                holds(true)
            }
            (&Query::Events(from), Reply::Events(sections)) => self.sections(from, sections),
            (Query::FirstSince(_), _) => holds(true),
            (&Query::Statement { account, from, limit, .. }, Reply::Statement(page)) => {
                self.statement((account, from, limit), page)
            }
            (Query::Requests { .. }, Reply::Requests(found)) => self.executed(found),
            (&Query::Map(height), Reply::Map { map, .. }) => self.map(height, map),
            (&Query::Departure(bucket, epoch), &Reply::Departure(shown)) => {
                self.departure((bucket, epoch), shown)
            }
            (Query::AccountsAt { height, accounts }, Reply::Standings(standings)) => {
                let instant = shard.end_of(*height);
                let truth = |&id: &AccountId| Some(shard.account_at(id, instant)?.standing());
                let are_here = accounts.iter().all(|id| shard.holds_at(id.bucket(), instant));
                (are_here && accounts.iter().map(truth).eq(standings.iter().copied()))
                    .then_some(instant)
            }
            (&Query::SnapshotAt(height), Reply::Snapshot(snapshot)) => {
                self.snapshot(height, snapshot)
            }
            (Query::InFlightAt { height, received }, Reply::Bundles(bundles)) => {
                self.in_flight(*height, &received.iter().copied().collect(), bundles)
            }
            (&Query::Included { height, signature }, &Reply::Included(is_included)) => {
                self.included(height, |it| it.signature == signature, is_included)
            }
            (&Query::Salted { height, order, salt }, &Reply::Included(is_included)) => {
                let has_salt = |it: [u8; 16]| salt.is_none() || salt == Some(it);
                self.included(height, |it| it.order == order && has_salt(it.salt), is_included)
            }
            (&Query::RecordEvidence(place), Reply::RecordEvidence(evidence)) => {
                let truth = shard.block(place.height).get(place.index as usize)?;
                holds(evidence.claim == truth.record && self.proves(evidence, place.height))
            }
            (&Query::BalanceInclusion { height, account }, Reply::BalanceInclusion(found)) => {
                let truth = shard.account_at(account, shard.end_of(height));
                let is_absent =
                    truth.is_none() && shard.holds_at(account.bucket(), shard.end_of(height));
                holds(found.as_ref().map_or(is_absent, |it| {
                    (it.claim.id, Some(it.claim.account)) == (account, truth)
                        && self.leads_to_header(&it.claim, &it.path, height)
                }))
            }
            _ => None,
        }
    }

    /// Judges an answer as to whether a block holds a salted batch that passes `is_it`.
    fn included(
        &self,
        height: Height,
        is_it: impl Fn(&SaltedBatch) -> bool,
        is_included: bool,
    ) -> Option<Instant> {
        let order = self.anchors.salted((self.shard.id, height), is_it);
        let taken = order.and_then(|id| self.shard.orders.get(&id).copied());
        // A block that is still open may be yet to get the batch.
        if is_included { taken } else { holds(taken.is_none_or(|at| at > self.floor)) }
    }

    /// A page holds all items from `from` to its `next`. If it is the last, no more were known.
    pub(super) fn page<T, V: PartialEq>(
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
            let buckets = claim.hand_overs.iter().copied().map(Cargo::Bucket);
            let mut all =
                Vec::from_iter(buckets.chain(claim.receipts.iter().copied().map(Cargo::Receipt)));
            for (at, entry) in &claim.entries {
                all.insert(all.len().min((*at).into()), Cargo::Entry(entry.total()));
            }
            (claim.first.0..).zip(all).map(|(sequence, it)| (claim.destination, sequence, it))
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
pub(super) fn holds(is_true: bool) -> Option<Instant> {
    is_true.then_some(0)
}
