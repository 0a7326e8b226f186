//! A payment between shards is acknowledged, and becomes final, whether or not its payee exists.
//! A command that waits for no more than that must still not succeed with one that will come back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, Error, EventKind, Outcome};
use kedge_ledger::{Currency, Ticket, Transfer};
use kedge_service::{Recorded, Refusal};
use tokio::time::{sleep, timeout_at};

use super::turns::Turns;

/// How often a payment that may come back is asked about.
const POLL: Duration = Duration::from_millis(100);

/// Whether the payee has held this currency since the genesis, so that no shard need be asked.
pub(super) fn is_known(cluster: &Cluster, &Transfer { payee, currency, .. }: &Transfer) -> bool {
    let count = cluster.trial.filter(|_| currency == Currency::FIRST).map(|trial| trial.accounts);
    count.is_some_and(|it| payee.get() <= it && cluster.genesis.confirms_trial_accounts(it))
}

/// Gives nothing once the payment is sure to be credited. Otherwise it gives its end, or
/// [`EventKind::Expired`] if neither is known by the deadline.
pub(super) async fn inquire(
    client: Client,
    turns: Arc<Turns>,
    transfer: Transfer,
    ticket: Ticket,
    deadline: Instant,
) -> Option<EventKind> {
    let ending = async {
        loop {
            if turns.ask(|| will_be_credited(&client, transfer, ticket)).await == Some(true) {
                return None;
            }
            // This waits for the payer's shard too, so it must not take the payee's turns.
            match client.payment(transfer.id()).await.map(|it| it?.delivery) {
                Ok(Some(end)) if is_credit(&end) => return Some(EventKind::Credited(end)),
                Ok(Some(end)) => return Some(EventKind::Returned(end)),
                Err(Error::Refused(Refusal::NotKept)) => return Some(EventKind::NotKept),
                Ok(None) | Err(_) => sleep(POLL).await,
            }
        }
    };
    timeout_at(deadline.into(), ending).await.unwrap_or(Some(EventKind::Expired))
}

/// An account that takes the money before it arrives will get it, unless it is closed in between.
async fn will_be_credited(client: &Client, transfer: Transfer, ticket: Ticket) -> Option<bool> {
    let takes =
        client.account(transfer.payee).await.ok()?.is_some_and(|it| it.takes(transfer.currency));
    Some(takes && client.delivery(ticket).await.ok()?.as_ref().is_none_or(is_credit))
}

fn is_credit(arrival: &Recorded) -> bool {
    Outcome::after(&arrival.record) == Outcome::Credited
}
