//! What the bank knows of its accounts and holds, and the requests and questions that it draws.

mod entries;

use std::collections::BTreeMap;

use kedge_ledger::{
    Account, AccountId, AccountName, Amount, BucketId, CallKind, Currency, Decline, Digest, Epoch,
    Issue, Key, KeyedRequest, Leg, Level, Opening, Order, OrderId, Orders, Outcome, Reference,
    Rights, ScopedKey, SecretKey, Signed, Step, Timestamp, testing::account,
};
use kedge_service::{Catalog, Effects, Naming};

use super::{BUCKETS, at};
use crate::{coverage::Path, dice::Dice, oracle::LONG_AGO, world::World};

const EUROS: Currency = Currency(1);
const OWNERS: [u8; 2] = [0, 1];
const CLERK: Rights = Rights { open: true, freeze: true, recover: false, credit: false };
const NO_RIGHTS: Rights = Rights { open: false, freeze: false, recover: false, credit: false };
/// Each bucket's lanes, the busiest first: a slot, an owner and its rights.
pub(super) const LANES: [(u32, u8, Rights); 5] = [
    (100, 0, CLERK),
    (101, 0, CLERK),
    (102, 1, NO_RIGHTS),
    (103, 0, NO_RIGHTS),
    (104, 1, Rights { recover: true, ..NO_RIGHTS }),
];
/// Each bucket's first customers.
pub(super) const CUSTOMERS: [(u32, Currency); 4] =
    [(110, Currency::FIRST), (111, Currency::FIRST), (112, EUROS), (113, EUROS)];
/// So few that requests race for them.
const NAMES: u64 = 6;

pub(crate) fn key_of(owner: u8) -> SecretKey {
    SecretKey::from_seed([10 + owner; 32])
}

/// The account that the second currency comes from.
pub(crate) fn issuer() -> AccountId {
    at(account(0).bucket(), 120)
}

pub(crate) fn euros() -> Issue {
    let issuer = Opening { account: issuer(), owner: key_of(0).public() };
    Issue { currency: EUROS, code: *b"EUR\0\0\0\0\0", decimals: 2, issuer }
}

pub(super) struct Book {
    /// The customers that are known to exist, or soon will.
    accounts: BTreeMap<AccountId, Currency>,
    /// Oldest first. Many have ended.
    holds: Vec<OrderId>,
    /// The slot of the payer of each hold that the bank has placed.
    payers: BTreeMap<OrderId, u32>,
    keys: u64,
    /// Whether most of its entries are about debts.
    pub(super) lends_freely: bool,
    dice: Dice,
}

impl Book {
    pub(super) fn new(dice: Dice) -> Self {
        let of = |bucket| CUSTOMERS.map(|(slot, currency)| (at(bucket, slot), currency));
        let accounts = BucketId::first(BUCKETS).flat_map(of).chain([(issuer(), EUROS)]).collect();
        Self {
            accounts,
            holds: Vec::new(),
            payers: BTreeMap::new(),
            keys: 0,
            lends_freely: false,
            dice,
        }
    }

    pub(super) fn note(&mut self, id: AccountId, account: &Account) {
        if !account.terms.role.is_hold() {
            self.accounts.insert(id, account.terms.currency);
        }
    }

    pub(super) fn note_hold(&mut self, id: OrderId) {
        self.holds.push(id);
    }

    pub(super) fn note_outcome(
        &mut self,
        world: &mut World,
        request: &KeyedRequest,
        outcome: Outcome,
        effects: Option<&Effects>,
    ) {
        if let Outcome::Declined { why: Decline::NoSuchHold, .. } = outcome {
            world.paths.count(Path::HoldsNotEndedTwice);
        }
        let Some(effects) = effects else { return };
        for step in &request.steps {
            world.paths.count(Path::Step(step_name(step)));
            match (*step, effects.made) {
                (Step::Open { currency, .. } | Step::OpenChild { currency, .. }, Some(id)) => {
                    _ = self.accounts.insert(id.payer, currency)
                }
                (Step::Hold { leg, .. }, Some(id)) => {
                    self.payers.insert(id, leg.payer.slot());
                    world.paths.add(Path::HoldSlotsUsedAgain, id.nonce.0.min(1));
                    self.holds.push(id);
                }
                _ => {}
            }
        }
    }

    /// A key that may have been used.
    pub(super) fn any_key(&mut self, bucket: BucketId) -> ScopedKey {
        let number =
            if self.dice.percent(80) { u64::MAX } else { self.dice.within(0..self.keys + 1) };
        ScopedKey { scope: at(bucket, LANES[0].0), key: Key::of(&number.to_le_bytes()) }
    }

    pub(super) fn any_account(&mut self, bucket: BucketId) -> AccountId {
        let known =
            Vec::from_iter(self.accounts.keys().copied().filter(|it| it.bucket() == bucket));
        match self.dice.within(0..100) {
            0..2 => self.any_hold(bucket).payer,
            2..3 => at(bucket, self.dice.pick(&LANES).0),
            3..4 => account(self.dice.within(0..4) + (1 << 30)),
            _ => known[self.dice.skewed_index(known.len().min(8))],
        }
    }

    /// A batch's requests, which take up at most `room` operations.
    pub(super) fn requests(
        &mut self,
        lane: AccountId,
        (epoch, level): (Epoch, Level),
        room: usize,
    ) -> Vec<KeyedRequest> {
        let (mut requests, mut weight) = (Vec::new(), 1);
        for _ in 0..self.dice.within(1..5) {
            let scope = if self.dice.percent(70) { lane } else { self.any_account(lane.bucket()) };
            let (id, steps) = (ScopedKey { scope, key: self.new_key() }, self.steps(lane.bucket()));
            let request = KeyedRequest {
                epoch,
                second_key: self.dice.percent(10).then(|| self.new_key()),
                deadline: self.dice.percent(3).then_some(Timestamp(1)),
                ..KeyedRequest::new(id, Digest::default(), steps)
            };
            weight += request.weight();
            if weight > room && !requests.is_empty() {
                break;
            }
            requests.push(request);
        }
        if level >= Level::VERSIONED {
            let id = ScopedKey { scope: lane, key: self.new_key() };
            let entry = KeyedRequest::new(id, Digest::default(), self.entry(lane.bucket()));
            requests.extend(
                (weight + entry.weight() <= room).then_some(KeyedRequest { epoch, ..entry }),
            );
        }
        if level >= Level::EXPLICIT {
            let id = ScopedKey { scope: lane, key: self.new_key() };
            let digest = Digest::of_call(CallKind::Entry, &[]);
            let journey = KeyedRequest::new(id, digest, self.journey(lane.bucket())).travelling();
            let weight = requests.iter().chain([&journey]).map(KeyedRequest::weight).sum::<usize>();
            requests.extend((weight < room).then_some(KeyedRequest { epoch, ..journey }));
        }
        requests
    }

    /// The next order of `payer`, signed by its owner if that is one of the bank's.
    pub(super) fn order(
        &mut self,
        world: &World,
        payer: AccountId,
        found: &Account,
    ) -> Signed<Orders> {
        let owner = OWNERS.into_iter().find(|&it| key_of(it).public() == found.owner);
        let order = Order::Pay(self.leg(payer).with(found.nonce));
        Signed::new(world.fixture.genesis.id(), Orders(vec![order]), &key_of(owner.unwrap_or(0)))
    }

    pub(super) fn question(&mut self, bucket: BucketId, level: Level) -> Catalog {
        let (limit, after) = (self.dice.pick(&[0, 2, 100]), self.dice.percent(20));
        let after = after.then(|| self.any_hold(bucket).payer);
        match self.dice.within(0..4) {
            0 if level >= Level::VERSIONED && self.dice.percent(50) => {
                Catalog::Accounts(self.children(bucket))
            }
            0 => Catalog::Accounts(vec![
                self.any_account(bucket).into(),
                Naming::Name(self.name(bucket)),
            ]),
            1 => Catalog::Holds(vec![self.any_hold(bucket), self.any_hold(bucket)]),
            2 => Catalog::HoldsOf { payer: self.any_account(bucket), after, limit },
            _ => {
                let now = Timestamp(self.dice.pick(&[5, LONG_AGO.0, u64::MAX]));
                Catalog::Due { now, after: after.map(|it| (Timestamp(4), it)), limit }
            }
        }
    }

    fn steps(&mut self, bucket: BucketId) -> Vec<Step> {
        match self.dice.within(0..100) {
            0..12 => {
                let (hold, payer) = (self.any_hold(bucket), self.any_account(bucket));
                vec![Step::Release(hold), Step::Pay(self.leg(payer))]
            }
            12..25 => (0..self.dice.within(2..4)).map(|_| self.step(bucket)).collect(),
            25..35 if bucket == issuer().bucket() => vec![Step::Pay(self.leg(issuer()))],
            _ => vec![self.step(bucket)],
        }
    }

    fn step(&mut self, bucket: BucketId) -> Step {
        let (account, owner) = (self.any_account(bucket), self.dice.pick(&[0, 0, 0, 1]));
        let leg @ Leg { payer, payee, currency, reference, .. } = self.leg(account);
        match self.dice.within(0..100) {
            0..10 => Step::Pay(leg),
            10..14 => Step::Sweep { payer, payee, currency, reference },
            14..40 => {
                let long_ago = self.dice.within(0..10);
                Step::Hold { leg, expires: Timestamp(self.dice.pick(&[long_ago, u64::MAX])) }
            }
            40..58 => Step::Release(self.any_hold(bucket)),
            58..70 => {
                let limit = Amount(self.dice.pick(&[0, 2, 9]));
                Step::Limit { account, till: self.any_in(Some(bucket), currency), limit }
            }
            70..77 => Step::Rekey(account, key_of(owner).public()),
            77..88 => {
                let home = if self.dice.percent(95) { bucket } else { payee.bucket() };
                let name = self.dice.percent(70).then(|| self.name(home));
                Step::Open { owner: key_of(owner).public(), currency, name }
            }
            88..94 => Step::Freeze(account, self.dice.percent(35)),
            _ => Step::Close(account, self.dice.percent(35)),
        }
    }

    fn leg(&mut self, payer: AccountId) -> Leg {
        let own = self.accounts.get(&payer).copied().unwrap_or_default();
        let currency = if self.dice.percent(95) { own } else { Currency(1 - own.0) };
        let payee = match self.dice.within(0..100) {
            0..5 => account(self.dice.within(0..4)),
            5..15 => {
                let bucket = account(self.dice.index(BUCKETS) as u64).bucket();
                self.any_account(bucket)
            }
            _ => self.any_in(None, currency),
        };
        let amount =
            if payer == issuer() { 40 } else { self.dice.pick(&[0, 1, 1, 1, 2, 2, 3, 5, 50]) };
        let reference = Reference(self.new_key().0);
        Leg { payer, payee, currency, amount: Amount(amount), reference }
    }

    fn any_in(&mut self, bucket: Option<BucketId>, currency: Currency) -> AccountId {
        let fits = |(id, it): &(&AccountId, &Currency)| {
            **it == currency && bucket.is_none_or(|bucket| id.bucket() == bucket)
        };
        let all = Vec::from_iter(self.accounts.iter().filter(fits).map(|(&id, _)| id));
        all[self.dice.skewed_index(all.len())]
    }

    /// Mostly one of the newest.
    fn any_hold(&mut self, bucket: BucketId) -> OrderId {
        let known = self.holds.iter().rev().copied().filter(|it| it.payer.bucket() == bucket);
        let none = OrderId { payer: at(bucket, CUSTOMERS[0].0), nonce: Default::default() };
        self.dice.pick_any(&Vec::from_iter(known.take(4))).unwrap_or(none)
    }

    fn name(&mut self, bucket: BucketId) -> AccountName {
        AccountName::of(&self.dice.within(0..NAMES).to_le_bytes()).in_bucket(bucket)
    }

    fn new_key(&mut self) -> Key {
        self.keys += 1;
        Key::of(&self.keys.to_le_bytes())
    }
}

fn step_name(step: &Step) -> &'static str {
    match step {
        Step::Pay(_) => "pay",
        Step::Sweep { .. } => "sweep",
        Step::Hold { .. } => "hold",
        Step::Release(_) => "release",
        Step::Limit { .. } => "limit",
        Step::Rekey(..) => "rekey",
        Step::Open { .. } => "open",
        Step::Freeze(..) => "freeze",
        Step::Close(..) => "close",
        Step::Compute { .. } if step.is_forced() => "forced",
        Step::Compute { .. } => "compute",
        Step::Check { .. } => "check",
        Step::OpenChild { .. } => "open_child",
        Step::Adjust { .. } => "adjust",
        Step::Capture { .. } => "capture",
        Step::RemoteDebits(..) => "remote_debits",
        Step::Max(..) => "max",
        Step::Min(..) => "min",
        Step::Convert { .. } => "convert",
    }
}
