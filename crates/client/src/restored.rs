//! The one rule for times on a restored ledger: its history begins at the restore.
//!
//! Its first balances are those of the backup, and it has no record of how they came about. So any
//! answer about an earlier time would be false, or cut short.

use futures_util::future::try_join_all;
use kedge_api::{Error, Malformed};
use kedge_ledger::{ShardId, Timestamp};
use kedge_service::{Query, Recorded, Refusal, Reply, Request};

use crate::{Client, boxed, format_time, network::Committee};

impl Client {
    /// Refuses a `time` that is, or may be, from before this ledger was restored.
    #[boxed]
    pub async fn ensure_since_restore(&self, time: Timestamp) -> Result<(), Error> {
        if !self.genesis().is_restored() {
            return Ok(());
        }
        let beginning = match self.genesis().restored_at() {
            Some(restored) => Some(restored),
            None => self.time_of_first_record().await?,
        };
        let advice = match beginning {
            Some(beginning) if beginning <= time => return Ok(()),
            Some(beginning) => format!("give a time from {} on", format_time(beginning)),
            None => "leave the time out".to_owned(),
        };
        let why = format!(
            "this ledger was restored from a backup, and has no history of that time; {advice}, or \
             go by the old ledger's records"
        );
        Err(Malformed(why).into())
    }

    /// It stands in for the time of a restore that the genesis does not have. If that record is
    /// pruned, this gives 0, since times in pruned history are refused anyway.
    async fn time_of_first_record(&self) -> Result<Option<Timestamp>, Error> {
        let shards = ShardId::first(self.genesis().origins.len());
        let firsts = match try_join_all(shards.map(|it| self.first_since(it, Timestamp(0)))).await {
            Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
                return Ok(Some(Timestamp(0)));
            }
            firsts => firsts?,
        };
        // A time is shown to the millisecond, and the one that is shown must be taken.
        let times =
            firsts.into_iter().flatten().map(|it| it.time.0.saturating_sub(it.time.0 % 1000));
        Ok(times.min().map(Timestamp))
    }

    /// The first of a shard's records from `time` on.
    #[boxed]
    pub async fn first_since(
        &self,
        shard: ShardId,
        time: Timestamp,
    ) -> Result<Option<Recorded>, Error> {
        let accept = |reply| if let Reply::Record(it) = reply { Some(it) } else { None };
        let request = Request::Query(Query::FirstSince(time));
        self.access.read(Committee::Shard(shard), request, accept).await
    }
}
