//! The thread that starts each call when it is due.

use std::{
    iter::Peekable,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::{
    call::{Key, Keys},
    crew::Crew,
};
use crate::{
    FileError, Payment, Waits,
    bench::{
        clock::Clock,
        driver::LAST_WORDS,
        plan::Payments,
        reads::{DueRead, Tally},
    },
};

/// How long a batch waits to be filled.
const BATCH_WAIT_US: u64 = 5_000;
/// The most calls that are unanswered, and the most payments in them. Beyond that, payments wait.
const MAX_OPEN: (usize, usize) = (1 << 18, 1 << 24);
/// The most calls of each sort that a pacer that is behind starts before it looks at the other.
const MAX_BURST: usize = 1024;

pub(super) type DueReads = Box<dyn Iterator<Item = Result<DueRead<Key>, FileError>> + Send>;

pub(super) struct Pacer {
    pub(super) payments: Payments,
    pub(super) keys: Keys,
    /// The most payments in a call.
    pub(super) batch: usize,
    pub(super) reads: Option<(DueReads, Arc<Tally>)>,
    /// The least time between two looks for calls that have fallen due.
    pub(super) tick: Duration,
    pub(super) clock: Clock,
    pub(super) crew: Crew,
}

impl Pacer {
    /// Gives how late it was for each call with payments, which is due when the last of them is.
    pub(super) fn run(self) -> Result<Waits, FileError> {
        let Self { payments, mut keys, batch, reads, tick, clock, mut crew } = self;
        let (reads, tally) = reads.unzip();
        let (mut payments, mut reads) = (payments.peekable(), reads.into_iter().flatten());
        let mut next_group = || next_group(&mut payments, &mut keys, batch);
        let (mut group, mut read) = (next_group()?, reads.next().transpose()?);
        let due_us = |group: &[(Payment, Key)]| group[group.len() - 1].0.due_us;
        let (mut lag, most_open) = (Waits::default(), MAX_OPEN.0.min(MAX_OPEN.1 / batch));
        thread::sleep(clock.start.saturating_duration_since(Instant::now()));
        while !crew.ended.is_abandoned() {
            let (now_us, room) = (clock.now_us(), most_open - crew.open_calls());
            for _ in 0..MAX_BURST.min(room) {
                let Some(due) = group.take_if(|it| due_us(it) <= now_us) else { break };
                lag.record(Some(now_us - due_us(&due)));
                crew.pay(due);
                group = next_group()?;
            }
            for tally in tally.iter().cycle().take(MAX_BURST) {
                let Some(due) = read.take_if(|it| it.due_us <= now_us) else { break };
                crew.read(tally, due);
                read = reads.next().transpose()?;
            }
            crew.flush();

            let next_call_us = group.as_deref().map(due_us);
            let next_call_us =
                next_call_us.map(|it| if room == 0 { it.max(now_us + 1) } else { it });
            let Some(next_us) = next_call_us.into_iter().chain(read.map(|it| it.due_us)).min()
            else {
                break;
            };
            if next_us > now_us {
                let wait = clock.instant(next_us).saturating_duration_since(Instant::now());
                thread::sleep(wait.min(LAST_WORDS).max(tick));
            }
        }
        Ok(lag)
    }
}

/// The payments of the next call, and their keys.
fn next_group(
    payments: &mut Peekable<Payments>,
    keys: &mut Keys,
    batch: usize,
) -> Result<Option<Vec<(Payment, Key)>>, FileError> {
    let Some(first) = payments.next().transpose()? else { return Ok(None) };
    let mut group = Vec::with_capacity(batch);
    group.push((first, keys.draw()));
    let is_near = |it: &Payment| it.due_us < first.due_us + BATCH_WAIT_US;
    while let Some(next) =
        payments.next_if(|it| group.len() < batch && it.as_ref().is_ok_and(is_near))
    {
        group.push((next?, keys.draw()));
    }
    Ok(Some(group))
}
