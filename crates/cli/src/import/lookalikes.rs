//! New names that may be those of customers who have their balances already.
//!
//! The ledger keeps only a name's hash. So a name that a spreadsheet can have written is held back while
//! an earlier import has given the same balance to an account that the file leaves out, and that is among
//! the name's [`Origins`]. That needs no knowledge of what becomes what. The usual spellings of a whole
//! number are looked up instead, since files of plain numbers often have balances in common.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Error};
use kedge_ledger::{AccountId, AccountName, Amount, Currency, Record};
use kedge_load::SpooledRun;
use kedge_service::{Cursor, Holder, MAX_PAGE, Naming, Refusal};

use super::{
    file::Customer,
    survey::{CHUNKS_AT_ONCE, Owners, Pending, STATEMENTS_AT_ONCE, opening_balance},
    tills::{TillId, find_tills, tills_of},
};
use crate::{
    currency::Currencies,
    flaws::Flaws,
    saved::{KEPT_DIGITS, MAX_WIDTH, Origins, Reading, rounded},
};

/// The most digits that a number with groups is padded to with leading zeros.
const MAX_GROUPED_WIDTH: usize = 15;
/// The most zeros after a decimal point.
const MAX_DECIMALS: usize = 4;
/// With a larger unit, too many numbers round to one name to look them all up.
const MAX_SEARCHED_UNIT: u128 = 1000;
/// How many names have their sources looked up together. Each has up to about a hundred.
const SOURCED_AT_ONCE: usize = 2048;
const ADVICE: &str =
    "Export the names again as text. If this is another customer, add --distinct-names";

/// The check of one file's new names.
pub(super) struct Lookalikes<'a> {
    pub(super) client: &'a Client,
    pub(super) currencies: &'a Currencies,
    pub(super) owners: Owners,
    /// The accounts that the file names, in order.
    pub(super) listed: &'a [AccountId],
    /// Whether the user has said that long numbers which end in zeros are right.
    pub(super) takes_round: bool,
}

/// Some of the accounts that earlier imports have funded.
type Doubt = (Currency, Origins);

/// What earlier imports gave to accounts that the file leaves out.
#[derive(Default)]
struct Unlisted {
    accounts: HashMap<Amount, AccountId>,
    /// Whether pruning or a restore hides some of it.
    is_partial: bool,
}

impl Lookalikes<'_> {
    pub(super) async fn check(&self, pending: &[SpooledRun], flaws: &mut Flaws) -> Result<()> {
        let (mut doubtful, mut is_any_open) = (BTreeSet::new(), false);
        let look_up = async |run| {
            let new = new_customers(run)?;
            anyhow::Ok((self.open_spellings(&new).await?, new))
        };
        let mut chunks = stream::iter(pending).map(look_up).buffered(CHUNKS_AT_ONCE);
        while let Some((found, new)) = chunks.try_next().await? {
            is_any_open |= found.count() > 0;
            flaws.extend(found);
            doubtful.extend(new.iter().filter_map(|it| self.doubt(it)));
            for customer in new.iter().filter(|it| round_unit(it).is_some() && !self.takes_round) {
                let flaw = "a spreadsheet may have rounded this name, since it has only zeros after \
                            its 15th digit. Export the names again as text. If they are right, add \
                            --round-names";
                flaws.add(customer.line, flaw);
            }
        }
        // Doubts about ordinary names would crowd out the lines whose other spelling can be shown.
        doubtful.retain(|&(_, origins)| origins == Origins::Any || !is_any_open);
        if doubtful.is_empty() {
            return Ok(());
        }
        let unlisted = self.unlisted(&doubtful).await?;
        let imported = self.imported(&doubtful).await?;
        let nothing = Unlisted::default();
        for run in pending {
            let mut unmarked = Vec::new();
            for customer in new_customers(run)? {
                let Some(doubt) = self.doubt(&customer) else { continue };
                let unlisted = unlisted.get(&doubt).unwrap_or(&nothing);
                let given = Some(customer.savings()).filter(|&it| it > Amount::ZERO);
                let given = given.unwrap_or(customer.lent());
                let cause = match unlisted.accounts.get(&given) {
                    Some(id) => format!("account {id} began with the same, and is not in the file"),
                    None if unlisted.is_partial => "earlier imports are no longer kept".into(),
                    None => {
                        unmarked.extend(imported.contains(&doubt).then_some(customer));
                        continue;
                    }
                };
                let flaw = format!("a spreadsheet may have changed this name: {cause}. {ADVICE}");
                flaws.add(customer.line, flaw);
            }
            for some in unmarked.chunks(SOURCED_AT_ONCE) {
                flaws.extend(self.open_sources(some).await?);
            }
        }
        Ok(())
    }

    /// Those of the doubts about ordinary names whose currency has had an import.
    async fn imported(&self, doubts: &BTreeSet<Doubt>) -> Result<BTreeSet<Doubt>> {
        let ordinary = doubts.iter().filter(|&&(_, origins)| origins == Origins::Frail);
        let ids = ordinary.flat_map(|&(currency, _)| tills_of(currency)).filter(|it| !it.is_frail);
        let tills = find_tills(self.client, self.owners, ids).await?;
        Ok(tills.keys().map(|it| (it.currency, Origins::Frail)).collect())
    }

    /// Names each of `new` that may have been funded under a frail name, though by no till for those.
    async fn open_sources(&self, new: &[Customer]) -> Result<Flaws> {
        let mut others = Vec::new();
        for customer in new {
            let sources =
                BTreeSet::from_iter(customer.reading.into_iter().flat_map(Reading::sources));
            others.extend(sources.into_iter().map(|text| (customer, text, true)));
        }
        self.open_among(others).await
    }

    /// Where else its money may have gone, under a spelling that cannot be looked up.
    fn doubt(&self, customer: &Customer) -> Option<Doubt> {
        let is_vague = self.takes_round && round_unit(customer) > Some(MAX_SEARCHED_UNIT);
        let origins = if is_vague { Origins::Any } else { customer.origins };
        (customer.need() > 0 && origins != Origins::None).then_some((customer.currency, origins))
    }

    /// Names each of `new` whose number is open in another spelling.
    async fn open_spellings(&self, new: &[Customer]) -> Result<Flaws> {
        let mut others = Vec::new();
        for customer in new {
            let Some((value, width)) = customer.digits else { continue };
            let (width, same) = (usize::from(width), spellings(value).into_iter());
            let own = format!("{value:0width$}");
            others.extend(same.filter(|it| *it != own).map(|text| (customer, text, false)));
            let unit =
                round_unit(customer).filter(|&it| self.takes_round && it <= MAX_SEARCHED_UNIT);
            let whole = unit.into_iter().flat_map(|unit| value - unit / 2..value + unit);
            let twins = rounded(value).chain(whole);
            others.extend(twins.map(|it| (customer, format!("{it:0width$}"), true)));
        }
        self.open_among(others).await
    }

    /// Takes customers, each with another spelling, and whether its account's balance must agree too.
    async fn open_among(&self, others: Vec<(&Customer, String, bool)>) -> Result<Flaws> {
        let names = others.iter().map(|(_, text, _)| AccountName::of(text.as_bytes()));
        let holders = self.client.holders(&Vec::from_iter(names.map(Naming::Name))).await?;
        let mut flaws = Flaws::default();
        for ((customer, text, must_agree), holder) in others.into_iter().zip(holders) {
            let Some(holder) = holder else { continue };
            if !must_agree || self.may_be_account_of(customer, holder.id).await? {
                let cause = "a spreadsheet can turn one name into the other";
                flaws
                    .add(customer.line, format!("`{text}` is open already, and {cause}. {ADVICE}"));
            }
        }
        Ok(flaws)
    }

    /// Any number can follow a round one in sequence, so for one that is not round itself, the
    /// balance must agree too.
    async fn may_be_account_of(&self, customer: &Customer, account: AccountId) -> Result<bool> {
        let is_same = |opening| opening == i128::from(customer.balance);
        Ok(customer.need() > 0
            && self.listed.binary_search(&account).is_err()
            && (round_unit(customer).is_some()
                || opening_balance(self.client, account).await?.is_none_or(is_same)))
    }

    /// Every opening balance and credit line has come out of a till.
    async fn unlisted(&self, doubts: &BTreeSet<Doubt>) -> Result<BTreeMap<Doubt, Unlisted>> {
        let doubts_of = |till: TillId| {
            let origins = till.is_frail.then_some(Origins::Frail).into_iter().chain([Origins::Any]);
            origins.map(move |it| (till.currency, it)).filter(|it| doubts.contains(it))
        };
        let currencies = BTreeSet::from_iter(doubts.iter().map(|&(currency, _)| currency));
        let ids = currencies.iter().copied().flat_map(tills_of);
        let ids = ids.filter(|&it| doubts_of(it).next().is_some());
        let tills = find_tills(self.client, self.owners, ids).await?;
        let read =
            async |(id, till): (TillId, Holder)| anyhow::Ok((id, self.given_by(till.id).await?));
        let mut reading = stream::iter(tills).map(read).buffered(STATEMENTS_AT_ONCE);
        let mut all = BTreeMap::<_, Unlisted>::new();
        while let Some((id, given)) = reading.try_next().await? {
            for doubt in doubts_of(id) {
                let unlisted = all.entry(doubt).or_default();
                unlisted.accounts.extend(&given.accounts);
                unlisted.is_partial |= given.is_partial;
            }
        }
        Ok(all)
    }

    async fn given_by(&self, till: AccountId) -> Result<Unlisted> {
        let (mut from, mut given) = (Cursor::default(), Unlisted::default());
        given.is_partial = true;
        loop {
            let page = match self.client.statement(till, from, MAX_PAGE).await {
                Err(Error::Refused(Refusal::Pruned(_))) => {
                    return Ok(Unlisted { is_partial: true, ..given });
                }
                page => page?,
            };
            for record in page.items.iter().map(|line| line.recorded.record) {
                given.is_partial &= record.opening().is_none();
                if let Record::Paid(it) = record
                    && ![till, self.currencies.issuer(it.currency)].contains(&it.payee)
                    && self.listed.binary_search(&it.payee).is_err()
                {
                    given.accounts.insert(it.amount, it.payee);
                }
            }
            if !page.more {
                return Ok(given);
            }
            from = page.next;
        }
    }
}

fn new_customers(run: &SpooledRun) -> Result<Vec<Customer>> {
    let lines: Vec<Pending> = run.read().collect::<Result<_, _>>()?;
    Ok(lines.into_iter().filter(|(_, account)| account.is_none()).map(|(it, _)| it).collect())
}

/// The unit of the last digit that a spreadsheet keeps, if the name has only zeros after that.
fn round_unit(customer: &Customer) -> Option<u128> {
    let (value, _) = customer.digits?;
    let unit = 10u128.pow(value.checked_ilog10()?.checked_sub(KEPT_DIGITS)? + 1);
    value.is_multiple_of(unit).then_some(unit)
}

/// The ways to write `value` with the characters of a name.
fn spellings(value: u128) -> BTreeSet<String> {
    let plain = value.to_string();
    let padded =
        |most: usize| (plain.len()..=most.max(plain.len())).map(|width| format!("{value:0width$}"));
    let mut all = BTreeSet::from_iter(padded(MAX_WIDTH));
    for mut digits in padded(MAX_GROUPED_WIDTH) {
        (1..digits.len().saturating_sub(2)).rev().step_by(3).for_each(|at| digits.insert(at, '.'));
        all.insert(digits);
    }
    all.extend((0..=MAX_DECIMALS).map(|zeros| format!("{value}.{}", "0".repeat(zeros))));
    for zeros in 1..=plain.len() - plain.trim_end_matches('0').len().max(1) {
        let head = &plain[..plain.len() - zeros];
        for mark in ['e', 'E'] {
            all.extend([format!("{head}{mark}{zeros}"), format!("{head}{mark}{zeros:02}")]);
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_looked_up_with_both_zeros_and_groups() {
        let all = spellings(12_345_678);
        assert!(["12.345.678", "012.345.678", "0.012.345.678"].iter().all(|&it| all.contains(it)));
    }
}
