//! Any signer can give its payment a refund's second key, so each is held against the leg that it names.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_ledger::{Leg, OrderId};
use kedge_service::{Entry, Fact, Recorded, Refusal, Section};
use kedge_teller::{pays_back, refunded_leg};

use crate::{Error, Source, json::leg_of};

/// The most legs that are looked up at once for one section.
const LOOKUPS_AT_ONCE: usize = 16;

/// Takes the second key from each entry that claims to be a refund, and cannot be shown to be one.
pub(crate) async fn without_false_claims(
    source: &impl Source,
    mut section: Section,
) -> Result<Section, Error> {
    let anchored = section.anchored;
    let entries = section.entries.iter().enumerate();
    let claims = Vec::from_iter(entries.filter_map(|(at, entry)| Some((at, claim_in(entry)?))));
    let check = |(at, (id, payment))| async move {
        // A leg that is made later must not change an event that has been read.
        let is_earlier = |leg: &Recorded| leg.anchored.is_some_and(|it| it <= anchored);
        let leg = claimed_leg(source.order(id).await)?.filter(is_earlier);
        Ok::<_, Error>((at, leg.is_some_and(|leg| pays_back(&payment, &leg.record))))
    };
    let mut verdicts = stream::iter(claims).map(check).buffer_unordered(LOOKUPS_AT_ONCE);
    while let Some((at, is_true)) = verdicts.try_next().await? {
        let entry: &mut Entry = &mut section.entries[at];
        if let (Some(cause), false) = (&mut entry.cause, is_true) {
            Arc::make_mut(cause).second_key = None;
        }
    }
    Ok(section)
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
