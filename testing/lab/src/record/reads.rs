//! Reads, by each route. Every answer is noted, and so is every failure.

use kedge_client::{Cut, Error, Outcome as Fate};
use kedge_ledger::{
    AccountId, Bundle, Evidence, MainHeight, NodeId, Record, Seat, ShardId, Snapshot, Ticket,
};
use kedge_service::{Cursor, Query, Reply, Request};

use super::{
    session::{Call, Route, Session},
    translate,
};
use crate::history::{At, Outcome, Promise, Seen};

/// How far a statement has been read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bookmark {
    pub(super) account: AccountId,
    /// The home of the cursor's epoch.
    pub(super) shard: ShardId,
    pub(super) from: Cursor,
}

impl Session {
    /// The beginning of a statement.
    pub(super) fn bookmark(&self, account: AccountId) -> Bookmark {
        Bookmark { account, shard: self.first_home(account), from: Cursor::default() }
    }

    /// Asks about `shard`. What a route has no call for is asked through the client.
    pub(super) async fn ask(
        &self,
        route: Route,
        shard: ShardId,
        request: Request,
    ) -> Result<Reply, Error> {
        let mut call = self.call(route);
        let mut reply = match route {
            Route::Member(node) => self.client.node(node).ask(request.clone()).await.map(Some),
            Route::Door(node) => self.doors[&node].ask(call, &request).await,
            Route::Client => Ok(None),
        };
        if let Ok(None) = reply {
            call.route = Route::Client;
            reply = self.ask_client(call, shard, &request).await.map(Some);
        }
        let noted = reply.and_then(|reply| {
            let seen = reply.as_ref().and_then(|reply| self.seen(shard, &request, reply));
            call.note(seen.ok_or_else(|| Error::BadReply(format!("{reply:?} is no answer")))?);
            reply.ok_or(Error::Unknown)
        });
        call.failing(format_args!("{request:?} of shard {shard}"), noted)
    }

    /// Asks a main member, or the client if none is named.
    pub(super) async fn cut(
        &self,
        member: Option<NodeId>,
        at: Option<MainHeight>,
    ) -> Result<Cut, Error> {
        let call = self.call(member.map_or(Route::Client, Route::Member));
        let cut = match member {
            None => self.client.cut(at).await,
            Some(node) => self.client.node(node).ask(Request::Cut(at)).await.and_then(|reply| {
                let Reply::Cut(anchors) = reply else { return Err(garbled("cut")) };
                Cut::check(self.client.genesis(), anchors).ok_or_else(|| garbled("cut"))
            }),
        };
        let cut = call.failing(format_args!("the cut at {at:?}"), cut)?;
        call.note(Seen::Cut { asked: at.map(|it| it.0), cut: translate::cut(&cut) });
        Ok(cut)
    }

    /// Reads accounts of any shards through the client.
    pub(super) async fn standings(&self, cut: &Cut, accounts: &[AccountId]) -> Result<(), Error> {
        let call = self.call(Route::Client);
        let standings = self.client.accounts_at(cut, accounts).await;
        let standings = call.failing(format_args!("accounts at {}", cut.height), standings)?;
        let pairs = accounts.iter().zip(standings);
        let accounts = pairs.map(|(id, it)| (id.get(), it.map(translate::standing))).collect();
        call.note(Seen::Standings { at: At::Anchored(cut.height.0), accounts });
        Ok(())
    }

    /// Asks a member for an account's path at `cut`, and checks the evidence that this makes.
    pub(super) async fn balance_evidence(
        &self,
        node: NodeId,
        cut: &Cut,
        account: AccountId,
    ) -> Result<(), Error> {
        let call = self.call(Route::Member(node));
        let NodeId::Shard(shard, _) = node else { return Ok(()) };
        let Some(anchor) = cut.anchors.get(shard.index()) else { return Ok(()) };
        let query = Query::BalanceInclusion { height: anchor.header.height(), account };
        let reply = self.client.node(node).ask(Request::Query(query.clone())).await;
        let standing = reply.and_then(|reply| {
            let Reply::BalanceInclusion(inclusion) = reply else { return Err(garbled("path")) };
            let Some(evidence) = inclusion.map(|it| it.anchored(anchor.clone())) else {
                return Ok(None);
            };
            let is_valid =
                evidence.claim.id == account && evidence.check(self.client.genesis()).is_ok();
            let standing = translate::standing(evidence.claim.account.standing());
            is_valid.then_some(Some(standing)).ok_or_else(|| garbled("evidence of a balance"))
        });
        let accounts = vec![(account.get(), call.failing(format_args!("{query:?}"), standing)?)];
        let at = At::Block(translate::shard(shard), anchor.header.height().0);
        call.note(Seen::Standings { at, accounts });
        Ok(())
    }

    /// Asks one seat of the bookmark's shard for a page, and moves the bookmark on, to the account's
    /// next home if need be. Gives whether there may be more.
    pub(super) async fn turn_page(
        &self,
        bookmark: &mut Bookmark,
        seat: Seat,
        limit: u32,
    ) -> Result<bool, Error> {
        let Bookmark { account, shard, from } = *bookmark;
        let ask = |query| {
            self.ask(Route::Member(NodeId::Shard(shard, seat)), shard, Request::Query(query))
        };
        let Reply::Statement(page) =
            ask(Query::Statement { account, from, limit, selection: Default::default() }).await?
        else {
            return Err(garbled("page"));
        };
        if page.next.epoch > from.epoch {
            let Reply::Departure(Some((_, next))) =
                ask(Query::Departure(account.bucket(), from.epoch)).await?
            else {
                self.alarm(
                    Promise::Moves,
                    format!("{bookmark:?} led to {}, but the bucket has not left", page.next),
                );
                return Err(Error::Unknown);
            };
            bookmark.shard = next;
        }
        bookmark.from = page.next;
        Ok(page.more)
    }

    /// Reads every account, and all that is in flight, at `cut`, as an auditor does.
    pub(super) async fn audit(&self, cut: &Cut) -> Result<Vec<Snapshot>, Error> {
        let (mut snapshots, mut receipts, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        let (call, client) =
            (self.call(Route::Client), self.client.with_timeout(self.load.patience()));
        let (shards, anchored) = (|| ShardId::first(cut.anchors.len()), cut.height.0);
        for shard in shards() {
            let state = call.failing("an export", client.snapshot(cut, shard).await)?;
            call.note(export(shard, state.sealed()));
            snapshots.push(state.sealed().clone());
        }
        for source in shards() {
            let count =
                |shard: ShardId| snapshots[shard.index()].books().channel(source).received.count;
            let counts = shards().filter(|&it| it != source).map(|it| (it, count(it))).collect();
            let bundles = client.in_flight(cut, source, counts).await;
            let bundles = call.failing("receipts in flight", bundles)?;
            let residents =
                call.failing("buckets in flight", client.handed_over(&bundles).await)?;
            let mut residents = residents.iter();
            for Evidence { claim, .. } in &bundles {
                let &Bundle { destination, first, .. } = claim;
                let sequences = || std::iter::successors(Some(first), |it| Some(it.next()));
                let ticket = |sequence| translate::ticket(Ticket { source, destination, sequence });
                let is_due = |sequence| sequence >= count(destination);
                for (sequence, it) in sequences().zip(&claim.receipts).filter(|it| is_due(it.0)) {
                    receipts.push((ticket(sequence), translate::transfer(*it.transfer())));
                }
                let moving = sequences().zip(claim.hand_overs.iter().zip(&mut residents));
                for (sequence, (it, residents)) in moving.filter(|it| is_due(it.0)) {
                    buckets.push((ticket(sequence), translate::hand_over(*it)));
                    let accounts = translate::accounts(residents.of(it.bucket));
                    call.note(Seen::Travellers { anchored, bucket: it.bucket.get(), accounts });
                }
            }
        }
        call.note(Seen::InFlight { anchored, receipts, buckets });
        Ok(snapshots)
    }

    async fn ask_client(
        &self,
        call: Call<'_>,
        shard: ShardId,
        request: &Request,
    ) -> Result<Reply, Error> {
        let client = &self.client;
        Ok(match *request {
            Request::Account(account) => Reply::Account(client.account(account).await?),
            Request::Delivery(ticket) => Reply::Record(client.delivery(ticket).await?),
            Request::Order(id) => Reply::Record(client.payment(id).await?.map(|progress| {
                let outcome = Some(outcome(progress.outcome()));
                call.note_progress(id, progress.is_final, outcome, progress.delivery);
                progress.recorded
            })),
            Request::Query(Query::Statement { account, from, limit, .. }) => {
                Reply::Statement(client.statement(account, from, limit).await?)
            }
            Request::Query(Query::Feed { from, limit }) => {
                Reply::Feed(client.feed(shard, from, limit).await?.map_next(|it| it.place))
            }
            Request::Query(Query::RecordEvidence(place)) => {
                Reply::RecordEvidence(Box::new(client.record_evidence(shard, place).await?))
            }
            _ => unreachable!("only a member is asked {request:?}"),
        })
    }

    /// What `reply` says, if it is an answer to `request` at all.
    fn seen(&self, id: ShardId, request: &Request, reply: &Reply) -> Option<Seen> {
        let shard = translate::shard(id);
        Some(match (request, reply) {
            (Request::Account(account), Reply::Account(found)) => {
                let found = found.map(|it| (it.owner.0, translate::standing(it.standing())));
                Seen::Account { account: account.get(), found }
            }
            (Request::Query(Query::Taken(id)), Reply::Record(None)) => {
                Seen::NotTaken(shard, translate::id(*id))
            }
            (Request::Query(Query::Departure(bucket, epoch)), Reply::Departure(left)) => {
                let left = left.map(|(height, to)| (height.0, translate::shard(to)));
                Seen::Departure { stay: (bucket.get(), epoch.0), left }
            }
            (Request::Order(id) | Request::Query(Query::Taken(id)), Reply::Record(it)) => {
                Seen::Order { id: translate::id(*id), entry: it.map(translate::entry) }
            }
            (Request::Delivery(ticket), Reply::Record(it)) => Seen::Delivery {
                ticket: translate::ticket(*ticket),
                entry: it.map(translate::entry),
            },
            (
                &Request::Query(Query::Statement { account, from, limit, .. }),
                Reply::Statement(page),
            ) => Seen::Statement {
                account: account.get(),
                page: translate::statement(from, limit, page),
            },
            (&Request::Query(Query::Feed { from, limit }), Reply::Feed(page)) => {
                Seen::Feed { shard, page: translate::feed(from, limit, page) }
            }
            (
                Request::Query(Query::AccountsAt { height, accounts }),
                Reply::Standings(standings),
            ) if standings.len() == accounts.len() => {
                let pairs = accounts.iter().zip(standings);
                let accounts =
                    pairs.map(|(id, it)| (id.get(), it.map(translate::standing))).collect();
                Seen::Standings { at: At::Block(shard, height.0), accounts }
            }
            (Request::Query(Query::SnapshotAt(height)), Reply::Snapshot(snapshot))
                if snapshot.books().height == *height =>
            {
                export(id, snapshot)
            }
            (&Request::Query(Query::RecordEvidence(place)), Reply::RecordEvidence(evidence)) => {
                let Evidence::<Record> { claim, path, anchor } = &**evidence;
                evidence.check(self.client.genesis()).ok()?;
                let found = (anchor.header.shard(), anchor.header.height(), path.position);
                (found == (id, place.height, place.index)).then_some(())?;
                let (place, fact) = (translate::place(place), translate::fact(*claim));
                Seen::Evidence { shard, place, fact, anchored: anchor.main_height().0 }
            }
            _ => return None,
        })
    }
}

impl Call<'_> {
    /// Notes the error in `result`, if it is one.
    pub(super) fn failing<T>(
        &self,
        question: impl ToString,
        result: Result<T, Error>,
    ) -> Result<T, Error> {
        result.inspect_err(|error| {
            let (question, failure) = (question.to_string(), translate::failure(error));
            self.note(Seen::Unanswered { question, failure });
        })
    }
}

fn export(shard: ShardId, snapshot: &Snapshot) -> Seen {
    let (shard, height) = (translate::shard(shard), snapshot.books().height.0);
    Seen::Export { shard, height, accounts: translate::accounts(snapshot.accounts()) }
}

fn outcome(fate: Fate) -> Outcome {
    match fate {
        Fate::InFlight => Outcome::InFlight,
        Fate::Credited => Outcome::Credited,
        Fate::Declined(_) => Outcome::Declined,
        Fate::Returned => Outcome::Returned,
        Fate::Cancelled => Outcome::Cancelled,
    }
}

fn garbled(what: &str) -> Error {
    Error::BadReply(format!("the {what} did not pass its checks"))
}
