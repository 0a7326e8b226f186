//! Which file a batch of payouts is from, as members' indexes show it.
//!
//! A block can be evicted long before the lines and keys that it has. So a batch ends with a request that
//! pays nobody. Its key follows from the batch's nonce, its digest is the file's tag, and its place is where
//! the batch's payments end.

use kedge_api::Error;
use kedge_ledger::{
    CallKind, Digest, Epoch, Key, KeyUse, KeyedRequest, OrderId, Place, Record, ScopedKey, Step,
};
use kedge_service::{
    DeepLookup, Executed, FirstUses, KeyLookup, KeyStatus, MAX_KEYS, Recorded, Refusal, Reply,
    Request,
};

use super::NO_DIGEST;
use crate::{Client, boxed, network::Committee};

/// What [`Client::pay_in`] notes of the file that its payments are from.
#[derive(Clone, Debug, Default)]
pub struct Label {
    /// What [`Client::batch_tags`] gives for the batch.
    pub tag: [u8; 16],
    /// What each payment carries.
    pub metadata: Vec<u8>,
}

/// What a member's index shows of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchTag {
    /// [`Client::pay_in`] did not make it.
    Absent,
    /// It has a [`Label`], and its payments lie before `end`.
    Present {
        /// The label's tag.
        tag: [u8; 16],
        /// Where the batch's last record is.
        end: Place,
    },
    /// Only [its block](Client::payout_metadata) can tell.
    Unknown,
}

impl Label {
    /// The request that ends the batch which takes `lane`. Below level 5 it has no place for the tag.
    pub(super) fn last_request(&self, lane: OrderId, is_versioned: bool) -> KeyedRequest {
        if !is_versioned {
            return KeyedRequest::new(key_of_batch(lane), NO_DIGEST, []);
        }
        // A check with no bounds leaves no line and no event.
        let check = Step::Check { account: lane.payer, at_least: None, at_most: None };
        KeyedRequest::new(key_of_batch(lane), Digest::Full(CallKind::Update, self.tag), [check])
    }
}

/// No caller's key has a control character, so none is the same. This is stored, and must never change.
pub(super) fn key_of_batch(lane: OrderId) -> ScopedKey {
    let text = [&b"\0payout-batch"[..], &lane.nonce.0.to_le_bytes()].concat();
    ScopedKey { scope: lane.payer, key: Key::of(&text) }
}

impl Client {
    /// The tag of each batch that has left one of `starts`, which are cancellations in a statement's order.
    /// It needs no block, if the token may pay and the ledger has a key window.
    #[boxed]
    pub async fn batch_tags(&self, starts: &[Recorded]) -> Result<Vec<BatchTag>, Error> {
        let mut tags = Vec::new();
        for stay in starts.chunk_by(|one, next| one.shard == next.shard) {
            for part in stay.chunks(MAX_KEYS / 2) {
                match self.tags_on_shard(part).await {
                    Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
                        tags.extend(part.iter().map(|_| BatchTag::Unknown));
                    }
                    // A lookup takes the scope `pay`, and a ledger with a key window.
                    Err(Error::Forbidden(_) | Error::Refused(Refusal::Unsupported)) => {
                        tags.extend(self.tags_in_blocks(part).await?);
                    }
                    found => tags.extend(found?),
                }
            }
        }
        Ok(tags)
    }

    async fn tags_in_blocks(&self, starts: &[Recorded]) -> Result<Vec<BatchTag>, Error> {
        let mut tags = Vec::new();
        for part in starts.chunks(FirstUses::MAX_KEYS) {
            let (scope, (shard, since)) = (key_after(&part[0]).scope, part[0].block());
            let keys = part.iter().map(|it| key_after(it).key).collect();
            let found = self.first_uses(shard, FirstUses { scope, keys, since }).await?;
            let tag = |(start, last): (_, Option<Executed>)| {
                last.map_or(BatchTag::Absent, |it| tag_at(start, it.request.digest, it.place))
            };
            tags.extend(part.iter().zip(found).map(tag));
        }
        Ok(tags)
    }

    async fn tags_on_shard(&self, starts: &[Recorded]) -> Result<Vec<BatchTag>, Error> {
        // The bucket may have left that shard, so each key is asked about both ways.
        let both_ways = |it: &Recorded| [None, Some(Epoch(0))].map(|stay| (key_after(it), stay));
        let lookup = KeyLookup { keys: starts.iter().flat_map(both_ways).collect(), fresh: true };
        let accept = |reply| match reply {
            Reply::Keys(report) if report.keys.len() == 2 * starts.len() => {
                let all = starts.iter().zip(report.keys.chunks(2));
                all.map(|(start, statuses)| tag_of(start, statuses)).collect()
            }
            _ => None,
        };
        let request = Request::DeepKeys(DeepLookup { lookup, since: Some(starts[0].block()) });
        self.access.read(Committee::Shard(starts[0].shard), request, accept).await
    }
}

/// The key of the label of the batch that has left `start`.
fn key_after(start: &Recorded) -> ScopedKey {
    let Record::Cancelled(lane) = start.record else { unreachable!("it is a cancellation") };
    key_of_batch(lane)
}

/// What a use of that key shows.
fn tag_at(start: &Recorded, digest: Digest, end: Place) -> BatchTag {
    match digest {
        Digest::Full(_, tag) if end.height == start.place.height => BatchTag::Present { tag, end },
        _ => BatchTag::Unknown,
    }
}

/// What a member's `statuses` of a batch's key show, unless that member cannot tell.
fn tag_of(start: &Recorded, statuses: &[KeyStatus]) -> Option<BatchTag> {
    let row = |it: &KeyStatus| if let KeyStatus::Used(row) = *it { Some(row) } else { None };
    match statuses.iter().find_map(row) {
        Some(KeyUse { digest, place, .. }) => Some(tag_at(start, digest, place)),
        None => {
            let is_unused = |it: &KeyStatus| matches!(it, KeyStatus::Unused { .. });
            statuses.iter().any(is_unused).then_some(BatchTag::Absent)
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{AccountId, Nonce};

    use super::*;

    #[test]
    fn the_key_of_a_batchs_label_never_changes() {
        let lane = OrderId { payer: AccountId::TREASURY, nonce: Nonce(0x0107) };
        let key = Key::of(b"\0payout-batch\x07\x01\0\0\0\0\0\0");
        assert_eq!(key_of_batch(lane), ScopedKey { scope: lane.payer, key });
    }
}
