//! What the gateway needs from the node behind it.

use std::{sync::Arc, time::Instant};

use kedge_service::{Failure, Finality, Reply, Request};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

use crate::{checker::Echo, link::Mailbox, room::Lease, tokens::Caller};

/// The node behind a gateway.
pub trait Backend: Send + Sync + 'static {
    /// Queues `calls` for the host, in order and after those of every `ask` that has returned.
    ///
    /// It must not block. Its queue needs no limit of its own, because the gateway bounds the
    /// calls that are unanswered.
    fn ask(&self, calls: Vec<Call>);

    /// How many more orders it should be given now. The rest wait in the gateway, where tokens take
    /// turns. A node that refuses all orders still has room for them, so that it can say why.
    fn room(&self) -> u64 {
        u64::MAX
    }

    /// The next time at which it has a use for requests, if it works in rounds. Tellers' requests are
    /// left in their sockets until then, so it must be no more than some milliseconds away.
    fn next_intake(&self) -> Option<Instant> {
        None
    }

    /// When its log has a round, if it is a busy leader. That may just have passed.
    fn round_at(&self) -> Option<Instant> {
        None
    }

    /// How many threads may check signatures at once, when one cannot keep up.
    fn signature_threads(&self) -> usize {
        1
    }

    /// How far this node's shard is final. A node that is in no shard leaves it at the default.
    fn finality(&self) -> watch::Receiver<Finality>;

    /// Whether the node has caught up. The health service reports it.
    fn ready(&self) -> watch::Receiver<bool>;

    /// Whether the node's committee is known to carry on without it.
    fn is_safe_to_stop(&self) -> bool {
        false
    }

    /// Whether the node's seat has gone to a later machine, so that it will never be ready again.
    fn is_replaced(&self) -> bool {
        false
    }
}

/// A request, and the way back for its answer.
#[derive(Debug)]
pub struct Call {
    /// What is asked. A submission has had its signature checked, and is sound.
    pub request: Request,
    /// Where the answer goes.
    pub responder: Responder,
}

/// Takes one answer, on any thread and without blocking. Dropping it answers [`Failure::Unknown`].
#[derive(Debug)]
pub struct Responder {
    way_back: Option<WayBack>,
    /// Where it is sent with its answer, if that is given among [`Answers`].
    hub: Option<Arc<Mailbox>>,
    /// The request's share of the node's limit, given back with the answer.
    room: Option<Lease>,
    /// The same for its token's reads. A caller that hangs up does not get it back any sooner.
    turn: Option<Arc<OwnedSemaphorePermit>>,
    echo: Option<Arc<Echo>>,
    is_of_reader: bool,
    /// Its id on a stream that many callers share, and those whose callers have gone.
    on_stream: Option<(u64, Abandoned)>,
}

#[derive(Debug)]
enum WayBack {
    Tagged(u64, mpsc::UnboundedSender<Answered>),
    Once(oneshot::Sender<Result<Reply, Failure>>),
}

/// The answers that a backend gives in one go. Those for tellers' links are passed on together when this
/// is dropped, so that they share their frames and one wake-up.
#[derive(Debug, Default)]
pub struct Answers {
    gathered: Vec<(Responder, Result<Reply, Failure>)>,
    hub: Option<Arc<Mailbox>>,
}

impl Answers {
    /// As [`Responder::answer`].
    pub fn give(&mut self, mut responder: Responder, answer: Result<Reply, Failure>) {
        let Some(hub) = responder.hub.take() else { return responder.answer(answer) };
        self.hub = Some(hub);
        self.gathered.push((responder, answer));
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        let gathered = std::mem::take(&mut self.gathered);
        match self.hub.take() {
            Some(hub) => hub.post(Self { gathered, hub: None }),
            None => gathered.into_iter().for_each(|(responder, answer)| responder.answer(answer)),
        }
    }
}

/// The ids of one stream's submissions that nobody waits for.
pub(crate) type Abandoned = Arc<parking_lot::Mutex<std::collections::BTreeSet<u64>>>;

/// An answer, with the tag that its asker chose.
pub type Answered = (u64, Result<Reply, Failure>);

impl Responder {
    /// A responder that sends its answer, with `tag`, down `way_back`.
    pub fn new(tag: u64, way_back: mpsc::UnboundedSender<Answered>) -> Self {
        Self::by(WayBack::Tagged(tag, way_back))
    }

    pub(crate) fn once() -> (Self, oneshot::Receiver<Result<Reply, Failure>>) {
        let (way_back, answer) = oneshot::channel();
        (Self::by(WayBack::Once(way_back)), answer)
    }

    fn by(way_back: WayBack) -> Self {
        Self {
            way_back: Some(way_back),
            hub: None,
            room: None,
            turn: None,
            echo: None,
            is_of_reader: false,
            on_stream: None,
        }
    }

    /// Whether the asker's token can only read. Such a request must not hold up any other.
    pub fn is_of_reader(&self) -> bool {
        self.is_of_reader
    }

    /// Whether the asker has hung up, or its deadline has passed, so that nobody would get an answer.
    pub fn is_abandoned(&self) -> bool {
        let is_closed = match &self.way_back {
            Some(WayBack::Tagged(_, way_back)) => way_back.is_closed(),
            Some(WayBack::Once(way_back)) => way_back.is_closed(),
            None => true,
        };
        is_closed || self.on_stream.as_ref().is_some_and(|(id, gone)| gone.lock().contains(id))
    }

    pub(crate) fn by_way_of(mut self, hub: &Arc<Mailbox>) -> Self {
        self.hub = Some(hub.clone());
        self
    }

    pub(crate) fn on_stream(mut self, id: u64, abandoned: Abandoned) -> Self {
        self.on_stream = Some((id, abandoned));
        self
    }

    pub(crate) fn for_caller(mut self, caller: &Caller) -> Self {
        self.is_of_reader = caller.is_reader();
        self
    }

    pub(crate) fn holding(mut self, room: Lease) -> Self {
        self.room = Some(room);
        self
    }

    pub(crate) fn in_turn(mut self, turn: impl Into<Arc<OwnedSemaphorePermit>>) -> Self {
        self.turn = Some(turn.into());
        self
    }

    pub(crate) fn telling(mut self, echo: Arc<Echo>) -> Self {
        self.echo = Some(echo);
        self
    }

    /// Gives the answer.
    pub fn answer(mut self, answer: Result<Reply, Failure>) {
        self.send(answer);
    }

    fn send(&mut self, answer: Result<Reply, Failure>) {
        (self.room, self.turn) = (None, None);
        if let (Some(echo), Err(Failure::Refused(refusal))) = (&self.echo, &answer) {
            echo.hear(*refusal);
        }
        // An asker that has gone needs no answer.
        match self.way_back.take() {
            Some(WayBack::Tagged(tag, way_back)) => drop(way_back.send((tag, answer))),
            Some(WayBack::Once(way_back)) => drop(way_back.send(answer)),
            None => {}
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.send(Err(Failure::Unknown));
    }
}
