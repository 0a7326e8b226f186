use kedge_api::Stage;
use kedge_ledger::{
    Epoch, Home, Input, Order, Orders, PublicKey, ShardId, Signature, Signed,
    testing::{Setup, transfer},
};
use kedge_service::Answer;

use super::*;
use crate::{Submission, pipeline::route::TICK};

#[test]
fn submissions_that_waited_for_a_bucket_use_up_none_of_the_window() {
    let Input::Orders(orders) = Setup::new(1, [1, 1]).build().pay(transfer(0, 0, 1, 1)) else {
        unreachable!()
    };
    let (now, (sink, _events)) = (Instant::now(), tokio::sync::mpsc::unbounded_channel());
    let submission =
        Submission { tag: 0, orders, until: Stage::Final, give_up: None, deadline: now };
    let job = Job::new(submission, sink, false);
    let mut queue = Queue::default();
    queue.push(job.clone(), now, &mut Reports::default());
    for _ in 0..=WINDOW {
        assert_eq!(queue.send(now).len(), 1);
        queue.park(job.id, now, |_| false);
        queue.unpark(job.bucket());
    }
}

/// Sends four batches of one payer's, has the first refused with `refusal` and the next two for
/// the gap that it left, and tells which are sent after the pause, before any has sat out.
fn sent_after(refusal: Refusal) -> Vec<usize> {
    let (mut queue, reports, now) = (Queue::default(), &mut Reports::default(), Instant::now());
    let (mut ids, order) = (Vec::new(), |nonce| Order::Pay(transfer(0, nonce, 1, 1)));
    for tag in 0..4 {
        let body = Orders(vec![order(2 * tag), order(2 * tag + 1)]);
        let orders = Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) };
        let (until, deadline) = (Stage::Final, now + 100 * SIT_OUT);
        let submission = Submission { tag, orders, until, give_up: None, deadline };
        let sink = tokio::sync::mpsc::unbounded_channel().0;
        let job = Job::new(submission, sink, false);
        ids.push(job.id);
        queue.push(job, now, reports);
        if tag == 2 {
            assert_eq!(queue.send(now).len(), 3);
        }
    }
    let gap = Refusal::NonceGap(order(0).id());
    for (id, refusal) in ids.iter().copied().zip([refusal, gap, gap]) {
        queue.failed(id, refusal.into(), now, reports);
    }
    queue.send(now + SIT_OUT / 2).iter().map(|it| ids.binary_search(&it.id).unwrap()).collect()
}

#[test]
fn batches_behind_one_that_found_no_room_keep_their_places() {
    let full = Refusal::Overloaded { cause: Overload::BlockFull, retry_after: LEAST_PAUSE };
    assert_eq!(sent_after(full), [0, 1, 2, 3]);
}

#[test]
fn batches_with_a_gap_of_their_own_hold_up_no_other() {
    assert_eq!(sent_after(Refusal::NonceGap(transfer(0, 0, 1, 1).id())), [3]);
}

/// Whether the second order of a batch ends refused, if one shard answers the first, `meanwhile`
/// befalls an attempt at the next shard, and that then refuses the batch for good.
fn is_rest_refused(was_uncertain: bool, meanwhile: fn(&mut Queue, u64, Instant)) -> bool {
    let (mut queue, reports, now) = (Queue::default(), &mut Reports::default(), Instant::now());
    let orders = [transfer(0, 0, 2, 1), transfer(1, 0, 2, 1)];
    let body = Orders(orders.map(Order::Pay).into());
    let signed = Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) };
    let (until, deadline) = (Stage::Final, now + 100 * AFTERMATH);
    let submission = Submission { tag: 0, orders: signed, until, give_up: Some(now), deadline };
    let job = Job::new(submission, tokio::sync::mpsc::unbounded_channel().0, was_uncertain);
    let elsewhere =
        Answer::Elsewhere(Home { shard: ShardId::first(2).last().unwrap(), epoch: Epoch(0) });
    queue.push(job.rest(&[Answer::Used, elsewhere]).unwrap(), now, reports);
    assert_eq!(queue.send(now).len(), 1);
    meanwhile(&mut queue, job.id, now);

    let later = now + AFTERMATH;
    queue.tick(later, None, reports);
    assert_eq!(queue.send(later).len(), 1);
    queue.failed(job.id, Refusal::NotOwner(orders[1].payer).into(), later, reports);
    queue.is_empty()
}

#[test]
fn the_rest_of_a_batch_is_refused_only_if_no_attempt_was_lost() {
    let overload =
        |queue: &mut Queue, id, now| queue.failed(id, FULL, now, &mut Reports::default());
    assert!(is_rest_refused(false, overload));
    assert!(!is_rest_refused(true, overload));
    assert!(!is_rest_refused(false, |queue, _, _| queue.stream_lost()));
    assert!(!is_rest_refused(false, |queue, id, now| {
        queue.failed(id, Error::Unknown, now, &mut Reports::default());
    }));
}

/// A queue, and a shard that answers a fixed number of submissions at each tick, oldest first.
struct Rig {
    queue: Queue,
    now: Instant,
    at_shard: VecDeque<u64>,
}

impl Rig {
    fn new() -> Self {
        Self { queue: Queue::default(), now: Instant::now(), at_shard: VecDeque::new() }
    }

    fn submit(&mut self, payer: u64, nonce: u64) -> u64 {
        let body = Orders(vec![Order::Pay(transfer(payer, nonce, 0, 1))]);
        let orders = Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) };
        let (until, deadline) = (Stage::Final, self.now + Duration::from_secs(3600));
        let submission = Submission { tag: 0, orders, until, give_up: None, deadline };
        let job = Job::new(submission, tokio::sync::mpsc::unbounded_channel().0, false);
        let id = job.id;
        self.queue.push(job, self.now, &mut Reports::default());
        id
    }

    fn send(&mut self) {
        let messages = std::iter::repeat_with(|| self.queue.send(self.now));
        self.at_shard.extend(messages.take_while(|it| !it.is_empty()).flatten().map(|it| it.id));
    }

    fn tick(&mut self, answers: usize) {
        self.now += TICK;
        for id in self.at_shard.drain(..answers.min(self.at_shard.len())) {
            self.queue.answered(id, self.now).unwrap();
        }
        self.queue.tick(self.now, None, &mut Reports::default());
        self.send();
    }
}

#[test]
fn one_payers_backlog_holds_up_another_payer_for_less_than_a_second() {
    for (answers, longest_ms) in [(24, 900), (100, 550), (1000, 200)] {
        let mut rig = Rig::new();
        (0..200_000).for_each(|nonce| _ = rig.submit(1, nonce));
        (0..100).for_each(|_| rig.tick(answers));
        let (other, due) = (rig.submit(2, 0), rig.now);
        while rig.queue.entries.contains_key(&other) {
            rig.tick(answers);
        }
        let waited = rig.now - due;
        assert!(waited.as_millis() <= longest_ms, "{waited:?} at {answers} a tick");
    }
}

#[test]
fn submissions_that_fit_the_window_are_sent_in_the_order_given() {
    let mut rig = Rig::new();
    let ids = Vec::from_iter((0..MODEST_WINDOW as u64).map(|nth| rig.submit(7 - nth % 7, nth)));
    rig.send();
    assert_eq!(rig.at_shard, ids);
}

#[test]
fn the_window_opens_for_a_fast_shard_and_is_modest_for_a_second_after_an_overload() {
    let mut rig = Rig::new();
    (0..200_000).for_each(|payer| _ = rig.submit(payer, 0));
    (0..10).for_each(|_| rig.tick(WINDOW));
    assert_eq!(rig.at_shard.len(), WINDOW);

    for id in std::mem::take(&mut rig.at_shard) {
        rig.queue.failed(id, FULL, rig.now, &mut Reports::default());
    }
    let until = rig.now + AFTERMATH;
    while rig.now + TICK < until {
        rig.tick(200);
        assert!(rig.at_shard.len() <= MODEST_WINDOW);
    }
    rig.tick(200);
    assert!(rig.at_shard.len() > MODEST_WINDOW);
}

#[test]
fn a_submission_for_one_committee_is_not_sent_again_to_its_successor() {
    let Input::Orders(orders) = Setup::new(1, [1, 1]).build().pay(transfer(0, 1, 1, 1)) else {
        unreachable!()
    };
    let (now, shard) = (Instant::now(), ShardId::new(0).unwrap());
    let submission =
        Submission { tag: 0, orders, until: Stage::Final, give_up: None, deadline: now };
    let job = Job::new(submission, tokio::sync::mpsc::unbounded_channel().0, false);
    let (mut queue, reports) = (Queue::default(), &mut Reports::default());
    queue.push(Job { only_to: Some([(shard, 0)].into()), ..job }, now, reports);
    for (rebuilds, sent) in [(0, 1), (0, 1), (6, 0)] {
        queue.end_strangers((shard, rebuilds), now, reports);
        assert_eq!(queue.send(now).len(), sent);
        queue.stream_lost();
    }
}
