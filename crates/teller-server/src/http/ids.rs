//! The ids of transfers that were read from history. A rebuilt committee's have its edition.

use std::{collections::BTreeMap, sync::Arc};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_events::claimed_leg;
use kedge_ledger::{AccountId, Edition, OrderId, Rebuilds, Receipt, Record, ShardId};
use kedge_service::{Line, Recorded};
use kedge_teller::{Failure, FullId, TransferId};

use super::{Caller, Problem};
use crate::directory::Currencies;

/// The most debits that are looked up at once for one statement.
const LOOKUPS_AT_ONCE: usize = 16;

type Senders = BTreeMap<ShardId, Option<Edition>>;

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
        // A credit to an account that has moved may have been forwarded.
        let is_direct =
            rebuilds.shards().next().is_some() && !self.app.client.has_moved(account).await?;
        let senders =
            if is_direct { self.senders(&records, rebuilds).await? } else { BTreeMap::new() };
        let ids = stream::iter(records).map(|it| self.id_of(it, rebuilds, &senders));
        ids.buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// The rebuild behind each shard's credits, where that is one. A channel is in the order of its
    /// blocks, so its first and last credit speak for those between.
    async fn senders(&self, lines: &[Recorded], rebuilds: &Rebuilds) -> Result<Senders, Problem> {
        let mut ends = BTreeMap::new();
        for line in lines {
            if let Record::Received(Receipt::Credit(it), ticket, _) = line.record {
                let credit = (ticket.sequence, it.id());
                let (first, last) = ends.entry(ticket.source).or_insert((credit, credit));
                (*first, *last) = (credit.min(*first), credit.max(*last));
            }
        }
        let mut senders = Senders::new();
        for (source, ((_, first), (_, last))) in ends {
            if !rebuilds.shards().any(|it| it == source) {
                senders.insert(source, None);
            } else if let (Some(first), Some(last)) =
                tokio::try_join!(self.debit(first), self.debit(last))?
                && rebuilds.behind(first.block()) == rebuilds.behind(last.block())
            {
                senders.insert(source, rebuilds.behind(first.block()));
            }
        }
        Ok(senders)
    }

    /// An arrival does not say which block sent it, so after a rebuild its debit may have to be looked
    /// up. If that is no longer kept, there is no id.
    async fn id_of(
        &self,
        line: Recorded,
        rebuilds: &Rebuilds,
        senders: &Senders,
    ) -> Result<Option<FullId>, Problem> {
        let (order, rebuild) = match line.record {
            Record::Paid(it) | Record::Sent(it, _) => (it.id(), rebuilds.behind(line.block())),
            Record::Received(receipt, ..) if rebuilds.shards().next().is_none() => {
                (receipt.transfer().id(), None)
            }
            Record::Received(Receipt::Credit(it), ticket, _)
                if senders.contains_key(&ticket.source) =>
            {
                (it.id(), senders[&ticket.source])
            }
            Record::Received(receipt, ..) => {
                let order = receipt.transfer().id();
                let Some(debit) = self.debit(order).await? else { return Ok(None) };
                (order, rebuilds.behind(debit.block()))
            }
            _ => return Ok(None),
        };
        Ok(Some(FullId { id: TransferId::Nonce(order), rebuild }))
    }

    /// The record that took a nonce, if it is still kept.
    pub(super) async fn debit(&self, order: OrderId) -> Result<Option<Recorded>, Problem> {
        Ok(claimed_leg(Box::pin(self.app.client.order(order)).await.map_err(Into::into))?)
    }

    pub(super) async fn known_as_of(&self, it: &Recorded) -> Result<Arc<Currencies>, Problem> {
        Ok(self.app.directory.as_of(it).await?)
    }
}
