//! Making and listing refunds.

use axum::{http::StatusCode, response::Response};
use kedge_ledger::{AccountId, Amount, MAX_STEPS, Reference, ScopedKey};
use kedge_teller::{Answer, Failure, FoundLeg, FullId, LegId, Marked, Refund, Task, TransferId};
use serde::{Deserialize, Serialize};

use super::{
    Caller, Problem,
    fields::Text,
    respond,
    views::{TRANSFER_BYTES, TransferView},
    writes::write_request,
};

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
    let leg = caller.leg_in_path(leg, |leg| [leg.payment.payee; 2]).await?;
    let id = ScopedKey { scope: leg.payment.payee, key: keyed.key };
    let (amount, reference) = (amount.map(|it| it.0), reference.unwrap_or_default().0);
    let task = Task::refund(Refund { leg, amount, reference }, keyed)?;
    caller.show_outcome(caller.write(id, Ok(task)).await?).await
}

pub(super) async fn list(mut caller: Caller) -> Result<Response, Problem> {
    let Choice { leg } = caller.query()?;
    let leg = caller.leg_in_path(leg, |leg| [leg.payment.payer, leg.payment.payee]).await?;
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
    /// A leg of the transfer in the path, if the token covers either of its `parties`.
    async fn leg_in_path(
        &mut self,
        position: Option<u8>,
        parties: fn(&FoundLeg) -> [AccountId; 2],
    ) -> Result<FoundLeg, Problem> {
        if position.is_some_and(|it| usize::from(it) >= MAX_STEPS) {
            return Err(Problem::malformed(format!("`leg` must be below {MAX_STEPS}")));
        }
        let Text(id) = self.path::<Text<Marked<FullId>>>().await?;
        let id = id.on(self.app.mark())?;
        let found = match id.id {
            TransferId::Nonce(transfer) => {
                self.run(Task::find_leg(LegId { transfer, position })).await
            }
            TransferId::Key(_) => Err(Failure::NotRefundable.into()),
        };
        match found {
            Ok(Answer::Leg(leg)) if parties(&leg).iter().any(|&it| self.permit.covers(it)) => {
                self.ensure_names(id, &leg.debit).await.map_err(|it| self.conceal(it))?;
                Ok(*leg)
            }
            Ok(_) => Err(Problem::uncovered()),
            Err(problem) => Err(self.conceal(problem)),
        }
    }
}
