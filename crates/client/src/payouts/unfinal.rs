//! Orders that are right only if an earlier one stands, when that is not final yet.
//!
//! A rebuild frees nonces, and other orders can take them. An order that waited for those nonces would
//! then run after orders that its signer has never seen.

use kedge_api::{Error, Stage};
use kedge_ledger::{Orders, ShardId, Signed};
use kedge_service::{Counter, Recorded, Refusal, Reply, Request};
use tokio::time::sleep;

use crate::{Client, Fate, boxed, homes::ARRIVAL_POLL, network::Committee};

impl Client {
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

    /// Takes one order as far as its acknowledgement. It is sent only to a committee that has `last`,
    /// which is its payer's order before it.
    #[boxed]
    pub async fn submit_after(&self, last: Option<Recorded>, order: Signed<Orders>) -> Fate {
        let (remaining, mut uncertain) = (self.countdown(), false);
        loop {
            let keeper = match remaining().keeper_of(last).await {
                Ok(keeper) => keeper,
                Err(error) if uncertain || error == Error::Unknown => return Fate::Unknown,
                Err(error) => return Fate::Refused(error),
            };
            let (pipeline, mut events) = self.pipeline();
            let submission = remaining().submission(order.clone(), Stage::Acknowledged);
            pipeline.submit_to(keeper, submission, uncertain);
            let (mut fate, mut is_over) = (Fate::Unknown, false);
            while !is_over && let Some(batch) = events.recv().await {
                for event in batch.into_iter().filter(|it| it.index == 0) {
                    is_over |= event.last;
                    fate.update(event.kind);
                }
            }
            uncertain |= fate == Fate::Unknown;
            let may_have_moved =
                [Fate::Unknown, Fate::Refused(Refusal::Moving.into())].contains(&fate);
            if keeper.is_none() || !may_have_moved || remaining().access.timeout <= 2 * ARRIVAL_POLL
            {
                return fate;
            }
            sleep(ARRIVAL_POLL).await;
        }
    }

    /// The shard and the `rebuilds` of a committee that has this record, unless every one will.
    async fn keeper_of(&self, seen: Option<Recorded>) -> Result<Option<(ShardId, u64)>, Error> {
        let Some(Recorded { shard, anchored: None, .. }) = seen else { return Ok(None) };
        let remaining = self.countdown();
        // In this order: no later committee has a record that an earlier one had lost.
        let rebuilds = self.rebuilds_of(shard).await?;
        let now = remaining().confirm(seen).await?;
        Ok(now.filter(|it| it.anchored.is_none()).map(|_| (shard, rebuilds)))
    }

    /// The edition that notes the last loss of blocks by `shard`, or 0.
    async fn rebuilds_of(&self, shard: ShardId) -> Result<u64, Error> {
        let accept = |reply| match reply {
            Reply::Status(status) => Some(status.counters.get(Counter::RebuiltInEdition)),
            _ => None,
        };
        self.access.read(Committee::Shard(shard), Request::Status, accept).await
    }
}
