//! Adding up the currencies that totals leave out, which are all but the first.

use std::{collections::BTreeMap, iter::Sum, sync::Arc};

use kedge_ledger::{
    AccountId, Amount, BucketId, BucketSink, BucketSummary, Bundle, Currency, Evidence, Issue,
    Residents, Transfer,
};
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use super::tally::{Credit, Finding, Total};

/// What an audit found of one later currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CurrencyAudit {
    /// Its code.
    pub code: String,
    /// The account that began with all of it.
    pub issuer: AccountId,
    /// All that there is. It is zero until the issuer's account is open.
    #[serde(with = "As::<DisplayFromStr>")]
    pub supply: Amount,
    /// The part of the supply that the issuer does not have.
    #[serde(with = "As::<DisplayFromStr>")]
    pub issued: Amount,
    /// What the ledger has lent beyond the supply.
    #[serde(with = "As::<DisplayFromStr>")]
    pub lent: u128,
    /// The part of that which its debtors have spent or hold, and so owe.
    #[serde(with = "As::<DisplayFromStr>")]
    pub debts: u128,
    /// The sum of its accounts that are on a shard.
    #[serde(with = "As::<DisplayFromStr>")]
    pub balances: u128,
    /// The sum of its undelivered receipts, and of its accounts that are between two shards.
    #[serde(with = "As::<DisplayFromStr>")]
    pub in_flight: u128,
    /// How many accounts that was.
    pub accounts: u64,
    /// How many receipts that was.
    pub receipts: u64,
}

/// Some accounts, added up by currency.
#[derive(Clone, Debug, Default)]
pub(super) struct Purses {
    issues: Arc<[Issue]>,
    totals: BTreeMap<Currency, Total>,
    credit: BTreeMap<Currency, Credit>,
    /// What each issuer that was among them has left.
    unissued: BTreeMap<Currency, Amount>,
}

impl Purses {
    pub(super) fn new(issues: &Arc<[Issue]>) -> Self {
        Self { issues: issues.clone(), ..Self::default() }
    }

    /// The receipts of `bundles`, added up in the same way.
    pub(super) fn of_receipts(bundles: &[Evidence<Bundle>]) -> Self {
        let mut purses = Self::default();
        for transfer in bundles.iter().flat_map(|it| it.claim.transfers()) {
            purses.add(transfer.currency, Total { count: 1, amount: transfer.amount.into() });
        }
        purses
    }

    fn add(&mut self, currency: Currency, total: Total) {
        if currency != Currency::FIRST {
            self.totals.insert(currency, self.total(currency) + total);
        }
    }

    fn add_credit(&mut self, currency: Currency, credit: Credit) {
        let sum = self.credit.entry(currency).or_default();
        *sum = *sum + credit;
    }

    fn total(&self, currency: Currency) -> Total {
        self.totals.get(&currency).copied().unwrap_or_default()
    }
}

impl BucketSink for Purses {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, _: BucketSummary) {
        for (_, account) in accounts.with_terms() {
            self.add(account.terms.currency, Total { count: 1, amount: account.balance.into() });
            self.add_credit(account.terms.currency, Credit::of(&account));
        }
        for issue @ Issue { currency, issuer, .. } in self.issues.iter() {
            let account = accounts.get(issuer.account.slot());
            let is_issuer = |held| issuer.account.bucket() == bucket && held == *currency;
            let account =
                account.filter(|it| is_issuer(it.terms.currency) && !issue.is_reserved_as(it));
            self.unissued.extend(account.map(|it| (*currency, it.balance)));
        }
    }
}

impl Sum for Purses {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut sum, part| {
            part.totals.into_iter().for_each(|(currency, total)| sum.add(currency, total));
            part.credit.into_iter().for_each(|(currency, it)| sum.add_credit(currency, it));
            sum.unissued.extend(part.unissued);
            sum
        })
    }
}

/// Checks that each later currency adds up to its supply, and that there is no money of any other.
pub(super) fn check(
    issues: &[Issue],
    [settled, moving, receipts]: [Purses; 3],
    unsent: &[&Transfer],
    findings: &mut Vec<Finding>,
) -> Vec<CurrencyAudit> {
    let mut all: Purses = [&settled, &moving, &receipts].into_iter().cloned().sum();
    let mut found = Vec::new();
    for issue in issues.iter().filter(|issue| issue.currency != Currency::FIRST) {
        let unissued = all.unissued.get(&issue.currency).copied();
        let supply = unissued.map_or(Amount::ZERO, |_| Currency::SUPPLY);
        let code = issue.code().unwrap_or_default().to_owned();
        let money = all.totals.remove(&issue.currency).unwrap_or_default().amount;
        let own = unsent.iter().filter(|it| it.currency == issue.currency);
        let money = money.saturating_sub(own.map(|it| u128::from(it.amount)).sum());
        let Credit { lent, debts } = all.credit.get(&issue.currency).copied().unwrap_or_default();
        let money = money.saturating_sub(lent);
        if money != supply.into() {
            findings.push(Finding::CurrencySupply(code.clone(), money));
        }
        let [settled, moving, receipts] =
            [&settled, &moving, &receipts].map(|it| it.total(issue.currency));
        found.push(CurrencyAudit {
            code,
            issuer: issue.issuer.account,
            supply,
            issued: supply.saturating_sub(unissued.unwrap_or_default()),
            lent,
            debts,
            balances: settled.amount,
            in_flight: moving.amount + receipts.amount,
            accounts: settled.count + moving.count,
            receipts: receipts.count,
        });
    }
    let strays = all.totals.into_iter().filter(|(_, total)| total.amount > 0);
    findings.extend(strays.map(|(currency, _)| Finding::UnknownCurrency(currency)));
    found
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Account, Opening, PublicKey, Terms, testing::account};

    use super::*;

    const EURO: Currency = Currency(1);
    const ISSUER: u64 = 4096;

    /// What is found in bucket 0 with these euros in its slots, and so many on their way.
    fn audit(listed: bool, slots: &[(u32, u64)], sent: u128) -> (Vec<CurrencyAudit>, Vec<Finding>) {
        let (owner, code) = (PublicKey([1; 32]), *b"EUR\0\0\0\0\0");
        let issuer = Opening { account: account(ISSUER), owner };
        let issues =
            Arc::from_iter(listed.then_some(Issue { currency: EURO, code, decimals: 2, issuer }));
        let (mut accounts, mut findings) = (Residents::default(), Vec::new());
        for &(slot, balance) in slots {
            let terms = Terms { currency: EURO, ..Terms::default() };
            accounts.set(slot, Some(Account { terms, ..Account::new(owner, Amount(balance)) }));
        }
        let [mut settled, moving, mut receipts] = [(); 3].map(|()| Purses::new(&issues));
        settled.take(account(ISSUER).bucket(), &accounts, BucketSummary::empty());
        receipts.add(EURO, Total { count: 1, amount: sent });
        (check(&issues, [settled, moving, receipts], &[], &mut findings), findings)
    }

    #[test]
    fn a_unit_too_many_or_too_few_is_found_and_so_is_money_that_nobody_issued() {
        let slots = [(1, Currency::SUPPLY.0 - 10), (2, 7)];
        let (found, findings) = audit(true, &slots, 3);
        assert_eq!((found[0].issued, found[0].in_flight, findings), (Amount(10), 3, vec![]));
        for sent in [2, 4] {
            assert!(matches!(audit(true, &slots, sent).1[..], [Finding::CurrencySupply(..)]));
        }
        assert_eq!(audit(true, &[(2, 0)], 0).1, []);
        assert!(matches!(audit(true, &[(2, 7)], 0).1[..], [Finding::CurrencySupply(..)]));
        assert_eq!(audit(false, &slots, 3).1, [Finding::UnknownCurrency(EURO)]);
    }
}
