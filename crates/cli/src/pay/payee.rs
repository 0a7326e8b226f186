//! A payment between shards is acknowledged, and becomes final, whether or not its payee exists.
//! A command that waits for no more than that must still not succeed with one that will come back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, Error, EventKind, Outcome};
use kedge_ledger::{AccountId, Ticket, Transfer};
use kedge_service::{Recorded, Refusal};
use tokio::time::{sleep, timeout_at};

use super::turns::Turns;

/// How often a payment that may come back is asked about.
const POLL: Duration = Duration::from_millis(100);

/// Whether `payee` has existed since the genesis, so that no shard need be asked.
pub(super) fn is_known(cluster: &Cluster, payee: AccountId) -> bool {
    let count = cluster.trial.map(|trial| trial.accounts);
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
            if turns.ask(|| will_be_credited(&client, transfer.payee, ticket)).await == Some(true) {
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

/// No account is ever closed, so one that exists before the money arrives will get it.
async fn will_be_credited(client: &Client, payee: AccountId, ticket: Ticket) -> Option<bool> {
    let exists = client.account(payee).await.ok()?.is_some();
    Some(exists && client.delivery(ticket).await.ok()?.as_ref().is_none_or(is_credit))
}

fn is_credit(arrival: &Recorded) -> bool {
    Outcome::after(&arrival.record) == Outcome::Credited
}
