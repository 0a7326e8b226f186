//! What each kind of query keeps from one step to the next.

use std::{collections::BTreeMap, mem};

use kedge_ledger::{
    AccountId, BucketId, Bundle, Evidence, Height, Level, Place, SaltedBatch, Sequence, ShardId,
    Snapshot, Standing, Timestamp,
};
use kedge_service::{MAX_ACCOUNTS, MAX_PAGE, Page, Query, Recorded, Refusal, Reply};
use kedge_shard::View;

use super::{PAGE_BLOCKS, Past, Result, anchor};
use crate::history::History;

/// How many blocks back the evidence of a balance can be made. Each must be undone.
const RECENT_BLOCKS: u64 = 256;
/// A reply takes no further block's bundles once it has this many receipts.
pub(in crate::history) const REPLY_RECEIPTS: usize = 65_536;
/// The evidence of a bundle takes about as much memory as this many receipts.
const EVIDENCE_RECEIPTS: usize = 16;

/// A query that is under way. Only the field for its own kind is used.
pub(crate) struct Reading {
    query: Query,
    /// What every reader is known to decode.
    level: Level,
    /// The query's time, if an earlier record may yet be applied, and the refusal to give then.
    unsettled: Option<(Timestamp, Refusal)>,
    feed: Feed,
    standings: Standings,
    /// The state as far back as it has been undone.
    snapshot: Option<Snapshot>,
    in_flight: InFlight,
}

impl Reading {
    pub(crate) fn new(query: Query) -> Box<Self> {
        let (feed, standings, snapshot, in_flight) = Default::default();
        Box::new(Self {
            query,
            level: Level::BASE,
            unsettled: None,
            feed,
            standings,
            snapshot,
            in_flight,
        })
    }

    /// Lets the reply have what a ledger at `level` may.
    pub(crate) fn allow(&mut self, level: Level) {
        self.level = level;
    }

    /// Has the query end in `refusal`, unless a later record shows that all from before `time` are there.
    pub(crate) fn require_record_since(&mut self, time: Timestamp, refusal: Refusal) {
        self.unsettled = Some((time, refusal));
    }

    pub(in crate::history) fn step(
        &mut self,
        history: &History,
        view: &View,
    ) -> Result<Option<Reply>> {
        let past = &Past::new(history, view);
        if let Some((time, refusal)) = self.unsettled
            && history.steadily(|| past.boundary(time))?.high.is_none()
        {
            return Err(refusal);
        }
        Ok(match self.query {
            Query::Statement { account, from, limit, selection } => {
                let page =
                    history.steadily(|| past.statement(account, (from, limit), selection))?;
                Some(Reply::Statement(page))
            }
            Query::Feed { from, limit } => self.feed.step(past, from, limit)?.map(Reply::Feed),
            Query::AccountsAt { height, ref accounts } => {
                self.standings.step(past, height, accounts)?.map(Reply::Standings)
            }
            Query::SnapshotAt(height) => self.undo(past, height, None)?.map(Reply::Snapshot),
            Query::InFlightAt { height, ref received } => {
                self.in_flight.step(past, height, &received.iter().copied().collect())?
            }
            Query::Map(height) => Some(history.steadily(|| past.map(height))?),
            Query::Departure(bucket, epoch) => {
                Some(Reply::Departure(history.steadily(|| past.stay(bucket, epoch))?.end))
            }
            Query::SenderOf(place) => {
                Some(Reply::Departure(history.steadily(|| past.sender_of(place))?))
            }
            Query::Events(from) => Some(history.steadily(|| past.events(from, self.level))?),
            Query::FirstSince(time) => {
                Some(Reply::Record(history.steadily(|| past.first_since(time))?))
            }
            Query::ListKeys(listing) if listing.last > view.archived => {
                return Err(Refusal::NotYet);
            }
            Query::ListKeys(listing) => Some(Reply::KeyPage(history.list_keys(listing)?)),
            Query::Taken(id) => Some(Reply::Record(history.steadily(|| past.taken(id))?)),
            Query::FirstUses(ref it) => {
                Some(Reply::Requests(history.steadily(|| past.first_uses(it))?))
            }
            Query::LastInSeries(it) => {
                Some(Reply::Record(history.steadily(|| past.last_in_series(it))?))
            }
            Query::Included { height, signature } => {
                let is_it = |it: SaltedBatch| it.signature == signature;
                Some(Reply::Included(history.steadily(|| past.has_salted(height, is_it))?))
            }
            Query::Salted { height, order, salt } => {
                let is_it =
                    |it: SaltedBatch| it.order == order && salt.is_none_or(|salt| it.salt == salt);
                Some(Reply::Included(history.steadily(|| past.has_salted(height, is_it))?))
            }
            Query::Requests { height, ref indexes } => {
                Some(Reply::Requests(history.steadily(|| past.requests(height, indexes))?))
            }
            Query::RecordEvidence(place) => {
                let evidence = history.steadily(|| past.record_evidence(place))?;
                Some(Reply::RecordEvidence(evidence.into()))
            }
            Query::BalanceInclusion { height, account } => {
                if self.snapshot.is_none() && past.top().0.saturating_sub(height.0) > RECENT_BLOCKS
                {
                    return Err(Refusal::TooOld);
                }
                history
                    .steadily(|| past.departure_after(account.bucket(), past.sealed(height)?))?;
                let snapshot = self.undo(past, height, Some(account.bucket()))?;
                snapshot.map(|it| Reply::BalanceInclusion(it.prove_balance(account).map(Box::new)))
            }
        })
    }

    /// Steps back towards the state after block `height`. If only one bucket's accounts are `wanted`,
    /// no others are held from step to step.
    fn undo(
        &mut self,
        past: &Past,
        height: Height,
        wanted: Option<BucketId>,
    ) -> Result<Option<Snapshot>> {
        past.sealed(height)?;
        let snapshot = self.snapshot.get_or_insert_with(|| past.view.snapshot.clone());
        let narrow = |snapshot: &mut Snapshot| wanted.map(|it| snapshot.keep_accounts_of(it));
        narrow(snapshot);
        while snapshot.books().height > height {
            if past.budget.is_spent() {
                narrow(snapshot);
                return Ok(None);
            }
            let block = past.whole_block(snapshot.books().height)?;
            snapshot.undo(&block).or(Err(Refusal::HistoryIncomplete))?;
        }
        Ok(self.snapshot.take())
    }
}

/// A page of a feed, which is put together from the shorter ones that single steps give.
#[derive(Default)]
struct Feed {
    items: Vec<Recorded>,
    next: Option<Place>,
    blocks: usize,
}

impl Feed {
    fn step(&mut self, past: &Past, from: Place, limit: u32) -> Result<Option<Page<Recorded>>> {
        let limit = limit.clamp(1, MAX_PAGE) as usize;
        let wanted = (limit - self.items.len()) as u32;
        let Page { items, next, more } = past.history.steadily(|| {
            past.page_blocks.set(self.blocks);
            past.feed(self.next.unwrap_or(from), wanted)
        })?;
        self.items.extend(items);
        (self.next, self.blocks) = (Some(next), past.page_blocks.get());
        let goes_on = more && self.items.len() < limit && self.blocks < PAGE_BLOCKS;
        Ok((!goes_on).then(|| Page { items: mem::take(&mut self.items), next, more }))
    }
}

/// Accounts at one height: one for each that has been looked up.
#[derive(Default)]
struct Standings(Vec<Option<Standing>>);

impl Standings {
    fn step(
        &mut self,
        past: &Past,
        height: Height,
        accounts: &[AccountId],
    ) -> Result<Option<Vec<Option<Standing>>>> {
        if accounts.len() > MAX_ACCOUNTS {
            return Err(Refusal::TooLarge);
        }
        past.sealed(height)?;
        while let Some(&account) = accounts.get(self.0.len()) {
            if past.budget.is_spent() {
                return Ok(None);
            }
            self.0.push(past.history.steadily(|| past.standing(account, past.sealed(height)?))?);
        }
        Ok(Some(mem::take(&mut self.0)))
    }
}

/// A walk back through the blocks, until every receipt before them is one that was received.
#[derive(Default)]
struct InFlight {
    /// The next block to read, once one has been.
    next: Option<Height>,
    bundles: Vec<Evidence<Bundle>>,
    receipts: usize,
}

impl InFlight {
    fn step(
        &mut self,
        past: &Past,
        from: Height,
        received: &BTreeMap<ShardId, Sequence>,
    ) -> Result<Option<Reply>> {
        let received = |peer| received.get(&peer).copied().unwrap_or_default();
        for height in (1..=self.next.unwrap_or(from).0).rev().map(Height) {
            self.next = Some(height);
            if self.receipts >= REPLY_RECEIPTS {
                return Ok(Some(Reply::LaterBundles { bundles: self.take(), after: height }));
            }
            if past.budget.is_spent() {
                return Ok(None);
            }
            let sealed = past.block(height)?;
            let anchor = anchor(&sealed)?;
            let sent = sealed.block.prove_bundles(&past.history.genesis.limits).into_iter();
            for bundle in sent.filter(|it| it.claim.end() > received(it.claim.destination)) {
                self.receipts += bundle.claim.weight() + EVIDENCE_RECEIPTS;
                self.bundles.push(bundle.anchored(anchor.clone()));
            }
            if sealed.block.prior_channels.iter().all(|it| it.sent.count <= received(it.peer)) {
                break;
            }
        }
        Ok(Some(Reply::Bundles(self.take())))
    }

    fn take(&mut self) -> Vec<Evidence<Bundle>> {
        self.bundles.sort_by_key(|bundle| (bundle.claim.destination, bundle.claim.first));
        mem::take(&mut self.bundles)
    }
}
