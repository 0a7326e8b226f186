//! Finding the money that payees have spent of the payments that a partial backup has lost.
//!
//! Until it is taken from somebody, the balances add up to more than the supply.

use std::{collections::BTreeMap, fmt::Write};

use anyhow::{Result, ensure};
use kedge_ledger::{Account, AccountId, Amount, Currency, Issue, Terms};

/// What a payee could not give back.
#[derive(Default)]
pub(super) struct Shortfall {
    pub(super) amount: Amount,
    /// Those whose payments it has spent. Their debits are lost, so they may still have the money.
    pub(super) payers: Vec<AccountId>,
}

/// Makes up each shortfall from the `named` accounts, its currency's issuer and its payers, in that
/// order, and lists the advances as CSV.
pub(super) fn advance(
    shortfalls: &BTreeMap<AccountId, Shortfall>,
    named: &[AccountId],
    accounts: &mut BTreeMap<AccountId, Account>,
    currencies: &[Issue],
) -> Result<String> {
    let mut list = "account,lender,amount\n".to_owned();
    for (debtor, Shortfall { amount, payers }) in shortfalls {
        let currency = accounts[debtor].terms.currency;
        let issuer = open_issuer(currency, accounts, currencies);
        let mut lacking = *amount;
        for lender in named.iter().chain(&issuer).chain(payers) {
            let Some(account) = accounts.get_mut(lender) else { continue };
            let part = lacking.min(own_money(account, currency));
            if part != Amount::ZERO {
                account.balance = account.balance.saturating_sub(part);
                lacking = lacking.saturating_sub(part);
                writeln!(list, "{debtor},{lender},{part}")?;
            }
        }
        ensure!(
            lacking == Amount::ZERO,
            "account {debtor} has spent {amount} from payments that are lost, and neither their payers \
             nor the issuer has the last {lacking}. Add --advance-shortfalls, and name an account of \
             that currency that has it with --lender"
        );
    }
    Ok(list)
}

/// What `account` has of `currency`, apart from what is lent to it or held in it.
fn own_money(account: &Account, currency: Currency) -> Amount {
    let Terms { role, .. } = account.terms;
    let has_any = account.terms.currency == currency && !role.is_hold();
    if has_any { account.balance.saturating_sub(role.lent()) } else { Amount::ZERO }
}

/// The issuer of `currency`. If the backup is too old to have it, it is opened with the whole supply.
fn open_issuer(
    currency: Currency,
    accounts: &mut BTreeMap<AccountId, Account>,
    currencies: &[Issue],
) -> Option<AccountId> {
    if currency == Currency::FIRST {
        return Some(AccountId::TREASURY);
    }
    let issue = currencies.iter().find(|it| it.currency == currency)?;
    let found = accounts.get(&issue.issuer.account);
    if found.is_none_or(|it| issue.is_reserved_as(it)) {
        let nonce = found.map(|it| it.nonce).unwrap_or_default();
        let terms = Terms { currency, ..Terms::default() };
        let issuer = Account { nonce, terms, ..Account::new(issue.issuer.owner, Currency::SUPPLY) };
        accounts.insert(issue.issuer.account, issuer);
    }
    Some(issue.issuer.account)
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Opening, PublicKey};

    use super::*;

    fn id(number: u64) -> AccountId {
        AccountId::new(number).unwrap()
    }

    fn having(balance: u64, currency: Currency) -> Account {
        let terms = Terms { currency, ..Terms::default() };
        Account { terms, ..Account::new(PublicKey([0; 32]), Amount(balance)) }
    }

    /// Account 2 has spent 5 that account 1 paid it.
    fn five_short() -> BTreeMap<AccountId, Shortfall> {
        [(id(2), Shortfall { amount: Amount(5), payers: vec![id(1)] })].into()
    }

    #[test]
    fn what_the_issuer_and_the_payer_lack_comes_only_from_an_account_that_is_named() {
        let before = [(0, 1), (1, 2), (2, 0), (3, 2)];
        let before = BTreeMap::from(before.map(|(it, has)| (id(it), having(has, Currency::FIRST))));
        let refusal = advance(&five_short(), &[], &mut before.clone(), &[]).unwrap_err();
        assert!(refusal.to_string().contains("the last 2"), "{refusal}");

        let mut after = before;
        let list = advance(&five_short(), &[id(3)], &mut after, &[]).unwrap();
        assert_eq!(list, "account,lender,amount\n2,3,2\n2,0,1\n2,1,2\n");
        assert!(after.values().all(|it| it.balance == Amount::ZERO));
    }

    #[test]
    fn an_issuer_that_is_newer_than_its_shards_backup_advances_from_the_supply() {
        let (currency, issuer) =
            (Currency(1), Opening { account: id(1), owner: PublicKey([7; 32]) });
        let euros = Issue { currency, code: *b"EUR\0\0\0\0\0", decimals: 2, issuer };
        let mut accounts =
            [(id(2), having(0, currency)), (id(3), having(9, Currency::FIRST))].into();

        let list = advance(&five_short(), &[id(3)], &mut accounts, &[euros]).unwrap();
        assert_eq!(list, "account,lender,amount\n2,1,5\n");
        let left = having(Currency::SUPPLY.0 - 5, currency);
        assert_eq!(accounts[&id(1)], Account { owner: issuer.owner, ..left });
    }
}
