//! The threads that sign orders ahead of time, and the task that submits each when it is due.
//!
//! Signing is shared out, and its results are taken up in the order that the work was given. So a
//! payer's orders reach the client in nonce order, and a recall never overtakes its order.
//!
//! Waking a thread costs as much as ten signatures in a virtual machine. So a signer is given
//! milliseconds of work at a time, and the pacer runs on the threads of the client's own tasks.

use std::{mem, sync::Arc, thread, time::Instant};

use kedge_client::{Pipeline, Stage, Submission};
use kedge_ledger::{LedgerId, MAX_BATCH, Order, OrderId, Orders, Signed};
use tokio::{
    sync::{mpsc, oneshot},
    task::{JoinHandle, yield_now},
    time::sleep_until,
};

use super::{clock::Clock, keys::Keys};
use crate::report::Waits;

/// The most signatures in one piece of a signer's work.
const JOB_SIGNATURES: usize = 512;
/// A piece is also full once it has this many orders, which must all be hashed.
const JOB_ORDERS: usize = 4 * MAX_BATCH;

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
    /// The drafts that are not yet with a signer, and how many orders they have.
    next_job: (Vec<Draft>, usize),
    jobs: flume::Sender<(Vec<Draft>, oneshot::Sender<Ready>)>,
    turns: mpsc::UnboundedSender<Turn>,
    pacer: JoinHandle<Waits>,
}

enum Turn {
    Submit(oneshot::Receiver<Ready>),
    Recall(OrderId),
}

/// What the signers need to know.
pub(super) struct Terms {
    pub(super) ledger: LedgerId,
    pub(super) keys: Keys,
    pub(super) clock: Clock,
    pub(super) deadline: Instant,
}

impl Sender {
    pub(super) fn start(pipeline: Pipeline, terms: Terms) -> Self {
        let (jobs, work) = flume::unbounded::<(Vec<Draft>, oneshot::Sender<Ready>)>();
        let terms = Arc::new(terms);
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            let (work, terms) = (work.clone(), terms.clone());
            thread::spawn(move || {
                for (drafts, done) in work {
                    // Nobody is left to take it only if the run has failed.
                    done.send(drafts.into_iter().map(|draft| terms.sign(draft)).collect()).ok();
                }
            });
        }
        let (turns, queue) = mpsc::unbounded_channel();
        let pacer = tokio::spawn(pace(queue, pipeline, terms.clock));
        Self { next_job: Default::default(), jobs, turns, pacer }
    }

    /// Has `draft` signed and submitted, from the next [`flush`](Self::flush) at the latest.
    pub(super) fn send(&mut self, draft: Draft) {
        let (drafts, orders) = &mut self.next_job;
        *orders += draft.orders.len();
        drafts.push(draft);
        if drafts.len() >= JOB_SIGNATURES || *orders >= JOB_ORDERS {
            self.flush();
        }
    }

    pub(super) fn flush(&mut self) {
        let (drafts, _) = mem::take(&mut self.next_job);
        if !drafts.is_empty() {
            let (done, ready) = oneshot::channel();
            assert!(self.jobs.send((drafts, done)).is_ok(), "the signers outlive the sender");
            self.queue(Turn::Submit(ready));
        }
    }

    pub(super) fn recall(&mut self, first: OrderId) {
        self.flush();
        self.queue(Turn::Recall(first));
    }

    /// Stops the signers and the pacer, and tells how late each submission was.
    pub(super) async fn finish(self) -> Waits {
        drop((self.jobs, self.turns));
        self.pacer.await.expect("the pacer does not panic")
    }

    fn queue(&self, turn: Turn) {
        assert!(self.turns.send(turn).is_ok(), "the pacer outlives the sender");
    }
}

/// Timers fire on whole milliseconds. What falls due during one leaves together, and that delay is
/// part of its wait.
async fn pace(mut queue: mpsc::UnboundedReceiver<Turn>, pipeline: Pipeline, clock: Clock) -> Waits {
    let mut lag = Waits::default();
    while let Some(turn) = queue.recv().await {
        let ready = match turn {
            Turn::Submit(ready) => ready.await.expect("a signer does not panic"),
            Turn::Recall(first) => {
                pipeline.recall(first);
                continue;
            }
        };
        let mut has_slept = false;
        for (due_us, submission) in ready {
            if let Some(due) = due_us.map(|due_us| clock.instant(due_us)) {
                let mut now = Instant::now();
                if now < due {
                    sleep_until(due.into()).await;
                    (now, has_slept) = (Instant::now(), true);
                }
                lag.record(Some(now.duration_since(due).as_micros() as u64));
            }
            pipeline.submit(submission);
        }
        // A pacer that is behind must not keep the thread from the tasks that do the sending.
        if !has_slept {
            yield_now().await;
        }
    }
    lag
}

impl Terms {
    fn sign(&self, Draft { tag, orders, due_us, give_up_us }: Draft) -> (Option<u64>, Submission) {
        let key = self.keys.of(orders[0].id().payer);
        let orders = Signed::new(self.ledger, Orders(orders), &key);
        let (give_up, deadline) =
            (give_up_us.map(|at_us| self.clock.instant(at_us)), self.deadline);
        (due_us, Submission { tag, orders, until: Stage::Credited, give_up, deadline })
    }
}
