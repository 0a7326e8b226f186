//! A histogram of waits, in which some may never have ended.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Waits in microseconds. A quantile is never below the true one, and at most 0.1% above it
/// (1% in a timeline). The least and the greatest are exact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub(crate) struct Waits {
    ended: Histogram<u64>,
    endless: u64,
    range_us: Option<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Sparse {
    coarse: bool,
    /// Each a wait, and how many there were.
    ended: Vec<(u64, u64)>,
    endless: u64,
    range_us: Option<(u64, u64)>,
}

const FINE_DIGITS: u8 = 3;
const COARSE_DIGITS: u8 = 2;

impl Default for Waits {
    fn default() -> Self {
        Self::with_digits(FINE_DIGITS)
    }
}

impl Waits {
    /// An eighth of the size, for where there are thousands.
    pub(crate) fn coarse() -> Self {
        Self::with_digits(COARSE_DIGITS)
    }

    /// Adds a wait, which is `None` if it never ended.
    pub(crate) fn record(&mut self, wait_us: Option<u64>) {
        let Some(wait_us) = wait_us else { return self.endless += 1 };
        self.add(wait_us, 1);
        self.widen((wait_us, wait_us));
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.buckets().for_each(|(wait_us, times)| self.add(wait_us, times));
        other.range_us.into_iter().for_each(|range| self.widen(range));
        self.endless += other.endless;
    }

    pub(crate) fn count(&self) -> u64 {
        self.ended.len() + self.endless
    }

    pub(crate) fn min_ms(&self) -> Option<f64> {
        self.range_us.map(|(least, _)| least as f64 / 1e3)
    }

    /// The least wait that `permille` of all were within, unless that is endless or there are none.
    pub(crate) fn quantile_ms(&self, permille: u64) -> Option<f64> {
        let rank = (self.count() * permille).div_ceil(1000);
        let mut seen = 0;
        let (wait_us, _) = self.buckets().find(|&(_, times)| {
            seen += times;
            seen >= rank
        })?;
        Some(wait_us.min(self.range_us?.1) as f64 / 1e3)
    }

    fn with_digits(digits: u8) -> Self {
        let ended = Histogram::new(digits).expect("a histogram can have up to five digits");
        Self { ended, endless: 0, range_us: None }
    }

    fn add(&mut self, wait_us: u64, times: u64) {
        if self.ended.record_n(wait_us, times).is_err() {
            self.endless += times;
        }
    }

    fn widen(&mut self, (least, greatest): (u64, u64)) {
        let (low, high) = self.range_us.unwrap_or((least, greatest));
        self.range_us = Some((low.min(least), high.max(greatest)));
    }

    fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.ended.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()))
    }
}

impl From<Waits> for Sparse {
    fn from(waits: Waits) -> Self {
        Self {
            coarse: waits.ended.sigfig() == COARSE_DIGITS,
            ended: waits.buckets().collect(),
            endless: waits.endless,
            range_us: waits.range_us,
        }
    }
}

impl From<Sparse> for Waits {
    fn from(Sparse { coarse, ended, endless, range_us }: Sparse) -> Self {
        let empty = if coarse { Self::coarse() } else { Self::default() };
        let mut waits = Self { endless, range_us, ..empty };
        ended.into_iter().for_each(|(wait_us, times)| waits.add(wait_us, times));
        waits
    }
}
