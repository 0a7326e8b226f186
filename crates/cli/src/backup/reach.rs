//! How far back callers send their requests again after a restore, and so how far back keys are listed.
//!
//! Callers cannot tell which of those requests the backup has. So every key from then on must be
//! known, however short the key window is. See journal/bugs/zo6-resends-reached-past-the-keys.md.

use anyhow::Result;
use kedge_client::Client;
use kedge_ledger::{Anchor, Block, Height, Level, Place, Roster, ShardId, Timestamp};

use super::older::Older;

/// Callers are sent back this much further, since their clocks are not the ledger's.
const CLOCK_MARGIN_US: u64 = 5 * 60 * 1_000_000;

/// The blocks of one shard whose keys must be listed, beyond those of its key window.
#[derive(Clone, Copy, Default)]
pub(super) struct Reach {
    first: Option<Height>,
    since: Option<Timestamp>,
}

impl Reach {
    /// That of a backup of one cut, which has every request from before `whole_until`.
    pub(super) fn of_cut(whole_until: Timestamp) -> Self {
        Self { first: None, since: Some(resend_from(resend_from(whole_until))) }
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
    let (shard, asked_at) = (anchor.header.shard(), now()?);
    let mut from = Place { height: anchor.header.height().next(), index: 0 };
    loop {
        let page = client.witnessed_feed(shard, from, 1).await?;
        match page.items.first() {
            Some(next) => return Ok(next.time.min(asked_at)),
            None if page.more && page.next > from => from = page.next,
            None => return Ok(asked_at),
        }
    }
}
