//! The ids of transfers that were read from history. A rebuilt committee's have its edition.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_events::claimed_leg;
use kedge_ledger::{
    AccountId, BucketId, Delivery, Edition, Epoch, Height, OrderId, Rebuilds, Receipt, Record,
    ShardId,
};
use kedge_service::{Line, Recorded};
use kedge_teller::{Failure, FullId, TransferId};

use super::{Caller, Problem};
use crate::directory::Currencies;

/// The most debits that are looked up at once for one statement.
const LOOKUPS_AT_ONCE: usize = 16;

/// How long a payer's shard has to find a debit, before a block is read for it.
const HEAD_START: Duration = Duration::from_millis(250);

/// How long a page's debits may take, before other shards are asked where its accounts have lived.
const SILENCE: Duration = Duration::from_secs(1);

/// The blocks of each shard between which its credits were debited.
type Senders = BTreeMap<ShardId, [Height; 2]>;

const ANY_BLOCK: [Height; 2] = [Height(0), Height(u64::MAX)];

impl Caller {
    /// The rebuild whose committee wrote a record that has just been read.
    pub(super) async fn rebuild_behind(&self, it: &Recorded) -> Result<Option<Edition>, Problem> {
        let Some(order) = it.record.order() else { return Ok(None) };
        Ok(self.known_as_of(it).await?.rebuilds.behind(it.block(), order.id().payer))
    }

    /// Makes sure of the roster that the ids of transfers go by, given the shard and bucket of each.
    pub(super) async fn follow_buckets(
        &self,
        homes: Vec<(ShardId, BucketId)>,
    ) -> Result<(), Problem> {
        for home in homes {
            if self.app.directory.follow(home).await.is_err() {
                let is_read = self.head.method.is_safe();
                return Err(
                    if is_read { Failure::Unavailable(None) } else { Failure::Unknown }.into()
                );
            }
        }
        Ok(())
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
        if rebuilds.is_empty() {
            return self.ids_given(&records, &[], rebuilds).await;
        }
        let direct = self.direct_arrivals(account, newest.shard, &records).await?;
        tokio::select! {
            ids = self.ids_given(&records, &direct, rebuilds) => ids,
            Some(ids) = Box::pin(self.ids_by_moves(account, &records, &direct, rebuilds)) => Ok(ids),
        }
    }

    /// The ids of `lines`, of which those that are `direct` were not forwarded.
    async fn ids_given(
        &self,
        lines: &[Recorded],
        direct: &[Recorded],
        rebuilds: &Rebuilds,
    ) -> Result<Vec<Option<FullId>>, Problem> {
        let senders = self.senders(direct, rebuilds).await?;
        let ids = stream::iter(lines.to_vec()).map(|it| self.id_of(it, rebuilds, &senders));
        ids.buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// The ids of `lines` while a payer's shard is silent, if more than the `known` direct ones have
    /// arrived. The history of moves shows which of the others are direct, and the rest are traced back.
    async fn ids_by_moves(
        &self,
        account: AccountId,
        lines: &[Recorded],
        known: &[Recorded],
        rebuilds: &Rebuilds,
    ) -> Option<Vec<Option<FullId>>> {
        tokio::time::sleep(SILENCE).await;
        let arrivals = |all: &[Recorded]| all.iter().filter_map(|it| it.record.arrival()).count();
        if arrivals(known) == arrivals(lines) {
            return None;
        }
        let sources = self.app.client.direct_senders(account, lines).await.ok()?;
        let mut direct = lines.to_vec();
        direct.retain(|it| it.record.arrival().is_some_and(|it| sources.contains(&it.source)));
        let senders = self.senders(&direct, rebuilds).await.ok()?;
        let ids = stream::iter(lines.to_vec()).map(|it| self.traced_id(it, rebuilds, &senders));
        ids.buffered(LOOKUPS_AT_ONCE).try_collect().await.ok()
    }

    /// As [`id_of`](Self::id_of), but a credit from none of the direct `senders` is also followed back
    /// through the homes that forwarded it.
    async fn traced_id(
        &self,
        line: Recorded,
        rebuilds: &Rebuilds,
        senders: &Senders,
    ) -> Result<Option<FullId>, Problem> {
        let looked_up = self.id_of(line, rebuilds, senders);
        let transfer = match line.record {
            _ if is_carried(&line) => return looked_up.await,
            Record::Received(Receipt::Credit(it), ticket, _)
                if !senders.contains_key(&ticket.source) =>
            {
                it
            }
            _ => return looked_up.await,
        };
        let (client, home) = (&self.app.client, self.app.client.shard_of(transfer.payer));
        let traced = async { client.debit_block(line).await.ok()?.filter(|it| it.0 == home) };
        tokio::select! {
            id = looked_up => id,
            Some(block) = traced => {
                let rebuild = rebuilds.behind(block, transfer.payer);
                Ok(Some(FullId { id: TransferId::Nonce(transfer.id()), rebuild }))
            }
        }
    }

    /// Those of `account`'s `lines` at `shard` that came from none of its former homes. Only such a home
    /// forwards a credit.
    async fn direct_arrivals(
        &self,
        account: AccountId,
        shard: ShardId,
        lines: &[Recorded],
    ) -> Result<Vec<Recorded>, Problem> {
        let (client, bucket) = (&self.app.client, account.bucket());
        if client.map().home(bucket).epoch == Epoch(0) && !client.has_moved(account).await? {
            return Ok(lines.to_vec());
        }
        if client.holdings(shard).await?.map.home(bucket).epoch > Epoch(1) {
            return Ok(Vec::new());
        }
        let former = client.genesis().map().home(bucket).shard;
        let is_direct = |it: &&Recorded| it.record.arrival().is_some_and(|it| it.source != former);
        Ok(lines.iter().filter(is_direct).copied().collect())
    }

    /// A channel is in the order of its blocks, so its first and last credit speak for those between.
    async fn senders(&self, lines: &[Recorded], rebuilds: &Rebuilds) -> Result<Senders, Problem> {
        let lines = Vec::from_iter(lines.iter().filter(|it| !is_carried(it)));
        let mut ends = BTreeMap::new();
        for (index, line) in lines.iter().enumerate() {
            if let Record::Received(Receipt::Credit(it), ticket, Delivery::Credited) = line.record
                && common_mark(rebuilds, ticket.source, ANY_BLOCK, it.payer).is_none()
            {
                let credit = (ticket.sequence, index);
                let (first, last) = ends.entry(ticket.source).or_insert((credit, credit));
                (*first, *last) = (credit.min(*first), credit.max(*last));
            }
        }
        let sources = lines.iter().filter_map(|line| line.record.arrival());
        let mut senders = Senders::from_iter(sources.map(|ticket| (ticket.source, ANY_BLOCK)));
        for (source, ((_, first), (_, last))) in ends {
            if let (Some(first), Some(last)) =
                tokio::try_join!(self.sent_in(lines[first]), self.sent_in(lines[last]))?
            {
                senders.insert(source, [first, last]);
            }
        }
        Ok(senders)
    }

    /// The block that debited a credit which came straight from its payer's shard. While that shard is
    /// silent, the payee's reads it from the credit's own block.
    async fn sent_in(&self, credit: &Recorded) -> Result<Option<Height>, Problem> {
        let Some(payment) = credit.record.received() else { return Ok(None) };
        let by_payee = async {
            tokio::time::sleep(HEAD_START).await;
            self.app.client.sender_of(credit).await
        };
        tokio::select! {
            debit = self.debit(payment.id()) => Ok(debit?.map(|it| it.place.height)),
            Ok(height) = Box::pin(by_payee) => Ok(Some(height)),
        }
    }

    /// An arrival does not say which block sent it, so after a rebuild its debit may have to be looked
    /// up. If that is no longer kept, there is no id.
    async fn id_of(
        &self,
        line: Recorded,
        rebuilds: &Rebuilds,
        senders: &Senders,
    ) -> Result<Option<FullId>, Problem> {
        let none = Senders::new();
        let senders = if is_carried(&line) { &none } else { senders };
        let (order, rebuild) = match line.record {
            Record::Paid(it) | Record::Sent(it, _) | Record::Debited(it, _) => {
                (it.id(), rebuilds.behind(line.block(), it.payer))
            }
            Record::Received(receipt, ..) if rebuilds.is_empty() => (receipt.transfer().id(), None),
            Record::Received(Receipt::Credit(it), ticket, Delivery::Credited)
                if let Some(&blocks) = senders.get(&ticket.source)
                    && let Some(mark) = common_mark(rebuilds, ticket.source, blocks, it.payer) =>
            {
                (it.id(), mark)
            }
            Record::Received(Receipt::Credit(it), ticket, Delivery::Credited)
                if senders.contains_key(&ticket.source) =>
            {
                let Some(height) = self.sent_in(&line).await? else { return Ok(None) };
                (it.id(), rebuilds.behind((ticket.source, height), it.payer))
            }
            Record::Resolved(it, _) if rebuilds.is_empty() => (it.id(), None),
            Record::Received(Receipt::Credit(it) | Receipt::Return(it), ..)
            | Record::Resolved(it, _) => {
                let order = it.id();
                let Some(debit) = self.debit(order).await? else { return Ok(None) };
                (order, rebuilds.behind(debit.block(), order.payer))
            }
            _ => return Ok(None),
        };
        Ok(Some(FullId { id: TransferId::Nonce(order), rebuild }))
    }

    /// The record that took a nonce, if it is still kept.
    async fn debit(&self, order: OrderId) -> Result<Option<Recorded>, Problem> {
        match claimed_leg(Box::pin(self.app.client.order(order)).await.map_err(Into::into)) {
            Err(kedge_events::Error::NotKept) => Ok(None),
            found => Ok(found?),
        }
    }

    pub(super) async fn known_as_of(&self, it: &Recorded) -> Result<Arc<Currencies>, Problem> {
        Ok(self.app.directory.as_of(it).await?)
    }
}

/// Whether a line is the arrival of an entry's leg that a later block sent than the one that debited it. Only
/// its payer's shard can tell its id.
fn is_carried(line: &Recorded) -> bool {
    line.record.received().is_some_and(|it| it.is_carried)
}

/// The ending of the ids of `payer`, if it is the same all through these `blocks` of `shard`.
fn common_mark(
    rebuilds: &Rebuilds,
    shard: ShardId,
    blocks: [Height; 2],
    payer: AccountId,
) -> Option<Option<Edition>> {
    let [first, last] = blocks.map(|height| rebuilds.behind((shard, height), payer));
    (first == last).then_some(first)
}
