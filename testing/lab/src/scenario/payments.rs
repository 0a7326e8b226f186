//! Choosing some of a run's payments, and measuring them. The waits are those of
//! `docs/operating/load-testing.md`, but exact.

use std::{fmt, ops::Range};

use kedge_ledger::{BucketMap, ShardId};
use kedge_load::{Outcome, Row};

/// Some of a run's payments, in the order that they were due.
#[derive(Clone)]
pub struct Payments<'a> {
    rows: Vec<&'a Row>,
    map: &'a BucketMap,
}

/// Waits in milliseconds. One that never ended is infinite, and a quantile of none is not a number,
/// so that neither can meet a target.
#[derive(Clone, Debug)]
pub struct Waits(Vec<f64>);

impl<'a> Payments<'a> {
    pub(super) fn new(rows: &'a [Row], map: &'a BucketMap) -> Self {
        Self { rows: rows.iter().collect(), map }
    }

    /// Those that fell due within these seconds.
    pub fn due(&self, seconds: Range<f64>) -> Self {
        let position = |at| self.rows.partition_point(|row| to_seconds(row.payment.due_us) < at);
        let rows = self.rows[position(seconds.start)..position(seconds.end)].to_vec();
        Self { rows, map: self.map }
    }

    /// Those that `is_wanted`.
    pub fn only(&self, is_wanted: impl Fn(&Row) -> bool) -> Self {
        let rows = self.rows.iter().copied().filter(|row| is_wanted(row)).collect();
        Self { rows, map: self.map }
    }

    /// Those whose payer's and payee's shards are wanted.
    pub fn between(&self, is_wanted: impl Fn(ShardId, ShardId) -> bool) -> Self {
        let shard = |account| self.map.shard_of(account);
        self.only(|row| is_wanted(shard(row.payment.payer), shard(row.payment.payee)))
    }

    /// Each of them.
    pub fn rows(&self) -> impl Iterator<Item = &'a Row> {
        self.rows.iter().copied()
    }

    /// How many there are.
    pub fn count(&self) -> f64 {
        self.rows.len() as f64
    }

    /// How many ended so.
    pub fn ended(&self, outcome: Outcome) -> f64 {
        self.rows().filter(|row| row.outcome == outcome).count() as f64
    }

    /// How many in a hundred moved money.
    pub fn admitted_percent(&self) -> f64 {
        100.0 * self.rows().filter(|row| row.was_applied()).count() as f64 / self.count()
    }

    /// How many a second moved money and reached a stage within these seconds.
    pub fn rate(&self, stage: fn(&Row) -> Option<u64>, seconds: Range<f64>) -> f64 {
        let times = self.rows().filter(|row| row.was_applied()).filter_map(stage);
        let count = times.filter(|&at_us| seconds.contains(&to_seconds(at_us))).count();
        count as f64 / (seconds.end - seconds.start)
    }

    /// The longest time within these seconds in which none was acknowledged.
    pub fn longest_silence_ms(&self, seconds: Range<f64>) -> f64 {
        let acks = self.rows().filter_map(|row| row.acked_us).map(to_seconds);
        let mut times: Vec<_> = acks.filter(|at| seconds.contains(at)).collect();
        times.extend([seconds.start, seconds.end]);
        times.sort_unstable_by(f64::total_cmp);
        times.windows(2).map(|pair| 1e3 * (pair[1] - pair[0])).fold(0.0, f64::max)
    }

    /// From due to acknowledged.
    pub fn ack(&self) -> Waits {
        self.rows().map(|row| wait_ms(row.payment.due_us, row.acked_us)).collect()
    }

    /// From due to final.
    pub fn finality(&self) -> Waits {
        self.rows().map(|row| wait_ms(row.payment.due_us, row.final_us)).collect()
    }

    /// From due to credited, of those that cross shards. One that was turned away never ends.
    pub fn credit(&self) -> Waits {
        let crossing = self.between(|source, destination| source != destination);
        crossing.rows().map(|row| wait_ms(row.payment.due_us, row.credited_us)).collect()
    }

    /// From acknowledged to credited, of those that cross shards and were debited.
    pub fn ack_to_credit(&self) -> Waits {
        let crossing = self.between(|source, destination| source != destination);
        let debited = crossing.rows().filter(|row| row.was_applied());
        debited.filter_map(|row| Some(wait_ms(row.acked_us?, row.credited_us))).collect()
    }

    /// From final to credited, of the same. It is the channel's part of the wait, with no proof in it.
    pub fn delivery(&self) -> Waits {
        let crossing = self.between(|source, destination| source != destination);
        let debited = crossing.rows().filter(|row| row.was_applied());
        debited.filter_map(|row| Some(wait_ms(row.final_us?, row.credited_us))).collect()
    }
}

impl fmt::Display for Payments<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ack, credit, delivery) = (self.ack(), self.credit(), self.delivery());
        if credit.0.is_empty() {
            return write!(out, "ack {ack}, final {} ms (p50/p99/max)", self.finality());
        }
        write!(out, "ack {ack}, credit {credit}, final to credited {delivery} ms (p50/p99/max)")
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:.0}/{:.0}/{:.0}", self.p50(), self.p99(), self.max())
    }
}

impl Waits {
    /// The least wait that this share of them were within.
    pub fn quantile(&self, share: f64) -> f64 {
        let rank = (self.0.len() as f64 * share).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }

    /// The median.
    pub fn p50(&self) -> f64 {
        self.quantile(0.5)
    }

    /// The 99th percentile.
    pub fn p99(&self) -> f64 {
        self.quantile(0.99)
    }

    /// The longest.
    pub fn max(&self) -> f64 {
        self.quantile(1.0)
    }
}

impl FromIterator<f64> for Waits {
    fn from_iter<I: IntoIterator<Item = f64>>(waits: I) -> Self {
        let mut waits = Vec::from_iter(waits);
        waits.sort_unstable_by(f64::total_cmp);
        Self(waits)
    }
}

pub(super) fn to_seconds(time_us: u64) -> f64 {
    time_us as f64 / 1e6
}

fn wait_ms(from_us: u64, to_us: Option<u64>) -> f64 {
    to_us.map_or(f64::INFINITY, |to_us| to_us.saturating_sub(from_us) as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Amount, testing::account};
    use kedge_load::Payment;

    use super::*;

    fn row(due_ms: u64, acked_ms: Option<u64>, credited_ms: Option<u64>) -> Row {
        let (payer, payee, amount) = (account(0), account(1), Amount(1));
        let [acked_us, credited_us] = [acked_ms, credited_ms].map(|ms| Some(ms? * 1000));
        let outcome = if credited_us.is_some() { Outcome::Credited } else { Outcome::Refused };
        let payment = Payment { due_us: due_ms * 1000, payer, payee, amount };
        Row { payment, outcome, acked_us, final_us: credited_us, credited_us }
    }

    #[test]
    fn what_never_happened_is_never_measured_as_quick() {
        let (rows, map) =
            ([row(0, Some(250), Some(1500)), row(1000, None, None)], BucketMap::dealt(2));
        let payments = Payments::new(&rows, &map);
        assert_eq!((payments.credit().p50(), payments.credit().p99()), (1500.0, f64::INFINITY));
        assert_eq!(payments.ack_to_credit().max(), 1250.0);
        assert!(payments.due(2.0..3.0).credit().p99().is_nan());
        assert_eq!(payments.longest_silence_ms(0.0..4.0), 3750.0);
    }
}
