//! What the clients sign: orders good and bad, and openings.

use std::collections::BTreeMap;

use kedge_ledger::{
    AccountId, Amount, BUCKETS, BucketId, BucketMap, Checked, Genesis, Height, Home, Input, Nonce,
    Opening, Openings, Order, OrderId, Orders, PublicKey, Reference, SecretKey, ShardId, Signed,
    Transfer, check_inputs,
    testing::{Fixture, account},
};
use kedge_service::Opened;

use crate::{
    dice::Dice,
    plan::{Load, Plan},
};

/// How every reference starts, so that a transfer can be found among encoded bytes.
pub(crate) const MARK: [u8; 8] = *b"transfer";
/// How many accounts are missing at first. They are paid all the same, and some are opened.
const MISSING_ACCOUNTS: u64 = 6;
const MAX_BATCH: u64 = 12;

struct Wallet {
    account: AccountId,
    owner: PublicKey,
    next_nonce: Nonce,
    /// The first block by which the account was said to be open.
    opened_by: Height,
    /// Whether a rebuild lost that block, so that the account has to be opened again.
    was_lost: bool,
}

/// What makes an order unacceptable.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    ZeroAmount,
    FarNonce,
    NoSuchPayer,
    NotOwner,
    Forged,
}

impl Flaw {
    const ALL: [Self; 5] =
        [Self::ZeroAmount, Self::FarNonce, Self::NoSuchPayer, Self::NotOwner, Self::Forged];
}

pub(crate) struct Wallets {
    genesis: Genesis,
    map: BucketMap,
    operator: SecretKey,
    keys: BTreeMap<PublicKey, SecretKey>,
    /// The accounts that are known to exist, the busiest first.
    wallets: Vec<Wallet>,
    missing: Vec<AccountId>,
    references: u64,
    dice: Dice,
}

impl Wallets {
    pub(super) fn new(plan: &Plan, fixture: &Fixture, dice: Dice) -> Self {
        let accounts = || plan.setup.balances.iter().map(|&(account, _)| account);
        let keys: Vec<_> = accounts().map(|account| fixture.keys.owner(account)).collect();
        let wallet = |(account, key): (_, &SecretKey)| Wallet {
            account,
            owner: key.public(),
            next_nonce: Nonce(0),
            opened_by: Height(0),
            was_lost: false,
        };
        // They share buckets with the others, some of them from far off.
        let missing = |number: u64| account(number + (BUCKETS as u64) * (1 << (5 * number)));
        Self {
            genesis: fixture.genesis.clone(),
            map: fixture.genesis.map(),
            operator: fixture.keys.operator(),
            wallets: accounts().zip(&keys).map(wallet).collect(),
            keys: keys.into_iter().map(|key| (key.public(), key)).collect(),
            missing: (0..MISSING_ACCOUNTS).map(missing).collect(),
            references: 0,
            dice,
        }
    }

    pub(crate) fn home(&self, account: AccountId) -> ShardId {
        self.map.shard_of(account)
    }

    pub(super) fn learn(&mut self, bucket: BucketId, home: Home) {
        self.map.learn(bucket, home);
    }

    /// Every account that is known to exist.
    pub(crate) fn accounts(&self) -> Vec<AccountId> {
        self.wallets.iter().map(|it| it.account).collect()
    }

    /// An account that may or may not exist.
    pub(crate) fn any_account(&mut self) -> AccountId {
        if self.dice.percent(12) {
            return self.dice.pick(&self.missing);
        }
        self.wallets[self.dice.skewed_index(self.wallets.len())].account
    }

    /// The next transfer of one of the first accounts.
    pub(crate) fn pay(
        &mut self,
        payer: AccountId,
        payee: AccountId,
        amount: u64,
    ) -> (ShardId, Checked) {
        let (id, owner) = self.take_nonce(payer.get() as usize);
        let order = self.transfer(id, payee, amount);
        (self.home(payer), self.sign(vec![order], owner))
    }

    /// One owner's next orders, from any of its accounts on one shard.
    pub(super) fn orders(&mut self, load: Load) -> (ShardId, Checked) {
        let first = &self.wallets[self.dice.skewed_index(self.wallets.len())];
        let (shard, owner) = (self.home(first.account), first.owner);
        let is_alike = |it: &Wallet| (self.home(it.account), it.owner) == (shard, owner);
        let payers: Vec<_> =
            (0..self.wallets.len()).filter(|&at| is_alike(&self.wallets[at])).collect();
        let most = MAX_BATCH.min(self.genesis.limits.block_operations * 3 / 4);
        let count =
            if self.dice.percent(load.batch_percent) { self.dice.within(1..most + 1) } else { 1 };
        let mut order = || {
            let payer = self.dice.pick(&payers);
            let (id, _) = self.take_nonce(payer);
            self.any_order(id, load.merchant_percent)
        };
        let orders = (0..count).map(|_| order()).collect();
        (shard, self.sign(orders, owner))
    }

    /// Other orders for the same nonces, or the same openings again.
    pub(super) fn rival(&mut self, input: &Checked) -> Checked {
        let Input::Orders(signed) = input.as_ref() else { return input.clone() };
        let cancels = self.dice.percent(50);
        let mut rival = |id| if cancels { Order::Cancel(id) } else { self.any_order(id, 0) };
        let orders = signed.body.0.iter().map(|order| rival(order.id())).collect();
        self.sign(orders, signed.signer)
    }

    /// Opens some account for one of the owners, whether or not it is open already.
    pub(super) fn openings(&mut self) -> (ShardId, Checked) {
        let account =
            if self.dice.percent(80) { self.dice.pick(&self.missing) } else { self.any_account() };
        let owner = self.wallets[self.dice.skewed_index(self.wallets.len())].owner;
        let owner = self.owner_of_lost(account).unwrap_or(owner);
        let openings = Openings(vec![Opening { account, owner }]);
        let signed = Signed::new(self.genesis.id(), openings, &self.operator);
        (self.home(account), self.check(Input::Openings(signed)))
    }

    pub(super) fn opened(&mut self, openings: &[Opening], results: &[Opened], height: Height) {
        for (&Opening { account, owner }, result) in openings.iter().zip(results) {
            let is_ours = *result == Opened::Open && self.keys.contains_key(&owner);
            match self.wallets.iter_mut().find(|it| it.account == account) {
                _ if !is_ours => {}
                Some(known) => known.opened_by = known.opened_by.min(height),
                None => self.wallets.push(Wallet {
                    account,
                    owner,
                    next_nonce: Nonce(0),
                    opened_by: height,
                    was_lost: false,
                }),
            }
        }
    }

    /// `shard` has lost its blocks after `last`.
    #[cfg(test)]
    pub(super) fn lose_openings(&mut self, shard: ShardId, last: Height) {
        for wallet in &mut self.wallets {
            wallet.was_lost |=
                self.map.shard_of(wallet.account) == shard && wallet.opened_by > last;
        }
    }

    /// The owner of an account whose opening was lost. Its orders are signed already, so it must get it back.
    pub(super) fn owner_of_lost(&self, account: AccountId) -> Option<PublicKey> {
        self.wallets.iter().find(|it| it.was_lost && it.account == account).map(|it| it.owner)
    }

    /// Orders that no leader may accept.
    pub(super) fn unacceptable(&mut self) -> (ShardId, Checked) {
        let Wallet { account: payer, owner, next_nonce, .. } =
            self.wallets[self.dice.index(self.wallets.len())];
        let (id, payee) = (OrderId { payer, nonce: next_nonce }, self.any_account());
        let flaw = self.dice.pick(&Flaw::ALL);
        let order = match flaw {
            Flaw::ZeroAmount => self.transfer(id, payee, 0),
            Flaw::FarNonce => self.transfer(OrderId { nonce: Nonce(1 << 40), ..id }, payee, 1),
            Flaw::NoSuchPayer => {
                self.transfer(OrderId { payer: account(payer.get() + (1 << 39)), ..id }, payee, 1)
            }
            Flaw::NotOwner | Flaw::Forged => self.transfer(id, payee, 1),
        };
        let key = match flaw {
            Flaw::NotOwner | Flaw::Forged => &self.operator,
            _ => &self.keys[&owner],
        };
        let mut signed = Signed::new(self.genesis.id(), Orders(vec![order]), key);
        if flaw == Flaw::Forged {
            signed.signer = owner;
        }
        (self.home(payer), self.check(Input::Orders(signed)))
    }

    fn take_nonce(&mut self, wallet: usize) -> (OrderId, PublicKey) {
        let Wallet { account, owner, next_nonce, .. } = &mut self.wallets[wallet];
        let nonce = std::mem::replace(next_nonce, next_nonce.next());
        (OrderId { payer: *account, nonce }, *owner)
    }

    fn any_order(&mut self, id: OrderId, merchant_percent: u64) -> Order {
        if self.dice.percent(3) {
            return Order::Cancel(id);
        }
        let is_for_merchant = self.dice.percent(merchant_percent);
        let payee = if is_for_merchant { account(1) } else { self.any_account() };
        let most = self.dice.pick(&[5, 5, 5, 5, 50, 50, 500, 1 << 58, u64::MAX]);
        let amount = self.dice.within(1..most);
        self.transfer(id, payee, amount)
    }

    fn transfer(
        &mut self,
        OrderId { payer, nonce }: OrderId,
        payee: AccountId,
        amount: u64,
    ) -> Order {
        self.references += 1;
        let reference = u128::from(self.references) << 64 | u128::from(u64::from_le_bytes(MARK));
        let reference = Reference(reference.to_le_bytes());
        Order::Pay(Transfer::new(payer, nonce, payee, Amount(amount), reference))
    }

    fn sign(&self, orders: Vec<Order>, owner: PublicKey) -> Checked {
        self.check(Input::Orders(Signed::new(
            self.genesis.id(),
            Orders(orders),
            &self.keys[&owner],
        )))
    }

    /// This is the gateway's work, which comes before a host sees a submission.
    fn check(&self, input: Input) -> Checked {
        check_inputs(&self.genesis, [input]).remove(0)
    }
}
