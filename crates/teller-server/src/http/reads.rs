//! The calls that change nothing.

use axum::{extract::Query, http::StatusCode, response::Response};
use kedge_ledger::{AccountId, Amount, Delivery, Receipt, Record};
use kedge_service::{Line, Mark, Selection};
use kedge_teller::{Answer, Call, Failure, Task, TransferId, WaitFor};
use serde::{Deserialize, Serialize};

use super::{
    App, Caller, DEFAULT_TIMEOUT, Problem, Reason,
    fields::{MarkedId, Text},
    respond,
    transfers::transfer_in,
    views::{TRANSFER_BYTES, TransferView},
};

/// The only operation that takes query parameters.
pub(super) const STATEMENT: &str = "getStatement";
const DEFAULT_LINES: u32 = 100;
const MAX_LINES: u32 = 1000;
/// The most of a shard's pages that are read to fill one. Records that move no money are left out.
const MAX_PAGES: usize = 4;

#[derive(Serialize)]
struct AccountView {
    id: Text<AccountId>,
    balance: Text<Amount>,
    available: Text<Amount>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Paging {
    from: Option<String>,
    limit: Option<u32>,
    order: Option<LineOrder>,
    since: Option<String>,
    before: Option<String>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum LineOrder {
    Asc,
    Desc,
}

#[derive(Serialize)]
struct StatementView {
    #[serde(skip_serializing_if = "Option::is_none")]
    brought_forward: Option<Text<Amount>>,
    begins_at_restore: bool,
    lines: Vec<LineView>,
    next: String,
    more: bool,
}

#[derive(Serialize)]
struct LineView {
    kind: &'static str,
    transfer: Text<MarkedId>,
    from: Text<AccountId>,
    to: Text<AccountId>,
    amount: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    balance: Text<Amount>,
    time: String,
    is_final: bool,
}

pub(super) async fn key(mut caller: Caller) -> Result<Response, Problem> {
    let task = Task::read_key(caller.scoped_key().await?, false);
    caller.app.read_transfer(task).await
}

pub(super) async fn transfer(mut caller: Caller) -> Result<Response, Problem> {
    let Text(MarkedId(id, mark)) = caller.path::<Text<MarkedId>>().await?;
    caller.may_use(id.payer())?;
    if mark != caller.app.mark() {
        let detail = "that id is from before a restore, or is another ledger's";
        return Err(Problem::new(Reason::RestoredLedger, detail));
    }
    let task = match id {
        TransferId::Key(key) => Task::read_key(key, true),
        TransferId::Nonce(order) => {
            Task::read_record(caller.app.client.order(order).await?.ok_or(Failure::NotFound)?)
        }
    };
    caller.app.read_transfer(task).await
}

pub(super) async fn account(mut caller: Caller) -> Result<Response, Problem> {
    let id = caller.path::<Text<AccountId>>().await?;
    caller.may_use(id.0)?;
    let balance = match caller.app.read(Task::read_account(id.0)).await {
        Answer::Account(account) => Text(account.balance),
        Answer::Failed(failure) => return Err(failure.into()),
        Answer::Transfer(_) | Answer::Unfinished(_) => unreachable!("an account was asked for"),
    };
    Ok(respond(StatusCode::OK, &AccountView { id, balance, available: balance }, 128))
}

pub(super) async fn statement(mut caller: Caller) -> Result<Response, Problem> {
    let Text(account) = caller.path::<Text<AccountId>>().await?;
    caller.may_use(account)?;
    let Query(Paging { from, limit, order, since, before }) =
        Query::try_from_uri(&caller.head.uri).map_err(|it| Problem::malformed(it.body_text()))?;
    let time = |text: Option<String>| {
        text.as_deref()
            .map(kedge_client::parse_time)
            .transpose()
            .map_err(|why| Problem::malformed(why.0))
    };
    let newest_first = order == Some(LineOrder::Desc);
    let selection = Selection { newest_first, since: time(since)?, before: time(before)? };
    let from = from.map_or(Ok(selection.start()), |text| text.parse());
    let from = from.map_err(|_| Problem::malformed("`from` must be an earlier page's `next`"))?;
    let limit = limit.unwrap_or(DEFAULT_LINES);
    if !(1..=MAX_LINES).contains(&limit) {
        return Err(Problem::malformed(format!("`limit` must be from 1 to {MAX_LINES}")));
    }

    let client = &caller.app.client;
    let mut page = client.selected_statement(account, selection, from, limit).await?;
    let mut brought_forward =
        client.brought_forward(account, selection, from, &page).await?.map(Text);
    let mut lines = Vec::new();
    for pages in 1..=MAX_PAGES {
        lines.extend(
            page.items.iter().filter_map(|line| LineView::new(account, caller.app.mark(), line)),
        );
        let left = limit.saturating_sub(lines.len() as u32);
        if left == 0 || !page.more || pages == MAX_PAGES {
            break;
        }
        page = client.selected_statement(account, selection, page.next, left).await?;
        if newest_first && !page.items.is_empty() {
            brought_forward =
                client.brought_forward(account, selection, from, &page).await?.map(Text);
        }
    }
    let begins_at_restore =
        selection.has_beginning(from, page.more) && client.genesis().is_restored();
    let (next, more, bytes) = (page.next.to_string(), page.more, lines.len() * TRANSFER_BYTES);
    let view = StatementView { brought_forward, begins_at_restore, lines, next, more };
    Ok(respond(StatusCode::OK, &view, bytes))
}

impl App {
    fn mark(&self) -> Option<Mark> {
        TransferId::mark_on(self.client.genesis())
    }

    async fn read(&self, task: Task) -> Answer {
        let call =
            Call { tasks: vec![task], wait_for: WaitFor::Acknowledged, timeout: DEFAULT_TIMEOUT };
        self.teller.call(call).await.next().expect("it has one task")
    }

    async fn read_transfer(&self, task: Task) -> Result<Response, Problem> {
        let transfer = transfer_in(self.read(task).await)?;
        Ok(respond(StatusCode::OK, &TransferView::new(&transfer), TRANSFER_BYTES))
    }
}

impl LineView {
    /// The line, if it changed `account`'s balance.
    fn new(
        account: AccountId,
        mark: Option<Mark>,
        &Line { recorded, balance }: &Line,
    ) -> Option<Self> {
        let (kind, transfer) = match recorded.record {
            Record::Paid(it) if it.payer == it.payee => return None,
            Record::Paid(it) if it.payee == account => ("credit", it),
            Record::Paid(it) | Record::Sent(it, _) => ("debit", it),
            Record::Received(Receipt::Credit(it), _, Delivery::Credited) => ("credit", it),
            Record::Received(receipt, _, Delivery::Credited | Delivery::Refunded) => {
                ("return", *receipt.transfer())
            }
            _ => return None,
        };
        let time =
            jiff::Timestamp::from_microsecond(recorded.time.0.try_into().unwrap_or(i64::MAX));
        Some(Self {
            kind,
            transfer: Text(MarkedId(TransferId::Nonce(transfer.id()), mark)),
            from: Text(transfer.payer),
            to: Text(transfer.payee),
            amount: Text(transfer.amount),
            reference: transfer.reference.note(),
            balance: Text(balance),
            time: time.unwrap_or(jiff::Timestamp::MAX).to_string(),
            is_final: recorded.anchored.is_some(),
        })
    }
}
