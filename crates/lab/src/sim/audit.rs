//! The end of a run: every member is asked for its past, and every anchored height is added up.

use std::collections::BTreeMap;

use kedge_ledger::{Height, MainHeight, NodeId, Place, Seat, ShardId, Snapshot};
use kedge_service::{Query, Recorded, Reply, Request};

use super::{
    agenda::millis,
    oracle::{Check, broken, require},
    run::{PATIENCE, Run},
    world::Committee,
};

impl Run {
    /// The answers are kept like any others, so the oracle checks that they all agree.
    pub(super) fn audit(&mut self) -> Check {
        self.world.trace("the audit", format_args!("begins"));
        let mut feeds = Vec::new();
        for shard in self.world.shards() {
            let mut feed = Vec::new();
            for member in Committee::Shard(shard).members() {
                feed = self.feed(member)?;
                let statement = Query::Statement {
                    account: kedge_ledger::testing::account(shard.get()),
                    from: Place::default(),
                    limit: u32::MAX,
                };
                if self.clients.wallets.home(kedge_ledger::testing::account(shard.get())) == shard {
                    self.insist(member, Request::Query(statement))?;
                }
            }
            feeds.push(feed);
        }
        let mut snapshots = BTreeMap::new();
        for height in 0..=self.world.oracle.main_height().0 {
            self.add_up(MainHeight(height), &mut snapshots)?;
        }
        self.world.oracle.judge(feeds, &mut self.world.paths)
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

    /// Adds up the accounts and bundles that members hand out, and trusts no total.
    fn add_up(&mut self, height: MainHeight, snapshots: &mut BTreeMap<ShardId, Snapshot>) -> Check {
        let seat = self.dice.pick(&Seat::ALL);
        let reply = self.insist(NodeId::Main(seat), Request::Cut(Some(height)))?;
        let Reply::Cut(cut) = reply else { broken!("contract", "{reply:?} is no cut") };
        let cut: Vec<(ShardId, Height)> =
            cut.iter().map(|it| (it.header.shard(), it.header.height())).collect();
        for &(shard, block) in &cut {
            if snapshots.get(&shard).is_none_or(|it| it.books().height != block) {
                let reply = self
                    .insist(NodeId::Shard(shard, seat), Request::Query(Query::SnapshotAt(block)))?;
                let Reply::Snapshot(it) = reply else {
                    broken!("contract", "{reply:?} is no state")
                };
                snapshots.insert(shard, it);
            }
        }
        let accounts = snapshots.values().flat_map(Snapshot::accounts);
        let mut money: u128 = accounts.map(|(_, account)| u128::from(account.balance)).sum();
        for (shard, block) in cut {
            let received = snapshots
                .iter()
                .map(|(&peer, it)| (peer, it.books().channel(shard).received.count));
            let query = Query::InFlightAt { height: block, received: received.collect() };
            let reply = self.insist(NodeId::Shard(shard, seat), Request::Query(query))?;
            let Reply::Bundles(bundles) = reply else {
                broken!("contract", "{reply:?} is no bundles")
            };
            money += bundles.iter().map(|bundle| bundle.claim.total()).sum::<u128>();
        }
        let supply = self.world.fixture.genesis.supply;
        require!(
            money == supply.into(),
            "P4",
            "anchored height {height} holds {money} of {supply}"
        );
        self.world.paths.count("heights_audited");
        Ok(())
    }
}
