//! A partial backup: each shard at the newest final block that is left of it.
//!
//! Those blocks are no cut. A shard that is behind has not received all that the others have sent it,
//! so that is in flight. Nor has it sent all that they have received from it, so a restore takes that
//! back. A bucket cannot be taken back, so a shard that has received one in that way is saved as it was
//! before. See journal/decisions/311-partial-backups.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use kedge_client::Cut;
use kedge_ledger::{
    Books, Bundle, Delivery, Evidence, Height, Level, OrderId, Place, Receipt, Record, Residents,
    RosterEvidence, Scan, Sequence, ShardId, State, StepState, Ticket, Timestamp,
};

use super::{
    Copying, SHARDS_AT_ONCE,
    accounts_file::AccountsWriter,
    feed::Feed,
    folder::Part,
    keys::{KeyList, KeysWriter},
    notes::{Notes, Partial, UnsentEntry},
    older::Older,
    reach::{self, Reach},
    remains::{Remains, Search},
    splits::{Decided, Trails},
};
use crate::output;

struct Salvage<'a> {
    copying: &'a Copying,
    search: &'a Search<'a>,
    cut: Cut,
    /// By shard.
    remains: Vec<Remains<'a>>,
}

/// What shards have taken in, and their sources' blocks have yet to send.
#[derive(Default)]
struct Unsent {
    /// In order of ticket.
    receipts: Vec<(Ticket, Receipt)>,
    entries: Vec<UnsentEntry>,
    /// Those of the receipts that their payees did not take.
    came_back: Vec<OrderId>,
    /// The first at each shard that has any.
    adoptions: BTreeMap<ShardId, Adoption>,
}

impl Unsent {
    /// Takes what `is_unsent` among the arrivals in a block's `records`.
    fn take(&mut self, height: Height, records: &[Record], is_unsent: impl Fn(&Ticket) -> bool) {
        for (index, record) in records.iter().enumerate() {
            let Some(ticket) = record.arrival().filter(&is_unsent) else { continue };
            match *record {
                Record::Received(receipt, _, delivery) => {
                    self.receipts.push((ticket, receipt));
                    if let Delivery::Returned(_) | Delivery::Refunded = delivery {
                        self.came_back.push(receipt.transfer().id());
                    }
                }
                Record::Stayed(stay) => {
                    let (id, legs) = (stay.id, stay.carried_in(&records[..index]));
                    let pays = |(state, _): &(StepState, _)| {
                        state.leg().is_some() || state.pending().is_some_and(|step| step.pays())
                    };
                    let debits_more =
                        stay.steps(&records[..index]).filter(pays).count() > legs.len();
                    self.entries.push(UnsentEntry { ticket, id, legs, debits_more });
                }
                Record::Adopted(..) => {
                    let adoption = Adoption { height, source: ticket.source };
                    let first = self.adoptions.entry(ticket.destination).or_insert(adoption);
                    *first = adoption.min(*first);
                }
                _ => {}
            }
        }
    }
}

/// The block in which a bucket arrived, and the shard that it came from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Adoption {
    height: Height,
    source: ShardId,
}

/// Writes every file of a partial backup. Nothing has audited them yet.
pub(super) async fn write(copying: &Copying, search: &Search<'_>, with_keys: bool) -> Result<()> {
    search.name_waiting_committees();
    let (folder, roster) = (&copying.folder, search.roster().await?);
    let (anchors, remains) = search.shards(&roster, folder).await?.into_iter().unzip();
    let mut salvage = Salvage { copying, search, cut: Partial::cut(anchors), remains };
    let count = salvage.remains.len();
    let shards = || ShardId::first(count);
    let runs = |it: &ShardId| matches!(salvage.remains[it.index()], Remains::Members);
    let running = Vec::from_iter(shards().filter(runs));
    let mut unheard = BTreeSet::from_iter(shards().filter(|it| !runs(it)));
    // It tells an abandoned draft from a new one.
    folder.write(Part::Cut, &salvage.cut.anchors)?;
    folder.write(Part::Roster, &*roster)?;

    let copies = stream::iter(shards()).map(|shard| salvage.copy_accounts(shard));
    let mut books: Vec<Books> = copies.buffered(SHARDS_AT_ONCE).try_collect().await?;
    let (unsent, unsent_entries, mut came_back) = loop {
        let Unsent { receipts, entries, came_back, adoptions } = salvage.unsent(&books).await?;
        if adoptions.is_empty() {
            break (receipts, entries, came_back);
        }
        for (shard, adoption) in adoptions {
            salvage.set_back(shard, adoption, &roster).await?;
            books[shard.index()] = salvage.copy_accounts(shard).await?;
            unheard.insert(shard);
        }
    };
    let salvage = &salvage;
    folder.write(Part::Cut, &salvage.cut.anchors)?;
    for own in &books {
        salvage.copy_in_flight(own, &books).await.with_context(|| unreadable(own.shard))?;
    }
    let origins = unsent_entries.iter().map(|it| it.id.origin);
    let departures = reach::first_departures((folder, &salvage.cut.anchors), origins)?;
    let times = shards().map(|shard| salvage.whole_until(shard, departures.get(&shard).copied()));
    let times = join_all(times).await;
    let whole_until = reach::noted(times.into_iter().min().flatten(), &roster.roster);
    let copies = stream::iter(shards().filter(|_| with_keys))
        .map(|shard| salvage.copy_keys(shard, whole_until, roster.roster.level()));
    let keys = copies.buffered(SHARDS_AT_ONCE).try_collect().await?;

    came_back.extend(copying.returns(&salvage.cut, &running).await?);
    came_back.extend(search.older.iter().flat_map(|it| &it.notes.came_back));
    came_back.sort();
    came_back.dedup();
    let decided = salvage.follow(&unsent_entries, &books).await?;
    let partial =
        Some(Partial { unheard: Vec::from_iter(unheard), unsent, unsent_entries, decided });
    Notes { keys, came_back, partial, whole_until }.write(folder, &salvage.cut.anchors)
}

fn unreadable(shard: ShardId) -> String {
    format!("cannot read the receipts of shard {shard}")
}

impl Salvage<'_> {
    async fn copy_accounts(&self, shard: ShardId) -> Result<Books> {
        let new_writer = |books: &Books| AccountsWriter::create(&self.copying.folder, shard, books);
        let (scanned, writer) = match &self.remains[shard.index()] {
            Remains::Members => self.copying.client.scan(&self.cut, shard, new_writer).await?,
            Remains::Store(stored) => return Ok(stored.books.clone()),
            Remains::Origin => {
                let state = State::empty(shard, self.copying.client.genesis().map());
                self.copying.folder.write(Part::Accounts(shard), state.sealed())?;
                return Ok(state.sealed().books().clone());
            }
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
            Remains::Origin => apart(Vec::new()),
        };
        folder.write(Part::Receipts(own.shard), &bundles)?;
        folder.write(Part::Moving(own.shard), &moving)
    }

    async fn unsent(&self, all: &[Books]) -> Result<Unsent> {
        let mut unsent = Unsent::default();
        for own in all {
            self.add_unsent(own, all, &mut unsent).await.with_context(|| unreadable(own.shard))?;
        }
        unsent.receipts.sort_by_key(|(ticket, _)| *ticket);
        Ok(unsent)
    }

    async fn add_unsent(&self, own: &Books, all: &[Books], unsent: &mut Unsent) -> Result<()> {
        let sent = |peer: ShardId| {
            all.get(peer.index()).map(|it| it.channel(own.shard).sent.count).unwrap_or_default()
        };
        let is_unsent = |it: &Ticket| it.destination == own.shard && it.sequence >= sent(it.source);
        let take = |height, records: &[Record]| unsent.take(height, records, is_unsent);
        match &self.remains[own.shard.index()] {
            Remains::Members => self.arrivals_at_members(own, sent, take).await?,
            Remains::Store(stored) => stored.arrivals(sent, take)?,
            Remains::Origin => {}
            Remains::Older(older) => {
                let known = older.notes.partial.iter().flat_map(|it| &it.unsent).copied();
                unsent.receipts.extend(known.filter(|(ticket, _)| is_unsent(ticket)));
                let entries = older.notes.unsent_entries().filter(|it| is_unsent(&it.ticket));
                unsent.entries.extend(entries.cloned());
            }
        }
        Ok(())
    }

    /// Follows `entries` and their legs through the saved blocks.
    async fn follow(&self, entries: &[UnsentEntry], all: &[Books]) -> Result<Decided> {
        let mut trails = Trails::of(entries);
        while let Some((own, sought)) = trails.next(all) {
            let (mut found, first) = (BTreeSet::new(), |source| sought.first_from(source));
            let take = |_, records: &[Record]| trails.take(&sought, &mut found, records);
            let read = match &self.remains[own.shard.index()] {
                Remains::Members => self.arrivals_at_members(own, first, take).await,
                Remains::Store(stored) => stored.arrivals(first, take),
                Remains::Older(_) | Remains::Origin => Ok(()),
            };
            read.with_context(|| unreadable(own.shard))?;
            trails.give_up(sought, &found);
        }
        Ok(trails.finish())
    }

    /// Takes `shard` as it was before `adoption`. Its accounts must then be copied again.
    async fn set_back(
        &mut self,
        shard: ShardId,
        Adoption { height, source }: Adoption,
        roster: &RosterEvidence,
    ) -> Result<()> {
        let remains = mem::replace(&mut self.remains[shard.index()], Remains::Members);
        let (anchor, remains) =
            self.search.before((shard, height), remains, roster, &self.copying.folder).await?;
        let saved = anchor.header.height();
        ensure!(saved < height, "nothing has shard {shard} before block {height}");
        output::remark!(
            "WARNING: shard {shard} is saved only up to block {saved}, because block {height} took \
             in a bucket that shard {source} handed over after its own last saved block. Save the \
             feed of shard {shard}, and bring its data folders to the restore."
        );
        let mut anchors = mem::take(&mut self.cut.anchors);
        (anchors[shard.index()], self.remains[shard.index()]) = (anchor, remains);
        self.cut = Partial::cut(anchors);
        Ok(())
    }

    async fn arrivals_at_members(
        &self,
        own: &Books,
        sent: impl Fn(ShardId) -> Sequence,
        mut take: impl FnMut(Height, &[Record]),
    ) -> Result<()> {
        let (client, mut firsts) = (&self.copying.client, Vec::new());
        for channel in own.channels.iter().filter(|it| it.received.count > sent(it.peer)) {
            let ticket = Ticket {
                source: channel.peer,
                destination: own.shard,
                sequence: sent(channel.peer),
            };
            firsts.push(client.wary().delivery(ticket).await?.context("one is not found")?.place);
        }
        // An entry's other records come before that of its arrival, in the same block.
        let mut next = firsts.into_iter().min().map(|first| Place { index: 0, ..first });
        let (mut feed, mut block) = (Feed::new(client, own.shard), (Height(0), Vec::new()));
        while let Some(from) = next.filter(|it| it.height <= own.height) {
            let page = feed.read(from).await?;
            for it in page.items.iter().filter(|it| it.place.height <= own.height) {
                if it.place.height != block.0 {
                    take(block.0, &mem::take(&mut block.1));
                    block.0 = it.place.height;
                }
                block.1.push(it.record);
            }
            next = page.more.then_some(page.next);
        }
        take(block.0, &block.1);
        Ok(())
    }

    /// The time before which a restore keeps every request of `shard` as it ended, if that is known.
    async fn whole_until(&self, shard: ShardId, departure: Option<Place>) -> Option<Timestamp> {
        let saved_until = self.saved_until(shard).await?;
        let departed = match (&self.remains[shard.index()], departure) {
            (Remains::Members, Some(place)) => {
                reach::time_at(&self.copying.client, shard, place).await.ok()?
            }
            (Remains::Store(stored), Some(place)) => stored.time_at(place).ok()??,
            // The time of an earlier backup allows for what was in flight then.
            (Remains::Older(_) | Remains::Origin, _) | (_, None) => return Some(saved_until),
        };
        Some(saved_until.min(reach::despite_departure(departed)))
    }

    /// The time before which every request of `shard` is saved, if that is known.
    async fn saved_until(&self, shard: ShardId) -> Option<Timestamp> {
        let anchor = &self.cut.anchors[shard.index()];
        let own = match &self.remains[shard.index()] {
            Remains::Members => reach::whole_until(&self.copying.client, anchor).await.ok(),
            Remains::Store(stored) => stored.time().ok().flatten(),
            Remains::Older(_) | Remains::Origin => None,
        };
        // A backup that has no more of the shard was whole until its own time.
        let has_no_more = |it: &&Older| {
            let saved = it.anchors.get(shard.index());
            saved.is_none_or(|it| it.header.height() <= anchor.header.height())
        };
        let earlier = self.search.older.iter().filter(has_no_more).map(|it| it.notes.whole_until);
        earlier.fold(own, Option::max)
    }

    /// Keys that cannot be read do not keep the money from being saved. The restore warns of them.
    async fn copy_keys(
        &self,
        shard: ShardId,
        whole_until: Option<Timestamp>,
        level: Level,
    ) -> Result<KeyList> {
        let reach = Reach::of_partial((shard, &self.cut.anchors), whole_until, self.search.older);
        let Copying { folder, lost_terms, .. } = self.copying;
        let mut writer = KeysWriter::create(folder, shard, level)?.noting(lost_terms);
        let whole_from = match &self.remains[shard.index()] {
            Remains::Members => {
                self.search.copy_keys((&self.cut.anchors[shard.index()], reach), &mut writer).await
            }
            Remains::Store(stored) => stored.copy_keys(reach, &mut writer),
            Remains::Older(older) => older.copy_keys(shard, &mut writer).map(|whole_from| {
                // Another shard may be older still than this backup's keys were listed for.
                let is_early_enough =
                    whole_until.is_none() || whole_until >= older.notes.whole_until;
                whole_from.filter(|&it| it == Height(1) || (is_early_enough && reach.is_met_by(it)))
            }),
            Remains::Origin => Ok(Some(Height(1))),
        };
        writer.finish(whole_from.unwrap_or_else(|error| {
            output::remark!(
                "WARNING: some idempotency keys of shard {shard} are left out: {error:#}."
            );
            None
        }))
    }
}
