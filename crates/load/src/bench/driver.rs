//! The bench's loop. It moves payments from the plan to the book, work from there to the sender,
//! and the client's events back.
//!
//! It works in passes, and sleeps between them whatever happens. Events carry their own times, and
//! payments are taken in well before they are due, so its sleep is in no payment's wait.

use std::{
    io,
    iter::Peekable,
    time::{Duration, Instant},
};

use kedge_client::{Error, Events};
use tokio::{task::JoinSet, time::sleep};

use super::{
    BenchError, book::Book, clock::Clock, payers::Learned, plan::Payments, sender::Sender,
};
use crate::{Counts, Row};

/// The plan is taken in, and a custodian's batches are made, this much at a time.
const ROUND_US: u64 = 5_000;
/// How many passes the loop makes between a payment's being taken in and its falling due.
const PASSES_IN_LEAD: u32 = 8;
/// The most rows that go to the outcomes file together.
const GROUP_ROWS: usize = 16_384;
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
            while let Some(heard) = events.try_recv() {
                heard.into_iter().try_for_each(|event| self.book.hear(event))?;
            }
            self.book.give_up_held(self.clock.now_us());
            if let Some(ended) = self.late_shards.try_join_next() {
                self.book.release(ended.expect("learning does not panic")?, self.clock.now_us());
            }
            self.pass_on_work();
            self.take_in_rounds()?;
            self.sender.flush();
            if self.write_rows(false).await? {
                progress(&self.book.measurements.counts);
            }
            if self.book.is_idle() && self.payments.peek().is_none() {
                break;
            }
            sleep(self.lead / PASSES_IN_LEAD).await;
        }
        // Payments that the generator never got to were offered all the same.
        loop {
            self.write_rows(true).await?;
            if self.payments.peek().is_none() {
                return Ok(());
            }
            while let Some(payment) = self.payments.next_if(|_| !self.book.is_full()) {
                self.book.add(payment?);
            }
        }
    }

    /// Takes in every round that is near enough, while there is room.
    fn take_in_rounds(&mut self) -> Result<(), BenchError> {
        let horizon = Instant::now() + self.lead;
        while let Some(next) = self.payments.peek().filter(|_| !self.book.is_full()) {
            let round = next.as_ref().map_or(0, |payment| payment.due_us / ROUND_US);
            if self.clock.instant(round * ROUND_US) > horizon {
                break;
            }
            let in_round = |due_us| due_us / ROUND_US == round;
            while let Some(payment) = self.payments.next_if(|next| {
                !self.book.is_full() && next.as_ref().map_or(true, |it| in_round(it.due_us))
            }) {
                self.book.add(payment?);
            }
            self.pass_on_work();
        }
        Ok(())
    }

    fn pass_on_work(&mut self) {
        let (drafts, recalls) = self.book.take_work(self.clock.now_us());
        drafts.into_iter().for_each(|draft| self.sender.send(draft));
        recalls.into_iter().for_each(|first| self.sender.recall(first));
    }

    /// Closes the payments that are finished, or else `all`, and tells whether there were any. It
    /// fails only if the writer has, whose own error is the one that is reported.
    async fn write_rows(&mut self, all: bool) -> Result<bool, BenchError> {
        let mut has_written = false;
        loop {
            let rows = self.book.take_rows(all, GROUP_ROWS);
            if rows.is_empty() {
                return Ok(has_written);
            }
            let stopped = |_| BenchError::Outcomes(io::ErrorKind::BrokenPipe.into());
            self.rows.send_async(rows).await.map_err(stopped)?;
            has_written = true;
        }
    }
}
