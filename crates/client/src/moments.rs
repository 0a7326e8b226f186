//! The one rule for a late start from "now": nothing that is recorded after that moment is skipped,
//! however late the ledger answers.
//!
//! Main blocks have no times, so each shard must say where its records from then on begin. But a
//! shard whose newest final block is older than the moment has none, and the main members can tell
//! that while the shard is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{Stream, StreamExt, stream};
use kedge_api::Error;
use kedge_ledger::{Height, NodeId, SEATS, Seat, ShardId, Timestamp};
use kedge_service::Tip;
use tokio::time::{Instant, sleep};

use crate::{Client, Cut};

/// The main members that must call a shard idle, since one may lie.
const WITNESSES: usize = 2;
/// The rest before a main member is asked again. An answer that was slow to come understates each age.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the ledger's time is waited for, if it has been known before.
const CLOCK_PATIENCE: Duration = Duration::from_secs(2);

/// When a reader asked to start.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// By this process's stopwatch.
    Instant(Instant),
    /// By the ledger's clock.
    Time(Timestamp),
}

/// The shards of a cut that may have a record from after the moment. Each has its block's height, and
/// the main members that knew of that block before the moment.
struct Suspects(BTreeMap<ShardId, (Height, BTreeSet<Seat>)>);

impl Suspects {
    fn among(blocks: impl Iterator<Item = (ShardId, Height)>) -> Self {
        let made = blocks.filter(|&(_, height)| height > Height(0));
        Self(made.map(|(shard, height)| (shard, (height, BTreeSet::new()))).collect())
    }

    /// Takes a member's `tips`, which have come so long `after` the moment. Tells whether a shard is cleared.
    fn hear(&mut self, (seat, tips): (Seat, Vec<Tip>), after: Duration) -> bool {
        let count = self.0.len();
        self.0.retain(|shard, (height, witnesses)| {
            if tips.get(shard.index()).is_some_and(|it| it.height >= *height && it.age >= after) {
                witnesses.insert(seat);
            }
            witnesses.len() < WITNESSES
        });
        self.0.len() < count
    }
}

impl Client {
    /// The newest final cut that has no record from `moment` on. Unlike
    /// [`cut_before`](Self::cut_before), it may lack earlier records. So it takes any moment, waits
    /// for no block, and needs no shard that has been idle since.
    pub async fn cut_as_of(&self, moment: Moment) -> Result<Cut, Error> {
        let newest = self.cut(None).await?;
        let (age, counted_at) = match moment {
            Moment::Instant(instant) => (Duration::ZERO, instant),
            Moment::Time(time) => {
                let age_us = self.time_or_presumed().await?.0.saturating_sub(time.0);
                (Duration::from_micros(age_us), Instant::now())
            }
        };
        let ago = || age + counted_at.elapsed();
        let blocks = newest.anchors.iter().map(|it| (it.header.shard(), it.header.height()));
        let (mut suspects, mut reports) = (Suspects::among(blocks), self.tips());
        for _ in 0..SEATS {
            if !suspects.0.is_empty() {
                suspects.hear(reports.select_next_some().await, ago());
            }
        }
        let cut = &newest;
        while !suspects.0.is_empty() {
            let shards = Vec::from_iter(suspects.0.keys().copied());
            let search = async {
                let time = match moment {
                    Moment::Instant(_) => {
                        let now = self.time_or_presumed().await?;
                        Timestamp(now.0.saturating_sub(ago().as_micros() as u64))
                    }
                    Moment::Time(time) => time,
                };
                self.cut_below(cut, shards, time).await
            };
            let clear = async { while !suspects.hear(reports.select_next_some().await, ago()) {} };
            tokio::select! {
                below = search => return Ok(below?.unwrap_or_else(|| cut.clone())),
                () = clear => {}
            }
        }
        Ok(newest)
    }

    /// Only shards' members give the time, and all of them may be down.
    async fn time_or_presumed(&self) -> Result<Timestamp, Error> {
        if self.presumed_time().is_none() {
            return self.time().await;
        }
        let time = self.with_timeout(CLOCK_PATIENCE.min(self.access.timeout)).time().await;
        time.or_else(|error| self.presumed_time().ok_or(error))
    }

    /// Each main member's tips, again and again. One that fails gives none.
    fn tips(&self) -> stream::SelectAll<impl Stream<Item = (Seat, Vec<Tip>)> + Unpin> {
        let poll = |seat| {
            Box::pin(stream::unfold(false, move |is_repeat| async move {
                if is_repeat {
                    sleep(POLL_INTERVAL).await;
                }
                let status = self.access.member(NodeId::Main(seat)).status().await;
                Some(((seat, status.map(|it| it.tips).unwrap_or_default()), true))
            }))
        };
        stream::select_all(Seat::ALL.map(poll))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::shard;

    use super::*;

    #[test]
    fn a_shard_counts_as_idle_only_if_two_members_had_its_block_before_the_moment() {
        let is_idle = |reports: &[(usize, u64, u64)]| {
            let mut suspects = Suspects::among([(shard(0), Height(7))].into_iter());
            reports.iter().any(|&(seat, height, age)| {
                let tip = Tip { height: Height(height), age: Duration::from_secs(age) };
                suspects.hear((Seat::ALL[seat], vec![tip]), Duration::from_secs(5))
            })
        };
        assert!(is_idle(&[(0, 7, 5), (1, 7, 0), (2, 8, 9)]));
        assert!(!is_idle(&[(0, 7, 900), (1, 7, 4), (0, 7, 900)]), "one member can lie");
        assert!(!is_idle(&[(0, 7, 900), (1, 6, 900), (2, 6, 900)]), "members can be behind");
    }
}
