//! Compares the file with the ledger, before anything is sent.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Error};
use kedge_ledger::{AccountId, Amount, Currency, Nonce, PublicKey, Record, Terms};
use kedge_load::{Spool, SpooledRun};
use kedge_service::{Cursor, Holder, Naming, Refusal};

use super::{
    OPENING_BALANCE,
    file::{Customer, Rank, Sorted, new_spool, no_room},
    tills::{Fundings, TillId, find_tills},
};
use crate::{flaws::Flaws, output};

/// How many lines are dealt with together, and how many such chunks at once.
pub(super) const CHUNK_LINES: usize = 8192;
pub(super) const CHUNKS_AT_ONCE: usize = 8;
pub(super) const STATEMENTS_AT_ONCE: usize = 32;
/// An opening balance is nearly always among an account's first lines.
const PAGE_LINES: u32 = 64;

/// A line that is left to do, and its account if that is open and staged.
pub(super) type Pending = (Customer, Option<AccountId>);

/// Whom accounts belong to.
#[derive(Clone, Copy)]
pub(super) struct Owners {
    pub(super) custodian: PublicKey,
    /// Owns an account from its opening until it is funded.
    pub(super) stager: PublicKey,
}

/// The file's lines in one currency.
#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    pub(super) lines: u64,
    pub(super) savings: u128,
    pub(super) debts: u128,
    pub(super) limits: u128,
    /// The lines that are left to do.
    pub(super) pending: u64,
}

#[derive(Default)]
pub(super) struct Survey {
    /// In order of bucket, a chunk in each.
    pub(super) pending: Vec<SpooledRun>,
    /// What each till must hold.
    pub(super) needs: BTreeMap<TillId, u128>,
    pub(super) sums: BTreeMap<Currency, Sums>,
    /// The lines whose accounts are open, and not as they say.
    pub(super) differences: Flaws,
    /// How many open accounts have no statement that goes back to their first balance.
    pub(super) uncompared: u64,
    /// The open accounts whose first balances are yet to be compared with their lines.
    to_compare: Vec<(Customer, Holder)>,
    /// The open accounts that the file names, in order.
    pub(super) listed: Vec<AccountId>,
}

impl Survey {
    pub(super) async fn make(
        client: &Client,
        file: &Sorted,
        owners: Owners,
        flaws: &mut Flaws,
    ) -> Result<Self> {
        let (mut survey, spool) = (Self::default(), new_spool()?);
        let bar = output::progress("lines checked", file.lines);
        let mut lines = Spool::merge_runs::<Rank, Customer>(file.runs.clone())?;
        let chunks = std::iter::from_fn(|| {
            let chunk: Result<Vec<_>, _> =
                lines.by_ref().take(CHUNK_LINES).map(|it| it.map(|it| it.1)).collect();
            chunk.map(|it| (!it.is_empty()).then_some(it)).transpose()
        });
        let look_up = async |chunk: std::io::Result<Vec<Customer>>| {
            let chunk = chunk?;
            let names = Vec::from_iter(chunk.iter().map(|it| Naming::Name(it.name)));
            anyhow::Ok((chunk, client.holders(&names).await?))
        };
        let mut found = stream::iter(chunks).map(look_up).buffered(CHUNKS_AT_ONCE);
        let mut last = None::<Customer>;
        while let Some((chunk, holders)) = found.try_next().await? {
            bar.inc(chunk.len() as u64);
            let mut pending = Vec::new();
            for (customer, holder) in chunk.into_iter().zip(holders) {
                match last.filter(|last| last.name == customer.name) {
                    Some(first) => {
                        flaws.add(customer.line, format!("line {} has the same name", first.line))
                    }
                    None => {
                        last = Some(customer);
                        let is_pending = owners.is_pending(client, &customer, holder).await?;
                        pending.extend(survey.note((customer, is_pending), holder, owners));
                    }
                }
            }
            if !pending.is_empty() {
                survey.pending.push(spool.append(pending.into_iter()).with_context(no_room)?);
            }
            survey.compare_tills(client, owners).await?;
            survey.compare_statements(client).await?;
        }
        survey.listed.sort_unstable();
        Ok(survey)
    }

    fn note(
        &mut self,
        (customer, is_pending): (Customer, bool),
        holder: Option<Holder>,
        owners: Owners,
    ) -> Option<Pending> {
        self.sums.entry(customer.currency).or_default().lines += 1;
        self.listed.extend(holder.map(|it| it.id));
        if let Some(holder) = holder.filter(|_| !is_pending) {
            match owners.difference(&customer, &holder) {
                Some(difference) => self.differences.add(customer.line, difference),
                None => self.to_compare.push((customer, holder)),
            }
            return None;
        }
        self.count(&customer).pending += 1;
        if customer.need() > 0 || holder.is_some() {
            *self.needs.entry(customer.till()).or_default() += customer.need();
        }
        Some((customer, holder.map(|it| it.id)))
    }

    /// Adds a line's money to the totals. A line that differs from its account is in none.
    fn count(&mut self, customer: &Customer) -> &mut Sums {
        let sums = self.sums.entry(customer.currency).or_default();
        sums.savings += u128::from(customer.savings());
        sums.debts += u128::from(customer.debt());
        sums.limits += u128::from(customer.limit);
        sums
    }

    /// Settles the lines that agree with what their till gave, which takes one statement for many.
    async fn compare_tills(&mut self, client: &Client, owners: Owners) -> Result<()> {
        let mut lines = BTreeMap::<_, usize>::new();
        self.to_compare.iter().for_each(|(it, _)| *lines.entry(it.till()).or_default() += 1);
        lines.retain(|_, count| *count > 1);
        let tills = find_tills(client, owners, lines.keys().copied()).await?;
        let read = async |(id, till): (TillId, Holder)| {
            anyhow::Ok((id, Fundings::read(client, till.id).await?))
        };
        let reading = stream::iter(tills).map(read).buffered(STATEMENTS_AT_ONCE);
        let fundings: BTreeMap<_, _> = reading.try_collect().await?;
        for (customer, holder) in std::mem::take(&mut self.to_compare) {
            let given = fundings.get(&customer.till()).and_then(|till| {
                // 249b0461 funded frail names from the other till.
                let has_all = till.is_whole && !customer.is_frail;
                till.balances.get(&holder.id).copied().or(has_all.then_some(0))
            });
            if given == Some(customer.balance.into()) {
                self.count(&customer);
            } else {
                self.to_compare.push((customer, holder));
            }
        }
        Ok(())
    }

    /// Today's balance shows nothing, since use can have brought it to that of an edited line.
    async fn compare_statements(&mut self, client: &Client) -> Result<()> {
        let read = async |(customer, holder): (_, Holder)| {
            // No money leaves an account without a nonce, whatever is left of its statement.
            let has_had_none = holder.account.nonce == Nonce(0) && balance(&holder) == 0;
            let opening = opening_balance(client, holder.id).await?.or(has_had_none.then_some(0));
            anyhow::Ok((customer, holder.id, opening))
        };
        let open = stream::iter(std::mem::take(&mut self.to_compare));
        let mut found = open.map(read).buffered(STATEMENTS_AT_ONCE);
        while let Some((customer @ Customer { line, balance, .. }, id, opening)) =
            found.try_next().await?
        {
            match opening {
                Some(opening) if opening == balance.into() => _ = self.count(&customer),
                Some(opening) => {
                    self.differences.add(line, format!("account {id} began with {opening}"))
                }
                None => {
                    self.uncompared += 1;
                    self.count(&customer);
                }
            }
        }
        Ok(())
    }
}

impl Owners {
    pub(super) fn of(self, customer: &Customer) -> PublicKey {
        customer.owner.unwrap_or(self.custodian)
    }

    /// Whether the line's account is absent, or waits to be funded.
    ///
    /// An owner can give its account back to the stager. But it cannot get rid of its opening balance
    /// without a nonce, and its statement shows where a balance came from.
    pub(super) async fn is_pending(
        self,
        client: &Client,
        customer: &Customer,
        holder: Option<Holder>,
    ) -> Result<bool> {
        let Some(Holder { id, account, .. }) = holder else { return Ok(true) };
        let fresh = Terms {
            currency: customer.currency,
            name: Some(customer.name).into(),
            ..Terms::default()
        };
        Ok((account.owner, account.nonce, account.terms) == (self.stager, Nonce(0), fresh)
            && (account.balance == Amount::ZERO || opening_balance(client, id).await? == Some(0)))
    }

    /// How an account that is not staged differs from its line, apart from its balance.
    pub(super) fn difference(self, customer: &Customer, holder: &Holder) -> Option<String> {
        let Holder { id, account, .. } = holder;
        let limit = account.terms.role.limit();
        Some(if account.terms.currency != customer.currency {
            format!("account {id} has another currency")
        } else if account.owner == self.stager {
            format!(
                "account {id} is the importer's, but is frozen or closed, or may have had its balance"
            )
        } else if account.owner != self.of(customer) {
            format!("account {id} has another owner")
        } else if limit != customer.limit {
            format!("account {id} has the limit {limit}")
        } else {
            return None;
        })
    }
}

/// The balance as its customer sees it.
pub(super) fn balance(Holder { account, held, .. }: &Holder) -> i128 {
    i128::from(account.balance.0) + i128::from(held.0) - i128::from(account.terms.role.lent().0)
}

/// What an import gave `account`, unless its statement cannot show that.
pub(super) async fn opening_balance(client: &Client, account: AccountId) -> Result<Option<i128>> {
    // On a restored ledger, the statement is whole only if it has the account's opening.
    let (mut from, mut is_whole) = (Cursor::default(), !client.genesis().is_restored());
    loop {
        let page = match client.statement(account, from, PAGE_LINES).await {
            Err(Error::Refused(Refusal::Pruned(_))) => return Ok(None),
            page => page?,
        };
        let opening = page.items.iter().find_map(|line| match line.recorded.record {
            Record::Paid(it) if it.reference == OPENING_BALANCE => {
                Some(line.recorded.record.change_to(account))
            }
            _ => None,
        });
        is_whole |= page.items.iter().any(|line| line.recorded.record.opening().is_some());
        if opening.is_some() || !page.more {
            return Ok(opening.or(is_whole.then_some(0)));
        }
        from = page.next;
    }
}
