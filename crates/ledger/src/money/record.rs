//! What a block did. Statements, statuses and the outbox are all read from its records.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

use crate::{
    AccountId, Amount, Currency, EntryId, HandOver, Height, Loan, Note, Opening, Order, OrderId,
    Receipt, Requested, Stay, Ticket, Transfer, formats,
};

/// One thing that happened. A void input leaves none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// An account was opened in the first currency.
    Opened(Opening),
    /// A nonce was taken by a cancellation.
    Cancelled(OrderId),
    /// A transfer took its nonce and moved no money.
    Declined(Transfer, Decline),
    /// A transfer within this shard was debited and credited, in one step.
    Paid(Transfer),
    /// A transfer was debited, and a receipt is on its way to the payee's shard.
    Sent(Transfer, Ticket),
    /// A receipt arrived.
    Received(Receipt, Ticket, Delivery),
    /// A bucket left, with all its accounts and their money.
    HandedOver(HandOver, Ticket),
    /// A bucket arrived.
    Adopted(HandOver, Ticket),
    /// A request used its key.
    Requested(Requested),
    /// An account's owner or terms were changed.
    Changed(AccountId),
    /// An issuer's account was given the whole supply of its currency.
    Issued(AccountId, Currency),
    /// An account was opened in another currency than the first.
    OpenedIn(Opening, Currency),
    /// Something that the records beside it do not show.
    Noted(Note),
    /// A leg of this travelling entry was debited. It shows no payment: the entry can still fail.
    Debited(Transfer, EntryId),
    /// A travelling entry was decided, and this is where the money of one of its legs went.
    Resolved(Transfer, Delivery),
    /// A travelling entry set out, went on, or was decided.
    Stayed(Stay),
    /// The ledger made money for a debtor, or took some away again.
    Lent(Loan),
}

/// Why a transfer moved no money.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decline {
    /// The payer's balance was too small.
    #[display("insufficient funds")]
    InsufficientFunds,
    /// The payee would live on the payer's shard, and does not exist or does not take the money.
    #[display("no such payee")]
    NoSuchPayee,
    /// Too many receipts were already waiting for the payee's shard.
    #[display("destination busy")]
    DestinationBusy,
    /// The request's deadline had passed.
    #[display("expired")]
    Expired,
    /// The payer holds another currency.
    #[display("wrong currency")]
    WrongCurrency,
    /// The payer is frozen.
    #[display("frozen")]
    Frozen,
    /// The hold has ended, or never existed.
    #[display("no such hold")]
    NoSuchHold,
    /// A checked balance was outside its bounds.
    #[display("check failed")]
    CheckFailed,
    /// A computed payment came to more than [`MAX_COMPUTED`](crate::MAX_COMPUTED), or the shard would have lent
    /// more than its [ceiling](crate::Debts::ceiling).
    #[display("amount too large")]
    AmountTooLarge,
    /// The payment would take its payee above that account's ceiling.
    #[display("above max")]
    AboveMax,
    /// An account that a later visit debits or checks does not exist.
    #[display("no such account")]
    NoSuchAccount,
    /// The signer does not own an account that a later visit debits or checks.
    #[display("not owner")]
    NotOwner,
    /// The payer in a later visit has not [opted in](crate::Terms::remote_debits).
    #[display("no remote debits")]
    NoRemoteDebits,
}

/// What became of a receipt, or of a leg that an entry carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    /// Its beneficiary was credited, and can spend the money.
    Credited,
    /// The payee does not take it, or its entry was declined. This receipt takes the money back to the payer.
    Returned(Ticket),
    /// The same, but the payer is on this shard, and was credited.
    Refunded,
    /// The beneficiary is on another shard. This receipt takes the money there.
    Forwarded(Ticket),
}

/// A change to one account's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// The account whose balance changed.
    pub account: AccountId,
    /// Whether the balance went down or up.
    pub side: Side,
    /// The size of the change.
    pub amount: Amount,
}

/// The direction of a [`Posting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The balance went down.
    Debit,
    /// The balance went up.
    Credit,
}

impl Record {
    /// Whether it is shown to a reader that knows only the first currency. All that moves that currency is,
    /// even if the reader may not know its kind, since the reader's books would otherwise be silently wrong.
    pub fn is_plain(&self) -> bool {
        let is_known = match self {
            Self::Declined(_, why) => matches!(
                why,
                Decline::InsufficientFunds | Decline::NoSuchPayee | Decline::DestinationBusy
            ),
            Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Cancelled(_)
            | Self::Paid(_)
            | Self::Sent(..)
            | Self::Received(..)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Debited(..)
            | Self::Resolved(..)
            | Self::Lent(_) => true,
            Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Issued(..)
            | Self::Stayed(_) => false,
        };
        is_known && self.currency() == Currency::FIRST
    }

    /// The currency of its amount, or of the account that it opened. Otherwise it is the first.
    #[inline]
    pub fn currency(&self) -> Currency {
        match self {
            Self::Declined(transfer, _)
            | Self::Paid(transfer)
            | Self::Sent(transfer, _)
            | Self::Debited(transfer, _)
            | Self::Resolved(transfer, _) => transfer.currency,
            Self::Received(receipt, ..) => receipt.transfer().currency,
            Self::Lent(loan) => loan.currency,
            Self::Issued(_, currency) | Self::OpenedIn(_, currency) => *currency,
            Self::Opened(_)
            | Self::Cancelled(_)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Stayed(_)
            | Self::Noted(_) => Currency::FIRST,
        }
    }

    /// The account that was opened here, if any was.
    pub fn opening(&self) -> Option<Opening> {
        if let Self::Opened(it) | Self::OpenedIn(it, _) = self { Some(*it) } else { None }
    }

    /// The use of a key that it records, if any.
    #[inline]
    pub fn requested(&self) -> Option<&Requested> {
        if let Self::Requested(requested) = self { Some(requested) } else { None }
    }

    /// The order that took a nonce here, if any did. Its transfer is [unmarked](Transfer::unmarked).
    #[inline(always)]
    pub fn order(&self) -> Option<Order> {
        match *self {
            Self::Cancelled(id) => Some(Order::Cancel(id)),
            Self::Declined(transfer, _)
            | Self::Paid(transfer)
            | Self::Sent(transfer, _)
            | Self::Debited(transfer, _) => Some(Order::Pay(transfer.unmarked())),
            Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Received(..)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Resolved(..)
            | Self::Stayed(_)
            | Self::Lent(_)
            | Self::Issued(..) => None,
        }
    }

    /// The ticket of the receipt, entry or hand-over that arrived here, if any did.
    pub fn arrival(&self) -> Option<Ticket> {
        match *self {
            Self::Received(_, ticket, _) | Self::Adopted(_, ticket) => Some(ticket),
            Self::Stayed(stay) => stay.arrival,
            Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Cancelled(_)
            | Self::Declined(..)
            | Self::Paid(_)
            | Self::Sent(..)
            | Self::HandedOver(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Debited(..)
            | Self::Resolved(..)
            | Self::Lent(_)
            | Self::Issued(..) => None,
        }
    }

    /// The transfer whose receipt it took in, if it took one in.
    pub fn received(&self) -> Option<&Transfer> {
        if let Self::Received(receipt, ..) = self { Some(receipt.transfer()) } else { None }
    }

    /// The receipt that left here, if any did. An entry [leaves](Stay::departure) with several records.
    pub fn departure(&self) -> Option<(Ticket, Receipt)> {
        match *self {
            Self::Sent(transfer, ticket)
            | Self::Resolved(transfer, Delivery::Forwarded(ticket)) => {
                Some((ticket, Receipt::Credit(transfer)))
            }
            Self::Resolved(transfer, Delivery::Returned(ticket)) => {
                Some((ticket, Receipt::Return(transfer)))
            }
            Self::Received(receipt, _, Delivery::Forwarded(ticket)) => Some((ticket, receipt)),
            Self::Received(receipt, _, Delivery::Returned(ticket)) => {
                Some((ticket, Receipt::Return(*receipt.transfer())))
            }
            Self::Received(_, _, Delivery::Credited | Delivery::Refunded)
            | Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Cancelled(_)
            | Self::Declined(..)
            | Self::Paid(_)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Debited(..)
            | Self::Resolved(_, Delivery::Credited | Delivery::Refunded)
            | Self::Stayed(_)
            | Self::Lent(_)
            | Self::Issued(..) => None,
        }
    }

    /// The bucket that left here, if any did.
    pub fn hand_over(&self) -> Option<(HandOver, Ticket)> {
        match *self {
            Self::HandedOver(hand_over, ticket) => Some((hand_over, ticket)),
            Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Cancelled(_)
            | Self::Declined(..)
            | Self::Paid(_)
            | Self::Sent(..)
            | Self::Received(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Debited(..)
            | Self::Resolved(..)
            | Self::Stayed(_)
            | Self::Lent(_)
            | Self::Issued(..) => None,
        }
    }

    /// Every change that this record made to a balance, the debit first.
    #[inline(always)]
    pub fn postings(&self) -> impl Iterator<Item = Posting> + use<> {
        let posting = |account, side, transfer: &Transfer| {
            Some(Posting { account, side, amount: transfer.amount })
        };
        let postings = match self {
            Self::Paid(it) => {
                [posting(it.payer, Side::Debit, it), posting(it.payee, Side::Credit, it)]
            }
            Self::Sent(it, _) | Self::Debited(it, _) => [posting(it.payer, Side::Debit, it), None],
            Self::Resolved(it, Delivery::Credited) => [None, posting(it.payee, Side::Credit, it)],
            Self::Resolved(it, Delivery::Refunded) => [None, posting(it.payer, Side::Credit, it)],
            Self::Received(receipt, _, Delivery::Credited) => {
                [None, posting(receipt.beneficiary(), Side::Credit, receipt.transfer())]
            }
            Self::Received(receipt, _, Delivery::Refunded) => {
                [None, posting(receipt.transfer().payer, Side::Credit, receipt.transfer())]
            }
            Self::Lent(loan) => {
                let part = |side, amount| {
                    (amount != Amount::ZERO).then_some(Posting {
                        account: loan.account,
                        side,
                        amount,
                    })
                };
                [part(Side::Debit, loan.repayment()), part(Side::Credit, loan.growth())]
            }
            &Self::Issued(account, _) => {
                [None, Some(Posting { account, side: Side::Credit, amount: Currency::SUPPLY })]
            }
            Self::Received(_, _, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Cancelled(_)
            | Self::Declined(..)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Resolved(_, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Self::Stayed(_)
            | Self::Noted(_) => [None, None],
        };
        let [debit, credit] = postings;
        debit.into_iter().chain(credit)
    }
}

/// Where a record is in its shard. It is fixed from the moment of acknowledgement.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{height}.{index}")]
pub struct Place {
    /// Its block.
    pub height: Height,
    /// Its position among that block's records.
    pub index: u32,
}

formats!(Record = "record");
