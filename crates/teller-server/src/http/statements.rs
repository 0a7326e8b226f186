//! An account's statement.

use std::collections::{BTreeMap, BTreeSet};

use axum::{http::StatusCode, response::Response};
use futures_util::future::OptionFuture;
use kedge_client::Figure;
use kedge_ledger::{AccountId, Amount, Currency, Delivery, Place, Receipt, Record, Transfer};
use kedge_service::{Cursor, Line, Page, Recorded, Selection};
use kedge_teller::{Answer, Call, FullId, Marked, Task};
use serde::{Deserialize, Serialize};

use super::{
    Caller, Problem,
    fields::{Text, page_limit, rfc_3339},
    respond,
    views::TRANSFER_BYTES,
};

/// The most of a shard's pages that are read to fill one. Records that move no money are left out.
const MAX_PAGES: usize = 4;

/// The accounts that keep holds or lend.
type Helpers = BTreeMap<AccountId, Helper>;

#[derive(Clone, Copy, PartialEq)]
enum Helper {
    Hold,
    /// A till of a credit line.
    Lender,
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
struct StatementView<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    brought_forward: Option<Text<Amount>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    funds_brought_forward: Option<Text<Amount>>,
    begins_at_restore: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    is_closed: Option<bool>,
    lines: Vec<LineView>,
    next: String,
    more: bool,
}

#[derive(Serialize)]
struct LineView {
    kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    transfer: Option<Text<Marked<FullId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_id: Option<Text<Marked<FullId>>>,
    from: Text<AccountId>,
    to: Text<AccountId>,
    amount: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Text<Amount>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    funds: Option<Text<Amount>>,
    time: String,
    is_final: bool,
}

pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let account = caller.account_in_path().await?;
    let Paging { from, limit, order, since, before } = caller.query()?;
    let time = |text: Option<String>| {
        text.as_deref()
            .map(kedge_client::parse_time)
            .transpose()
            .map_err(|why| Problem::malformed(why.0))
    };
    let newest_first = order == Some(LineOrder::Desc);
    let selection = Selection { newest_first, since: time(since)?, before: time(before)? };
    let from = from.map_or(Ok(selection.start()), |text| read_cursor(&text))?;
    let limit = page_limit(limit)?;
    let client = &caller.app.client;
    let is_closed =
        OptionFuture::from(selection.before.map(|end| client.is_closed(account, end))).await;
    // An account keeps its currency, so the two are read at once.
    let (holder, first) =
        tokio::join!(caller.customer(account), read_part(&caller, account, selection, from, limit));
    let (currency, Part { mut page, mut brought_forward, mut figure }) =
        (holder?.account.terms.currency, first?);
    let known = caller.currencies_for([currency].into_iter()).await?;
    for _ in 1..MAX_PAGES {
        let left = limit.saturating_sub(page.items.len() as u32);
        if left == 0 || !page.more {
            break;
        }
        let part = match read_part(&caller, account, selection, page.next, left).await {
            Ok(part) => part,
            Err(problem) if page.items.is_empty() => return Err(problem),
            // A refusal's cursor is past these lines, so it is left to the next call.
            Err(_) => break,
        };
        brought_forward = match newest_first {
            true => part.brought_forward.or(brought_forward),
            false => brought_forward.or(part.brought_forward),
        };
        if part.figure == Figure::Funds {
            figure = Figure::Funds;
        }
        page.items.extend(part.page.items);
        (page.next, page.more) = (part.page.next, part.page.more);
    }
    let (mut lines, (brought_forward, funds_brought_forward)) =
        (page.items, figure.split(brought_forward.map(Text)));
    for line in &mut lines {
        (line.balance, line.funds) = figure.split(line.balance);
    }
    let begins_at_restore =
        selection.has_beginning(from, page.more) && client.genesis().is_restored();
    let (next, more, bytes) = (page.next.to_string(), page.more, lines.len() * TRANSFER_BYTES);
    let currency = known.code(currency);
    let view = StatementView {
        currency,
        brought_forward,
        funds_brought_forward,
        begins_at_restore,
        is_closed,
        lines,
        next,
        more,
    };
    Ok(respond(StatusCode::OK, &view, bytes))
}

fn read_cursor(text: &str) -> Result<Cursor, Problem> {
    text.parse().map_err(|_| Problem::malformed("`from` must be an earlier page's `next`, whole"))
}

/// One of a shard's pages, as a teller shows it.
struct Part {
    page: Page<LineView, Cursor>,
    brought_forward: Option<Amount>,
    /// What its amounts are to be called.
    figure: Figure,
}

async fn read_part(
    caller: &Caller,
    account: AccountId,
    selection: Selection,
    from: Cursor,
    limit: u32,
) -> Result<Part, Problem> {
    let client = &caller.app.client;
    let page = client.corroborating().selected_statement(account, selection, from, limit).await?;
    let brought_forward = client.brought_forward(account, selection, from, &page).await?;
    let (helpers, figure) = tokio::join!(
        helpers_in(caller, account, &page.items),
        Box::pin(client.figure_on(account, selection, &page.items)),
    );
    let (helpers, figure, mark) = (helpers?, figure?, caller.app.mark());
    let mut items = Vec::new();
    for (line, id) in page.items.iter().zip(caller.ids_of(account, &page.items).await?) {
        let helper = neighbour(account, line).and_then(|it| helpers.get(&it).copied());
        let is_stray = helper == Some(Helper::Lender)
            && !sets_limit(caller, account, line, &page.items).await?;
        let helper = helper.filter(|_| !is_stray);
        items.extend(LineView::new(account, id.map(|id| Marked(id, mark)), helper, line));
    }
    Ok(Part { page: Page { items, next: page.next, more: page.more }, brought_forward, figure })
}

/// The other party to a line of `account`, if that is a payment within one bucket.
fn neighbour(account: AccountId, line: &Line) -> Option<AccountId> {
    let Record::Paid(it) = line.recorded.record else { return None };
    (it.payer.bucket() == it.payee.bucket()).then_some(if it.payer == account {
        it.payee
    } else {
        it.payer
    })
}

/// Whether the very next record after a payment's `line` changes `account`, as when its limit is set. Anybody
/// can also pay a till. That record is on this `page`, unless the page ends first.
async fn sets_limit(
    caller: &Caller,
    account: AccountId,
    line: &Line,
    page: &[Line],
) -> Result<bool, Problem> {
    let Recorded { shard, place, time, .. } = line.recorded;
    let change = (shard, Place { index: place.index + 1, ..place }, Record::Changed(account));
    let has_change = |lines: &[Line]| {
        lines.iter().any(|Line { recorded: it, .. }| (it.shard, it.place, it.record) == change)
    };
    let is_at_edge = [page.first(), page.last()].contains(&Some(line));
    let client = caller.app.client.corroborating();
    Ok(has_change(page)
        || (is_at_edge && has_change(&client.lines_of_instant(account, time).await?)))
}

/// Holds and tills are accounts in their customer's bucket, and keep their role for good.
async fn helpers_in(
    caller: &Caller,
    account: AccountId,
    lines: &[Line],
) -> Result<Helpers, Problem> {
    let neighbours = BTreeSet::from_iter(lines.iter().filter_map(|it| neighbour(account, it)));
    let tasks = neighbours.into_iter().map(Task::read_account).collect();
    let call = Call { tasks, wait_for: caller.wait_for, timeout: caller.time_left() };
    let mut helpers = Helpers::new();
    for answer in caller.app.teller.call(call).await {
        let holder = match answer {
            Answer::Account(holder) => holder,
            Answer::Failed(failure) => return Err(failure.into()),
            _ => unreachable!("an account was asked for"),
        };
        let terms = holder.account.terms;
        let till = holder.account.till();
        if terms.role.is_hold() {
            helpers.insert(holder.id, Helper::Hold);
        } else if till.is_some_and(|till| till.is_for_credit && till.source != account) {
            helpers.insert(holder.id, Helper::Lender);
        }
    }
    Ok(helpers)
}

impl LineView {
    /// The line, if it changed `account`'s balance.
    fn new(
        account: AccountId,
        id: Option<Marked<FullId>>,
        helper: Option<Helper>,
        &Line { recorded, balance }: &Line,
    ) -> Option<Self> {
        let (out, back) = match helper {
            Some(Helper::Hold) => ("hold", "release"),
            Some(Helper::Lender) => ("limit_lowered", "limit_raised"),
            None => ("debit", "credit"),
        };
        let (kind, transfer) = match recorded.record {
            Record::Paid(it) if it.payer == it.payee => return None,
            Record::Paid(it) if it.payee == account => (back, it),
            Record::Paid(it) => (out, it),
            Record::Sent(it, _) | Record::Debited(it, _) => ("debit", it),
            Record::Resolved(it, Delivery::Credited) => ("credit", it),
            Record::Resolved(it, Delivery::Refunded) => ("return", it),
            Record::Lent(loan) => {
                let kind = if loan.after > loan.before { "limit_raised" } else { "limit_lowered" };
                let ((nonce, reference), amount) =
                    (Default::default(), loan.growth().max(loan.repayment()));
                (kind, Transfer::new(account, nonce, account, amount, reference))
            }
            Record::Issued(..) => {
                let (nonce, reference) = Default::default();
                ("issue", Transfer::new(account, nonce, account, Currency::SUPPLY, reference))
            }
            Record::Received(Receipt::Credit(it), _, Delivery::Credited) => ("credit", it),
            Record::Received(receipt, _, Delivery::Credited | Delivery::Refunded) => {
                ("return", *receipt.transfer())
            }
            _ => return None,
        };
        Some(Self {
            kind,
            transfer: id.map(Text),
            leg_id: id.map(Text),
            from: Text(transfer.payer),
            to: Text(transfer.payee),
            amount: Text(transfer.amount),
            reference: transfer.reference.note(),
            balance: Some(Text(balance)),
            funds: None,
            time: rfc_3339(recorded.time),
            is_final: recorded.anchored.is_some(),
        })
    }
}
