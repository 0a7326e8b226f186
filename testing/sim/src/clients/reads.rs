//! Every kind of read, put to any member.

use kedge_ledger::{
    Height, MainHeight, NodeId, Nonce, OrderId, Place, Seat, Sequence, ShardId, Ticket,
};
use kedge_service::{Cursor, Query, Recorded, Request};

use super::Clients;
use crate::world::World;

/// More than a member lets wait for its disk.
const FLOOD_READS: usize = 400;

impl Clients {
    pub(super) fn read(&mut self, world: &mut World) {
        let dice = &mut self.dice;
        let seat = dice.pick(&Seat::ALL);
        if dice.percent(10) {
            let height = MainHeight(dice.within(0..world.oracle.main_height().0 + 3));
            world.ask(NodeId::Main(seat), Request::Cut(dice.percent(50).then_some(height)));
            return;
        }
        if let Some((shard, recorded)) = dice.pick_any(&self.records).filter(|_| dice.percent(25)) {
            return self.read_back(world, shard, recorded);
        }
        let account = self.wallets.any_account();
        let (shard, peer) = (self.wallets.home(account), dice.pick(&world.shards()));
        let anchored = world.oracle.final_height(shard).0;
        let height = Height(dice.within(0..anchored + 1));
        let place =
            Place { height: Height(dice.within(0..anchored + 3)), index: dice.within(0..4) as u32 };
        let (from, limit) = (dice.pick(&[Place::default(), place]), dice.pick(&[0, 3, 40, 5000]));
        let sequence = Sequence(dice.within(0..12));
        let request = match dice.within(0..12) {
            0..3 => Request::Account(account),
            3 => Request::Order(OrderId { payer: account, nonce: Nonce(dice.within(0..12)) }),
            4 => Request::Delivery(Ticket { source: peer, destination: shard, sequence }),
            5 => Request::Query(Query::Statement {
                account,
                from: from.into(),
                limit,
                selection: Default::default(),
            }),
            6 => Request::Query(Query::Feed { from, limit }),
            7 => {
                Request::Query(Query::AccountsAt { height: place.height, accounts: vec![account] })
            }
            8 => Request::Query(Query::SnapshotAt(height)),
            9 => Request::Query(Query::InFlightAt { height, received: vec![(peer, sequence)] }),
            10 => Request::Query(Query::RecordEvidence(place)),
            _ => Request::Query(Query::BalanceInclusion { height, account }),
        };
        let request = self.read_of_moves(account, place, request);
        let dice = &mut self.dice;
        let is_flood =
            matches!(request, Request::Query(Query::AccountsAt { .. })) && dice.percent(1);
        for _ in 0..if is_flood { FLOOD_READS } else { 1 } {
            world.ask(NodeId::Shard(shard, seat), request.clone());
        }
    }

    /// Asks about something that has been acknowledged, in a way that must show it.
    pub(super) fn read_back(&mut self, world: &mut World, shard: ShardId, recorded: Recorded) {
        let Recorded { record, place, .. } = recorded;
        let payer = record.order().map(|order| order.id().payer);
        let account = payer.or(record.postings().next().map(|posting| posting.account));
        let requests = [
            record.order().map(|order| Request::Order(order.id())),
            record.arrival().map(Request::Delivery),
            account.map(Request::Account),
            account.map(|account| {
                let from = Cursor::new(self.home_of(account.bucket()).epoch, place);
                Request::Query(Query::Statement {
                    account,
                    from,
                    limit: 40,
                    selection: Default::default(),
                })
            }),
            Some(Request::Query(Query::Feed { from: place, limit: 40 })),
        ];
        let request = self.dice.pick(&requests.into_iter().flatten().collect::<Vec<_>>());
        world.ask(NodeId::Shard(shard, self.dice.pick(&Seat::ALL)), request);
    }
}
