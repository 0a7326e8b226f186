//! Questions about names and holds, which each member derives from its accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::From;
pub use kedge_ledger::Till;
use kedge_ledger::{
    Account, AccountId, AccountName, Amount, BucketId, Currency, Home, OrderId, PublicKey, Rights,
    Role, Timestamp, at_most, formats,
};

use crate::MAX_BULK;

/// A linearizable question for any member of a shard. A limit above [`MAX_BULK`] is lowered to that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Catalog {
    /// These accounts as they stand. Gives [`CatalogReply::Accounts`].
    Accounts(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Naming>),
    /// The holds with these [ids](Hold::id). Gives [`CatalogReply::Holds`].
    Holds(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<OrderId>),
    /// A payer's live holds, by the number of their accounts. Gives [`CatalogReply::Page`].
    HoldsOf {
        /// Whose money is held.
        payer: AccountId,
        /// The account of the last hold on the page before.
        after: Option<AccountId>,
        /// The most holds to give.
        limit: u32,
    },
    /// The shard's live holds that have expired, oldest first. Gives [`CatalogReply::Page`].
    Due {
        /// The asker's time. A hold has expired if its time is before this and the member's own.
        now: Timestamp,
        /// The time and the account of the last hold on the page before.
        after: Option<(Timestamp, AccountId)>,
        /// The most holds to give.
        limit: u32,
    },
    /// The shard's [tills](Till) that have money, by number. Gives [`CatalogReply::Tills`].
    Tills {
        /// The last till on the page before.
        after: Option<AccountId>,
    },
    /// Like [`Accounts`](Self::Accounts), but an account is shown only once its opening is final.
    FinalAccounts(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Naming>),
    /// What these accounts have on credit, and who can have lent to them. Gives [`CatalogReply::Credit`].
    Credit(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<AccountId>),
    /// Who may freeze accounts of this bucket. Gives [`CatalogReply::Officers`].
    Officers(BucketId),
}

/// The answer to a [`Catalog`] question. A [`Home`] says that the bucket lives on another shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CatalogReply {
    /// One for each account, in order, with `None` if it does not exist.
    Accounts(
        #[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Result<Option<Holder>, Home>>,
    ),
    /// One for each hold, in order.
    Holds(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Result<HoldState, Home>>),
    /// Part of a list of live holds.
    Page(HoldPage),
    /// Part of a list of tills, which goes on if this has [`MAX_BULK`].
    Tills(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Holder>),
    /// One for each account, in order. One that does not exist has been lent nothing.
    Credit(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Result<Credit, Home>>),
    /// The owners of the bucket's lanes that may freeze, each with those lanes' rights.
    Officers(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<(PublicKey, Rights)>),
}

/// What an account has on credit, and where the history of its overdrafts is.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credit {
    /// The money that it has been given on credit.
    pub lent: Amount,
    /// The first tills that lend in its bucket and currency, each with its source.
    #[borsh(deserialize_with = "at_most::<{ Credit::MAX_TILLS }, _>")]
    pub tills: Vec<(AccountId, AccountId)>,
}

impl Credit {
    /// The most tills that are listed. With so many, there may be more.
    pub const MAX_TILLS: usize = 64;
}

/// How a caller refers to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, From, BorshSerialize, BorshDeserialize)]
pub enum Naming {
    /// By the ledger's number.
    Number(AccountId),
    /// By its custodian's name.
    Name(AccountName),
}

impl Naming {
    /// The bucket that has the account, if any has.
    pub fn bucket(self) -> BucketId {
        match self {
            Self::Number(id) => id.bucket(),
            Self::Name(name) => name.bucket(),
        }
    }
}

/// An account, and the money that it has in holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    /// Its number.
    pub id: AccountId,
    /// The account. Its balance is what it can spend, and leaves out what is held.
    pub account: Account,
    /// The sum of its live holds.
    pub held: Amount,
}

impl Holder {
    /// The balance as its owner thinks of it: with what is held, and without what is lent.
    pub fn own_balance(&self) -> i128 {
        let (on_hand, lent) = (self.account.balance, self.account.terms.role.lent());
        i128::from(on_hand.0).saturating_add(self.held.0.into()).saturating_sub(lent.0.into())
    }

    /// How far the account may overdraw.
    pub fn limit(&self) -> Amount {
        if let Role::Borrower { limit, .. } = self.account.terms.role {
            limit
        } else {
            Amount::ZERO
        }
    }

    /// What the account can spend.
    pub fn available(&self) -> Amount {
        self.account.balance.saturating_sub(self.account.terms.role.overdue())
    }
}

/// A hold that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// The account that keeps the money, and the nonce that its release will take.
    pub id: OrderId,
    /// Whose money it is.
    pub payer: AccountId,
    /// Whom the money is held for.
    pub payee: AccountId,
    /// The currency of the amount.
    pub currency: Currency,
    /// How much is held.
    pub amount: Amount,
    /// After this time anybody may release the hold.
    pub expires: Timestamp,
}

impl Hold {
    /// The live hold that the account `id` keeps, if it keeps one.
    pub fn kept_by(id: AccountId, account: &Account) -> Option<Self> {
        let Role::Hold { payer_slot, payee, expires } = account.terms.role else { return None };
        (account.balance != Amount::ZERO).then_some(Self {
            id: OrderId { payer: id, nonce: account.nonce },
            payer: id.bucket().account(payer_slot).ok()?,
            payee,
            currency: account.terms.currency,
            amount: account.balance,
            expires,
        })
    }
}

/// What has become of a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldState {
    /// It still holds its money.
    Live(Hold),
    /// It was released. [`Request::Order`](crate::Request::Order) of its id gives the record, and
    /// [`Query::Requests`](crate::Query::Requests) the request, which has a payment if it was a capture.
    Ended,
    /// No hold has had that id.
    Unknown,
}

impl HoldState {
    /// The state of the hold `id`, given the account that it names.
    pub fn of(id: OrderId, account: Option<Account>) -> Self {
        match account.filter(|it| it.terms.role.is_hold()) {
            Some(it) if id.nonce < it.nonce => Self::Ended,
            Some(it) if id.nonce == it.nonce => {
                Hold::kept_by(id.payer, &it).map_or(Self::Unknown, Self::Live)
            }
            _ => Self::Unknown,
        }
    }
}

/// Part of a list of live holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldPage {
    /// In a payer's list, that payer at the same instant, if it exists.
    pub payer: Option<Holder>,
    /// The holds.
    #[borsh(deserialize_with = "at_most::<MAX_BULK, _>")]
    pub holds: Vec<Hold>,
    /// Whether the list goes on.
    pub more: bool,
}

formats!(Catalog = "catalog-question", CatalogReply = "catalog-reply");
