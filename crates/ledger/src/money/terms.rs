//! What sets an account apart from a plain one: its currency, its controls and its role.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

use super::key::shortened;
use crate::{
    Account, AccountId, Amount, BucketId, Level, MAX_BATCH, Name, Opening, ShortAmount, Tag,
    Timestamp, at_most, formats,
};

/// A kind of money. An account has one for life.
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
pub struct Currency(pub u16);

impl Currency {
    /// The money of the genesis, which the treasury issues.
    pub const FIRST: Self = Self(0);

    /// The whole supply of each later currency. Its issuer starts with all of it.
    pub const SUPPLY: Amount = Amount(i64::MAX as u64);

    /// What `amount` adds to the total of a bucket, a channel or a shard. Totals count the first
    /// currency alone, and a verifier checks the others block by block.
    #[inline]
    pub fn total(self, amount: Amount) -> Amount {
        if self == Self::FIRST { amount } else { Amount::ZERO }
    }
}

/// The operator's definition of a currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Issue {
    /// The currency's number.
    pub currency: Currency,
    /// Its code, such as `EUR`: capital letters and digits, padded with zero bytes.
    pub code: [u8; 8],
    /// How many digits of an amount come after the decimal point.
    pub decimals: u8,
    /// The account that is opened with the whole supply. The first currency's is the treasury.
    pub issuer: Opening,
}

impl Issue {
    /// An amount has at most 19 digits.
    const MAX_DECIMALS: u8 = 18;
    const RESERVED: Rights = Rights { open: true, freeze: false, recover: false, credit: false };

    /// The code as text, unless it is malformed.
    pub fn code(&self) -> Option<&str> {
        let code = str::from_utf8(&self.code).ok()?.trim_end_matches('\0');
        let is_legal = |letter: char| letter.is_ascii_uppercase() || letter.is_ascii_digit();
        (!code.is_empty() && code.chars().all(is_legal)).then_some(code)
    }

    /// Keeps the issuer's number from everybody else until the currency is issued.
    ///
    /// It makes an officer, because no step can change one, and no account can become one again.
    pub fn reservation(&self) -> Appointment {
        let (opening, currency) = (self.issuer, self.currency);
        Appointment::Open { opening, currency, name: None, rights: Self::RESERVED }
    }

    /// Whether `account` is as the [reservation](Self::reservation) made it, and so has no supply yet.
    pub fn is_reserved_as(&self, account: &Account) -> bool {
        (account.owner, account.terms.currency, account.terms.role)
            == (self.issuer.owner, self.currency, Role::Officer(Self::RESERVED))
    }

    /// Whether a ledger that has the `earlier` currencies can add this one.
    pub(crate) fn can_follow(&self, earlier: &[&Self]) -> bool {
        let is_distinct = earlier.iter().all(|other| {
            other.currency != self.currency
                && other.code != self.code
                && other.issuer.account != self.issuer.account
        });
        let is_treasury = self.issuer.account == AccountId::TREASURY;
        let issued = earlier.iter().filter(|other| other.currency != Currency::FIRST).count();
        let is_in_turn = if self.currency == Currency::FIRST {
            is_treasury
        } else {
            !is_treasury && usize::from(self.currency.0) == issued + 1
        };
        is_distinct
            && is_in_turn
            && self.code().is_some()
            && self.decimals <= Self::MAX_DECIMALS
            && !self.issuer.owner.is_weak()
    }
}

impl Account {
    /// Whether it is kept for the issuer of a currency. It is then an officer in name only.
    pub fn is_reserved(&self) -> bool {
        self.terms.currency != Currency::FIRST && self.terms.role == Role::Officer(Issue::RESERVED)
    }
}

/// A hash of a custodian's own name for an account. Members keep it unique.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[debug("{}", hex::encode(_0))]
pub struct AccountName(pub [u8; 16]);

impl AccountName {
    /// The name for a caller's string.
    pub fn of(text: &[u8]) -> Self {
        Self(shortened(const { Tag::new("kedge/account-name") }, text))
    }

    /// The only bucket in which an account can be found by this name.
    pub fn bucket(self) -> BucketId {
        let [low, high, ..] = self.0;
        let number = u64::from(u16::from_le_bytes([low, high]));
        AccountId::new(number).expect("16 bits make an account's number").bucket()
    }

    /// A name that is like this one, and belongs to `bucket`.
    #[must_use]
    pub fn in_bucket(mut self, bucket: BucketId) -> Self {
        self.0[..2].copy_from_slice(&(bucket.get() as u16).to_le_bytes());
        self
    }
}

/// Everything about an account but its owner, balance and nonce. A plain account has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// The only money that the account holds.
    pub currency: Currency,
    /// A frozen account cannot pay, but still receives.
    pub is_frozen: bool,
    /// A closed account sends new credits back, but can pay out.
    pub is_closed: bool,
    /// Whether an entry that began in another bucket may debit it. That goes by the word of the shard that
    /// sends the entry on, and not by a signature.
    pub remote_debits: bool,
    /// What the account is for.
    pub role: Role,
    /// What it can be found by.
    pub name: Name,
}

impl Terms {
    /// Whether an account that an [`Opening`] made can have come to have these terms.
    pub fn fit_an_opening(&self) -> bool {
        self.currency == Currency::FIRST && self.name == Name::None && !self.role.is_hold()
    }

    /// Whether these are the default terms.
    #[inline]
    pub fn is_plain(&self) -> bool {
        matches!(
            self,
            Self {
                currency: Currency::FIRST,
                is_frozen: false,
                is_closed: false,
                remote_debits: false,
                role: Role::Plain,
                name: Name::None
            }
        )
    }
}

/// What an account is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// It pays and is paid.
    #[default]
    Plain,
    /// It is a lane whose batches have these rights.
    Officer(Rights),
    /// It keeps money in escrow, and obeys nobody. A hold with no balance has ended.
    Hold {
        /// The slot of the account, in the same bucket, that the money came from.
        payer_slot: u32,
        /// Whom a capture pays, unless it says otherwise.
        payee: AccountId,
        /// After this time anybody may release the hold.
        expires: Timestamp,
        /// How often it has been adjusted, or captured in part. Each took one of the account's nonces.
        changes: u16,
    },
    /// It has a credit line.
    Borrower {
        /// The money that it has been given on credit.
        lent: Amount,
        /// How much of that it may spend.
        limit: Amount,
    },
    /// It has a ceiling.
    Capped {
        /// No payment takes its balance above this. A return, a release or a binding leg can.
        max: Amount,
    },
    /// The ledger itself [lends](crate::Debts) to it, or once did.
    Debtor {
        /// The money that has been made for it.
        lent: Amount,
        /// How much of that it may spend.
        limit: ShortAmount,
        /// Its ceiling, or [`Self::NO_MAX`].
        max: Amount,
    },
}

impl Role {
    /// The ceiling of a debtor that has none.
    pub const NO_MAX: Amount = Amount(u64::MAX);

    /// Whether this is the role of a hold, ended or not.
    #[inline]
    pub fn is_hold(&self) -> bool {
        matches!(self, Self::Hold { .. })
    }

    /// Whether it is neither an officer's nor a hold's.
    pub fn is_customer(&self) -> bool {
        matches!(
            self,
            Self::Plain | Self::Borrower { .. } | Self::Capped { .. } | Self::Debtor { .. }
        )
    }

    /// What the account's batches may do to the accounts of others.
    pub fn rights(&self) -> Rights {
        if let Self::Officer(rights) = *self { rights } else { Rights::default() }
    }

    /// The money that the account has been given on credit.
    #[inline]
    pub fn lent(&self) -> Amount {
        if let Self::Borrower { lent, .. } | Self::Debtor { lent, .. } = *self {
            lent
        } else {
            Amount::ZERO
        }
    }

    /// The part of that which the ledger has made, beyond the supply.
    pub fn minted(&self) -> Amount {
        if let Self::Debtor { lent, .. } = *self { lent } else { Amount::ZERO }
    }

    /// How far below zero its own payments may take it.
    #[inline]
    pub fn limit(&self) -> Amount {
        match *self {
            Self::Borrower { limit, .. } => limit,
            Self::Debtor { limit, .. } => limit.get(),
            Self::Plain | Self::Officer(_) | Self::Hold { .. } | Self::Capped { .. } => {
                Amount::ZERO
            }
        }
    }

    /// The same role with this ceiling, unless it can have none.
    pub(crate) fn with_max(self, max: Option<Amount>) -> Option<Self> {
        match self {
            Self::Plain | Self::Capped { .. } => {
                Some(max.map_or(Self::Plain, |max| Self::Capped { max }))
            }
            Self::Debtor { lent, limit, .. } => {
                Some(Self::Debtor { lent, limit, max: max.unwrap_or(Self::NO_MAX) })
            }
            Self::Officer(_) | Self::Hold { .. } | Self::Borrower { .. } => None,
        }
    }

    /// The same role with a limit of zero. What is lent stays, and can no longer be spent.
    #[must_use]
    pub fn without_limit(self) -> Self {
        match self {
            Self::Borrower { lent, .. } => Self::Borrower { lent, limit: Amount::ZERO },
            Self::Debtor { lent, max, .. } => {
                Self::Debtor { lent, limit: crate::ShortAmount::ZERO, max }
            }
            Self::Plain | Self::Capped { .. } | Self::Officer(_) | Self::Hold { .. } => self,
        }
    }

    /// The account's ceiling, if it has one.
    #[inline]
    pub fn max(&self) -> Option<Amount> {
        match *self {
            Self::Capped { max } => Some(max),
            Self::Debtor { max, .. } => Some(max).filter(|&max| max != Self::NO_MAX),
            Self::Plain | Self::Officer(_) | Self::Hold { .. } | Self::Borrower { .. } => None,
        }
    }

    /// The part of the credit that is over the limit. The account cannot spend the last so much.
    #[inline]
    pub fn overdue(&self) -> Amount {
        self.lent().saturating_sub(self.limit())
    }
}

/// What the batches of a lane may do to accounts that their signer does not own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rights {
    /// Open accounts.
    pub open: bool,
    /// Freeze and close accounts, and undo either. Change the credit lines of the signer's own.
    pub freeze: bool,
    /// Replace the owner of any account. Whoever has this right can take any money.
    pub recover: bool,
    /// Have the ledger lend to the signer's own accounts. Whoever has this right can make money, once the
    /// operator has [allowed debts](crate::Clause::Debts).
    pub credit: bool,
}

/// What the operator signs to give or end authority: 1 to [`MAX_BATCH`] appointments on one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Appointments(
    #[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")] pub Vec<Appointment>,
);

/// One line of [`Appointments`]. It needs no nonce, because it cannot take effect twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Appointment {
    /// Opens an account that is not plain.
    Open {
        /// Its number and owner.
        opening: Opening,
        /// The only money that it will hold.
        currency: Currency,
        /// What its custodian calls it.
        name: Option<AccountName>,
        /// With any right, the account is an [officer](Role::Officer).
        rights: Rights,
    },
    /// Takes an officer's rights away for good.
    Dismiss(AccountId),
}

impl Appointment {
    /// The lowest level at which every node can read it.
    pub fn level(&self) -> Level {
        let lends = matches!(self, Self::Open { rights, .. } if rights.credit);
        if lends { Level::EXPLICIT } else { Level::BASE }
    }

    /// The account that it is about.
    pub fn account(&self) -> AccountId {
        match *self {
            Self::Open { opening, .. } => opening.account,
            Self::Dismiss(officer) => officer,
        }
    }

    /// The account that it opens and that account's name, if it has one.
    pub fn named(&self) -> Option<(AccountId, AccountName)> {
        let Self::Open { opening, name, .. } = *self else { return None };
        Some((opening.account, name?))
    }
}

formats!(Appointments = "appointments");
