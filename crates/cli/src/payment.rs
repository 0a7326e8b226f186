//! `kedge payment`: what became of one order. It succeeds only if the payee has the money.

use anyhow::Result;
use kedge_client::Progress;
use serde_json::json;

use crate::{
    evidence::ensure_paid,
    output::{self, Explained, Unpaid},
    pay::OrderArgs,
    record::RecordedView,
    target::Target,
};

const HELP: &str = "Exit codes:
  0  the payee has the money
  1  the ledger did not answer, or no longer keeps the outcome
  3  the payment was declined, returned or cancelled
  5  the money is in flight, and will be credited or returned
  6  no order has taken the nonce, though one that is on its way still may";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub(crate) struct Args {
    #[command(flatten)]
    order: OrderArgs,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run(async |connection| {
        let id = args.order.id();
        let Some(progress) = connection.client.payment(id).await? else {
            let value = json!({ "payer": id.payer, "nonce": id.nonce, "outcome": "unused" });
            output::print(args.target.json, &value, || {
                format!("no order has taken {id} yet; `kedge cancel` makes sure that none will")
            })?;
            return Err(Explained(Unpaid::Unknown, "unused: nothing has been paid so far").into());
        };
        let Progress { recorded, is_final, delivery, .. } = progress;
        let (recorded, delivery) =
            (RecordedView::from(&recorded), delivery.as_ref().map(RecordedView::from));
        let outcome = progress.outcome().to_string();
        let value = json!({
            "payer": id.payer, "nonce": id.nonce, "outcome": outcome,
            "final": is_final, "record": recorded, "delivery": delivery,
        });
        output::print(args.target.json, &value, || {
            let line = |it: &RecordedView| format!("{}  {}, at {}\n", it.time, it.record, it.place);
            let lines: String = [&recorded].into_iter().chain(&delivery).map(line).collect();
            format!("{lines}{outcome}; {}", if is_final { "final" } else { "not final yet" })
        })?;
        ensure_paid(progress.outcome(), "in flight: it will be credited or returned; ask again")
    })
}
