//! Orders that are right only if all that their signer has read still stands.
//!
//! A shard that loses blocks loses orders, returns and releases alike, and after a signed loss even final
//! ones. So the signer notes a [`Sight`] before it reads, and no other committee is given its order.

use kedge_api::{Error, Stage};
use kedge_ledger::{AccountId, Home, Orders, ShardId, Signed};
use kedge_service::{Counter, Recorded, Refusal, Reply, Request};
use tokio::time::sleep;

use crate::{Client, Fate, boxed, homes::ARRIVAL_POLL, network::Committee};

/// The committee at which an account's history is read. While it keeps the account, it has all that it showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sight {
    /// Where the account lives.
    pub home: Home,
    /// What [`Client::rebuilds_of`] gave for that shard before the first read.
    pub rebuilds: u64,
}

impl Client {
    /// The committee that keeps `account` now, if this client knows where the account lives.
    pub async fn sight_of(&self, account: AccountId) -> Result<Sight, Error> {
        let home = self.home_of(account);
        Ok(Sight { home, rebuilds: self.rebuilds_of(home.shard).await? })
    }

    /// The edition that notes the last loss of blocks by `shard`, or 0.
    #[boxed]
    pub async fn rebuilds_of(&self, shard: ShardId) -> Result<u64, Error> {
        let accept = |reply| match reply {
            Reply::Status(status) => Some(status.counters.get(Counter::RebuiltInEdition)),
            _ => None,
        };
        self.access.read(Committee::Shard(shard), Request::Status, accept).await
    }

    /// An order's record as it is now. It fails with [`Error::Unknown`] if the ledger has lost it.
    #[boxed]
    pub async fn confirm(&self, seen: Option<Recorded>) -> Result<Option<Recorded>, Error> {
        let unfinal = seen.filter(|it| it.anchored.is_none());
        let Some((seen, order)) = unfinal.and_then(|it| Some((it, it.record.order()?))) else {
            return Ok(seen);
        };
        let now = self.order(order.id()).await?;
        now.filter(|it| it.is_same(&seen)).map(Some).ok_or(Error::Unknown)
    }

    /// Takes one order as far as its acknowledgement, at the committee of `sight` alone. If its payer has
    /// another, it is refused as [moving](Refusal::Moving), or its fate is unknown.
    #[boxed]
    pub async fn submit_in(&self, sight: Sight, order: Signed<Orders>) -> Fate {
        let (remaining, mut uncertain) = (self.countdown(), false);
        let payer = order.body.0.first().map(|it| it.id().payer);
        let moving = Fate::Refused(Refusal::Moving.into());
        while payer.is_none_or(|it| self.home_of(it) == sight.home) {
            let (pipeline, mut events) = self.pipeline();
            let submission = remaining().submission(order.clone(), Stage::Acknowledged);
            pipeline.submit_to(
                Some([(sight.home.shard, sight.rebuilds)].into()),
                submission,
                uncertain,
            );
            let (mut fate, mut is_over) = (Fate::Unknown, false);
            while !is_over && let Some(batch) = events.recv().await {
                for event in batch.into_iter().filter(|it| it.index == 0) {
                    is_over |= event.last;
                    fate.update(event.kind);
                }
            }
            uncertain |= fate == Fate::Unknown;
            if (fate != Fate::Unknown && fate != moving)
                || remaining().access.timeout <= 2 * ARRIVAL_POLL
                || remaining().rebuilds_of(sight.home.shard).await != Ok(sight.rebuilds)
            {
                return fate;
            }
            sleep(ARRIVAL_POLL).await;
        }
        if uncertain { Fate::Unknown } else { moving }
    }
}
