//! Looking idempotency keys up, and what came of keyed requests.
//!
//! A signer pays exactly once by one loop. It looks its keys up at two members of each of their
//! buckets' homes. It signs those that both found unused, with the lower of the two heights that
//! they have [seen](KeyReport::seen). It submits them, and the committee skips any whose key is in a
//! later block. After a skip, or any answer that does not show the key as used, it starts again.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    AccountId, Batch, CallKind, Debit, Digest, Epoch, Height, Home, Key, KeyUse, KeyedRequest,
    MAX_BATCH, MAX_STEPS, MainHeight, Nonce, Order, OrderId, Outcome, Place, Record, Requested,
    ScopedKey, Screened, Seen, ShardId, Side, Stamp, Stay, Step, Timestamp, Unused, at_most,
    formats,
};

use crate::Finality;

/// The most keys in one lookup.
pub const MAX_KEYS: usize = 4096;
/// The most places in one [`Query::Requests`](crate::Query::Requests).
pub const MAX_PLACES: usize = 256;
/// A step leaves two records at most, and an entry's stay ends with one more.
pub(crate) const MAX_OWN_RECORDS: usize = 2 * MAX_STEPS + 1;

/// The first byte of a second key that only notes what a teller's caller asked for.
pub const FINGERPRINT_TAG: u8 = 0xf2;

/// Asks a member whether some keys have been used on its shard within the window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyLookup {
    /// Each key, with no epoch if this shard is taken for its bucket's present home. At an earlier
    /// home, it has the epoch in which the bucket lived there.
    #[borsh(deserialize_with = "at_most::<MAX_KEYS, _>")]
    pub keys: Vec<(ScopedKey, Option<Epoch>)>,
    /// Whether the answer must show every acknowledged use. A signer does not need that.
    pub fresh: bool,
}

/// A [`KeyLookup`] in all of a shard's history. It names every earlier home, however old.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeepLookup {
    /// The keys.
    pub lookup: KeyLookup,
    /// A block before which none of the keys can have been used, such as the one that credited the
    /// payment that they refund. What came before it is not searched, and may be pruned.
    pub since: Option<(ShardId, Height)>,
}

/// Asks for the oldest use of some keys on one shard. A signer can use its own key again, and a
/// [`KeyLookup`] then shows only the newest use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstUses {
    /// The account that the keys belong to.
    pub scope: AccountId,
    /// The keys.
    #[borsh(deserialize_with = "at_most::<{ FirstUses::MAX_KEYS }, _>")]
    pub keys: Vec<Key>,
    /// The first block to search. Pruned blocks are left out.
    pub since: Height,
}

impl FirstUses {
    /// The most keys in one question. Each may cost a block from the disk.
    pub const MAX_KEYS: usize = 16;
}

/// What some second keys share that differ only in their last two bytes, as those of one leg's refunds do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySeries(pub [u8; 14]);

impl KeySeries {
    /// The series of `key`.
    pub fn of(Key([shared @ .., _, _]): Key) -> Self {
        Self(shared)
    }

    /// How a [spelling](kedge_ledger::Remarks::spelling) ends that is to be found by its series. Members
    /// must index alike, so only a ledger at [level 6](kedge_ledger::Level::EXPLICIT) has such spellings.
    pub const SOUGHT: [u8; 2] = *b"ix";

    /// The series by which a refund has noted how its call named the leg, if it is to be found by that.
    pub fn noted_by(request: &KeyedRequest) -> Option<Self> {
        let [shared @ .., high, low] = request.remarks.spelling?.0;
        let is_refund = request.digest.kind() == Some(CallKind::Refund);
        (is_refund && [high, low] == Self::SOUGHT).then_some(Self(shared))
    }

    /// The positions of those of a block's `records` whose requests may have [noted](Self::noted_by) a series.
    pub fn may_be_noted(records: &[Record]) -> Vec<u32> {
        let is_refund = |it: &Requested| it.digest.kind() == Some(CallKind::Refund);
        let all = (0..=u32::MAX).zip(records);
        all.filter(|(_, it)| it.requested().is_some_and(is_refund)).map(|(at, _)| at).collect()
    }

    /// The series of the second key that `record` has used, if it has used one. A fingerprint is in none.
    pub fn used_by(record: &Record) -> Option<Self> {
        record.requested()?.second_key.filter(|it| it.0[0] != FINGERPRINT_TAG).map(Self::of)
    }
}

/// A member's answer to a [`KeyLookup`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyReport {
    /// The last block that was searched in full. The open block was searched as far as it went.
    pub seen: Seen,
    /// How far the member knows its shard to be final.
    pub finality: Finality,
    /// One for each key, in order.
    #[borsh(deserialize_with = "at_most::<MAX_KEYS, _>")]
    pub keys: Vec<KeyStatus>,
}

/// What one member knows of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStatus {
    /// The key was used on this shard.
    Used(KeyUse),
    /// The key was not used on this shard within the window.
    Unused {
        /// The epoch in which the bucket lives here, or did.
        epoch: Epoch,
        /// The home before that one, if the bucket came within the window. It must be asked too.
        earlier: Option<Home>,
    },
    /// The bucket does not live here, as far as this member knows.
    Elsewhere(Home),
    /// This member cannot tell yet. It has not applied the hand-over that ended the epoch which was
    /// asked about, or it lacks blocks of the window that may say where the bucket came from.
    NotYet,
}

/// What came of a submitted batch of requests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchAnswer {
    /// The nonce that the lane's next batch must have.
    pub next_nonce: Nonce,
    /// It is absent if the batch's nonce is too high, or was taken by something else, or was taken
    /// too long ago to tell by what. A taken nonce says nothing about the keys.
    pub ran: Option<Ran>,
}

/// The acknowledged result of a batch that took its lane's nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ran {
    /// When it ran, by the leader's clock.
    pub time: Timestamp,
    /// Whether the shard had this very batch already. Two signers with one key can sign the same
    /// batch, and only one submission is told `false`.
    pub replayed: bool,
    /// One for each request, in order.
    #[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")]
    pub fates: Vec<Fate>,
}

/// What came of one request in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The request was done or declined.
    Used {
        /// What a lookup of its key finds from now on.
        row: KeyUse,
        /// Its payments after the first.
        later: Vec<Debit>,
        /// What it did, if it was done and has any step that is no plain payment.
        effects: Option<Box<Effects>>,
    },
    /// The request had no effect.
    Unused(Unused),
}

/// What a request did that its steps do not tell.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Effects {
    /// The request's own records.
    #[borsh(deserialize_with = "at_most::<MAX_OWN_RECORDS, _>")]
    pub records: Vec<Record>,
    /// The [id](crate::Hold::id) of the hold that it made, or the account that it opened with nonce 0.
    pub made: Option<OrderId>,
}

/// A request that used its key, as its block has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Executed {
    /// The request as it was signed.
    pub request: KeyedRequest,
    /// What came of the request.
    pub outcome: Outcome,
    /// Where the record of the key's use is.
    pub place: Place,
    /// The request's own records, which come just before that place.
    #[borsh(deserialize_with = "at_most::<MAX_OWN_RECORDS, _>")]
    pub records: Vec<Record>,
    /// The [id](crate::Hold::id) of the hold that it made, or the account that it opened with nonce 0.
    pub made: Option<OrderId>,
    /// When it ran, by the leader's clock.
    pub time: Timestamp,
    /// The main block that anchored it, once it is final.
    pub anchored: Option<MainHeight>,
}

impl Executed {
    /// Whether the record at `index` is a request's payment. An equal order by nonce is then another.
    pub fn has_payment_by_key(records: &[Record], index: u32) -> bool {
        let Some(record) = records.get(index as usize) else { return false };
        let is_payment = matches!(record.order(), Some(Order::Pay(_)));
        matches!(record, Record::Debited(..))
            || (is_payment && end_of_request(records, index).is_some())
    }

    /// The request that left each record at `indexes`, given what the block at `height` holds, and the
    /// nonce that an account had before that block.
    pub fn all<'a>(
        (height, indexes): (Height, &[u32]),
        (records, stamps): (&[Record], &[Stamp]),
        batches: impl Iterator<Item = &'a Batch>,
        anchored: Option<MainHeight>,
        nonce_before: impl Fn(AccountId) -> Nonce,
    ) -> Vec<Option<Self>> {
        let ends = Vec::from_iter(indexes.iter().map(|&index| end_of_request(records, index)));

        // Of the requests with one key that passed screening, only the last can have used it.
        let mut requests = BTreeMap::from_iter(ends.iter().flatten().map(|it| (it.1.id, None)));
        let lanes = lanes_before(records, ends.iter().flatten().map(|it| it.0).collect());
        for batch in batches.filter(|it| lanes.contains(&it.signed.lane())) {
            let of_batch = batch.signed.requests();
            let all = (0..).zip(of_batch.iter()).zip(&batch.screened);
            for ((position, request), _) in all.filter(|it| *it.1 == Screened::Passed) {
                let found = || Some((request.clone(), batch.slot(position)));
                requests.entry(request.id).and_modify(|last| *last = found());
            }
        }
        let executed = ends.into_iter().zip(indexes).map(|(end, &asked)| {
            let Some((index, requested, own)) = end else {
                return Self::of_stay(Place { height, index: asked }, (records, stamps), anchored);
            };
            let (request, slot) = requests[&requested.id].clone()?;
            let slot =
                slot.filter(|_| !own.is_empty() && request.steps.iter().any(Step::needs_slot));
            let account = slot.and_then(|slot| request.id.scope.bucket().account(slot).ok());
            Some(Self {
                request,
                outcome: requested.outcome,
                place: Place { height, index },
                records: own.to_vec(),
                made: account.map(|payer| OrderId { payer, nonce: nonce_before(payer) }),
                time: Stamp::time_of(stamps, index),
                anchored,
            })
        });
        let mut executed = Vec::from_iter(executed);
        count_earlier_holds(&mut executed, records);
        executed
    }

    /// The stay that has the debit at `asked`, or ends there, if its entry came from another shard. The request
    /// is on that shard, so it has only its key here. The records end with the one that closes the stay.
    fn of_stay(
        asked: Place,
        (records, stamps): (&[Record], &[Stamp]),
        anchored: Option<MainHeight>,
    ) -> Option<Self> {
        let later = records.get(asked.index as usize..)?;
        if !matches!(later, [Record::Debited(..) | Record::Stayed(_), ..]) {
            return None;
        }
        let is_end = |(_, it): &(u32, &Record)| matches!(it, Record::Stayed(_));
        let (index, &last) = (asked.index..=u32::MAX).zip(later).find(is_end)?;
        let Record::Stayed(stay @ Stay { arrival: Some(_), .. }) = last else { return None };
        let (place, before) = (Place { index, ..asked }, &records[..index as usize]);
        Some(Self {
            request: KeyedRequest::new(stay.id.key, Digest::default(), []),
            outcome: Outcome::Done { records: stay.records },
            place,
            records: [stay.own(before), &[last]].concat(),
            made: None,
            time: Stamp::time_of(stamps, place.index),
            anchored,
        })
    }
}

/// The last record of the request that left the one at `first`, with its index and the request's own
/// records. An order by nonce belongs to no request.
fn end_of_request(records: &[Record], first: u32) -> Option<(u32, &Requested, &[Record])> {
    let later = (first..=u32::MAX).zip(records.get(first as usize..)?).take(MAX_OWN_RECORDS + 1);
    let (index, end) = later.filter_map(|(at, it)| Some((at, it.requested()?))).next()?;
    let own = end.outcome.records(&records[..index as usize]);
    (index.abs_diff(first) as usize <= own.len()).then_some((index, end, own))
}

/// The nonces of the batches that left the records at `indexes`. A batch's first record has its nonce.
fn lanes_before(records: &[Record], indexes: BTreeSet<u32>) -> BTreeSet<OrderId> {
    let lane = |it: &Record| if let Record::Cancelled(id) = it { Some(*id) } else { None };
    let starts = [0].into_iter().chain(indexes.iter().copied());
    let stretches =
        starts.zip(&indexes).map(|(start, &end)| &records[start as usize..end as usize]);
    stretches.filter_map(|stretch| stretch.iter().rev().find_map(lane)).collect()
}

/// One block can use a hold's account many times, and each release takes a nonce.
fn count_earlier_holds(executed: &mut [Option<Executed>], records: &[Record]) {
    let made = executed.iter().flatten().filter_map(|it| it.made);
    let mut releases = BTreeMap::from_iter(made.map(|id| (id.payer, Vec::new())));
    if releases.is_empty() {
        return;
    }
    for (index, record) in (0u32..=u32::MAX).zip(records) {
        let Record::Paid(transfer) = record else { continue };
        releases.entry(transfer.payer).and_modify(|all| all.push(index));
    }
    for Executed { made, place, records: own, .. } in executed.iter_mut().flatten() {
        let Some(id) = made else { continue };
        let makes = |record: &Record| {
            record.postings().any(|it| it.account == id.payer && it.side == Side::Credit)
                || record.opening().is_some()
        };
        let from_end = own.len().saturating_sub(own.iter().position(makes).unwrap_or(0));
        let index = place.index.saturating_sub(from_end as u32);
        id.nonce = id.nonce.plus(releases[&id.payer].partition_point(|&it| it < index) as u64);
    }
}

formats!(DeepLookup = "deep-lookup", FirstUses = "first-uses");
formats!(KeyLookup = "key-lookup", KeyReport = "key-report", BatchAnswer = "batch-answer");
