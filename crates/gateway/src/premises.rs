//! Orders that are right only while records that their signer has read still stand.
//!
//! The signer checks that before each attempt, but a shard can lose blocks while one is on its way. So the
//! node checks again, and then gives the orders to no later committee.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use kedge_api::{Error, Malformed, number};
use kedge_client::Client;
use kedge_ledger::{Height, Orders, Place, ShardId, Timestamp};
use kedge_service::Refusal;

/// The most that one call can have. Each takes a read.
const MAX_PREMISES: usize = 64;

/// A record, which a shard that loses it would not make again at the same time.
#[derive(Clone, Copy)]
struct Premise {
    shard: ShardId,
    place: Place,
    time: Timestamp,
}

#[derive(Clone)]
pub(crate) struct Premises(Vec<Premise>);

impl Premises {
    /// Reads a list of `SHARD-PLACE-TIME_US`, with commas between.
    pub(crate) fn parse(text: &str) -> Result<Self, Malformed> {
        let premise = |text: &str| {
            let ((shard, rest), integer) = (text.split_once('-')?, str::parse::<u64>);
            let (place, time) = rest.split_once('-')?;
            let (height, index) = place.split_once('.')?;
            Some(Premise {
                shard: number(integer(shard).ok()?).ok()?,
                place: Place { height: Height(integer(height).ok()?), index: index.parse().ok()? },
                time: Timestamp(integer(time).ok()?),
            })
        };
        let all = text.split(',').map(premise).collect::<Option<Vec<_>>>();
        all.filter(|it| it.len() <= MAX_PREMISES).map(Self).ok_or_else(|| {
            Malformed(format!(
                "`Kedge-Rests-On` has up to {MAX_PREMISES} records of the form 0-12.3-TIME_US"
            ))
        })
    }

    /// Fails if one is lost. Otherwise it gives each shard of `orders`, with the count of rebuilds that it
    /// had before the check.
    pub(crate) async fn check(
        &self,
        client: &Client,
        orders: &Orders,
    ) -> Result<Vec<(ShardId, u64)>, Error> {
        if self.0.iter().any(|it| client.known_roster().committee(it.shard).is_none()) {
            client.roster().await?;
        }
        let homes = BTreeSet::from_iter(orders.0.iter().map(|it| client.shard_of(it.id().payer)));
        let counts =
            try_join_all(Vec::from_iter(homes.iter().map(|&it| client.rebuilds_of(it)))).await?;
        try_join_all(Vec::from_iter(self.0.iter().map(|it| it.ensure_kept(client)))).await?;
        Ok(homes.into_iter().zip(counts).collect())
    }
}

impl Premise {
    async fn ensure_kept(&self, client: &Client) -> Result<(), Error> {
        if client.known_roster().committee(self.shard).is_none() {
            return Err(Refusal::NoSuchRecord.into());
        }
        match client.witnessed_feed(self.shard, self.place, 1).await {
            // A record that is pruned was never replaced.
            Err(Error::Refused(Refusal::Pruned(_))) => Ok(()),
            page => match page?.items.first() {
                Some(it) if (it.place, it.time) == (self.place, self.time) => Ok(()),
                _ => Err(Refusal::NoSuchRecord.into()),
            },
        }
    }
}
