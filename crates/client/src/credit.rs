//! What history shows of overdrafts: who lent one, and which past figures have lent money in them.
//!
//! An account records neither. But each loan and each repayment passes through a till in the borrower's
//! bucket, whose statement is short, and is kept for as long as the borrower's own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_api::{Error, Malformed};
use kedge_ledger::{Account, AccountId, Amount, Nonce, Place, Record, Step, Timestamp};
use kedge_service::{
    Catalog, CatalogReply, Credit, Cursor, Line, MAX_PAGE, Recorded, Refusal, Selection,
};
use tokio::time::sleep;

use crate::boxed;
use crate::{
    Client, Cut,
    homes::{Locator, SILENCE},
};

/// The most tills whose statements are read at once.
const TILLS_AT_ONCE: usize = 16;
/// The most payments to a till whose requests are read at once.
const BLOCKS_AT_ONCE: usize = 8;

/// What one till's statement shows of one borrower.
#[derive(Default)]
struct Debt {
    owed: Amount,
    last_dealing: Option<(Timestamp, Place)>,
    /// The borrower's payments that were counted as repayments.
    paid_in: Vec<Recorded>,
}

/// What to call the money that an account had on hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Figure {
    /// All of it was the account's own.
    Balance,
    /// Some of it may have been lent to the account.
    Funds,
}

impl Figure {
    /// That of an account that has `lent` on credit.
    pub fn with_lent(lent: Amount) -> Self {
        if lent == Amount::ZERO { Self::Balance } else { Self::Funds }
    }

    /// The name of its field or column.
    pub fn name(self) -> &'static str {
        match self {
            Self::Balance => "balance",
            Self::Funds => "funds",
        }
    }

    /// `value` as a balance and as funds, of which it is just one.
    pub fn split<T>(self, value: Option<T>) -> (Option<T>, Option<T>) {
        match self {
            Self::Balance => (value, None),
            Self::Funds => (None, value),
        }
    }
}

/// A loan or a repayment is a payment within a bucket, whose next record is a change to the borrower.
fn moves_a_loan(first: &Recorded, next: &Recorded) -> bool {
    let is_next =
        first.block() == next.block() && next.place.index.checked_sub(1) == Some(first.place.index);
    matches!((first.record, next.record), (Record::Paid(it), Record::Changed(_)) if is_next && it.payer.bucket() == it.payee.bucket())
}

impl Client {
    /// What to call the money on `lines` of an account's statement, which have just been read, and the
    /// money that was brought forward to them.
    #[boxed]
    pub async fn figure_on(
        &self,
        account: AccountId,
        selection: Selection,
        lines: &[Line],
    ) -> Result<Figure, Error> {
        let since = lines.iter().map(|it| it.recorded.time).min().or(selection.since);
        self.figure_since(account, since, lines).await
    }

    /// What to call the column of money in a statement that is written out as it is read, and whose next
    /// `lines` these are. It fails if they do not fit the `heading` that is written already.
    #[boxed]
    pub async fn csv_figure(
        &self,
        account: AccountId,
        selection: Selection,
        lines: &[Line],
        heading: Option<Figure>,
    ) -> Result<Figure, Error> {
        let may_be_lent =
            |line: &Line| matches!(line.recorded.record, Record::Changed(_) | Record::Lent(_));
        match heading {
            None => self.figure_since(account, selection.since, lines).await,
            Some(Figure::Balance)
                if lines.iter().any(may_be_lent)
                    && self.figure_on(account, selection, lines).await? == Figure::Funds =>
            {
                let why = "the account has just been given an overdraft; read the statement again";
                Err(Malformed(why.into()).into())
            }
            Some(heading) => Ok(heading),
        }
    }

    /// What to call the money that each account had at `cut`.
    #[boxed]
    pub async fn past_figures(
        &self,
        cut: &Cut,
        accounts: &[AccountId],
    ) -> Result<Vec<Figure>, Error> {
        let have_left = async {
            let (locator, mut have_left) = (Locator::new(&self.access, cut), Vec::new());
            for &id in accounts {
                let (shard, _) = locator.locate(id.bucket()).await.ok()?;
                have_left.push(shard != self.shard_of(id));
            }
            Some(have_left)
        };
        self.figures(accounts, None, have_left).await
    }

    /// The tills that lend in the bucket of `borrower`, each after the account that it lends for.
    #[boxed]
    pub async fn lending_tills(
        &self,
        borrower: AccountId,
    ) -> Result<Vec<(AccountId, Account)>, Error> {
        let mut tills = Vec::new();
        for (till, source) in self.credit_of(&[borrower]).await?.remove(0).tills {
            tills.extend(self.account(till).await?.map(|till| (source, till)));
        }
        Ok(tills)
    }

    /// The accounts that kept history shows `borrower` to owe money, beginning with the one that dealt
    /// with it last. Each comes with its debt, which is counted only until it has reached `enough`.
    #[boxed]
    pub async fn lenders_of(
        &self,
        borrower: AccountId,
        enough: Amount,
    ) -> Result<Vec<(AccountId, Amount)>, Error> {
        let (careful, mut lenders) = (self.corroborating(), Vec::new());
        let tills = self.credit_of(&[borrower]).await?.remove(0).tills;
        // What comes to the borrower through its own till is a repayment of what it has lent.
        for (till, source) in tills.into_iter().filter(|&(_, source)| source != borrower) {
            let mut debt = careful.debt_through(till, (borrower, enough), &[]).await?;
            if debt.owed < enough {
                let strays = careful.strays_among(&debt.paid_in, till).await?;
                if !strays.is_empty() {
                    debt = careful.debt_through(till, (borrower, enough), &strays).await?;
                }
            }
            let Debt { owed, last_dealing, .. } = debt;
            if owed != Amount::ZERO {
                lenders.push((last_dealing, source, owed));
            }
        }
        lenders.sort_unstable();
        Ok(lenders.into_iter().rev().map(|(_, source, owed)| (source, owed)).collect())
    }

    /// What `borrower` owes by the statement of `till`, without the payments that are `strays`.
    async fn debt_through(
        &self,
        till: AccountId,
        (borrower, enough): (AccountId, Amount),
        strays: &[Record],
    ) -> Result<Debt, Error> {
        let (mut net, mut debt) = (0i128, Debt::default());
        let count = |Line { recorded, .. }: &Line| {
            if recorded.record.concerns(borrower) && !strays.contains(&recorded.record) {
                let change = recorded.record.change_to(borrower);
                debt.last_dealing.get_or_insert((recorded.time, recorded.place));
                debt.paid_in.extend((change < 0).then_some(*recorded));
                net = net.saturating_add(change);
                // An older repayment may be of a loan that history does not show.
                debt.owed = debt.owed.max(u64::try_from(net).map(Amount).unwrap_or_default());
            }
            if debt.owed >= enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        match self.search_back(till, Selection::default(), count).await {
            Ok(_) | Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => Ok(debt),
            Err(error) => Err(error),
        }
    }

    /// Those of a borrower's `payments` to `till` that repaid nothing. Anybody can pay a till, and only a
    /// change of limit lowers a loan.
    async fn strays_among(
        &self,
        payments: &[Recorded],
        till: AccountId,
    ) -> Result<Vec<Record>, Error> {
        let sets_limit = |step: &Step| matches!(*step, Step::Limit { till: it, .. } if it == till);
        let judge = |paid: Recorded| async move {
            match self.request_behind(&paid).await {
                Ok(Some(it)) if it.request.steps.iter().any(sets_limit) => Ok(None),
                Ok(_) => Ok(Some(paid.record)),
                Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let judged = stream::iter(payments.to_vec()).map(judge).buffered(BLOCKS_AT_ONCE);
        Ok(judged.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn figure_since(
        &self,
        account: AccountId,
        since: Option<Timestamp>,
        lines: &[Line],
    ) -> Result<Figure, Error> {
        let has_left = || lines.iter().any(|it| it.recorded.shard != self.shard_of(account));
        Ok(self.figures(&[account], since, async { Some(vec![has_left()]) }).await?[0])
    }

    /// The accounts' present homes say what to call their money. While those are silent, the former
    /// homes can for the accounts that `have_left` them since the time in question.
    async fn figures(
        &self,
        accounts: &[AccountId],
        since: Option<Timestamp>,
        have_left: impl Future<Output = Option<Vec<bool>>>,
    ) -> Result<Vec<Figure>, Error> {
        let one_by_one = async {
            sleep(SILENCE).await;
            let left = Vec::from_iter(accounts.iter().copied().zip(have_left.await?));
            if left.iter().all(|it| !it.1) {
                return None;
            }
            let each =
                stream::iter(left).map(|(id, left)| self.figure_at_any_home(id, since, left));
            each.buffered(TILLS_AT_ONCE).try_collect().await.ok()
        };
        tokio::select! {
            found = self.present_figures(accounts, since) => found,
            Some(found) = Box::pin(one_by_one) => Ok(found),
        }
    }

    async fn figure_at_any_home(
        &self,
        account: AccountId,
        since: Option<Timestamp>,
        has_left: bool,
    ) -> Result<Figure, Error> {
        let accounts = [account];
        tokio::select! {
            found = self.present_figures(&accounts, since) => Ok(found?[0]),
            Some(found) = self.figure_before_move(account), if has_left => Ok(found),
            Some(found) = self.figure_of_idle(account), if has_left => Ok(found),
        }
    }

    /// A repayment takes a nonce, so an account that left with none taken still had any loan then.
    async fn figure_of_idle(&self, account: AccountId) -> Option<Figure> {
        let left = self.account_before_move(account).await?;
        (left.nonce == Nonce(0)).then(|| Figure::with_lent(Credit::lent_to(left.terms.role)))
    }

    /// What the former homes of `account` show of all its time there, if they show enough.
    async fn figure_before_move(&self, account: AccountId) -> Option<Figure> {
        let (mut from, mut is_whole) = (Cursor::default(), !self.genesis().is_restored());
        let mut previous = None;
        while from.epoch < self.home_of(account).epoch {
            let page = match self.statement(account, from, MAX_PAGE).await {
                Err(Error::Refused(Refusal::Pruned(kept))) if kept > from => {
                    (from, is_whole) = (kept, false);
                    continue;
                }
                page => page.ok()?,
            };
            for Line { recorded, .. } in page.items {
                if matches!(recorded.record, Record::Lent(_))
                    || previous.replace(recorded).is_some_and(|it| moves_a_loan(&it, &recorded))
                {
                    return Some(Figure::Funds);
                }
            }
            from = page.more.then_some(page.next)?;
        }
        if is_whole {
            return Some(Figure::Balance);
        }
        // A loan from before the first line that is kept was still standing when the account left.
        Some(Figure::with_lent(Credit::lent_to(
            self.account_before_move(account).await?.terms.role,
        )))
    }

    /// An account has had lent money `since` a time if it still has some, or has dealt with a till that
    /// lends.
    async fn present_figures(
        &self,
        accounts: &[AccountId],
        since: Option<Timestamp>,
    ) -> Result<Vec<Figure>, Error> {
        let credits = match self.credit_of(accounts).await {
            // A member that cannot list tills still shows the accounts.
            Err(Error::Malformed(_)) => self.standing_credit_of(accounts).await?,
            credits => credits?,
        };
        let mut debt_free = BTreeMap::from_iter(accounts.iter().copied().zip(credits));
        debt_free.retain(|_, it| it.lent == Amount::ZERO && it.tills.len() < Credit::MAX_TILLS);
        let tills = BTreeSet::from_iter(debt_free.values().flat_map(|it| it.tills.clone()));
        let dealings = stream::iter(tills).map(|till| self.borrowers_from(till, since));
        let borrowers: Vec<_> = dealings.buffer_unordered(TILLS_AT_ONCE).try_collect().await?;
        borrowers.into_iter().flatten().for_each(|borrower| _ = debt_free.remove(&borrower));
        let figure = |id| if debt_free.contains_key(id) { Figure::Balance } else { Figure::Funds };
        Ok(accounts.iter().map(figure).collect())
    }

    /// The accounts that `till` has lent to or been repaid by `since` a time.
    async fn borrowers_from(
        &self,
        (till, source): (AccountId, AccountId),
        since: Option<Timestamp>,
    ) -> Result<BTreeSet<AccountId>, Error> {
        let mut borrowers = BTreeSet::new();
        let note = |line: &Line| {
            if let Record::Paid(it) = line.recorded.record {
                borrowers.extend([it.payer, it.payee].into_iter().filter(|&it| it != source));
            }
            ControlFlow::<()>::Continue(())
        };
        match self.search_back(till, Selection { since, ..Selection::default() }, note).await {
            // The borrowers' lines of that time are gone as well.
            Ok(_) | Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => Ok(borrowers),
            Err(error) => Err(error),
        }
    }

    async fn credit_of(&self, accounts: &[AccountId]) -> Result<Vec<Credit>, Error> {
        let unpack = |reply| if let CatalogReply::Credit(it) = reply { Some(it) } else { None };
        self.ask_homes(accounts, AccountId::bucket, Catalog::Credit, unpack).await
    }

    async fn standing_credit_of(&self, accounts: &[AccountId]) -> Result<Vec<Credit>, Error> {
        let namings = Vec::from_iter(accounts.iter().map(|&it| it.into()));
        let holders = self.holders(&namings).await?.into_iter();
        let lent = holders
            .map(|it| it.map(|it| Credit::lent_to(it.account.terms.role)).unwrap_or_default());
        Ok(lent.map(|lent| Credit { lent, tills: Vec::new() }).collect())
    }
}
