//! Making and listing refunds.

use std::{collections::BTreeSet, pin::pin};

use axum::{http::StatusCode, response::Response};
use futures_util::{
    StreamExt,
    future::{Either, select},
    stream::{self, FuturesUnordered},
};
use kedge_client::Error;
use kedge_ledger::{
    AccountId, Amount, Key, Level, MAX_STEPS, OrderId, Record, Reference, ScopedKey,
};
use kedge_service::{Cursor, Refusal, Selection};
use kedge_teller::{
    Answer, Call, Failure, FoundLeg, FullId, LegId, Marked, Refund, Status, Task, Transfer,
    TransferId, WaitFor,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Caller, Problem, Reason,
    fields::Text,
    respond,
    views::{TRANSFER_BYTES, TransferView},
    writes::write_request,
};

/// The size of the pages of a payer's statement that are searched for a refund whose leg is pruned.
const PAGE_LINES: u32 = 1024;
/// That search reads no further page while so many accounts have yet to answer for the key.
const MAX_LOOKUPS: usize = 4096;

write_request! {
    struct RefundRequest {
        leg: Option<u8>,
        // A null, taken for no amount, would refund everything.
        #[serde(default, deserialize_with = "super::fields::not_null")]
        amount: Option<Text<Amount>>,
        reference: Option<Text<Reference>>,
        #[serde(default)]
        force: bool,
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Choice {
    leg: Option<u8>,
}

#[derive(Serialize)]
struct RefundList<'a> {
    refunds: Vec<TransferView<'a>>,
    refunded: Text<Amount>,
    refundable: Text<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<&'a str>,
}

/// What a key gives under the account that has last claimed to refund a leg.
enum Earlier {
    /// There is no such account, or it has not used the key.
    None,
    /// It has used the key for a refund of that leg.
    Sure(Result<Answer, Problem>),
    /// Anybody can make such a claim, so this is the answer only if no true refund is ever found.
    Presumed(Result<Answer, Problem>),
}

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (RefundRequest { leg, amount, reference, force, .. }, keyed) =
        RefundRequest::read(&mut caller).await?;
    if force {
        caller.may(crate::Action::Force)?;
        caller.ensure_level(Level::EXPLICIT, "`force`").await?;
    }
    let (transfer, position) = (caller.transfer_in_path(leg).await?, leg);
    let transfer = match transfer.on(caller.app.mark()) {
        Ok(own) => own,
        Err(other_ledger) => {
            caller.ensure_new_refund(LegId { transfer: transfer.0.id, position }, keyed.key)?;
            return Err(other_ledger.into());
        }
    };
    let (amount, reference) = (amount.map(|it| it.0), reference.unwrap_or_default().0);
    let replay_of = |refunded| Task::replay_refund(refunded, (amount, reference), &keyed);
    let replay = Box::pin(caller.earlier_refund((transfer, position), keyed.key, replay_of));
    let mut search = pin!(
        caller.leg((transfer, position), Task::find_leg_to_refund, |leg| [leg.payment.payee; 2])
    );
    // The leg names the key's scope, but the key's outcome comes before a leg that cannot be read.
    let found = match timeout(caller.time_left() / 2, &mut search).await {
        Ok(found) => Either::Left((found, replay)),
        Err(_) => select(search, replay).await,
    };
    let (found, earlier) = match found {
        Either::Left((Err(problem), replay))
            if problem.reason == Reason::NotKept || problem.reason.is_transient() =>
        {
            (Err(problem), replay.await)
        }
        Either::Left((found, _)) => (found, Earlier::None),
        Either::Right((Earlier::Sure(outcome), _)) => return caller.show_outcome(outcome?).await,
        Either::Right((earlier, search)) => (search.await, earlier),
    };
    if let Earlier::Sure(outcome) = earlier {
        return caller.show_outcome(outcome?).await;
    }
    if found.as_ref().is_err_and(|problem| problem.reason == Reason::NotKept) {
        if let Some(task) =
            caller.unindexed_refund((transfer, position), keyed.key, replay_of).await?
        {
            return caller.show_outcome(caller.run(task).await?).await;
        }
        if let Earlier::Presumed(outcome) = earlier {
            return caller.show_outcome(outcome?).await;
        }
    }
    let leg = found.map_err(|problem| caller.conceal(problem))?;
    let id = ScopedKey { scope: leg.payment.payee, key: keyed.key };
    let task = Task::refund(Refund { leg, amount, reference }, keyed.clone())?.forced(force);
    let level = caller.app.client.known_roster().level();
    let task = leg_id(transfer, position).into_iter().fold(task, |it, id| it.naming_leg(id, level));
    caller.show_outcome(caller.write(id, Ok(task)).await?).await
}

pub(super) async fn list(mut caller: Caller) -> Result<Response, Problem> {
    let Choice { leg } = caller.query()?;
    let transfer = caller.transfer_in_path(leg).await?.on(caller.app.mark())?;
    let parties = |leg: &FoundLeg| [leg.payment.payer, leg.payment.payee];
    let leg = caller.leg((transfer, leg), Task::find_leg, parties).await;
    let leg = leg.map_err(|problem| caller.conceal(problem))?;
    let Answer::Refunds(mut found) = caller.run(Task::read_refunds(leg)).await? else {
        unreachable!("refunds were asked for")
    };
    if !caller.permit.covers(leg.payment.payee) || caller.is_hidden(leg.payment.payee).await? {
        // The payer sees what its statement shows. The rest is the payee's own business.
        found.all.retain(|refund| !refund.legs.is_empty());
        found.all.iter_mut().flat_map(|it| &mut it.content).for_each(|it| it.metadata.clear());
    }
    let known = caller.known_for([found.currency].into_iter(), &found.all).await?;
    let list = RefundList {
        refunds: found.all.iter().map(|refund| TransferView::new(refund, &known)).collect(),
        refunded: Text(found.refunded),
        refundable: Text(found.refundable),
        currency: known.code(found.currency),
    };
    Ok(respond(StatusCode::OK, &list, (found.all.len() + 1) * TRANSFER_BYTES))
}

impl Caller {
    /// The transfer in the path, if any can have a leg at `position`.
    async fn transfer_in_path(&mut self, position: Option<u8>) -> Result<Marked<FullId>, Problem> {
        if position.is_some_and(|it| usize::from(it) >= MAX_STEPS) {
            return Err(Problem::malformed(format!("`leg` must be below {MAX_STEPS}")));
        }
        let Text(id) = self.path::<Text<Marked<FullId>>>().await?;
        Ok(id)
    }

    /// What the `key`'s `replay` gives, if the leg has been refunded lately.
    async fn earlier_refund(
        &self,
        (id, position): (FullId, Option<u8>),
        key: Key,
        replay: impl Fn((OrderId, AccountId)) -> Task,
    ) -> Earlier {
        let Some(named) = leg_id(id, position) else { return Earlier::None };
        let scope = match self.in_time(self.app.client.scope_of(named.series())).await {
            Ok(Some(scope)) if self.permit.covers(scope) => scope,
            Ok(_) => return Earlier::None,
            Err(problem) => return Earlier::Presumed(Err(problem)),
        };
        let leg = match self.leg_behind(named, ScopedKey { scope, key }).await {
            Ok(Some(leg)) => leg,
            Ok(None) => return Earlier::None,
            Err(failure) => return Earlier::Presumed(Err(failure.into())),
        };
        let outcome = self.run(replay((leg, scope))).await;
        let is_sure = match &outcome {
            Ok(answer) => !is_cancelled(answer),
            Err(problem) if problem.reason == Reason::NotFound => return Earlier::None,
            Err(problem) if problem.reason == Reason::KeyReused => {
                let used = self.peek(Task::recall_content(ScopedKey { scope, key })).await;
                let claim = |it: &Transfer| it.content.as_ref()?.refund_of();
                matches!(used, Answer::Transfer(it) if claim(&it) == Some(leg))
            }
            Err(problem) => matches!(problem.reason, Reason::WaitTimedOut | Reason::Unknown),
        };
        if is_sure { Earlier::Sure(outcome) } else { Earlier::Presumed(outcome) }
    }

    /// The leg that is `named` so, if that is its own id, or the refund that has used `key` says which it is.
    async fn leg_behind(&self, named: LegId, key: ScopedKey) -> Result<Option<OrderId>, Failure> {
        if let Some(leg) = named.own() {
            return Ok(Some(leg));
        }
        match self.peek(Task::recall_content(key)).await {
            Answer::Transfer(it) | Answer::Unfinished(it) => {
                Ok(it.content.and_then(|content| content.leg_named(named)))
            }
            Answer::Failed(failure) if failure != Failure::NotFound => Err(failure),
            _ => Ok(None),
        }
    }

    /// The key's `replay` under whichever account has used it to pay the transfer's payer back. Members
    /// cannot name that account if an earlier release indexed the refund, or a false claim has followed it.
    /// A refund that was declined or returned is on no statement of that payer, so the token's own accounts
    /// are tried instead, if they are few.
    async fn unindexed_refund(
        &self,
        (id, position): (FullId, Option<u8>),
        key: Key,
        replay: impl Fn((OrderId, AccountId)) -> Task,
    ) -> Result<Option<Task>, Problem> {
        let Some(named) = leg_id(id, position) else { return Ok(None) };
        let payer = named.transfer.payer();
        let selection = Selection { newest_first: true, ..Selection::default() };
        let statement = stream::try_unfold(Some(selection.start()), async |from| match from {
            Some(from) => self.payers_of(payer, selection, from).await.map(Some),
            None => Ok(None),
        });
        let pages = match self.permit.few_accounts(PAGE_LINES as usize) {
            Some(own) => stream::iter([Ok(own)]).left_stream(),
            None => statement.right_stream(),
        };
        let (mut pages, mut lookups) = (Box::pin(pages.fuse()), FuturesUnordered::new());
        let (mut tried, mut doubt) = (BTreeSet::new(), None);
        // Each account has a call of its own, so that one on a silent shard holds up no other.
        let look_up = async |scope| {
            let Some(leg) = self.leg_behind(named, ScopedKey { scope, key }).await? else {
                return Ok(None);
            };
            match self.peek(replay((leg, scope))).await {
                Answer::Failed(failure) => Err(failure),
                // Any account may have cancelled this key.
                answer => Ok((!is_cancelled(&answer)).then(|| replay((leg, scope)))),
            }
        };
        loop {
            tokio::select! {
                Some(page) = pages.next(), if lookups.len() < MAX_LOOKUPS => match page {
                    Ok(payees) => {
                        let is_new = |&it: &AccountId| self.permit.covers(it) && tried.insert(it);
                        let untried = payees.into_iter().filter(is_new);
                        lookups.extend(untried.map(look_up));
                    }
                    Err(problem) => doubt = Some(problem),
                },
                Some(found) = lookups.next() => match found {
                    Ok(Some(task)) => return Ok(Some(task)),
                    Err(failure) if Failure::is_transient(failure) => doubt = Some(failure.into()),
                    Ok(None) | Err(_) => {}
                },
                else => return doubt.map_or(Ok(None), Err),
            }
        }
    }

    /// What a key gives, with no wait for its block or its credit.
    pub(super) async fn peek(&self, task: Task) -> Answer {
        let (wait_for, timeout) = (WaitFor::Acknowledged, self.time_left());
        let call = Call { tasks: vec![task], wait_for, timeout };
        self.app.teller.call(call).await.next().expect("it has one task")
    }

    /// The payers on a page of `account`'s statement, and where the next page starts, if any is kept.
    async fn payers_of(
        &self,
        account: AccountId,
        selection: Selection,
        from: Cursor,
    ) -> Result<(Vec<AccountId>, Option<Cursor>), Problem> {
        // A search that is cut short does not show that the key is free.
        if self.time_left().is_zero() {
            return Err(Failure::Unavailable(None).into());
        }
        let client = self.app.client.with_timeout(self.time_left());
        let page = match client.selected_statement(account, selection, from, PAGE_LINES).await {
            Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => {
                return Ok((Vec::new(), None));
            }
            page => page?,
        };
        let payers = page.items.iter().filter_map(|line| match line.recorded.record {
            Record::Paid(it) => Some(it.payer),
            other => Some(other.received()?.payer),
        });
        Ok((payers.collect(), page.more.then_some(page.next)))
    }

    /// A leg of a transfer, if the token covers either of its `parties`. The caller must
    /// [conceal](Self::conceal) a problem.
    async fn leg(
        &self,
        (id, position): (FullId, Option<u8>),
        find: fn(LegId) -> Task,
        parties: fn(&FoundLeg) -> [AccountId; 2],
    ) -> Result<FoundLeg, Problem> {
        match self.run(find(LegId { transfer: id.id, position })).await {
            Ok(Answer::Leg(leg)) if parties(&leg).iter().any(|&it| self.permit.covers(it)) => {
                let hidden = self.hidden(parties(&leg).into()).await?;
                let is_shown = |it: &AccountId| self.permit.covers(*it) && !hidden.contains(it);
                if !parties(&leg).iter().any(is_shown) {
                    return Err(super::privacy::another_custodians());
                }
                if let Some(named) = &leg.named {
                    self.ensure_names(id, named).await?;
                }
                Ok(*leg)
            }
            Ok(_) => Err(Problem::uncovered()),
            Err(problem) => Err(problem),
        }
    }
}

/// A transfer whose id is its key's has no legs.
fn leg_id(id: FullId, position: Option<u8>) -> Option<LegId> {
    (!matches!(id.id, TransferId::Key(_))).then_some(LegId { transfer: id.id, position })
}

fn is_cancelled(answer: &Answer) -> bool {
    matches!(answer, Answer::Transfer(it) if it.status == Status::Cancelled)
}
