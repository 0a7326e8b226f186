//! Any signer can give its payment a refund's second key, so each is held against the leg that it names.

use std::{collections::BTreeMap, ops::Deref};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_ledger::{Height, Leg, OrderId, ShardId};
use kedge_service::{Entry, Fact, Recorded, Refusal, Section};
use kedge_teller::{pays_back, refunded_leg};

use crate::{Error, Source, event::Blocks, json::leg_of};

/// The most legs that are looked up at once for one section.
const LOOKUPS_AT_ONCE: usize = 16;

/// A section whose claims of refunds have been checked.
pub(crate) struct Checked {
    shard: ShardId,
    section: Section,
    /// For each true refund's index, the block of its leg.
    refunded: BTreeMap<u32, (ShardId, Height)>,
}

impl Checked {
    pub(crate) fn blocks_of(&self, entry: &Entry) -> Blocks {
        let refunded = self.refunded.get(&entry.index).copied();
        Blocks { debit: (self.shard, self.start.height), refunded }
    }
}

impl Deref for Checked {
    type Target = Section;

    fn deref(&self) -> &Section {
        &self.section
    }
}

/// Finds the leg of each entry that claims to be a refund, and can be shown to be one.
pub(crate) async fn check(
    source: &impl Source,
    shard: ShardId,
    section: Section,
) -> Result<Checked, Error> {
    let anchored = section.anchored;
    let entries = section.entries.iter();
    let claims = Vec::from_iter(entries.filter_map(|entry| Some((entry.index, claim_in(entry)?))));
    let check = |(index, (id, payment))| async move {
        let leg = claimed_leg(source.order(id).await)?;
        let Some(leg) = leg.filter(|leg| pays_back(&payment, &leg.record)) else { return Ok(None) };
        // A leg that is made later must not change an event that has been read. Members hear of
        // anchors at different times, so it takes a cut to show that.
        let is_earlier = leg.anchored.is_some_and(|it| it <= anchored)
            || source.horizon(Some(anchored)).await?.covers(leg.shard, leg.place);
        Ok::<_, Error>(is_earlier.then_some((index, leg.block())))
    };
    let verdicts = stream::iter(claims).map(check).buffer_unordered(LOOKUPS_AT_ONCE);
    let refunded = verdicts.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    Ok(Checked { shard, section, refunded })
}

/// What a search for the leg that a payment claims to refund has `found`. A signer can name any leg,
/// so one that can never be read is no error.
pub fn claimed_leg(found: Result<Option<Recorded>, Error>) -> Result<Option<Recorded>, Error> {
    use kedge_client::Error::Refused;
    match found {
        Err(Error::NotKept | Error::Ledger(Refused(Refusal::NoSuchAccount(_)))) => Ok(None),
        found => found,
    }
}

fn claim_in(entry: &Entry) -> Option<(OrderId, Leg)> {
    let second_key = entry.cause.as_ref()?.second_key?;
    let payment = match entry.fact {
        Fact::Paid(it) | Fact::Sent(it) => leg_of(it),
        Fact::RequestDeclined(_, leg, _) => leg?,
        _ => return None,
    };
    Some((refunded_leg(second_key, &payment)?, payment))
}
