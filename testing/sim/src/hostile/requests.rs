//! What the attacker sends. Each field is the value that would succeed, one near it, or an edge.
//!
//! A new kind of request or order stops [`name`] or [`Attacker::spoil`] from compiling. Draw it in
//! the function beside that one, and add it to `NAMES`.

mod batches;

use std::collections::BTreeMap;

use kedge_api::proto;
use kedge_ledger::{
    AccountId, Amendment, Amount, BUCKETS, BucketId, BucketMap, Clause, Edition, Epoch, Generation,
    Height, Home, Input, MAX_BATCH, MAX_SHARDS, MainHeight, Move, MoveOrder, NodeId, Nonce,
    Opening, Openings, Order, OrderId, Orders, Place, PublicKey, Record, Reference, SaltedBatch,
    Seat, SecretKey, Sequence, ShardId, Signature, Ticket, Transfer, VerifierId,
    testing::{Keys, Setup, account, location, shard},
};
use kedge_service::{Cursor, Failure, MAX_ACCOUNTS, Query, Recorded, Refusal, Reply, Request};
use prost::Message;

use self::batches::Batches;
use super::{Call, choices::Choices};
use crate::{
    oracle::records_in,
    world::{Committee, Response, World},
};

const LAST_ACCOUNT: u64 = (1 << 40) - 1;
/// Accounts that do not exist at first: the neighbours of those that do, and the ends of the range.
const UNOPENED: [u64; 6] = [4095, 4096, 4097, LAST_ACCOUNT - 4095, LAST_ACCOUNT - 1, LAST_ACCOUNT];
/// How many of the first accounts it uses. With few, its requests keep running into each other.
const FOUNDERS: usize = 6;
/// So many items of a list are drawn. The rest follow from those.
const DRAWN_ITEMS: usize = 24;

/// What it knows comes from its own requests and their answers, so some of that is out of date.
pub(super) struct Attacker<'a> {
    pub(super) choices: Choices<'a>,
    keys: Keys,
    founders: Vec<AccountId>,
    /// For each account that it has tried to open, the founder whose key was to own it.
    sponsors: BTreeMap<AccountId, AccountId>,
    /// Each payer's next nonce, counting the orders that are on their way.
    nonces: BTreeMap<AccountId, Nonce>,
    map: BucketMap,
    newest: Option<Recorded>,
    /// The block that took each nonce.
    heights: BTreeMap<OrderId, Height>,
    salted: Vec<SaltedBatch>,
    submitted: Vec<(ShardId, Input)>,
    batches: Batches,
}

impl<'a> Attacker<'a> {
    pub(super) fn new(setup: &Setup, choices: Choices<'a>) -> Self {
        Self {
            choices,
            keys: Keys::new(setup.seed),
            founders: setup.balances.iter().map(|&(id, _)| id).take(FOUNDERS).collect(),
            sponsors: BTreeMap::new(),
            nonces: BTreeMap::new(),
            map: BucketMap::dealt(setup.shards),
            newest: None,
            heights: BTreeMap::new(),
            salted: Vec::new(),
            submitted: Vec::new(),
            batches: Batches::default(),
        }
    }

    /// The next request, and whom it is for.
    pub(super) fn call(&mut self, world: &mut World) -> (NodeId, Call) {
        let (shard, input) = match self.choices.below(38) {
            0..10 => self.orders(world),
            10..12 => self.salted(world),
            12..14 => self.openings(world),
            14 => self.move_order(world),
            15..17 if !self.submitted.is_empty() => self.choices.pick(&self.submitted),
            32..37 => self.batch(world),
            37 => self.appointments(world),
            _ => return self.question(world),
        };
        let submission = (&input).try_into().expect("it is of a kind that clients submit");
        self.submitted.push((shard, input));
        (self.node(world, Committee::Shard(shard)), Call::Submit(submission))
    }

    pub(super) fn learn(&mut self, response: &Response) {
        match response {
            Some(Err(Failure::Refused(Refusal::NonceGap(next)))) => {
                self.nonces.insert(next.payer, next.nonce);
            }
            Some(Ok(Reply::Batch(answer))) => self.learn_of_batch(answer),
            Some(Ok(reply)) => records_in(reply).into_iter().for_each(|it| self.note(it)),
            _ => {}
        }
    }

    fn note(&mut self, recorded: Recorded) {
        self.newest = Some(recorded);
        if let Some(id) = recorded.record.order().map(|it| it.id()) {
            self.heights.insert(id, recorded.place.height);
            let next = self.nonces.entry(id.payer).or_default();
            *next = id.nonce.next().max(*next);
        }
    }

    /// Usually the committee's leader, and otherwise another member or any node at all.
    fn node(&mut self, world: &World, committee: Committee) -> NodeId {
        match (self.choices.below(16), world.leader(committee)) {
            (0..13, Some(leader)) => leader,
            (15, _) => self.choices.pick(&Vec::from_iter(world.roster.nodes())),
            _ => self.choices.pick(&committee.members()),
        }
    }

    /// The first payer is the signer's own. The others may be anybody's, on any shard.
    fn orders(&mut self, world: &World) -> (ShardId, Input) {
        let first = self.account();
        let (home, key) = (self.map.shard_of(first), self.owner(first));
        let mut orders = Vec::new();
        for index in 0..self.choices.length(MAX_BATCH) {
            let is_drawn = index < DRAWN_ITEMS;
            let is_other = index > 0 && is_drawn && self.choices.one_in(3);
            let payer = if is_other { self.account() } else { first };
            let id = OrderId { payer, nonce: self.next_nonce(payer) };
            let mut order = if is_drawn { self.order(id) } else { Order::Cancel(id) };
            if is_drawn && self.choices.one_in(if is_other { 2 } else { 5 }) {
                self.spoil(&mut order);
            }
            if payer == first && order.id() == id {
                self.nonces.insert(payer, id.nonce.next());
            }
            orders.push(order);
        }
        let key = if self.choices.one_in(32) { self.keys.operator() } else { key };
        (home, Input::Orders(world.fixture.sign(Orders(orders), &key)))
    }

    /// One transfer with a salt. At times it is a rival for the nonce that was used last.
    fn salted(&mut self, world: &World) -> (ShardId, Input) {
        let payer = self.account();
        let next = self.next_nonce(payer);
        let nonce = if self.choices.one_in(4) { Nonce(next.0.saturating_sub(1)) } else { next };
        self.nonces.insert(payer, next.max(nonce.next()));
        let (payee, reference) = (self.account(), Reference::default());
        let transfer = Transfer::new(payer, nonce, payee, Amount(1), reference);
        let salt = [self.choices.byte(); 16];
        let signed = world.fixture.sign(Orders::salted(transfer, salt), &self.owner(payer));
        self.salted.push(SaltedBatch { order: transfer.id(), salt, signature: signed.signature });
        (self.map.shard_of(payer), Input::Orders(signed))
    }

    /// Asks about a salted batch, usually in the block that took its nonce.
    fn included(&mut self, world: &World) -> (ShardId, Query) {
        let order = OrderId { payer: account(0), nonce: Nonce(0) };
        let unknown = SaltedBatch { order, salt: [0; 16], signature: Signature([0; 64]) };
        let is_unknown = self.salted.is_empty() || self.choices.one_in(8);
        let SaltedBatch { order, salt, signature } =
            if is_unknown { unknown } else { self.choices.pick(&self.salted) };
        let home = self.map.shard_of(order.payer);
        let home = if world.shards().contains(&home) { home } else { shard(0) };
        let likely = self.heights.get(&order).copied().unwrap_or(world.oracle.final_height(home));
        let height = Height(self.choices.around(likely.0));
        let query = match signature.0[0] % 4 {
            0 | 1 => Query::Included { height, signature },
            2 => Query::Salted { height, order, salt: None },
            _ => Query::Salted { height, order, salt: Some(salt) },
        };
        (home, query)
    }

    /// A reasonable order of any kind.
    fn order(&mut self, id: OrderId) -> Order {
        let OrderId { payer, nonce } = id;
        match self.choices.below(4) {
            0..3 => {
                let amount = Amount(self.choices.pick(&[1, 60, 1000, 1 << 58]));
                let (payee, reference) = (self.account(), Reference::default());
                Order::Pay(Transfer::new(payer, nonce, payee, amount, reference))
            }
            _ => Order::Cancel(id),
        }
    }

    /// Makes one field unreasonable.
    fn spoil(&mut self, order: &mut Order) {
        let choices = &mut self.choices;
        match order {
            Order::Pay(Transfer { payer, nonce, payee, amount, reference, .. }) => {
                match choices.below(8) {
                    0..3 => *nonce = Nonce(astray(choices, nonce.0)),
                    3..6 => *amount = Amount(astray(choices, amount.0)),
                    6 => *payee = *payer,
                    _ => *reference = Reference([u8::MAX; 16]),
                }
            }
            Order::Cancel(OrderId { payer: _, nonce }) => *nonce = Nonce(astray(choices, nonce.0)),
        }
    }

    fn openings(&mut self, world: &World) -> (ShardId, Input) {
        let first = account(self.choices.pick(&UNOPENED));
        let sponsor = self.choices.pick(&self.founders);
        let mut openings = Vec::new();
        for index in 0..self.choices.length(MAX_BATCH) {
            let is_other = (1..DRAWN_ITEMS).contains(&index);
            let account = if is_other { self.account() } else { first };
            let is_weak = is_other && self.choices.one_in(32);
            let owner = if is_weak { PublicKey([0; 32]) } else { self.owner(sponsor).public() };
            if !self.founders.contains(&account) {
                self.sponsors.entry(account).or_insert(sponsor);
            }
            openings.push(Opening { account, owner });
        }
        let signed = world.fixture.sign(Openings(openings), &self.keys.operator());
        (self.map.shard_of(first), Input::Openings(signed))
    }

    /// The attacker takes it that the first bucket goes. It may be wrong.
    fn move_order(&mut self, world: &World) -> (ShardId, Input) {
        let (first, destination) = (self.account().bucket(), self.shard(world));
        let home = self.map.home(first);
        let mut buckets = Vec::new();
        for index in 0..self.choices.length(BUCKETS) {
            let is_other = (1..DRAWN_ITEMS).contains(&index);
            let bucket = if is_other { self.account().bucket() } else { first };
            let epoch = self.map.home(bucket).epoch;
            let is_astray = index < DRAWN_ITEMS && self.choices.one_in(4);
            buckets.push((bucket, if is_astray { self.epoch(bucket) } else { epoch }));
        }
        let is_likely = destination != home.shard && world.shards().contains(&destination);
        if is_likely && buckets == [(first, home.epoch)] {
            self.map.learn(first, Home { shard: destination, epoch: home.epoch.next() });
        }
        let enrolled = if self.choices.one_in(8) { self.shard(world) } else { destination };
        let enrolment = world.roster_evidence.as_ref().and_then(|it| it.enrolment(enrolled));
        let signed = world.fixture.sign(Move { destination, buckets }, &self.keys.operator());
        (home.shard, Input::Move(MoveOrder { signed, enrolment }.into()))
    }

    /// Now and then one byte of the message is changed, for values that the ledger's types cannot hold.
    fn question(&mut self, world: &mut World) -> (NodeId, Call) {
        let id = self.account();
        let home = if self.choices.one_in(8) { self.shard(world) } else { self.map.shard_of(id) };
        let home = if world.shards().contains(&home) { home } else { shard(0) };
        let (home, request) = if self.choices.one_in(12) {
            let (home, query) = self.included(world);
            (home, Request::Query(query))
        } else {
            (home, self.request(world, id, home))
        };
        let committee = match request {
            Request::Cut(_) | Request::Anchors(_) | Request::Roster | Request::Amend(_) => {
                Committee::Main
            }
            Request::HandOver | Request::TakeLead | Request::Drain(_) | Request::Excuse(_)
                if self.choices.one_in(3) =>
            {
                Committee::Main
            }
            _ => Committee::Shard(home),
        };
        let mut question = proto::Question::try_from(&request).expect("it is no submission");
        if self.choices.one_in(16) {
            let mut bytes = question.encode_to_vec();
            let at = self.choices.below(bytes.len().min(256));
            bytes[at] = self.choices.byte();
            question = proto::Question::decode(&bytes[..]).unwrap_or(question);
        }
        let node = match request {
            // A leader has no use for it.
            Request::TakeLead => self.choices.pick(&committee.members()),
            _ => self.node(world, committee),
        };
        (node, Call::Ask(question))
    }

    fn request(&mut self, world: &mut World, id: AccountId, home: ShardId) -> Request {
        match self.choices.below(72) {
            64.. => self.money_question(id),
            0..3 => Request::Account(id),
            3..7 => Request::Order(self.order_id(id)),
            7..10 => Request::Delivery(self.ticket(world, home)),
            10..12 => Request::AwaitDelivery(self.ticket(world, home)),
            12 => Request::FenceExchanges,
            13..16 => {
                let height = MainHeight(self.choices.around(world.oracle.main_height().0));
                Request::Cut(Some(height).filter(|_| !self.choices.one_in(8)))
            }
            16..20 => self.amendment(world),
            20 => self.choices.pick(&[Request::Roster, Request::Bootstrap, Request::StopWaiting]),
            21 => self.choices.pick(&[Request::Status, Request::HandOver, Request::AcceptClocks]),
            // A proof that takes days stops its shard for days, as the operator asked.
            22 => Request::SetProofCost {
                cpu_ms: self.choices.byte().into(),
                cpu_us_per_transfer: self.choices.byte().into(),
            },
            23 => {
                self.choices.pick(&[Request::TakeLead, Request::Drain(true), Request::Drain(false)])
            }
            24 => Request::Excuse(self.choices.pick(&Seat::ALL)),
            25 => {
                let seats = (0..self.choices.length(5)).map(|_| self.choices.pick(&Seat::ALL));
                Request::SwitchedOff(seats.collect())
            }
            26 => {
                let seats = (0..self.choices.length(5)).map(|_| self.choices.pick(&Seat::ALL));
                Request::ForceStart(seats.collect())
            }
            27 if let Some(evidence) = &world.roster_evidence => Request::Inform(evidence.clone()),
            _ => Request::Query(self.query(world, id, home)),
        }
    }

    fn query(&mut self, world: &World, account: AccountId, home: ShardId) -> Query {
        let height = Height(self.choices.around(world.oracle.final_height(home).0));
        let place = Place { height, index: self.choices.around_u32(0) };
        match self.choices.below(12) {
            0..2 => {
                let from = Cursor::new(self.epoch(account.bucket()), place);
                Query::Statement {
                    account,
                    from,
                    limit: self.choices.around_u32(2),
                    selection: Default::default(),
                }
            }
            2..4 => Query::Feed { from: place, limit: self.choices.around_u32(2) },
            4 => {
                let accounts = self.list(MAX_ACCOUNTS, account, Self::account);
                Query::AccountsAt { height, accounts }
            }
            5 => Query::SnapshotAt(height),
            6 => {
                let count = |it: &mut Self| (it.shard(world), Sequence(it.choices.around(1)));
                let first = count(self);
                Query::InFlightAt { height, received: self.list(MAX_SHARDS, first, count) }
            }
            7 => Query::Map(Some(height).filter(|_| !self.choices.one_in(4))),
            8 => Query::Departure(account.bucket(), self.epoch(account.bucket())),
            9 => Query::Taken(self.order_id(account)),
            10 => Query::RecordEvidence(place),
            _ => Query::BalanceInclusion { height, account },
        }
    }

    /// It admits no node, because there would be no machine for it. The simulated operator does that.
    fn amendment(&mut self, world: &mut World) -> Request {
        let (roster, keys) = (world.roster.clone(), self.keys);
        let known = [roster.verifiers[0], world.fixture.genesis.operator];
        let bad_key = self.choices.pick(&[PublicKey([0; 32]), known[0], known[1]]);
        let verifier = VerifierId::new(self.choices.around(roster.verifiers.len() as u64) % 4096);
        let verifier = verifier.expect("it is in range");
        let seat = self.choices.pick(&Seat::ALL);
        let nodes = [NodeId::Shard(self.shard(world), seat), NodeId::of_verifier(verifier)];
        let node = self.choices.pick(&nodes);
        let mut clause = match self.choices.below(4) {
            0 => keys.next_committee(&roster),
            1 => Clause::Verifier(verifier, bad_key, location(node, 1)),
            2 => Clause::Relocation(node, location(node, u16::MAX - 1)),
            _ if self.choices.one_in(2) => {
                Clause::Retirement(node, Generation(self.choices.edge()))
            }
            _ => Clause::Revocation(self.choices.edge()),
        };
        let may_be_made = match &mut clause {
            Clause::Committee(shard, members) => {
                members.0.0[seat.index()] = bad_key;
                *shard = if self.choices.one_in(2) { self.shard(world) } else { *shard };
                false
            }
            Clause::Verifier(..)
            | Clause::Currency(_)
            | Clause::Key(..)
            | Clause::Replacement(..)
            | Clause::Spare(_)
            | Clause::Withdrawal(_)
            | Clause::Refill(_)
            | Clause::Strike(_)
            | Clause::Truncation(_) => false,
            Clause::Relocation(..)
            | Clause::Revocation(_)
            | Clause::Retirement(..)
            | Clause::Retention(_)
            | Clause::Debts
            | Clause::Loss(_)
            | Clause::LostKeys(_)
            | Clause::Policy(_)
            | Clause::Level(_) => true,
        };
        let made = world.nodes().into_iter().filter_map(|it| Some(world.status(it)?.edition)).max();
        let edition = Edition(self.choices.around(made.unwrap_or_default().next().0));
        let amendment = Amendment { edition, clause };
        if may_be_made {
            world.oracle.signed(amendment.clone());
        }
        Request::Amend(world.fixture.sign(amendment, &keys.operator()).into())
    }

    fn list<T: Copy>(&mut self, limit: usize, first: T, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        let length = self.choices.length(limit);
        let item = |index| if (1..DRAWN_ITEMS).contains(&index) { draw(self) } else { first };
        (0..length).map(item).collect()
    }

    fn account(&mut self) -> AccountId {
        match self.choices.one_in(4) {
            true => account(self.choices.pick(&UNOPENED)),
            false => self.choices.pick(&self.founders),
        }
    }

    fn owner(&self, account: AccountId) -> SecretKey {
        self.keys.owner(self.sponsors.get(&account).copied().unwrap_or(account))
    }

    fn next_nonce(&self, payer: AccountId) -> Nonce {
        self.nonces.get(&payer).copied().unwrap_or_default()
    }

    fn order_id(&mut self, payer: AccountId) -> OrderId {
        let last = self.next_nonce(payer).0.saturating_sub(1);
        OrderId { payer, nonce: Nonce(self.choices.around(last)) }
    }

    fn epoch(&mut self, bucket: BucketId) -> Epoch {
        Epoch(self.choices.around(self.map.home(bucket).epoch.0))
    }

    /// One of the ledger's, the one after those, or the last that there could be.
    fn shard(&mut self, world: &World) -> ShardId {
        let shards = world.shards();
        match self.choices.one_in(8) {
            true => shard(self.choices.pick(&[shards.len(), MAX_SHARDS - 1]) as u64),
            false => self.choices.pick(&shards),
        }
    }

    fn ticket(&mut self, world: &World, home: ShardId) -> Ticket {
        let likely = match self.newest.map(|it| it.record) {
            Some(Record::Sent(_, ticket)) => ticket.sequence.0,
            _ => 0,
        };
        let destination = if self.choices.one_in(8) { self.shard(world) } else { home };
        let sequence = Sequence(self.choices.around(likely));
        Ticket { source: self.shard(world), destination, sequence }
    }
}

/// An edge, or else a number around `likely`.
fn astray(choices: &mut Choices, likely: u64) -> u64 {
    if choices.one_in(2) { choices.edge() } else { choices.around(likely) }
}

/// All that [`name`] gives. A test checks that each is drawn.
#[cfg(test)]
pub(crate) const NAMES: &str = "orders openings move await_delivery account order delivery statement \
    feed accounts_at snapshot_at in_flight_at map departure taken included salted record_evidence \
    balance_inclusion cut roster amend inform status force_start stop_waiting bootstrap excuse \
    switched_off hand_over take_lead accept_clocks drain set_proof_cost batch appointments keys catalog \
    fence_exchanges";

/// What a request that reaches a node is counted as.
pub(super) fn name(request: &Request) -> &'static str {
    match request {
        Request::Submit(input) => match input.as_ref() {
            Input::Orders(_) => "orders",
            Input::Openings(_) => "openings",
            Input::Move(_) => "move",
            Input::Requests(_) => "batch",
            Input::Appointments(_) => "appointments",
            Input::Bundle(_) | Input::Homes(_) | Input::Expiries(_) | Input::Amended(_) => {
                unreachable!("no client can submit evidence")
            }
        },
        Request::AwaitDelivery(_) => "await_delivery",
        Request::Account(_) => "account",
        Request::Order(_) => "order",
        Request::Delivery(_) => "delivery",
        Request::Keys(_) | Request::DeepKeys(_) | Request::Query(Query::ListKeys(_)) => "keys",
        Request::Catalog(_) => "catalog",
        Request::Query(Query::Requests { .. }) | Request::Probes(_) => "requests",
        Request::Bulk(_) => "bulk",
        Request::Query(Query::Statement { .. } | Query::FirstSince(_)) => "statement",
        Request::Query(Query::Feed { .. } | Query::Events(_)) => "feed",
        Request::Query(Query::AccountsAt { .. }) => "accounts_at",
        Request::Query(Query::SnapshotAt(_)) => "snapshot_at",
        Request::Query(Query::InFlightAt { .. }) => "in_flight_at",
        Request::Query(Query::Map(_)) => "map",
        Request::Query(Query::Departure(..) | Query::SenderOf(_)) => "departure",
        Request::Query(Query::Taken(_) | Query::LastInSeries(_) | Query::FirstUses(_)) => "taken",
        Request::Query(Query::Included { .. }) => "included",
        Request::Query(Query::Salted { .. }) => "salted",
        Request::Query(Query::RecordEvidence(_)) => "record_evidence",
        Request::Query(Query::BalanceInclusion { .. }) => "balance_inclusion",
        Request::Cut(_) | Request::Anchors(_) | Request::AnchorsSoFar(_) => "cut",
        Request::Roster | Request::RosterSoFar => "roster",
        Request::Amend(_) => "amend",
        Request::Inform(_) => "inform",
        Request::Status => "status",
        Request::ForceStart(_) => "force_start",
        Request::Suspend(_) => "suspend",
        Request::StopWaiting => "stop_waiting",
        Request::AcceptClocks => "accept_clocks",
        Request::FenceExchanges => "fence_exchanges",
        Request::Bootstrap => "bootstrap",
        Request::Excuse(_) => "excuse",
        Request::Vacate(_) | Request::Heal(_) => "vacate",
        Request::SwitchedOff(_) => "switched_off",
        Request::HandOver => "hand_over",
        Request::TakeLead => "take_lead",
        Request::Drain(_) => "drain",
        Request::SetProofCost { .. } => "set_proof_cost",
    }
}
