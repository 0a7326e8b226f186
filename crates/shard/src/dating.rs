//! How a leader keeps its shard's [time](Chain::time), which dates records and never goes back.
//!
//! Every member dates a piece's records by the later of the piece's own time and the shard's. So a
//! period is closed for good once the shard's time has reached its end. Payments take it there. This
//! file has what else does: a reader of an idle shard, and a bucket that comes from another shard.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{HandOver, Seat, ShardId, Timestamp};
use kedge_service::Refusal;
use kedge_wire::Moving;

use crate::{Chain, Entry, context::Context, leader::Log, settings::millis};

/// The median of sound clocks goes back by no more than a round trip, which is less than this.
const TOLERANCE: Duration = millis(2000);
/// The rest before a source's members are asked for their time again.
const REPEAT: Duration = millis(200);

#[derive(Default)]
pub(crate) struct Dating {
    /// The median of the committee's clocks, as last told.
    wall: Timestamp,
    /// Whether a reader waits for the shard's time to reach the clocks'.
    is_awaited: bool,
    /// Whether the operator has said that the clocks are right.
    may_rewind: bool,
    last_entry: LogIndex,
}

impl Dating {
    pub(crate) fn advance(&mut self, chain: &Chain, log: &mut Log) {
        self.wall = log.wall;
        let is_awaited = std::mem::take(&mut self.is_awaited);
        let may_rewind = std::mem::take(&mut self.may_rewind);
        if self.last_entry > chain.applied().index {
            return;
        }
        let entry = match chain.time() {
            // Nothing needs keeping yet, and so this leads to no block.
            None if chain.closed().0 == 0 => Entry::Reached(Timestamp(0)),
            None => Entry::Reached(self.wall),
            Some(_) if may_rewind && self.lead(chain).is_some() => Entry::Rewound(self.wall),
            Some(time) if is_awaited && time < self.wall => Entry::Reached(self.wall),
            Some(_) => return,
        };
        // The log takes neither entry until the ledger's level allows it.
        self.last_entry = log.propose(entry).unwrap_or_default();
    }

    /// Closes every period that has ended by the clocks.
    pub(crate) fn close_periods(&mut self) {
        self.is_awaited = true;
    }

    /// Takes the operator's word that the clocks are right. The caller repeats it until it succeeds.
    pub(crate) fn accept_clocks(&mut self, chain: &Chain) -> Result<(), Refusal> {
        self.may_rewind = self.lead(chain).is_some();
        if self.may_rewind { Err(Refusal::NotYet) } else { Ok(()) }
    }

    pub(crate) fn alarm(&self, context: &Context, chain: &Chain) -> Option<String> {
        let (lead_s, shard) = (self.lead(chain)?.as_secs(), context.shard);
        Some(format!(
            "the time of statements is {lead_s} s ahead of this committee's clocks, so all new \
             records get that time. If the clocks are slow, set them. If they were fast and are \
             right again, wait, or run `kedge accept-clocks {shard}`"
        ))
    }

    /// How far the shard's time is ahead of the clocks, if that shows that they are or were wrong.
    fn lead(&self, chain: &Chain) -> Option<Duration> {
        let lead = Duration::from_micros(chain.time()?.0.saturating_sub(self.wall.0));
        (lead > TOLERANCE).then_some(lead)
    }
}

/// What the members of a bucket's old shard say their time is, once the bucket has left. It is adopted
/// no earlier, or it would gain lines in a period that was closed there.
#[derive(Default)]
pub(crate) struct SourceTime {
    answers: BTreeMap<Seat, Timestamp>,
    ask_at: Moment,
    last_entry: LogIndex,
}

impl SourceTime {
    pub(crate) fn hear(&mut self, seat: Seat, time: Timestamp) {
        self.answers.entry(seat).or_insert(time);
    }

    pub(crate) fn is_reached(&self, chain: &Chain) -> bool {
        chain.time().is_none_or(|own| self.earliest().is_some_and(|theirs| theirs <= own))
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        (source, hand_over): (ShardId, HandOver),
        log: &mut Log,
    ) {
        if self.is_reached(chain) || self.last_entry > chain.applied().index {
            return;
        }
        // One liar must not put another shard's time into the future.
        match self.earliest().filter(|&time| time <= log.wall || self.answers.len() > 1) {
            Some(time) => self.last_entry = log.propose(Entry::Reached(time)).unwrap_or_default(),
            None if context.now >= self.ask_at => {
                self.ask_at = context.now + REPEAT;
                context.tell_shard(source, &Moving::WantTime(hand_over));
            }
            None => {}
        }
    }

    fn earliest(&self) -> Option<Timestamp> {
        self.answers.values().min().copied()
    }
}

#[cfg(test)]
#[path = "dating_tests.rs"]
mod tests;
