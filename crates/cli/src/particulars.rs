//! All that there is to say of an account, as CSV and as JSON.

use std::fmt::{self, Display};

use kedge_client::Figure;
use kedge_ledger::{Account, AccountId, Amount, Nonce, PublicKey, Rights, Role};
use kedge_service::Holder;
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use crate::currency::Currencies;

/// An account's money on hand, as a field whose name says whether all of it is the account's own.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OnHand {
    Balance(#[serde(with = "As::<DisplayFromStr>")] Amount),
    Funds(#[serde(with = "As::<DisplayFromStr>")] Amount),
}

impl OnHand {
    pub(crate) fn new(figure: Figure, amount: Amount) -> Self {
        match figure {
            Figure::Balance => Self::Balance(amount),
            Figure::Funds => Self::Funds(amount),
        }
    }

    pub(crate) fn amount(self) -> Amount {
        let (Self::Balance(amount) | Self::Funds(amount)) = self;
        amount
    }
}

#[derive(Serialize)]
pub(crate) struct Particulars<'a> {
    account: AccountId,
    /// What it can spend, with the money that it has on credit.
    #[serde(with = "As::<DisplayFromStr>")]
    balance: Amount,
    nonce: Nonce,
    currency: &'a str,
    #[serde(with = "As::<DisplayFromStr>")]
    owner: PublicKey,
    /// The ledger keeps only this hash of a name.
    name_hash: Option<String>,
    frozen: bool,
    closed: bool,
    role: &'static str,
    #[serde(with = "As::<DisplayFromStr>")]
    lent: Amount,
    #[serde(with = "As::<DisplayFromStr>")]
    limit: Amount,
    hold_payer: Option<AccountId>,
    hold_payee: Option<AccountId>,
    hold_expires_us: Option<u64>,
    /// With what is held, and without what is lent, as a teller shows it. A hold itself owns nothing.
    #[serde(with = "As::<DisplayFromStr>")]
    own_balance: i128,
    /// Whose money a till keeps.
    till_of: Option<AccountId>,
    /// A sub-account's parent and label.
    parent: Option<AccountId>,
    label: Option<String>,
    /// Its ceiling.
    #[serde(with = "As::<Option<DisplayFromStr>>")]
    max: Option<Amount>,
    remote_debits: bool,
    /// Whether it is a lane that can have the ledger make money.
    credit: bool,
}

impl<'a> Particulars<'a> {
    pub(crate) const HEADER: &'static str = "account,balance,nonce,currency,owner,name_hash,frozen,\
        closed,role,lent,limit,hold_payer,hold_payee,hold_expires_us,own_balance,till_of,\
        parent,label,max,remote_debits,credit";

    pub(crate) fn new(holder: &Holder, currencies: &'a Currencies) -> Self {
        let (id, account) = (holder.id, &holder.account);
        let Account { owner, balance, nonce, terms } = *account;
        let (parent, label) = account.parent(id).unzip();
        let plain = Self {
            account: id,
            balance,
            nonce,
            currency: currencies.code(terms.currency),
            owner,
            name_hash: terms.name.hashed().map(|name| hex::encode(name.0)),
            frozen: terms.is_frozen,
            closed: terms.is_closed,
            role: "plain",
            lent: Amount::ZERO,
            limit: Amount::ZERO,
            hold_payer: None,
            hold_payee: None,
            hold_expires_us: None,
            own_balance: holder.own_balance(),
            till_of: account.till().map(|till| till.source),
            parent,
            label: label.map(|label| label.to_string()),
            max: terms.role.max(),
            remote_debits: terms.remote_debits,
            credit: terms.role.rights().credit,
        };
        match terms.role {
            Role::Plain if plain.till_of.is_some() => Self { role: "till", ..plain },
            Role::Plain | Role::Capped { .. } => plain,
            Role::Officer(Rights { recover: true, .. }) => {
                Self { role: "recovery_officer", ..plain }
            }
            Role::Officer(_) if account.is_reserved() => Self { role: "reserved_issuer", ..plain },
            Role::Officer(_) => Self { role: "officer", ..plain },
            Role::Borrower { lent, limit } => Self { role: "borrower", lent, limit, ..plain },
            Role::Debtor { lent, limit, .. } => {
                Self { role: "debtor", lent, limit: limit.get(), ..plain }
            }
            Role::Hold { payer_slot, payee, expires, .. } => Self {
                role: "hold",
                hold_payer: id.bucket().account(payer_slot).ok(),
                hold_payee: Some(payee),
                hold_expires_us: Some(expires.0),
                own_balance: 0,
                ..plain
            },
        }
    }
}

/// A line under [`Particulars::HEADER`].
impl Display for Particulars<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fn cell(value: &Option<impl Display>) -> String {
            value.as_ref().map(ToString::to_string).unwrap_or_default()
        }
        let Self { account, balance, nonce, currency, owner, frozen, closed, .. } = self;
        let Self { role, lent, limit, hold_payer, hold_payee, hold_expires_us, .. } = self;
        write!(out, "{account},{balance},{nonce},{currency},{owner},{},", cell(&self.name_hash))?;
        write!(out, "{frozen},{closed},{role},{lent},{limit},")?;
        write!(out, "{},{},{},", cell(hold_payer), cell(hold_payee), cell(hold_expires_us))?;
        write!(out, "{},{},", self.own_balance, cell(&self.till_of))?;
        write!(out, "{},{},", cell(&self.parent), cell(&self.label))?;
        write!(out, "{},{},{}", cell(&self.max), self.remote_debits, self.credit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last three cells of its line, which must be those of its JSON.
    fn last_terms(role: Role, remote_debits: bool) -> String {
        let mut account = Account::new(PublicKey([1; 32]), Amount(5));
        (account.terms.role, account.terms.remote_debits) = (role, remote_debits);
        let holder = Holder { id: AccountId::TREASURY, account, held: Amount::ZERO };
        let currencies = Currencies::default();
        let particulars = Particulars::new(&holder, &currencies);
        let (line, json) = (particulars.to_string(), serde_json::to_value(&particulars).unwrap());
        assert_eq!(line.split(',').count(), Particulars::HEADER.split(',').count());
        let max = json["max"].as_str().unwrap_or_default();
        let terms = format!("{max},{},{}", json["remote_debits"], json["credit"]);
        assert!(line.ends_with(&terms), "{line}");
        terms
    }

    #[test]
    fn an_export_shows_a_ceiling_an_opt_in_and_the_right_to_make_money() {
        assert_eq!(last_terms(Role::Plain, false), ",false,false");
        assert_eq!(last_terms(Role::Capped { max: Amount(777) }, true), "777,true,false");
        let lender = Role::Officer(Rights { credit: true, ..Rights::default() });
        assert_eq!(last_terms(lender, false), ",false,true");
    }
}
