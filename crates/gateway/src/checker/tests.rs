use kedge_api::{MODEST_WINDOW, Scope};
use kedge_ledger::{
    Order, Orders, Signed,
    testing::{Fixture, Setup, account, transfer},
};
use kedge_service::{Failure, Finality, Reply};
use tokio::sync::{mpsc, watch};

use super::*;
use crate::Answered;

const BUSY: Refusal = Refusal::Overloaded { cause: Overload::Unanchored, retry_after: ECHO };

/// Keeps what it is asked, and has room for so many orders in all and so many threads, if it says.
#[derive(Default)]
struct Shard(Mutex<Vec<Call>>, Mutex<Option<usize>>, Mutex<Option<usize>>);

impl Shard {
    fn orders(&self) -> u64 {
        self.0.lock().iter().map(orders_of).sum()
    }

    /// Like a leader, it lets only the first in a block go beyond the limit.
    fn takes(&self, orders: u64) -> bool {
        let Some(most) = *self.1.lock() else { return true };
        let before = self.orders();
        before == 0 || before + orders <= most as u64
    }
}

fn orders_of(call: &Call) -> u64 {
    let Request::Submit(checked) = &call.request else { unreachable!() };
    let Ok(Input::Orders(signed)) = checked.sound() else { unreachable!() };
    signed.body.0.len() as u64
}

impl Backend for Shard {
    fn ask(&self, calls: Vec<Call>) {
        for call in calls {
            if self.takes(orders_of(&call)) {
                self.0.lock().push(call);
            } else {
                call.responder.answer(Err(CROWDED.into()));
            }
        }
    }

    fn room(&self) -> u64 {
        self.1.lock().map_or(u64::MAX, |most| (most as u64).saturating_sub(self.orders()))
    }

    fn signature_threads(&self) -> usize {
        self.2.lock().unwrap_or(1)
    }

    fn finality(&self) -> watch::Receiver<Finality> {
        watch::Sender::default().subscribe()
    }

    fn ready(&self) -> watch::Receiver<bool> {
        watch::Sender::default().subscribe()
    }
}

struct Rig {
    ledger: Fixture,
    shard: Arc<Shard>,
    desk: Desk,
    conducts: [Arc<Conduct>; 9],
    time: Instant,
    way_back: mpsc::UnboundedSender<Answered>,
    answers: mpsc::UnboundedReceiver<Answered>,
}

impl Rig {
    fn new() -> Self {
        let (ledger, shard) = (Setup::new(1, [1, 1]).build(), Arc::<Shard>::default());
        let (genesis, backend) = (Arc::new(ledger.genesis.clone()), shard.clone());
        let (strain, queues, clock, echo, conducts) = Default::default();
        let is_revoked = Box::new(|_| false);
        let desk = Desk { genesis, backend, strain, is_revoked, queues, clock, echo };
        let (way_back, answers) = mpsc::unbounded_channel();
        Self { ledger, shard, desk, conducts, time: Instant::now(), way_back, answers }
    }

    fn queue(&mut self, token: u64, count: usize, is_forged: bool) {
        let Input::Orders(mut signed) = self.ledger.pay(transfer(0, 0, 1, 1)) else {
            unreachable!()
        };
        signed.signature.0[32] ^= u8::from(is_forged);
        self.queue_copies(token, count, &signed);
    }

    fn queue_batches(&mut self, token: u64, count: usize, orders: u64) {
        let orders =
            Orders((0..orders).map(|nonce| Order::Pay(transfer(0, nonce, 1, 1))).collect());
        let signed = self.ledger.sign(orders, &self.ledger.keys.owner(account(0)));
        self.queue_copies(token, count, &signed);
    }

    fn queue_copies(&mut self, token: u64, count: usize, signed: &Signed<Orders>) {
        let submission =
            |_| (Input::Orders(signed.clone()), Responder::new(token, self.way_back.clone()));
        let conduct = self.conducts[token as usize].clone();
        conduct.join_queue(count);
        self.desk.add(self.time, (grant(token), conduct, (0..count).map(submission).collect()));
    }

    fn round(&mut self) {
        self.desk.round(self.time);
    }

    fn waiting(&self, token: u64) -> usize {
        self.desk.queues.get(&grant(token)).map_or(0, |queue| queue.waiting.len())
    }

    /// How many orders of each token get into ten blocks of 2,000, in five seconds. At every tick,
    /// each sends what `sends` gives for the token and the number that it has unanswered.
    fn storm(mut self, sends: impl Fn(u64, usize) -> usize) -> [usize; 9] {
        let mut admitted = [0; 9];
        *self.shard.1.lock() = Some(2000);
        for tick in 1..=50 {
            for token in 0..9 {
                let count = sends(token, self.waiting(token));
                let allowed = self.conducts[token as usize].allow(self.time, count);
                self.queue(token, allowed, false);
            }
            (0..5).for_each(|_| self.round());
            self.time += Duration::from_millis(100);
            if tick % 5 == 0 {
                let block = std::mem::take(&mut *self.shard.0.lock());
                assert_eq!(block.len(), 2000, "no place in a block goes unused");
                block.into_iter().for_each(|it| it.responder.answer(Ok(Reply::Orders(Vec::new()))));
            }
            while let Ok((token, answer)) = self.answers.try_recv() {
                admitted[token as usize] += usize::from(answer.is_ok());
            }
        }
        admitted
    }
}

fn grant(id: u64) -> Grant {
    Grant { id, scope: Scope::Pay }
}

#[test]
fn tokens_that_back_off_share_a_full_shard_equally_however_much_each_keeps_waiting() {
    let admitted =
        Rig::new().storm(|token, waiting| MODEST_WINDOW / (1 + token as usize % 4) - waiting);
    let (least, most) = (admitted.iter().min().unwrap(), admitted.iter().max().unwrap());
    assert!(most - least <= 10 * TURN, "{admitted:?}");
}

#[test]
fn a_token_that_backs_off_is_admitted_more_than_any_that_does_not_and_none_is_starved() {
    let sends = |token, waiting| if token == 0 { MODEST_WINDOW - waiting } else { 1024 };
    let [polite, rude @ ..] = Rig::new().storm(sends);
    assert!(rude.iter().all(|&it| (polite / 4..polite / 2).contains(&it)), "{polite} and {rude:?}");
}

/// PR43, which is open. The last is larger than a block.
#[test]
#[should_panic(expected = "the shares are unequal")]
fn tokens_share_a_full_shard_equally_however_they_batch() {
    for (block, large) in [(500, 128), (500, 256), (2500, 2048), (500, 512)] {
        let (mut rig, sizes, mut admitted) = (Rig::new(), [32, large], [0; 2]);
        *rig.shard.1.lock() = Some(block);
        for _ in 0..40 {
            for token in 0..2 {
                let size = sizes[token as usize];
                rig.queue_batches(token, 4096 / size as usize - rig.waiting(token), size);
            }
            (0..8).for_each(|_| rig.round());
            for call in rig.shard.0.lock().drain(..) {
                admitted[usize::from(orders_of(&call) == large)] += orders_of(&call);
            }
        }
        let gap = admitted[0].abs_diff(admitted[1]);
        assert!(gap <= large + CREDIT, "the shares are unequal with {large}: {admitted:?}");
        assert!(admitted[0] + admitted[1] >= 40 * (block as u64 - 32), "{large}: {admitted:?}");
    }
}

#[test]
fn while_the_shard_has_no_room_nothing_is_checked_and_after_a_second_all_is_refused() {
    let mut rig = Rig::new();
    *rig.shard.1.lock() = Some(0);
    rig.queue(1, 1, true);
    rig.round();
    assert!(rig.answers.is_empty());
    rig.time += 2 * STALE;
    rig.round();
    assert!(matches!(rig.answers.try_recv(), Ok((1, Err(Failure::Refused(CROWDED))))));
}

#[test]
fn a_token_that_came_last_is_checked_in_the_next_batch() {
    let mut rig = Rig::new();
    rig.queue(1, 10 * BATCH, false);
    rig.queue(2, 10, false);
    rig.round();
    assert_eq!((rig.waiting(1), rig.waiting(2)), (9 * BATCH + 10, 0));
    assert_eq!(rig.shard.0.lock().len(), BATCH);
}

#[test]
fn a_token_that_is_far_behind_has_all_its_orders_refused_and_no_other_has() {
    let mut rig = Rig::new();
    rig.queue(2, 2 * BATCH, false);
    rig.queue(3, 10, false);
    rig.time += 2 * STALE;
    rig.queue(1, 2 * BATCH, false);
    rig.round();
    assert_eq!([1, 2, 3].map(|token| rig.waiting(token)), [BATCH + 10, 0, 0]);
    let refused = Vec::from_iter(std::iter::from_fn(|| rig.answers.try_recv().ok()));
    assert_eq!(refused.len(), 2 * BATCH);
    assert!(refused.iter().all(|it| matches!(it, (2, Err(Failure::Refused(CROWDED))))));
}

#[test]
fn a_forger_sits_out_and_then_gets_small_turns_while_others_go_on() {
    let mut rig = Rig::new();
    rig.queue(1, 2 * BATCH, true);
    rig.queue(2, 3, false);
    rig.round();
    let resting = [1, 2].map(|it| rig.desk.queues.get(&grant(it)).and_then(|it| it.resting_until));
    assert!(matches!(resting, [Some(_), None]));

    for (rest, taken) in [(Duration::from_secs(3600), 0), (Duration::ZERO, TURN)] {
        rig.desk.queues.entry(grant(1)).or_default().resting_until = Some(rig.time + rest);
        rig.queue(2, 3, false);
        rig.round();
        assert_eq!(rig.waiting(1), BATCH + 3 - taken);
    }
    assert_eq!(rig.shard.0.lock().len(), 9);
}

#[test]
fn while_the_shard_refuses_nothing_is_checked_and_afterwards_it_is_asked_again() {
    let mut rig = Rig::new();
    rig.queue(1, 1, false);
    rig.round();
    rig.shard.0.lock().remove(0).responder.answer(Err(BUSY.into()));
    let heard_at = |rig: &Rig, time| rig.desk.echo.0.lock().as_mut().unwrap().1 = time;

    heard_at(&rig, Instant::now() + Duration::from_secs(3600));
    rig.queue(2, 1, true);
    rig.round();
    let refusals = [(); 2].map(|()| rig.answers.try_recv().unwrap().1.unwrap_err());
    assert_eq!(refusals, [Failure::Refused(BUSY); 2]);

    heard_at(&rig, Instant::now() - ECHO);
    rig.queue(2, 1, false);
    rig.round();
    assert_eq!(rig.shard.0.lock().len(), 1);
}

#[test]
fn what_a_token_has_waiting_when_it_is_revoked_never_reaches_the_shard() {
    let mut rig = Rig::new();
    rig.queue(1, 3, false);
    rig.queue(2, 1, false);
    rig.desk.is_revoked = Box::new(|id| id == 1);
    rig.round();
    assert_eq!((rig.shard.0.lock().len(), rig.waiting(1)), (1, 0));
}

#[test]
fn helpers_keep_the_order_and_find_the_forgery_in_each_share() {
    let mut rig = Rig::new();
    *rig.shard.2.lock() = Some(3);
    let (nonces, is_forged) = (0..3 * BATCH as u64 - 1, |nonce: &u64| nonce % 500 == 100);
    for nonce in nonces.clone() {
        let mut signed = rig.ledger.pay(transfer(0, nonce, 1, 1)).orders().unwrap().clone();
        signed.signature.0[32] ^= u8::from(is_forged(&nonce));
        rig.queue_copies(1, 1, &signed);
    }
    rig.round();
    let nonce_of = |call: &Call| {
        let Request::Submit(checked) = &call.request else { unreachable!() };
        checked.sound().unwrap().orders().unwrap().body.0[0].id().nonce.0
    };
    assert!(rig.shard.0.lock().iter().map(nonce_of).eq(nonces.filter(|it| !is_forged(it))));
}
