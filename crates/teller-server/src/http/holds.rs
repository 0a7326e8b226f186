//! Making, ending and reading holds.

use std::{pin::pin, time::Duration};

use axum::{http::StatusCode, response::Response};
use futures_util::{
    StreamExt,
    future::{Either, select},
    stream,
};
use kedge_events::decode_metadata;
use kedge_ledger::{
    AccountId, Amount, Currency, KeyedRequest, Leg, MAX_STEPS, OrderId, Reference, ScopedKey, Step,
    Timestamp,
};
use kedge_service::{Arrival, Hold, Mark, Naming, Selection};
use kedge_teller::{
    Answer, Capture, Ending, FullId, HoldId, HoldReport, Marked, Status, Task, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, timeout, timeout_at};

use super::{
    Caller, Problem,
    fields::{Code, Text, page_limit, rfc_3339},
    respond,
    transfers::LegRequest,
    views::TRANSFER_BYTES,
    writes::{Names, transfer_in, write_request},
};
use crate::{Action, directory::Currencies};

const DEFAULT_LIFETIME_S: u64 = 7 * 24 * 3600;
const MAX_LIFETIME_S: u64 = 366 * 24 * 3600;
/// How long a read waits for a capture's payees before it also searches the payer's statement.
const PAYEE_PATIENCE: Duration = Duration::from_secs(1);
const PAGE_LINES: u32 = 1024;
/// The most holds of a list whose requests are read at once.
const PLACINGS_AT_ONCE: usize = 16;

write_request! {
    struct HoldRequest {
        from: Text<Naming>,
        to: Text<Naming>,
        amount: Text<Amount>,
        currency: Option<Text<Code>>,
        reference: Option<Text<Reference>>,
        expires_in_s: Option<u64>,
    }
}

write_request! {
    struct CaptureRequest {
        // A null, taken for no amount, would capture everything.
        #[serde(default, deserialize_with = "super::fields::not_null")]
        amount: Option<Text<Amount>>,
        reference: Option<Text<Reference>>,
        #[serde(default, deserialize_with = "super::fields::not_null")]
        legs: Option<Vec<LegRequest>>,
    }
}

write_request! {
    struct ReleaseRequest {}
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Paging {
    from: Option<String>,
    limit: Option<u32>,
}

#[derive(Serialize)]
struct HoldView<'a> {
    id: Text<Marked<HoldId>>,
    status: &'static str,
    from: Text<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    to: Option<Text<AccountId>>,
    amount: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ended_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    captured: Option<Text<Amount>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    capture: Option<Text<Marked<FullId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<Value>,
    /// Whether the request that placed it could not be read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_partial: bool,
    #[serde(flatten)]
    written: Option<Written>,
}

#[derive(Serialize)]
struct Written {
    is_final: bool,
    replayed: bool,
}

/// What the request that placed a hold said.
struct Placing {
    leg: Leg,
    expires: Timestamp,
    metadata: Vec<u8>,
}

#[derive(Serialize)]
struct HoldList<'a> {
    holds: Vec<HoldView<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
    more: bool,
}

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = HoldRequest::read(&mut caller).await?;
    let HoldRequest { from: Text(from), to: Text(to), amount: Text(amount), .. } = request;
    let lifetime_s = request.expires_in_s.unwrap_or(DEFAULT_LIFETIME_S);
    if !(1..=MAX_LIFETIME_S).contains(&lifetime_s) {
        return Err(Problem::malformed(format!(
            "`expires_in_s` must be from 1 to {MAX_LIFETIME_S}"
        )));
    }
    let (currency, names) =
        (caller.currency(request.currency).await?, caller.names([from, to]).await);
    let id = ScopedKey { scope: names.subject(&caller, from)?, key: keyed.key };
    let now = caller.in_time(caller.app.client.time()).await?;
    let make = |names: &Names| {
        let (payee, reference) = (names.payee(to)?, request.reference.unwrap_or_default().0);
        let leg = Leg { payer: id.scope, payee, currency, amount, reference };
        Ok(Task::hold(leg, (now, Duration::from_secs(lifetime_s)), keyed.clone())?)
    };
    let transfer = transfer_in(caller.write_to(id, (&names, &[to]), make).await?);
    caller.show_written(transfer, request.reference.unwrap_or_default().0).await
}

pub(super) async fn capture(mut caller: Caller) -> Result<Response, Problem> {
    let (CaptureRequest { amount, reference, legs, .. }, keyed) =
        CaptureRequest::read(&mut caller).await?;
    let hold = caller.hold_in_path().await?;
    let id = ScopedKey { scope: hold.payer, key: keyed.key };
    let task = |capture| Ok(Task::capture(hold, capture, keyed.clone())?);
    let answer = match (amount, reference, legs) {
        (amount, reference, None) => {
            let (amount, reference) = (amount.map(|it| it.0), reference.unwrap_or_default().0);
            caller.write(id, task(Capture::Payee { amount, reference })).await?
        }
        (None, None, Some(legs)) => {
            caller.may(Action::Pay)?;
            caller.flaw = caller.flaw.or(legs.iter().find_map(|leg| leg.flaw));
            let payees = Vec::from_iter(legs.iter().map(|leg| leg.to.0));
            let names = caller.names(payees.clone()).await;
            let make = |names: &Names| {
                task(Capture::Split(LegRequest::payouts(&legs, hold.payer, |to| names.payee(to))?))
            };
            caller.write_to(id, (&names, &payees), make).await?
        }
        _ => return Err(Problem::malformed("give `amount` and any `reference`, or else `legs`")),
    };
    caller.show_outcome(answer).await
}

pub(super) async fn release(mut caller: Caller) -> Result<Response, Problem> {
    let (_, keyed) = ReleaseRequest::read(&mut caller).await?;
    let hold = caller.hold_in_path().await?;
    let id = ScopedKey { scope: hold.payer, key: keyed.key };
    let answer = caller.write(id, Ok(Task::release(hold, keyed)?)).await?;
    caller.show_written(transfer_in(answer), Reference::default()).await
}

pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let (id, mark) = (caller.hold_in_path().await?, caller.app.mark());
    let report = {
        let mut followed = pin!(caller.report(Task::read_hold(id)));
        match timeout(PAYEE_PATIENCE.min(caller.time_left() / 4), &mut followed).await {
            Ok(report) => report?,
            Err(_) => match select(followed, Box::pin(caller.report_at_home(id))).await {
                Either::Left((report, _)) => report?,
                Either::Right((Ok(report), _)) => report,
                Either::Right((Err(_), followed)) => followed.await?,
            },
        }
    };
    let (HoldReport::Live(Hold { currency, .. }) | HoldReport::Ended { currency, .. }) = *report;
    let known = caller.currencies_for([currency].into_iter()).await?;
    let deadline = caller.deadline_for_placings();
    let view = match *report {
        HoldReport::Live(hold) => {
            HoldView::live(&hold, mark, &known).with(caller.live_placing(hold, deadline).await)
        }
        HoldReport::Ended { amount, currency, recorded, ending } => {
            let view = HoldView::released(Marked(id, mark), (amount, currency), &known);
            let placing = caller.placing(id.hold, Some(recorded.time), deadline).await;
            let view = HoldView { ended_at: Some(rfc_3339(recorded.time)), ..view.with(placing) };
            match ending {
                Ending::Released => view,
                Ending::Expired => HoldView { status: "expired", ..view },
                Ending::Captured { transfer, amount } => {
                    let rebuild = caller.rebuild_behind(&recorded).await?;
                    let id = FullId::new(TransferId::Nonce(transfer), rebuild);
                    let (captured, capture) = (Some(Text(amount)), Some(Text(Marked(id, mark))));
                    HoldView { status: "captured", captured, capture, ..view }
                }
            }
        }
    };
    Ok(respond(StatusCode::OK, &view, TRANSFER_BYTES))
}

pub(super) async fn list(mut caller: Caller) -> Result<Response, Problem> {
    let (payer, Paging { from, limit }) = (caller.account_in_path().await?, caller.query()?);
    caller.ensure_shown(payer).await?;
    // A cursor names its payer, so that no other payer's list goes on from it.
    let prefix = format!("{payer}-");
    let read = |text: String| {
        let after = text.strip_prefix(&prefix).unwrap_or(&text).parse::<AccountId>().ok();
        let refusal = || Problem::malformed("`from` must be the `next` of a page of this account");
        after.filter(|it| it.bucket() == payer.bucket()).ok_or_else(refusal)
    };
    let after = from.map(read).transpose()?;
    let Answer::Holds(page) =
        caller.run(Task::read_holds(payer, after, page_limit(limit)?)).await?
    else {
        unreachable!("holds were asked for")
    };
    let known = caller.currencies_for(page.holds.iter().map(|hold| hold.currency)).await?;
    let mark = caller.app.mark();
    let deadline = caller.deadline_for_placings();
    let placings = stream::iter(page.holds.clone()).map(|hold| caller.live_placing(hold, deadline));
    let placings: Vec<_> = placings.buffered(PLACINGS_AT_ONCE).collect().await;
    let view = |(hold, placing)| HoldView::live(hold, mark, &known).with(placing);
    let holds = page.holds.iter().zip(placings).map(view).collect();
    let prefix = if caller.app.client.has_old_readers() { "" } else { &prefix };
    let next = page.holds.last().filter(|_| page.more).map(|it| format!("{prefix}{}", it.id.payer));
    let bytes = page.holds.len() * TRANSFER_BYTES;
    Ok(respond(StatusCode::OK, &HoldList { holds, next, more: page.more }, bytes))
}

impl Caller {
    async fn hold_in_path(&mut self) -> Result<HoldId, Problem> {
        let Text(id) = self.path::<Text<Marked<HoldId>>>().await?;
        self.ensure_shown(self.subject(id.0.payer.into()).await?).await?;
        Ok(id.on(self.app.mark())?)
    }

    /// A hold's state is worth more than what its request said, which may be in a store that is down.
    fn deadline_for_placings(&self) -> Instant {
        Instant::now() + self.time_left() / 2
    }

    /// What the request that placed a hold said, if that can be read by the `deadline`.
    async fn placing(
        &self,
        id: OrderId,
        ended: Option<Timestamp>,
        deadline: Instant,
    ) -> Option<Placing> {
        if Instant::now() >= deadline {
            return None;
        }
        let client = self.app.client.corroborating().wary();
        let found = timeout_at(deadline, Box::pin(client.placing_of(id, ended))).await;
        let KeyedRequest { steps, metadata, .. } = found.ok()?.ok()?.request;
        steps
            .into_iter()
            .find_map(|step| match step {
                Step::Hold { leg, expires } => Some((leg, expires)),
                _ => None,
            })
            .map(|(leg, expires)| Placing { leg, expires, metadata })
    }

    /// The hold may have ended since it was read, and another may have been placed where it was.
    async fn live_placing(&self, hold: Hold, deadline: Instant) -> Option<Placing> {
        let is_its_own = |Placing { leg, expires, .. }: &Placing| {
            (leg.payer, leg.payee, leg.amount, *expires)
                == (hold.payer, hold.payee, hold.amount, hold.expires)
        };
        self.placing(hold.id, None, deadline).await.filter(is_its_own)
    }

    async fn report(&self, read: Task) -> Result<Box<HoldReport>, Problem> {
        let Answer::Hold(report) = self.run(read).await? else {
            unreachable!("a hold was asked for")
        };
        Ok(report)
    }

    /// Reads a hold without its payees' shards. A leg that has come back is in the payer's statement.
    async fn report_at_home(&self, id: HoldId) -> Result<Box<HoldReport>, Problem> {
        let as_sent = self.report(Task::read_hold_at_home(id, Vec::new())).await?;
        let HoldReport::Ended { recorded, ending: Ending::Captured { transfer, .. }, .. } =
            *as_sent
        else {
            return Ok(as_sent);
        };
        let nonces = transfer.nonce..transfer.nonce.plus(MAX_STEPS as u64);
        let selection = Selection { since: Some(recorded.time), ..Selection::default() };
        let (mut from, mut come_back) = (selection.start(), Vec::new());
        loop {
            let page =
                self.app.client.selected_statement(id.payer, selection, from, PAGE_LINES).await?;
            let records = page.items.iter().map(|line| &line.recorded.record);
            let returns = records.filter(|it| Arrival::of(it) == Some(Arrival::Returned));
            let legs = returns.filter_map(|it| Some(it.received()?.id()));
            come_back.extend(legs.filter(|leg| nonces.contains(&leg.nonce)));
            if !page.more {
                return self.report(Task::read_hold_at_home(id, come_back)).await;
            }
            from = page.next;
        }
    }

    /// Shows the hold that a write with this `reference` made or released.
    async fn show_written(
        &self,
        transfer: Transfer,
        reference: Reference,
    ) -> Result<Response, Problem> {
        let (Status::Done, Some(content)) = (transfer.status, &transfer.content) else {
            return self.show_undone(transfer).await;
        };
        let known = self.currencies_for(content.currency().into_iter()).await?;
        let view = match (content.held(), content.released()) {
            (Some(hold), _) => HoldView::live(&hold, transfer.mark, &known),
            (None, Some(it)) => {
                let id = Marked(HoldId { payer: it.payee, hold: it.id() }, transfer.mark);
                HoldView::released(id, (it.amount, it.currency), &known)
            }
            (None, None) => return Err(kedge_teller::Failure::KeyReused.into()),
        };
        let Transfer { is_final, replayed, .. } = transfer;
        let (reference, metadata) = (reference.note(), decode_metadata(&content.metadata));
        let written = Some(Written { is_final, replayed });
        Ok(respond(
            StatusCode::OK,
            &HoldView { reference, metadata, written, ..view },
            TRANSFER_BYTES,
        ))
    }
}

impl<'a> HoldView<'a> {
    fn with(self, placing: Option<Placing>) -> Self {
        let Some(Placing { leg, expires, metadata }) = placing else {
            return Self { is_partial: true, ..self };
        };
        Self {
            to: Some(Text(leg.payee)),
            expires_at: Some(rfc_3339(expires)),
            reference: leg.reference.note(),
            metadata: decode_metadata(&metadata),
            ..self
        }
    }

    fn live(hold: &Hold, mark: Option<Mark>, known: &'a Currencies) -> Self {
        let id = Marked(HoldId { payer: hold.payer, hold: hold.id }, mark);
        Self {
            status: "held",
            to: Some(Text(hold.payee)),
            expires_at: Some(rfc_3339(hold.expires)),
            ..Self::released(id, (hold.amount, hold.currency), known)
        }
    }

    fn released(
        id: Marked<HoldId>,
        (amount, currency): (Amount, Currency),
        known: &'a Currencies,
    ) -> Self {
        Self {
            from: Text(id.0.payer),
            id: Text(id),
            status: "released",
            to: None,
            amount: Text(amount),
            currency: known.code(currency),
            expires_at: None,
            ended_at: None,
            captured: None,
            capture: None,
            reference: None,
            metadata: None,
            is_partial: false,
            written: None,
        }
    }
}
