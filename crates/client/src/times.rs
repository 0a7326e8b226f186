//! Times as people write them, and as the ledger has them.

use std::time::Duration;

use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use jiff::{
    SignedDuration,
    civil::{Date, DateTime},
    fmt::temporal::Pieces,
};
use kedge_api::{Error, Malformed};
use kedge_ledger::{AccountId, Height, NodeId, Place, Seat, Timestamp};
use kedge_service::Refusal;
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Cut, boxed};

/// How long a comparison of clocks is relied on.
const SKEW_LIFETIME: Duration = Duration::from_secs(5);
/// Clocks that are this close count as agreeing.
const TOLERANCE_US: i64 = 100_000;
/// How long members may take to give their time, before one more is asked.
const STAGGER: Duration = Duration::from_millis(25);
/// The rest before a member that has failed is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// How long a statement waits to hear that its period is closed.
const CLOSING_PATIENCE: Duration = Duration::from_secs(2);

/// How far this machine's clock was behind the ledger's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Skew {
    behind_us: i64,
    found_at: (Instant, i64),
}

impl Skew {
    /// Whether it is recent, and the clock has not been set since.
    fn holds(&self) -> bool {
        let elapsed = self.found_at.0.elapsed();
        let step_us = own_time_us() - self.found_at.1 - elapsed.as_micros() as i64;
        elapsed < SKEW_LIFETIME && step_us.abs() < TOLERANCE_US
    }
}

impl Client {
    /// The ledger's time. It is the median of this machine's clock and two members' word, so that no
    /// one wrong clock or liar decides it.
    #[boxed]
    pub async fn time(&self) -> Result<Timestamp, Error> {
        let behind_us = async {
            let (network, _turn) =
                (&self.access.network, self.access.network.comparing_clocks.lock().await);
            if let Some(skew) = network.skew.lock().filter(Skew::holds) {
                return skew.behind_us;
            }
            let behind_us = Box::pin(self.compare_clocks()).await;
            *network.skew.lock() =
                Some(Skew { behind_us, found_at: (Instant::now(), own_time_us()) });
            behind_us
        };
        let behind_us = timeout(self.access.timeout, behind_us).await;
        let behind_us =
            behind_us.map_err(|_| Error::Unreachable("too few members gave the time".into()))?;
        Ok(Timestamp(own_time_us().saturating_add(behind_us).try_into().unwrap_or(0)))
    }

    /// Whether the statement of `account` is shown to have all the lines that it will ever have from before
    /// `end`. That holds for the pages that are read afterwards. A shard's slow clocks keep a period open.
    #[boxed]
    pub async fn is_closed(&self, account: AccountId, end: Timestamp) -> bool {
        let client = self.with_timeout(CLOSING_PATIENCE.min(self.access.timeout / 4));
        client.await_closed(account, end).await == Ok(true)
    }

    /// The same for a reader that cannot be told "not yet". It gives `false` only if `end` is still to come, and
    /// fails if the account's shard does not close a period that has ended.
    #[boxed]
    pub async fn await_closed(&self, account: AccountId, end: Timestamp) -> Result<bool, Error> {
        let now = self.presumed_time().map_or(own_time_us(), |it| it.0 as i64);
        if end.0 > now.saturating_add(TOLERANCE_US).try_into().unwrap_or(0) {
            return Ok(false);
        }
        // A shard names the first record since a time only once it can write no earlier one.
        self.account(account).await?;
        match self.first_since(self.shard_of(account), end).await {
            // Records are looked for only once the shard's time has reached the end.
            Ok(_) | Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// The time before which `cut` has every record of every shard, or `end` if that is earlier. A cut has
    /// only whole blocks, and none of a shard whose finality was behind.
    #[boxed]
    pub async fn whole_before(&self, cut: &Cut, end: Timestamp) -> Result<Timestamp, Error> {
        let lasts =
            Vec::from_iter(cut.anchors.iter().map(|it| (it.header.shard(), it.header.height())));
        let first_left_out = async |(shard, last): (_, Height)| {
            let mut from = self.cursor(shard, Place { height: last.next(), index: 0 });
            loop {
                let page = self.whole_feed(shard, from, 1).await?;
                if !page.items.is_empty() || !page.more {
                    return Ok::<_, Error>(page.items.first().map(|it| it.time));
                }
                from = page.next;
            }
        };
        let times = try_join_all(lasts.into_iter().map(first_left_out)).await?;
        Ok(times.into_iter().flatten().fold(end, Timestamp::min))
    }

    /// The ledger's time, counted on from when it was last known, if it ever was. It asks nobody.
    pub fn presumed_time(&self) -> Option<Timestamp> {
        let counted_on = |Skew { behind_us, found_at: (instant, own_us) }: Skew| {
            own_us.saturating_add(behind_us).saturating_add(instant.elapsed().as_micros() as i64)
        };
        let time_us = self.access.network.skew.lock().map(counted_on)?;
        Some(Timestamp(time_us.try_into().unwrap_or(0)))
    }

    async fn compare_clocks(&self) -> i64 {
        let shards = || self.access.network.shards();
        let members =
            Seat::ALL.into_iter().flat_map(|seat| shards().map(move |it| NodeId::Shard(it, seat)));
        let mut replies = FuturesUnordered::new();
        for (turn, node) in (0..).zip(members) {
            replies.push(self.lead_of(node, STAGGER * turn));
        }
        match replies.next().await.unwrap_or(0) {
            0 => 0,
            first => replies.next().await.unwrap_or(0).clamp(first.min(0), first.max(0)),
        }
    }

    /// How far the time of `node` is ahead of this machine's, or 0 if they agree.
    async fn lead_of(&self, node: NodeId, delay: Duration) -> i64 {
        sleep(delay).await;
        loop {
            let asked_us = own_time_us();
            if let Ok(status) = self.access.member(node).status().await {
                let came_us = own_time_us();
                let theirs = status.time.map_or(came_us, |it| it.0.try_into().unwrap_or(i64::MAX));
                let agrees = (asked_us - TOLERANCE_US..=came_us + TOLERANCE_US).contains(&theirs);
                return if agrees { 0 } else { theirs.saturating_sub(came_us) };
            }
            self.discover().await;
            sleep(RETRY_PAUSE).await;
        }
    }
}

fn own_time_us() -> i64 {
    jiff::Timestamp::now().as_microsecond()
}

/// Reads an RFC 3339 time, or a date, which stands for its first instant in UTC. A time of day
/// without an offset is refused, since any guess at its zone could be wrong.
pub fn parse_time(text: &str) -> Result<Timestamp, Malformed> {
    // A `jiff::Timestamp` ends just before 9999-12-31, which is how many write "never".
    let since_1970 = |time: DateTime| time.duration_since(Date::constant(1970, 1, 1).into());
    let with_offset = || {
        let pieces = Pieces::parse(text).ok()?;
        let offset = SignedDuration::from_secs(pieces.to_numeric_offset()?.seconds().into());
        Some(since_1970(pieces.date().to_datetime(pieces.time()?)) - offset)
    };
    let midnight = || Some(since_1970(Date::strptime("%Y-%m-%d", text).ok()?.into()));
    let time = with_offset().or_else(midnight);
    time.and_then(|it| it.as_micros().try_into().ok()).map(Timestamp).ok_or_else(|| {
        Malformed(format!(
            "`{text:.40}` is not a time since 1970, such as 2027-01-31, 2027-01-31T09:30:00Z or \
             2027-01-31T00:00:00+05:30; in a URL, write + as %2B"
        ))
    })
}

/// In RFC 3339 and UTC, to the millisecond.
pub fn format_time(time: Timestamp) -> String {
    let known =
        i64::try_from(time.0).ok().and_then(|it| jiff::Timestamp::from_microsecond(it).ok());
    known.map_or_else(|| time.to_string(), |time| format!("{time:.3}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_offset_and_a_date_is_in_utc() {
        for text in ["1970-01-02", "1970-01-02T00:00:00Z", "1970-01-02 05:30+05:30"] {
            assert_eq!(parse_time(text), Ok(Timestamp(86_400_000_000)), "{text}");
        }
        for text in [
            "",
            "2027-01-31T09:30:00",
            "2027-01-31T09:30:00 05:30",
            "31/01/2027",
            "27-01-31",
            "2027-02-30",
            "1969-12-31",
            "20270131",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn the_last_date_is_a_time() {
        assert_eq!(parse_time("9999-12-31"), Ok(Timestamp(253_402_214_400_000_000)));
        assert_eq!(parse_time("9999-12-31T23:59:59Z"), Ok(Timestamp(253_402_300_799_000_000)));
    }
}
