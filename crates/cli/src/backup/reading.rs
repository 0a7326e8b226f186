//! Auditing a backup, and keeping just enough to be sure that what is restored is what was audited.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use kedge_client::Cut;
use kedge_ledger::{
    Account, AccountId, Anchor, BUCKETS, Books, BucketId, BucketSink, BucketSummary, Bundle, Epoch,
    Evidence, Genesis, Height, Issue, MainBlock, Policy, Receipt, Residents, Roster,
    RosterEvidence, Scan, Scanned, Sequence, ShardId, TravellingEntry,
};
use kedge_load::{Audit, Source, audit_uneven, check_final};
use tokio::task::block_in_place;

use super::{
    accounts_file::{Locator, Stored},
    folder::{Folder, Part},
    notes::{Notes, Partial},
    stand_ins::is_stand_in,
    survivors::Survivors,
};
use crate::{audit, output, watched::Watched};

/// How far each bucket has come: its epoch, and its shard's block. One in flight has block 0 of its next epoch.
pub(super) type Ages = BTreeMap<BucketId, (Epoch, Height)>;

/// What is kept of a backup that has passed its audit.
#[derive(Default)]
pub(super) struct Contents {
    /// The accounts that a restore may change: the issuers, the lenders, and the parties to the receipts.
    pub(super) accounts: BTreeMap<AccountId, Account>,
    pub(super) receipts: Vec<Receipt>,
    /// The entries in flight.
    pub(super) entries: Vec<TravellingEntry>,
    pub(super) currencies: Vec<Issue>,
    pub(super) policy: Option<Policy>,
    pub(super) notes: Notes,
    pub(super) anchors: Vec<Anchor>,
    /// Whether it can be of the first release, which had no tellers and so no keys.
    pub(super) predates_keys: bool,
    pub(super) ages: Ages,
    stored: BTreeMap<BucketId, Stored>,
    moving: BTreeMap<BucketId, Residents>,
    /// The first empty slot of each bucket that has accounts.
    gaps: BTreeMap<BucketId, u32>,
    /// Whether some account is of a kind that the first release did not have.
    has_terms: bool,
}

impl Contents {
    /// How many of the accounts 1, 2, 3 and so on exist, before the first that does not.
    pub(super) fn unbroken_accounts(&self) -> u64 {
        let gap = |id: BucketId| id.account(self.gaps.get(&id).copied().unwrap_or(0)).ok();
        let first_missing = BucketId::first(BUCKETS).filter_map(gap).min();
        first_missing.map_or(u64::MAX, |account| account.get().saturating_sub(1))
    }

    /// A bucket's accounts, as the backup has them.
    pub(super) fn bucket(&self, folder: &Folder, bucket: BucketId) -> Result<Residents> {
        match self.stored.get(&bucket) {
            Some(stored) => stored.read(folder),
            None => Ok(self.moving.get(&bucket).cloned().unwrap_or_default()),
        }
    }

    /// Gives the accounts of any bucket, with all that has been done to [`accounts`](Self::accounts).
    pub(super) fn into_buckets(mut self, folder: Folder) -> impl Fn(BucketId) -> Result<Residents> {
        let by_place = |(id, it): (AccountId, _)| ((id.bucket(), id.slot()), it);
        let changed = BTreeMap::from_iter(mem::take(&mut self.accounts).into_iter().map(by_place));
        move |bucket| {
            let mut accounts = self.bucket(&folder, bucket)?;
            for (&(_, slot), &account) in changed.range((bucket, 0)..=(bucket, u32::MAX)) {
                accounts.set(slot, Some(account));
            }
            Ok(accounts)
        }
    }
}

/// Keeps the accounts of `lenders` too. `survivors` may have a roster that an old backup lacks.
pub(super) async fn check(
    genesis: &Arc<Genesis>,
    folder: Folder,
    lenders: &[AccountId],
    survivors: Option<&Survivors<'_>>,
) -> Result<(Audit, Contents)> {
    let anchors: Vec<_> = folder.read(Part::Cut)?;
    let notes = Notes::read(&folder, &anchors)?;
    check_with(genesis, folder, (anchors, notes), lenders, survivors).await
}

/// The same, for a backup whose cut and notes have been read.
pub(super) async fn check_with(
    genesis: &Arc<Genesis>,
    folder: Folder,
    (anchors, notes): (Vec<Anchor>, Notes),
    lenders: &[AccountId],
    survivors: Option<&Survivors<'_>>,
) -> Result<(Audit, Contents)> {
    let cut = match notes.partial {
        None => Cut::check(genesis, anchors),
        Some(_) => check_final(genesis, &anchors).ok().map(|()| Partial::cut(anchors)),
    };
    let cut = cut
        .context("that genesis did not anchor this backup: it is damaged, or of another ledger")?;
    for (shard, list) in ShardId::first(cut.anchors.len()).zip(&notes.keys) {
        list.read((&folder, shard), |_, _| Ok(()))?;
    }
    // They are read once, and first, since they say which accounts to keep.
    let bundles = ShardId::first(cut.anchors.len()).map(|shard| folder.read(Part::Receipts(shard)));
    let bundles: Arc<[Vec<Evidence<Bundle>>]> = bundles.collect::<Result<_>>()?;
    let receipts =
        Vec::from_iter(bundles.iter().flatten().flat_map(|it| &it.claim.receipts).copied());
    let claims = || bundles.iter().flatten().map(|it| &it.claim);
    let entries = Vec::from_iter(claims().flat_map(|it| &it.entries).map(|(_, it)| it.clone()));
    let payments = claims().flat_map(Bundle::transfers).copied().chain(notes.payments());
    let parties = payments.flat_map(|it| [it.payer, it.payee]);
    let has_roster = !folder.is_of_first_format()? || folder.path(Part::Roster).try_exists()?;
    let roster = if has_roster {
        Some(read_roster(genesis, &folder, &notes)?)
    } else {
        block_in_place(|| find_roster(genesis, &cut.anchors[0].main.block, survivors))?
    };
    let currencies = Vec::from_iter(roster.iter().flat_map(|it| it.currencies()).copied());
    let issuers = currencies.iter().map(|it| it.issuer.account).chain([AccountId::TREASURY]);
    let wanted = parties
        .chain(issuers)
        .chain(lenders.iter().copied())
        .map(|id| (id.bucket(), id.slot()))
        .collect();
    let keeper = Keeper { wanted: Arc::new(wanted), contents: Arc::default() };

    let reading = Reading { genesis: genesis.clone(), folder, bundles, currencies, keeper };
    let found = match &notes.partial {
        None => audit::audit(&reading, &cut).await?,
        Some(partial) => {
            audit_uneven(&Watched::new(&reading), &cut, &partial.all_unsent(), &partial.unheard)
                .await?
        }
    };
    ensure!(found.ok, "the backup is damaged; use another:\n{}", audit::summary(&found));
    let anchorless = reading.bundles.iter().flatten().filter(|it| is_stand_in(&it.anchor));
    let unproved: usize = anchorless.map(|it| it.claim.count()).sum();
    if unproved > 0 {
        output::remark!(
            "WARNING: {unproved} receipts in flight have lost their anchors. The genesis vouches for \
             their count and sum, and not for their payees."
        );
    }
    let kept = reading.keeper.contents(mem::take);
    ensure!(
        roster.is_some() || !kept.has_terms,
        "the backup is damaged: it lacks {}",
        Part::Roster
    );
    if roster.is_none() {
        output::remark!(
            "The backup has no {}, so its money gets no code or decimals. Unless the first release \
             made it, that file has been lost.",
            Part::Roster
        );
    }
    let (anchors, currencies) = (cut.anchors, reading.currencies);
    let predates_keys = !has_roster && !kept.has_terms;
    let policy = roster.and_then(|it| it.policy());
    Ok((
        found,
        Contents { receipts, entries, notes, currencies, policy, anchors, predates_keys, ..kept },
    ))
}

/// A main block commits to its roster, and so shows whether that was ever amended.
fn find_roster(
    genesis: &Genesis,
    main: &MainBlock,
    survivors: Option<&Survivors>,
) -> Result<Option<Arc<Roster>>> {
    let origin = Roster::origin(genesis);
    if origin.tree().root() == main.registry {
        Ok(Some(origin.into()))
    } else {
        survivors.map_or(Ok(None), |it| it.roster(main))
    }
}

fn read_roster(genesis: &Genesis, folder: &Folder, notes: &Notes) -> Result<Arc<Roster>> {
    let evidence: RosterEvidence = folder.read(Part::Roster)?;
    if notes.partial.is_some() && *evidence.roster == Roster::origin(genesis) {
        return Ok(evidence.roster);
    }
    evidence
        .check(genesis)
        .context("the backup is damaged: that genesis did not make its roster")?;
    Ok(evidence.roster)
}

#[derive(Clone)]
struct Reading {
    genesis: Arc<Genesis>,
    folder: Folder,
    /// By shard.
    bundles: Arc<[Vec<Evidence<Bundle>>]>,
    currencies: Vec<Issue>,
    keeper: Keeper,
}

/// Fills in [`Contents`] from the buckets that pass.
#[derive(Clone)]
struct Keeper {
    wanted: Arc<BTreeSet<(BucketId, u32)>>,
    contents: Arc<Mutex<Contents>>,
}

impl Keeper {
    fn contents<T>(&self, work: impl FnOnce(&mut Contents) -> T) -> T {
        work(&mut self.contents.lock().expect("no holder panics"))
    }
}

impl BucketSink for Keeper {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, _: BucketSummary) {
        let gap = accounts.from(0).zip(0..).take_while(|((slot, _), nth)| slot == nth).count();
        let wanted = self.wanted.range((bucket, 0)..=(bucket, u32::MAX));
        let found =
            wanted.filter_map(|&(_, slot)| bucket.account(slot).ok().zip(accounts.get(slot)));
        let has_terms = accounts.from(0).any(|(_, it)| !it.terms.is_plain());
        self.contents(|it| {
            it.has_terms |= has_terms;
            it.gaps.insert(bucket, gap as u32);
            it.accounts.extend(found);
        });
    }
}

impl Source for Reading {
    type Error = anyhow::Error;

    fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    async fn currencies(&self) -> Result<Vec<Issue>> {
        Ok(self.currencies.clone())
    }

    async fn scan<S: BucketSink>(
        &self,
        _: &Cut,
        shard: ShardId,
        new_sink: impl Fn(&Books) -> S + Send + Sync,
    ) -> Result<(Scanned, S)> {
        let sinks =
            |books: &Books| (new_sink(books), (Locator::new(shard, books), self.keeper.clone()));
        let (scanned, (sink, (locator, _))) =
            self.folder.read_with(Part::Accounts(shard), |file| Scan::read(file, sinks))?;
        let books = scanned.books();
        let held = books.map.lines().filter(|(_, home)| home.shard == shard);
        self.keeper.contents(|it| {
            it.stored.extend(locator.buckets);
            it.ages.extend(held.map(|(bucket, home)| (bucket, (home.epoch, books.height))));
        });
        Ok((scanned, sink))
    }

    async fn in_flight(
        &self,
        _: &Cut,
        source: &Books,
        _: Vec<(ShardId, Sequence)>,
    ) -> Result<Vec<Evidence<Bundle>>> {
        let bundles = self.bundles.get(source.shard.index()).cloned();
        bundles
            .context("the backup is damaged: it has the accounts of a shard that is not in its cut")
    }

    async fn handed_over(
        &self,
        shard: ShardId,
        bundles: &[Evidence<Bundle>],
    ) -> Result<Vec<Residents>> {
        let shown: Vec<Residents> = self.folder.read(Part::Moving(shard))?;
        for (hand_over, accounts) in bundles.iter().flat_map(|it| &it.claim.hand_overs).zip(&shown)
        {
            self.keeper.clone().take(hand_over.bucket, accounts, hand_over.summary);
            self.keeper.contents(|it| {
                it.moving.insert(hand_over.bucket, accounts.clone());
                it.ages.insert(hand_over.bucket, (hand_over.epoch, Height(0)));
            });
        }
        Ok(shown)
    }
}
