//! The keys that a teller signs with, and the accounts whose nonces its batches take.
//!
//! A lane carries one batch at a time. Tellers share a custodian's lanes without knowing of each
//! other: each picks some at random, keeps those that work, and leaves one whose nonce another took.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kedge_ledger::{AccountId, Nonce, OrderId, PublicKey, SecretKey, ShardId};
use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;

/// The most payers whose own keys and nonces are remembered.
const MAX_REMEMBERED: usize = 1 << 16;

/// One key that owns many accounts.
#[derive(Clone, Debug)]
pub struct Custodian {
    /// Signs for every payer that has no key of its own.
    pub key: SecretKey,
    /// The numbers of the lanes, which this key owns. On a shard with none, each payer is its own lane.
    pub lanes: Range<u64>,
}

impl Custodian {
    /// The key that owns its accounts while they are being imported.
    pub fn stager(&self) -> SecretKey {
        self.key.subkey("import")
    }
}

/// What a teller can sign for.
pub struct Keyring {
    /// The custodian, if there is one.
    pub custodian: Option<Custodian>,
    /// The key of a payer that has its own. Such a payer is also its own lane.
    pub own_key: Box<dyn Fn(AccountId) -> Option<SecretKey> + Send>,
}

impl From<Custodian> for Keyring {
    fn from(custodian: Custodian) -> Self {
        Self { custodian: Some(custodian), own_key: Box::new(|_| None) }
    }
}

/// Requests that can share a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub(crate) shard: ShardId,
    /// The payer who is its own lane, or `None` for the custodian's lanes.
    pub(crate) own: Option<AccountId>,
    /// On the custodian's lanes, busy payers have batches apart, which a shard can refuse apart.
    pub(crate) of_busy: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lane {
    pub(crate) next: OrderId,
    /// Whether the nonce is from the leader. The first batch on a lane guesses 0, and is told better.
    pub(crate) is_known: bool,
}

pub(crate) struct Lanes {
    keyring: Keyring,
    idle: BTreeMap<ShardId, Vec<Lane>>,
    /// The custodian's lanes that are idle or carry a batch, by shard.
    held: BTreeMap<ShardId, BTreeSet<AccountId>>,
    own_keys: FxHashMap<AccountId, SecretKey>,
    own_nonces: FxHashMap<AccountId, Nonce>,
}

impl Lanes {
    pub(crate) fn new(keyring: Keyring) -> Self {
        let (idle, held, own_keys, own_nonces) = Default::default();
        Self { keyring, idle, held, own_keys, own_nonces }
    }

    /// The custodian's public key, and the numbers of its lanes.
    pub(crate) fn custodian(&self) -> Option<(PublicKey, Range<u64>)> {
        self.keyring.custodian.as_ref().map(|it| (it.key.public(), it.lanes.clone()))
    }

    /// The key that would sign a payment from `payer`.
    pub(crate) fn signer_for(&mut self, payer: AccountId) -> Option<PublicKey> {
        let own = self.own_key(payer).map(SecretKey::public);
        own.or_else(|| Some(self.custodian()?.0))
    }

    /// How `payer`'s requests reach `shard`, if any key might be the payer's. One that `needs_rights`
    /// goes by the custodian's lanes, whoever owns the payer.
    pub(crate) fn route(
        &mut self,
        (payer, is_busy): (AccountId, bool),
        needs_rights: bool,
        shard: ShardId,
        homes: &[ShardId],
    ) -> Option<Route> {
        if !needs_rights && self.own_key(payer).is_some() {
            return Some(Route { shard, own: Some(payer), of_busy: false });
        }
        let lanes = self.keyring.custodian.as_ref()?.lanes.clone();
        let has_lanes = self.held.get(&shard).is_some_and(|held| !held.is_empty())
            || on_shard(lanes, shard, homes).next().is_some();
        Some(Route { shard, own: (!has_lanes).then_some(payer), of_busy: has_lanes && is_busy })
    }

    /// A free lane, and the key that owns it.
    pub(crate) fn take(
        &mut self,
        route: Route,
        homes: &[ShardId],
        random: &mut impl Rng,
    ) -> Option<(Lane, SecretKey)> {
        let own_key = route.own.and_then(|payer| self.own_key(payer).cloned());
        let key = own_key.or_else(|| Some(self.keyring.custodian.as_ref()?.key.clone()))?;
        let (payer, nonce) = match route.own {
            Some(payer) => (payer, self.own_nonces.get(&payer).copied()),
            None => match self.idle.get_mut(&route.shard).and_then(Vec::pop) {
                Some(lane) => return Some((lane, key)),
                None => (self.pick(route.shard, homes, random)?, None),
            },
        };
        let next = OrderId { payer, nonce: nonce.unwrap_or_default() };
        Some((Lane { next, is_known: nonce.is_some() }, key))
    }

    /// Has the route's next batch use `lane`.
    pub(crate) fn keep(&mut self, route: Route, lane: Lane) {
        if route.own.is_none() {
            return self.idle.entry(route.shard).or_default().push(lane);
        }
        if self.own_nonces.len() >= MAX_REMEMBERED {
            self.own_nonces.clear();
        }
        self.own_nonces.insert(lane.next.payer, lane.next.nonce);
    }

    /// Has the route's next batch pick another lane, if it has a choice.
    pub(crate) fn leave(&mut self, route: Route, lane: Lane) {
        match route.own {
            Some(_) => self.keep(route, lane),
            None => _ = self.held.entry(route.shard).or_default().remove(&lane.next.payer),
        }
    }

    fn pick(
        &mut self,
        shard: ShardId,
        homes: &[ShardId],
        random: &mut impl Rng,
    ) -> Option<AccountId> {
        let all =
            Some(self.keyring.custodian.as_ref()?.lanes.clone()).filter(|it| !it.is_empty())?;
        let start = random.random_range(all.clone());
        let held = self.held.entry(shard).or_default();
        let numbers = (start..all.end).chain(all.start..start);
        on_shard(numbers, shard, homes).find(|&lane| held.insert(lane))
    }

    fn own_key(&mut self, payer: AccountId) -> Option<&SecretKey> {
        if !self.own_keys.contains_key(&payer) {
            let key = (self.keyring.own_key)(payer)?;
            if self.own_keys.len() >= MAX_REMEMBERED {
                self.own_keys.clear();
            }
            self.own_keys.insert(payer, key);
        }
        self.own_keys.get(&payer)
    }
}

fn on_shard(
    numbers: impl Iterator<Item = u64>,
    shard: ShardId,
    homes: &[ShardId],
) -> impl Iterator<Item = AccountId> {
    let accounts = numbers.filter_map(|number| AccountId::new(number).ok());
    accounts.filter(move |account| homes[account.bucket().index()] == shard)
}
