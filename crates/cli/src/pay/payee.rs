//! A payment between shards is acknowledged, and becomes final, whether or not its payee takes it.
//! A command that waits for no more than that must still not succeed with one that will come back.
//!
//! A payee can be closed until the money arrives. So every wait goes on until then, unless the payee is
//! a trial account: trials pay while shards are stopped, and must be told of the stage that they ask for.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{
    StreamExt,
    future::{join, ready},
    stream::FuturesUnordered,
};
use kedge_client::{Client, Cluster, Error, EventKind, Outcome, Stage};
use kedge_ledger::{Currency, MAJORITY, NodeId, Order, Seat, Ticket, Transfer};
use kedge_service::{Readiness, Recorded, Refusal};
use tokio::time::{sleep, timeout, timeout_at};

use super::turns::Turns;

/// How often a payment that may come back is asked about.
const POLL: Duration = Duration::from_millis(100);

/// How long a trial account's shard has to speak against a payment. Trials go on while it is down.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);
/// A member that takes longer to give its status counts as paused or cut off.
const STATUS_PATIENCE: Duration = Duration::from_secs(5);

/// Whether the payee is one that the genesis made for trials, and has this currency.
pub(super) fn is_known(cluster: &Cluster, &Transfer { payee, currency, .. }: &Transfer) -> bool {
    let count = cluster.trial.filter(|_| currency == Currency::FIRST).map(|trial| trial.accounts);
    count.is_some_and(|it| payee.get() <= it && cluster.genesis.confirms_trial_accounts(it))
}

/// A payment that has reached its stage, and is in flight.
pub(super) struct Inquiry {
    pub(super) client: Client,
    pub(super) turns: Arc<Turns>,
    pub(super) transfer: Transfer,
    pub(super) ticket: Ticket,
    pub(super) until: Stage,
    /// Whether the payee [`is_known`].
    pub(super) is_trial: bool,
}

impl Inquiry {
    /// Gives nothing once the payment can be called made. Otherwise it gives its end, or
    /// [`EventKind::Expired`] if neither is known by the deadline.
    pub(super) async fn make(self, deadline: Instant) -> Option<EventKind> {
        if self.is_trial && self.passes_as_trial(deadline).await {
            return None;
        }
        timeout_at(deadline.into(), self.ending()).await.unwrap_or(Some(EventKind::Expired))
    }

    /// Whether the payee's shard takes the payment so far, or is stopped. One that is only slow, or is
    /// between leaders, is waited for.
    async fn passes_as_trial(&self, deadline: Instant) -> bool {
        let (was_open, was_running) = (AtomicBool::new(false), AtomicBool::new(false));
        let verdict = async {
            loop {
                match self.prospect().await {
                    Some(Prospect::Arriving) => was_open.store(true, Relaxed),
                    Some(prospect) => return prospect == Prospect::Made,
                    None => {}
                }
                sleep(POLL).await;
            }
        };
        let silence = async {
            sleep(TRIAL_PATIENCE / 4).await;
            while !was_open.load(Relaxed) && self.turns.is_running(|| self.has_majority()).await {
                was_running.store(true, Relaxed);
                sleep(POLL).await;
            }
            was_running.store(false, Relaxed);
        };
        tokio::select! {
            is_made = verdict => is_made,
            _ = timeout_at(deadline.into(), join(silence, sleep(TRIAL_PATIENCE))) => {
                was_open.load(Relaxed) || !was_running.load(Relaxed)
            }
        }
    }

    /// Whether enough members of the payee's shard are up for it to answer in the end.
    async fn has_majority(&self) -> bool {
        let is_up = |seat| async move {
            let member = self.client.node(NodeId::Shard(self.ticket.destination, seat));
            let status = timeout(STATUS_PATIENCE, member.status()).await;
            matches!(status, Ok(Ok(it)) if it.readiness >= Readiness::CatchingUp)
        };
        let answers = FuturesUnordered::from_iter(Seat::ALL.map(is_up));
        answers.filter(|&it| ready(it)).take(MAJORITY).count().await == MAJORITY
    }

    async fn ending(&self) -> Option<EventKind> {
        while self.prospect().await != Some(Prospect::Made) {
            // This waits for the payer's shard too, so it must not take the payee's turns.
            let payment = self.client.payment(self.transfer.id()).await;
            let own = Some(Order::Pay(self.transfer));
            // A rebuild has lost it, and another order has its nonce.
            if matches!(payment, Ok(Some(it)) if it.recorded.record.order() != own) {
                return Some(EventKind::Unknown);
            }
            match payment.map(|it| it?.delivery) {
                Ok(Some(end)) if is_credit(&end) => return Some(EventKind::Credited(end)),
                Ok(Some(end)) => return Some(EventKind::Returned(end)),
                Err(Error::Refused(Refusal::NotKept)) => return Some(EventKind::NotKept),
                Ok(None) | Err(_) => sleep(POLL).await,
            }
        }
        None
    }

    /// Gives nothing while the payee's shard is silent.
    async fn prospect(&self) -> Option<Prospect> {
        let Self { client, transfer, .. } = self;
        let ask = || async {
            let payee = client.account(transfer.payee).await.ok()?;
            if !payee.is_some_and(|it| it.takes(transfer.currency)) {
                return Some(Prospect::Doubtful);
            }
            Some(match client.delivery(self.ticket).await.ok()? {
                Some(other) if other.record.received() != Some(transfer) => Prospect::Doubtful,
                Some(arrival) if is_credit(&arrival) => Prospect::Made,
                Some(_) => Prospect::Doubtful,
                None if self.is_trial && self.until == Stage::Acknowledged => Prospect::Made,
                None => Prospect::Arriving,
            })
        };
        self.turns.ask(ask).await
    }
}

/// What the payee's shard says of a payment.
#[derive(PartialEq, Eq)]
enum Prospect {
    /// It can be called made.
    Made,
    /// The payee takes it so far.
    Arriving,
    /// Only its end can tell.
    Doubtful,
}

fn is_credit(arrival: &Recorded) -> bool {
    Outcome::after(&arrival.record) == Outcome::Credited
}
