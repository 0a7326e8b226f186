//! Making and listing refunds.

use std::{collections::BTreeSet, pin::pin};

use axum::{http::StatusCode, response::Response};
use futures_util::future::{Either, select};
use kedge_client::Error;
use kedge_ledger::{AccountId, Amount, MAX_STEPS, OrderId, Record, Reference, ScopedKey};
use kedge_service::{Cursor, Refusal, Selection};
use kedge_teller::{
    Answer, Call, Failure, FoundLeg, FullId, LegId, Marked, Refund, Status, Task, TransferId,
    WaitFor,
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

write_request! {
    struct RefundRequest {
        leg: Option<u8>,
        // A null, taken for no amount, would refund everything.
        #[serde(default, deserialize_with = "super::fields::not_null")]
        amount: Option<Text<Amount>>,
        reference: Option<Text<Reference>>,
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

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (RefundRequest { leg, amount, reference, .. }, keyed) =
        RefundRequest::read(&mut caller).await?;
    let (transfer, position) = (caller.transfer_in_path(leg).await?, leg);
    let (amount, reference) = (amount.map(|it| it.0), reference.unwrap_or_default().0);
    let replay_of = |refunded| Task::replay_refund(refunded, (amount, reference), &keyed);
    let replay = Box::pin(caller.earlier_refund(transfer, position, replay_of));
    let mut search = pin!(
        caller.leg((transfer, position), Task::find_leg_to_refund, |leg| [leg.payment.payee; 2])
    );
    // The leg names the key's scope, but the key's outcome comes before a leg that cannot be read.
    let found = match timeout(caller.time_left() / 2, &mut search).await {
        Ok(found) => Either::Left((found, replay)),
        Err(_) => select(search, replay).await,
    };
    let found = match found {
        Either::Left((Err(problem), replay))
            if problem.reason == Reason::NotKept || problem.reason.is_transient() =>
        {
            match replay.await? {
                Some(outcome) => return caller.show_outcome(outcome?).await,
                None => Err(problem),
            }
        }
        Either::Left((found, _)) => found,
        Either::Right((Ok(Some(outcome)), _)) => return caller.show_outcome(outcome?).await,
        Either::Right((Ok(None), search)) => search.await,
        Either::Right((Err(doubt), search)) => {
            search.await.map_err(|it| if it.reason == Reason::NotKept { doubt } else { it })
        }
    };
    if found.as_ref().is_err_and(|problem| problem.reason == Reason::NotKept)
        && let Some(task) = caller.unindexed_refund(transfer, position, replay_of).await?
    {
        return caller.show_outcome(caller.run(task).await?).await;
    }
    let leg = found.map_err(|problem| caller.conceal(problem))?;
    let id = ScopedKey { scope: leg.payment.payee, key: keyed.key };
    let task = Task::refund(Refund { leg, amount, reference }, keyed.clone())?;
    caller.show_outcome(caller.write(id, Ok(task)).await?).await
}

pub(super) async fn list(mut caller: Caller) -> Result<Response, Problem> {
    let Choice { leg } = caller.query()?;
    let transfer = caller.transfer_in_path(leg).await?;
    let parties = |leg: &FoundLeg| [leg.payment.payer, leg.payment.payee];
    let leg = caller.leg((transfer, leg), Task::find_leg, parties).await;
    let leg = leg.map_err(|problem| caller.conceal(problem))?;
    let Answer::Refunds(mut found) = caller.run(Task::read_refunds(leg)).await? else {
        unreachable!("refunds were asked for")
    };
    if !caller.permit.covers(leg.payment.payee) {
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
    async fn transfer_in_path(&mut self, position: Option<u8>) -> Result<FullId, Problem> {
        if position.is_some_and(|it| usize::from(it) >= MAX_STEPS) {
            return Err(Problem::malformed(format!("`leg` must be below {MAX_STEPS}")));
        }
        let Text(id) = self.path::<Text<Marked<FullId>>>().await?;
        Ok(id.on(self.app.mark())?)
    }

    /// What the key's `replay` gives, if the leg has been refunded lately and the key is used.
    async fn earlier_refund(
        &self,
        id: FullId,
        position: Option<u8>,
        replay: impl Fn((OrderId, AccountId)) -> Task,
    ) -> Result<Option<Result<Answer, Problem>>, Problem> {
        let TransferId::Nonce(transfer) = id.id else { return Ok(None) };
        let (leg, refunds) = LegId { transfer, position }.presumed();
        let payee = timeout(self.time_left(), self.app.client.scope_of(refunds)).await;
        let payee = payee.or(Err(Failure::Unavailable(None)))??;
        let Some(payee) = payee.filter(|&it| self.permit.covers(it)) else { return Ok(None) };
        Ok(match self.run(replay((leg, payee))).await {
            Err(unused) if unused.reason == Reason::NotFound => None,
            outcome => Some(outcome),
        })
    }

    /// The key's `replay` under whichever account has used it to pay the leg's payer back. Members
    /// cannot name that account if an earlier release indexed the refund, or a false claim has followed it.
    /// A refund that was declined or returned is on no statement of that payer, so the token's own accounts
    /// are tried instead, if they are few.
    async fn unindexed_refund(
        &self,
        id: FullId,
        position: Option<u8>,
        replay: impl Fn((OrderId, AccountId)) -> Task,
    ) -> Result<Option<Task>, Problem> {
        let TransferId::Nonce(transfer) = id.id else { return Ok(None) };
        let (leg, _) = LegId { transfer, position }.presumed();
        let selection = Selection { newest_first: true, ..Selection::default() };
        let (mut from, mut tried) = (selection.start(), BTreeSet::from([leg.payer]));
        let (mut own, mut doubt) = (self.permit.few_accounts(PAGE_LINES as usize), None);
        loop {
            // A search that is cut short does not show that the key is free.
            if self.time_left().is_zero() {
                return Err(Failure::Unavailable(None).into());
            }
            let (payees, next) = match own.take() {
                Some(all) => (all, None),
                None => self.payers_of(leg.payer, selection, from).await?,
            };
            let untried =
                payees.into_iter().filter(|&it| self.permit.covers(it) && tried.insert(it));
            let tasks = Vec::from_iter(untried.map(|payee| replay((leg, payee))));
            let (wait_for, timeout) = (WaitFor::Acknowledged, self.time_left());
            let answers = self.app.teller.call(Call { tasks: tasks.clone(), wait_for, timeout });
            for (task, answer) in tasks.into_iter().zip(answers.await) {
                match answer {
                    Answer::Failed(failure) => {
                        doubt = doubt.or(failure.is_transient().then_some(failure))
                    }
                    // Any account may have cancelled this key.
                    Answer::Transfer(it) if it.status == Status::Cancelled => {}
                    _ => return Ok(Some(task)),
                }
            }
            let Some(next) = next else { break };
            from = next;
        }
        doubt.map_or(Ok(None), |failure| Err(failure.into()))
    }

    /// The payers on a page of `account`'s statement, and where the next page starts, if any is kept.
    async fn payers_of(
        &self,
        account: AccountId,
        selection: Selection,
        from: Cursor,
    ) -> Result<(Vec<AccountId>, Option<Cursor>), Problem> {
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
        let found = match id.id {
            TransferId::Nonce(transfer) => self.run(find(LegId { transfer, position })).await,
            TransferId::Key(_) => Err(Failure::NotRefundable.into()),
        };
        match found {
            Ok(Answer::Leg(leg)) if parties(&leg).iter().any(|&it| self.permit.covers(it)) => {
                self.ensure_names(id, &leg.debit).await?;
                Ok(*leg)
            }
            Ok(_) => Err(Problem::uncovered()),
            Err(problem) => Err(problem),
        }
    }
}
