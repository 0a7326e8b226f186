//! The links to the members that the loop has asked anything.
//!
//! A statement is read by a client, and not by the loop. While the loop is sending frames to a shard,
//! the client's questions ride in those, which costs far less than a call for each.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_client::{Ask, Client, Error, Heard, Link, Shortcut};
use kedge_ledger::{NodeId, Seat, ShardId};
use kedge_service::{Reply, Request};
use kedge_teller::{Question, QuestionId, Teller};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    runtime,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot},
    time::Instant,
};

/// The most riders that are unanswered. More go by gRPC, so that they never fill a link.
const MAX_RIDERS: usize = 512;
/// How long a rider waits for a frame beyond a frugal teller's gap, before it is given one of its own.
const RIDER_PATIENCE: Duration = Duration::from_millis(10);
/// Frames are taken to be going to a member for this long after the last.
const RECENT: Duration = Duration::from_millis(250);
/// The loop's own questions never have so high an id.
const FIRST_RIDER_ID: u64 = 1 << 63;

type WayBack = (oneshot::Sender<Result<Reply, Error>>, OwnedSemaphorePermit);

pub(crate) struct Links {
    client: Client,
    runtimes: Vec<runtime::Handle>,
    hear: Arc<dyn Fn(NodeId, Heard) + Send + Sync>,
    /// Each with the time of the loop's last frame on it.
    open: BTreeMap<NodeId, (Link, Option<Instant>)>,
    pub(crate) riders: Arc<Riders>,
    waiting: BTreeMap<NodeId, (Instant, Vec<(u64, Ask)>)>,
    ways_back: FxHashMap<u64, WayBack>,
    next_rider_id: u64,
}

/// Where other threads leave their questions.
#[derive(Debug)]
pub(crate) struct Riders {
    /// The first member to read from, of each shard that frames go to, and until when that holds.
    firsts: Mutex<BTreeMap<ShardId, (Seat, Instant)>>,
    room: Arc<Semaphore>,
    new: Mutex<Vec<(NodeId, Request, WayBack)>>,
    pub(crate) has_new: Notify,
}

impl Links {
    pub(crate) fn new(
        client: Client,
        runtimes: Vec<runtime::Handle>,
        hear: impl Fn(NodeId, Heard) + Send + Sync + 'static,
    ) -> Self {
        let (open, waiting, ways_back, firsts, new, has_new) = Default::default();
        let room = Arc::new(Semaphore::new(MAX_RIDERS));
        let (hear, riders) = (Arc::new(hear), Arc::new(Riders { firsts, room, new, has_new }));
        Self {
            client,
            runtimes,
            hear,
            open,
            riders,
            waiting,
            ways_back,
            next_rider_id: FIRST_RIDER_ID,
        }
    }

    /// Batches are signed by the link's task.
    pub(crate) fn send(
        &mut self,
        now: Instant,
        node: NodeId,
        frame: Vec<(QuestionId, Question)>,
        hold: Duration,
    ) {
        let riders = self.waiting.remove(&node).into_iter().flat_map(|(_, riders)| riders);
        let own = frame.into_iter().map(|(QuestionId(id), question)| match question {
            Question::Read(request) => (id, Ask::Read(request)),
            Question::Submit(batch) if batch.is_relayed => (id, Ask::PassOn(batch.sign())),
            Question::Submit(batch) if batch.is_lazy => (id, Ask::SubmitLazily(batch.sign())),
            Question::Submit(batch) => (id, Ask::Submit(batch.sign())),
        });
        let (link, used_at) = self.link(node);
        link.send_with_hold(own.chain(riders), hold);
        *used_at = Some(now);
    }

    /// Connects to every member, so that no payment waits for a handshake.
    pub(crate) fn dial_all(&mut self) {
        for shard in self.client.known_roster().shards() {
            for seat in Seat::ALL {
                self.link(NodeId::Shard(shard, seat)).0.send(std::iter::empty());
            }
        }
    }

    /// Has the new riders wait for their frames.
    pub(crate) fn take_riders(&mut self, now: Instant, teller: &Teller) {
        for (node, request, way_back) in std::mem::take(&mut *self.riders.new.lock()) {
            self.next_rider_id += 1;
            self.ways_back.insert(self.next_rider_id, way_back);
            let (_, riders) = self
                .waiting
                .entry(node)
                .or_insert((now + teller.frugal_gap(node) + RIDER_PATIENCE, Vec::new()));
            riders.push((self.next_rider_id, Ask::Read(request)));
        }
    }

    /// Sends the riders that have waited in vain.
    pub(crate) fn send_overdue(&mut self, now: Instant, teller: &Teller) {
        for (node, (_, riders)) in Vec::from_iter(self.waiting.extract_if(.., |_, it| it.0 <= now))
        {
            self.link(node).0.send_with_hold(riders.into_iter(), teller.hold(node));
        }
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.waiting.values().map(|&(due, _)| due).min()
    }

    /// Passes a rider's answer on, and gives any other back.
    pub(crate) fn sort(
        &mut self,
        id: u64,
        answer: Result<Reply, Error>,
    ) -> Option<(QuestionId, Result<Reply, Error>)> {
        if id < FIRST_RIDER_ID {
            return Some((QuestionId(id), answer));
        }
        // A caller that has gone needs no answer.
        _ = self.ways_back.remove(&id)?.0.send(answer);
        None
    }

    /// Tells riders where frames are going.
    pub(crate) fn publish(&self, teller: &Teller) {
        let mut firsts = self.riders.firsts.lock();
        for (shard, seat) in teller.first_readers() {
            if let Some(&(_, Some(used_at))) = self.open.get(&NodeId::Shard(shard, seat)) {
                firsts.insert(shard, (seat, used_at + RECENT));
            }
        }
    }

    fn link(&mut self, node: NodeId) -> &mut (Link, Option<Instant>) {
        let runtime = &self.runtimes[self.open.len() % self.runtimes.len()];
        self.open.entry(node).or_insert_with(|| {
            let (hear, _within) = (self.hear.clone(), runtime.enter());
            (self.client.node(node).link(move |heard| hear(node, heard)), None)
        })
    }
}

impl Shortcut for Riders {
    fn first_seat(&self, shard: ShardId) -> Option<Seat> {
        let &(seat, until) = self.firsts.lock().get(&shard)?;
        (Instant::now() < until).then_some(seat)
    }

    fn ask(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Option<oneshot::Receiver<Result<Reply, Error>>> {
        let NodeId::Shard(shard, _) = node else { return None };
        self.first_seat(shard)?;
        let (room, (way_back, answer)) =
            (self.room.clone().try_acquire_owned().ok()?, oneshot::channel());
        let rider = (node, request.clone(), (way_back, room));
        self.new.lock().push(rider);
        self.has_new.notify_one();
        Some(answer)
    }
}
