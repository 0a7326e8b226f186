//! `kedge status`: what every node says of itself. It asks them all at once and waits about a
//! second, so it answers whatever is down. It then fails unless every committee can take writes,
//! and has all five seats.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use kedge_ledger::{Height, Level, MainHeight, NodeId, Roster, SEATS, ShardId, SpareId};
use kedge_service::{Build, Gauge, Outlook, Readiness, Status};
use serde::Serialize;

use crate::{
    heal::ready_spares,
    output::{self, table},
    record::utc,
    switched_off,
    target::Target,
};

const TIMEOUT: Duration = Duration::from_secs(1);
/// How many of the fullest limits are shown.
const TIGHTEST: usize = 3;
const LEGEND: &str =
    "L leads, + healthy, h filling history, c catching up, w waiting, e empty, - down";
const HALF_SWITCHED: &str =
    "\nALARM: the switch is unfinished, and the ledger has no policy; run `kedge upgrade` again";

#[derive(clap::Args)]
#[command(after_help = "It always prints its answer. It exits 1 if the main shard or any shard \
has no leader or is short of seats, or if a leader refuses all new orders.")]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Overview {
    /// The highest that any node knows of.
    anchored_height: Option<MainHeight>,
    shards: Vec<Shard>,
    main: Committee,
    verifiers: Vec<Node>,
    /// All that have been admitted and not withdrawn.
    spares: Vec<Spare>,
    #[serde(skip)]
    admitted: Vec<NodeId>,
}

#[derive(Serialize)]
struct Spare {
    name: SpareId,
    zone: Option<String>,
    /// The seat that it has taken.
    seat: Option<NodeId>,
    /// Whether it is idle, answers, and knows the newest roster.
    ready: bool,
}

#[derive(Serialize)]
struct Shard {
    shard: ShardId,
    sealed: Option<Height>,
    anchored: Option<Height>,
    #[serde(flatten)]
    committee: Committee,
}

#[derive(Serialize)]
struct Committee {
    leader: Option<NodeId>,
    term: Option<u64>,
    /// The members that its leader does without.
    out: Vec<NodeId>,
    members: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    name: NodeId,
    /// What it said, if it answered.
    status: Option<Status>,
    /// Why not, otherwise.
    error: Option<String>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(TIMEOUT, async |connection| {
        let answers = connection.client.status().await.into_iter();
        let mut overview = Overview::new(answers.map(|(name, answer)| Node {
            name,
            error: answer.as_ref().err().map(ToString::to_string),
            status: answer.ok(),
        }));
        let roster = connection.client.known_roster();
        overview.admitted.extend(roster.nodes());
        overview.spares = spares(&connection.cluster.authority, &roster).await;
        let is_half_switched = roster.level() >= Level::VERSIONED && roster.policy().is_none();
        output::print(args.target.json, &overview, || {
            overview.for_people() + if is_half_switched { HALF_SWITCHED } else { "" }
        })?;
        let why = overview.nodes().find_map(|node| node.error.as_deref()).unwrap_or_default();
        ensure!(
            overview.anchored_height.is_some(),
            "no node answered ({why}); is the ledger running?"
        );
        let outages = overview.outages(&roster);
        ensure!(outages.is_empty(), "{}; see docs/operating/runbook.md", outages.join("; "));
        Ok(())
    })
}

async fn spares(authority: &str, roster: &Roster) -> Vec<Spare> {
    let ready = ready_spares(authority, roster).await;
    let describe = |(name, (spare, used_by)): (SpareId, (&kedge_ledger::Spare, Option<_>))| {
        let seated = roster.seat_of_spare(name).filter(|it| roster.generation(it.0) == it.1);
        let (zone, seat, ready) =
            (spare.zone.clone(), seated.map(|it| it.0), ready.contains(spare));
        (used_by.is_none() || seat.is_some()).then_some(Spare { name, zone, seat, ready })
    };
    roster.spares().into_iter().filter_map(describe).collect()
}

impl Overview {
    fn new(nodes: impl Iterator<Item = Node>) -> Self {
        let (mut main, mut verifiers) = (Vec::new(), Vec::new());
        let mut shards = BTreeMap::<ShardId, Vec<Node>>::new();
        let mut anchored_height = None;
        for node in nodes {
            anchored_height = anchored_height.max(node.status.as_ref().map(|it| it.main_height));
            match node.name {
                NodeId::Main(_) => main.push(node),
                NodeId::Shard(shard, _) => shards.entry(shard).or_default().push(node),
                NodeId::Verifier(_) => verifiers.push(node),
            }
        }
        let shard = |(shard, members): (_, Vec<Node>)| Shard {
            shard,
            sealed: statuses(&members).map(|it| it.sealed).max(),
            anchored: statuses(&members).map(|it| it.anchored).max(),
            committee: Committee::new(members),
        };
        let shards = shards.into_iter().map(shard).collect();
        Self {
            anchored_height,
            shards,
            main: Committee::new(main),
            verifiers,
            spares: Vec::new(),
            admitted: Vec::new(),
        }
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        let members = self.shards.iter().flat_map(|shard| &shard.committee.members);
        self.main.members.iter().chain(members).chain(&self.verifiers)
    }

    /// Why each committee that cannot take writes cannot, and which are short of seats. One that
    /// is only prepared is left out, but a roster that is behind the nodes' own does not show
    /// which those are.
    fn outages(&self, roster: &Roster) -> Vec<String> {
        let is_current = statuses(self.nodes()).all(|it| it.edition <= roster.edition());
        let is_admitted = |it: &&Shard| !is_current || roster.committee(it.shard).is_some();
        let shards = self.shards.iter().filter(is_admitted);
        let shards = shards.map(|it| (format!("shard {}", it.shard), &it.committee));
        let all = [("the main shard".into(), &self.main)].into_iter().chain(shards);
        let outages = all.filter_map(|(name, it)| Some(format!("{name} {}", it.outage()?)));
        let is_migrated =
            |it: &Status| it.build.as_ref().is_some_and(|it| it.level > roster.level());
        let is_paused =
            is_current && roster.level() < Level::STRICT && statuses(self.nodes()).any(is_migrated);
        let pause = "the migrated ledger refuses payments until `kedge upgrade` has switched it";
        outages.chain(is_paused.then(|| pause.into())).collect()
    }

    /// A line for each committee, and then one for each thing that needs a look.
    fn for_people(&self) -> String {
        let row = |name: String, it: &Committee, sealed, anchored| {
            let members: String = it.members.iter().map(|node| it.mark(node)).collect();
            let leader = it.leader.map_or("NONE".into(), |leader| leader.to_string());
            [name, members, leader, or_dash(it.term), sealed, anchored]
        };
        let main = row("main".into(), &self.main, String::new(), or_dash(self.anchored_height));
        let shards = self.shards.iter().map(|it| {
            row(it.shard.to_string(), &it.committee, or_dash(it.sealed), or_dash(it.anchored))
        });
        let header = ["shard", "seats", "leader", ">term", ">sealed", ">anchored"];
        let mut lines =
            vec![table(header, [main].into_iter().chain(shards)), format!("({LEGEND})\n")];

        let is_down = |node: &&Node| node.status.is_none();
        let down: Vec<_> = self.nodes().filter(is_down).map(|node| node.name.to_string()).collect();
        let all = self.nodes().count();
        lines.push(match all - down.len() {
            0 => "no node is up".into(),
            up if up == all => format!("all {all} nodes are up"),
            up => format!("{up} of {all} nodes are up; down: {}", down.join(", ")),
        });
        lines.extend(self.builds());
        lines.extend(self.advice());
        lines.extend(self.spare_lines());
        lines.extend(self.zones());
        let drained = statuses(self.nodes()).filter(|it| it.drained);
        lines.extend(drained.map(|it| format!("{} is drained", it.node)));
        lines.extend(self.seating_lines());
        let expiry = |it: &Status| Some((it.certificate_expiry?, it.node));
        if let Some((time, node)) = statuses(self.nodes()).filter_map(expiry).min() {
            lines
                .push(format!("the first certificate to expire is {node}'s, on {:.10}", utc(time)));
        }
        for Status { node, readiness, waiting_for, alarms, .. } in statuses(self.nodes()) {
            lines.extend(waiting_for.iter().map(|what| format!("{node} is {readiness}: {what}")));
            lines.extend(alarms.iter().map(|alarm| format!("ALARM at {node}: {alarm}")));
        }
        for (name, node, gauge @ Gauge { used, limit }) in
            Status::tightest(statuses(self.nodes()), TIGHTEST)
        {
            lines.push(format!(
                "{name} is {:.0}% full at {node}: {used} of {limit}",
                gauge.percent()
            ));
        }
        lines.join("\n")
    }

    /// What each committee without a leader waits for, and the one command for all that it would help.
    fn advice(&self) -> Vec<String> {
        let (mut lines, mut awaited) = (Vec::new(), Vec::new());
        let shards = self.shards.iter().map(|it| &it.committee);
        for committee in [&self.main].into_iter().chain(shards) {
            let Some(member) = committee.members.first().map(|it| it.name) else { continue };
            let (name, outlook) = (switched_off::name(member), Outlook::of(committee.running()));
            // One that is only prepared, or a ledger that is all down, needs no advice.
            if committee.running().next().is_none() && !self.expects(member) {
                continue;
            }
            let advice = switched_off::advice(member, &outlook);
            lines.extend(advice.map(|advice| format!("{name} has no leader: {advice}")));
            if let Outlook::NeedsDisk { down, damaged } = &outlook
                && let ([first, second], []) = (&down[..], &damaged[..])
                && let (Some(first), Some(second)) =
                    (member.colleague(*first), member.colleague(*second))
            {
                lines.push(format!(
                    "to free {name}, start {first}, with an empty data folder if its disk is lost, and \
                     run `kedge switched-off {second}`"
                ));
            }
            if !committee.out.is_empty() {
                let (count, out) = (SEATS - committee.out.len(), names(&committee.out));
                lines.push(format!(
                    "ALARM: {name} has only {count} of {SEATS} seats, without {out}. Start what is \
                     down, or see docs/operating/replacing.md"
                ));
            }
            if let Outlook::Awaits(seats) = outlook {
                let nodes = seats.into_iter().filter_map(|seat| member.colleague(seat));
                awaited.extend(nodes.map(|node| node.to_string()));
            }
        }
        if !awaited.is_empty() {
            let command = format!("kedge switched-off {}", awaited.join(" "));
            lines.push(format!("only if they will not start, and are off, run `{command}`"));
        }
        lines
    }

    fn expects(&self, member: NodeId) -> bool {
        self.anchored_height.is_some() && self.admitted.contains(&member)
    }

    /// How many spares are ready, which are not, and where the others have gone.
    fn spare_lines(&self) -> Vec<String> {
        let (seated, idle): (Vec<_>, Vec<_>) = self.spares.iter().partition(|it| it.seat.is_some());
        let ready = idle.iter().filter(|it| it.ready).count();
        let count = (!self.spares.is_empty())
            .then(|| format!("{ready} of {} spares are ready", idle.len()));
        let silent = idle
            .iter()
            .filter(|it| !it.ready)
            .map(|it| format!("{} does not answer, or cannot read the roster", it.name));
        let seats = seated.iter().filter_map(|it| Some(format!("{} is now {}", it.name, it.seat?)));
        count.into_iter().chain(silent).chain(seats).collect()
    }

    /// A line for each build and level, which names its nodes unless most have it.
    fn builds(&self) -> Vec<String> {
        let mut builds = BTreeMap::<String, Vec<String>>::new();
        for status in statuses(self.nodes()) {
            let build = match &status.build {
                Some(Build { version, level, highest_level, .. }) if level < highest_level => {
                    format!("build {version} at level {level}, ready for level {highest_level}")
                }
                Some(Build { version, level, .. }) => format!("build {version} at level {level}"),
                None => "an unknown build".into(),
            };
            builds.entry(build).or_default().push(status.node.to_string());
        }
        let up = statuses(self.nodes()).count();
        let line = |(build, nodes): (String, Vec<String>)| match nodes.len() {
            count if count > 1 && 2 * count > up => format!("{build}: {count} nodes"),
            _ => format!("{build}: {}", nodes.join(", ")),
        };
        builds.into_iter().map(line).collect()
    }

    /// A table of the zones that nodes have named, if any has: what runs there, and who leads.
    fn zones(&self) -> Option<String> {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for status in statuses(self.nodes()) {
            status.zone.iter().for_each(|zone| zones.entry(zone).or_default().push(status.node));
        }
        let committees = [&self.main].into_iter().chain(self.shards.iter().map(|it| &it.committee));
        let leaders: Vec<_> = committees.filter_map(|it| it.leader).collect();
        let row = |(zone, nodes): (&&str, &Vec<NodeId>)| {
            let leading = leaders.iter().filter(|it| nodes.contains(it)).map(NodeId::to_string);
            [zone.to_string(), nodes.len().to_string(), Vec::from_iter(leading).join(" ")]
        };
        let zones =
            (!zones.is_empty()).then(|| table(["zone", ">up", "leaders"], zones.iter().map(row)));
        zones.map(|table| format!("\n{table}\n"))
    }

    /// Who is excused, and who must not be stopped. Neither line appears in a healthy ledger.
    fn seating_lines(&self) -> impl Iterator<Item = String> {
        let committees = self.shards.iter().map(|it| &it.committee);
        let leaders = [&self.main].into_iter().chain(committees).filter_map(Committee::leading);
        let excused =
            leaders.flat_map(|it| it.excused.iter().filter_map(|seat| it.node.colleague(*seat)));
        let needed = statuses(self.nodes()).filter(|it| !it.safe_to_stop).map(|it| it.node);
        let line = |label: &str, nodes: Vec<NodeId>| {
            (!nodes.is_empty()).then(|| format!("{label}: {}", names(&nodes)))
        };
        [line("excused", excused.collect()), line("not safe to stop", needed.collect())]
            .into_iter()
            .flatten()
    }
}

impl Committee {
    fn new(members: Vec<Node>) -> Self {
        let term = statuses(&members).map(|it| it.term).max();
        let leader = Status::leader_among(members.iter().filter_map(|node| node.status.as_ref()));
        let out = members.iter().filter(|node| leader.is_some_and(|it| node.is_out(it)));
        Self {
            leader: leader.map(|it| it.node),
            term,
            out: out.map(|it| it.name).collect(),
            members,
        }
    }

    fn running(&self) -> impl Iterator<Item = &Status> + Clone {
        self.members.iter().filter_map(|node| node.status.as_ref())
    }

    fn leading(&self) -> Option<&Status> {
        statuses(&self.members).find(|it| Some(it.node) == self.leader)
    }

    fn outage(&self) -> Option<String> {
        match self.leading() {
            Some(Status { refusing: Some(why), .. }) => Some(format!("refuses orders, as {why}")),
            Some(_) if self.out.is_empty() => None,
            Some(_) => Some(format!("is short of seats, without {}", names(&self.out))),
            None => Some("has no leader".into()),
        }
    }

    fn mark(&self, node: &Node) -> char {
        match node.status.as_ref().map(|status| status.readiness) {
            _ if self.leader == Some(node.name) => 'L',
            Some(Readiness::Healthy) => '+',
            Some(Readiness::FillingHistory) => 'h',
            Some(Readiness::CatchingUp) => 'c',
            Some(Readiness::Waiting) => 'w',
            Some(Readiness::Empty) => 'e',
            Some(Readiness::Replaced) | None => '-',
        }
    }
}

impl Node {
    /// Whether `leader` does without it. One that was only slow to answer is still linked to that.
    fn is_out(&self, leader: &Status) -> bool {
        let Some(seat) = leader.node.seat_of(self.name) else { return false };
        let takes_part = match &self.status {
            Some(status) => status.readiness >= Readiness::FillingHistory,
            None => leader.linked.contains(&seat),
        };
        !takes_part || leader.excused.contains(&seat) || leader.called.contains(&seat)
    }
}

fn names(nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
}

fn statuses<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> impl Iterator<Item = &'a Status> {
    nodes.into_iter().filter_map(|node| node.status.as_ref())
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn member(name: &str, term: u64, leading: bool) -> Node {
        let status = json!({
            "node": name, "readiness": "healthy", "alarms": ["a proof was rejected"],
            "leading": leading, "term": term,
            "sealed": 2, "anchored": 1, "main_height": term, "counters": {}, "gauges": {},
        });
        let status: Status = serde_json::from_value(status).unwrap();
        Node { name: status.node, status: Some(status), error: None }
    }

    #[test]
    fn a_leader_of_an_earlier_term_is_not_shown_as_one() {
        let nodes = [
            member("shard-0-0", 1, true),
            member("shard-0-1", 2, true),
            member("shard-1-0", 1, true),
            member("shard-1-1", 2, false),
        ];
        let overview = Overview::new(nodes.into_iter());
        let leaders = overview.shards.iter().map(|shard| shard.committee.leader);
        assert!(leaders.eq(["shard-0-1".parse().ok(), None]));
        assert!(overview.for_people().contains("ALARM at shard-1-1: a proof was rejected"));
    }
}
