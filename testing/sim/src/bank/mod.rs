//! A bank that asks for everything that a request can do, straight of the members and with little care.
//!
//! It goes by what it was last told, so many of its requests race each other, or are declined or void.
//! Each has a new key and is sent once. The oracle judges every record and every answer.

mod requests;

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{
    AccountId, Appointment, Appointments, BucketId, Currency, Height, Input, Level, NodeId, Nonce,
    Opening, OrderId, Place, Requests, Rights, SEATS, Seat, ShardId, Signed, Timestamp, Unused,
    check_inputs, testing::account,
};
use kedge_service::{
    BatchAnswer, Catalog, CatalogReply, DeepLookup, Failure, Fate, KeyLookup, KeyReport, KeyStatus,
    Query, Refusal, Reply, Request, RequestId,
};

use self::requests::{Book, CUSTOMERS, LANES};
pub(super) use self::requests::{euros, issuer, key_of};
use super::{
    agenda::{Agenda, Time, millis},
    coverage::Path,
    dice::Dice,
    oracle::Check,
    plan::Growth,
    run::Run,
    world::{Response, World},
};

/// The bank's accounts share buckets with the first accounts, and so move with them.
const BUCKETS: usize = 2;

/// What an answer is for.
enum Asked {
    /// A lookup, after which a batch is signed for this bucket.
    Lookup(BucketId),
    Batch(Requests),
    /// An account, after which it gives an order by nonce.
    Account(AccountId),
    Other,
}

pub(super) struct Bank {
    book: Book,
    homes: BTreeMap<BucketId, ShardId>,
    leaders: BTreeMap<ShardId, Seat>,
    nonces: BTreeMap<AccountId, Nonce>,
    /// Orders by nonce, to be sent again when their payers may have other owners.
    orders: Vec<(AccountId, Input)>,
    asked: BTreeMap<RequestId, (ShardId, Asked)>,
    agenda: Agenda<()>,
    storm_until: Time,
    dice: Dice,
}

impl Bank {
    pub(super) fn new(mut dice: Dice) -> Self {
        Self {
            book: Book::new(dice.split()),
            homes: BTreeMap::new(),
            leaders: BTreeMap::new(),
            nonces: BTreeMap::new(),
            orders: Vec::new(),
            asked: BTreeMap::new(),
            agenda: Agenda::default(),
            storm_until: Time::ZERO,
            dice,
        }
    }

    /// Has it work from `now` for so long.
    pub(super) fn work(&mut self, now: Time, length: Duration) {
        self.storm_until = now + length;
        self.agenda.add(now, ());
    }

    pub(super) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(super) fn step(&mut self, world: &mut World) {
        if self.agenda.pop_due(world.now).is_none() || world.now >= self.storm_until {
            return;
        }
        self.agenda.add(world.now + self.dice.up_to(millis(25)), ());
        let bucket = self.dice.pick(&Vec::from_iter(BucketId::first(BUCKETS)));
        let (request, asked) = match self.dice.within(0..100) {
            0..60 => {
                let keys = vec![(self.book.any_key(bucket), None)];
                let lookup = KeyLookup { keys, fresh: self.dice.percent(20) };
                let request = match self.dice.percent(30) {
                    true => Request::DeepKeys(DeepLookup { lookup, since: None }),
                    false => Request::Keys(lookup),
                };
                (request, Asked::Lookup(bucket))
            }
            60..68 => {
                let payer = self.book.any_account(bucket);
                (Request::Account(payer), Asked::Account(payer))
            }
            68..72 if let Some((payer, old)) = self.dice.pick_any(&self.orders) => {
                return self.submit(world, payer.bucket(), old, Asked::Other);
            }
            _ => (Request::Catalog(self.book.question(bucket, world.roster.level())), Asked::Other),
        };
        if self.dice.percent(3) {
            self.homes.insert(bucket, self.dice.pick(&world.shards()));
        }
        let seat = self.dice.pick(&Seat::ALL);
        self.ask(world, (self.homes[&bucket], seat), request, asked);
    }

    pub(super) fn handle(&mut self, world: &mut World, id: RequestId, response: &Response) {
        let Some((shard, asked)) = self.asked.remove(&id) else { return };
        match (asked, response) {
            (Asked::Lookup(bucket), Some(Ok(Reply::Keys(report)))) => {
                self.sign_batch(world, bucket, report);
            }
            (Asked::Batch(batch), Some(Ok(Reply::Batch(answer)))) => {
                self.take_answer(world, shard, &batch, answer);
            }
            (Asked::Account(payer), Some(Ok(Reply::Account(Some(found))))) => {
                let signed = self.book.order(world, payer, found);
                self.orders.push((payer, Input::Orders(signed.clone())));
                self.submit(world, payer.bucket(), Input::Orders(signed), Asked::Other);
            }
            (_, Some(Ok(Reply::Catalog(reply)))) => self.learn(reply),
            (_, Some(Err(Failure::Refused(Refusal::NotLeader(seat))))) => {
                self.leaders.insert(shard, *seat);
            }
            (Asked::Batch(_), None | Some(Err(_))) => {
                self.leaders.insert(shard, Seat::ALL[self.dice.index(SEATS)]);
            }
            _ => {}
        }
    }

    fn learn(&mut self, reply: &CatalogReply) {
        match reply {
            CatalogReply::Page(page) => page.holds.iter().for_each(|it| self.book.note_hold(it.id)),
            CatalogReply::Accounts(found) => {
                found.iter().flatten().flatten().for_each(|it| self.book.note(it.id, &it.account));
            }
            CatalogReply::Holds(_)
            | CatalogReply::Tills(_)
            | CatalogReply::Credit(_)
            | CatalogReply::Children(_)
            | CatalogReply::Officers(_) => {}
        }
    }

    fn sign_batch(&mut self, world: &mut World, bucket: BucketId, report: &KeyReport) {
        let epoch = match report.keys[0] {
            KeyStatus::Unused { epoch, .. } => epoch,
            KeyStatus::Elsewhere(home) => {
                self.homes.insert(bucket, home.shard);
                return;
            }
            KeyStatus::Used(_) | KeyStatus::NotYet => return,
        };
        let (slot, signer, _) = LANES[self.dice.skewed_index(LANES.len())];
        let payer = at(bucket, slot);
        let next = self.nonces.entry(payer).or_default();
        let lane = OrderId { payer, nonce: std::mem::replace(next, next.next()) };
        let room = world.fixture.genesis.limits.block_operations as usize * 3 / 4;
        let requests = self.book.requests(lane.payer, (epoch, world.roster.level()), room);
        let body = Requests { lane, seen: report.seen, requests };
        let signed = Signed::new(world.fixture.genesis.id(), body.clone(), &key_of(signer));
        self.submit(world, bucket, signed.into(), Asked::Batch(body));
    }

    fn take_answer(
        &mut self,
        world: &mut World,
        shard: ShardId,
        batch: &Requests,
        answer: &BatchAnswer,
    ) {
        let next = self.nonces.entry(batch.lane.payer).or_default();
        *next = if answer.ran.is_some() { answer.next_nonce.max(*next) } else { answer.next_nonce };
        for (request, fate) in batch.requests.iter().zip(answer.ran.iter().flat_map(|it| &it.fates))
        {
            match fate {
                Fate::Used { row, effects, .. } => {
                    self.book.note_outcome(world, request, row.outcome, effects.as_deref());
                    if self.dice.percent(25) {
                        let (height, indexes) = (row.place.height, vec![row.place.index]);
                        let query = Request::Query(Query::Requests { height, indexes });
                        let seat = self.dice.pick(&Seat::ALL);
                        self.ask(world, (shard, seat), query, Asked::Other);
                        let height = Height(height.0.saturating_sub(self.dice.within(0..6)));
                        let events = Request::Query(Query::Events(Place { height, ..row.place }));
                        self.ask(world, (shard, seat), events, Asked::Other);
                    }
                }
                Fate::Unused(Unused::NameTaken) => world.paths.count(Path::NamesRefused),
                Fate::Unused(Unused::NotAllowed(_)) => world.paths.count(Path::StepsNotAllowed),
                Fate::Unused(_) => {}
            }
        }
    }

    fn submit(&mut self, world: &mut World, bucket: BucketId, input: Input, asked: Asked) {
        let shard = self.homes[&bucket];
        let seat = *self.leaders.entry(shard).or_insert(Seat::ALL[0]);
        let checked = check_inputs(&world.fixture.genesis, [input]).remove(0);
        self.ask(world, (shard, seat), Request::Submit(checked), asked);
    }

    fn ask(
        &mut self,
        world: &mut World,
        (shard, seat): (ShardId, Seat),
        request: Request,
        asked: Asked,
    ) {
        self.asked.insert(world.ask(NodeId::Shard(shard, seat), request), (shard, asked));
    }
}

fn at(bucket: BucketId, slot: u32) -> AccountId {
    bucket.account(slot).expect("a bucket has that slot")
}

impl Run {
    /// A storm in which the bank is at work too, and the operator adds its second currency.
    pub(super) fn bank_storm(&mut self, length: Duration) -> Check {
        for bucket in BucketId::first(BUCKETS) {
            self.open_bank_accounts(bucket)?;
        }
        // `kedge currency` always reserves the issuer's number first. The ledger does not demand it.
        if self.bank.dice.percent(75) {
            self.appoint(euros().reservation());
        }
        self.calm()?;
        self.operator.begin(self.world.now, Growth::Currency);
        if self.world.roster.level() >= Level::EXPLICIT {
            self.operator.begin(self.world.now, Growth::Debts);
        }
        self.bank.book.lends_freely = self.plan.debts;
        self.bank.work(self.world.now, length);
        self.storm(length)?;
        self.calm()?;
        // The issuer's shard may hear of the currency only now.
        let member = NodeId::Shard(self.clients.home_of(issuer().bucket()).shard, Seat::ALL[0]);
        let end = self.world.now + super::run::PATIENCE;
        while let Reply::Account(found) = self.insist(member, Request::Account(issuer()))?
            && found.is_none_or(|it| euros().is_reserved_as(&it))
        {
            super::oracle::require!(self.world.now < end, "liveness", "no currency is issued");
            self.run_for(millis(100))?;
        }
        self.await_all_final()?;
        // The bank asks mostly where its buckets are. A former home must list no holds either.
        for member in self.world.nodes().into_iter().filter(|it| matches!(it, NodeId::Shard(..))) {
            let all = Catalog::Due { now: Timestamp(u64::MAX), after: None, limit: 100 };
            self.insist(member, Request::Catalog(all))?;
        }
        Ok(())
    }

    /// Has the operator sign `appointment`, and a client see it through.
    pub(super) fn appoint(&mut self, appointment: Appointment) {
        let shard = self.clients.home_of(appointment.account().bucket()).shard;
        let fixture = &self.world.fixture;
        let signed = fixture.sign(Appointments(vec![appointment]), &fixture.keys.operator());
        let checked = check_inputs(&fixture.genesis, [Input::Appointments(signed)]).remove(0);
        self.clients.submit(self.world.now, (shard, checked));
    }

    fn open_bank_accounts(&mut self, bucket: BucketId) -> Check {
        let shard = self.clients.home_of(bucket).shard;
        self.bank.homes.insert(bucket, shard);
        let can_lend = self.world.roster.level() >= Level::EXPLICIT;
        let lanes = LANES.map(|(slot, owner, rights)| {
            let credit = can_lend && slot == LANES[0].0;
            (slot, owner, Currency::FIRST, Rights { credit, ..rights })
        });
        let customers = CUSTOMERS.map(|(slot, currency)| (slot, 0, currency, Rights::default()));
        for (slot, owner, currency, rights) in lanes.into_iter().chain(customers) {
            let opening = Opening { account: at(bucket, slot), owner: key_of(owner).public() };
            self.appoint(Appointment::Open { opening, currency, name: None, rights });
        }
        self.calm()?;
        for (slot, _) in CUSTOMERS.into_iter().filter(|it| it.1 == Currency::FIRST) {
            for payer in [0, 1].map(account) {
                let funding = self.clients.wallets.pay(payer, at(bucket, slot), 15);
                self.clients.submit(self.world.now, funding);
            }
        }
        Ok(())
    }
}
