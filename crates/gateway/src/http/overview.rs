//! The whole ledger at a glance, for the console. It is made when it is asked for, from every node's
//! status, and shared among all who ask within a second.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Extension, Json, extract::State};
use kedge_api::Error;
use kedge_client::{Client, Cut};
use kedge_ledger::{NodeId, Summary};
use kedge_service::{Gauge, Histogram, Status, Waits};
use serde::Serialize;
use tokio::sync::Mutex;

use super::{Guest, Problem, json::Amount};

/// How long an overview is handed out again. It bounds what any number of viewers cost the ledger.
const FRESH: Duration = Duration::from_secs(1);
/// The same if most nodes did not answer. Each is then dialled afresh, and it is likely that this node
/// is too busy already.
const REST: Duration = Duration::from_secs(8);
/// The time between asking one node and the next. The thread that asks also carries this node's log.
const GAP: Duration = Duration::from_millis(1);
/// A reading older than this says too little about now to work out a rate from.
const STALE: Duration = Duration::from_secs(30);
/// How long a node, or the main shard, has to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// How many of the fullest limits are given.
const TIGHTEST: usize = 4;

/// The last overview, and the readings that the next one's rates start from.
#[derive(Default)]
pub(super) struct Memory(Mutex<Option<(Arc<Overview>, Readings)>>);

struct Readings {
    at: Instant,
    waits: BTreeMap<NodeId, Waits>,
}

pub(super) async fn get(
    guest: Extension<Guest>,
    State(memory): State<Arc<Memory>>,
) -> Result<Json<Arc<Overview>>, Problem> {
    let (caller, (), lease) = guest.ledger().admit(guest.sends(())).await?;
    // A task of its own finishes even if the caller goes, so that leaving cannot get round the sharing.
    let work = tokio::spawn(async move { (memory.recall(&caller.client).await, drop(lease)).0 });
    Ok(Json(work.await.map_err(|_| Error::Unreachable("the node is stopping".into()))?))
}

impl Memory {
    async fn recall(&self, client: &Client) -> Arc<Overview> {
        let mut last = self.0.lock().await;
        if let Some((overview, _)) = last.as_ref().filter(|(it, _)| Instant::now() < it.fresh_until)
        {
            return overview.clone();
        }
        let (at, client) = (Instant::now(), client.with_timeout(PATIENCE));
        let (answers, cut) = tokio::join!(client.status_spaced(GAP), client.cut(None));
        let earlier = last.take().map(|(_, it)| it).filter(|it| at - it.at < STALE);
        let survey = Survey { at, answers, earlier };
        let supply = cut.ok().map(|cut| Supply::at(&cut, client.genesis().supply.0));
        let overview = Arc::new(survey.overview(client.genesis().id().to_string(), supply));
        let waits = survey.statuses(survey.answers.keys()).map(|it| (it.node, it.waits)).collect();
        *last = Some((overview.clone(), Readings { at, waits }));
        overview
    }
}

#[derive(Serialize)]
pub(super) struct Overview {
    #[serde(skip)]
    fresh_until: Instant,
    /// Whether most nodes did not answer.
    is_cut_off: bool,
    ledger_id: String,
    traffic: Option<Traffic>,
    /// It is absent if the main shard does not answer.
    supply: Option<Supply>,
    groups: Vec<Group>,
    limits: Vec<Limit>,
}

/// The orders since the overview before.
#[derive(Serialize)]
struct Traffic {
    per_second: f64,
    /// The median and the 99th percentile.
    acknowledged_ms: [Option<f64>; 2],
    final_ms: [Option<f64>; 2],
}

/// The totals of the newest anchored headers, whose signatures have been checked.
#[derive(Serialize)]
struct Supply {
    anchored_height: u64,
    supply: Amount,
    /// What the ledger has lent beyond the supply.
    lent: String,
    balances: String,
    in_flight: String,
    holds: bool,
}

/// The main shard, a shard, or the verifiers that are nothing else.
#[derive(Serialize)]
struct Group {
    name: String,
    leader: Option<NodeId>,
    /// Blocks that are sealed and not yet anchored.
    proof_lag: Option<u64>,
    /// Of the longest channel out of it.
    backlog: Option<Gauge>,
    traffic: Option<Traffic>,
    members: Vec<Member>,
}

#[derive(Serialize)]
struct Member {
    name: NodeId,
    /// `leading`, `down`, or its readiness.
    state: String,
    /// Why it is down, or what it waits for.
    why: Option<String>,
    alarms: Vec<String>,
    term: Option<u64>,
    /// Its last sealed block, or for a main member the last main block.
    height: Option<u64>,
}

#[derive(Serialize)]
struct Limit {
    name: String,
    node: NodeId,
    #[serde(flatten)]
    gauge: Gauge,
}

struct Survey {
    at: Instant,
    answers: BTreeMap<NodeId, Result<Status, Error>>,
    earlier: Option<Readings>,
}

impl Survey {
    fn overview(&self, ledger_id: String, supply: Option<Supply>) -> Overview {
        let nodes = Vec::from_iter(self.answers.keys().copied());
        let groups = nodes.chunk_by(|&one, &next| group_of(one) == group_of(next));
        let limit = |(name, node, gauge)| Limit { name: String::from(name), node, gauge };
        let tightest = Status::tightest(self.statuses(self.answers.keys()), TIGHTEST);
        let is_cut_off = 2 * self.statuses(&nodes).count() < nodes.len();
        Overview {
            fresh_until: Instant::now() + if is_cut_off { REST } else { FRESH },
            is_cut_off,
            ledger_id,
            traffic: self.traffic(&nodes),
            supply,
            groups: groups.map(|nodes| self.group(nodes)).collect(),
            limits: tightest.into_iter().map(limit).collect(),
        }
    }

    fn statuses<'a>(
        &'a self,
        nodes: impl IntoIterator<Item = &'a NodeId, IntoIter: Clone>,
    ) -> impl Iterator<Item = &'a Status> + Clone {
        nodes.into_iter().filter_map(|node| self.answers[node].as_ref().ok())
    }

    fn group(&self, nodes: &[NodeId]) -> Group {
        let leader = Status::leader_among(self.statuses(nodes));
        let newest = self.statuses(nodes).max_by_key(|it| (it.sealed, it.anchored));
        let member = |&name| Member::new(name, &self.answers[&name], leader.map(|it| it.node));
        Group {
            name: group_of(nodes[0]),
            leader: leader.map(|it| it.node),
            proof_lag: newest.map(|it| it.sealed.0.saturating_sub(it.anchored.0)),
            backlog: leader.and_then(|it| it.gauges.get("limits.channel_receipts")),
            traffic: self.traffic(nodes),
            members: nodes.iter().map(member).collect(),
        }
    }

    /// Each node is compared with itself, so one that has gone or come back makes no spike.
    fn traffic(&self, nodes: &[NodeId]) -> Option<Traffic> {
        let (earlier, mut between) = (self.earlier.as_ref()?, Waits::default());
        for Status { node, waits, .. } in self.statuses(nodes) {
            let Some(before) = earlier.waits.get(node) else { continue };
            between.acknowledged.add_between(&before.acknowledged, &waits.acknowledged);
            between.finality.add_between(&before.finality, &waits.finality);
        }
        let quantiles = |waits: Histogram| [0.5, 0.99].map(|share| waits.quantile_ms(share));
        Some(Traffic {
            per_second: between.acknowledged.count() as f64 / (self.at - earlier.at).as_secs_f64(),
            acknowledged_ms: quantiles(between.acknowledged),
            final_ms: quantiles(between.finality),
        })
    }
}

fn group_of(node: NodeId) -> String {
    match node {
        NodeId::Main(_) => "main".into(),
        NodeId::Shard(shard, _) => shard.to_string(),
        NodeId::Verifier(_) => "verifiers".into(),
    }
}

impl Member {
    fn new(name: NodeId, answer: &Result<Status, Error>, leader: Option<NodeId>) -> Self {
        let (state, why) = match answer {
            Ok(_) if leader == Some(name) => ("leading".into(), None),
            Ok(status) => (status.readiness.to_string(), status.waiting_for.clone()),
            Err(error) => ("down".into(), Some(error.to_string())),
        };
        let status = answer.as_ref().ok();
        let height =
            |it: &Status| if let NodeId::Main(_) = name { it.main_height.0 } else { it.sealed.0 };
        let alarms = status.map(|it| it.alarms.clone()).unwrap_or_default();
        Self {
            name,
            state,
            why,
            alarms,
            term: status.map(|it| it.term),
            height: status.map(height),
        }
    }
}

impl Supply {
    fn at(cut: &Cut, supply: u64) -> Self {
        let sum = |part: fn(&Summary) -> u128| {
            cut.anchors.iter().map(|it| part(&it.header.state)).fold(0, u128::saturating_add)
        };
        let balances = sum(|it| it.balances.into());
        let in_flight = sum(|it| it.sent).checked_sub(sum(|it| it.received));
        Self {
            anchored_height: cut.height.0,
            supply: Amount(supply),
            lent: cut.lent().to_string(),
            balances: balances.to_string(),
            in_flight: in_flight.unwrap_or(0).to_string(),
            holds: in_flight.and_then(|it| it.checked_add(balances))
                == Some(cut.lent().saturating_add(supply.into())),
        }
    }
}
