//! One account that everybody pays, and one that pays everybody.

use anyhow::{Context, Result};
use kedge_ledger::{AccountId, Order, Place, ShardId};
use kedge_load::{Outcome, Payment, Row, Workload};

use super::{
    Calm, Fault, Flags, Load, Payments, Report, Run, Series, Size, Stage,
    failover::{SAME, around},
};

/// How long a leader that was killed stays down.
const OUTAGE: f64 = 2.0;
/// What the merchant spends while it is flooded, in payments a second.
const SPENDING: f64 = 50.0;

/// Every other shard pays one account, while leaders are killed at both ends.
pub(super) async fn merchant(flags: &Flags) -> Result<Report> {
    let quick = Size { shards: 3, rate: 6000.0, ..Size::small(15.0) };
    let size = flags.size(Size { rate: 60_000.0, ..Size::peak(30.0) }, quick);
    let (load, merchant) = flood(&size, size.seconds)?;
    let home = size.map().shard_of(merchant);
    let usual = Size { rate: background_rate(&size), ..size.clone() };
    let peak =
        Run::new("peak", &usual, &Load::peak(&usual, size.seconds)?, async |_| Ok(())).await?;
    let calm = Calm::new(flags, &size, &load).await?;
    let run = Run::new("kills", &size, &load, async |stage| {
        let sources = size.shards().filter(|&shard| shard != home);
        for (nth, shard) in (1..).zip(sources.chain([home])) {
            stage.at(size.seconds * f64::from(nth) / f64::from(size.shards + 1)).await;
            stage.outage(Fault::Killed, stage.leader(Some(shard)).await?, OUTAGE).await?;
        }
        Ok(())
    })
    .await?;

    let mut report = Report::new("hot-merchant", &size);
    let bound = SAME * peak.payments().credit().p99();
    report.at_most("credit p99 without kills", calm.payments().credit().p99(), bound, "ms");
    let missing = run.payments().count() - run.payments().ended(Outcome::Credited);
    report.at_most("with kills, not credited", missing, 0.0, "");
    report.at_most("with kills, longest credit", run.payments().credit().max(), 3500.0, "ms");
    for (name, it) in
        [("peak", peak.payments()), ("calm", calm.payments()), ("kills", run.payments())]
    {
        report.note(format!("{name}: {it}"));
    }
    let last_kill = run.marks.last().map_or(0.0, |mark| mark.at_s);
    let failover = run.payments().due(last_kill - 2.0..last_kill + 2.0);
    report.note(format!("around the merchant's failover: {failover}"));
    report.runs.push(peak);
    Ok(report.comparing(run, &calm))
}

/// On top of `peak`, the merchant is paid more than its shard can credit. No load that one machine
/// can make fills blocks of the usual size, so this ledger's are made small.
pub(super) async fn flooded(flags: &Flags) -> Result<Report> {
    let quick = Size {
        shards: 4,
        rate: 6000.0,
        settings: vec!["limits.channel_receipts=4096".into()],
        ..Size::small(20.0)
    };
    let mut size = flags.size(Size { rate: 30_000.0, ..Size::peak(45.0) }, quick);
    // Credits get three quarters of two blocks a second, which is then 60% of the flood.
    size.block_operations = Some((size.rate * 0.4) as u64);
    let (flood, merchant) = flood(&size, size.seconds)?;
    let (map, all) = (size.map(), 0.0..size.seconds);
    let home = map.shard_of(merchant);
    let spending = Load::workload(&size, Workload::HotPayer, SPENDING, Some(1.0), all.clone())?;
    let spending = spending.payments().iter().map(|&it| Payment { payer: merchant, ..it });
    let ordinary = Load::workload(&size, Workload::Peak, background_rate(&size), None, all)?;
    let ordinary = ordinary.and(spending.filter(|it| it.payee != merchant).collect()).impatient();
    let calm = Calm::new(flags, &size, &ordinary).await?;
    let run = Run::new("flooded", &size, &ordinary.and(flood), async |_| Ok(())).await?;

    let mut report = Report::new("flooded-merchant", &size);
    let payments = run.payments();
    let is_spared = |row: &Row| map.shard_of(row.payment.payee) != home;
    let is_local = |row: &Row| map.shard_of(row.payment.payer) == home;
    let mut keeps_p99 = |what: &str, is_wanted: &dyn Fn(&Row) -> bool| {
        let [flooded, usual] =
            [run.payments(), calm.payments()].map(|it| it.only(is_wanted).credit().p99());
        report.at_most(format!("credit p99 of {what}"), flooded, SAME * usual, "ms");
    };
    keeps_p99("its shard's payers", &|row| is_local(row) && is_spared(row));
    keeps_p99("the merchant's spending", &|row| row.payment.payer == merchant && is_spared(row));
    keeps_p99("the rest", &|row| !is_local(row) && is_spared(row));
    let declined = payments.only(|row| row.outcome == Outcome::Busy);
    let payers: rustc_hash::FxHashSet<_> = declined.rows().map(|row| row.payment.payer).collect();
    keeps_p99("declined payers, elsewhere", &|row| {
        payers.contains(&row.payment.payer) && is_spared(row)
    });

    report.at_least("declined as busy", declined.count(), 1.0, "");
    let others = payments.only(|row| is_local(row) || is_spared(row));
    let hurt = others.count() - others.ended(Outcome::Credited);
    report.at_most("other payments not credited", hurt, 0.0, "");
    let shares = credited_by_source(&size, &payments, home);
    let (least, most) =
        shares.iter().fold((f64::MAX, 0.0_f64), |(low, high), &it| (low.min(it), high.max(it)));
    report.at_least("least served source, of the most", 100.0 * least / most, 90.0, "%");
    let inbound = payments.between(|source, destination| source != home && destination == home);
    report.note(format!(
        "to its shard: {shares:.0?} credits a second by source, {:.1}% admitted, p99 {:.0} ms from \
         acknowledged to credited",
        inbound.admitted_percent(),
        inbound.ack_to_credit().p99(),
    ));
    report.note(format!("all others: {others}"));
    let line = Series::by_due("credit of all others", &others, |it| it.credit().p99());
    Ok(report.comparing(run, &calm).with_waits([line]))
}

/// One account pays as fast as it can, and its shard's leader is killed.
pub(super) async fn payer(flags: &Flags) -> Result<Report> {
    let quick = Size { rate: 4000.0, ..Size::small(12.0) };
    let size = flags.size(Size { rate: 20_000.0, ..Size::peak(30.0) }, quick);
    let load = Load::workload(&size, Workload::HotPayer, size.rate, None, 0.0..size.seconds)?;
    let payer = load.payments().first().context("the load is empty")?.payer;
    let home = size.map().shard_of(payer);
    let calm = Calm::new(flags, &size, &load).await?;
    let (mut killed, mut in_order) = (0.0, 0);
    let run = Run::new("failover", &size, &load, async |stage| {
        stage.at(size.seconds / 2.0).await;
        killed = stage.outage(Fault::Killed, stage.leader(Some(home)).await?, OUTAGE).await?;
        stage.at(size.seconds + 5.0).await;
        in_order = count_in_order(stage, home, load.payments()).await?;
        Ok(())
    })
    .await?;

    let mut report = Report::new("hot-payer", &size);
    let payments = run.payments();
    let sustained = payments.rate(|row| row.acked_us, 0.0..size.seconds);
    report.at_least("acknowledged a second", sustained, 0.99 * size.rate, "");
    report.at_least("applied in the order sent", in_order as f64, payments.count(), "");
    let silence = payments.longest_silence_ms(around(killed));
    report.at_most("acknowledgements resume", silence, 600.0, "ms");
    report.at_most("longest credit", payments.credit().max(), 3500.0, "ms");
    report.note(format!("calm: {}\nfailover: {payments}", calm.payments()));
    Ok(report.comparing(run, &calm))
}

/// Payments at the size's rate, all from other shards to one merchant.
fn flood(size: &Size, seconds: f64) -> Result<(Load, AccountId)> {
    let load = Load::workload(size, Workload::HotMerchant, size.rate, Some(1.0), 0.0..seconds)?;
    let merchant = load.payments().first().context("the load is empty")?.payee;
    Ok((load, merchant))
}

/// The usual rate of `peak`, unless the flood itself is small.
fn background_rate(size: &Size) -> f64 {
    Size::peak(size.seconds).rate.min(size.rate / 6.0)
}

/// Credits a second at `home` from each other shard, over the second half of the run.
fn credited_by_source(size: &Size, payments: &Payments, home: ShardId) -> Vec<f64> {
    let rate = |from| {
        let channel = payments.between(|source, destination| (source, destination) == (from, home));
        channel.rate(|row| row.credited_us, size.seconds / 2.0..size.seconds)
    };
    size.shards().filter(|&shard| shard != home).map(rate).collect()
}

/// How many of `sent` are in the shard's feed, in that order and with the nonces to match.
async fn count_in_order(stage: &Stage, shard: ShardId, sent: &[Payment]) -> Result<usize> {
    let (mut count, mut from) = (0, Place::default());
    loop {
        let page = stage.ledger.client.feed(shard, from, kedge_service::MAX_PAGE).await?;
        if page.items.is_empty() {
            return Ok(count);
        }
        for order in page.items.iter().filter_map(|item| item.record.order()) {
            let Order::Pay(transfer) = order else { return Ok(count) };
            let found = (transfer.nonce.0, transfer.payee, transfer.amount);
            if sent.get(count).map(|it| (count as u64, it.payee, it.amount)) != Some(found) {
                return Ok(count);
            }
            count += 1;
        }
        from = page.next.place;
    }
}
