//! Telling which block debited a credit, without the shard that it came from.
//!
//! Only a former home of the payee forwards a credit. Its first home forwards only what another shard
//! has debited, since its own debits go to later homes.

use std::collections::BTreeSet;

use kedge_api::Error;
use kedge_ledger::{
    AccountId, BucketId, Epoch, Height, Home, Place, Receipt, Record, ShardId, Ticket,
};
use kedge_service::{MAX_PAGE, Recorded, Refusal};

use crate::{Client, access::Access, boxed};

impl Client {
    /// The shards that are known to have debited every credit that they sent among `lines`, which are
    /// those of `payee` at one home. A shard of which that cannot be told in time is left out.
    #[boxed]
    pub async fn direct_senders(
        &self,
        payee: AccountId,
        lines: &[Recorded],
    ) -> Result<BTreeSet<ShardId>, Error> {
        let Some(line) = lines.first() else { return Ok(BTreeSet::new()) };
        let (access, bucket) = (&self.access, payee.bucket());
        let arrivals = lines.iter().filter_map(|it| it.record.arrival());
        let mut senders = BTreeSet::from_iter(arrivals.map(|it| it.source));
        let last = access.seconded_map(line.shard).await?.home(bucket).epoch;
        let first = access.network.first_home(bucket);
        let mut home = first;
        while home.epoch.next() < last {
            home = access.wary().home_in(bucket, home.epoch.next(), Some(home)).await?;
            senders.remove(&home.shard);
        }
        let payers = BTreeSet::from_iter(lines.iter().filter_map(|it| match it.record {
            Record::Received(Receipt::Credit(credit), ticket, _)
                if ticket.source == first.shard =>
            {
                Some(credit.payer.bucket())
            }
            _ => None,
        }));
        if !payers.is_empty() && access.has_had_alone(first.shard, &payers).await != Ok(true) {
            senders.remove(&first.shard);
        }
        Ok(senders)
    }

    /// The block that debited `credit`, found by way of each former home that forwarded it. The payer's
    /// shard is asked only if it may have been one of those. A record that is no credit has none.
    #[boxed]
    pub async fn debit_block(&self, credit: Recorded) -> Result<Option<(ShardId, Height)>, Error> {
        let (remaining, mut arrival) = (self.countdown(), credit);
        while let Record::Received(Receipt::Credit(transfer), ticket, _) = arrival.record {
            let height = remaining().sender_of(&arrival).await?;
            let direct = remaining().direct_senders(transfer.payee, &[arrival]).await?;
            if direct.contains(&ticket.source) {
                return Ok(Some((ticket.source, height)));
            }
            arrival = remaining().dispatch_of(ticket, height).await?;
        }
        Ok(matches!(arrival.record, Record::Sent(..)).then(|| arrival.block()))
    }

    /// The record with which `ticket` left its source, in the block at `height`.
    async fn dispatch_of(&self, ticket: Ticket, height: Height) -> Result<Recorded, Error> {
        let (remaining, shard) = (self.countdown(), ticket.source);
        let is_it = |it: &Recorded| it.record.departure().is_some_and(|(left, _)| left == ticket);
        let mut from = self.cursor(shard, Place { height, index: 0 });
        while from.place.height == height {
            let page = remaining().whole_feed(shard, from, MAX_PAGE).await?;
            if let Some(found) = page.items.into_iter().find(is_it) {
                return Ok(found);
            }
            // The block is final, but the member that answered may not have all of it yet.
            if !page.more {
                return Err(Refusal::NotYet.into());
            }
            from = page.next;
        }
        Err(Error::BadReply(format!(
            "block {height} of shard {shard} lacks a receipt that it sent"
        )))
    }
}

impl Access {
    /// Whether no shard but `home` has ever held any of `buckets`. A shard that has knows of a move.
    async fn has_had_alone(
        &self,
        home: ShardId,
        buckets: &BTreeSet<BucketId>,
    ) -> Result<bool, Error> {
        let unmoved = Home { shard: home, epoch: Epoch(0) };
        let knows_otherwise = |shard| async move {
            if shard == home {
                return Ok(None);
            }
            let map = self.seconded_map(shard).await?;
            Ok(buckets.iter().find(|&&it| map.home(it) != unmoved).copied())
        };
        Ok(self.canvass(knows_otherwise).await?.is_none())
    }
}
