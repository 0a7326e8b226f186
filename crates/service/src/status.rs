//! A node's account of itself. None of it is linearizable: it is for people and for routing.

use std::collections::BTreeMap;

use derive_more::Display;
use kedge_ledger::{
    Edition, Generation, Height, Level, MainHeight, NodeId, Seat, ShardId, Signed, Timestamp,
    Vacancy,
};
use serde::{Deserialize, Serialize};

use crate::{Counters, Waits};

/// How a node is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Who is speaking.
    pub node: NodeId,
    /// How far it has come since it started.
    pub readiness: Readiness,
    /// What stands between it and [`Readiness::Healthy`], in words.
    pub waiting_for: Option<String>,
    /// What an operator should look into, in words.
    pub alarms: Vec<String>,
    /// Who it takes to be its committee's leader.
    pub leader: Option<Seat>,
    /// Whether it leads, and has applied all that earlier leaders committed.
    pub leading: bool,
    /// Why it refuses every new order, if it leads a shard and does, in words.
    pub refusing: Option<String>,
    /// The colleagues to which it has a connection open.
    #[serde(default)]
    pub linked: Vec<Seat>,
    /// The zone that its settings name.
    #[serde(default)]
    pub zone: Option<String>,
    /// Whether the operator has relieved it of leading and proving.
    #[serde(default)]
    pub drained: bool,
    /// The generation of its machine.
    #[serde(default)]
    pub generation: Generation,
    /// The generation that its log names for each seat, if it has a log.
    #[serde(default)]
    pub seated_generations: Vec<Generation>,
    /// The seats that its log excuses from roll calls.
    #[serde(default)]
    pub excused: Vec<Seat>,
    /// Its signature for each vacancy that has committed, and that no amendment has used.
    #[serde(skip)]
    pub vacancies: Vec<Signed<Vacancy>>,
    /// The seats that have been excused for `heal.after_ms`, so that a spare may take them.
    #[serde(default)]
    pub overdue: Vec<Seat>,
    /// The shards that have yet to show a main member that its disks are not old. It may serve without them.
    #[serde(default)]
    pub unheard_shards: Vec<ShardId>,
    /// The seats that its log neither counts nor excuses.
    #[serde(default)]
    pub called: Vec<Seat>,
    /// The seats that its roll call waits for, if one is open.
    #[serde(default)]
    pub awaited: Vec<Seat>,
    /// The other committees that must show that its disks are not old before it serves, in words.
    #[serde(default)]
    pub awaited_committees: Vec<String>,
    /// Whether it started with an empty log, and has yet to get that back. No other damage shows.
    #[serde(default)]
    pub damaged: bool,
    /// Whether it had taken part in its committee before this start, by a mark outside its data
    /// folder. It is absent if the node can keep no such mark.
    #[serde(default)]
    pub has_run_before: Option<bool>,
    /// Whether it cannot rejoin until an operator acts.
    #[serde(default)]
    pub needs_operator: bool,
    /// The term and the index of the last entry in its log. The greater pair is the better log.
    #[serde(default)]
    pub last_entry: (u64, u64),
    /// Whether its leader has lately said that three other members would carry on without it. A
    /// verifier that is in no committee is always safe to stop.
    #[serde(default)]
    pub safe_to_stop: bool,
    /// Its committee's term, as far as it knows.
    pub term: u64,
    /// A shard member's last sealed block.
    pub sealed: Height,
    /// A shard member's last anchored block.
    pub anchored: Height,
    /// The newest certified main block that it knows of.
    pub main_height: MainHeight,
    /// The newest edition of the roster that it knows.
    #[serde(default)]
    pub edition: Edition,
    /// How often things have happened since it started.
    pub counters: Counters,
    /// How close it is to each of its limits.
    pub gauges: Gauges,
    /// How long orders have waited here.
    #[serde(default)]
    pub waits: Waits,
    /// The time by its committee's clocks, or by its own where it does not know those.
    #[serde(default)]
    pub time: Option<Timestamp>,
    /// When the certificate that it shows expires.
    pub certificate_expiry: Option<Timestamp>,
    /// The program that it runs. A node of the first release does not say.
    #[serde(default)]
    pub build: Option<Build>,
}

/// The program that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// As `kedge --version` gives it.
    pub version: String,
    /// The highest level that the program has.
    pub highest_level: Level,
    /// The level that the node is at. A build without that level cannot take its place.
    pub level: Level,
    /// When the process started, by its own clock.
    pub started_at: Timestamp,
}

impl Status {
    /// How the alarm of an empty member begins, if the object store has refused its question.
    pub const CANNOT_ASK_STORE: &str = "it cannot ask the object store whether it has run";
    /// What an empty member with no mark of having run waits for, until its store has answered.
    pub const AWAITS_STORE: &str = "the object store, to tell whether its committee has run before";

    /// Which of one committee's `members` leads. One that was cut off may still believe that it does,
    /// and a colleague's later term shows it to be wrong.
    pub fn leader_among<'a>(
        mut members: impl Iterator<Item = &'a Self> + Clone,
    ) -> Option<&'a Self> {
        let term = members.clone().map(|it| it.term).max()?;
        members.find(|it| it.leading && it.term == term)
    }

    /// Up to `count` limits that are closest to being reached, each where it is closest. Those that
    /// are under 1% full are left out.
    pub fn tightest<'a>(
        statuses: impl Iterator<Item = &'a Self>,
        count: usize,
    ) -> Vec<(&'a str, NodeId, Gauge)> {
        let mut fullest = BTreeMap::<&str, (&str, NodeId, Gauge)>::new();
        for status in statuses {
            for (name, &gauge) in status.gauges.0.iter().filter(|(_, it)| it.percent() >= 1.0) {
                if fullest.get(&**name).is_none_or(|(.., it)| it.percent() < gauge.percent()) {
                    fullest.insert(name, (name, status.node, gauge));
                }
            }
        }
        let mut tightest = Vec::from_iter(fullest.into_values());
        tightest.sort_by(|(.., one), (.., other)| other.percent().total_cmp(&one.percent()));
        tightest.truncate(count);
        tightest
    }
}

/// The stages of a start.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Readiness {
    /// Its seat has gone to a machine of a later generation. It will never take part again.
    #[display("replaced")]
    Replaced,
    /// All five disks of its committee are empty. If the committee is new, it needs a bootstrap.
    #[display("empty")]
    Empty,
    /// It has yet to learn from its colleagues what its disk may have forgotten.
    #[display("waiting")]
    Waiting,
    /// It is fetching that, and neither campaigns nor answers.
    #[display("catching up")]
    CatchingUp,
    /// It votes and answers, but refers some questions about the past to its colleagues.
    #[display("filling history")]
    FillingHistory,
    /// Nothing is missing.
    #[display("healthy")]
    Healthy,
}

/// Gauges by name. One whose limit is a setting has that setting's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauges(pub BTreeMap<String, Gauge>);

/// How much of something is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauge {
    /// It may run past the limit by whatever was already under way.
    pub used: u64,
    /// Where the node starts to refuse, wait or drop.
    pub limit: u64,
}

impl Gauges {
    /// The bytes of shards' blocks that a main member has yet to pass on to the object store.
    pub const DEPOSITS: &str = "main.deposit_bytes";

    /// Gives `name` its reading.
    pub fn set(&mut self, name: &str, used: u64, limit: u64) {
        self.0.insert(name.to_owned(), Gauge { used, limit });
    }

    /// The reading of `name`, if this node has that limit.
    pub fn get(&self, name: &str) -> Option<Gauge> {
        self.0.get(name).copied()
    }
}

impl Gauge {
    /// How full it is.
    pub fn percent(self) -> f64 {
        100.0 * self.used as f64 / self.limit.max(1) as f64
    }
}
