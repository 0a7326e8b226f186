//! Turns a script's plans into real inputs, each with what it means to the model.

use std::sync::Arc;

use kedge_ledger::{
    AccountId, BucketId, Bundle, Epoch, Evidence, EvidenceError, Flaw, Format, Header, Input, Move,
    MoveOrder, Opening, Openings, Order, Orders, PublicKey, QuorumError, Receipt, SecretKey,
    ShardId, Ticket, Transfer,
    testing::{account, shard, transfer},
};
use kedge_merkle::Tree;

use crate::{
    naive::{self, Item, Meaning},
    script::{AmountPlan, Junk, OrderPlan, Payer, Plan},
    world::{Page, World},
};

impl World {
    /// The input that `plan` stands for on the shard `at`, unless there is none as things are.
    pub(crate) fn input(&mut self, at: usize, plan: &Plan) -> Option<(Input, Meaning)> {
        match *plan {
            Plan::Orders { payer, ref orders } => {
                let payer = self.payer(at, payer)?;
                let orders = (0..).zip(orders).map(|(nth, it)| self.order(at, payer, nth, it));
                Some(self.signed(payer, orders.collect()))
            }
            Plan::Theft { payer, thief } => {
                let all = AmountPlan::BalancePlus(0);
                let plan = OrderPlan { nonce_offset: 0, payee: Some(thief), amount: all };
                let order = self.order(at, self.payer(at, payer)?, 0, &plan);
                Some(self.signed(account(thief), vec![order]))
            }
            Plan::Open { ref accounts } => {
                let ids = || accounts.iter().map(|&number| account(number));
                let opening = |account| Opening { account, owner: self.owner(account) };
                Some((self.ledger.open(ids()), Meaning::Openings(ids().map(opening).collect())))
            }
            Plan::Deliver { source, offset } => {
                let due = self.due(at);
                let next = &self.mail[*due.get(source % due.len().max(1))?].1.first;
                let ends = |ticket: &Ticket| (ticket.source, ticket.destination);
                let channel: Vec<_> =
                    self.mail.iter().filter(|sent| ends(&sent.1.first) == ends(next)).collect();
                let index = channel.iter().position(|sent| sent.1.first == *next)?;
                Some(delivery(channel.get(index.checked_add_signed(offset)?)?))
            }
            Plan::Replay { bundle } => self.mail.get(bundle % self.mail.len().max(1)).map(delivery),
            Plan::Move { ref accounts, to } => {
                let to = self.shards[to % self.shards.len()].model.id;
                let order = self.move_order(at, accounts, to, &self.ledger.keys.operator());
                self.moves.push(order.clone());
                Some(order)
            }
            Plan::MoveAgain { order } => self.moves.get(order % self.moves.len().max(1)).cloned(),
            Plan::Homes { holder, age } => {
                let (evidence, homes) = self.homes(holder, age)?;
                Some((Input::Homes(Arc::new(evidence)), Meaning::Homes(homes)))
            }
            Plan::Junk(junk) => self.junk(at, junk),
        }
    }

    /// Where in the mail the bundles are that the shard `at` can take next.
    pub(crate) fn due(&self, at: usize) -> Vec<usize> {
        let shard = &self.shards[at].model;
        let is_due = |first: Ticket| {
            first.destination == shard.id && first.sequence == shard.next_from(first.source)
        };
        (0..self.mail.len()).filter(|&index| is_due(self.mail[index].1.first)).collect()
    }

    fn move_order(
        &self,
        at: usize,
        accounts: &[u64],
        to: ShardId,
        key: &SecretKey,
    ) -> (Input, Meaning) {
        let with_epoch = |id: BucketId| (id, self.shards[at].model.homes[id.index()].epoch);
        let buckets: Vec<_> = accounts.iter().map(|&it| with_epoch(account(it).bucket())).collect();
        let signed = self.ledger.sign(Move { destination: to, buckets: buckets.clone() }, key);
        (Input::Move(Arc::new(MoveOrder { signed, enrolment: None })), Meaning::Move(to, buckets))
    }

    fn homes(&self, holder: usize, age: usize) -> Option<Page> {
        self.shards[holder % self.shards.len()].pages.iter().rev().nth(age).cloned()
    }

    fn payer(&self, at: usize, payer: Payer) -> Option<AccountId> {
        let accounts = &self.shards[at].model.accounts;
        match payer {
            Payer::Local(nth) => accounts.keys().copied().cycle().nth(nth),
            Payer::Richest => accounts.keys().copied().max_by_key(|id| accounts[id].balance),
            Payer::Any(number) => Some(account(number)),
        }
    }

    fn order(&self, at: usize, payer: AccountId, nth: i64, plan: &OrderPlan) -> Order {
        let known = self.shards[at].model.accounts.get(&payer);
        let (balance, next) = known.map_or((0, 0), |it| (it.balance as u64, it.nonce));
        let amount = match plan.amount {
            AmountPlan::Exactly(amount) => amount,
            AmountPlan::BalancePlus(more) => balance.wrapping_add_signed(more),
        };
        let nonce = next.wrapping_add_signed(nth + plan.nonce_offset);
        let transfer = transfer(payer.get(), nonce, plan.payee.unwrap_or(0), amount);
        if plan.payee.is_some() { Order::Pay(transfer) } else { Order::Cancel(transfer.id()) }
    }

    fn owner(&self, account: AccountId) -> PublicKey {
        self.ledger.keys.owner(account).public()
    }

    fn signed(&self, signer: AccountId, orders: Vec<Order>) -> (Input, Meaning) {
        let signed = self.ledger.sign(Orders(orders.clone()), &self.ledger.keys.owner(signer));
        (Input::Orders(signed), Meaning::Orders(self.owner(signer), orders))
    }

    fn junk(&mut self, at: usize, junk: Junk) -> Option<(Input, Meaning)> {
        // No script names these buckets, so the first is still on shard 0, and so on.
        let ghost = account((self.shards.len() * 100 + at) as u64);
        let (ledger, keys) = (&self.ledger, self.ledger.keys);
        let opened = |owner, key| {
            Input::Openings(ledger.sign(Openings(vec![Opening { account: ghost, owner }]), &key))
        };
        let next_bundle = || self.due(at).first().map(|&index| self.mail[index].0.clone());
        let (input, flaw) = match junk {
            Junk::NoOrders => (ledger.orders([]), Flaw::BatchSize),
            Junk::AlteredOrder => {
                let payer = self.payer(at, Payer::Richest)?;
                let one = AmountPlan::Exactly(1);
                let to = |payee| {
                    let plan = OrderPlan { nonce_offset: 0, payee: Some(payee), amount: one };
                    Orders(vec![self.order(at, payer, 0, &plan)])
                };
                let mut signed = ledger.sign(to(1), &keys.owner(payer));
                signed.body = to(2);
                (Input::Orders(signed), Flaw::Signature)
            }
            Junk::OpenedByStranger => {
                (opened(self.owner(ghost), keys.owner(ghost)), Flaw::NotOperator)
            }
            Junk::WeakOwner => (opened(PublicKey([0; 32]), keys.operator()), Flaw::WeakKey),
            Junk::MovedByStranger => (
                self.move_order(at, &[at as u64], shard(0), &keys.owner(ghost)).0,
                Flaw::NotOperator,
            ),
            Junk::MovedToNowhere => {
                (self.move_order(at, &[at as u64], shard(4), &keys.operator()).0, Flaw::NoSuchShard)
            }
            Junk::AlteredHomes => {
                let (mut evidence, _) = self.homes(at + 1, 0)?;
                evidence.claim.0[at].epoch = Epoch(1000);
                (Input::Homes(Arc::new(evidence)), EvidenceError::NotInBlock.into())
            }
            Junk::AlteredBundle => {
                let mut evidence = next_bundle()?;
                match evidence.claim.hand_overs.first_mut() {
                    Some(hand_over) => hand_over.summary.total.0 ^= 1,
                    None => evidence.claim.receipts.push(evidence.claim.receipts[0]),
                }
                (evidence.into(), EvidenceError::NotInMainBlock.into())
            }
            Junk::UncertifiedBundle => {
                let mut evidence = next_bundle()?;
                evidence.anchor.main.signatures.0[2].1.0[0] ^= 1;
                (evidence.into(), EvidenceError::from(QuorumError::Signature).into())
            }
            Junk::MintedBundle => {
                let payer = ghost.get() + 1;
                return Some(self.forged(at, [u64::MAX, 1].map(|it| transfer(payer, 0, 0, it))));
            }
            Junk::GhostBundle => {
                return Some(self.forged(at, [transfer(ghost.get(), 0, ghost.get(), 1)]));
            }
        };
        Some((input, Meaning::Flawed(flaw)))
    }

    /// The next bundle from the next shard, which that shard never sent.
    fn forged<const N: usize>(&mut self, at: usize, transfers: [Transfer; N]) -> (Input, Meaning) {
        let model = &self.shards[at].model;
        let origin = self.ledger.genesis.headers().nth((at + 1) % self.shards.len()).unwrap();
        let source = origin.shard();
        let first = Ticket { source, destination: model.id, sequence: model.next_from(source) };
        let receipts = transfers.map(Receipt::Credit).to_vec();
        let items = receipts.iter().copied().map(Item::Receipt).collect();
        let claim = Bundle::new(model.id, first.sequence, receipts);
        let outbox = Tree::from_iter([claim.leaf()]);
        let anchor = self.ledger.anchor_one(Header { outbox: outbox.root(), ..origin });
        let evidence = Evidence { claim, path: outbox.path(0), anchor };
        delivery(&(evidence, naive::Bundle { first, items }))
    }
}

fn delivery((evidence, bundle): &(Evidence<Bundle>, naive::Bundle)) -> (Input, Meaning) {
    (evidence.clone().into(), Meaning::Bundle(bundle.clone()))
}
