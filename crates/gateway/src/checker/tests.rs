use kedge_ledger::testing::{Fixture, Setup, transfer};
use kedge_service::{Failure, Finality};
use tokio::sync::{mpsc, watch};

use super::*;
use crate::Answered;

const BUSY: Refusal = Refusal::Overloaded { cause: Overload::Unanchored, retry_after: ECHO };

/// Keeps what it is asked.
#[derive(Default)]
struct Shard(Mutex<Vec<Call>>);

impl Backend for Shard {
    fn ask(&self, calls: Vec<Call>) {
        self.0.lock().extend(calls);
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
    /// When submissions arrive. It starts far ahead, so that none goes stale by accident.
    time: Instant,
    way_back: mpsc::UnboundedSender<Answered>,
    answers: mpsc::UnboundedReceiver<Answered>,
}

impl Rig {
    fn new() -> Self {
        let (ledger, shard) = (Setup::new(1, [1, 1]).build(), Arc::<Shard>::default());
        let (genesis, backend) = (Arc::new(ledger.genesis.clone()), shard.clone());
        let (strain, queues, echo) = Default::default();
        let desk = Desk { genesis, backend, strain, queues, echo };
        let (way_back, answers) = mpsc::unbounded_channel();
        let time = Instant::now() + Duration::from_secs(3600);
        Self { ledger, shard, desk, time, way_back, answers }
    }

    fn queue(&mut self, token: u64, count: usize, is_forged: bool) {
        let Input::Orders(mut signed) = self.ledger.pay(transfer(0, 0, 1, 1)) else {
            unreachable!()
        };
        signed.signature.0[32] ^= u8::from(is_forged);
        let submission =
            |_| (Input::Orders(signed.clone()), Responder::new(token, self.way_back.clone()));
        self.desk
            .queues
            .entry(token)
            .or_default()
            .add(self.time, (0..count).map(submission).collect());
    }

    fn waiting(&self, token: u64) -> usize {
        self.desk.queues.get(&token).map_or(0, |queue| queue.waiting.len())
    }
}

#[test]
fn a_token_that_came_last_is_checked_in_the_next_batch() {
    let mut rig = Rig::new();
    rig.queue(1, 10 * BATCH, false);
    rig.queue(2, 10, false);
    rig.desk.round();
    assert_eq!((rig.waiting(1), rig.waiting(2)), (10 * BATCH - BATCH / 2, 0));
    assert_eq!(rig.shard.0.lock().len(), BATCH / 2 + 10);
}

#[test]
fn a_token_that_is_far_behind_has_all_its_orders_refused_and_no_other_has() {
    let mut rig = Rig::new();
    rig.queue(1, 2 * BATCH, false);
    rig.time = Instant::now() - 2 * STALE;
    rig.queue(2, 2 * BATCH, false);
    rig.queue(3, 10, false);
    rig.desk.round();
    assert_eq!([1, 2, 3].map(|token| rig.waiting(token)), [2 * BATCH - BATCH / 2, 0, 0]);
    let refused = Vec::from_iter(std::iter::from_fn(|| rig.answers.try_recv().ok()));
    assert_eq!(refused.len(), 2 * BATCH);
    assert!(refused.iter().all(|it| matches!(it, (2, Err(Failure::Refused(CROWDED))))));
}

#[test]
fn a_forger_sits_out_and_then_gets_small_turns_while_others_go_on() {
    let mut rig = Rig::new();
    rig.queue(1, BATCH, true);
    rig.queue(2, 3, false);
    rig.desk.round();
    assert!(rig.desk.queues[&1].resting_until.is_some() && !rig.desk.queues.contains_key(&2));

    for (rest, taken) in [(Duration::from_secs(3600), 0), (Duration::ZERO, SUSPECT_TURN)] {
        rig.desk.queues.entry(1).or_default().resting_until = Some(Instant::now() + rest);
        rig.queue(2, 3, false);
        rig.desk.round();
        assert_eq!(rig.waiting(1), BATCH / 2 - taken);
    }
    assert_eq!(rig.shard.0.lock().len(), 9);
}

#[test]
fn while_the_shard_refuses_nothing_is_checked_and_afterwards_it_is_asked_again() {
    let mut rig = Rig::new();
    rig.queue(1, 1, false);
    rig.desk.round();
    rig.shard.0.lock().remove(0).responder.answer(Err(BUSY.into()));
    let heard_at = |rig: &Rig, time| rig.desk.echo.0.lock().as_mut().unwrap().1 = time;

    heard_at(&rig, Instant::now() + Duration::from_secs(3600));
    rig.queue(2, 1, true);
    rig.desk.round();
    let refusals = [(); 2].map(|()| rig.answers.try_recv().unwrap().1.unwrap_err());
    assert_eq!(refusals, [Failure::Refused(BUSY); 2]);

    heard_at(&rig, Instant::now() - ECHO);
    rig.queue(2, 1, false);
    rig.desk.round();
    assert_eq!(rig.shard.0.lock().len(), 1);
}
