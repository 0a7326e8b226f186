//! Clients' questions for the disk, which take turns.
//!
//! They are served in rounds. A round gives one step to every question that is waiting, and all its
//! steps share one view. So a short question waits for two rounds at most, whatever else is asked.
//! Tokens that can only read have a queue and a lane of their own, and so cannot delay or crowd out
//! what a payment needs: the outcome of an order that was sent again, or a bucket's home.

use std::{sync::Arc, time::Duration};

use kedge_proof::Cpu;
use kedge_service::{Counter, Failure, Overload, Refusal, Reply, RequestId, Status};
use kedge_shard::View;

use crate::{
    Effect, Job, Lane,
    effect::Outlet,
    history::{History, Search},
    job::Outcome,
};

/// The most questions in one queue. More are refused.
const MAX_QUERIES: usize = 256;

/// What came of one step.
pub(crate) enum Stepped {
    Answered(Result<Reply, Failure>),
    Unfinished(Search),
}

pub(crate) struct Queries {
    history: Arc<History>,
    payers: Queue,
    readers: Queue,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<(RequestId, Search)>,
    /// How many steps of the present round have yet to end.
    running: usize,
}

impl Queue {
    fn len(&self) -> usize {
        self.waiting.len() + self.running
    }
}

impl Queries {
    pub(crate) const REFUSAL: Refusal =
        Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::from_millis(100) };

    pub(crate) fn new(history: Arc<History>) -> Self {
        Self { history, payers: Queue::default(), readers: Queue::default() }
    }

    pub(crate) fn has_room_for(&self, id: RequestId) -> bool {
        let queue = if id.is_of_reader() { &self.readers } else { &self.payers };
        queue.len() < MAX_QUERIES
    }

    pub(crate) fn push(&mut self, outlet: &mut Outlet, id: RequestId, search: Search) {
        if !self.has_room_for(id) {
            return outlet.refuse(id, Self::REFUSAL);
        }
        self.queue_of(id).waiting.push((id, search));
    }

    /// Begins a round in each lane that is idle. While there is no `view`, those that need one wait.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet, view: impl Fn() -> Option<View>) {
        let lanes = [(Lane::Query, &mut self.payers), (Lane::ReaderQuery, &mut self.readers)];
        for (lane, queue) in lanes.into_iter().filter(|(_, queue)| queue.running == 0) {
            let needs_view = queue.waiting.iter().any(|(_, search)| search.needs_view());
            let view = needs_view.then(&view).flatten().map(Arc::new);
            let can_run = |(_, search): &mut (_, Search)| view.is_some() || !search.needs_view();
            for (id, mut search) in queue.waiting.extract_if(.., can_run) {
                let (history, view) = (self.history.clone(), view.clone());
                let work = Box::new(move |_: &mut dyn Cpu| {
                    let stepped = match search.step(&history, view.as_deref()).transpose() {
                        Some(answer) => Stepped::Answered(answer.map_err(Into::into)),
                        None => Stepped::Unfinished(search),
                    };
                    Outcome::Queried(id, stepped)
                });
                queue.running += 1;
                outlet.emit(Effect::Job(Job { lane, request: Some(id), work }));
            }
        }
    }

    pub(crate) fn handle_stepped(&mut self, outlet: &mut Outlet, id: RequestId, stepped: Stepped) {
        let queue = self.queue_of(id);
        queue.running -= 1;
        match stepped {
            Stepped::Answered(answer) => outlet.answer(id, answer),
            Stepped::Unfinished(search) => queue.waiting.push((id, search)),
        }
    }

    pub(crate) fn report(&self, status: &mut Status) {
        for (name, queue) in [("queries", &self.payers), ("queries.readers", &self.readers)] {
            status.gauges.set(name, queue.len() as u64, MAX_QUERIES as u64);
        }
        status.counters.add(Counter::BlocksRead, self.history.blocks_read());
    }

    fn queue_of(&mut self, id: RequestId) -> &mut Queue {
        if id.is_of_reader() { &mut self.readers } else { &mut self.payers }
    }
}
