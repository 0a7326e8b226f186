//! The arithmetic of an audit. It believes the genesis, and nothing that a node says.

use std::collections::BTreeMap;

use kedge_ledger::{
    Account, Anchor, BUCKETS, Books, BucketId, BucketSink, BucketSummary, Bundle, Channel,
    Currency, Evidence, EvidenceError, Genesis, HandOver, MainHeight, Residents, Scanned, Sequence,
    ShardId, Ticket, Transfer,
};

use crate::Fingerprint;

/// Something that an audit found to be wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Finding {
    /// An anchor is forged, or is not its shard's newest in the one main block.
    #[error("the header of shard {0} is not that of this anchored height")]
    Cut(ShardId),
    /// The accounts and books, hashed afresh, do not give the anchored state root.
    #[error("the accounts of shard {0} are not those under its anchored root")]
    Root(ShardId),
    /// A bundle's evidence fails.
    #[error("a bundle of shard {0} is not anchored: {1}")]
    Bundle(ShardId, EvidenceError),
    /// The receipts that were shown are not exactly those between the two ends' counts.
    #[error("the receipts in flight from shard {0} to shard {1} are not what the two ends count")]
    Channel(ShardId, ShardId),
    /// The accounts that were shown for a bucket in flight are not those that its hand-over names.
    #[error("the accounts of bucket {0}, which is in flight, are not those that were handed over")]
    HandOver(BucketId),
    /// A bucket is nowhere, or in two places.
    #[error("bucket {0} is not in exactly one shard or hand-over")]
    Bucket(BucketId),
    /// Money was made or lost.
    #[error("balances and receipts in flight add up to {0}, which is not the supply")]
    Supply(u128),
    /// An account has been lent money that no shard has counted, or the other way round.
    #[error("accounts have been lent {0}, which is not what the shards' books say")]
    Lent(u128),
    /// Money of a later currency was made or lost.
    #[error("balances and receipts in flight of {0} add up to {1}, which is not its supply")]
    CurrencySupply(String, u128),
    /// There is money of a currency that the roster lacks.
    #[error("there is money of currency {0}, which is not defined")]
    UnknownCurrency(Currency),
}

/// A receipt that has arrived and has not been sent, with the payments whose money it has. Only an entry has
/// other than one.
pub type Unsent = (Ticket, Vec<Transfer>);

/// A count of things, and the money in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add, derive_more::Sum)]
pub(crate) struct Total {
    pub(crate) count: u64,
    pub(crate) amount: u128,
}

/// What the ledger has lent to some accounts, and how much of that they have spent.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::Sum)]
pub(crate) struct Credit {
    pub(crate) lent: u128,
    pub(crate) debts: u128,
}

impl Credit {
    pub(crate) fn of(account: &Account) -> Self {
        let lent = account.terms.role.minted();
        Self { lent: lent.into(), debts: lent.saturating_sub(account.balance).into() }
    }
}

/// Some accounts of the first currency, added up.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::Sum)]
pub(crate) struct Census {
    pub(crate) total: Total,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) credit: Credit,
}

impl BucketSink for Census {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, _: BucketSummary) {
        for (id, account) in accounts.of(bucket).filter(|it| it.1.terms.currency == Currency::FIRST)
        {
            let total = Total { count: 1, amount: account.total().into() };
            let fingerprint = Fingerprint::of_resident(id, &account);
            *self = *self + Self { total, fingerprint, credit: Credit::of(&account) };
        }
    }
}

/// Checks that `anchors` are the newest headers of shards 0, 1, 2 and so on in one main block.
pub(crate) fn check_cut(
    genesis: &Genesis,
    height: MainHeight,
    anchors: &[Anchor],
) -> Result<(), Finding> {
    for (shard, anchor) in ShardId::first(anchors.len()).zip(anchors) {
        let is_in_place = anchor.header.shard() == shard && anchor.newest;
        if !is_in_place || anchor.main_height() != height || anchor.check(genesis).is_err() {
            return Err(Finding::Cut(shard));
        }
    }
    Ok(())
}

/// Checks that `anchors` show a final block, or the starting state, of shards 0, 1, 2 and so on.
pub fn check_final(genesis: &Genesis, anchors: &[Anchor]) -> Result<(), Finding> {
    for (shard, anchor) in ShardId::first(anchors.len()).zip(anchors) {
        let is_final = anchor.check(genesis).is_ok() || anchor.header == genesis.header(shard);
        if anchor.header.shard() != shard || !is_final {
            return Err(Finding::Cut(shard));
        }
    }
    Ok(())
}

/// Checks that the books and accounts which were scanned are those of `anchor`.
pub(crate) fn check_root(anchor: &Anchor, scanned: &Scanned) -> Result<(), Finding> {
    let header = &anchor.header;
    scanned.has_root(header.state.root()).then_some(()).ok_or(Finding::Root(header.shard()))
}

/// How many of `source`'s receipts each shard had received, by the checked books of all.
pub(crate) fn received_from(source: ShardId, books: &[Books]) -> Vec<(ShardId, Sequence)> {
    books.iter().map(|books| (books.shard, books.channel(source).received.count)).collect()
}

/// Adds up the receipts of `source` that are in flight. They must fill, one by one, the gap between
/// what it has sent and what each destination has received. Hand-overs fill it too, but are added up
/// apart, from their accounts. Where a destination is ahead, `unsent` must fill the gap. Only an `unheard`
/// source's bundles need no anchors.
pub(crate) fn add_receipts(
    genesis: &Genesis,
    source: &Books,
    books: &[Books],
    bundles: &[Evidence<Bundle>],
    (unsent, unheard): (&[Unsent], &[ShardId]),
) -> Result<Total, Finding> {
    let mut reached: BTreeMap<_, _> =
        books.iter().map(|it| (it.shard, it.channel(source.shard).received)).collect();
    let mut total = Total::default();
    for evidence in bundles {
        let bundle = &evidence.claim;
        let broken = Finding::Channel(source.shard, bundle.destination);
        match evidence.check(genesis) {
            Err(EvidenceError::NotInMainBlock) if unheard.contains(&source.shard) => {}
            checked => checked.map_err(|error| Finding::Bundle(source.shard, error))?,
        }
        let Some(tally) = reached.get_mut(&bundle.destination) else { return Err(broken) };
        // A destination takes whole bundles, so its count is always at the start of one.
        if evidence.anchor.header.shard() != source.shard || bundle.first != tally.count {
            return Err(broken);
        }
        tally.count = bundle.end();
        tally.amount += bundle.total();
        let each = bundle
            .transfers()
            .filter(|it| it.currency == Currency::FIRST)
            .map(|it| Total { count: 1, amount: it.total().into() });
        total = total + each.sum();
    }
    for (destination, tally) in reached {
        let Channel { mut sent, .. } = source.channel(destination);
        let ends = |(it, _): &Unsent| (it.source, it.destination);
        let later = &unsent[unsent.partition_point(|it| ends(it) < (source.shard, destination))..];
        for (ticket, payments) in
            later.iter().take_while(|it| ends(it) == (source.shard, destination))
        {
            if ticket.sequence != sent.count {
                return Err(Finding::Channel(source.shard, destination));
            }
            sent.count = sent.count.next();
            sent.amount += payments.iter().map(|it| u128::from(it.total())).sum::<u128>();
        }
        if tally != sent {
            return Err(Finding::Channel(source.shard, destination));
        }
    }
    Ok(total)
}

/// Gives `sink` the accounts of the buckets that `bundles` hand over, given some that are said to be those.
pub(crate) fn moving_accounts<S: BucketSink>(
    bundles: &[Evidence<Bundle>],
    shown: &[Residents],
    mut sink: S,
) -> Result<S, Finding> {
    for (index, HandOver { bucket, summary, .. }) in hand_overs(bundles).enumerate() {
        let accounts = shown.get(index).filter(|it| it.make(summary));
        let accounts = accounts.ok_or(Finding::HandOver(bucket))?;
        if accounts.count() > 0 {
            sink.take(bucket, accounts, summary);
        }
    }
    Ok(sink)
}

/// Checks that every bucket is held by one shard, or is `moving`.
pub(crate) fn check_buckets(books: &[Books], moving: &[BucketId]) -> Result<(), Finding> {
    let mut places = vec![0; BUCKETS];
    let held = books.iter().flat_map(|it| BucketId::first(BUCKETS).filter(|&id| it.holds(id)));
    held.chain(moving.iter().copied()).for_each(|bucket| places[bucket.index()] += 1);
    BucketId::first(BUCKETS)
        .find(|it| places[it.index()] != 1)
        .map_or(Ok(()), |it| Err(Finding::Bucket(it)))
}

pub(crate) fn hand_overs(bundles: &[Evidence<Bundle>]) -> impl Iterator<Item = HandOver> {
    bundles.iter().flat_map(|bundle| &bundle.claim.hand_overs).copied()
}

#[cfg(test)]
#[path = "tests.rs"]
mod tests;
