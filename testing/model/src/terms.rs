//! An account's terms, and what can be asked of accounts, in plain numbers.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Spot,
    facts::{Account, Currency, Decline, OrderId, Owner, Standing},
    plain_data,
};

plain_data! {
    /// All that there is to an account.
    #[derive(Copy)]
    pub struct State {
        pub owner: Owner,
        pub terms: Terms,
        pub standing: Standing,
    }

    /// What sets an account apart from a plain one.
    #[derive(Copy, Default)]
    pub struct Terms {
        pub currency: Currency,
        pub is_frozen: bool,
        pub is_closed: bool,
        pub remote_debits: bool,
        pub role: Role,
        pub name: Option<u128>,
        /// A sub-account's parent, and its label.
        pub parent: Option<(Account, [u8; 12])>,
    }

    /// What an account is for.
    #[derive(Copy, Default)]
    pub enum Role {
        #[default]
        Plain,
        Officer(Rights),
        Hold { payer: Account, payee: Account, expires: u64, changes: u16 },
        Borrower { lent: u64, limit: u64 },
        Capped(u64),
        Debtor { lent: u64, limit: u64, max: Option<u64> },
    }

    /// What a lane's batches may do to the accounts of others.
    #[derive(Copy, Default)]
    pub struct Rights {
        pub open: bool,
        pub freeze: bool,
        pub recover: bool,
        pub credit: bool,
    }

    /// A payment that has no nonce yet.
    #[derive(Copy)]
    pub struct Leg {
        pub payer: Account,
        pub payee: Account,
        pub currency: Currency,
        pub amount: u64,
        pub reference: u128,
    }

    /// One part of a request.
    #[derive(Copy)]
    pub enum Step {
        Pay(Leg),
        /// Its amount does not count.
        Sweep(Leg),
        Hold(Leg, u64),
        Release(OrderId),
        Limit { account: Account, till: Account, limit: u64 },
        Rekey(Account, Owner),
        /// A sub-account takes its parent's owner instead.
        Open(Owner, Terms),
        Freeze(Account, bool),
        Close(Account, bool),
        /// With no `amount` it starts from all that the payer has. `less` has a bit for each step.
        Compute { leg: Leg, amount: Option<u64>, is_up_to: bool, less: u64 },
        Check { account: Account, at_least: Option<i64>, at_most: Option<i64> },
        Adjust { hold: OrderId, payer: Account, amount: Option<u64>, expires: Option<u64>, may_grow: bool },
        Capture { hold: OrderId, payer: Account, to: Option<Account>, amount: Option<u64>, reference: u128, keep: bool },
        /// With no account, it is for the one that the request has opened.
        RemoteDebits(Option<Account>, bool),
        Max(Account, Option<u64>),
        Min(Account, u64),
        Force { leg: Leg, less: u64 },
        Convert { account: Account, lender: Account, lent: u64 },
    }

    /// A signed request, and the decline that a feed shows for it, if any.
    #[derive(Default)]
    pub struct Request {
        pub signer: Owner,
        pub scope: Account,
        pub key: u128,
        pub deadline: Option<u64>,
        pub steps: Vec<Step>,
        pub declined: Option<(u8, Decline)>,
        /// The time of its piece, if that is known. Its records can have a later one.
        pub ran_at: Option<u64>,
        /// Whether each of its keys begins as its signer's public key does.
        pub has_signers_keys: bool,
        /// Whether its signer says that its steps in other buckets are meant.
        pub may_travel: bool,
        /// Whether its signer says that its payees take their legs.
        pub assumes_payees: bool,
        /// Whether its signer says that a closing takes the account's limit away.
        pub ends_credit: bool,
    }
}

/// What was signed. A feed does not show terms, so without this every account must stay plain.
#[derive(Default)]
pub struct Signatures {
    /// For each record of a key's use: the requests that could have left it.
    pub requests: BTreeMap<Spot, Vec<Request>>,
    /// The terms with which the operator has had accounts opened.
    pub appointed: BTreeMap<(Account, Owner), Terms>,
    /// The officers that the operator has dismissed.
    pub dismissed: BTreeSet<Account>,
}

impl State {
    /// Whether it keeps money in escrow, or did.
    pub fn is_hold(&self) -> bool {
        matches!(self.terms.role, Role::Hold { .. })
    }

    /// The nonce in the id of its hold, if it keeps one that has not ended.
    pub fn live_nonce(&self) -> Option<u64> {
        let Role::Hold { changes, .. } = self.terms.role else { return None };
        (self.standing.balance > 0).then(|| self.standing.nonce - u64::from(changes))
    }

    /// Its balance without what it has been lent.
    pub fn own_funds(&self) -> i128 {
        i128::from(self.standing.balance) - i128::from(self.credit_line().0)
    }

    /// Whether it accepts a payment in `currency`.
    pub fn takes(&self, currency: Currency) -> bool {
        self.terms.currency == currency && !self.terms.is_closed && !self.is_hold()
    }

    /// Why it does not accept so much, if it does not.
    pub fn refusal(&self, currency: Currency, amount: u64) -> Option<Decline> {
        let after = self.own_funds() + i128::from(amount);
        match self.max() {
            _ if !self.takes(currency) => Some(Decline::NoSuchPayee),
            Some(max) if after > max.into() => Some(Decline::AboveMax),
            _ => None,
        }
    }

    pub(crate) fn max(&self) -> Option<u64> {
        match self.terms.role {
            Role::Capped(max) => Some(max),
            Role::Debtor { max, .. } => max,
            _ => None,
        }
    }

    /// Whether it is neither a lane with rights nor a hold.
    pub(crate) fn is_customer(&self) -> bool {
        !matches!(self.terms.role, Role::Officer(_) | Role::Hold { .. })
    }

    /// Whose money it keeps, if it is a till. Such a name has a tag, and ends with that number.
    pub(crate) fn source_of_till(&self) -> Option<Account> {
        let name = self.terms.name?.to_le_bytes();
        let number = name[11..].iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        (&name[2..10] == b"\0a till\0").then_some(number)
    }

    /// What it has been given on credit, and how much of that it may spend.
    pub fn credit_line(&self) -> (u64, u64) {
        if let Role::Borrower { lent, limit } | Role::Debtor { lent, limit, .. } = self.terms.role {
            (lent, limit)
        } else {
            (0, 0)
        }
    }

    /// Why it cannot pay so much, if it cannot.
    pub fn obstacle(&self, currency: Currency, amount: u64) -> Option<Decline> {
        let (lent, limit) = self.credit_line();
        let least = i128::from(lent.saturating_sub(limit));
        if self.terms.currency != currency {
            Some(Decline::WrongCurrency)
        } else if self.terms.is_frozen {
            Some(Decline::Frozen)
        } else if amount > 0 && i128::from(self.standing.balance) - i128::from(amount) < least {
            Some(Decline::InsufficientFunds)
        } else {
            None
        }
    }
}
