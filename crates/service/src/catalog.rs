//! Questions about names and holds, which each member derives from its accounts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::From;
pub use kedge_ledger::Till;
use kedge_ledger::{
    Account, AccountId, AccountName, Amount, BucketId, Currency, Home, Label, OrderId, PublicKey,
    Rights, Role, Timestamp, at_most, formats,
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
    /// An account's sub-accounts, by label. Gives [`CatalogReply::Children`].
    Children {
        /// Whose they are.
        parent: AccountId,
        /// The last label on the page before.
        after: Option<Label>,
        /// The most accounts to give.
        limit: u32,
    },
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
    /// Part of a list of sub-accounts, which may go on if this is as long as was asked.
    Children(#[borsh(deserialize_with = "at_most::<MAX_BULK, _>")] Vec<Holder>),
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
    /// What to show as lent. A debtor shows at least 1, since no till tells of the loans that it has repaid.
    pub fn lent_to(role: Role) -> Amount {
        role.lent().max(Amount(matches!(role, Role::Debtor { .. }).into()))
    }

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
    /// As a sub-account, by its parent's number. It takes [level 5](kedge_ledger::Level::VERSIONED).
    #[from(skip)]
    ChildOfNumber(AccountId, Label),
    /// The same, by its parent's name.
    #[from(skip)]
    ChildOfName(AccountName, Label),
}

impl Naming {
    /// The account that a caller writes as `17`, `@alice`, `17~promo` or `@alice~promo`.
    pub fn parse(text: &str) -> Option<Self> {
        if let Some((parent, label)) = text.split_once('~') {
            return Self::parse(parent)?.child(label.parse().ok()?);
        }
        match text.strip_prefix('@') {
            Some(name) => AccountName::parse(name).map(Self::Name),
            // A number has one spelling, and Rust's own parser would allow a sign.
            None if text != "0" && text.starts_with(['+', '0']) => None,
            None => text.parse().ok().map(Self::Number),
        }
    }

    /// Whether `text` is meant as a name or a sub-account, and so must be [parsed](Self::parse) and looked up.
    pub fn is_named(text: &str) -> bool {
        text.starts_with('@') || text.contains('~')
    }

    /// The bucket that has the account, if any has.
    pub fn bucket(self) -> BucketId {
        match self {
            Self::Number(id) | Self::ChildOfNumber(id, _) => id.bucket(),
            Self::Name(name) | Self::ChildOfName(name, _) => name.bucket(),
        }
    }

    /// Its sub-account with `label`, unless it is one itself.
    pub fn child(self, label: Label) -> Option<Self> {
        match self {
            Self::Number(id) => Some(Self::ChildOfNumber(id, label)),
            Self::Name(name) => Some(Self::ChildOfName(name, label)),
            Self::ChildOfNumber(..) | Self::ChildOfName(..) => None,
        }
    }

    /// Its parent and its label, if it is given as a sub-account.
    pub fn parent(self) -> Option<(Self, Label)> {
        match self {
            Self::Number(_) | Self::Name(_) => None,
            Self::ChildOfNumber(id, label) => Some((id.into(), label)),
            Self::ChildOfName(name, label) => Some((name.into(), label)),
        }
    }

    /// What to remember its number under, unless it is a number. No caller's name has a zero byte, so
    /// none is the same as a sub-account's.
    pub fn alias(self) -> Option<AccountName> {
        match self {
            Self::Number(_) => None,
            Self::Name(name) => Some(name),
            Self::ChildOfNumber(..) | Self::ChildOfName(..) => {
                let bytes = borsh::to_vec(&(0u8, self)).expect("writing to memory cannot fail");
                Some(AccountName::of(&bytes))
            }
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
        self.account.terms.role.limit()
    }

    /// What the account can spend.
    pub fn available(&self) -> Amount {
        self.account.balance.saturating_sub(self.account.terms.role.overdue())
    }
}

/// A hold that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The account that keeps the money, and the nonce that the hold's first change or its end takes.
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
    /// How often it has been adjusted, or captured in part.
    pub changes: u16,
}

/// The count of changes is written in the top two bytes of the payer's number, which needs only five.
const CHANGES_SHIFT: u32 = 48;

impl BorshSerialize for Hold {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, payer, payee, currency, amount, expires, changes } = *self;
        let payer = payer.get() | u64::from(changes) << CHANGES_SHIFT;
        (id, payer, payee, currency, amount, expires).serialize(writer)
    }
}

impl BorshDeserialize for Hold {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, packed, payee, currency, amount, expires): (_, u64, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let payer =
            AccountId::new(packed & !(u64::MAX << CHANGES_SHIFT)).map_err(io::Error::other)?;
        let changes = (packed >> CHANGES_SHIFT) as u16;
        Ok(Self { id, payer, payee, currency, amount, expires, changes })
    }
}

impl Hold {
    /// The live hold that the account `id` keeps, if it keeps one.
    pub fn kept_by(id: AccountId, account: &Account) -> Option<Self> {
        let Role::Hold { payer_slot, payee, expires, changes } = account.terms.role else {
            return None;
        };
        Some(Self {
            id: account.live_hold(id)?,
            payer: id.bucket().account(payer_slot).ok()?,
            payee,
            currency: account.terms.currency,
            amount: account.balance,
            expires,
            changes,
        })
    }
}

/// What has become of a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldState {
    /// It still holds its money.
    Live(Hold),
    /// It has ended. [`Request::Order`](crate::Request::Order) of its id, and of the nonces after that,
    /// gives the record of each change, and [`Query::Requests`](crate::Query::Requests) its request.
    Ended,
    /// No hold has had that id.
    Unknown,
}

impl HoldState {
    /// The state of the hold `id`, given the account that it names.
    pub fn of(id: OrderId, account: Option<Account>) -> Self {
        let Some(account) = account.filter(|it| it.terms.role.is_hold()) else {
            return Self::Unknown;
        };
        let live = Hold::kept_by(id.payer, &account);
        if id.nonce < live.map_or(account.nonce, |it| it.id.nonce) {
            return Self::Ended;
        }
        live.filter(|it| it.id == id).map_or(Self::Unknown, Self::Live)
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
