//! Opening, changing and reading accounts, and listing the currencies.

use axum::{http::StatusCode, response::Response};
use kedge_events::decode_metadata;
use kedge_ledger::{
    AccountId, AccountName, Amount, Currency, Label, LoanShare, PublicKey, ScopedKey,
};
use kedge_service::{Holder, Naming};
use kedge_teller::{
    Answer, Call, Change, CreditLine, Failure, Keyed, NewAccount, Task, Transfer, WaitFor,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    bounded::Metadata,
    fields::{self, Code, Field, Text, Timeout},
    flaws::Flaw,
    parse, respond,
    writes::{GRACE, result_word, write_request},
};
use crate::{
    Action,
    directory::NO_CODE,
    lending::{Lender, Unpayable, choose_lender},
};

/// How the name of a currency's lender begins.
const FLOAT: &str = "float:";
/// How often one call chooses a lender while racing calls keep changing the loan.
const MAX_CHOICES: usize = 16;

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
        wait_for,
        timeout_ms,
    } = parse(&caller.body().await?)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    // The answer shows the account, which may be an old one with money in it.
    caller.may(Action::Read)?;
    if caller.permit.accounts.is_some() {
        return Err(Problem::new(Reason::Forbidden, "opening takes a token for all accounts"));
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
        Some(child) => Task::open_child(child, currency, metadata),
        None => Task::open(NewAccount { name, currency, owner, metadata }),
    };
    let result = caller.run(task?).await;
    caller.app.metrics.note_writes(result_word(&result), 1);
    let Answer::Changed { holder, replayed } = result? else { unreachable!("it opens an account") };
    if replayed {
        Box::pin(caller.ensure_shows(holder.id, &holder.account)).await?;
    }
    let awaits_finality = matches!(caller.wait_for, WaitFor::Final | WaitFor::Settled);
    // Somebody else may have opened it, under a key that this teller cannot follow.
    if replayed && awaits_finality {
        let client = caller.app.client.with_timeout(caller.time_left());
        Box::pin(client.await_final_opening(holder.id)).await.or(Err(Failure::Unknown))?;
    }
    if awaits_finality {
        caller.app.directory.names.insert_final(naming, holder.id);
    }
    caller.show_account(*holder, Some(replayed)).await
}

pub(super) async fn update(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = UpdateRequest::read(&mut caller).await?;
    let UpdateRequest { frozen: is_frozen, closed: is_closed, owner, limit, lender, .. } = request;
    if lender.is_some() && limit.is_none() {
        return Err(Problem::malformed("`lender` goes only with `limit`"));
    }
    let needs = [
        // The answer shows the account.
        (Action::Read, true),
        (Action::Freeze, is_frozen.or(is_closed).is_some()),
        (Action::Rekey, owner.is_some()),
        (Action::Lend, limit.is_some()),
    ];
    needs.into_iter().filter(|it| it.1).try_for_each(|(action, _)| caller.may(action))?;
    let id = ScopedKey { scope: caller.account_in_path().await?, key: keyed.key };
    let named = match lender {
        Some(Text(lender)) => Some(caller.subject(lender).await?),
        None => None,
    };
    let change = Change { is_frozen, is_closed, owner: owner.map(|it| it.0), limit: None };
    let answer = match limit {
        Some(Text(limit)) => Box::pin(caller.set_limit(id, (limit, named), change, keyed)).await?,
        None => caller.write(id, Ok(Task::update(id.scope, change, keyed)?)).await?,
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

fn is_about_lender(problem: &Problem) -> bool {
    matches!(problem.reason, Reason::LenderUnknown | Reason::WrongLender)
}

pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.account_in_path().await?;
    caller.forget_head();
    Box::pin(caller.show_account(caller.customer(id).await?, None)).await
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

    /// Makes `change`, and sets a limit with it. The lender is chosen anew if the loan changes meanwhile.
    async fn set_limit(
        &self,
        id: ScopedKey,
        (amount, named): (Amount, Option<AccountId>),
        change: Change,
        keyed: Keyed,
    ) -> Result<Answer, Problem> {
        let mut choices = 1;
        loop {
            let choice = Box::pin(self.lender_for(id.scope, amount, named));
            let choice = timeout(self.time_left() * 3 / 4, choice).await;
            // A resend needs no lender, so the key's outcome comes before the reason why there is none.
            let (chosen, setback) = match choice.unwrap_or(Err(Failure::Unavailable(None).into())) {
                Err(problem) if problem.reason.is_transient() || is_about_lender(&problem) => {
                    (None, Some(problem))
                }
                found => (found?, None),
            };
            let (lender, share) = chosen.unzip();
            let limit = Some(CreditLine { amount, lender, named, share });
            let task = Task::update(id.scope, Change { limit, ..change }, keyed.clone())?;
            let result = self.write(id, Ok(task)).await;
            let may_choose_again = choices < MAX_CHOICES && !self.time_left().is_zero();
            match result {
                Err(it) if it.reason == Reason::CannotFund => return Err(setback.unwrap_or(it)),
                Err(it) if it.reason == Reason::Unavailable && may_choose_again => choices += 1,
                result => return result,
            }
        }
    }

    /// The account that lends or is repaid when `borrower` gets this `limit`, if it exists, and its
    /// share of the loan. The token must cover it.
    async fn lender_for(
        &self,
        borrower: AccountId,
        limit: Amount,
        named: Option<AccountId>,
    ) -> Result<Option<(AccountId, LoanShare)>, Problem> {
        let borrower = self.holder(borrower).await?;
        let chosen = choose_lender(&self.app.client, &borrower, limit, named).await;
        let (lender, share) = match chosen.or(Err(Failure::Unavailable(None)))? {
            Ok((Lender::Account(id), share)) => (id.into(), share),
            Ok((Lender::Float, share)) => {
                // A teller that has yet to hear the currency's code would name another float.
                let currency = borrower.account.terms.currency;
                let known = self.app.directory.currencies(|it| it.has_code_of(currency)).await?;
                (known.lender(currency).ok_or(Failure::Unavailable(None))?.into(), share)
            }
            Err(why @ Unpayable::LenderUnknown) => {
                return Err(Problem::new(Reason::LenderUnknown, why));
            }
            Err(why @ Unpayable::WrongLender) => {
                return Err(Problem::new(Reason::WrongLender, why));
            }
        };
        match self.subject(lender).await {
            Err(problem) if problem.reason == Reason::NoSuchAccount => Ok(None),
            lender => Ok(Some((lender?, share))),
        }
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
        holder @ &Holder { id, account, held }: &Holder,
        closing: bool,
        replayed: Option<bool>,
    ) -> Result<Response, Problem> {
        let terms = account.terms;
        let known = self.currencies_for([terms.currency].into_iter()).await?;
        let (parent, label) = account.parent(id).unzip();
        let view = AccountView {
            id: Text(id),
            currency: known.code(terms.currency),
            balance: holder.own_balance().to_string(),
            held: Text(held),
            limit: Text(holder.limit()),
            available: Text(holder.available()),
            frozen: terms.is_frozen,
            closed: terms.is_closed,
            closing,
            till_of: account.till().map(|till| Text(till.source)),
            parent: parent.map(Text),
            name: label.map(|label| label.to_string()),
            owner: account.owner.to_string(),
            replayed,
        };
        Ok(respond(StatusCode::OK, &view, 256))
    }
}
