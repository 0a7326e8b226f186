//! Clients' questions for the disk, which take turns.
//!
//! They are served in rounds. A round gives one step to every question that is waiting, and all its
//! steps share one view. So a short question waits for two rounds at most, whatever else is asked.
//! Tokens that can only read have a queue and a lane of their own, and so cannot delay or crowd out
//! what a payment needs: the outcome of an order that was sent again, or a bucket's home.
//!
//! A question that is refused for lack of what has been evicted goes on in a third queue, whose lane
//! alone waits for the object store.
//!
//! A bound on a queue's length is none on its wait, since a disk can be of any speed. So steps are handed
//! out a few at a time, and a question whose first is too long in coming is turned away.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_proof::Cpu;
use kedge_service::{Counter, Failure, Overload, Refusal, Reply, RequestId, Status};
use kedge_shard::View;

use super::{History, Search};
use crate::{Effect, Job, Lane, effect::Outlet, job::Outcome};

/// The most questions in one queue. More are refused.
const MAX_QUERIES: usize = 256;
/// The most steps that a lane is given at once. Those cannot be taken back.
const MAX_RUNNING: usize = 8;
/// The most questions that share the object store's lane. With more, none of them would end in time.
const MAX_STORED_ROUND: usize = 3;
/// How long a question waits for its first step. One that has begun keeps its turns.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a question keeps the object store's lane. By steps, one whose steps are short would get
/// far less than its share.
const STORED_TURN: Duration = Duration::from_millis(250);

/// What came of one step.
pub(crate) enum Stepped {
    Answered(Result<Reply, Failure>),
    Unfinished(Search),
    /// The disk has no answer, and the object store may have.
    NeedsStore(Search),
}

pub(crate) struct Queries {
    history: Arc<History>,
    payers: Queue,
    readers: Queue,
    stored: Queue,
    /// The history that the third queue reads.
    reaching_store: Arc<History>,
}

struct Question {
    id: RequestId,
    search: Search,
    /// When it is turned away, unless it has begun.
    expires: Option<Moment>,
}

#[derive(Default)]
struct Queue {
    /// The questions of the next round.
    waiting: Vec<Question>,
    /// Those of the present round whose steps have not been handed out, and the view that they share.
    round: VecDeque<Question>,
    view: Option<Arc<View>>,
    /// The questions whose steps have been handed out, and have yet to end.
    running: Vec<RequestId>,
    /// The question that has the object store's lane, and when its turn ends.
    turn: Option<(RequestId, Moment)>,
}

impl Queue {
    fn len(&self) -> usize {
        self.waiting.len() + self.round.len() + self.running.len()
    }

    /// While there is no `view`, the questions that need one are left for a later round. So are
    /// those that have not begun, once the round has `most`.
    fn begin_round(&mut self, view: impl Fn() -> Option<View>, most: usize) {
        let needs_view = self.waiting.iter().any(|it| it.search.needs_view());
        self.view = needs_view.then(view).flatten().map(Arc::new);
        let begun = self.waiting.iter().filter(|it| it.expires.is_none()).count();
        let mut places = begun..most;
        let can_run = |it: &mut Question| {
            (self.view.is_some() || !it.search.needs_view())
                && (it.expires.is_none() || places.next().is_some())
        };
        self.round.extend(self.waiting.extract_if(.., can_run));
    }

    fn turn_away_expired(&mut self, outlet: &mut Outlet, history: &History) {
        let now = outlet.now.moment;
        let mut stays = |it: &Question| {
            let has_expired = it.expires.is_some_and(|at| at <= now);
            if has_expired {
                outlet.answer(it.id, without_the_disk(history, &it.search));
            }
            !has_expired
        };
        self.round.retain(&mut stays);
        self.waiting.retain(&mut stays);
    }

    fn hand_out(&mut self, outlet: &mut Outlet, lane: Lane, history: &Arc<History>) {
        // A step that waits for the store can take seconds.
        let most_running = if history.reaches_store { 1 } else { MAX_RUNNING };
        while self.running.len() < most_running
            && let Some(Question { id, mut search, .. }) = self.round.pop_front()
        {
            let (history, view) = (history.clone(), self.view.clone());
            let work = Box::new(move |_: &mut dyn Cpu| {
                let stepped = match search.step(&history, view.as_deref()).transpose() {
                    Some(Err(Refusal::HistoryIncomplete))
                        if history.needs_store() && !history.reaches_store =>
                    {
                        Stepped::NeedsStore(search)
                    }
                    Some(answer) => Stepped::Answered(answer.map_err(Into::into)),
                    None => Stepped::Unfinished(search),
                };
                Outcome::Queried(id, stepped)
            });
            self.running.push(id);
            if lane == Lane::StoreQuery && self.turn.is_none_or(|(holder, _)| holder != id) {
                self.turn = Some((id, outlet.now.moment + STORED_TURN));
            }
            outlet.emit(Effect::Job(Job { lane, request: Some(id), is_brief: false, work }));
        }
        if self.round.is_empty() && self.turn.is_none() {
            self.view = None;
        }
    }
}

/// A submission that waits for old outcomes may have had new orders applied, so it is never refused.
fn without_the_disk(history: &History, search: &Search) -> Result<Reply, Refusal> {
    match search {
        Search::Recall(recall, _) => history.recall_kept(recall).0.or(Err(Queries::REFUSAL)),
        Search::Query(_) | Search::Arrivals(_) | Search::Probes(_) | Search::Cut(_) => {
            Err(Queries::REFUSAL)
        }
    }
}

impl Queries {
    pub(crate) const REFUSAL: Refusal =
        Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::from_millis(100) };

    pub(crate) fn new(history: Arc<History>) -> Self {
        let (payers, readers, stored) = Default::default();
        let reaching_store = history.reaching_store().into();
        Self { history, payers, readers, stored, reaching_store }
    }

    pub(crate) fn has_room_for(&self, id: RequestId) -> bool {
        let queue = if id.is_of_reader() { &self.readers } else { &self.payers };
        queue.len() < MAX_QUERIES
    }

    pub(crate) fn push(&mut self, outlet: &mut Outlet, id: RequestId, search: Search) {
        if !self.has_room_for(id) {
            return outlet.refuse(id, Self::REFUSAL);
        }
        let expires = Some(outlet.now.moment + PATIENCE);
        self.queue_of(id).waiting.push(Question { id, search, expires });
    }

    /// Begins a round in each lane that is idle, and goes on with those that are under way.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet, view: impl Fn() -> Option<View>) {
        for (lane, queue, history) in [
            (Lane::Query, &mut self.payers, &self.history),
            (Lane::ReaderQuery, &mut self.readers, &self.history),
            (Lane::StoreQuery, &mut self.stored, &self.reaching_store),
        ] {
            queue.turn_away_expired(outlet, history);
            if queue.running.is_empty() && queue.round.is_empty() {
                let most = if history.reaches_store { MAX_STORED_ROUND } else { MAX_QUERIES };
                queue.begin_round(&view, most);
            }
            queue.hand_out(outlet, lane, history);
        }
    }

    pub(crate) fn handle_stepped(&mut self, outlet: &mut Outlet, id: RequestId, stepped: Stepped) {
        let queue =
            if self.stored.running.contains(&id) { &mut self.stored } else { self.queue_of(id) };
        queue.running.retain(|it| *it != id);
        let turn = queue.turn.take();
        match stepped {
            Stepped::Answered(answer) => outlet.answer(id, answer),
            Stepped::Unfinished(search) if turn.is_some_and(|(_, end)| outlet.now.moment < end) => {
                queue.turn = turn;
                queue.round.push_front(Question { id, search, expires: None });
            }
            Stepped::Unfinished(search) => {
                queue.waiting.push(Question { id, search, expires: None })
            }
            Stepped::NeedsStore(_) if self.stored.len() >= MAX_QUERIES => {
                outlet.refuse(id, Self::REFUSAL)
            }
            Stepped::NeedsStore(search) => {
                let expires = Some(outlet.now.moment + PATIENCE);
                // The newest begins first. In order of arrival, a busy lane would have each
                // question use up its patience before it began a walk of many seconds.
                self.stored.waiting.insert(0, Question { id, search, expires })
            }
        }
    }

    pub(crate) fn report(&self, status: &mut Status) {
        for (name, queue) in [("queries", &self.payers), ("queries.readers", &self.readers)] {
            status.gauges.set(name, queue.len() as u64, MAX_QUERIES as u64);
        }
        if self.history.shelf().is_some() {
            status.gauges.set("queries.stored", self.stored.len() as u64, MAX_QUERIES as u64);
        }
        status.counters.add(Counter::BlocksRead, self.history.blocks_read());
    }

    fn queue_of(&mut self, id: RequestId) -> &mut Queue {
        if id.is_of_reader() { &mut self.readers } else { &mut self.payers }
    }
}
