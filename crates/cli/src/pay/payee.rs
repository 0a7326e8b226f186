//! A payment between shards is acknowledged, and becomes final, whether or not its payee exists.
//! A command that waits for no more than that must still not succeed with one that will come back.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, Error, EventKind, Outcome};
use kedge_ledger::{AccountId, ShardId, Ticket, Transfer};
use kedge_service::{Recorded, Refusal};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout_at},
};

/// How often a payment that may come back is asked about.
const POLL: Duration = Duration::from_millis(100);
/// The most inquiries that ask one shard at once. Each tries a dead shard's members many times a
/// second. A node works on no more reads of one token, so a sound shard would not answer more sooner.
const ASKING_AT_ONCE: usize = 64;

/// The turns at asking each shard.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<ShardId, Arc<Semaphore>>);

impl Turns {
    pub(super) fn at(&mut self, shard: ShardId) -> Arc<Semaphore> {
        self.0.entry(shard).or_insert_with(|| Arc::new(Semaphore::new(ASKING_AT_ONCE))).clone()
    }
}

/// Whether `payee` has existed since the genesis, so that no shard need be asked.
pub(super) fn is_known(cluster: &Cluster, payee: AccountId) -> bool {
    let count = cluster.trial.map(|trial| trial.accounts);
    count.is_some_and(|it| payee.get() <= it && cluster.genesis.confirms_trial_accounts(it))
}

/// Gives nothing once the payment is sure to be credited. Otherwise it gives its end, or
/// [`EventKind::Expired`] if neither is known by the deadline.
pub(super) async fn inquire(
    client: Client,
    turns: Arc<Semaphore>,
    transfer: Transfer,
    ticket: Ticket,
    deadline: Instant,
) -> Option<EventKind> {
    let ending = async {
        loop {
            let turn = turns.acquire().await;
            if will_be_credited(&client, transfer.payee, ticket).await {
                return None;
            }
            // What follows waits for the payer's shard too, which must not keep this one's turns.
            drop(turn);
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
async fn will_be_credited(client: &Client, payee: AccountId, ticket: Ticket) -> bool {
    matches!(client.account(payee).await, Ok(Some(_)))
        && client.delivery(ticket).await.is_ok_and(|arrival| arrival.as_ref().is_none_or(is_credit))
}

fn is_credit(arrival: &Recorded) -> bool {
    Outcome::after(&arrival.record) == Outcome::Credited
}
