//! Opening, changing and reading accounts, and listing the currencies.

use std::{pin::pin, time::Duration};

use axum::{http::StatusCode, response::Response};
use kedge_ledger::{AccountId, AccountName, Amount, Currency, PublicKey, ScopedKey, Terms, Till};
use kedge_service::{Holder, Selection};
use kedge_teller::{Answer, Change, CreditLine, Failure, NewAccount, Task, WaitFor};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    bounded::Metadata,
    fields::{self, Code, Field, Text, Timeout},
    flaws::Flaw,
    parse, respond,
    writes::{result_word, write_request},
};
use crate::{Action, directory::NO_CODE};

/// How the name of a currency's lender begins.
const FLOAT: &str = "float:";
/// How long the name of a float that has probably lent nothing is waited for.
const NAME_PATIENCE: Duration = Duration::from_millis(250);
const PAGE_LINES: u32 = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OpeningRequest {
    name: Text<NewName>,
    currency: Option<Text<Code>>,
    owner: Option<Text<PublicKey>>,
    metadata: Option<Metadata>,
    #[serde(default)]
    wait_for: Text<WaitFor>,
    #[serde(default)]
    timeout_ms: Timeout,
}

/// The name of an account that is to be opened.
struct NewName {
    name: AccountName,
    /// The currency whose overdrafts an account of this name lends.
    float_of: Option<Code>,
}

impl Field for NewName {
    const EXPECTED: &str = AccountName::EXPECTED;

    fn parse(text: &str) -> Option<Self> {
        let float_of = text.strip_prefix(FLOAT).and_then(Code::parse);
        Some(Self { name: AccountName::parse(text)?, float_of })
    }
}

write_request! {
    struct UpdateRequest {
        #[serde(default, deserialize_with = "fields::not_null")]
        frozen: Option<bool>,
        #[serde(default, deserialize_with = "fields::not_null")]
        closed: Option<bool>,
        #[serde(default, deserialize_with = "fields::not_null")]
        owner: Option<Text<PublicKey>>,
        #[serde(default, deserialize_with = "fields::not_null")]
        limit: Option<Text<Amount>>,
    }
}

#[derive(Serialize)]
struct AccountView<'a> {
    id: Text<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
    balance: String,
    held: Text<Amount>,
    limit: Text<Amount>,
    available: Text<Amount>,
    frozen: bool,
    closed: bool,
    owner: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    replayed: Option<bool>,
}

#[derive(Serialize)]
struct CurrencyList<'a> {
    currencies: Vec<CurrencyView<'a>>,
}

#[derive(Serialize)]
struct CurrencyView<'a> {
    code: &'a str,
    decimals: u8,
    issuer: Text<AccountId>,
    is_first: bool,
}

pub(super) async fn open(mut caller: Caller) -> Result<Response, Problem> {
    let OpeningRequest {
        name: Text(NewName { name, float_of }),
        currency,
        owner,
        metadata,
        wait_for,
        timeout_ms,
    } = parse(&caller.body().await?)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    // The answer shows the account, which may be an old one with money in it.
    caller.may(Action::Read)?;
    if caller.permit.accounts.is_some() {
        return Err(Problem::new(Reason::Forbidden, "opening takes a token for all accounts"));
    }
    let (currency, owner) = (caller.currency(currency).await?, owner.map(|it| it.0));
    let Metadata { bytes: metadata, mut flaw } = metadata.unwrap_or_default();
    // A name is taken for good, and a float in another currency could never lend.
    if let Some(code) = float_of {
        let known = caller.currencies_with([Some(Text(code))].into_iter()).await?;
        if known.with_code(code.as_str()) != Some(currency) {
            flaw = Some(Flaw::ForeignFloat);
        }
    }
    if let Some(flaw) = flaw {
        let earlier = caller.named(name).await?.filter(|it| it.account.terms.currency == currency);
        earlier.ok_or_else(|| Problem::malformed(flaw))?;
    }
    let result = caller.run(Task::open(NewAccount { name, currency, owner, metadata })?).await;
    caller.app.metrics.note_writes(result_word(&result), 1);
    let Answer::Changed { holder, replayed } = result? else { unreachable!("it opens an account") };
    let awaits_finality = matches!(caller.wait_for, WaitFor::Final | WaitFor::Settled);
    // Somebody else may have opened it, under a key that this teller cannot follow.
    if replayed && awaits_finality {
        let client = caller.app.client.with_timeout(caller.time_left());
        Box::pin(client.await_final_opening(holder.id)).await.or(Err(Failure::Unknown))?;
    }
    if awaits_finality {
        caller.app.directory.names.insert_final(name, holder.id);
    }
    caller.show_account(&holder, Some(replayed)).await
}

pub(super) async fn update(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = UpdateRequest::read(&mut caller).await?;
    let UpdateRequest { frozen: is_frozen, closed: is_closed, owner, limit, .. } = request;
    let needs = [
        // The answer shows the account.
        (Action::Read, true),
        (Action::Freeze, is_frozen.or(is_closed).is_some()),
        (Action::Rekey, owner.is_some()),
        (Action::Lend, limit.is_some()),
    ];
    needs.into_iter().filter(|it| it.1).try_for_each(|(action, _)| caller.may(action))?;
    let id = ScopedKey { scope: caller.account_in_path().await?, key: keyed.key };
    let lender = match limit {
        Some(_) => timeout(caller.time_left() * 3 / 4, caller.lender_of(id.scope)).await,
        None => Ok(Ok(None)),
    };
    // A resend needs no lender, so the key's outcome comes before one that cannot be read.
    let (lender, setback) = match lender.unwrap_or(Err(Failure::Unavailable(None).into())) {
        Err(problem) if problem.reason.is_transient() => (None, Some(problem)),
        found => (found?, None),
    };
    if is_closed == Some(true) {
        Box::pin(caller.await_closing(id)).await?;
    }
    let limit = limit.map(|Text(amount)| CreditLine { amount, lender });
    let change = Change { is_frozen, is_closed, owner: owner.map(|it| it.0), limit };
    let result = caller.write(id, Ok(Task::update(id.scope, change, keyed)?)).await;
    match result.map_err(|it| setback.filter(|_| it.reason == Reason::CannotFund).unwrap_or(it))? {
        Answer::Changed { holder, replayed } => caller.show_account(&holder, Some(replayed)).await,
        Answer::Transfer(transfer) => caller.show_undone(transfer).await,
        _ => unreachable!("it changes an account"),
    }
}

pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.account_in_path().await?;
    caller.show_account(&caller.holder(id).await?, None).await
}

pub(super) async fn currencies(caller: Caller) -> Result<Response, Problem> {
    let known = caller.app.directory.refresh().await?;
    let named = known.issues.iter().map(|issue| CurrencyView {
        code: issue.code().unwrap_or(NO_CODE),
        decimals: issue.decimals,
        issuer: Text(issue.issuer.account),
        is_first: issue.currency == Currency::FIRST,
    });
    let mut currencies = Vec::from_iter(named);
    currencies.sort_by_key(|currency| !currency.is_first);
    if known.code(Currency::FIRST).is_none() {
        let issuer = Text(AccountId::TREASURY);
        currencies.insert(0, CurrencyView { code: NO_CODE, decimals: 0, issuer, is_first: true });
    }
    Ok(respond(StatusCode::OK, &CurrencyList { currencies }, 256))
}

impl Caller {
    /// Waits until a closing with this key can turn back no payment that was reported as credited.
    async fn await_closing(&self, id: ScopedKey) -> Result<(), Problem> {
        let credits = self.app.directory.await_lost_credits(id.scope);
        if let Ok(Ok(())) = timeout(self.time_left() * 3 / 4, credits).await {
            return Ok(());
        }
        // A resend closes nothing.
        let why = "a closing waits for the credits that a rebuild may have lost";
        let used = self.run(Task::read_key(id, false)).await;
        used.map(drop).map_err(|_| Problem::new(Reason::Unavailable, why))
    }

    pub(super) async fn holder(&self, id: AccountId) -> Result<Holder, Problem> {
        let Answer::Account(holder) = self.run(Task::read_account(id)).await? else {
            unreachable!("an account was asked for")
        };
        Ok(*holder)
    }

    /// The account that lends in `borrower`'s currency, if it exists. The token must cover it.
    async fn lender_of(&self, borrower: AccountId) -> Result<Option<AccountId>, Problem> {
        let Terms { currency, role, .. } = self.holder(borrower).await?.account.terms;
        // A teller that has yet to hear the currency's code would name another lender.
        let known = self.app.directory.currencies(|known| known.has_code_of(currency)).await?;
        let mut lender = known.lender(currency).ok_or(Failure::Unavailable(None))?;
        // A line from before the first currency had its code is repaid to the float that lent it.
        let unnamed = AccountName::of(format!("{FLOAT}{NO_CODE}").as_bytes());
        if currency == Currency::FIRST
            && lender != unnamed
            && role.lent() != Amount::ZERO
            && Box::pin(self.owes_the_older(borrower, unnamed, lender)).await?
        {
            lender = unnamed;
        }
        match self.subject(lender.into()).await {
            Err(problem) if problem.reason == Reason::NoSuchAccount => Ok(None),
            lender => lender.map(Some),
        }
    }

    /// Whether the `older` of two floats has lent the standing line of `borrower`.
    async fn owes_the_older(
        &self,
        borrower: AccountId,
        older: AccountName,
        newer: AccountName,
    ) -> Result<bool, Problem> {
        let mut old_till = pin!(self.till_beside(older, borrower));
        let Some(new_till) = self.till_beside(newer, borrower).await? else {
            return Ok(old_till.await?.is_some());
        };
        // The older name may be on a shard that is down, and the newer till's history may be evicted.
        // Either can show alone that the newer has lent.
        let found = timeout(NAME_PATIENCE.min(self.time_left() / 4), &mut old_till).await;
        if matches!(found, Ok(Ok(None)))
            || self.in_time(self.may_have_paid(new_till, borrower)).await?
        {
            return Ok(false);
        }
        Ok(if let Ok(found) = found { found? } else { old_till.await? }.is_some())
    }

    /// The till of `float` in the bucket of `borrower`.
    async fn till_beside(
        &self,
        float: AccountName,
        borrower: AccountId,
    ) -> Result<Option<AccountId>, Problem> {
        let Some(Holder { id: source, .. }) = self.named(float).await? else { return Ok(None) };
        let till = Till { source, is_for_credit: true }.name_in(borrower.bucket());
        Ok(self.named(till).await?.map(|it| it.id))
    }

    /// It is false only if the whole statement of `till` is kept, and has no line with `borrower`.
    async fn may_have_paid(&self, till: AccountId, borrower: AccountId) -> Result<bool, Problem> {
        let selection = Selection { newest_first: true, ..Selection::default() };
        let mut from = selection.start();
        loop {
            let read = self.app.client.selected_statement(till, selection, from, PAGE_LINES).await;
            let page = match read.map_err(Problem::from) {
                Err(problem) if problem.reason == Reason::NotKept => return Ok(true),
                page => page?,
            };
            let has_paid = page.items.iter().any(|line| line.recorded.record.concerns(borrower));
            if has_paid || !page.more {
                return Ok(has_paid);
            }
            from = page.next;
        }
    }

    async fn named(&self, name: AccountName) -> Result<Option<Holder>, Problem> {
        match self.run(Task::read_account(name)).await {
            Ok(Answer::Account(holder)) => Ok(Some(*holder)),
            Err(problem) if problem.reason != Reason::NoSuchAccount => Err(problem),
            _ => Ok(None),
        }
    }

    async fn show_account(
        &self,
        holder @ &Holder { id, account, held }: &Holder,
        replayed: Option<bool>,
    ) -> Result<Response, Problem> {
        let terms = account.terms;
        let known = self.currencies_for([terms.currency].into_iter()).await?;
        let view = AccountView {
            id: Text(id),
            currency: known.code(terms.currency),
            balance: holder.own_balance().to_string(),
            held: Text(held),
            limit: Text(holder.limit()),
            available: Text(holder.available()),
            frozen: terms.is_frozen,
            closed: terms.is_closed,
            owner: account.owner.to_string(),
            replayed,
        };
        Ok(respond(StatusCode::OK, &view, 256))
    }
}
