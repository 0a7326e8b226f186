//! The calls that pay: a transfer, a batch of them, a sweep and an exchange.

use std::{
    borrow::Cow,
    sync::{Arc, atomic::Ordering},
};

use axum::{http::StatusCode, response::Response};
use futures_util::{
    TryFutureExt,
    future::{join_all, try_join_all},
};
use kedge_ledger::{AccountId, Amount, Currency, Key, Leg, Reference, ScopedKey, Timestamp};
use kedge_service::Naming;
use kedge_teller::{
    Answer, Call, Failure, InvalidPayment, Payment, Payout, Task, WaitFor, limits::Limit,
};
use serde::{Deserialize, Serialize, Serializer};

use super::{
    Caller, Problem, Reason,
    bounded::{Head, Metadata},
    fields::{self, Code, Text, Timeout},
    flaws::Flaw,
    lost_names::is_reuse,
    parse, respond,
    verdict::Verdict,
    views::{TRANSFER_BYTES, TransferView},
    writes::{Names, currency_in, result_word, write_request},
};
use crate::directory::Currencies;

/// The most transfers in one call.
pub const MAX_BATCH_TRANSFERS: usize = 1000;

/// A single transfer has its key in a header, and one in a batch takes the batch's wait.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
struct TransferRequest<'a> {
    #[serde(borrow)]
    key: Option<KeyText<'a>>,
    from: Text<Naming>,
    to: Option<Text<Naming>>,
    amount: Option<Text<Amount>>,
    currency: Option<Text<Code>>,
    reference: Option<Text<Reference>>,
    legs: Option<Vec<LegRequest>>,
    metadata: Option<Metadata>,
    deadline: Option<Text<Timestamp>>,
    wait_for: Option<Text<WaitFor>>,
    timeout_ms: Option<Timeout>,
    #[serde(skip)]
    flaw: Option<Flaw>,
}

#[derive(Deserialize)]
struct KeyText<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub(super) struct LegRequest {
    pub(super) to: Text<Naming>,
    amount: Text<Amount>,
    reference: Option<Text<Reference>>,
    #[serde(skip)]
    pub(super) flaw: Option<Flaw>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "TransferRequest<'a>: Deserialize<'de>")]
struct BatchRequest<'a> {
    #[serde(borrow)]
    transfers: Head<TransferRequest<'a>, MAX_BATCH_TRANSFERS>,
    #[serde(default)]
    wait_for: Text<WaitFor>,
    #[serde(default)]
    timeout_ms: Timeout,
}

write_request! {
    struct SweepRequest {
        from: Text<Naming>,
        to: Text<Naming>,
        currency: Option<Text<Code>>,
        reference: Option<Text<Reference>>,
    }
}

write_request! {
    struct ExchangeRequest {
        sell: Side,
        buy: Side,
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
struct Side {
    from: Text<Naming>,
    to: Text<Naming>,
    amount: Text<Amount>,
    currency: Option<Text<Code>>,
    reference: Option<Text<Reference>>,
    #[serde(skip)]
    flaw: Option<Flaw>,
}

fields::note_arrays!(TransferRequest<'de>);
fields::note_arrays!(LegRequest);
fields::note_arrays!(Side);

#[derive(Serialize)]
struct BatchResponse<'a> {
    transfers: Vec<BatchResult<'a>>,
}

struct BatchResult<'a>(Cow<'a, str>, Result<Answer, Problem>, &'a Currencies);

/// A transfer that has been read, with the names and currencies that it was read by.
type Kept = (Box<TransferRequest<'static>>, Names, Arc<Currencies>);

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (id, task, kept) = Box::pin(read_one(&mut caller)).await?;
    let result = caller.write(id, task).await;
    Box::pin(show_one(&caller, id, kept, result)).await
}

async fn read_one(
    caller: &mut Caller,
) -> Result<(ScopedKey, Result<Task, Problem>, Option<Kept>), Problem> {
    let body = caller.body().await?;
    let ((key, flaw), request) = (caller.idempotency_key()?, parse::<TransferRequest>(&body)?);
    if request.key.is_some() {
        return Err(Problem::malformed(
            "a single transfer's key goes only in the header `Idempotency-Key`",
        ));
    }
    caller.wait_for = request.wait_for.unwrap_or_default().0;
    caller.timeout = request.timeout_ms.unwrap_or_default().0;
    caller.flaw = flaw.or(request.flaw());
    let currencies = caller.currencies_with([request.currency].into_iter()).await?;
    request.check_before_names(&currencies)?;
    let names = caller.names(request.accounts()).await;
    let id = ScopedKey { scope: names.subject(caller, request.from.0)?, key };
    let mut task = request.task(id, |to| names.payee(to), &currencies);
    if task.is_err() {
        task = Box::pin(request.resent(caller, id, (&names, &currencies))).await.map_or(task, Ok);
    }
    caller.forget_head();
    Ok((id, task, request.is_needed_later(&names).then(|| (request.keep(), names, currencies))))
}

async fn show_one(
    caller: &Caller,
    id: ScopedKey,
    kept: Option<Kept>,
    mut result: Result<Answer, Problem>,
) -> Result<Response, Problem> {
    if let Some((request, names, currencies)) = kept {
        if is_reuse(&result) && !names.is_empty() && Box::pin(caller.may_have_lost_blocks()).await {
            result = Box::pin(request.reconsider(caller, id, (&names, &currencies))).await;
        }
        result = result.map_err(|problem| problem.among_payees(&names, &request.payees()));
    }
    caller.show_outcome(result?).await
}

pub(super) async fn sweep(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = SweepRequest::read(&mut caller).await?;
    let SweepRequest { from: Text(from), to: Text(to), currency, reference, .. } = request;
    let (currency, names) = (caller.currency(currency).await?, caller.names([from, to]).await);
    let id = ScopedKey { scope: names.subject(&caller, from)?, key: keyed.key };
    let reference = reference.unwrap_or_default().0;
    let make = |names: &Names| {
        let sweep = Task::sweep((id.scope, names.payee(to)?), currency, reference, keyed.clone())?;
        Ok(sweep.assuming_currency(request.currency.is_none()))
    };
    caller.show_outcome(caller.write_to(id, (&names, &[to]), make).await?).await
}

pub(super) async fn exchange(mut caller: Caller) -> Result<Response, Problem> {
    let (ExchangeRequest { sell, buy, .. }, keyed) = ExchangeRequest::read(&mut caller).await?;
    caller.flaw = caller.flaw.or(sell.flaw).or(buy.flaw);
    let currencies = caller.currencies_with([sell.currency, buy.currency].into_iter()).await?;
    let names =
        caller.names_with_parents(vec![sell.from.0, buy.from.0, sell.to.0, buy.to.0], 2).await;
    let id = ScopedKey { scope: names.subject(&caller, sell.from.0)?, key: keyed.key };
    let leg = |Side { from, to, amount, currency, reference, flaw }, names: &Names| {
        let (payer, currency) =
            (names.subject(&caller, from.0)?, currency_in(&currencies, currency)?);
        let leg = LegRequest { to, amount, reference, flaw };
        Ok::<Leg, Problem>(leg.payout_by(payer, |to| names.payee(to))?.paid_by(payer, currency))
    };
    let make = |names: &Names| {
        let buy = leg(buy, names).map_err(|problem| problem.in_leg(1))?;
        let sell = leg(sell, names).map_err(|problem| problem.in_leg(0))?;
        Ok(Task::exchange(sell, buy, keyed.clone())?)
    };
    let parties = [sell.to.0, buy.to.0, buy.from.0];
    caller.show_outcome(caller.write_to(id, (&names, &parties), make).await?).await
}

/// One malformed or forbidden transfer has the whole batch refused. Past that, each has its own result.
pub(super) async fn create_many(mut caller: Caller) -> Result<Response, Problem> {
    let body = caller.body().await?;
    // Parsing what callers keep sending again would take the processors from what was admitted.
    if caller.app.teller.vitals.is_nearly_full.load(Ordering::Relaxed) {
        return Err(Failure::Full(Limit::Open).into());
    }
    let BatchRequest { transfers, wait_for, timeout_ms } = parse(&body)?;
    (caller.wait_for, caller.timeout) = (wait_for.0, timeout_ms.0);
    let Head { items: transfers, count } = transfers;
    if !(1..=MAX_BATCH_TRANSFERS).contains(&count) {
        let detail =
            format!("a batch has 1 to {MAX_BATCH_TRANSFERS} transfers, and this has {count}");
        return Err(Problem::malformed(detail));
    }
    let currencies = caller.currencies_with(transfers.iter().map(|it| it.currency)).await?;
    for (index, request) in transfers.iter().enumerate() {
        request.check_before_names(&currencies).map_err(|problem| problem.at(index))?;
    }
    let names = caller.names_with_parents(payers_and_payees(&transfers), count).await;
    let (mut keys, mut tasks) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let (mut setbacks, mut flawed, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    for (index, mut request) in transfers.into_iter().enumerate() {
        let (text, key) = request.take_batch_key(&caller).map_err(|problem| problem.at(index))?;
        keys.push(text);
        let id = names.subject(&caller, request.from.0).map(|scope| ScopedKey { scope, key });
        let known = id.as_ref().ok().copied();
        if let Some(flaw) = request.flaw() {
            let scope = names.subject(&caller, request.from.0);
            let scope = scope.map_err(|problem| flaw.beside(problem).at(index))?;
            flawed.push((index, ScopedKey { scope, key }, flaw));
        }
        match (id.and_then(|id| request.task(id, |to| names.payee(to), &currencies)), known) {
            (Ok(task), _) => tasks.push(task),
            (Err(it), _) if matches!(it.reason, Reason::Malformed | Reason::Forbidden) => {
                return Err(it.at(index));
            }
            (Err(problem), id) => setbacks.push((index, id, problem)),
        }
        if let Some(id) = known.filter(|_| request.is_needed_later(&names)) {
            kept.push((index, id, request.keep()));
        }
    }

    let excuse = |(index, id, flaw)| caller.excuse(id, flaw).map_err(move |it| it.at(index));
    try_join_all(flawed.into_iter().map(excuse)).await?;

    let call = Call { tasks, wait_for: caller.wait_for, timeout: caller.time_left() };
    let settle = async |(index, id, problem): (usize, Option<ScopedKey>, Problem)| {
        let request = kept.iter().find(|it| it.0 == index).map(|it| &*it.2);
        (index, settle(&caller, (id, request), (&names, &currencies), problem).await)
    };
    let (mut answers, setbacks) =
        tokio::join!(caller.app.teller.call(call), join_all(setbacks.into_iter().map(&settle)));
    // A thousand problems cost more to write than a thousand payments, just when there is least to spare.
    if let Some(limit) = answers.limit_on_all() {
        caller.app.metrics.note_writes(Reason::Overloaded.into(), count);
        return Err(Failure::Full(limit).into());
    }
    caller.follow_buckets(answers.homes()).await?;
    let newest = answers.newest_committee();
    let currencies = caller.known_with(|known| newest.is_none_or(|it| known.can_name(it))).await?;
    let mut next = || match answers.next().expect("each task has its answer") {
        Answer::Unfinished(transfer) => Err(Problem::unfinished(transfer, currencies.clone())),
        Answer::Failed(failure) => Err(failure.into()),
        answer => Ok(answer),
    };
    let mut setbacks = setbacks.into_iter().peekable();
    let result = |index| setbacks.next_if(|it| it.0 == index).map_or_else(&mut next, |it| it.1);
    let mut results = Vec::from_iter((0..count).map(result));
    let currencies = reconsider_all(&caller, kept, (&names, currencies), &mut results).await?;
    let transfers = keys.into_iter().zip(results);
    let transfers = Vec::from_iter(transfers.map(|(key, it)| BatchResult(key, it, &currencies)));
    Ok(show_batch(&caller, transfers))
}

fn payers_and_payees(transfers: &[TransferRequest]) -> Vec<Naming> {
    let payees = transfers.iter().flat_map(|it| it.accounts().skip(1));
    transfers.iter().map(|it| it.from.0).chain(payees).collect()
}

/// The result of a batch's transfer that `problem` has kept from being made.
async fn settle(
    caller: &Caller,
    (id, request): (Option<ScopedKey>, Option<&TransferRequest<'static>>),
    known: (&Names, &Currencies),
    problem: Problem,
) -> Result<Answer, Problem> {
    let Some(id) = id else { return Err(problem) };
    if let Some(request) = request
        && let Some(task) = request.resent(caller, id, known).await
    {
        return caller.run(task).await;
    }
    caller.outcome_despite(id, problem).await
}

fn show_batch(caller: &Caller, transfers: Vec<BatchResult>) -> Response {
    for alike in transfers.chunk_by(|one, next| result_word(&one.1) == result_word(&next.1)) {
        caller.app.metrics.note_writes(result_word(&alike[0].1), alike.len());
    }
    let length_bytes = transfers.len() * TRANSFER_BYTES;
    respond(StatusCode::OK, &BatchResponse { transfers }, length_bytes)
}

/// Has each problem of a `kept` transfer name its leg, and looks again at those that seem to reuse
/// their keys. Gives what shows the results.
async fn reconsider_all(
    caller: &Caller,
    mut kept: Vec<(usize, ScopedKey, Box<TransferRequest<'static>>)>,
    (names, known): (&Names, Arc<Currencies>),
    results: &mut [Result<Answer, Problem>],
) -> Result<Arc<Currencies>, Problem> {
    for (index, _, request) in &kept {
        if let Err(problem) = &mut results[*index] {
            *problem = problem.clone().among_payees(names, &request.payees());
        }
    }
    kept.retain(|it| is_reuse(&results[it.0]));
    if kept.is_empty() || names.is_empty() || !caller.may_have_lost_blocks().await {
        return Ok(known);
    }
    let mut pending = Vec::new();
    for (_, id, request) in &kept {
        pending.push(request.reconsider(caller, *id, (names, &known)));
    }
    for ((index, ..), result) in kept.iter().zip(join_all(pending).await) {
        results[*index] = result;
    }
    caller.known_with(|_| true).await
}

impl LegRequest {
    /// A problem says which of the `legs` it is about.
    pub(super) fn payouts(
        legs: &[Self],
        payer: AccountId,
        number_of: impl Fn(Naming) -> Result<AccountId, Problem>,
    ) -> Result<Vec<Payout>, Problem> {
        let payout = |(position, leg): (usize, &Self)| {
            leg.payout_by(payer, &number_of).map_err(|problem| problem.in_leg(position))
        };
        legs.iter().enumerate().map(payout).collect()
    }

    fn payout_by(
        self,
        payer: AccountId,
        number_of: impl Fn(Naming) -> Result<AccountId, Problem>,
    ) -> Result<Payout, Problem> {
        let (to, reference) = (number_of(self.to.0)?, self.reference.unwrap_or_default().0);
        let payout = Payout { to, amount: self.amount.0, reference };
        InvalidPayment::check_leg(&payout.paid_by(payer, Currency::FIRST))?;
        Ok(payout)
    }
}

impl<'a> TransferRequest<'a> {
    fn take_batch_key(&mut self, caller: &Caller) -> Result<(Cow<'a, str>, Key), Problem> {
        if self.wait_for.is_some() || self.timeout_ms.is_some() {
            return Err(Problem::malformed("`wait_for` and `timeout_ms` go beside `transfers`"));
        }
        let KeyText(text) =
            self.key.take().ok_or_else(|| Problem::malformed("`key` is missing"))?;
        let (key, flaw) = fields::key_of_write(&text, &caller.app.teller)?;
        self.flaw = flaw.or(self.flaw);
        Ok((text, key))
    }

    fn flaw(&self) -> Option<Flaw> {
        let of_legs = || self.legs.iter().flatten().find_map(|leg| leg.flaw);
        self.flaw.or_else(|| self.metadata.as_ref()?.flaw).or_else(of_legs)
    }

    fn accounts(&self) -> impl Iterator<Item = Naming> {
        let payees = self.to.into_iter().chain(self.legs.iter().flatten().map(|leg| leg.to));
        [self.from].into_iter().chain(payees).map(|it| it.0)
    }

    fn payees(&self) -> Vec<Naming> {
        self.accounts().skip(1).collect()
    }

    /// Whether an error may have to be reconsidered for its names, or to say which leg is at fault.
    fn is_needed_later(&self, names: &Names) -> bool {
        !names.is_empty() || self.legs.is_some()
    }

    /// The same without its key, which borrows from the body.
    fn keep(self) -> Box<TransferRequest<'static>> {
        let Self { from, to, amount, currency, reference, legs, metadata, deadline, .. } = self;
        let (key, wait_for, timeout_ms, flaw) = Default::default();
        Box::new(TransferRequest {
            key,
            from,
            to,
            amount,
            currency,
            reference,
            legs,
            metadata,
            deadline,
            wait_for,
            timeout_ms,
            flaw,
        })
    }

    /// Its task, if it is a resend with a name that cannot be read.
    async fn resent(
        &self,
        caller: &Caller,
        id: ScopedKey,
        (names, known): (&Names, &Currencies),
    ) -> Option<Task> {
        let names = caller.recalled_numbers(id, (names, &self.named_payees())).await?;
        self.task(id, |to| names.payee(to), known).ok()
    }

    /// All its payees, if any is given by name.
    fn named_payees(&self) -> Vec<Naming> {
        let has_name = self.accounts().skip(1).any(|it| !matches!(it, Naming::Number(_)));
        self.accounts().skip(1).filter(|_| has_name).collect()
    }

    async fn reconsider(
        &self,
        caller: &Caller,
        id: ScopedKey,
        (names, known): (&Names, &Currencies),
    ) -> Result<Answer, Problem> {
        let make = |names: &Names| self.task(id, |to| names.payee(to), known);
        caller.reconsider_reuse(id, (names, &self.payees()), make).await
    }

    /// Checks a transfer that has names with stand-ins for its accounts, so that a name which is not
    /// found hides no other fault.
    fn check_before_names(&self, known: &Currencies) -> Result<(), Problem> {
        if self.accounts().all(|it| matches!(it, Naming::Number(_))) {
            return Ok(());
        }
        let [scope, other] = [0, 1].map(|it| AccountId::new(it).expect("it is a small number"));
        let stand_in = |to| Ok(if to == self.from.0 { scope } else { other });
        self.task(ScopedKey { scope, key: Key([0; 16]) }, stand_in, known).map(drop)
    }

    fn task(
        &self,
        id: ScopedKey,
        number_of: impl Fn(Naming) -> Result<AccountId, Problem>,
        known: &Currencies,
    ) -> Result<Task, Problem> {
        let &Self { to, amount, currency, reference, ref legs, ref metadata, deadline, .. } = self;
        let ScopedKey { scope: from, key } = id;
        let (currency, deadline) = (currency_in(known, currency)?, deadline.map(|it| it.0));
        let metadata = metadata.clone().unwrap_or_default().bytes;
        let pay = |legs: &[Payout]| {
            let legs = legs.iter().copied();
            let task = Task::pay(Payment { from, key, currency, legs, deadline, metadata })?;
            Ok(task.spelling(&self.named_payees()).assuming_currency(self.currency.is_none()))
        };
        match (to, amount, reference, legs) {
            (Some(to), Some(amount), _, None) => {
                pay(&[LegRequest { to, amount, reference, flaw: None }.payout_by(from, number_of)?])
            }
            (None, None, None, Some(legs)) => pay(&LegRequest::payouts(legs, from, number_of)?),
            _ => Err(Problem::malformed("give `to`, `amount` and any `reference`, or else `legs`")),
        }
    }
}

impl Serialize for BatchResult<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Failed<'a> {
            key: &'a str,
            http_status: u16,
            status: &'a str,
            error: &'a Problem,
        }

        match self {
            Self(key, Ok(Answer::Transfer(transfer)), currencies) => {
                let view = TransferView::new(transfer, currencies);
                view.in_batch(key, Verdict::of(transfer.status)).serialize(serializer)
            }
            Self(key, Err(error), _) => {
                let http_status = error.status.as_u16();
                Failed { key, http_status, status: "error", error }.serialize(serializer)
            }
            _ => unreachable!("a transfer was asked for"),
        }
    }
}
