//! The calls that use a key: a transfer, a batch of them, and a cancellation.

use std::{borrow::Cow, sync::atomic::Ordering};

use axum::{http::StatusCode, response::Response};
use kedge_ledger::{AccountId, Amount, Key, Reference, ScopedKey, Timestamp};
use kedge_teller::{
    Answer, Call, Failure, Payment, Payout, Status, Task, Transfer, WaitFor, limits::Limit,
};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;

use super::{
    App, Caller, Problem, Reason,
    fields::{self, Text, Timeout},
    parse, respond,
    views::{TRANSFER_BYTES, TransferView, status_word},
};

/// The most transfers in one call.
pub const MAX_BATCH_TRANSFERS: usize = 1000;

/// A single transfer has its key in a header, and one in a batch takes the batch's wait.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferRequest<'a> {
    #[serde(borrow)]
    key: Option<KeyText<'a>>,
    from: Text<AccountId>,
    to: Option<Text<AccountId>>,
    amount: Option<Text<Amount>>,
    reference: Option<Text<Reference>>,
    legs: Option<Vec<LegRequest>>,
    metadata: Option<Value>,
    deadline: Option<Text<Timestamp>>,
    wait_for: Option<Text<WaitFor>>,
    timeout_ms: Option<Timeout>,
}

#[derive(Deserialize)]
struct KeyText<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LegRequest {
    to: Text<AccountId>,
    amount: Text<Amount>,
    reference: Option<Text<Reference>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchRequest<'a> {
    #[serde(borrow)]
    transfers: Vec<TransferRequest<'a>>,
    #[serde(default)]
    wait_for: Text<WaitFor>,
    #[serde(default)]
    timeout_ms: Timeout,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Wait {
    wait_for: Text<WaitFor>,
    timeout_ms: Timeout,
}

#[derive(Serialize)]
struct BatchResponse<'a> {
    transfers: Vec<BatchResult<'a>>,
}

struct BatchResult<'a>(Cow<'a, str>, Result<Transfer, Problem>);

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let body = caller.body().await?;
    let (key, request) = (caller.idempotency_key()?, parse::<TransferRequest>(&body)?);
    if request.key.is_some() {
        return Err(Problem::malformed(
            "a single transfer's key goes only in the header `Idempotency-Key`",
        ));
    }
    let wait = Wait {
        wait_for: request.wait_for.unwrap_or_default(),
        timeout_ms: request.timeout_ms.unwrap_or_default(),
    };
    let task = request.into_task(&caller, key)?;
    // These hold on to the connection's buffer, and the wait can be long.
    drop((body, caller.head));
    let transfer = caller.app.write(task, wait).await?;
    let is_declined = matches!(transfer.status, Status::Declined { .. });
    let status = if is_declined { StatusCode::PAYMENT_REQUIRED } else { StatusCode::OK };
    Ok(respond(status, &TransferView::new(&transfer), TRANSFER_BYTES))
}

pub(super) async fn cancel(mut caller: Caller) -> Result<Response, Problem> {
    let (body, id) = (caller.body().await?, caller.scoped_key().await?);
    let wait = if body.is_empty() { Wait::default() } else { parse(&body)? };
    let transfer = caller.app.write(Task::cancel(id), wait).await?;
    Ok(respond(StatusCode::OK, &TransferView::new(&transfer), TRANSFER_BYTES))
}

/// One malformed or forbidden transfer has the whole batch refused. Past that, each has its own result.
pub(super) async fn create_many(mut caller: Caller) -> Result<Response, Problem> {
    let body = caller.body().await?;
    // Parsing what callers keep sending again would take the processors from what was admitted.
    if caller.app.teller.vitals.is_nearly_full.load(Ordering::Relaxed) {
        return Err(Failure::Full(Limit::Open).into());
    }
    let BatchRequest { transfers, wait_for, timeout_ms } = parse(&body)?;
    let count = transfers.len();
    if !(1..=MAX_BATCH_TRANSFERS).contains(&count) {
        let detail =
            format!("a batch has 1 to {MAX_BATCH_TRANSFERS} transfers, and this has {count}");
        return Err(Problem::malformed(detail));
    }
    let (mut keys, mut tasks) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (index, mut request) in transfers.into_iter().enumerate() {
        let (text, key) = request.take_batch_key().map_err(|problem| problem.at(index))?;
        keys.push(text);
        tasks.push(request.into_task(&caller, key).map_err(|problem| problem.at(index))?);
    }

    let call = Call { tasks, wait_for: wait_for.0, timeout: timeout_ms.0 };
    let answers = caller.app.teller.call(call).await;
    // A thousand problems cost more to write than a thousand payments, just when there is least to spare.
    if let Some(limit) = answers.limit_on_all() {
        caller.app.metrics.note_writes(Reason::Overloaded.into(), count);
        return Err(Failure::Full(limit).into());
    }
    let answers = keys.into_iter().zip(answers);
    let transfers = Vec::from_iter(answers.map(|(key, it)| BatchResult(key, transfer_in(it))));
    for alike in transfers.chunk_by(|one, next| result_word(&one.1) == result_word(&next.1)) {
        caller.app.metrics.note_writes(result_word(&alike[0].1), alike.len());
    }
    Ok(respond(StatusCode::OK, &BatchResponse { transfers }, count * TRANSFER_BYTES))
}

pub(super) fn transfer_in(answer: Answer) -> Result<Transfer, Problem> {
    match answer {
        Answer::Transfer(transfer) => Ok(transfer),
        Answer::Unfinished(transfer) => Err(Problem::unfinished(transfer)),
        Answer::Failed(failure) => Err(failure.into()),
        Answer::Account(_) => unreachable!("no account was asked for"),
    }
}

fn result_word(result: &Result<Transfer, Problem>) -> &'static str {
    result.as_ref().map_or_else(|problem| problem.reason.into(), |it| status_word(it.status))
}

impl App {
    async fn write(&self, task: Task, wait: Wait) -> Result<Transfer, Problem> {
        let call =
            Call { tasks: vec![task], wait_for: wait.wait_for.0, timeout: wait.timeout_ms.0 };
        let result = transfer_in(self.teller.call(call).await.next().expect("it has one task"));
        self.metrics.note_writes(result_word(&result), 1);
        result
    }
}

impl Caller {
    /// The account and the key in the path.
    pub(super) async fn scoped_key(&mut self) -> Result<ScopedKey, Problem> {
        let (Text(scope), key) = self.path::<(Text<AccountId>, String)>().await?;
        self.may_use(scope)?;
        Ok(ScopedKey { scope, key: fields::key(&key)? })
    }

    fn idempotency_key(&self) -> Result<Key, Problem> {
        let mut values = self.head.headers.get_all("idempotency-key").iter();
        let (Some(value), None) = (values.next(), values.next()) else {
            let detail = "send one header `Idempotency-Key`, with a value that names this payment";
            return Err(Problem::malformed(detail));
        };
        let text = str::from_utf8(value.as_bytes());
        fields::key(text.map_err(|_| Problem::malformed("a key must be UTF-8"))?)
    }
}

impl<'a> TransferRequest<'a> {
    fn take_batch_key(&mut self) -> Result<(Cow<'a, str>, Key), Problem> {
        if self.wait_for.is_some() || self.timeout_ms.is_some() {
            return Err(Problem::malformed("`wait_for` and `timeout_ms` go beside `transfers`"));
        }
        let KeyText(text) =
            self.key.take().ok_or_else(|| Problem::malformed("`key` is missing"))?;
        fields::key(&text).map(|key| (text, key))
    }

    fn into_task(self, caller: &Caller, key: Key) -> Result<Task, Problem> {
        let Self { from: Text(from), to, amount, reference, legs, metadata, deadline, .. } = self;
        caller.may_use(from)?;
        let only_leg = match (to, amount, reference, &legs) {
            (Some(to), Some(amount), _, None) => Some(LegRequest { to, amount, reference }),
            (None, None, None, Some(_)) => None,
            _ => {
                return Err(Problem::malformed(
                    "give `to`, `amount` and any `reference`, or else `legs`",
                ));
            }
        };
        let legs = only_leg.into_iter().chain(legs.into_iter().flatten()).map(|leg| Payout {
            to: leg.to.0,
            amount: leg.amount.0,
            reference: leg.reference.unwrap_or_default().0,
        });
        let (deadline, metadata) = (deadline.map(|it| it.0), fields::encode_metadata(metadata)?);
        Task::pay(Payment { from, key, legs, deadline, metadata }).map_err(Problem::malformed)
    }
}

impl Serialize for BatchResult<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Failed<'a> {
            key: &'a str,
            status: &'a str,
            error: &'a Problem,
        }

        match self {
            Self(key, Ok(transfer)) => {
                TransferView::new(transfer).with_key(key).serialize(serializer)
            }
            Self(key, Err(error)) => Failed { key, status: "error", error }.serialize(serializer),
        }
    }
}
