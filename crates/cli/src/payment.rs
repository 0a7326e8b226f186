//! `kedge payment`: what became of one order.

use anyhow::Result;
use futures_util::future::OptionFuture;
use kedge_client::{Outcome, Progress};
use kedge_ledger::Record;
use serde_json::json;

use crate::{output, pay::OrderArgs, record::RecordedView, target::Target};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    order: OrderArgs,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run(async |connection| {
        let id = args.order.id(&connection.client).await?;
        let Some(progress) = connection.client.payment(id).await? else {
            let value = json!({ "payer": id.payer, "nonce": id.nonce, "outcome": "unused" });
            return output::print(args.target.json, &value, || {
                format!("no order has taken {id} yet; `kedge cancel` makes sure that none will")
            });
        };
        let Progress { recorded, is_final, delivery, .. } = progress;
        let view = |it| RecordedView::read(&connection.client, it);
        let (recorded, delivery) =
            (view(&recorded).await, OptionFuture::from(delivery.as_ref().map(view)).await);
        let outcome = match (progress.outcome(), progress.recorded.record) {
            // No record of an entry's leg says why it has come back.
            (Outcome::Returned, Record::Debited(..)) => {
                "returned: its entry was not made, or its payee did not take it".into()
            }
            (outcome, _) => outcome.to_string(),
        };
        let value = json!({
            "payer": id.payer, "nonce": id.nonce, "outcome": outcome,
            "final": is_final, "record": recorded, "delivery": delivery,
        });
        output::print(args.target.json, &value, || {
            let line = |it: &RecordedView| format!("{}  {}, at {}\n", it.time, it.record, it.place);
            let lines: String = [&recorded].into_iter().chain(&delivery).map(line).collect();
            format!("{lines}{outcome}; {}", if is_final { "final" } else { "not final yet" })
        })
    })
}
