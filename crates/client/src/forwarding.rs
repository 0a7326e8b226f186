//! Telling that a credit was not forwarded, without the shard that it came from.
//!
//! Only a former home of the payee forwards a credit. Its first home forwards only what another shard
//! has debited, since its own debits go to later homes.

use std::collections::BTreeSet;

use kedge_api::Error;
use kedge_ledger::{AccountId, BucketId, Epoch, Home, Receipt, Record, ShardId};
use kedge_service::Recorded;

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
