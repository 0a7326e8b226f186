//! Accounts by name, and holds.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use kedge_api::Error;
use kedge_ledger::{AccountId, BucketId, Label, OrderId, PublicKey, Rights, ShardId};
use kedge_service::{
    Catalog, CatalogReply, Cursor, HoldPage, HoldState, Holder, List, MAX_BULK, Naming, Refusal,
    Reply, Request,
};
use tokio::time::sleep;

use crate::{Client, boxed, homes::ARRIVAL_POLL, network::Committee};

impl Client {
    /// Accounts as they stand, by number or by name and on any shards, each with what it has in holds.
    #[boxed]
    pub async fn holders(&self, accounts: &[Naming]) -> Result<Vec<Option<Holder>>, Error> {
        let unpack = |reply| if let CatalogReply::Accounts(it) = reply { Some(it) } else { None };
        self.ask_homes(accounts, Naming::bucket, Catalog::Accounts, unpack).await
    }

    /// The same, without those whose openings a loss of blocks could still undo.
    #[boxed]
    pub async fn final_holders(&self, accounts: &[Naming]) -> Result<Vec<Option<Holder>>, Error> {
        let unpack = |reply| if let CatalogReply::Accounts(it) = reply { Some(it) } else { None };
        self.ask_homes(accounts, Naming::bucket, Catalog::FinalAccounts, unpack).await
    }

    /// The keys that may freeze accounts of `bucket`, with their rights. Nodes are sure to answer only
    /// from [level 5](kedge_ledger::Level::VERSIONED).
    #[boxed]
    pub async fn officers(&self, bucket: BucketId) -> Result<Vec<(PublicKey, Rights)>, Error> {
        let accept = |reply| match reply {
            Reply::Catalog(CatalogReply::Officers(all)) => Some(all),
            _ => None,
        };
        self.access.read_at_home(bucket, Request::Catalog(Catalog::Officers(bucket)), accept).await
    }

    /// Up to `limit` of an account's sub-accounts, by label. It takes [level 6](kedge_ledger::Level::EXPLICIT).
    #[boxed]
    pub async fn children(
        &self,
        parent: AccountId,
        after: Option<Label>,
        limit: u32,
    ) -> Result<Vec<Holder>, Error> {
        let request = Request::Catalog(Catalog::Children { parent, after, limit });
        let accept = |reply| match reply {
            Reply::Catalog(CatalogReply::Children(all)) => Some(all),
            _ => None,
        };
        self.access.read_at_home(parent.bucket(), request, accept).await
    }

    /// What has become of some holds, on any shards.
    #[boxed]
    pub async fn holds(&self, ids: &[OrderId]) -> Result<Vec<HoldState>, Error> {
        let unpack = |reply| if let CatalogReply::Holds(it) = reply { Some(it) } else { None };
        self.ask_homes(ids, |id| id.payer.bucket(), Catalog::Holds, unpack).await
    }

    /// Up to `limit` of a payer's live holds, after the one that the account `after` keeps.
    #[boxed]
    pub async fn holds_of(
        &self,
        payer: AccountId,
        after: Option<AccountId>,
        limit: u32,
    ) -> Result<HoldPage, Error> {
        let request = Request::Catalog(Catalog::HoldsOf { payer, after, limit });
        let accept = |reply| match reply {
            Reply::Catalog(CatalogReply::Page(page)) => Some(page),
            _ => None,
        };
        self.access.read_at_home(payer.bucket(), request, accept).await
    }

    /// Waits until the opening of `account`, which has been seen, is final.
    #[boxed]
    pub async fn await_final_opening(&self, account: AccountId) -> Result<(), Error> {
        let remaining = self.countdown();
        self.account(account).await?.ok_or(Refusal::NoSuchAccount(account))?;
        let home = self.access.network.home(account.bucket());
        let accept = |reply| if let Reply::Status(it) = reply { Some(it.anchored) } else { None };
        let anchored =
            remaining().access.read(Committee::Shard(home.shard), Request::Status, accept).await?;
        // No final block is read, since those may be only in an object store that is down.
        let from = Cursor::at(home.epoch, anchored.next())
            .marked(self.genesis(), List::Statement(account));
        loop {
            let first =
                remaining().statement(account, from, 1).await?.items.pop().map(|it| it.recorded);
            if first.is_none_or(|it| it.anchored.is_some() || it.record.opening().is_none()) {
                return Ok(());
            }
            if remaining().access.timeout <= ARRIVAL_POLL {
                return Err(Refusal::NotYet.into());
            }
            sleep(ARRIVAL_POLL).await;
        }
    }

    /// Asks each item's home about it, and asks again about those that turn out to have moved.
    pub(crate) async fn ask_homes<Q: Copy, A>(
        &self,
        items: &[Q],
        bucket: impl Fn(Q) -> BucketId,
        pack: impl Fn(Vec<Q>) -> Catalog,
        unpack: impl Fn(CatalogReply) -> Option<Vec<Result<A, kedge_ledger::Home>>>,
    ) -> Result<Vec<A>, Error> {
        let (remaining, network) = (self.countdown(), &self.access.network);
        let ask = async |shard, positions: &[usize]| {
            let request = Request::Catalog(pack(positions.iter().map(|&it| items[it]).collect()));
            let accept = |reply| match reply {
                Reply::Catalog(reply) => unpack(reply).filter(|it| it.len() == positions.len()),
                _ => None,
            };
            let found = remaining().access.read(Committee::Shard(shard), request, accept).await?;
            Ok::<_, Error>(Vec::from_iter(positions.iter().copied().zip(found)))
        };
        let mut answers = Vec::from_iter(items.iter().map(|_| None));
        loop {
            let mut groups = BTreeMap::<ShardId, Vec<_>>::new();
            for position in (0..items.len()).filter(|&it| answers[it].is_none()) {
                groups
                    .entry(network.home(bucket(items[position])).shard)
                    .or_default()
                    .push(position);
            }
            let mut questions = Vec::new();
            for (&shard, positions) in &groups {
                positions.chunks(MAX_BULK).for_each(|chunk| questions.push(ask(shard, chunk)));
            }
            for (position, found) in try_join_all(questions).await?.into_iter().flatten() {
                match found {
                    Ok(answer) => answers[position] = Some(answer),
                    Err(home) => network.learn(bucket(items[position]), home),
                }
            }
            if answers.iter().all(Option::is_some) {
                return Ok(answers.into_iter().flatten().collect());
            }
            if remaining().access.timeout <= 2 * ARRIVAL_POLL {
                return Err(Refusal::Moving.into());
            }
            sleep(ARRIVAL_POLL).await;
        }
    }
}
