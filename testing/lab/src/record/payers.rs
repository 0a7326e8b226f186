//! The clients that write. Each has one account, and pays in rounds.
//!
//! A round is a few submissions with consecutive nonces, sent at once and by any routes, some with
//! a rival for their nonce. What fails is sent again or abandoned, so that a refusal which was not
//! true shows: its order turns up in the ledger with no attempt to allow it.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::join_all;
use kedge_client::{Error, Stage};
use kedge_ledger::{
    AccountId, Amount, Home, NodeId, Nonce, Opening, Order, OrderId, Orders, Reference, Seat,
    SecretKey, Signed, Transfer,
};
use kedge_service::{Answer, Refusal, Reply, Request};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{task::JoinSet, time::sleep};

use super::{
    session::{ATTEMPT, OWN_ACCOUNTS, Route, Session, any_seat, pause},
    writes::Attempt,
};

/// The accounts that are open when the load begins.
const FOUNDERS: u64 = 768;
/// The most that are opened during the load, while payments to them are on their way.
const NEWCOMERS: u64 = 256;
/// The accounts that share one key. They are in the buckets of the busiest founders.
const WARDS: Range<u64> = 4096..4112;
/// Every third founder starts with this. The others start with nothing, and spend all they get.
const FORTUNE: u64 = 100_000_000;
/// About how many orders there are in a round, to turn a rate of orders into one of rounds.
const ORDERS_PER_ROUND: f64 = 2.5;
/// The wait after a failure.
pub(super) const BACKOFF: Duration = Duration::from_millis(100);

/// Opens the founders' accounts, and pays the rich ones from the treasury.
pub(super) async fn fund(session: &Arc<Session>) {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    session.client.refresh_map().await;
    for account in (0..FOUNDERS).chain(WARDS).map(|index| session.account(index)) {
        by_shard
            .entry(session.client.shard_of(account))
            .or_default()
            .push(opening(session, account));
    }
    for openings in by_shard.values().flat_map(|openings| openings.chunks(64)) {
        while !session.open(openings).await {
            sleep(BACKOFF).await;
        }
    }
    session.opened.store(FOUNDERS, Ordering::Relaxed);

    let mut treasury = Payer::new(session.clone(), AccountId::TREASURY, 0);
    while treasury.read_balance(Route::Client).await.is_none() {}
    let rich: Vec<_> = (0..FOUNDERS)
        .chain(WARDS)
        .filter(|&it| is_rich(it))
        .map(|it| session.account(it))
        .collect();
    for payees in rich.chunks(64) {
        let nonces = treasury.nonce..;
        let grants =
            payees.iter().zip(nonces).map(|(&it, nonce)| treasury.transfer(nonce, it, FORTUNE));
        let grants = grants.collect();
        let attempt = Attempt { route: Route::Client, ..treasury.attempt(grants) };
        while !treasury.send(vec![attempt.clone()]).await.is_empty() {}
    }
}

/// Starts the payers. Each ends once the session winds down and nothing of its own is unknown.
pub(super) fn spawn(session: &Arc<Session>, tasks: &mut JoinSet<()>) {
    for index in 0..FOUNDERS {
        tasks.spawn(Payer::new(session.clone(), session.account(index), index).run());
    }
    tasks.spawn(welcome_newcomers(session.clone()));
    tasks.spawn(custodian(session.clone()));
}

/// Signs for several payers at once, wherever they live. What fails is abandoned.
async fn custodian(session: Arc<Session>) {
    let mut dice = session.dice("custodian", 0);
    let mut wards: Vec<_> =
        WARDS.map(|it| Payer::new(session.clone(), session.account(it), it)).collect();
    while !session.is_winding_down() {
        pause(20.0, &mut dice).await;
        wards.shuffle(&mut dice);
        let batch = &mut wards[..dice.random_range(2..6)];
        let orders: Vec<_> = batch.iter_mut().map(|it| it.payment(it.nonce)).collect();
        batch[0].home = session.client.map().home(batch[0].account.bucket());
        let attempt = Attempt { timeout: ATTEMPT / 10, ..batch[0].attempt(orders.clone()) };
        for ((ward, order), answer) in
            batch.iter_mut().zip(orders).zip(session.submit(attempt).await)
        {
            ward.learn(&order, &answer);
        }
    }
    join_all(wards.iter_mut().map(Payer::settle)).await;
}

async fn welcome_newcomers(session: Arc<Session>) {
    let (mut dice, mut payers) = (session.dice("opener", 0), JoinSet::new());
    for index in (FOUNDERS..FOUNDERS + NEWCOMERS).take_while(|_| !session.is_winding_down()) {
        pause(2.0, &mut dice).await;
        session.opened.store(index + 1, Ordering::Relaxed);
        let newcomer = opening(&session, session.account(index));
        while !session.open(&[newcomer]).await {
            sleep(BACKOFF).await;
        }
        payers.spawn(Payer::new(session.clone(), newcomer.account, index).run());

        // Opening an account again changes nothing, whoever is named as its owner.
        let old = opening(&session, session.account(dice.random_range(..=index)));
        let owner = if dice.random() { old.owner } else { newcomer.owner };
        session.open(&[Opening { owner, ..old }]).await;
    }
    payers.join_all().await;
}

fn opening(session: &Session, account: AccountId) -> Opening {
    Opening { account, owner: key(session, account).public() }
}

fn key(session: &Session, account: AccountId) -> SecretKey {
    let is_ward = WARDS.contains(&account.get().wrapping_sub(session.first_account));
    session.trial.key(if is_ward { session.account(WARDS.start) } else { account })
}

/// Neighbours are on different shards, so this goes by runs of accounts.
fn is_rich(index: u64) -> bool {
    (index < FOUNDERS && (index / 8).is_multiple_of(3)) || WARDS.contains(&index)
}

/// One of the accounts that have been opened or are about to be, and more often an early one.
pub(super) fn any_account(session: &Session, dice: &mut ChaCha8Rng) -> AccountId {
    let end = session.opened.load(Ordering::Relaxed) + 2;
    session.account(match dice.random_range(0..20) {
        0 => dice.random_range(end - 4..end),
        1..10 => dice.random_range(..end),
        _ => (end as f64).powf(dice.random()) as u64 - 1,
    })
}

struct Payer {
    session: Arc<Session>,
    dice: ChaCha8Rng,
    index: u64,
    account: AccountId,
    /// Each payer learns of a move by itself, so that a former home still gets orders.
    home: Home,
    key: SecretKey,
    /// Every nonce below this is known to be used.
    nonce: u64,
    /// No nonce from this on has had an unknown attempt.
    doubted: u64,
    /// Each payer learns of a new leader by itself, so that a deposed one still gets orders.
    leader: Seat,
}

impl Payer {
    fn new(session: Arc<Session>, account: AccountId, index: u64) -> Self {
        let dice = session.dice("payer", account.get());
        let home = session.client.map().home(account.bucket());
        let key = key(&session, account);
        Self {
            session,
            dice,
            index,
            account,
            home,
            key,
            nonce: 0,
            doubted: 0,
            leader: Seat::ALL[0],
        }
    }

    async fn run(mut self) {
        // Half the load is spread evenly, and half by Zipf's law.
        let zipf = 1.0 / (self.index + 4) as f64 / (FOUNDERS as f64 / 4.0).ln();
        let share = (zipf + 1.0 / FOUNDERS as f64) / 2.0;
        let rounds_per_second = share * f64::from(self.session.load.rate) / ORDERS_PER_ROUND;
        while !self.session.is_winding_down() {
            pause(rounds_per_second, &mut self.dice).await;
            let mut round = self.round().await;
            while !round.is_empty() {
                round = self.send(round).await;
                round.retain(|_| self.dice.random_bool(0.5));
                round.iter_mut().for_each(|attempt| attempt.route = self.route());
            }
        }
        self.settle().await;
    }

    /// Cancels every nonce that is still unknown.
    async fn settle(&mut self) {
        while self.nonce < self.doubted {
            let cancels = (self.nonce..self.doubted).map(|nonce| self.cancel(nonce)).collect();
            let attempt = Attempt { route: Route::Client, ..self.attempt(cancels) };
            self.send(vec![attempt]).await;
        }
    }

    async fn round(&mut self) -> Vec<Attempt> {
        let (submissions, size) = match self.dice.random_range(0..100) {
            0..2 => return vec![self.forgery()],
            2..12 => (self.dice.random_range(2..6), 1),
            12..22 => (1, self.dice.random_range(2..16)),
            22..25 => (3, self.dice.random_range(2..6)),
            25..55 if !is_rich(self.index) => return self.spend_everything().await,
            _ => (1, 1),
        };
        let mut round = Vec::new();
        for first in (self.nonce..).step_by(size).take(submissions) {
            let orders = (first..).take(size).map(|nonce| self.payment(nonce)).collect();
            round.push(self.attempt(orders));
            let contested = first + self.dice.random_range(..size) as u64;
            let rival = match self.dice.random_range(0..100) {
                0..4 => vec![self.cancel(contested)],
                4..8 => vec![self.payment(contested)],
                8..12 => round[round.len() - 1].orders.body.0.clone(),
                _ => continue,
            };
            round.push(self.attempt(rival));
        }
        round.shuffle(&mut self.dice);
        round
    }

    /// If the balance that was read is not all spendable, the payment is falsely declined.
    async fn spend_everything(&mut self) -> Vec<Attempt> {
        let route = self.session.any_route(self.home.shard, &mut self.dice);
        let Some(balance) = self.read_balance(route).await else { return Vec::new() };
        let amount = (balance + u64::from(self.dice.random_bool(0.2))).max(1);
        let payee = any_account(&self.session, &mut self.dice);
        let order = self.transfer(self.nonce, payee, amount);
        vec![self.attempt(vec![order])]
    }

    /// An order with another's signature, or that was changed after signing, or of no amount.
    fn forgery(&mut self) -> Attempt {
        let (ledger, order) = (self.session.client.genesis().id(), self.payment(self.nonce));
        let orders = match self.dice.random_range(0..3) {
            0 => Signed::new(ledger, Orders(vec![order]), &self.session.operator),
            1 => Signed { body: Orders(vec![order]), ..self.sign(vec![self.cancel(self.nonce)]) },
            _ => {
                let nothing = self.transfer(self.nonce, AccountId::TREASURY, 0);
                self.sign(vec![nothing])
            }
        };
        Attempt {
            route: self.route(),
            orders: orders.into(),
            stage: Stage::Acknowledged,
            timeout: ATTEMPT,
            forged: true,
        }
    }

    /// Sends all at once, and gives back those that failed.
    async fn send(&mut self, round: Vec<Attempt>) -> Vec<Attempt> {
        let answers = join_all(round.iter().map(|it| self.session.submit(it.clone()))).await;
        let mut failed = Vec::new();
        for (attempt, answers) in round.into_iter().zip(answers) {
            for (order, answer) in attempt.orders.body.0.iter().zip(&answers) {
                self.learn(order, answer);
            }
            let Some(error) = answers.into_iter().find_map(Result::err) else { continue };
            match (error, attempt.route) {
                (Error::Refused(Refusal::NotLeader(seat)), _) => self.leader = seat,
                (Error::Refused(Refusal::Elsewhere(home)), _) if home.epoch > self.home.epoch => {
                    self.home = home
                }
                (_, Route::Member(_)) if self.dice.random() => self.leader = self.leader.next(),
                _ => sleep(BACKOFF).await,
            }
            failed.extend((!attempt.forged).then_some(attempt));
        }
        failed
    }

    fn learn(&mut self, order: &Order, answer: &Result<Answer, Error>) {
        let next = order.id().nonce.0 + 1;
        match answer {
            Ok(_) => self.nonce = self.nonce.max(next),
            Err(Error::Unknown) => self.doubted = self.doubted.max(next),
            Err(_) => {}
        }
    }

    async fn read_balance(&mut self, route: Route) -> Option<u64> {
        let reply = self.session.ask(route, self.home.shard, Request::Account(self.account)).await;
        let Ok(Reply::Account(Some(account))) = reply else { return None };
        self.nonce = self.nonce.max(account.nonce.0);
        Some(account.balance.0)
    }

    fn attempt(&mut self, orders: Vec<Order>) -> Attempt {
        let route = self.route();
        // The front door keeps its caller waiting for the whole stage.
        let stage = match (route, self.dice.random_range(0..20)) {
            (Route::Client, _) | (_, 0) => Stage::Credited,
            (_, 1) => Stage::Final,
            _ => Stage::Acknowledged,
        };
        let timeout = if self.dice.random_bool(0.2) { ATTEMPT / 20 } else { ATTEMPT };
        Attempt { route, orders: self.sign(orders).into(), stage, timeout, forged: false }
    }

    fn route(&mut self) -> Route {
        match self.dice.random_range(0..100) {
            0..50 => Route::Client,
            50..85 => Route::Member(NodeId::Shard(self.home.shard, self.leader)),
            85..92 => Route::Member(NodeId::Shard(self.home.shard, any_seat(&mut self.dice))),
            _ => self.session.any_door(&mut self.dice),
        }
    }

    fn payment(&mut self, nonce: u64) -> Order {
        let payee = match self.dice.random_range(0..100) {
            0 => self.account,
            1..4 => self.session.account(self.dice.random_range(OWN_ACCOUNTS / 2..OWN_ACCOUNTS)),
            _ => any_account(&self.session, &mut self.dice),
        };
        let amount = match self.dice.random_range(0..100) {
            0 => u64::MAX,
            _ if is_rich(self.index) => self.dice.random_range(1..1000),
            _ => self.dice.random_range(1..50),
        };
        self.transfer(nonce, payee, amount)
    }

    /// Its random reference makes it unlike any other.
    fn transfer(&mut self, nonce: u64, payee: AccountId, amount: u64) -> Order {
        let (payer, reference) = (self.account, Reference(self.dice.random()));
        Order::Pay(Transfer::new(payer, Nonce(nonce), payee, Amount(amount), reference))
    }

    fn cancel(&self, nonce: u64) -> Order {
        Order::Cancel(OrderId { payer: self.account, nonce: Nonce(nonce) })
    }

    fn sign(&self, orders: Vec<Order>) -> Signed<Orders> {
        Signed::new(self.session.client.genesis().id(), Orders(orders), &self.key)
    }
}
