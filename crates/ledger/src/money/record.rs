//! What a block did. Statements, statuses and the outbox are all read from its records.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

use crate::{
    AccountId, Amount, Currency, HandOver, Height, Note, Opening, Order, OrderId, Receipt,
    Requested, Ticket, Transfer, formats,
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
    /// A computed payment came to more than [`MAX_COMPUTED`](crate::MAX_COMPUTED).
    #[display("amount too large")]
    AmountTooLarge,
}

/// What became of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    /// Its beneficiary was credited, and can spend the money.
    Credited,
    /// The payee does not exist. This receipt takes the money back to the payer.
    Returned(Ticket),
    /// The payee does not exist, and the payer, who has since moved here, was credited.
    Refunded,
    /// The beneficiary's bucket has moved. This receipt follows it.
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
    /// Whether a reader that knows only payments by nonce, in the first currency, understands it.
    /// No other record is shown to such a reader.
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
            | Self::Adopted(..) => true,
            Self::Requested(_) | Self::Changed(_) | Self::Noted(_) | Self::Issued(..) => false,
        };
        is_known && self.currency() == Currency::FIRST
    }

    /// The currency of its amount, or of the account that it opened. Otherwise it is the first.
    #[inline]
    pub fn currency(&self) -> Currency {
        match self {
            Self::Declined(transfer, _) | Self::Paid(transfer) | Self::Sent(transfer, _) => {
                transfer.currency
            }
            Self::Received(receipt, ..) => receipt.transfer().currency,
            Self::Issued(_, currency) | Self::OpenedIn(_, currency) => *currency,
            Self::Opened(_)
            | Self::Cancelled(_)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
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

    /// The order that took a nonce here, if any did. It is as its payer would give it, and so is
    /// never binding.
    #[inline]
    pub fn order(&self) -> Option<Order> {
        match *self {
            Self::Cancelled(id) => Some(Order::Cancel(id)),
            Self::Declined(transfer, _) | Self::Paid(transfer) | Self::Sent(transfer, _) => {
                Some(Order::Pay(Transfer { is_binding: false, ..transfer }))
            }
            Self::Opened(_)
            | Self::OpenedIn(..)
            | Self::Received(..)
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested(_)
            | Self::Changed(_)
            | Self::Noted(_)
            | Self::Issued(..) => None,
        }
    }

    /// The ticket of the receipt or hand-over that arrived here, if any did.
    pub fn arrival(&self) -> Option<Ticket> {
        match *self {
            Self::Received(_, ticket, _) | Self::Adopted(_, ticket) => Some(ticket),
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
            | Self::Issued(..) => None,
        }
    }

    /// The transfer whose receipt it took in, if it took one in.
    pub fn received(&self) -> Option<&Transfer> {
        if let Self::Received(receipt, ..) = self { Some(receipt.transfer()) } else { None }
    }

    /// The receipt that left here, if any did.
    pub fn departure(&self) -> Option<(Ticket, Receipt)> {
        match *self {
            Self::Sent(transfer, ticket) => Some((ticket, Receipt::Credit(transfer))),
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
            | Self::Issued(..) => None,
        }
    }

    /// Every change that this record made to a balance, the debit first.
    #[inline]
    pub fn postings(&self) -> impl Iterator<Item = Posting> + use<> {
        let posting = |account, side, transfer: &Transfer| {
            Some(Posting { account, side, amount: transfer.amount })
        };
        let postings = match self {
            Self::Paid(it) => {
                [posting(it.payer, Side::Debit, it), posting(it.payee, Side::Credit, it)]
            }
            Self::Sent(it, _) => [posting(it.payer, Side::Debit, it), None],
            Self::Received(receipt, _, Delivery::Credited) => {
                [None, posting(receipt.beneficiary(), Side::Credit, receipt.transfer())]
            }
            Self::Received(receipt, _, Delivery::Refunded) => {
                [None, posting(receipt.transfer().payer, Side::Credit, receipt.transfer())]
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
