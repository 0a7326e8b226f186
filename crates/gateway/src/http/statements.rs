//! An account's statement: a page in JSON, or all of it in CSV.

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query},
    http::{
        Version,
        header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_api::{
    number,
    proto::{self, ledger_server::Ledger},
};
use kedge_client::{Figure, csv_header, csv_rows};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Guest, Problem,
    json::{Level, Paging, Time},
    records::StatementPage,
};
use crate::sight::Sight;

/// How many lines of CSV are read and sent at a time.
const CSV_PAGE_LINES: u32 = 1024;
/// The longest CSV over HTTP/1.0, where it is read whole before any of it is sent.
const MAX_UNCHUNKED_BYTES: usize = 8 << 20;

pub(super) fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(get_statement)).routes(routes!(get_statement_csv))
}

/// Which lines, in which order.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Selection {
    /// `asc` is oldest first, and the default. `desc` is newest first: it begins with the newest line,
    /// or else with the one before `from`.
    #[param(inline)]
    order: Option<LineOrder>,
    /// Leaves out the lines before this time.
    since: Option<Time>,
    /// Leaves out the lines from this time on. Adjacent periods have each line exactly once.
    before: Option<Time>,
}

#[derive(PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum LineOrder {
    Asc,
    Desc,
}

impl Selection {
    fn first_page(self, account: u64, limit: u32) -> proto::StatementRequest {
        proto::StatementRequest {
            account,
            from: None,
            limit,
            newest_first: self.order == Some(LineOrder::Desc),
            since_us: self.since.map(|it| it.0),
            before_us: self.before.map(|it| it.0),
        }
    }
}

/// A page of an account's statement.
///
/// Ask for the next page with the same `order`, `since` and `before`.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", tag = "accounts",
    params(("account" = u64, Path, example = 1), Paging, Selection, Level),
    responses((status = OK, description = "The page.", body = StatementPage), Problem))]
async fn get_statement(
    guest: Extension<Guest>,
    Path(account): Path<u64>,
    Query(Paging { from, limit }): Query<Paging>,
    Query(selection): Query<Selection>,
) -> Result<Json<StatementPage>, Problem> {
    let from = from.map(|it| it.0);
    let request = proto::StatementRequest { from, ..selection.first_page(account, limit) };
    Ok(Json(guest.ledger().get_statement(guest.sends(request)).await?.into_inner().into()))
}

/// An account's whole statement, or one period of it, as CSV.
///
/// If a later part cannot be read, the connection is cut. A body that ends normally is whole. Over
/// HTTP/1.0, which cannot show a cut, a statement of over 8 MiB is refused.
///
/// A period that has ended is unavailable until the account's shard has closed it. For one that has not
/// ended, the file's name ends in `-so-far.csv`.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement.csv", tag = "accounts",
    params(("account" = u64, Path, example = 1), Selection, Level),
    responses((status = OK, description = "A header, and a row for each line.", content_type = "text/csv"), Problem))]
async fn get_statement_csv(
    Extension(guest): Extension<Guest>,
    version: Version,
    Path(account): Path<u64>,
    Query(selection): Query<Selection>,
) -> Result<impl IntoResponse, Problem> {
    // Once the body has begun, an error can no longer have a status of its own.
    let first_page = selection.first_page(account, CSV_PAGE_LINES);
    let ending = if is_open(&guest, &first_page).await? { "-so-far" } else { "" };
    let (rows, figure, next) = csv_page(&guest, first_page, None).await?;
    let first =
        stream::iter([Ok(
            [csv_header(figure, guest.sight == Sight::Whole).as_bytes(), &rows].concat()
        )]);
    let rest = stream::try_unfold((guest, figure, next), async |(guest, figure, request)| {
        let Some(request) = request else { return Ok(None) };
        let (rows, _, next) = csv_page(&guest, request, Some(figure)).await?;
        Ok::<_, tonic::Status>(Some((rows, (guest, figure, next))))
    });
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"statement-{account}{ending}.csv\"")),
    ];
    let parts = first.chain(rest);
    // With neither chunks nor a length, a body that was cut would look whole.
    let body = match version {
        Version::HTTP_10 => parts.try_fold(Vec::new(), gather).await?.into(),
        _ => Body::from_stream(parts),
    };
    Ok((headers, body))
}

/// Whether the period's end is still to come. CSV has no place to say that an earlier one may gain lines.
async fn is_open(guest: &Guest, request: &proto::StatementRequest) -> tonic::Result<bool> {
    let Some(end) = request.selection().before else { return Ok(false) };
    let (caller, (), lease) = guest.ledger().admit(guest.sends(())).await?;
    Ok(!caller.client_for(&lease).await_closed(number(request.account)?, end).await?)
}

async fn gather(mut whole: Vec<u8>, rows: Vec<u8>) -> tonic::Result<Vec<u8>> {
    whole.extend(rows);
    if whole.len() > MAX_UNCHUNKED_BYTES {
        let why =
            "this statement is too long for HTTP/1.0; use HTTP/1.1, or ask for a shorter period";
        return Err(kedge_api::Malformed(why.into()).into());
    }
    Ok(whole)
}

/// The rows of one page, what the last column is called, and the request for the next page if there may
/// be one. A later page must fit the `heading` that has been sent.
async fn csv_page(
    guest: &Guest,
    request: proto::StatementRequest,
    heading: Option<Figure>,
) -> tonic::Result<(Vec<u8>, Figure, Option<proto::StatementRequest>)> {
    let (caller, (), lease) = guest.ledger().admit(guest.sends(())).await?;
    let (client, account) = (caller.client_for(&lease), number(request.account)?);
    let mut page = client
        .selected_statement(account, request.selection(), request.start(), request.limit)
        .await?;
    let currency = guest.sight.statement_currency(&client, account, &page.items).await?;
    let figure = client.csv_figure(account, request.selection(), &page.items, heading).await?;
    guest.sight.filter(&mut page.items);
    let code = client.currency_code(currency).await;
    let rows = csv_rows(account, (guest.sight == Sight::Whole).then_some(&code), &page.items);
    guest.pay_for_reply(rows.len()).await?;
    let next = proto::StatementRequest { from: Some(page.next.into()), ..request };
    Ok((rows, figure, page.more.then_some(next)))
}
