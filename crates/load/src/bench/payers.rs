//! Learning the next nonces of a plan's payers, and of no other account.
//!
//! They are read in bulk at the newest anchored height, and then brought up to date from the orders
//! that have been acknowledged since. A shard that is down does not stop a run: its nonces are
//! learned when it comes back, and until then its payments are held.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kedge_client::{Client, Cut, Error};
use kedge_ledger::{AccountId, BucketMap, Nonce, OrderId, Place, Record, ShardId, Standing};
use kedge_service::{MAX_ACCOUNTS, MAX_PAGE, Refusal};
use tokio::task::JoinSet;

/// A committee that answers no simple question in this long is taken to be down.
pub(super) const DOWN_AFTER: Duration = Duration::from_secs(3);
/// The most questions about many accounts that one shard has at once.
const QUERIES_AT_ONCE: usize = 2;
/// The same for questions about single accounts.
const READS_AT_ONCE: usize = 128;

/// The next orders of one shard's payers. A payer may appear again, with a later one.
pub(super) type Learned = (ShardId, Vec<OrderId>);

/// What is known of the nonces, and what is still to come.
pub(super) struct Learning {
    /// By account number.
    pub(super) nonces: Vec<u64>,
    /// The shards that were down.
    pub(super) down: Vec<ShardId>,
    /// One task for each of them.
    pub(super) late: JoinSet<Result<Learned, Error>>,
}

/// Learns the nonce of each account that pays, given how often each does, by account number.
pub(super) async fn learn(
    client: &Client,
    map: &BucketMap,
    times_paid: &[u8],
) -> Result<Learning, Error> {
    let mut payers = vec![Vec::new(); map.shards()];
    for payer in AccountId::first(times_paid.len()).filter(|payer| times_paid[payer.index()] > 0) {
        payers[map.shard_of(payer).index()].push(payer);
    }
    let shards = ShardId::first(payers.len()).zip(payers).filter(|(_, it)| !it.is_empty());

    let brief = client.with_timeout(DOWN_AFTER);
    let probe = async |it: (ShardId, Vec<AccountId>)| {
        if_up(brief.account(it.1[0]).await).map(|answer| (it, answer.is_some()))
    };
    let (mut prompt, mut late, mut down) = (JoinSet::new(), JoinSet::new(), Vec::new());
    for ((shard, payers), is_up) in try_join_all(shards.map(probe)).await? {
        if is_up {
            prompt.spawn(of_shard(client.clone(), shard, payers));
        } else {
            late.spawn(when_up(client.clone(), shard, payers));
            down.push(shard);
        }
    }
    let mut nonces = vec![0; times_paid.len()];
    while let Some(ended) = prompt.join_next().await {
        let (_, learned) = ended.expect("learning does not panic")?;
        learned.into_iter().for_each(|next| nonces[next.payer.index()] = next.nonce.0);
    }
    Ok(Learning { nonces, down, late })
}

/// The answer, or `None` if asking again later might get one.
pub(super) fn if_up<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(error) if error.retry_after().is_some() => Ok(None),
        answer => answer.map(Some),
    }
}

async fn when_up(client: Client, shard: ShardId, payers: Vec<AccountId>) -> Result<Learned, Error> {
    while if_up(client.account(payers[0]).await)?.is_none() {}
    of_shard(client, shard, payers).await
}

async fn of_shard(
    client: Client,
    shard: ShardId,
    payers: Vec<AccountId>,
) -> Result<Learned, Error> {
    let learned = match if_up(client.with_timeout(DOWN_AFTER).cut(None).await)? {
        Some(cut) => in_bulk(&client, &cut, shard, &payers).await?,
        None => one_by_one(&client, payers).await?,
    };
    Ok((shard, learned))
}

async fn in_bulk(
    client: &Client,
    cut: &Cut,
    shard: ShardId,
    payers: &[AccountId],
) -> Result<Vec<OrderId>, Error> {
    let queries: Vec<_> =
        payers.chunks(MAX_ACCOUNTS).map(|it| client.accounts_at(cut, it)).collect();
    let standings = stream::iter(queries).buffered(QUERIES_AT_ONCE).try_concat().await?;
    let next = |(&payer, standing): (&AccountId, Option<Standing>)| {
        next_order(payer, standing.map(|it| it.nonce))
    };
    let mut learned = payers.iter().zip(standings).map(next).collect::<Result<Vec<_>, _>>()?;

    let height = cut.anchors[shard.index()].header.height().next();
    let mut from = client.cursor(shard, Place { height, index: 0 });
    let mut moved = BTreeSet::new();
    loop {
        let page = client.feed(shard, from, MAX_PAGE).await?;
        let used = page.items.iter().filter_map(|it| Some(it.record.order()?.id()));
        let used = used.filter(|id| payers.binary_search(&id.payer).is_ok());
        learned.extend(used.map(|id| OrderId { nonce: id.nonce.next(), ..id }));
        for recorded in &page.items {
            if let Record::HandedOver(hand_over, _) | Record::Adopted(hand_over, _) =
                recorded.record
            {
                moved.insert(hand_over.bucket);
            }
        }
        if !page.more {
            break;
        }
        from = page.next;
    }
    let has_moved = |it: &AccountId| moved.contains(&it.bucket()) || client.shard_of(*it) != shard;
    learned.extend(one_by_one(client, payers.iter().copied().filter(has_moved).collect()).await?);
    Ok(learned)
}

/// It is slow, and needs no main shard.
async fn one_by_one(client: &Client, payers: Vec<AccountId>) -> Result<Vec<OrderId>, Error> {
    let read =
        |payer| async move { next_order(payer, client.account(payer).await?.map(|it| it.nonce)) };
    stream::iter(payers).map(read).buffer_unordered(READS_AT_ONCE).try_collect().await
}

fn next_order(payer: AccountId, nonce: Option<Nonce>) -> Result<OrderId, Error> {
    Ok(OrderId { payer, nonce: nonce.ok_or(Refusal::NoSuchAccount(payer))? })
}
