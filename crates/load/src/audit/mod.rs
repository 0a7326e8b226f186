//! Reading a whole ledger at an anchored height: the audit, and the export.
//!
//! The audit fetches every account and every undelivered receipt, hashes them up to roots that
//! three main members signed, and adds them up itself. No total that a node reports is used.

mod source;
mod tally;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Cut, Error};
use kedge_ledger::{Amount, Anchor, Books, MainHeight, ShardId, State};
use serde::Serialize;

use crate::Fingerprint;
use crate::Standings;
pub use source::Source;
pub use tally::Finding;
use tally::Total;

/// The most shards that are read at once, and so whose accounts are in memory at once.
const SHARDS_AT_ONCE: usize = 8;

/// What an audit found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// Whether there are no findings.
    pub ok: bool,
    /// The anchored height that was read.
    pub height: MainHeight,
    /// The supply, by the genesis.
    pub supply: Amount,
    /// The sum of all accounts.
    pub balances: u128,
    /// The sum of all undelivered receipts.
    pub in_flight: u128,
    /// How many accounts that was.
    pub accounts: u64,
    /// How many receipts that was.
    pub receipts: u64,
    /// Stands for every account's balance and nonce.
    pub fingerprint: Fingerprint,
    /// What is wrong, in words. The sums leave out whatever failed its check.
    pub findings: Vec<String>,
}

/// Audits the ledger at `cut`. An error means that it could not be read, and says nothing of its
/// books. `shard_done` is called as each shard's accounts have been added up.
pub async fn audit<S: Source>(
    client: &S,
    cut: &Cut,
    shard_done: impl Fn(),
) -> Result<Audit, S::Error> {
    let genesis = client.genesis();
    let mut findings = Vec::from_iter(tally::check_cut(genesis, cut.height, &cut.anchors).err());
    let mut sum = |totals: Vec<Result<Total, Finding>>| -> Total {
        totals.into_iter().filter_map(|it| it.map_err(|found| findings.push(found)).ok()).sum()
    };

    let add_up = |anchor: Anchor, state: State| {
        let accounts = state.sealed().accounts();
        let fingerprint: Fingerprint =
            accounts.map(|(id, it)| Fingerprint::of_account(id, it.standing())).sum();
        (state.sealed().books().clone(), (tally::add_accounts(&anchor, &state), fingerprint))
    };
    let shards = read_shards(client, cut, add_up).inspect_ok(|_| shard_done());
    let (books, (accounts, fingerprints)): (Vec<Books>, (_, Vec<Fingerprint>)) =
        shards.try_collect().await?;
    let accounts = sum(accounts);

    let receipts = stream::iter(&books).map(async |source| {
        let received = tally::received_from(source.shard, &books);
        let bundles = client.in_flight(cut, source.shard, received).await?;
        Ok::<_, S::Error>(tally::add_receipts(genesis, source, &books, &bundles))
    });
    let receipts = sum(receipts.buffered(SHARDS_AT_ONCE).try_collect().await?);

    let money = accounts.amount + receipts.amount;
    findings.extend((money != genesis.supply.into()).then_some(Finding::Supply(money)));
    Ok(Audit {
        ok: findings.is_empty(),
        height: cut.height,
        supply: genesis.supply,
        balances: accounts.amount,
        in_flight: receipts.amount,
        accounts: accounts.count,
        receipts: receipts.count,
        fingerprint: fingerprints.into_iter().sum(),
        findings: findings.iter().map(Finding::to_string).collect(),
    })
}

/// Every account at `cut`, which the client has checked against the anchored roots. `shard_done` is
/// called as each shard has been read.
pub async fn export(client: &Client, cut: &Cut, shard_done: impl Fn()) -> Result<Standings, Error> {
    let list = |_, state: State| {
        Vec::from_iter(state.sealed().accounts().map(|(id, account)| (id, account.standing())))
    };
    let shards = read_shards(client, cut, list).inspect_ok(|_| shard_done());
    Ok(Standings::new(shards.try_concat().await?))
}

/// What `digest` makes of each shard's state, in order of shard. Each runs as a task of its own.
fn read_shards<S: Source, T: Send + 'static>(
    client: &S,
    cut: &Cut,
    digest: fn(Anchor, State) -> T,
) -> impl Stream<Item = Result<T, S::Error>> {
    let shards = ShardId::first(cut.anchors.len()).zip(cut.anchors.iter().cloned());
    let tasks = stream::iter(shards).map(move |(shard, anchor)| {
        let (client, cut) = (client.clone(), cut.clone());
        tokio::spawn(async move { Ok(digest(anchor, client.snapshot(&cut, shard).await?)) })
    });
    tasks.buffered(SHARDS_AT_ONCE).map(|ended| ended.expect("reading a shard does not panic"))
}
