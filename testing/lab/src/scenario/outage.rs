//! A shard loses its majority. It must say so, hold nobody else up, and lose no credit.

use anyhow::{Context, Result};
use futures_util::future::join_all;
use kedge_client::Error;
use kedge_ledger::{
    AccountId, Amount, Input, NodeId, Nonce, Order, Orders, Reference, ShardId, Signed, Transfer,
};
use kedge_load::Outcome;
use kedge_service::Refusal;

use super::{Calm, Fault, Flags, Load, Report, Run, Series, Size, Stage, failover::SAME};

const WARM_UP: f64 = 5.0;
const AFTERWARDS: f64 = 12.0;
/// How long a silent leader may go unnoticed, and so how long this one may think that it leads.
const PROMPTLY_MS: f64 = 1000.0;

/// When writes were first refused with "no majority", and how long that answer took.
struct Refusing {
    after_ms: f64,
    answer_ms: f64,
}

impl Refusing {
    const NEVER: Self = Self { after_ms: f64::INFINITY, answer_ms: f64::INFINITY };
}

/// Three followers are killed. That is the hard case, because the leader has yet to find out.
pub(super) async fn play(flags: &Flags) -> Result<Report> {
    let size = flags.size(Size::peak(20.0), Size { shards: 3, ..Size::small(8.0) });
    let (down, back) = (size.map().shard_of(AccountId::TREASURY), WARM_UP + size.seconds);
    let load = Load::peak(&size, back + AFTERWARDS)?.impatient();
    let calm = Calm::new(flags, &size, &load).await?;
    let (mut redirected, mut direct) = (Refusing::NEVER, Refusing::NEVER);
    let run = Run::new("outage", &size, &load, async |stage| {
        stage.at(WARM_UP).await;
        let leader = stage.leader(Some(down)).await?;
        let dead: Vec<_> =
            Stage::members(Some(down)).into_iter().filter(|&it| it != leader).take(3).collect();
        let killed = stage.mark("three killed");
        dead.iter().try_for_each(|&node| stage.ledger.strike(Fault::Killed, node))?;
        let watch = async |follows_redirection| {
            while stage.now() < back {
                let asked = stage.now();
                if survivors_refuse(stage, down, &dead, follows_redirection).await? {
                    let [after_ms, answer_ms] = [killed, asked].map(|it| 1e3 * (stage.now() - it));
                    return Ok(Refusing { after_ms, answer_ms });
                }
                stage.at(asked + 0.02).await;
            }
            anyhow::Ok(Refusing::NEVER)
        };
        (redirected, direct) = tokio::try_join!(watch(true), watch(false))?;
        stage.at(back).await;
        stage.mark("started again");
        dead.iter().try_for_each(|&node| stage.ledger.revive(node))
    })
    .await?;

    let mut report = Report::new("shard-down", &size);
    for (who, refusing) in
        [("a redirected client hears", &redirected), ("both survivors say", &direct)]
    {
        report.at_most(
            format!("until {who} \"no majority\""),
            refusing.after_ms,
            PROMPTLY_MS,
            "ms",
        );
    }
    let elsewhere = |source, destination| source != down && destination != down;
    let [others, usual] =
        [run.payments(), calm.payments()].map(|it| it.due(WARM_UP..back).between(elsewhere));
    report.at_most(
        "the others' credit p99",
        others.credit().p99(),
        SAME * usual.credit().p99(),
        "ms",
    );
    let owed = run.payments().between(|source, destination| source != down && destination == down);
    let owed = owed.due(WARM_UP..back);
    let missing = owed.count() - owed.ended(Outcome::Credited);
    report.at_most(format!("of {} payments to it, not credited", owed.count()), missing, 0.0, "");
    let last_s = owed.rows().filter_map(|row| row.credited_us).max().unwrap_or(0) as f64 / 1e6;
    report.note(format!("the last of them came {:.2} s after the restart", last_s - back));
    report.note(format!("a refusal took {:.1} ms", redirected.answer_ms));
    report.note(format!("others: {others}\nthe same, calm: {usual}"));
    let line = Series::by_due("the others' credit", &run.payments().between(elsewhere), |it| {
        it.credit().p99()
    });
    Ok(report.comparing(run, &calm).with_waits([line]))
}

/// Asks with a payment of nothing, which no leader would admit, so that asking changes nothing.
async fn survivors_refuse(
    stage: &Stage,
    shard: ShardId,
    dead: &[NodeId],
    follows_redirection: bool,
) -> Result<bool> {
    let (cluster, payer) = (&stage.ledger.cluster, AccountId::TREASURY);
    let (nonce, amount, reference) = (Nonce(0), Amount::ZERO, Reference::default());
    let orders = Orders(vec![Order::Pay(Transfer::new(payer, nonce, payer, amount, reference))]);
    let key = cluster.trial.context("the ledger has trial accounts")?.key(payer);
    let input = Input::Orders(Signed::new(cluster.genesis.id(), orders, &key));
    let refuses = async |node| {
        let mut answer = stage.ledger.client.node(node).submit(&input).await;
        if let Err(Error::Refused(Refusal::NotLeader(seat))) = answer
            && follows_redirection
        {
            answer = stage.ledger.client.node(NodeId::Shard(shard, seat)).submit(&input).await;
        }
        matches!(answer, Err(Error::Refused(Refusal::NoMajority)))
    };
    let survivors = Stage::members(Some(shard)).into_iter().filter(|node| !dead.contains(node));
    Ok(!join_all(survivors.map(refuses)).await.contains(&false))
}
