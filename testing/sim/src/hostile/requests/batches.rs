//! The attacker's keyed requests, appointments, and questions about keys, names and holds.
//!
//! A signer vouches that its keys are unused, so each is new, or comes twice in one batch.

use kedge_ledger::{
    AccountId, AccountName, Amount, Appointment, Appointments, BUCKETS, Batch, Currency, Digest,
    Height, Input, Key, KeyedRequest, Leg, MAX_BATCH, MAX_METADATA_BYTES, MAX_STEPS, Nonce,
    Opening, OrderId, PublicKey, Reference, Requests, Rights, ScopedKey, Seen, ShardId, Step,
    Timestamp, testing::account,
};
use kedge_service::{
    BatchAnswer, Catalog, DeepLookup, Fate, KeyLookup, MAX_BULK, MAX_KEYS, Naming, Request,
};

use super::{Attacker, DRAWN_ITEMS, astray};
use crate::world::World;

/// How far a founder's officer is from it.
const OFFICER: u64 = 7 * BUCKETS as u64;
/// It makes requests in the buckets of so many founders, so that they run into each other.
const BANKERS: usize = 2;

/// What it remembers of its batches.
#[derive(Default)]
pub(super) struct Batches {
    keys: u64,
    last_lane: Option<AccountId>,
    /// Accounts and holds.
    made: Vec<OrderId>,
}

impl Attacker<'_> {
    pub(super) fn learn_of_batch(&mut self, answer: &BatchAnswer) {
        let Some(ran) = &answer.ran else {
            return self
                .nonces
                .extend(self.batches.last_lane.map(|lane| (lane, answer.next_nonce)));
        };
        for fate in &ran.fates {
            if let Fate::Used { effects: Some(effects), .. } = fate {
                self.batches.made.extend(effects.made);
            }
        }
    }

    pub(super) fn appointments(&mut self, world: &World) -> (ShardId, Input) {
        let founder = self.banker();
        let opening = Opening { account: officer_of(founder), owner: self.owner(founder).public() };
        let recover = founder.get() == 0;
        let rights = Rights { open: true, freeze: true, recover, credit: !recover };
        let open = Appointment::Open { opening, currency: Currency::FIRST, name: None, rights };
        let draw = |this: &mut Self| match this.choices.below(8) {
            0 => Appointment::Dismiss(opening.account),
            1..4 => Appointment::Dismiss(this.account()),
            _ => open,
        };
        let all = Appointments(self.list(MAX_BATCH, open, draw));
        (
            self.map.shard_of(founder),
            Input::Appointments(world.fixture.sign(all, &self.keys.operator())),
        )
    }

    pub(super) fn batch(&mut self, world: &World) -> (ShardId, Input) {
        let founder = self.banker();
        let payer = if self.choices.one_in(3) { founder } else { officer_of(founder) };
        let (home, nonce) = (self.map.shard_of(payer), self.next_nonce(payer));
        self.nonces.insert(payer, nonce.next());
        self.batches.last_lane = Some(payer);
        let is_there = world.shards().contains(&home);
        let height = if is_there { world.oracle.final_height(home) } else { Height(0) };
        let mut seen = Seen { shard: home, rebuilds: 0, height };
        let mut lane = OrderId { payer, nonce };
        match self.choices.below(32) {
            0 => seen.height.0 = astray(&mut self.choices, height.0),
            1 => seen.rebuilds = u32::MAX,
            2 => lane.nonce.0 = astray(&mut self.choices, nonce.0),
            _ => {}
        }
        let mut requests = Vec::<KeyedRequest>::new();
        for index in 0..self.choices.length(MAX_BATCH / 2 - 1) {
            let request = match requests.last() {
                Some(last) if index >= DRAWN_ITEMS || self.choices.one_in(16) => last.clone(),
                _ => self.keyed_request(founder),
            };
            requests.push(request);
        }
        let signed = world.fixture.sign(Requests { lane, seen, requests }, &self.owner(founder));
        let slots = Vec::from_iter(self.choices.one_in(64).then_some((0, u32::MAX)));
        (home, Input::Requests(Batch { slots, ..signed.into() }))
    }

    pub(super) fn money_question(&mut self, id: AccountId) -> Request {
        let (limit, time) = (self.choices.around_u32(2), Timestamp(self.choices.edge()));
        let (hold, lookup) = (self.hold(id), self.lookup(id));
        let after = self.choices.one_in(2).then(|| self.near(id));
        Request::Catalog(match self.choices.below(6) {
            0 => return Request::Keys(lookup),
            1 => return Request::DeepKeys(DeepLookup { lookup, since: None }),
            2 => {
                let first = Naming::Name(self.name(id));
                Catalog::Accounts(self.list(MAX_BULK, first, |this| this.near(id).into()))
            }
            3 => Catalog::Holds(self.list(MAX_BULK, hold, |this| this.hold(id))),
            4 => Catalog::HoldsOf { payer: id, after, limit },
            _ => Catalog::Due {
                now: time,
                after: after.map(|it| (Timestamp(self.choices.edge()), it)),
                limit,
            },
        })
    }

    fn lookup(&mut self, scope: AccountId) -> KeyLookup {
        let key = Key::of(&self.choices.around(self.batches.keys).to_le_bytes());
        let keys = vec![(ScopedKey { scope, key }, None); self.choices.length(MAX_KEYS)];
        KeyLookup { keys, fresh: self.choices.one_in(2) }
    }

    fn keyed_request(&mut self, founder: AccountId) -> KeyedRequest {
        let scope = if self.choices.one_in(8) { self.near(founder) } else { founder };
        let id = ScopedKey { scope, key: self.new_key() };
        let count = if self.choices.one_in(3) { self.choices.length(MAX_STEPS) } else { 1 };
        let steps = Vec::from_iter((0..count.min(DRAWN_ITEMS)).map(|_| self.step(founder)));
        let mut request =
            KeyedRequest::new(id, Digest::default(), steps.into_iter().cycle().take(count));
        request.epoch = self.map.home(scope.bucket()).epoch;
        match self.choices.below(32) {
            0 => request.second_key = Some(id.key),
            1 => request.second_key = Some(self.new_key()),
            2 => request.deadline = Some(Timestamp(self.choices.edge())),
            3 => request.epoch = self.epoch(scope.bucket()),
            4 => request.metadata = vec![0; MAX_METADATA_BYTES + self.choices.below(2)],
            _ => {}
        }
        request
    }

    fn step(&mut self, founder: AccountId) -> Step {
        let payer = if self.choices.one_in(4) { self.near(founder) } else { founder };
        let (payee, other) = (self.account(), self.near(founder));
        let currency =
            Currency(if self.choices.one_in(16) { self.choices.edge() as u16 } else { 0 });
        let (amount, reference) = (Amount(self.choices.around(3)), Reference(self.new_key().0));
        let leg = Leg { payer, payee, currency, amount, reference };
        let owner = match self.choices.below(32) {
            0 => PublicKey([0; 32]),
            1..4 => self.keys.operator().public(),
            _ => self.owner(founder).public(),
        };
        match self.choices.below(16) {
            0..2 => Step::Pay(leg),
            2 => Step::Sweep { payer: other, payee, currency, reference },
            3..6 => Step::Hold { leg, expires: Timestamp(self.choices.edge()) },
            6..9 => Step::Release(self.hold(founder)),
            9..11 => Step::Limit { account: other, till: payer, limit: amount },
            11 => Step::Rekey(other, owner),
            12..14 => Step::Open {
                owner,
                currency,
                name: self.choices.one_in(2).then(|| self.name(other)),
            },
            14 => Step::Freeze(other, self.choices.one_in(3)),
            _ => Step::Close(other, self.choices.one_in(3)),
        }
    }

    /// Mostly an account of the same bucket, which may be a hold or an officer.
    fn near(&mut self, id: AccountId) -> AccountId {
        match self.choices.below(8) {
            0 => self.account(),
            1 => officer_of(account(id.bucket().get())),
            _ => self.hold(id).payer,
        }
    }

    /// One of the last things that were made in the bucket of `id`, with about its nonce.
    fn hold(&mut self, id: AccountId) -> OrderId {
        let made = self.batches.made.iter().rev().filter(|it| it.payer.bucket() == id.bucket());
        let made =
            Vec::from_iter(made.copied().take(4).chain([OrderId { payer: id, nonce: Nonce(0) }]));
        let OrderId { payer, nonce } = self.choices.pick(&made);
        OrderId { payer, nonce: Nonce(self.choices.around(nonce.0)) }
    }

    fn name(&mut self, id: AccountId) -> AccountName {
        AccountName([self.choices.below(3) as u8; 16]).in_bucket(id.bucket())
    }

    fn banker(&mut self) -> AccountId {
        self.choices.pick(&self.founders[..BANKERS])
    }

    fn new_key(&mut self) -> Key {
        self.batches.keys += 1;
        Key::of(&self.batches.keys.to_le_bytes())
    }
}

fn officer_of(founder: AccountId) -> AccountId {
    account(founder.get() + OFFICER)
}
