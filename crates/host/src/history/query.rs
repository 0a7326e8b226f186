//! Answering questions about a shard's past, from a view of its memory and from its history.

mod moves;

use std::collections::BTreeMap;

use kedge_ledger::{
    AccountId, Accounts, Amount, Anchor, Bundle, Evidence, Height, MainHeight, OrderId, Piece,
    Place, Record, Sequence, ShardId, Signature, Snapshot, Stamp, Standing,
};
use kedge_service::{Cursor, Line, MAX_ACCOUNTS, MAX_PAGE, Page, Query, Recorded, Refusal, Reply};
use kedge_shard::{SealedBlock, View};

use self::moves::Stay;
use super::History;

/// The most blocks that are read for one page.
const PAGE_BLOCKS: usize = 64;
/// How many blocks back the evidence of a balance can be made. Each must be undone.
const RECENT_BLOCKS: u64 = 256;

type Result<T> = std::result::Result<T, Refusal>;

pub(crate) fn answer(history: &History, view: &View, query: &Query) -> Result<Reply> {
    history.steadily(|| answer_once(history, view, query))
}

fn answer_once(history: &History, view: &View, query: &Query) -> Result<Reply> {
    let past = Past { history, view };
    Ok(match *query {
        Query::Statement { account, from, limit } => {
            let at_this_home = |refusal| match refusal {
                Refusal::Pruned(kept) => {
                    Refusal::Pruned(Cursor { epoch: kept.epoch.max(from.epoch), ..kept })
                }
                other => other,
            };
            Reply::Statement(past.statement(account, from, limit).map_err(at_this_home)?)
        }
        Query::Feed { from, limit } => Reply::Feed(past.feed(from, limit)?),
        Query::AccountsAt { ref accounts, .. } if accounts.len() > MAX_ACCOUNTS => {
            return Err(Refusal::TooLarge);
        }
        Query::AccountsAt { height, ref accounts } => {
            let height = past.sealed(height)?;
            let standing = |&account| past.standing(account, height);
            Reply::Standings(accounts.iter().map(standing).collect::<Result<_>>()?)
        }
        Query::SnapshotAt(height) => Reply::Snapshot(past.snapshot(height)?),
        Query::InFlightAt { height, ref received } => {
            Reply::Bundles(past.in_flight(height, &received.iter().copied().collect())?)
        }
        Query::Map(height) => past.map(height)?,
        Query::Departure(bucket, epoch) => Reply::Departure(past.stay(bucket, epoch)?.end),
        Query::Taken(id) => Reply::Record(past.taken(id)?),
        Query::RecordEvidence(Place { height: Height(0), .. })
        | Query::Included { height: Height(0), .. } => return Err(Refusal::NoSuchRecord),
        Query::Included { height, signature } => Reply::Included(past.includes(height, signature)?),
        Query::RecordEvidence(Place { height, index }) => {
            let sealed = past.block(height)?;
            let record = sealed.block.prove_record(index).ok_or(Refusal::NoSuchRecord)?;
            Reply::RecordEvidence(Box::new(record.anchored(anchor(&sealed)?)))
        }
        Query::BalanceInclusion { height, .. }
            if past.top().0.saturating_sub(height.0) > RECENT_BLOCKS =>
        {
            return Err(Refusal::TooOld);
        }
        Query::BalanceInclusion { height, account } => {
            past.departure_after(account.bucket(), past.sealed(height)?)?;
            Reply::BalanceInclusion(past.snapshot(height)?.prove_balance(account).map(Box::new))
        }
    })
}

/// The records of one block, sealed or open.
#[derive(Clone, Copy)]
struct Records<'a> {
    shard: ShardId,
    height: Height,
    records: &'a [Record],
    stamps: &'a [Stamp],
    anchored: Option<MainHeight>,
}

impl<'a> Records<'a> {
    fn of(sealed: &'a SealedBlock) -> Self {
        let block = &sealed.block;
        let (height, anchored) = (block.header.height(), sealed.anchored());
        Self {
            shard: block.header.shard(),
            height,
            records: &block.records,
            stamps: &block.stamps,
            anchored,
        }
    }

    fn at(self, index: u32) -> Option<Recorded> {
        let place = Place { height: self.height, index };
        Recorded::at(self.shard, place, (self.records, self.stamps), self.anchored)
    }

    fn from(self, place: Place) -> impl Iterator<Item = Recorded> {
        let first = if place.height == self.height { place.index } else { 0 };
        (first..=u32::MAX).map_while(move |index| self.at(index))
    }

    /// The lines of `account`'s statement, given its balance before the block.
    fn lines(self, account: AccountId, before: Amount) -> impl Iterator<Item = Line> {
        let own = move |it: Option<(AccountId, Amount)>| {
            it.filter(|it| it.0 == account).map_or(0, |it| it.1.0)
        };
        let indexes = (0..).zip(self.records).filter(move |(_, record)| record.concerns(account));
        indexes.scan(before.0, move |balance, (index, record)| {
            *balance = balance.wrapping_sub(own(record.debit())).wrapping_add(own(record.credit()));
            Some(Line { recorded: self.at(index)?, balance: Amount(*balance) })
        })
    }
}

/// All that a shard has ever done, up to the instant of the view.
struct Past<'a> {
    history: &'a History,
    view: &'a View,
}

impl Past<'_> {
    /// The part of a statement that was written during one stay of the account's bucket.
    fn statement(
        &self,
        account: AccountId,
        cursor: Cursor,
        limit: u32,
    ) -> Result<Page<Line, Cursor>> {
        let Stay { start, end } = self.stay(account.bucket(), cursor.epoch)?;
        let from = cursor.place.max(Place { height: start, index: 0 });
        let in_open_block = self.view.open_records.iter().any(|record| record.concerns(account));
        let standing = self.before_open(account);
        if standing.is_none() && !in_open_block && end.is_none() {
            return Err(Refusal::NoSuchAccount(account));
        }
        // An account that was opened since has lost nothing.
        if let Err(refusal) = self.history.has_kept(from.height)
            && self.standing(account, self.history.pruned())?.is_some()
        {
            return Err(refusal);
        }
        let mut heights = self.archived_blocks_of(account, from.height, PAGE_BLOCKS + 1)?;
        let recent = self.view.blocks.iter().filter(|it| it.block.change(account).is_some());
        heights.extend(recent.map(|it| it.block.header.height()).filter(|&it| it >= from.height));
        heights.retain(|&height| end.is_none_or(|(end, _)| height < end));

        let lines = |records: Records, before: Option<Standing>| -> Vec<Line> {
            let lines = records.lines(account, before.unwrap_or_default().balance);
            lines.filter(|line| line.recorded.place >= from).collect()
        };
        let in_block = |sealed: &SealedBlock| {
            lines(Records::of(sealed), sealed.block.change(account).and_then(|it| it.before))
        };
        let in_open = || match end {
            Some(_) => Vec::new(),
            None => lines(self.open(), standing.map(|it| it.standing())),
        };
        let Page { items, next, more } =
            self.page((from, limit), heights, in_block, in_open, |line| line.recorded.place)?;
        Ok(if more || end.is_none() {
            Page { items, next: Cursor { place: next, ..cursor }, more }
        } else {
            Page {
                items,
                next: Cursor { epoch: cursor.epoch.next(), place: Place::default() },
                more: true,
            }
        })
    }

    fn taken(&self, id: OrderId) -> Result<Option<Recorded>> {
        let recent = self.view.blocks.iter().filter(|it| it.block.change(id.payer).is_some());
        let mut all =
            recent.map(Records::of).chain([self.open()]).flat_map(|it| it.from(Place::default()));
        match all.find(|it| it.record.order().is_some_and(|order| order.id() == id)) {
            None => match self.history.taken(id, self.view.archived)? {
                None => self.history.has_kept(Height(1)).map(|()| None),
                found => Ok(found),
            },
            found => Ok(found),
        }
    }

    fn includes(&self, height: Height, signature: Signature) -> Result<bool> {
        if height == self.open().height {
            return Ok(self.view.open_salted.contains(&signature));
        }
        let sealed = self.block(height)?;
        Ok(sealed.block.pieces.iter().flat_map(Piece::salted_signatures).any(|it| it == signature))
    }

    fn feed(&self, from: Place, limit: u32) -> Result<Page<Recorded>> {
        let heights = (from.height.0.max(1)..=self.top().0).map(Height);
        let most = MAX_PAGE as usize + 1;
        let in_block = |sealed: &SealedBlock| Records::of(sealed).from(from).take(most).collect();
        let in_open = || self.open().from(from).take(most).collect();
        self.page((from, limit), heights, in_block, in_open, |recorded| recorded.place)
    }

    /// Gathers items from the sealed blocks at `heights` and then the open one, until there are
    /// enough or enough blocks have been read.
    fn page<T>(
        &self,
        (from, limit): (Place, u32),
        heights: impl IntoIterator<Item = Height>,
        in_block: impl Fn(&SealedBlock) -> Vec<T>,
        in_open: impl Fn() -> Vec<T>,
        place: impl Fn(&T) -> Place,
    ) -> Result<Page<T>> {
        let (limit, open) = (limit.clamp(1, MAX_PAGE) as usize, self.open());
        let mut items = Vec::new();
        let mut next = from.max(Place { height: open.height, index: open.records.len() as u32 });
        let mut more = false;
        for (read, height) in heights.into_iter().enumerate() {
            if read == PAGE_BLOCKS || items.len() >= limit {
                (next, more) = (Place { height, index: 0 }, true);
                break;
            }
            items.extend(in_block(&self.block(height)?));
        }
        if !more && from.height <= open.height {
            items.extend(in_open());
        }
        if let Some(first_left_out) = items.get(limit) {
            (next, more) = (place(first_left_out), true);
            items.truncate(limit);
        }
        Ok(Page { items, next, more })
    }

    /// How `account` stood after block `height`: as the next block to look at it found it. What
    /// this shard saw of it during another stay does not count.
    fn standing(&self, account: AccountId, height: Height) -> Result<Option<Standing>> {
        let (archived, bucket) = (self.view.archived, account.bucket());
        let end = self.departure_after(bucket, height)?;
        let is_in_time = |it: Height| end.is_none_or(|end| it <= end);
        if height < archived {
            if let Some((seen, after)) =
                self.history.look_up(archived, |it| it.last_of(account, height))?
                && self.shifts(Some(bucket), seen)?.first().is_none_or(|(next, _)| *next > height)
            {
                return Ok(Some(after));
            }
            let next = self.archived_blocks_of(account, height.next(), 1)?.pop();
            if let Some(next) = next.filter(|&next| is_in_time(next)) {
                let change = self.block(next)?.block.change(account).copied();
                return Ok(change.ok_or(Refusal::HistoryIncomplete)?.before);
            }
        }
        let blocks = self.view.blocks.iter().map(|it| &it.block);
        let later =
            blocks.filter(|it| it.header.height() > height && is_in_time(it.header.height()));
        let account = match (later.filter_map(|it| it.change(account)).next(), end) {
            (Some(change), _) => return Ok(change.before),
            (None, Some(end)) if end <= self.top() => self.as_it_left(account, end)?,
            (None, _) => self.view.snapshot.account(account),
        };
        Ok(account.map(|account| account.standing()))
    }

    fn snapshot(&self, height: Height) -> Result<Snapshot> {
        let mut snapshot = self.view.snapshot.clone();
        for undone in (self.sealed(height)?.next().0..=self.top().0).rev() {
            let block = match self.in_memory(Height(undone))? {
                Some(sealed) => sealed.block.clone(),
                None => self.history.whole_block(Height(undone))?.block,
            };
            snapshot.undo(&block).or(Err(Refusal::HistoryIncomplete))?;
        }
        Ok(snapshot)
    }

    /// Walks back from block `height` until every receipt before it is one that was received.
    fn in_flight(
        &self,
        height: Height,
        received: &BTreeMap<ShardId, Sequence>,
    ) -> Result<Vec<Evidence<Bundle>>> {
        let received = |peer| received.get(&peer).copied().unwrap_or_default();
        let mut bundles = Vec::new();
        for height in (1..=height.0).rev() {
            let sealed = self.block(Height(height))?;
            let anchor = anchor(&sealed)?;
            let sent = sealed.block.prove_bundles(&self.history.genesis.limits).into_iter();
            let in_flight = sent.filter(|it| it.claim.end() > received(it.claim.destination));
            bundles.extend(in_flight.map(|bundle| bundle.anchored(anchor.clone())));
            if sealed.block.prior_channels.iter().all(|it| it.sent.count <= received(it.peer)) {
                break;
            }
        }
        bundles.sort_by_key(|bundle| (bundle.claim.destination, bundle.claim.first));
        Ok(bundles)
    }

    fn archived_blocks_of(
        &self,
        account: AccountId,
        from: Height,
        limit: usize,
    ) -> Result<Vec<Height>> {
        let archived = self.view.archived;
        if from.max(Height(1)) > archived {
            return Ok(Vec::new());
        }
        self.history.look_up(archived, |index| index.blocks_of(account, (from, archived), limit))
    }

    fn block(&self, height: Height) -> Result<SealedBlock> {
        match self.in_memory(height)? {
            Some(sealed) => Ok(sealed.clone()),
            None => self.history.block(height).map(SealedBlock::from),
        }
    }

    /// A block, unless it is the archive's business.
    fn in_memory(&self, height: Height) -> Result<Option<&SealedBlock>> {
        let offset = self.sealed(height)?.0.checked_sub(self.view.archived.next().0);
        Ok(offset.map(|offset| &self.view.blocks[offset as usize]))
    }

    fn open(&self) -> Records<'_> {
        let (records, stamps) = (&self.view.open_records, &self.view.open_stamps);
        Records { shard: self.shard(), height: self.top().next(), records, stamps, anchored: None }
    }

    fn top(&self) -> Height {
        self.view.snapshot.books().height
    }

    /// A height whose state can be reached, by undoing the blocks after it.
    fn sealed(&self, height: Height) -> Result<Height> {
        if height > self.top() {
            return Err(Refusal::NotYet);
        }
        self.history.has_kept(height.next()).map(|()| height)
    }

    fn shard(&self) -> ShardId {
        self.view.snapshot.books().shard
    }
}

fn anchor(sealed: &SealedBlock) -> Result<Anchor> {
    sealed.anchor.as_deref().cloned().ok_or(Refusal::NotYet)
}
