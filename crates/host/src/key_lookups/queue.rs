//! The lookups that wait for one lane.
//!
//! A bound on their number is none on their wait, since a disk can be of any speed. So the lane is
//! given only some at a time, and one whose turn is too long in coming is turned away.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_service::RequestId;

use super::LookedUp;
use crate::{Lane, effect::Outlet, history::Queries, job::Outcome};

/// The most lookups that the lane is given at once. Those cannot be taken back.
const MAX_RUNNING: usize = 64;
/// Lookups share a job, and so a wake-up, until it has about this many keys.
const JOB_KEYS: usize = 256;
/// How long a lookup waits for its turn.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Queue {
    pub(super) lane: Lane,
    waiting: VecDeque<Waiting>,
    running: usize,
}

struct Waiting {
    id: RequestId,
    weight: usize,
    expires: Moment,
    work: Box<dyn FnOnce() -> LookedUp + Send>,
}

impl Queue {
    pub(super) fn new(lane: Lane) -> Self {
        Self { lane, waiting: VecDeque::new(), running: 0 }
    }

    pub(super) fn push(
        &mut self,
        now: Moment,
        (id, weight): (RequestId, usize),
        work: impl FnOnce() -> LookedUp + Send + 'static,
    ) {
        let (expires, work) = (now + PATIENCE, Box::new(work));
        self.waiting.push_back(Waiting { id, weight, expires, work });
    }

    pub(super) fn handle_finished(&mut self, lane: Lane) {
        self.running -= usize::from(lane == self.lane);
    }

    /// Fills the lane, and gives the weight of the lookups that it has turned away.
    pub(super) fn advance(&mut self, outlet: &mut Outlet) -> usize {
        let (now, mut refused) = (outlet.now.moment, 0);
        while let Some(late) = self.waiting.pop_front_if(|it| it.expires <= now) {
            outlet.refuse(late.id, Queries::REFUSAL);
            refused += late.weight;
        }
        while self.running < MAX_RUNNING && !self.waiting.is_empty() {
            let (mut job, mut keys) = (Vec::new(), 0);
            while let Some(Waiting { work, weight, .. }) =
                self.waiting.pop_front_if(|_| keys < JOB_KEYS && self.running < MAX_RUNNING)
            {
                job.push(work);
                (keys, self.running) = (keys + weight, self.running + 1);
            }
            outlet.run(self.lane, |_| Outcome::LookedUp(job.into_iter().map(|it| it()).collect()));
        }
        refused
    }
}
