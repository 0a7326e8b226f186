//! A partial backup: each shard at the newest final block that is left of it.
//!
//! Those blocks are no cut. A shard that is behind has not received all that the others have sent it,
//! so that is in flight. Nor has it sent all that they have received from it, so a restore takes that
//! back. See journal/decisions/311-partial-backups.md.

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Cut;
use kedge_ledger::{
    Books, Bundle, Evidence, Receipt, Record, Residents, Scan, Sequence, ShardId, Ticket,
};

use super::{
    Copying, SHARDS_AT_ONCE,
    accounts_file::AccountsWriter,
    feed::Feed,
    folder::Part,
    keys::{KeyList, KeysWriter},
    notes::{Notes, Partial},
    remains::{Remains, Search},
};
use crate::output;

struct Salvage<'a> {
    copying: &'a Copying,
    search: &'a Search<'a>,
    cut: Cut,
    /// By shard.
    remains: Vec<Remains<'a>>,
}

/// Writes every file of a partial backup. Nothing has audited them yet.
pub(super) async fn write(copying: &Copying, search: &Search<'_>, with_keys: bool) -> Result<()> {
    search.name_waiting_committees().await;
    let (folder, roster) = (&copying.folder, search.roster().await?);
    let (anchors, remains): (Vec<_>, Vec<_>) =
        search.shards(&roster, folder).await?.into_iter().unzip();
    folder.write(Part::Cut, &anchors)?;
    folder.write(Part::Roster, &*roster)?;
    let salvage = &Salvage { copying, search, cut: Partial::cut(anchors), remains };
    let shards = || ShardId::first(salvage.remains.len());

    let copies = stream::iter(shards()).map(|shard| salvage.copy_accounts(shard));
    let books: Vec<Books> = copies.buffered(SHARDS_AT_ONCE).try_collect().await?;
    let mut unsent = Vec::new();
    for own in &books {
        let context = || format!("cannot read the receipts of shard {}", own.shard);
        salvage.copy_in_flight(own, &books).await.with_context(context)?;
        unsent.extend(salvage.unsent(own, &books).await.with_context(context)?);
    }
    unsent.sort_by_key(|(ticket, _)| *ticket);
    let copies = stream::iter(shards().filter(|_| with_keys)).map(|shard| salvage.copy_keys(shard));
    let keys = copies.buffered(SHARDS_AT_ONCE).try_collect().await?;

    let (heard, unheard): (Vec<_>, _) =
        shards().partition(|it| matches!(salvage.remains[it.index()], Remains::Members));
    let mut came_back = copying.returns(&salvage.cut, &heard).await?;
    came_back.extend(search.older.iter().flat_map(|it| &it.notes.came_back));
    came_back.sort();
    Notes { keys, came_back, partial: Some(Partial { unheard, unsent }) }
        .write(folder, &salvage.cut.anchors)
}

impl Salvage<'_> {
    async fn copy_accounts(&self, shard: ShardId) -> Result<Books> {
        let new_writer = |books: &Books| AccountsWriter::create(&self.copying.folder, shard, books);
        let (scanned, writer) = match &self.remains[shard.index()] {
            Remains::Members => self.copying.client.scan(&self.cut, shard, new_writer).await?,
            Remains::Store(stored) => return Ok(stored.books.clone()),
            Remains::Older(older) => {
                output::remark!("Shard {shard} is taken from {}.", older.folder.0.display());
                older
                    .folder
                    .read_with(Part::Accounts(shard), |file| Scan::read(file, new_writer))?
            }
        };
        writer.finish().with_context(|| format!("cannot write {}", Part::Accounts(shard)))?;
        Ok(scanned.books().clone())
    }

    async fn copy_in_flight(&self, own: &Books, all: &[Books]) -> Result<()> {
        let Copying { client, folder, .. } = self.copying;
        let received = |peer: ShardId| {
            let count = all.get(peer.index()).map(|it| it.channel(own.shard).received.count);
            count.unwrap_or_default().min(own.channel(peer).sent.count)
        };
        let apart = |pairs: Vec<(Evidence<Bundle>, Vec<Residents>)>| {
            let (bundles, moving): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
            (bundles, moving.concat())
        };
        let (bundles, moving) = match &self.remains[own.shard.index()] {
            Remains::Members => {
                let counts = all.iter().map(|it| (it.shard, received(it.shard))).collect();
                let bundles = client.all_in_flight(&self.cut, own, counts).await?;
                let moving = client.handed_over(&bundles).await?;
                (bundles, moving)
            }
            Remains::Store(stored) => apart(stored.in_flight(&client.genesis().limits, received)?),
            Remains::Older(older) => apart(older.in_flight(own.shard, received)?),
        };
        folder.write(Part::Receipts(own.shard), &bundles)?;
        folder.write(Part::Moving(own.shard), &moving)
    }

    /// The receipts that a shard has taken in, and that their sources' blocks have yet to send.
    async fn unsent(&self, own: &Books, all: &[Books]) -> Result<Vec<(Ticket, Receipt)>> {
        let sent = |peer: ShardId| {
            all.get(peer.index()).map(|it| it.channel(own.shard).sent.count).unwrap_or_default()
        };
        let arrivals = match &self.remains[own.shard.index()] {
            Remains::Members => self.arrivals_at_members(own, sent).await?,
            Remains::Store(stored) => stored.arrivals(sent)?,
            Remains::Older(older) => {
                let known = older.notes.partial.iter().flat_map(|it| &it.unsent).copied();
                let is_unsent =
                    |it: &Ticket| it.destination == own.shard && it.sequence >= sent(it.source);
                return Ok(known.filter(|(ticket, _)| is_unsent(ticket)).collect());
            }
        };
        let receipt_of = |record| match record {
            Record::Received(receipt, ticket, _) => Ok((ticket, receipt)),
            _ => bail!("a bucket has come to it from a shard of which only an older state is left"),
        };
        arrivals.into_iter().map(receipt_of).collect()
    }

    async fn arrivals_at_members(
        &self,
        own: &Books,
        sent: impl Fn(ShardId) -> Sequence,
    ) -> Result<Vec<Record>> {
        let (client, mut firsts, mut found) = (&self.copying.client, Vec::new(), Vec::new());
        for channel in own.channels.iter().filter(|it| it.received.count > sent(it.peer)) {
            let ticket = Ticket {
                source: channel.peer,
                destination: own.shard,
                sequence: sent(channel.peer),
            };
            firsts.push(client.wary().delivery(ticket).await?.context("one is not found")?.place);
        }
        let (mut feed, mut next) = (Feed::new(client, own.shard), firsts.into_iter().min());
        while let Some(from) = next.filter(|it| it.height <= own.height) {
            let page = feed.read(from).await?;
            let records =
                page.items.iter().filter(|it| it.place.height <= own.height).map(|it| it.record);
            found.extend(
                records.filter(|it| it.arrival().is_some_and(|it| it.sequence >= sent(it.source))),
            );
            next = page.more.then_some(page.next);
        }
        Ok(found)
    }

    /// Keys that cannot be read do not keep the money from being saved. The restore warns of them.
    async fn copy_keys(&self, shard: ShardId) -> Result<KeyList> {
        let mut writer = KeysWriter::create(&self.copying.folder, shard)?;
        let whole_from = match &self.remains[shard.index()] {
            Remains::Members => {
                self.search.copy_keys(&self.cut.anchors[shard.index()], &mut writer).await
            }
            Remains::Store(stored) => stored.copy_keys(&mut writer),
            Remains::Older(older) => older.copy_keys(shard, &mut writer),
        };
        writer.finish(whole_from.unwrap_or_else(|error| {
            output::remark!("Some idempotency keys of shard {shard} are left out: {error:#}.");
            None
        }))
    }
}
