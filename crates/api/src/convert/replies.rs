//! Every reply but snapshots and bundles, which travel in parts.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Amount, Anchor, BUCKETS, Balance, BucketMap, Edition, Evidence, Format, Generation, Height,
    Home, Inclusion, Level, MAX_BATCH, MAX_SHARDS, MainHeight, RosterEvidence, SEATS, Signed,
    Timestamp, at_most, formats,
};
use kedge_service::{
    Answer, BatchAnswer, Build, CatalogReply, Counters, Cursor, Executed, Gauge, Gauges, Histogram,
    KeyReport, Line, MAX_ACCOUNTS, MAX_PAGE, MAX_PLACES, Opened, Page, Readiness, Recorded, Reply,
    Status, Steps, Waits,
};

use super::{Malformed, each, list, missing, number, optional, required};
use crate::proto::{
    self, node_status, order_answers,
    reply::{Anchors, Departure, Kind, Map, MaybeAccount, Standings},
    statement_page,
};

/// An account's path to a header, if the account exists.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct MaybeBalance(Option<Box<Inclusion<Balance>>>);

/// The request that left each of some records, if one did.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct MaybeRequests(
    #[borsh(deserialize_with = "at_most::<MAX_PLACES, _>")] Vec<Option<Executed>>,
);

formats!(MaybeBalance = "balance-inclusion", MaybeRequests = "executed-requests");

impl TryFrom<Reply> for proto::Reply {
    type Error = Malformed;

    fn try_from(reply: Reply) -> Result<Self, Malformed> {
        let kind = match reply {
            Reply::Orders(answers) => Kind::Orders(answers.into()),
            Reply::Openings { results, height } => Kind::Openings((results, height).into()),
            Reply::Batch(answer) => Kind::Batch(answer.encode().into()),
            Reply::Keys(report) => Kind::Keys(report.encode().into()),
            Reply::KeyPage(page) => Kind::KeyPage(page.encode().into()),
            Reply::Catalog(reply) => Kind::Catalog(reply.encode().into()),
            Reply::Traces(traces) => Kind::Traces(traces.encode().into()),
            Reply::Requests(all) => Kind::Requests(MaybeRequests(all).encode().into()),
            Reply::Account(it) => Kind::Account(MaybeAccount { account: it.map(Into::into) }),
            Reply::Record(it) => Kind::Record(proto::MaybeRecord { record: it.map(Into::into) }),
            Reply::Statement(page) => Kind::Statement(page.into()),
            Reply::Feed(page) => Kind::Feed(page.into()),
            Reply::Events(sections) => Kind::Events(sections.encode().into()),
            Reply::Standings(them) => Kind::Standings(Standings { standings: each(them) }),
            Reply::Snapshot(_) | Reply::Bundles(_) | Reply::LaterBundles { .. } => {
                return Err(Malformed("that reply may be large; use Download".into()));
            }
            Reply::RecordEvidence(evidence) => Kind::RecordEvidence(evidence.encode().into()),
            Reply::BalanceInclusion(it) => Kind::BalanceInclusion(MaybeBalance(it).encode().into()),
            Reply::Map { map, populations } => {
                Kind::Map(Map { homes: each(map.0.to_vec()), populations })
            }
            Reply::Departure(it) => Kind::Departure(Departure {
                height: it.map(|(height, _)| height.0),
                destination: it.map_or(0, |(_, shard)| shard.get() as u32),
            }),
            Reply::Included(it) => Kind::Included(it),
            Reply::Bulk(bulk) => Kind::Bulk(bulk.into()),
            Reply::Cut(anchors) => {
                let anchors = anchors.iter().map(|anchor| anchor.encode().into()).collect();
                Kind::Cut(Anchors { anchors })
            }
            Reply::Roster(evidence) => Kind::Roster(evidence.encode().into()),
            Reply::Status(status) => Kind::Status((*status).into()),
            Reply::Done => Kind::Done(proto::Nothing {}),
        };
        Ok(Self { kind: Some(kind) })
    }
}

impl TryFrom<proto::Reply> for Reply {
    type Error = Malformed;

    fn try_from(reply: proto::Reply) -> Result<Self, Malformed> {
        Ok(match reply.kind.ok_or_else(|| missing("reply"))? {
            Kind::Orders(answers) => Self::Orders(answers.try_into()?),
            Kind::Openings(proto::OpeningResults { results, height }) => {
                let results = list(results, ("results", MAX_BATCH), opened)?;
                Self::Openings { results, height: Height(height) }
            }
            Kind::Batch(bytes) => Self::Batch(BatchAnswer::decode(&bytes)?),
            Kind::Keys(bytes) => Self::Keys(KeyReport::decode(&bytes)?),
            Kind::KeyPage(bytes) => Self::KeyPage(kedge_service::KeyPage::decode(&bytes)?),
            Kind::Catalog(bytes) => Self::Catalog(CatalogReply::decode(&bytes)?),
            Kind::Traces(bytes) => Self::Traces(Format::decode(&bytes)?),
            Kind::Requests(bytes) => Self::Requests(MaybeRequests::decode(&bytes)?.0),
            Kind::Account(maybe) => Self::Account(optional(maybe.account)?),
            Kind::Record(maybe) => Self::Record(maybe.try_into()?),
            Kind::Statement(page) => Self::Statement(page.try_into()?),
            Kind::Feed(page) => Self::Feed(page.try_into()?),
            Kind::Events(bytes) => Self::Events(kedge_service::Sections::decode(&bytes)?),
            Kind::Standings(Standings { standings }) => {
                Self::Standings(list(standings, ("standings", MAX_ACCOUNTS), |it| Ok(it.into()))?)
            }
            Kind::RecordEvidence(bytes) => Self::RecordEvidence(Evidence::decode(&bytes)?.into()),
            Kind::BalanceInclusion(bytes) => {
                Self::BalanceInclusion(MaybeBalance::decode(&bytes)?.0)
            }
            Kind::Map(Map { homes, populations }) => {
                let homes = list(homes, ("homes", BUCKETS), Home::try_from)?;
                let homes = Box::<[Home; BUCKETS]>::try_from(homes)
                    .ok()
                    .filter(|_| populations.len() == BUCKETS);
                Self::Map {
                    map: BucketMap(homes.ok_or_else(|| missing("homes"))?.into()),
                    populations,
                }
            }
            Kind::Departure(Departure { height, destination }) => {
                Self::Departure(height.map(Height).zip(Some(number(destination)?)))
            }
            Kind::Included(it) => Self::Included(it),
            Kind::Bulk(bulk) => Self::Bulk(bulk.try_into()?),
            Kind::Cut(Anchors { anchors }) => {
                Self::Cut(list(anchors, ("anchors", MAX_SHARDS), |it| Ok(Anchor::decode(&it)?))?)
            }
            Kind::Roster(bytes) => Self::Roster(RosterEvidence::decode(&bytes)?.into()),
            Kind::Status(status) => Self::Status(Box::new(status.try_into()?)),
            Kind::Done(_) => Self::Done,
            Kind::Addresses(_) => return Err(Malformed("addresses were not asked for".into())),
        })
    }
}

impl From<Vec<Answer>> for proto::OrderAnswers {
    fn from(answers: Vec<Answer>) -> Self {
        let convert = |answer| {
            let replayed = matches!(answer, Answer::Replayed(_));
            let (recorded, conflict, home) = match answer {
                Answer::Recorded(recorded) | Answer::Replayed(recorded) => {
                    (Some(recorded), false, None)
                }
                Answer::Conflict(recorded) => (Some(recorded), true, None),
                Answer::Used => (None, false, None),
                Answer::Elsewhere(home) => (None, false, Some(home)),
            };
            let (record, elsewhere) = (recorded.map(Into::into), home.map(Into::into));
            order_answers::Answer { record, conflict, elsewhere, replayed }
        };
        Self { answers: answers.into_iter().map(convert).collect() }
    }
}

impl TryFrom<proto::OrderAnswers> for Vec<Answer> {
    type Error = Malformed;

    fn try_from(message: proto::OrderAnswers) -> Result<Self, Malformed> {
        list(message.answers, ("answers", MAX_BATCH), |answer| {
            let kind = match (answer.conflict, answer.replayed) {
                (true, _) => Answer::Conflict,
                (false, true) => Answer::Replayed,
                (false, false) => Answer::Recorded,
            };
            let unrecorded = optional(answer.elsewhere)?.map_or(Answer::Used, Answer::Elsewhere);
            Ok(optional(answer.record)?.map_or(unrecorded, kind))
        })
    }
}

impl TryFrom<proto::MaybeRecord> for Option<Recorded> {
    type Error = Malformed;

    fn try_from(maybe: proto::MaybeRecord) -> Result<Self, Malformed> {
        optional(maybe.record)
    }
}

impl From<(Vec<Opened>, Height)> for proto::OpeningResults {
    fn from((results, height): (Vec<Opened>, Height)) -> Self {
        let convert = |opened| match opened {
            Opened::Open => proto::Opened::Open as i32,
            Opened::Taken => proto::Opened::Taken as i32,
        };
        Self { results: results.into_iter().map(convert).collect(), height: height.0 }
    }
}

fn opened(raw: i32) -> Result<Opened, Malformed> {
    match raw.try_into() {
        Ok(proto::Opened::Open) => Ok(Opened::Open),
        Ok(proto::Opened::Taken) => Ok(Opened::Taken),
        Ok(proto::Opened::Unspecified) | Err(_) => Err(missing("result")),
    }
}

impl From<Page<Line, Cursor>> for proto::StatementPage {
    fn from(Page { items, next, more }: Page<Line, Cursor>) -> Self {
        let convert = |line: Line| statement_page::Line {
            record: Some(line.recorded.into()),
            balance: line.balance.0,
            ..Default::default()
        };
        let lines = items.into_iter().map(convert).collect();
        Self { lines, next: Some(next.into()), more, ..Default::default() }
    }
}

impl TryFrom<proto::StatementPage> for Page<Line, Cursor> {
    type Error = Malformed;

    fn try_from(page: proto::StatementPage) -> Result<Self, Malformed> {
        let items = list(page.lines, ("lines", MAX_PAGE as usize), |line| {
            Ok(Line { recorded: required(line.record, "record")?, balance: Amount(line.balance) })
        })?;
        Ok(Self { items, next: page.next.ok_or_else(|| missing("next"))?.into(), more: page.more })
    }
}

impl<C: Into<proto::Place>> From<Page<Recorded, C>> for proto::FeedPage {
    fn from(Page { items, next, more }: Page<Recorded, C>) -> Self {
        Self { records: each(items), next: Some(next.into()), more }
    }
}

impl TryFrom<proto::FeedPage> for Page<Recorded> {
    type Error = Malformed;

    fn try_from(page: proto::FeedPage) -> Result<Self, Malformed> {
        let items = list(page.records, ("records", MAX_PAGE as usize), Recorded::try_from)?;
        Ok(Self { items, next: page.next.ok_or_else(|| missing("next"))?.into(), more: page.more })
    }
}

impl From<Status> for proto::NodeStatus {
    fn from(status: Status) -> Self {
        let readiness = match status.readiness {
            Readiness::Replaced => node_status::Readiness::Replaced,
            Readiness::Empty => node_status::Readiness::Empty,
            Readiness::Waiting => node_status::Readiness::Waiting,
            Readiness::CatchingUp => node_status::Readiness::CatchingUp,
            Readiness::FillingHistory => node_status::Readiness::FillingHistory,
            Readiness::Healthy => node_status::Readiness::Healthy,
        };
        let gauge = |(name, Gauge { used, limit })| (name, node_status::Gauge { used, limit });
        let mut steps = status.waits.steps;
        let taken = steps.by_name().into_iter().filter(|(_, it)| it.count() > 0);
        Self {
            node: status.node.to_string(),
            readiness: readiness.into(),
            waiting_for: status.waiting_for,
            alarms: status.alarms,
            leader_seat: status.leader.map(|seat| seat.get() as u32),
            leading: status.leading,
            refusing: status.refusing,
            zone: status.zone,
            drained: status.drained,
            generation: status.generation.0,
            seated_generations: status.seated_generations.iter().map(|it| it.0).collect(),
            linked_seats: status.linked.iter().map(|seat| seat.get() as u32).collect(),
            excused_seats: status.excused.iter().map(|seat| seat.get() as u32).collect(),
            vacancies: status.vacancies.iter().map(|it| it.encode().into()).collect(),
            overdue_seats: status.overdue.iter().map(|seat| seat.get() as u32).collect(),
            unheard_shards: status.unheard_shards.iter().map(|shard| shard.get()).collect(),
            called_seats: status.called.iter().map(|seat| seat.get() as u32).collect(),
            awaited_seats: status.awaited.iter().map(|seat| seat.get() as u32).collect(),
            awaited_committees: status.awaited_committees,
            has_run_before: status.has_run_before,
            needs_operator: status.needs_operator,
            damaged: status.damaged,
            last_entry_term: status.last_entry.0,
            last_entry_index: status.last_entry.1,
            safe_to_stop: status.safe_to_stop,
            term: status.term,
            sealed_height: status.sealed.0,
            final_height: status.anchored.0,
            anchored_height: status.main_height.0,
            edition: status.edition.0,
            counters: status
                .counters
                .0
                .iter()
                .map(|(it, &count)| (it.to_string(), count))
                .collect(),
            gauges: status.gauges.0.into_iter().map(gauge).collect(),
            acknowledged_waits: Some(status.waits.acknowledged.into()),
            final_waits: Some(status.waits.finality.into()),
            steps: taken.map(|(name, it)| (name.into(), (*it).into())).collect(),
            time_us: status.time.map(|time| time.0),
            certificate_expiry_us: status.certificate_expiry.map(|time| time.0),
            build: status.build.map(Into::into),
        }
    }
}

impl TryFrom<proto::NodeStatus> for Status {
    type Error = Malformed;

    fn try_from(status: proto::NodeStatus) -> Result<Self, Malformed> {
        let gauge = |(name, node_status::Gauge { used, limit })| (name, Gauge { used, limit });
        // A newer node may count things that this build has no name for.
        let known = |(name, count): (String, u64)| Some((name.parse().ok()?, count));
        let mut steps = Steps::default();
        for (name, step) in steps.by_name() {
            *step = status.steps.get(name).cloned().map(Into::into).unwrap_or_default();
        }
        Ok(Self {
            node: status.node.parse().map_err(|_| Malformed("`node` names no node".into()))?,
            readiness: match status.readiness() {
                node_status::Readiness::Replaced => Readiness::Replaced,
                node_status::Readiness::Empty => Readiness::Empty,
                node_status::Readiness::Waiting => Readiness::Waiting,
                node_status::Readiness::CatchingUp => Readiness::CatchingUp,
                node_status::Readiness::FillingHistory => Readiness::FillingHistory,
                node_status::Readiness::Healthy => Readiness::Healthy,
            },
            waiting_for: status.waiting_for,
            alarms: status.alarms,
            leader: status.leader_seat.map(number).transpose()?,
            leading: status.leading,
            refusing: status.refusing,
            zone: status.zone,
            drained: status.drained,
            generation: Generation(status.generation),
            seated_generations: status.seated_generations.into_iter().map(Generation).collect(),
            linked: status.linked_seats.into_iter().map(number).collect::<Result<_, _>>()?,
            excused: status.excused_seats.into_iter().map(number).collect::<Result<_, _>>()?,
            vacancies: list(status.vacancies, ("vacancies", SEATS), |it| Ok(Signed::decode(&it)?))?,
            overdue: list(status.overdue_seats, ("overdue_seats", SEATS), number)?,
            unheard_shards: list(
                status.unheard_shards,
                ("unheard_shards", kedge_ledger::MAX_SHARDS),
                number,
            )?,
            called: status.called_seats.into_iter().map(number).collect::<Result<_, _>>()?,
            awaited: status.awaited_seats.into_iter().map(number).collect::<Result<_, _>>()?,
            awaited_committees: status.awaited_committees,
            has_run_before: status.has_run_before,
            needs_operator: status.needs_operator,
            damaged: status.damaged,
            last_entry: (status.last_entry_term, status.last_entry_index),
            safe_to_stop: status.safe_to_stop,
            term: status.term,
            sealed: Height(status.sealed_height),
            anchored: Height(status.final_height),
            main_height: MainHeight(status.anchored_height),
            edition: Edition(status.edition),
            counters: Counters(status.counters.into_iter().filter_map(known).collect()),
            gauges: Gauges(status.gauges.into_iter().map(gauge).collect()),
            waits: Waits {
                acknowledged: status.acknowledged_waits.map(Into::into).unwrap_or_default(),
                finality: status.final_waits.map(Into::into).unwrap_or_default(),
                steps,
            },
            time: status.time_us.map(Timestamp),
            certificate_expiry: status.certificate_expiry_us.map(Timestamp),
            build: status.build.map(Build::try_from).transpose()?,
        })
    }
}

impl From<Build> for node_status::Build {
    fn from(Build { version, highest_level, level, started_at }: Build) -> Self {
        let (highest_level, level) = (highest_level.0.into(), level.0.into());
        Self { version, highest_level, level, started_at_us: started_at.0 }
    }
}

impl TryFrom<node_status::Build> for Build {
    type Error = Malformed;

    fn try_from(build: node_status::Build) -> Result<Self, Malformed> {
        let level = |raw: u32| {
            u8::try_from(raw).map(Level).map_err(|_| Malformed(format!("{raw} is no level")))
        };
        Ok(Self {
            version: build.version,
            highest_level: level(build.highest_level)?,
            level: level(build.level)?,
            started_at: Timestamp(build.started_at_us),
        })
    }
}

impl From<Histogram> for node_status::Histogram {
    fn from(Histogram { counts, sum_us }: Histogram) -> Self {
        Self { counts: counts.into(), sum_us }
    }
}

/// One with other buckets is left empty, because the rest of its status is still needed for routing.
impl From<node_status::Histogram> for Histogram {
    fn from(node_status::Histogram { counts, sum_us }: node_status::Histogram) -> Self {
        counts.try_into().map(|counts| Self { counts, sum_us }).unwrap_or_default()
    }
}
