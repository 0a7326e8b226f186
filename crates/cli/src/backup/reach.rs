//! How far back callers send their requests again after a restore, and so how far back keys are listed.
//!
//! Callers cannot tell which of those requests the backup has. So every key from then on must be
//! known, however short the key window is. See journal/bugs/zo6-resends-reached-past-the-keys.md.

use std::collections::BTreeMap;

use anyhow::Result;
use kedge_client::Client;
use kedge_ledger::{
    Anchor, Block, Bundle, Evidence, Height, Level, Origin, Place, Roster, ShardId, Timestamp,
};

use super::{
    folder::{Folder, Part},
    older::Older,
};

/// Callers are sent back this much further, since their clocks are not the ledger's.
const CLOCK_MARGIN_US: u64 = 5 * 60 * 1_000_000;
/// So much of that margin may go on money that is in flight. A backup that catches only the usual traffic
/// then keeps its time, and needs no older keys.
const FLIGHT_US: u64 = CLOCK_MARGIN_US / 5;

/// The blocks of one shard whose keys must be listed, beyond those of its key window.
#[derive(Clone, Copy, Default)]
pub(super) struct Reach {
    first: Option<Height>,
    since: Option<Timestamp>,
}

impl Reach {
    /// That of a backup of one cut, which has every request from before `whole_until`.
    pub(super) fn of_cut(whole_until: Timestamp) -> Self {
        Self { first: None, since: Some(listed_since(whole_until)) }
    }

    /// That of a partial backup with these `anchors`. It goes back to the last whole one among
    /// `backups` too, since that is all that callers can go by if the partial one has no time.
    pub(super) fn of_partial(
        (shard, anchors): (ShardId, &[Anchor]),
        whole_until: Option<Timestamp>,
        backups: &[Older],
    ) -> Self {
        let whole = backups.iter().rfind(|it| it.notes.partial.is_none() && it.is_within(anchors));
        let listed = whole.and_then(|it| it.notes.keys.get(shard.index())?.whole_from);
        let first = Some(listed.unwrap_or(Height(1)));
        match (whole_until, whole.map(|it| it.notes.whole_until)) {
            (None, _) => Self { first, since: None },
            (Some(time), None) => Self::of_cut(time),
            (Some(time), Some(None)) => Self { first, ..Self::of_cut(time) },
            (Some(time), Some(Some(earlier))) => Self::of_cut(time.min(earlier)),
        }
    }

    /// Whether the keys of `block` must be listed.
    pub(super) fn has(&self, block: &Block) -> bool {
        let is_since = |since| block.stamps.last().is_none_or(|it| it.time >= since);
        self.first.is_some_and(|first| block.header.height() >= first)
            || self.since.is_some_and(is_since)
    }

    /// Whether a list that has every key from `whole_from` on goes back as many blocks as it must.
    pub(super) fn is_met_by(&self, whole_from: Height) -> bool {
        self.first.is_none_or(|first| whole_from <= first)
    }

    /// Its first block at a shard that runs, if it has any.
    pub(super) async fn first_at(&self, client: &Client, shard: ShardId) -> Result<Option<Height>> {
        let Some(since) = self.since else { return Ok(self.first) };
        let by_time = client.first_since(shard, since).await?.map(|it| it.place.height);
        Ok(by_time.into_iter().chain(self.first).min())
    }
}

/// The time from which callers send again, after the restore of a backup that is whole until `time`.
pub(super) fn resend_from(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_sub(CLOCK_MARGIN_US))
}

/// The time from which the same backup lists every shard's records.
pub(super) fn listed_since(time: Timestamp) -> Timestamp {
    resend_from(resend_from(time))
}

/// The time, if the backups of a ledger with this `roster` may have one.
pub(super) fn noted(time: Option<Timestamp>, roster: &Roster) -> Option<Timestamp> {
    time.filter(|_| roster.level() >= Level::EXPLICIT)
}

/// This machine's time.
pub(super) fn now() -> Result<Timestamp> {
    Ok(Timestamp(jiff::Timestamp::now().as_microsecond().try_into()?))
}

/// The time before which a running shard has no record after the block of `anchor`.
pub(super) async fn whole_until(client: &Client, anchor: &Anchor) -> Result<Timestamp> {
    let from = Place { height: anchor.header.height().next(), index: 0 };
    time_at(client, anchor.header.shard(), from).await
}

/// The time of a running shard's first record from a place on, or the present if it has none.
pub(super) async fn time_at(client: &Client, shard: ShardId, mut from: Place) -> Result<Timestamp> {
    let asked_at = now()?;
    loop {
        let page = client.witnessed_feed(shard, from, 1).await?;
        match page.items.first() {
            Some(next) => return Ok(next.time.min(asked_at)),
            None if page.more && page.next > from => from = page.next,
            None => return Ok(asked_at),
        }
    }
}

/// The first place in each shard from which something set out that the backup in `folder` has in flight, or
/// one of the entries with `more` origins. A restore may give its money back, so its caller must send it again.
pub(super) fn first_departures(
    (folder, anchors): (&Folder, &[Anchor]),
    more: impl Iterator<Item = Origin>,
) -> Result<BTreeMap<ShardId, Place>> {
    let mut firsts = BTreeMap::new();
    let mut note = |shard: ShardId, place: Place| {
        if anchors.get(shard.index()).is_some_and(|it| place.height <= it.header.height()) {
            let first = firsts.entry(shard).or_insert(place);
            *first = place.min(*first);
        }
    };
    for shard in ShardId::first(anchors.len()) {
        let bundles: Vec<Evidence<Bundle>> = folder.read(Part::Receipts(shard))?;
        for bundle in &bundles {
            if !bundle.claim.receipts.is_empty() {
                note(shard, Place { height: bundle.anchor.header.height(), index: 0 });
            }
            for (_, entry) in &bundle.claim.entries {
                note(entry.id.origin.shard, entry.id.origin.place());
            }
        }
    }
    more.for_each(|origin| note(origin.shard, origin.place()));
    Ok(firsts)
}

/// The latest time that a backup may have, if something that set out at `time` is in flight in it.
pub(super) fn despite_departure(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_add(FLIGHT_US))
}
