//! Entries whose steps are in several buckets, and what their records say.
//!
//! Each run of steps in one bucket is a **visit**. Before the last visit, steps debit and nobody is
//! credited: the entry carries the money on, as one receipt. The last visit pays every leg, and any failure
//! on the way sends every leg back. Nothing stays behind, so no shard locks, votes or waits.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Amount, Assumption, Decline, Delivery, Height, KeyedRequest, MAX_STEPS, Note, Place,
    PublicKey, Record, ScopedKey, ShardId, Step, Ticket, Timestamp, Transfer, at_most,
};

/// The most visits of one entry.
pub const MAX_VISITS: usize = 8;

/// How long an entry that [binds](KeyedRequest::binds) may travel, if its caller gave no deadline.
pub const DEFAULT_TRAVEL_US: u64 = 60_000_000;

/// Names one travelling entry. Its key alone does not, since that can be used again after its window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EntryId {
    /// The key that its first bucket has used.
    pub key: ScopedKey,
    /// Where it did that.
    pub origin: Origin,
}

/// The first record of a travelling entry's first stay. An entry leaves only a final block, so no rebuild
/// gives that place to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// The entry's first shard.
    pub shard: ShardId,
    /// The block that has its request.
    pub height: Height,
    /// The record's position in that block.
    pub index: u32,
}

impl Origin {
    /// Its shard and its height.
    pub fn block(self) -> (ShardId, Height) {
        (self.shard, self.height)
    }

    /// Where it is in its shard.
    pub fn place(self) -> Place {
        Place { height: self.height, index: self.index }
    }
}

/// An entry on its way to the shard of its next step. It takes one number in its channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TravellingEntry {
    /// Which entry it is.
    pub id: EntryId,
    /// On whose word it debits, and until when.
    pub passport: Passport,
    /// All of its steps. Those that have run come first.
    #[borsh(deserialize_with = "read_steps")]
    pub steps: Vec<StepState>,
}

/// What later buckets know of an entry's request. It has none of the lane's rights, which could then
/// outlive a dismissal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Passport {
    /// Who must own each account that a step debits or checks.
    pub signer: PublicKey,
    /// The entry is declined if it arrives in a piece whose time is later than this.
    pub deadline: Option<Timestamp>,
    /// Whether its legs are [binding](Transfer::is_binding).
    pub is_binding: bool,
}

/// How far one step of a travelling entry has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StepState {
    /// It has not run.
    Pending(Step),
    /// Its payer has been debited.
    Debited(Transfer),
    /// It was a computed payment, and came to nothing.
    PaidNothing,
    /// It was a check, and passed.
    Checked {
        /// What the account had.
        balance: Amount,
        /// How much of that was lent to it.
        lent: Amount,
    },
}

/// The record that closes what one shard did with a travelling entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stay {
    /// Which entry.
    pub id: EntryId,
    /// The receipt that it came as, unless it began here.
    pub arrival: Option<Ticket>,
    /// What came of it.
    pub end: StayEnd,
    /// How many of the records just before this one are the entry's.
    pub records: u8,
}

/// How a travelling entry left a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StayEnd {
    /// It is undecided, and has gone on as this receipt.
    Onward(Ticket),
    /// Every step has run, and each leg has gone to its payee.
    Done,
    /// Each leg has gone back to its payer.
    Declined {
        /// The step that could not be done, counting from 0.
        step: u8,
        /// Why that step could not be done.
        why: Decline,
    },
}

impl KeyedRequest {
    /// The same entry, which is to travel if it can.
    #[must_use]
    pub fn travelling(mut self) -> Self {
        if self.can_travel() && self.remarks.assumes == Assumption::Nothing {
            self.remarks.assumes = Assumption::Travel;
        }
        self
    }

    /// Whether it is an entry that goes from bucket to bucket. It must say so, since the same steps in a
    /// request of level 5 [leave its key unused](crate::Unused::OtherBucket).
    #[inline]
    pub fn travels(&self) -> bool {
        matches!(self.remarks.assumes, Assumption::Travel | Assumption::Payees) && self.can_travel()
    }

    /// Whether it has more than one visit, and only pays and checks.
    fn can_travel(&self) -> bool {
        self.digest.is_full() && self.steps.iter().all(Step::can_travel) && self.visits() > 1
    }

    /// How many runs of steps in one bucket it has.
    pub fn visits(&self) -> usize {
        self.steps.chunk_by(Step::shares_bucket_with).count()
    }

    /// Whether its legs are [binding](Transfer::is_binding), which takes a lane that may freeze. Were one of
    /// several payers' legs to come back, the others would have paid alone.
    pub fn binds(&self) -> bool {
        let has_several_payers = || {
            let mut payers = self.steps.iter().flat_map(Step::payers);
            payers.next().is_some_and(|first| payers.any(|other| other != first))
        };
        self.remarks.assumes == Assumption::Payees || (self.travels() && has_several_payers())
    }
}

impl Step {
    /// Whether a [travelling](KeyedRequest::travels) entry can have it. No rights travel, so it is not forced.
    pub fn can_travel(&self) -> bool {
        matches!(self, Self::Pay(_) | Self::Compute { .. } | Self::Check { .. })
            && !self.is_forced()
    }

    pub(crate) fn shares_bucket_with(&self, other: &Self) -> bool {
        self.subject().map(AccountId::bucket) == other.subject().map(AccountId::bucket)
    }
}

impl TravellingEntry {
    /// How many operations an entry of so many steps takes up, in a bundle and in a block. It is no longer
    /// than as many receipts.
    pub const fn weight_of(steps: usize) -> usize {
        steps.saturating_add(steps.saturating_add(3) / 7).saturating_add(2)
    }

    /// How many operations it takes up.
    pub fn weight(&self) -> usize {
        Self::weight_of(self.steps.len())
    }

    /// The legs whose money it carries.
    pub fn legs(&self) -> impl Iterator<Item = &Transfer> {
        self.steps.iter().filter_map(StepState::leg)
    }

    /// The steps that have not run.
    pub fn pending(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().filter_map(StepState::pending)
    }

    /// The accounts that it has yet to visit or pay.
    pub(crate) fn destinations(&self) -> impl Iterator<Item = AccountId> {
        let named = self.pending().flat_map(|step| step.subject().into_iter().chain(step.payee()));
        self.legs().map(|leg| leg.payee).chain(named)
    }

    /// Its money of the first currency.
    pub fn total(&self) -> u128 {
        self.legs().map(|leg| u128::from(leg.total())).sum()
    }

    /// Whether some shard could have sent it.
    pub(crate) fn is_possible(&self) -> bool {
        are_possible(&self.steps)
    }
}

fn are_possible(steps: &[StepState]) -> bool {
    let mut rest = steps.iter().map(StepState::pending).skip_while(Option::is_none).peekable();
    steps.len() <= MAX_STEPS
        && rest.peek().is_some()
        && rest.all(|step| step.is_some_and(Step::can_travel))
}

fn read_steps(reader: &mut impl io::Read) -> io::Result<Vec<StepState>> {
    let steps = Some(at_most::<MAX_STEPS, _>(reader)?).filter(|steps| are_possible(steps));
    steps.ok_or_else(|| io::Error::other("no entry travels with these steps"))
}

impl StepState {
    /// The step, if it has not run.
    pub fn pending(&self) -> Option<&Step> {
        if let Self::Pending(step) = self { Some(step) } else { None }
    }

    /// The payment, if it has debited one.
    pub fn leg(&self) -> Option<&Transfer> {
        if let Self::Debited(transfer) = self { Some(transfer) } else { None }
    }

    /// What a later step subtracts for it.
    pub(crate) fn result(&self) -> i128 {
        match *self {
            Self::Debited(transfer) => transfer.amount.0.into(),
            Self::Checked { balance, lent } => i128::from(balance.0).saturating_sub(lent.0.into()),
            Self::Pending(_) | Self::PaidNothing => 0,
        }
    }
}

impl Stay {
    /// The entry's own records, given all of the block's records before this one.
    pub fn own<'a>(&self, before: &'a [Record]) -> &'a [Record] {
        &before[before.len().saturating_sub(self.records.into())..]
    }

    /// Each of the entry's steps as this shard left it, in order. Once the entry is decided, each leg comes
    /// with where its money went.
    pub fn steps<'a>(
        &self,
        before: &'a [Record],
    ) -> impl Iterator<Item = (StepState, Option<Delivery>)> + use<'a> {
        self.own(before).iter().filter_map(|record| {
            if let Record::Resolved(transfer, delivery) = *record {
                return Some((StepState::Debited(transfer), Some(delivery)));
            }
            let Record::Noted(Note::Step(state)) = *record else { return None };
            Some((state, None))
        })
    }

    /// The legs that the entry had when it came to this shard.
    pub fn carried_in(&self, before: &[Record]) -> Vec<Transfer> {
        let is_new = |leg: &Transfer| self.own(before).contains(&Record::Debited(*leg, self.id));
        let legs = self.steps(before).filter_map(|(state, _)| state.leg().copied());
        legs.filter(|leg| !is_new(leg)).collect()
    }

    /// The entry as it has gone on, if it has.
    pub fn departure(&self, before: &[Record]) -> Option<(Ticket, TravellingEntry)> {
        let (StayEnd::Onward(ticket), [.., Record::Noted(Note::Passport(passport))]) =
            (self.end, self.own(before))
        else {
            return None;
        };
        let steps = self.steps(before).map(|(state, _)| state).collect();
        Some((ticket, TravellingEntry { id: self.id, passport: *passport, steps }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Bundle, Measure, Receipt, Sequence, StepSet, encoded_length,
        testing::{entry_id, leg, shard, transfer},
    };

    fn entry(steps: Vec<StepState>) -> TravellingEntry {
        let passport =
            Passport { signer: PublicKey([1; 32]), deadline: Some(Timestamp(1)), is_binding: true };
        TravellingEntry { id: entry_id(1, "k"), passport, steps }
    }

    #[test]
    fn no_entry_is_longer_than_the_receipts_that_it_counts_as() {
        let longest = Step::Compute { leg: leg(1, 2, 3), measure: Measure::UpTo, less: StepSet(1) };
        let receipt_bytes = encoded_length(&Receipt::Credit(transfer(1, 0, 2, 3)));
        for steps in 1..=MAX_STEPS {
            let entry = entry(vec![StepState::Pending(longest); steps]);
            assert!(encoded_length(&(0u16, &entry)) <= entry.weight() as u64 * receipt_bytes);
        }
    }

    #[test]
    fn a_bundle_decodes_only_with_entries_that_a_shard_could_have_sent() {
        let (paid, pending) = (StepState::Debited(transfer(1, 0, 2, 3)), Step::Pay(leg(2, 1, 1)));
        let (pending, freeze) =
            (StepState::Pending(pending), Step::Freeze(AccountId::TREASURY, true));
        let decodes = |entries: Vec<(u16, Vec<StepState>)>| {
            let receipts = vec![Receipt::Credit(transfer(1, 1, 2, 3))];
            let entries = entries.into_iter().map(|(at, steps)| (at, entry(steps))).collect();
            let bundle = Bundle { entries, ..Bundle::new(shard(1), Sequence(0), receipts) };
            borsh::from_slice(&borsh::to_vec(&bundle).unwrap()).is_ok_and(|it: Bundle| it == bundle)
        };
        assert!(decodes(vec![(0, vec![paid, pending]), (2, vec![pending])]));
        assert!(!decodes(vec![(0, vec![paid])]));
        assert!(!decodes(vec![(0, vec![pending, paid])]));
        assert!(!decodes(vec![(0, vec![paid, StepState::Pending(freeze)])]));
        assert!(!decodes(vec![(2, vec![pending])]));
        assert!(!decodes(vec![(1, vec![pending]), (1, vec![pending])]));
    }
}
