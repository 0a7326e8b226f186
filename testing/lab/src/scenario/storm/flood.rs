//! One token does its worst, in one way after another, while others pay at half the capacity.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result};
use derive_more::Display;
use kedge_api::proto;
use kedge_client::Cluster;
use kedge_ledger::{
    Height, NodeId, Nonce, Order, OrderId, Orders, Place, Signed,
    testing::{account, shard, transfer},
};
use kedge_load::{Row, Workload};
use kedge_service::{MAX_PAGE, Query, Request};
use tokio::task::JoinSet;

use super::{
    POLITE, Threads, WITHIN_MS, cores, measured,
    rude::{Line, MESSAGE},
    size,
};
use crate::scenario::{Flags, Load, Plot, Report, Run, Series, Size, Stage, plot::member_memory};

/// The token that floods.
const TOKEN: u64 = 666;
/// Its connections to each node that it floods, and its streams or reads on each of them.
const CONNECTIONS: usize = 16;
const STREAMS: usize = 16;
const READS: usize = 64;
/// The quiet before each flood.
const LULL_S: f64 = 4.0;

#[derive(Clone, Copy, Display)]
enum Flood {
    #[display("bad signatures")]
    Signatures,
    /// Half of them are near enough to be kept waiting.
    #[display("far-ahead nonces")]
    Nonces,
    #[display("statuses")]
    CheapReads,
    /// Statements, the feed, evidence and snapshots.
    #[display("dear reads")]
    DearReads,
}

const FLOODS: [Flood; 4] = [Flood::Signatures, Flood::Nonces, Flood::CheapReads, Flood::DearReads];

pub(in crate::scenario) async fn play(flags: &Flags) -> Result<Report> {
    let (size, ramp) = measured(size(flags, 6.0)).await?;
    let during = |nth: usize| {
        let start = LULL_S + nth as f64 * (size.seconds + LULL_S);
        start..start + size.seconds
    };
    let all = 0.0..during(FLOODS.len()).start;
    let load = Load::workload(&size, Workload::Peak, POLITE * size.rate, None, all)?.impatient();
    let whole = Size {
        accounts: size.accounts + 2 * MESSAGE as u64 * u64::from(size.shards),
        ..size.clone()
    };
    let answered = FLOODS.map(|_| Arc::<AtomicU64>::default());
    let run = Run::new("flooded", &whole, &load, async |stage| {
        for (nth, flood) in FLOODS.into_iter().enumerate() {
            let (threads, leader) = (Threads::start()?, stage.leader(Some(shard(0))).await?);
            let asks = flood.asks(&stage.ledger.cluster, &size)?;
            stage.at(during(nth).start).await;
            stage.mark(flood);
            let mut tasks = {
                let _context = threads.handle().enter();
                flood.start(&stage.ledger.cluster, leader, &asks, &answered[nth])?
            };
            stage.at(during(nth).end).await;
            tasks.shutdown().await;
        }
        Ok(())
    })
    .await?;

    let mut report = Report::new("floods", &whole);
    let payments = run.payments();
    for (nth, flood) in FLOODS.into_iter().enumerate() {
        let others = payments.due(during(nth));
        report.at_most(
            format!("others' final p99 under {flood}"),
            others.finality().p99(),
            WITHIN_MS,
            "ms",
        );
        report.note(format!(
            "{flood}: {:.0}/s answered, {:.1} cores; others {:.1}% admitted, p99 acknowledged {:.0} ms",
            answered[nth].load(Relaxed) as f64 / size.seconds, cores(&run, during(nth)),
            others.admitted_percent(),
            others.only(Row::was_applied).ack().p99(),
        ));
    }
    report.at_most("elections", run.samples.elections() as f64, 0.0, "");
    let calm = payments.due(1.0..LULL_S - 2.0);
    report.note(format!(
        "others pay {:.0}/s; with no flood {:.1} cores besides proofs, p99 acknowledged {:.0} ms, final {:.0} ms; at most {:.0} MB",
        POLITE * size.rate,
        cores(&run, 1.0..LULL_S), calm.ack().p99(),
        calm.finality().p99(),
        run.samples.peak(0.0..f64::INFINITY, member_memory),
    ));
    report.plot = Plot::of(&run, None);
    let admitted = payments.only(Row::was_applied);
    report.plot.panels[1].series[1] =
        Series::by_due("due to final", &admitted, |it| it.finality().p99());
    report.runs.extend(ramp.into_iter().chain([run]));
    Ok(report)
}

impl Flood {
    /// The message that its streams send again and again, for accounts that are the flooder's own.
    fn asks(self, cluster: &Cluster, size: &Size) -> Result<proto::Asks> {
        let (trial, map) = (cluster.trial.context("`kedge dev` makes trial accounts")?, size.map());
        let payers = (size.accounts + 1..).filter(|&it| map.shard_of(account(it)) == shard(0));
        let submit = |(id, payer): (u64, u64)| {
            let nonce = if id % 2 == 0 { 100 } else { 1 << 40 };
            let orders = Orders(vec![Order::Pay(transfer(payer, nonce, 1, 1))]);
            let mut signed = Signed::new(cluster.genesis.id(), orders, &trial.key(account(payer)));
            // A wrong scalar is found out only at the full price.
            signed.signature.0[32] ^= u8::from(matches!(self, Self::Signatures));
            proto::asks::Submit { id, orders: Some((&signed).into()) }
        };
        let submissions = (0..).zip(payers).take(MESSAGE).map(submit).collect();
        Ok(proto::Asks { submissions, ..Default::default() })
    }

    fn start(
        self,
        cluster: &Cluster,
        leader: NodeId,
        asks: &proto::Asks,
        answered: &Arc<AtomicU64>,
    ) -> Result<JoinSet<Result<()>>> {
        let mut tasks = JoinSet::new();
        let shards = cluster.genesis.registry.committees.len() as u64;
        for _ in 0..CONNECTIONS {
            if let Self::Signatures | Self::Nonces = self {
                let line = Line::open(cluster, TOKEN, leader)?;
                for _ in 0..STREAMS {
                    tasks.spawn(submit(line.clone(), asks.clone(), answered.clone()));
                }
                continue;
            }
            for member in Stage::members(Some(shard(0))) {
                let line = Line::open(cluster, TOKEN, member)?;
                for nth in 0..READS as u64 {
                    tasks.spawn(read(line.clone(), self.question(nth, shards), answered.clone()));
                }
            }
        }
        Ok(tasks)
    }

    fn question(self, nth: u64, shards: u64) -> Request {
        let (account, from, limit) = (account((1 + nth) * shards), Place::default(), MAX_PAGE);
        Request::Query(match (self, nth % 5) {
            (Self::DearReads, 0) => Query::Statement {
                account,
                from: from.into(),
                limit,
                selection: Default::default(),
            },
            (Self::DearReads, 1) => Query::Feed { from, limit },
            (Self::DearReads, 2) => {
                Query::RecordEvidence(Place { height: Height(1 + nth % 8), index: 0 })
            }
            (Self::DearReads, 3) => Query::BalanceInclusion { height: Height(1), account },
            (Self::DearReads, _) => Query::SnapshotAt(Height(1)),
            _ if nth.is_multiple_of(2) => return Request::Status,
            _ => return Request::Order(OrderId { payer: account, nonce: Nonce(0) }),
        })
    }
}

/// It opens its stream again whenever that is refused or closed.
async fn submit(mut line: Line, message: proto::Asks, answered: Arc<AtomicU64>) -> Result<()> {
    loop {
        let Ok((asks, mut answers)) = line.exchange().await else { continue };
        loop {
            tokio::select! {
                Ok(room) = asks.reserve() => room.send(message.clone()),
                heard = answers.message() => {
                    let Ok(Some(heard)) = heard else { break };
                    answered.fetch_add(heard.items.len() as u64, Relaxed);
                }
            }
        }
    }
}

async fn read(mut line: Line, request: Request, answered: Arc<AtomicU64>) -> Result<()> {
    loop {
        if let Request::Query(Query::SnapshotAt(_)) = request {
            let mut question = line.authorized(proto::Question::try_from(&request)?);
            let level = u32::from(kedge_ledger::Level::highest().0);
            question.metadata_mut().insert(kedge_api::LEVEL_HEADER, level.into());
            if let Ok(mut parts) = line.node.download(question).await {
                while let Ok(Some(_)) = parts.get_mut().message().await {}
            }
        } else {
            line.pester(&request).await?;
        }
        answered.fetch_add(1, Relaxed);
    }
}
