//! Copying the keys of lost blocks from colleagues' indexes, where they may have outlasted the blocks.
//!
//! No root covers such rows. They count once two colleagues have sent the same, just as a teller takes
//! two members' word for a key.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{SEATS, Seat};
use kedge_wire::CatchUp;

use crate::{effect::Outlet, history::History};

/// How long colleagues get to answer, and the pause before blocks that none supplied are tried again.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct KeyCopier {
    /// The blocks that were last asked for. An answer counts however late it is.
    asked: Option<RangeInclusive<u64>>,
    answers: [Option<Vec<Bytes>>; SEATS],
    is_waiting: bool,
    until: Moment,
    /// This lap goes on from here.
    from: u64,
    /// The blocks up to here have been asked for in vain, or need no asking.
    tried: u64,
}

impl KeyCopier {
    /// Whether the colleagues have been asked for all keys up to block `top` that this member lacks.
    pub(super) fn has_tried(&self, history: &History, top: u64) -> bool {
        history.keys_to_copy(self.tried.saturating_add(1)..=top).is_none()
    }

    pub(super) fn handle_keys(&mut self, from: Seat, first: u64, mut blocks: Vec<Bytes>) {
        if let Some(asked) = self.asked.clone().filter(|it| *it.start() == first) {
            blocks.truncate(asked.count());
            self.answers[from.index()] = Some(blocks);
        }
    }

    /// Gives the rows that two colleagues agree on, each with its block. With none, it asks if that is due.
    pub(super) fn poll(
        &mut self,
        outlet: &mut Outlet,
        history: &History,
        top: u64,
    ) -> Vec<(u64, Bytes)> {
        let (now, agreed) = (outlet.now.moment, self.agreed());
        if !agreed.is_empty() {
            *self = Self { from: self.from, tried: self.tried, ..Self::default() };
            return agreed;
        }
        let have_all_answered = self.answers.iter().flatten().count() == SEATS - 1;
        if self.is_waiting && (have_all_answered || now >= self.until) {
            let last = self.asked.as_ref().map_or(0, |it| *it.end());
            (self.is_waiting, self.until) = (false, now);
            (self.from, self.tried) = (last.saturating_add(1), self.tried.max(last));
        }
        if now < self.until {
            return agreed;
        }
        match history.keys_to_copy(self.from..=top) {
            Some(blocks) => self.ask(outlet, blocks),
            None if self.from > 0 => (self.from, self.until) = (0, now + PAUSE),
            None => {}
        }
        agreed
    }

    fn ask(&mut self, outlet: &mut Outlet, blocks: RangeInclusive<u64>) {
        for seat in outlet.node.seat().into_iter().flat_map(Seat::others) {
            outlet.tell(seat, CatchUp::WantKeys { first: *blocks.start(), last: *blocks.end() });
        }
        (self.asked, self.answers) = (Some(blocks), Default::default());
        (self.is_waiting, self.until) = (true, outlet.now.moment + PATIENCE);
    }

    fn agreed(&self) -> Vec<(u64, Bytes)> {
        let of = |(nth, height): (usize, u64)| {
            let sent = self.answers.iter().flatten().filter_map(|it| it.get(nth));
            let twice =
                sent.clone().find(|&rows| sent.clone().filter(|&it| it == rows).count() > 1);
            Some((height, twice?.clone()))
        };
        self.asked.clone().into_iter().flatten().enumerate().map_while(of).collect()
    }
}
