//! Refusing a lookup at once if it would only time out in the client's own line.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_api::Error;
use kedge_ledger::ShardId;
use kedge_service::{Overload, Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::LOOKUPS_AT_ONCE;
use crate::network::Committee;

/// A line's pace is measured over this long, during all of which some lookups have waited.
const SPELL: Duration = Duration::from_secs(1);
/// The part of its timeout that a lookup may be expected to wait.
const WAITING_PART: f64 = 0.75;
const CROWDED: Refusal = Refusal::Overloaded { cause: Overload::Queue, retry_after: SPELL };

/// Clones share their lines.
#[derive(Clone, Debug, Default)]
pub(super) struct Crowding(Arc<Mutex<BTreeMap<ShardId, Line>>>);

#[derive(Debug, Default)]
struct Line {
    /// Each open lookup holds a clone.
    open: Arc<()>,
    /// When the present spell began, and how many have been answered in it.
    spell: Option<(Instant, u32)>,
    /// Those of the last spell, for each second. With none, the shard is down and not crowded.
    answers_a_second: f64,
    answered_at: Option<Instant>,
}

impl Crowding {
    pub(super) async fn admit<T>(
        &self,
        (shard, timeout): (ShardId, Duration),
        lookup: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let place = self.0.lock().entry(shard).or_default().join(timeout)?;
        let is_behind_others = Arc::strong_count(&place) > LOOKUPS_AT_ONCE + 1;
        let found = lookup.await;
        let mut lines = self.0.lock();
        let line = lines.entry(shard).or_default();
        match found {
            Ok(_) => line.note_answer(),
            // It came before the pace was known, and its time went in waiting for its turn.
            Err(error)
                if is_behind_others
                    && line.is_moving()
                    && error == Committee::Shard(shard).silent() =>
            {
                return Err(CROWDED.into());
            }
            Err(_) => {}
        }
        found
    }
}

impl Line {
    fn note_answer(&mut self) {
        self.answered_at = Some(Instant::now());
        if let Some((_, answers)) = &mut self.spell {
            *answers = answers.saturating_add(1);
        }
    }

    fn is_moving(&self) -> bool {
        self.answered_at.is_some_and(|at| at.elapsed() < SPELL)
    }

    fn join(&mut self, timeout: Duration) -> Result<Arc<()>, Refusal> {
        let waiting = Arc::strong_count(&self.open).saturating_sub(LOOKUPS_AT_ONCE);
        if waiting == 0 {
            (self.spell, self.answers_a_second) = (None, 0.0);
            return Ok(self.open.clone());
        }
        let now = Instant::now();
        let (began, answers) = *self.spell.get_or_insert((now, 0));
        if now - began >= SPELL {
            self.answers_a_second = f64::from(answers) / (now - began).as_secs_f64();
            self.spell = Some((now, 0));
        }
        let room = self.answers_a_second * timeout.as_secs_f64() * WAITING_PART;
        if self.answers_a_second > 0.0 && waiting as f64 > room {
            return Err(CROWDED);
        }
        Ok(self.open.clone())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::{
        sync::Semaphore,
        time::{sleep, timeout},
    };

    use super::*;

    /// The shard answers 640 a second, and is asked 2,000.
    #[tokio::test(start_paused = true)]
    async fn lookups_past_a_shards_pace_are_refused_and_do_not_time_out() {
        let (crowding, turns) = (&Crowding::default(), &Semaphore::new(LOOKUPS_AT_ONCE));
        let patience = Duration::from_secs(10);
        let look_up = async |nth: u32| {
            sleep(Duration::from_micros(500) * nth).await;
            let answer = async {
                let _turn = turns.acquire().await;
                sleep(Duration::from_millis(100)).await;
            };
            let lookup = async { timeout(patience, answer).await.map_err(|_| Error::Unknown) };
            crowding.admit((ShardId::new(0).unwrap(), patience), lookup).await
        };
        let ends = join_all((0..40_000).map(&look_up)).await;
        assert!(!ends.contains(&Err(Error::Unknown)));
        assert!(ends.iter().filter(|it| it.is_ok()).count() > 20 * 640);
    }

    /// Gives how 10,000 lookups that come at once end, if each answer takes `pause`.
    async fn burst(shard: ShardId, pause: Duration) -> Vec<Error> {
        let (crowding, turns) = (&Crowding::default(), &Semaphore::new(LOOKUPS_AT_ONCE));
        let patience = Duration::from_secs(10);
        let look_up = async |_| {
            let answer = async {
                let _turn = turns.acquire().await;
                sleep(pause).await;
            };
            let silent = |_| Committee::Shard(shard).silent();
            let lookup = async { timeout(patience, answer).await.map_err(silent) };
            crowding.admit((shard, patience), lookup).await
        };
        join_all((0..10_000).map(&look_up)).await.into_iter().filter_map(Result::err).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_tail_of_a_burst_is_refused_and_only_a_silent_shard_is_called_silent() {
        let shard = ShardId::new(0).unwrap();
        let is_refused = |it: &Error| matches!(it, Error::Refused(Refusal::Overloaded { .. }));
        let tail = burst(shard, Duration::from_millis(100)).await;
        assert!(!tail.is_empty() && tail.iter().all(is_refused), "{:?}", tail.first());

        let all = burst(shard, Duration::from_secs(60)).await;
        assert_eq!(all, vec![Committee::Shard(shard).silent(); 10_000]);
    }
}
