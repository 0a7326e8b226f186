//! What the recorder's clients share: the ways to the ledger, the clock, and the history.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use kedge_client::{Client, Cluster, Trial};
use kedge_ledger::{AccountId, NodeId, Orders, Seat, SecretKey, ShardId, Signed};
use kedge_service::Recorded;
use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{Load, door::Door, translate};
use crate::history::{Operation, Promise, Seen, Via, Writer};

/// The recorder's accounts lie past those that a trial ledger starts with.
const FIRST_ACCOUNT: u64 = 1 << 27;
/// How many account numbers one recording keeps to itself.
pub(super) const OWN_ACCOUNTS: u64 = 1 << 14;
/// How long one attempt may take. It outlasts most pauses, so that a node that wakes up with old
/// beliefs has a question waiting, and its answer is heard.
pub(super) const ATTEMPT: Duration = Duration::from_secs(5);
/// How many old submissions of each shard are kept for asking about again.
const MEMORIES: usize = 512;

pub(crate) struct Session {
    pub(crate) history: Writer,
    pub(crate) load: Load,
    /// The source and the destination of the move that was last ordered.
    pub(crate) latest_move: watch::Sender<Option<[ShardId; 2]>>,
    pub(super) client: Client,
    /// The operator's client. It is another, so that the first has to find out about each move.
    pub(super) office: Client,
    pub(super) doors: BTreeMap<NodeId, Door>,
    pub(super) trial: Trial,
    pub(super) operator: SecretKey,
    pub(super) first_account: u64,
    /// How many of its accounts the recorder has begun to open.
    pub(super) opened: AtomicU64,
    nodes: Vec<NodeId>,
    start: Instant,
    is_winding_down: AtomicBool,
    /// By shard. The last is the newest.
    memories: Mutex<BTreeMap<ShardId, Vec<Memory>>>,
}

/// A submission that was acknowledged, and one of its records.
#[derive(Clone)]
pub(super) struct Memory {
    pub(super) orders: Arc<Signed<Orders>>,
    pub(super) recorded: Recorded,
}

/// A way to reach the ledger.
#[derive(Clone, Copy, Debug)]
pub(super) enum Route {
    Client,
    Member(NodeId),
    Door(NodeId),
}

/// A call that has begun. It is made before the call, and its notes after the answer.
#[derive(Clone, Copy)]
pub(super) struct Call<'a> {
    pub(super) session: &'a Session,
    pub(super) route: Route,
    pub(super) invoked: Instant,
}

impl Call<'_> {
    pub(super) fn note(&self, seen: Seen) {
        self.note_at(Instant::now(), seen);
    }

    pub(super) fn note_at(&self, completed: Instant, seen: Seen) {
        let via = match self.route {
            Route::Client => Via::Client,
            Route::Member(node) => Via::Member(translate::node(node)),
            Route::Door(node) => Via::Door(translate::node(node)),
        };
        self.session.push(via, self.invoked, completed, seen);
    }
}

impl Session {
    pub(crate) async fn begin(cluster: Cluster, load: Load, out: &Path) -> Result<Arc<Self>> {
        let trial = cluster
            .for_trials()
            .context("a recording spends the treasury, so it needs a ledger with trial accounts")?;
        let client = Client::connect(&cluster)?;
        let mut first_account = FIRST_ACCOUNT;
        let patient = client.with_timeout(load.patience());
        while patient.account(AccountId::new(first_account)?).await?.is_some() {
            first_account += OWN_ACCOUNTS;
        }
        let door = |&node| Ok((node, Door::new(&cluster, node)?));
        let office = Client::connect(&cluster)?.with_timeout(load.patience());
        office.roster().await?;
        for shard in office.known_roster().shards() {
            office.holdings(shard).await?;
        }
        Ok(Arc::new(Self {
            history: Writer::create(out)
                .with_context(|| format!("cannot write {}", out.display()))?,
            load,
            latest_move: watch::Sender::new(None),
            client: client.with_timeout(ATTEMPT),
            office: office.with_timeout(ATTEMPT),
            doors: cluster.nodes.keys().map(door).collect::<Result<_>>()?,
            nodes: cluster.nodes.keys().copied().collect(),
            trial,
            operator: cluster.operator.context("the cluster file has no operator's key")?,
            memories: Mutex::default(),
            first_account,
            opened: AtomicU64::new(0),
            start: Instant::now(),
            is_winding_down: AtomicBool::new(false),
        }))
    }

    /// Notes something that held from `since` until now.
    pub(crate) fn note(&self, since: Instant, seen: Seen) {
        self.push(Via::Note, since, Instant::now(), seen);
    }

    pub(crate) fn alarm(&self, promise: Promise, what: String) {
        eprintln!("{what}");
        self.note(Instant::now(), Seen::Alarm(promise, what));
    }

    /// The time, as the history tells it.
    pub(crate) fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// The random numbers of one of the recording's actors.
    pub(crate) fn dice(&self, actor: &str, number: u64) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(
            blake3::hash(format!("{} {actor} {number}", self.load.seed).as_bytes()).into(),
        )
    }

    /// Repeats `attempt` until it succeeds, or gives its last error when patience runs out.
    pub(crate) async fn eventually<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.load.patience();
        loop {
            match attempt().await {
                Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(100)).await,
                result => return result.context(self.overdue()),
            }
        }
    }

    pub(super) async fn in_time<T>(&self, what: &str, work: impl Future<Output = T>) -> Result<T> {
        let late = |_| anyhow!("{what} was unfinished {}", self.overdue());
        timeout(self.load.patience(), work).await.map_err(late)
    }

    pub(super) fn call(&self, route: Route) -> Call<'_> {
        Call { session: self, route, invoked: Instant::now() }
    }

    pub(super) fn wind_down(&self) {
        self.is_winding_down.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_winding_down(&self) -> bool {
        self.is_winding_down.load(Ordering::Relaxed)
    }

    /// One of the recorder's accounts, open or not.
    pub(super) fn account(&self, index: u64) -> AccountId {
        AccountId::new(self.first_account + index).expect("no ledger has 2^40 recordings")
    }

    pub(super) fn any_door(&self, dice: &mut ChaCha8Rng) -> Route {
        let roster = self.office.known_roster();
        let admitted = self.nodes.iter().filter(|&&node| roster.key(node).is_some());
        admitted.choose(dice).map_or(Route::Client, |&node| Route::Door(node))
    }

    /// Those that are known to be admitted.
    pub(super) fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        ShardId::first(self.office.known_roster().committees.len())
    }

    /// Where a bucket was at genesis.
    pub(super) fn first_home(&self, account: AccountId) -> ShardId {
        self.client.genesis().map().shard_of(account)
    }

    /// Any way to ask about `shard`.
    pub(super) fn any_route(&self, shard: ShardId, dice: &mut ChaCha8Rng) -> Route {
        match dice.random_range(0..4) {
            0 => Route::Client,
            1 => self.any_door(dice),
            _ => Route::Member(NodeId::Shard(shard, any_seat(dice))),
        }
    }

    /// Keeps every submission at first, and ever fewer of the old as more come.
    pub(super) fn remember(&self, memory: Memory) {
        let mut memories = self.memories.lock();
        let memories = memories.entry(memory.recorded.shard).or_default();
        if memories.len() == MEMORIES {
            let lot = memory.recorded.time.0 as usize % (64 * MEMORIES);
            memories.swap_remove(lot.min(MEMORIES - 1));
        }
        memories.push(memory);
    }

    /// Mostly the newest, which is what a stale member would lack.
    pub(super) fn recall(&self, shard: ShardId, dice: &mut ChaCha8Rng) -> Option<Memory> {
        let memories = self.memories.lock();
        let memories = memories.get(&shard)?;
        if dice.random_bool(0.6) { memories.last() } else { memories.choose(dice) }.cloned()
    }

    fn overdue(&self) -> String {
        format!("after {} s", self.load.patience_seconds)
    }

    fn push(&self, via: Via, invoked: Instant, completed: Instant, seen: Seen) {
        let [invoked, completed] =
            [invoked, completed].map(|it| it.duration_since(self.start).as_micros() as u64);
        self.history.push(Operation { via, invoked, completed, seen });
    }
}

pub(super) fn any_seat(dice: &mut ChaCha8Rng) -> Seat {
    Seat::ALL[dice.random_range(..Seat::ALL.len())]
}

/// Waits as between the events of a Poisson process, but never very long.
pub(super) async fn pause(per_second: f64, dice: &mut ChaCha8Rng) {
    let seconds = -(1.0 - dice.random::<f64>()).ln() / per_second;
    sleep(Duration::from_secs_f64(seconds.min(5.0))).await;
}
