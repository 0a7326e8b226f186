//! Times the orders that this node acknowledges. It reads no clock beyond what the core has read.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Decline, Height, Place, Record};
use kedge_service::{Answer, Counter, Status, Waits};

/// Orders of one block that arrive this close together share one entry until they are final.
const GRAIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Stopwatch {
    waits: Waits,
    newest: Place,
    /// The limits on unanchored work bound it.
    unanchored: VecDeque<Group>,
    declined_busy: u64,
}

struct Group {
    height: Height,
    arrived: Moment,
    orders: u64,
}

impl Stopwatch {
    /// Orders are acknowledged in the order of their places, so one that goes back is a repeat.
    pub(crate) fn acknowledge(&mut self, arrived: Moment, now: Moment, answers: &[Answer]) {
        let mut orders = 0;
        for answer in answers {
            let Answer::Recorded(recorded) = answer else { continue };
            if recorded.anchored.is_some() || recorded.place <= self.newest {
                continue;
            }
            self.newest = recorded.place;
            orders += 1;
            if let Record::Declined(_, Decline::DestinationBusy) = recorded.record {
                self.declined_busy += 1;
            }
            let height = recorded.place.height;
            match self.unanchored.back_mut() {
                Some(last) if last.height == height && arrived < last.arrived + GRAIN => {
                    last.orders += 1;
                }
                _ => self.unanchored.push_back(Group { height, arrived, orders: 1 }),
            }
        }
        self.waits.acknowledged.record(now.since(arrived), orders);
    }

    pub(crate) fn finalize(&mut self, height: Height, now: Moment) {
        while let Some(group) = self.unanchored.pop_front_if(|group| group.height <= height) {
            self.waits.finality.record(now.since(group.arrived), group.orders);
        }
    }

    pub(crate) fn report(&self, status: &mut Status) {
        status.waits = self.waits;
        status.counters.add(Counter::DeclinedBusy, self.declined_busy);
    }
}
