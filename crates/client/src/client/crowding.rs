//! Refusing a lookup at once if it would only time out in the client's own line.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_api::Error;
use kedge_ledger::ShardId;
use kedge_service::{Overload, Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::LOOKUPS_AT_ONCE;

/// A line's pace is measured over this long, during all of which some lookups have waited.
const SPELL: Duration = Duration::from_secs(1);
/// The part of its timeout that a lookup may be expected to wait.
const WAITING_PART: f64 = 0.75;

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
}

impl Crowding {
    pub(super) async fn admit<T>(
        &self,
        (shard, timeout): (ShardId, Duration),
        lookup: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let _place = self.0.lock().entry(shard).or_default().join(timeout)?;
        let found = lookup.await?;
        if let Some((_, answers)) = &mut self.0.lock().entry(shard).or_default().spell {
            *answers = answers.saturating_add(1);
        }
        Ok(found)
    }
}

impl Line {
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
            return Err(Refusal::Overloaded { cause: Overload::Queue, retry_after: SPELL });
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
}
