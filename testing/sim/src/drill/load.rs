//! Steady payments between all shards, each timed from when it fell due.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{NodeId, Record, ShardId, testing::account};
use kedge_service::{Request, RequestId};

use super::{Options, theft::Thieves};
use crate::{
    agenda::{Time, millis, seconds},
    dice::Dice,
    oracle::{Check, records_in, require},
    run::{PATIENCE, Run},
    world::{Committee, Notice, Response, World},
};

/// How often clients look for new leaders, and repeat what was refused.
pub(super) const TICK: Duration = millis(25);

#[derive(Clone, Copy, Debug)]
pub(super) struct Payment {
    pub(super) source: ShardId,
    pub(super) due: Time,
    pub(super) acknowledged: Duration,
    /// It is zero until then.
    pub(super) credited: Duration,
}

/// The request that a payment is waiting on: first its submission, and then its delivery.
struct Errand {
    payment: usize,
    shard: ShardId,
    request: Request,
}

pub(super) struct Load {
    shards: u64,
    is_one_way: bool,
    pub(super) thieves: Thieves,
    /// For each shard.
    accounts: u64,
    gap: Duration,
    dice: Dice,
    next_payment: Option<Time>,
    next_tick: Time,
    leaders: BTreeMap<ShardId, NodeId>,
    payments: Vec<Payment>,
    sent: BTreeMap<RequestId, Errand>,
    unsent: Vec<Errand>,
}

impl Load {
    pub(super) fn new(options: &Options) -> Self {
        Self {
            shards: options.shards as u64,
            is_one_way: options.one_way,
            thieves: Thieves::default(),
            accounts: options.accounts.into(),
            gap: seconds(1)
                / options.rate
                / if options.one_way { 1 } else { options.shards as u32 },
            dice: Dice::new(options.seed),
            next_payment: None,
            next_tick: Time::ZERO,
            leaders: BTreeMap::new(),
            payments: Vec::new(),
            sent: BTreeMap::new(),
            unsent: Vec::new(),
        }
    }

    pub(super) fn go_on(&mut self, run: &mut Run, length: Duration) -> Check {
        let end = run.world.now + length;
        while run.world.now < end {
            if run.world.now >= self.next_tick {
                self.tick(&mut run.world);
            }
            let due = *self.next_payment.get_or_insert(run.world.now);
            if run.world.now >= due {
                self.pay(run, due);
                continue;
            }
            let until = end.min(due).min(self.next_tick).min(self.thieves.strike(&mut run.world));
            let is_response = |notice: &Notice| matches!(notice, Notice::Response(..));
            let notice = run.run_until(until, is_response)?;
            if let Some(Notice::Response(id, response)) = notice {
                self.handle(&mut run.world, id, response);
            }
        }
        Ok(())
    }

    /// Keeps up the load until every payment so far is credited, and gives those.
    pub(super) fn finish(mut self, run: &mut Run) -> Check<Vec<Payment>> {
        let (count, end) = (self.payments.len(), run.world.now + PATIENCE);
        while let Some(it) = self.payments[..count].iter().find(|it| it.credited.is_zero()) {
            require!(run.world.now < end, "liveness", "{it:?} is never credited");
            self.go_on(run, millis(200))?;
        }
        self.payments.truncate(count);
        Ok(self.payments)
    }

    fn pay(&mut self, run: &mut Run, due: Time) {
        let (payment, accounts) = (self.payments.len(), self.shards * self.accounts);
        let payer = payment as u64 * if self.is_one_way { self.shards } else { 1 } % accounts;
        let rows = self.dice.within(0..self.accounts);
        let payee = (payer + self.dice.within(1..self.shards) + rows * self.shards) % accounts;
        let (shard, order) = run.clients.wallets.pay(account(payer), account(payee), 1);
        let (acknowledged, credited) = Default::default();
        self.payments.push(Payment { source: shard, due, acknowledged, credited });
        self.next_payment = Some(due + self.gap);
        self.send(&mut run.world, Errand { payment, shard, request: Request::Submit(order) });
    }

    fn tick(&mut self, world: &mut World) {
        self.next_tick = world.now + TICK;
        let mut errands = std::mem::take(&mut self.unsent);
        for shard in world.shards() {
            let leader = world.leader(Committee::Shard(shard));
            if self.leaders.remove(&shard) != leader {
                errands.extend(self.sent.extract_if(.., |_, it| it.shard == shard).map(|it| it.1));
            }
            self.leaders.extend(leader.map(|leader| (shard, leader)));
        }
        errands.sort_by_key(|it| it.payment);
        errands.into_iter().for_each(|errand| self.send(world, errand));
    }

    fn send(&mut self, world: &mut World, errand: Errand) {
        match self.leaders.get(&errand.shard) {
            Some(&leader) => {
                drop(self.sent.insert(world.ask(leader, errand.request.clone()), errand))
            }
            None => self.unsent.push(errand),
        }
    }

    fn handle(&mut self, world: &mut World, id: RequestId, response: Response) {
        let Some(errand) = self.sent.remove(&id) else { return };
        let payment = &mut self.payments[errand.payment];
        let recorded =
            response.and_then(Result::ok).and_then(|it| records_in(&it).first().copied());
        match recorded.map(|it| it.record) {
            Some(Record::Sent(_, ticket)) => {
                payment.acknowledged = world.now - payment.due;
                let (shard, request) = (ticket.destination, Request::AwaitDelivery(ticket));
                self.send(world, Errand { shard, request, ..errand });
            }
            Some(Record::Received(..)) => payment.credited = world.now - payment.due,
            _ => self.unsent.push(errand),
        }
    }
}
