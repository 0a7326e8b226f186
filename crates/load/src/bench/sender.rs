//! The threads that sign orders ahead of time, and the one that submits each when it is due.
//!
//! Signing is shared out, and its results are taken up in the order that the work was given. So a
//! payer's orders reach the client in nonce order, and a recall never overtakes its order.

use std::{
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use kedge_client::{Pipeline, Stage, Submission, Trial};
use kedge_ledger::{AccountId, LedgerId, Order, OrderId, Orders, SecretKey, Signed};

use super::clock::Clock;
use crate::report::Waits;

/// The most signing threads. Each does some 30,000 keys and signatures a second.
const MAX_SIGNERS: usize = 16;
/// The most signatures in one piece of a signer's work.
const JOB_SIGNATURES: usize = 32;
/// The keys that each signer keeps, so that it rarely derives a busy payer's twice.
const CACHED_KEYS: usize = 16_381;
/// The shortest sleep. At high rates, what falls due during one leaves together, and that
/// delay is part of its wait.
const TICK: Duration = Duration::from_millis(1);

/// Orders that will share a signature.
pub(super) struct Draft {
    pub(super) tag: u64,
    /// One payer's order, or several of a custodian's.
    pub(super) orders: Vec<Order>,
    /// When the last of them is due, or `None` if all are being sent again.
    pub(super) due_us: Option<u64>,
    pub(super) give_up_us: Option<u64>,
}

type Ready = Vec<(Option<u64>, Submission)>;

/// The queues are bounded by the payments that the book may have open.
pub(super) struct Sender {
    jobs: flume::Sender<(Vec<Draft>, flume::Sender<Ready>)>,
    turns: flume::Sender<Turn>,
    pacer: JoinHandle<Waits>,
}

enum Turn {
    Submit(flume::Receiver<Ready>),
    Recall(OrderId),
}

/// What the signers need to know.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) ledger: LedgerId,
    pub(super) trial: Trial,
    pub(super) clock: Clock,
    pub(super) deadline: Instant,
}

impl Sender {
    pub(super) fn start(pipeline: Pipeline, terms: Terms) -> Self {
        let (jobs, work) = flume::unbounded::<(Vec<Draft>, flume::Sender<Ready>)>();
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(MAX_SIGNERS) {
            let work = work.clone();
            thread::spawn(move || {
                let mut signer = Signer { terms, keys: vec![None; CACHED_KEYS] };
                for (drafts, done) in work {
                    // Nobody is left to take it only if the run has failed.
                    done.send(drafts.into_iter().map(|draft| signer.sign(draft)).collect()).ok();
                }
            });
        }
        let (turns, queue) = flume::unbounded();
        Self { jobs, turns, pacer: thread::spawn(move || pace(&queue, &pipeline, terms.clock)) }
    }

    pub(super) fn send(&self, drafts: Vec<Draft>) {
        let mut drafts = drafts.into_iter().peekable();
        while drafts.peek().is_some() {
            let (done, ready) = flume::bounded(1);
            let job = (drafts.by_ref().take(JOB_SIGNATURES).collect(), done);
            assert!(self.jobs.send(job).is_ok(), "the signers outlive the sender");
            self.queue(Turn::Submit(ready));
        }
    }

    pub(super) fn recall(&self, first: OrderId) {
        self.queue(Turn::Recall(first));
    }

    /// Stops the threads, and tells how late each submission was.
    pub(super) fn finish(self) -> Waits {
        drop((self.jobs, self.turns));
        self.pacer.join().expect("the pacer does not panic")
    }

    fn queue(&self, turn: Turn) {
        assert!(self.turns.send(turn).is_ok(), "the pacer outlives the sender");
    }
}

fn pace(queue: &flume::Receiver<Turn>, pipeline: &Pipeline, clock: Clock) -> Waits {
    let mut lag = Waits::default();
    for turn in queue {
        let ready = match turn {
            Turn::Submit(ready) => ready.recv().expect("a signer does not panic"),
            Turn::Recall(first) => {
                pipeline.recall(first);
                continue;
            }
        };
        for (due_us, submission) in ready {
            if let Some(due) = due_us.map(|due_us| clock.instant(due_us)) {
                if let Some(early) = due.checked_duration_since(Instant::now()) {
                    thread::sleep(early.max(TICK));
                }
                lag.record(Some(due.elapsed().as_micros() as u64));
            }
            pipeline.submit(submission);
        }
    }
    lag
}

struct Signer {
    terms: Terms,
    /// Each account has one place here, which it takes from whoever had it.
    keys: Vec<Option<(AccountId, Box<SecretKey>)>>,
}

impl Signer {
    fn sign(
        &mut self,
        Draft { tag, orders, due_us, give_up_us }: Draft,
    ) -> (Option<u64>, Submission) {
        let Terms { ledger, trial, clock, deadline } = self.terms;
        let payer = orders[0].id().payer;
        let place = &mut self.keys[payer.index() % CACHED_KEYS];
        place.take_if(|(owner, _)| *owner != payer);
        let (_, key) = place.get_or_insert_with(|| (payer, Box::new(trial.key(payer))));

        let orders = Signed::new(ledger, Orders(orders), key);
        let give_up = give_up_us.map(|at_us| clock.instant(at_us));
        (due_us, Submission { tag, orders, until: Stage::Credited, give_up, deadline })
    }
}
