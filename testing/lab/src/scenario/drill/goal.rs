//! The targets of the drills, and how each is measured.

use std::ops::Range;

use kedge_ledger::ShardId;
use kedge_load::Row;

use super::{IN_FLIGHT, WARM_UP};
use crate::scenario::{Calm, Payments, Report, Run, Size, Waits, payments::to_seconds};

/// From its acknowledgement, a payment's block is sealed within this many seconds.
const SEALING: f64 = 0.6;

#[derive(Clone, Copy, Debug)]
pub(super) enum Goal {
    /// Acknowledgement p99 is within so many percent of that of the same payments in the calm run.
    AckNearCalm(u32),
    /// The same for credit p99.
    CreditNearCalm(u32),
    /// Credit p99 is at most this.
    Credit { whole_ms: u32, segments_ms: u32 },
    /// Acknowledgement p99 is at most so many milliseconds.
    Ack(u32),
    /// From one second of the trouble to another, credit p99 is at most so many milliseconds.
    CreditDuring(u32, u32, u32),
    /// Credit p99 is at most so many milliseconds for the payers of every shard.
    WorstShard(u32),
    /// Credit p99.9 is within so many percent of p99.
    CreditTail(u32),
    /// No credit of the whole run takes longer than so many milliseconds.
    LongestCredit(u32),
    /// The committees' terms rise by at most this in all. An election that nobody wins counts too.
    Elections(u32),
    /// The same for each committee.
    ElectionsInEach(u32),
    /// The struck shard acknowledges a new payment within so many milliseconds of its recovery.
    WritesResume(u32),
    /// All that it could have proved by then is final within so many milliseconds.
    BacklogFinal(u32),
}

pub(super) struct Measured<'a> {
    pub(super) run: &'a Run,
    pub(super) calm: Option<&'a Calm>,
    pub(super) size: &'a Size,
    /// Waits are judged for the payments that fell due in these seconds.
    pub(super) judged: Range<f64>,
    /// The shard that was struck, if only one was.
    pub(super) shard: ShardId,
    /// When it was started again, or its links were mended.
    pub(super) recovery_s: Option<f64>,
}

impl Goal {
    pub(super) fn needs_calm(self) -> bool {
        matches!(self, Self::AckNearCalm(_) | Self::CreditNearCalm(_))
    }

    pub(super) fn judge(self, measured: &Measured, report: &mut Report) {
        let Measured { run, calm, size, judged, .. } = measured;
        let (payments, from) = (run.payments().due(judged.clone()), judged.start);
        let above = |percent, usual| usual * f64::from(100 + percent) / 100.0;
        let mut near_calm = |name, percent, waits: fn(&Payments) -> Waits| {
            let usual = calm.map_or(f64::NAN, |it| waits(&it.payments().due(judged.clone())).p99());
            let what =
                format!("{name} p99 from {from} s on, against calm's {usual:.1} and {percent}%");
            report.at_most(what, waits(&payments).p99(), above(percent, usual), "ms");
        };
        match self {
            Self::AckNearCalm(percent) => near_calm("acknowledgement", percent, |it| it.ack()),
            Self::CreditNearCalm(percent) => near_calm("credit", percent, |it| it.credit()),
            Self::Credit { whole_ms, segments_ms } => {
                let bound = if size.segments == 1 { whole_ms } else { segments_ms };
                let what = format!("credit p99 from {from} s on");
                report.at_most(what, payments.credit().p99(), bound.into(), "ms");
            }
            Self::Ack(ms) => {
                report.at_most("acknowledgement p99", payments.ack().p99(), ms.into(), "ms");
            }
            Self::CreditDuring(from, to, ms) => {
                let [from, to] = [from, to].map(|it| WARM_UP + f64::from(it));
                let p99 = run.payments().due(from..to).credit().p99();
                report.at_most(format!("credit p99 from {from} to {to} s"), p99, ms.into(), "ms");
            }
            Self::WorstShard(ms) => {
                let p99 = |shard| payments.between(|source, _| source == shard).credit().p99();
                let worst = size.shards().map(p99).fold(f64::NAN, f64::max);
                report.at_most("the worst shard's credit p99", worst, ms.into(), "ms");
            }
            Self::CreditTail(percent) => {
                let credit = payments.credit();
                let what =
                    format!("credit p99.9, against a p99 of {:.0} and {percent}%", credit.p99());
                report.at_most(what, credit.quantile(0.999), above(percent, credit.p99()), "ms");
            }
            Self::LongestCredit(ms) => {
                report.at_most("longest credit", run.payments().credit().max(), ms.into(), "ms");
            }
            Self::Elections(most) => {
                let elections = run.samples.elections_since(WARM_UP) as f64;
                report.at_most("changes of leader", elections, most.into(), "");
            }
            Self::ElectionsInEach(most) => {
                let elections = run.samples.elections_by_committee(WARM_UP).fold(0, u64::max);
                report.at_most("changes of any one leader", elections as f64, most.into(), "");
            }
            Self::WritesResume(ms) => {
                let what = "from the start of the processes to an acknowledgement";
                report.at_most(what, measured.first_write_ms(), ms.into(), "ms");
            }
            Self::BacklogFinal(ms) => {
                let proving = SEALING + f64::from(size.proof_ms) / 1e3;
                let what =
                    format!("from healing until all acknowledged {proving} s before is final");
                report.at_most(what, measured.backlog_ms(proving), ms.into(), "ms");
                let all = measured.backlog_ms(0.0);
                report.note(format!("and until all acknowledged before healing is: {all:.0} ms"));
            }
        }
    }
}

impl Measured<'_> {
    /// Notes the waits of every second of the run, judged or not, and all its new leaders.
    pub(super) fn describe(&self, report: &mut Report) {
        let (payments, Range { start, end }) = (self.run.payments(), self.judged.clone());
        let mut edges = vec![0.0, WARM_UP - IN_FLIGHT, start, end];
        edges.dedup();
        for pair in edges.windows(2) {
            report.note(format!(
                "{} to {} s: {}",
                pair[0],
                pair[1],
                payments.due(pair[0]..pair[1])
            ));
        }
        report.note(format!("whole run: {payments}"));
        let each = |longest: fn(&Payments) -> f64| {
            let of = |second: u32| longest(&payments.due(second.into()..(second + 1).into()));
            Vec::from_iter((0..end as u32).map(of))
        };
        report.note(format!("longest credit of each second: {:.0?}", each(|it| it.credit().max())));
        report.note(format!("longest acknowledgement of each: {:.0?}", each(|it| it.ack().max())));
        let (all, later) =
            (self.run.samples.elections(), self.run.samples.elections_since(WARM_UP));
        let early = all.saturating_sub(later);
        report.note(format!(
            "terms rose by {early} in the warm-up, and by {later} from {WARM_UP} s on"
        ));
        let leaders = self.run.samples.new_leaders();
        let leaders = leaders.iter().map(|(at_s, node)| format!("{node} by {at_s:.1} s"));
        report.note(format!("new leaders: [{}]", Vec::from_iter(leaders).join(", ")));
    }

    fn first_write_ms(&self) -> f64 {
        let Some(recovery_s) = self.recovery_s else { return f64::NAN };
        let later = self.own().due(recovery_s..f64::INFINITY);
        let first_us = later.rows().filter_map(|row| row.acked_us).min();
        first_us.map_or(f64::INFINITY, |it| 1e3 * (to_seconds(it) - recovery_s))
    }

    /// From the recovery until all that was acknowledged at least `age` seconds before it is final.
    fn backlog_ms(&self, age: f64) -> f64 {
        let Some(recovery_s) = self.recovery_s else { return f64::NAN };
        let is_old = |row: &Row| row.acked_us.is_some_and(|it| to_seconds(it) + age <= recovery_s);
        let final_s = |row: &Row| row.final_us.map_or(f64::INFINITY, to_seconds);
        1e3 * (self.own().only(is_old).rows().map(final_s).fold(f64::NAN, f64::max) - recovery_s)
    }

    fn own(&self) -> Payments<'_> {
        self.run.payments().between(|source, _| source == self.shard)
    }
}
