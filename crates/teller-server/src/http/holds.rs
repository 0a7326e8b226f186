//! Making, changing, ending and reading holds.

use std::{pin::pin, time::Duration};

use axum::{http::StatusCode, response::Response};
use futures_util::{
    StreamExt,
    future::{Either, select},
    stream,
};
use kedge_events::decode_metadata;
use kedge_ledger::{AccountId, Amount, Currency, Key, Leg, MAX_STEPS, Reference, ScopedKey};
use kedge_service::{Arrival, Hold, Mark, Naming, Selection};
use kedge_teller::{
    Adjustment, Answer, Capture, Captured, Ending, Failure, FullId, HoldId, HoldReport, Manner,
    Marked, Status, Task, Transfer, TransferId, key_of_payee,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    fields::{Code, Text, page_limit, rfc_3339},
    placings::{Placing, Unread},
    respond,
    transfers::LegRequest,
    views::TRANSFER_BYTES,
    writes::{Names, transfer_in, write_request},
};
use crate::{Action, directory::Currencies};

pub(super) const DEFAULT_LIFETIME_S: u64 = 7 * 24 * 3600;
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

        #[serde(default, deserialize_with = "super::fields::not_null")]
        keep: Option<bool>,
        #[serde(default, deserialize_with = "super::fields::not_null")]
        by: Option<Text<Naming>>,
    }
}

write_request! {
    struct ReleaseRequest {
        #[serde(default, deserialize_with = "super::fields::not_null")]
        by: Option<Text<Naming>>,
    }
}

write_request! {
    struct AdjustRequest {
        #[serde(default, deserialize_with = "super::fields::not_null")]
        amount: Option<Text<Amount>>,
        #[serde(default, deserialize_with = "super::fields::not_null")]
        expires_in_s: Option<u64>,
        #[serde(default, deserialize_with = "super::fields::not_null")]
        by: Option<Text<Naming>>,
    }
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
    #[serde(skip_serializing_if = "Vec::is_empty")]
    captures: Vec<Text<Marked<FullId>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<Value>,
    /// Whether the request that placed it, or its changes since, were not read.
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

#[derive(Serialize)]
struct HoldList<'a> {
    holds: Vec<HoldView<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
    more: bool,
}

/// Checks an `expires_in_s`.
pub(super) fn lifetime_s(given: Option<u64>) -> Result<Option<u64>, Problem> {
    if given.is_some_and(|it| !(1..=MAX_LIFETIME_S).contains(&it)) {
        return Err(Problem::malformed(format!(
            "`expires_in_s` must be from 1 to {MAX_LIFETIME_S}"
        )));
    }
    Ok(given)
}

/// The key under which a call about a hold runs, which may be `by` its payee.
pub(super) fn key_for((hold, by): (HoldId, Option<AccountId>), key: Key) -> ScopedKey {
    ScopedKey { scope: hold.payer, key: by.map_or(key, |payee| key_of_payee(payee, key)) }
}

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (request, keyed) = HoldRequest::read(&mut caller).await?;
    let HoldRequest { from: Text(from), to: Text(to), amount: Text(amount), .. } = request;
    let lifetime_s = lifetime_s(request.expires_in_s)?.unwrap_or(DEFAULT_LIFETIME_S);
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
    let (CaptureRequest { amount, reference, legs, keep, by, .. }, keyed) =
        CaptureRequest::read(&mut caller).await?;
    if by.is_some() && legs.is_some() {
        return Err(Problem::malformed(
            "a payee captures only for itself, so `by` does not go with `legs`",
        ));
    }
    let (hold, by) = caller.hold_in_path(by, keyed.key).await?;
    let manner = Manner { keep: keep == Some(true), by };
    if manner.keep {
        caller.ensure_level_for("`keep`").await?;
    }
    let id = key_for((hold, by), keyed.key);
    let task =
        |capture| Task::draw(hold, Some(capture), manner, keyed.clone()).map_err(Problem::from);
    let answer = match (amount, reference, legs) {
        (amount, reference, None) => {
            let (amount, reference) = (amount.map(|it| it.0), reference.unwrap_or_default().0);
            caller.write_by(id, (hold, by), task(Capture::Payee { amount, reference })?).await?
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
    let (ReleaseRequest { by, .. }, keyed) = ReleaseRequest::read(&mut caller).await?;
    let (hold, by) = caller.hold_in_path(by, keyed.key).await?;
    let (manner, id) = (Manner { keep: false, by }, key_for((hold, by), keyed.key));
    let answer = caller.write_by(id, (hold, by), Task::draw(hold, None, manner, keyed)?).await?;
    caller.show_written(transfer_in(answer), Reference::default()).await
}

pub(super) async fn adjust(mut caller: Caller) -> Result<Response, Problem> {
    let (AdjustRequest { amount, expires_in_s, by, .. }, keyed) =
        AdjustRequest::read(&mut caller).await?;
    let (amount, lifetime_s) = (amount.map(|it| it.0), lifetime_s(expires_in_s)?);
    let (hold, by) = caller.hold_in_path(by, keyed.key).await?;
    caller.ensure_level_for("adjusting a hold").await?;
    let (now, id) =
        (caller.in_time(caller.app.client.time()).await?, key_for((hold, by), keyed.key));
    let task = Task::adjust(Adjustment { hold, amount, lifetime_s, by }, now, keyed);
    let answer = caller.write_by(id, (hold, by), task.map_err(Problem::malformed)?).await?;
    caller.show_written(transfer_in(answer), Reference::default()).await
}

/// A token that covers the hold's payee may read it too. It learns nothing of any other hold.
pub(super) async fn read(mut caller: Caller) -> Result<Response, Problem> {
    let Text(id) = caller.path::<Text<Marked<HoldId>>>().await?;
    let is_payers = caller.covers(id.0.payer).await?;
    let show = async {
        caller.ensure_shown(id.0.payer).await?;
        caller.show_hold(id.on(caller.app.mark())?, is_payers).await
    };
    // If its payee is no longer known, it may be this caller.
    let is_told = |problem: &Problem| is_payers || problem.reason == Reason::NotKept;
    show.await.map_err(|problem| if is_told(&problem) { problem } else { caller.conceal(problem) })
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
    let view = |(hold, placing): (&Hold, _)| {
        let view = HoldView::live(hold, mark, &known).with(placing);
        // Only a read of the hold itself follows its changes.
        HoldView { is_partial: view.is_partial || hold.changes > 0, ..view }
    };
    let holds = page.holds.iter().zip(placings).map(view).collect();
    let prefix = if caller.app.client.has_old_readers() { "" } else { &prefix };
    let next = page.holds.last().filter(|_| page.more).map(|it| format!("{prefix}{}", it.id.payer));
    let bytes = page.holds.len() * TRANSFER_BYTES;
    Ok(respond(StatusCode::OK, &HoldList { holds, next, more: page.more }, bytes))
}

impl Caller {
    /// The hold in the path, and its payee if that is who the call with this `key` is `by`.
    async fn hold_in_path(
        &mut self,
        by: Option<Text<Naming>>,
        key: Key,
    ) -> Result<(HoldId, Option<AccountId>), Problem> {
        let Text(id) = self.path::<Text<Marked<HoldId>>>().await?;
        let asker = self.subject(by.map_or(id.0.payer.into(), |it| it.0)).await?;
        let by = by.map(|_| asker);
        self.ensure_shown(id.0.payer).await?;
        self.ensure_new(key_for((id.0, by), key))?;
        Ok((id.on(self.app.mark())?, by))
    }

    /// Changes a hold, whose payee may be who the call is `by`.
    async fn write_by(
        &self,
        id: ScopedKey,
        (hold, by): (HoldId, Option<AccountId>),
        task: Task,
    ) -> Result<Answer, Problem> {
        let result = self.write(id, Ok(task.clone())).await;
        if self.has_ended_for_payees(&result, by.map(|by| (hold, by))).await? {
            return self.write(id, Ok(task.by_proven_payee())).await;
        }
        result
    }

    /// Whether a write found no hold, although each of these `holds` is or was for that payee.
    pub(super) async fn has_ended_for_payees(
        &self,
        result: &Result<Answer, Problem>,
        holds: impl IntoIterator<Item = (HoldId, AccountId)>,
    ) -> Result<bool, Problem> {
        let holds = Vec::from_iter(holds);
        if holds.is_empty() || !result.as_ref().is_err_and(|it| it.reason == Reason::NotFound) {
            return Ok(false);
        }
        for (id, by) in holds {
            match Box::pin(self.payee_of(id)).await {
                Ok(payee) if payee == by => {}
                Err(problem) if problem.reason != Reason::NotFound => return Err(problem),
                Ok(_) | Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }

    async fn show_hold(&self, id: HoldId, is_payers: bool) -> Result<Response, Problem> {
        let report = {
            let mut followed = pin!(self.report(Task::read_hold(id)));
            match timeout(PAYEE_PATIENCE.min(self.time_left() / 4), &mut followed).await {
                Ok(report) => report?,
                Err(_) => match select(followed, Box::pin(self.report_at_home(id))).await {
                    Either::Left((report, _)) => report?,
                    Either::Right((Ok(report), _)) => report,
                    Either::Right((Err(_), followed)) => followed.await?,
                },
            }
        };
        let (HoldReport::Live(Hold { currency, .. })
        | HoldReport::Changed(Hold { currency, .. }, _)
        | HoldReport::Ended { currency, .. }) = *report;
        let known = self.currencies_for([currency].into_iter()).await?;
        let (deadline, mark) = (self.deadline_for_placings(), self.app.mark());
        let (mut view, payee) = match *report {
            HoldReport::Live(hold) | HoldReport::Changed(hold, _) => {
                let view = HoldView::live(&hold, mark, &known)
                    .with(self.live_placing(hold, deadline).await);
                let lacks_changes = matches!(*report, HoldReport::Live(Hold { changes: 1.., .. }));
                (HoldView { is_partial: view.is_partial || lacks_changes, ..view }, Ok(hold.payee))
            }
            HoldReport::Ended {
                amount, currency, recorded, ending, new_expiry, is_whole, ..
            } => {
                let placing = self.placing(id.hold, Some(recorded.time), deadline).await;
                let payee = match &placing {
                    Ok(placing) => Ok(placing.leg.payee),
                    Err(Unread::NoSuchHold) => return Err(Failure::NoSuchHold.into()),
                    Err(why) if is_payers => Err(why.clone()),
                    Err(why) => self.last_payee_of(&recorded).await?.ok_or(why.clone()),
                };
                let status = match ending {
                    Ending::Released => "released",
                    Ending::Expired => "expired",
                    Ending::Captured { .. } => "captured",
                };
                let view =
                    HoldView::released(Marked(id, mark), (amount, currency), &known).with(placing);
                let expires_at = new_expiry.map(rfc_3339).or(view.expires_at.clone());
                let (ended_at, is_partial) =
                    (Some(rfc_3339(recorded.time)), view.is_partial || !is_whole);
                (HoldView { status, expires_at, ended_at, is_partial, ..view }, payee)
            }
        };
        if !is_payers && !self.covers(payee?).await? {
            return Err(Problem::uncovered());
        }
        for Captured { transfer, amount, recorded } in report.captures() {
            let id =
                FullId::new(TransferId::Nonce(*transfer), self.rebuild_behind(recorded).await?);
            let Text(Amount(sum)) = view.captured.get_or_insert_default();
            *sum = sum.saturating_add(amount.0);
            view.capture = Some(Text(Marked(id, mark)));
            view.captures.push(Text(Marked(id, mark)));
        }
        Ok(respond(StatusCode::OK, &view, TRANSFER_BYTES))
    }

    pub(super) async fn report(&self, read: Task) -> Result<Box<HoldReport>, Problem> {
        let Answer::Hold(report) = self.run(read).await? else {
            unreachable!("a hold was asked for")
        };
        Ok(report)
    }

    /// Reads a hold without its payees' shards. A leg that has come back is in the payer's statement.
    async fn report_at_home(&self, id: HoldId) -> Result<Box<HoldReport>, Problem> {
        let as_sent = self.report(Task::read_hold_at_home(id, Vec::new())).await?;
        let (Some(first), Some(last)) = (as_sent.captures().first(), as_sent.captures().last())
        else {
            return Ok(as_sent);
        };
        let (nonces, recorded) =
            (first.transfer.nonce..last.transfer.nonce.plus(MAX_STEPS as u64), first.recorded);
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

    /// Shows the hold that a write with this `reference` made, adjusted or released, as that left it.
    async fn show_written(
        &self,
        transfer: Transfer,
        reference: Reference,
    ) -> Result<Response, Problem> {
        let (Status::Done, Some(content)) = (transfer.status, &transfer.content) else {
            return self.show_undone(transfer).await;
        };
        let known = self.currencies_for(content.currency().into_iter()).await?;
        let view = match (content.held(), content.hold_change()) {
            (Some(hold), _) => HoldView::live(&hold, transfer.mark, &known),
            (None, Some(it)) => {
                let id = Marked(HoldId { payer: it.payer, hold: it.hold }, transfer.mark);
                let view = HoldView::released(id, (it.before, it.currency), &known);
                let (amount, expires_at) = (Text(it.after), content.new_expiry().map(rfc_3339));
                if it.after == Amount::ZERO {
                    view
                } else {
                    HoldView { status: "held", amount, expires_at, ..view }
                }
            }
            (None, None) => return Err(Failure::KeyReused.into()),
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
    fn with(self, placing: Result<Placing, Unread>) -> Self {
        let Ok(Placing { leg, expires, metadata }) = placing else {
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
            captures: Vec::new(),
            reference: None,
            metadata: None,
            is_partial: false,
            written: None,
        }
    }
}
