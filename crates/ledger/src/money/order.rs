//! What owners and the operator sign.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

use crate::{AccountId, Amount, Nonce, PublicKey, at_most, formats};

/// The most orders, or openings, under one signature.
pub const MAX_BATCH: usize = 4096;

/// Sixteen bytes of the client's own, carried to the payee's statement.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[display("{}", hex::encode(_0))]
#[debug("{self}")]
pub struct Reference(pub [u8; 16]);

/// The idempotency key: at most one order ever takes effect under it.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{payer}/{nonce}")]
pub struct OrderId {
    /// Whose order it is.
    pub payer: AccountId,
    /// Its place among that payer's orders.
    pub nonce: Nonce,
}

/// An order to move money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// Who pays.
    pub payer: AccountId,
    /// Its place among the payer's orders.
    pub nonce: Nonce,
    /// Who is paid.
    pub payee: AccountId,
    /// How much. It must be above zero.
    pub amount: Amount,
    /// Whatever the client likes.
    pub reference: Reference,
}

impl Transfer {
    /// The idempotency key.
    pub fn id(&self) -> OrderId {
        OrderId { payer: self.payer, nonce: self.nonce }
    }
}

/// One use of a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    /// Move money.
    Pay(Transfer),
    /// Take the nonce and do nothing, so that no transfer can.
    Cancel(OrderId),
}

impl Order {
    /// The idempotency key.
    pub fn id(&self) -> OrderId {
        match self {
            Self::Pay(transfer) => transfer.id(),
            Self::Cancel(id) => *id,
        }
    }
}

/// What an owner signs: 1 to [`MAX_BATCH`] orders, whose payers share that owner. Each succeeds or
/// fails by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Orders(#[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")] pub Vec<Order>);

impl Orders {
    /// `transfer`, in a batch whose signature is unlike that of any other batch with the same transfer.
    ///
    /// The second order is the **salt**. It has the nonce of the first, so it can never execute.
    pub fn salted(transfer: Transfer, salt: [u8; 16]) -> Self {
        let (payee, amount, reference) = (transfer.payer, Amount(1), Reference(salt));
        let salt = Transfer { payee, amount, reference, ..transfer };
        Self(vec![Order::Pay(transfer), Order::Pay(salt)])
    }

    /// Whether [`salted`](Self::salted) could have made this batch.
    pub fn is_salted(&self) -> bool {
        self.salt().is_some()
    }

    /// The bytes with which [`salted`](Self::salted) could have made this batch.
    pub fn salt(&self) -> Option<[u8; 16]> {
        let [Order::Pay(transfer), Order::Pay(salt)] = self.0[..] else { return None };
        (*self == Self::salted(transfer, salt.reference.0)).then_some(salt.reference.0)
    }

    /// Whether an order has the form of a salt for an earlier one, in a batch that is not salted.
    pub fn has_stray_salt(&self) -> bool {
        let has_form = |order: &Order| matches!(order, Order::Pay(it) if (it.payee, it.amount) == (it.payer, Amount(1)));
        if self.is_salted() || !self.0.iter().any(has_form) {
            return false;
        }
        let mut seen = BTreeSet::new();
        self.0.iter().any(|order| !seen.insert(order.id()) && has_form(order))
    }
}

/// A new account, with no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// Its number.
    pub account: AccountId,
    /// Whose signature will spend from it.
    pub owner: PublicKey,
}

/// What the operator signs: 1 to [`MAX_BATCH`] openings on one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Openings(#[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")] pub Vec<Opening>);

formats!(Orders = "orders", Openings = "openings");
