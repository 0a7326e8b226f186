//! Opening, changing and reading accounts, and listing the currencies.

use axum::{http::StatusCode, response::Response};
use kedge_events::decode_metadata;
use kedge_ledger::{
    AccountId, AccountName, Amount, Currency, Label, Level, PublicKey, Role, ScopedKey,
};
use kedge_service::{Holder, Naming};
use kedge_teller::{Answer, Call, Change, Failure, NewAccount, Task, Transfer, WaitFor};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    bounded::Metadata,
    fields::{self, Code, Field, Text, Timeout},
    flaws::Flaw,
    limits::{Floor, is_funded},
    parse, respond,
    writes::{GRACE, result_word, write_request},
};
use crate::{
    Action,
    directory::{Currencies, NO_CODE},
};

/// How the name of a currency's lender begins.
const FLOAT: &str = "float:";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OpeningRequest {
    name: Text<NewName>,
    #[serde(default, deserialize_with = "fields::not_null")]
    parent: Option<Text<Naming>>,
    currency: Option<Text<Code>>,
    owner: Option<Text<PublicKey>>,
    metadata: Option<Metadata>,
    #[serde(default)]
    remote_debits: bool,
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
    /// The same text, if it is short enough for a sub-account.
    label: Result<Label, &'static str>,
}

impl Field for NewName {
    const EXPECTED: &str = AccountName::EXPECTED;

    fn parse(text: &str) -> Option<Self> {
        let float_of = text.strip_prefix(FLOAT).and_then(Code::parse);
        Some(Self { name: AccountName::parse(text)?, float_of, label: text.parse() })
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
        #[serde(default, deserialize_with = "fields::not_null")]
        lender: Option<Text<Naming>>,
        #[serde(default, deserialize_with = "fields::not_null")]
        remote_debits: Option<bool>,
        #[serde(default, deserialize_with = "fields::not_null")]
        max: Option<Option<Text<Amount>>>,
        #[serde(default, deserialize_with = "fields::not_null")]
        min: Option<Text<Floor>>,
        #[serde(default, deserialize_with = "fields::not_null")]
        lent: Option<Text<Amount>>,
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
    /// What another account has lent to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    lent: Option<Text<Amount>>,
    /// The negative of its limit, if the ledger lends that.
    #[serde(skip_serializing_if = "Option::is_none")]
    min: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<Text<Amount>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    remote_debits: bool,
    frozen: bool,
    closed: bool,
    /// Whether it is closed, and an exchange's leg may still arrive.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    closing: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    till_of: Option<Text<AccountId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<Text<AccountId>>,
    /// A sub-account's label. The ledger keeps only a hash of any other name.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    owner: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    replayed: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listing {
    parent: Text<Naming>,
    from: Option<String>,
    limit: Option<u32>,
}

#[derive(Serialize)]
struct AccountList<'a> {
    accounts: Vec<AccountView<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
    more: bool,
}

#[derive(Serialize)]
struct MetadataView {
    id: Text<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<Value>,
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
        name: Text(NewName { name, float_of, label }),
        parent,
        currency,
        owner,
        metadata,
        remote_debits,
        wait_for,
        timeout_ms,
    } = parse(&caller.body().await?)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    // The answer shows the account, which may be an old one with money in it.
    caller.may(Action::Read)?;
    if caller.permit.accounts.is_some() {
        return Err(Problem::new(Reason::Forbidden, "opening takes a token for all accounts"));
    }
    if remote_debits {
        caller.may_open_with_remote_debits(owner.is_some()).await?;
    }
    let child = match parent {
        Some(_) if owner.is_some() => {
            return Err(Problem::malformed(
                "a sub-account has its parent's owner, so leave `owner` out",
            ));
        }
        Some(Text(parent)) => {
            Some((Box::pin(caller.parent(parent)).await?, label.map_err(Problem::malformed)?))
        }
        None => None,
    };
    let naming = child.map_or(name.into(), |(parent, label)| Naming::ChildOfNumber(parent, label));
    let (currency, owner) = (caller.currency(currency).await?, owner.map(|it| it.0));
    let Metadata { bytes: metadata, mut flaw } = metadata.unwrap_or_default();
    // A name is taken for good, and a float in another currency could never lend.
    if let Some(code) = float_of.filter(|_| child.is_none()) {
        let known = caller.currencies_with([Some(Text(code))].into_iter()).await?;
        if known.with_code(code.as_str()) != Some(currency) {
            flaw = Some(Flaw::ForeignFloat);
        }
    }
    if let Some(flaw) = flaw {
        let earlier =
            caller.named(naming).await?.filter(|it| it.account.terms.currency == currency);
        earlier.ok_or_else(|| Problem::malformed(flaw))?;
    }
    let task = match child {
        Some(child) => Task::open_child(child, currency, metadata, remote_debits),
        None => Task::open(NewAccount { name, currency, owner, metadata, remote_debits }),
    };
    let result = caller.run(task?).await;
    caller.app.metrics.note_writes(result_word(&result), 1);
    let Answer::Changed { holder, replayed } = result? else { unreachable!("it opens an account") };
    let holder = if replayed { Box::pin(caller.as_reopened(*holder)).await? } else { *holder };
    let awaits_finality = matches!(caller.wait_for, WaitFor::Final | WaitFor::Settled);
    // Somebody else may have opened it, under a key that this teller cannot follow.
    if replayed && awaits_finality {
        let client = caller.app.client.with_timeout(caller.time_left());
        Box::pin(client.await_final_opening(holder.id)).await.or(Err(Failure::Unknown))?;
    }
    if awaits_finality {
        caller.app.directory.names.insert_final(naming, holder.id);
    }
    caller.show_account(holder, Some(replayed)).await
}

pub(super) async fn update(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = UpdateRequest::read(&mut caller).await?;
    let UpdateRequest { frozen: is_frozen, closed: is_closed, owner, limit, lender, .. } = request;
    let (remote_debits, max) = (request.remote_debits, request.max.map(|it| it.map(|it| it.0)));
    let (debt_limit, lent) = (request.min.map(|Text(Floor(it))| it), request.lent);
    if lender.is_some() != lent.is_some() && (lent.is_some() || limit.is_none()) {
        return Err(Problem::malformed(
            "`lender` goes only with `limit` or `lent`, which needs it",
        ));
    }
    if limit.is_some() && (debt_limit.is_some() || lent.is_some()) {
        return Err(Problem::malformed("`limit` goes with neither `min` nor `lent`"));
    }
    let needs_level_6 =
        remote_debits.is_some() || max.is_some() || debt_limit.is_some() || lent.is_some();
    let needs = [
        // The answer shows the account.
        (Action::Read, true),
        (Action::Freeze, is_frozen.or(is_closed).is_some()),
        (Action::Rekey, owner.is_some()),
        (Action::Lend, limit.is_some() || needs_level_6),
    ];
    needs.into_iter().filter(|it| it.1).try_for_each(|(action, _)| caller.may(action))?;
    let id = ScopedKey { scope: caller.account_in_path().await?, key: keyed.key };
    caller.ensure_new(id)?;
    let named = match lender {
        Some(Text(lender)) => Some(caller.subject(lender).await?),
        None => None,
    };
    if needs_level_6 {
        let what = "any of `min`, `max`, `lent` and `remote_debits`";
        caller.ensure_level(Level::EXPLICIT, what).await?;
    }
    let owner = owner.map(|it| it.0);
    let change =
        Change { is_frozen, is_closed, owner, remote_debits, max, debt_limit, ..Change::default() };
    let answer = match (limit, named.zip(lent)) {
        (Some(Text(it)), _) => Box::pin(caller.set_limit(id, (it, named), change, keyed)).await?,
        (_, Some((lender, Text(lent)))) => {
            Box::pin(caller.convert(id, (lender, lent), change, keyed)).await?
        }
        (None, None) => caller.write(id, Ok(Task::update(id.scope, change, keyed)?)).await?,
    };
    let awaits_finality = matches!(caller.wait_for, WaitFor::Final | WaitFor::Settled);
    match answer {
        Answer::Changed { holder, replayed }
            if is_closed == Some(true) && awaits_finality && holder.account.terms.is_closed =>
        {
            let holder = Box::pin(caller.await_closing(id.scope)).await?;
            caller.show_as(&holder, false, Some(replayed)).await
        }
        Answer::Changed { holder, replayed } => caller.show_account(*holder, Some(replayed)).await,
        Answer::Transfer(transfer) => caller.show_undone(transfer).await,
        _ => unreachable!("it changes an account"),
    }
}

pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.account_in_path().await?;
    caller.forget_head();
    Box::pin(caller.show_account(caller.customer(id).await?, None)).await
}

/// Lists an account's sub-accounts. One that is closed is shown as closing, since nothing is waited for.
pub(super) async fn list(caller: Caller) -> Result<Response, Problem> {
    let Listing { parent: Text(parent), from, limit } = caller.query()?;
    let refusal = |_| Problem::malformed("`from` must be the `next` of an earlier page");
    let after = from.map(|it| it.parse::<Label>()).transpose().map_err(refusal)?;
    let (limit, parent) = (fields::page_limit(limit)?, caller.subject(parent).await?);
    caller.customer(parent).await?;
    caller.ensure_level(Level::EXPLICIT, "a list of sub-accounts").await?;
    let client = caller.app.client.corroborating();
    let mut children = caller.in_time(client.children(parent, after, limit + 1)).await?;
    let more = children.len() > limit as usize;
    children.truncate(limit as usize);
    let last = children.last().and_then(|it| it.account.parent(it.id)).filter(|_| more);
    let hidden = caller.hidden(children.iter().map(|it| it.id).collect()).await?;
    children.retain(|it| !hidden.contains(&it.id));

    let known = caller.currencies_for(children.iter().map(|it| it.account.terms.currency)).await?;
    let view = |it| AccountView::new(it, &known);
    let (accounts, next) = (children.iter().map(view).collect(), last.map(|it| it.1.to_string()));
    Ok(respond(StatusCode::OK, &AccountList { accounts, next, more }, children.len() * 256))
}

/// The metadata is in the block that opened the account, so a read of the balance does not wait for it.
pub(super) async fn metadata(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.account_in_path().await?;
    caller.customer(id).await?;
    let client = caller.app.client.corroborating().wary();
    let opening = caller.in_time(Box::pin(client.opening_of(id))).await.map_err(|problem| {
        let why = "the block that opened this account is no longer kept";
        if problem.reason == Reason::NotKept { Problem::new(Reason::NotKept, why) } else { problem }
    })?;
    let metadata = opening.and_then(|it| decode_metadata(&it.request.metadata));
    Ok(respond(StatusCode::OK, &MetadataView { id: Text(id), metadata }, 256))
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
    async fn may_open_with_remote_debits(&self, has_owner: bool) -> Result<(), Problem> {
        if has_owner {
            return Err(Problem::malformed("only an account's owner can give it `remote_debits`"));
        }
        self.may(Action::Lend)?;
        self.ensure_level(Level::EXPLICIT, "`remote_debits`").await
    }

    /// The number of an account that is to have a sub-account.
    async fn parent(&self, parent: Naming) -> Result<AccountId, Problem> {
        self.ensure_level_for("a sub-account").await?;
        let Holder { id, account, .. } = self.customer(self.subject(parent).await?).await?;
        if account.parent(id).is_some() {
            return Err(Problem::malformed("`parent` is a sub-account, and those do not nest"));
        }
        Ok(id)
    }

    /// The closed account `id`, once no exchange can pay it any more.
    pub(super) async fn await_closing(&self, id: AccountId) -> Result<Holder, Problem> {
        let complete = async {
            self.app.directory.closings.await_complete(id).await;
            self.holder(id).await.ok()
        };
        let why = "the account is closed, but the leg of an exchange that had begun may still arrive; \
                   send the same request with the same key to go on waiting";
        let holder = timeout(self.time_left(), complete).await.ok().flatten();
        holder.ok_or_else(|| Problem::new(Reason::WaitTimedOut, why))
    }

    /// An account that the caller may see, and that is no hold. A hold's money is its payer's, and can be
    /// spent by nobody.
    pub(super) async fn customer(&self, id: AccountId) -> Result<Holder, Problem> {
        let holder = self.holder(id).await?;
        if holder.account.terms.role.is_hold() {
            let why =
                format!("{id} is where holds are kept, and is no account; see /v1/holds/{{id}}");
            return Err(Problem::new(Reason::NoSuchAccount, why));
        }
        self.ensure_shows(id, &holder.account).await?;
        Ok(holder)
    }

    /// Shows the dealer as the payer of an exchange's second leg, which its till has paid.
    pub(super) async fn name_dealer(&self, transfer: &mut Transfer) -> Result<(), Problem> {
        let Some(payer) = transfer.content.as_mut().and_then(|it| it.second_payer()) else {
            return Ok(());
        };
        let read = Call {
            tasks: vec![Task::read_account(*payer)],
            wait_for: self.wait_for,
            timeout: self.time_left().max(GRACE),
        };
        match self.app.teller.call(read).await.next().expect("it has one task") {
            Answer::Account(till) => *payer = till.account.till().map_or(*payer, |it| it.source),
            Answer::Failed(why) if why.is_transient() => {
                let is_read = self.head.method.is_safe();
                return Err(if is_read { why } else { Failure::Unknown }.into());
            }
            // A request that was declined can name any account.
            _ => {}
        }
        Ok(())
    }

    pub(super) async fn holder(&self, id: AccountId) -> Result<Holder, Problem> {
        let Answer::Account(holder) = self.run(Task::read_account(id)).await? else {
            unreachable!("an account was asked for")
        };
        Ok(*holder)
    }

    async fn named(&self, name: Naming) -> Result<Option<Holder>, Problem> {
        match self.run(Task::read_account(name)).await {
            Ok(Answer::Account(holder)) => Ok(Some(*holder)),
            Err(problem) if problem.reason != Reason::NoSuchAccount => Err(problem),
            _ => Ok(None),
        }
    }

    /// A closed account is shown as closing, unless its closing is soon known to be complete.
    async fn show_account(
        &self,
        holder: Holder,
        replayed: Option<bool>,
    ) -> Result<Response, Problem> {
        if !holder.account.terms.is_closed {
            return self.show_as(&holder, false, replayed).await;
        }
        let completes = Box::pin(self.app.directory.closings.completes(holder.id));
        if timeout(self.time_left() * 3 / 4, completes).await == Ok(true)
            // A leg may have arrived meanwhile.
            && let Ok(holder) = self.holder(holder.id).await
        {
            return self.show_as(&holder, false, replayed).await;
        }
        self.show_as(&holder, true, replayed).await
    }

    async fn show_as(
        &self,
        holder: &Holder,
        closing: bool,
        replayed: Option<bool>,
    ) -> Result<Response, Problem> {
        let known = self.currencies_for([holder.account.terms.currency].into_iter()).await?;
        let view = AccountView { closing, replayed, ..AccountView::new(holder, &known) };
        Ok(respond(StatusCode::OK, &view, 256))
    }
}

impl<'a> AccountView<'a> {
    fn new(holder @ &Holder { id, account, held }: &Holder, known: &'a Currencies) -> Self {
        let (terms, (parent, label)) = (account.terms, account.parent(id).unzip());
        Self {
            id: Text(id),
            currency: known.code(terms.currency),
            balance: holder.own_balance().to_string(),
            held: Text(held),
            limit: Text(holder.limit()),
            available: Text(holder.available()),
            lent: is_funded(holder).then_some(Text(terms.role.lent())),
            min: matches!(terms.role, Role::Debtor { .. })
                .then(|| (-i128::from(holder.limit().0)).to_string()),
            max: terms.role.max().map(Text),
            remote_debits: terms.remote_debits,
            frozen: terms.is_frozen,
            closed: terms.is_closed,
            closing: terms.is_closed,
            till_of: account.till().map(|till| Text(till.source)),
            parent: parent.map(Text),
            name: label.map(|label| label.to_string()),
            owner: account.owner.to_string(),
            replayed: None,
        }
    }
}
