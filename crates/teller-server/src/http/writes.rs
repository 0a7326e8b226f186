//! What every write shares: its key, its wait, the accounts that it names, and its answer.

use std::{slice, sync::Arc, time::Duration};

use axum::{http::StatusCode, response::Response};
use futures_util::FutureExt;
use kedge_ledger::{AccountId, AccountName, Currency, Key, ScopedKey};
use kedge_service::Naming;
use kedge_teller::{Answer, Call, Content, Failure, Kind, Status, Task, Transfer, WaitFor};
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    fields::{self, Code, Text},
    flaws::Flaw,
    parents::Parents,
    respond,
    verdict::Verdict,
    views::{TRANSFER_BYTES, TransferView, status_word},
};
use crate::{Action, directory::Currencies};

/// How long a call whose time is up still waits for what its answer needs.
pub(super) const GRACE: Duration = Duration::from_millis(250);

/// Declares the body of a write, with the fields that they all have. Serde cannot both flatten a
/// struct and refuse unknown fields.
macro_rules! write_request {
    (struct $name:ident { $($(#[$attribute:meta])* $field:ident: $type:ty,)* }) => {
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct $name {
            $($(#[$attribute])* $field: $type,)*
            metadata: Option<super::bounded::Metadata>,
            deadline: Option<super::fields::Text<kedge_ledger::Timestamp>>,
            #[serde(default)]
            wait_for: super::fields::Text<kedge_teller::WaitFor>,
            #[serde(default)]
            timeout_ms: super::fields::Timeout,
        }

        impl $name {
            /// Reads the body, which may be empty, and the key. The caller takes on the body's wait.
            async fn read(caller: &mut Caller) -> Result<(Self, kedge_teller::Keyed), Problem> {
                let body = caller.body().await?;
                let (key, flaw) = caller.idempotency_key()?;
                let mut this: Self = super::parse(if body.is_empty() { b"{}" } else { &body })?;
                (caller.wait_for, caller.timeout) = (this.wait_for.0, this.timeout_ms.0);
                let metadata = this.metadata.take().unwrap_or_default();
                caller.flaw = flaw.or(metadata.flaw);
                let deadline = this.deadline.map(|it| it.0);
                Ok((this, kedge_teller::Keyed { key, deadline, metadata: metadata.bytes }))
            }
        }
    };
}
pub(super) use write_request;

/// What came of looking up the names in a call.
#[derive(Clone, Default)]
pub(super) struct Names(FxHashMap<AccountName, Result<AccountId, Failure>>, pub(super) Parents);

impl Names {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn set(&mut self, account: Naming, found: Result<AccountId, Failure>) {
        self.0.extend(account.alias().map(|name| (name, found)));
    }

    pub(super) fn number(&self, account: Naming) -> Result<AccountId, Failure> {
        match account {
            Naming::Number(id) => Ok(id),
            named => self.0[&named.alias().expect("it is no number")],
        }
    }

    /// An account that the caller acts on or reads.
    pub(super) fn subject(&self, caller: &Caller, account: Naming) -> Result<AccountId, Problem> {
        let id = self.number(account).map_err(|failure| caller.conceal(failure.into()))?;
        if !caller.permit.covers(id) && !self.1.cover(id)? {
            return Err(Problem::uncovered());
        }
        Ok(id)
    }

    pub(super) fn payee(&self, account: Naming) -> Result<AccountId, Problem> {
        self.number(account).map_err(|failure| match (failure, account) {
            (Failure::NoSuchName, name) => Problem::unknown_payee(name),
            _ => failure.into(),
        })
    }
}

impl Caller {
    pub(super) fn may(&self, action: Action) -> Result<(), Problem> {
        if self.permit.actions.contains(&action) { Ok(()) } else { Err(Problem::lacks(action)) }
    }

    /// A token for some accounts is not told what exists beyond them.
    pub(super) fn conceal(&self, problem: Problem) -> Problem {
        let is_limited = self.permit.accounts.is_some();
        if is_limited && !problem.reason.is_transient() { Problem::uncovered() } else { problem }
    }

    /// Looks up the names among `accounts` that are not remembered, all in one call.
    /// The token is asked to cover the first, so that may need its parent.
    pub(super) async fn names(&self, accounts: impl IntoIterator<Item = Naming>) -> Names {
        if self.permit.accounts.is_none() {
            return self.numbers(accounts).await;
        }
        Box::pin(self.names_with_parents(Vec::from_iter(accounts), 1)).await
    }

    pub(super) async fn numbers(&self, accounts: impl IntoIterator<Item = Naming>) -> Names {
        let (cache, mut names, mut unknown) =
            (&self.app.directory.names, Names::default(), Vec::new());
        for account in accounts {
            let Some(name) = account.alias() else { continue };
            names.0.entry(name).or_insert_with(|| {
                cache.get(&name).ok_or_else(|| {
                    unknown.push(account);
                    Failure::NoSuchName
                })
            });
        }
        if unknown.iter().any(|it| it.parent().is_some()) {
            Box::pin(self.spare_old_nodes(&mut unknown, &mut names)).await;
        }
        if unknown.is_empty() {
            return names;
        }
        // A name on a shard that is down must leave the rest of a batch some time.
        let (tasks, timeout) =
            (unknown.iter().copied().map(Task::read_account), self.time_left() / 2);
        let call = Call { tasks: tasks.collect(), wait_for: WaitFor::Acknowledged, timeout };
        for (account, answer) in unknown.into_iter().zip(self.app.teller.call(call).await) {
            let found = match answer {
                Answer::Account(holder) => Ok(holder.id),
                Answer::Failed(failure) => Err(failure),
                _ => unreachable!("an account was asked for"),
            };
            names.set(account, found.inspect(|&id| cache.insert(account, id)));
        }
        names
    }

    /// An account that the caller acts on or reads.
    pub(super) async fn subject(&self, account: Naming) -> Result<AccountId, Problem> {
        Box::pin(self.names([account])).await.subject(self, account)
    }

    /// The account in the path.
    pub(super) async fn account_in_path(&mut self) -> Result<AccountId, Problem> {
        let Text(account) = self.id_in_path::<Text<Naming>>()?;
        self.subject(account).await
    }

    pub(super) fn idempotency_key(&self) -> Result<(Key, Option<Flaw>), Problem> {
        let mut values = self.head.headers.get_all("idempotency-key").iter();
        let (Some(value), None) = (values.next(), values.next()) else {
            let detail = "send one header `Idempotency-Key`, with a value that names this request";
            return Err(Problem::malformed(detail));
        };
        let text = str::from_utf8(value.as_bytes());
        let text = text.map_err(|_| Problem::malformed("a key must be UTF-8"))?;
        fields::key_of_write(text, &self.app.teller)
    }

    /// The currencies, with those that have these `codes` if the ledger has them.
    pub(super) async fn currencies_with(
        &self,
        codes: impl Iterator<Item = Option<Text<Code>>> + Clone,
    ) -> Result<Arc<Currencies>, Problem> {
        let enough =
            |known: &Currencies| codes.clone().all(|code| currency_in(known, code).is_ok());
        self.in_time(self.app.directory.currencies(enough)).await
    }

    pub(super) async fn currency(&self, code: Option<Text<Code>>) -> Result<Currency, Problem> {
        currency_in(&*self.currencies_with([code].into_iter()).await?, code)
    }

    /// The currencies, with a code for each of those `shown`.
    pub(super) async fn currencies_for(
        &self,
        shown: impl Iterator<Item = Currency> + Clone,
    ) -> Result<Arc<Currencies>, Problem> {
        Box::pin(self.known_for(shown, &[])).await
    }

    /// The same, for an answer that also has the ids of `transfers`.
    pub(super) async fn known_for(
        &self,
        shown: impl Iterator<Item = Currency> + Clone,
        transfers: &[Transfer],
    ) -> Result<Arc<Currencies>, Problem> {
        let home = |it: &Transfer| (it.block.shard, it.id.payer().bucket());
        self.follow_buckets(Vec::from_iter(transfers.iter().map(home))).await?;
        let entries = transfers.iter().flat_map(|it| &it.content);
        let entries = entries.filter(|it| it.kind() == Some(Kind::Entry));
        let stays = Vec::from_iter(entries.flat_map(Content::stays));
        for stay in stays {
            if self.in_time(self.app.directory.as_of(stay)).await.is_err() {
                return Err(self.roster_unread());
            }
        }
        // A currency that the newest roster lacks does not exist, so it is not waited for.
        let can_show = |known: &Currencies| shown.clone().all(|it| known.can_show(it));
        let is_read = self.app.directory.currencies(can_show).await.is_ok();
        self.known_with(|known| {
            (is_read || can_show(known)) && transfers.iter().all(|it| known.can_name(it.block))
        })
        .await
    }

    pub(super) async fn known_with(
        &self,
        enough: impl Fn(&Currencies) -> bool + Copy,
    ) -> Result<Arc<Currencies>, Problem> {
        let directory = &self.app.directory;
        if !directory.has_roster() {
            // An outcome is worth more than its currency's code.
            _ = Box::pin(tokio::time::timeout(self.time_left(), directory.await_first_roster()))
                .await;
        }
        let found = self.in_time(directory.currencies(enough)).await;
        found.ok().filter(|it| enough(it)).ok_or_else(|| self.roster_unread())
    }

    fn roster_unread(&self) -> Problem {
        let reason = if self.head.method.is_safe() { Reason::Unavailable } else { Reason::Unknown };
        Problem::new(reason, "the ledger's roster cannot be read just now")
    }

    pub(super) fn time_left(&self) -> Duration {
        self.timeout.saturating_sub(self.began.elapsed())
    }

    /// Gives a `read` up once the call's time is over.
    pub(super) fn in_time<T, E: Into<Problem>>(
        &self,
        read: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, Problem>> {
        let mut read = Box::pin(read);
        async move {
            // Most need no wait, and then no clock or timer either.
            if let Some(result) = read.as_mut().now_or_never() {
                return result.map_err(Into::into);
            }
            let result = Box::pin(timeout(self.time_left().max(GRACE), read)).await;
            result.or(Err(Failure::Unavailable(None)))?.map_err(Into::into)
        }
    }

    pub(super) fn run(&self, task: Task) -> impl Future<Output = Result<Answer, Problem>> {
        let tasks = vec![task];
        async move {
            let call = Call { tasks, wait_for: self.wait_for, timeout: self.time_left() };
            let rare = match self.app.teller.call(call).await.next().expect("it has one task") {
                Answer::Unfinished(transfer) => self.unfinished(transfer).boxed(),
                Answer::Failed(failure) => return Err(failure.into()),
                Answer::Transfer(mut it)
                    if it.content.as_ref().and_then(Content::kind).is_some() =>
                {
                    async { self.name_dealer(&mut it).await.map(|()| Answer::Transfer(it)) }.boxed()
                }
                answer => return Ok(answer),
            };
            rare.await
        }
    }

    async fn unfinished(&self, mut transfer: Transfer) -> Result<Answer, Problem> {
        // The outcome so far is worth more than the reason why its leg cannot be read.
        _ = self.check_refund(&mut transfer).await;
        self.name_dealer(&mut transfer).await?;
        let currencies =
            self.known_for(currencies_of(&transfer), slice::from_ref(&transfer)).await?;
        Err(Problem::unfinished(transfer, currencies))
    }

    /// Makes a write, if a task could be `made` of it.
    pub(super) async fn write(
        &self,
        id: ScopedKey,
        made: Result<Task, Problem>,
    ) -> Result<Answer, Problem> {
        if self.app.teller.old_keys.is_some() {
            Box::pin(self.heed_restore(id, made.as_ref().ok())).await?;
        }
        if let Some(flaw) = self.flaw {
            Box::pin(self.excuse(id, flaw)).await?;
        }
        let result = match made {
            Ok(task) => self.run(task).await,
            Err(problem) if is_about_request(&problem) => return Err(problem),
            Err(problem) => Box::pin(self.outcome_despite(id, problem)).await,
        };
        self.app.metrics.note_writes(result_word(&result), 1);
        result
    }

    /// The answer to a write that `problem` with a name keeps from being made. The key's outcome comes
    /// before that problem.
    pub(super) async fn outcome_despite(
        &self,
        id: ScopedKey,
        problem: Problem,
    ) -> Result<Answer, Problem> {
        let transfer = match self.run(Task::recall(id)).await {
            Err(unused) if unused.reason == Reason::NotFound => return Err(problem),
            used => transfer_in(used?),
        };
        if transfer.status == Status::Cancelled {
            return Ok(Answer::Transfer(transfer));
        }
        // If a name is unknown even now, it was when the key was used, unless its opening is lost.
        if let Some(name) = problem.unknown_name()
            && self.names([name]).await.number(name) == Err(Failure::NoSuchName)
        {
            return Err(Failure::KeyReused.into());
        }
        let currencies =
            self.known_for(currencies_of(&transfer), slice::from_ref(&transfer)).await?;
        Err(Problem::uncompared(transfer, currencies))
    }

    /// Shows a transfer that was read, or whose key was to be cancelled.
    pub(super) async fn show(&self, answer: Answer) -> Result<Response, Problem> {
        let mut transfer = transfer_in(answer);
        match self.check_refund(&mut transfer).await {
            // A cancellation gives its key's outcome, whichever other shard is down.
            Err(problem) if problem.reason.is_transient() && !self.head.method.is_safe() => {}
            checked => checked?,
        }
        self.show_with(StatusCode::OK, &transfer).await
    }

    /// Shows the outcome of a write.
    pub(super) async fn show_outcome(&self, answer: Answer) -> Result<Response, Problem> {
        let transfer = transfer_in(answer);
        let verdict = Verdict::of(transfer.status);
        let Verdict::Conflict(reason, detail) = verdict else {
            return self.show_with(verdict.http_status(), &transfer).await;
        };
        let known = self.known_for(currencies_of(&transfer), slice::from_ref(&transfer)).await?;
        Err(Problem::new(reason, detail).with_transfer(transfer, known))
    }

    /// Shows a write whose success is no transfer, and which has had none.
    pub(super) async fn show_undone(&self, transfer: Transfer) -> Result<Response, Problem> {
        if Verdict::of(transfer.status) == Verdict::Success {
            // The key's request did something, and not what this call asks for.
            return Err(Failure::KeyReused.into());
        }
        self.show_outcome(Answer::Transfer(transfer)).await
    }

    async fn show_with(
        &self,
        status: StatusCode,
        transfer: &Transfer,
    ) -> Result<Response, Problem> {
        let currencies = self.known_for(currencies_of(transfer), slice::from_ref(transfer)).await?;
        Ok(respond(status, &TransferView::new(transfer, &currencies), TRANSFER_BYTES))
    }
}

pub(super) fn currency_in(
    known: &Currencies,
    code: Option<Text<Code>>,
) -> Result<Currency, Problem> {
    let Some(Text(code)) = code else { return Ok(Currency::FIRST) };
    known.with_code(code.as_str()).ok_or_else(|| {
        Problem::malformed(format!(
            "there is no currency {}; /v1/currencies lists them",
            code.as_str()
        ))
    })
}

/// Whether no attempt with this request and token can ever have used a key.
pub(super) fn is_about_request(problem: &Problem) -> bool {
    problem.reason != Reason::NoSuchPayee && !problem.reason.is_transient()
}

pub(super) fn transfer_in(answer: Answer) -> Transfer {
    let Answer::Transfer(transfer) = answer else { unreachable!("a transfer was asked for") };
    transfer
}

pub(super) fn currencies_of(transfer: &Transfer) -> impl Iterator<Item = Currency> + Clone + use<> {
    let content = transfer.content.as_ref();
    let mut all =
        content.into_iter().flat_map(|it| it.currency().into_iter().chain(it.currencies()));
    let first = all.next();
    // Nearly every transfer has one currency, and then needs no allocation.
    first.into_iter().chain(Vec::from_iter(all.filter(|&it| Some(it) != first)))
}

pub(super) fn result_word(result: &Result<Answer, Problem>) -> &'static str {
    match result {
        Ok(Answer::Transfer(transfer)) => status_word(transfer.status),
        Ok(_) => status_word(Status::Done),
        Err(problem) => problem.reason.into(),
    }
}
