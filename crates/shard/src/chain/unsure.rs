//! Which arrivals are told before their block is final.
//!
//! A source sends a receipt again if the block that took it is lost. So its end may be told at once if it
//! would be the same the second time, whichever blocks are lost. [`Unsure::rests_on`] names the few cases
//! in which it would. Every other end is kept back until its block is final.
//!
//! What follows the loss cannot change such an end either, since closings, ceilings and moves wait for the
//! leader's arrears.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    Account, AccountId, BucketId, Checked, Delivery, Height, Piece, Receipt, Record, Sequence,
    ShardId, Step, Ticket,
};

use super::Chain;

/// What a loss of blocks could still undo, each with the block that must be final to end that.
#[derive(Debug, Default)]
pub(super) struct Unsure {
    /// The accounts that may not always have taken every payment.
    accounts: BTreeMap<AccountId, Height>,
    /// The buckets that have not always been here.
    buckets: BTreeMap<BucketId, Height>,
    arrivals: BTreeMap<(ShardId, Sequence), Height>,
}

/// What is known just before a piece executes.
pub(super) struct Before {
    records: usize,
    contested: usize,
    /// The accounts that the piece may change, and that take every payment so far.
    steady: BTreeSet<AccountId>,
}

impl Unsure {
    pub(super) fn contains(&self, ticket: Ticket) -> bool {
        self.arrivals.contains_key(&(ticket.source, ticket.sequence))
    }

    pub(super) fn has_account(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// The blocks up to `height` are final.
    pub(super) fn settle(&mut self, height: Height) {
        self.accounts.retain(|_, until| *until > height);
        self.buckets.retain(|_, until| *until > height);
        self.arrivals.retain(|_, until| *until > height);
    }

    /// The block that must be final before an arrival in the `open` block is told, unless none must.
    fn rests_on(&self, arrival: &Record, open: Height) -> Option<Height> {
        match *arrival {
            // A payee that is here and takes every payment, and has since the last final block, takes it again.
            Record::Received(Receipt::Credit(transfer), _, Delivery::Credited) => {
                let bucket = self.buckets.get(&transfer.payee.bucket());
                self.accounts.get(&transfer.payee).max(bucket).copied()
            }
            // Nothing refuses a return or a bucket.
            Record::Received(Receipt::Return(_), _, Delivery::Credited) | Record::Adopted(..) => {
                None
            }
            // These are no end. The money is in flight, and goes on only once this block is final.
            Record::Received(_, _, Delivery::Forwarded(_) | Delivery::Returned(_)) => None,
            _ => Some(open),
        }
    }

    fn note(&mut self, record: &Record, steady: &BTreeSet<AccountId>, open: Height) {
        match *record {
            Record::Opened(it) | Record::OpenedIn(it, _) => {
                self.accounts.insert(it.account, open);
            }
            Record::Changed(account) | Record::Issued(account, _) => {
                if !steady.contains(&account) {
                    self.accounts.insert(account, open);
                }
            }
            Record::Adopted(hand_over, _) => _ = self.buckets.insert(hand_over.bucket, open),
            // No account takes more because of these.
            Record::Cancelled(_)
            | Record::Declined(..)
            | Record::Paid(_)
            | Record::Sent(..)
            | Record::Received(..)
            | Record::HandedOver(..)
            | Record::Requested(_)
            | Record::Noted(_)
            | Record::Debited(..)
            | Record::Resolved(..)
            | Record::Stayed(_)
            | Record::Lent(_) => {}
        }
        if let Some(ticket) = record.arrival()
            && let Some(height) = self.rests_on(record, open)
        {
            self.arrivals.insert((ticket.source, ticket.sequence), height);
        }
    }
}

impl Chain {
    pub(super) fn before(&self, piece: &Piece<Checked>) -> Before {
        let batches = piece.inputs.iter().filter_map(|input| input.as_ref().batch());
        let steps = batches.flat_map(|it| it.signed.other_steps());
        let named = steps.flat_map(|it: &Step| it.subject().into_iter().chain(it.payers()));
        let is_steady =
            |&id: &AccountId| matches!(self.account(id), Ok(Some(it)) if takes_all(&it));
        let open = self.executor.open();
        Before {
            records: open.records().len(),
            contested: open.unsure_arrivals().len(),
            steady: named.filter(is_steady).collect(),
        }
    }

    /// Notes what the piece that has just executed leaves unsure.
    pub(super) fn note_unsure(&mut self, Before { records, contested, steady }: Before) {
        let (height, open) = (self.closed().next(), self.executor.open());
        open.records()[records..].iter().for_each(|it| self.unsure.note(it, &steady, height));
        // An account with a ceiling takes a payment or not by all that came before it.
        for ticket in &open.unsure_arrivals()[contested..] {
            self.unsure.arrivals.insert((ticket.source, ticket.sequence), height);
        }
    }
}

fn takes_all(account: &Account) -> bool {
    account.takes(account.terms.currency) && account.terms.role.max().is_none()
}
