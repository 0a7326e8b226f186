//! Keeps one stream pointed at a shard's leader.
//!
//! Whenever there is reason to doubt the stream, all five members are asked at once, again and
//! again, whether they lead. So a dead or silent member delays nothing, and a new leader is found
//! within a few milliseconds of its election. The stream is kept meanwhile: leaving it makes the
//! outcome of all that is on it unknown, which a member that is merely slow should not cause.
//!
//! If the followers name a leader that this client cannot reach, the stream goes through one of
//! them. The search then goes on, and the stream goes straight again once the leader answers.

use std::{
    future::pending,
    time::{Duration, Instant},
};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use kedge_api::{Error, HEARTBEAT, proto};
use kedge_ledger::{Height, SEATS, Seat, ShardId};
use kedge_service::{Counter, Refusal, Status};
use tokio::{sync::mpsc, time::sleep};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{
    access::{Access, OUT_OF_REACH},
    member::Answers,
    network::Committee,
};

/// After this long with no heartbeat, or no answer to any submission, the search begins.
const SUSPICIOUS: Duration = HEARTBEAT.saturating_mul(3);
/// Or after this long with no finality and no delivery. A member that is cut off from its
/// colleagues, and not from its clients, still sends heartbeats.
const STAGNANT: Duration = Duration::from_secs(2);
/// After this long with no heartbeat, the stream is left even with nowhere else to go.
const DEAD: Duration = Duration::from_secs(4);
/// How long a member may take to say whether it leads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time between probes of one member for as long as an election may take, and after that.
const BRISK: Duration = Duration::from_millis(15);
const ELECTION: Duration = Duration::from_secs(2);
const LEISURELY: Duration = Duration::from_millis(100);

pub(super) struct Leader {
    access: Access,
    committee: Committee,
    session: Option<Session>,
    search: Option<BoxStream<'static, (Seat, Result<Status, Error>)>>,
    /// When each member last answered a probe, or else when the search began.
    probed_at: [Instant; SEATS],
    /// Why the search has found nobody yet.
    obstacle: Error,
    /// The members that have said in this search that they need an operator.
    stuck: [bool; SEATS],
    /// Who would not open the last stream, and why. It holds while that member knows of a leader.
    refusal: Option<(Seat, Error)>,
    /// A stream that broke is not opened again at once, in case it always will.
    resting_until: Instant,
}

struct Session {
    seat: Seat,
    /// The follower that it goes through, if it does not go straight to the leader.
    relay: Option<Seat>,
    term: u64,
    asks: mpsc::UnboundedSender<proto::Asks>,
    answers: Answers,
    /// Nothing is sent until the member has spoken, so failing to connect is never an attempt.
    has_spoken: bool,
    /// It has denied that it leads, and has not said otherwise since.
    is_doubted: bool,
    await_height: Height,
    heard_at: Instant,
    answered_at: Instant,
    advanced_at: Instant,
}

/// What the route is waiting for.
#[derive(Clone, Copy)]
pub(super) struct Waits {
    pub(super) for_anything: bool,
    pub(super) for_answers: bool,
    pub(super) for_deliveries: bool,
    pub(super) final_height: Height,
}

pub(super) enum News {
    Answers(proto::Answers),
    /// Some member says that the shard is final up to here.
    Final {
        height: Height,
        rebuilds: u64,
    },
    /// The stream is gone, and maybe another has taken its place.
    Lost,
    /// The token opens nothing, or cannot pay.
    Barred(Error),
    Nothing,
}

impl From<&Status> for News {
    fn from(status: &Status) -> Self {
        Self::Final {
            height: status.anchored,
            rebuilds: status.counters.get(Counter::RebuiltInEdition),
        }
    }
}

impl Leader {
    pub(super) fn new(access: Access, shard: ShardId) -> Self {
        let committee = Committee::Shard(shard);
        let (obstacle, resting_until) = (committee.silent(), Instant::now());
        let probed_at = [resting_until; SEATS];
        Self {
            access,
            committee,
            session: None,
            search: None,
            probed_at,
            obstacle,
            stuck: [false; SEATS],
            refusal: None,
            resting_until,
        }
    }

    /// Waits for something to happen. Dropping the future loses nothing.
    pub(super) async fn news(&mut self) -> News {
        let answers = self.session.as_mut().map(|session| &mut session.answers);
        tokio::select! {
            biased;
            message = next(answers) => self.heard(message),
            Some((seat, status)) = next(self.search.as_mut()) => self.probed(seat, status),
        }
    }

    /// Why nothing can be sent, if that is so.
    pub(super) fn obstacle(&self, now: Instant) -> Option<&Error> {
        let is_usable = |it: &Session| {
            it.has_spoken && !it.is_doubted && now.duration_since(it.heard_at) < SUSPICIOUS
        };
        (!self.session.as_ref().is_some_and(is_usable))
            .then_some(self.refusal.as_ref().map_or(&self.obstacle, |(_, error)| error))
    }

    /// The last block whose finality the member has been asked to report.
    pub(super) fn await_height(&self) -> Height {
        self.session.as_ref().map_or(Height(0), |session| session.await_height)
    }

    pub(super) fn send(&mut self, asks: proto::Asks) {
        self.access.look_out();
        if let Some(session) = &mut self.session {
            session.await_height = session.await_height.max(Height(asks.await_height));
            // If the stream has broken, its answers are about to say so.
            let _ = session.asks.send(asks);
        }
    }

    pub(super) fn doubt(&mut self) {
        self.session.iter_mut().for_each(|session| session.is_doubted = true);
    }

    /// A submission has been answered.
    pub(super) fn answered(&mut self, now: Instant) {
        self.session.iter_mut().for_each(|session| session.answered_at = now);
    }

    /// Finality has risen, or a receipt has arrived.
    pub(super) fn advanced(&mut self, now: Instant) {
        self.session.iter_mut().for_each(|session| session.advanced_at = now);
    }

    pub(super) fn close(&mut self) {
        (self.session, self.search, self.refusal) = (None, None, None);
    }

    /// Starts or stops the search. Call it before each send. Gives whether the stream was left.
    pub(super) fn review(&mut self, now: Instant, waits: Waits) -> bool {
        let is_sound = self.session.as_mut().is_some_and(|session| session.review(now, waits));
        if is_sound || !waits.for_anything {
            self.search = None;
        } else if self.search.is_none() {
            (self.obstacle, self.probed_at) = (self.committee.silent(), [now; SEATS]);
            self.stuck = [false; SEATS];
            self.search = Some(stream::select_all(Seat::ALL.map(|seat| self.probes(seat))).boxed());
        }
        let dead = self.session.take_if(|session| now.duration_since(session.heard_at) >= DEAD);
        let peer = dead.map(|it| self.committee.member(it.relay.unwrap_or(it.seat)));
        peer.inspect(|&peer| self.access.network.forget(self.access.tier, peer)).is_some()
    }

    fn heard(&mut self, message: Option<Result<proto::Answers, Error>>) -> News {
        let now = Instant::now();
        let error = match (message, &mut self.session) {
            (Some(Ok(answers)), Some(session)) => {
                (session.has_spoken, session.heard_at, self.refusal) = (true, now, None);
                return News::Answers(answers);
            }
            (message, _) => message.and_then(Result::err),
        };
        let unopened = self.session.take().filter(|session| !session.has_spoken);
        self.resting_until = now + BRISK;
        // Not even the follower that names this leader can reach it.
        if unopened.as_ref().is_some_and(|session| session.relay.is_some()) {
            self.obstacle = Refusal::NoMajority.into();
        }
        self.refusal = match unopened.map(|it| it.relay.unwrap_or(it.seat)).zip(error) {
            Some((_, error @ Error::Forbidden(_))) => return News::Barred(error),
            refusal => refusal.filter(|(_, error)| matches!(error, Error::Refused(_))),
        };
        News::Lost
    }

    fn probed(&mut self, seat: Seat, status: Result<Status, Error>) -> News {
        let knows_leader = status.as_ref().is_ok_and(|it| it.leader.is_some());
        self.refusal.take_if(|(refuser, _)| *refuser == seat && !knows_leader);
        let status = match status {
            Ok(status) => status,
            Err(error @ Error::Token(_)) => return News::Barred(error),
            Err(_) => return News::Nothing,
        };
        // One that is elected may be kept from leading for as long as the main shard is down.
        let is_leaderless = !knows_leader || (status.leader == Some(seat) && !status.leading);
        self.stuck[seat.index()] = status.needs_operator;
        if self.stuck.contains(&true) {
            self.obstacle = Refusal::NeedsOperator.into();
        } else if is_leaderless {
            self.obstacle = Refusal::NoMajority.into();
        }
        self.probed_at[seat.index()] = Instant::now();
        if !status.leading {
            return self.consider_relay(seat, &status);
        }
        let is_successor = match &mut self.session {
            Some(session) if session.relay.is_some() => status.term >= session.term,
            Some(session) if session.seat == seat => {
                (session.is_doubted, session.term) = (false, status.term);
                false
            }
            Some(session) => session.is_doubted || status.term > session.term,
            None => self.resting_until <= Instant::now(),
        };
        if !is_successor {
            return News::from(&status);
        }
        self.access.network.favour(self.committee, seat);
        self.session = Some(self.open(seat, None, status.term));
        News::Lost
    }

    fn consider_relay(&mut self, follower: Seat, status: &Status) -> News {
        let is_long_ago = |at: Instant| at.elapsed() >= OUT_OF_REACH;
        let Some(leader) = status.leader.filter(|it| is_long_ago(self.probed_at[it.index()]))
        else {
            return News::from(status);
        };
        let is_needed = match &mut self.session {
            Some(session) if session.term == status.term => {
                // The leader cannot be asked whether it still leads, so its follower's word must do.
                session.is_doubted &= session.relay.is_none();
                is_long_ago(session.heard_at)
            }
            Some(session) => session.term < status.term,
            None => self.resting_until <= Instant::now(),
        };
        if !is_needed {
            return News::from(status);
        }
        self.session = Some(self.open(leader, Some(follower), status.term));
        News::Lost
    }

    fn open(&self, seat: Seat, relay: Option<Seat>, term: u64) -> Session {
        let (asks, outgoing) = mpsc::unbounded_channel();
        let outgoing = UnboundedReceiverStream::new(outgoing);
        let peer = self.access.member(self.committee.member(relay.unwrap_or(seat)));
        let now = Instant::now();
        Session {
            seat,
            relay,
            term,
            asks,
            answers: if relay.is_some() { peer.relay(outgoing) } else { peer.exchange(outgoing) },
            has_spoken: false,
            is_doubted: false,
            await_height: Height(0),
            heard_at: now,
            answered_at: now,
            advanced_at: now,
        }
    }

    fn probes(&self, seat: Seat) -> BoxStream<'static, (Seat, Result<Status, Error>)> {
        let member = self.access.within(PROBE_TIMEOUT).member(self.committee.member(seat));
        let start = Instant::now();
        let access = self.access.clone();
        let probe = move |round: u64| {
            let (member, access) = (member.clone(), access.clone());
            async move {
                access.await_lookout().await;
                if round > 0 {
                    sleep(if start.elapsed() < ELECTION { BRISK } else { LEISURELY }).await;
                }
                (seat, member.status().await)
            }
        };
        stream::iter(0..).then(probe).boxed()
    }
}

impl Session {
    /// Whether all seems well. Each clock runs only while the member owes something of its kind.
    fn review(&mut self, now: Instant, waits: Waits) -> bool {
        let owes_progress = waits.for_deliveries || self.await_height > waits.final_height;
        if !waits.for_answers {
            self.answered_at = now;
        }
        if !owes_progress {
            self.advanced_at = now;
        }
        if self.has_spoken && !waits.for_answers && !owes_progress {
            self.heard_at = now;
        }
        !self.is_doubted
            && self.relay.is_none()
            && now.duration_since(self.heard_at.min(self.answered_at)) < SUSPICIOUS
            && now.duration_since(self.advanced_at) < STAGNANT
    }
}

async fn next<T>(stream: Option<&mut BoxStream<'static, T>>) -> Option<T> {
    match stream {
        Some(stream) => stream.next().await,
        None => pending().await,
    }
}
