//! The end of a run: every member is asked for its past, and every anchored height is added up.
//!
//! A long run leaves tens of thousands of questions. Every node ticks through each round trip, so
//! questions that do not depend on each other are asked together.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{
    Account, AccountId, Bundle, Currency, Epoch, Evidence, Height, Issue, MainHeight, NodeId,
    Place, Seat, ShardId, Snapshot, Timestamp,
};
use kedge_service::{Cursor, Failure, Hold, Query, Recorded, Refusal, Reply, Request};

use super::{
    agenda::{millis, seconds},
    coverage::Path,
    oracle::{Check, broken, require},
    run::{PATIENCE, Run},
    tellers::market::wall_clock,
    watch::pass_milestone,
    world::Committee,
};

/// More than any storm has.
const RETRACED_ACCOUNTS: usize = 64;
/// Well below the number of queries that a member lets wait.
const CALLS_AT_ONCE: usize = 64;
/// Twice as long as a market's longest hold.
const HOLDS_END_WITHIN: Duration = seconds(120);

type Money = (Currency, i128);

fn money_in((_, account): &(AccountId, Account)) -> Money {
    (
        account.terms.currency,
        i128::from(account.balance.0) - i128::from(account.terms.role.minted().0),
    )
}

impl Run {
    /// The answers are kept like any others, so the oracle checks that they all agree.
    pub(super) fn audit(&mut self) -> Check {
        if self.plan.market {
            self.wait_out_holds()?;
        }
        self.world.trace("the audit", format_args!("begins"));
        self.read_events()?;
        let mut feeds = Vec::new();
        for shard in self.world.shards() {
            let mut feed = Vec::new();
            for member in Committee::Shard(shard).members().into_iter().take(self.world.keepers) {
                feed = self.feed(member)?;
                let statement = Query::Statement {
                    account: kedge_ledger::testing::account(shard.get()),
                    from: Cursor::default(),
                    limit: u32::MAX,
                    selection: Default::default(),
                };
                if shard.index() < self.world.fixture.genesis.origins.len() {
                    self.insist(member, Request::Query(statement))?;
                }
            }
            feeds.push(feed);
        }
        self.retrace_moves()?;
        let mut snapshots = BTreeMap::new();
        for height in 0..=self.world.oracle.main_height().0 {
            pass_milestone();
            self.add_up(MainHeight(height), &mut snapshots)?;
        }
        let records = Vec::from_iter(feeds.iter().flatten().map(|recorded| recorded.record));
        let used_keys = self.world.oracle.judge(feeds, &mut self.world.paths)?;
        self.tellers.judge(&mut self.world, &records, &used_keys)
    }

    /// A hold that expired during the audit would make a block that is in no feed that it has read.
    /// Below level 5 none does, so the wait has an end.
    fn wait_out_holds(&mut self) -> Check {
        let end = self.world.now + HOLDS_END_WITHIN;
        let last = Timestamp(wall_clock(&self.world).0 + HOLDS_END_WITHIN.as_micros() as u64);
        let will_expire =
            |(id, account)| Hold::kept_by(id, &account).is_some_and(|it| it.expires < last);
        loop {
            self.await_all_final()?;
            let block = |shard| (shard, self.world.oracle.final_height(shard));
            let blocks = Vec::from_iter(self.world.shards().into_iter().map(block));
            let states = self.snapshots_at(Seat::ALL[0], &blocks)?;
            if self.world.now > end || !states.iter().flat_map(Snapshot::accounts).any(will_expire)
            {
                return Ok(());
            }
            self.run_for(seconds(10))?;
        }
    }

    /// Where no member keeps the past, only the newest height can be added up.
    pub(super) fn audit_the_present(&mut self) -> Check {
        self.run_for(seconds(8))?;
        self.calm()?;
        // Any member has that height, so any may be asked.
        self.world.keepers = Seat::ALL.len();
        let height = self.world.oracle.main_height();
        self.add_up(height, &mut BTreeMap::new())
    }

    /// Reads the statement of each account that has moved through all its homes, and asks each of
    /// those how it stood after every block.
    pub(super) fn retrace_moves(&mut self) -> Check {
        for account in self.clients.wallets.accounts().into_iter().take(RETRACED_ACCOUNTS) {
            pass_milestone();
            let (bucket, last) = (account.bucket(), self.clients.home_of(account.bucket()).epoch);
            let mut home = self.world.fixture.genesis.map().shard_of(account);
            for epoch in (0..=last.0).map(Epoch).take_while(|_| last > Epoch(0)) {
                let member = NodeId::Shard(home, self.any_keeper());
                let (from, limit) = (Cursor::new(epoch, Place::default()), u32::MAX);
                self.insist(
                    member,
                    Request::Query(Query::Statement {
                        account,
                        from,
                        limit,
                        selection: Default::default(),
                    }),
                )?;
                self.ask_for_every_standing(member, home, account)?;
                match self.insist(member, Request::Query(Query::Departure(bucket, epoch)))? {
                    Reply::Departure(Some((_, next))) => home = next,
                    reply => require!(epoch == last, "P3", "{member} denies a move: {reply:?}"),
                }
            }
        }
        Ok(())
    }

    fn ask_for_every_standing(
        &mut self,
        member: NodeId,
        home: ShardId,
        account: AccountId,
    ) -> Check {
        let heights = (0..=self.world.oracle.final_height(home).0).map(Height);
        let queries = heights.map(|height| Query::AccountsAt { height, accounts: vec![account] });
        let all = Vec::from_iter(queries.map(|query| (member, Request::Query(query))));
        for calls in all.chunks(CALLS_AT_ONCE) {
            for (response, (_, request)) in self.call_all(calls)?.into_iter().zip(calls) {
                // Any other failure may be owed to the crowd, so that question is asked again alone.
                if !matches!(response, Some(Ok(_) | Err(Failure::Refused(Refusal::Elsewhere(_))))) {
                    self.call(member, request.clone())?;
                }
            }
        }
        Ok(())
    }

    /// Reads every final block as the stream of events does, each time from any member.
    fn read_events(&mut self) -> Check {
        for shard in self.world.shards() {
            let last = self.world.oracle.final_height(shard);
            let mut from = Place { height: Height(1), index: 0 };
            while from.height <= last {
                let member = NodeId::Shard(shard, self.any_keeper());
                from = match self.insist(member, Request::Query(Query::Events(from)))? {
                    Reply::Events(ref it)
                        if let Some(end) = it.0.last()
                            && end.next > from =>
                    {
                        end.next
                    }
                    reply => broken!("contract", "{reply:?} is no events after {from}"),
                };
            }
        }
        Ok(())
    }

    fn any_keeper(&mut self) -> Seat {
        self.dice.pick(&Seat::ALL[..self.world.keepers])
    }

    /// Asks until the member answers. It may first have to mend some damage that this brings out.
    pub(super) fn insist(&mut self, node: NodeId, request: Request) -> Check<Reply> {
        let end = self.world.now + PATIENCE;
        loop {
            match self.call(node, request.clone())? {
                Some(Ok(reply)) => return Ok(reply),
                other => require!(
                    self.world.now < end,
                    "liveness",
                    "{node} meets {request:?} with {other:?}"
                ),
            }
            self.run_for(millis(100))?;
        }
    }

    /// Asks all at once, and then [insists](Self::insist) wherever there was no answer.
    fn insist_on_all(&mut self, calls: Vec<(NodeId, Request)>) -> Check<Vec<Reply>> {
        let responses = self.call_all(&calls)?;
        let reply = |(response, (node, request))| match response {
            Some(Ok(reply)) => Ok(reply),
            _ => self.insist(node, request),
        };
        responses.into_iter().zip(calls).map(reply).collect()
    }

    pub(super) fn feed(&mut self, member: NodeId) -> Check<Vec<Recorded>> {
        let (mut feed, mut from) = (Vec::new(), Place::default());
        loop {
            let reply = self.insist(member, Request::Query(Query::Feed { from, limit: 100 }))?;
            let Reply::Feed(page) = reply else { broken!("contract", "{reply:?} is no feed") };
            feed.extend(page.items);
            if !page.more {
                return Ok(feed);
            }
            require!(page.next > from, "P7", "{member}'s feed is stuck at {from}");
            from = page.next;
        }
    }

    /// Asks for each of these states at the `seat` of its shard.
    fn snapshots_at(&mut self, seat: Seat, blocks: &[(ShardId, Height)]) -> Check<Vec<Snapshot>> {
        let call = |&(shard, block): &(ShardId, Height)| {
            (NodeId::Shard(shard, seat), Request::Query(Query::SnapshotAt(block)))
        };
        let snapshot = |reply| match reply {
            Reply::Snapshot(it) => Ok(it),
            reply => broken!("contract", "{reply:?} is no state"),
        };
        self.insist_on_all(blocks.iter().map(call).collect())?.into_iter().map(snapshot).collect()
    }

    /// The accounts in the buckets that these bundles hand over, as they were just before.
    fn handed_over(
        &mut self,
        seat: Seat,
        bundles: &[(ShardId, Evidence<Bundle>)],
    ) -> Check<Vec<(AccountId, Account)>> {
        let moving = Vec::from_iter(bundles.iter().filter(|it| !it.1.claim.hand_overs.is_empty()));
        let block_before = |(shard, bundle): &&(ShardId, Evidence<Bundle>)| {
            (*shard, Height(bundle.anchor.header.height().0 - 1))
        };
        let states = self.snapshots_at(seat, &Vec::from_iter(moving.iter().map(block_before)))?;
        let mut found = Vec::new();
        for ((_, bundle), before) in moving.into_iter().zip(states) {
            self.world.paths.count(Path::HeightsAuditedWithABucketInFlight);
            let has_left =
                |id: AccountId| bundle.claim.hand_overs.iter().any(|it| it.bucket == id.bucket());
            found.extend(before.accounts().filter(|it| has_left(it.0)));
        }
        Ok(found)
    }

    /// Adds up the accounts and bundles that members hand out, and trusts no total.
    fn add_up(&mut self, height: MainHeight, snapshots: &mut BTreeMap<ShardId, Snapshot>) -> Check {
        let seat = self.any_keeper();
        let reply = self.insist(NodeId::Main(seat), Request::Cut(Some(height)))?;
        let Reply::Cut(cut) = reply else { broken!("contract", "{reply:?} is no cut") };
        let cut: Vec<(ShardId, Height)> =
            cut.iter().map(|it| (it.header.shard(), it.header.height())).collect();
        let mut changed = cut.clone();
        changed.retain(|(shard, block)| {
            snapshots.get(shard).is_none_or(|it| it.books().height != *block)
        });
        snapshots.extend(changed.iter().map(|it| it.0).zip(self.snapshots_at(seat, &changed)?));
        let mut accounts = Vec::from_iter(snapshots.values().flat_map(Snapshot::accounts));
        let in_flight = |&(shard, block): &(ShardId, Height)| {
            let received = snapshots
                .iter()
                .map(|(&peer, it)| (peer, it.books().channel(shard).received.count));
            let query = Query::InFlightAt { height: block, received: received.collect() };
            (NodeId::Shard(shard, seat), Request::Query(query))
        };
        let replies = self.insist_on_all(cut.iter().map(in_flight).collect())?;
        let mut bundles = Vec::new();
        for (reply, (shard, _)) in replies.into_iter().zip(cut) {
            let Reply::Bundles(sent) = reply else {
                broken!("contract", "{reply:?} is no bundles")
            };
            bundles.extend(sent.into_iter().map(|bundle| (shard, bundle)));
        }
        let payments = bundles.iter().flat_map(|(_, bundle)| bundle.claim.transfers());
        let payments = payments.map(|it| (it.currency, it.amount.0.into()));
        accounts.extend(self.handed_over(seat, &bundles)?);
        let mut sums = BTreeMap::from([(Currency::FIRST, 0)]);
        for (currency, amount) in accounts.iter().map(money_in).chain(payments) {
            *sums.entry(currency).or_default() += amount;
        }
        // A later currency has no supply until its block of issue is anchored. What is lent in it before
        // that must cancel against the debts.
        let has_issuer = |issue: &&Issue| {
            let issuer = accounts.iter().find(|it| it.0 == issue.issuer.account);
            issuer.is_some_and(|(_, it)| {
                it.terms.currency == issue.currency && !issue.is_reserved_as(it)
            })
        };
        let issued = self.world.roster.currencies().filter(has_issuer);
        let mut supplies = BTreeMap::from_iter(issued.map(|it| (it.currency, Currency::SUPPLY.0)));
        supplies.insert(Currency::FIRST, self.world.fixture.genesis.supply.0);
        for (currency, money) in sums {
            let supply = supplies.get(&currency).copied().unwrap_or(0);
            require!(
                money == i128::from(supply),
                "P4",
                "anchored height {height} holds {money} of the {supply} of currency {currency}"
            );
        }
        self.world.paths.count(Path::HeightsAudited);
        Ok(())
    }
}
