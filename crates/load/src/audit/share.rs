//! The accounts of some shards, added up, for a ledger that is too large for one machine to read
//! between two runs of a bench.

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Cut, Error};
use kedge_ledger::{Amount, MainHeight, ShardId};
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use super::{
    SHARDS_AT_ONCE,
    tally::{self, Census, Finding},
};
use crate::{Fingerprint, Part};

/// One part's shards. On a ledger at rest, the balances of all parts add up to the supply and what is lent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Share {
    /// Whose shards these are.
    pub part: Part,
    /// The anchored height that was read.
    pub height: MainHeight,
    /// The whole ledger's supply of the first currency.
    #[serde(with = "As::<DisplayFromStr>")]
    pub supply: Amount,
    /// What the whole ledger has lent beyond it.
    #[serde(with = "As::<DisplayFromStr>")]
    pub lent: u128,
    /// What these shards' accounts have of both.
    #[serde(with = "As::<DisplayFromStr>")]
    pub balances: u128,
    /// How many accounts they have.
    pub accounts: u64,
    /// As that of an audit.
    pub fingerprint: Fingerprint,
}

/// Reads the accounts of the shards that `part` reads, and checks them against the anchored roots.
pub async fn share(client: &Client, cut: &Cut, part: Part) -> Result<Share, Error> {
    let refuse = |finding: Finding| Error::BadReply(finding.to_string());
    let shards = ShardId::first(cut.anchors.len()).filter(|&shard| part.reads(shard));
    let tasks = stream::iter(shards).map(|shard| {
        let (client, cut) = (client.clone(), cut.clone());
        tokio::spawn(async move {
            let (scanned, census) = client.scan(&cut, shard, |_| Census::default()).await?;
            tally::check_root(&cut.anchors[shard.index()], &scanned).map_err(refuse)?;
            Ok::<_, Error>(census)
        })
    });
    let counted = tasks.buffered(SHARDS_AT_ONCE).map(|it| it.expect("reading does not panic"));
    let census: Census = counted.try_collect::<Vec<_>>().await?.into_iter().sum();
    Ok(Share {
        part,
        height: cut.height,
        supply: client.genesis().supply,
        lent: cut.lent(),
        balances: census.total.amount,
        accounts: census.total.count,
        fingerprint: census.fingerprint,
    })
}
