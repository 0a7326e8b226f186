//! Keyed requests: several steps on the accounts of one bucket, of which all happen or none.

use std::{num::NonZeroU64, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{
    AccountId, AccountName, Amount, Currency, Digest, EncodedRequests, Epoch, Height, Key, Label,
    Level, MAX_BATCH, Measure, Nonce, OrderId, Outcome, PublicKey, Reference, Remarks, Requested,
    ScopedKey, ShardId, Signature, Signed, StepSet, Timestamp, Transfer, Unused, at_most, formats,
};

/// The most steps in a request. A [capture](Step::Capture) that pays counts as two.
pub const MAX_STEPS: usize = 64;
/// The most metadata that a request carries.
pub const MAX_METADATA_BYTES: usize = 1024;
/// The most that the list of requests under one signature takes up, encoded.
pub const MAX_REQUESTS_BYTES: u64 = 448 << 10;

/// What an owner signs: the requests of many callers. Each succeeds or fails by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// The nonce that the batch takes, of any account that its signer owns. It stops a replay.
    pub lane: OrderId,
    /// How far the signer has searched for the keys, and found none of them.
    pub seen: Seen,
    /// At least one, with a [`weight`](Self::weight) of at most [`MAX_BATCH`] in all.
    #[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")]
    pub requests: Vec<KeyedRequest>,
}

impl Requests {
    /// How many of a block's operations the batch takes up. The lane is one.
    pub fn weight(&self) -> usize {
        1 + self.requests.iter().map(KeyedRequest::weight).sum::<usize>()
    }

    /// The lowest level at which every node can read it.
    pub fn level(&self) -> Level {
        let of_digest = |it: &KeyedRequest| it.digest.is_full().then_some(Level::VERSIONED);
        let levels =
            self.requests.iter().map(|it| it.level().max(of_digest(it).unwrap_or_default()));
        levels.max().unwrap_or_default()
    }

    /// Every step of every request.
    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.requests.iter().flat_map(|request| &request.steps)
    }
}

/// The last block of a shard that a lookup searched in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    /// The shard that was searched. A bucket's old home also knows its new epoch.
    pub shard: ShardId,
    /// How often that shard's committee had been rebuilt. A rebuilt committee uses heights again.
    pub rebuilds: u32,
    /// The block.
    pub height: Height,
}

/// One caller's request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyedRequest {
    /// Its idempotency key.
    pub id: ScopedKey,
    /// Another key of the same scope. The request runs only if both are free, and uses both.
    pub second_key: Option<Key>,
    /// A hash of what the caller asked for.
    pub digest: Digest,
    /// What the caller said that the steps do not show.
    pub remarks: Remarks,
    /// The epoch of the scope's bucket when the key was looked up.
    pub epoch: Epoch,
    /// The request is declined in a piece whose time is later than this.
    pub deadline: Option<Timestamp>,
    /// Whatever the caller likes. It stays in the block's inputs for good.
    pub metadata: Vec<u8>,
    /// What it does. A request with no steps only uses its key, so that no other request can.
    pub steps: Steps,
}

/// The steps of a request. Most have one, which needs no allocation.
pub type Steps = SmallVec<[Step; 1]>;

impl KeyedRequest {
    /// A request for a bucket that has never moved, with no deadline or metadata.
    pub fn new(id: ScopedKey, digest: Digest, steps: impl IntoIterator<Item = Step>) -> Self {
        Self {
            id,
            second_key: None,
            digest,
            remarks: Remarks::default(),
            epoch: Epoch(0),
            deadline: None,
            metadata: Vec::new(),
            steps: steps.into_iter().collect(),
        }
    }

    /// The keys that it would use.
    pub fn keys(&self) -> impl Iterator<Item = ScopedKey> + use<> {
        self.id.and(self.second_key)
    }

    /// The lowest level at which every node can run its steps.
    pub fn level(&self) -> Level {
        self.steps.iter().map(Step::level).fold(self.remarks.assumes.level(), Level::max)
    }

    /// Whether its steps and its metadata are within their limits.
    pub(crate) fn is_bounded(&self) -> bool {
        Step::weigh(&self.steps) <= MAX_STEPS && self.metadata.len() <= MAX_METADATA_BYTES
    }

    /// Whether it [binds](Self::binds), or is two payers' payments in two currencies.
    pub fn is_exchange(&self) -> bool {
        if self.binds() {
            return true;
        }
        let [Step::Pay(sell), Step::Pay(buy)] = &self.steps[..] else { return false };
        sell.payer != buy.payer && sell.currency != buy.currency
    }

    /// The record that it leaves if it comes to `outcome`.
    #[inline]
    pub fn ended(&self, outcome: Outcome) -> Requested {
        Requested { id: self.id, second_key: self.second_key, digest: self.digest, outcome }
    }

    /// How many of a block's operations it takes up. An operation looks at two accounts at most,
    /// so the scope counts too, unless the first step pays from it. So do the records of setting out.
    pub fn weight(&self) -> usize {
        let pays_from_scope =
            matches!(self.steps.first(), Some(Step::Pay(leg)) if leg.payer == self.id.scope);
        Step::weigh(&self.steps) + usize::from(!pays_from_scope || self.travels())
    }
}

/// One part of a request. Every account that it names, but a payee, is in the scope's bucket, unless the
/// request [travels](KeyedRequest::travels).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Makes a payment, which takes its payer's next nonce.
    Pay(Leg),
    /// Pays all that the payer has, apart from its credit line. It succeeds if that is nothing.
    Sweep {
        /// Who pays.
        payer: AccountId,
        /// Who is paid.
        payee: AccountId,
        /// The money that both must hold.
        currency: Currency,
        /// Whatever the caller likes.
        reference: Reference,
    },
    /// Moves the amount of `leg` into a new hold for its payee.
    Hold {
        /// The payment that is authorised.
        leg: Leg,
        /// After this time anybody may release the hold.
        expires: Timestamp,
    },
    /// Gives all that the hold with this id has back to its payer, unless the hold has
    /// [changed](crate::HoldFault::Changed). Payments can follow, as a capture.
    Release(OrderId),
    /// Sets a credit line, by moving money between the account and its till.
    Limit {
        /// The borrower.
        account: AccountId,
        /// The account that lends the money, or takes it back.
        till: AccountId,
        /// How much the borrower may overdraw from now on.
        limit: Amount,
    },
    /// Gives the account to another owner.
    Rekey(AccountId, PublicKey),
    /// Opens an account in a slot that the leader chooses.
    Open {
        /// Whose signature will spend from it.
        owner: PublicKey,
        /// The only money that it will hold.
        currency: Currency,
        /// What its custodian calls it.
        name: Option<AccountName>,
    },
    /// Freezes the account, or with `false`, thaws it.
    Freeze(AccountId, bool),
    /// Closes the account, or with `false`, reopens it.
    Close(AccountId, bool),
    /// Pays an amount that it works out, or nothing if that is not above zero.
    Compute {
        /// The payment, with the amount to begin from.
        leg: Leg,
        /// What that amount means.
        measure: Measure,
        /// The earlier steps whose results are subtracted from it. The result of a payment or a capture
        /// is what it paid, and that of a check is the balance. Any other step's is zero.
        less: StepSet,
    },
    /// Declines the request unless an account's [own funds](crate::Account::own_funds) are within bounds.
    Check {
        /// An account of the signer's.
        account: AccountId,
        /// The lower bound.
        at_least: Option<i64>,
        /// The upper bound.
        at_most: Option<i64>,
    },
    /// Opens a sub-account, with its parent's owner, in a slot that the leader chooses.
    OpenChild {
        /// An account of the signer's that is no sub-account itself.
        parent: AccountId,
        /// What tells it from its parent's other sub-accounts.
        label: Label,
        /// The only money that it will hold.
        currency: Currency,
    },
    /// Sets what a hold has, and when it ends.
    Adjust {
        /// The hold's id.
        hold: OrderId,
        /// The slot of the hold's payer.
        payer_slot: u32,
        /// What it is to have, if that changes. Zero ends it.
        amount: Option<Amount>,
        /// When it is to end, if that changes.
        expires: Option<Timestamp>,
        /// Whether it may become larger, or last longer.
        may_grow: bool,
    },
    /// Pays from a hold, by way of its payer.
    Capture {
        /// The hold's id.
        hold: OrderId,
        /// The slot of the hold's payer.
        payer_slot: u32,
        /// Who is paid, if not the hold's payee. The payer itself keeps the money, for later steps to pay.
        to: Option<AccountId>,
        /// How many minor units, if not all.
        amount: Option<NonZeroU64>,
        /// Whatever the caller likes.
        reference: Reference,
        /// Whether the rest stays in the hold.
        keep: bool,
    },
    /// Lets entries from other buckets debit an account of the signer's, or with `false`, no longer. With
    /// no account, it is for the one that an earlier step has opened.
    RemoteDebits(Option<AccountId>, bool),
    /// Sets the [ceiling](crate::Role::Capped) of an account of the signer's, or takes it away.
    Max(AccountId, Option<Amount>),
    /// Lets an account of the signer's go so far below zero, on money that the ledger [lends](crate::Debts).
    Min(AccountId, Amount),
    /// Has the ledger take over a funded credit line, and repay its lender by a binding payment.
    Convert {
        /// The borrower.
        account: AccountId,
        /// Who is repaid. No account names its lender, so this is the signer's word.
        lender: AccountId,
        /// What the borrower has been lent, as the signer has seen it.
        lent: Amount,
    },
}

/// A transfer that has no nonce yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    /// Who pays.
    pub payer: AccountId,
    /// Who is paid.
    pub payee: AccountId,
    /// The money that both must hold.
    pub currency: Currency,
    /// How much. It must be above zero.
    pub amount: Amount,
    /// Whatever the caller likes.
    pub reference: Reference,
}

impl Leg {
    /// The transfer that it becomes by taking `nonce`.
    #[inline]
    pub fn with(self, nonce: Nonce) -> Transfer {
        let Self { payer, payee, currency, amount, reference } = self;
        Transfer { currency, ..Transfer::new(payer, nonce, payee, amount, reference) }
    }
}

impl Transfer {
    /// The leg that it was before it took its nonce.
    pub fn leg(&self) -> Leg {
        let Self { payer, payee, currency, amount, reference, .. } = *self;
        Leg { payer, payee, currency, amount, reference }
    }
}

/// Signed requests, with what their committee adds. The signature covers neither addition.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The requests.
    pub signed: Arc<EncodedRequests>,
    /// One for each request. Every member writes them for itself, just before it executes.
    #[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")]
    pub screened: Vec<Screened>,
    /// The slot that the leader deals for a request's new account or hold, by the request's position.
    #[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")]
    pub slots: Vec<(u16, u32)>,
}

impl Batch {
    /// The accounts in the slots that are dealt.
    pub fn dealt(&self) -> impl Iterator<Item = AccountId> {
        self.slots.iter().filter_map(|&(position, slot)| {
            let request = self.signed.body.requests.get(usize::from(position))?;
            request.id.scope.bucket().account(slot).ok()
        })
    }

    /// The slot that is dealt to the request at `position`.
    pub fn slot(&self, position: u16) -> Option<u32> {
        Some(self.slots[self.slots.binary_search_by_key(&position, |it| it.0).ok()?].1)
    }

    /// Whether its lists are within their bounds, so that it decodes again and screening cannot
    /// change its size, and whether its digests are [true](KeyedRequest::has_true_digest).
    pub(crate) fn is_well_formed(&self) -> bool {
        self.screened.len() == self.signed.count()
            && self.slots.len() <= self.signed.count()
            && self.slots.is_sorted_by(|left, right| left.0 < right.0)
            && self.signed.is_well_formed()
    }
}

impl From<Signed<Requests>> for Batch {
    fn from(signed: Signed<Requests>) -> Self {
        EncodedRequests::from(signed).into()
    }
}

impl From<EncodedRequests> for Batch {
    fn from(signed: EncodedRequests) -> Self {
        let screened = vec![Screened::Passed; signed.count()];
        Self { signed: Arc::new(signed), screened, slots: Vec::new() }
    }
}

/// Whether a committee lets a request run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Screened {
    /// Its keys are in no block after the one that its signer has seen.
    Passed,
    /// It is skipped as [`Unused::Repeated`], so its signer looks its key up and tries again. Under
    /// [level 4](crate::Level::STRICT)'s rules, members keep this verdict if their leader gives it.
    Repeated,
    /// It is skipped as [`Unused::Stale`].
    Stale,
    /// It is skipped as [`Unused::NameTaken`].
    NameTaken,
    /// It names an account after another bucket than its scope's, and is skipped as
    /// [`Unused::OtherBucket`].
    NameElsewhere,
    /// Its leader found that it controls an account of another custodian's, and it is skipped as
    /// [`Unused::NotAllowed`]. Members keep this verdict, which takes [level 4](crate::Level::STRICT).
    Barred,
}

/// What came of a batch that took its lane's nonce. With the records, it answers the batch's sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchRun {
    /// The batch's signature. Any batch that takes a nonce leaves the same record.
    pub signature: Signature,
    /// The index of that record in its block. The records of the requests follow it.
    pub lane_record: u32,
    /// The requests that left no record, by ascending position.
    pub unused: Vec<(u16, Unused)>,
    /// The requests that took their slots, by ascending position, each with the number and nonce
    /// that its account had then.
    pub made: Vec<(u16, OrderId)>,
}

formats!(Requests = "requests");
