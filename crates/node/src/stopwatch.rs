//! Times the orders that this node acknowledges. It reads no clock beyond what the core has read.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Decline, Height, Place, Record, Unused};
use kedge_service::{Answer, BatchAnswer, Counter, Fate, Status, Waits};
use kedge_shard::Chain;

use crate::step_timer::StepTimer;

/// Orders of one block that arrive this close together share one entry until they are final.
const GRAIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Stopwatch {
    waits: Waits,
    pub(crate) steps: StepTimer,
    newest: Place,
    /// The limits on unanchored work bound it.
    unanchored: VecDeque<Group>,
    declined_busy: u64,
    repeated: u64,
    stale: u64,
}

struct Group {
    height: Height,
    arrived: Moment,
    orders: u64,
}

impl Stopwatch {
    pub(crate) fn acknowledge(&mut self, arrived: Moment, now: Moment, answers: &[Answer]) {
        let mut orders = 0;
        for answer in answers {
            let Answer::Recorded(recorded) = answer else { continue };
            if recorded.anchored.is_none() && self.start(arrived, recorded.place) {
                orders += 1;
                if let Record::Declined(_, Decline::DestinationBusy) = recorded.record {
                    self.declined_busy += 1;
                }
            }
        }
        self.waits.acknowledged.record(now.since(arrived), orders);
    }

    /// A keyed request counts as one order, however many legs it has.
    pub(crate) fn acknowledge_batch(&mut self, arrived: Moment, now: Moment, answer: &BatchAnswer) {
        let mut requests = 0;
        for fate in answer.ran.iter().flat_map(|ran| &ran.fates) {
            match fate {
                Fate::Used { row, .. } => requests += u64::from(self.start(arrived, row.place)),
                Fate::Unused(Unused::Busy) => self.declined_busy += 1,
                Fate::Unused(Unused::Repeated) => self.repeated += 1,
                Fate::Unused(Unused::Stale) => self.stale += 1,
                Fate::Unused(_) => {}
            }
        }
        self.waits.acknowledged.record(now.since(arrived), requests);
    }

    /// Begins the wait for finality, and tells whether the record at `place` is new. Records are
    /// acknowledged in the order of their places, so one that goes back is a repeat.
    fn start(&mut self, arrived: Moment, place: Place) -> bool {
        if place <= self.newest {
            return false;
        }
        self.newest = place;
        match self.unanchored.back_mut() {
            Some(last) if last.height == place.height && arrived < last.arrived + GRAIN => {
                last.orders += 1;
            }
            _ => self.unanchored.push_back(Group { height: place.height, arrived, orders: 1 }),
        }
        true
    }

    /// Notes the seals, anchors and credits that have executed since it last looked.
    pub(crate) fn observe(&mut self, chain: &Chain, now: Moment) {
        let (before, sealed) = (self.steps.sealed(), chain.sealed());
        if sealed > before {
            let groups =
                self.unanchored.iter().filter(|it| before < it.height && it.height <= sealed);
            groups.for_each(|it| self.steps.times.sealing.record(now.since(it.arrived), it.orders));
        }
        self.steps.note_heights(sealed, chain.finality().height, now);
        self.steps.note_credits(|source| chain.books().channel(source).received.count, now);
    }

    pub(crate) fn finalize(&mut self, height: Height, now: Moment) {
        while let Some(group) = self.unanchored.pop_front_if(|group| group.height <= height) {
            self.waits.finality.record(now.since(group.arrived), group.orders);
        }
    }

    pub(crate) fn report(&self, status: &mut Status) {
        status.waits = Waits { steps: self.steps.times, ..self.waits };
        status.counters.add(Counter::DeclinedBusy, self.declined_busy);
        status.counters.add(Counter::RequestsRepeated, self.repeated);
        status.counters.add(Counter::RequestsStale, self.stale);
    }
}
