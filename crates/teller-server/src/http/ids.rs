//! The ids of transfers that were read from history. A rebuilt committee's have its edition.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_events::claimed_leg;
use kedge_ledger::{AccountId, Edition, Rebuilds, Receipt, Record, ShardId};
use kedge_service::{Line, Recorded};
use kedge_teller::{Failure, FullId, TransferId};

use super::{Caller, Problem};
use crate::directory::Currencies;

/// The most debits that are looked up at once for one statement.
const LOOKUPS_AT_ONCE: usize = 16;

impl Caller {
    /// The rebuild whose committee wrote a record that has just been read.
    pub(super) async fn rebuild_behind(&self, it: &Recorded) -> Result<Option<Edition>, Problem> {
        Ok(self.known_as_of(it).await?.rebuilds.behind(it.block()))
    }

    /// Fails if `id` is that of a lost transfer, whose nonce `found` has taken.
    pub(super) async fn ensure_names(&self, id: FullId, found: &Recorded) -> Result<(), Problem> {
        let is_same = self.rebuild_behind(found).await? == id.rebuild;
        if is_same { Ok(()) } else { Err(Failure::NotFound.into()) }
    }

    /// The transfer of each of a statement's `lines`, which are all from one shard.
    pub(super) async fn ids_of(
        &self,
        account: AccountId,
        lines: &[Line],
    ) -> Result<Vec<Option<FullId>>, Problem> {
        let records = Vec::from_iter(lines.iter().map(|line| line.recorded));
        let Some(newest) = records.iter().max_by_key(|it| it.place) else { return Ok(Vec::new()) };
        let rebuilds = &self.known_as_of(newest).await?.rebuilds;
        let has_moved =
            rebuilds.shards().next().is_some() && self.app.client.has_moved(account).await?;
        let ids = stream::iter(records).map(|it| self.id_of(it, rebuilds, has_moved));
        ids.buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// An arrival does not say which block sent it, so its debit is looked up if a rebuilt shard may
    /// have that. If the debit is no longer kept, there is no id.
    async fn id_of(
        &self,
        line: Recorded,
        rebuilds: &Rebuilds,
        has_moved: bool,
    ) -> Result<Option<FullId>, Problem> {
        let sent_by = |source: Option<ShardId>| {
            rebuilds.shards().any(|rebuilt| source.is_none_or(|it| it == rebuilt))
        };
        let (order, rebuild) = match line.record {
            Record::Paid(it) | Record::Sent(it, _) => (it.id(), rebuilds.behind(line.block())),
            Record::Received(receipt, ticket, _) => {
                let is_direct = matches!(receipt, Receipt::Credit(_)) && !has_moved;
                let order = receipt.transfer().id();
                if sent_by(is_direct.then_some(ticket.source)) {
                    let found = self.app.client.order(order).await.map_err(Into::into);
                    let Some(debit) = claimed_leg(found)? else { return Ok(None) };
                    (order, rebuilds.behind(debit.block()))
                } else {
                    (order, None)
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(FullId { id: TransferId::Nonce(order), rebuild }))
    }

    pub(super) async fn known_as_of(&self, it: &Recorded) -> Result<Arc<Currencies>, Problem> {
        Ok(self.app.directory.as_of(it).await?)
    }
}
