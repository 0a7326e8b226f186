//! The bench's loop. It moves payments from the plan to the book, work from there to the sender,
//! and the client's events back.

use std::{
    io,
    iter::Peekable,
    time::{Duration, Instant},
};

use kedge_client::{Error, Events};
use tokio::{task::JoinSet, time::timeout_at};

use super::{
    BenchError, book::Book, clock::Clock, payers::Learned, plan::Payments, sender::Sender,
};
use crate::{Counts, Row};

/// The plan is taken in, and a custodian's batches are made, this much at a time.
const ROUND_US: u64 = 5_000;
/// The longest that the loop sleeps, and so how late it may notice a shard that is back.
const NAP: Duration = Duration::from_millis(20);
/// How long after the drain the client may take to say how its last orders ended.
pub(super) const LAST_WORDS: Duration = Duration::from_secs(2);

pub(super) struct Driver {
    pub(super) payments: Peekable<Payments>,
    pub(super) late_shards: JoinSet<Result<Learned, Error>>,
    pub(super) book: Book,
    pub(super) sender: Sender,
    pub(super) rows: flume::Sender<Vec<Row>>,
    pub(super) clock: Clock,
    pub(super) lead: Duration,
    pub(super) deadline: Instant,
}

impl Driver {
    pub(super) async fn drive(
        &mut self,
        mut events: Events,
        mut progress: impl FnMut(&Counts),
    ) -> Result<(), BenchError> {
        let last_moment = self.deadline + LAST_WORDS;
        while Instant::now() < last_moment {
            self.book.give_up_held(self.clock.now_us());
            if let Some(ended) = self.late_shards.try_join_next() {
                self.book.release(ended.expect("learning does not panic")?, self.clock.now_us());
            }
            let next_round = self.take_in_rounds()?;
            self.pass_on_work();
            let rows = self.book.take_rows(false);
            if !rows.is_empty() {
                self.write(rows).await?;
                progress(&self.book.measurements.counts);
            }
            if self.book.is_idle() && self.payments.peek().is_none() {
                break;
            }
            let wake = next_round.unwrap_or(last_moment).min(Instant::now() + NAP);
            if let Ok(heard) = timeout_at(wake.into(), events.recv()).await {
                heard.into_iter().flatten().try_for_each(|event| self.book.hear(event))?;
            }
        }
        // Payments that the generator never got to were offered all the same.
        loop {
            let rows = self.book.take_rows(true);
            self.write(rows).await?;
            if self.payments.peek().is_none() {
                return Ok(());
            }
            while let Some(payment) = self.payments.next_if(|_| !self.book.is_full()) {
                self.book.add(payment?);
            }
        }
    }

    /// Takes in every round that is near enough, and tells when the next will be, if there is room.
    fn take_in_rounds(&mut self) -> Result<Option<Instant>, BenchError> {
        while let Some(next) = self.payments.peek().filter(|_| !self.book.is_full()) {
            let round = next.as_ref().map_or(0, |payment| payment.due_us / ROUND_US);
            let time = self.clock.instant(round * ROUND_US) - self.lead;
            if time > Instant::now() {
                return Ok(Some(time));
            }
            let in_round = |due_us| due_us / ROUND_US == round;
            while let Some(payment) = self.payments.next_if(|next| {
                !self.book.is_full() && next.as_ref().map_or(true, |it| in_round(it.due_us))
            }) {
                self.book.add(payment?);
            }
            self.pass_on_work();
        }
        Ok(None)
    }

    fn pass_on_work(&mut self) {
        let (drafts, recalls) = self.book.take_work(self.clock.now_us());
        self.sender.send(drafts);
        recalls.into_iter().for_each(|first| self.sender.recall(first));
    }

    /// It fails only if the writer has, whose own error is the one that is reported.
    async fn write(&self, rows: Vec<Row>) -> Result<(), BenchError> {
        let stopped = |_| BenchError::Outcomes(io::ErrorKind::BrokenPipe.into());
        self.rows.send_async(rows).await.map_err(stopped)
    }
}
