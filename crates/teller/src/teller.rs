//! The machine that a driver runs: calls and responses in, questions and answers out.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{
    BucketId, BucketMap, EncodedRequests, Genesis, Height, Input, LedgerId, Leg, Level, NodeId,
    Requests, ScopedKey, Seat, SecretKey, ShardId, Step, Timestamp,
};
use kedge_service::{Counters, Naming, Refusal, Reply, Request, Timing};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::{
    Answers, Call, CallId, Failure, Keyring, Stage, Stages, Task, Time, TransferId, WaitFor,
    calls::{Calls, End, ItemId},
    congestion::Congestion,
    credits::{Asking, Credits},
    dense::ByShard,
    follow::Unfinal,
    inquiry::{Entry, Inquiries, InquiryId, Topic},
    key_of_payee,
    lanes::Lanes,
    leader::Leader,
    limits::Limit,
    procedure::Running,
    submit::{Outboxes, Submission},
    task::Work,
    task::legs_of,
    ticks::{Frames, Ticks},
};

/// How often timeouts are looked for.
const REVIEW_INTERVAL: Duration = Duration::from_millis(25);

/// Why a key that was used before a restore must not be taken, if it was.
type OldKeys = dyn Fn(ScopedKey) -> Option<Failure> + Send;

/// What a teller starts from.
pub struct Setup {
    /// The ledger.
    pub genesis: Arc<Genesis>,
    /// A guess at where the buckets are.
    pub map: BucketMap,
    /// The keys that it signs with.
    pub keyring: Keyring,
    /// The operator's word that callers may send keys again after a restore. Without it, a
    /// restored ledger's teller refuses whatever names a key.
    pub accepts_restore: bool,
    /// Chooses lanes and members. Tellers that run together need different seeds.
    pub seed: u64,
}

/// Matches a [`Response`] with its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QuestionId(pub u64);

/// What a node said, or `None` if it could not be reached or took too long.
pub type Response = Option<Result<Reply, kedge_service::Failure>>;

/// What the driver is to do.
#[derive(Debug)]
pub enum Output {
    /// Send these to one node together, once, and pass on the [`Response`] to each.
    Frame(NodeId, Vec<(QuestionId, Question)>),
    /// A call has ended.
    Answer(CallId, Answers),
}

/// Something to ask a node.
#[derive(Debug)]
pub enum Question {
    /// It changes nothing.
    Read(Request),
    /// A batch to sign and submit. Signing takes time, so the driver chooses where.
    Submit(Box<Unsigned>),
}

/// A batch, and the key to sign it with.
#[derive(Debug)]
pub struct Unsigned {
    pub(crate) ledger: LedgerId,
    pub(crate) level: Level,
    pub(crate) requests: Requests,
    pub(crate) key: SecretKey,
    /// Whether the node is to pass it on to its leader, which this teller cannot reach.
    pub is_relayed: bool,
    /// Whether all its callers wait for more than the acknowledgement, which can then be
    /// [lazy](kedge_service::Holding).
    pub is_lazy: bool,
}

impl Unsigned {
    /// The input to submit.
    pub fn sign(self) -> Input {
        let signed = EncodedRequests::sign((self.ledger, self.level), self.requests, &self.key);
        Input::Requests(signed.into())
    }
}

/// What a teller counts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// A node was asked something.
    NodeCalls,
    /// A node was sent a frame of such questions.
    Frames,
    /// A batch was signed and sent.
    Batches,
    /// A batch's outcome was lost.
    BatchesUnknown,
    /// A batch was refused for overload.
    BatchesOverloaded,
    /// Something else had taken a lane's nonce.
    LanesLost,
    /// A request was skipped, because its lookup was too old or its key had been used since.
    Skipped,
    /// Two members answered differently about a key.
    Disagreements,
    /// A key was looked up at an earlier home.
    Retraced,
    /// A write found its key used.
    Replays,
    /// A receipt was asked about by its ticket, because its channel's range did not tell.
    TicketsAsked,
    /// A channel's range told what had become of a receipt.
    RangeAnswers,
}

/// A question that has not been answered.
pub(crate) struct Asked {
    pub(crate) shard: ShardId,
    pub(crate) seat: Seat,
    pub(crate) at: Time,
    pub(crate) purpose: Purpose,
    timing: Option<Timing>,
}

pub(crate) enum Purpose {
    Inquiry(InquiryId, Topic),
    /// Whether a silent member may keep what this inquiry's other members have pruned.
    Retentions(InquiryId),
    /// Where the buckets of this silent shard are.
    Map(ShardId),
    Submission(Submission),
    Finality(Option<Height>),
    Deliveries(Vec<Entry>),
    Credits(Asking),
    /// Who leads.
    Probe,
}

/// What is known of one shard.
#[derive(Default)]
pub(crate) struct ShardView {
    pub(crate) ticks: Ticks,
    pub(crate) leader: Leader,
    pub(crate) congestion: Congestion,
    pub(crate) ranking: crate::inquiry::Ranking,
    pub(crate) unfinal: Unfinal,
    pub(crate) credits: Credits,
    /// Its last refusal, unless it has served since.
    pub(crate) obstacle: Option<Refusal>,
}

/// The loop. After giving it calls or responses, or at its [deadline](Self::deadline), the driver
/// calls [`advance`](Self::advance), and then [`poll`](Self::poll) until that gives nothing.
pub struct Teller {
    pub(crate) now: Time,
    pub(crate) wall_clock: Timestamp,
    pub(crate) genesis: Arc<Genesis>,
    /// Each bucket's shard. It is only a guess, which lookups correct.
    pub(crate) homes: Vec<ShardId>,
    pub(crate) shard_count: usize,
    pub(crate) level: Level,
    pub(crate) shards: ByShard<ShardView>,
    pub(crate) calls: Calls,
    pub(crate) procedures: FxHashMap<ItemId, Running>,
    pub(crate) inquiries: Inquiries,
    pub(crate) lanes: Lanes,
    pub(crate) outboxes: Outboxes,
    pub(crate) asked: FxHashMap<QuestionId, Asked>,
    pub(crate) random: ChaCha8Rng,
    pub(crate) counters: Counters<Event>,
    pub(crate) stages: Stages,
    refuses_keys: bool,
    old_keys: Option<Box<OldKeys>>,
    next_review: Time,
    wake_at: Option<Time>,
    pub(crate) frames: Frames,
}

impl Teller {
    /// A teller with nothing to do.
    pub fn new(Setup { genesis, map, keyring, accepts_restore, seed }: Setup) -> Self {
        Self {
            now: Time::ZERO,
            wall_clock: Timestamp(0),
            refuses_keys: genesis.is_restored() && !accepts_restore,
            old_keys: None,
            calls: Calls::new(TransferId::mark_on(&genesis)),
            level: genesis.level(),
            genesis,
            homes: map.lines().map(|(_, home)| home.shard).collect(),
            shard_count: map.shards(),
            shards: ByShard::default(),
            procedures: FxHashMap::default(),
            inquiries: Inquiries::default(),
            lanes: Lanes::new(keyring),
            outboxes: Outboxes::default(),
            asked: FxHashMap::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            counters: Counters::default(),
            stages: Stages::default(),
            next_review: Time::ZERO,
            wake_at: None,
            frames: Frames::default(),
        }
    }

    /// Has it fail whatever names a key for which `refusal` gives a reason. No member of a restored
    /// ledger knows the keys from before.
    pub fn refuse_old_keys(
        &mut self,
        refusal: impl Fn(ScopedKey) -> Option<Failure> + Send + 'static,
    ) {
        self.old_keys = Some(Box::new(refusal));
    }

    /// Notes the time of day, for the calls that follow.
    pub fn handle_wall_clock(&mut self, now: Timestamp) {
        self.wall_clock = now;
    }

    /// Takes a call. Exactly one [`Output::Answer`] follows, by its timeout.
    pub fn handle_call(&mut self, now: Time, Call { tasks, wait_for, timeout }: Call) -> CallId {
        self.now = now;
        self.calls.note_time(now);
        let expires = now.saturating_add(timeout);
        let call = self.calls.begin(tasks.len(), expires, None);
        for Task(work) in tasks {
            // Payments wait for names, so those are not shed as reads are.
            let is_urgent =
                matches!(work, Work::ReadAccount(it) if !matches!(it, Naming::Number(_)));
            self.admit(call, work, (wait_for, expires), is_urgent);
        }
        call
    }

    /// Adds a task to a call, and starts it if there is room. A read `is_urgent` if a write waits for it.
    pub(crate) fn admit(
        &mut self,
        call: CallId,
        work: Work,
        (wait_for, expires): (WaitFor, Time),
        is_urgent: bool,
    ) {
        let (now, topic) = (self.now, Topic::first_of(&work));
        let shard = work.shard(&self.homes);
        let refusal = self.refusal_of(&work);
        let is_read = !is_urgent && !work.is_write();
        let is_shed = is_read && topic.is_some() && self.shard(shard).congestion.is_overloaded(now);
        let (id, room) = self.calls.add(call, work, wait_for, shard, is_read);
        match (room, topic) {
            _ if let Some(refusal) = refusal => self.calls.fail(id, refusal),
            _ if is_shed => self.calls.fail(id, Failure::Full(Limit::Reads)),
            (Err(limit), _) => self.calls.fail(id, Failure::Full(limit)),
            _ if now >= expires => self.expire(id),
            (Ok(()), Some(Topic::Content)) => self.read_record(id),
            (Ok(()), Some(topic)) => self.enqueue(topic, id.into()),
            (Ok(()), None) => self.start(id, wait_for, expires),
        }
    }

    /// Notes where a question's time went at its member, before the response.
    pub fn handle_timing(&mut self, id: QuestionId, timing: Timing) {
        self.asked.entry(id).and_modify(|asked| asked.timing = Some(timing));
    }

    /// Takes the response to a question. One that never comes is given up after some seconds.
    pub fn handle_response(&mut self, now: Time, id: QuestionId, response: Response) {
        self.now = now;
        self.calls.note_time(now);
        if let Some(asked) = self.asked.remove(&id) {
            self.conclude(asked, response);
        }
    }

    /// Notes how many shards the ledger has, so that it can ask a new one about a silent one's buckets.
    pub fn handle_shard_count(&mut self, count: usize) {
        self.shard_count = self.shard_count.max(count);
    }

    /// Notes the ledger's level, which says what its requests may have.
    pub fn handle_level(&mut self, level: Level) {
        self.level = self.level.max(level);
    }

    /// Does whatever is due.
    pub fn advance(&mut self, now: Time) {
        (self.now, self.wake_at) = (now, None);
        if !self.begin_advance() {
            return;
        }
        if now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            self.expire_calls();
            self.review_leaders();
        }
        self.review_inquiries();
        self.resume_procedures();
        self.send_batches();
        self.ask_for_credits();
        self.send_inquiries();
        self.watch_finality();
        self.release_frames();
        self.inquiries.deadline().into_iter().for_each(|it| self.wake_by(it));
        if self.calls.has_resumable() {
            self.wake_by(now);
        }
        if self.calls.weight() > 0 || !self.asked.is_empty() {
            self.wake_by(self.next_review);
        }
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self) -> Option<Output> {
        if let Some((node, questions)) = self.frames.due.pop() {
            return Some(Output::Frame(node, questions));
        }
        self.calls.next_answered().map(|(id, answers)| Output::Answer(id, answers))
    }

    /// When to [advance](Self::advance) it, if nothing happens before.
    pub fn deadline(&self) -> Option<Time> {
        self.wake_at
    }

    /// How much of [`MAX_OPEN`](crate::limits::MAX_OPEN) is in use.
    pub fn open_tasks(&self) -> usize {
        self.calls.weight()
    }

    /// Whether it has hardly any room for payments, whoever their payers are.
    pub fn is_nearly_full(&self) -> bool {
        self.calls.is_nearly_full(self.shard_count)
    }

    /// How often things have happened since it started.
    pub fn counters(&self) -> &Counters<Event> {
        &self.counters
    }

    /// Where its tasks' time has gone since it started.
    pub fn stages(&self) -> &Stages {
        &self.stages
    }

    pub(crate) fn set_home(&mut self, bucket: BucketId, shard: ShardId) {
        self.homes[bucket.index()] = shard;
    }

    pub(crate) fn shard(&mut self, shard: ShardId) -> &mut ShardView {
        self.shards.of(shard)
    }

    pub(crate) fn wake_by(&mut self, time: Time) {
        self.wake_at = Some(self.wake_at.map_or(time, |earlier| earlier.min(time)));
    }

    pub(crate) fn ask(&mut self, shard: ShardId, seat: Seat, question: Question, purpose: Purpose) {
        self.counters.count(Event::NodeCalls);
        let id = QuestionId(self.counters.get(Event::NodeCalls));
        let (waits, frame) = self.frames.waiting.entry(NodeId::Shard(shard, seat)).or_default();
        let can_wait = matches!(purpose, Purpose::Submission(_) | Purpose::Finality(_));
        *waits = can_wait && (*waits || frame.is_empty());
        frame.push((id, question));
        self.asked.insert(id, Asked { shard, seat, at: self.now, purpose, timing: None });
    }

    pub(crate) fn conclude(&mut self, asked: Asked, response: Response) {
        let Asked { shard, seat, at, purpose, timing } = asked;
        let (now, took) = (self.now, self.now.saturating_sub(at));
        if let Some((stage, timing)) = purpose.stage().zip(timing) {
            self.stages.record_reply(stage, took, timing);
        }
        if let Some(wait) = timing.and_then(|it| it.until_round) {
            self.handle_round(NodeId::Shard(shard, seat), now + wait);
        }
        if purpose.is_for_leader() {
            let view = self.shard(shard);
            view.leader.handle_response(now, (seat, at), &response);
            if response.is_none() {
                view.ranking.demote(seat);
            }
        }
        match purpose {
            Purpose::Inquiry(id, topic) => {
                // A held answer says nothing of how near its member is.
                let held = timing.map_or(Duration::ZERO, |it| it.held.min(kedge_service::MAX_HOLD));
                self.handle_answer((id, topic), (shard, seat), took.saturating_sub(held), response)
            }
            Purpose::Retentions(id) => self.handle_retentions(id, response),
            Purpose::Map(silent) => self.handle_map(silent, response),
            Purpose::Submission(it) => self.handle_submitted(shard, it, took, response),
            Purpose::Finality(height) => self.handle_finality(shard, height, response),
            Purpose::Deliveries(entries) => self.handle_deliveries(entries, response),
            Purpose::Credits(asking) => self.handle_credits((shard, seat), asking, response),
            Purpose::Probe => self.shard(shard).leader.handle_probe(now, seat, &response),
        }
    }

    fn refusal_of(&self, work: &Work) -> Option<Failure> {
        let key = work.key()?;
        match work {
            _ if self.refuses_keys => Some(Failure::Restored),
            // A list from an index has the keys of openings and of a leg's refunds too. An account's
            // name keeps it from being opened twice, and no old leg can be refunded.
            Work::Write(request)
                if let [Step::Open { .. } | Step::OpenChild { .. }, ..] = request.steps[..] =>
            {
                None
            }
            Work::ReadOldKey { .. } => None,
            // A change may have been called off by its second key alone.
            Work::Write(request) if kedge_service::refund_claim(request).is_none() => {
                let old_keys = self.old_keys.as_ref()?;
                // A capture whose hold is gone is made again as a payment, and its payee may have made it.
                let of_payee =
                    |leg: &Leg| ScopedKey { key: key_of_payee(leg.payee, key.key), ..key };
                let captures = legs_of(&request.steps).take(1).map(of_payee);
                request.keys().chain(captures).find_map(old_keys)
            }
            _ => self.old_keys.as_ref()?(key),
        }
    }

    fn expire_calls(&mut self) {
        for call in self.calls.expired(self.now) {
            self.calls.tasks_of(call).for_each(|id| self.expire(id));
        }
    }

    /// Answers a task with whatever is known of it.
    pub(crate) fn expire(&mut self, id: ItemId) {
        self.hurry(id);
        let Some(item) = self.calls.get(id) else { return };
        let obstacle = self.shards.get(item.shard).and_then(|view| view.obstacle);
        let end = match &item.used {
            // A leg whose shard has not answered may have been credited, and a read must show that.
            Some(_) if item.may_be_behind() && !item.work.is_write() => {
                End::Failed(Failure::Unavailable(obstacle))
            }
            Some(used) if used.is_whole && item.has_reached() => End::Reached,
            Some(used) if used.is_whole => End::Unfinished,
            Some(_) if item.work.is_write() => End::Failed(Failure::Unknown),
            _ if item.in_doubt > 0 => End::Failed(Failure::Unknown),
            _ => End::Failed(Failure::Unavailable(obstacle)),
        };
        self.calls.end(id, end);
    }
}

impl ShardView {
    /// Only the members that are up can tell that an operator is needed, so their word is kept.
    pub(crate) fn note_refusal(&mut self, refusal: Refusal) {
        let is_symptom =
            matches!(refusal, Refusal::CatchingUp | Refusal::NoMajority | Refusal::NotLeader(_));
        if !is_symptom || self.obstacle != Some(Refusal::NeedsOperator) {
            self.obstacle = Some(refusal);
        }
    }
}

impl Purpose {
    fn stage(&self) -> Option<Stage> {
        match self {
            Self::Inquiry(_, topic) => topic.stage(),
            Self::Submission(_) => Some(Stage::Batch),
            Self::Finality(_) => Some(Stage::Finality),
            Self::Credits(Asking::Watch(_)) => Some(Stage::Credit),
            Self::Credits(Asking::Read(..)) => Some(Stage::Ranges),
            _ => None,
        }
    }

    pub(crate) fn is_for_leader(&self) -> bool {
        matches!(
            self,
            Self::Submission(_)
                | Self::Finality(_)
                | Self::Deliveries(_)
                | Self::Credits(Asking::Watch(_))
        )
    }
}
