//! What owners and the operator sign.

use std::{borrow::Borrow, collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

use crate::{
    Account, AccountId, Amount, Currency, Nonce, PublicKey, at_most, format::write_at_once, formats,
};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The money that both accounts must hold.
    pub currency: Currency,
    /// Whether its payee takes it even while closed. Only a shard sets this, and never for an order.
    pub is_binding: bool,
    /// Whether an [entry](crate::TravellingEntry) took it away from the shard that debited it. Its receipt is
    /// then sent by a later block, perhaps of the same shard. Only a shard sets this too.
    pub is_carried: bool,
}

/// The currency is written in the top two bytes of the payer's number, which needs only five.
const CURRENCY_SHIFT: u32 = 48;
/// A bit between those says that the transfer is binding.
const IS_BINDING: u64 = 1 << 47;
/// The bit below that one says that the transfer was carried.
const IS_CARRIED: u64 = 1 << 46;

impl BorshSerialize for Transfer {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { payer, nonce, payee, amount, reference, currency, is_binding, is_carried } =
            self;
        let binding = if *is_binding { IS_BINDING } else { 0 };
        let carried = if *is_carried { IS_CARRIED } else { 0 };
        let payer = payer.get() | binding | carried | u64::from(currency.0) << CURRENCY_SHIFT;
        let (payer, nonce) = (payer.to_le_bytes(), nonce.0.to_le_bytes());
        let (payee, amount) = (payee.get().to_le_bytes(), amount.0.to_le_bytes());
        write_at_once!(writer, 48, payer, nonce, payee, amount, reference.0)
    }
}

impl BorshDeserialize for Transfer {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let packed = u64::deserialize_reader(reader)?;
        let payer =
            AccountId::new(packed & !(u64::MAX << CURRENCY_SHIFT | IS_BINDING | IS_CARRIED));
        Ok(Self {
            payer: payer.map_err(io::Error::other)?,
            currency: Currency((packed >> CURRENCY_SHIFT) as u16),
            is_binding: packed & IS_BINDING != 0,
            is_carried: packed & IS_CARRIED != 0,
            nonce: Nonce::deserialize_reader(reader)?,
            payee: AccountId::deserialize_reader(reader)?,
            amount: Amount::deserialize_reader(reader)?,
            reference: Reference::deserialize_reader(reader)?,
        })
    }
}

impl Transfer {
    /// An order for `payer` to pay `amount` of the first currency to `payee`.
    pub const fn new(
        payer: AccountId,
        nonce: Nonce,
        payee: AccountId,
        amount: Amount,
        reference: Reference,
    ) -> Self {
        Self {
            payer,
            nonce,
            payee,
            amount,
            reference,
            currency: Currency::FIRST,
            is_binding: false,
            is_carried: false,
        }
    }

    /// The transfer as its payer would order it, without the marks that only a shard sets.
    #[inline]
    pub const fn unmarked(self) -> Self {
        Self { is_binding: false, is_carried: false, ..self }
    }

    /// What it adds to the total of a channel.
    #[inline]
    pub fn total(&self) -> Amount {
        self.currency.total(self.amount)
    }

    /// The idempotency key.
    pub fn id(&self) -> OrderId {
        OrderId { payer: self.payer, nonce: self.nonce }
    }
}

/// One use of a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    /// Move money.
    Pay(#[borsh(deserialize_with = "read_ordered")] Transfer),
    /// Take the nonce and do nothing, so that no transfer can.
    Cancel(OrderId),
}

fn read_ordered(reader: &mut impl io::Read) -> io::Result<Transfer> {
    let transfer = Transfer::deserialize_reader(reader)?;
    if transfer.is_binding || transfer.is_carried {
        return Err(io::Error::other("an order cannot be binding or carried"));
    }
    Ok(transfer)
}

impl Order {
    /// The idempotency key.
    pub fn id(&self) -> OrderId {
        match self {
            Self::Pay(transfer) => transfer.id(),
            Self::Cancel(id) => *id,
        }
    }

    /// The accounts that it names.
    pub fn accounts(&self) -> Parties {
        match self {
            Self::Pay(transfer) => Parties { payer: transfer.payer, payee: Some(transfer.payee) },
            Self::Cancel(id) => Parties { payer: id.payer, payee: None },
        }
    }

    /// How many of a block's operations it takes up.
    pub fn weight(&self) -> usize {
        match self {
            Self::Pay(_) | Self::Cancel(_) => 1,
        }
    }

    /// Gives the payer's account, if `signer` may give this order at some nonce. Admission and
    /// execution both decide by this, each with its own way to `find` an account.
    #[inline]
    pub fn authorize<A: Borrow<Account>>(
        &self,
        signer: PublicKey,
        find: impl FnOnce(AccountId) -> Result<Option<A>, Invalid>,
    ) -> Result<A, Invalid> {
        if self.pays_nothing() {
            return Err(Invalid::ZeroAmount);
        }
        let payer = find(self.accounts().payer)?.ok_or(Invalid::NoSuchPayer)?;
        if payer.borrow().obeys(signer) { Ok(payer) } else { Err(Invalid::NotOwner) }
    }

    /// Whether it is a transfer of nothing. That is void before any account is looked at.
    #[inline]
    pub(crate) fn pays_nothing(&self) -> bool {
        matches!(self, Self::Pay(transfer) if transfer.amount == Amount::ZERO)
    }
}

/// The accounts that an order names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parties {
    /// The account whose nonce the order takes.
    pub payer: AccountId,
    /// The account that the order pays, which may live on any shard.
    pub payee: Option<AccountId>,
}

/// Why an order cannot execute on a shard, whatever its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invalid {
    /// The order is a transfer of nothing.
    ZeroAmount,
    /// The payer lives on another shard.
    Elsewhere,
    /// The payer does not exist.
    NoSuchPayer,
    /// The signer does not own the payer's account.
    NotOwner,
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
